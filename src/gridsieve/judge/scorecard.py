"""The account that is kept of one promise in one island."""

import math
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain

import numpy as np
from msgspec.structs import replace

from gridsieve.judge import assumptions, windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import DOUBTS, NEVER, Array
from gridsieve.judge.verdict import Margin, PromiseFinding, Violation

KEPT = 5  # violations that are put into words
_GREATEST = sys.float_info.max
_ROUNDING = 1e-12
_HARMED_BY_LIARS = ("range", "agreement")

# For a row and a column of a chunk: the node, what went wrong, and perhaps whom that concerns.
Describe = Callable[[int, int], tuple[str, str] | tuple[str, str, str]]
# The exceptions to a clause: names, with masks by round or by cell. Only a failure consumes them.
Exceptions = Iterable[tuple[str, Array]]


def earliest(violations: Iterable[Violation]) -> list[Violation]:
    """The first few, one for each node and kind, and each kind's first ahead of the rest."""
    distinct: dict[object, Violation] = {}
    firsts: dict[object, Violation] = {}
    for one in sorted(violations, key=lambda one: (one.round, one.island, one.node)):
        kind = one.clause, one.attacked, one.excuse
        distinct.setdefault((one.island, one.node, kind), one)
        firsts.setdefault(kind, one)
    leading = set(map(id, firsts.values()))
    kept = sorted(distinct.values(), key=lambda one: id(one) not in leading)
    return sorted(kept[: max(KEPT, len(firsts))], key=lambda one: one.round)


def tightest(margins: Iterable[Margin]) -> list[Margin]:
    """The worst margin of each clause, the tightest first."""
    worst: dict[str, Margin] = {}
    for margin in sorted(margins, key=lambda one: (-one.worst / one.limit, one.round)):
        worst.setdefault(margin.clause, margin)
    return list(worst.values())


class Scorecard:
    def __init__(self, promise: str, setting: Setting) -> None:
        self.exercised = False
        self.finding = PromiseFinding(status="not_exercised")
        self.definite: list[Violation] = []
        self.held_up: list[Violation] = []  # that one of the `DOUBTS` may explain
        self._promise = promise
        self._setting = setting
        self._firsts: dict[object, int] = {}  # only each kind's first is put into words

    def fail(
        self,
        clause: str,
        round: int,
        node: str,
        words: str,
        culprit: str = "",
        *,
        excuse: str = "",
        definite: bool = False,
        times: int = 1,
    ) -> None:
        """``definite`` is for what no gap in a controller's rows explains, as a lost isolation."""
        setting, finding, attacked = self._setting, self.finding, self._attacked(round)
        self._count(round, excuse, times)
        if not self._is_first((node, clause, attacked, excuse, definite), round):
            return
        if not culprit and self._promise in _HARMED_BY_LIARS:
            culprit = setting.culprit(node, round)
        violation = Violation(
            island=setting.case.island.name,
            node=node,
            round=int(round),
            clause=clause,
            words=words,
            attacked=attacked,
            culprit=culprit,
            excuse=excuse,
        )
        if excuse in DOUBTS:
            self.held_up = earliest([*self.held_up, violation])
        elif excuse:
            finding.excused = earliest([*finding.excused, violation])
        else:
            finding.violations = earliest([*finding.violations, violation])
            self.definite = earliest([*self.definite, violation]) if definite else self.definite

    def measure(
        self, clause: str, worst: float, limit: float, unit: str, node: str, round: int
    ) -> None:
        margin = Margin(
            clause=clause,
            worst=finite(worst),
            limit=float(limit),
            unit=unit,
            island=self._setting.case.island.name,
            node=node,
            round=int(round),
        )
        self.finding.margins = tightest([*self.finding.margins, margin])

    def sweep(
        self, chunk: Chunk, clause: str, bad: Array, describe: Describe, exceptions: Exceptions = ()
    ) -> Array:
        """Book each true cell of the chunk's new rounds, and return those that have no excuse."""
        bad = bad & windows.cells(chunk.rounds >= chunk.start)
        if not bad.any():
            return bad
        for excuse, mask in chain(assumptions.excuses(chunk, self._promise), exceptions):
            self._book(chunk, clause, bad & windows.cells(mask), describe, excuse)
            bad = bad & ~windows.cells(mask)
            if not bad.any():
                return bad
        chunk.broke[self._promise] |= bad.any(axis=1)
        attacked = windows.cells(chunk.rounds >= self._setting.first_attack)
        for cells in (bad & ~attacked, bad & attacked):
            self._book(chunk, clause, cells, describe, "")
        return bad

    def gauge(
        self,
        chunk: Chunk,
        clause: str,
        values: Array,
        limit: tuple[Array | float, str],
        describe: Describe,
        exceptions: Exceptions = (),
    ) -> bool:
        """Hold values to a limit with its unit, and say whether the promise bound any of them.

        The limit may be by round or cell. A cell that is not to be judged is negative or NaN.
        """
        if not values.size:
            return False
        limits = windows.cells(np.atleast_1d(limit[0]))
        if (over := values > limits + _ROUNDING)[chunk.new].any():
            broken = self.sweep(chunk, clause, over, describe, exceptions)
            values = np.where(over & ~broken, -1, values)
        bound = assumptions.inside(chunk, self._promise) & (values >= 0)
        bound[: chunk.new.start] = False
        if not bound.any():
            return False
        row, column = divmod(int(np.where(bound, values / limits, -1).argmax()), bound.shape[1])
        worst, most = (np.broadcast_to(one, bound.shape)[row, column] for one in (values, limits))
        self.measure(clause, worst, most, limit[1], describe(row, column)[0], chunk.first + row)
        return True

    @contextmanager
    def trial(self) -> Iterator[None]:
        """What is booked in this block is forgotten after it."""
        before = self.exercised, self.finding, self.definite, self.held_up, self._firsts
        self.finding, self._firsts = replace(self.finding), dict(self._firsts)
        try:
            yield
        finally:
            self.exercised, self.finding, self.definite, self.held_up, self._firsts = before

    def close(self) -> PromiseFinding:
        finding = self.finding
        finding.margin = finding.margins[0] if finding.margins else None
        if finding.violations or self.exercised:
            finding.status = "broken" if finding.violations else "held"
        return finding

    def _book(self, chunk: Chunk, clause: str, bad: Array, describe: Describe, excuse: str) -> None:
        """Only a column's first failure is put into words, whichever chunk it falls in."""
        columns = np.flatnonzero(bad.any(axis=0))
        firsts = sorted(zip(bad[:, columns].argmax(axis=0).tolist(), columns.tolist(), strict=True))
        for row, column in firsts:
            round, times = chunk.first + row, int(bad[:, column].sum())
            if self._is_first((column, clause, excuse or self._attacked(round)), round):
                self.fail(clause, round, *describe(row, column), excuse=excuse, times=times)
            else:
                self._count(round, excuse, times)

    def _is_first(self, kind: object, round: int) -> bool:
        earlier = round < self._firsts.get(kind, NEVER)
        if earlier:
            self._firsts[kind] = round
        return earlier

    def _count(self, round: int, excuse: str, times: int) -> None:
        if excuse:
            self.finding.excused_count += 0 if excuse in DOUBTS else times
        else:
            self.finding.violation_count += times
            self.finding.unattacked_count += 0 if self._attacked(round) else times

    def _attacked(self, round: int) -> bool:
        return bool(round >= self._setting.first_attack)


def finite(value: float) -> float:
    """JSON has no infinity, so the greatest float stands for it."""
    return 0.0 if math.isnan(value) else min(max(float(value), -_GREATEST), _GREATEST)
