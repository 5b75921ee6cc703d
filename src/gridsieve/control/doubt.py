"""Doubt about a neighbor whose sums are right but whose values cannot be.

No proof exists against a liar that invents its inputs, so this only ever makes a ``suspect``.
Honest estimates can be far apart too, until a census has crossed the link. What tells them from
a lie is that they move meanwhile, and meet afterwards. Estimates are compared round for round,
so delay adds nothing to a gap.
"""

from math import nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.inputs import BAND
from gridsieve.control.leaps import Leaps
from gridsieve.control.neighbor import NEVER, SUSPECT, Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip
from gridsieve.control.site import Grid
from gridsieve.control.tally import Tally

_LEAPT: Final = Finding(SUSPECT, "its estimates leap far out and straight back")
_STANDS: Final = Finding(SUSPECT, "its estimate stands still, far from this node's")
_APART: Final = Finding(SUSPECT, "its estimates stay far from this node's")

# Honest estimates that rest on one census lie closer than this, plus the noise.
_SHARE_GAP: Final = 0.096
_VOLTAGE_GAP: Final = 0.010

_LEAP_LASTS: Final = 45  # rounds
_BREAK: Final = 30  # rounds in which it was not in use, after which all starts over

# The share of rounds with a datagram at which a census gets through, and at which none does.
_FLOWING: Final = 0.4
_DRY: Final = 0.2

# An estimate that stands still: for how many rounds, how far off in gaps, and in how many of them.
_STILL: Final = 32
_STILL_GAP: Final = 0.5
_STILL_FAR: Final = 12
_HEAD_START: Final = 10  # rounds that count before the link is known to work both ways
_LAPSE: Final = 96

# Estimates that move are given a level of doubt, which grows in each round spent apart.
_ENOUGH: Final = 36.0
_MOST: Final = 42.0
_LITTLE: Final = 18.0
_COVERED: Final = 1.5  # a census should have brought the two together
_UNCOVERED: Final = 0.4
_FORGETTING: Final = 0.6
_FRESH: Final = 4  # rounds


@final
class Doubt:
    def __init__(self, grid: Grid) -> None:
        self._voltage_gap = _VOLTAGE_GAP + 4.0 * grid.accuracy.voltage_noise
        self._share_gap = _SHARE_GAP + 4.0 * grid.accuracy.current_noise
        self._leaps = Leaps(self._voltage_gap, self._share_gap)
        self._leapt_at: i64 = NEVER
        self._voltage = _Standstill()
        self._share = _Standstill()
        self._level = 0.0
        self._raised = False
        self._round: i64 = NEVER  # when it was last weighed
        self._met_at: i64 = NEVER  # since when the two have been exchanging estimates

    def weigh(self, own: Own, neighbor: Neighbor) -> Finding | None:
        """Called for each round in which the neighbor's newest message is fit for use."""
        message, flow = neighbor.message, neighbor.trail.flow
        rounds, self._round = own.round - self._round, own.round
        if self._leaps.found(neighbor.trail, message.round):
            self._leapt_at = own.round
        if rounds > _BREAK or neighbor.previous.flags or not neighbor.hears_us or not own.joined:
            self._met_at = own.round

        voltage, share = _yardstick(own, message.round)
        voltage_gap = abs(message.est_voltage - voltage) / self._voltage_gap
        share_gap = abs(message.est_share - share) / self._share_gap
        if rounds > _BREAK or flow < _DRY or not neighbor.hears_us:
            self._voltage.excuse(rounds > _BREAK)
            self._share.excuse(rounds > _BREAK)
        counts = flow >= _FLOWING and neighbor.hears_us
        lapses = _unbacked(own.tally)
        stands = self._voltage.see(message.est_voltage, voltage_gap, rounds, counts, lapses)
        stands |= self._share.see(message.est_share, share_gap, rounds, counts, lapses)
        self._add_up(own, neighbor, rounds, voltage_gap > 1.0 or share_gap > 1.0, share)

        if neighbor.trail.heard_at < own.round and neighbor.holds.verdict != SUSPECT:
            return None  # silence is no ground for doubt
        if own.round - self._leapt_at < _LEAP_LASTS:
            return _LEAPT
        return _APART if self._raised else _STANDS if stands else None

    def _add_up(self, own: Own, neighbor: Neighbor, rounds: i64, far: bool, share: float) -> None:
        level = self._level
        if rounds > _BREAK:
            level = 0.0
        elif far and self._covered(own, neighbor, share):
            level += _COVERED * float(min(rounds, 1))
        elif far and neighbor.trail.flow >= _DRY:
            level += _UNCOVERED * float(min(rounds, 1))
        else:
            level -= _FORGETTING * float(rounds)
        if not neighbor.hears_us or not own.joined or _unbacked(own.tally):
            # Nothing shows who is off, and leaving each other out would keep it so.
            level = min(level, _LITTLE)
        self._level = clip(level, 0.0, _MOST)
        self._raised = level >= _ENOUGH or (self._raised and level > _LITTLE)

    def _covered(self, own: Own, neighbor: Neighbor, share: float) -> bool:
        """Whether both took part in a census since they met, and no load has moved since."""
        tally, counted = own.tally, own.counted
        return (
            tally is not None
            and counted is not None
            and tally.credible
            and tally.epoch >= self._met_at
            and tally.readings[neighbor.index] is not None
            and abs(share - counted.share) <= BAND
        )


@final
class _Standstill:
    """How long one of the two estimates has kept its value to the bit."""

    def __init__(self) -> None:
        self._value = nan
        self._still: i64 = 0
        self._far: i64 = 0

    def excuse(self, wholly: bool) -> None:
        self._still = 0 if wholly else min(self._still, _HEAD_START)
        self._far = min(self._far, self._still)

    def see(self, value: float, gap: float, rounds: i64, counts: bool, lapses: bool) -> bool:
        if value != self._value or (lapses and self._still >= _LAPSE):
            self._value, self._still, self._far = value, 0, 0
        far = gap > _STILL_GAP
        if rounds and (counts or self._still < _HEAD_START):
            self._still += 1
            self._far += 1 if far else 0
        return far and self._still >= _STILL and self._far >= _STILL_FAR


def _yardstick(own: Own, round: i64) -> tuple[float, float]:
    """What an honest estimate of that round should be near; NaN if this node cannot tell."""
    if own.joined and not own.sensor_fault:
        return own.said(round)
    tally = own.tally
    if tally is not None and (tally.credible or tally.majority):
        return clip(tally.voltage, tally.low_voltage, tally.high_voltage), tally.share
    return nan, nan


def _unbacked(tally: Tally | None) -> bool:
    return tally is not None and tally.count > 1 and not (tally.credible or tally.majority)
