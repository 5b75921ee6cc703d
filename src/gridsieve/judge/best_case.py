"""The highest and the lowest voltages that any setpoints could give a section.

Raising a setpoint raises every voltage. So one load flow gives the highest of all buses at once:
each free converter holds its bus at the upper limit, or gives all that it may. If a bus is too low
even then, no controller could have kept the grid safe. The lowest voltages are the mirror image.
"""

from typing import Literal, NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.grid import LOWEST_VOLTAGE
from gridsieve.judge.load_flow import SectionFlow
from gridsieve.judge.terms import Array

Way = Literal[1, -1]  # up, or down

_STIFF = 1e-4  # the droop of a converter that holds its bus
_LEAK = 1e-3  # ratings per unit of a pass's change, so that a grid without a source has a solution
_PASSES = 60
# As parts of the span between the voltage limits:
_STRIDE = 0.1  # the most that one pass moves a voltage
_HOPELESS = 1.5  # where the search ends, since more passes only lead further
_AT_REST = 1e-5
_CELLS = 1 << 21  # in the matrices that are solved together


class BestCase(NamedTuple):
    """A row for each of the rounds that were asked about."""

    fails: Array  # by bus: whether its voltage, or a held converter's share, is outside even so
    spent: Array  # whether all free converters do all that they may


class _Sources(NamedTuple):
    """By round and node. Each gives ``(setpoint - voltage) / droop``, within its limits."""

    setpoint: Array
    droop: Array
    floor: Array
    ceiling: Array
    rating_kw: Array
    of_power: Array  # where the ceiling is a power, and not a current

    def ceiling_at(self, voltage: Array) -> Array:
        return np.where(self.of_power, self.ceiling / voltage.clip(LOWEST_VOLTAGE), self.ceiling)


def best_case(chunk: Chunk, flow: SectionFlow, way: Way) -> BestCase:
    settings, grid, rows = chunk.setting.case.settings, chunk.setting.grid, flow.rows
    now, free, buses = chunk.loads.conditions, flow.free, flow.buses
    other_limit, own_limit = ends = settings.limits.voltage[::way]
    floor, ceiling = now.min_share[rows], chunk.in_hand[rows]
    most = settings.limits.share
    if way > 0:
        ceiling = np.where(free, np.clip(most, floor, ceiling), ceiling)
        floor = np.where(free, -np.inf, floor)  # or its own bus would be too high
    else:
        floor = np.where(free, np.clip(-most, floor, ceiling), floor)
        ceiling = np.where(free, np.inf, ceiling)
    ramped = ceiling < chunk.loads.rated.max_share[rows]
    sources = _Sources(
        setpoint=np.where(free, own_limit, flow.setpoints.round(4)),
        droop=np.where(free, _STIFF, grid.droop),
        floor=floor,
        ceiling=ceiling,
        rating_kw=flow.converters * grid.rating_kw,
        of_power=(ceiling == chunk.in_hand[rows]) & (ramped | grid.has_mppt & free),
    )
    voltage = _voltages(chunk, rows, buses, sources, ends)
    if way > 0:  # with no current at all, no voltage can be raised
        generates = np.any([(kw[rows] < 0) & buses for kw in now[:3]], axis=(0, 2))
        voltage[~(flow.converters & (ceiling > 0)).any(axis=1) & ~generates] = 0
    voltage[~(buses & grid.is_bus)] = np.nan
    drop = np.fmax.reduce(voltage, axis=1) - np.fmin.reduce(voltage, axis=1)
    fails = way * (other_limit - voltage) > grid.line_error * drop[:, None]
    below = sources.setpoint - voltage[:, : free.shape[1]]
    share = (below / sources.droop).clip(floor, ceiling)
    fails[:, : free.shape[1]] |= (way * share > most) & ~free & chunk.honest[rows]
    holding = way * below < 2 * _STIFF
    return BestCase(fails, free.any(axis=1) & ~(free & holding).any(axis=1))


def unsteered(chunk: Chunk, flow: SectionFlow, since: Array) -> tuple[Array, Array]:
    """How much higher the voltages and shares would be, had no controller moved its setpoint.

    ``since`` has, for each of the flow's rounds, the row whose setpoints are kept.
    """
    followed, then = np.nan_to_num(chunk.followed[flow.rows], nan=1.0), chunk.followed[since]
    was_driven = windows.latest(chunk.driven)[flow.rows] >= since[:, None]
    kept = np.where(was_driven | np.isnan(then), followed, then)
    voltage, share = _at_setpoints(chunk, flow, followed, chunk.loads.conditions.max_share)
    kept_voltage, kept_share = _at_setpoints(chunk, flow, kept, chunk.in_hand)
    return kept_voltage - voltage, kept_share - share


