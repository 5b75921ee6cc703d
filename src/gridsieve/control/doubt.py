"""Doubt about a neighbor whose sums are right but whose values cannot be.

No proof exists against a liar that invents its inputs, so this only ever makes a ``suspect``.
Honest estimates can be far apart too, until a census has crossed the link. So distance alone
counts slowly, and quickly only with something that honest code never does: to stand still, or
to leap. Estimates are compared round for round, so delay adds nothing to a gap.
"""

from math import nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.inputs import BAND
from gridsieve.control.leaps import Leaps
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER, SUSPECT, Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip
from gridsieve.control.site import Grid
from gridsieve.control.tally import Tally

_LEAPT: Final = Finding(SUSPECT, "its estimates leap far out and straight back")
_STANDS: Final = Finding(SUSPECT, "its estimate stands still, apart from this node's")
_APART: Final = Finding(SUSPECT, "its estimates stay far from this node's")

# Honest estimates that rest on one census lie closer than this, plus the noise.
_SHARE_GAP: Final = 0.096
_VOLTAGE_GAP: Final = 0.010

_LEAP_LASTS: Final = 45  # rounds
_STILL: Final = 2  # messages in a row that repeat an estimate to the bit
_HARMLESS: Final = 0.25  # of the gap; so near, an estimate may stand still

# The level of doubt grows by one of these rates in each round spent apart, and else falls.
_ENOUGH: Final = 36.0
_MOST: Final = 42.0
_LITTLE: Final = 18.0
_COVERED: Final = 1.5  # a census should have brought the two together
_BROKE_AWAY: Final = 1.0  # it left this node in one step
_PER_GAP: Final = 0.2  # otherwise, and never faster than that
_FORGETTING: Final = 0.6
_BREAK: Final = 30  # rounds in which it was not in use, after which the count starts over
_MERGING: Final = 84  # rounds for which estimates remember the censuses of another piece
_DRY: Final = 0.25  # no census gets through a link that is heard in fewer of the rounds


@final
class Doubt:
    def __init__(self, grid: Grid) -> None:
        self._voltage_gap = _VOLTAGE_GAP + 4.0 * grid.accuracy.voltage_noise
        self._share_gap = _SHARE_GAP + 4.0 * grid.accuracy.current_noise
        self._leaps = Leaps(self._voltage_gap, self._share_gap)
        self._leapt_at: i64 = NEVER
        self._newest: i64 = NEVER  # the round of the last message weighed
        self._still_voltage: i64 = 0
        self._still_share: i64 = 0
        self._level = 0.0
        self._raised = self._far = self._broke_away = False
        self._round: i64 = NEVER  # when it was last weighed
        self._met_at: i64 = NEVER  # since when the two have been in touch, in a majority

    def weigh(self, own: Own, neighbor: Neighbor) -> Finding | None:
        """Called for each round in which the neighbor's newest message is fit for use."""
        message, previous = neighbor.message, neighbor.previous
        if self._leaps.found(neighbor.trail, message.round):
            self._leapt_at = own.round
        if message.round != self._newest:
            self._newest = message.round
            still = message.est_voltage == previous.est_voltage
            self._still_voltage = self._still_voltage + 1 if still else 0
            still = message.est_share == previous.est_share
            self._still_share = self._still_share + 1 if still else 0
        voltage, share = _yardstick(own, message.round)
        self._add_up(own, neighbor, self._gap(message, voltage, share), share)

        if neighbor.trail.heard_at < own.round and neighbor.holds.verdict != SUSPECT:
            return None  # silence is no ground for doubt
        if own.round - self._leapt_at < _LEAP_LASTS:
            return _LEAPT
        if _stands(self._still_voltage, message.est_voltage - voltage, self._voltage_gap):
            return _STANDS
        if _stands(self._still_share, message.est_share - share, self._share_gap):
            return _STANDS
        return _APART if self._raised else None

    def _gap(self, message: Message, voltage: float, share: float) -> float:
        """As a multiple of what is allowed."""
        return max(
            abs(message.est_voltage - voltage) / self._voltage_gap,
            abs(message.est_share - share) / self._share_gap,
        )

    def _add_up(self, own: Own, neighbor: Neighbor, gap: float, share: float) -> None:
        rounds, level, previous = own.round - self._round, self._level, neighbor.previous
        self._round = own.round
        # Otherwise nothing shows who is off, and leaving each other out would keep it so.
        comparable = (
            own.joined and neighbor.hears_us and neighbor.sound and not _unbacked(own.tally)
        )
        if rounds > _BREAK or previous.flags or not comparable:
            self._met_at = own.round
        if gap > 1.0 and not self._far:
            step = self._gap(neighbor.message, previous.est_voltage, previous.est_share)
            self._broke_away = step > 1.0 and self._met_at < own.round
        self._far = gap > 1.0
        if rounds > _BREAK:
            level = 0.0
        elif not (self._far and comparable):
            level -= _FORGETTING * float(rounds)
        elif self._covered(own, neighbor, share):
            level += _COVERED if rounds else 0.0
        elif neighbor.trail.flow < _DRY:
            level -= _FORGETTING * float(rounds)
        elif rounds:
            level += _BROKE_AWAY if self._broke_away else min(_PER_GAP * gap, _BROKE_AWAY)
        self._level = clip(level, 0.0, _MOST)
        self._raised = level >= _ENOUGH or (self._raised and level > _LITTLE)

    def _covered(self, own: Own, neighbor: Neighbor, share: float) -> bool:
        """Whether the two met long ago, took part in a census, and no load has moved since."""
        tally, counted = own.tally, own.counted
        return (
            tally is not None
            and counted is not None
            and own.round - self._met_at >= _MERGING
            and tally.readings[neighbor.index] is not None
            and abs(share - counted.share) <= BAND
        )


def _stands(repeats: i64, distance: float, gap: float) -> bool:
    """``distance`` is NaN if this node has no yardstick, and then only the repeats count."""
    return repeats >= _STILL and not abs(distance) <= _HARMLESS * gap


def _yardstick(own: Own, round: i64) -> tuple[float, float]:
    """What an honest estimate of that round should be near; NaN if this node cannot tell."""
    if own.joined and not own.sensor_fault:
        return own.said(round)
    tally = own.tally
    if tally is not None and tally.credible:
        return clip(tally.voltage, tally.low_voltage, tally.high_voltage), tally.share
    return nan, nan


def _unbacked(tally: Tally | None) -> bool:
    return tally is not None and tally.count > 1 and not (tally.credible and tally.majority)
