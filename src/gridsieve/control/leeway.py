"""By how much the mean voltage should lie under nominal, within its tolerance, for equal shares."""

from math import sqrt

from gridsieve.control.entry import Entry
from gridsieve.control.params import LARGEST, MARGIN, SHIFT_VOLTAGE, clip
from gridsieve.control.profile import Profile
from gridsieve.control.reading import FROZEN
from gridsieve.control.site import Grid


def leeway(grid: Grid, entries: list[Entry], profile: Profile, median_share: float) -> float:
    """A filter that holds a bus inside the limits parts the shares, so the mean yields first.

    Only a voltage that a far end bears out can ask for that, and for half of its tolerance.
    It overrules the shift.
    """
    low, high = 0.0, 0.0
    for node in range(grid.size):
        if profile.witnessed[node]:
            above_mean = profile.offset(node, 0.0) - profile.mean_offset
            low, high = min(low, above_mean), max(high, above_mean)
    shift = _shift(grid, entries, profile.mean_offset, median_share)
    over = 1.0 + shift + high - (grid.high_voltage - MARGIN)
    under = grid.low_voltage + MARGIN - (1.0 + shift + low)
    down = clip(over, 0.0, MARGIN / 2.0 + max(shift, 0.0))
    up = clip(under, 0.0, MARGIN / 2.0 - min(shift, 0.0))
    return down - up - shift


def _shift(grid: Grid, entries: list[Entry], mean_offset: float, median_share: float) -> float:
    """How far above nominal the mean would suit the converters that cannot move.

    Each reading is held against the mean of its own date, so an old one winds nothing up.
    """
    low, high = LARGEST, -LARGEST
    for node in range(grid.converters):
        entry = entries[node]
        if entry.drops & FROZEN and entry.is_heard() and not entry.disputed:
            gap = grid.gains.spans[node] * (entry.share - median_share)
            mean = entry.my_voltage + mean_offset + gap
            low, high = min(low, mean - 1.0), max(high, mean - 1.0)
    most = max(SHIFT_VOLTAGE - grid.accuracy.voltage_error / sqrt(grid.converters), 0.0)
    wanted = (low + high) / 2.0
    most = clip(most + MARGIN - abs(wanted), 0.0, most)  # what cannot suit them only harms
    return clip(wanted, -most, most)
