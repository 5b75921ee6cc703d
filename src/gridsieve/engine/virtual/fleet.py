"""Spread the islands over the cores, and put the run folder together."""

import hashlib
import multiprocessing
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import FrameType
from typing import Any

from gridsieve import workers as pools
from gridsieve.engine.node import outfit
from gridsieve.engine.progress import Progress, Silent
from gridsieve.engine.virtual.island import Job, run_island
from gridsieve.errors import SimulatorError
from gridsieve.runfolder import folders, manifest
from gridsieve.runfolder.gather import gather
from gridsieve.runfolder.info import RunInfo
from gridsieve.scenario.model import Scenario


def run(
    scenario: Scenario,
    out: Path,
    *,
    workers: int | None = None,
    progress: Progress | None = None,
    sync: bool = True,
    build: Callable[..., Any] | None = None,
    tap: Callable[[int, str, str, bytes], object] | None = None,
) -> None:
    """Fill ``out`` with the records of a run. One worker, or one island, means this process.

    Ctrl-C and a ``SimulatorError`` stop every island, and are raised once the folder is readable.

    A run whose folder is thrown away need not ``sync``.

    Tests may pass ``build``, which is called in place of ``Controller``, and ``tap``, which sees
    the round, sender, receiver and bytes of each datagram that gets through the weather.
    """
    files = {path.name: path.read_bytes() for path in manifest.scenario_files(out)}
    name = hashlib.sha256(files["scenario.toml"]).hexdigest()
    job = Job(outfit.split(scenario), out, files, name, sync, build, tap)
    tally = _Tally(job, progress or Silent())
    count = min(workers or pools.cores(), len(job.parts))
    RunInfo(engine="virtual").save(out, sync=sync)
    with folders.running(out), _deferred_signals(tally.stop):
        tally.progress.started(tally.controllers, 1.0)
        if count > 1:
            _in_pool(job, tally, count)
        else:
            for number in range(len(job.parts)):
                run_island(job, number, tally)
        info = gather(out, scenario=scenario, workers=workers, sync=sync)
    if info.failures:
        raise SimulatorError(info.failures[0])


class _Tally:
    """Adds up the islands' reports for the caller."""

    def __init__(self, job: Job, progress: Progress) -> None:
        self.progress = progress
        self.sizes = [len(part.islands[0].converters) for part in job.parts]
        self.controllers = sum(self.sizes)
        self._rounds = [0] * len(self.sizes)
        self._total = 0
        self._stopping = False

    def advanced(self, number: int, rounds: int) -> None:
        self._total += (rounds - self._rounds[number]) * self.sizes[number]
        self._rounds[number] = rounds
        self.progress.advanced(self._total // self.controllers)

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        self.progress.isolated(round, observer, subject, reason)

    def stop(self) -> None:
        self._stopping = True

    def stopping(self) -> bool:
        return self._stopping


class _Relay:
    """Carries the workers' reports to the tally, and the order to stop back to them."""

    def __init__(self) -> None:
        context = multiprocessing.get_context("fork")
        self._reader, self._writer = context.Pipe(duplex=False)
        self._lock = context.Lock()
        self._stop = context.RawValue("b", 0)

    def advanced(self, number: int, rounds: int) -> None:
        with self._lock:
            self._writer.send((_Tally.advanced, number, rounds))

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        with self._lock:
            self._writer.send((_Tally.isolated, round, observer, subject, reason))

    def stop(self) -> None:
        self._stop.value = 1

    def stopping(self) -> bool:
        return bool(self._stop.value)

    def deliver(self, tally: _Tally, wait_s: float) -> bool:
        """Pass on one report, if one comes in time."""
        if tally.stopping():
            self.stop()
        if not self._reader.poll(wait_s):
            return False
        method, *arguments = self._reader.recv()
        method(tally, *arguments)
        return True


# Forked workers inherit their run from here: pipes and test hooks cannot be pickled.
_RUNS: dict[int, tuple[Job, _Relay]] = {}


def _work(key: int, number: int) -> None:
    job, relay = _RUNS[key]
    run_island(job, number, relay)


def _in_pool(job: Job, tally: _Tally, count: int) -> None:
    relay = _Relay()
    _RUNS[id(job)] = job, relay
    largest_first = sorted(range(len(job.parts)), key=lambda number: -tally.sizes[number])
    try:
        with pools.pool(count) as pool:
            futures = {number: pool.submit(_work, id(job), number) for number in largest_first}
            for future in futures.values():
                while not future.done():
                    relay.deliver(tally, 0.01)
                future.result()
            while relay.deliver(tally, 0.0):
                pass
    finally:
        del _RUNS[id(job)]


@contextmanager
def _deferred_signals(stop: Callable[[], None]) -> Iterator[None]:
    """Turn Ctrl-C into ``stop()``, and raise it after the block. A second one does not wait."""
    caught: list[int] = []
    handlers = {
        number: handler
        for number in (signal.SIGINT, signal.SIGTERM)
        if callable(handler := signal.getsignal(number))
        and threading.current_thread() is threading.main_thread()
    }

    def restore() -> None:
        for number, handler in handlers.items():
            signal.signal(number, handler)

    def defer(number: int, frame: FrameType | None) -> None:
        caught.append(number)
        stop()
        restore()

    for number in handlers:
        signal.signal(number, defer)
    try:
        yield
    finally:
        restore()
    if caught:
        signal.raise_signal(caught[0])
