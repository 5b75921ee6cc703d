"""How far a node follows censuses of which liars may be half.

Honest nodes that move toward each other meet. A liar that keeps its distance would lead a node
to its current limit, and every step on the way would shake the rest of the grid. A real gap has a
cause that one end has felt. So a node follows such a census for a while after something has
stirred it, and not far. Otherwise it only creeps.
"""

from math import isnan, nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.credence import narrowed
from gridsieve.census.message import Message
from gridsieve.census.neighbor import NEVER
from gridsieve.census.ranks import clip, toward
from gridsieve.census.site import Site
from gridsieve.census.tally import Tally
from gridsieve.census.windows import HEARTBEAT, WIDTH, epoch_spacing

OVERLOADED: Final = 0.97

# In share.
_LENGTH: Final = 0.25  # from where it rested
_LENGTH_AT_REST: Final = 0.1
_AGREED: Final = 0.01
_FELT: Final = 0.01  # a jump of this size stirs the node ...
_SHOCK: Final = 0.05  # ... and one of this is a shock, as a start or a merger is
_CREEP: Final = 0.0003  # per round

_STIRRED: Final = 100  # rounds
_SHOCKED: Final = 4  # censuses in which even far readings are followed
_CLOSING: Final = 0.8  # a gap that shrinks to this part in that time is a shock again
_AWAY: Final = 48  # rounds; nodes that come back after this long are a merger


@final
class Leash:
    def __init__(self, site: Site, impedance: float) -> None:
        self._site = site
        self._impedance = impedance
        self._spacing = epoch_spacing(site.grid.size)
        self._rest = nan  # its share when the nodes last agreed, or after the last shock
        self._widest = 0.0  # gap since that shock
        self._stirred_until: i64 = NEVER
        self._shocked_until: i64 = NEVER
        self._most: i64 = 0  # nodes that could move, in a recent census
        self._most_at: i64 = NEVER
        self._merged_at: i64 = NEVER
        self._share = self._reference = 0.0  # as last sensed

    def watch(self, message: Message, resumed: bool, hindered: bool) -> None:
        """Note a jump of the share that this node's own setpoint did not cause."""
        grid = self._site.grid
        caused = abs(message.reference - self._reference) / grid.droop
        jump = abs(message.share - self._share) - 5.0 * caused - 8.0 * grid.accuracy.current_noise
        self._share, self._reference = message.share, message.reference
        if resumed or jump > _SHOCK:
            self._shock(message.round)
        elif hindered or jump > _FELT:
            self._stirred_until = message.round + _STIRRED

    def view(self, round: i64, tally: Tally, share: float) -> Tally:
        """What to steer by. ``share`` is this node's."""
        self._note_merger(round, tally)
        if round <= self._shocked_until:
            gap = _gap(tally, share)
            if _FELT + gap < _CLOSING * self._widest:
                self._shock(round)
            self._widest = max(self._widest, gap)
            return tally
        return tally if tally.secure_shares or tally.united else narrowed(self._site, tally, False)

    def restrain(self, round: i64, tally: Tally, share: float, last: float, target: float) -> float:
        """The new target, as far from the last as is allowed."""
        gap = _gap(tally, share)
        agreed = gap <= _AGREED
        if tally.secure_shares or agreed or isnan(self._rest):
            self._rest = share
        harmless = agreed or (tally.united and gap <= _LENGTH)
        if tally.secure_shares or (tally.majority and harmless):
            return target
        step = (target - last) / self._impedance
        # It may always go back, and as far as some healthy node is sure to be.
        low, high = min(tally.sure_share[0], self._rest), max(tally.sure_share[1], self._rest)
        resting = round > self._stirred_until
        if resting:
            most = _CREEP * float(self._spacing)
            step = clip(step, min(-most, low - share), max(most, high - share))
        if not tally.united:
            length = _LENGTH_AT_REST if resting else _LENGTH
            low, high = min(low, self._rest - length), max(high, self._rest + length)
            # A majority's step for the voltage is no part of it.
            wanted = toward(step, tally.share - share) if tally.majority else step
            step += clip(wanted, min(low - share, 0.0), max(high - share, 0.0)) - wanted
        return last + step * self._impedance

    def _note_merger(self, round: i64, tally: Tally) -> None:
        if tally.free > self._most:
            if round <= self._merged_at + HEARTBEAT:
                return  # liars can come and go, so this one has to wait
            self._merged_at = round
            self._shock(round)
        if tally.free >= self._most or self._most_at < tally.epoch - _AWAY:
            self._most, self._most_at = tally.free, tally.epoch

    def _shock(self, round: i64) -> None:
        self._stirred_until = round + _STIRRED
        self._shocked_until = round + _SHOCKED * self._spacing + WIDTH
        self._rest, self._widest = nan, 0.0


def _gap(tally: Tally, share: float) -> float:
    return max(share - tally.low_share, tally.high_share - share)
