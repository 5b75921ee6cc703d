"""Pinning each controller to a core, as the live engine did in commit 3960e72.

``homes`` dealt shifts of eight controllers to the cores, and a controller called ``Home.note``
after every round. journal/live-scheduling.md says why this lost to the kernel's own placement.
"""

import heapq
import os
from contextlib import suppress
from typing import final

from mypy_extensions import i64

SHIFT_SIZE = 8
_CROWDED = 0.5  # of a round
_ROAMING_ROUNDS = 8


def homes(bay_sizes: list[int], cores: list[int]) -> list[int]:
    """A core for each controller. The least loaded takes the next shift."""
    loads = [(0, core) for core in sorted(cores)]
    found: list[int] = []
    for size in bay_sizes:
        shifts = -(-size // SHIFT_SIZE)
        for shift in range(shifts):
            (load, core), count = loads[0], (size + shift) // shifts
            heapq.heapreplace(loads, (load + count, core))
            found += [core] * count
    return found


@final
class Home:
    """Keeps a controller on its own core, which is cheaper, until that core makes it late.

    Then it may use any core for some rounds, and for twice as many if that soon happens again.
    """

    def __init__(self, core: int) -> None:
        self._core = {core}
        self._everywhere = os.sched_getaffinity(0)
        self._roaming = True  # a new process takes its page faults on any idle core
        self._span: i64 = _ROAMING_ROUNDS
        self._until: i64 = -1
        self._round: i64 = 0

    def note(self, round: i64, lateness: float) -> None:
        """``lateness`` is a part of a round."""
        if self._until < 0 or round < self._round:  # its first round, or the run's
            self._until = round + _ROAMING_ROUNDS
        self._round = round
        if self._roaming:
            if round >= self._until:
                self._move(False)
        elif lateness > _CROWDED:
            soon = round < self._until + _ROAMING_ROUNDS
            self._span = min(2 * self._span, 64 * _ROAMING_ROUNDS) if soon else _ROAMING_ROUNDS
            self._until = round + self._span
            self._move(True)

    def _move(self, roaming: bool) -> None:
        self._roaming = roaming
        with suppress(OSError):  # the cores that it may use have changed
            os.sched_setaffinity(0, self._everywhere if roaming else self._core)
