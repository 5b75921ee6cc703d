"""The linear part of the circuit: buses joined by conductances, each with one more to ground.

Buses are removed one at a time by the star-mesh transform, those with the fewest lines first.
That is a sparse LDL factorisation in which every pivot is a sum of conductances, so a busbar of
a microohm beside a long cable loses no digits. Rings and trees cost time in proportion to their
size. Nothing here calls BLAS, so the result is the same on any number of cores.
"""

from heapq import heapify, heappop, heappush
from typing import final

from librt.vecs import vec
from mypy_extensions import i64


def zeros(count: int) -> vec[float]:
    return vec[float]([0.0] * count)


def _removal_order(count: int, ends: list[tuple[int, int]]) -> list[tuple[int, list[int]]]:
    """Each bus in the order of removal, with the buses that it is joined to by then."""
    joined: list[set[int]] = [set() for _ in range(count)]
    for a, b in ends:
        joined[a].add(b)
        joined[b].add(a)
    queue = [(len(others), bus) for bus, others in enumerate(joined)]
    heapify(queue)
    removed: set[int] = set()
    order: list[tuple[int, list[int]]] = []
    while queue:
        degree, bus = heappop(queue)
        star = joined[bus]
        if bus in removed or degree != len(star):
            continue
        removed.add(bus)
        order.append((bus, sorted(star)))
        for other in star:
            others = joined[other]
            others.update(star)
            others.discard(other)
            others.discard(bus)
            heappush(queue, (len(others), other))
    return order


@final
class Mesh:
    """Solves ``(L + diag(ground)) x = current``, where L is the lines' Laplacian."""

    def __init__(self, count: int, ends: list[tuple[int, int]], conductance: vec[float]) -> None:
        order = _removal_order(count, ends)
        # An arm runs from a bus to one that is removed later.
        arms: dict[tuple[int, int], int] = {}
        first = [0] * count
        last = [0] * count
        for bus, star in order:
            first[bus] = len(arms)
            for other in star:
                arms[bus, other] = len(arms)
            last[bus] = len(arms)
        self._order = vec[i64]([bus for bus, _ in order])
        self._first = vec[i64](first)
        self._last = vec[i64](last)
        self._near = vec[i64]([near for near, _ in arms])
        self._far = vec[i64]([far for _, far in arms])
        self._arm_of = vec[i64]([arms[a, b] if (a, b) in arms else arms[b, a] for a, b in ends])
        self._wired = zeros(len(arms))
        self._weight = zeros(len(arms))
        self._resistance = zeros(count)
        self._star = zeros(count)
        self._ground = zeros(count)
        self.wire(conductance)

    def wire(self, conductance: vec[float]) -> None:
        """Give each line this conductance, 0 if it is open. `factor` must follow."""
        for arm in range(i64(len(self._wired))):
            self._wired[arm] = 0.0
        for line in range(i64(len(conductance))):
            self._wired[self._arm_of[line]] += conductance[line]

    def factor(self, to_ground: vec[float]) -> bool:
        """Prepare `solve`. False if the matrix is not positive definite: an unstable circuit."""
        first, last, far = self._first, self._last, self._far
        weight, star = self._weight, self._star
        ground = self._ground
        for bus in range(i64(len(ground))):
            ground[bus] = to_ground[bus]
        for arm in range(i64(len(weight))):
            weight[arm] = self._wired[arm]
        for bus in self._order:
            total = ground[bus]
            for arm in range(first[bus], last[bus]):
                total += weight[arm]
            if not total > 1e-30:
                return False
            self._resistance[bus] = 1.0 / total
            for arm in range(first[bus], last[bus]):
                star[far[arm]] = weight[arm]
            for arm in range(first[bus], last[bus]):
                part = weight[arm] / total
                weight[arm] = part
                other = far[arm]
                ground[other] += part * ground[bus]
                for onward in range(first[other], last[other]):
                    weight[onward] += part * star[far[onward]]
            for arm in range(first[bus], last[bus]):
                star[far[arm]] = 0.0
        return True

    def solve(self, values: vec[float]) -> None:
        """Turn the currents that enter the buses into the voltages that they cause, in place."""
        near, far, weight, resistance = self._near, self._far, self._weight, self._resistance
        arms: i64 = len(weight)
        for arm in range(arms):
            values[far[arm]] += weight[arm] * values[near[arm]]
        for bus in range(i64(len(values))):
            values[bus] *= resistance[bus]
        for arm in range(arms - 1, -1, -1):
            values[near[arm]] += weight[arm] * values[far[arm]]
