"""Promise 2: in a quiet island connected healthy nodes agree, and the grid is right."""

from collections.abc import Iterator
from itertools import chain

import numpy as np

from gridsieve.judge import assumptions, readings, windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.grid import LOADING
from gridsieve.judge.load_flow import SectionFlow, flows, near_a_limit
from gridsieve.judge.promises.check import Check
from gridsieve.judge.scorecard import Describe, Exceptions, finite
from gridsieve.judge.setting import Setting
from gridsieve.judge.settling import Stopwatch
from gridsieve.judge.steering import Steering
from gridsieve.judge.terms import (
    CALM,
    FAULTY,
    MEAN_VOLTAGE_LIMIT,
    NEAR_LIMIT,
    OK,
    PHYSICS,
    QUIET,
    SHARE_LIMIT,
    SLOW_WAY,
    STATUS_NAMES,
    SUSPECT,
    UNTOLD_LOAD,
    VERDICT_NAMES,
    Array,
)

ESTIMATE_LIMIT = 0.005
_PER_UNWITNESSED = 0.1  # of the mean voltage, for the fraction of converters that nobody can check
_DRAINED = 0.001  # of a voltage. A dead bus can keep more, if no load drains it.
_NEAR_FULL = 0.03  # of a share


def above_lowest(chunk: Chunk, estimates: Array) -> Array:
    """How far each estimate is above the lowest among the nodes of its piece and section."""
    sections, above = chunk.sections, np.full(estimates.shape, np.nan)
    timeline, stretches = chunk.setting.timeline, slice(chunk.stretch[0], chunk.stretch[-1] + 1)
    pieces = np.where(timeline.piece_size[stretches] > 1, timeline.piece[stretches], -1)
    for label in set(pieces[pieces >= 0].tolist()):
        members = (pieces == label)[chunk.stretch - stretches.start]
        members &= ~sections.of_nodes(sections.dead)
        lowest = sections.reduce(np.fmin, np.where(members, estimates, np.nan), np.nan)
        np.subtract(estimates, sections.of_nodes(lowest), out=above, where=members)
    return above


def _blind_steps(setting: Setting) -> tuple[float, float]:
    """The steps of voltage and share within which the truth cannot be known.

    A rig's records hold only readings. Elsewhere the droop line gives either value from the other,
    and noise of over half a step shows what lies between two.
    """
    sheet, converters = setting.grid.sheet, setting.grid.is_converter
    voltage, share = sheet.voltage_step, sheet.current_step
    if setting.case.settings.rig:
        share = setting.grid.ammeter_step
        return float(voltage[converters].mean()), float(share[converters].max())
    blind = (sheet.voltage_noise <= voltage / 2) & (sheet.current_noise <= share / 2) & converters
    return 0.0, float((blind * np.minimum(share, voltage / sheet.droop)).max())


