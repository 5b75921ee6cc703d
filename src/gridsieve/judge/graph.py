"""An island's links as directed edges. On each, an observer listens to a subject."""

import numpy as np

from gridsieve.judge.terms import Array
from gridsieve.scenario.model import Island


class Graph:
    def __init__(self, island: Island) -> None:
        self.names = island.nodes
        self.index = {name: node for node, name in enumerate(self.names)}
        self.size = len(self.names)
        pairs = [(node, other) for node, row in enumerate(island.neighbors()) for other in row]
        self.edges = len(pairs)
        self.observer, self.subject = np.array(pairs, np.int64).reshape(-1, 2).T
        self.edge = np.full((self.size, self.size), -1)  # by observer and subject
        self.edge[self.observer, self.subject] = np.arange(self.edges)
        self.back = self.edge[self.subject, self.observer]  # the same link, the other way
        self.degree = np.bincount(self.observer, minlength=self.size)

    def listening(self, node: int) -> list[int]:
        """The edges on which this node is the observer."""
        return [int(edge) for edge in np.flatnonzero(self.observer == node)]

    def watching(self, node: int) -> list[int]:
        """The edges on which this node is the subject."""
        return [int(edge) for edge in np.flatnonzero(self.subject == node)]

    def ends(self, edge: int) -> tuple[str, str]:
        """The full names of an edge's observer and subject."""
        return self.names[self.observer[edge]], self.names[self.subject[edge]]

    def by_observer(self, combine: np.ufunc, values: Array, alone: float) -> Array:
        """Reduce rounds by edges to rounds by nodes. A node without links gets ``alone``."""
        result = np.full((len(values), self.size), alone, values.dtype)
        linked = self.degree > 0
        if self.edges:
            starts = (np.cumsum(self.degree) - self.degree)[linked]
            result[:, linked] = combine.reduceat(values, starts, axis=1)
        return result

    def within(self, usable: Array, hops: int) -> Array:
        """Which pairs are this near over the usable edges. ``hops`` rounds up to a power of 2."""
        near = np.eye(self.size, dtype=np.float32)
        near[self.observer[usable], self.subject[usable]] = 1
        for _ in range((hops - 1).bit_length()):
            near = np.sign(near @ near)
        return near > 0

    def eccentricity(self, usable: Array) -> Array:
        """By node: the hops to the furthest one that the usable edges join it to."""
        step = self.within(usable, 1).astype(np.float32)
        reached, hops = np.eye(self.size, dtype=np.float32), np.zeros(self.size, int)
        while (grows := ((further := np.sign(reached @ step)) > reached).any(axis=1)).any():
            reached, hops = further, hops + grows
        return hops

    def pieces(self, usable: Array) -> Array:
        """By stretch and node: the lowest node that it is joined to over the usable edges."""
        keys: dict[bytes, int] = {}  # many stretches are alike
        kind = np.array([keys.setdefault(row.tobytes(), len(keys)) for row in usable], np.intp)
        distinct = np.frombuffer(b"".join(keys), bool).reshape(len(keys), self.edges)
        result: Array = components(np.array([self.observer, self.subject]), distinct, self.size)[
            kind
        ]
        return result

    def nearest(self, node: int, among: Array) -> int:
        """Of the nodes in a mask, the one that is the fewest hops from this node."""
        reached = np.arange(self.size) == node
        for _ in range(self.size):
            if (reached & among).any():
                return int((reached & among).argmax())
            reached[self.subject[reached[self.observer]]] = True
        return int(among.argmax())


def components(ends: Array, usable: Array, size: int) -> Array:
    """By row of ``usable`` and vertex: the lowest one that the usable edges join it to."""
    row, edge = usable.nonzero()
    here, there = (row * size + end[edge] for end in ends)
    labels = np.arange(len(usable) * size)
    while len(apart := np.flatnonzero(labels[there] != labels[here])):
        lower = np.minimum(labels[here[apart]], labels[there[apart]])
        for end in (here, there):
            np.minimum.at(labels, end[apart], lower)
        labels = labels[labels]
    return (labels % size).astype(np.int16).reshape(-1, size)


def alike(pieces: Array) -> Array:
    """By row, node and node: whether the two are in one piece."""
    return np.asarray(pieces[:, :, None] == pieces[:, None])


def together(pieces: Array, members: Array | None = None) -> Array:
    """By row and node: how many nodes its piece has, or how many of these members."""
    cells = pieces + np.arange(0, pieces.size, pieces.shape[1])[:, None]
    weights = None if members is None else members.ravel()
    return np.bincount(cells.ravel(), weights)[cells].astype(np.int16)
