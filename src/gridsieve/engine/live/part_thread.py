"""What the owner of a cell and its helpers do alike."""

import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import ExitStack, suppress
from threading import Thread
from typing import TypeVar

from gridsieve import plugins
from gridsieve.engine.live.absences import Absences, Orders
from gridsieve.engine.live.host import Host
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.startup import Dismissed
from gridsieve.engine.live.supervision import TICK_S
from gridsieve.errors import InputError

LOOK_S = 0.005
_FENCING = 1.75  # times the wait: a silent host is fenced by then, and a stuck one has not yet left

Result = TypeVar("Result")


class PartThread(Thread, ABC):
    """Runs this host's part of a cell, whose processes die with it.

    An ``error`` ends this host's part in the run. Whatever else ends that, the launcher finds it,
    and tells the thread that it ``is_leaving``.
    """

    def __init__(self, host: Host, name: str) -> None:
        super().__init__(name=name, daemon=True)
        self.error: BaseException | None = None
        self.is_leaving = False
        self._host, self._seat = host, host.seat

    def run(self) -> None:
        try:
            with suppress(Dismissed), plugins.using(self._host.copy), ExitStack() as exits:
                self._run(exits)
        except BaseException as error:
            self.error = error

    @abstractmethod
    def _run(self, exits: ExitStack) -> None: ...

    def _check(self) -> None:
        if self.is_leaving:
            raise Dismissed

    def _until(self, is_done: Callable[[], bool], check: Callable[[], None] | None = None) -> None:
        while not is_done():
            (check or self._check)()
            time.sleep(LOOK_S)

    def _insist(self, ask: Callable[[], Result]) -> Result:
        """Until the store or the name server answers."""
        while True:
            with suppress(OSError):
                return ask()
            self._check()
            time.sleep(TICK_S)

    def _absences(self, part: Part, orders: Orders) -> Absences:
        return Absences(part, orders, _FENCING * self._seat.silence_s, self._host.progress.note)

    def _has_room(self, part: Part, epochs: dict[int, int], first: int, copies: int) -> bool:
        """If not, the islands have gone back to the ledger.

        The lack is raised instead at the run's start, or if this host would be of no use.
        """
        try:
            part.check_limits(first, copies)
        except InputError as error:
            if not (any(epochs.values()) and self._insist(lambda: self._seat.decline(epochs))):
                raise
            names = self._host.names(epochs)
            self._host.progress.note(f"{names} must go elsewhere, or wait for room here: {error}")
            return False
        return True
