"""The time that a program gets to finish, counted so that the machine's load takes none of it."""

import time
from contextlib import suppress
from typing import Final

from gridsieve.system import kernel

GRACE_S: Final = 1.0
LOOK_S: Final = 0.002


class Grace:
    """It is spent by computing and by sleeping, but not by waiting for a core or a disk.

    Not all threads count, as a wait for an idle task would trip a sound program's watchdog.
    """

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._left_s = GRACE_S
        self._looked, self._threads = time.monotonic(), self._look()
        self.is_at_rest = False

    def goes_on(self) -> bool:
        """Look at the program, and at all that it has started."""
        looked, before = self._looked, self._threads
        self._looked, self._threads = time.monotonic(), self._look()
        # One look can miss both a child that dies and the wrapper that this wakes. Two equal
        # looks cannot, as a death changes a state for good.
        self.is_at_rest = self._threads == before and not any(map(_is_busy, before.values()))
        if self.is_at_rest:
            self._left_s -= self._looked - looked
        for number, thread in self._threads.items():
            self._left_s -= max(thread.cpu_s - before.get(number, thread).cpu_s, 0.0)
        return self._left_s > 0.0

    def _look(self) -> dict[int, kernel.Thread]:
        threads: dict[int, kernel.Thread] = {}
        with suppress(OSError):  # it has been reaped
            for pid in kernel.family(self._pid):
                threads |= {one: kernel.thread(pid, one) for one in _working_threads(pid)}
        return threads


def _working_threads(pid: int) -> list[int]:
    """The main one, unless that has ended or waits for the others, and none waits for input."""
    threads = kernel.own_threads(pid)
    leaves_it = "futex" in kernel.sleeps_in(pid, pid) or kernel.condition(pid)[0] == "Z"
    if leaves_it and not any("pipe_read" in kernel.sleeps_in(pid, one) for one in threads):
        return threads
    return [pid]


def _is_busy(thread: kernel.Thread) -> bool:
    return thread.state in "RD"
