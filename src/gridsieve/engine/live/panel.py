"""Shared memory: one page for each member of a machine.

A controller maps its own page and no other. Through it the launcher sets the member's clock and
reads its progress, and the plant stands in for the wires to its converter.
"""

import math
import mmap
import os
import time
from typing import Final, final

PAGE: Final = mmap.ALLOCATIONGRANULARITY

# The doubles at the start of a page. The member writes the first seven, the launcher the others.
SETPOINT: Final = 0  # for the converter; NaN commands nothing
DONE: Final = 1  # its last round, plus one
STAGE: Final = 2
SPENT: Final = 3  # CPU seconds in the measured rounds of the rehearsal
COST: Final = 4  # the same for a round, on average
CALM_COST: Final = 5  # the same for one of the lighter rounds
LATE: Final = 6  # seconds by which it was late in the worst of them but one
EPOCH: Final = 7  # when round 0 is due at phase 0, on the monotonic clock
PERIOD: Final = 8  # seconds
FRAMES: Final = 72  # the byte at which the converter's last two samples lie

# A member's stage is READY plus the rehearsals that it has finished, and at last SET.
READY: Final = 1.0
SET: Final = 99.0


@final
class Panel:
    """A run of pages, addressed by member and cell."""

    def __init__(self, descriptor: int, first: int, count: int) -> None:
        self.memory = mmap.mmap(descriptor, count * PAGE, offset=first * PAGE)
        self._cells = memoryview(self.memory).cast("d")

    def get(self, member: int, cell: int) -> float:
        return self._cells[member * (PAGE // 8) + cell]

    def set(self, member: int, cell: int, value: float) -> None:
        self._cells[member * (PAGE // 8) + cell] = value

    def column(self, cell: int) -> list[float]:
        return list(self._cells[cell :: PAGE // 8])

    def fill(self, cell: int, value: float) -> None:
        for place in range(cell, len(self._cells), PAGE // 8):
            self._cells[place] = value

    def wipe(self) -> None:
        """Forget all that the members have written."""
        for start in range(0, len(self.memory), PAGE):
            self.memory[start : start + PAGE] = bytes(PAGE)
        self.fill(SETPOINT, math.nan)

    def due(self, member: int, round: float) -> float:
        return self.get(member, EPOCH) + round * self.get(member, PERIOD)

    def round(self, member: int, phase: float) -> int:
        """The latest round that is due at this phase. It is negative before the start."""
        since = time.monotonic() - self.get(member, EPOCH)
        return math.floor(since / self.get(member, PERIOD) - phase)

    def close(self) -> None:
        self._cells.release()
        self.memory.close()


def create(members: int) -> int:
    """A descriptor for blank pages. They have no name, so no crash can leave them behind."""
    descriptor = os.memfd_create("gridsieve-panel")
    os.ftruncate(descriptor, members * PAGE)
    return descriptor
