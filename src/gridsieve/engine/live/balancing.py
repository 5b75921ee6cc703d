"""Where time waits: how many controllers each core gets. journal/noisy-hosts.md has the figures.

A plant process waits for every core that any of its controllers runs on. So each core has one run
of neighbors, with their plants, and work is shared out only by moving the ends of those runs.
"""

import os
import time
from itertools import accumulate, groupby, pairwise

import psutil

from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.status import HOME, StatusPages

_GAIN = 0.3  # the part of a difference in idle time that one deal makes up for
_LEAST_SHARE = 0.05  # of an even one, so that a core can soon win its share back
_SHORTEST_S = 0.2  # between two looks, as the kernel counts in steps of 0.01


class Balancer:
    """``dealt`` is by worker number. ``plants`` has each plant process's controllers, likewise."""

    def __init__(
        self, clock: SharedClock, pages: StatusPages, dealt: list[int], plants: dict[int, list[int]]
    ) -> None:
        self.runs_nicely = os.nice(0) > 0  # the controllers
        self._clock, self._pages, self._plants = clock, pages, plants
        self._controllers = len(dealt)
        self._shares = {core: 1.0 for core, _ in groupby(dealt)}
        self._looked: tuple[float, dict[int, float]] | None = None  # when, and the idle seconds

    def look(self, is_behind: bool) -> None:
        """A host that keeps up is left alone: other programs' work there may be a background's."""
        now, before = time.monotonic(), self._looked
        if not is_behind:
            self._looked = None
        elif before is None or now - before[0] >= _SHORTEST_S:
            self._looked = now, (after := idle_s(self.runs_nicely))
            if before is not None and before[1].keys() & after.keys() >= self._shares.keys():
                then, idled = before
                self.shift({at: (after[at] - idled[at]) / (now - then) for at in self._shares})

    def shift(self, idle: dict[int, float]) -> None:
        """Toward the cores that have been idle for more of the time."""
        mean = sum(idle.values()) / len(idle)
        grown = {at: share * (1 + _GAIN * (idle[at] - mean)) for at, share in self._shares.items()}
        even = sum(grown.values()) / len(grown)
        self._shares = {core: max(share / even, _LEAST_SHARE) for core, share in grown.items()}
        self.deal()

    def deal(self) -> None:
        each = self._controllers / sum(self._shares.values())
        ends = (round(each * share) for share in accumulate(self._shares.values(), initial=0.0))
        runs = zip(self._shares, pairwise(ends), strict=True)
        homes = {worker: core for core, run in runs for worker in range(*run)}
        homes |= {plant: homes[own[len(own) // 2]] for plant, own in self._plants.items()}
        for worker, core in homes.items():
            self._pages.set(worker, HOME, float(core))
        self._clock.count_deal()


def idle_s(runs_nicely: bool) -> dict[int, float]:
    """By core. Work of a low priority counts too, unless the controllers' is such work."""
    every = enumerate(psutil.cpu_times(percpu=True))
    return {core: own.idle + own.iowait + (0 if runs_nicely else own.nice) for core, own in every}
