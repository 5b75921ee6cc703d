"""The target of a node with a broken sensor.

Its reading is not in the census, so the others take it for a converter that stays put, and each
of its moves is a load step to them. It keeps its place among their setpoints, unless a sensor
that still seems sane shows an overload.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.balance import Balance
from gridsieve.control.leash import OVERLOADED
from gridsieve.control.message import Message
from gridsieve.control.ranks import clip
from gridsieve.control.sample import CURRENT_LIMIT
from gridsieve.control.tally import Tally

_SMOOTHING: Final = 0.05
_SUDDEN: Final = 60  # rounds after its last census; a later overload in a calm grid is a drift
_STEP: Final = 0.04  # of share, the most that it moves for one census ...
_UPSETS: Final = 2.0  # ... plus so many times the disturbance
_SANE: Final = 0.3  # from the others' share, in a calm grid
_GROWN: Final = 0.03  # a true overload shrinks while the node backs off
_MOST_BACKED_OFF: Final = 0.3  # of share, on the word of a sensor that may be the broken one


@final
class Gauge:
    """The node's share by one of its two sensors."""

    def __init__(self) -> None:
        self.share = 0.0
        self.sane = True
        self._excess = 0.0  # at the last census

    def read(self, share: float) -> None:
        self.share += _SMOOTHING * (share - self.share)

    def excess(self, calm: bool) -> float:
        """The overload that it shows, if it can be believed."""
        excess = self.share - clip(self.share, -OVERLOADED, OVERLOADED)
        if calm and abs(excess) > self._excess + _GROWN:
            self.sane = False
        self._excess = abs(excess)
        return excess if self.sane and abs(self.share) <= CURRENT_LIMIT else 0.0


@final
class Blind:
    def __init__(self, balance: Balance) -> None:
        self._balance = balance
        self._droop = balance.site.grid.droop
        self._gauges = Gauge(), Gauge()
        self._marked_at: i64 = 0
        self._offset = 0.0  # of its target from the island's mean setpoint
        self._backed_off = 0.0

    def watch(self, message: Message) -> None:
        self._gauges[0].read(message.share)
        self._gauges[1].read((message.reference - message.voltage) / self._droop)

    def mark(self, round: i64, tally: Tally, target: float) -> None:
        """Remember its place among the others, while its sensors work."""
        self._marked_at, self._offset, self._backed_off = round, target - self._level(tally), 0.0
        self._gauges[0].sane = self._gauges[1].sane = True

    def target(self, round: i64, tally: Tally, last: float) -> float:
        upset = self._balance.upset
        upset.weigh(tally)
        calm = not upset.bold() and round - self._marked_at > _SUDDEN
        for gauge in self._gauges:
            if self._backed_off or not calm:
                self._backed_off += 0.5 * gauge.excess(calm)
            elif abs(gauge.share - tally.share) > _SANE:
                gauge.sane = False
        self._backed_off = clip(self._backed_off, -_MOST_BACKED_OFF, _MOST_BACKED_OFF)
        place = self._level(tally) + self._offset - self._droop * self._backed_off
        most = self._droop * (_STEP + _UPSETS * upset.size)
        return last + clip(self._balance.counted(tally) * (place - last), -most, most)

    def _level(self, tally: Tally) -> float:
        return 1.0 + self._droop * tally.share
