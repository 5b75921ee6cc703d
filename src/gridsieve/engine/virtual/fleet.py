"""Run every island, in this process or in workers, and gather the run folder."""

import hashlib
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import FrameType
from typing import Any

import msgspec

from gridsieve import plugins
from gridsieve.control.law import LAW
from gridsieve.engine.progress import Progress, Silent
from gridsieve.engine.virtual.island import Job, run_island
from gridsieve.engine.virtual.supervisor import Supervisor
from gridsieve.engine.virtual.world import BaseWorld
from gridsieve.errors import SimulatorError
from gridsieve.gathering.gather import gather
from gridsieve.records import log
from gridsieve.records.mark import Mark
from gridsieve.runfolder import manifest
from gridsieve.scenario import event_numbers, split
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.system import workers as pools
from gridsieve.system.version import build as version

_ECHO_S = 1.0  # `timeout` and shells send one signal twice: to the process, and to its group


def run(
    scenario: Scenario,
    out: Path,
    *,
    workers: int | None = None,
    progress: Progress | None = None,
    sync: bool = True,
    gathers: bool = True,
    build: Callable[..., Any] | None = None,
    tap: Callable[[int, str, str, bytes], object] | None = None,
    worlds: Callable[..., BaseWorld] | None = None,
) -> None:
    """Fill ``out``, which holds the scenario, with the records of a run.

    One worker, or one island, means this process, unless a plug-in or a program runs.
    Ctrl-C and a ``SimulatorError`` stop every island, and are raised once the folder is readable.
    A run whose folder is thrown away need not ``sync``. Unless it ``gathers``, it leaves only its
    logs, and any failure is in those.

    Tests may pass ``build``, which is called in place of ``Controller``, and ``tap``, which sees
    the round, sender, receiver and bytes of each datagram that gets through the weather.
    """
    with plugins.fixed(scenario):
        job = job_of(scenario, out, sync, build, tap)
        job.worlds = worlds
        tally = _Tally(job, progress or Silent())
        count = min(workers or pools.cores(), len(job.parts))
        with folders.running(out), deferred_signals(tally.stop):
            tally.progress.started(tally.controllers, 1.0)
            if count > 1 or job.foreign:
                Supervisor(job, tally, count, job.foreign and plugins.needs_fresh(scenario)).run()
            else:
                for number in range(len(job.parts)):
                    run_island(job, number, tally)
            if gathers:
                info = gather(out, scenario=scenario, workers=workers, sync=sync)
                if info.failures:
                    raise SimulatorError(info.failures[0])


def job_of(
    scenario: Scenario,
    out: Path,
    sync: bool,
    build: Callable[..., Any] | None,
    tap: Callable[[int, str, str, bytes], object] | None,
) -> Job:
    files = {path.name: path.read_bytes() for path in manifest.scenario_files(out)}
    plug_ins, data = plugins.digests(scenario)
    mark = Mark(version=version(), law=LAW, plug_ins=plug_ins, files=data)
    # Named by all that its records follow from, so that a seed gives the same run.json too.
    name = hashlib.sha256(msgspec.msgpack.encode([files, mark])).hexdigest()
    mark = msgspec.structs.replace(mark, run=log.run_id(name).hex())
    foreign = plugins.has_users_code(scenario) and build is tap is None
    return Job(
        scenario,
        split(scenario),
        event_numbers(scenario),
        out.absolute(),  # the user's code may change a worker's folder
        files,
        name,
        mark,
        sync,
        foreign,
        build,
        tap,
        plugins.current() if foreign else None,
    )


class _Tally:
    """Adds up the islands' reports for the caller."""

    def __init__(self, job: Job, progress: Progress) -> None:
        self.progress = progress
        self._sizes = [part.islands[0].size for part in job.parts]
        self.controllers = sum(self._sizes)
        self._rounds = [0] * len(self._sizes)
        self._total = 0
        self._stopping = False

    def advanced(self, number: int, rounds: int) -> None:
        self._total += (rounds - self._rounds[number]) * self._sizes[number]
        self._rounds[number] = rounds
        self.progress.advanced(self._total // self.controllers)

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        self.progress.isolated(round, observer, subject, reason)

    def stop(self) -> None:
        self._stopping = True

    def stopping(self) -> bool:
        return self._stopping


@contextmanager
def deferred_signals(stop: Callable[[], None]) -> Iterator[None]:
    """Turn Ctrl-C into ``stop()``, and raise it after the block. A second one does not wait."""
    caught: list[tuple[int, float]] = []
    handlers = {
        number: handler
        for number in (signal.SIGINT, signal.SIGTERM)
        if callable(handler := signal.getsignal(number))
        and threading.current_thread() is threading.main_thread()
    }

    def defer(number: int, frame: FrameType | None) -> None:
        caught.append((number, time.monotonic()))
        stop()
        if caught[-1][1] > caught[0][1] + _ECHO_S:
            handlers[signal.Signals(number)](number, frame)

    for number in handlers:
        signal.signal(number, defer)
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
    if caught:
        signal.raise_signal(caught[0][0])
