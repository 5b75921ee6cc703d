"""How far, and from when, a survey vouches for its fences if liars may be half of it.

The rest of the island may be cut off. Or it may be hidden by liars who relay nothing, and so
outnumber the honest nodes in sight. No node can be sure which. In the first case it must agree
with the others within 200 rounds; in the second, following them takes it out of range. So it
leaves out whoever would put a fence far from its own reading, believes at once only a voltage that
fits the last secure survey, and waits as long as it may with the rest.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.anchor import UNVOUCHED
from gridsieve.control.reading import PINNED, Reading
from gridsieve.control.site import Grid
from gridsieve.control.tally import Tally

_WAIT: Final = 150  # rounds from the first census with the nodes that it has now
# The furthest that a fence may lie from this node's own reading ...
_VOLTAGE_APART: Final = 0.085
SHARE_APART: Final = 0.3
_DRIFT: Final = 0.03  # ... and at first, from where the last majority put the buses


def plausible(tally: Tally, mine: Reading, apart: float) -> bool:
    """Whether its fences are near. One that cannot move has a reason to be left behind."""
    if max(mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage) > _VOLTAGE_APART:
        return False
    return (
        mine.flags & PINNED != 0
        or max(mine.share - tally.core_low, tally.core_high - mine.share) <= apart
    )


def narrowed(grid: Grid, tally: Tally, mine: Reading | None, apart: float) -> Tally:
    """The tally itself if it is secure or plausible, else one of the readings near this node's."""
    if mine is None or tally.secure or plausible(tally, mine, apart):
        return tally
    near = [
        reading if reading is not None and _near(reading, mine, apart) else None
        for reading in tally.readings
    ]
    return Tally(grid, tally.epoch, near, {})


def _near(reading: Reading, mine: Reading, apart: float) -> bool:
    if abs(reading.voltage - mine.voltage) > _VOLTAGE_APART:
        return False
    return abs(reading.share - mine.share) <= apart or (reading.flags | mine.flags) & PINNED != 0


@final
class Credence:
    def __init__(self, index: i64) -> None:
        self.index = index
        self.below = self.above = _DRIFT  # how far the buses reach from this one

    def weigh(self, tally: Tally, changed_at: i64, accompanied: bool) -> tuple[i64, i64]:
        """The rounds from which its fences of the voltage and the share vouch."""
        mine, ripe = tally.readings[self.index], changed_at + _WAIT
        if tally.secure:
            if mine is not None:
                buses = list(tally.buses.voltages.values())
                self.below, self.above = mine.voltage - min(buses), max(buses) - mine.voltage
            return 0, ripe
        if mine is None or tally.count == 1 or not accompanied:
            return UNVOUCHED, UNVOUCHED
        below, above = mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage
        fits = tally.many or (below <= self.below + _DRIFT and above <= self.above + _DRIFT)
        return 0 if fits else ripe, ripe
