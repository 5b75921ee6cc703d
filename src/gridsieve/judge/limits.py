"""Which converters are at a limit. A rig's are known by its readings and its flags."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.terms import SIGMAS, TIMELY, Array
from gridsieve.records.rounding import STEP
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Scenario


def reached(
    settings: Scenario, grid: StatedGrid, now: Conditions, share: Array
) -> tuple[Array, Array]:
    """By round and node: whether it is at its floor, and whether at its ceiling."""
    return (
        grid.has_mppt | (share <= now.min_share + _room(settings, grid, now.min_share)),
        grid.has_mppt | (share >= now.max_share - _room(settings, grid, now.max_share)),
    )


class Flags(NamedTuple):
    """By round and node: the new samples that flag a limit short of the stated one."""

    floor: Array  # both are true if the sample does not tell which limit it is
    ceiling: Array
    share: Array  # as it was sampled


def flags(
    settings: Scenario,
    grid: StatedGrid,
    stated: Conditions,
    share: Array,
    pull: Array,
    sampled: Callable[[Array], Array],
) -> Flags:
    """A node records an asked share for each new sample with a flag.

    ``pull`` is how far that is above the sensed share, and so it points to the limit's side.
    """
    at_floor, at_ceiling = map(sampled, reached(settings, grid, stated, share))
    floor, ceiling = _can_flag(settings, "at_floor"), _can_flag(settings, "at_ceiling")
    low, high = floor & ~(ceiling & (pull > STEP)), ceiling & ~(floor & (pull < -STEP))
    unstated = ~(np.isnan(pull) | low & at_floor | high & at_ceiling)
    return Flags(unstated & low, unstated & high, sampled(share))


def flagged(
    settings: Scenario, grid: StatedGrid, stated: Conditions, share: Array, told: Flags
) -> Conditions:
    """Where a plant has lately flagged a limit of its own, what the converter gives is that."""
    at_floor, at_ceiling = reached(settings, grid, stated, share)
    low = windows.lately(told.floor, TIMELY) & ~at_floor
    high = windows.lately(told.ceiling, TIMELY) & ~at_ceiling
    gives = share.clip(stated.min_share, stated.max_share)
    return stated._replace(
        min_share=np.where(low & ~np.isnan(share), gives, stated.min_share),
        max_share=np.where(high & ~np.isnan(share), gives, stated.max_share),
    )


def _can_flag(settings: Scenario, flag: str) -> Array:
    """By node. A rig needs a register for it."""
    if settings.rig is None:
        return np.ones(1, bool)
    has = {one.bus for one in settings.rig.registers if one.signal == flag}
    return np.array([bus in has for bus in settings.islands[0].node_buses])


def _room(settings: Scenario, grid: StatedGrid, limit: Array) -> Array | float:
    """How far from a limit the recorded share of a converter that is at it can be."""
    if settings.rig is None:
        return np.asarray(STEP + grid.trailing_share)
    sensors = grid.sheet
    noise = SIGMAS * sensors.current_noise + sensors.current_step / 2
    return sensors.current_error * np.abs(limit) + noise + STEP
