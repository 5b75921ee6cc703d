"""What a rig's readings show of the truth, which a simulated plant records and a rig cannot."""

import math
from typing import TypeVar

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.terms import PHYSICS, SIGMAS, TIMELY, Array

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


def bridged(values: Array) -> Array:
    """A round without a row has the values of the last one with."""
    result: Array = np.nan_to_num(np.where(np.isnan(values), windows.last_known(values), values))
    return result
