"""Sensor faults that are too small for the data sheet, found as a change from the usual.

Readings miss the converter equation by their gain errors, and those are fixed. So once a node
has seen what is usual, it need only allow for what they add as the readings move. A step may be
a sensor that mends as well as one that breaks, so it is named once and then becomes the usual.
A creep is no repair, and is named for as long as it lasts. With noisy sensors a repair can be too
small to name and yet pass for a creep, so such a step toward zero becomes the usual too.
"""

from math import inf
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.sample import Sample
from gridsieve.census.site import Grid

_HALF: Final = 16  # samples; a step is a difference between the means of two such stretches
# The least step and creep: in share, and in the noise of one sample.
_STEP: Final = 0.045
_STEP_SIGMAS: Final = 2.3
_CREEP: Final = 0.11
_CREEP_SIGMAS: Final = 3.0
_BLUR_SIGMAS: Final = 1.6  # noise can shrink a step, and then swell it as a creep, by this in all


@final
class Residual:
    def __init__(self, grid: Grid, noise: float) -> None:
        self._grid = grid
        self._step = max(_STEP * grid.droop, _STEP_SIGMAS * noise)
        self._creep = max(_CREEP * grid.droop, _CREEP_SIGMAS * noise)
        self._repair = self._creep - _BLUR_SIGMAS * noise
        self._ring = vec[float]([0.0] * (2 * _HALF))
        self.forget()

    def forget(self) -> None:
        self._count: i64 = 0
        self._learns_at: i64 = 2 * _HALF  # the count at which the mean becomes the usual
        self._older = self._newer = self._usual = 0.0  # means
        self._low_voltage = self._low_share = inf
        self._high_voltage = self._high_share = -inf

    def changed(self, sample: Sample, excess: float) -> bool:
        """Take by how much a sample misses the equation."""
        ring, count, part = self._ring, self._count, excess / float(_HALF)
        aged = ring[(count - _HALF) % (2 * _HALF)] if count >= _HALF else 0.0
        self._older += aged - (ring[count % (2 * _HALF)] if count >= 2 * _HALF else 0.0)
        self._newer += part - aged
        ring[count % (2 * _HALF)] = part
        self._count = count + 1
        allowed = self._gain_errors(sample)
        if self._count < 2 * _HALF:
            return False
        mean = (self._older + self._newer) / 2.0
        step = abs(self._newer - self._older) - allowed
        if step > self._step:
            self.forget()
            return True
        if step > self._repair and abs(self._newer) < abs(self._older):
            self._learns_at = self._count + 2 * _HALF
        if self._count <= self._learns_at:
            self._usual = mean
        return abs(mean - self._usual) > allowed + self._creep

    def _gain_errors(self, sample: Sample) -> float:
        """The most that they can have added between any two of the samples so far."""
        self._low_voltage = min(self._low_voltage, sample.voltage)
        self._high_voltage = max(self._high_voltage, sample.voltage)
        self._low_share = min(self._low_share, sample.share)
        self._high_share = max(self._high_share, sample.share)
        accuracy = self._grid.accuracy
        voltage = accuracy.voltage_error * (self._high_voltage - self._low_voltage)
        share = accuracy.current_error * (self._high_share - self._low_share)
        return voltage + self._grid.droop * share
