"""The policy that gridsieve is about: average neighbors only as far as a value is backed."""

from math import isnan, nan
from typing import Any, Final

from librt.vecs import append, vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.balance import Balance
from gridsieve.control.doubt import Doubt
from gridsieve.control.inputs import Inputs
from gridsieve.control.message import Message
from gridsieve.control.neighbor import NEVER, SUSPECT, Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.physics import at_limit
from gridsieve.control.policy import Policy
from gridsieve.control.ranks import clip, widen
from gridsieve.control.reading import PINNED
from gridsieve.control.site import Site
from gridsieve.control.tally import Tally

_INPUT_WEIGHT: Final = 0.2

_PULL: Final = 0.4  # toward the census's target, each round
_SHARE_GAIN: Final = 0.6  # times the droop
_VOLTAGE_GAIN: Final = 0.25
_VOLTAGE_BAND: Final = 0.002  # smaller errors are left to the census
_OVERLAP: Final = 24  # rounds between two epochs
_STIRRED: Final = 120
_LONG_GONE: Final = 110
_COMPOSURE: Final = 8
_JUMP: Final = 0.01
_TARGET_LASTS: Final = 20  # rounds without steering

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
        self._doubts = [Doubt(site.grid) for _ in site.neighbors]
        self._inputs = Inputs(site.grid)
        self._balance = Balance(site)
        self._tally: Tally | None = None  # that the target comes from
        self._target = nan
        self._steered: i64 = -1
        self._share = self._reference = 0.0
        self._stirred_at: i64 = NEVER
        self._majority_at: i64 = NEVER
        self._moved_at = vec[i64]([NEVER] * site.grid.size)
        self._offset = 0.0  # of the target from the island's mean setpoint

    def screens(self) -> bool:
        return True

    def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
        doubt = self._doubts[neighbor.slot].weigh(own, neighbor)
        if doubt is None and own.tally and own.tally.refutes(neighbor.index, self.site.index):
            return _REFUTED
        return doubt

    def recall(self, own: Own, neighbor: Neighbor) -> Finding | None:
        return self._doubts[neighbor.slot].weigh(own, neighbor) or neighbor.doubt

    def prepare(self, own: Own, message: Message) -> None:
        self._inputs.fill(own, message)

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
        if isnan(self._target) or own.round - self._steered > _TARGET_LASTS:
            self._target = own.setpoint
        self._steered = own.round
        self._watch(own, message)
        if own.round - own.held_at <= _COMPOSURE:
            self._target = own.setpoint
            self._tally = None
            return own.setpoint
        tally = own.tally
        if tally is not None and tally is not self._tally:
            self._note_movers(own, tally)
            if tally.majority:
                self._majority_at = tally.epoch
            stirred = own.round - self._stirred_at <= _STIRRED
            if (
                tally.majority
                or tally.credible
                or (stirred and tally.epoch - self._majority_at > _OVERLAP)
            ):
                self._retarget(own, tally)
            self._tally = tally
        setpoint = own.setpoint + _PULL * (self._target - own.setpoint)
        if own.sensor_fault:
            return setpoint
        grid = self.site.grid
        error = self._share_error(own, message)
        if own.counted is not None:
            sensed = own.counted.share - message.share
            error = clip(error, min(0.0, sensed), max(0.0, sensed))
        setpoint += _SHARE_GAIN * grid.droop * error
        if tally is not None and tally.majority and own.counted is not None:
            # The estimate's error, as far as this node's own reading bears it out.
            error = self._inputs.voltage.value - message.est_voltage
            sensed = own.counted.voltage - message.voltage
            error = clip(error, min(0.0, sensed), max(0.0, sensed))
            sensed += 1.0 - tally.voltage
            error = clip(error, min(0.0, sensed), max(0.0, sensed))
            setpoint += _VOLTAGE_GAIN * (error - clip(error, -_VOLTAGE_BAND, _VOLTAGE_BAND))
        return setpoint

    def _watch(self, own: Own, message: Message) -> None:
        """Note a jump of the share that this node's own setpoint did not cause."""
        jump = abs(message.share - self._share)
        caused = abs(message.reference - self._reference) / self.site.grid.droop
        if jump > _JUMP + 5.0 * caused + 8.0 * self.site.grid.accuracy.current_noise:
            self._stirred_at = own.round
        self._share, self._reference = message.share, message.reference

    def _note_movers(self, own: Own, tally: Tally) -> None:
        for node, reading in enumerate(tally.readings):
            if reading is not None and not reading.flags & PINNED:
                if tally.epoch - self._moved_at[node] > _LONG_GONE:
                    self._stirred_at = own.round
                self._moved_at[node] = tally.epoch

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
        earlier = NEVER if self._tally is None else self._tally.epoch
        if counted is not None and counted.reading is not None:
            reference = counted.reference
            if at_limit(grid.accuracy, counted.share):
                reference = counted.voltage + grid.droop * counted.share
            if own.cut_out:
                step = self._balance.pursuit(tally, counted.reading)
                self._target = reference + step if step else self._target
                return
            target = reference + self._balance.correction(tally, counted.reading)
            if tally.epoch > self._balance.bold_until and tally.epoch - earlier <= _OVERLAP:
                # This census was sampled before the last took effect. Left apart, odd and even
                # ones can settle on two levels, and setpoints would flip between them.
                target = (self._target + target) / 2.0
            self._target = target
            self._offset = self._target - level
        elif own.sensor_fault:
            self._target = level + self._offset  # blind, it keeps its place among the others
