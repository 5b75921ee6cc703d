"""What `agreement` assumes of each section. Each answer is by round and node: where it is left."""

import numpy as np

from gridsieve.judge.graph import together
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import Array
from gridsieve.judge.timeline import Timeline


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


def unwatched(grid: StatedGrid, sections: Sections, timeline: Timeline, stretch: Array) -> Array:
    """Where a piece cannot know the state of a breaker of its section.

    If one bounds the section, or has a watcher in reach whose word is false, the piece's healthy
    watchers must outnumber those.
    """
    healthy = (timeline.healthy & timeline.running)[stretch]
    false = (timeline.miscounts & timeline.running)[stretch]
    found = np.zeros(healthy.shape, bool)
    if not (sections.split.any() or false.any()):
        return found
    labels = np.broadcast_to(sections.labels, (len(stretch), len(grid.names)))
    own, piece, reach = (
        sections.of_nodes(labels),
        timeline.piece[stretch],
        timeline.paths[1][stretch],
    )
    for breaker in grid.breakers:
        watches = np.isin(np.arange(healthy.shape[1]), breaker.watchers)
        one, other = (labels[:, [end]] for end in breaker.ends)
        if (one != other).any() or (false & watches).any():
            wrong = together(reach, false & watches)
            matters = ((own == one) | (own == other)) & ((one != other) | (wrong > 0))
            found |= matters & (together(piece, healthy & watches) <= wrong)
    found &= healthy & ~sections.of_nodes(sections.dead)
    # A section's own figures stand at its first node, which need not be healthy.
    result: Array = found | ~healthy & sections.of_nodes(
        sections.reduce(np.logical_or, found, False)
    )
    return result
