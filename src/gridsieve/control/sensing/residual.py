"""Sensor faults that no single sample shows: by the mean of its miss of the droop line.

That mean must stay within the data sheet's fixed errors. But one sensor's error can hide another's
fault, so the mean must not *change* either, by more than those errors add as the readings move. A
step may be a repair, so it is flagged once and then becomes the usual. A creep is no repair, and is
flagged for as long as it lasts. It adds up across a gap in the samples, and across a restart.

A healthy miss is ``a * voltage + b * current`` plus noise, with ``a`` and ``b`` fixed and within
the data sheet. So is any mean of it, with the same weights. A lag or a transient only widens
the interval in which the miss is known. So no load, however it moves, can fail a test.
"""

from math import copysign, hypot, sqrt
from struct import Struct
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.params import (
    BIAS_SIGMAS,
    CREEP_STEPS,
    EASE_PER_ROUND,
    FAULT_SHARE,
    NEVER,
    STEP_SHARE,
    clip,
)
from gridsieve.control.sensing.transient import Slopes
from gridsieve.control.site import Site

_LONG_WEIGHT: Final = 1.0 / 30.0  # with less, a repair could be flagged too late for promise 6
_CARRIED_STEPS: Final = CREEP_STEPS - 1.0  # across a gap; a sound sensor's noise may add a step
_DOUBLES: Final = 1e-8  # their rounding is all that a perfect sensor has
_MEMORY: Final = Struct("<4d")
_pack_memory: Final = _MEMORY.pack


@final
class Means:
    def __init__(self) -> None:
        self.least = self.most = 0.0  # of the miss, as the reference is known only within bounds
        self.voltage = self.current = self.size = 0.0  # the last is of the current's magnitude
        self.count: i64 = 0  # of the samples by then

    def copy(self, other: "Means") -> None:
        self.least, self.most = other.least, other.most
        self.voltage, self.current = other.voltage, other.current
        self.count = other.count


