"""What one census says about the island, whoever of a minority may be lying in it.

Every node that holds the same readings computes the same tally.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.physics import obeys_ohm
from gridsieve.control.ranks import clip
from gridsieve.control.reading import PINNED, WHOLE, Reading
from gridsieve.control.site import Grid

_LEEWAY: Final = 0.002  # a bus voltage may lie this far, plus the fence's width, outside it
_SHARE_REACH: Final = 2.0


def fence(grid: Grid, present: list[bool], ranked: list[tuple[float, int]]) -> float:
    """The first of the ranked values that some healthy node must reach.

    Suppose that the origins so far all lie. Then so does every node with more than ``f`` of
    them as neighbors. Once that makes the liars no minority, the supposition is false.
    """
    liar = [False] * grid.size
    exposure = vec[i64]([0] * grid.size)
    liars: i64 = 0
    for value, origin in ranked:
        pending = [origin]
        while pending:
            node = pending.pop()
            if liar[node]:
                continue
            liar[node] = True
            liars += 1
            for other in grid.links[node]:
                exposure[other] += 1
                if present[other] and exposure[other] > grid.f:
                    pending.append(other)
        if 2 * liars >= len(ranked):
            return value
    raise ValueError("a census needs a reading")


def _fences(
    grid: Grid, present: list[bool], values: list[tuple[float, int]]
) -> tuple[float, float]:
    values.sort()
    return fence(grid, present, values), fence(grid, present, values[::-1])


@final
class Tally:
    def __init__(self, grid: Grid, epoch: i64, readings: list[Reading | None]) -> None:
        self.epoch = epoch
        self.readings = readings
        self._share_noise = grid.accuracy.current_noise
        held = [reading for reading in readings if reading is not None]
        present = [reading is not None for reading in readings]
        # At most one part of a split island has this, so no two fight over the voltage.
        self.majority = 2 * len(held) + int(present[0]) > grid.size
        self.low_voltage, self.high_voltage = _fences(
            grid, present, [(reading.voltage, int(reading.origin)) for reading in held]
        )
        self.low_share, self.high_share = _fences(
            grid, present, [(reading.share, int(reading.origin)) for reading in held]
        )
        # For each bus, the line neighbors that bear out its voltage, and those that do not.
        self.supporters = vec[i64]([0] * grid.size)
        self.objectors: dict[int, list[int]] = {}
        self.voltage = self._mean_voltage(grid, self._witness(grid, held))
        free = [reading for reading in held if not reading.flags & PINNED]
        self.share = self._mean_share(grid, free or held)

    def _witness(self, grid: Grid, held: list[Reading]) -> dict[int, list[float]]:
        """Check each line, and rebuild each missing or contested voltage from its far ends."""
        rebuilt: dict[int, list[float]] = {}
        for near in held:
            for i, feeder in enumerate(grid.feeders[near.origin]):
                if feeder.far < 0 or not near.flags & WHOLE:
                    continue
                far = self.readings[feeder.far]
                if far is not None:
                    if not far.flags & WHOLE:
                        continue
                    if obeys_ohm(
                        grid.accuracy, near.voltage, far.voltage, feeder.resistance, near.lines[i]
                    ):
                        self.supporters[feeder.far] += 1
                        continue
                    self.objectors.setdefault(feeder.far, []).append(near.origin)
                seen = near.voltage - feeder.resistance * near.lines[i]
                rebuilt.setdefault(feeder.far, []).append(seen)
        return rebuilt

    def _mean_voltage(self, grid: Grid, rebuilt: dict[int, list[float]]) -> float:
        middle = (self.low_voltage + self.high_voltage) / 2.0
        reach = 1.5 * (self.high_voltage - self.low_voltage) + _LEEWAY
        total = 0.0
        count = 0
        for node in range(grid.size):
            reading = self.readings[node]
            if node in rebuilt:
                claims = rebuilt[node] + ([] if reading is None else [reading.voltage])
                # Where accounts differ, take the one that moves the mean least.
                voltage = min([(abs(claim - middle), claim) for claim in claims])[1]
            elif reading is not None:
                voltage = reading.voltage
            else:
                continue
            total += clip(voltage, middle - reach, middle + reach)
            count += 1
        return total / count

    def _mean_share(self, grid: Grid, readings: list[Reading]) -> float:
        total = 0.0
        rating = 0.0
        for reading in readings:
            total += grid.ratings[reading.origin] * self.fenced_share(reading)
            rating += grid.ratings[reading.origin]
        return clip(total / rating, self.low_share, self.high_share)

    def fenced_share(self, reading: Reading) -> float:
        """A share as the balance takes it: within the fence at rest, and further when it is wide."""
        reach = _SHARE_REACH * max(0.0, self.high_share - self.low_share - self._share_noise)
        return clip(reading.share, self.low_share - reach, self.high_share + reach)

    def refutes(self, node: i64, witness: i64) -> bool:
        """Whether ``witness`` and another line neighbor contradict a node, and none backs it."""
        objectors = self.objectors.get(node)
        if objectors is None or self.supporters[node]:
            return False
        return witness in objectors and len(set(objectors)) > 1
