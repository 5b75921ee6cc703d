"""What one census says about the island, whoever of a minority may be lying in it."""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.buses import Buses
from gridsieve.census.fence import fences
from gridsieve.census.ranks import clip
from gridsieve.census.reading import PINNED, Reading
from gridsieve.census.site import Grid

OLDEST_TALLY: Final = 180  # rounds; its readings must stay inside the range promise's 200
GROSS_ERROR: Final = 0.007  # of the mean voltage; what lies beyond is mended even at rest

_FEW: Final = 4  # shares that the bulk leaves out at each end, at least
_SEVERAL: Final = 5
_MANY: Final = 9  # so many nodes are hardly ever half liars ...
_CROWD: Final = 24  # ... and so many are taken never to be
# Fences that cross by no more than this leave liars next to nothing to gain.
_CLOSE_VOLTAGE: Final = 0.015
_CLOSE_SHARE: Final = 0.04


def _close(voltage: float, share: float) -> bool:
    return voltage <= _CLOSE_VOLTAGE and share <= _CLOSE_SHARE


@final
class Tally:
    """``awaited`` gives, for each member whose reading is not in, its bus's last known rise."""

    def __init__(
        self, grid: Grid, epoch: i64, readings: list[Reading | None], awaited: dict[int, float]
    ) -> None:
        self.epoch = epoch
        self.readings = readings
        held = [reading for reading in readings if reading is not None]
        present = [reading is not None for reading in readings]
        self.count = len(held)
        # At most one part of a split island has this, so no two fight over the voltage.
        self.majority = 2 * len(held) + int(present[0]) > grid.size
        voltages = sorted([(reading.voltage, int(reading.origin)) for reading in held])
        shares = sorted([(reading.share, int(reading.origin)) for reading in held])
        members = len(held) + len(awaited)
        self.low_voltage, self.high_voltage = fences(grid, present, voltages, members)
        self.low_share, self.high_share = fences(grid, present, shares, members)
        # With readings awaited the fences can cross. Without those members they are good enough
        # to steer by, but vouch for nothing unless many nodes leave them little room.
        voltage_gap = self.low_voltage - self.high_voltage
        share_gap = self.low_share - self.high_share
        self.many = len(held) >= _MANY
        self.credible = voltage_gap <= 0.0 and share_gap <= 0.0
        if not self.credible:
            self.low_voltage, self.high_voltage = fences(grid, present, voltages, len(held))
            self.low_share, self.high_share = fences(grid, present, shares, len(held))
            self.credible = self.many and _close(voltage_gap, share_gap)
        # Liars that hide some nodes can be half of those that are left. Secure means that even
        # the largest minority of the whole island would leave these fences about where they are.
        liars = (grid.size - 1) // 2
        crowd = len(held) >= _CROWD
        self.secure_shares = self.majority and (
            crowd or shares[liars][0] - shares[-1 - liars][0] <= _CLOSE_SHARE
        )
        self.secure = self.secure_shares and (
            crowd or voltages[liars][0] - voltages[-1 - liars][0] <= _CLOSE_VOLTAGE
        )
        # The fences that hold even if all the absent are healthy and in reach. They can cross.
        self.sure_voltage = self.low_voltage, self.high_voltage
        self.sure_share = self.low_share, self.high_share
        if 2 * len(held) < grid.size:
            self.sure_voltage = self.sure_share = inf, -inf
        elif len(held) < grid.size:
            self.sure_voltage = fences(grid, present, voltages, grid.size)
            self.sure_share = fences(grid, present, shares, grid.size)
        # The shares that can still move: their median, half their spread by a measure that no
        # minority can inflate, and their bulk, which is wider than the fence of a sparse graph.
        free = [reading for reading in held if not reading.flags & PINNED]
        self.free = len(free)
        self.all_free = len(free) == len(held)
        movers = sorted([reading.share for reading in free or held])
        middle = (len(movers) - 1) // 2
        self.scatter = sorted([abs(share - movers[middle]) for share in movers])[middle]
        self.core_low = self.low_share if self.all_free else movers[middle]
        self.core_high = self.high_share if self.all_free else movers[-1 - middle]
        outliers = max(len(movers) // 4, min(_FEW, middle))
        self.bulk_low = min(self.low_share, movers[outliers])
        self.bulk_high = max(self.high_share, movers[-1 - outliers])
        # Then it is likelier that a node apart from them is off, than that all these lie.
        self.united = len(held) >= _SEVERAL and self.high_share - self.low_share <= _CLOSE_SHARE
        self.awaited = awaited
        self.complete = not awaited
        self.buses = Buses(grid, readings, self.low_voltage, self.high_voltage)
        total = 0.0
        for voltage in self.buses.voltages.values():
            total += voltage
        for node, rise in awaited.items():
            if node not in self.buses.voltages:
                total += rise
        self.voltage = total / len(self.buses.voltages)
        self.share = self._mean_share(grid, free or held)

    def width(self) -> float:
        return self.bulk_high - self.bulk_low

    def voltage_error(self) -> float:
        """What a majority should add to the mean voltage.

        A small error is left if a node is pinned, since mending it would leave that node behind.
        """
        error = 1.0 - self.voltage
        return error if self.majority and (self.all_free or abs(error) > GROSS_ERROR) else 0.0

    def refutes(self, node: i64, witness: i64) -> bool:
        return self.buses.refutes(node, witness)

    def _mean_share(self, grid: Grid, readings: list[Reading]) -> float:
        total = 0.0
        rating = 0.0
        for reading in readings:
            share = clip(reading.share, self.core_low, self.core_high)
            total += grid.ratings[reading.origin] * share
            rating += grid.ratings[reading.origin]
        return clip(total / rating, self.low_share, self.high_share)
