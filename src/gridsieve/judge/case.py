"""Split a run folder into one case for each island."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import count, pairwise
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.judge import hosts, stores, tables
from gridsieve.judge.disks import DELAY
from gridsieve.judge.measured import LATE_ORDER, FaultSpan
from gridsieve.judge.tables import Group, whole
from gridsieve.judge.terms import NEVER, TIMELY, Array
from gridsieve.legacy.folders import Unrecorded, is_format_1, unrecorded
from gridsieve.records.info import RunInfo
from gridsieve.runfolder.damage import Damage
from gridsieve.scenario.conditions import Conditions, conditions
from gridsieve.scenario.model import Event, Island, Scenario
from gridsieve.system.caching import cached_property

_KIND_KEYS = {"hijack": "attack", "sensor": "fault", "disk": "fault", "crash": "disk"}
_EVENT_COLUMNS = ("event", "round", "until", "do", "node", "kind", "first_lie")
_MOST_EMPTY_ROUNDS = 100_000  # at the end. Each takes as long to judge as one that has rows.
_AWAY = ("restart", "lost", "no_plant")  # faults under which an event may go unrecorded


class CaseHit(NamedTuple):
    """What an event did to one node, as it really happened. The event's own rounds are the plan."""

    start: int
    number: int  # of the event in the scenario
    node: str
    until: int
    event: Event
    first_lie: int | None

    def lasts(self, rounds: Array) -> Array:
        return np.asarray((rounds >= self.start) & (rounds < self.until))

    def is_due(self, rounds: Array) -> Array:
        """When a hijack is to lie."""
        return np.asarray(self.lasts(rounds) & ((rounds - self.event.at) % self.event.every == 0))


_Span = TypeVar("_Span", CaseHit, FaultSpan)


