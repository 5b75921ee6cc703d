"""Waits that have a deadline, and that Ctrl-C cuts short."""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

LINGER_S = 1.5  # for the other hosts, once the user has asked to stop
_LOOK_S = 0.005


class Patience:
    """While it is ``listening``, SIGINT and SIGTERM only set a flag, so no file is left torn."""

    def __init__(self) -> None:
        self.interrupted = False
        self.meanwhile: Callable[[], None] = lambda: None  # may raise, to end a wait

    @contextmanager
    def listening(self) -> Iterator[None]:
        def interrupt(*_: object) -> None:
            self.interrupted = True

        main = threading.current_thread() is threading.main_thread()
        numbers = [signal.SIGINT, signal.SIGTERM] if main else []
        before = {number: signal.signal(number, interrupt) for number in numbers}
        try:
            yield
        finally:
            for number, handler in before.items():
                signal.signal(number, handler)

    def until(self, condition: Callable[[], object], wait_s: float) -> bool:
        """Whether the condition came true in time. Ctrl-C is raised as KeyboardInterrupt."""
        deadline = time.monotonic() + wait_s
        while True:
            if self.interrupted:
                raise KeyboardInterrupt
            if condition():
                return True
            self.meanwhile()
            if time.monotonic() > deadline:
                return False
            time.sleep(_LOOK_S)

    def linger(self, condition: Callable[[], object]) -> None:
        """Wait for a condition that has its own deadline. After Ctrl-C, only briefly."""
        while not self.interrupted and not condition():
            time.sleep(_LOOK_S)
        deadline = time.monotonic() + LINGER_S
        while not condition() and time.monotonic() < deadline:
            time.sleep(_LOOK_S)
