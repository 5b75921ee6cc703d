"""From a census to the setpoint that would have balanced the island at its epoch.

Currents and voltages move together as ``A dv = rating * d(share)``, where ``A`` is the lines'
conductance. Each node solves this for its own bus, with all shares made equal and the mean
voltage nominal. Lines are known only roughly, so one census removes most of an error and the
next most of the rest. How fast that goes depends neither on the links nor on the island's length.

That much gain also magnifies a lie: 0.001 of setpoint that one converter takes and the next
does not is 0.02 of share. So the balance is bold only for a few censuses after a disturbance
that no minority can fake. At rest it takes no share from outside the bulk, and trims the
voltage in steps too small to matter.
"""

from math import sqrt
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.neighbor import NEVER
from gridsieve.control.ranks import clip
from gridsieve.control.reading import PINNED, Reading
from gridsieve.control.site import Site
from gridsieve.control.tally import Tally
from gridsieve.control.windows import HEARTBEAT, epoch_spacing

# Loads are unknown. Resistive ones stiffen the grid by up to their size, per unit of rating;
# assuming most of that keeps a correction from overshooting on any mix of loads.
_LOAD_STIFFNESS: Final = 0.7
_MOST_SHARE: Final = 1.2  # the voltage is not restored at the price of more than this
_MOST_SHARE_ALONE: Final = 0.98  # ... or this, against converters that do not follow

_BOLD_CENSUSES: Final = 3  # after the one that shows a disturbance
_CONVERGING: Final = 0.85  # it stays bold while each census narrows the bulk to this part
_BOLD_REACH: Final = 2.0  # widths of the bulk by which a share may then lie outside it
_BOLD_FURTHEST: Final = 0.5  # ... but no further than this outside the fence
_FURTHEST: Final = 0.008  # the same at rest
_DISTURBANCE: Final = 0.004  # of share, on top of the noise
_GROSS_ERROR: Final = 0.007  # of the mean voltage; what lies beyond is mended even at rest
_FADING: Final = 0.6
_UPSET_REACH: Final = 4.0
_VOLTAGE_REACH: Final = 1.5
_HEAVY: Final = 0.9
_CREEP: Final = 0.005
_LOOSE: Final = 0.06
_TRIM: Final = 0.0024  # the most that a voltage step at rest is worth in share


