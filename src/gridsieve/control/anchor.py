"""The census's mean voltage, as far as an estimate may go toward it.

The mean can lie outside the fence, and an estimate must not. Liars can move the fence from one
census to the next, and nodes learn of that in different rounds. So the gap between mean and
fence is followed slowly, inside the span of all recent fences, each of which still vouches
for its values.

A census of a minority vouches for less. The rest of the island may be cut off, or it may be
hidden by liars who relay nothing and so outnumber the honest nodes in sight. No node can tell
which. Such a fence counts only as far as the buses went in the last census of a majority.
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
        self._below = inf  # how far the buses reached from this one, in the last majority
        self._above = inf

    def follow(self, tally: Tally, index: i64, round: i64) -> None:
        if tally is not self._tally or round > self._expiry:
            self._fences = [old for old in self._fences if old[0] + OLDEST_TALLY >= round]
            first = not self._fences
            if tally is not self._tally:
                self._tally = tally
                self._add(tally, index)
            if first:
                self.bias = self._wanted
            self.low = min([low for _, low, _ in self._fences], default=inf)
            self.high = max([high for _, _, high in self._fences], default=-inf)
            self._expiry = (self._fences[0][0] if self._fences else tally.epoch) + OLDEST_TALLY
        self.bias += clip(self._wanted - self.bias, -_SLEW, _SLEW)

    def _add(self, tally: Tally, index: i64) -> None:
        low, high = tally.low_voltage, tally.high_voltage
        mine = tally.readings[index]
        if mine is not None and tally.majority:
            self._below = max(0.0, mine.voltage - min(tally.buses.values()))
            self._above = max(0.0, max(tally.buses.values()) - mine.voltage)
        elif mine is not None:
            low = clip(low, mine.voltage - self._below, mine.voltage + self._above)
            high = clip(high, mine.voltage - self._below, mine.voltage + self._above)
        self._wanted = clip(tally.voltage, low, high) - tally.voltage
        if tally.count > 1:
            self._fences.append((tally.epoch, low, high))
