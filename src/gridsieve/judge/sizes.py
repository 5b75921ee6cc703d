"""How far off a sensor must be before physics is sure to show it.

A node's readings must obey ``voltage + droop * share = reference``. Healthy sensors miss that by
their gain errors and noise, so any check has to allow for both gain errors. The sound sensor's
error may also point against the fault and hide that much of it, so it counts twice.
"""

import math
from typing import NamedTuple

from gridsieve.scenario.model import Event, Sensors

VOLTAGE_OFF = 0.02
SHARE_OFF = 0.15
_TOP_VOLTAGE = 1.1  # the readings at which the gain errors are taken
_TOP_SHARE = 1.5
_SIGMAS = 3.0


class Sizes(NamedTuple):
    promised: float
    sure: float  # never less than what is promised


def sizes(event: Event, sensors: Sensors, droop: float) -> Sizes:
    """For the voltage or current sensor that this event breaks, in that sensor's unit."""
    noise = _SIGMAS * math.hypot(sensors.voltage_noise, droop * sensors.current_noise)
    voltage = _TOP_VOLTAGE * sensors.voltage_error
    current = _TOP_SHARE * sensors.current_error * droop
    if event.fault == "noise":  # no steady error hides jitter
        voltage = current = 0.0
    if event.sensor == "voltage":
        return Sizes(VOLTAGE_OFF, max(VOLTAGE_OFF, voltage + 2 * current + noise))
    return Sizes(SHARE_OFF, max(SHARE_OFF, (2 * voltage + current + noise) / droop))
