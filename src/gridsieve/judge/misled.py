"""When false readings leave a healthy node no choice but to doubt its own sensors.

It sees the same as if those were broken and the readings true. If the assumptions rule out that all
who contradict it are compromised, only that world is left, and in it `caught` asks for the doubt.
"""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.graph import Graph
from gridsieve.judge.terms import QUIET, Array


def outvoted(chunk: Chunk) -> Array:
    """By round and node."""
    timeline, stretch = chunk.setting.timeline, chunk.stretch
    contacts = timeline.miscounts[stretch] | timeline.unconfined[stretch]
    contacts = windows.lately(contacts, QUIET)  # a reading outlasts its lie
    states = np.hstack([timeline.misreads[stretch], contacts, timeline.paths[0][stretch]])
    distinct, which = np.unique(states, axis=0, return_inverse=True)
    found = [_outvoted(chunk, *np.split(state, 3)) for state in distinct]
    return np.asarray(np.array(found)[which.ravel()])


def _outvoted(chunk: Chunk, misreads: Array, miscounts: Array, paths: Array) -> Array:
    """A meter has no droop line, so its only far ends can mislead it however few they are."""
    grid, graph = chunk.setting.grid, chunk.setting.graph
    others = ~np.eye(graph.size, dtype=bool)
    far_ends = (grid.far_ends > 0) & others
    false_ends = far_ends & (misreads > 0)
    witnesses = (false_ends @ far_ends) & (misreads > 0) & others  # they measure a far end's bus
    opponents = false_ends | witnesses | (grid.fellow_watchers > 0) & (miscounts > 0) & others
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
