"""What the loops of a controller and of a plant process have in common."""

from __future__ import annotations

from collections.abc import Callable
from typing import Final, final

from mypy_extensions import i64

from gridsieve._native import syscalls
from gridsieve.engine.live.processes.status import (
    BEHIND,
    StatusPages,
)

NAP: Final = 0.1  # of a round, between two looks at a pause, a sync or a plant link
_take_sigcont: Final = syscalls.take_sigcont

Obey = Callable[[int, int], object]


@final
class Lag:
    """Tells the monitor how late a worker is, unless a start or a SIGSTOP made it so."""

    def __init__(self, pages: StatusPages, worker: int) -> None:
        self._pages = pages
        self._worker = worker
        self._excused = True

    def note(self, rounds: i64) -> None:
        """Call this in each round, with the whole rounds by which it begins late."""
        if rounds <= 0:
            self._excused = False
        elif _take_sigcont():  # the fork server has blocked it
            self._excused = True
        elif not self._excused and float(rounds) > self._pages.get(self._worker, BEHIND):
            self._pages.set(self._worker, BEHIND, float(rounds))
