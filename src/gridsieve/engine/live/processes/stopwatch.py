"""A controller's own count of its own time, which misses no round that has ended.

Its plant process sees a round only while that lasts, and only when it has a core itself.
"""

import os
import signal
import time
from contextlib import suppress
from typing import Final, final

from mypy_extensions import i64

from gridsieve._native import syscalls
from gridsieve.engine.live.processes.status import ALONE, CPU, OVERRUN, REAL_COST, StatusPages
from gridsieve.system import kernel

_UNTOLD: Final = 0.1  # of a round: by how much the CPU time on its page may be out of date
_LONGEST_SLEEP: Final = 2.0  # rounds that count, since a frozen container looks like a sleep
_OWN_THREADS: Final = 2  # a controller's, and its store's
METERED_ROUNDS: Final = 200  # a policy may judge nothing at first
_take_sigcont: Final = syscalls.take_sigcont


@final
class Sleeper:
    """Times a user's code, which may sleep, or wait for threads and programs of its own.

    A wait for a core that the kernel does not tell of counts as sleep.
    """

    def __init__(self, store_thread: int) -> None:
        self._store_thread = store_thread
        self._threads: list[int] = []  # but for the calling one
        self._schedstat = -1  # of that one, open for as long as the process lives
        self._knows_threads = False
        self._began = self._waited_s = 0.0
        self._sleeps: i64 = 0
        self._count_sleeps, self._read_waits = syscalls.sleeps, syscalls.waited_s
        self._now = time.monotonic
        with suppress(OSError):  # this kernel does not tell
            self._schedstat = os.open("/proc/self/schedstat", os.O_RDONLY)

    def start(self) -> None:
        if not self._knows_threads:
            with suppress(OSError):  # one has just ended
                pid = os.getpid()
                self._threads = list(kernel.threads(pid) - {pid, self._store_thread})
                self._knows_threads = True
        _take_sigcont()
        self._sleeps, self._waited_s = self._count_sleeps(), self._waits_s()
        self._began = self._now()

    def seconds(self) -> float:
        """Since the start, less the waits for a core. 0 if it has not slept, or was stopped."""
        lasted_s, has_slept = self._now() - self._began, self._count_sleeps() > self._sleeps
        waited_s = max(0.0, self._waits_s() - self._waited_s)
        self._knows_threads = False  # it may have started others
        return (
            lasted_s - waited_s if has_slept and signal.SIGCONT not in signal.sigpending() else 0.0
        )

    def _waits_s(self) -> float:
        waited_s: float = self._read_waits(self._schedstat)
        for thread in self._threads:
            waited_s += kernel.waited_s(thread)
        return waited_s


@final
class Solitude:
    """Says on a controller's page that its user's code has left nothing running to be watched."""

    def __init__(self, page: StatusPages) -> None:
        self._page = page
        self._tasks = os.open("/proc/self/task", os.O_RDONLY)  # for as long as the process lives
        self._ask = syscalls.is_alone
        self._lasts: bool = self._ask(self._tasks, _OWN_THREADS)
        page.set(0, ALONE, float(os.getpid() if self._lasts else 0))

    def check(self) -> None:
        if self._lasts and not self._ask(self._tasks, _OWN_THREADS):
            self._lasts = False
            self._page.set(0, ALONE, 0.0)


@final
class Stopwatch:
    """Keeps the CPU time on a controller's page, and posts each overrun there."""

    def __init__(self, page: StatusPages) -> None:
        self.sleeper: Sleeper | None = None
        self.solitude: Solitude | None = None
        self._page = page
        self._untold_s = 0.0  # that its rounds have lasted since it posted its CPU time

    def post_cpu(self) -> None:
        self._page.set(0, CPU, time.process_time())
        self._untold_s = 0.0

    def start(self) -> None:
        if self.sleeper is not None:
            self.sleeper.start()

    def stop(self, lasted_s: float, period: float) -> None:
        """Call this before the plant process can see that the round has ended."""
        if self.solitude is not None:
            self.solitude.check()
        if lasted_s > period:
            own_s = min(lasted_s, time.process_time() - self._page.get(0, CPU))
            if self.sleeper is not None:
                own_s = max(own_s, min(self.sleeper.seconds(), _LONGEST_SLEEP * period))
            if own_s > period:
                self._page.set(0, OVERRUN, own_s)
        self._untold_s += lasted_s
        if self._untold_s > _UNTOLD * period:
            self.post_cpu()


@final
class CostMeter:
    """Posts the CPU time that a controller's round takes if every neighbor's message is judged.

    A run that misses rounds judges fewer, so messages are timed apart from the rest of a round.
    For the rest, skipped rounds count as the one before them, as those after a skip do less.
    Rounds before the ``first`` are cold, and do not count.
    """

    def __init__(self, page: StatusPages, first: int, neighbors: int) -> None:
        self._page, self._first, self._neighbors = page, first, neighbors
        self._last, self._last_s, self._ended_s = -1, 0.0, 0.0
        self._rounds, self._rest_s = 0, 0.0
        self._inbox_s = self._inboxes_s = 0.0  # in this round, and in all that count
        self._uncounted = 0  # of the messages that were judged
        self._cpu_s = time.process_time

    def begin_inbox(self) -> None:
        self._inbox_s = -self._cpu_s()

    def end_inbox(self) -> None:
        self._inbox_s += self._cpu_s()

    def end_round(self, round: int, judged: int) -> None:
        """``judged`` counts the messages since its start."""
        if self._last >= self._first and self._last_s:
            self._rounds += round - self._last
            self._rest_s += (round - self._last) * self._last_s
            self._inboxes_s += self._inbox_s
            full_rounds = (judged - self._uncounted) / self._neighbors or self._rounds
            self._page.set(
                0, REAL_COST, self._rest_s / self._rounds + self._inboxes_s / full_rounds
            )
        else:
            self._uncounted = judged
        now_s = self._cpu_s()
        self._last_s = now_s - self._ended_s - self._inbox_s if self._last >= 0 else 0.0
        self._last, self._ended_s = round, now_s
