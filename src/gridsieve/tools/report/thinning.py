"""Reduce long records to the few points that draw them, without moving anything in time.

First the rounds fall into a few thousand columns. A round near an event, or at a leap, is a column
by itself, and is drawn as a point of a line. A wider column is drawn as a band from its least to
its greatest value, since it does not know their order. So is a round within which the value
swung. Then the points go that a straight edge
replaces to within a tolerance. Spans keep their true ends.
"""

from collections.abc import Iterator, Sequence
from typing import Any, Final, NamedTuple

import numpy as np

from gridsieve.judge.terms import QUIET, Array

_GAP: Final = 1e30  # stands for NaN, so that the ends of a gap look like a leap
_FEWEST_COLUMNS: Final = 32


class Columns:
    """Where the columns of a run begin. ``events`` are rounds, the most important first."""

    def __init__(self, rounds: int, most: int, events: Sequence[int] = ()) -> None:
        self.rounds, self.most = rounds, most
        self._events = np.array(list(dict.fromkeys(events)), np.int64)

    def choose(self, starts: Array, leaps: Array, count: int) -> Array:
        """Which of these columns' starts stay, if the whole run may have about ``count``.

        Up to three eighths lie around events, an eighth at leaps, and the rest evenly spaced.
        """
        if self.rounds <= count:
            return np.ones(len(starts), bool)
        room = 3 * count // 8
        events = self._events[:room]
        reach = min(room // max(len(events), 1), QUIET)
        near = events[:, None] + np.arange(reach) - reach // 8
        # A power of two, so that the starts of wider columns are among those of narrower ones.
        width = 1 << (self.rounds // max(7 * count // 8 - near.size, 1)).bit_length()
        stays: Array = (starts % width == 0) | np.isin(starts, near)
        stays[np.argsort(-np.where(stays, 0, leaps), kind="stable")[: count // 8]] = True
        stays[0] = True
        return stays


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


class _Table(NamedTuple):
    """A row for each column of the chart."""

    starts: Array  # its first round
    leaps: Array  # the most that any series moves into that round
    # By series: the least value, the greatest, and the first and last round that has one. The
    # second and the fourth are negated, so that merging takes the least of each. NaN if none.
    least: Array

    def merged(self, stays: Array) -> "_Table":
        if stays.all():
            return self
        firsts = np.flatnonzero(stays)
        least = np.fmin.reduceat(self.least, firsts, axis=0)
        return _Table(self.starts[firsts], self.leaps[firsts], least)


class Corners(NamedTuple):
    """By point and series. A column of one round is one point, and a wider one is two."""

    rounds: Array
    low: Array
    high: Array
    wide: Array  # by point


class Curve(NamedTuple):
    """One series. Each part is NaN where the other one stands, and None if that is everywhere."""

    series: int
    line: dict[str, Any] | None
    band: dict[str, Any] | None


class Extremes:
    """The least and the greatest value in each column, for each series, in flat memory."""

    def __init__(self, columns: Columns) -> None:
        self._columns = columns
        self._parts: list[_Table] = []
        self._end = 0
        self._last: Array | float = np.nan

    def add(self, start: int, low: Array, high: Array) -> None:
        """Later rounds, from ``start`` on."""
        if self._parts and start > self._end:
            absent = np.full((1, low.shape[1]), np.nan)
            self.add(self._end, absent, absent)
        starts = np.arange(start, start + len(low))
        present = np.where(np.isnan(low), np.nan, starts[:, None])
        with np.errstate(invalid="ignore", over="ignore"):
            moves = np.fmax(np.abs(np.diff(high, axis=0, prepend=self._last)), high - low)
            leaps = np.fmax.reduce(moves, 1, initial=0)
        part = _Table(starts, leaps, np.stack([low, -high, present, -present], axis=1))
        self._parts.append(self._thinned(part, self._columns.most))
        self._end, self._last = start + len(low), high[-1:]
        if sum(len(part.starts) for part in self._parts) > 2 * self._columns.most:
            self._parts = [self._whole()]

    def bounds(self) -> tuple[float, float]:
        """Of all values; NaN if there is none."""
        low, high = np.fmin.reduce(self._whole().least[:, :2], axis=(0, 2)).tolist()
        return low, -high

    def curves(self, domain: tuple[float, float], tolerance: float, most: int) -> Iterator[Curve]:
        """Each series that has a value, in about ``most`` points in all.

        What is outside the domain runs along its edge.
        """
        table, count = self._whole(), self._columns.most
        (series,) = np.nonzero(~np.isnan(table.least[:, 0]).all(axis=0))
        table = table._replace(least=table.least[:, :, series])
        while True:
            rounds, low, high, wide = self._corners(table)
            low, high = np.clip(low, *domain), np.clip(high, *domain)
            wide = wide[:, None] | (high - low > tolerance)
            padded = np.pad(wide, ((1, 1), (0, 0)))
            banded = padded[:-2] | wide | padded[2:]  # it reaches to the lines on both sides
            line = np.where(wide, np.nan, (low + high) / 2)
            low, high = np.where(banded, low, np.nan), np.where(banded, high, np.nan)
            in_line = needed(rounds, line, tolerance)
            in_band = needed(rounds, low, tolerance) | needed(rounds, high, tolerance)
            if in_line.sum() + in_band.sum() <= most or count <= _FEWEST_COLUMNS:
                break
            count = min(count, len(table.starts)) * 2 // 3
            table = self._thinned(table, count)
        digits = 1 - int(np.floor(np.log10(tolerance)))

        def part(own: int, kept: Array, **values: Array) -> dict[str, Any] | None:
            rows = kept[:, own]
            found = {name: value[rows, own].round(digits) for name, value in values.items()}
            if np.isnan([*found.values()]).all():
                return None
            found["round"] = rounds[rows, own]
            return {name: one.tolist() for name, one in found.items()}

        for own, number in enumerate(series.tolist()):
            band = part(own, in_band, low=low, high=high)
            yield Curve(number, part(own, in_line, value=line), band)

    def outline(self, tolerance: float) -> dict[str, Any]:
        """The first series, as the two edges of an area."""
        rounds, low, high, _ = self._corners(self._whole())
        ends = np.concatenate([low[:, :1], high[:, :1]], axis=1)
        keep = needed(rounds[:, :1], ends, tolerance).any(axis=1)
        lows, highs = ends[keep].round(6).T.tolist()
        return {"round": rounds[keep, 0].tolist(), "low": lows, "high": highs}

    def _whole(self) -> _Table:
        joined = _Table(*map(np.concatenate, zip(*self._parts, strict=True)))
        return self._thinned(joined, self._columns.most)

    def _thinned(self, table: _Table, count: int) -> _Table:
        return table.merged(self._columns.choose(table.starts, table.leaps, count))

    def _corners(self, table: _Table) -> Corners:
        wide = np.diff(table.starts, append=self._end) > 1
        column = np.repeat(np.arange(len(wide)), 1 + wide)
        low, high, first, last = table.least[column].transpose(1, 0, 2)
        rounds = np.where(np.diff(column, prepend=-1)[:, None] > 0, first, -last)
        rounds = np.where(np.isnan(rounds), table.starts[column, None], rounds).astype(np.int64)
        return Corners(rounds, low, -high, wide[column])


def needed(rounds: Array, values: Array, tolerance: float) -> Array:
    """Which points of each series must stay, if no other may be off by more than the tolerance.

    The middle of a block of 2, 4, 8... steps goes if the block lies near its chord. That is so if
    its values span little, as in noise, or if its halves and its middle do, as on a smooth curve.
    """
    count = len(values)
    steps = 1 << max(count - 2, 0).bit_length()
    x, y = (
        np.pad(part, ((0, steps + 1 - count), (0, 0)), "edge")
        for part in (rounds, np.where(np.isnan(values), _GAP, values))
    )
    low, high = np.minimum(y[:-1], y[1:]), np.maximum(y[:-1], y[1:])
    off, keep = np.zeros(low.shape), np.ones(y.shape, bool)
    while len(low) > 1:
        low, high = np.minimum(low[::2], low[1::2]), np.maximum(high[::2], high[1::2])
        block = steps // len(low)
        first, middle, last = np.s_[:-1:block], np.s_[block // 2 :: block], np.s_[block::block]
        part = (x[middle] - x[first]) / np.maximum(x[last] - x[first], 1)
        bend = np.abs(y[middle] - y[first] - part * (y[last] - y[first]))
        off = np.minimum(high - low, np.maximum(off[::2], off[1::2]) + bend)
        keep[middle] = (off > tolerance) | ((high == _GAP) & (low < _GAP))
    keep[count - 1] = True
    return keep[:count]
