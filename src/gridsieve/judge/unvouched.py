"""How far apart `range` keeps the voltage estimates of one piece.

Take a group in which nobody has over ``f`` neighbors outside it. All the others may be hijacked,
if most of them are down and have left their keys to one that runs. So the group's estimates must
stay between its own voltages and nominal. tests/judge/test_conflicts.py runs those worlds.
"""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.graph import Graph, together
from gridsieve.judge.terms import Array

_SHOWN = 130  # rounds for which a sample stands for its node


def forced_gap(chunk: Chunk, rows: Array) -> Array:
    """By round and node, in these rows: the gap in its piece. Elsewhere it is 0."""
    timeline, graph = chunk.setting.timeline, chunk.setting.graph
    f, stretch = chunk.setting.case.settings.control.f, chunk.stretch[rows]
    pieces = np.where(timeline.piece_size[stretch] > 1, timeline.piece[stretch], -1)
    reach, healthy = graph.pieces(timeline.in_reach[stretch]), chunk.healthy[rows]
    gaps = np.zeros(chunk.healthy.shape)
    for sign in (1, -1):
        off = sign * (chunk.sensed_voltage - 1)
        most = windows.trailing(np.fmax, off, _SHOWN)[rows]
        least = windows.trailing(np.fmin, off, _SHOWN)[rows]
        for label in np.unique(pieces[pieces >= 0]):
            members = pieces == label
            floor = _vouched(graph, f, np.where(members, most, np.inf)).clip(max=0)
            ceiling = -_vouched(graph, f, np.where(members, -least, np.inf))
            shown = np.where(healthy, least, -np.inf)  # the others may say anything
            shown = np.where(together(reach, members) > 0, shown, np.inf)
            counted = np.sort(shown)[:, graph.size // 2]  # a majority may all be this far off
            ceiling = np.maximum(ceiling, counted.clip(max=0)[:, None])
            gap = np.fmax.reduce(floor, 1, where=members, initial=-np.inf)
            gap -= np.fmin.reduce(ceiling, 1, where=members, initial=np.inf)
            gaps[rows] = np.fmax(gaps[rows], np.where(members, gap[:, None], 0))
    return gaps


def _vouched(graph: Graph, f: int, values: Array) -> Array:
    """For each node, the greatest value that some such group around it has all over."""
    size = graph.size
    others = np.where(graph.edge >= 0, np.arange(size), size)  # the last stands for no link
    others = np.sort(np.pad(others, ((0, 0), (0, f + 1)), constant_values=size))
    others = others[:, : max(graph.degree.max(), f + 1)]
    while True:
        theirs = np.pad(values, ((0, 0), (0, 1)), constant_values=np.inf)[:, others]
        lower = np.fmin(values, np.sort(theirs)[:, :, f])
        if np.array_equal(lower, values, equal_nan=True):
            result: Array = np.minimum(values, np.sort(values)[:, [-2]])  # one node is no group
            return result
        values = lower