@dataclass
class Case:
    """All that is needed to judge one island, bar the rows of the long tables."""

    folder: Path
    settings: Scenario  # with this island and its events alone
    run: RunInfo  # likewise
    rounds: int  # as far as this island got
    unrecorded: Unrecorded = field(default_factory=Unrecorded)
    numbers: list[int] = field(default_factory=list)  # of its events, in the whole scenario
    groups: dict[str, list[Group]] = field(default_factory=dict)  # by table, if the run has it
    keys: dict[str, bytes] = field(default_factory=dict)
    faults: list[FaultSpan] = field(default_factory=list)  # but for the next
    syncs: Array = field(default_factory=lambda: np.empty(0, DELAY))  # measured as slow; sorted
    hits: list[CaseHit] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)  # lost rows; events that never happened
    unrun: set[int] = field(default_factory=set)  # events with no row for a node, for any reason
    leaves_out: bool = False  # whether any of its nodes has recorded leaving another out
    stores: Mapping[str, bytes] | None = None  # by node, if they are not in the folder

    @classmethod
    def of(cls, folder: Path, part: Scenario, numbers: list[int], run: RunInfo) -> "Case":
        """With no event or fault yet. The run is as ``hosts.by_island`` gives it."""
        name = part.islands[0].name
        problems = [line for _, line in hosts.gone(run, name, last_moments=False)]
        rounds = min(run.island_rounds[name], part.rounds)
        return cls(folder, part, run, rounds, numbers=numbers, problems=problems)

    def add(self, hits: list[CaseHit], faults: list[FaultSpan]) -> None:
        """All that happened to the island."""
        self.hits, self.faults, syncs = hits, [], []
        index = {name: at for at, name in enumerate(self.island.nodes)}
        for one in faults:
            if (
                one == FaultSpan("slow_sync", *one[1:4])
                and one.node in index
                and 0 <= one.start < NEVER
            ):
                syncs.append((one.start, one.until, index[one.node], one.until - one.start))
            else:
                self.faults.append(one)
        self.add_syncs(np.array(syncs, DELAY))
        every = sorted([*_dated(self), *_unlogged(self)], key=lambda hit: hit[:3])
        self.hits = [hit for hit in every if hit.start < self.rounds]
        self.unrun |= {hit.number for hit in every if hit.start >= self.rounds}

    def add_syncs(self, syncs: Array) -> None:
        if len(syncs):
            syncs = np.concatenate([self.syncs, syncs])
            syncs = syncs[np.lexsort((syncs["node"], syncs["until"], syncs["start"]))]
            self.syncs = syncs[np.append(True, syncs[1:] != syncs[:-1])]

    def every_fault(self) -> list[FaultSpan]:
        nodes, syncs = self.island.nodes, self.syncs.tolist()
        slow = (FaultSpan("slow_sync", start, until, nodes[at]) for start, until, at, _ in syncs)
        return [*self.faults, *slow]

    def before(self, round: int) -> "Case":
        """Without what begins or ends from this round on. A slow sync's length is its size."""

        def known(at: int | None) -> int | None:
            return at if at is not None and at < round else None

        def begun(event: Event) -> Event:
            return event if known(event.until) == event.until else replace(event, until=None)

        def lasting(span: _Span) -> _Span:
            return span if span.until < round else span._replace(until=NEVER)

        events = {number: begun(event) for number, event in self.events if event.at < round}
        return dataclasses.replace(
            self,
            settings=replace(self.settings, events=list(events.values())),
            numbers=list(events),
            hits=[
                lasting(hit)._replace(event=begun(hit.event), first_lie=known(hit.first_lie))
                for hit in self.hits
                if hit.start < round
            ],
            faults=[lasting(fault) for fault in self.faults if fault.start < round],
            syncs=self.syncs[: self.syncs["start"].searchsorted(round)],
        )

    @property
    def facts(self) -> tuple[object, ...]:
        """What can change in the course of a run, and bears on how a round is judged."""
        faults = self.faults, self.syncs.tobytes()
        return self.settings.events, self.numbers, self.hits, faults, self.takes_readings

    @property
    def takes_readings(self) -> bool:
        """A policy that takes none from afar has none to leave out. Nor has a program."""
        if self.settings.control.policy == "screened":
            return "left_out" not in self.unrecorded.tables
        return self.leaves_out and not self.has_screening_programs

    def store(self, node: str) -> bytes | None:
        """The image of a node's store, if there is one."""
        if self.stores is not None:
            return self.stores.get(node)
        path = stores.path(self.folder, node)
        return path.read_bytes() if path.exists() else None

    @property
    def island(self) -> Island:
        return self.settings.islands[0]

    @property
    def events(self) -> Iterator[tuple[int, Event]]:
        """With their numbers, which by default are their indexes."""
        return zip(self.numbers or count(), self.settings.events, strict=False)

    @cached_property
    def remote_nodes(self) -> list[str]:
        """The controllers that are known to have run on another host than the plant."""
        known = "sample_age" not in self.unrecorded.columns
        return hosts.remote_nodes(self.run, self.island.name) if known else []

    @cached_property
    def skipped(self) -> list[range]:
        """The rounds that no epoch ran. Only older releases left any."""
        pairs = pairwise(self.run.cell_of(self.island.name).epochs)
        return [rounds for one, later in pairs if (rounds := range(one.until, later.first_round))]

    @cached_property
    def resumed(self) -> set[int]:
        """The rounds in which it was resumed or taken over just where it had left off.

        Such a restart is listed as a fault from the round before, though that one has run.
        """
        firsts = {one.first_round for one in self.run.cell_of(self.island.name).epochs}
        return firsts - {0, *(rounds.stop for rounds in self.skipped)}

    @cached_property
    def has_screening_programs(self) -> bool:
        nodes = set(self.island.nodes)
        return any(one.screens and nodes.intersection(one.nodes) for one in self.settings.programs)

    def conditions(self, start: int, stop: int) -> Conditions:
        """What the events and profiles made of the grid in these rounds."""
        return conditions(self._as_dated, self.island, start, stop, self._late)

    @cached_property
    def _as_dated(self) -> Scenario:
        dated = {hit.number: hit.event for hit in self.hits}
        pairs = ((one, dated.get(number, one)) for number, one in self.events)
        events = [replace(one, at=ran.at, until=ran.until) for one, ran in pairs]
        return replace(self.settings, events=events)

    @cached_property
    def _late(self) -> dict[int, range]:
        """By index: the real rounds of the events that the plant had late, or never."""
        ran = {hit.number: range(hit.start, hit.until) for hit in self.hits}
        return {
            index: rounds
            for index, (number, event) in enumerate(self.events)
            if event.kind.moves_grid
            if (rounds := ran.get(number, range(NEVER, NEVER))).start > event.at
        }

    @property
    def live(self) -> bool:
        """Whether rounds followed a wall clock, so that kills and starts are not exact."""
        return self.run.engine != "virtual"

    @property
    def too_late(self) -> int:
        """The least delay that leaves no message timely. Reading it takes a round, if virtual."""
        return TIMELY + self.live


