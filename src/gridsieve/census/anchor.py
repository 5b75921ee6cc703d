"""The surveys' figure, as an estimate may follow it.

Nodes learn of a census in different rounds, and liars can move its fence from one to the next.
If estimates jumped with each, they would part for those rounds. So they follow a moving average
over the surveys' own dates, which is the same at every node that has the readings in time. Only a
large change is taken at once. Each recent fence still vouches for its values meanwhile.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.ranks import clip

UNVOUCHED: Final = 1 << 60  # the round from which a fence counts, if it never does

DELAY: Final = 30  # rounds from an epoch, by which its readings have usually come everywhere
_SPAN: Final = 40  # rounds averaged
_FADING: Final = 40  # the last rounds of a fence, in which it closes in ...
_FADE: Final = 0.1  # ... by this part of a step in each


@final
class Figure:
    """The fence vouches from round ``ripe``, and the ``sure`` one at once, both up to ``until``."""

    def __init__(
        self,
        epoch: i64,
        until: i64,
        mean: float,
        fence: tuple[float, float],
        ripe: i64,
        sure: tuple[float, float],
    ) -> None:
        self.epoch = epoch
        self.until = until
        self.low, self.high = fence
        self.value = clip(mean, self.low, self.high)
        self.displaced = abs(mean - self.value)  # by the fence, which liars can move
        self.ripe = ripe
        self.sure_low, self.sure_high = sure


@final
class Anchor:
    def __init__(self, step: float) -> None:
        self.value = 0.0
        self.slope = 0.0  # of the blending, per round
        self.low = inf
        self.high = -inf
        self.known = False
        self._step = step  # of a change from one survey to the next, only this much is averaged
        self._figures: list[Figure] = []  # oldest first

    def adopt(self, figure: Figure) -> None:
        """It takes the place of one of the same epoch."""
        self._figures = [
            *[other for other in self._figures if other.epoch < figure.epoch <= other.until],
            figure,
            *[other for other in self._figures if other.epoch > figure.epoch],
        ]

    def advance(self, round: i64) -> None:
        figures = self._figures
        while figures and figures[0].until < round:
            del figures[0]
        self.low, self.high = inf, -inf
        self.known = bool(figures)
        if not figures:
            return
        pending, slope, lowest, highest = 0.0, 0.0, inf, -inf
        latest: Figure | None = None  # that is believed, now or later
        for figure in figures:
            if figure.until >= round:
                low, high = figure.sure_low, figure.sure_high
                if figure.ripe <= round:
                    low, high = min(low, figure.low), max(high, figure.high)
                self.low, self.high = min(self.low, low), max(self.high, high)
                # The value leaves a fence before that expires, so that no bound has to push it.
                fading = _FADE * self._step * float(max(round + _FADING - figure.until, 0))
                lowest, highest = min(lowest, low + fading), max(highest, high - fading)
            if figure.ripe != UNVOUCHED:
                if latest is not None:
                    most = self._step + max(latest.displaced, figure.displaced)
                    blended = clip(float(round - figure.epoch - DELAY) / float(_SPAN), 0.0, 1.0)
                    step = clip(figure.value - latest.value, -most, most)
                    pending += (1.0 - blended) * step
                    if 0 < round - figure.epoch - DELAY <= _SPAN:
                        slope += step / float(_SPAN)
                latest = figure
        value = (latest or figures[-1]).value
        lowest, highest = min(lowest, value), max(highest, value)
        self.value = clip(value - pending, lowest, highest)
        self.slope = slope if self.value == value - pending else 0.0
