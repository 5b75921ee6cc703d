"""The half of promise 5 that is about setpoints: committed in time, and begun from again."""

import math
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.faults import Restart
from gridsieve.judge.progress import Progressing
from gridsieve.judge.promises.hold import moved
from gridsieve.judge.scorecard import Scorecard
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    COMMIT,
    JOINING,
    NEVER,
    QUIET,
    SLOWEST_SYNC,
    STATUS_NAMES,
    TIMELY,
    Array,
)
from gridsieve.records.rounding import differs, rounded

ONE_STEP = 0.002  # what a setpoint may have moved in a round that a kill left unrecorded


class Memory(NamedTuple):
    """A node's last row, and the span of the setpoints that may be on its disk."""

    round: int = -1
    setpoint: float = math.nan
    committed: float = math.nan
    low: float = math.nan
    high: float = math.nan
    final: bool = False  # whether an end, an event or a resume stopped it right after that row
    earlier: Array = np.empty(0)  # what it had committed in the rounds before that row
    # A write that is out holds a setpoint from since the last one ended, however long ago.
    pending: Array = np.empty(0)
    confirmed: int = 0  # the round in which that one ended

    def allows(self, stored: float, written: int = NEVER) -> bool:
        """Its store is never older than its last row. If it ran on, that may be much newer.

        A setpoint can return to a value that was committed before. Then only the round in which
        the store was ``written`` tells a write that was out from one that was undone.
        """
        if math.isnan(self.committed) or stored == self.committed:
            return True
        if stored in self.earlier and written < self.confirmed - 1:
            return False
        if stored in self.pending or rounded(stored) in self.pending:  # as the records have it
            return True
        if stored in self.earlier:
            return False
        if self.final:
            return self.low - ONE_STEP <= stored <= self.high + ONE_STEP
        return not math.isnan(stored)


class FirstRow(NamedTuple):
    """A node's first row after one or more crashes."""

    node: int
    reset: int  # the round in which the first of those crashes ended
    round: int
    intact: bool


