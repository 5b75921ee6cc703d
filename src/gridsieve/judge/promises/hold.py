"""Promise 3: a node that hears no usable neighbor says so, and holds its committed setpoint."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.promises.check import Check
from gridsieve.judge.terms import (
    DEGRADED,
    HIJACKED,
    JOINING,
    NEVER,
    NOTICE,
    OK,
    QUIET,
    STALE,
    TIMELY,
    UNSEEN_SYNC,
    Array,
)
from gridsieve.records.rounding import differs

_MOST_SYNCS = 3  # one that a full disk refuses late, one that is out as the node freezes, its own


def moved(chunk: Chunk, still: Array) -> tuple[Array, Array]:
    """Where a setpoint, and where its converter, moved although the node was to keep still."""
    kept = windows.streak(still)
    before = windows.previous(chunk.setpoint, np.nan)
    own = (kept > 1) & (np.abs(chunk.setpoint - before) > 0)
    # A real converter may take up its last command some rounds late, but no other.
    drifted = np.abs(chunk.followed - windows.previous(chunk.followed, np.nan)) > 0
    return own, (kept > TIMELY) & drifted & (np.isnan(before) | differs(chunk.followed, before))


class Hold(Check):
    promise = "hold"

    def see(self, chunk: Chunk) -> None:
        alone = self._alone(chunk)

        def describe_late(row: int, node: int) -> tuple[str, str]:
            return self.names[node], f"it is ok {alone[row, node]} rounds after its last neighbor"

        cut_off = chunk.honest & chunk.answerable & ((alone >= NOTICE) | (chunk.status == DEGRADED))
        waiting = chunk.honest & (chunk.status == OK) & (alone > 0)
        self.scorecard.gauge(
            chunk,
            "rounds until degraded",
            np.where(waiting, alone + 1, -1),
            (NOTICE, "rounds"),
            describe_late,
        )
        if cut_off[chunk.new].any():
            self.scorecard.exercised |= bool((cut_off & (alone > TIMELY)).any())
            self._holding(chunk, cut_off & (chunk.status != OK))

    def _alone(self, chunk: Chunk) -> Array:
        """The least number of rounds since each node heard a neighbor that it can use.

        It may use one that is suspect or faulty, for the readings that it passes on.
        """
        shunned = chunk.held & (STALE | HIJACKED) != 0
        lost = (shunned.any(axis=0) | (chunk.silence.max(axis=0) >= 0))[None]
        alone = np.full(chunk.present.shape, -1, np.int32)
        shunned_for = chunk.streak("shunned", shunned) - 1
        nodes = np.flatnonzero(self.graph.by_observer(np.logical_and, lost, True)).tolist()
        for node in nodes:
            edges = self.graph.listening(node)
            unusable = np.maximum(chunk.silence[:, edges], shunned_for[:, edges])
            alone[:, node] = unusable.min(axis=1, initial=NEVER)
        if nodes:
            alone[:, nodes] = chunk.lived(alone[:, nodes], nodes)
        return alone

    def _holding(self, chunk: Chunk, holding: Array) -> None:
        setpoint, committed = chunk.setpoint, chunk.committed

        def describe_move(row: int, node: int) -> tuple[str, str]:
            return self.names[node], (
                f"cut off, it moved its setpoint from {setpoint[row - 1, node]:.6f}"
                f" to {setpoint[row, node]:.6f}"
            )

        def describe_converter(row: int, node: int) -> tuple[str, str]:
            return self.names[node], (
                f"cut off at setpoint {setpoint[row, node]:.6f},"
                f" its converter moved to {chunk.followed[row, node]:.6f}"
            )

        def describe_gap(row: int, node: int) -> tuple[str, str]:
            return self.names[node], (
                f"cut off, it holds {setpoint[row, node]:.6f}"
                f" but has committed {committed[row, node]:.6f}"
            )

        own, converter = moved(chunk, holding)
        self.scorecard.sweep(chunk, "the setpoint stays", own, describe_move)
        self.scorecard.sweep(chunk, "the converter stays", converter, describe_converter)
        apart = holding & (chunk.status != JOINING) & (setpoint != committed)
        disk, overtaken = chunk.syncs.known, self._overtaken(chunk)
        unchanged = disk == windows.previous(disk, np.nan)
        writing = chunk.accrued("rounds of writing", chunk.active, apart & unchanged)
        # A slow or full disk may also not have taken a first setpoint yet.
        troubled = (disk > 0) & (np.isnan(committed) | overtaken)
        troubled &= writing <= _MOST_SYNCS * np.maximum(disk, chunk.syncs.most)
        waits = apart & windows.lately(troubled, NOTICE)
        self.scorecard.sweep(chunk, "the setpoint is committed", apart & ~waits, describe_gap)
        self.scorecard.gauge(
            chunk,
            "rounds from a disk's recovery to its commit",
            np.where(waits & ~troubled, windows.streak(~troubled), -1),
            (NOTICE, "rounds"),
            describe_gap,
        )

    def _overtaken(self, chunk: Chunk) -> Array:
        """Where a write that was out as a node froze has landed, and a full disk has kept it."""
        differs = chunk.setpoint != chunk.committed
        slow = chunk.syncs.most > UNSEEN_SYNC
        lands = differs & (chunk.setpoint == chunk.last_known("committed", chunk.committed))
        lands &= windows.lately(slow | (chunk.status == OK), NOTICE)
        lands &= windows.lately(np.isinf(chunk.syncs.known), QUIET)
        return chunk.accrued("overtaken", lands, differs) > 0
