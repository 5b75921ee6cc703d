"""A figure of the census, as an estimate may follow it.

Nodes learn of a census in different rounds, and liars can move its fence from one to the next.
If estimates jumped with each, they would part for those rounds. So they follow with a lag,
which melts away inside the span of all recent fences. Each of those still vouches for its
values.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.ranks import clip
from gridsieve.control.tally import OLDEST_TALLY

_SLEW: Final = 0.0002  # per round
_NEVER: Final = 1 << 60


@final
class Anchor:
    def __init__(self) -> None:
        self.low = inf
        self.high = -inf
        self.lag = 0.0  # from the figure to what estimates take for it
        self.final_lag = 0.0  # from the figure to the nearest value inside its fence
        self._fences: list[tuple[int, float, float]] = []  # each with its last round
        self._expiry: i64 = _NEVER

    def vouch(self, epoch: i64, low: float, high: float) -> None:
        self._fences.append((epoch + OLDEST_TALLY, low, high))
        self._expiry = min(self._expiry, epoch + OLDEST_TALLY)
        self.low, self.high = min(self.low, low), max(self.high, high)

    def advance(self, round: i64) -> None:
        if round > self._expiry:
            self._fences = [fence for fence in self._fences if fence[0] >= round]
            self.low = min([low for _, low, _ in self._fences], default=inf)
            self.high = max([high for _, _, high in self._fences], default=-inf)
            self._expiry = min([last for last, _, _ in self._fences], default=_NEVER)
        self.lag += clip(self.final_lag - self.lag, -_SLEW, _SLEW)
