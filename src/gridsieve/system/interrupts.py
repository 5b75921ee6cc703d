"""Waits that have a deadline, and that Ctrl-C cuts short."""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

LINGER_S = 2.0  # for the other hosts, once the user has asked to stop
_LOOK_S = 0.005
_SUSPENDED_S = 1.0  # between two looks


class Interrupts:
    """While it is ``listening``, Ctrl-C, SIGTERM and SIGHUP only set a flag."""

    def __init__(self) -> None:
        self.interrupted = False
        self.checks: list[Callable[[], None]] = []  # each may raise, to end a wait
        self.headway = 0  # how often a wait has seen progress
        self._raising = False

    @contextmanager
    def listening(self) -> Iterator[None]:
        def interrupt(*_: object) -> None:
            self.interrupted = True
            if self._raising:
                self._raising = False
                raise KeyboardInterrupt

        numbers = [signal.SIGINT, signal.SIGTERM]
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as under nohup
            numbers.append(signal.SIGHUP)
        main = threading.current_thread() is threading.main_thread()
        before = {number: signal.signal(number, interrupt) for number in numbers if main}
        try:
            yield
        finally:
            for number, handler in before.items():
                signal.signal(number, handler)

    @contextmanager
    def raising(self) -> Iterator[None]:
        """In this block a new signal is raised at once, as KeyboardInterrupt."""
        self._raising = True
        try:
            yield
        finally:
            self._raising = False

    def until(
        self,
        condition: Callable[[], object],
        wait_s: float,
        progress: Callable[[], object] = int,
        is_headway: bool = True,
    ) -> bool:
        """Whether the condition came true before ``progress`` had stayed the same for so long.

        Time for which this process was suspended does not count.
        Ctrl-C is raised as KeyboardInterrupt.
        """
        reached, waited_s, now = progress(), 0.0, time.monotonic()
        while True:
            if self.interrupted:
                raise KeyboardInterrupt
            if condition():
                return True
            for check in self.checks:
                check()
            looked, now = now, time.monotonic()
            before, reached = reached, progress()
            self.headway += is_headway and reached != before
            waited_s = waited_s + min(now - looked, _SUSPENDED_S) if reached == before else 0.0
            if waited_s > wait_s:
                return False
            time.sleep(_LOOK_S)

    def linger(self, condition: Callable[[], object], headway: Callable[[], float]) -> None:
        """Wait for a condition that has its own deadline.

        After Ctrl-C, wait only a little past the last time that there was any headway.
        """
        while not self.interrupted and not condition():
            for check in self.checks:
                check()
            time.sleep(_LOOK_S)
        since = time.monotonic()
        while not condition() and time.monotonic() < max(since, headway()) + LINGER_S:
            time.sleep(_LOOK_S)
