"""Duty cycles. An event with a ``period`` becomes one event for each burst."""

from collections.abc import Mapping
from copy import deepcopy
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from gridsieve.scenario import limits
from gridsieve.scenario.model import Event, Round, Span
from gridsieve.scenario.place import Place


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
        listed[number], *later = cycle.bursts(events[number], rounds)
        listed += later
    return listed


def cut_off(events: list[Event], cycles: Mapping[int, Cycle], rounds: int, written: int) -> int:
    """How many bursts `expand` leaves out of a run that is shorter than it was ``written``."""
    return sum(
        len(cycle.starts(events[number], written)[len(cycle.starts(events[number], rounds)) :])
        for number, cycle in cycles.items()
        if cycle.length < cycle.period and events[number].at < rounds
    )
