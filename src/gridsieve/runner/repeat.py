"""Repeat a live run on the virtual engine, with its measured faults as events."""

from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.judge import hosts, measured, tables
from gridsieve.judge.measured import FaultSpan
from gridsieve.judge.terms import TIMELY
from gridsieve.records.faults import AFRESH, HAD_ORDER, KINDS, lost_disk
from gridsieve.runfolder import manifest
from gridsieve.runfolder.damage import raise_or_collect
from gridsieve.scenario.model import Event, Scenario

_REPEATED = "restart", "lost", "skipped", "silence", "slow_sync"  # a long spike comes by itself
_PRESUMED = "records", "order", HAD_ORDER  # details of faults that the judge only presumes


def with_measured_faults(
    scenario: Scenario, folder: Path, note: Callable[[str], object]
) -> Scenario:
    """Add each fault of the run folder as the event that it counts as."""
    damage = manifest.damage(folder, ("faults.parquet",))
    faults = measured.read(folder, scenario, hosts.read(folder), damage)
    raise_or_collect(folder, damage)
    late = {(one.start, one.node) for one in faults if one.kind == measured.LATE_ORDER}
    nodes = {node for island in scenario.islands for node in island.nodes}
    faults = [
        fault
        for fault in faults
        if fault.start < min(fault.until, scenario.rounds)
        if fault.node in nodes and fault.detail not in _PRESUMED
        if fault.kind != "slow_sync" or fault.until - fault.start > TIMELY  # as that ends no quiet
    ]
    if unlike := _without_an_event(faults):
        raise InputError(
            f"{folder}: a virtual run cannot repeat this one, since no event is like its measured "
            f"fault: {measured.words(unlike)[0]}. To run the scenario without those faults, copy "
            "scenario.toml out of the folder"
        )
    listed = _as_run(scenario, folder, late) if late else scenario.events
    if listed != scenario.events:
        note(f"The orders that came late in {folder} are repeated in the rounds in which they ran.")
    if events := _events(faults, scenario):
        note(f"The measured faults of {folder} are repeated, from event {len(listed)} on.")
    if [*listed, *events] == scenario.events:
        return scenario
    repeat = replace(scenario, events=[*listed, *events])
    return scenarios.from_dict(scenarios.to_dict(repeat))


def _as_run(scenario: Scenario, folder: Path, late: set[tuple[int, str]]) -> list[Event]:
    """``late`` has the date and the node of each late order. Each island has its own rounds.

    Each event keeps its index, so its parts on further islands come last.
    """
    ran: dict[tuple[int, str], tuple[int, int | None]] = {}  # by event and island
    damage = manifest.damage(folder, ("events.parquet",))
    columns = "event", "round", "until", "node"
    rows = tables.records(folder / "events.parquet", columns, damage, scenario.events)
    for number, at, until, node in rows:
        if number < len(scenario.events):
            event = scenario.events[number]
            if (event.at, node) in late or event.do == "hijack":  # which a late order may end
                ran[number, node.partition("/")[0]] = at, tables.whole(until)
    raise_or_collect(folder, damage)
    events, further = [], list[Event]()
    for number, event in enumerate(scenario.events):
        parts = event.by_island()
        spans = {name: ran.get((number, name), (event.at, event.until)) for name in parts}
        first, *others = (
            [replace(parts[name], at=at, until=until) for name, (at, until) in spans.items()]
            if any(span != (event.at, event.until) for span in spans.values())
            else [event]
        )
        events.append(first)
        further += others
    return events + further


def _without_an_event(faults: list[FaultSpan]) -> list[FaultSpan]:
    """A link that was silent in one direction alone, and a node that ran on without its plant."""
    spans = defaultdict(list)  # by node and peer
    for fault in faults:
        if fault.kind in ("restart", "lost", "skipped", "silence"):
            spans[fault.node, fault.peer].append(fault)

    def meets(fault: FaultSpan, node: str, peer: str) -> bool:
        own = spans[node, peer]
        return any(max(fault.start, o.start) <= min(fault.until, o.until) + TIMELY for o in own)

    def has_an_event(fault: FaultSpan) -> bool:
        if fault.kind == "silence":
            return meets(fault, fault.peer, fault.node) or meets(fault, fault.peer, "")
        return fault.kind != "no_plant" or (fault.detail != AFRESH and meets(fault, fault.node, ""))

    return [fault for fault in faults if not has_an_event(fault)]


def _events(faults: list[FaultSpan], scenario: Scenario) -> list[Event]:
    """Faults of one kind and span make one event."""
    events: dict[tuple[int, int, str, str], Event] = {}
    for fault in (fault for fault in faults if fault.kind in _REPEATED):
        do = "link" if fault.peer else KINDS[fault.kind].counts_as
        until = fault.until if fault.until < scenario.rounds else None
        event = Event(at=fault.start, do=do, until=until, disk=lost_disk(fault.detail) or "keep")
        event = events.setdefault((fault.start, fault.until, do, event.disk), event)
        if do == "link":
            event.links, event.loss = [*event.links, (fault.node, fault.peer)], 1.0
        else:
            event.nodes.append(fault.node)
        if do == "disk":
            rounds = (until or scenario.rounds) - fault.start
            event.fault, event.delay_ms = "slow", rounds * scenario.round_ms
    return [events[key] for key in sorted(events)]
