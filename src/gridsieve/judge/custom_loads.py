"""The loads and limits of a user's own plant: the stated ones, and those that it says it adds.

No load is inferred from its currents. Those serve only to notice a plant that has not told all.
"""

from typing import NamedTuple

import numpy as np

from gridsieve.judge import limits, windows
from gridsieve.judge.grid import LOWEST_VOLTAGE, Loads, StatedGrid
from gridsieve.judge.readings import bridged
from gridsieve.judge.rig_loads import Readings, held_to
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import CALM, PHYSICS, QUIET, TIMELY, Array
from gridsieve.records.raw import OWN_LOAD_COLUMNS
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Scenario

_ANSWER = 5  # ratings per unit of voltage: the most that a bus's capacitor and loads lastingly give


class Imbalance(NamedTuple):
    """By round and bus, in smallest ratings."""

    drawn: Array  # what its converter and lines bring it, beyond the loads on record
    unsure: Array  # how much of that `line_error` can explain


class CustomLoads(Loads):
    def __init__(
        self,
        settings: Scenario,
        grid: StatedGrid,
        known: Loads,
        own: dict[str, Array],
        true: Readings,
    ) -> None:
        """``own`` has the columns of the table ``own_loads``, if there is one."""
        self._known, stated = known, known.conditions
        unknown = np.full(stated.power_kw.shape, np.nan)
        told = {name: own.get(name, unknown) for name in OWN_LOAD_COLUMNS}
        has_row = own.get("present", True)
        added = {
            name: bridged(np.where(has_row, np.nan_to_num(kw), kw)) for name, kw in told.items()
        }
        # A plant that returns its loads vouches that any other current is a capacitor's.
        vouches = bridged(np.where(has_row, ~np.isnan(sum(told.values())), np.nan)) > 0
        self._added = np.sum([*added.values()], axis=0) / grid.smallest_kw
        self._limits = held_to(true, CALM)
        found = limits.flagged(settings, grid, stated, true.share, true.flags)
        now = found._replace(**{name: getattr(found, name) + kw for name, kw in added.items()})
        super().__init__(grid, now)
        self.imbalance = _imbalance(settings, grid, now, true)
        moved = _may_have_moved(grid, self.imbalance, bridged(true.voltage), vouches)
        self.untold = np.where(moved, np.inf, 0.0)
        drawn, unsure = self.imbalance
        one_way = [windows.streak(side * drawn > CALM + unsure) > TIMELY for side in (1, -1)]
        self.incomplete = np.asarray(np.any(one_way, axis=(0, 2)))

    def stir_in(self, sections: Sections) -> Array:
        if not sections.split.any():
            return self.stir[:, None]
        added = sections.reduce(np.maximum, windows.swing(self._added, QUIET).round(9), 0.0)
        stir: Array = np.maximum(self._known.stir_in(sections), added)
        return stir.clip(self._limits.swing_in(sections))

    def moved(self, before: int) -> Array:
        added = windows.swing(self._added, before).max(axis=1).round(9)
        moves = [self._known.moved(before), added, self._limits.swing(before)]
        result: Array = np.maximum.reduce(moves)
        return result


def _imbalance(settings: Scenario, grid: StatedGrid, now: Conditions, true: Readings) -> Imbalance:
    flow_kw, at = grid.flows(true.voltage, now.line_closed), true.voltage.clip(LOWEST_VOLTAGE)
    kw = -flow_kw @ grid.incidence - (now.power_kw / at + now.current_kw + now.resistance_kw * at)
    kw[:, : len(grid.rating_kw)] += true.share * grid.rating_kw
    kw[true.voltage < LOWEST_VOLTAGE] = 0  # no equation is stated for a load in a brownout
    error = settings.sensors.line_error / (1 - settings.sensors.line_error)
    unsure_kw = error * np.abs(flow_kw) @ np.abs(grid.incidence)
    return Imbalance(bridged(kw) / grid.smallest_kw, bridged(unsure_kw) / grid.smallest_kw)


def _may_have_moved(
    grid: StatedGrid, imbalance: Imbalance, voltage: Array, vouches: Array
) -> Array:
    """The rounds in which an imbalance has lately changed for longer than a capacitor's current.

    Whether a change will last is not known at once, so a new extreme counts too for a while.
    A load that pulses looks just like a grid that rings, so that counts unless the plant vouches.
    """
    rating = np.pad(grid.rating_kw, (0, len(grid.names) - len(grid.rating_kw))) / grid.smallest_kw
    slack = CALM + _ANSWER * rating.clip(1) * windows.swing(voltage, QUIET)
    slack += windows.swing(imbalance.unsure, QUIET)

    def extremes(values: Array, before: int) -> tuple[Array, Array]:
        return windows.trailing(np.fmin, values, before), windows.trailing(np.fmax, values, before)

    least, most = extremes(imbalance.drawn, TIMELY)
    lasting = extremes(least, QUIET)[1] - extremes(most, QUIET)[0]
    low, high = extremes(imbalance.drawn, PHYSICS)
    earlier = np.full(low.shape, np.nan)
    earlier[PHYSICS + 1 :] = imbalance.drawn[: -PHYSICS - 1]
    was_low, was_high = extremes(earlier, QUIET)
    new = np.maximum(was_low - low, high - was_high)
    moved = np.where(vouches, np.fmax(lasting, new), windows.swing(imbalance.drawn, QUIET))
    return np.asarray((moved > slack).any(axis=1))
