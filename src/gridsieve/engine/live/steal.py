"""The witness of a hypervisor that keeps a core from a virtual machine.

That stalls whichever processes are on the core, while the monitor may run on, or seem to wait
for a core. The kernel counts it as steal time, which no process can add to by being slow.
"""

import math
import os
from collections import deque
from collections.abc import Callable
from itertools import takewhile

from gridsieve.runfolder.segment import Observation

STOLEN_ROUNDS = 5  # of any 10, on one core; also the rounds between two looks
_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_STEAL = 8  # its column


def stolen_ticks() -> list[int]:
    """By core, since the machine started."""
    with open("/proc/stat", "rb") as file:
        lines = takewhile(lambda line: line.startswith(b"cpu"), file)
        return [int(line.split()[_STEAL]) for line in lines][1:]  # the first is their sum


class StealWatch:
    def __init__(
        self, tell: Callable[[Observation], None], read: Callable[[], list[int]] = stolen_ticks
    ) -> None:
        self._tell = tell
        self._read = read
        self._looks: deque[tuple[int, list[int]]] = deque(maxlen=2)

    def look(self, round: int, period: float) -> int:
        """Returns the round of the next look."""
        ticks = self._read()
        if self._looks:
            since, before = self._looks[0]
            most = max((new - old for new, old in zip(ticks, before, strict=False)), default=0)
            stolen = math.floor((most - 1) * _TICK_S / period + 1e-9)  # a tick may be rounding
            if stolen >= STOLEN_ROUNDS:  # it is counted only once the core is back
                self._tell(Observation("stolen", min(since, self._looks[-1][0] - stolen), round))
        self._looks.append((round, ticks))
        return round + STOLEN_ROUNDS
