"""The census's mean voltage, as far as an estimate may go toward it.

The mean can lie outside the fence, and an estimate must not. Liars can move the fence from one
census to the next, and nodes learn of that in different rounds. So the gap between mean and
fence is followed slowly, inside the span of all recent fences, each of which still vouches
for its values.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.ranks import clip
from gridsieve.control.tally import OLDEST_TALLY, Tally

_SLEW: Final = 0.0002  # per round


@final
class Anchor:
    def __init__(self) -> None:
        self.low = inf
        self.high = -inf
        self.bias = 0.0  # from the mean to the nearest backed value
        self._wanted = 0.0
        self._tally: Tally | None = None
        self._fences: list[tuple[int, float, float]] = []  # each with its epoch
        self._expiry: i64 = 0

    def follow(self, tally: Tally, round: i64) -> None:
        if tally is not self._tally or round > self._expiry:
            self._fences = [old for old in self._fences if old[0] + OLDEST_TALLY >= round]
            if tally is not self._tally:
                self._add(tally)
            self.low = min([low for _, low, _ in self._fences], default=inf)
            self.high = max([high for _, _, high in self._fences], default=-inf)
            self._expiry = (self._fences[0][0] if self._fences else tally.epoch) + OLDEST_TALLY
        self.bias += clip(self._wanted - self.bias, -_SLEW, _SLEW)

    def _add(self, tally: Tally) -> None:
        self._tally = tally
        self._wanted = clip(tally.voltage, tally.low_voltage, tally.high_voltage) - tally.voltage
        if not self._fences:
            self.bias = self._wanted
        if tally.credible:
            self._fences.append((tally.epoch, tally.low_voltage, tally.high_voltage))
