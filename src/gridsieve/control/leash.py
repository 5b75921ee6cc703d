"""How far a node follows censuses of which liars may be half.

Honest nodes that move toward each other meet. A liar that keeps its distance would lead a node
to its current limit, and every step on the way would shake the rest of the grid. A real gap has a
cause that one end has felt. So a node follows such a census for a while after something has
stirred it, and not far unless the gap closes. Otherwise it only creeps.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.credence import narrowed
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER
from gridsieve.control.ranks import clip, toward
from gridsieve.control.reading import Reading
from gridsieve.control.site import Grid
from gridsieve.control.tally import Tally
from gridsieve.control.windows import HEARTBEAT, epoch_spacing

OVERLOADED: Final = 0.97
_SEVERAL: Final = 5  # nodes

# In share.
_SIGHT: Final = 0.5  # readings further off are followed only while a shock explains them
_LENGTH: Final = 0.3
_AGREED: Final = 0.01
_NARROW: Final = 0.04  # a fence
_SLACKENING: Final = 0.04  # given back for each census in which the nodes agree
_CLOSING: Final = 0.8  # a gap that shrinks to this part gives all of it back
_FELT: Final = 0.01  # a jump of this size stirs the node ...
_SHOCK: Final = 0.2  # ... and one of this is a shock, as a start or a merger is
_CREEP: Final = 0.0005  # per round

# In rounds.
_STIRRED: Final = 120
_SHOCKED: Final = 50
_AWAY: Final = 48  # nodes that come back after this long are a merger


@final
class Leash:
    def __init__(self, grid: Grid, impedance: float) -> None:
        self._grid = grid
        self._impedance = impedance
        self._strayed = 0.0
        self._nearest = inf  # that its share has come to the others' since they last agreed
        self._stirred_until: i64 = NEVER
        self._shocked_at: i64 = NEVER
        self._most: i64 = 0  # readings in a recent census
        self._most_at: i64 = NEVER
        self._merged_at: i64 = NEVER
        self._share = self._reference = 0.0  # as last sensed

    def watch(self, message: Message, resumed: bool, hindered: bool) -> None:
        """Note a jump of the share that this node's own setpoint did not cause."""
        caused = abs(message.reference - self._reference) / self._grid.droop
        noise = 8.0 * self._grid.accuracy.current_noise
        jump = abs(message.share - self._share) - 5.0 * caused - noise
        self._share, self._reference = message.share, message.reference
        if resumed or jump > _SHOCK:
            self._shock(message.round)
        elif hindered or jump > _FELT:
            self._stirred_until = message.round + _STIRRED

    def view(self, round: i64, tally: Tally, mine: Reading) -> Tally:
        """What to steer by."""
        if tally.count > self._most:
            if round - self._merged_at > 2 * HEARTBEAT:  # liars can come and go
                self._shock(round)
            self._merged_at = round
        if tally.count >= self._most or self._most_at < tally.epoch - _AWAY:
            self._most, self._most_at = tally.count, tally.epoch
        if tally.secure_shares or round - self._shocked_at <= _SHOCKED:
            return tally
        return narrowed(self._grid, tally, tally.readings[mine.origin], _SIGHT)

    def restrain(self, round: i64, tally: Tally, share: float, last: float, target: float) -> float:
        """The new target, as far from the last as is allowed. ``share`` is this node's."""
        gap = max(share - tally.low_share, tally.high_share - share)
        if tally.secure_shares or gap <= _AGREED:
            self._strayed -= clip(self._strayed, -_SLACKENING, _SLACKENING)
            self._nearest = inf
        if tally.secure_shares or (gap <= _AGREED and tally.majority):
            return target
        step = (target - last) / self._impedance
        if round > self._stirred_until:
            # It may always go as far as some healthy node is sure to be.
            most = _CREEP * float(epoch_spacing(self._grid.size))
            low, high = tally.sure_share
            step = clip(step, min(-most, low - share), max(most, high - share))
            target = last + step * self._impedance
        elif gap < _CLOSING * self._nearest:
            if self._nearest < inf:
                self._strayed = 0.0
                self._stirred_until = max(self._stirred_until, round + _SHOCKED)
            self._nearest = gap
        if tally.count >= _SEVERAL and tally.high_share - tally.low_share <= _NARROW:
            self._strayed = 0.0  # it is likelier that this node is off than that all those lie
        wanted = toward(step, tally.share - share) if tally.majority else step  # not the voltage
        allowed = clip(wanted, -_LENGTH - self._strayed, _LENGTH - self._strayed)
        self._strayed += allowed
        return target - (wanted - allowed) * self._impedance

    def _shock(self, round: i64) -> None:
        self._shocked_at, self._stirred_until = round, round + _STIRRED
        self._strayed, self._nearest = 0.0, inf
