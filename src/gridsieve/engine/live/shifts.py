"""Which core runs which controller. Those that wake together there are a shift.

A datagram to another core costs far more than one that stays, so shifts follow the links.
journal/shifts.md has the figures.
"""

import math

CROWD = 8  # controllers for each core, from which on pinning them pays
SHIFT_SIZE = 20  # the last of so many starts a fifth of a round late


def deal_cores(controllers: int, cores: list[int]) -> list[int]:
    """Where time waits: a core for each controller by worker number, and equally many to each.

    A late start within a round costs nothing there. So each core has one shift, which keeps most
    datagrams on it, and most islands clear of the other cores' stalls.
    """
    return [cores[worker * len(cores) // controllers] for worker in range(controllers)]


def deal_shifts(islands: list[list[list[int]]], cores: list[int]) -> list[int]:
    """The same in strict time. An island is given as its nodes' neighbors.

    Each shift goes where there is most room, so a core's lie evenly over the round and over the
    sizes of islands.
    """
    count = sum(map(len, islands))
    room = {core: (count + turn) // len(cores) for turn, core in enumerate(cores)}
    dealt: list[int] = []
    for neighbors in islands:
        homes: dict[int, int] = {}
        while left := set(range(len(neighbors))) - homes.keys():
            core = max(cores, key=room.__getitem__)
            size = min(len(left) // math.ceil(len(left) / SHIFT_SIZE), room[core])
            homes |= dict.fromkeys(_close_knit(neighbors, left, size), core)
            room[core] -= size
        dealt += [core for _, core in sorted(homes.items())]
    return dealt


def _close_knit(neighbors: list[list[int]], nodes: set[int], size: int) -> set[int]:
    """So many of these, grown by whichever has most links to those so far and fewest to others."""
    ties = {node: -len(nodes.intersection(neighbors[node])) for node in sorted(nodes)}
    for _ in range(size):
        del ties[taken := max(ties, key=ties.__getitem__)]
        for node in ties.keys() & neighbors[taken]:
            ties[node] += 3  # one link fewer to the others, and one that counts twice
    return nodes - ties.keys()
