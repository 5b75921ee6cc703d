"""How far, and from when, a survey vouches for its fences if liars may be half of it.

The rest of the island may be cut off. Or it may be hidden by liars who relay nothing, and so
outnumber the honest nodes in sight. No node can be sure which. In the first case it must agree
with the others within 200 rounds; in the second, following them takes it out of range. So it
believes nothing wild, believes at once only a voltage that fits the last secure survey, and waits
as long as it may with the rest.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.anchor import UNVOUCHED
from gridsieve.control.reading import PINNED, Reading
from gridsieve.control.tally import Tally

_WAIT: Final = 150  # rounds from the first census that lacked those who are absent
# The furthest that a fence may lie from this node's own reading ...
_VOLTAGE_APART: Final = 0.085
_SHARE_APART: Final = 0.12
_MANY_APART: Final = 0.4  # if a majority of many agree on it
_DRIFT: Final = 0.03  # ... and at first, from where the last majority put the buses


def wild(tally: Tally, mine: Reading) -> bool:
    return max(mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage) > _VOLTAGE_APART


def near(tally: Tally, mine: Reading, accompanied: bool) -> bool:
    if tally.count == 2:  # two that hold by turns would each believe, doubt and hold again
        return tally.high_share - tally.low_share <= _SHARE_APART
    left_behind = accompanied and tally.majority and mine.flags & PINNED != 0
    apart = max(mine.share - tally.core_low, tally.core_high - mine.share)
    return left_behind or apart <= (_MANY_APART if tally.many and tally.majority else _SHARE_APART)


def plausible(tally: Tally, mine: Reading | None, accompanied: bool) -> bool:
    """Honest shares that stay far apart have a reason: one of them cannot move."""
    if mine is None or tally.count == 1 or wild(tally, mine):
        return False
    return near(tally, mine, accompanied) or (accompanied and not tally.all_free)


@final
class Credence:
    def __init__(self, index: i64) -> None:
        self.index = index
        self.below = self.above = _DRIFT  # how far the buses reach from this one

    def weigh(self, tally: Tally, changed_at: i64, accompanied: bool) -> tuple[i64, i64]:
        """The rounds from which its fences of the voltage and the share vouch."""
        mine, ripe = tally.readings[self.index], changed_at + _WAIT
        if tally.secure:
            if mine is not None:
                buses = list(tally.buses.voltages.values())
                self.below, self.above = mine.voltage - min(buses), max(buses) - mine.voltage
            return 0, ripe
        if mine is None or not plausible(tally, mine, accompanied):
            return UNVOUCHED, UNVOUCHED
        below, above = mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage
        fits = tally.many or (below <= self.below + _DRIFT and above <= self.above + _DRIFT)
        return 0 if fits and near(tally, mine, accompanied) else ripe, ripe
