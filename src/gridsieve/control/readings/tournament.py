"""The nodes in the order of their values, worked out only as far as they are asked for."""

from math import inf
from typing import final

from librt.vecs import vec
from mypy_extensions import i64, u8


@final
class Tournament:
    """Fill ``values``, call ``play``, and then ``take`` each node while ``least`` is finite."""

    def __init__(self, size: i64) -> None:
        self.values = vec[float]([inf] * size)  # by node
        # A binary tree whose root is at 1, and whose leaves are the nodes.
        self._winners = vec[u8]([u8(at % size) for at in range(2 * size)])

    def play(self) -> None:
        values, winners = self.values, self._winners
        for at in range(i64(len(values)) - 1, 0, -1):
            one, other = winners[2 * at], winners[2 * at + 1]
            winners[at] = other if values[i64(other)] < values[i64(one)] else one

    def least(self) -> float:
        return self.values[i64(self._winners[1])]

    def take(self) -> i64:
        """The node that has the least value, which then becomes infinite."""
        values, winners = self.values, self._winners
        winner = node = i64(winners[1])
        values[node] = least = inf
        at = len(values) + node
        while at > 1:
            rival = i64(winners[at ^ 1])
            theirs = values[rival]
            winner += (rival - winner) * i64(theirs < least)  # no processor could guess a branch
            least = min(least, theirs)
            at >>= 1
            winners[at] = u8(winner)
        return node
