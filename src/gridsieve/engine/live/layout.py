"""Which host runs which controller and plant, and when within a round.

One plant process serves a few islands, which share a phase. The phases are spread over the round,
so that every core is busy all the time instead of all cores at once. Every host computes the same
layout from the scenario. Its workers are numbered: controllers, plant processes, the monitor.
"""

import heapq
import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle
from typing import NamedTuple

from gridsieve.records.segment import backups_of, cells_of, peers_of

PLANT_PROCESS_SIZE = 64  # controllers; an island that is larger has a process to itself
LINK_SIZE = 16  # controllers; about so many samples fill a datagram that needs no fragments
GROUP_SIZE = 8  # hosts over which an island is spread, if the numbers work out
LARGEST_GROUP = 2 * GROUP_SIZE - 1
REJOINING_ROUNDS = 6  # between two controllers' starts on one core
LONGEST_REJOINING_ROUNDS = 100  # a host with more controllers to a core has longer rounds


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
    def __init__(self, sizes: list[int], hosts: int, spread: bool) -> None:
        self.plants = _plant_processes(sizes, hosts)
        self.controllers: list[list[Placement]] = [[] for _ in sizes]  # by island and place
        self.workers = [0] * hosts  # how many each host has
        self._local: list[list[Placement]] = [[] for _ in range(hosts)]
        groups = _groups(hosts, len(sizes))
        turns = {host: turn for group in groups for turn in [cycle(group)] for host in group}
        for number, plant in enumerate(self.plants):
            for island in plant.islands:
                for place in range(sizes[island]):
                    host = next(turns[plant.host]) if spread else plant.host
                    placement = Placement(island, place, number, host, self._join(host))
                    self.controllers[island].append(placement)
                    self._local[host].append(placement)
        for number, plant in enumerate(self.plants):
            plant.worker, plant.phase = self._join(plant.host), number / len(self.plants)
        self.monitors = [self._join(host) for host in range(hosts)]  # their worker numbers
        self.routes = [route for plant in self.plants for route in self._routes(plant)]
        self._touched = [
            {*self.islands_on(host), *(one.island for one in local)}
            for host, local in enumerate(self._local)
        ]
        self.cells = cells_of(self._touched)
        self._cells = {host: cell for cell in self.cells for host in cell}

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

    def backups(self, host: int) -> list[int]:
        return backups_of(host, len(self.workers))

    def peers(self, host: int) -> list[int]:
        return sorted(peers_of(host, self._touched))

    def cell(self, host: int) -> list[int]:
        """The hosts with which it shares its time, and itself."""
        return self._cells[host]


def rejoining_delays(controllers: int, cores: float) -> list[int]:
    """By worker number: how many rounds after its host each controller is to rejoin.

    Catching up takes a controller about a whole round of a core. If all began at once, on a host
    that is already loaded, some would wait for longer than a gap may last.
    """
    rounds = min(REJOINING_ROUNDS * math.floor(controllers / cores), LONGEST_REJOINING_ROUNDS)
    return [worker * rounds // controllers for worker in range(controllers)]


def _groups(hosts: int, islands: int) -> list[range]:
    """Hosts that talk only to each other, so that a host's peers do not grow with the run.

    Each has a plant, as those go to the first hosts. Too few islands leave the last hosts idle.
    """
    groups = max(1, min(hosts // GROUP_SIZE, islands))
    return [range(first, hosts, groups)[:LARGEST_GROUP] for first in range(groups)]


def _plant_processes(sizes: list[int], hosts: int) -> list[PlantProcess]:
    """Give the largest island left to the least loaded host. The hosts' phases then take turns."""
    loads = [(0, host) for host in range(hosts)]
    dealt: list[list[PlantProcess]] = [[] for _ in range(hosts)]
    for island in sorted(range(len(sizes)), key=lambda island: -sizes[island]):
        load, host = loads[0]
        heapq.heapreplace(loads, (load + sizes[island], host))
        own = dealt[host]
        if not own or sum(sizes[n] for n in (*own[-1].islands, island)) > PLANT_PROCESS_SIZE:
            own.append(PlantProcess([], host))
        own[-1].islands.append(island)
    placed = [(turn / len(own), plant) for own in dealt for turn, plant in enumerate(own)]
    return [plant for _, plant in sorted(placed, key=lambda pair: pair[0])]
