"""Shared memory: how a host's controllers have lately used each core, in strict time.

Linux shares a full core by time. After one dear round, such as an accuser's, a controller would
wait until all the others had used as much, which can be over ten rounds. Recent kernels count a
turn that ends in a yield as a whole slice, so controllers that all yield run in a ring. They must
begin together, or the first to yield would starve. journal/a-ring-of-turns.md has the figures.

Nothing here is locked. A wrong figure costs only time.
"""

import mmap
from typing import Final, final

from gridsieve.engine.live.processes.status import Mirror

TURN_NS: Final = 1_000_000  # fits nearly any round; a longer one gives busy programs too much
FULL: Final = 0.5  # a core that others leave less of than this is no place to stay
MEMORY_ROUNDS: Final = 8.0  # over which a core's share is averaged
BEHIND_ROUNDS: Final = 2.0  # for which a core is behind after a late turn

# The doubles of a core, which have their cache lines to themselves.
_SHARE: Final = 0  # of its time, in which one turn followed another within a slice
_ENDED: Final = 1  # the last turn, on the monotonic clock
_LATE: Final = 2  # the last late one, likewise
_USED_BYTES: Final = 24
_CORE_BYTES: Final = 128
_MOST_CORES: Final = 1024
SIZE: Final = _MOST_CORES * _CORE_BYTES


@final
class Core:
    """Its answers are as of the last turn that it counted, or the last ``read``."""

    def __init__(self, memory: mmap.mmap, number: int) -> None:
        self._cells = Mirror(memory, [(number % _MOST_CORES * _CORE_BYTES, _USED_BYTES)])

    def read(self) -> None:
        self._cells.load()

    def count_turn(self, now: float, period: float, is_late: bool) -> None:
        """A controller has just ended a round here."""
        self.read()
        words = self._cells.words
        words[_SHARE], words[_ENDED] = self._share(now, period), now
        if is_late:
            words[_LATE] = now
        self._cells.store()

    def is_full(self, now: float, period: float) -> bool:
        return self._share(now, period) > FULL

    def is_behind(self, now: float, period: float) -> bool:
        return now < self._cells.words[_LATE] + BEHIND_ROUNDS * period

    def _share(self, now: float, period: float) -> float:
        words = self._cells.words
        since_s = max(now - words[_ENDED], 0.0)
        newest = 1.0 if since_s < TURN_NS / 1e9 else 0.0
        weight = min(since_s / (MEMORY_ROUNDS * period), 1.0)
        return words[_SHARE] + weight * (newest - words[_SHARE])


@final
class Cores:
    def __init__(self, descriptor: int) -> None:
        self._memory = mmap.mmap(descriptor, SIZE)
        self._met: dict[int, Core] = {}

    def one(self, number: int) -> Core:
        if number not in self._met:
            self._met[number] = Core(self._memory, number)
        return self._met[number]

    def fill(self, until: float) -> None:
        """Have every core count as full up to this time."""
        with memoryview(self._memory).cast("d") as cells:
            for start in range(0, len(cells), _CORE_BYTES // 8):
                cells[start + _SHARE], cells[start + _ENDED] = 1.0, until

    def close(self) -> None:
        self._memory.close()
