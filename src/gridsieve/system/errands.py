"""Work that other threads leave to one thread, because it must be done on that one."""

from collections.abc import Callable
from concurrent.futures import Future, wait
from queue import SimpleQueue
from typing import Any, TypeVar

Result = TypeVar("Result")

_LOOK_S = 0.02


class Errands:
    def __init__(self) -> None:
        self._waiting: SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = SimpleQueue()

    def ask(self, work: Callable[[], Result], check: Callable[[], None]) -> Result:
        """``check`` may raise to end the wait, as long as the work has not begun."""
        self._waiting.put((future := Future[Result](), work))
        while not wait([future], _LOOK_S).done:
            try:
                check()
            except BaseException:
                if future.cancel():
                    raise
        return future.result()

    def run(self) -> None:
        while not self._waiting.empty():
            future, work = self._waiting.get()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(work())
                except BaseException as error:
                    future.set_exception(error)
