"""What batteries, MPPT, reserves, ramps and relays made of the stated loads and limits."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.grid import StatedGrid, stirred_kw
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import NEAR_LIMIT, PHYSICS, QUIET, Array
from gridsieve.records.rounding import STEP
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Island


def equipped(stated: Conditions, equipment: dict[str, Array]) -> Conditions:
    """With the limits and the shed loads that the plant recorded, by round and bus."""
    kept = np.where(equipment["shed"] > 0, 0.0, np.inf)
    found = {name: np.minimum(getattr(stated, name), kept) for name in Conditions._fields[:3]}
    for name in ("min_share", "max_share"):
        recorded = equipment[name][:, : stated.min_share.shape[1]]
        found[name] = np.where(np.isnan(recorded), getattr(stated, name), recorded)
    return stated._replace(**found)


def columns(grid: StatedGrid, island: Island) -> Array:
    """Those of ``stirred_kw`` that equipment can move."""
    sources = (
        bus
        for bus in island.buses
        if bus.capacity_kwh or bus.mppt or bus.standby or bus.ramp_kw_per_s
    )
    limited = [f"{island.name}/{bus.name}" for bus in sources]
    return np.append(np.isfinite(grid.shed_below), np.tile(np.isin(island.nodes, limited), 2))


def ramping(grid: StatedGrid, now: Conditions, share: Array, voltage: Array) -> Array:
    """By round and node: where its ramp is what holds a converter back."""
    level = voltage.clip(STEP) if grid.ramps_power else 1.0
    ceiling = (windows.previous(share * level, np.nan).clip(0) + grid.ramp_step) / level
    rounding = 6 * STEP / level if grid.ramps_power else 2 * STEP
    is_there = share >= now.max_share - STEP - grid.trailing_share
    after_a_dip = (now.max_share > ceiling) & is_there
    return np.asarray(
        ((np.abs(now.max_share - ceiling) <= rounding) | after_a_dip) & ~grid.has_mppt
    )


def binding(grid: StatedGrid, island: Island, now: Conditions, share: Array) -> Array:
    """``stirred_kw``, but a limit that holds a source back moves only by what it does to it.

    Such a limit comes and goes at a distance, which asks nothing of the controllers.
    """
    moving = stirred_kw(grid, now)
    nodes = np.flatnonzero(island.holds_back)
    for side, (way, limits) in enumerate(((-1, now.min_share), (1, now.max_share))):
        limit, own = way * limits[:, nodes], way * share[:, nodes]
        pressed = (limit - windows.previous(own, np.nan)).clip(max=0)
        freed = (own - windows.previous(limit, np.nan)).clip(0)
        change = limit - windows.previous(limit, np.nan)
        moves = np.nan_to_num(np.select([change < 0, change > 0], [pressed, freed]))
        columns = len(grid.names) + side * len(share.T) + nodes
        moving[:, columns] = way * moves.cumsum(axis=0) * grid.rating_kw[nodes]
    return moving


def reclosing_sag(
    grid: StatedGrid, sections: Sections, stated: Conditions, shed: Array, at_ceiling: Array
) -> Array:
    """How far the droop lets each section's mean voltage fall for loads that lately came back."""
    back = windows.lately(windows.previous(shed, False) & ~shed, PHYSICS) & ~shed
    stiffness_kw = sections.reduce(np.add, ~at_ceiling * (grid.rating_kw / grid.sheet.droop), 0.0)
    load_kw = sections.reduce(np.add, stated.load_kw * back, 0.0)
    sag: Array = np.divide(load_kw, stiffness_kw, out=np.sign(load_kw), where=stiffness_kw > 0)
    return sag


def must_shed(
    grid: StatedGrid, sections: Sections, voltage: Array, able: Array, inrush: Array
) -> Array:
    """By round and point: where a relay sees a sag that is not of the controllers' making.

    If they are ``able`` to hold the mean voltage, that is one which would be left even then.
    They cannot prevent the part of the mean's sag that is a reclosing's ``inrush``.
    """
    sag = 1 - sections.mean(voltage[:, : len(grid.is_converter)], grid.is_converter)
    at_best = voltage + np.where(able, sag - np.minimum(sag, inrush).clip(0), 0)
    return np.asarray((at_best < grid.shed_below + NEAR_LIMIT) & ~sections.dead)


def forced_moves(values: Array, disturbed: Array) -> Array:
    """How far each load or limit moved in each round, but for what the controllers did to it.

    Left alone, a battery runs empty or full once, and a relay rests. So unless the scenario has
    ``disturbed`` the island, a value moves only as far as it leaves its recent range.
    """
    before = np.vstack([values[:1], values[:-1]])
    low, high = (windows.trailing(end, before, QUIET) for end in (np.minimum, np.maximum))
    result: Array = values - np.where(disturbed[:, None], before, values.clip(low, high))
    return result
