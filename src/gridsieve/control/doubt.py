"""Doubt about a neighbor whose sums are right but whose values cannot be.

No proof exists against a liar that invents its inputs, so this only ever makes a ``suspect``.
Estimates are compared round for round, so delay adds nothing to a gap.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.inputs import BAND
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER, TIMELY, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip
from gridsieve.control.site import Grid

# Honest estimates that rest on one census lie closer than this, plus the noise.
_SHARE_GAP: Final = 0.096
_VOLTAGE_GAP: Final = 0.010

# Doubt is counted in rounds spent further apart than that. Honest estimates can be so too, until
# a census covers a load step or a new link. A round that a census does cover counts for more.
_ENOUGH: Final = 36.0
_MOST: Final = 42.0
_LITTLE: Final = 18.0
_COVERED: Final = 1.5
_FORGETTING: Final = 0.6
_BREAK: Final = 30  # rounds without a message, after which the count starts over

_SETTLING: Final = 16  # messages; before its first census an honest estimate can leap too
_CLOSE: Final = 0.4  # of the allowed gap


@final
class Doubt:
    def __init__(self, grid: Grid) -> None:
        self.raised = False
        self._voltage_gap = _VOLTAGE_GAP + 4.0 * grid.accuracy.voltage_noise
        self._share_gap = _SHARE_GAP + 4.0 * grid.accuracy.current_noise
        self._level = 0.0
        self._round: i64 = NEVER  # of the last message weighed
        self._gap = 0.0  # of that message, as a multiple of what is allowed
        self._close = False  # the one before it was near
        self._informed: i64 = 0  # messages in a row weighed with a census at hand
        self._unweighed: i64 = 0  # messages that came before this node had a yardstick

    def weigh(self, own: Own, neighbor: Neighbor) -> None:
        message, tally = neighbor.message, own.tally
        known, voltage, share = self._yardstick(own, message.round)
        if not known:
            self._unweighed += 1
            return
        gap = max(
            abs(message.est_voltage - voltage) / self._voltage_gap,
            abs(message.est_share - share) / self._share_gap,
        )
        rounds = message.round - self._round
        level, ahead = self._level, 0.0
        if rounds > _BREAK:
            level = float(min(self._unweighed, TIMELY)) if gap > 1.0 else 0.0
        elif self._gap > 1.0 and gap > 1.0:
            level += float(rounds) * (_COVERED if _covered(own, message, share) else 1.0)
            ahead = float(min(rounds, TIMELY) - 1)  # it may stay in use as long as the last
        elif self._gap > 1.0 and self._close and gap < _CLOSE and rounds <= 2:
            level = _MOST  # out and straight back, as no average goes
        elif gap <= 1.0:
            level -= _FORGETTING * float(rounds)
        if not neighbor.hears_us or (tally is not None and tally.count > 1 and not tally.credible):
            # Nothing shows who is off, and leaving each other out would keep it so.
            level, ahead = min(level, _LITTLE), 0.0
        self._informed = self._informed + 1 if rounds <= _BREAK and tally is not None else 0
        self._close = self._gap < _CLOSE and self._informed > _SETTLING
        self._round, self._gap, self._unweighed = message.round, gap, 0
        self._level = clip(level, 0.0, _MOST)
        self.raised = level + ahead >= _ENOUGH or (self.raised and level > _LITTLE)

    def _yardstick(self, own: Own, round: i64) -> tuple[bool, float, float]:
        """What an honest estimate of that round should be near, if this node can tell."""
        if own.joined and not own.sensor_fault:
            voltage, share = own.said(round)
            return True, voltage, share
        tally = own.tally
        if tally is not None and tally.credible:
            return True, clip(tally.voltage, tally.low_voltage, tally.high_voltage), tally.share
        return False, 0.0, 0.0


def _covered(own: Own, message: Message, share: float) -> bool:
    tally, counted = own.tally, own.counted
    return (
        tally is not None
        and counted is not None
        and tally.readings[message.sender] is not None
        and abs(share - counted.share) <= BAND
    )
