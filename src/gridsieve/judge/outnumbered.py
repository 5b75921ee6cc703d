"""Pieces of an island whose view of the rest is in the hands of as many liars as they have nodes.

Liars need not relay. If they pose as cut off, such a piece sees just what it would in an honest
partition of the same nodes, where it must have moved toward them once that is quiet. From then on
no controller can keep its range as well.
"""

from collections.abc import Iterator

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import HIJACKED, NOTICE, QUIET, Array

_PATIENCE = QUIET - NOTICE  # a partition need not agree sooner, and it gets some rounds to do so


class Outnumbered:
    """Adds such pieces to the assumptions left, once they have been so for too long to wait."""

    def __init__(self, setting: Setting) -> None:
        self._setting = setting
        self._since: dict[int, int] = {}  # by node, while it is outnumbered

    def see(self, chunk: Chunk) -> None:
        if chunk.honest[chunk.new].all():
            self._since = {}
            return
        rounds, stretch = chunk.rounds[chunk.new], chunk.stretch[chunk.new]
        isolated = chunk.held[chunk.new] == HIJACKED
        changed = (np.diff(stretch) != 0) | (isolated[1:] != isolated[:-1]).any(axis=1)
        rows = [0, *(np.flatnonzero(changed) + 1).tolist()]
        for row, until in zip(rows, [*rounds[rows[1:]].tolist(), chunk.stop], strict=True):
            self._note(int(rounds[row]), until, int(stretch[row]), isolated[row])

    def _note(self, start: int, until: int, stretch: int, isolated: Array) -> None:
        names, before, self._since = self._setting.graph.names, self._since, {}
        for nodes, liars in _pieces(self._setting, stretch, isolated):
            since = min(before.get(node, start) for node in nodes.tolist())
            self._since |= dict.fromkeys(nodes.tolist(), since)
            if (due := max(since + _PATIENCE, start)) < until:
                words = (
                    f"hijacked nodes ({', '.join(names[liar] for liar in liars)}) can hide the"
                    f" island from as many healthy ones or fewer"
                    f" ({', '.join(names[node] for node in nodes)})"
                )
                self._setting.assumptions.leave("outnumbered", due, until, words, nodes)


def _pieces(setting: Setting, stretch: int, isolated: Array) -> Iterator[tuple[Array, Array]]:
    """Each outnumbered piece, and the hijacked nodes that can speak to it."""
    graph, timeline = setting.graph, setting.timeline
    honest, healthy = timeline.honest[stretch], timeline.healthy[stretch]
    in_reach, piece = timeline.in_reach[stretch], timeline.piece[stretch]
    heeded = in_reach & healthy[graph.observer] & ~honest[graph.subject] & ~isolated
    if not heeded.any():
        return
    gang = graph.pieces(in_reach & ~honest[graph.observer] & ~honest[graph.subject])
    # A node with a broken sensor still relays, so healthy nodes beyond it are not hidden.
    side = graph.pieces(timeline.connects[stretch] & honest[graph.observer] & honest[graph.subject])
    for label in np.unique(piece[graph.observer[heeded]]):
        speakers = graph.subject[heeded & (piece[graph.observer] == label)]
        liars = np.flatnonzero(np.isin(gang, gang[speakers]))
        count = np.count_nonzero(healthy & (side == side[label]))
        if count <= len(liars):  # which a majority of the island never is
            yield np.flatnonzero(piece == label), liars
