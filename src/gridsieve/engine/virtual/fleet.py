"""Spread the islands over the cores, and put the run folder together."""

import multiprocessing
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import FrameType
from typing import Any

from gridsieve import workers as pools
from gridsieve.engine.node import outfit
from gridsieve.engine.progress import Progress, Silent
from gridsieve.engine.virtual.island import Job, Outcome, run_island
from gridsieve.errors import SimulatorError
from gridsieve.runfolder import tables
from gridsieve.runfolder.manifest import Manifest, PublicKeys
from gridsieve.scenario.model import Scenario


def run(
    scenario: Scenario,
    out: Path,
    *,
    workers: int | None = None,
    progress: Progress | None = None,
    build: Callable[..., Any] | None = None,
    tap: Callable[[int, str, str, bytes], object] | None = None,
) -> None:
    """Fill ``out`` with the records of a run. One worker, or one island, means this process.

    Ctrl-C and a ``SimulatorError`` stop every island, and are raised once the folder is readable.

    Tests may pass ``build``, which is called in place of ``Controller``, and ``tap``, which sees
    the round, sender, receiver and bytes of each datagram that gets through the weather.
    """
    job = Job(outfit.split(scenario), out, build, tap)
    tally = _Tally(job, progress or Silent())
    count = min(workers or pools.cores(), len(job.parts))
    Manifest(engine="virtual").save(out)
    with _deferred_signals(tally.stop):
        tally.progress.started(tally.controllers, 1.0)
        outcomes = _in_pool(job, tally, count) if count > 1 else _in_process(job, tally)
        failures = _assemble(scenario, out, outcomes)
    if failures:
        raise SimulatorError(failures[0])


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


def _work(key: int, number: int) -> Outcome:
    job, relay = _RUNS[key]
    return _run_or_stop_all(job, number, relay)


def _run_or_stop_all(job: Job, number: int, watcher: _Tally | _Relay) -> Outcome:
    outcome = run_island(job, number, watcher)
    if outcome.failure is not None:
        watcher.stop()
    return outcome


def _in_process(job: Job, tally: _Tally) -> list[Outcome]:
    return [_run_or_stop_all(job, number, tally) for number in range(len(job.parts))]


def _in_pool(job: Job, tally: _Tally, count: int) -> list[Outcome]:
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
    return [futures[number].result() for number in range(len(job.parts))]


def _assemble(scenario: Scenario, out: Path, outcomes: list[Outcome]) -> list[str]:
    began = time.thread_time()
    reached = {
        island.name: outcome.rounds
        for island, outcome in zip(scenario.islands, outcomes, strict=True)
    }
    tables.write(out, scenario, tables.hits(scenario, reached))
    PublicKeys(
        nodes={name: key for outcome in outcomes for name, key in outcome.keys.nodes.items()},
        operators={name: key for o in outcomes for name, key in o.keys.operators.items()},
    ).save(out)
    failures = [outcome.failure for outcome in outcomes if outcome.failure is not None]
    Manifest(
        engine="virtual",
        rounds_run=max(reached.values()),
        cpu_seconds=sum(outcome.cpu_seconds for outcome in outcomes) + time.thread_time() - began,
        interrupted=not failures and min(reached.values()) < scenario.rounds,
        failures=failures,
    ).save(out)
    return failures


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
