"""Where the setpoint goes: toward a target from the census, and with the neighbors in between.

Every move of one converter is a load step to the others. So a node moves only as fast as its
evidence is good, and a node whose evidence liars could have made up soon stops.
"""

from math import inf, isnan, nan
from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.balance import Balance
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER
from gridsieve.control.own import Own
from gridsieve.control.physics import at_limit
from gridsieve.control.ranks import clip, widen
from gridsieve.control.sample import CURRENT_LIMIT
from gridsieve.control.site import Site
from gridsieve.control.tally import Tally
from gridsieve.control.windows import epoch_spacing

_PULL: Final = 0.4  # toward the census's target, each round
_SHARE_GAIN: Final = 0.6  # times the droop
_VOLTAGE_GAIN: Final = 0.25
_VOLTAGE_BAND: Final = 0.002  # smaller errors are left to the census
_OVERLAP: Final = 24  # rounds between two epochs
_FAR: Final = 0.02
_TARGET_LASTS: Final = 20  # rounds without steering
_COMPOSURE: Final = 8  # rounds after a hold, before it moves again

# A census that is not secure is followed only so far from where its nodes last agreed.
_LEASH: Final = 0.7  # share
_AGREED: Final = 0.01
_CLOSING: Final = 0.8
_SLACKENING: Final = 0.04  # for each census in which they agree
_JUMP: Final = 0.05  # of the own share; a load step, which gives the whole length back
_NEWCOMER: Final = 50  # rounds in which its own absence explains any gap
_WARY: Final = 0.006  # share per round, toward a census that is not credible
_RETURNING: Final = 0.0002  # the same at rest, after a time of being cut out ...
_LONG_CUT_OUT: Final = 130  # rounds; lost receipts make an honest node think so for fewer
_BACK: Final = 0.004  # ... until it is this near the others

_OVERLOADED: Final = 0.97  # a node with a broken sensor backs off if either sensor says this
_SMOOTHING: Final = 0.05
_MOST_BACKED_OFF: Final = 0.3


def _toward(error: float, sensed: float) -> float:
    """An error, as far as this node's own reading bears it out."""
    return clip(error, min(0.0, sensed), max(0.0, sensed))


