"""Split a run folder into one case for each island."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from gridsieve.judge import stores, tables
from gridsieve.judge.manifest import Manifest, Pace
from gridsieve.judge.outside import Placed
from gridsieve.judge.tables import Group
from gridsieve.judge.terms import NEVER
from gridsieve.scenario.model import Event, Island, Scenario

_KIND_KEYS = {"hijack": "attack", "sensor": "fault", "disk": "fault", "crash": "disk"}
_EVENT_COLUMNS = ("event", "round", "until", "do", "node", "kind", "first_lie")
_LIE_COLUMNS = ("event", "node", "to", "round", "delivered")


class Hit(NamedTuple):
    """What an event did to one node, as it really happened."""

    start: int
    number: int  # of the event in the scenario
    node: str
    until: int
    event: Event
    first_lie: int | None


class Lie(NamedTuple):
    """The first false value for one neighbor, and the first that the network let through."""

    sent: int
    delivered: int | None


@dataclass
class Case:
    """All that is needed to judge one island, bar the rows of the long tables."""

    folder: Path
    island: Island
    settings: Scenario  # without islands and events
    live: bool
    paces: list[Pace]
    rounds: int
    outside: list[Placed]
    groups: dict[str, list[Group]]
    keys: dict[str, bytes]
    lost: set[str]  # nodes whose host was lost, and their stores with it
    verdicts_intact: bool
    lies_intact: bool = True
    lapses: list[tuple[int, int]] = field(default_factory=list)  # spans that cast doubt on it
    hits: list[Hit] = field(default_factory=list)
    lies: dict[tuple[int, str], dict[str, Lie]] = field(default_factory=dict)


def split(
    folder: Path, scenario: Scenario, manifest: Manifest, outside: list[Placed], problems: list[str]
) -> list[Case]:
    """The islands' cases; none if there is no telling which events happened."""
    rounds = min(manifest.rounds_run or scenario.rounds, scenario.rounds)
    if stopped := manifest.interrupted or rounds < scenario.rounds:
        problems.append(f"the run stopped after {manifest.rounds_run} of {scenario.rounds} rounds")
    groups = {
        table: tables.locate(folder / f"{table}.parquet", "node", problems)
        for table in ("rounds", "plant")
    }
    keys = stores.public_keys(folder, problems)
    known = len(problems)
    groups["verdicts"] = tables.locate(folder / "verdicts.parquet", "observer", problems)
    lost = {node for host in manifest.hosts if host.lost for node in host.nodes}
    settings = replace(scenario, islands=[], events=[])
    cases = {
        island.name: Case(
            folder=folder,
            island=island,
            settings=settings,
            live=manifest.live,
            paces=manifest.schedule(),
            rounds=rounds,
            outside=outside,
            groups={table: found[island.name] for table, found in groups.items()},
            keys={node: keys[node] for node in island.nodes if node in keys},
            lost=lost.intersection(island.nodes),
            verdicts_intact=len(problems) == known,
        )
        for island in scenario.islands
    }
    _check_links(folder, scenario, problems)
    _add_lies(folder, cases, problems)
    known = len(problems)
    hits = _hits(folder, scenario, problems)
    if len(problems) > known:
        return []
    for hit in hits:
        if (case := cases.get(_island(hit.node))) and hit.start < rounds:
            case.hits.append(hit)
    if not stopped:
        problems += _absent(scenario, hits, rounds)
    return list(cases.values())


def _island(node: str) -> str:
    return node.partition("/")[0]


def _whole(value: Any) -> int | None:
    """A round that may be null. A table that went through pandas has floats there."""
    return None if value is None or value != value else min(int(value), NEVER)


def _hits(folder: Path, scenario: Scenario, problems: list[str]) -> list[Hit]:
    path = folder / "events.parquet"
    events: dict[tuple[int, str, str | None], Event] = {}
    hits = []
    with tables.reading(path, folder, problems):
        for row in tables.records(path, _EVENT_COLUMNS, problems):
            number, start, until, do, node, kind, first_lie = row
            key = int(number), do, kind
            if key not in events:
                events[key] = _event(scenario, *key)
            ends = NEVER if (last := _whole(until)) is None else last
            start = max(int(start), 0)
            hits.append(Hit(start, key[0], str(node), ends, events[key], _whole(first_lie)))
    return sorted(hits, key=lambda hit: hit[:3])


def _event(scenario: Scenario, number: int, do: str, kind: str | None) -> Event:
    """The scenario gives an event's sizes, and the table has the last word on what it was."""
    event = Event(at=0, do=do)
    if 0 <= number < len(scenario.events) and scenario.events[number].do == do:
        event = scenario.events[number]
    return replace(event, **{_KIND_KEYS[do]: kind}) if kind and do in _KIND_KEYS else event


def _absent(scenario: Scenario, hits: list[Hit], rounds: int) -> list[str]:
    happened = defaultdict(set)
    for hit in hits:
        happened[hit.number].add(hit.node)
    return [
        f"event {number} ({event.do} at round {event.at}) never hit {', '.join(sorted(missed)[:3])}"
        for number, event in enumerate(scenario.events)
        if event.at < rounds and (missed := set(event.named) - happened[number])
    ]


def _add_lies(folder: Path, cases: dict[str, Case], problems: list[str]) -> None:
    path = folder / "lies.parquet"
    known = len(problems)
    with tables.reading(path, folder, problems):
        for number, liar, to, sent, delivered in tables.records(path, _LIE_COLUMNS, problems):
            if case := cases.get(_island(str(liar))):
                told = case.lies.setdefault((int(number), liar), {})
                told[to] = Lie(int(sent), _whole(delivered))
    for case in cases.values():
        case.lies_intact = len(problems) == known


def _check_links(folder: Path, scenario: Scenario, problems: list[str]) -> None:
    known = len(problems)
    listed = set(map(frozenset, tables.records(folder / "links.parquet", ("a", "b"), problems)))
    planned = {
        frozenset(f"{island.name}/{end}" for end in link)
        for island in scenario.islands
        for link in island.links
    }
    if len(problems) == known and listed != planned:
        problems.append("links.parquet and scenario.toml name different links")