def split(
    folder: Path,
    scenario: Scenario,
    run: RunInfo,
    faults: list[FaultSpan],
    damage: list[Damage],
    altered: Sequence[Damage] = (),
) -> list[Case]:
    """The cases of the islands that ran; none if there is no telling what happened."""
    keyed = {"rounds": "node", "plant": "node", "claims": "node", "verdicts": "observer"}
    lacks = unrecorded(folder)
    if "buses" not in lacks.tables and any(island.plain_buses for island in scenario.islands):
        keyed["buses"] = "bus"
    if any(island.dynamics for island in scenario.islands):
        keyed["peaks"] = "bus"
    if any(island.records_own_loads for island in scenario.islands):
        keyed["own_loads"] = "bus"
    if any(island.own_breakers for island in scenario.islands):
        keyed["breakers"] = "line"
    if any(island.relay_count for island in scenario.islands):
        keyed["protection"] = "part"
    if any(island.equipped_buses for island in scenario.islands):
        keyed["equipment"] = "bus"
    if "arrivals" in lacks.tables:  # they are rebuilt from the first lies
        keyed["lies"] = "node"
    for table, key in (("left_out", "observer"), ("arrivals", "node")):
        if table not in lacks.tables and (folder / f"{table}.parquet").exists():
            keyed[table] = key
    shut = {folder / one.file for one in altered}
    groups = {
        table: tables.locate(folder / f"{table}.parquet", key, damage, shut)
        for table, key in keyed.items()
    }
    keys = stores.public_keys(folder, damage)
    is_whole = not (run.interrupted or run.failures or any(host.lost for host in run.hosts))
    shows_lost_files = is_whole and is_format_1(folder)  # which has no manifest to tell
    cases, absent = {}, set(run.absent)
    runs = hosts.by_island(run, [island.name for island in scenario.islands])
    for part, numbers in zip(
        scenarios.split(scenario), scenarios.event_numbers(scenario), strict=True
    ):
        if (island := part.islands[0]).name in absent:
            continue
        case = cases[island.name] = Case.of(folder, part, numbers, runs[island.name])
        case.unrecorded = lacks
        case.groups = {table: found[island.name] for table, found in groups.items()}
        case.keys = {node: keys[node] for node in island.nodes if node in keys}
        case.leaves_out = bool(case.groups.get("left_out"))
        lost = [table for table in ("rounds", "plant") if case.rounds and not case.groups[table]]
        if lost and shows_lost_files and not damage:
            damage += [
                Damage.of(f"{table}.parquet", f"has no row of {island.name}") for table in lost
            ]
    _check_links(folder, scenario, damage)
    known = len(damage)
    path, hits = folder / "events.parquet", []
    with tables.reading(path, folder, damage):
        hits = case_hits(tables.records(path, _EVENT_COLUMNS, damage, scenario.events), scenario)
    if len(damage) > known:
        return []
    own_hits, own_faults = _by_island(hits), _by_island(faults)
    for name, case in cases.items():
        case.add(own_hits[name], own_faults[name])
    reach = max(map(_reach, cases.values()), default=NEVER)
    if max((case.rounds for case in cases.values()), default=0) > reach + _MOST_EMPTY_ROUNDS:
        words = f"tells of {run.rounds_run} rounds, and no row or fault goes beyond {reach}"
        damage.append(Damage.of("run.json", words))
        return []
    return [case for case in cases.values() if case.rounds > 0]