def _at_setpoints(
    chunk: Chunk, flow: SectionFlow, setpoints: Array, ceilings: Array
) -> tuple[Array, Array]:
    """The voltages and shares in each of the flow's rounds, if all droop lines had these."""
    grid, now, rows = chunk.setting.grid, chunk.loads.conditions, flow.rows
    droop = np.broadcast_to(grid.droop, setpoints.shape)
    limits = now.min_share[rows], ceilings[rows]
    of_power = np.zeros(setpoints.shape, bool)
    sources = _Sources(setpoints, droop, *limits, flow.converters * grid.rating_kw, of_power)
    ends = chunk.setting.case.settings.limits.voltage
    voltage = _voltages(chunk, rows, flow.buses, sources, ends)
    return voltage, ((setpoints - voltage[:, : len(setpoints.T)]) / droop).clip(*limits)


def _voltages(
    chunk: Chunk, rows: Array, buses: Array, sources: _Sources, ends: tuple[float, ...]
) -> Array:
    grid, now = chunk.setting.grid, chunk.loads.conditions
    loads_kw = np.array([kw[rows] * buses for kw in now[:3]])
    voltage = np.empty(buses.shape)
    closed = now.line_closed[rows]
    inputs = np.hstack([*sources, *loads_kw, closed])
    is_new = np.append(True, (inputs[1:] != inputs[:-1]).any(axis=1))  # most rounds repeat one
    for wiring in np.unique(closed, axis=0):
        lines = grid.laplacian(wiring)
        same = np.flatnonzero(is_new & (closed == wiring).all(axis=1))
        for part in np.array_split(same, min(1 + len(same) * lines.size // _CELLS, len(same))):
            own = _Sources(*(values[part] for values in sources))
            voltage[part] = _solve(lines, loads_kw[:, part], own, ends, grid.smallest_kw)
    return np.asarray(voltage[windows.latest(is_new)])


def _solve(
    lines: Array, loads_kw: Array, sources: _Sources, ends: tuple[float, ...], base_kw: float
) -> Array:
    """By round and bus. Each pass takes the sources' limits and the loads' power from the last.

    A long stride could leap over the solution, into a collapse that loads of fixed power keep up.
    """
    power, current, resistance = loads_kw
    start, span = ends[1], abs(ends[1] - ends[0])
    size, diagonal = sources.droop.shape[1], np.arange(len(lines))
    voltage, moving = np.full(power.shape, start), np.arange(len(power))
    stride, last = np.full(len(power), _STRIDE * span), np.zeros(power.shape)
    for number in range(_PASSES):
        own, at = _Sources(*(values[moving] for values in sources)), voltage[moving]
        setpoint, droop, floor, _, rating_kw, _ = own
        ceiling = own.ceiling_at(at[:, :size])
        asked = (setpoint - at[:, :size]) / droop
        on_line = (floor < ceiling) & ((number == 0) | (asked >= floor) & (asked <= ceiling))
        shunt_kw = resistance[moving] + _LEAK * base_kw
        fed_kw = _LEAK * base_kw * at - power[moving] / at.clip(LOWEST_VOLTAGE) - current[moving]
        shunt_kw[:, :size] += np.where(on_line, rating_kw / droop, 0)
        fed_kw[:, :size] += rating_kw * np.where(
            on_line, setpoint / droop, asked.clip(floor, ceiling)
        )
        system = np.repeat(lines[None], len(moving), axis=0)
        system[:, diagonal, diagonal] += shunt_kw
        found = np.linalg.solve(system, np.nan_to_num(fed_kw)[..., None])[..., 0]
        step = found - at
        length = np.abs(step).max(axis=1)
        stride[moving[(step * last[moving]).sum(axis=1) < 0]] /= 2
        last[moving] = step * (stride[moving] / length.clip(stride[moving]))[:, None]
        voltage[moving] += last[moving]
        hopeful = np.abs(voltage[moving] - start).max(axis=1) < _HOPELESS * span
        at_rest = (length <= _AT_REST) & (number > 0)  # the first pass knows no limits
        if not len(moving := moving[hopeful & ~at_rest]):
            break
    voltage[moving] = np.nan  # what has not settled proves nothing
    return voltage
