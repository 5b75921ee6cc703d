"""How far, and from when, a survey vouches for its fences if liars may be half of it.

The rest of the island may be cut off. Or it may be hidden by liars who relay nothing, and so
outnumber the honest nodes in sight. No node can be sure which. In the first case it must agree
with the others within 200 rounds; in the second, following them takes it out of range. So it
leaves out whoever would put a fence far from its own reading, believes at once only a voltage that
fits the last secure survey, and waits as long as it may with the rest.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.anchor import UNVOUCHED
from gridsieve.census.neighbor import NEVER
from gridsieve.census.reading import PINNED, Reading
from gridsieve.census.site import Site
from gridsieve.census.tally import Tally
from gridsieve.census.windows import WIDTH

_WAIT: Final = 150  # rounds from the first census with the nodes that it has now
_ARRIVAL: Final = 60  # rounds from the first reading of a piece that merges, until all are in
_LATELY: Final = 40  # rounds without a usable neighbor, after which it need agree with nobody
# The furthest that a fence may lie from this node's own reading ...
_VOLTAGE_APART: Final = 0.085
_SHARE_APART: Final = 0.35
_DRIFT: Final = 0.03  # ... and at first, from where the last majority put the buses


def plausible(tally: Tally, mine: Reading, stuck: bool) -> bool:
    """Whether its fences are near. A node that is ``stuck`` has a reason to be left behind."""
    if max(mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage) > _VOLTAGE_APART:
        return False
    return stuck or max(mine.share - tally.core_low, tally.core_high - mine.share) <= _SHARE_APART


def narrowed(site: Site, tally: Tally, stuck: bool) -> Tally:
    """The tally itself if it is secure or plausible, else one of the readings near this node's."""
    mine = tally.readings[site.index]
    if mine is None or tally.secure or plausible(tally, mine, stuck):
        return tally
    near = [
        reading if reading is not None and _near(reading, mine, stuck) else None
        for reading in tally.readings
    ]
    return Tally(site.grid, tally.epoch, near, {})


def _near(reading: Reading, mine: Reading, stuck: bool) -> bool:
    if abs(reading.voltage - mine.voltage) > _VOLTAGE_APART:
        return False
    return stuck or reading.flags & PINNED != 0 or abs(reading.share - mine.share) <= _SHARE_APART


@final
class Credence:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._below = self._above = _DRIFT  # how far the buses reach from this one
        self._round: i64 = 0
        self._alone_at: i64 = NEVER
        self._accompanied_at: i64 = NEVER

    def watch(self, round: i64, accompanied: bool) -> None:
        self._round = round
        if accompanied:
            self._accompanied_at = round
        else:
            self._alone_at = round

    def view(self, tally: Tally) -> Tally:
        """The part of a survey that may be believed."""
        return narrowed(self._site, tally, self._stuck(tally))

    def weigh(self, tally: Tally, lost_at: i64, gained_at: i64) -> tuple[i64, i64]:
        """The rounds from which that part's fences of the voltage and the share vouch."""
        mine, ripe = tally.readings[self._site.index], max(lost_at, gained_at) + _WAIT
        if tally.majority and self._stuck(tally):
            ripe = min(ripe, gained_at + _ARRIVAL)  # it cannot get there by moving
        if tally.secure:
            if mine is not None:
                buses = list(tally.buses.voltages.values())
                self._below, self._above = mine.voltage - min(buses), max(buses) - mine.voltage
            return 0, ripe
        if mine is None or tally.count == 1 or self._round - self._accompanied_at > _LATELY:
            return UNVOUCHED, UNVOUCHED
        below, above = mine.voltage - tally.low_voltage, tally.high_voltage - mine.voltage
        fits = tally.many or (below <= self._below + _DRIFT and above <= self._above + _DRIFT)
        return gained_at + _ARRIVAL if fits else ripe, ripe

    def _stuck(self, tally: Tally) -> bool:
        """Whether this node cannot move, and not for want of a neighbor."""
        mine = tally.readings[self._site.index]
        return mine is not None and mine.flags & PINNED != 0 and mine.epoch > self._alone_at + WIDTH
