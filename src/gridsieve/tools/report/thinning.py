"""Reduce long records to the few points that draw them, without losing a spike.

First the rounds fall into a few thousand columns, each of which keeps its least and its greatest
value. Then the points go that a straight line replaces to within a tolerance. So a transient
keeps every round, for the reader who zooms in, and a quiet minute keeps two.
"""

from collections.abc import Iterator
from typing import Any, Final

import numpy as np

from gridsieve.judge.terms import Array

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

    def fold(self, into: Array, extreme: np.ufunc, start: int, values: Array) -> None:
        """Merge consecutive rounds, from ``start`` on, into their columns."""
        columns = self.of(np.arange(start, start + len(values)))
        firsts = np.flatnonzero(np.diff(columns, prepend=-1))
        part = into[columns[0] : columns[-1] + 1]
        merged = values if len(firsts) == len(values) else extreme.reduceat(values, firsts, axis=0)
        extreme(part, merged, out=part)

    def spans(self, codes: Array, most: int) -> Iterator[tuple[int, int, int, int]]:
        """Each stretch of one code but 0: its series, code, first round and end.

        If there are too many, columns are merged, and the greater code stands for both.
        """
        edges = self.edges
        while True:
            series, column = np.nonzero(np.diff(codes, axis=0, prepend=0, append=0).T)
            if len(series) <= 2 * most or len(codes) <= _FEWEST_COLUMNS:
                break
            codes, edges = _halved(np.maximum, codes), _every_other(edges)
        for own, start, stop in zip(series.tolist(), column, column[1:], strict=False):
            if start < len(codes) and codes[start, own]:
                yield own, int(codes[start, own]), int(edges[start]), int(edges[stop])


class Band:
    """The least and the greatest value in each column, for each series. NaN where none is."""

    def __init__(self, columns: Columns, series: int) -> None:
        self._columns = columns
        self.low = np.full((columns.count, series), np.nan)
        self.high = self.low.copy()

    def add(self, start: int, low: Array, high: Array) -> None:
        self._columns.fold(self.low, np.fmin, start, low)
        self._columns.fold(self.high, np.fmax, start, high)

    def lines(
        self, domain: tuple[float, float], tolerance: float, most: int
    ) -> Iterator[tuple[int, dict[str, Any]]]:
        """Each series that has a value, as a line through both extremes of every column.

        What is outside the domain runs along its edge. If the lines need more points than
        ``most`` in all, columns are merged.
        """
        series = np.flatnonzero(~np.isnan(self.low).all(axis=0))
        low, high = (np.clip(end[:, series], *domain) for end in (self.low, self.high))
        edges = self._columns.edges
        while True:
            rounds, values = _through(low, high, edges)
            keep = needed(values, tolerance)
            if keep.sum() <= most or len(low) <= _FEWEST_COLUMNS:
                break
            low, high, edges = _halved(np.fmin, low), _halved(np.fmax, high), _every_other(edges)
        digits = 1 - int(np.floor(np.log10(tolerance)))
        for own, line, kept in zip(series.tolist(), values.T, keep.T, strict=True):
            yield own, {"round": rounds[kept].tolist(), "value": line[kept].round(digits).tolist()}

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


def _through(low: Array, high: Array, edges: Array) -> tuple[Array, Array]:
    if len(low) == edges[-1]:
        return edges[:-1], low
    rising = np.diff(low + high, axis=0, prepend=0) > 0  # then enter the column at its low end
    values = np.stack([np.where(rising, low, high), np.where(rising, high, low)], axis=1)
    rounds = np.stack([edges[:-1], edges[1:] - 1], axis=1)
    return rounds.ravel(), values.reshape(2 * len(low), low.shape[1])


def _halved(extreme: np.ufunc, values: Array) -> Array:
    odd_one = values[len(values) // 2 * 2 :]
    return np.concatenate([extreme(values[:-1:2], values[1::2]), odd_one])


def _every_other(edges: Array) -> Array:
    return np.append(edges[:-1:2], edges[-1])