@final
class Balance:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.moving: list[bool] = []
        self.own = vec[float]()  # this bus's voltage per share moved at each node
        self.mean = vec[float]()  # the same for the mean voltage
        self.earlier: Tally | None = None  # of the epoch before the latest
        self.latest: Tally | None = None
        self.bold_until: i64 = 0
        self.merged_at: i64 = NEVER
        self.upset = 0.0  # the size of the disturbance, in share
        self.rating = sum(site.grid.ratings)
        self._solve([node == site.index for node in range(site.grid.size)])
        # The setpoint that moves this converter's share by one against the others' mean.
        others = 1.0 - site.grid.ratings[site.index] / self.rating
        self.impedance = (site.grid.droop + self.own[site.index]) * others

    def correction(self, tally: Tally, mine: Reading) -> float:
        """How far this node's setpoint was from its balanced value."""
        moving = [
            reading is not None and (reading is mine or not reading.flags & PINNED)
            for reading in tally.readings
        ]
        if moving != self.moving:
            self._solve(moving)
        grid = self.site.grid
        bold = self.is_bold(tally)
        reach = _BOLD_REACH * _width(tally) if bold else 0.0
        furthest = min(_UPSET_REACH * self.upset, _BOLD_FURTHEST) if bold else 2.0 * tally.scatter
        furthest = max(furthest, _FURTHEST)
        # With some nodes pinned, liars can be half of the rest.
        least, most = min(tally.low_share, mine.share), max(tally.high_share, mine.share)
        low = max(tally.bulk_low - reach, clip(tally.core_low, least, most) - furthest)
        high = min(tally.bulk_high + reach, clip(tally.core_high, least, most) + furthest)
        own_sum = own_weighted = mean_sum = mean_weighted = 0.0
        for node, reading in enumerate(tally.readings):
            if reading is not None and moving[node]:
                share = clip(reading.share, low, high)
                own_sum += self.own[node]
                own_weighted += self.own[node] * share
                mean_sum += self.mean[node]
                mean_weighted += self.mean[node] * share
        goal = mean_weighted / mean_sum  # the common share that leaves the mean voltage alone
        error = self._voltage_step(tally, bold)
        # Absent nodes are taken to stay put, but some may be making the same step.
        absent = self._absent(tally)
        restored = goal + error / mean_sum * (1.0 - absent) / (1.0 - absent / 2.0)
        most = _MOST_SHARE if all(moving) else _MOST_SHARE_ALONE
        goal = clip(restored, min(goal, -most), max(goal, most))
        # The others take this node's share as fenced, so the rest of its error is its own to mend.
        fenced = clip(mine.share, low, high)
        together = own_sum * goal - own_weighted + grid.droop * (goal - fenced)
        return together + self.impedance * (fenced - mine.share)

    def _voltage_step(self, tally: Tally, bold: bool) -> float:
        """A trim, as much as the disturbance explains, and what two censuses find to be gross."""
        error = tally.voltage_error()
        before = error if self.earlier is None else self.earlier.voltage_error()
        agreed = clip(error, min(before, 0.0), max(before, 0.0))
        droop = self.site.grid.droop
        explained = _VOLTAGE_REACH * droop * self.upset if bold else 0.0
        if not tally.complete and abs(error) < _GROSS_ERROR:  # the awaited may yet cancel it
            explained = min(explained, abs(agreed))
        most = _TRIM * droop + explained + max(abs(agreed) - _GROSS_ERROR, 0.0)
        return clip(error, -most, most)

    def pursuit(self, tally: Tally, mine: Reading) -> float:
        """The same for a node that the others have cut out, and so take for one that stays put.

        It follows their share slowly and loosely, since each of its moves is a load step to them.
        """
        gap = tally.share - mine.share
        spare = _HEAVY - max(abs(tally.share), abs(mine.share))
        bold = self.is_bold(tally)
        spent = not tally.all_free or abs(tally.share) > _HEAVY
        if spent and not bold and abs(tally.voltage_error()) >= _GROSS_ERROR:
            return tally.voltage_error() / 2.0  # the others cannot restore it alone
        loose = max(_LOOSE, spare / 3.0)
        if abs(gap) <= loose:
            return 0.0
        if not bold:
            gap -= clip(gap, _CREEP - loose, loose - _CREEP)
        return self.following(tally) * self.impedance * gap

    def following(self, tally: Tally) -> float:
        """The gain for a node outside the tally, since the others take up what it sheds."""
        others = 1.0 - self._absent(tally)
        if tally.readings[self.site.index] is not None:
            others -= self.site.grid.ratings[self.site.index] / self.rating
        return max(others, 0.15)

    def _absent(self, tally: Tally) -> float:
        """The part of the island's rating that has no reading in the tally."""
        rating = 0.0
        for node, reading in enumerate(tally.readings):
            if reading is None:
                rating += self.site.grid.ratings[node]
        return rating / self.rating

    def is_bold(self, tally: Tally) -> bool:
        if self.latest is not None and self.latest.epoch != tally.epoch:
            self.earlier = self.latest
            self.upset *= _FADING
        self.latest = tally
        grid, earlier = self.site.grid, self.earlier
        disturbed, upset = True, 1.0
        if earlier is not None:
            least = _DISTURBANCE + grid.accuracy.current_noise
            spread, usual = 2.0 * tally.scatter, 2.0 * earlier.scatter
            moved = abs(tally.share - earlier.share)
            merged = 4 * tally.count > 5 * earlier.count and _width(tally) > 2.0 * least
            if merged:  # liars can fake that by coming and going, so it counts only after a rest
                merged = tally.epoch - self.merged_at > 2 * HEARTBEAT
                self.merged_at = tally.epoch
            disturbed = merged or moved > least + usual or spread > 2.0 * least + 4.0 * usual
            upset = max(moved, _width(tally) if merged else spread)
            if earlier.epoch <= self.bold_until and (
                least / 2.0 < _width(tally) < _CONVERGING * _width(earlier)
                or least / 2.0 < spread < _CONVERGING * usual
            ):
                self.bold_until = max(self.bold_until, tally.epoch + 2 * epoch_spacing(grid.size))
        self.upset = max(self.upset, upset)
        if disturbed:
            self.bold_until = tally.epoch + _BOLD_CENSUSES * epoch_spacing(grid.size)
        return tally.epoch <= self.bold_until

    def _solve(self, moving: list[bool]) -> None:
        grid = self.site.grid
        size, me = grid.size, self.site.index
        matrix = vec[float](grid.conductance)
        for node in range(size):
            # A converter that keeps its setpoint pushes back along its droop line.
            stiffness = _LOAD_STIFFNESS + (0.0 if moving[node] else 1.0 / grid.droop)
            matrix[node * size + node] += stiffness * grid.ratings[node]
        _factor(matrix, size)
        own = vec[float]([0.0] * size)
        own[me] = 1.0
        mean = vec[float]([1.0 / float(size)] * size)
        for column in (own, mean):
            _substitute(matrix, size, column)
            for node in range(size):
                column[node] *= grid.ratings[node]
        self.own, self.mean, self.moving = own, mean, moving


def _width(tally: Tally) -> float:
    return tally.bulk_high - tally.bulk_low


def _factor(matrix: vec[float], size: i64) -> None:
    """Cholesky's method, in place in the lower triangle."""
    for i in range(size):
        for j in range(i + 1):
            rest = matrix[i * size + j]
            for k in range(j):
                rest -= matrix[i * size + k] * matrix[j * size + k]
            matrix[i * size + j] = sqrt(max(rest, 1e-9)) if i == j else rest / matrix[j * size + j]


def _substitute(lower: vec[float], size: i64, column: vec[float]) -> None:
    for i in range(size):
        for k in range(i):
            column[i] -= lower[i * size + k] * column[k]
        column[i] /= lower[i * size + i]
    for i in range(size - 1, -1, -1):
        for k in range(i + 1, size):
            column[i] -= lower[k * size + i] * column[k]
        column[i] /= lower[i * size + i]
