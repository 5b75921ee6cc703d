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
from gridsieve.control.tally import Tally

# Honest estimates that rest on one census lie closer than this, plus the noise.
_SHARE_GAP: Final = 0.096
_VOLTAGE_GAP: Final = 0.010

# Doubt is counted in rounds spent further apart than that. Honest estimates can be so too, until
# a census covers a load step or a new link. A round that a census does cover counts for more.
_ENOUGH: Final = 36.0
_MOST: Final = 42.0
_LITTLE: Final = 18
_COVERED: Final = 1.5
_FORGETTING: Final = 0.6
_UNHEARD: Final = 7  # the most rounds that count for a time in which it was not heard
_BREAK: Final = 30  # rounds without a message, after which the count starts over

_SETTLING: Final = 16  # rounds; before its first census an honest share can leap too ...
_UNSETTLED: Final = 4.0  # ... by this many gaps
_LEAP: Final = 4  # rounds
_CLOSE: Final = 0.4  # of the allowed gap
_SAME: Final = 0.08


@final
class Doubt:
    def __init__(self, grid: Grid) -> None:
        self.raised = False
        self._voltage_gap = _VOLTAGE_GAP + 4.0 * grid.accuracy.voltage_noise
        self._share_gap = _SHARE_GAP + 4.0 * grid.accuracy.current_noise
        self._level = 0.0
        self._round: i64 = NEVER  # when it was last weighed
        self._informed: i64 = 0  # rounds in a row in which this node had a census
        self._unweighed: i64 = 0  # rounds in which it had no yardstick
        self._before = Message(0, 0, 0, NEVER)  # the message before the neighbor's last two
        self._previous = self._overtaken = self._before
        self._far_at: i64 = 0  # the last round in which it was not known to be close

    def weigh(self, own: Own, neighbor: Neighbor) -> None:
        """Called for each round in which the neighbor's newest message is fit for use."""
        message, tally = neighbor.message, own.tally
        known, voltage, share = self._yardstick(own, message.round)
        if not known:
            self._unweighed += 1
            return
        gap = self._gap(message, voltage, share)
        rounds, level = own.round - self._round, self._level
        if rounds > _BREAK:
            level = float(min(self._unweighed, _LITTLE)) if gap > 1.0 else 0.0
        elif gap > 1.0:
            level += float(min(rounds, _UNHEARD)) * (
                _COVERED if _covered(own, message, share) else 1.0
            )
        else:
            level -= _FORGETTING * float(rounds)
        if not neighbor.hears_us or _unbacked(tally):
            # Nothing shows who is off, and leaving each other out would keep it so.
            level = min(level, float(_LITTLE))
        self._informed = self._informed + rounds if rounds <= _BREAK and tally is not None else 0
        if gap > _CLOSE or self._informed <= _SETTLING:
            self._far_at = message.round
        if self._leapt(neighbor) or self._leapt_late(own, neighbor):
            level = _MOST
        self._round, self._unweighed = own.round, 0
        self._level = clip(level, 0.0, _MOST)
        self.raised = level >= _ENOUGH or (self.raised and level > float(_LITTLE))

    def _gap(self, message: Message, voltage: float, share: float) -> float:
        """As a multiple of what is allowed."""
        return max(
            abs(message.est_voltage - voltage) / self._voltage_gap,
            abs(message.est_share - share) / self._share_gap,
        )

    def _leapt_late(self, own: Own, neighbor: Neighbor) -> bool:
        """The same for a message that was overtaken: it is far, in a time of calm."""
        late = neighbor.overtaken
        if late is self._overtaken:
            return False
        self._overtaken = late
        if late.round <= self._far_at + _LEAP or own.round - late.round > TIMELY:
            return False
        known, voltage, share = self._yardstick(own, late.round - _LEAP)
        back = self._gap(neighbor.message, voltage, share) <= _SAME
        return known and back and self._gap(late, voltage, share) > 1.0

    def _leapt(self, neighbor: Neighbor) -> bool:
        """Whether an estimate has just gone far out and straight back, as no average does."""
        if neighbor.previous is self._previous:
            return False
        self._before, self._previous = self._previous, neighbor.previous
        first, second, third = self._before, neighbor.previous, neighbor.message
        span = third.round - first.round
        if span > TIMELY or first.flags or second.flags:
            return False
        if span > _LEAP and self._gap(third, first.est_voltage, first.est_share) > _SAME:
            return False  # with messages lost between, only a return to the same values counts
        share_gap = self._share_gap * (1.0 if self._informed > _SETTLING else _UNSETTLED)
        return _out_and_back(
            first.est_voltage, second.est_voltage, third.est_voltage, self._voltage_gap
        ) or _out_and_back(first.est_share, second.est_share, third.est_share, share_gap)

    def _yardstick(self, own: Own, round: i64) -> tuple[bool, float, float]:
        """What an honest estimate of that round should be near, if this node can tell."""
        if own.joined and not own.sensor_fault:
            voltage, share = own.said(round)
            return True, voltage, share
        tally = own.tally
        if tally is not None and (tally.credible or tally.majority):
            return True, clip(tally.voltage, tally.low_voltage, tally.high_voltage), tally.share
        return False, 0.0, 0.0


def _out_and_back(first: float, second: float, third: float, gap: float) -> bool:
    return second - max(first, third) > gap or min(first, third) - second > gap


def _unbacked(tally: Tally | None) -> bool:
    return tally is not None and tally.count > 1 and not (tally.credible or tally.majority)


def _covered(own: Own, message: Message, share: float) -> bool:
    tally, counted = own.tally, own.counted
    return (
        tally is not None
        and counted is not None
        and own.round - message.round <= _LEAP
        and tally.readings[message.sender] is not None
        and abs(share - counted.share) <= BAND
    )
