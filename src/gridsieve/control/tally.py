"""What one census says about the island, whoever of a minority may be lying in it."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.physics import obeys_ohm
from gridsieve.control.ranks import clip
from gridsieve.control.reading import PINNED, WHOLE, Reading
from gridsieve.control.site import Grid

OLDEST_TALLY: Final = 180  # rounds; its readings must stay inside the range promise's 200
UNVOUCHED: Final = 1 << 60

_FEW: Final = 4
_MANY: Final = 9  # so many nodes are hardly ever half liars
_CROWD: Final = 24  # ... and so many are taken never to be
_CLOSE_VOLTAGE: Final = 0.015
_CLOSE_SHARE: Final = 0.04
_BEARABLE: Final = 0.005
_LEEWAY: Final = 0.002  # a bus may lie this far, plus their distance, outside the quartiles
_FURTHEST: Final = 0.02  # but no further than this, and they no further outside the fence


def fence(grid: Grid, present: list[bool], ranked: list[tuple[float, int]], members: i64) -> float:
    """The first of the ranked values that some healthy node must reach.

    Suppose that the origins so far all lie. Then so does every node with more than ``f`` of
    them as neighbors. Once that makes the liars no minority of the members, it cannot be so.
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
        if 2 * liars >= members:
            return value
    raise ValueError("a census needs readings from half of its members")


def _fences(
    grid: Grid, present: list[bool], ranked: list[tuple[float, int]], members: i64
) -> tuple[float, float]:
    return fence(grid, present, ranked, members), fence(grid, present, ranked[::-1], members)


def _close(voltage: float, share: float) -> bool:
    return voltage <= _CLOSE_VOLTAGE and share <= _CLOSE_SHARE


def _unvouched(reading: Reading | None, grid: Grid) -> bool:
    """For a reading that no line bears out: whether any line could have."""
    return reading is not None and any(feeder.far >= 0 for feeder in grid.feeders[reading.origin])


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
        self.low_voltage, self.high_voltage = _fences(grid, present, voltages, members)
        self.low_share, self.high_share = _fences(grid, present, shares, members)
        # With readings awaited the fences can cross. Without those members they are good enough
        # to steer by, but vouch for nothing unless many nodes leave them little room.
        voltage_gap = self.low_voltage - self.high_voltage
        share_gap = self.low_share - self.high_share
        self.many = len(held) >= _MANY
        self.credible = voltage_gap <= 0.0 and share_gap <= 0.0
        if not self.credible:
            self.low_voltage, self.high_voltage = _fences(grid, present, voltages, len(held))
            self.low_share, self.high_share = _fences(grid, present, shares, len(held))
            self.credible = self.many and _close(voltage_gap, share_gap)
        # Liars that hide some nodes can be half of those that are left. Secure means that even
        # the largest minority of the whole island would leave these fences about where they are.
        liars = (grid.size - 1) // 2
        self.secure = self.majority and (
            len(held) >= _CROWD
            or _close(
                voltages[liars][0] - voltages[-1 - liars][0],
                shares[liars][0] - shares[-1 - liars][0],
            )
        )
        # The rounds from which the fences may bound an estimate.
        self.voltage_from: i64 = epoch if self.credible else UNVOUCHED
        self.share_from: i64 = self.voltage_from
        # The shares that can still move: their median, half their spread by a measure that no
        # minority can inflate, and their bulk, which is wider than the fence of a sparse graph.
        free = [reading for reading in held if not reading.flags & PINNED]
        self.all_free = len(free) == len(held)
        movers = sorted([reading.share for reading in free or held])
        middle = (len(movers) - 1) // 2
        self.scatter = sorted([abs(share - movers[middle]) for share in movers])[middle]
        self.core_low = self.low_share if self.all_free else movers[middle]
        self.core_high = self.high_share if self.all_free else movers[-1 - middle]
        outliers = max(len(movers) // 4, min(_FEW, middle))
        self.bulk_low = min(self.low_share, movers[outliers])
        self.bulk_high = max(self.high_share, movers[-1 - outliers])
        self.complete = not awaited
        # For each bus, the line neighbors that bear out its voltage, and those that do not.
        self.supporters = vec[i64]([0] * grid.size)
        self.objectors: dict[int, list[int]] = {}
        self.buses = self._bus_voltages(grid, self._witness(grid, held))
        total = 0.0
        count = len(self.buses)
        for voltage in self.buses.values():
            total += voltage
        for node, rise in awaited.items():
            if node not in self.buses:
                total += rise
        self.voltage = total / count
        self.share = self._mean_share(grid, free or held)

    def voltage_error(self) -> float:
        """What a majority should add to the mean voltage.

        A small error is left if a node is pinned, since mending it would leave that node behind.
        """
        error = 1.0 - self.voltage
        return error if self.majority and (self.all_free or abs(error) > _BEARABLE) else 0.0

    def refutes(self, node: i64, witness: i64) -> bool:
        """Whether ``witness`` and another line neighbor contradict a node, and none backs it."""
        if self.supporters[node] or node not in self.objectors:
            return False
        objectors = self.objectors[node]
        return witness in objectors and len(set(objectors)) > 1

    def _witness(self, grid: Grid, held: list[Reading]) -> dict[int, list[float]]:
        """Check each line, and rebuild each voltage that fails or escapes it from the far end."""
        rebuilt: dict[int, list[float]] = {}
        for near in held:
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

    def _bus_voltages(self, grid: Grid, rebuilt: dict[int, list[float]]) -> dict[int, float]:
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
        middle = (self.low_voltage + self.high_voltage) / 2.0
        # Where accounts differ, take the one that moves the mean least.
        buses = {
            node: min([(abs(voltage - middle), voltage) for voltage in voltages])[1]
            for node, voltages in accounts.items()
        }
        ranked = sorted(buses.values())
        quarter = (len(ranked) - 1) // 4
        low = max(ranked[quarter], self.low_voltage - _FURTHEST)
        high = min(ranked[-1 - quarter], self.high_voltage + _FURTHEST)
        reach = min(high - low + _LEEWAY, _FURTHEST)
        for node, voltage in buses.items():
            reading = self.readings[node]
            doubted = node in rebuilt if self.supporters[node] else _unvouched(reading, grid)
            extra = 0.0 if doubted else reach
            if not self.supporters[node] and grid.size <= 2 * _FEW:  # there one bus weighs much
                voltage = clip(voltage, self.low_voltage - _FURTHEST, self.high_voltage + _FURTHEST)
            buses[node] = clip(voltage, low - extra, high + extra)
        return buses

    def _mean_share(self, grid: Grid, readings: list[Reading]) -> float:
        total = 0.0
        rating = 0.0
        for reading in readings:
            share = clip(reading.share, self.core_low, self.core_high)
            total += grid.ratings[reading.origin] * share
            rating += grid.ratings[reading.origin]
        return clip(total / rating, self.low_share, self.high_share)
