"""The core on which a controller runs."""

import os
from contextlib import suppress
from typing import Final, final

from mypy_extensions import i64

LATE: Final = 0.4  # of a round
AWAY_ROUNDS: Final = 3  # a longer stay costs more than it saves
CROWDED_ROUNDS: Final = 3.0  # one worker so late is a sign of other busy programs
ROAMING_ROUNDS: Final = 300  # for which none is pinned after that


@final
class Affinity:
    """Keeps the calling thread on one core, where its memory stays cached, while that is on time.

    A core that is slower than the rest, or that serves the disk, makes some of its controllers
    late. Those then run wherever there is room, until they have been on time again. Beside busy
    programs all roam, since the scheduler can keep one that is pinned waiting for many rounds.
    """

    def __init__(self, core: int | None) -> None:
        self._anywhere = os.sched_getaffinity(0)
        self._core = self._anywhere if core is None else {core}
        self._away: i64 = 0  # rounds left
        self._move(self._core)

    def note(self, lateness: float, roaming: bool = False) -> None:
        """Call this after each round, with the part of a round by which it was late."""
        if lateness > LATE or roaming:
            if not self._away:
                self._move(self._anywhere)
            self._away = AWAY_ROUNDS
        elif self._away:
            self._away -= 1
            if not self._away:
                self._move(self._core)

    def _move(self, cores: set[int]) -> None:
        with suppress(OSError):  # they have been taken from the run
            os.sched_setaffinity(0, cores)
