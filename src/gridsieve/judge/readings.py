"""What a rig's readings show of the truth, which a simulated plant records and a rig cannot."""

import math
from typing import TypeVar

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.grid import LOWEST_VOLTAGE, Loads, StatedGrid
from gridsieve.judge.terms import PHYSICS, SIGMAS, TIMELY, Array
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Scenario

_Noise = TypeVar("_Noise", float, Array)
_FEWEST = PHYSICS / (TIMELY / 2)  # readings in a mean: a rig that is any slower counts as lost


def steadied(readings: Array, noise: Array | float) -> Array:
    """The mean of the last rounds, held within the noise of each reading so that a step shows."""
    known = np.isfinite(readings)
    total = np.cumsum(np.where(known, readings, 0.0), axis=0)
    total[PHYSICS:] -= total[:-PHYSICS].copy()
    mean = total / windows.count(known, PHYSICS - 1).clip(1)
    result: Array = mean.clip(readings - SIGMAS * noise, readings + SIGMAS * noise)
    return result


def blur(noise: _Noise) -> _Noise:
    """How far what is left of the noise can put a steadied value off."""
    result: _Noise = noise * (SIGMAS / math.sqrt(_FEWEST))
    return result


def loads(
    settings: Scenario, grid: StatedGrid, stated: Conditions, voltage: Array, share: Array
) -> Loads:
    """Each bus draws what its converter and its lines bring it, whatever the scenario states.

    What it draws beyond its stated loads counts as a constant current.
    """
    sensors, island = settings.sensors, settings.islands[0]
    lines = grid.laplacian(stated.line_closed[0])
    rating = np.pad(grid.rating_kw, (0, len(island.plain_buses)))
    drawn = np.pad(share, ((0, 0), (0, len(island.plain_buses)))) * rating - voltage @ lines
    at = steadied(voltage, sensors.voltage_noise).clip(LOWEST_VOLTAGE)
    more = drawn - stated.power_kw / at - stated.current_kw - stated.resistance_kw * at

    # Each bus, and then all together, where the lines and their errors cancel.
    sums = np.vstack([np.eye(len(rating)), np.ones(len(rating))])
    weights = np.hstack(
        [sums * rating * sensors.current_noise, sums @ lines * sensors.voltage_noise]
    )
    noise = np.linalg.norm(weights, axis=1)
    steps = sums @ (rating > 0) * sensors.resolution_a * island.volts / 1000
    steps += np.abs(sums @ lines).sum(axis=1) * sensors.resolution_v / island.volts
    shown = steadied(more @ sums.T, noise)
    shown = np.nan_to_num(np.where(np.isnan(shown), windows.last_known(shown), shown))
    more, total = shown[:, :-1], shown[:, -1:]
    more += (total - more.sum(axis=1, keepdims=True)) * rating / rating.sum()
    found = stated._replace(current_kw=stated.current_kw + more)
    return Loads(grid, found, 2 * blur(noise) + steps)
