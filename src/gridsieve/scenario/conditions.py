"""An island's loads, its converters' limits and its lines' states, as arrays by round."""

from array import array
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridsieve.scenario.model import Island, Scenario
from gridsieve.scenario.schedule import Schedule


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


def conditions(scenario: Scenario, island: Island, start: int, stop: int) -> Conditions:
    """What the plant faces in the rounds from `start` up to, but not including, `stop`."""
    schedule = Schedule(scenario, island)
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
    changes, round = [], start
    while round < stop:
        schedule.advance(round)
        for row, buffer in zip(rows, buffers, strict=True):
            row.frombytes(bytes(memoryview(buffer)))
        changes.append(round)
        round = schedule.due
    lengths = np.diff([*changes, stop]).astype(np.intp)
    power, current, resistance, floor, ceiling, trips, openings = (
        np.asarray(row).reshape(len(changes), len(buffer)).repeat(lengths, axis=0)
        for row, buffer in zip(rows, buffers, strict=True)
    )
    if island.meters:
        at = [len(island.converters)] * len(island.meters)
        power, current, resistance, floor, ceiling = (
            np.insert(each, at, 0.0, axis=1)
            for each in (power, current, resistance, floor, ceiling)
        )
        trips = np.insert(trips, at, 1, axis=1)
    return Conditions(power, current, resistance, floor, ceiling, trips > 0, openings == 0)


def telling_rounds(part: Scenario) -> list[int]:
    """The rounds of a one-island scenario that are worth a look before it runs.

    They are the first, those in which an event moves a load, a limit or a line, and those in
    which a series is at its least or its greatest.
    """
    rounds = {0}
    for event in part.events:
        if event.kind.moves_grid and event.named:
            rounds |= {event.at, event.until or 0}
    for series in part.series:
        when, values = np.frombuffer(series.rounds, np.int32), np.frombuffer(series.values)
        rounds |= {int(when[values.argmin()]), int(when[values.argmax()])}
    return sorted(rounds)