@mypyc_attr(allow_interpreted_subclasses=True)
class Steering:
    def __init__(self, site: Site) -> None:
        self.grid = site.grid
        self.balance = Balance(site)
        self.target = nan
        self._tally: Tally | None = None  # that the target comes from
        self._steered: i64 = -1
        self._share = self._reference = 0.0  # as last sensed
        self._strayed = 0.0  # in share, on the word of censuses that are not secure
        self._majority_at: i64 = NEVER
        self._cut_out_at: i64 = NEVER
        self._counted_at: i64 = 0
        self._nearest = inf  # that its share has come to the others since they last agreed
        self._jumped_at: i64 = NEVER
        self._offset = 0.0  # of the target from the island's mean setpoint
        self._backed_off = 0.0
        self._by_current = self._by_voltage = 0.0  # its share by each sensor, smoothed

    def setpoint(self, own: Own, message: Message, anchor: float) -> float:
        """``anchor`` is what the voltage estimate would be if nothing had happened since."""
        resuming = own.round - own.held_at <= _COMPOSURE
        if resuming or isnan(self.target) or own.round - self._steered > _TARGET_LASTS:
            self.target = own.setpoint
        self._steered = own.round
        self._watch(own.round, message)
        if resuming:
            self._tally = None
            return own.setpoint
        tally, counted = own.tally, own.counted
        if tally is not None and tally is not self._tally:
            if tally.majority:
                self._majority_at = tally.epoch
            if tally.majority or tally.credible or tally.epoch - self._majority_at > _OVERLAP:
                self._retarget(own, tally)
            self._tally = tally
        setpoint = own.setpoint + _PULL * (self.target - own.setpoint)
        if own.sensor_fault or own.cut_out:
            return setpoint
        error = self.share_error(own, message)
        if counted is not None:
            error = _toward(error, counted.share - message.share)
        setpoint += _SHARE_GAIN * self.grid.droop * error
        if tally is not None and tally.majority and counted is not None:
            sag = counted.voltage - message.voltage
            error = _toward(_toward(anchor - message.est_voltage, sag), sag + 1.0 - tally.voltage)
            setpoint += _VOLTAGE_GAIN * (error - clip(error, -_VOLTAGE_BAND, _VOLTAGE_BAND))
        return setpoint

    def share_error(self, own: Own, message: Message) -> float:
        """How far the neighbors' estimates lie above this node's of the same rounds."""
        gaps = vec[float](capacity=len(message.quoted))
        for i in range(len(message.quoted)):
            said = own.said(message.round - message.quoted_ages[i])[1]
            gaps = append(gaps, message.quoted_shares[i] - said)
        low, high = widen(0.0, 0.0, gaps, self.grid.f)
        total = 0.0
        for i in range(len(gaps)):
            total += clip(gaps[i], low, high) / float(max(message.quoted_ages[i], 1))
        return total / float(len(gaps) + 1)

    def _watch(self, round: i64, message: Message) -> None:
        """Note a jump of the share that this node's own setpoint did not cause."""
        jump = abs(message.share - self._share)
        caused = abs(message.reference - self._reference) / self.grid.droop
        if jump > _JUMP + 5.0 * caused + 8.0 * self.grid.accuracy.current_noise:
            self._strayed, self._nearest, self._jumped_at = 0.0, inf, round
        implied = (message.reference - message.voltage) / self.grid.droop
        self._by_current += _SMOOTHING * (message.share - self._by_current)
        self._by_voltage += _SMOOTHING * (implied - self._by_voltage)
        self._share, self._reference = message.share, message.reference

    def _retarget(self, own: Own, tally: Tally) -> None:
        grid, counted = self.grid, own.counted
        level = 1.0 + grid.droop * tally.share
        if counted is None or counted.reading is None:
            if own.sensor_fault:  # blind, it keeps its place among the others
                lately = own.round - self._counted_at <= _LONG_CUT_OUT
                if self.balance.is_bold(tally) or lately or self._backed_off:
                    self._back_off()
                place = level + self._offset - grid.droop * self._backed_off
                self.target += self.balance.following(tally) * (place - self.target)
            return
        reference = counted.reference
        if at_limit(grid.accuracy, counted.share):
            reference = counted.voltage + grid.droop * counted.share
        if own.cut_out:
            if own.round - self._counted_at > _LONG_CUT_OUT:
                self._cut_out_at = own.round
            step = self.balance.pursuit(tally, counted.reading)
            target = reference + step if step else self.target
        else:
            self._counted_at = own.round
            target = reference + self.balance.correction(tally, counted.reading)
            earlier = NEVER if self._tally is None else self._tally.epoch
            bold = tally.epoch <= self.balance.bold_until
            level_off = tally.majority or abs(counted.share - tally.share) > _FAR
            if not (bold and level_off) and tally.epoch - earlier <= _OVERLAP:
                # This census was sampled before the last took effect. Left apart, odd and even
                # ones can settle on two levels, and setpoints would flip between them.
                target = (self.target + target) / 2.0
            if abs(counted.share - tally.share) <= _BACK:
                self._cut_out_at = NEVER
            if (
                self._cut_out_at > max(own.joined_at, own.held_at)
                and tally.epoch > self.balance.bold_until
            ):
                most = _RETURNING * float(epoch_spacing(grid.size)) * grid.droop
                target = clip(target, self.target - most, self.target + most)
        target = self._restrain(own, tally, counted.share, target)
        self.target = target
        self._offset, self._backed_off = target - level, 0.0

    def _restrain(self, own: Own, tally: Tally, share: float, target: float) -> float:
        gap = max(share - tally.low_share, tally.high_share - share)
        if tally.secure or gap <= _AGREED:
            self._strayed -= clip(self._strayed, -_SLACKENING, _SLACKENING)
            self._nearest = inf
            return target
        if own.round - own.joined_at <= _NEWCOMER:
            return target
        if gap < _CLOSING * self._nearest:  # honest nodes meet; a liar keeps its distance
            if self._nearest < inf:
                self._strayed = 0.0
            self._nearest = gap
        step = (target - self.target) / self.balance.impedance
        wanted = _toward(step, tally.share - share) if tally.majority else step  # not the voltage
        allowed = clip(wanted, -_LEASH - self._strayed, _LEASH - self._strayed)
        if not tally.credible and own.round - self._jumped_at > _NEWCOMER:
            most = _WARY * float(epoch_spacing(self.grid.size))
            low = -most if share > -_OVERLOADED else 0.0
            allowed = clip(allowed, low, most if share < _OVERLOADED else 0.0)
        self._strayed += allowed
        return target - (wanted - allowed) * self.balance.impedance

    def _back_off(self) -> None:
        """Either sensor may be the broken one. It must not be overloaded when that is mended."""
        for share in (self._by_current, self._by_voltage):
            if abs(share) <= CURRENT_LIMIT:
                self._backed_off += 0.5 * (share - clip(share, -_OVERLOADED, _OVERLOADED))
        self._backed_off = clip(self._backed_off, -_MOST_BACKED_OFF, _MOST_BACKED_OFF)
