"""How far, and from when, a census vouches for its fences if liars may be half of it.

The rest of the island may be cut off. Or it may be hidden by liars who relay nothing, and so
outnumber the honest nodes in sight. No node can be sure which. In the first case it must agree
with the others within 200 rounds; in the second, following them takes it out of range. So it
believes nothing wild, believes at once only what fits the last majority, and waits as long as
it may with the rest.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.neighbor import NEVER
from gridsieve.control.reading import PINNED
from gridsieve.control.tally import UNVOUCHED, Tally

_WAIT: Final = 150  # rounds from the first census that is not secure
# The furthest that a fence may lie from this node's own reading ...
_VOLTAGE_APART: Final = 0.085
_SHARE_APART: Final = 0.12
_DRIFT: Final = 0.03  # ... and at first, from where the last majority put the buses


@final
class Credence:
    def __init__(self, index: i64) -> None:
        self.index = index
        self.insecure_since: i64 = NEVER
        self.below = self.above = _DRIFT  # how far the buses reach from this one

    def cut_off(self, epoch: i64) -> None:
        """Start the wait, unless it has begun."""
        if self.insecure_since == NEVER:
            self.insecure_since = epoch

    def weigh(self, tally: Tally, round: i64, accompanied: bool) -> None:
        """Take from the tally what it cannot vouch for."""
        mine = tally.readings[self.index]
        if tally.secure:
            self.insecure_since = NEVER
            if mine is not None:
                buses = list(tally.buses.voltages.values())
                self.below, self.above = mine.voltage - min(buses), max(buses) - mine.voltage
            return
        self.cut_off(tally.epoch)
        backed = tally.credible
        tally.credible = False
        tally.voltage_from = tally.share_from = UNVOUCHED
        if mine is None or tally.count == 1:
            return
        below, above = mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage
        if max(below, above) > _VOLTAGE_APART:
            tally.majority = False  # it is no ground for moving the island's voltage either
            return
        apart = max(mine.share - tally.core_low, tally.core_high - mine.share)
        # Honest shares that stay far apart have a reason: one of them cannot move.
        left_behind = accompanied and tally.majority and mine.flags & PINNED != 0
        near = left_behind or apart <= _SHARE_APART
        if tally.count == 2:  # two that hold by turns would each believe, doubt and hold again
            near = tally.high_share - tally.low_share <= _SHARE_APART
        if not backed or not (near or (accompanied and not tally.all_free)):
            return
        ripe = self.insecure_since + _WAIT
        fits = tally.many or (below <= self.below + _DRIFT and above <= self.above + _DRIFT)
        tally.voltage_from = tally.epoch if near and fits else ripe
        tally.share_from = tally.epoch if near and (tally.many or tally.majority) else ripe
        tally.credible = tally.voltage_from <= round
