"""Values that are kept in order as they come and go, with their median and safe interval."""

from math import inf
from typing import final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.params import LARGEST


@final
class Ranks:
    def __init__(self, capacity: i64) -> None:
        self.values = vec[float]([0.0] * capacity)
        self.count: i64 = 0

    def copy(self) -> "Ranks":
        other = Ranks(0)
        other.values, other.count = self.values[:], self.count
        return other

    def add(self, value: float) -> None:
        self.count += 1
        self._settle(self.count - 1, value)

    def remove(self, value: float) -> None:
        self.replace(value, inf)
        self.count -= 1

    def replace(self, old: float, new: float) -> None:
        low: i64 = 0
        high = self.count - 1
        while low < high:
            middle = (low + high) >> 1
            if self.values[middle] < old:
                low = middle + 1
            else:
                high = middle
        self._settle(low, new)

    def _settle(self, at: i64, value: float) -> None:
        """Move the gap at this place to where the value belongs, and fill it."""
        values, last = self.values, self.count - 1
        while at > 0 and (lower := values[at - 1]) > value:
            values[at] = lower
            at -= 1
        while at < last and (higher := values[at + 1]) < value:
            values[at] = higher
            at += 1
        values[at] = value

    def median(self) -> float:
        return (self.values[(self.count - 1) >> 1] + self.values[self.count >> 1]) / 2.0

    def low(self, liars: i64) -> float:
        """The low end of the safe interval, if at most this many values are false."""
        return self.values[liars] if liars < self.count else LARGEST

    def high(self, liars: i64) -> float:
        return self.values[self.count - 1 - liars] if liars < self.count else -LARGEST
