"""The policy that gridsieve is about: average neighbors only as far as a value is backed.

An estimate never leaves the span of three things: the node's own reading, what more than
``f`` neighbors read, and the census fence. Each end of that span was sensed lately by some
healthy node, so the range promise holds whatever the screen has or has not caught.
"""

from math import isnan, nan
from typing import Any, Final

from librt.vecs import append, vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.anchor import Anchor
from gridsieve.control.balance import Balance
from gridsieve.control.message import OLDEST_QUOTE, Message
from gridsieve.control.neighbor import NEVER, SUSPECT, TIMELY, Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.physics import at_limit
from gridsieve.control.policy import Policy
from gridsieve.control.ranks import clip, widen
from gridsieve.control.site import Site
from gridsieve.control.tally import Tally

_INPUT_WEIGHT: Final = 0.2
_JITTER: Final = 0.02  # differences in share up to this, plus the noise, are damped
_JITTER_DAMPING: Final = 0.87
_BAND: Final = 0.04  # a node that the census found further than this from the mean share ...
_SHARE_GAP: Final = 0.096  # ... enters no more than that, so honest estimates stay within this
_VOLTAGE_GAP: Final = 0.010
_ENOUGH_DOUBT: Final = 25.0  # rounds apart
_LITTLE_DOUBT: Final = 10.0
_MOST_DOUBT: Final = 30.0
_CLOSE: Final = 0.3  # of the gap
_PATIENCE: Final = 0.68
_FORGETTING: Final = 0.4

_PULL: Final = 0.4  # toward the census's target, each round
_SHARE_GAIN: Final = 0.6  # times the droop
_VOLTAGE_GAIN: Final = 0.25
_VOLTAGE_BAND: Final = 0.006  # smaller errors are left to the census

_APART: Final = Finding(SUSPECT, "its estimates stay far from this node's")
_REFUTED: Final = Finding(SUSPECT, "the lines at its bus contradict its voltage")


def backed_mean(last: float, own_input: float, quoted: vec[float], f: i64) -> float:
    low, high = widen(min(last, own_input), max(last, own_input), quoted, f)
    total = last
    for value in quoted:
        total += clip(value, low, high)
    return (1.0 - _INPUT_WEIGHT) * total / float(len(quoted) + 1) + _INPUT_WEIGHT * own_input


