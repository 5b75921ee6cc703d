"""Promise 2: in a quiet island connected healthy nodes agree, and the grid is right."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import Describe, finite
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.settling import Stopwatch
from gridsieve.judge.terms import (
    FAULTY,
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


def above_lowest(chunk: Chunk, estimates: Array) -> Array:
    """How far each estimate is above the lowest among the healthy nodes connected to its own."""
    above = np.full(estimates.shape, np.nan)
    for stretch in range(chunk.stretch[0], chunk.stretch[-1] + 1):
        rows = slice(*np.searchsorted(chunk.stretch, (stretch, stretch + 1)))
        piece = chunk.setting.timeline.piece[stretch]
        for label in np.flatnonzero(np.bincount(piece) > 1):
            values = estimates[rows, piece == label]
            above[rows, piece == label] = values - np.fmin.reduce(values, axis=1)[:, None]
    return above


class Agreement(Check):
    promise = "agreement"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.stopwatch = Stopwatch(setting)
        self.worst: dict[str, float] = {}  # in any quiet round, inside the assumptions or not
        self._share_limit = 2 * setting.case.settings.sensors.current_error + SHARE_BASE_LIMIT
        piece, graph = self.timeline.piece, self.graph
        self._mates = piece[:, graph.observer] == piece[:, graph.subject]

    def see(self, chunk: Chunk) -> None:
        quiet = chunk.since(self.setting.faults.marks) >= QUIET
        voltage = self._estimates(chunk, quiet, "voltage", chunk.est_voltage)
        share = self._estimates(chunk, quiet, "share", chunk.est_share)
        self.stopwatch.see(chunk, voltage | share, self._grid(chunk, quiet))
        if quiet[chunk.new].any():
            self._trust(chunk, quiet)

    def _estimates(self, chunk: Chunk, quiet: Array, what: str, estimates: Array) -> Array:
        """Judge one of the two estimates, and return the rounds in which it was not agreed."""
        above = above_lowest(chunk, estimates)

        def describe(row: int, node: int) -> tuple[str, str]:
            piece = self.timeline.piece[chunk.stretch[row]]
            lowest = np.nanargmin(np.where(piece == piece[node], estimates[row], np.nan))
            return self.names[node], (
                f"its {what} estimate {estimates[row, node]:.5f} is {above[row, node]:.5f}"
                f" above that of {self.names[lowest]}"
            )

        self._note(chunk, quiet, "estimates", above)
        clause, excused = f"{what} estimates apart", self.excused(chunk.first, chunk.stop)
        return self._gauge(chunk, quiet, clause, above, ESTIMATE_LIMIT, describe, excused)

    def _grid(self, chunk: Chunk, quiet: Array) -> Array:
        """Judge the physical truth, and return the rounds in which it was wrong."""
        whole, excused = self.timeline.whole[chunk.stretch], self.excused_converters(chunk)
        mean = np.where(whole, chunk.voltage.mean(axis=1), np.nan)[:, None]
        off = np.abs(mean - 1)

        def describe(row: int, _: int) -> tuple[str, str]:
            return "", f"the converter buses' mean voltage is {mean[row, 0]:.4f}"

        self._note(chunk, quiet, "mean", off)
        helpless = np.asarray((excused | ~chunk.healthy).all(axis=1))
        wrong = self._gauge(
            chunk, quiet, "mean voltage off", off, MEAN_VOLTAGE_LIMIT, describe, helpless
        )
        return wrong | self._shares(chunk, quiet, chunk.healthy & whole[:, None], excused)

    def _shares(self, chunk: Chunk, quiet: Array, judged: Array, excused: Array) -> Array:
        """Judge the spread of the converters that are bound, then that of all if any is not."""
        groups = judged & ~excused, judged
        apart = np.column_stack([windows.spread(np.where(g, chunk.share, np.nan)) for g in groups])
        self._note(chunk, quiet, "shares", apart)
        apart[(groups[0] == judged).all(axis=1), 1] = np.nan

        def describe(row: int, group: int) -> tuple[str, str]:
            shares = np.where(groups[group][row], chunk.share[row], np.nan)
            low, high = np.nanargmin(shares), np.nanargmax(shares)
            return self.names[high], (
                f"it carries a share of {shares[high]:.4f},"
                f" and {self.names[low]} one of {shares[low]:.4f}"
            )

        free = np.broadcast_to([False, True], apart.shape)
        return self._gauge(
            chunk, quiet, "true shares apart", apart, self._share_limit, describe, free
        )

    def _note(self, chunk: Chunk, quiet: Array, figure: str, values: Array) -> None:
        judged = values[chunk.new][quiet[chunk.new]]
        worst = np.fmax.reduce(judged, None, initial=self.worst.get(figure, -1.0))
        if worst >= 0:
            self.worst[figure] = finite(worst)

    def _gauge(
        self,
        chunk: Chunk,
        quiet: Array,
        clause: str,
        values: Array,
        limit: float,
        describe: Describe,
        excused: Array,
    ) -> Array:
        judged = np.where(quiet[:, None], values, np.nan)
        self.ledger.exercised |= self.ledger.gauge(
            chunk,
            clause,
            judged,
            (limit, "pu"),
            describe,
            excused=excused,
            doubtful=chunk.disturbed,
        )
        return np.asarray((values > limit).any(axis=1))

    def _trust(self, chunk: Chunk, quiet: Array) -> None:
        graph, excused = self.graph, self.excused(chunk.first, chunk.stop)
        accompanied = graph.by_observer(np.logical_or, self._mates, False)[chunk.stretch]

        def describe_status(row: int, node: int) -> tuple[str, str]:
            status = STATUS_NAMES[chunk.status[row, node]]
            return self.names[node], f"it is {status} though it has a healthy, connected neighbor"

        def describe_verdict(row: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[chunk.held[row, edge]]
            return observer, f"it holds its healthy neighbor {subject} {verdict} in a quiet island"

        unwell = accompanied & chunk.present & (chunk.status != OK)
        wary = (self._mates & ~self.timeline.pending)[chunk.stretch] & (
            chunk.held & (SUSPECT | FAULTY) != 0
        )
        for clause, bad, describe in (
            ("a connected node is ok", unwell, describe_status),
            ("a healthy neighbor is not left out", wary, describe_verdict),
        ):
            self.ledger.sweep(
                chunk,
                clause,
                bad & quiet[:, None],
                describe,
                excused=excused,
                doubtful=chunk.disturbed,
            )
