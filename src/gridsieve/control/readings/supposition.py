"""What follows from supposing that some nodes are compromised."""

from typing import final

from librt.vecs import vec
from mypy_extensions import i64, u8

from gridsieve.control.site import Grid


@final
class Supposition:
    """That one node is healthy and some others are not, and what the assumptions make of that."""

    def __init__(self, grid: Grid, healthy: i64) -> None:
        self._grid, self._healthy = grid, healthy
        self.in_reach = vec[bool]([True] * grid.size)  # only those count toward a minority
        self.count: i64 = 0  # of the compromised
        self.reachable: i64 = 0
        self._compromised = vec[bool]([False] * grid.size)
        self._counts = vec[u8]([0] * grid.size)  # of compromised neighbors
        # Those with over f such neighbors, in the order in which they came to have them.
        self.crowded = vec[u8]([0] * (grid.size + 1))
        self.crowded_count: i64 = 0

    def clear(self) -> None:
        self.count = self.reachable = self.crowded_count = 0
        for node in range(self._grid.size):
            self._compromised[node], self._counts[node] = False, 0

    def add(self, node: i64) -> None:
        """It is compromised, and so is anybody who then has over ``f`` such neighbors."""
        compromised, counts, crowded = self._compromised, self._counts, self.crowded
        rows, width, f = self._grid.link_rows, self._grid.link_row_bytes, self._grid.f
        followed = found = self.crowded_count
        while True:
            if not compromised[node]:
                compromised[node] = True
                self.count += 1
                self.reachable += i64(self.in_reach[node])
                first = node * width + 1
                for at in range(first, first + i64(rows[first - 1])):
                    other = i64(rows[at])
                    count = counts[other]
                    crowded[found], counts[other] = u8(other), count + 1
                    found += i64(i64(count) == f)  # no processor could guess a branch
            if followed == found:
                self.crowded_count = found
                return
            node = i64(crowded[followed])
            followed += 1

    def takes_in_the_healthy(self) -> bool:
        return self._compromised[self._healthy]

    def refuted(self) -> bool:
        """Whether that takes in the healthy node itself, or half of the island."""
        return self.takes_in_the_healthy() or 2 * self.reachable >= self._grid.size


def refuted(grid: Grid, node: int, opponents: set[int]) -> bool:
    """Whether ``node`` cannot be healthy, as its opponents cannot all be compromised.

    One opponent is never enough: it may only have a broken line sensor.
    """
    if len(opponents) < 2:
        return False
    supposed = Supposition(grid, node)
    for opponent in opponents:
        supposed.add(opponent)
    return supposed.refuted()
