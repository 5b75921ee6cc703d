"""Wait for observers to come to a verdict, however many chunks that takes."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.progress import Progressing
from gridsieve.judge.terms import HIJACKED, NEVER, TRUSTED, Array


class Time(NamedTuple):
    """A wait's clock in each round of a chunk."""

    ticks: Array  # how far it advances
    limit: Array | int  # how far it may have got
    possible: Array | bool = True  # whether any controller could have given the mark by now


Clock = Callable[[Chunk, "Wait"], Time]


@dataclass(eq=False)
class Wait(Progressing):
    """A mark that is older than the wait counts only while it lasts, and stops the clock."""

    derived = ("clock",)

    edge: int
    start: int
    until: int
    wanted: int  # a mask of verdicts
    clock: Clock | None = None
    forgotten: int = NEVER  # an older mark need last only until this round
    stays: bool = False  # whether a new mark must last as long, short of an isolation
    met: int | None = None  # the first round from `start` with such a verdict
    already: bool = False  # whether that verdict is older than `start`
    waited: int = 0  # on the clock
    limit: int = 0  # when it was met, or first overdue
    overdue: int | None = None  # the round in which the clock passed its limit
    seen: int = 0  # rounds from `start`
    over: bool = False

    def see(self, chunk: Chunk) -> bool:
        """Go on from the last round that was seen, and say whether the wait is over."""
        first = self.start + self.seen
        if first >= min(self.until, chunk.stop):
            return first >= self.until
        if max(first - 1, 0) < chunk.first:
            raise AssertionError(f"round {first} is needed, and the chunk begins at {chunk.first}")
        verdicts = chunk.held[:, self.edge]
        marked = (verdicts & self.wanted != 0) & ~chunk.unsaid[:, self.edge]
        if not self.seen and first and self.wanted != TRUSTED and marked[first - chunk.first - 1]:
            self.already = True
        stop = min(self.until, chunk.stop)
        self.seen = stop - self.start
        rows = slice(first - chunk.first, stop - chunk.first)
        if self.met is None or self.already:
            old = np.logical_and.accumulate(marked[rows]) & self.already
            if first < self.forgotten <= stop and old[self.forgotten - first - 1]:
                self.met = self.start
                return True
            fresh = np.flatnonzero(marked[rows] & ~old)
            self.already = bool(old[-1])
            self.met = first + int(fresh[0]) if len(fresh) else self.start if self.already else None
        ends = np.flatnonzero(self._is_over(chunk.rounds[rows], verdicts[rows]))
        if self.clock:
            rows = slice(rows.start, rows.start + ends[0] + 1) if len(ends) else rows
            ticks, limits, possible = np.broadcast_arrays(*self.clock(chunk, self))
            self._count(first, ticks[rows] * ~marked[rows], limits[rows], possible[rows])
        return len(ends) > 0

    def _is_over(self, rounds: Array, verdicts: Array) -> Array:
        over: Array = rounds >= (NEVER if self.met is None or self.already else self.met)
        if self.stays:
            over &= (rounds + 1 >= self.forgotten) | (verdicts == HIJACKED)
        return over

    def _count(self, first: int, ticks: Array, limits: Array, possible: Array) -> None:
        waited = self.waited + np.cumsum(ticks)
        self.waited = int(waited[-1])
        limits = np.where(possible & (ticks > 0), limits, np.maximum(limits, waited))
        if self.overdue is None:
            late = np.flatnonzero(waited > limits)
            self.overdue = first + int(late[0]) if len(late) else None
            self.limit = int(limits[late[0] if len(late) else -1])


class Watch:
    def __init__(self) -> None:
        self._waits: dict[Hashable, Wait] = {}
        self._open: list[Wait] = []

    def follow(self, cause: Hashable, wait: Wait) -> Wait:
        """A new wait must start after the first round of the next chunk, or in round 0.

        One that is followed already keeps its progress, and takes what is now known of its end.
        """
        known = self._waits.setdefault((cause, wait.edge, wait.start, wait.wanted), wait)
        if known is wait:
            self._open.append(wait)
        known.until, known.forgotten = wait.until, wait.forgotten
        known.clock = None if known.over else wait.clock
        return known

    def see(self, chunk: Chunk) -> None:
        seen, self._open = self._open, []
        for wait in seen:
            if wait.see(chunk):
                wait.over, wait.clock = True, None  # that holds on to a whole timeline
            else:
                self._open.append(wait)
