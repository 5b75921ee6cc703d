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
from typing import Any, NamedTuple, cast

from gridsieve.gathering.follower import Follower
from gridsieve.records.observations import CpuSpent, Note, Observation
from gridsieve.scenario.model import Scenario
from gridsieve.system import kernel, threads
from gridsieve.system import workers as pools
from gridsieve.system.children import Child, ending, portable

PROCESS_NAME = "gridsieve-judge"
_STOPPED = (
    "judging as the run goes on has stopped, and with it --fail-fast and any budget of disk. "
    "The verdict will take longer: {}"
)
_REPLACED = "the judge's process {}, so a new one takes over"
_LOOK_S = 0.25
_LEAST_PATIENCE_S = 1.0
_LOADED_ON_FIRST_USE = "numpy.ma", "pyarrow.compute"  # a short run's verdict would wait for them


class _News(NamedTuple):
    seen: list[Observation]
    judged: dict[int, int]


class _Begun(NamedTuple):
    """The thread that gives way has ended its step, and the outcomes are being made."""


class LocalJudge:
    """A process that dies is replaced. Failing that, the launcher judges from the log itself."""

    def __init__(
        self, folder: Path, scenario: Scenario, host: int, waits: bool, workers: int | None
    ) -> None:
        self.judged: dict[int, int] = {}  # rounds, by island
        self._new = partial(Follower, folder.absolute(), scenario, workers)
        self._serve = partial(_serve, self._new, host, not waits)
        self._child = Child(self._serve)
        self._is_replaceable = True  # unless it is a replacement that has yet to be heard
        self._instead: Follower | None = None
        self._untold: list[Observation] = []
        self._cpu_s = 0.0
        self._lock = Lock()

    def news(self) -> list[Observation]:
        """It does not wait for a call of ``outcomes``."""
        if not self._lock.acquire(blocking=False):
            return []
        try:
            try:
                while self._instead is None and self._child.pipe.poll():
                    self._note(self._child.pipe.recv())
            except (EOFError, OSError):
                self._replace(ending(self._child.process.wait()))
            seen, self._untold = self._untold, []
            return seen
        finally:
            self._lock.release()

    def outcomes(self, islands: list[int]) -> dict[int, bytes]:
        """Once the folder has every segment of them."""
        with self._lock:
            if self._instead is not None:
                return self._instead.outcomes(islands)
            try:
                result, error = self._ask(islands)
            except (EOFError, OSError) as trouble:
                if self._child.pipe.closed:
                    raise BrokenPipeError("the judge has been ended") from None
                self._child.process.kill()
                found = self._new().outcomes(islands)
                how = ending(self._child.process.wait())
                self._replace("did not answer" if isinstance(trouble, TimeoutError) else how)
                return found
            if error is not None:
                raise error
            return cast("dict[int, bytes]", result)

    def end(self) -> None:
        self._child.close()

    def _note(self, news: _News) -> None:
        self._untold += news.seen
        self.judged, self._is_replaceable = news.judged, True
        spent = (one.seconds for one in news.seen if isinstance(one, CpuSpent))
        self._cpu_s = max([self._cpu_s, *spent])

    def _replace(self, how: str) -> None:
        """The launcher has threads by now, so it must not fork."""
        if self._is_replaceable:
            self._is_replaceable = False
            with suppress(OSError):
                self._child.close()
                self._child = Child(self._serve, fresh=True)
                return self._untold.append(Note(0, _REPLACED.format(how)))
        self._instead = self._new()
        self._untold.append(Note(0, _STOPPED.format(f"its process {how}")))

    def _ask(self, islands: list[int]) -> Any:
        """Other programs can keep the idle thread from ever ending its step. So that is awaited for
        only as long as it would take to do all its work again."""
        pipe, has_begun = self._child.pipe, False
        pipe.send(islands)
        while True:
            if not pipe.poll(_LEAST_PATIENCE_S + self._cpu_s / pools.cores()):
                if not has_begun or kernel.state(self._child.process.pid) == "T":
                    raise TimeoutError
            elif isinstance(answer := pipe.recv(), _News):
                self._note(answer)
            elif isinstance(answer, _Begun):
                has_begun = True
            else:
                return answer


def _serve(new: Callable[[], Follower], host: int, strict: bool, pipe: Connection) -> None:
    with suppress(OSError):
        Path("/proc/self/comm").write_text(PROCESS_NAME)
    _drop_inherited(pipe.fileno())
    pools.spare_pages()
    threads.limit_openblas()
    followers, asked, failed = [new()], Event(), Event()

    def follow() -> None:
        _give_way(strict)
        try:
            _follow(followers[0], host, pipe, asked)
        except Exception as error:  # the run is worth more, and `verify` will meet the error again
            followers[0] = new()
            failed.set()
            with suppress(ConnectionError):
                pipe.send(_News([Note(0, _STOPPED.format(repr(error)))], {}))

    while True:
        thread = Thread(target=None if failed.is_set() else follow, name="judge", daemon=True)
        thread.start()
        islands = pipe.recv()
        asked.set()
        thread.join()
        asked.clear()
        pipe.send(_Begun())
        try:
            pipe.send((followers[0].outcomes(islands), None))
        except Exception as error:
            followers[0] = new()
            pipe.send((None, portable(error)))


def _follow(follower: Follower, host: int, pipe: Connection, asked: Event) -> None:
    for name in _LOADED_ON_FIRST_USE:
        import_module(name)
    while not asked.wait(_LOOK_S):
        judged, again = follower.judged, follower.again
        for finding in follower.follow(host):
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
