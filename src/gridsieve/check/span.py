"""How many hops a graph spans, and links that shorten that."""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse.csgraph import shortest_path

from gridsieve.check.mending import Addition
from gridsieve.check.robustness import adjacency
from gridsieve.scenario.graph import Edge, Graph
from gridsieve.scenario.limits import LINKS_PER_NODE

Hops = NDArray[np.int16]

NO_PATH = 1000
WORK = 2**23  # distances updated to choose one link; that covers all links of 64 nodes


def hops(graph: Graph) -> Hops:
    distances: Hops = np.minimum(shortest_path(adjacency(graph)), NO_PATH).astype(np.int16)
    return distances


def _after(distances: Hops, a: NDArray[np.intp], b: NDArray[np.intp]) -> Hops:
    """The distances after adding each link (a[i], b[i]) alone, stacked."""
    through = distances[a][:, :, None] + (distances[b][:, None, :] + 1)
    after: Hops = np.minimum(distances, np.minimum(through, through.transpose(0, 2, 1)))
    return after


def _floor(distances: Hops, most: int) -> int:
    """A node that is too far from another needs a new link to start within most - 1 hops."""
    taken = np.zeros(len(distances), dtype=bool)
    ends = 0
    for near in sorted(distances[distances.max(axis=1) > most] < most, key=np.count_nonzero):
        if not (near & taken).any():
            taken |= near
            ends += 1
    return (ends + 1) // 2


def for_span(graph: Graph, most: int) -> Addition:
    """Add, one at a time, the link that takes the most off the distances above `most`."""
    distances = hops(graph)
    floor = _floor(distances, most)
    random = np.random.default_rng(0)
    links: list[Edge] = []
    while distances.max() > most:
        free = np.count_nonzero(distances == 1, axis=1) < LINKS_PER_NODE
        options = np.argwhere(np.triu(distances > 1) & free & free[:, None])
        if not len(options):
            options = np.argwhere(distances > most)
        sampled = len(options) * distances.size > WORK
        if sampled:
            options = random.choice(options, WORK // distances.size, replace=False)
        after = _after(distances, options[:, 0], options[:, 1])
        best = int(np.maximum(after, most).sum(axis=(1, 2), dtype=np.int32).argmin())
        distances = after[best]
        if not links and not sampled and distances.max() > most:
            floor = max(floor, 2)
        links.append((int(options[best, 0]), int(options[best, 1])))
    return Addition(sorted(links), floor)
