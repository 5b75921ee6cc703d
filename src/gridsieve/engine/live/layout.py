"""Which host of a cell runs which controller, and when within a round. Host 0 has the plants.

One plant process serves a few islands, which share a phase. The phases are spread over the round,
so that every core is busy all the time instead of all cores at once. Each host computes the
same layout. Its workers are numbered: controllers, plant processes, the monitor.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

PLANT_PROCESS_SIZE = 64  # controllers; an island that is larger has a process to itself
LINK_SIZE = 16  # controllers; about so many samples fill a datagram that needs no fragments


class Placement(NamedTuple):
    """Where a controller runs."""

    island: int
    place: int  # its index in the island
    plant: int  # the index of its plant process
    host: int
    worker: int  # its number on that host: of its status page, and of its port


@dataclass
class PlantProcess:
    islands: list[int]
    host: int
    worker: int = 0
    phase: float = 0.0  # as a part of a round


class Route(NamedTuple):
    """The controllers whose samples and setpoints share a plant link to their host's monitor."""

    plant: PlantProcess
    host: int
    controllers: list[Placement]


class Layout:
    """``sizes`` is by island. The hosts get controllers in turn, as their ``capacities`` allow."""

    def __init__(self, sizes: Mapping[int, int], capacities: Sequence[int] = (1,)) -> None:
        self.hosts = list(range(len(capacities)))
        self.plants = _plant_processes(sizes)
        self.controllers: dict[int, list[Placement]] = {island: [] for island in sizes}  # by place
        self.workers = [0] * len(self.hosts)  # how many each host has
        self._local: list[list[Placement]] = [[] for _ in self.hosts]
        for number, plant in enumerate(self.plants):
            for island in plant.islands:
                for place in range(sizes[island]):
                    host = min(self.hosts, key=lambda at: (self.workers[at] + 1) / capacities[at])
                    placement = Placement(island, place, number, host, self._join(host))
                    self.controllers[island].append(placement)
                    self._local[host].append(placement)
        for number, plant in enumerate(self.plants):
            plant.worker, plant.phase = self._join(plant.host), number / len(self.plants)
        self.monitors = [self._join(host) for host in self.hosts]  # their worker numbers
        self.routes = [route for plant in self.plants for route in self._routes(plant)]

    def _routes(self, plant: PlantProcess) -> Iterator[Route]:
        served = self.served_by(plant)
        for host in sorted({one.host for one in served} - {plant.host}):
            there = [one for one in served if one.host == host]
            for first in range(0, len(there), LINK_SIZE):
                yield Route(plant, host, there[first : first + LINK_SIZE])

    def _join(self, host: int) -> int:
        self.workers[host] += 1
        return self.workers[host] - 1

    def controllers_on(self, host: int) -> list[Placement]:
        """By worker number."""
        return self._local[host]

    def plants_on(self, host: int) -> list[PlantProcess]:
        return [plant for plant in self.plants if plant.host == host]

    def plants_for(self, host: int) -> list[int]:
        """The indexes of the plant processes that run on a host, or have a controller there."""
        own = {number for number, plant in enumerate(self.plants) if plant.host == host}
        return sorted(own | {one.plant for one in self._local[host]})

    def islands_on(self, host: int) -> list[int]:
        """The islands whose plants a host runs."""
        return sorted(island for plant in self.plants_on(host) for island in plant.islands)

    def served_by(self, plant: PlantProcess) -> list[Placement]:
        return [one for island in plant.islands for one in self.controllers[island]]


def _plant_processes(sizes: Mapping[int, int]) -> list[PlantProcess]:
    """The largest islands first."""
    plants: list[PlantProcess] = []
    for island in sorted(sizes, key=lambda island: (-sizes[island], island)):
        if not plants or sum(sizes[n] for n in (*plants[-1].islands, island)) > PLANT_PROCESS_SIZE:
            plants.append(PlantProcess([], 0))
        plants[-1].islands.append(island)
    return plants
