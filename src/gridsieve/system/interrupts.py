"""Waits that have a deadline, and that Ctrl-C cuts short."""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

LINGER_S = 2.0  # for the other hosts, once the user has asked to stop
_LOOK_S = 0.005
_SUSPENDED_S = 1.0  # between two looks
_NOTICES = {signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2}


@contextmanager
def taking_notice() -> Iterator[Callable[[], bool]]:
    """Yields whether a scheduler has said that it is taking this machine away.

    It signals every process of a job. The signals are blocked, which all children inherit, so
    that those go on until they are ended in good order. An older thread may still take one.
    """
    taken: list[int] = []
    before = {n: signal.signal(n, lambda number, _: taken.append(number)) for n in _NOTICES}
    before[signal.SIGINT] = signal.signal(signal.SIGINT, signal.default_int_handler)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, _NOTICES)
    try:
        yield lambda: bool(taken or signal.sigpending() & _NOTICES)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        for number, handler in before.items():
            signal.signal(number, handler)


def interrupt() -> None:
    """As Ctrl-C does. A job in the background ignores SIGINT, unless it is ``taking_notice``."""
    takes_notice = signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, [])
    signal.raise_signal(signal.SIGINT if takes_notice else signal.SIGTERM)


class Interrupts:
    """While it is ``listening``, Ctrl-C, SIGTERM and SIGHUP only set a flag."""

    def __init__(self, has_notice: Callable[[], bool] | None = None) -> None:
        """``has_notice`` comes from ``taking_notice``, which then has SIGTERM to itself."""
        self.has_notice = has_notice or bool
        self._numbers = [signal.SIGINT] if has_notice else [signal.SIGINT, signal.SIGTERM]
        self._was_signalled = False
        self.checks: list[Callable[[], None]] = []  # each may raise, to end a wait
        self.headway = 0  # how often a wait has seen progress
        self._raising = False

    @property
    def interrupted(self) -> bool:
        return self._was_signalled or self.has_notice()

    @contextmanager
    def listening(self) -> Iterator[None]:
        def interrupt(*_: object) -> None:
            self._was_signalled = True
            if self._raising:
                self._raising = False
                raise KeyboardInterrupt

        numbers = self._numbers.copy()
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
