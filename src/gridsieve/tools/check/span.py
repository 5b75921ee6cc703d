"""How many hops a graph spans, and links that shorten that."""

import numpy as np
from numpy.typing import NDArray

from gridsieve.scenario.graph import Edge, Graph, with_edges
from gridsieve.scenario.limits import LINKS_PER_NODE
from gridsieve.tools.check.mending import Addition
from gridsieve.tools.check.robustness import adjacency

Hops = NDArray[np.int16]

NO_PATH = 1000
TRY_ALL_UP_TO = 64  # nodes; trying every link costs their number to the fourth power


def hops(graph: Graph) -> Hops:
    distances: Hops = np.where(adjacency(graph), 1, NO_PATH).astype(np.int16)
    np.fill_diagonal(distances, 0)
    for via in range(len(graph)):  # Floyd and Warshall
        np.minimum(distances, distances[:, via, None] + distances[via], out=distances)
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


def _has_room(distances: Hops) -> NDArray[np.bool_]:
    room: NDArray[np.bool_] = np.count_nonzero(distances == 1, axis=1) < LINKS_PER_NODE
    return room


def _around_a_hub(distances: Hops, most: int) -> list[Edge]:
    """Bring nodes within half of `most` of the most central one. Best on long graphs."""
    hub = int(np.count_nonzero(distances <= most // 2, axis=1).argmax())
    links: list[Edge] = []
    while distances.max() > most:
        near = np.flatnonzero(_has_room(distances) & (distances[hub] < most // 2))
        a = int(near[distances[hub, near].argmin()]) if len(near) else hub
        radius = most // 2 - int(distances[hub, a]) - 1
        astray = (distances[hub] > most // 2) & (distances.max(axis=1) > most)
        b = int(np.count_nonzero((distances <= radius) & astray, axis=1).argmax())
        links.append((min(a, b), max(a, b)))
        distances = _after(distances, np.array([a]), np.array([b]))[0]
    return links


def _greedily(distances: Hops, most: int, longest: int) -> list[Edge] | None:
    """Add the link that takes the most off the distances above `most`, up to `longest` times."""
    links: list[Edge] = []
    while distances.max() > most:
        room = _has_room(distances)
        options = np.argwhere(np.triu(distances > 1) & room & room[:, None])
        if len(links) == longest or not len(options):
            return None
        after = _after(distances, options[:, 0], options[:, 1])
        best = int(np.maximum(after, most).sum(axis=(1, 2), dtype=np.int32).argmin())
        distances = after[best]
        links.append((int(options[best, 0]), int(options[best, 1])))
    return links


def for_span(graph: Graph, most: int) -> Addition:
    """Links after which no node is more than `most` hops from another."""
    distances = hops(graph)
    floor = _floor(distances, most)
    links = _around_a_hub(distances, most)
    for link in links.copy():
        if hops(with_edges(graph, [one for one in links if one != link])).max() <= most:
            links.remove(link)
    if len(graph) <= TRY_ALL_UP_TO and len(links) > floor:
        links = _greedily(distances, most, len(links) - 1) or links
        floor = max(floor, min(len(links), 2))  # every single link has been tried
    return Addition(sorted(links), floor)
