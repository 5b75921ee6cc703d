"""Duty cycles. An event with a ``period`` becomes one event for each burst."""

from collections.abc import Iterator, Mapping
from copy import deepcopy
from itertools import pairwise
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from gridsieve.scenario import limits
from gridsieve.scenario.kinds import RESTORABLE
from gridsieve.scenario.model import Event, Round, Span
from gridsieve.scenario.place import Place

_Ends = dict[frozenset[str], int]  # rounds, by a node or by the two ends of a line


class Cycle(Struct, kw_only=True):
    period: Span  # rounds
    duty: Annotated[float, Meta(gt=0, le=1)] = 0.5  # the part of each period that the event lasts
    until: Round | None = None  # of a load's bursts, since a load event has no end of its own

    @property
    def length(self) -> int:
        return round(self.duty * self.period)

    def starts(self, event: Event, rounds: int) -> range:
        return range(event.at, min(event.until or self.until or rounds, rounds), self.period)

    def bursts(self, event: Event, rounds: int) -> list[Event]:
        end = event.until or self.until or rounds + self.length
        if event.do == "load":  # these share their list of nodes, from which some are taken later
            steps = (
                step
                for at in self.starts(event, rounds)
                for step in ((at, event.scale), (min(at + self.length, end), 1.0))
            )
            return [
                structs.replace(event, at=at, scale=scale) for at, scale in steps if at < rounds
            ]
        return [
            structs.replace(deepcopy(event), at=at, until=min(at + self.length, end))
            for at in self.starts(event, rounds)
        ]


KEYS = ("period", "duty")


def read(table: Mapping[str, Any], place: Place) -> tuple[Mapping[str, Any], Cycle | None]:
    """An event's table without its duty cycle, and that cycle."""
    if not (given := {key: table[key] for key in KEYS if key in table}):
        return table, None
    if table.get("do") == "load" and "until" in table:
        given["until"] = table["until"]
    return {key: table[key] for key in table if key not in given}, place.convert(given, Cycle)


def expand(
    events: list[Event], cycles: Mapping[int, Cycle], rounds: int, place: Place
) -> list[Event]:
    """Later bursts go to the end of the list, so that each event keeps its number."""
    listed, repeated, count = list(events), {}, len(events)
    for number, cycle in cycles.items():
        event, here = events[number], place / number
        if cycle.until is not None and cycle.until <= event.at:
            raise (here / "until").error(f"must come after at = {event.at}, got {cycle.until}")
        if not event.kind.lasts and event.do != "load":
            raise (here / "period").error(f"a {event.do} event has no end, so it cannot repeat")
        if not cycle.length:
            raise (here / "duty").error(f"this part of {cycle.period} rounds is under one round")
        if event.at >= rounds or (cycle.length == cycle.period and cycle.until is None):
            continue
        count += len(cycle.starts(event, rounds)) * (2 if event.do == "load" else 1) - 1
        (here / "period").at_most(count, limits.EVENTS, "events and bursts")
        repeated[number] = cycle
    for number, cycle in repeated.items():
        ends = _restores(events, number)
        own = cycle.bursts(_ended(events, number), rounds)
        listed[number], *later = [one for burst in own for one in _pieces(burst, ends)]
        listed += later
    return listed


def _parts(event: Event) -> set[frozenset[str]]:
    return {*(frozenset([node]) for node in event.nodes), *map(frozenset, event.lines)}


def _restores(events: list[Event], number: int) -> _Ends:
    """When a `restore` ends an event's bursts, which have no end of their own."""
    event, ends = events[number], _Ends()
    for place, order in enumerate(events if event.do in RESTORABLE and not event.until else ()):
        if order.do == "restore" and (order.at, place) > (event.at, number):
            for part in _parts(order) & _parts(event):
                ends[part] = min(ends.get(part, order.at), order.at)
    return {part: max(at, event.at + 1) for part, at in ends.items()}


def _ended(events: list[Event], number: int) -> Event:
    """With an `until`, if all that it names is restored."""
    event, ends = events[number], _restores(events, number)
    if ends and ends.keys() == _parts(event):
        return structs.replace(event, until=max(ends.values()))
    return event


def _pieces(burst: Event, ends: _Ends) -> Iterator[Event]:
    """After each `restore`, a burst goes on for the other nodes and lines.

    Those keep its start, which ranks it among others. But a cut's nodes must stay one group.
    """
    if not ends or burst.until is None:
        yield burst
        return
    own_ends = {part: min(ends.get(part, burst.until), burst.until) for part in _parts(burst)}
    later = sorted({end for end in own_ends.values() if end > burst.at})
    for since, until in pairwise([burst.at, *later]):
        if burst.do == "cut":
            at, parts = since, {part for part, end in own_ends.items() if end >= until}
        else:
            at, parts = burst.at, {part for part, end in own_ends.items() if end == until}
        nodes = [node for node in burst.nodes if frozenset([node]) in parts]
        lines = [line for line in burst.lines if frozenset(line) in parts]
        yield structs.replace(burst, at=at, until=until, nodes=nodes, lines=lines)


def cut_off(events: list[Event], cycles: Mapping[int, Cycle], rounds: int, written: int) -> int:
    """How many bursts `expand` leaves out of a run that is shorter than it was ``written``."""
    count = 0
    for number, cycle in cycles.items():
        if cycle.length < cycle.period and (event := _ended(events, number)).at < rounds:
            count += max(len(cycle.starts(event, written)) - len(cycle.starts(event, rounds)), 0)
    return count
