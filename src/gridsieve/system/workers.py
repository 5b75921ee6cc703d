"""Spread work over this machine's cores.

Workers are forked. They start with everything imported, and never run the caller's main module
again, so a notebook or a script without a ``__main__`` guard can use them.
"""

import ctypes
import gc
import math
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from queue import SimpleQueue
from typing import Any, TypeVar

from gridsieve.system import cgroups, threads
from gridsieve.system.children import Helper

Item = TypeVar("Item")
Result = TypeVar("Result")

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_KEPT_BYTES = 32 << 20  # the most that glibc will take from its heap in one piece

_job: Callable[..., Any] | None = None  # in a worker


def cores() -> int:
    """How many processes it takes to keep this process's cores busy."""
    return math.ceil(cgroups.cores())


def spare_pages() -> None:
    """A fresh page costs a fault, and each of a worker's tasks needs much the same memory.

    So freed memory is kept, NumPy and Arrow share it, and no collection copies inherited pages.
    """
    gc.freeze()
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):  # musl has none
        mallopt(_M_MMAP_THRESHOLD, _KEPT_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 2 * _KEPT_BYTES)
    if arrow := sys.modules.get("pyarrow"):
        arrow.set_memory_pool(arrow.system_memory_pool())


def trim_memory() -> None:
    """Else the allocators keep the room of the largest backlog until the run ends."""
    if arrow := sys.modules.get("pyarrow"):
        arrow.default_memory_pool().release_unused()
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # musl needs none
        malloc_trim(0)


class Worker(Helper):
    """A fork that has inherited a job. Items and results are pickled."""

    def __init__(self, job: Callable[[Any], object]) -> None:
        def begin() -> None:
            global _job
            _job = job
            spare_pages()

        super().__init__(begin)

    def do(self, item: object) -> Any:
        return self.call(_work, item)


@contextmanager
def pool(job: Callable[[Item], Result], count: int) -> Iterator[Callable[[Item], Future[Result]]]:
    """Gives the function that submits an item. The workers end with the block, even in mid-job."""
    helpers: list[Worker] = []
    idle: SimpleQueue[Worker] = SimpleQueue()
    waiters = ThreadPoolExecutor(count, "pool")  # a thread waits for each busy worker

    def call(item: Item) -> Result:
        helper = idle.get()
        try:
            result: Result = helper.do(item)
            return result
        finally:
            idle.put(helper)

    with ExitStack() as exits:
        try:
            with threads.one_openblas_thread():  # else each worker's threads spin on all cores
                for _ in range(count):
                    helpers.append(exits.enter_context(Worker(job)))
                    idle.put(helpers[-1])
            yield lambda item: waiters.submit(call, item)
        finally:
            waiters.shutdown(wait=False, cancel_futures=True)
            for helper in helpers:
                helper.process.kill()
            waiters.shutdown()


def _work(item: object) -> Any:
    assert _job is not None
    return _job(item)


def each(
    function: Callable[[Item], Result], items: Sequence[Item], workers: int | None = None
) -> Iterator[Result]:
    """The function's results, in the order of the items. One worker means this process.

    Workers inherit the function and the items. Only the results are pickled.
    """
    count = min(workers or cores(), len(items))
    if count <= 1:
        yield from map(function, items)
        return

    def job(place: int) -> Result:
        return function(items[place])

    with pool(job, count) as submit:
        waiting = list(map(submit, range(len(items))))[::-1]
        while waiting:
            yield waiting.pop().result()
