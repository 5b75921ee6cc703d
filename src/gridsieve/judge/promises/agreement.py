"""Promise 2: in a quiet island connected healthy nodes agree, and the grid is right."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import Describe, finite
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.settling import Stopwatch
from gridsieve.judge.terms import (
    DEGRADED,
    FAULTY,
    NOTICE,
    OK,
    QUIET,
    STALE,
    STATUS_NAMES,
    SUSPECT,
    TIMELY,
    VERDICT_NAMES,
    Array,
)

ESTIMATE_LIMIT = 0.005
MEAN_VOLTAGE_LIMIT = 0.01
SHARE_BASE_LIMIT = 0.01  # plus twice the current sensors' error
SPIKE_GRACE = 30  # rounds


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

        clause = f"{what} estimates apart"
        return self._gauge(chunk, quiet, "estimates", clause, above, ESTIMATE_LIMIT, describe)

    def _grid(self, chunk: Chunk, quiet: Array) -> Array:
        """Judge the physical truth, and return the rounds in which it was wrong."""
        whole = self.timeline.whole[chunk.stretch]
        mean = np.where(whole, chunk.voltage.mean(axis=1), np.nan)[:, None]
        shares = np.where(chunk.healthy & whole[:, None], chunk.share, np.nan)
        apart = windows.spread(shares)[:, None]

        def describe_mean(row: int, _: int) -> tuple[str, str]:
            return "", f"the converter buses' mean voltage is {mean[row, 0]:.4f}"

        def describe_shares(row: int, _: int) -> tuple[str, str]:
            low, high = np.nanargmin(shares[row]), np.nanargmax(shares[row])
            return self.names[high], (
                f"it carries a share of {shares[row, high]:.4f},"
                f" and {self.names[low]} one of {shares[row, low]:.4f}"
            )

        off = np.abs(mean - 1)
        wrong = self._gauge(
            chunk, quiet, "mean", "mean voltage off", off, MEAN_VOLTAGE_LIMIT, describe_mean
        )
        return wrong | self._gauge(
            chunk, quiet, "shares", "true shares apart", apart, self._share_limit, describe_shares
        )

    def _gauge(
        self,
        chunk: Chunk,
        quiet: Array,
        figure: str,
        clause: str,
        values: Array,
        limit: float,
        describe: Describe,
    ) -> Array:
        judged = np.where(quiet[:, None], values, np.nan)
        self.ledger.exercised |= self.ledger.gauge(
            chunk,
            clause,
            judged,
            (limit, "pu"),
            describe,
            excused=self.excused_nodes(chunk)
            if figure == "estimates"
            else self.excused(chunk.first, chunk.stop),
            doubtful=chunk.murky,
        )
        worst = np.fmax.reduce(judged[chunk.new], None, initial=self.worst.get(figure, -1.0))
        if worst >= 0:
            self.worst[figure] = finite(worst)
        return np.asarray((values > limit).any(axis=1))

    def _trust(self, chunk: Chunk, quiet: Array) -> None:
        graph, excused = self.graph, self.excused_nodes(chunk)
        accompanied = graph.by_observer(np.logical_or, self._mates, False)[chunk.stretch]

        def describe_status(row: int, node: int) -> tuple[str, str]:
            status = STATUS_NAMES[chunk.status[row, node]]
            return self.names[node], f"it is {status} though it has a healthy, connected neighbor"

        def describe_verdict(row: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[chunk.held[row, edge]]
            return observer, f"it holds its healthy neighbor {subject} {verdict} in a quiet island"

        unwell = accompanied & chunk.present & (chunk.status != OK)
        settings = self.setting.case.settings
        if settings.network.spike_rate and settings.network.spike_ms >= TIMELY * settings.round_ms:
            # A run of such spikes is a slow link while it lasts, and promise 4 wants that stale.
            fresh = self._mates[chunk.stretch] & (chunk.held != STALE)
            late = ~graph.by_observer(np.logical_or, fresh, False)
            # Its own verdicts are not enough: it heard nobody, or a neighbor did not hear it.
            unheard = self._mates[chunk.stretch] & (chunk.held[:, graph.back] == STALE)
            shown = (chunk.heard == 0) | graph.by_observer(np.logical_or, unheard, False)
            waiting = (chunk.status == DEGRADED) & (windows.count(shown, NOTICE) > 0)
            unwell &= ~(late & waiting & (windows.streak(late) <= SPIKE_GRACE))
        wary = (self._mates & ~self.timeline.pending)[chunk.stretch] & (
            chunk.held & (SUSPECT | FAULTY) != 0
        )
        for clause, bad, describe, free in (
            ("a connected node is ok", unwell, describe_status, excused),
            (
                "a healthy neighbor is not left out",
                wary,
                describe_verdict,
                excused[:, graph.observer],
            ),
        ):
            self.ledger.sweep(
                chunk, clause, bad & quiet[:, None], describe, excused=free, doubtful=chunk.murky
            )
