"""Ctrl-C, and a scheduler's notice, as flags that a loop looks at."""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_ECHO_S = 0.5  # within which a second signal is a parent's copy of the first
_NOTICES = {signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2}


@contextmanager
def taking_notice() -> Iterator[Callable[[], bool]]:
    """Yields whether a scheduler has said that it is taking this machine away.

    A closed terminal says the same of this command, unless SIGHUP is ignored, as under nohup.
    A scheduler signals every process of a job. The signals are blocked, which all children inherit,
    so that those go on until they are ended in good order. An older thread may still take one.
    """
    taken: list[int] = []
    notices = {*_NOTICES, *_hang_ups()}
    before = {n: signal.signal(n, lambda number, _: taken.append(number)) for n in notices}
    before[signal.SIGINT] = signal.signal(signal.SIGINT, signal.default_int_handler)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, notices)
    try:
        yield lambda: bool(taken or signal.sigpending() & notices)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        for number, handler in before.items():
            signal.signal(number, handler)


def _hang_ups() -> list[signal.Signals]:
    return [] if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN else [signal.SIGHUP]


def interrupt() -> None:
    """As Ctrl-C does. A job in the background ignores SIGINT, unless it is ``taking_notice``."""
    takes_notice = signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, [])
    signal.raise_signal(signal.SIGINT if takes_notice else signal.SIGTERM)


class Interrupts:
    """While it is ``listening``, Ctrl-C, SIGTERM and SIGHUP only set a flag."""

    def __init__(self, has_notice: Callable[[], bool] | None = None) -> None:
        """``has_notice`` comes from ``taking_notice``, which then has all but Ctrl-C."""
        self.has_notice = has_notice or bool
        others = [] if has_notice else [signal.SIGTERM, *_hang_ups()]
        self._numbers = [signal.SIGINT, *others]
        self.signalled_at: float | None = None
        self.is_repeated = False
        self._raising = False

    @property
    def interrupted(self) -> bool:
        return self.signalled_at is not None or self.has_notice()

    @contextmanager
    def listening(self) -> Iterator[None]:
        def interrupt(*_: object) -> None:
            if self.signalled_at is None:
                self.signalled_at = time.monotonic()
            self.is_repeated = time.monotonic() > self.signalled_at + _ECHO_S
            if self._raising:
                self._raising = False
                raise KeyboardInterrupt

        main = threading.current_thread() is threading.main_thread()
        before = {number: signal.signal(number, interrupt) for number in self._numbers if main}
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
