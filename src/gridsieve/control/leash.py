"""How far a node follows censuses of which liars may be half.

Honest nodes that move toward each other meet. A liar that keeps its distance would lead a node
to its current limit, and every step on the way would shake the rest of the grid.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip, toward
from gridsieve.control.site import Grid
from gridsieve.control.tally import Tally
from gridsieve.control.windows import epoch_spacing

OVERLOADED: Final = 0.97
_SEVERAL: Final = 5  # nodes

# All in share.
_LENGTH: Final = 0.7
_AGREED: Final = 0.01
_NARROW: Final = 0.04  # a fence
_SLACKENING: Final = 0.04  # given back for each census in which the nodes agree
_CLOSING: Final = 0.8  # a gap that shrinks to this part gives all of it back ...
_JUMP: Final = 0.05  # ... and so does a load step of this size
_WARY: Final = 0.006  # per round, toward a census that is not credible; twice while closing ...
_EXPLAINED: Final = 50  # ... but for so many rounds a load step or its own absence explains a gap
_FELT: Final = 0.01  # a jump of this size stirs it ...
_STIRRED: Final = 120  # ... for so many rounds
_CREEP: Final = 0.0005  # per round after that, toward a credible census
_AWAY: Final = 48  # rounds, after which nodes that come back stir it too


@final
class Leash:
    def __init__(self, grid: Grid, impedance: float) -> None:
        self._grid = grid
        self._impedance = impedance
        self._strayed = 0.0
        self._nearest = inf  # that its share has come to the others' since they last agreed
        self._closed_at: i64 = NEVER
        self._jumped_at: i64 = NEVER
        self._stirred_until: i64 = NEVER
        self._most: i64 = 0  # readings in a recent census
        self._most_at: i64 = NEVER
        self._share = self._reference = 0.0  # as last sensed

    def watch(self, message: Message, hindered: bool) -> None:
        """Note a jump of the share that this node's own setpoint did not cause."""
        jump = abs(message.share - self._share)
        caused = abs(message.reference - self._reference) / self._grid.droop
        jump -= 5.0 * caused + 8.0 * self._grid.accuracy.current_noise
        if jump > _FELT or hindered:
            self._stirred_until = message.round + _STIRRED
        if jump > _JUMP:
            self._strayed, self._nearest, self._jumped_at = 0.0, inf, message.round
        self._share, self._reference = message.share, message.reference

    def restrain(self, own: Own, tally: Tally, share: float, last: float, target: float) -> float:
        """The new target, as far from the last as is allowed. ``share`` is this node's."""
        gap = max(share - tally.low_share, tally.high_share - share)
        if tally.count > self._most:
            self._stirred_until = own.round + _STIRRED
        if tally.count >= self._most or self._most_at < tally.epoch - _AWAY:
            self._most, self._most_at = tally.count, tally.epoch
        if tally.secure_shares or (gap <= _AGREED and tally.majority):
            self._strayed -= clip(self._strayed, -_SLACKENING, _SLACKENING)
            self._nearest = inf
            return target
        if own.round - own.joined_at <= _EXPLAINED:
            return target
        if own.round > self._stirred_until:
            return (
                last
                + self._at_rest(tally, share, (target - last) / self._impedance) * self._impedance
            )
        if gap <= _AGREED:
            self._strayed -= clip(self._strayed, -_SLACKENING, _SLACKENING)
            self._nearest = inf
            return target
        if gap < _CLOSING * self._nearest:
            if self._nearest < inf:
                self._strayed, self._closed_at = 0.0, own.round
                self._stirred_until = max(self._stirred_until, own.round + _EXPLAINED)
            self._nearest = gap
        if tally.count >= _SEVERAL and tally.high_share - tally.low_share <= _NARROW:
            self._strayed = 0.0  # it is likelier that this node is off than that all those lie
        step = (target - last) / self._impedance
        wanted = toward(step, tally.share - share) if tally.majority else step  # not the voltage
        allowed = clip(wanted, -_LENGTH - self._strayed, _LENGTH - self._strayed)
        if not tally.credible and own.round - self._jumped_at > _EXPLAINED:
            most = _WARY * float(epoch_spacing(self._grid.size))
            most *= 2.0 if own.round - self._closed_at <= _EXPLAINED else 1.0
            low = -most if share > -OVERLOADED else 0.0
            allowed = clip(allowed, low, most if share < OVERLOADED else 0.0)
        self._strayed += allowed
        return target - (wanted - allowed) * self._impedance

    def _at_rest(self, tally: Tally, share: float, step: float) -> float:
        """Nothing explains a gap, so it closes only what some healthy node is sure to leave."""
        most = _CREEP * float(epoch_spacing(self._grid.size)) if tally.credible else 0.0
        low, high = tally.sure_share
        return clip(step, min(-most, low - share), max(most, high - share))