@final
class Residual:
    def __init__(self, site: Site, weight: float) -> None:
        make, accuracy = site.make, site.make.accuracy
        self._weight, self._span = weight, i64(1.0 / weight)  # the samples that a mean covers
        # The most that the fixed errors add to the miss, for each unit of the two readings.
        self._voltage_slope = accuracy.voltage_error / (1.0 - accuracy.voltage_error)
        error = accuracy.current_error + make.droop_error
        self._current_slope = make.droop * error / (1.0 - accuracy.current_error)
        # Noise and rounding are in the readings, so those errors scale them too.
        voltage_gain, current_gain = 1.0 + self._voltage_slope, make.droop + self._current_slope
        self._rounding = voltage_gain * accuracy.voltage_rounding
        self._rounding += current_gain * site.current_rounding
        noise = hypot(voltage_gain * accuracy.voltage_noise, current_gain * accuracy.current_noise)
        self.noise = noise
        self._most_noise = BIAS_SIGMAS * sqrt(weight / (2.0 - weight)) * noise + _DOUBLES
        self._step = max(STEP_SHARE * make.droop, sqrt(2.0) * self._most_noise)
        self._now, self._recent, self._older, self._usual = Means(), Means(), Means(), Means()
        self._least = self._most = 0.0  # the miss's means, before the slopes widen them
        self._last_least = self._last_most = 0.0  # the last sample's, after that
        self._slopes = Slopes(site, weight) if site.grid.dynamic else None
        self._round: i64 = NEVER
        self._count: i64 = 0
        self._has_usual = False  # no step has come since that was taken
        self._zeros = self._idle_miss = 0.0  # in a row, and their sum beyond the data sheet

    def memory(self) -> bytes:
        """The usual means, for the store. All are 0 if it has none."""
        usual = self._usual
        if not self._has_usual:
            return bytes(_MEMORY.size)
        return _pack_memory(usual.least, usual.most, usual.voltage, usual.current)

    def recall(self, memory: bytes) -> None:
        if len(memory) == _MEMORY.size:
            usual = self._usual
            usual.least, usual.most, usual.voltage, usual.current = _MEMORY.unpack(memory)
            self._has_usual = usual.voltage > 0.0

    def least_creep(self) -> float:
        return CREEP_STEPS * self._step

    def passes(
        self,
        round: i64,
        voltage: float,
        current: float,
        least: float,
        most: float,
        slopes: Slopes | None = None,
    ) -> bool:
        """Take a sample off the limits, which misses the droop line by ``least`` to ``most``."""
        if round - self._round > self._span:
            self._count = 0  # the sensor may have been mended meanwhile
        self._round = round
        self._count += 1
        now, weight = self._now, max(self._weight, 1.0 / float(self._count))
        now.least = self._least = self._least + weight * (least - self._least)
        now.most = self._most = self._most + weight * (most - self._most)
        if slopes is not None and self._slopes is not None:
            self._slopes.ease(slopes, weight)
            least, most = now.least + self._slopes.below, now.most + self._slopes.above
            # Just after a step the capacitor carries the current, so it takes two to narrow these.
            now.least, now.most = min(least, self._last_least), max(most, self._last_most)
            self._last_least, self._last_most = least, most
        now.count = self._count
        now.voltage += weight * (voltage - now.voltage)
        now.current += weight * (current - now.current)
        now.size += weight * (abs(current) - now.size)
        if self._count < 2 * self._span:
            return True
        if self._count == 2 * self._span:
            self._take_as_usual()
            self._recent.copy(now)
        if self._count % self._span == 0:
            self._remember()
        if self._change_from(self._older) > self._step:
            # After a long transient, a step toward the line is a repair that is over.
            older, count, self._count = self._older, self._count, 0
            self._has_usual = False
            is_old = count - older.count > 2 * self._span
            return is_old and abs(now.least + now.most) < abs(older.least + older.most)
        fixed = self._voltage_slope * abs(now.voltage) + self._current_slope * now.size
        return (
            max(now.least, -now.most) <= fixed + self._rounding + self._most_noise
            and self._change_from(self._usual) <= self.least_creep()
        )

    def passes_as_idle(self, voltage: float, current: float, least: float, most: float) -> bool:
        """Take the same sample first. A dead ammeter that reads in steps may miss by very little.

        But its zeros tell when it died, and the mean since then has the least noise.
        """
        miss = least if self._now.least + self._now.most > 0.0 else -most
        self._idle_miss += miss - self._voltage_slope * abs(voltage) - self._rounding - _DOUBLES
        self._zeros += 1.0
        idle = current == 0.0 and self._idle_miss > 0.0
        fails = idle and self._idle_miss > BIAS_SIGMAS * self.noise * sqrt(self._zeros)
        if fails or not idle:
            self._idle_miss = self._zeros = 0.0
        return not fails

    def _take_as_usual(self) -> None:
        """A change across a gap may be a repair, so no more counts than a sound sensor can bear."""
        now, usual = self._now, self._usual
        crept = self._change_from(usual) if self._has_usual else 0.0
        crept = copysign(clip(crept, 0.0, _CARRIED_STEPS * self._step), now.least - usual.least)
        usual.copy(now)
        usual.least, usual.most, self._has_usual = now.least - crept, now.most - crept, True

    def _remember(self) -> None:
        """What a transient has blurred would hide a repair, or a creep for good."""
        now, usual = self._now, self._usual
        if self._slopes is not None:
            if now.most - now.least > max(self._step, self._recent.most - self._recent.least):
                return
            is_sharper = now.most - now.least < (usual.most - usual.least) / 2.0
            if is_sharper and usual.least <= now.least and now.most <= usual.most:
                usual.copy(now)
        self._older.copy(self._recent)
        self._recent.copy(now)

    def _change_from(self, then: Means) -> float:
        now = self._now
        change = max(now.least - then.most, then.least - now.most)
        return change - self.explained(now.voltage, now.current, then)

    def explained(self, voltage: float, current: float, then: Means) -> float:
        """The most that fixed errors and rounding have changed the miss by, at these readings."""
        by_voltage = self._voltage_slope * abs(voltage - then.voltage)
        return by_voltage + self._current_slope * abs(current - then.current) + 2.0 * self._rounding


def residuals(site: Site) -> list[Residual]:
    """At a small droop, the noise of the usual mean would hide a drift that must be named."""
    usual = Residual(site, EASE_PER_ROUND)
    hidden = usual.least_creep() > FAULT_SHARE * site.make.droop
    return [usual, Residual(site, _LONG_WEIGHT)] if hidden else [usual]
