"""A noisy sensor on a converter that may be in a transient. Noise shows in no mean of the samples.

So each sensor's moves are held against the others'. A true current that does not come by the lines
moves the voltage by about the droop at least, and no current moves it by much over the impedance.
The first is taken across two samples, as loads that alternate may catch the voltage halfway.
What is left unexplained goes into a cumulative sum, which any well explained move empties.
"""

from math import hypot, pi
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.params import EASE_PER_ROUND, FAULT_SHARE, FAULT_VOLTAGE, NOISE_SIGMAS, clip
from gridsieve.control.sample import Sample
from gridsieve.control.site import Site

# Samples may catch one value at its peaks and miss another's. journal/transients.md has how far.
_LEAST_ANSWER: Final = 0.7  # of the droop
_THROUGH_LINES: Final = 1.5  # times their currents' change
_SURPRISES: Final = 2.0  # so that noise seldom passes for a sine, even for one sample
# In the least faults that must be named:
_CALM: Final = 1.0 / 3.0  # a move that needs no cause
_MOST_MOVE: Final = 2.0  # that one sample counts for, so that a single step is no noise
_NOISE: Final = 5.0  # the sum at which a sensor is noisy


@final
class Ripple:
    """One that keeps step with the rounds looks like a bias, a drift or noise in the samples."""

    def __init__(self) -> None:
        self.missed = self._last = 0.0

    def take(self, ripple: float, change: float) -> None:
        """A peak in one round alone is a load step's."""
        before, self._last = self._last, max(ripple - abs(change), 0.0)
        self.missed = min(before, self._last)


@final
class Hum:
    """A stiff converter carries an inverter's ripple alone, so that only its ammeter shows it.

    But a sine's alias is a sine, in which each change follows from the two before. Noise does not.
    """

    def __init__(self) -> None:
        self._change = self._earlier = self._ripple = self._surprise = 0.0
        self._product = self._square = 0.0  # running means, whose ratio gives the frequency

    def unforeseen(self, ripple: float, change: float) -> float:
        """What a sine within the ripple does not explain of the change across two samples."""
        last, earlier = self._change, self._earlier
        ratio = clip(self._product / self._square, -2.0, 2.0) if self._square else 0.0
        surprise = abs(change + earlier - ratio * last)
        whole = abs(change + last)
        left = max(_SURPRISES * (surprise + self._surprise), whole - min(ripple, self._ripple))
        self._product += EASE_PER_ROUND * ((change + earlier) * last - self._product)
        self._square += EASE_PER_ROUND * (last * last - self._square)
        self._change, self._earlier, self._ripple, self._surprise = change, last, ripple, surprise
        return min(whole, left)


@final
class Unrest:
    def __init__(self, site: Site) -> None:
        # The changes since the sample before. That of the lines is the sum of their sizes.
        self.swing = self.rise = self.lines = self.move = 0.0
        self.voltage_ripple, self.share_ripple, self._line_ripple = Ripple(), Ripple(), Ripple()
        self._hum = Hum()
        make, accuracy, slowest = site.make, site.make.accuracy, site.slowest
        delay = pi / 2.0 * slowest.answer_ms / site.round_ms  # in radians of a swing of 4 rounds
        self._least = _LEAST_ANSWER * make.droop * (1.0 - make.droop_error) / hypot(1.0, delay)
        self._most = slowest.impedance
        self._voltage_step = 2.0 * accuracy.voltage_rounding
        self._current_step = 2.0 * site.current_rounding
        healthy = NOISE_SIGMAS * accuracy.voltage_noise + self._voltage_step
        self._calm_voltage = max(_CALM * FAULT_VOLTAGE, healthy)
        healthy = NOISE_SIGMAS * accuracy.current_noise + self._current_step
        self._calm_current = max(_CALM * FAULT_SHARE, healthy)
        self._lone_swings = self._lone_rises = 0.0  # the two sums
        self._voltage = self._current = self._setpoint = 0.0
        self._lines = vec[float]([0.0] * len(site.grid.feeders[site.index]))
        self._earlier_lines = self._lines[:]

    @property
    def is_noise(self) -> bool:
        return max(self._lone_swings, self._lone_rises) > _NOISE

    def start(self, sample: Sample) -> None:
        """Take a sample that follows no other."""
        self.swing = self.rise = 0.0
        self._keep(sample)
        self._keep(sample)

    def take(self, sample: Sample) -> None:
        swing, rise = sample.voltage - self._voltage, sample.share - self._current
        long_swing = abs(swing + self.swing)
        long_rise = self._hum.unforeseen(sample.share_ripple, rise)
        # A loop takes back its miss smoothly, and may need no change of the current for that.
        jolt = min(abs(swing), abs(swing - self.swing))
        lines = long_lines = 0.0
        for line in range(i64(len(self._lines))):
            lines += abs(sample.line_currents[line] - self._lines[line])
            long_lines += abs(sample.line_currents[line] - self._earlier_lines[line])
        self.swing, self.rise, self.lines = swing, rise, lines
        self.move = sample.setpoint - self._setpoint
        self.voltage_ripple.take(sample.voltage_ripple, swing)
        self.share_ripple.take(sample.share_ripple, rise)
        self._line_ripple.take(sample.line_ripple, lines)
        self._keep(sample)
        cause = self._most * (abs(rise) + lines + self._current_step) + abs(self.move)
        sign = (long_swing + self._voltage_step) / self._least + _THROUGH_LINES * long_lines
        cause += self._most * (self.share_ripple.missed + self._line_ripple.missed)
        sign += self.voltage_ripple.missed / self._least
        cause, sign = max(cause, self._calm_voltage), max(sign, self._calm_current)
        self._lone_swings = _summed(self._lone_swings, jolt, cause, FAULT_VOLTAGE)
        self._lone_rises = _summed(self._lone_rises, long_rise, sign, FAULT_SHARE)

    def _keep(self, sample: Sample) -> None:
        self._voltage, self._current, self._setpoint = sample.voltage, sample.share, sample.setpoint
        for line in range(i64(len(self._lines))):
            self._earlier_lines[line] = self._lines[line]
            self._lines[line] = sample.line_currents[line]


def _summed(total: float, move: float, explained: float, fault: float) -> float:
    return clip(total + min(move / fault, _MOST_MOVE) - explained / fault, 0.0, 2.0 * _NOISE)
