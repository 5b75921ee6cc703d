"""From a census to the setpoint that would have balanced the island at its epoch.

Currents and voltages move together as ``A dv = rating * d(share)``, where ``A`` is the lines'
conductance. Each node solves this for its own bus, with all shares made equal and the mean
voltage nominal. Lines are known only roughly, so one census removes most of an error and the
next most of the rest. How fast that goes depends neither on the links nor on the island's length.

That much gain also magnifies a lie: 0.001 of setpoint that one converter takes and the next
does not is 0.02 of share. So the balance is only as bold as the island is upset. At rest it
takes no share from outside the bulk, and trims the voltage in steps too small to matter.
"""

from typing import Final, final

from librt.vecs import vec

from gridsieve.census.cholesky import factor, substitute
from gridsieve.census.outliers import Outliers
from gridsieve.census.ranks import clip, toward
from gridsieve.census.reading import PINNED, Reading
from gridsieve.census.site import Site
from gridsieve.census.tally import GROSS_ERROR, Tally
from gridsieve.census.upset import Upset

# Loads are unknown. Resistive ones stiffen the grid by up to their size, per unit of rating;
# assuming most of that keeps a correction from overshooting on any mix of loads.
_LOAD_STIFFNESS: Final = 0.7
_MOST_SHARE: Final = 1.2  # the voltage is not restored at the price of more than this
_MOST_SHARE_ALONE: Final = 0.98  # ... or this, against converters that do not follow

# How far a share may lie from the others, and still be taken as read.
_BOLD_REACH: Final = 2.0  # widths of the bulk, outside it, while bold ...
_UPSET_REACH: Final = 4.0  # ... but outside the fence no more than this times the upset ...
_BOLD_FURTHEST: Final = 0.5  # ... nor than this
_FURTHEST: Final = 0.008  # outside the fence at rest

_VOLTAGE_REACH: Final = 3.0  # upsets that a voltage step may be worth in share
_TRIM: Final = 0.0024  # the most that it is worth at rest

_LEAST_COUNTED: Final = 0.15


@final
class Balance:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.moving: list[bool] = []
        self.own = vec[float]()  # this bus's voltage per share moved at each node
        self.mean = vec[float]()  # the same for the mean voltage
        self.upset = Upset(site.grid)
        self._outliers = Outliers(site.grid.size)
        self.rating = sum(site.grid.ratings)
        self._solve([node == site.index for node in range(site.grid.size)])
        # The setpoint that moves this converter's share by one against the others' mean.
        others = 1.0 - site.grid.ratings[site.index] / self.rating
        self.impedance = (site.grid.droop + self.own[site.index]) * others

    def correction(self, tally: Tally, mine: Reading) -> float:
        """How far this node's setpoint was from its balanced value."""
        # One whose reading is only awaited goes on as it did, with nothing of its own to mend.
        moving = [
            node in tally.awaited and self.moving[node]
            if reading is None
            else reading is mine or not reading.flags & PINNED
            for node, reading in enumerate(tally.readings)
        ]
        if moving != self.moving:
            self._solve(moving)
        grid = self.site.grid
        self.upset.weigh(tally)
        reach = _BOLD_REACH * tally.width() * self.upset.boldness()
        furthest = clip(_UPSET_REACH * self.upset.size, _FURTHEST, _BOLD_FURTHEST)
        furthest = max(furthest, 2.0 * tally.scatter)
        # With some nodes pinned, liars can be half of the rest.
        least, most = min(tally.low_share, mine.share), max(tally.high_share, mine.share)
        low = max(tally.bulk_low - reach, clip(tally.core_low, least, most) - furthest)
        high = min(tally.bulk_high + reach, clip(tally.core_high, least, most) + furthest)
        own_sum = own_weighted = mean_sum = mean_weighted = 0.0
        fenced = mine.share
        for node, reading in enumerate(tally.readings):
            if moving[node]:
                if reading is None:
                    share = tally.share
                elif self._outliers.stubborn(tally, node, reading.share):
                    share = clip(reading.share, tally.core_low, tally.core_high)
                else:
                    share = clip(reading.share, low, high)
                if reading is mine:
                    fenced = share
                own_sum += self.own[node]
                own_weighted += self.own[node] * share
                mean_sum += self.mean[node]
                mean_weighted += self.mean[node] * share
        goal = mean_weighted / mean_sum  # the common share that leaves the mean voltage alone
        # Absent nodes are taken to stay put, but some may be making the same step.
        absent = self.absent(tally)
        effort = (1.0 - absent) / (1.0 - absent / 2.0) / mean_sum  # share for each volt
        most = _MOST_SHARE if all(moving) else _MOST_SHARE_ALONE
        goal = clip(goal + effort * self._voltage_step(tally), min(goal, -most), max(goal, most))
        # The others take this node's share as fenced, so the rest of its error is its own to mend.
        together = own_sum * goal - own_weighted + grid.droop * (goal - fenced)
        return together + self.impedance * (fenced - mine.share)

    def _voltage_step(self, tally: Tally) -> float:
        """A trim, as much as the disturbance explains, and what two censuses find to be gross."""
        error, earlier = tally.voltage_error(), self.upset.earlier
        agreed = error if earlier is None else toward(error, earlier.voltage_error())
        most = self.site.grid.droop * (_TRIM + _VOLTAGE_REACH * self.upset.size)
        most += max(abs(agreed) - GROSS_ERROR, 0.0)
        return clip(error, -most, most)

    def absent(self, tally: Tally) -> float:
        """The part of the island's rating that has no reading in the tally."""
        rating = 0.0
        for node, reading in enumerate(tally.readings):
            if reading is None and node not in tally.awaited:
                rating += self.site.grid.ratings[node]
        return rating / self.rating

    def counted(self, tally: Tally) -> float:
        """The part of the rating that the others count, and so takes up what a follower sheds."""
        me, others = self.site.index, 1.0 - self.absent(tally)
        if tally.readings[me] is not None:
            others -= self.site.grid.ratings[me] / self.rating
        return max(others, _LEAST_COUNTED)

    def _solve(self, moving: list[bool]) -> None:
        grid = self.site.grid
        size, me = grid.size, self.site.index
        matrix = vec[float](grid.conductance)
        for node in range(size):
            # A converter that keeps its setpoint pushes back along its droop line.
            stiffness = _LOAD_STIFFNESS + (0.0 if moving[node] else 1.0 / grid.droop)
            matrix[node * size + node] += stiffness * grid.ratings[node]
        factor(matrix, size)
        own = vec[float]([0.0] * size)
        own[me] = 1.0
        mean = vec[float]([1.0 / float(size)] * size)
        for column in (own, mean):
            substitute(matrix, size, column)
            for node in range(size):
                column[node] *= grid.ratings[node]
        self.own, self.mean, self.moving = own, mean, moving
