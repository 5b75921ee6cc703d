"""How far a node follows censuses of which liars may be half.

Honest nodes that move toward each other meet. A liar that keeps its distance would lead a node
to its current limit, and every step on the way would shake the rest of the grid. A real gap has a
cause that one end has felt. So a node follows such a census for a while after something has
stirred it, and not far. Otherwise it only creeps.
"""

from math import isnan, nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.credence import narrowed
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER
from gridsieve.control.ranks import clip, toward
from gridsieve.control.site import Site
from gridsieve.control.tally import Tally
from gridsieve.control.windows import HEARTBEAT, epoch_spacing

OVERLOADED: Final = 0.97

# In share.
_SIGHT: Final = 0.5  # readings further off are followed only while a shock explains them
_LENGTH: Final = 0.3  # from where it rested
_AGREED: Final = 0.01
_FELT: Final = 0.01  # a jump of this size stirs the node ...
_SHOCK: Final = 0.2  # ... and one of this is a shock, as a start or a merger is
_CREEP: Final = 0.0005  # per round

# In rounds.
_STIRRED: Final = 120
_SHOCKED: Final = 50
_AWAY: Final = 48  # nodes that come back after this long are a merger


@final
class Leash:
    def __init__(self, site: Site, impedance: float) -> None:
        self._site = site
        self._impedance = impedance
        self._rest = nan  # its share when the nodes last agreed, or after the last shock
        self._stirred_until: i64 = NEVER
        self._shocked_at: i64 = NEVER
        self._most: i64 = 0  # readings in a recent census
        self._most_at: i64 = NEVER
        self._merged_at: i64 = NEVER
        self._share = self._reference = 0.0  # as last sensed

    def watch(self, message: Message, resumed: bool, hindered: bool) -> None:
        """Note a jump of the share that this node's own setpoint did not cause."""
        caused = abs(message.reference - self._reference) / self._site.grid.droop
        noise = 8.0 * self._site.grid.accuracy.current_noise
        jump = abs(message.share - self._share) - 5.0 * caused - noise
        self._share, self._reference = message.share, message.reference
        if resumed or jump > _SHOCK:
            self._shock(message.round)
        elif hindered or jump > _FELT:
            self._stirred_until = message.round + _STIRRED

    def view(self, round: i64, tally: Tally) -> Tally:
        """What to steer by."""
        if tally.count > self._most:
            if round - self._merged_at > 2 * HEARTBEAT:  # liars can come and go
                self._shock(round)
            self._merged_at = round
        if tally.count >= self._most or self._most_at < tally.epoch - _AWAY:
            self._most, self._most_at = tally.count, tally.epoch
        if tally.secure_shares or tally.united or round - self._shocked_at <= _SHOCKED:
            return tally
        return narrowed(self._site, tally, _SIGHT, False)

    def restrain(self, round: i64, tally: Tally, share: float, last: float, target: float) -> float:
        """The new target, as far from the last as is allowed. ``share`` is this node's."""
        agreed = max(share - tally.low_share, tally.high_share - share) <= _AGREED
        if tally.secure_shares or agreed or isnan(self._rest):
            self._rest = share
        if tally.secure_shares or (agreed and tally.majority):
            return target
        step = (target - last) / self._impedance
        low, high = tally.sure_share  # some healthy node is that far, so it may always go there
        if round > self._stirred_until:
            most = _CREEP * float(epoch_spacing(self._site.grid.size))
            step = clip(step, min(-most, low - share), max(most, high - share))
        if not tally.united:
            low, high = min(low, self._rest - _LENGTH), max(high, self._rest + _LENGTH)
            wanted = (
                toward(step, tally.share - share) if tally.majority else step
            )  # not the voltage
            step += clip(wanted, min(low - share, 0.0), max(high - share, 0.0)) - wanted
        return last + step * self._impedance

    def _shock(self, round: i64) -> None:
        self._shocked_at, self._stirred_until = round, round + _STIRRED
        self._rest = nan
