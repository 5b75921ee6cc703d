"""The one event loop on which a host talks to all others. It has a thread of its own.

Nothing on it waits for a disk or a name server. Such calls go to ``asyncio.to_thread``.
"""

import asyncio
import ctypes
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from threading import Event, Lock, Thread
from typing import Any, Generic, Self, TypeVar

Result = TypeVar("Result")
Work = Coroutine[Any, Any, Result]

BLOCKING_CALLS = 16  # at once; a thread is started only when the others are busy
_PROMPT_S = 0.25
_M_ARENA_MAX = -8
_CLOSED = "this host has left the run"


class Job(Generic[Result]):
    """Another thread's handle on a task of the loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop, work: Work[Result]) -> None:
        self._loop = loop
        self._ended = Event()
        loop.call_soon_threadsafe(self._begin, work)

    def is_done(self, wait_s: float = 0.0) -> bool:
        return self._ended.wait(wait_s)

    def result(self) -> Result:
        self._ended.wait()
        return self._task.result()

    def close(self) -> None:
        """Cancel it, and wait until it has hung up."""
        if not self.is_done():
            self._loop.call_soon_threadsafe(lambda: self._task.cancel())
            self._ended.wait()

    def _begin(self, work: Work[Result]) -> None:
        self._task = self._loop.create_task(work)
        self._task.add_done_callback(self._end)

    def _end(self, task: "asyncio.Task[Result]") -> None:
        if not task.cancelled():
            task.exception()  # else asyncio prints one that nobody asks for
        self._ended.set()


class Loop:
    """Any thread may ``start`` work. Only others than the loop's own may wait for it."""

    def __init__(self) -> None:
        _share_one_heap()
        self._loop = asyncio.SelectorEventLoop()
        self._loop.set_default_executor(ThreadPoolExecutor(BLOCKING_CALLS, "blocking"))
        self._thread = Thread(target=self._loop.run_forever, name="hosts", daemon=True)
        self._starting, self._is_closed = Lock(), False
        self.is_overdue: Callable[[], bool] = bool  # then ``run`` gives up whatever is slow

    def start(self, work: Work[Result]) -> Job[Result]:
        """A thread that outlasts the loop, as one that serves the operator may, gets an error."""
        with self._starting:
            if self._is_closed:
                work.close()
                raise ConnectionAbortedError(_CLOSED)
            return self._start(work)

    def run(self, work: Work[Result]) -> Result:
        return self.wait(self.start(work))

    def wait(self, job: Job[Result]) -> Result:
        while not job.is_done(_PROMPT_S):
            if self.is_overdue():
                job.close()
        return self._result(job)

    def finish(self, work: Work[Result]) -> Result:
        """As ``run``, for work that waits for no store, and so is never given up."""
        return self._result(self.start(work))

    def _result(self, job: Job[Result]) -> Result:
        try:
            return job.result()
        except asyncio.CancelledError:
            raise ConnectionAbortedError(_CLOSED) from None

    def _start(self, work: Work[Result]) -> Job[Result]:
        if self._thread.ident is None:  # only now, so that the launcher can fork without threads
            self._thread.start()
        return Job(self._loop, work)

    def close(self) -> None:
        async def cancel_the_rest() -> None:
            await _cancel(asyncio.all_tasks() - {asyncio.current_task()})

        with self._starting:
            self._is_closed = True
        self._start(cancel_the_rest()).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class Tasks:
    """They end with the block. Unlike in a ``TaskGroup``, one that fails ends no other."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def __len__(self) -> int:
        return len(self._tasks)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *error: object) -> None:
        await _cancel(self._tasks)

    def start(self, work: Work[Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        return task


async def each(hosts: list[int], step: Callable[[int], Work[object]]) -> None:
    """Take the step with all of these at once."""
    async with Tasks() as tasks:
        if hosts:
            await asyncio.wait([tasks.start(step(host)) for host in hosts])


async def _cancel(tasks: set[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def _share_one_heap() -> None:
    """Else each thread keeps the room of its largest message: only the main heap is trimmed."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):  # musl has none, and needs none
        mallopt(_M_ARENA_MAX, 1)
