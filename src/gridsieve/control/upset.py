"""Whether the island has just been disturbed, and by how much, by signs that no minority fakes."""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.neighbor import NEVER
from gridsieve.control.site import Grid
from gridsieve.control.tally import GROSS_ERROR, Tally
from gridsieve.control.windows import HEARTBEAT, epoch_spacing

_DISTURBANCE: Final = 0.004  # of share, on top of the noise
_BOLD_CENSUSES: Final = 3  # after the one that shows a disturbance
_CONVERGING: Final = 0.85  # a census that narrows the shares to this part ...
_FURTHER_CENSUSES: Final = 2  # ... keeps the balance bold for so many more
_FADING: Final = 0.6  # what is left of an upset at the next census


@final
class Upset:
    def __init__(self, grid: Grid) -> None:
        self.size = 0.0  # in share
        self.bold_until: i64 = 0  # an epoch
        self.earlier: Tally | None = None  # of the epoch before the latest
        self._latest: Tally | None = None
        self._merged_at: i64 = NEVER
        self._least = _DISTURBANCE + grid.accuracy.current_noise
        self._spacing = epoch_spacing(grid.size)

    def weigh(self, tally: Tally) -> bool:
        """Take a new tally. True if the balance may be bold."""
        if self._latest is not None and self._latest.epoch != tally.epoch:
            self.earlier = self._latest
            self.size *= _FADING
        self._latest = tally
        earlier, least = self.earlier, self._least
        if earlier is None:
            # A node that joins an island at rest must not be the only bold one.
            gross = abs(tally.voltage_error()) >= GROSS_ERROR
            disturbed = gross or tally.scatter > least
            size = 1.0 if gross else tally.width()
        else:
            spread, usual = 2.0 * tally.scatter, 2.0 * earlier.scatter
            moved = abs(tally.share - earlier.share)
            merged = self._merged(tally, earlier)
            disturbed = merged or moved > least + usual or spread > 2.0 * least + 4.0 * usual
            size = max(moved, tally.width() if merged else spread)
            if earlier.epoch <= self.bold_until and (
                least / 2.0 < tally.width() < _CONVERGING * earlier.width()
                or least / 2.0 < spread < _CONVERGING * usual
            ):
                further = tally.epoch + _FURTHER_CENSUSES * self._spacing
                self.bold_until = max(self.bold_until, further)
        self.size = max(self.size, size)
        if disturbed:
            self.bold_until = tally.epoch + _BOLD_CENSUSES * self._spacing
        return tally.epoch <= self.bold_until

    def _merged(self, tally: Tally, earlier: Tally) -> bool:
        """Many nodes with other shares are back. Liars can come and go, so it needs a rest."""
        if 4 * tally.count <= 5 * earlier.count or tally.width() <= 2.0 * self._least:
            return False
        rested = tally.epoch - self._merged_at > 2 * HEARTBEAT
        self._merged_at = tally.epoch
        return rested
