"""The parts into which open lines divide an island.

While an island is in one part, each answer has a single column, which stands for all of them.
"""

from collections.abc import Iterator

import numpy as np

from gridsieve.judge.graph import together
from gridsieve.judge.terms import Array
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Island


class Sections:
    """By round and ``Island.points``. The nodes come first, so values by node will do too."""

    def __init__(self, labels: Array, stated: Conditions, island: Island) -> None:
        """A section's label is the index of its first bus. So it is a converter's, if any."""
        self.labels = labels
        self.split = np.asarray(labels.any(axis=1))
        self._size = stated.max_share.shape[1]
        tracks = np.pad([bool(bus.mppt) for bus in island.converters], (0, len(island.meters)))
        load_kw = self.reduce(np.add, stated.load_kw, 0.0)
        gives, takes = stated.max_share > 0, (stated.min_share < 0) & ~tracks
        fed = self.reduce(np.logical_or, gives & ~tracks, False) | (load_kw < 0)
        if tracks.any():  # PV with MPPT gives only what its section can take
            has_use = self.reduce(np.logical_or, takes, False) | (load_kw > 0)
            fed |= self.reduce(np.logical_or, gives, False) & has_use
        # A blackout of the whole island is no dead section, but an unsafe grid.
        self.dead: Array = ~fed & fed.any(axis=1, keepdims=True)

    def each(self) -> Iterator[Array]:
        """For each label, where it is found."""
        return (self.labels == label for label in np.unique(self.labels))

    def reduce(self, combine: np.ufunc, values: Array, empty: float) -> Array:
        """For each point, the values of its section combined."""
        found = np.empty(self.labels.shape, values.dtype)
        for inside in self.each():
            own = combine.reduce(values, 1, where=inside[:, : values.shape[1]], initial=empty)
            np.copyto(found, own[:, None], where=inside)
        return found

    def mean(self, values: Array, weights: Array) -> Array:
        """The same for a weighted mean, which is NaN without a weight."""
        weights = np.broadcast_to(weights, values.shape).astype(float)
        total = self.reduce(np.add, np.where(weights > 0, values * weights, 0.0), 0.0)
        with np.errstate(invalid="ignore"):
            result: Array = total / self.reduce(np.add, weights, 0.0)
        return result

    def of_nodes(self, values: Array) -> Array:
        return values[:, : self._size]

    def beside(self, row: int, node: int) -> Array:
        """The nodes of this node's section."""
        labels = np.broadcast_to(self.of_nodes(self.labels)[row], self._size)
        return np.asarray(labels == labels[node])

    def once(self, values: Array) -> Array:
        """By node: each powered section's value at its first node, and NaN at the others."""
        first = (self.labels == np.arange(self.labels.shape[1])) & ~self.dead
        return self.of_nodes(np.where(first, values, np.nan))

    def together(self, pieces: Array, members: Array | None = None) -> Array:
        """By node: how many nodes of its piece, or of these members, are in its own section."""
        found = np.zeros(pieces.shape, np.int16)
        for inside in map(self.of_nodes, self.each()):
            counted = np.broadcast_to(inside if members is None else inside & members, found.shape)
            np.copyto(found, together(pieces, counted), where=inside)
        return found

    @property
    def node_count(self) -> Array:
        """By node: how many its section has."""
        return self.of_nodes(self.reduce(np.add, np.ones((len(self.labels), self._size), int), 0))
