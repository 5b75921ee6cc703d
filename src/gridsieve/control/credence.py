"""How far, and from when, the census of a minority vouches for its fences.

The rest of the island may be cut off. Or it may be hidden by liars who relay nothing, and so
outnumber the honest nodes in sight. No node can be sure which. In the first case it must agree
with the others within 200 rounds; in the second, following them takes it out of range. So it
believes nothing wild, believes at once only what fits the last majority, and waits as long as
it may with the rest.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.neighbor import NEVER
from gridsieve.control.tally import UNVOUCHED, Tally
from gridsieve.control.windows import HEARTBEAT

_WAIT: Final = 150  # rounds from the first census without a majority
_MANY: Final = 7  # so many nodes are hardly ever outnumbered
# The furthest that a fence may lie from this node's own reading ...
_VOLTAGE_APART: Final = 0.085
_SHARE_APART: Final = 0.12
_OPENED_VOLTAGE: Final = 0.015
_DRIFT: Final = 0.03  # ... and at first, from where the last majority put the buses


@final
class Credence:
    def __init__(self, index: i64) -> None:
        self.index = index
        self.minority_since: i64 = NEVER
        self.passed_over: i64 = NEVER
        self.voltage_width = self.share_width = inf  # of the last fences
        self.below = self.above = 0.0  # how far the buses reach from this one

    def hesitates(self, tally: Tally) -> bool:
        """Whether to pass over a census whose fence has opened wide between two equal halves.

        One half may be liars, if an honest node is back in reach and has not been heard yet.
        The next census has that node.
        """
        voltage = tally.high_voltage - tally.low_voltage
        share = tally.high_share - tally.low_share
        if tally.epoch == self.passed_over:
            return tally.count % 2 == 0
        opened = (
            voltage > self.voltage_width + _OPENED_VOLTAGE
            or share > self.share_width + _SHARE_APART
        )
        self.voltage_width, self.share_width = voltage, share
        tied = tally.count % 2 == 0 and tally.count < min(len(tally.readings), 2 * _MANY)
        if opened and tied and tally.majority and self.passed_over < tally.epoch - HEARTBEAT:
            self.passed_over = tally.epoch
            return True
        return False

    def weigh(self, tally: Tally, round: i64) -> None:
        """Take from the tally what it cannot vouch for."""
        mine = tally.readings[self.index]
        if tally.majority:
            self.minority_since = NEVER
            if mine is not None:
                buses = list(tally.buses.values())
                self.below, self.above = mine.voltage - min(buses), max(buses) - mine.voltage
            return
        if self.minority_since == NEVER:
            self.minority_since = tally.epoch
        if not tally.credible:
            return
        tally.credible = False
        tally.voltage_from = tally.share_from = UNVOUCHED
        if mine is None or tally.count == 1:
            return
        below, above = mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage
        apart = max(mine.share - tally.low_share, tally.high_share - mine.share)
        many = tally.count >= _MANY
        if max(below, above) > _VOLTAGE_APART or (apart > _SHARE_APART and not many):
            return
        ripe = self.minority_since + _WAIT
        fits = many or (below <= self.below + _DRIFT and above <= self.above + _DRIFT)
        tally.voltage_from = tally.epoch if fits else ripe
        tally.share_from = tally.epoch if many else ripe
        tally.credible = tally.voltage_from <= round
