"""How far off a sensor must be before physics is sure to show it.

A node's readings must obey ``voltage + droop * share = reference``. Healthy sensors miss that by
their gain errors and noise, so any check has to allow for both gain errors. The sound sensor's
error may also point against the fault and hide that much of it, so it counts twice.

The gain errors are fixed. So a node that has seen its sensors work need only allow for what they
add as the readings move.
"""

import math
from typing import NamedTuple

from gridsieve.scenario.model import Event, Sensors

VOLTAGE_OFF = 0.02
SHARE_OFF = 0.15
_TOP = 1.1, 1.5  # the voltage and the share at which the gain errors are taken
_SWING = 0.2, 3.0  # how far they may move
_SIGMAS = 3.0


class Sizes(NamedTuple):
    promised: float
    sure: float  # never less than what is promised
    change: float  # the same, to a node that knew the sensor sound


def sizes(event: Event, sensors: Sensors, droop: float) -> Sizes:
    """For the voltage or current sensor that this event breaks, in that sensor's unit."""
    noise = _SIGMAS * math.hypot(sensors.voltage_noise, droop * sensors.current_noise)
    promised = VOLTAGE_OFF if event.sensor == "voltage" else SHARE_OFF

    def shows(at_voltage: float, at_share: float) -> float:
        voltage = at_voltage * sensors.voltage_error
        current = at_share * sensors.current_error * droop
        if event.fault == "noise":  # no steady error hides jitter
            voltage = current = 0.0
        if event.sensor == "voltage":
            return max(promised, voltage + 2 * current + noise)
        return max(promised, (2 * voltage + current + noise) / droop)

    return Sizes(promised, shows(*_TOP), shows(*_SWING))
