"""From a census to the setpoint that would have balanced the island at its epoch.

Currents and voltages move together as ``A dv = rating * d(share)``, where ``A`` is the lines'
conductance. Each node solves this for its own bus, with all shares made equal and the mean
voltage nominal. Lines are known only roughly, so one census removes most of an error and the
next most of the rest. How fast that goes depends neither on the links nor on the island's length.
"""

from math import sqrt
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.ranks import clip
from gridsieve.control.reading import PINNED, Reading
from gridsieve.control.site import Site
from gridsieve.control.tally import Tally

# Loads are unknown. Resistive ones stiffen the grid by up to their size, per unit of rating;
# assuming most of that keeps a correction from overshooting on any mix of loads.
_LOAD_STIFFNESS: Final = 0.7
_MOST_SHARE: Final = 1.2  # the voltage is not restored at the price of more than this


@final
class Balance:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.moving: list[bool] = []
        self.own = vec[float]()  # this bus's voltage per share moved at each node
        self.mean = vec[float]()  # the same for the mean voltage
        self.impedance = 0.0  # of this converter alone against the rest, per unit

    def correction(self, tally: Tally, mine: Reading) -> float:
        """How far this node's setpoint was from its balanced value."""
        moving = [
            reading is not None and (reading is mine or not reading.flags & PINNED)
            for reading in tally.readings
        ]
        if moving != self.moving:
            self._solve(moving)
        own_sum = own_weighted = mean_sum = mean_weighted = 0.0
        for node, reading in enumerate(tally.readings):
            if reading is not None and moving[node]:
                share = tally.fenced_share(reading)
                own_sum += self.own[node]
                own_weighted += self.own[node] * share
                mean_sum += self.mean[node]
                mean_weighted += self.mean[node] * share
        goal = mean_weighted / mean_sum  # the common share that leaves the mean voltage alone
        if tally.majority:
            restored = goal + (1.0 - tally.voltage) / mean_sum
            goal = clip(restored, min(goal, -_MOST_SHARE), max(goal, _MOST_SHARE))
        # The others take this node's share as fenced, so the rest of its error is its own to mend.
        fenced = tally.fenced_share(mine)
        together = own_sum * goal - own_weighted + self.site.grid.droop * (goal - fenced)
        return together + self.impedance * (fenced - mine.share)

    def _solve(self, moving: list[bool]) -> None:
        grid = self.site.grid
        size, me = grid.size, self.site.index
        matrix = vec[float](grid.conductance)
        for node in range(size):
            # A converter that keeps its setpoint pushes back along its droop line.
            stiffness = _LOAD_STIFFNESS + (0.0 if moving[node] else 1.0 / grid.droop)
            matrix[node * size + node] += stiffness * grid.ratings[node]
        self.impedance = grid.droop + grid.ratings[me] / matrix[me * size + me]
        _factor(matrix, size)
        own = vec[float]([0.0] * size)
        own[me] = 1.0
        mean = vec[float]([1.0 / float(size)] * size)
        for column in (own, mean):
            _substitute(matrix, size, column)
            for node in range(size):
                column[node] *= grid.ratings[node]
        self.own, self.mean, self.moving = own, mean, moving


def _factor(matrix: vec[float], size: i64) -> None:
    """Cholesky's method, in place in the lower triangle."""
    for i in range(size):
        for j in range(i + 1):
            rest = matrix[i * size + j]
            for k in range(j):
                rest -= matrix[i * size + k] * matrix[j * size + k]
            matrix[i * size + j] = sqrt(rest) if i == j else rest / matrix[j * size + j]


def _substitute(lower: vec[float], size: i64, column: vec[float]) -> None:
    for i in range(size):
        for k in range(i):
            column[i] -= lower[i * size + k] * column[k]
        column[i] /= lower[i * size + i]
    for i in range(size - 1, -1, -1):
        for k in range(i + 1, size):
            column[i] -= lower[k * size + i] * column[k]
        column[i] /= lower[i * size + i]
