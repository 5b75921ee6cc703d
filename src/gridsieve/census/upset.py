"""How much the island has just been disturbed, by signs that no minority fakes.

Nodes that count different censuses must still come to nearly the same size, or some would take a
step that the others leave out. So it is continuous in the readings, and fades by their dates.
"""

from typing import Final, final

from gridsieve.census.ranks import clip
from gridsieve.census.site import Grid
from gridsieve.census.tally import GROSS_ERROR, Tally

_REST: Final = 0.004  # of share, on top of the noise
_HALF_LIFE: Final = 20.0  # rounds
_FULL: Final = 0.03  # from this size on, the balance is as bold as it gets


@final
class Upset:
    def __init__(self, grid: Grid) -> None:
        self.size = 0.0  # in share
        self.earlier: Tally | None = None  # of the epoch before the latest
        self._latest: Tally | None = None
        self._before = 0.0  # the size then
        self._rest = _REST + grid.accuracy.current_noise
        self._droop = grid.droop

    def forget(self) -> None:
        """After a time away. The others have long dealt with what changed meanwhile."""
        self._latest = self.earlier = None

    def weigh(self, tally: Tally) -> None:
        """Take a new tally, or a new count of the last."""
        if self._latest is not None and self._latest.epoch != tally.epoch:
            self.earlier, self._before = self._latest, self.size
        self._latest = tally
        earlier = self.earlier
        if earlier is None:
            moved, left = (abs(tally.voltage_error()) - GROSS_ERROR) / self._droop, 0.0
        else:
            moved = abs(tally.share - earlier.share) - earlier.scatter
            left = self._before * 0.5 ** (float(tally.epoch - earlier.epoch) / _HALF_LIFE)
        self.size = max(left, max(moved, 2.0 * tally.scatter) - self._rest)

    def boldness(self) -> float:
        """From 0 at rest to 1."""
        return clip(self.size / _FULL, 0.0, 1.0)

    def bold(self) -> bool:
        return self.size >= _FULL / 2.0
