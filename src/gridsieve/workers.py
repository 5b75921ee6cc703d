"""Spread work over this machine's cores.

Workers are forked. They start with everything imported, and never run the caller's main module
again, so a notebook or a script without a ``__main__`` guard can use them.
"""

import ctypes
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from typing import TypeVar

from gridsieve.errors import SimulatorError

Item = TypeVar("Item")
Result = TypeVar("Result")

PR_SET_PDEATHSIG = 1


def cores() -> int:
    """How many cores this process may use."""
    return len(os.sched_getaffinity(0))


def die_with(parent: int) -> None:
    """Have the kernel kill this process when its parent ends, however that ends."""
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _adopt(parent: int) -> None:
    die_with(parent)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


@contextmanager
def pool(workers: int | None = None) -> Iterator[ProcessPoolExecutor]:
    """An executor whose workers end at once when the block ends in an exception or Ctrl-C."""
    executor = ProcessPoolExecutor(
        workers or cores(),
        mp_context=multiprocessing.get_context("fork"),
        initializer=_adopt,
        initargs=(os.getpid(),),
    )
    try:
        yield executor
    except BaseException as error:
        # Python has a public way to do this, kill_workers(), only from 3.14 on.
        for process in list(executor._processes.values()):
            process.kill()
        if isinstance(error, BrokenProcessPool):
            raise SimulatorError("a worker process was killed; is memory short?") from error
        raise
    finally:
        executor.shutdown(cancel_futures=True)


def each(
    function: Callable[[Item], Result], items: Sequence[Item], workers: int | None = None
) -> Iterator[Result]:
    """The function's results, in the order of the items. One worker means this process."""
    count = min(workers or cores(), len(items))
    if count <= 1:
        yield from map(function, items)
        return
    with pool(count) as executor:
        yield from executor.map(function, items)
