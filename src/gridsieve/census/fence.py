"""The interval of a census that healthy nodes' readings must reach, whoever is lying."""

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.site import Grid


def fence(grid: Grid, present: list[bool], ranked: list[tuple[float, int]], members: i64) -> float:
    """The first of the ranked values that some healthy node must reach.

    Suppose that the origins so far all lie. Then so does every node with more than ``f`` of
    them as neighbors. Once that makes the liars no minority of the members, it cannot be so.
    """
    liar = [False] * grid.size
    exposure = vec[i64]([0] * grid.size)
    liars: i64 = 0
    for value, origin in ranked:
        pending = [origin]
        while pending:
            node = pending.pop()
            if liar[node]:
                continue
            liar[node] = True
            liars += 1
            for other in grid.links[node]:
                exposure[other] += 1
                if present[other] and exposure[other] > grid.f:
                    pending.append(other)
        if 2 * liars >= members:
            return value
    raise ValueError("a census needs readings from half of its members")


def fences(
    grid: Grid, present: list[bool], ranked: list[tuple[float, int]], members: i64
) -> tuple[float, float]:
    """The low end and the high one, for values in rising order."""
    return fence(grid, present, ranked, members), fence(grid, present, ranked[::-1], members)
