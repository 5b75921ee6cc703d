"""r-robustness: of any two disjoint groups, one has a node with r neighbors outside it.

Call a group *closed* if each of its nodes has fewer than r neighbors outside it. The graph is
r-robust unless it has two disjoint closed groups. Any set of nodes holds one largest closed
group, which is what is left when nodes with r neighbors outside are peeled off one by one. So
the search grows one group, node by node, and gives up as soon as no closed group is left among
the other nodes. The question is coNP-complete, so the search has a budget, counted in steps so
that the answer is the same on every machine.
"""

import math
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridsieve.scenario.graph import Graph, members
from gridsieve.tools.check.cuts import everyone

STEPS = 20_000


class SearchResult(NamedTuple):
    decided: bool
    groups: tuple[int, int] | None  # two disjoint closed groups, if any were found


class Bounds(NamedTuple):
    at_least: int
    at_most: int
    groups: tuple[int, int] | None  # they show that it is not (at_most + 1)-robust


def adjacency(graph: Graph) -> NDArray[np.float64]:
    matrix = np.zeros((len(graph), len(graph)))
    for node, row in enumerate(graph):
        matrix[node, list(members(row))] = 1.0
    return matrix


def _peel(graph: Graph, group: int, node: int, r: int) -> int:
    """The largest closed group inside a closed group that loses one node."""
    if not group >> node & 1:
        return group
    group ^= 1 << node
    doubtful = graph[node] & group
    while doubtful:
        node = doubtful.bit_length() - 1
        doubtful ^= 1 << node
        if (graph[node] & ~group).bit_count() >= r:
            group ^= 1 << node
            doubtful |= graph[node] & group
    return group


def _grow(graph: Graph, among: int, first: int, r: int) -> Iterator[tuple[int, int] | None]:
    """Search for two closed groups, one of which has `first`. Yields None at each other step."""
    # The nodes chosen for the first group, those that it may use, and those left to the other.
    stack = [(1 << first, among, _peel(graph, among, first, r))]
    while stack:
        chosen, allowed, other = stack.pop()
        if not other or chosen & ~allowed:
            continue
        tightest, most_lost = -1, -1
        for node in members(chosen):
            row = graph[node]
            if (row & ~chosen).bit_count() >= r and (row & ~allowed).bit_count() > most_lost:
                tightest, most_lost = node, (row & ~allowed).bit_count()
        if tightest < 0:
            yield chosen, other
            return
        node = max(
            members(graph[tightest] & allowed & ~chosen),
            key=lambda node: 2 * (graph[node] & chosen).bit_count() - graph[node].bit_count(),
        )
        if most_lost < r - 1:
            stack.append((chosen, _peel(graph, allowed, node, r), other))
        stack.append((chosen | 1 << node, allowed, _peel(graph, other, node, r)))
        yield None


def closed_groups(graph: Graph, r: int, steps: int = STEPS) -> SearchResult:
    """Look for two disjoint closed groups, from all starting nodes in turns."""
    searches: deque[Iterator[tuple[int, int] | None]] = deque()
    among = everyone(graph)
    while among:
        first = min(members(among), key=lambda node: graph[node].bit_count())
        searches.append(_grow(graph, among, first, r))
        among = _peel(graph, among, first, r)  # later searches need not use it in either group
    for _ in range(steps):
        if not searches:
            break
        try:
            groups = next(searches[0])
        except StopIteration:
            searches.popleft()
            continue
        if groups:
            return SearchResult(True, groups)
        searches.rotate()
    return SearchResult(not searches, None)


def _spectral_floor(graph: Graph) -> int:
    """A group of at most half the nodes has, per node, at least half of λ₂ links that leave it."""
    matrix = adjacency(graph)
    second = np.linalg.eigvalsh(np.diag(matrix.sum(axis=1)) - matrix)[1]
    return math.ceil(float(second) / 2 - 1e-6)


def bounds(graph: Graph, connectivity: int, sides: tuple[int, int] | None) -> Bounds:
    """`sides` are the two sides of a smallest cut, which are closed for r = connectivity + 1."""
    at_least = min(connectivity, 1) if len(graph) > 1 else 1
    at_most, groups = (len(graph) + 1) // 2, None
    if sides and connectivity < at_most:
        at_most, groups = connectivity, sides
    while at_least < at_most:
        outcome = closed_groups(graph, at_most)
        if outcome.groups:
            groups = outcome.groups
            at_most = max((graph[n] & ~one).bit_count() for one in groups for n in members(one))
        elif outcome.decided:
            at_least = at_most
        else:
            at_least = max(at_least, _spectral_floor(graph))
            while at_least + 1 < at_most and closed_groups(graph, at_least + 1) == (True, None):
                at_least += 1
            break
    return Bounds(at_least, at_most, groups)