class CommitCheck(Progressing):
    derived = ("_waiting",)

    def __init__(self, setting: Setting, scorecard: Scorecard) -> None:
        self.starts: list[FirstRow] = []
        self.memories = [Memory()] * setting.graph.size
        self._setting = setting
        self._names = setting.graph.names
        self._scorecard = scorecard

    def learn(self) -> None:
        """A restart waits for its node's next row."""
        self._waiting: dict[int, list[Restart]] = {}
        for restart in self._setting.faults.restarts:
            if restart.round > self.memories[restart.node].round:
                self._waiting.setdefault(restart.node, []).append(restart)

    def see(self, chunk: Chunk) -> None:
        self._period(chunk)
        self._joining(chunk)
        for node, waiting in self._waiting.items():
            while waiting:
                ran = np.flatnonzero(chunk.present[:, node] & (chunk.rounds >= waiting[0].round))
                if not len(ran):
                    break
                over = [restart for restart in waiting if restart.round <= chunk.rounds[ran[0]]]
                del waiting[: len(over)]
                self._restart(chunk, node, int(ran[0]), over)
        self.memories = [self._recall(chunk, node, None) for node in range(len(self._names))]

    def _period(self, chunk: Chunk) -> None:
        setpoint, committed = chunk.setpoint, chunk.committed
        before = chunk.last_known("committed", committed)
        fresh = ~np.isnan(committed) & (committed != before)
        hindered = ~chunk.syncs.can_commit
        timeline = self._setting.timeline
        settled = fresh | (setpoint == committed) | chunk.fresh | ~chunk.honest
        settled |= timeline.thinned[chunk.stretch, None]
        last = chunk.last_known("setpoint", setpoint)  # the records round only some of them
        moves = differs(setpoint, last) & differs(last, setpoint)
        owing = chunk.accrued("owing", chunk.running, chunk.accrued("moves", moves, ~settled) > 0)
        # One that has stopped moving must still commit if its disk can, in 100 rounds that it ran.
        slow = hindered | (chunk.syncs.most > SLOWEST_SYNC)
        able = chunk.accrued("moves while able", moves, ~settled & ~slow) > 0
        owing = np.where(moves, owing, chunk.accrued("owing while able", chunk.active, able))

        def describe_wait(row: int, node: int) -> tuple[str, str]:
            words = f"its setpoint has moved for {owing[row, node]} rounds uncommitted"
            return self._names[node], words

        self._scorecard.gauge(
            chunk,
            "rounds between commits",
            np.where(chunk.present & (owing > 0), owing + 1, -1),
            (COMMIT, "rounds"),
            describe_wait,
        )
        self._values(chunk, fresh)

    def _values(self, chunk: Chunk, fresh: Array) -> None:
        """Each ``fresh`` commit has a recent setpoint, or one from since the commit before."""
        committed, timeline = chunk.committed, self._setting.timeline

        def describe(row: int, node: int) -> tuple[str, str]:
            words = f"it committed {committed[row, node]:.6f}, no recent setpoint of its own"
            return self._names[node], words

        unseen = ~chunk.honest | (timeline.unrecorded | timeline.thinned[:, None])[chunk.stretch]
        unseen |= timeline.plantless[chunk.stretch] & ~chunk.present
        unseen = chunk.accrued("unseen since a commit", unseen, ~windows.previous(fresh, False)) > 0
        # A restart brings back an older value, and so may a first row that lacks its forerunners.
        begins = chunk.fresh | (chunk.running & ~chunk.present)
        reloads = chunk.accrued("no row yet", begins, ~windows.previous(chunk.present, False)) > 0
        fresh = fresh & ~(unseen | reloads | chunk.fresh)
        fresh[: chunk.new.start] = False
        recent = (windows.trailing(end, chunk.setpoint, QUIET)[fresh] for end in (np.fmin, np.fmax))
        foreign = np.zeros_like(fresh)
        foreign[fresh] = ~_between(committed[fresh], *recent)
        for row, node in np.argwhere(foreign).tolist():  # a slow disk or a pause confirms late
            pending = self._recall(chunk, node, row).pending
            span = (end.reduce(pending, initial=np.nan) for end in (np.fmin, np.fmax))
            foreign[row, node] = not _between(committed[row, node], *span).all()
        self._scorecard.sweep(chunk, "what is committed was the setpoint", foreign, describe)

    def _joining(self, chunk: Chunk) -> None:
        joining = chunk.honest & chunk.answerable & (chunk.status == JOINING)
        if not joining.any():
            return

        def describe(row: int, node: int) -> tuple[str, str]:
            return self._names[node], "it moved its setpoint while it was joining"

        own, converter = moved(chunk, joining)
        self._scorecard.sweep(chunk, "a joining node moves nothing", own | converter, describe)

    def _restart(self, chunk: Chunk, node: int, row: int, over: list[Restart]) -> None:
        round, name = chunk.first + row, self._names[node]
        timeline = self._setting.timeline
        if timeline.unrecorded[timeline.at(round), node]:  # its true first row may be lost
            return
        intact = all(restart.intact for restart in over)
        self.starts.append(FirstRow(node, over[0].round, round, intact))
        if not chunk.honest[row, node]:
            return
        self._scorecard.exercised = True

        def fail(clause: str, words: str) -> None:
            self._scorecard.fail(clause, round, name, words)

        memory = self._recall(chunk, node, row)
        status, committed = chunk.status[row, node], chunk.committed[row, node]
        if intact and not memory.allows(committed):
            words = f"it had committed {memory.committed:.6f}, and restarted with {committed:.6f}"
            fail("a restart reloads the setpoint", words)
        if not intact and status != JOINING:
            fail(
                "a lost disk means joining", f"it is {STATUS_NAMES[status]} at once on a lost disk"
            )

        # A timely sample shows what the converter followed, or would have if its rows are lost.
        timely = slice(max(row - TIMELY, 0), row + 1)
        known = [memory.setpoint, committed if intact else math.nan, *chunk.followed[timely, node]]
        if not chunk.plant_present[timely, node].all():
            known += list(chunk.setpoint[max(row - 2 * TIMELY, 0) : row, node])
        case = self._setting.case
        unlogged = (
            chunk.sample_age[row, node] <= TIMELY and not chunk.plant_present[timely, node].any()
        )
        if unlogged and name in case.remote_nodes:
            return  # only the lost log of its plant has the sample that it began from
        setpoint = chunk.setpoint[row, node]
        distance = np.fmin.reduce(np.abs(setpoint - np.array(known)))
        if rounded(setpoint) in np.array(known):
            return
        if (memory.final or chunk.plant_present[row, node]) and distance > (
            0 if status == JOINING else ONE_STEP
        ):
            words = f"it left off at {memory.setpoint:.6f}, and began at {setpoint:.6f}"
            fail("a restart begins from the last setpoint", words)

    def _recall(self, chunk: Chunk, node: int, before: int | None) -> Memory:
        ran = np.flatnonzero(chunk.present[:before, node])
        if not len(ran) or chunk.first + ran[-1] <= self.memories[node].round:
            return self.memories[node]
        last = int(ran[-1])
        committed = chunk.committed[last, node]
        recent = np.append(chunk.setpoint[max(last - COMMIT, 0) : last + 1, node], committed)
        low, high = np.fmin.reduce(recent), np.fmax.reduce(recent)
        round, timeline = chunk.first + last, self._setting.timeline
        final = bool(timeline.stopped[timeline.at(round + 1), node])
        final |= round + 1 in self._setting.case.resumed
        final |= round + 1 == timeline.rounds and not self._setting.case.run.interrupted
        earlier, older = chunk.committed[:last, node], self.memories[node]
        other = np.flatnonzero(np.abs(earlier - committed) > 0)
        unchanged = older.committed == committed or math.isnan(older.committed)
        since = int(other.max(initial=0))
        pending, confirmed = chunk.setpoint[since : last + 1, node], chunk.first + since + 1
        if not len(other) and unchanged:
            pending, confirmed = np.union1d(older.pending, pending), older.confirmed
        history = earlier[other], pending.copy(), confirmed
        return Memory(round, chunk.setpoint[last, node], committed, low, high, final, *history)


def _between(value: Array, low: Array, high: Array) -> Array:
    """As far as the records' rounding shows."""
    return np.asarray((rounded(low) <= rounded(value)) & (rounded(value) <= rounded(high)))
