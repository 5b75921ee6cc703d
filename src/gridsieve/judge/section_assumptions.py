"""What `agreement` assumes of each section. Each answer is by round and node: where it is left."""

import numpy as np

from gridsieve.judge.false_words import FalseWords
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.recorded import Recorded
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import Array
from gridsieve.judge.timeline import Timeline

_OPEN = 2


def outnumbered(sections: Sections, timeline: Timeline, stretch: Array) -> Array:
    """In a split island, the powered sections that leave `minority`."""
    healthy = timeline.healthy[stretch]
    found = np.zeros(healthy.shape, bool)
    if healthy.all() or not sections.split.any():
        return found
    for paths in timeline.paths:
        pieces = paths[stretch]
        found |= 2 * sections.together(pieces, healthy) <= sections.together(pieces)
    left = sections.reduce(np.logical_or, found & healthy, False)
    left |= ~sections.reduce(np.logical_or, healthy, False)
    return sections.of_nodes(left & ~sections.dead & sections.split[:, None])


def unwatched(chunk: Recorded, sections: Sections, switched: Array, words: FalseWords) -> Array:
    """Where a healthy node cannot know which nodes are in its section.

    ``switched`` says by round and line: 0 if it has never opened, 1 if it has closed again, and
    2 if it is open.
    """
    grid, timeline, stretch = chunk.setting.grid, chunk.setting.timeline, chunk.stretch
    found = np.zeros((len(stretch), len(grid.is_converter)), bool)
    rows = np.flatnonzero(switched.any(axis=1))
    if not len(rows):
        return found
    inputs = np.c_[stretch, switched, words.lately][rows]
    _, firsts, which = np.unique(inputs, axis=0, return_index=True, return_inverse=True)
    lies = (words.by_breaker(now, grid.watches.shape) for now in words.lately[rows[firsts]])
    states = zip(stretch[rows[firsts]], switched[rows[firsts]], lies, strict=True)
    unsure = np.array([_unsure(grid, timeline, *state) for state in states])
    found[rows] = unsure[which.ravel()] & (timeline.piece_size[stretch[rows]] > 1)  # else it holds
    healthy = timeline.healthy[stretch]
    found &= healthy & ~sections.of_nodes(sections.dead)
    # A section's own figures stand at its first node, which need not be healthy.
    of_section = sections.of_nodes(sections.reduce(np.logical_or, found, False))
    result: Array = found | (~healthy & of_section)
    return result


def _unsure(
    grid: StatedGrid, timeline: Timeline, stretch: int, switched: Array, lies: Array
) -> Array:
    """By node: whether the breakers that are in doubt for its piece could change its section.

    One is in doubt if it has ever opened, unless the piece has more healthy watchers of it than
    there are false ones in reach.
    """
    running, piece = timeline.running[stretch], timeline.piece[stretch]
    reach, nodes = timeline.paths[1][stretch], np.arange(len(piece))
    sure = (piece[:, None] == piece) & timeline.healthy[stretch] & running
    heard = (reach[:, None] == reach) & running
    in_doubt = np.zeros((len(piece), len(switched)), bool)  # by node and line
    for breaker, false in zip(grid.breakers, lies, strict=True):
        lines = list(breaker.lines)
        right, wrong = sure[:, breaker.watchers].sum(axis=1), heard[:, false].sum(axis=1)
        in_doubt[:, lines] = ((right <= wrong) & switched[lines].any())[:, None]
    closed = switched < _OPEN
    least, most = (
        grid.labels(wiring)[:, nodes] for wiring in (closed & ~in_doubt, closed | in_doubt)
    )
    mates = [labels == labels[nodes, nodes, None] for labels in (least, most)]
    return np.asarray((mates[0] != mates[1]).any(axis=1))
