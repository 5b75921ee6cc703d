"""The axis of rounds that an island's timeline and charts share."""

from collections.abc import Iterator

import numpy as np
from markupsafe import Markup

from gridsieve.judge.terms import Array
from gridsieve.tools.report import svg
from gridsieve.tools.report.thinning import Columns

WIDTH = 920
LEFT = 72
PLOT = 828


class Axis:
    def __init__(self, columns: Columns) -> None:
        self._rounds = columns.rounds
        ticks = svg.ticks(0, max(columns.rounds, 8), 8)
        self._ticks = [round(tick) for tick in ticks if tick <= columns.rounds]
        self.edges = LEFT + np.linspace(0, PLOT, columns.count + 1)
        self.middles = (self.edges[:-1] + self.edges[1:]) / 2

    def at(self, round: float) -> float:
        return LEFT + PLOT * min(round / self._rounds, 1.0)

    def rules(self, top: float, bottom: float) -> Markup:
        lines = "".join(f"M{self.at(round):.1f} {top}V{bottom}" for round in self._ticks)
        return svg.tag("path", d=lines, style_="rule")

    def labels(self, top: float) -> Iterator[Markup]:
        yield svg.text("round", LEFT - 14, top + 15, "end")
        for round in self._ticks:
            cramped = self.at(round) > LEFT + PLOT - 8 and round > 99_999
            yield svg.text(f"{round:,}", self.at(round), top + 15, "end" if cramped else "mid")

    def bars(self, mask: Array, top: float, height: float, style: str) -> Iterator[Markup]:
        """A bar over each stretch of marked columns."""
        spans = [(self.edges[start], self.edges[stop]) for start, stop in svg.runs(mask)]
        if spans:
            outline = "".join(f"M{a:.1f} {top}H{b:.1f}v{height}H{a:.1f}z" for a, b in spans)
            yield svg.tag("path", d=outline, style_=style)
