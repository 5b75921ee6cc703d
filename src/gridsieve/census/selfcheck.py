"""A controller's watch over its own sensors, so that a broken one accuses nobody else."""

from math import isnan, sqrt
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.neighbor import NEVER
from gridsieve.census.physics import at_limit, obeys_converter
from gridsieve.census.ranks import clip
from gridsieve.census.residual import Residual
from gridsieve.census.sample import CURRENT_LIMIT, Sample
from gridsieve.census.site import Grid

_FULL_SCALE: Final = 500.0  # per unit; a small converter's lines can carry many times its rating
_LINGER: Final = 40  # rounds of good readings before a sensor counts as mended
_STUCK_AFTER: Final = 8  # samples in which a noisy sensor repeats itself, as a dead one does too
_FAINT: Final = 1e-9  # noise below this may be lost in rounding
_BIAS_WEIGHT: Final = 1.0 / 16.0
_BIAS_SIGMAS: Final = 1.3  # of one sample, which is 7 of the running mean
_JITTER_WEIGHT: Final = 1.0 / 32.0
_JITTER_LIMIT: Final = 4.0  # times the variance on the data sheet
_JITTER_CAP: Final = 16.0  # the most that one sample adds


def on_scale(raw: Sample) -> Sample:
    """The sample with nothing in it that neighbors would take for a malformed message."""
    total = abs(raw.voltage) + abs(raw.share)
    for current in raw.lines:
        total += abs(current)
    if total <= _FULL_SCALE:
        return raw
    lines = [_scaled(current) for current in raw.lines]
    return Sample(
        raw.round, _scaled(raw.voltage), _scaled(raw.share), raw.reference, raw.setpoint, lines
    )


def _scaled(reading: float) -> float:
    return 0.0 if isnan(reading) else clip(reading, -_FULL_SCALE, _FULL_SCALE)


@final
class SelfCheck:
    def __init__(self, grid: Grid) -> None:
        self.grid = grid
        self._fault_at: i64 = NEVER
        self._round: i64 = NEVER
        self._voltage = self._share = 0.0  # the last readings
        self._repeats: i64 = 0
        self._excess = 0.0  # by which the last readings missed the converter equation
        self._jitter = 0.0
        current_noise = grid.droop * grid.accuracy.current_noise
        voltage_noise = grid.accuracy.voltage_noise
        self._variance = (
            2.0 * (voltage_noise * voltage_noise + current_noise * current_noise) + 1e-8
        )
        gain = (
            1.1 * grid.accuracy.voltage_error
            + grid.droop * CURRENT_LIMIT * grid.accuracy.current_error
        )
        self._bias = 0.0
        self._bias_limit = gain + _BIAS_SIGMAS * sqrt(self._variance / 2.0)
        self._most = 3.0 * self._bias_limit
        self._residual = Residual(grid, sqrt(self._variance / 2.0))

    def passes(self, sample: Sample) -> bool:
        """Take a new sample. False from a fault until some time after it."""
        grid = self.grid
        if sample.round - self._round > _LINGER:
            self._bias = self._jitter = 0.0  # the sensor may have been mended meanwhile
            self._residual.forget()
        self._round = sample.round
        repeated = (sample.voltage == self._voltage and grid.accuracy.voltage_noise > _FAINT) or (
            sample.share == self._share and grid.accuracy.current_noise > _FAINT
        )
        self._repeats = self._repeats + 1 if repeated else 0
        self._voltage, self._share = sample.voltage, sample.share
        changed = False
        if not at_limit(grid.accuracy, sample.share):
            excess = sample.voltage + grid.droop * sample.share - sample.reference
            self._bias += _BIAS_WEIGHT * (clip(excess, -self._most, self._most) - self._bias)
            step, self._excess = excess - self._excess, excess
            surprise = min(step * step / self._variance, _JITTER_CAP)
            self._jitter += _JITTER_WEIGHT * (surprise - self._jitter)
            changed = self._residual.changed(sample, excess)
        else:
            self._residual.forget()
            self._jitter -= _JITTER_WEIGHT * self._jitter
            self._bias -= _BIAS_WEIGHT * self._bias
        if (
            changed
            or self._repeats >= _STUCK_AFTER
            or abs(self._bias) > self._bias_limit
            or self._jitter > _JITTER_LIMIT
            or not obeys_converter(grid, sample.voltage, sample.share, sample.reference)
        ):
            self._fault_at = sample.round
        return sample.round - self._fault_at >= _LINGER
