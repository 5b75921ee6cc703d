"""What is known of an island before any row of its long tables is read."""

from gridsieve.judge.assumptions import Assumptions
from gridsieve.judge.case import Case, Hit
from gridsieve.judge.faults import Faults
from gridsieve.judge.graph import Graph
from gridsieve.judge.terms import START_UP
from gridsieve.judge.timeline import Timeline


class Setting:
    def __init__(self, case: Case) -> None:
        self.case = case
        self.graph = Graph(case.island)
        self.faults = Faults(case, self.graph)
        self.timeline = Timeline(case, self.graph, self.faults)
        self.assumptions = Assumptions(case, self.graph, self.faults, self.timeline)
        self.start_up = START_UP * case.live

    def hits(self, *kinds: str) -> list[tuple[int, Hit]]:
        """The hits of these kinds of event, each with its node's index."""
        index = self.graph.index
        return [
            (index[hit.node], hit)
            for hit in self.case.hits
            if hit.event.do in kinds and hit.node in index
        ]
