"""Reduce long records to the few points that draw them, without losing a spike.

First the rounds fall into a few thousand columns, each of which keeps its least and its greatest
value, each in its own round. Then the points go that a straight line replaces to within a
tolerance. So a transient keeps every round, for the reader who zooms in, and a quiet minute keeps
two. Spans keep their true ends.
"""

from collections.abc import Iterator
from typing import Any, Final, NamedTuple

import numpy as np

from gridsieve.judge.terms import NEVER, Array

_GAP: Final = 1e30  # stands for NaN, so that the ends of a gap look like a leap
_FEWEST_COLUMNS: Final = 32


class Columns:
    """Which rounds fall into which column."""

    def __init__(self, rounds: int, most: int) -> None:
        self.rounds = rounds
        self.count = min(rounds, most)
        self.edges = -(-np.arange(self.count + 1) * rounds // self.count)  # each one's first round

    def of(self, round: Array | int) -> Array:
        return np.asarray(round, np.int64) * self.count // self.rounds


class Spans:
    """The stretches in which each series has one code but 0.

    If there are more than ``most``, the shortest breaks between those of one code are closed.
    """

    def __init__(self, most: int) -> None:
        self._most = most
        self._spans = np.empty((0, 4), np.int64)  # code, series, first round and end

    def add(self, start: int, codes: Array) -> None:
        """The next rounds, from ``start`` on."""
        padded = np.pad(codes, ((1, 1), (0, 0))).T
        series, row = np.nonzero(padded[:, 1:] != padded[:, :-1])
        code = padded[series, row + 1]
        (first,) = np.nonzero(code)
        new = np.stack([code[first], series[first], start + row[first], start + row[first + 1]], 1)
        spans = np.concatenate([self._spans, new])
        spans = spans[np.lexsort(spans.T[::-1])]
        alike = (spans[1:, :2] == spans[:-1, :2]).all(axis=1)
        breaks = np.where(alike, spans[1:, 2] - spans[:-1, 3], np.inf)
        closed = breaks == 0
        closed[np.argsort(breaks, kind="stable")[: max(len(spans) - self._most, 0)]] = True
        apart = ~(closed & alike)
        self._spans = spans[np.append(True, apart)[: len(spans)]]
        self._spans[:, 3] = spans[np.append(apart, True)[: len(spans)], 3]

    def __iter__(self) -> Iterator[tuple[int, int, int, int]]:
        """Each one's series, code, first round and end. The greater codes come last."""
        return ((series, code, start, end) for code, series, start, end in self._spans.tolist())


class _Extremes(NamedTuple):
    """The least values, by row and series, with the round of each. NaN where there is none."""

    values: Array
    rounds: Array

    def merged(self, firsts: Array) -> "_Extremes":
        """A row for each stretch of rows, given their first ones."""
        least = np.fmin.reduceat(self.values, firsts, axis=0)
        spread = np.repeat(least, np.diff(firsts, append=len(self.values)), axis=0)
        rounds = np.where((self.values == spread) | np.isnan(spread), self.rounds, NEVER)
        return _Extremes(least, np.minimum.reduceat(rounds, firsts, axis=0))


class Band:
    """The least and the greatest value in each column, for each series. NaN where none is."""

    def __init__(self, columns: Columns, series: int) -> None:
        self._columns = columns
        firsts = np.repeat(columns.edges[:-1, None], series, axis=1)
        # The greatest are kept as the least of the negated values.
        self._ends = [_Extremes(np.full(firsts.shape, np.nan), firsts.copy()) for _ in range(2)]

    @property
    def low(self) -> Array:
        return self._ends[0].values

    @property
    def high(self) -> Array:
        return -self._ends[1].values

    def add(self, start: int, low: Array, high: Array) -> None:
        """Merge consecutive rounds, from ``start`` on, into their columns."""
        rounds = np.arange(start, start + len(low))
        columns = self._columns.of(rounds)
        firsts = np.flatnonzero(np.diff(columns, prepend=-1))
        for end, values in zip(self._ends, (low, -high), strict=True):
            new = _Extremes(values, rounds[:, None])
            new = new if len(firsts) == len(rounds) else new.merged(firsts)
            known, known_rounds = (part[columns[0] : columns[-1] + 1] for part in end)
            less = ~(new.values >= known) & ~np.isnan(new.values)
            np.copyto(known, new.values, where=less)
            np.copyto(known_rounds, new.rounds, where=less)

    def lines(
        self, domain: tuple[float, float], tolerance: float, most: int
    ) -> Iterator[tuple[int, dict[str, Any]]]:
        """Each series that has a value, as a line through both extremes of every column.

        What is outside the domain runs along its edge. If the lines need more points than
        ``most`` in all, columns are merged. ``merged`` is the most rounds that one then has.
        """
        series = np.flatnonzero(~np.isnan(self.low).all(axis=0))
        low, high = (_Extremes(*(part[:, series] for part in end)) for end in self._ends)
        width = int(np.diff(self._columns.edges).max())
        while True:
            rounds, values = (low.rounds, low.values) if width == 1 else _through(low, high)
            values = np.clip(values, *domain)
            keep = needed(values, tolerance)
            if keep.sum() <= most or len(low.values) <= _FEWEST_COLUMNS:
                break
            pairs = np.arange(0, len(low.values), 2)
            low, high, width = low.merged(pairs), high.merged(pairs), 2 * width
        digits = 1 - int(np.floor(np.log10(tolerance)))
        for own, at, line, kept in zip(series.tolist(), rounds.T, values.T, keep.T, strict=True):
            points = {"round": at[kept].tolist(), "value": line[kept].round(digits).tolist()}
            yield own, points | {"merged": width}

    def outline(self, tolerance: float) -> dict[str, Any]:
        """The first series, as the two edges of an area."""
        ends = np.concatenate([self.low[:, :1], self.high[:, :1]], axis=1)
        keep = needed(ends, tolerance).any(axis=1)
        low, high = ends[keep].round(6).T.tolist()
        return {"round": self._columns.edges[:-1][keep].tolist(), "low": low, "high": high}


def needed(values: Array, tolerance: float) -> Array:
    """Which points of each column must stay, if no other may be off by more than the tolerance.

    The middle of a block of 2, 4, 8... steps stays if the block's values span more than that.
    """
    count = len(values)
    steps = 1 << max(count - 2, 0).bit_length()
    padded = np.pad(
        np.where(np.isnan(values), _GAP, values), ((0, steps + 1 - count), (0, 0)), "edge"
    )
    low, high = np.minimum(padded[:-1], padded[1:]), np.maximum(padded[:-1], padded[1:])
    keep = np.ones(padded.shape, bool)
    while len(low) > 1:
        low, high = np.minimum(low[::2], low[1::2]), np.maximum(high[::2], high[1::2])
        block = steps // len(low)
        keep[block // 2 :: block] = high - low > tolerance
    keep[count - 1] = True
    return keep[:count]


def _through(low: _Extremes, high: _Extremes) -> tuple[Array, Array]:
    """The rounds and values of both extremes of each column, the earlier first."""
    rising = low.rounds <= high.rounds

    def in_order(least: Array, greatest: Array) -> Array:
        pair = np.where(rising, least, greatest), np.where(rising, greatest, least)
        return np.stack(pair, axis=1).reshape(2 * len(least), least.shape[1])

    return in_order(low.rounds, high.rounds), in_order(low.values, -high.values)
