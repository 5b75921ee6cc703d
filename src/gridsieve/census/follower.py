"""The target of a node whose readings no neighbor takes, and its way back among the others.

They take it for a converter that stays put, so each of its moves is a load step to them. It moves
little, and only to keep anybody from overload.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.balance import Balance
from gridsieve.census.leash import OVERLOADED
from gridsieve.census.neighbor import NEVER
from gridsieve.census.own import Own
from gridsieve.census.ranks import clip
from gridsieve.census.tally import GROSS_ERROR, Tally
from gridsieve.census.windows import epoch_spacing

_LATELY: Final = 130  # rounds; lost receipts make an honest node think itself cut out for fewer
_LEARNING: Final = 60  # rounds after a reinstatement or a cut, in which it may still think so

# Cut out, it leaves a gap of a third of what is spare below a heavy load, and at least ...
_HEAVY: Final = 0.9
_LOOSE: Final = 0.06  # ... this
_CREEP: Final = 0.005  # at rest it aims only this far inside that

# Share per round, in an island at rest.
_PURSUING: Final = 0.002  # while it is cut out, and at first after a broken sensor
_RETURNING: Final = 0.0002  # once it is counted again ...
_BACK: Final = 0.004  # ... until it is this near the others


@final
class Follower:
    def __init__(self, balance: Balance) -> None:
        self._balance = balance
        self._spacing = float(epoch_spacing(balance.site.grid.size))
        self._counted_at: i64 = 0  # the last round with a census that had its reading
        self._cut_out_at: i64 = NEVER  # the last round of a long time without
        self.blinded = False  # a sensor has failed since the last census that had its reading

    def pursuit(self, own: Own, tally: Tally, share: float) -> float:
        """How far its setpoint should move while it is cut out."""
        balance = self._balance
        lasting = own.round - self._counted_at > _LATELY
        if lasting:
            self._cut_out_at = own.round
        balance.upset.weigh(tally)
        bold = balance.upset.bold()
        error = tally.voltage_error()
        spent = not tally.all_free or abs(tally.share) > _HEAVY
        if spent and not bold and abs(error) >= GROSS_ERROR:
            # The others cannot restore it alone.
            room = OVERLOADED - (share if error > 0.0 else -share)
            most = clip(room, 0.0, _PURSUING * self._spacing) * balance.impedance
            return clip(error / 2.0, -most, most)
        gap = tally.share - share
        loose = max(_LOOSE, (_HEAVY - max(abs(tally.share), abs(share))) / 3.0)
        if bold and not lasting:
            loose = 0.0  # it may soon be counted again, and should have no gap to close then
        if abs(gap) <= loose:
            return 0.0
        if not bold:
            gap -= clip(gap, _CREEP - loose, loose - _CREEP)
            gap = clip(gap, -_PURSUING * self._spacing, _PURSUING * self._spacing)
        return balance.counted(tally) * balance.impedance * gap

    def rejoin(self, own: Own, tally: Tally, share: float, last: float, target: float) -> float:
        """The target while it is counted: a gap left from its absence is closed gently."""
        blinded, self.blinded = self.blinded, False
        self._counted_at = own.round
        if abs(share - tally.share) <= _BACK:
            self._cut_out_at = NEVER
        if self._balance.upset.bold():
            return target
        if self._cut_out_at > max(own.joined_at, own.reunited_at) + _LEARNING:
            most = _RETURNING * self._spacing * self._balance.site.grid.droop
        elif blinded:  # a sensor at the edge of its tolerance passes now and then
            most = _PURSUING * self._spacing * self._balance.impedance
        else:
            return target
        return clip(target, last - most, last + most)
