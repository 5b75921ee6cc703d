"""Shared memory: one status page for each worker of a host.

A controller maps its own page and no other. Through it the launcher reads the worker's progress,
and the plant stands in for the wires to its converter.
"""

import math
import mmap
from itertools import accumulate
from typing import Final, final

from librt.vecs import vec

from gridsieve._native.memory import Copier

PAGE: Final = mmap.ALLOCATIONGRANULARITY

# The doubles at the start of a page. The worker writes them.
SETPOINT: Final = 0  # for the converter; NaN commands nothing
DONE: Final = 1  # its last round, plus one
STAGE: Final = 2
MEAN_COST: Final = 3  # CPU seconds in a round of the warm-up
OPENING: Final = 3  # later, a restarted process's id until it has set ``EXPECTED`` itself
CALM_COST: Final = 4  # CPU seconds in one of the warm-up's lighter rounds
SPARE: Final = 4  # later, the round of the restart for which a process stands ready
BEHIND: Final = 5  # the most rounds by which it was late, since the monitor took the cell
# Of a controller. What changes in every round shares one cache line.
WOKE: Final = 6  # when it began the round that it is in, on the monotonic clock; 0 between two
CPU: Final = 7  # its process's CPU seconds shortly before that round
ALONE: Final = 8  # its process id, for as long as a user's code has started no thread or process
SKIPPING: Final = 9  # the last round that it was too late for, plus one
OVERRUN: Final = 10  # its own seconds in a round that it overran, until the cell is taken
HOME: Final = 11  # the core that the launcher has dealt it, or a plant process
REAL_COST: Final = 11  # in strict time instead: its mean CPU seconds, if it has a user's policy
# Of the monitor.
LAGGARD: Final = 16  # the other host of its cell that holds time up, plus one
ANSWERED: Final = 17  # and on, by seat: the position before which that host sends no more setpoints
# A controller's fork server writes these.
PID: Final = 12
PAUSED: Final = 13  # 1 while an event has it paused
EXPECTED: Final = 14  # the round from which it is to run; infinity while it cannot
NEXT_STOP: Final = 15  # the round that has to wait for its next kill, pause, start or wake
FRAMES: Final = 128  # the byte at which the converter's last two samples lie

# The stages.
FORKED: Final = 1.0
WARM: Final = 2.0  # it needs only the start
ENDED: Final = 3.0  # a plant process has told its plants that the run is over


@final
class Mirror:
    """A copy of some doubles in shared memory, which compiled code reaches without an object.

    Each of the ``runs`` is a first byte and a number of bytes. In ``words`` they lie end to end.
    """

    def __init__(self, shared: mmap.mmap, runs: list[tuple[int, int]]) -> None:
        starts = list(accumulate([size for _, size in runs], initial=0))
        moves = [(own, far, size) for own, (far, size) in zip(starts, runs, strict=False)]
        self.words = vec[float]([0.0] * (starts[-1] // 8))
        self.load = Copier(self.words, shared, tuple(moves))
        self.store = Copier(shared, self.words, tuple((far, own, size) for own, far, size in moves))

    def set(self, value: float) -> None:
        """For a single one."""
        self.words[0] = value
        self.store()


@final
class StatusPages:
    """A run of pages, addressed by worker and cell."""

    def __init__(self, descriptor: int, first: int, count: int) -> None:
        self.memory = mmap.mmap(descriptor, count * PAGE, offset=first * PAGE)
        self._cells = memoryview(self.memory).cast("d")

    def get(self, worker: int, cell: int) -> float:
        return self._cells[worker * (PAGE // 8) + cell]

    def set(self, worker: int, cell: int, value: float) -> None:
        self._cells[worker * (PAGE // 8) + cell] = value

    def column(self, cell: int) -> list[float]:
        return list(self._cells[cell :: PAGE // 8])

    def take(self, cell: int) -> list[float]:
        """The column, which is left blank."""
        values = self.column(cell)
        if any(values):
            for worker, value in enumerate(values):
                if value:
                    self.set(worker, cell, 0.0)
        return values

    def wipe(self) -> None:
        """Forget all that the workers have written."""
        for start in range(0, len(self.memory), PAGE):
            self.memory[start : start + PAGE] = bytes(PAGE)
            self.set(start // PAGE, SETPOINT, math.nan)

    def close(self) -> None:
        self._cells.release()
        self.memory.close()
