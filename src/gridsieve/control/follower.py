"""The target of a node whose reading is not in the others' census.

It is cut out, or has a broken sensor. The others take it for a converter that stays put, so each
of its moves is a load step to them. It moves little, and only to keep anybody from overload.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.balance import GROSS_ERROR, Balance
from gridsieve.control.leash import OVERLOADED
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip
from gridsieve.control.sample import CURRENT_LIMIT
from gridsieve.control.tally import Tally
from gridsieve.control.windows import epoch_spacing

_LATELY: Final = 130  # rounds; lost receipts make an honest node think itself cut out for fewer
_LEAST_GAIN: Final = 0.15

# Cut out, it leaves a gap of a third of what is spare below a heavy load, and at least ...
_HEAVY: Final = 0.9
_LOOSE: Final = 0.06  # ... this
_CREEP: Final = 0.005  # at rest it aims only this far inside that
_RETURNING: Final = 0.0002  # share per round at rest, once it is counted again ...
_BACK: Final = 0.004  # ... until it is this near the others

_SMOOTHING: Final = 0.05
_SANE: Final = 0.3
_GROWN: Final = 0.03  # a true overload shrinks while the node backs off
_MOST_BACKED_OFF: Final = 0.3  # of share, on the word of a sensor that may be the broken one


@final
class Follower:
    def __init__(self, balance: Balance) -> None:
        self._balance = balance
        self._grid = balance.site.grid
        self._counted_at: i64 = 0  # the last round with a census that had its reading
        self._cut_out_at: i64 = NEVER  # the last round of a long time without
        self._offset = 0.0  # of its target from the island's mean setpoint
        self._backed_off = 0.0
        self._by_current = self._by_voltage = 0.0  # its share by each sensor, smoothed
        self._excess = [0.0, 0.0]  # the overload that each showed at the last census
        self._sane = [True, True]  # neither has yet strayed from the others' share in a calm grid

    def watch(self, message: Message) -> None:
        implied = (message.reference - message.voltage) / self._grid.droop
        self._by_current += _SMOOTHING * (message.share - self._by_current)
        self._by_voltage += _SMOOTHING * (implied - self._by_voltage)

    def mark(self, tally: Tally, target: float) -> None:
        """Remember its place among the others, for when a sensor breaks."""
        self._offset, self._backed_off = target - self._level(tally), 0.0
        self._sane[0] = self._sane[1] = True

    def blind(self, own: Own, tally: Tally, last: float) -> float:
        """The target with a broken sensor: its old place, unless that overloads it."""
        bold = self._balance.upset.weigh(tally)
        # An overload that appears in a calm grid is the drift of the broken sensor.
        calm = not bold and own.round - self._counted_at > _LATELY
        if not calm or self._backed_off:
            for sensor, share in enumerate([self._by_current, self._by_voltage]):
                excess = share - clip(share, -OVERLOADED, OVERLOADED)
                if calm and abs(excess) > self._excess[sensor] + _GROWN:
                    self._sane[sensor] = False
                self._excess[sensor] = abs(excess)
                if self._sane[sensor] and abs(share) <= CURRENT_LIMIT:
                    self._backed_off += 0.5 * excess
            self._backed_off = clip(self._backed_off, -_MOST_BACKED_OFF, _MOST_BACKED_OFF)
        else:
            self._sane[0] = self._sane[0] and abs(self._by_current - tally.share) <= _SANE
            self._sane[1] = self._sane[1] and abs(self._by_voltage - tally.share) <= _SANE
        place = self._level(tally) + self._offset - self._grid.droop * self._backed_off
        return last + self._gain(tally) * (place - last)

    def pursuit(self, own: Own, tally: Tally, share: float) -> float:
        """How far its setpoint should move while it is cut out."""
        lasting = own.round - self._counted_at > _LATELY
        if lasting:
            self._cut_out_at = own.round
        bold = self._balance.upset.weigh(tally)
        spent = not tally.all_free or abs(tally.share) > _HEAVY
        if spent and not bold and abs(tally.voltage_error()) >= GROSS_ERROR:
            return tally.voltage_error() / 2.0  # the others cannot restore it alone
        gap = tally.share - share
        loose = max(_LOOSE, (_HEAVY - max(abs(tally.share), abs(share))) / 3.0)
        if bold and not lasting:
            loose = 0.0  # it may soon be counted again, and should have no gap to close then
        if abs(gap) <= loose:
            return 0.0
        if not bold:
            gap -= clip(gap, _CREEP - loose, loose - _CREEP)
        return self._gain(tally) * self._balance.impedance * gap

    def rejoin(self, own: Own, tally: Tally, share: float, last: float, target: float) -> float:
        """The target while it is counted: a gap left from being cut out is closed gently."""
        self._counted_at = own.round
        if abs(share - tally.share) <= _BACK:
            self._cut_out_at = NEVER
        bold = tally.epoch <= self._balance.upset.bold_until
        if bold or self._cut_out_at <= max(own.joined_at, own.held_at):
            return target
        most = _RETURNING * float(epoch_spacing(self._grid.size)) * self._grid.droop
        return clip(target, last - most, last + most)

    def _level(self, tally: Tally) -> float:
        return 1.0 + self._grid.droop * tally.share

    def _gain(self, tally: Tally) -> float:
        """The part of the rating that is counted, and so takes up what all followers shed."""
        balance, me = self._balance, self._balance.site.index
        others = 1.0 - balance.absent(tally)
        if tally.readings[me] is not None:
            others -= self._grid.ratings[me] / balance.rating
        return max(others, _LEAST_GAIN)
