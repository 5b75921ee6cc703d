"""The account that is kept of one promise in one island."""

from collections.abc import Callable, Iterable
from enum import Enum

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.terms import Array
from gridsieve.judge.verdict import Finding, Margin, Status, Violation

KEPT = 5  # violations that are put into words
_ROUNDING = 1e-12

Describe = Callable[[int, int], tuple[str, str]]  # row and column of a chunk: node and words


class Standing(Enum):
    FIRM = "breaks the promise"
    EXCUSED = "happened outside the promise's assumptions"
    DOUBTFUL = "may be owed to missing records"


def standing(excused: bool, doubtful: bool) -> Standing:
    return Standing.EXCUSED if excused else Standing.DOUBTFUL if doubtful else Standing.FIRM


def earliest(violations: Iterable[Violation]) -> list[Violation]:
    """The first few, one for each node and clause, and each clause's first ahead of the rest."""
    distinct: dict[tuple[str, str, str], Violation] = {}
    firsts: dict[str, Violation] = {}
    for violation in sorted(violations, key=lambda one: (one.round, one.island, one.node)):
        distinct.setdefault((violation.island, violation.node, violation.clause), violation)
        firsts.setdefault(violation.clause, violation)
    kept = sorted(distinct.values(), key=lambda one: firsts[one.clause] is not one)
    return sorted(kept[: max(KEPT, len(firsts))], key=lambda one: one.round)


def tightest(margins: Iterable[Margin]) -> list[Margin]:
    """The worst margin of each clause, the tightest first."""
    worst: dict[str, Margin] = {}
    for margin in sorted(margins, key=lambda one: (-one.worst / one.limit, one.round)):
        worst.setdefault(margin.clause, margin)
    return list(worst.values())


class Ledger:
    def __init__(self, island: str) -> None:
        self.exercised = False
        self.found: dict[Standing, list[Violation]] = {kind: [] for kind in Standing}
        self._island = island
        self._counts = dict.fromkeys(Standing, 0)
        self._margins: list[Margin] = []
        self._grave: list[Violation] = []

    def fail(
        self,
        clause: str,
        round: int,
        node: str,
        words: str,
        kind: Standing = Standing.FIRM,
        *,
        grave: bool = False,
    ) -> None:
        """``grave`` is for a false, unsynced or lost isolation, which no stall explains."""
        self._counts[kind] += 1
        violation = Violation(
            island=self._island, node=node, round=int(round), clause=clause, words=words
        )
        self.found[kind] = earliest([*self.found[kind], violation])
        if grave and kind is Standing.FIRM:
            self._grave.append(violation)

    def doubt(self) -> None:
        """The run lacks too many rounds, so that only grave failures break the promise."""
        rest = [one for one in self.found[Standing.FIRM] if one not in self._grave]
        self.found[Standing.DOUBTFUL] = earliest([*rest, *self.found[Standing.DOUBTFUL]])
        self.found[Standing.FIRM] = earliest(self._grave)
        self._counts[Standing.DOUBTFUL] += self._counts[Standing.FIRM] - len(self._grave)
        self._counts[Standing.FIRM] = len(self._grave)

    def measure(
        self, clause: str, worst: float, limit: float, unit: str, node: str, round: int
    ) -> None:
        margin = Margin(
            clause=clause,
            worst=finite(worst),
            limit=float(limit),
            unit=unit,
            island=self._island,
            node=node,
            round=int(round),
        )
        self._margins = tightest([*self._margins, margin])

    def sweep(
        self,
        chunk: Chunk,
        clause: str,
        bad: Array,
        describe: Describe,
        *,
        excused: Array | bool = False,
        doubtful: Array | bool = False,
    ) -> None:
        """Book each true cell of the chunk's new rounds.

        The last two masks are by round, or by cell.
        """
        if not bad[chunk.new].any():
            return
        new = bad & _cells(chunk.rounds >= chunk.start)
        binding = new & ~_cells(excused)
        for kind, cells in (
            (Standing.EXCUSED, new & ~binding),
            (Standing.DOUBTFUL, binding & _cells(doubtful)),
            (Standing.FIRM, binding & ~_cells(doubtful)),
        ):
            firsts = [(int(cells[:, at].argmax()), int(at)) for at in np.flatnonzero(cells.any(0))]
            for row, column in sorted(firsts)[:KEPT]:
                self.fail(clause, chunk.first + row, *describe(row, column), kind)
            self._counts[kind] += int(cells.sum()) - len(firsts[:KEPT])

    def gauge(
        self,
        chunk: Chunk,
        clause: str,
        values: Array,
        limit: tuple[float, str],
        describe: Describe,
        *,
        excused: Array | bool = False,
        doubtful: Array | bool = False,
    ) -> bool:
        """Hold values to a limit with its unit, and say whether the promise bound any of them.

        A cell that the clause does not apply to is negative or NaN.
        """
        if not values.size:
            return False
        if np.fmax.reduce(values[chunk.new], None) > limit[0]:
            bad = values > limit[0] + _ROUNDING
            self.sweep(chunk, clause, bad, describe, excused=excused, doubtful=doubtful)
        if np.any(excused):
            values = np.where(_cells(excused), -1, values)
        worst = np.fmax(np.fmax.reduce(values, axis=1), -1).astype(np.float64)
        worst[chunk.rounds < chunk.start] = -1
        row = int(worst.argmax())
        if worst[row] < 0:
            return False
        node, _ = describe(row, int(np.nanargmax(values[row])))
        self.measure(clause, worst[row], *limit, node, chunk.first + row)
        return True

    def finding(self) -> Finding:
        status: Status = "held" if self.exercised else "not_exercised"
        if self._counts[Standing.FIRM]:
            status = "broken"
        elif self._counts[Standing.DOUBTFUL]:
            status = "inconclusive"
        return Finding(
            status=status,
            margin=self._margins[0] if self._margins else None,
            margins=self._margins,
            violations=self.found[Standing.FIRM],
            violation_count=self._counts[Standing.FIRM],
            excused=self.found[Standing.EXCUSED],
            excused_count=self._counts[Standing.EXCUSED],
        )


def _cells(mask: Array | bool) -> Array:
    """A mask for all rounds, by round or by cell, in a shape that fits rounds by columns."""
    mask = np.atleast_1d(mask)
    return mask.reshape(len(mask), -1)


def finite(value: float) -> float:
    """JSON has no infinity, so the greatest float stands for it."""
    return float(np.nan_to_num(value))
