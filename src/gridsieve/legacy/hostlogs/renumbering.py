"""From the numbers that one start of a host gave its events to their indexes in the scenario.

The two are the same unless an event reached it after a later one, or never.
"""

import json
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import groupby

from msgspec.structs import replace

from gridsieve.legacy.hostlogs.agenda import Agenda
from gridsieve.legacy.hostlogs.segment import EventId, EventName, Segment
from gridsieve.records.observations import ByKind, Observation, OrderPosted, OrdersRead, Postponed
from gridsieve.records.parcel import Parcel
from gridsieve.system.rounds import NEVER

Liars = dict[tuple[int, str], int]  # by a start's number and a liar: the index, where it differs


def observations(
    logged: list[Observation], names: Mapping[int, EventName], agenda: Agenda
) -> Iterator[Observation]:
    """A worker logs only the last order that it has read. Here it gets one for each late order."""
    indexes = {number: agenda.indexes.get(name) for number, name in names.items()}

    def index(number: int) -> int | None:
        return indexes.get(number, number if number < len(agenda.events) else None)

    posted = {seen.order: seen.round for seen in logged if isinstance(seen, OrderPosted)}
    late = [number for number, name in sorted(names.items()) if posted.get(number) != name.at]
    told: dict[str, int] = defaultdict(int)  # by worker: how many of those
    for seen in logged:
        match seen:
            case OrderPosted():
                if (order := index(seen.order)) is not None:
                    yield replace(seen, order=order)
            case Postponed():
                if (event := index(seen.event)) is not None:
                    yield replace(seen, event=event)
            case OrdersRead():
                first, told[seen.node] = told[seen.node], bisect_right(late, seen.order)
                orders = map(index, {*late[first : told[seen.node]], seen.order})
                yield from (replace(seen, order=one) for one in orders if one is not None)
            case _:
                yield seen


def withdrawn(outlines: list[Segment]) -> set[EventId]:
    """The events that get no index. One stays if a worker that was behind still had it in time."""
    ids = {id for one in outlines for id in one.withdrawn}
    ends = {own.id: own.event.until or NEVER for one in outlines for own in one.injected}
    for _, own in groupby(outlines if ids else [], lambda one: (one.key.stream, one.key.epoch)):
        life = list(own)
        seen = ByKind(seen for one in life for seen in one.observations)
        posted = {one.order: one.round for one in seen[OrderPosted]}
        numbers = {own.name.source: own.number for one in life for own in one.numbered}
        for id in ids.intersection(numbers):
            reads = (one.round for one in seen[OrdersRead] if one.order >= numbers[id])
            # A host that posted it in time was not to act.
            if min(reads, default=NEVER) < ends[id] <= posted.get(numbers[id], NEVER):
                ids.remove(id)
    return ids


def liars(names: Mapping[int, EventName], agenda: Agenda) -> Liars:
    """A lie belongs to the last part of its hijack that names the liar and had begun."""
    parts: dict[int | EventId, list[int]] = defaultdict(list)
    moved = {number: name for number, name in names.items() if agenda.indexes.get(name) != number}
    for index, name in enumerate(agenda.names if moved else []):
        if agenda.events[index].do == "hijack":
            parts[name.source].append(index)
    return {
        (number, node): index
        for number, name in moved.items()
        for index in parts[name.source]
        if agenda.events[index].at <= name.at
        for node in agenda.events[index].nodes
    }


def renumber(parcel: Parcel, nodes: list[str], moved: Liars) -> None:
    def index(event: int, liar: int) -> int:
        return moved.get((event, nodes[liar]), event)

    def rewritten(line: bytes) -> bytes:
        if line and (fields := json.loads(line))[3] in ("sent", "delivered"):
            return json.dumps([*fields[:4], index(fields[4], fields[1])]).encode()
        return line

    parcel.lines = [b"\n".join(map(rewritten, lines.split(b"\n"))) for lines in parcel.lines]
    for own in (parcel.records[kind] for kind in parcel.records.keys() & {"claims", "traces"}):
        own["event"] = list(map(index, own["event"].tolist(), own["node"].tolist()))
