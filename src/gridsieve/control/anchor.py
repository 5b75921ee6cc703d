"""A figure of the census, as an estimate may follow it.

Nodes learn of a census in different rounds, and liars can move its fence from one to the next.
If estimates jumped with each, they would part for those rounds. So they follow a moving average
over the censuses' own dates, which is the same at every node that has them in time. Only a
large change is taken at once. Each recent fence still vouches for its values meanwhile.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.ranks import clip
from gridsieve.control.tally import OLDEST_TALLY, UNVOUCHED

_DELAY: Final = 30  # rounds from an epoch, by which its census is usually counted everywhere
_SPAN: Final = 40  # rounds averaged
_FADING: Final = 40  # the last rounds of a fence, in which it closes in ...
_FADE: Final = 0.1  # ... by this part of a step in each


@final
class Figure:
    def __init__(self, epoch: i64, mean: float, low: float, high: float, ripe: i64) -> None:
        self.epoch = epoch
        self.value = clip(mean, low, high)
        self.displaced = abs(mean - self.value)  # by the fence, which liars can move
        self.low = low
        self.high = high
        self.ripe = ripe  # the round from which its fence vouches


@final
class Anchor:
    def __init__(self, step: float) -> None:
        self.value = 0.0
        self.low = inf
        self.high = -inf
        self._step = step  # of a change from one census to the next, only this much is averaged
        self._latest = Figure(0, 0.0, 0.0, 0.0, UNVOUCHED)
        self._early = False  # the last figure still awaited readings
        self._figures: list[Figure] = []  # those vouched for, oldest first

    def adopt(self, figure: Figure, complete: bool) -> None:
        if figure.ripe != UNVOUCHED:
            # Early counts differ from node to node, so each stands only until the next count.
            if self._figures and (self._early or self._figures[-1].epoch == figure.epoch):
                self._figures.pop()
            self._early = not complete
            self._figures.append(figure)
        self._latest = figure

    def retract(self, round: i64) -> None:
        """Drop the figures that do not vouch yet, since their census has turned wild."""
        self._figures = [figure for figure in self._figures if figure.ripe <= round]
        self._early = False

    def advance(self, round: i64) -> None:
        figures = self._figures
        while figures and figures[0].epoch + OLDEST_TALLY < round:
            del figures[0]
        self.low, self.high = inf, -inf
        latest = figures[-1] if figures else self._latest
        mean = lowest = highest = latest.value
        before: Figure | None = None
        for figure in figures:
            age = round - figure.epoch
            if before is not None:
                most = self._step + max(before.displaced, figure.displaced)
                pending = 1.0 - clip(float(age - _DELAY) / float(_SPAN), 0.0, 1.0)
                mean -= pending * clip(figure.value - before.value, -most, most)
            before = figure
            if figure.ripe <= round:
                self.low, self.high = min(self.low, figure.low), max(self.high, figure.high)
                # The value leaves a fence before that expires, so that no bound has to push it.
                fading = _FADE * self._step * float(max(age + _FADING - OLDEST_TALLY, 0))
                lowest = min(lowest, figure.low + fading)
                highest = max(highest, figure.high - fading)
        self.value = clip(mean, lowest, highest)
