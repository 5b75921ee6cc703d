"""The voltage of each bus by one census: as read, or as the lines that lead there have it."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.physics import obeys_ohm
from gridsieve.census.ranks import clip
from gridsieve.census.reading import WHOLE, Reading
from gridsieve.census.site import Grid

_LEEWAY: Final = 0.002  # a bus may lie this far, plus their distance, outside the quartiles
_FURTHEST: Final = 0.02  # but no further than this, and they no further outside the fence
_SMALL: Final = 8  # in so small an island, one bus that no line bears out could tip the mean


def _unvouched(reading: Reading | None, grid: Grid) -> bool:
    """For a reading that no line bears out: whether any line could have."""
    return reading is not None and any(feeder.far >= 0 for feeder in grid.feeders[reading.origin])


@final
class Buses:
    def __init__(self, grid: Grid, readings: list[Reading | None], low: float, high: float) -> None:
        """``low`` and ``high`` are the voltage's fence."""
        self.readings = readings
        self._low = low
        self._high = high
        # For each bus, the line neighbors that bear out its voltage, and those that do not.
        self.supporters = vec[i64]([0] * grid.size)
        self.objectors: dict[int, list[int]] = {}
        self.voltages = self._settle(grid, self._witness(grid))

    def refutes(self, node: i64, witness: i64) -> bool:
        """Whether ``witness`` and another line neighbor contradict a node, and none backs it."""
        if self.supporters[node] or node not in self.objectors:
            return False
        objectors = self.objectors[node]
        return witness in objectors and len(set(objectors)) > 1

    def _witness(self, grid: Grid) -> dict[int, list[float]]:
        """Check each line, and rebuild each voltage that fails or escapes it from the far end."""
        rebuilt: dict[int, list[float]] = {}
        for near in self.readings:
            if near is None:
                continue
            for i, feeder in enumerate(grid.feeders[near.origin]):
                if feeder.far < 0:
                    continue
                far = self.readings[feeder.far]
                if far is not None and obeys_ohm(
                    grid.accuracy, near.voltage, far.voltage, feeder.resistance, near.lines[i]
                ):
                    self.supporters[feeder.far] += 1
                    continue
                if far is not None and far.flags & near.flags & WHOLE:
                    self.objectors.setdefault(feeder.far, []).append(near.origin)
                seen = near.voltage - feeder.resistance * near.lines[i]
                rebuilt.setdefault(feeder.far, []).append(seen)
        return rebuilt

    def _settle(self, grid: Grid, rebuilt: dict[int, list[float]]) -> dict[int, float]:
        """Each bus's voltage, believed the further from the usual the more lines bear it out."""
        accounts: dict[int, list[float]] = {}
        for node, reading in enumerate(self.readings):
            seen = rebuilt.get(node, [])
            if reading is not None and (self.supporters[node] or not seen):
                accounts[node] = [reading.voltage]
            elif reading is not None and len(seen) == 1:
                accounts[node] = [reading.voltage, seen[0]]
            elif seen:
                accounts[node] = seen
        middle = (self._low + self._high) / 2.0
        # Where accounts differ, take the one that moves the mean least.
        buses = {
            node: min([(abs(voltage - middle), voltage) for voltage in voltages])[1]
            for node, voltages in accounts.items()
        }
        ranked = sorted(buses.values())
        quarter = (len(ranked) - 1) // 4
        low = max(ranked[quarter], self._low - _FURTHEST)
        high = min(ranked[-1 - quarter], self._high + _FURTHEST)
        reach = min(high - low + _LEEWAY, _FURTHEST)
        for node, voltage in buses.items():
            reading = self.readings[node]
            doubted = node in rebuilt if self.supporters[node] else _unvouched(reading, grid)
            extra = 0.0 if doubted else reach
            if not self.supporters[node] and grid.size <= _SMALL:
                voltage = clip(voltage, self._low - _FURTHEST, self._high + _FURTHEST)
            buses[node] = clip(voltage, low - extra, high + extra)
        return buses
