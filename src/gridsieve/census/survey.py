"""What estimates follow: tallies of the roster, made on the same dates at every node.

A census is counted when it looks complete, so two nodes can count different readings. A survey
takes each origin's newest reading up to an epoch, and is made for good a fixed time after it. A
reading that comes late then changes one entry a little, where it would have changed who is counted.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.anchor import DELAY, Anchor, Figure
from gridsieve.census.credence import Credence
from gridsieve.census.neighbor import NEVER
from gridsieve.census.reading import Reading
from gridsieve.census.roster import Roster
from gridsieve.census.site import Site
from gridsieve.census.tally import OLDEST_TALLY, Tally
from gridsieve.census.windows import HEARTBEAT, Windows

# Of a change from one survey to the next, this much is averaged.
_VOLTAGE_STEP: Final = 0.004
_SHARE_STEP: Final = 0.05


@final
class Surveys:
    def __init__(self, site: Site, roster: Roster, windows: Windows) -> None:
        self.voltage = Anchor(_VOLTAGE_STEP)
        self.share = Anchor(_SHARE_STEP)
        self.count: i64 = 0  # of the nodes in the latest
        self._grid = site.grid
        self._roster = roster
        self._windows = windows
        self.credence = Credence(site)
        self._closed: i64 = NEVER  # the last epoch whose survey is final
        self._oldest: i64 = NEVER  # the epoch of the oldest reading in the latest
        self._made: list[tuple[int, list[Reading | None]]] = []  # since then, and that one

    def preview(self, tally: Tally) -> None:
        """Survey a census that was just counted, so that a large change shows at once."""
        self._make(max(tally.epoch, self._closed + self._windows.spacing), tally)

    def due(self, round: i64) -> bool:
        return round - DELAY >= self._closed + self._windows.spacing

    def close(self, round: i64, tally: Tally | None) -> None:
        """Survey for good the epoch whose blending begins."""
        before, self._closed = self._closed, self._windows.latest_epoch(round - DELAY)
        if self._roster.changed_at < before and self._closed <= self._oldest + HEARTBEAT:
            return  # it would be the last one again
        self._make(self._closed, tally)
        self._roster.forget(self._closed)
        while len(self._made) > 1 and self._made[1][0] <= self._closed:
            del self._made[0]

    def _make(self, epoch: i64, tally: Tally | None) -> None:
        readings = self._roster.at(epoch)
        before = [made for made in self._made if made[0] <= epoch]
        if before and before[-1][1] == readings:
            return
        dates = [int(reading.epoch) for reading in readings if reading is not None]
        if not dates:
            return
        later = self._made[len(before) :]
        self._made = [*[made for made in before if made[0] < epoch], (epoch, readings), *later]
        if tally is None or not tally.complete or tally.readings != readings:
            tally = Tally(self._grid, epoch, readings, {})
        tally = self.credence.view(tally)
        voltage_from, share_from = self.credence.weigh(
            tally, self._roster.lost_at(readings), self._roster.gained_at
        )
        until = min(dates) + OLDEST_TALLY
        if not later:
            self.count, self._oldest = tally.count, min(dates)
        # A minority cannot know the island's mean, and is least wrong nearest to the nominal one.
        mean = tally.voltage if tally.majority or tally.count == 1 else 1.0
        fence = tally.low_voltage, tally.high_voltage
        self.voltage.adopt(Figure(epoch, until, mean, fence, voltage_from, tally.sure_voltage))
        fence = tally.low_share, tally.high_share
        self.share.adopt(Figure(epoch, until, tally.share, fence, share_from, tally.sure_share))
