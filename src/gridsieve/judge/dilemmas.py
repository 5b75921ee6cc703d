"""Grids that must be too high at one bus to be high enough at another.

The best case looks one way at a time, so it misses those. Here the limits of all buses and
converters are linear inequalities in the voltages, each a little wider than the true one. If a sum
of them is absurd, no setpoints could have kept the section safe.
"""

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.load_flow import SectionFlow
from gridsieve.judge.terms import Array

_ROUNDING = 1e-9
_NO_GAIN = 1e-13


def dilemmas(chunk: Chunk, flow: SectionFlow) -> Array:
    """For each of the flow's rounds. Only true resistances can prove one."""
    found, weights = np.zeros(len(flow.rows), bool), np.zeros(0)
    for at in () if chunk.setting.grid.line_error else range(len(found)):
        rows, bounds = _inequalities(chunk, flow, at)
        system = np.vstack([rows.T, bounds])
        if len(weights) != len(bounds):  # else those of the round before are a good start
            weights = np.zeros(len(bounds))
        weights = _nonnegative_fit(system, -np.eye(len(system))[-1], weights)
        *left, right = system @ weights
        found[at] = -np.abs(left).sum() > right + _ROUNDING
    return found


def _inequalities(chunk: Chunk, flow: SectionFlow, at: int) -> tuple[Array, Array]:
    """``rows @ x <= bounds``, where x goes from -1 to 1 between each bus's limits of voltage."""
    grid, limits = chunk.setting.grid, chunk.setting.case.settings.limits
    now, row, (low, high) = chunk.loads.conditions, flow.rows[at], limits.voltage
    middle, half = (high + low) / 2, (high - low) / 2

    def by_bus(by_node: Array) -> Array:
        return np.pad(by_node, (0, len(grid.names) - len(by_node)))

    floor, ceiling = now.min_share[row], chunk.in_hand[row]
    ramped = ceiling < chunk.loads.rated.max_share[row]  # which limits a power
    ceiling = np.where(ramped & ~grid.has_mppt, ceiling / low, ceiling)
    power_kw = now.power_kw[row] - by_bus(grid.has_mppt * ceiling * grid.rating_kw)
    rating_kw = flow.converters[at] * ~grid.has_mppt * grid.rating_kw
    asked = np.nan_to_num(flow.setpoints[at] - np.array([[high], [low]])) / grid.droop
    least, most = np.where(flow.free[at], (floor, ceiling), asked.clip(floor, ceiling))
    rated = np.where(chunk.honest[row], limits.share, np.inf)
    least, most = np.maximum(least, -rated), np.minimum(most, rated)

    # What each bus draws, with a fixed power on its tangent, and how far that may be off.
    drawn = grid.laplacian(now.line_closed[row])
    drawn += np.diag(now.resistance_kw[row] - power_kw / middle**2)
    fixed_kw = now.current_kw[row] + 2 * power_kw / middle
    bend_kw = power_kw * half**2 / (middle**2 * low)
    slack_kw = np.array([-bend_kw.clip(0), -bend_kw.clip(max=0)]) - fixed_kw
    given_kw = np.array([by_bus(least * rating_kw), by_bus(most * rating_kw)]) + slack_kw

    # One that is not free is also on its droop line, but for what its limits cut off.
    stiff_kw = by_bus(~flow.free[at] * rating_kw / grid.droop)
    cut_off = (ceiling - asked[1]).clip(max=0), (floor - asked[0]).clip(0)
    on_line_kw = np.array([by_bus(cut * rating_kw) for cut in cut_off]) + slack_kw
    on_line_kw += stiff_kw * by_bus(np.nan_to_num(flow.setpoints[at]))

    own = flow.buses[at] & grid.is_bus
    rows = np.vstack([drawn[own], (drawn + np.diag(stiff_kw))[stiff_kw > 0]])[:, own]
    ends = np.hstack([given_kw[:, own], on_line_kw[:, stiff_kw > 0]]) - middle * rows.sum(axis=1)
    sizes = half * np.abs(rows).max(axis=1).clip(_ROUNDING)
    rows = np.vstack([half * rows / sizes[:, None], np.eye(own.sum())])
    ends = np.hstack([ends / sizes, np.outer([-1, 1], np.ones(own.sum()))])
    return np.vstack([-rows, rows]), np.nan_to_num(np.r_[-ends[0], ends[1]])


def _nonnegative_fit(system: Array, target: Array, weights: Array) -> Array:
    """Least squares with no negative weight, by Lawson and Hanson's active set."""
    used = weights > 0
    for _ in range(3 * len(weights)):
        best = np.zeros(len(weights))
        best[used] = np.linalg.lstsq(system[:, used], target)[0]
        if (negative := best < 0).any():
            part = (weights[negative] / (weights - best)[negative]).min()
            weights = (weights + part * (best - weights)).clip(0)
            used &= ~negative | (weights > _ROUNDING)
            continue
        weights, gains = best, np.where(used, 0, system.T @ (target - system @ best))
        if gains.max() <= _NO_GAIN:
            break
        used[gains.argmax()] = True
    return weights
