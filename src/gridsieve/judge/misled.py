"""When false readings leave a healthy node no choice but to doubt its own sensors.

It sees the same as if those were broken and the readings true. If the assumptions rule out that all
who contradict it are compromised, only that world is left, and in it `caught` asks for the doubt.
"""

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.graph import Graph
from gridsieve.judge.terms import Array


def outvoted(chunk: Chunk) -> Array:
    """By round and node. False watchers count unless a breaker's true ones outnumber them."""
    timeline, stretch = chunk.setting.timeline, chunk.stretch
    words, watches = chunk.false_words, chunk.setting.grid.watches
    misreads, paths = timeline.misreads[stretch], timeline.paths[0][stretch]
    states = np.hstack([misreads, words.lately, paths])
    _, firsts, which = np.unique(states, axis=0, return_index=True, return_inverse=True)
    found = []
    for row in firsts:
        lies = words.by_breaker(words.lately[row], watches.shape)
        lies &= 2 * lies.sum(axis=1, keepdims=True) >= watches.sum(axis=1, keepdims=True)
        found.append(_outvoted(chunk, misreads[row], watches.T @ lies, paths[row]))
    return np.asarray(np.array(found)[which.ravel()])


def _outvoted(chunk: Chunk, misreads: Array, false_watchers: Array, paths: Array) -> Array:
    """A meter has no droop line, so its only far ends can mislead it however few they are."""
    grid, graph = chunk.setting.grid, chunk.setting.graph
    others = ~np.eye(graph.size, dtype=bool)
    far_ends = (grid.far_ends > 0) & others
    false_ends = far_ends & (misreads > 0)
    witnesses = (false_ends @ far_ends) & (misreads > 0) & others  # they measure a far end's bus
    opponents = false_ends | witnesses | false_watchers & others
    true_ends = far_ends & ~false_ends & (paths[:, None] == paths) & ~grid.shares_a_bus
    found: Array = ~grid.is_converter & false_ends.any(axis=1) & ~true_ends.any(axis=1)
    for node in np.flatnonzero(opponents.sum(axis=1) > 1):
        implied = _implied(graph, opponents[node], chunk.setting.case.settings.control.f)
        found[node] |= implied[node] or 2 * implied.sum() >= graph.size
    return found


def _implied(graph: Graph, compromised: Array, f: int) -> Array:
    """With each node that has over ``f`` of them as neighbors, and so cannot be healthy either."""
    linked = (graph.edge >= 0).astype(int)
    while (crowded := (linked @ compromised > f) & ~compromised).any():
        compromised = compromised | crowded
    return compromised
