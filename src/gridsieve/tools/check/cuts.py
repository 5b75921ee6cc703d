"""Sets of nodes whose loss splits a graph.

This is Even's test for k-connectivity. The graph passes if some k nodes are k-connected to each
other, and each further node has k disjoint paths to those that have already passed. Those paths
are short, so the test costs little more than a walk over the graph. Each node that fails shows
the smallest fragment around it that fewer than k nodes cut off.
"""

from collections import deque
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from gridsieve.scenario.graph import Graph, mask, members


class Fragment(NamedTuple):
    """Masks of some nodes, of all their other neighbors, and of the rest, which is not empty."""

    inside: int
    cut: int
    outside: int


def everyone(graph: Graph) -> int:
    return (1 << len(graph)) - 1


def _fan(graph: Graph, source: int, sinks: int, k: int) -> Fragment | None:
    """None if k disjoint paths lead from the source to k of the sinks; else what stops them."""
    before: dict[int, int] = {}  # for each node on a path, the one before it
    for _ in range(k):
        # A search for an augmenting path, in which each node has an entry and an exit.
        entered_from: dict[int, int] = {}
        left_after: dict[int, int] = {source: source}
        entered = 1 << source
        queue = deque([source])
        end = None
        while queue and end is None:
            node = queue.popleft()
            fresh = (graph[node] | (node in before) << node) & ~entered
            entered |= fresh
            for other in members(fresh):
                entered_from[other] = node
                onward = before.get(other, other)
                if onward == other and sinks >> other & 1:
                    end = other
                    break
                if onward not in left_after:
                    left_after[onward] = other
                    queue.append(onward)
        if end is None:
            inside = mask(left_after)
            return Fragment(inside, entered & ~inside, everyone(graph) & ~entered & ~inside)
        while end != source:
            node = entered_from[end]
            if node == end:
                del before[end]
            else:
                before[end] = node
            end = left_after[node]
    return None


def fragments(graph: Graph, k: int) -> Iterator[Fragment]:
    """Fragments that fewer than k nodes cut off. There are none if the graph is k-connected."""
    for node, row in enumerate(graph):
        outside = everyone(graph) & ~row & ~(1 << node)
        if row.bit_count() < k and outside:
            yield Fragment(1 << node, row, outside)
    order = sorted(range(len(graph)), key=lambda node: -graph[node].bit_count())
    for a, b in combinations(order[:k], 2):
        if not graph[a] >> b & 1 and (found := _fan(graph, a, graph[b], k)):
            yield found
    passed = mask(order[:k])
    for node in order[k:]:
        if found := _fan(graph, node, passed, k):
            yield found
        else:
            passed |= 1 << node


def weakest(graph: Graph) -> Fragment | None:
    """A fragment with the smallest cut of all. None for a complete graph, which has no cut."""
    best = None
    k = min(row.bit_count() for row in graph) + 1
    while k and (found := next(fragments(graph, k), None)):
        best, k = found, found.cut.bit_count()
    return best
