"""What a section's loads ask of its converters, by a load flow and not by what they gave.

Each array has a row for each of the rounds that were asked about.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.graph import alike
from gridsieve.judge.grid import LOWEST_VOLTAGE, equal_shares
from gridsieve.judge.terms import MEAN_VOLTAGE_LIMIT, NEAR_LIMIT, OK, PHYSICS, Array
from gridsieve.system.caching import cached_property

FULL = 0.95  # of the limit on shares
_FLOW_PASSES = 6
_DROOP_PASSES = 60
_ON_LINE = 1e-4  # of a share
_ROUNDING = 1e-6


class LoadFlow(NamedTuple):
    """A steady state at nominal mean voltage, by round."""

    voltage: Array  # by bus
    share: Array  # by converter, had it been among those that share
    demand_kw: Array  # the current that those must give together, at nominal voltage


def free_converters(chunk: Chunk) -> Array:
    """By round and node: the healthy ones that may move, and have somebody to move with."""
    timeline = chunk.setting.timeline
    beside = ~windows.lately(timeline.piece_size[chunk.stretch] == 1, PHYSICS - 1)
    able = chunk.healthy & chunk.running & chunk.syncs.can_commit
    return np.asarray(able & (beside | (chunk.status == OK)))


def steered_liars(chunk: Chunk) -> Array:
    """By round and node: the liars whose own controllers still steer their converters."""
    able = chunk.setting.timeline.sensing[chunk.stretch] & chunk.running & chunk.syncs.can_commit
    return np.asarray(~chunk.honest & able & (chunk.status == OK) & ~chunk.driven)


def flows(chunk: Chunk, rows: Array, free: Array | None = None) -> Iterator["SectionFlow"]:
    """One for each section, in those of these rounds in which it is powered."""
    sections, width = chunk.sections, len(chunk.setting.grid.names)
    free = free_converters(chunk) if free is None else free
    for inside in sections.each():
        buses = np.broadcast_to(inside & ~sections.dead, (len(inside), width))
        if len(own := rows[buses[rows].any(axis=1)]):
            yield SectionFlow(chunk, own, buses[own], free[own])


class SectionFlow:
    def __init__(self, chunk: Chunk, rows: Array, buses: Array, free: Array) -> None:
        self._chunk, self.rows, self.buses = chunk, rows, buses
        self._grid = grid = chunk.setting.grid
        self._limits = chunk.setting.case.settings.limits
        self._conditions = chunk.loads.conditions
        self._share = chunk.share[rows]
        self._floor = self._conditions.min_share[rows]
        self._ceiling = chunk.in_hand[rows]
        self.converters = buses[:, : len(grid.is_converter)] & grid.is_converter
        self._rating_kw = self.converters * grid.rating_kw
        self.free = free & self.converters
        self._free_kw = self.free * grid.rating_kw

    def during(self, wanted: Array) -> "SectionFlow":
        """In some of its rounds."""
        return SectionFlow(self._chunk, self.rows[wanted], self.buses[wanted], self.free[wanted])

    def moving_only(self, converters: Array) -> "SectionFlow":
        """With its other converters on their droop lines."""
        return SectionFlow(self._chunk, self.rows, self.buses, self.free & converters)

    @cached_property
    def setpoints(self) -> Array:
        """Those of the droop lines that the converters were on."""
        chunk, rows = self._chunk, self.rows
        on_line = chunk.voltage[rows] + self._grid.droop * self._share
        return np.where((chunk.at_floor | chunk.at_ceiling)[rows], chunk.followed[rows], on_line)

    @cached_property
    def overload(self) -> Array:
        return np.asarray(np.logical_or(*self.overloads))

    @cached_property
    def overloads(self) -> tuple[Array, Array]:
        """Where the free converters have too much to give, and where too much to take."""
        return self._in_both_flows(self._lacks), self._in_both_flows(self._exceeds)

    @property
    def strained(self) -> Array:
        """Where they have too much either way, with the others on their droop lines."""
        return self._lacks(self._others_on_droop) | self._exceeds(self._others_on_droop)

    def _lacks(self, flow: LoadFlow) -> Array:
        most = np.minimum(self._ceiling, FULL * self._limits.share) * self._free_kw
        return np.asarray(flow.demand_kw >= most.sum(axis=1) - _ROUNDING)

    def _exceeds(self, flow: LoadFlow) -> Array:
        least = np.maximum(self._floor, -FULL * self._limits.share) * self._free_kw
        return np.asarray(flow.demand_kw <= least.sum(axis=1) + _ROUNDING)

    @cached_property
    def weak_lines(self) -> Array:
        limits, is_bus = self._limits.voltage, self._grid.is_bus & self.buses
        return self._in_both_flows(
            lambda flow: np.asarray((near_a_limit(flow.voltage, limits) & is_bus).any(axis=1))
        )

    @property
    def fair(self) -> tuple[LoadFlow, LoadFlow]:
        """If the free converters share equally: with the others in place, and on their droops."""
        return self._others_in_place, self._others_on_droop

    @cached_property
    def is_nominal(self) -> Array:
        """Where the converters' mean voltage was as near to nominal as `agreement` asks."""
        voltage = np.where(self.converters, self._chunk.voltage[self.rows], 0)
        mean = voltage.sum(axis=1) / self.converters.sum(axis=1)
        return np.asarray(np.abs(mean - 1) <= MEAN_VOLTAGE_LIMIT)

    def on_droop(self, flow: LoadFlow) -> Array:
        """The share on each droop line at that flow's voltages."""
        share = (self.setpoints - flow.voltage[:, : self.free.shape[1]]) / self._grid.droop
        return np.asarray(share.clip(self._floor, self._ceiling))

    @property
    def fair_in_pieces(self) -> LoadFlow:
        """If the free converters of each piece shared equally what they gave together.

        A liar among them is in no piece, and goes with all that it is connected to.
        """
        chunk, rows = self._chunk, self.rows
        sharing = self.free & ~(chunk.at_floor | chunk.at_ceiling)[rows]
        connected = alike(chunk.setting.timeline.paths[0][chunk.stretch[rows]])
        mates = np.where(chunk.honest[rows, :, None], alike(chunk.piece[rows]), connected)
        mates_kw = mates * (sharing * self._rating_kw)[:, None]
        mean = (mates_kw * self._share[:, None]).sum(axis=2) / mates_kw.sum(axis=2).clip(_ROUNDING)
        share = np.where(sharing, mean, self._share)
        return self.shared_equally(np.zeros_like(sharing), share)._replace(share=share)

    def _in_both_flows(self, shows: Callable[[LoadFlow], Array]) -> Array:
        """A cause must show in both, or the free converters could make one by dragging the grid."""
        result: Array = self.free.any(axis=1) & shows(self._others_in_place)
        return result & shows(self._others_on_droop) if result.any() else result

    @cached_property
    def _others_in_place(self) -> LoadFlow:
        """The loads draw more or less than they did, and each converter takes its part of that."""
        chunk, rows, share = self._chunk, self.rows, self._share
        recorded = self.shared_equally(self.free, share)
        more_kw = recorded.demand_kw - (share * self._free_kw).sum(axis=1)
        gives = self.free | ~(chunk.at_floor | chunk.at_ceiling)[rows]
        part = more_kw / (gives * self._rating_kw).sum(axis=1).clip(_ROUNDING)
        moved = (share + gives * part[:, None]).clip(self._floor, self._ceiling)
        return self.shared_equally(self.free, moved) if (gives & ~self.free).any() else recorded

    @cached_property
    def _others_on_droop(self) -> LoadFlow:
        """Each of the others at the share that its droop line asks for at its bus in this flow.

        Their own currents move their buses, so the shares are found by the secant method
        (Barzilai and Borwein's steps), within their limits.
        """
        droop, setpoint, rows = self._grid.droop, self.setpoints, self.rows
        others = self.converters & ~self.free

        def wanting(flow: LoadFlow, share: Array) -> Array:
            return np.where(others, (setpoint - flow.voltage[:, : len(share.T)]) / droop - share, 0)

        share, gain = self._share, np.full((len(rows), 1), 0.1)
        flow = self.shared_equally(self.free, share)
        want = wanting(flow, share)
        for _ in range(_DROOP_PASSES):
            left = (share + want).clip(self._floor, self._ceiling) - share
            moving = others & (others & (np.abs(left) > _ON_LINE)).any(axis=1, keepdims=True)
            if not moving.any():
                break
            step = moving * ((share + gain * want).clip(self._floor, self._ceiling) - share)
            share = share + step
            flow = self.shared_equally(self.free, share)
            before, want = want, wanting(flow, share)
            size, eased = ((step * by).sum(axis=1, keepdims=True) for by in (step, before - want))
            gain = np.divide(size, eased, out=gain, where=eased > 0)
        return flow

    def shared_equally(self, sharing: Array, others: Array) -> LoadFlow:
        """The scenario's loads, if these converters share what the others' shares leave them."""
        now, rows, size = self._conditions, self.rows, self.free.shape[1]
        power, current, resistance = (kw[rows] * self.buses for kw in now[:3])
        closed = now.line_closed[rows]
        changes = np.flatnonzero((closed[1:] != closed[:-1]).any(axis=1)) + 1
        others_kw = np.where(sharing | ~self.converters, 0, others) * self._rating_kw
        sharing_kw, shares = sharing * self._rating_kw, np.zeros(sharing.shape)
        voltage, demand_kw = np.ones(power.shape), np.zeros(len(rows))
        weights = self.converters / self.converters.sum(axis=1, keepdims=True).clip(1)
        for part in np.split(np.arange(len(rows)), changes) if len(rows) else ():
            impedance = self._grid.impedance(closed[part[0]])
            limits = self._floor[part], self._ceiling[part]
            for _ in range(_FLOW_PASSES):
                at = voltage[part].clip(LOWEST_VOLTAGE)
                flow = -(power[part] / at + current[part] + resistance[part] * at)
                flow[:, :size] += others_kw[part]
                demand_kw[part] = -flow.sum(axis=1)
                shares[part] = equal_shares(demand_kw[part], sharing_kw[part], *limits)
                flow[:, :size] += sharing_kw[part] * shares[part]
                drops = flow @ impedance
                mean = (drops[:, :size] * weights[part]).sum(axis=1, keepdims=True)
                voltage[part] = drops + 1 - mean
        return LoadFlow(voltage, shares, demand_kw)


def near_a_limit(voltage: Array, limits: tuple[float, float]) -> Array:
    """Where a voltage is within 0.01 of a limit, or beyond."""
    result: Array = (voltage <= limits[0] + NEAR_LIMIT) | (voltage >= limits[1] - NEAR_LIMIT)
    return result
