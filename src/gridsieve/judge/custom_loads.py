"""The loads and limits of a user's own plant, which may have more of them than the scenario states.

Its records are true values, so no sensor blurs them. But its lines are known only within
``line_error``, and nothing is assumed of its converters' equations.
"""

import numpy as np

from gridsieve.judge import limits, windows
from gridsieve.judge.grid import LOWEST_VOLTAGE, Loads, StatedGrid
from gridsieve.judge.responses import Response, slopes_kw, unexplained
from gridsieve.judge.rig_loads import Readings, held_to
from gridsieve.judge.terms import CALM, Array
from gridsieve.scenario import dynamics
from gridsieve.scenario.model import Scenario

_CAPACITORS = 16  # the most that the plant may have, in stated ones


class CustomLoads(Loads):
    """What a bus draws beyond its stated loads counts as a constant current."""

    def __init__(self, settings: Scenario, grid: StatedGrid, known: Loads, true: Readings) -> None:
        self._stated, stated = known, known.conditions
        flow_kw = grid.flows(true.voltage, stated.line_closed)
        at = true.voltage.clip(LOWEST_VOLTAGE)
        more_kw = -(stated.power_kw / at + stated.current_kw + stated.resistance_kw * at)
        more_kw[:, : len(grid.rating_kw)] += true.share * grid.rating_kw
        more_kw = _bridged(more_kw - flow_kw @ grid.incidence)
        voltage = _bridged(at).clip(LOWEST_VOLTAGE)
        self._loads = _with_sum(grid, more_kw)
        least, most = (_with_sum(grid, kw) for kw in slopes_kw(grid, stated, more_kw, voltage))
        self._responses = (
            Response(np.column_stack([voltage, voltage[:, grid.is_bus].mean(axis=1)]), least, most),
            Response(_with_sum(grid, _charging_kw(settings, grid, voltage)), 0, _CAPACITORS),
        )
        self._flow = _bridged(flow_kw) / grid.smallest_kw
        error = settings.sensors.line_error / (1 - settings.sensors.line_error)
        self._errors = error * np.pad(np.abs(grid.incidence), ((0, 0), (0, 1)))
        found = limits.flagged(settings, grid, stated, true.share, true.flags)
        self._limits = held_to(true, CALM)
        super().__init__(grid, found._replace(current_kw=stated.current_kw + more_kw))

    def moved(self, before: int) -> Array:
        """What the voltage's own moves can explain is no load that moves, nor is what is slight."""
        lines = windows.swing(self._flow, before) @ self._errors
        swing = unexplained(self._loads, self._loads, self._responses, before, CALM + lines) - lines
        unstated = swing.max(axis=1, initial=0, where=swing > CALM)
        moves = [self._stated.moved(before), unstated, self._limits.swing(before)]
        result: Array = np.maximum.reduce(moves)
        return result


def _with_sum(grid: StatedGrid, load_kw: Array) -> Array:
    """In all buses' sum the lines and their errors cancel. All converters share its moves."""
    return np.column_stack([load_kw / grid.smallest_kw, load_kw.sum(axis=1) / grid.rating_kw.sum()])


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
