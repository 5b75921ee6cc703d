"""The process that judges a host's islands while they run, and the launcher's handle on it.

It reads the log from the disk, so it holds up nothing. While rounds run, a thread of it gives way
to them. No thread can get its priority back, so another does the rest.
"""

import gc
import os
import stat
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from importlib import import_module
from multiprocessing.connection import Connection
from pathlib import Path
from threading import Event, Lock, Thread
from typing import Any, NamedTuple, TypeVar, cast

from gridsieve.engine.live.part import Part
from gridsieve.engine.live.recorder import SEGMENT_S
from gridsieve.gathering.follower import Closing, Follower, Holdings
from gridsieve.gathering.island import IslandRecords, IslandResult
from gridsieve.gathering.outlines import Outlines
from gridsieve.records.observations import CpuSpent, Note, Observation
from gridsieve.records.segment import KeySpan, Start
from gridsieve.system import kernel, threads
from gridsieve.system import workers as pools
from gridsieve.system.children import Child, ending, portable

PROCESS_NAME = "gridsieve-judge"
_STOPPED = (
    "judging as the run goes on has stopped, and with it --fail-fast and any budget of disk. "
    "The verdict will take longer: {}"
)
_REPLACED = "the judge's process {}, so a new one takes over"
_LEAST_PATIENCE_S = 1.0
_LOADED_ON_FIRST_USE = "numpy.ma", "pyarrow.compute"  # a short run's verdict would wait for them

T = TypeVar("T")


class _News(NamedTuple):
    seen: list[Observation]
    judged: dict[int, int]


class LocalJudge:
    """A process that dies is replaced. Failing that, the launcher judges from the log itself."""

    def __init__(self, part: Part, workers: int | None) -> None:
        self.judged: dict[int, int] = {}  # rounds, by island
        self._new = partial(Follower, part.folder, part.scenario, workers)
        self._serve = partial(_serve, self._new, part.host, not part.waits)
        self._child = Child(self._serve)
        self._is_replaceable = True  # unless it is a replacement that has yet to be heard
        self._instead: Follower | None = None
        self._following = True
        self._cpu_s = 0.0
        self._lock = Lock()

    def news(self) -> list[Observation]:
        seen: list[Observation] = []
        with self._lock:
            try:
                while self._following and self._child.pipe.poll():
                    found, self.judged = self._child.pipe.recv()
                    seen += found
                    self._is_replaceable = True
            except (EOFError, OSError):
                seen.append(Note(0, self._replace(ending(self._child.process.wait()))))
        self._cpu_s = max([self._cpu_s, *(s.seconds for s in seen if isinstance(s, CpuSpent))])
        return seen

    def holdings(self) -> Holdings:
        return self._call(Follower.holdings)

    def start(self) -> Start | None:
        return self._call(Follower.start)

    def outlines(self, spans: list[KeySpan]) -> Outlines:
        return self._call(Follower.outlines, spans)

    def frames(self, spans: list[KeySpan]) -> list[bytes]:
        return self._call(Follower.frames, spans)

    def add(self, frames: list[bytes]) -> None:
        self._call(Follower.add, frames)

    def close(self, closing: Closing) -> list[IslandResult]:
        return self._call(Follower.close, closing)

    def records(self, closing: Closing) -> dict[int, IslandRecords]:
        return self._call(Follower.records, closing)

    def end(self) -> None:
        self._child.close()

    def _replace(self, how: str) -> str:
        """Says what was done. The launcher has threads by now, so it must not fork."""
        if self._is_replaceable:
            self._is_replaceable = False
            with suppress(OSError):
                self._child.close()
                self._child = Child(self._serve, fresh=True)
                return _REPLACED.format(how)
        self._following, self._instead = False, self._new()
        return _STOPPED.format(f"its process {how}")

    def _call(self, method: Callable[..., T], *arguments: object) -> T:
        with self._lock:
            if self._instead is None:
                try:
                    result, error = self._ask(method, arguments)
                except (EOFError, OSError):
                    if self._child.pipe.closed:
                        raise BrokenPipeError("the judge has been ended") from None
                    self._child.process.kill()
                    self._instead = self._new()
                else:
                    if error is not None:
                        raise error
                    return cast("T", result)
            return method(self._instead, *arguments)

    def _ask(self, method: Callable[..., object], arguments: object) -> Any:
        """Other programs can keep the idle thread from ever ending its step. So the first answer
        is awaited for only as long as it would take to do all its work again. Later ones are
        awaited unless the process has been stopped."""
        pipe, first, self._following = self._child.pipe, self._following, False
        pipe.send((method, arguments))
        while True:
            if pipe.poll(_LEAST_PATIENCE_S + self._cpu_s / pools.cores()):
                if not isinstance(answer := pipe.recv(), _News):
                    return answer
            elif first or kernel.state(self._child.process.pid) == "T":
                raise TimeoutError


def _serve(new: Callable[[], Follower], host: int, strict: bool, pipe: Connection) -> None:
    with suppress(OSError):
        Path("/proc/self/comm").write_text(PROCESS_NAME)
    _drop_inherited(pipe.fileno())
    pools.spare_pages()
    threads.limit_openblas()
    followers, asked = [new()], Event()

    def follow() -> None:
        _give_way(strict)
        try:
            _follow(followers[0], host, pipe, asked)
        except Exception as error:  # the run is worth more, and `verify` will meet the error again
            followers[0] = new()
            with suppress(ConnectionError):
                pipe.send(_News([Note(0, _STOPPED.format(repr(error)))], {}))

    thread = Thread(target=follow, name="judge", daemon=True)
    thread.start()
    while True:
        method, arguments = pipe.recv()
        asked.set()
        thread.join()
        try:
            pipe.send((method(followers[0], *arguments), None))
        except Exception as error:
            pipe.send((None, portable(error)))


def _follow(follower: Follower, host: int, pipe: Connection, asked: Event) -> None:
    for name in _LOADED_ON_FIRST_USE:
        import_module(name)
    while not asked.wait(SEGMENT_S):
        judged, again = follower.judged, follower.again
        for finding in follower.follow(host, time.monotonic()):
            if finding is not None:
                pipe.send(_News([finding], follower.judged))
            if asked.is_set():
                return
        if follower.again != again:
            gc.collect()  # a judge that was replaced refers to itself
        if follower.judged != judged:
            pools.trim_memory()
        pipe.send(_News([CpuSpent(0, os.getpid(), time.process_time())], follower.judged))


def _give_way(strict: bool) -> None:
    """Strict time leaves this thread only idle cores.

    Time that waits loses no round by it, so there it keeps its share beside other programs.
    """
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE if strict else os.SCHED_BATCH, os.sched_param(0))


def _drop_inherited(kept: int) -> None:
    """No lock or port of the launcher's may outlast it here. Python still owns their numbers."""
    nothing = os.open(os.devnull, os.O_RDWR)
    for descriptor in kernel.open_descriptors() - {0, 1, 2, kept, nothing}:
        with suppress(OSError):
            if not stat.S_ISFIFO(os.fstat(descriptor).st_mode):
                os.dup2(nothing, descriptor)
