"""Pieces of an island whose view of the rest is in the hands of as many liars as they have nodes.

Liars need not relay. If they pose as cut off, such a piece sees just what it would in an honest
partition of the same nodes, where it must move toward them. No controller can do both.
"""

from collections.abc import Iterator

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import HIJACKED, Array


def note_outnumbered(chunk: Chunk) -> None:
    """Add these pieces to the assumptions left, for the chunk's new rounds."""
    setting, names = chunk.setting, chunk.setting.graph.names
    if chunk.honest[chunk.new].all():
        return
    rounds, stretch = chunk.rounds[chunk.new], chunk.stretch[chunk.new]
    isolated = chunk.held[chunk.new] == HIJACKED
    changed = (np.diff(stretch) != 0) | (isolated[1:] != isolated[:-1]).any(axis=1)
    rows = [0, *(np.flatnonzero(changed) + 1).tolist()]
    for row, until in zip(rows, [*rounds[rows[1:]].tolist(), chunk.stop], strict=True):
        for nodes, liars in _pieces(setting, int(stretch[row]), isolated[row]):
            words = (
                f"hijacked nodes ({', '.join(names[liar] for liar in liars)}) can hide the island"
                f" from as many healthy ones or fewer ({', '.join(names[node] for node in nodes)})"
            )
            setting.assumptions.leave("outnumbered", int(rounds[row]), until, words, nodes)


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
