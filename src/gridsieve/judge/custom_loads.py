"""The loads and limits of a user's own plant, which may have more of them than the scenario states.

Its records are true values, so no sensor blurs them. But its lines are known only within
``line_error``, and nothing is assumed of its converters' equations.
"""

from collections.abc import Iterator
from itertools import product

import numpy as np

from gridsieve.judge import limits, windows
from gridsieve.judge.grid import LOWEST_VOLTAGE, Loads, StatedGrid
from gridsieve.judge.rig_loads import Readings, held_to
from gridsieve.judge.terms import CALM, Array
from gridsieve.scenario import dynamics
from gridsieve.scenario.model import Scenario

_CAPACITORS = (0, *np.geomspace(0.25, 16, 13))  # that the plant may have, in stated ones


class CustomLoads(Loads):
    """What a bus draws beyond its stated loads counts as a constant current."""

    def __init__(self, settings: Scenario, grid: StatedGrid, known: Loads, true: Readings) -> None:
        self._stated, stated = known, known.conditions
        flow_kw = grid.flows(true.voltage, stated.line_closed)
        at = true.voltage.clip(LOWEST_VOLTAGE)
        more_kw = -(stated.power_kw / at + stated.current_kw + stated.resistance_kw * at)
        more_kw[:, : len(grid.rating_kw)] += true.share * grid.rating_kw
        more_kw = _bridged(more_kw - flow_kw @ grid.incidence)
        self._grid, self._more_kw, self._voltage = grid, more_kw, _bridged(at).clip(LOWEST_VOLTAGE)
        self._charging_kw = _charging_kw(settings, grid, self._voltage)
        self._flow = _bridged(flow_kw) / grid.smallest_kw
        error = settings.sensors.line_error / (1 - settings.sensors.line_error)
        self._errors = error * np.pad(np.abs(grid.incidence), ((0, 0), (0, 1)))
        found = limits.flagged(settings, grid, stated, true.share, true.asked_share)
        self._limits = held_to(stated, found, true.share, CALM)
        super().__init__(grid, found._replace(current_kw=stated.current_kw + more_kw))

    def moved(self, before: int) -> Array:
        """What the voltage's own moves can explain is no load that moves, nor is what is slight."""
        lines = windows.swing(self._flow, before) @ self._errors
        swing = np.full(lines.shape, np.inf)
        for load_kw in self._possible_loads():
            # In all buses' sum the lines and their errors cancel. All converters share its moves.
            together = load_kw.sum(axis=1) / self._grid.rating_kw.sum()
            loads = np.column_stack([load_kw / self._grid.smallest_kw, together])
            swing = np.minimum(swing, windows.swing(loads, before) - lines)
            if not (swing > CALM).any():
                break
        unstated = swing.max(axis=1, initial=0, where=swing > CALM)
        moves = [self._stated.moved(before), unstated, self._limits.swing(before)]
        result: Array = np.maximum.reduce(moves)
        return result

    def _possible_loads(self) -> Iterator[Array]:
        """At nominal voltage: as a current, a resistance or a power, beside any capacitor."""
        for capacitors, power in product(_CAPACITORS, (0, -1, 1)):
            yield (self._more_kw - capacitors * self._charging_kw) * self._voltage**power


def _charging_kw(settings: Scenario, grid: StatedGrid, voltage: Array) -> Array:
    """What the stated capacitors draw as each round ends, by a backward difference of order 2."""
    (island,) = settings.islands
    capacitance = np.zeros(len(grid.names))
    capacitance[grid.is_bus] = dynamics.of(settings, island).capacitance
    rise = np.diff(voltage, axis=0, prepend=voltage[:1])
    slope = (3 * rise - windows.previous(rise, 0)) / 2 / (settings.round_ms / 1000)
    result: Array = capacitance * slope
    return result


def _bridged(values: Array) -> Array:
    """A round without a row has the values of the last one with."""
    result: Array = np.nan_to_num(np.where(np.isnan(values), windows.last_known(values), values))
    return result