class Agreement(Check):
    promise = "agreement"
    derived = ("_mates",)

    def __init__(self, setting: Setting, steering: Steering) -> None:
        super().__init__(setting)
        self.stopwatch = Stopwatch(setting, ESTIMATE_LIMIT)
        self.worst: dict[str, float] = {}  # in any quiet round, inside the assumptions or not
        self._steering = steering
        voltage_step, share_step = _blind_steps(setting)
        self._mean_limit = max(MEAN_VOLTAGE_LIMIT, voltage_step / 2)
        sheet, converters = setting.grid.sheet, setting.grid.is_converter
        unsure = sheet.current_error  # by node
        if setting.case.settings.rig:
            self._mean_limit += float(np.mean(readings.blur(sheet.voltage_noise[converters])))
            unsure = unsure + readings.blur(sheet.current_noise)
        # Two shares may differ by both ammeters' errors. The limit is that of two of the best.
        least = float(unsure[converters].min())
        self._share_limit = max(SHARE_LIMIT, share_step) + 2 * least
        self._more_unsure = unsure - least

    def learn(self) -> None:
        self.stopwatch.learn()
        piece, graph = self.timeline.piece, self.graph
        self._mates = piece[:, graph.observer] == piece[:, graph.subject]

    def see(self, chunk: Chunk) -> None:
        self._estimates(chunk, "voltage", chunk.est_voltage)
        self._estimates(chunk, "share", chunk.est_share)
        self.stopwatch.see(chunk, self._mean_voltage(chunk) | self._true_shares(chunk))
        if chunk.settled.any():
            self._trust(chunk)

    def _estimates(self, chunk: Chunk, what: str, estimates: Array) -> None:
        above = above_lowest(chunk, estimates)

        def describe(row: int, node: int) -> tuple[str, str]:
            mates = (chunk.piece[row] == chunk.piece[row, node]) & chunk.sections.beside(row, node)
            lowest = np.nanargmin(np.where(mates, estimates[row], np.nan))
            return self.names[node], (
                f"its {what} estimate {estimates[row, node]:.5f} is {above[row, node]:.5f}"
                f" above that of {self.names[lowest]}"
            )

        exceptions = self._cannot_follow(chunk) if what == "share" else ()
        clause = f"{what} estimates apart"
        self._gauge(chunk, "estimates", clause, above, ESTIMATE_LIMIT, describe, exceptions)

    def _cannot_follow(self, chunk: Chunk) -> Exceptions:
        limits, sections = self.setting.case.settings.limits, chunk.sections
        liars = sections.together(self.timeline.paths[0][chunk.stretch], ~chunk.honest)
        yield "outvoted", chunk.minor & (liars >= sections.together(chunk.piece))
        near = near_a_limit(chunk.bus_voltage, limits.voltage) & ~sections.dead
        pressed = near @ self.setting.grid.beside > 0
        pressed |= (np.abs(chunk.share) >= limits.share - _NEAR_FULL) & chunk.quiet[:, None]
        stuck = windows.lately(pressed, QUIET)
        stuck &= 2 * sections.together(chunk.piece, ~stuck) <= sections.node_count
        rest = above_lowest(chunk, np.where(stuck, np.nan, chunk.est_share))
        yield "stuck", ~(rest > _widened(chunk, ESTIMATE_LIMIT))

    def _mean_voltage(self, chunk: Chunk) -> Array:
        """Like the next, it returns the rounds past the limit, judged or not."""
        grid, sections = self.setting.grid, chunk.sections
        mean = sections.once(
            sections.mean(sections.of_nodes(chunk.true_voltage), grid.is_converter)
        )
        off, limit = np.abs(mean - 1), np.full(mean.shape, self._mean_limit)
        if not chunk.healthy.all():
            hidden = grid.unwitnessed(chunk.healthy, chunk.loads.conditions.line_closed)
            limit += _PER_UNWITNESSED * sections.of_nodes(sections.mean(hidden, grid.is_converter))

        def describe(row: int, first: int) -> tuple[str, str]:
            where = f" in the section of {self.names[first]}" if sections.split[row] else ""
            return "", f"the converter buses' mean voltage{where} is {mean[row, first]:.4f}"

        def exceptions() -> Exceptions:
            yield from _beyond_help(chunk, judged > limit)
            # Promises 3 and 5 forbid a node to move without a neighbor, or without its disk.
            able = chunk.healthy & chunk.syncs.can_commit & grid.is_converter
            able &= self.timeline.piece_size[chunk.stretch] > 1
            yield "must_hold", ~sections.of_nodes(sections.reduce(np.logical_or, able, False))

        judged = np.where(sections.of_nodes(chunk.whole), off, np.nan)
        self._gauge(chunk, "mean", "mean voltage off", judged, limit, describe, exceptions())
        return np.asarray((off > limit).any(axis=1))

    def _true_shares(self, chunk: Chunk) -> Array:
        """One at its upper limit may be lower than the others, and one at its lower, higher."""
        now, counted = chunk.loads.conditions, chunk.healthy & self.setting.grid.is_converter
        share, sections = chunk.true_share, chunk.sections
        can_fall = ~chunk.at_floor & (share > now.min_share + NEAR_LIMIT)
        can_rise = ~chunk.at_ceiling & (share < now.max_share - NEAR_LIMIT)
        highs, lows = (np.where(counted & can, share, np.nan) for can in (can_fall, can_rise))

        def spread(highs: Array, lows: Array) -> Array:
            highest = sections.reduce(np.fmax, highs - self._more_unsure, np.nan)
            lowest = sections.reduce(np.fmin, lows + self._more_unsure, np.nan)
            return sections.once((highest - lowest).clip(0))

        def describe(row: int, first: int) -> tuple[str, str]:
            unsure = np.where(sections.beside(row, first), self._more_unsure, np.nan)
            low, high = np.nanargmin(lows[row] + unsure), np.nanargmax(highs[row] - unsure)
            return self.names[high], (
                f"it carries a share of {highs[row, high]:.4f},"
                f" and {self.names[low]} one of {lows[row, low]:.4f}"
            )

        def exceptions() -> Exceptions:
            yield from _beyond_help(chunk, apart > limit)
            frozen = np.zeros(chunk.healthy.shape, bool)
            for flow in _flows_where(chunk, apart > limit):
                frozen[flow.rows] |= self._frozen(chunk, flow)
            rest = spread(np.where(frozen, np.nan, highs), np.where(frozen, np.nan, lows))
            yield "must_hold", ~(rest > _widened(chunk, limit))

        widest, limit, clause = spread(highs, lows), self._share_limit, "true shares apart"
        apart = np.where(sections.of_nodes(chunk.whole), widest, np.nan)
        self._gauge(chunk, "shares", clause, apart, limit, describe, exceptions())
        return np.asarray((widest > limit).any(axis=1))

    def _frozen(self, chunk: Chunk, flow: SectionFlow) -> Array:
        """The converters that cannot commit, where no setpoints of the others could suit theirs.

        Equal shares fix every voltage but for a common offset, and each frozen setpoint fixes that.
        """
        rows, size = flow.rows, self.graph.size
        sharing = chunk.healthy[rows] & flow.converters
        stuck = sharing & ~chunk.syncs.can_commit[rows]
        voltage, share, _ = flow.shared_equally(sharing, chunk.share[rows])
        droop = self.setting.grid.droop
        offsets = np.where(stuck, chunk.followed[rows] - droop * share - voltage[:, :size], np.nan)
        low, high = np.fmin.reduce(offsets, axis=1), np.fmax.reduce(offsets, axis=1)
        impossible = np.maximum(high, -low) > self._mean_limit
        slack = droop * (self._share_limit / 2 + self._more_unsure)
        low, high = np.fmin.reduce(offsets + slack, axis=1), np.fmax.reduce(offsets - slack, axis=1)
        impossible |= (high > low) | (stuck == sharing).all(axis=1)
        return np.asarray(stuck & impossible[:, None])

    def _gauge(
        self,
        chunk: Chunk,
        figure: str,
        clause: str,
        values: Array,
        limit: Array | float,
        describe: Describe,
        exceptions: Exceptions,
    ) -> None:
        """Judge the quiet rounds."""
        judged = np.where(chunk.settled, values, np.nan)
        worst = np.fmax.reduce(judged[chunk.new], None, initial=self.worst.get(figure, -1.0))
        if worst >= 0:
            self.worst[figure] = finite(worst)
        widened = _widened(chunk, limit), "pu"
        exceptions = chain(exceptions, self._doubts(chunk, judged - widened[0]))
        self.scorecard.gauge(chunk, clause, judged, widened, describe, exceptions)
        # Moving loads can widen a tolerance until anything passes, which tests nothing.
        tested = assumptions.inside(chunk, self.promise) & (
            chunk.sections.of_nodes(chunk.stir) <= CALM
        )
        self.scorecard.exercised |= bool((tested & (judged >= 0))[chunk.new].any())

    def _doubts(self, chunk: Chunk, excess: Array) -> Exceptions:
        yield SLOW_WAY, self._steering.held_up
        yield UNTOLD_LOAD, excess <= 2 * chunk.loads.untold[:, None]
        # A steady load matters only if it may be the overload that would have been an excuse.
        limits = self.setting.case.settings.limits.voltage
        pressed = (near_a_limit(chunk.bus_voltage, limits) & ~chunk.sections.dead).any(axis=1)
        pressed |= (np.abs(chunk.share) > LOADING).any(axis=1)
        yield UNTOLD_LOAD, chunk.loads.incomplete & pressed

    def _trust(self, chunk: Chunk) -> None:
        graph, quiet = self.graph, np.broadcast_to(chunk.settled, chunk.present.shape)

        def describe_status(row: int, node: int) -> tuple[str, str]:
            status = STATUS_NAMES[chunk.status[row, node]]
            return self.names[node], f"it is {status} though it has a healthy, connected neighbor"

        def describe_light(row: int, node: int) -> tuple[str, str]:
            return self.names[node], "it is ok, not dark, though its section is dead"

        def describe_verdict(row: int, node: int) -> tuple[str, str, str]:
            edge = int((wary[row] & (graph.observer == node)).argmax())
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[chunk.held[row, edge]]
            words = f"it holds its healthy neighbor {subject} {verdict} in a quiet island"
            return observer, words, subject

        dead = chunk.sections.of_nodes(chunk.sections.dead)
        accompanied = (self.timeline.piece_size > 1)[chunk.stretch]
        unwell = quiet & accompanied & ~dead & chunk.present & (chunk.status != OK)
        self.scorecard.sweep(chunk, "a connected node is ok", unwell, describe_status)
        if dead.any():
            dark = windows.streak(dead & (np.abs(chunk.voltage) < _DRAINED)) > PHYSICS
            lit = quiet & dark & chunk.healthy & chunk.active & (chunk.status == OK)
            self.scorecard.sweep(chunk, "a node in a dead section is dark", lit, describe_light)
        mates = self._mates[chunk.stretch] & ~self.timeline.tapped[chunk.stretch]
        wary = quiet[:, graph.observer] & mates & (chunk.held & (SUSPECT | FAULTY) != 0)
        if wary.any():
            mended = [("just_mended", ~self.setting.inside_for_alarms[chunk.stretch])]
            doubting = graph.by_observer(np.logical_or, wary, False)
            self.scorecard.sweep(
                chunk, "a healthy neighbor is not left out", doubting, describe_verdict, mended
            )


def _flows_where(chunk: Chunk, wrong: Array) -> Iterator[SectionFlow]:
    """Of the quiet rounds that are new."""
    return flows(chunk, np.flatnonzero((wrong & chunk.settled).any(axis=1)))


def _beyond_help(chunk: Chunk, wrong: Array) -> Exceptions:
    sections = list(_flows_where(chunk, wrong))
    for name in ("overload", "weak_lines"):
        applies = np.zeros_like(wrong)
        for flow in sections:
            applies[flow.rows] |= getattr(flow, name)[:, None] & flow.buses[:, : wrong.shape[1]]
        yield name, applies & ~chunk.blamed[:, None]


def _widened(chunk: Chunk, limit: Array | float) -> Array:
    result: Array = limit + 2 * chunk.sections.of_nodes(chunk.stir)
    return result
