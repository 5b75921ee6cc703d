"""Where the setpoint goes: toward a target from the census, and with the neighbors in between."""

from math import nan
from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.census.balance import Balance
from gridsieve.census.blind import Blind
from gridsieve.census.follower import Follower
from gridsieve.census.leash import Leash
from gridsieve.census.message import Message
from gridsieve.census.neighbor import NEVER
from gridsieve.census.own import Own
from gridsieve.census.physics import at_limit
from gridsieve.census.ranks import clip, toward, widen
from gridsieve.census.site import Site
from gridsieve.census.tally import Tally

_PULL: Final = 0.4  # toward the census's target, each round ...
_GENTLE_PULL: Final = 0.12  # ... and for the last part, so that trims in different rounds overlap
_SMALL: Final = 0.005  # that part, in share
_SHARE_GAIN: Final = 0.6  # times the droop
_VOLTAGE_GAIN: Final = 0.1
_VOLTAGE_BAND: Final = 0.002  # smaller errors are left to the census
_STRAY: Final = 24  # rounds after a majority's census, in which a wild minority's is ignored
_OVERLAP: Final = 60  # rounds between two epochs, on slow links
_MUCH: Final = 0.1  # of share
_TARGET_LASTS: Final = 20  # rounds without steering
_COMPOSURE: Final = 8  # rounds after a hold, before it moves again


@mypyc_attr(allow_interpreted_subclasses=True)
class Steering:
    def __init__(self, site: Site) -> None:
        self.grid = site.grid
        self.balance = Balance(site)
        self.target = nan
        self._tally: Tally | None = None  # that the target comes from
        self._steered: i64 = NEVER
        self._majority_at: i64 = NEVER
        self._leash = Leash(site, self.balance.impedance)
        self._follower = Follower(self.balance)
        self._blind = Blind(self.balance)

    def setpoint(self, own: Own, message: Message, anchor: float) -> float:
        """``anchor`` is what the voltage estimate would be if nothing had happened since."""
        resuming = own.round - own.held_at <= _COMPOSURE
        resumed = own.round - self._steered > _TARGET_LASTS
        if resuming or resumed:
            self.target = own.setpoint
        if resumed:
            self.balance.upset.forget()
        self._leash.watch(message, resumed or own.sensor_fault, resuming or own.pinned)
        self._blind.watch(message)
        self._steered = own.round
        if own.sensor_fault:
            self._follower.blinded = True
        if resuming:
            self._tally = None
            return own.setpoint
        tally, counted = own.tally, own.counted
        if tally is not None and tally is not self._tally:
            if tally.majority:
                self._majority_at = tally.epoch
            if tally.majority or tally.credible or tally.epoch - self._majority_at > _STRAY:
                self._retarget(own, tally)
            self._tally = tally
        way = self.target - own.setpoint
        small = clip(way, -_SMALL * self.grid.droop, _SMALL * self.grid.droop)
        setpoint = own.setpoint + _PULL * (way - small) + _GENTLE_PULL * small
        if own.sensor_fault or own.cut_out:
            return setpoint
        # The estimates' errors count only as far as this node's own readings bear them out.
        error = self.share_error(own, message)
        if counted is not None:
            error = toward(error, counted.share - message.share)
        setpoint += _SHARE_GAIN * self.grid.droop * error
        if tally is not None and tally.majority and counted is not None:
            sag = counted.voltage - message.voltage
            error = toward(toward(anchor - message.est_voltage, sag), sag + 1.0 - tally.voltage)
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

    def _retarget(self, own: Own, tally: Tally) -> None:
        counted, last = own.counted, self.target
        if counted is None or counted.reading is None:
            if own.sensor_fault:
                self.target = self._blind.target(own.round, tally, last)
            return
        tally = self._leash.view(own.round, tally, counted.share)
        reference = counted.reference
        if at_limit(self.grid.accuracy, counted.share):
            reference = counted.voltage + self.grid.droop * counted.share
        if own.cut_out:
            step = self._follower.pursuit(own, tally, counted.reading.share)
            target = reference + step if step else last
        else:
            target = reference + self.balance.correction(tally, counted.reading)
            target = last + self._weight(tally, counted.share) * (target - last)
            target = self._follower.rejoin(own, tally, counted.share, last, target)
        self.target = self._leash.restrain(own.round, tally, counted.share, last, target)
        self._blind.mark(own.round, tally, self.target)

    def _weight(self, tally: Tally, share: float) -> float:
        """Of the new target against the last, if its census was sampled before that took effect.

        Left apart, odd and even ones can settle on two levels, and setpoints flip between them.
        So the new one counts in full only while there is much to mend. A minority has no voltage
        to hold it to one level, so it flips even while it is upset.
        """
        if self._tally is None or tally.epoch - self._tally.epoch > _OVERLAP:
            return 1.0
        to_mend = max(abs(share - tally.share), self.balance.upset.size if tally.majority else 0.0)
        return 0.5 + 0.5 * min(1.0, to_mend / _MUCH)