def _reach(case: Case) -> int:
    """The round after the last that the island has a row of, or a reason to have none."""
    ends = [group.last + 1 for groups in case.groups.values() for group in groups]
    return max([0, *ends, *(f.until for f in case.faults), *(g.until for g in case.run.gone)])


def _by_island(spans: list[_Span]) -> dict[str, list[_Span]]:
    found = defaultdict(list)
    for span in spans:
        found[span.node.partition("/")[0]].append(span)
    return found


def case_hits(rows: Iterable[tuple[Any, ...]], scenario: Scenario) -> list[CaseHit]:
    """From rows of ``events.parquet``."""
    events: dict[tuple[int, str, str | None], Event] = {}
    hits = []
    for number, start, until, do, node, kind, first_lie in rows:
        key = int(number), do, kind
        if key not in events:
            events[key] = _event(scenario, *key)
        ends = NEVER if (last := whole(until)) is None else last
        start = max(int(start), 0)
        hits.append(CaseHit(start, key[0], str(node), ends, events[key], whole(first_lie)))
    return hits


def _event(scenario: Scenario, number: int, do: str, kind: str | None) -> Event:
    """The scenario gives an event's sizes, and the table has the last word on what it was."""
    if not 0 <= number < len(scenario.events) or scenario.events[number].do != do:
        raise ValueError(f"the scenario has no event {number} that is a {do}")
    event = scenario.events[number]
    return replace(event, **{_KIND_KEYS[do]: kind}) if kind and do in _KIND_KEYS else event


def _dated(case: Case) -> Iterator[CaseHit]:
    """An order that reached its island late is an event of the round in which it began."""
    came = defaultdict(list)
    for fault in case.faults:
        if fault.kind == LATE_ORDER:
            came[fault.start, fault.node].append(fault.until)
    for hit in case.hits:
        event = hit.event
        if dates := [at for at in came.get((event.at, hit.node), ()) if at <= hit.start]:
            delay = max(dates) - event.at
            event = replace(event, at=event.at + delay, until=event.until and event.until + delay)
        yield hit._replace(event=event)


def _unlogged(case: Case) -> Iterator[CaseHit]:
    """Events that were due while a host was away. Any other that left no row is a problem.

    Such an event tests nothing, but it may have begun after the host's last row, and other hosts
    carry out their part of it. Only a crash or a pause surely did not happen, and an event whose
    order came when it was over.
    """
    recorded = {(hit.number, hit.node) for hit in case.hits}
    untold = {(fault.start, fault.node) for fault in case.faults if fault.kind == LATE_ORDER}
    away, nodes = defaultdict(list), case.island.nodes
    for fault in case.faults:
        if fault.kind in _AWAY:
            away[fault.node].append(fault)
    for number, event in case.events:
        missed = []
        for node in dict.fromkeys(event.named):
            if (number, node) in recorded:
                continue
            case.unrun.add(number)
            if event.at >= case.rounds or (event.at, node) in untold:
                continue
            own = away[node if node in nodes else nodes[0]]
            if not any(fault.start <= event.at < fault.until for fault in own):
                missed.append(node)
            elif event.kind.target != "process":
                yield CaseHit(event.at, number, node, event.until or NEVER, event, None)
        if missed:
            whom = ", ".join(missed[:3])
            case.problems.append(
                f"event {number} ({event.do} at round {event.at}) never hit {whom}"
            )


def _check_links(folder: Path, scenario: Scenario, damage: list[Damage]) -> None:
    known = len(damage)
    listed = set(map(frozenset, tables.records(folder / "links.parquet", ("a", "b"), damage)))
    planned = {
        frozenset(f"{island.name}/{end}" for end in link)
        for island in scenario.islands
        for link in island.links
    }
    if len(damage) == known and listed != planned:
        damage.append(Damage.of("links.parquet", "and scenario.toml name different links"))
