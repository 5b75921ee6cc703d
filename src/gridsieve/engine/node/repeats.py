"""Events that repeat evenly, as a duty cycle's bursts do. A node makes each when it comes near."""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve.scenario.model import Event, Scenario


class Repeat(NamedTuple):
    """Later copies of an event, which have the numbers after its own."""

    number: int
    event: Event
    starts: range

    def between(self, first: int, stop: int) -> Iterator[tuple[int, Event]]:
        """Those that start in these rounds, each after its number."""
        starts = self.starts
        low, high = (len(range(starts.start, at, starts.step)) for at in (first, stop))
        for number, at in enumerate(starts[low:high], self.number + 1 + low):
            yield number, _moved(self.event, at)


class Timetable(NamedTuple):
    scenario: Scenario  # without the repeats
    numbers: list[int]  # of its events
    repeats: list[Repeat]


def timetables(part: Scenario, numbers: list[int]) -> list[Timetable]:
    """For each node of one island. Each burst of a user's attack watches from the start."""
    kept, repeats = fold(dict(zip(numbers, part.events, strict=True)))
    folded = Timetable(replace(part, events=list(kept.values())), list(kept), repeats)
    whole = Timetable(part, numbers, [])
    watched = {
        node for event in kept.values() if ":" in (event.attack or "") for node in event.nodes
    }
    return [whole if node in watched else folded for node in part.islands[0].nodes]


def fold(events: dict[int, Event]) -> tuple[dict[int, Event], list[Repeat]]:
    """Take out each event that is just like those before and after it, and halfway between them.

    So what stays, by number, still shows all that will happen, and when it begins and ends.
    """
    kept: dict[int, Event] = {}
    repeats: list[Repeat] = []
    for number, event in events.items():
        before, after = events.get(number - 1, event), events.get(number + 1, event)
        period = event.at - before.at
        is_even = event.until is not None and 0 < period == after.at - event.at
        if not (is_even and _moved(before, event.at) == event == _moved(after, event.at)):
            kept[number] = event
        elif number - 1 in kept:
            repeats.append(Repeat(number - 1, before, range(event.at, after.at, period)))
        else:
            last = repeats[-1]
            repeats[-1] = last._replace(starts=range(last.starts.start, after.at, period))
    return kept, repeats


def _moved(event: Event, at: int) -> Event:
    return replace(event, at=at, until=event.until and event.until + at - event.at)
