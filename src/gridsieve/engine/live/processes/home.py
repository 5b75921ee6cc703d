"""Where time waits, a worker keeps to the core that the launcher has last dealt it."""

import os
from contextlib import suppress

from gridsieve.engine.live.processes.status import HOME, StatusPages


class Home:
    """A worker moves itself, since whoever moves a running process waits for its core."""

    def __init__(self, pages: StatusPages, worker: int, core: int | None) -> None:
        self._pages = pages
        self._worker = worker
        self._core = core

    def follow(self) -> None:
        """The threads that shared its core come along."""
        before, core = self._core, int(self._pages.get(self._worker, HOME))
        if core != before:
            self._core = core
            for thread in map(int, os.listdir("/proc/self/task")):
                with suppress(OSError):  # it has ended, or the core has been taken from the run
                    if thread == os.getpid() or os.sched_getaffinity(thread) == {before}:
                        os.sched_setaffinity(thread, {core})
