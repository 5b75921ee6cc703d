"""Which machine runs which controller and plant, and when within a round.

Plants are grouped into *bays* of a few islands. A bay is one process, and its islands share a
phase. The bays' phases are spread over the round, so that every core is busy all the time
instead of all cores at once. Every host computes the same layout from the scenario.
"""

import heapq
import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle
from typing import NamedTuple

BAY_SIZE = 64  # controllers; an island that is larger has a bay to itself
SHIFT_SIZE = 8  # the most controllers that wake together on one core
TRUNK_SIZE = 16  # controllers; about so many samples fill a datagram that needs no fragments
GROUP_SIZE = 8  # machines over which an island is spread, or up to twice as many


class Seat(NamedTuple):
    """A controller's place in the run."""

    island: int
    place: int  # its index in the island
    bay: int
    host: int
    member: int  # its number on that host: of its page, and of its port


@dataclass
class Bay:
    islands: list[int]
    host: int
    member: int = 0
    phase: float = 0.0  # as a part of a round


class Relay(NamedTuple):
    """The member that serves a host's controllers whose plants are elsewhere."""

    host: int
    member: int


class Trunk(NamedTuple):
    """The controllers whose samples and setpoints share a cable."""

    bay: Bay
    relay: Relay
    seats: list[Seat]


class Layout:
    def __init__(self, sizes: list[int], hosts: int, spread: bool) -> None:
        """Lay out islands of these sizes. A host's members are controllers, bays and a relay."""
        spread = spread and hosts > 1
        # A spread island's controllers would all hold if their plant were lost with host 0.
        self.bays = _bays(sizes, range(1 if spread else 0, hosts))
        self.seats: list[list[Seat]] = [[] for _ in sizes]  # by island and index
        self.members = [0] * hosts  # how many each host has
        self._local: list[list[Seat]] = [[] for _ in range(hosts)]
        groups = _groups(hosts, len(sizes))
        turns = {host: turn for group in groups for turn in [cycle(group)] for host in group}
        for number, bay in enumerate(self.bays):
            for island in bay.islands:
                for place in range(sizes[island]):
                    host = next(turns[bay.host]) if spread else bay.host
                    seat = Seat(island, place, number, host, self._join(host))
                    self.seats[island].append(seat)
                    self._local[host].append(seat)
        for number, bay in enumerate(self.bays):
            bay.member, bay.phase = self._join(bay.host), number / len(self.bays)
        self.relays: dict[int, Relay] = {}  # by host
        self.trunks = [trunk for bay in self.bays for trunk in self._trunks(bay)]

    def _trunks(self, bay: Bay) -> Iterator[Trunk]:
        seats = self.terminals(bay)
        for host in sorted({seat.host for seat in seats} - {bay.host}):
            if host not in self.relays:
                self.relays[host] = Relay(host, self._join(host))
            there = [seat for seat in seats if seat.host == host]
            for first in range(0, len(there), TRUNK_SIZE):
                yield Trunk(bay, self.relays[host], there[first : first + TRUNK_SIZE])

    def _join(self, host: int) -> int:
        self.members[host] += 1
        return self.members[host] - 1

    def seats_on(self, host: int) -> list[Seat]:
        """A host's controllers, by member number."""
        return self._local[host]

    def bays_on(self, host: int) -> list[Bay]:
        return [bay for bay in self.bays if bay.host == host]

    def plants_on(self, host: int) -> list[int]:
        """The islands whose plants a host runs."""
        return sorted(island for bay in self.bays_on(host) for island in bay.islands)

    def terminals(self, bay: Bay) -> list[Seat]:
        """The controllers that a bay serves, by terminal number."""
        return [seat for island in bay.islands for seat in self.seats[island]]


def homes(controllers: int, cores: list[int]) -> list[int]:
    """A core for each of a host's controllers, by member number.

    They are dealt in shifts, equally many to each core. Members next to each other mostly share
    an island, and a core's shifts lie evenly over the round and over the sizes of islands.
    """
    shifts = len(cores) * math.ceil(controllers / (len(cores) * SHIFT_SIZE))
    return [cores[member * shifts // controllers % len(cores)] for member in range(controllers)]


def _groups(hosts: int, islands: int) -> list[range]:
    """Machines that talk only to each other, so that a machine's peers do not grow with the run.

    With fewer islands than machines, groups would leave some machines idle.
    """
    groups = max(1, hosts // GROUP_SIZE) if islands >= hosts else 1
    return [range(first, hosts, groups) for first in range(groups)]


def _bays(sizes: list[int], hosts: range) -> list[Bay]:
    """Give the largest island left to the least loaded host. The hosts' bays then take turns."""
    loads = [(0, host) for host in hosts]
    dealt: dict[int, list[Bay]] = {host: [] for host in hosts}
    for island in sorted(range(len(sizes)), key=lambda island: -sizes[island]):
        load, host = loads[0]
        heapq.heapreplace(loads, (load + sizes[island], host))
        bays = dealt[host]
        if not bays or sum(sizes[other] for other in (*bays[-1].islands, island)) > BAY_SIZE:
            bays.append(Bay([], host))
        bays[-1].islands.append(island)
    placed = [(turn / len(bays), bay) for bays in dealt.values() for turn, bay in enumerate(bays)]
    return [bay for _, bay in sorted(placed, key=lambda pair: pair[0])]
