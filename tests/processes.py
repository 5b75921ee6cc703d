"""For tests that watch real processes."""

import itertools
import os
import resource
import time
from contextlib import contextmanager, suppress

import psutil

from gridsieve.records import log

# Linux has long ignored this limit, so its value can mark a process and all that descend from it.
# Unlike a parent, a session or an environment, it outlasts whatever a daemon does.
MARK = psutil.RLIMIT_LOCKS
marks = itertools.count(os.getpid() << 32)


@contextmanager
def marking(mark: int):
    """Each process that is started in this block has the mark."""
    before = resource.getrlimit(MARK)
    resource.setrlimit(MARK, (mark, before[1]))
    try:
        yield mark
    finally:
        resource.setrlimit(MARK, before)


def assert_none_left(mark: int, patience: float = 10.0) -> None:
    """Names and kills those with the mark that are still alive after so many seconds."""
    deadline = time.monotonic() + patience
    while (left := _marked(mark)) and time.monotonic() < deadline:
        time.sleep(0.02)
    named = []
    for process in left:
        with suppress(psutil.NoSuchProcess):
            named.append(f"{process.name()}, {process.status()}: {' '.join(process.cmdline())}")
            process.kill()
    assert not named, "left behind:\n" + "\n".join(named)


def _marked(mark: int) -> list[psutil.Process]:
    found = []
    for pid in psutil.pids():
        with suppress(ProcessLookupError, PermissionError, psutil.NoSuchProcess):
            if resource.prlimit(pid, MARK)[0] == mark:
                found.append(psutil.Process(pid))
    return alive(found)


def alive(processes: list[psutil.Process]) -> list[psutil.Process]:
    found = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                found.append(process)
    return found


def logged_rounds(folder) -> int:
    """How far a run that is going on has come."""
    return max((entry.outline().rounds for entry in log.index([folder]).values()), default=0)


def is_judge(process: psutil.Process) -> bool:
    try:
        return process.name() == "gridsieve-judge"
    except psutil.NoSuchProcess:
        return False