@mypyc_attr(allow_interpreted_subclasses=True)
class Screened(Policy):
    def __init__(self, site: Site, options: dict[str, Any]) -> None:
        super().__init__(site, options)
        accuracy = site.grid.accuracy
        slots = len(site.neighbors)
        self._voltage_gap = _VOLTAGE_GAP + 4.0 * accuracy.voltage_noise
        self._share_gap = _SHARE_GAP + 4.0 * accuracy.current_noise
        self._jitter = _JITTER + 4.0 * accuracy.current_noise
        self._doubt = vec[float]([0.0] * slots)
        self._gap = vec[float]([0.0] * slots)
        self._rise = vec[float]([0.0] * slots)
        self._judged = vec[i64]([NEVER] * slots)
        self._apart = [False] * slots
        self._anchor = Anchor()
        self._balance = Balance(site)
        self._tally: Tally | None = None  # that the target comes from
        self._target = nan
        self._steered: i64 = -1
        self._offset = 0.0  # of the target from the island's mean setpoint

    def screens(self) -> bool:
        return True

    def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
        """Doubt a neighbor whose sums are right but whose values cannot be.

        Estimates are compared round for round, so delay adds nothing to the gap.
        """
        message, slot = neighbor.message, neighbor.slot
        tally = own.tally
        if tally is not None and tally.count > 1 and not tally.credible:
            return None  # nothing shows who is off, and leaving others out would keep it so
        if own.joined and not own.sensor_fault:
            voltage, share = own.said(message.round)
        elif tally is not None and tally.credible:
            voltage, share = clip(tally.voltage, tally.low_voltage, tally.high_voltage), tally.share
        else:
            others = [
                each.message for each in own.neighbors if each.linked and not each.message.flags
            ]
            if len(others) <= 2 * self.site.grid.f:
                return neighbor.doubt
            voltage = sorted([each.est_voltage for each in others])[len(others) // 2]
            share = sorted([each.est_share for each in others])[len(others) // 2]
        gap = max(
            abs(message.est_voltage - voltage) / self._voltage_gap,
            abs(message.est_share - share) / self._share_gap,
        )
        doubt = self._doubt[slot] + self._weigh(own, neighbor, gap, share)
        self._doubt[slot] = clip(doubt, 0.0, _MOST_DOUBT)
        self._apart[slot] = doubt >= _ENOUGH_DOUBT or (self._apart[slot] and doubt > _LITTLE_DOUBT)
        if self._apart[slot]:
            return _APART
        if tally is not None and tally.refutes(neighbor.index, self.site.index):
            return _REFUTED
        return None

    def _weigh(self, own: Own, neighbor: Neighbor, gap: float, share: float) -> float:
        """The doubt that the time since the neighbor's last message adds, or takes away."""
        slot = neighbor.slot
        rounds = neighbor.message.round - self._judged[slot]
        last_gap, last_rise = self._gap[slot], self._rise[slot]
        fresh = rounds > OLDEST_QUOTE
        self._judged[slot] = neighbor.message.round
        self._gap[slot], self._rise[slot] = gap, 0.0 if fresh else gap - last_gap
        if fresh:
            return 0.0
        if last_rise > 1.0 and max(gap, last_gap - last_rise) < _CLOSE and last_gap - gap > 1.0:
            return _ENOUGH_DOUBT  # out and straight back, which no average does
        if last_gap <= 1.0:
            return -_FORGETTING * float(rounds)
        # Honest estimates can lie apart too, until a census covers a load step or a new link.
        tally, counted = own.tally, own.counted
        covered = (
            tally is not None
            and counted is not None
            and tally.readings[neighbor.index] is not None
            and abs(share - counted.share) <= _BAND
        )
        return float(rounds) * (1.0 if covered or rounds > TIMELY else _PATIENCE)

    def prepare(self, own: Own, message: Message) -> None:
        voltages = vec[float](capacity=len(message.quoted))
        shares = vec[float](capacity=len(message.quoted))
        for neighbor in own.neighbors:
            if neighbor.usable:
                voltages = append(voltages, neighbor.message.voltage)
                shares = append(shares, neighbor.message.share)
        f = self.site.grid.f
        low_voltage, high_voltage = widen(message.voltage, message.voltage, voltages, f)
        low_share, high_share = widen(message.share, message.share, shares, f)
        tally, counted = own.tally, own.counted
        if tally is not None:
            self._anchor.follow(tally, own.round)
            low_voltage = min(low_voltage, self._anchor.low)
            high_voltage = max(high_voltage, self._anchor.high)
            message.input_voltage = tally.voltage + self._anchor.bias
            if counted is not None and not own.sensor_fault:
                message.input_voltage += message.voltage - counted.voltage
        if tally is not None and tally.credible:
            message.input_share = self._share_input(own, tally, message.share)
            low_share = min(low_share, tally.low_share)
            high_share = max(high_share, tally.high_share)
            if counted is not None:
                low_share = min(low_share, counted.low_share)
                high_share = max(high_share, counted.high_share)
        message.low_voltage, message.high_voltage = low_voltage, high_voltage
        message.low_share, message.high_share = low_share, high_share

    def _share_input(self, own: Own, tally: Tally, share: float) -> float:
        """The census's mean share, and as much of the node's own difference as is news."""
        if own.pinned or own.sensor_fault:
            return tally.share
        difference = share - tally.share
        difference -= _JITTER_DAMPING * clip(difference, -self._jitter, self._jitter)
        if own.counted is None or abs(own.counted.share - tally.share) > _BAND:
            difference = clip(difference, -_BAND, _BAND)
        return tally.share + difference

    def rule(self, message: Message) -> tuple[float, float]:
        f = self.site.grid.f
        voltage = backed_mean(
            message.last_voltage, message.input_voltage, message.quoted_voltages, f
        )
        share = backed_mean(message.last_share, message.input_share, message.quoted_shares, f)
        return (
            clip(voltage, message.low_voltage, message.high_voltage),
            clip(share, message.low_share, message.high_share),
        )

    def steer(self, own: Own, message: Message) -> float:
        """Head for the census's target, and lean on the estimates for what has happened since."""
        if isnan(self._target) or own.round - self._steered > 20:
            self._target = own.setpoint
        self._steered = own.round
        tally = own.tally
        if tally is not None and tally is not self._tally:
            self._tally = tally
            self._retarget(own, tally)
        setpoint = own.setpoint + _PULL * (self._target - own.setpoint)
        if own.sensor_fault:
            return setpoint
        grid = self.site.grid
        setpoint += _SHARE_GAIN * grid.droop * self._share_error(own, message)
        if tally is not None and tally.majority:
            error = 1.0 + self._anchor.bias - message.est_voltage
            setpoint += _VOLTAGE_GAIN * (error - clip(error, -_VOLTAGE_BAND, _VOLTAGE_BAND))
        return setpoint

    def _share_error(self, own: Own, message: Message) -> float:
        """How far the neighbors' estimates lie above this node's of the same rounds."""
        gaps = vec[float](capacity=len(message.quoted))
        for i in range(len(message.quoted)):
            said = own.said(message.round - message.quoted_ages[i])[1]
            gaps = append(gaps, message.quoted_shares[i] - said)
        low, high = widen(0.0, 0.0, gaps, self.site.grid.f)
        total = 0.0
        for i in range(len(gaps)):
            total += clip(gaps[i], low, high) / float(max(message.quoted_ages[i], 1))
        return total / float(len(gaps) + 1)

    def _retarget(self, own: Own, tally: Tally) -> None:
        grid = self.site.grid
        level = 1.0 + grid.droop * tally.share
        counted = own.counted
        if counted is not None and counted.reading is not None:
            reference = counted.reference
            if at_limit(grid.accuracy, counted.share):
                reference = counted.voltage + grid.droop * counted.share
            self._target = reference + self._balance.correction(tally, counted.reading)
            self._offset = self._target - level
        elif own.sensor_fault:
            self._target = level + self._offset  # blind, it keeps its place among the others
