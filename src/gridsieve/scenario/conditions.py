"""An island's loads, its converters' limits and its lines' states, as arrays by round."""

from array import array
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gridsieve.scenario.model import Island, Scenario
from gridsieve.scenario.schedule import Schedule

_CELLS = 2**20  # in one array of `changes`


class Conditions(NamedTuple):
    """Each array has a row for each round of a span. The columns are ``Island.points``.

    A meter has no load, and counts as a converter that is always tripped.
    """

    power_kw: NDArray[np.float64]  # by bus: the constant-power load; negative generates
    current_kw: NDArray[np.float64]  # by bus: the constant-current load, at nominal voltage
    resistance_kw: NDArray[np.float64]  # by bus: the resistive load, at nominal voltage
    min_share: NDArray[np.float64]  # by converter; both limits are 0 while it is tripped
    max_share: NDArray[np.float64]
    tripped: NDArray[np.bool_]  # by converter
    line_closed: NDArray[np.bool_]  # by line

    @property
    def load_kw(self) -> NDArray[np.float64]:
        """By bus: all of its loads, at nominal voltage."""
        return self.power_kw + self.current_kw + self.resistance_kw


def conditions(
    scenario: Scenario, island: Island, start: int, stop: int, late: Mapping[int, range] = {}
) -> Conditions:
    """What the plant faces in the rounds from `start` up to, but not including, `stop`.

    ``late`` has the real rounds of the events that it was told late, by their numbers.
    """
    timely = [
        replace(event, nodes=[], lines=[]) if number in late else event
        for number, event in enumerate(scenario.events)
    ]
    schedule = Schedule(replace(scenario, events=timely), island)
    coming = sorted((one.start, number) for number, one in late.items())

    def moves() -> Iterator[int]:
        round = start
        while round < stop:
            while coming and coming[0][0] <= round:
                told, number = coming.pop(0)
                schedule.advance(told - 1)
                event = scenario.events[number]
                schedule.apply(number, replace(event, until=event.until and late[number].stop))
            schedule.advance(round)
            yield round
            round = min([schedule.due, *(told for told, _ in coming[:1])])

    rounds, rows = _recorded(schedule, island, moves())
    lengths = np.diff([*rounds, stop]).astype(np.intp)
    return Conditions._make(each.repeat(lengths, axis=0) for each in rows)


def changes(scenario: Scenario, island: Island) -> Iterator[tuple[list[int], Conditions]]:
    """Round 0 and each round in which anything may change, with a row for each, in batches."""
    schedule, batch = Schedule(scenario, island), _CELLS // len(island.names)
    moves = iter(schedule.next_change, None)
    while (found := _recorded(schedule, island, islice(moves, batch)))[0]:
        yield found


def _recorded(
    schedule: Schedule, island: Island, moves: Iterable[int]
) -> tuple[list[int], Conditions]:
    """A row for each round to which `moves` takes the schedule."""
    buffers: tuple[Any, ...] = (
        schedule.power_kw,
        schedule.current_kw,
        schedule.resistance_kw,
        schedule.min_share,
        schedule.max_share,
        schedule.trips,
        schedule.openings,
    )
    rows = [array(code) for code in "dddddqq"]
    rounds = []
    for round in moves:
        for row, buffer in zip(rows, buffers, strict=True):
            row.frombytes(bytes(memoryview(buffer)))
        rounds.append(round)
    power, current, resistance, floor, ceiling, trips, openings = (
        np.asarray(row).reshape(len(rounds), len(buffer))
        for row, buffer in zip(rows, buffers, strict=True)
    )
    if island.meters:
        at = [len(island.converters)] * len(island.meters)
        power, current, resistance, floor, ceiling = (
            np.insert(each, at, 0.0, axis=1)
            for each in (power, current, resistance, floor, ceiling)
        )
        trips = np.insert(trips, at, 1, axis=1)
    return rounds, Conditions(power, current, resistance, floor, ceiling, trips > 0, openings == 0)
