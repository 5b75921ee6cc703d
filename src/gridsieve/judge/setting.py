"""What is known of an island without the rows of its long tables."""

import numpy as np

from gridsieve.judge import hosts
from gridsieve.judge.case import Case, CaseHit
from gridsieve.judge.faults import Faults
from gridsieve.judge.graph import Graph, together
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.terms import LINGERING, NEVER, START_UP, Array
from gridsieve.judge.timeline import Timeline
from gridsieve.scenario.robustness import is_robust


class Setting:
    def __init__(self, case: Case) -> None:
        self.graph = Graph(case.island)
        self.grid = StatedGrid(case.settings, case.island, case.run.format)
        self.learn(case)

    def learn(self, case: Case) -> None:
        """Take all that is known of the same island by now."""
        self.case = case
        self.faults = Faults(case, self.graph)
        self.timeline = timeline = Timeline(case, self.graph, self.faults)
        self.between_hosts = np.zeros(len(self.graph.observer), bool)  # at any time
        for homes in hosts.placements(case.run, case.island.name) if case.live else ():
            home = np.array([homes.get(name, -1) for name in self.graph.names])
            self.between_hosts |= home[self.graph.observer] != home[self.graph.subject]
        self.start_up = START_UP * case.live
        kinds = ((hit.start, hit.event.kind) for hit in case.hits)
        attacks = (start for start, kind in kinds if kind.compromises or kind.attacks)
        self.first_attack = min(attacks, default=NEVER)

        # For each assumption on the graph and who is compromised: the stretches that leave it.
        graph = self.graph
        self.robust = is_robust(case.island, case.settings.control.f)
        looks_inside = 2 * timeline.harmless.sum(axis=1) > graph.size
        looks_inside &= ~self._crowding(timeline.harmless)["neighbors"]
        self.left = self._crowding(timeline.healthy) | {
            "healthy_majority": (2 * timeline.healthy.sum(axis=1) <= graph.size)
            & ~looks_inside
            & (not self.robust),
        }
        self.inside = ~self.left["neighbors"] & ~self.left["minority"]
        # The same, if a node whose sensor was lately mended still counts as compromised.
        self.inside_for_alarms = self.inside
        if (timeline.sound != timeline.healthy).any():
            self.inside_for_alarms = self.inside & ~np.any(
                [*self._crowding(timeline.sound).values()], 0
            )

    def hits(self, *kinds: str) -> list[tuple[int, CaseHit]]:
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

    def reason(self, assumption: str, stretch: int) -> str:
        """In words, why a stretch leaves one of the assumptions in ``left``."""
        graph, healthy = self.graph, self.timeline.healthy
        if assumption == "neighbors":
            bad, f = (
                self._compromised_neighbors(healthy[[stretch]])[0],
                self.case.settings.control.f,
            )
            return f"{graph.names[bad.argmax()]} has {bad.max()} compromised neighbors; f is {f}"
        if assumption == "minority":
            name = graph.names[self._outnumbered(healthy, [stretch])[0].argmax()]
            return f"half or more of the nodes in reach of {name} are compromised"
        return (
            f"{np.count_nonzero(~healthy[stretch])} of its {graph.size} nodes are compromised,"
            f" and its links are not {self.case.settings.control.f + 1}-robust"
        )

    def _compromised_neighbors(self, healthy: Array) -> Array:
        """By stretch: how many each healthy node has."""
        bad = (~healthy[:, self.graph.subject]).astype(np.int16)
        result: Array = self.graph.by_observer(np.add, bad, 0) * healthy
        return result

    def _outnumbered(self, healthy: Array, stretches: list[int] | slice) -> Array:
        """By stretch: the healthy nodes that can reach as many compromised ones as healthy ones."""
        healthy = healthy[stretches]
        found = np.zeros_like(healthy)
        for paths in () if healthy.all() else self.timeline.paths:
            pieces = paths[stretches]
            found |= 2 * together(pieces, healthy) <= together(pieces)
        result: Array = (found & healthy) | ~healthy.any(axis=1, keepdims=True)
        return result

    def _crowding(self, healthy: Array) -> dict[str, Array]:
        crowded = self._compromised_neighbors(healthy) > self.case.settings.control.f
        found = {"neighbors": crowded, "minority": self._outnumbered(healthy, slice(None))}
        return {name: np.asarray(nodes.any(axis=1)) for name, nodes in found.items()}
