"""Shared memory: one page for each member of a machine.

A controller maps its own page and no other. Through it the launcher reads the member's progress,
and the plant stands in for the wires to its converter.
"""

import math
import mmap
import os
from typing import Final, final

PAGE: Final = mmap.ALLOCATIONGRANULARITY

# The doubles at the start of a page. The member writes them.
SETPOINT: Final = 0  # for the converter; NaN commands nothing
DONE: Final = 1  # its last round, plus one
STAGE: Final = 2
SPENT: Final = 3  # CPU seconds in the measured rounds of the rehearsal
COST: Final = 4  # the same for a round, on average
CALM_COST: Final = 5  # the same for one of the lighter rounds
LATE: Final = 6  # seconds by which it was late in the worst of them but one
BEHIND: Final = 7  # the most rounds by which it was late, since the metronome took the cell
FRAMES: Final = 64  # the byte at which the converter's last two samples lie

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

    def take(self, cell: int) -> list[float]:
        """The column, which is left blank."""
        values = self.column(cell)
        if any(values):
            for member, value in enumerate(values):
                if value:
                    self.set(member, cell, 0.0)
        return values

    def wipe(self) -> None:
        """Forget all that the members have written."""
        for start in range(0, len(self.memory), PAGE):
            self.memory[start : start + PAGE] = bytes(PAGE)
            self.set(start // PAGE, SETPOINT, math.nan)

    def close(self) -> None:
        self._cells.release()
        self.memory.close()


def create(members: int) -> int:
    """A descriptor for blank pages. They have no name, so no crash can leave them behind."""
    descriptor = os.memfd_create("gridsieve-panel")
    os.ftruncate(descriptor, members * PAGE)
    return descriptor
