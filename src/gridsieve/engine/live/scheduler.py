"""The kernel as a witness: how long a process waited for a core, and which cores were taken away.

A hypervisor that keeps a core stalls whichever processes are on it, while the monitor may run on.
The kernel counts that as steal time, which no process can add to by being slow.
"""

import math
import os
from collections import deque
from collections.abc import Callable
from itertools import takewhile

from gridsieve.runfolder.segment import Observation

STEAL_ROUNDS = 5  # of any 10, on one core; also the rounds between two looks
_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_STEAL, _CORE = 8, 36  # columns: of /proc/stat, and of /proc/self/stat after the name


def current_core() -> int:
    with open("/proc/self/stat", "rb") as file:
        return int(file.read().rpartition(b")")[2].split()[_CORE])


def steal_ticks() -> dict[int, int]:
    """Of each core that this process may use, since the machine started."""
    cores = os.sched_getaffinity(0)
    with open("/proc/stat", "rb") as file:
        _, *rows = map(bytes.split, takewhile(lambda line: line.startswith(b"cpu"), file))
    return {core: int(row[_STEAL]) for row in rows if (core := int(row[0][3:])) in cores}


class StealWatch:
    def __init__(
        self, tell: Callable[[Observation], None], read: Callable[[], dict[int, int]] = steal_ticks
    ) -> None:
        self._tell = tell
        self._read = read
        self._looks: deque[tuple[int, dict[int, int]]] = deque(maxlen=2)

    def look(self, round: int, period: float) -> int:
        """Returns the round of the next look."""
        ticks = self._read()
        for core, count in ticks.items() if self._looks else ():
            since, before = self._looks[0]
            gained = count - before.get(core, count) - 1  # a tick may be rounding
            stolen = math.floor(gained * _TICK_S / period + 1e-9)
            if stolen >= STEAL_ROUNDS:  # it is counted only once the core is back
                start = min(since, self._looks[-1][0] - stolen)
                self._tell(Observation("steal", start, round, detail=f"{stolen} {core}"))
        self._looks.append((round, ticks))
        return round + STEAL_ROUNDS
