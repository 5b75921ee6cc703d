"""What is known of an island before any row of its long tables is read."""

from collections.abc import Iterator

import numpy as np

from gridsieve.judge.case import Case, Hit
from gridsieve.judge.faults import Faults
from gridsieve.judge.graph import Graph
from gridsieve.judge.grid import Grid
from gridsieve.judge.terms import HOPS, LINGERING, NEVER, START_UP, Array
from gridsieve.judge.timeline import Timeline

_CONTROLLERS = 64


class Setting:
    def __init__(self, case: Case) -> None:
        self.case = case
        self.graph = Graph(case.island)
        self.grid = Grid(case.island)
        self.faults = Faults(case, self.graph)
        self.timeline = timeline = Timeline(case, self.graph, self.faults)
        self.start_up = START_UP * case.live
        attacks = (hit.start for hit in case.hits if hit.event.kind.compromises)
        self.first_attack = min(attacks, default=NEVER)

        # For each stretch, the assumptions that are left in it, each with the reason in words.
        shape = dict(self._shape())
        crowding = [dict(self._crowding(at, row)) for at, row in enumerate(timeline.healthy)]
        self.left = [shape | found for found in crowding]
        self.inside = np.array([not found for found in crowding])  # those of promises 1, 2 and 6
        # The same, if a node whose sensor was lately mended still counts as compromised.
        self.inside_for_alarms = self.inside.copy()
        for at in np.flatnonzero((timeline.sound != timeline.healthy).any(axis=1)).tolist():
            self.inside_for_alarms[at] &= not any(self._crowding(at, timeline.sound[at]))

    def hits(self, *kinds: str) -> list[tuple[int, Hit]]:
        """The hits of these kinds of event, each with its node's index."""
        index = self.graph.index
        return [
            (index[hit.node], hit)
            for hit in self.case.hits
            if hit.event.do in kinds and hit.node in index
        ]

    def culprit(self, bus: str, round: int) -> str:
        """The nearest node that was lately hijacked or, failing that, had a broken sensor."""
        lately = self.timeline.during(round - LINGERING, round)
        for good in (self.timeline.honest, self.timeline.healthy):
            if (bad := np.asarray(~good[lately].all(axis=0))).any():
                return self.graph.names[self.graph.nearest(self.graph.index.get(bus, 0), bad)]
        return ""

    def _shape(self) -> Iterator[tuple[str, str]]:
        graph = self.graph
        if graph.size > _CONTROLLERS:
            yield "size", f"it has {graph.size} controllers, more than {_CONTROLLERS}"
        if not graph.within(np.ones(graph.edges, bool), HOPS).all():
            yield "span", f"its links span more than {HOPS} hops"

    def _crowding(self, stretch: int, healthy: Array) -> Iterator[tuple[str, str]]:
        if healthy.all():
            return
        graph, timeline, f = self.graph, self.timeline, self.case.settings.control.f
        bad = np.bincount(graph.observer, ~healthy[graph.subject], graph.size) * healthy
        if bad.max() > f:
            name = graph.names[bad.argmax()]
            yield "neighbors", f"{name} has {bad.max():.0f} compromised neighbors; f is {f}"
        for usable in (timeline.connects[stretch], timeline.in_reach[stretch]):
            piece = graph.pieces(usable)
            good, size = np.bincount(piece, healthy), np.bincount(piece)
            if (lost := (good > 0) & (2 * good <= size)).any() or not healthy.any():
                at = lost.argmax()
                count = f"{size[at] - good[at]:.0f} of the {size[at]} nodes"
                yield "minority", f"{count} in reach of {graph.names[at]} are compromised"
                return
