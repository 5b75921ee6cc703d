"""How far off a sensor must be before physics is sure to show it.

A node's readings must obey ``voltage + droop * share = reference``. Healthy sensors miss that by
their gain errors and noise, so any check has to allow for both gain errors. The sound sensor's
error may also point against the fault and hide that much of it, so it counts twice.
"""

import math

from gridsieve.scenario.model import Event, Sensors

VOLTAGE_OFF = 0.02
SHARE_OFF = 0.15
_TOP_VOLTAGE, _TOP_SHARE = 1.1, 1.5  # where the gain errors are taken
_SIGMAS = 3.0


def sizes(event: Event, sensors: Sensors, droop: float) -> tuple[float, float]:
    """The promised size, and the one that is sure to show, in the unit of the broken sensor."""
    noise = _SIGMAS * math.hypot(sensors.voltage_noise, droop * sensors.current_noise)
    voltage = _TOP_VOLTAGE * sensors.voltage_error
    current = _TOP_SHARE * sensors.current_error * droop
    if event.fault == "noise":  # no steady error hides jitter
        voltage = current = 0.0
    if event.sensor == "voltage":
        return VOLTAGE_OFF, max(VOLTAGE_OFF, voltage + 2 * current + noise)
    return SHARE_OFF, max(SHARE_OFF, (2 * voltage + current + noise) / droop)
