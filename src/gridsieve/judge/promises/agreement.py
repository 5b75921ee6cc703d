"""Promise 2: in a quiet island connected healthy nodes agree, and the grid is right."""

from itertools import chain

import numpy as np

from gridsieve.judge import assumptions, readings, windows
from gridsieve.judge.causes import Causes, near_a_limit
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.graph import together
from gridsieve.judge.promises.check import Check
from gridsieve.judge.scorecard import Describe, Exceptions, finite
from gridsieve.judge.setting import Setting
from gridsieve.judge.settling import Stopwatch
from gridsieve.judge.steering import SLOW_WAY, Steering
from gridsieve.judge.terms import (
    CALM,
    FAULTY,
    NEAR_LIMIT,
    OK,
    QUIET,
    STATUS_NAMES,
    SUSPECT,
    VERDICT_NAMES,
    Array,
)

ESTIMATE_LIMIT = 0.005
MEAN_VOLTAGE_LIMIT = 0.01
SHARE_BASE_LIMIT = 0.01  # plus twice the current sensors' error
_PER_UNWITNESSED = 0.1  # of the mean voltage, for the fraction of converters that nobody can check
_NEAR_FULL = 0.03  # of a share


def above_lowest(chunk: Chunk, estimates: Array) -> Array:
    """How far each estimate is above the lowest among the healthy nodes connected to its own."""
    timeline, above = chunk.setting.timeline, np.full(estimates.shape, np.nan)
    stretches = slice(chunk.stretch[0], chunk.stretch[-1] + 1)
    pieces = np.where(timeline.piece_size[stretches] > 1, timeline.piece[stretches], -1)
    for label in set(pieces[pieces >= 0].tolist()):
        members = (pieces == label)[chunk.stretch - stretches.start]
        lowest = np.fmin.reduce(np.where(members, estimates, np.nan), axis=1)
        np.subtract(estimates, lowest[:, None], out=above, where=members)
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
        self._share_limit = max(SHARE_BASE_LIMIT, share_step) + 2 * least
        self._more_unsure = unsure - least

    def learn(self) -> None:
        self.stopwatch.learn()
        piece, graph = self.timeline.piece, self.graph
        self._mates = piece[:, graph.observer] == piece[:, graph.subject]

    def see(self, chunk: Chunk) -> None:
        self._estimates(chunk, "voltage", chunk.est_voltage)
        self._estimates(chunk, "share", chunk.est_share)
        self.stopwatch.see(chunk, self._mean_voltage(chunk) | self._true_shares(chunk))
        if chunk.quiet[chunk.new].any():
            self._trust(chunk)

    def _estimates(self, chunk: Chunk, what: str, estimates: Array) -> None:
        above = above_lowest(chunk, estimates)

        def describe(row: int, node: int) -> tuple[str, str]:
            piece = self.timeline.piece[chunk.stretch[row]]
            lowest = np.nanargmin(np.where(piece == piece[node], estimates[row], np.nan))
            return self.names[node], (
                f"its {what} estimate {estimates[row, node]:.5f} is {above[row, node]:.5f}"
                f" above that of {self.names[lowest]}"
            )

        exceptions = self._cannot_follow(chunk) if what == "share" else ()
        clause = f"{what} estimates apart"
        self._gauge(chunk, "estimates", clause, above, ESTIMATE_LIMIT, describe, exceptions)

    def _cannot_follow(self, chunk: Chunk) -> Exceptions:
        limits, timeline = self.setting.case.settings.limits, self.timeline
        yield "outvoted", timeline.outvoted[chunk.stretch]
        pressed = near_a_limit(chunk.bus_voltage, limits.voltage) @ self.setting.grid.beside > 0
        pressed |= (np.abs(chunk.share) >= limits.share - _NEAR_FULL) & chunk.quiet[:, None]
        stuck = windows.lately(pressed, QUIET)
        stuck &= 2 * together(timeline.piece[chunk.stretch], ~stuck) <= self.graph.size
        rest = above_lowest(chunk, np.where(stuck, np.nan, chunk.est_share))
        yield "stuck", ~(rest > _widened(chunk, ESTIMATE_LIMIT)[:, None])

    def _mean_voltage(self, chunk: Chunk) -> Array:
        """Like the next, it returns the rounds past the limit, judged or not."""
        is_converter = self.setting.grid.is_converter
        mean = chunk.true_voltage[:, : is_converter.sum()].mean(axis=1)
        off, limit = np.abs(mean - 1)[:, None], np.full(len(mean), self._mean_limit)
        if not chunk.healthy.all():
            closed = chunk.loads.conditions.line_closed
            limit += _PER_UNWITNESSED * self.setting.grid.unwitnessed(chunk.healthy, closed)

        def describe(row: int, _: int) -> tuple[str, str]:
            return "", f"the converter buses' mean voltage is {mean[row]:.4f}"

        def exceptions() -> Exceptions:
            yield from self._beyond_help(chunk, judged[:, 0] > limit)
            # Promises 3 and 5 forbid a node to move without a neighbor, or without its disk.
            able = chunk.healthy & chunk.syncs.can_commit & is_converter
            able &= self.timeline.piece_size[chunk.stretch] > 1
            yield "must_hold", np.asarray(~able.any(axis=1))

        judged = np.where(self.timeline.whole[chunk.stretch, None], off, np.nan)
        self._gauge(chunk, "mean", "mean voltage off", judged, limit, describe, exceptions())
        return np.asarray(off[:, 0] > limit)

    def _true_shares(self, chunk: Chunk) -> Array:
        """One at its upper limit may be lower than the others, and one at its lower, higher."""
        now, counted = chunk.loads.conditions, chunk.healthy & self.setting.grid.is_converter
        share = chunk.true_share
        can_fall = ~chunk.at_floor & (share > now.min_share + NEAR_LIMIT)
        can_rise = ~chunk.at_ceiling & (share < now.max_share - NEAR_LIMIT)
        highs, lows = (np.where(counted & can, share, np.nan) for can in (can_fall, can_rise))

        def spread(highs: Array, lows: Array) -> Array:
            highs, lows = highs - self._more_unsure, lows + self._more_unsure
            result: Array = np.fmax.reduce(highs, axis=1) - np.fmin.reduce(lows, axis=1)
            return result.clip(0)

        def describe(row: int, _: int) -> tuple[str, str]:
            low = np.nanargmin(lows[row] + self._more_unsure)
            high = np.nanargmax(highs[row] - self._more_unsure)
            return self.names[high], (
                f"it carries a share of {highs[row, high]:.4f},"
                f" and {self.names[low]} one of {lows[row, low]:.4f}"
            )

        def exceptions() -> Exceptions:
            yield from self._beyond_help(chunk, apart > limit)
            frozen = self._frozen(chunk, apart > limit)
            rest = spread(np.where(frozen, np.nan, highs), np.where(frozen, np.nan, lows))
            yield "must_hold", ~(rest > _widened(chunk, limit))

        widest, limit, clause = spread(highs, lows), self._share_limit, "true shares apart"
        apart = np.where(self.timeline.whole[chunk.stretch], widest, np.nan)
        self._gauge(chunk, "shares", clause, apart[:, None], limit, describe, exceptions())
        return np.asarray(widest > limit)

    def _frozen(self, chunk: Chunk, wrong: Array) -> Array:
        """The converters that cannot commit, where no setpoints of the others could suit theirs.

        Equal shares fix every voltage but for a common offset, and each frozen setpoint fixes that.
        """
        rows, size = _judged_rows(chunk, wrong), self.graph.size
        sharing = (chunk.healthy & self.setting.grid.is_converter)[rows]
        stuck = sharing & ~chunk.syncs.can_commit[rows]
        voltage, share, _ = Causes(chunk, rows).shared_equally(sharing, chunk.share[rows])
        droop = self.setting.grid.sheet.droop
        offsets = np.where(stuck, chunk.followed[rows] - droop * share - voltage[:, :size], np.nan)
        low, high = np.fmin.reduce(offsets, axis=1), np.fmax.reduce(offsets, axis=1)
        impossible = np.maximum(high, -low) > self._mean_limit
        slack = droop * (self._share_limit / 2 + self._more_unsure)
        low, high = np.fmin.reduce(offsets + slack, axis=1), np.fmax.reduce(offsets - slack, axis=1)
        impossible |= (high > low) | (stuck == sharing).all(axis=1)
        frozen = np.zeros(chunk.healthy.shape, bool)
        frozen[rows] = stuck & impossible[:, None]
        return frozen

    def _beyond_help(self, chunk: Chunk, wrong: Array) -> Exceptions:
        rows = _judged_rows(chunk, wrong)
        causes = Causes(chunk, rows)
        for name in ("overload", "weak_lines"):
            applies = np.zeros_like(wrong)
            applies[rows] = getattr(causes, name)
            yield name, applies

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
        judged = np.where(chunk.quiet[:, None], values, np.nan)
        worst = np.fmax.reduce(judged[chunk.new], None, initial=self.worst.get(figure, -1.0))
        if worst >= 0:
            self.worst[figure] = finite(worst)
        widened = _widened(chunk, limit), "pu"
        exceptions = chain(exceptions, [(SLOW_WAY, self._steering.held_up)])
        self.scorecard.gauge(chunk, clause, judged, widened, describe, exceptions)
        # Moving loads can widen a tolerance until anything passes, which tests nothing.
        tested = assumptions.inside(chunk, self.promise) & (chunk.loads.stir <= CALM)
        self.scorecard.exercised |= bool((judged[chunk.new][tested[chunk.new]] >= 0).any())

    def _trust(self, chunk: Chunk) -> None:
        graph, quiet = self.graph, chunk.quiet[:, None]

        def describe_status(row: int, node: int) -> tuple[str, str]:
            status = STATUS_NAMES[chunk.status[row, node]]
            return self.names[node], f"it is {status} though it has a healthy, connected neighbor"

        def describe_verdict(row: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[chunk.held[row, edge]]
            words = f"it holds its healthy neighbor {subject} {verdict} in a quiet island"
            return observer, words, subject

        accompanied = (self.timeline.piece_size > 1)[chunk.stretch]
        unwell = quiet & accompanied & chunk.present & (chunk.status != OK)
        self.scorecard.sweep(chunk, "a connected node is ok", unwell, describe_status)
        mates = self._mates[chunk.stretch] & ~self.timeline.tapped[chunk.stretch]
        wary = quiet & mates & (chunk.held & (SUSPECT | FAULTY) != 0)
        mended = [("just_mended", ~self.setting.inside_for_alarms[chunk.stretch])]
        self.scorecard.sweep(
            chunk, "a healthy neighbor is not left out", wary, describe_verdict, mended
        )


def _judged_rows(chunk: Chunk, wanted: Array) -> Array:
    return np.flatnonzero(wanted & chunk.quiet & (chunk.rounds >= chunk.start))


def _widened(chunk: Chunk, limit: Array | float) -> Array:
    result: Array = limit + 2 * chunk.loads.stir
    return result
