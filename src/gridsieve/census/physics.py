"""The two laws that readings must obey, with tolerances from the sensors' data sheet."""

from typing import Final

from gridsieve.census.sample import CURRENT_LIMIT
from gridsieve.census.site import Accuracy, Grid

_SIGMAS: Final = 4.0  # a healthy sensor's noise is cut off here
_SLACK: Final = 1e-6


def share_tolerance(accuracy: Accuracy, share: float) -> float:
    """How far a healthy current sensor that reads ``share`` can be from the truth."""
    return _tolerance(share, accuracy.current_error, accuracy.current_noise)


def voltage_tolerance(accuracy: Accuracy, voltage: float) -> float:
    return _tolerance(voltage, accuracy.voltage_error, accuracy.voltage_noise)


def _tolerance(reading: float, error: float, noise: float) -> float:
    return (abs(reading) * error + _SIGMAS * noise * (1.0 + error)) / (1.0 - error) + _SLACK


def at_limit(accuracy: Accuracy, share: float) -> bool:
    return abs(share) + share_tolerance(accuracy, share) >= CURRENT_LIMIT


def obeys_converter(grid: Grid, voltage: float, share: float, reference: float) -> bool:
    """Whether healthy sensors can have read this from a converter. Never false if they did."""
    accuracy = grid.accuracy
    share_slack = share_tolerance(accuracy, share)
    if abs(share) > CURRENT_LIMIT + share_slack:
        return False
    excess = voltage + grid.droop * share - reference
    if excess * share < 0.0 and at_limit(accuracy, share):
        return True  # at its limit a converter falls short of its reference
    return abs(excess) <= voltage_tolerance(accuracy, voltage) + grid.droop * share_slack


def obeys_ohm(
    accuracy: Accuracy, near: float, far: float, resistance: float, current: float
) -> bool:
    """Whether a line's current, as sensed at its near end, fits the voltages at its two ends.

    These are census readings. Half the noise of a sample is 8 sigma of the difference of two.
    """
    slack = 2.0 * _tolerance(max(near, far), accuracy.voltage_error, accuracy.voltage_noise / 2.0)
    current_slack = share_tolerance(accuracy, current)
    slack += resistance * (current_slack + accuracy.line_error * (abs(current) + current_slack))
    return abs(near - resistance * current - far) <= slack
