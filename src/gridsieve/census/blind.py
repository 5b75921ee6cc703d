"""The target of a node with a broken sensor.

Its reading is not in the census, so the others take it for a converter that stays put, and each
of its moves is a load step to them. It keeps its place among their setpoints, unless a sensor
that still seems sane shows an overload.
"""

from math import isnan, nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.balance import Balance
from gridsieve.census.leash import OVERLOADED
from gridsieve.census.message import Message
from gridsieve.census.ranks import clip
from gridsieve.census.sample import CURRENT_LIMIT
from gridsieve.census.tally import Tally

_SMOOTHING: Final = 0.05
_SUDDEN: Final = 60  # rounds after its last census; a later overload in a calm grid is a drift
_SANE: Final = 0.3  # from the others' share, in a calm grid
_GROWN: Final = 0.03  # a true overload shrinks while the node backs off
_MOST_BACKED_OFF: Final = 0.3  # of share, on the word of a sensor that may be the broken one


@final
class Gauge:
    """The node's share by one of its two sensors."""

    def __init__(self) -> None:
        self.share = 0.0
        self.sane = True
        self.backed_off = 0.0  # on its word
        self._excess = 0.0  # at the last census

    def read(self, share: float) -> None:
        self.share += _SMOOTHING * (share - self.share)

    def back_off(self, calm: bool) -> None:
        """By half of the overload that it shows, unless that turns out to be its own drift."""
        excess = self.share - clip(self.share, -OVERLOADED, OVERLOADED)
        if calm and abs(excess) > self._excess + _GROWN:
            self.sane = False
        self._excess = abs(excess)
        if not self.sane or abs(self.share) > CURRENT_LIMIT:
            self.backed_off = 0.0
        else:
            self.backed_off += 0.5 * excess


@final
class Blind:
    def __init__(self, balance: Balance) -> None:
        self._balance = balance
        self._droop = balance.site.grid.droop
        self._gauges = Gauge(), Gauge()
        self._marked_at: i64 = 0
        self._place = nan
        self._offset = 0.0  # of its target from the island's mean setpoint

    def watch(self, message: Message) -> None:
        self._gauges[0].read(message.share)
        self._gauges[1].read((message.reference - message.voltage) / self._droop)

    def mark(self, round: i64, tally: Tally, target: float) -> None:
        """Remember its place among the others, while its sensors work."""
        self._marked_at, self._place = round, target
        self._offset = target - self._level(tally)
        for gauge in self._gauges:
            gauge.sane, gauge.backed_off = True, 0.0

    def target(self, round: i64, tally: Tally, last: float) -> float:
        upset = self._balance.upset
        upset.weigh(tally)
        calm = not upset.bold() and round - self._marked_at > _SUDDEN
        backed_off = 0.0
        for gauge in self._gauges:
            if gauge.backed_off or not calm:
                gauge.back_off(calm)
            elif abs(gauge.share - tally.share) > _SANE:
                gauge.sane = False
            backed_off += gauge.backed_off
        if tally.majority:  # else nobody restores the voltage, and the level is unknown
            self._place = self._level(tally) + self._offset
        elif isnan(self._place):
            self._place = last
        place = self._place - self._droop * clip(backed_off, -_MOST_BACKED_OFF, _MOST_BACKED_OFF)
        return last + self._balance.counted(tally) * (place - last)

    def _level(self, tally: Tally) -> float:
        return 1.0 + self._droop * tally.share
