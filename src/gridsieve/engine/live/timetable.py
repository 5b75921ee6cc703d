"""Where the wall clock has a run. A cell whose time waits may be behind that, but not ahead.

Round 0 was due at the same moment in all cells. Hosts tell each other the time, and when to stop,
as the round that the wall clock has due.
"""

import math
import time

from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.clock import CATCH_UP
from gridsieve.scenario.model import Event
from gridsieve.system.caching import cached_property

LEAD_ROUNDS = 50  # an order is for a round at least so far ahead,
LEAD_S = 0.3  # and so long, that every host and process has it in time


class Timetable:
    """``epoch`` is when round 0 was due, on the monotonic clock."""

    def __init__(self, part: Part, period: float, epoch: float) -> None:
        self.epoch = epoch
        self._boot_epoch = epoch + _suspended_s()
        self.period = period
        self.waits = part.waits
        self.cell = part.layout.cell
        # The hosts that a stop ends in one round.
        self.together = set(self.cell(part.host) if part.waits else range(len(part.names)))
        self._cells = {
            part.scenario.islands[island].name: self.cell(plant.host)
            for plant in part.layout.plants
            for island in plant.islands
        }
        self._part = part

    @cached_property
    def _homes(self) -> dict[str, int]:
        """The host of each node, and of each island's plant."""
        hosts = enumerate(self._part.hosts())
        return {name: at for at, host in hosts for name in (*host.nodes, *host.islands)}

    def due(self) -> float:
        return (time.monotonic() - self.epoch) / self.period

    def due_elsewhere(self) -> float:
        """The monotonic clock stands still in a suspend, which other hosts have not shared."""
        return (time.monotonic() + _suspended_s() - self._boot_epoch) / self.period

    def ahead(self, round: float) -> int:
        """The round for an order to a host that is in this one."""
        shortest_s = self.period / CATCH_UP if self.waits else self.period
        return math.ceil(max(round, 0.0) + max(LEAD_ROUNDS, LEAD_S / shortest_s))

    def end(self, due: int, round: float) -> int:
        """Where a stop ends a cell that is in this round. One far behind does not catch up."""
        own = self.ahead(round)
        return own if self.waits and due > own + LEAD_ROUNDS else due

    def hosts(self, event: Event) -> set[int]:
        """Those of each cell that the event touches."""
        return {host for island in event.by_island() for host in self._cells[island]}

    def actors(self, event: Event) -> set[int]:
        """Those of the plants or controllers that carry it out."""
        touched = event.by_island()
        islands = (one for one in self._part.scenario.islands if one.name in touched)
        return {self._homes[name] for island in islands for name in event.actors_on(island)}

    def islands(self, hosts: set[int]) -> set[str]:
        return {island for island, cell in self._cells.items() if cell[0] in hosts}


def _suspended_s() -> float:
    """Since this machine was booted."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) - time.clock_gettime(time.CLOCK_MONOTONIC)
