"""Run one island and write its log."""

import gc
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from gridsieve.control.wire import seal
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual.world import BaseWorld, World
from gridsieve.errors import SimulatorError
from gridsieve.gathering.follower import Follower
from gridsieve.plugins import Copy
from gridsieve.records import log, store
from gridsieve.records.mark import Mark
from gridsieve.records.observations import Thinned
from gridsieve.records.raw import Notes
from gridsieve.records.rounding import plant_sizes
from gridsieve.records.segment import Segment, SegmentKey, Start
from gridsieve.runfolder.series import block_rounds
from gridsieve.scenario.model import Scenario
from gridsieve.system import kernel

_STRIDE = 4096  # controller-rounds between two reports
_MOST_STRIDE_ROUNDS = 100
_SEGMENT_S = 0.5
_LOGGING_SHARE = 0.1  # of the time, at most: every segment holds all stores, which can be large
_SYNC_S = 2.0
_COLLECT_AFTER = 100_000  # new objects, which is more than an island of 64 comes to hold


class GivenUp(BaseException):
    """Raised by a signal in a round that takes too long. No plug-in's handler is meant for it."""


class Watcher(Protocol):
    def advanced(self, number: int, rounds: int) -> None: ...

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None: ...

    def stop(self) -> None: ...

    def stopping(self) -> bool: ...


@dataclass
class Job:
    scenario: Scenario
    parts: list[Scenario]  # one for each island
    event_numbers: list[list[int]]  # and for each of those
    out: Path
    files: dict[str, bytes]  # the scenario's
    run: str  # its name in the log
    mark: Mark
    sync: bool
    foreign: bool  # a plug-in or a program runs, and may hang or take its process down
    build: Callable[..., Any] | None
    tap: Callable[[int, str, str, bytes], object] | None
    copy: Copy | None = None  # of the user's files
    # In place of ``_simulated``, for a replay or for steps. One island's failure stops no other.
    worlds: Callable[..., BaseWorld] | None = None


def secret_of(part: Scenario) -> bytes:
    """A virtual run has no outsiders, and its keys follow from the seed as all else does."""
    return f"virtual run with seed {part.seed}".encode()


def _simulated(
    job: Job, number: int, note: Callable[[bytes], object], watcher: Watcher, position: Any
) -> BaseWorld:
    part = job.parts[number]
    kits = outfit.kits(part, secret_of(part), job.event_numbers[number])
    return World(part, kits, Notes(note), watcher.isolated, job.build, job.tap, position)


@contextmanager
def _rare_collections() -> Iterator[None]:
    """Controllers make no cyclic garbage, and a search for it walks the whole fleet's scenario."""
    thresholds = gc.get_threshold()
    gc.set_threshold(_COLLECT_AFTER)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


@_rare_collections()
def run_island(job: Job, number: int, watcher: Watcher, position: Any = None) -> None:
    """Whatever ends the island's run, its log is whole up to there. A failure stops all islands."""
    for _ in island_rounds(job, number, watcher, position):
        pass


def island_rounds(job: Job, number: int, watcher: Watcher, position: Any = None) -> Iterator[int]:
    """The same in steps. It yields how many rounds have run: after the start, and after each."""
    part, key = job.parts[number], SegmentKey(number, 0, 0)
    file = log.Log(job.out, number, sync=False)
    start = _start(job, number)
    if watcher.stopping():
        file.append(log.encode(job.run, Segment(key, start=start, end="interrupted")))
        return
    seal.share_verifications()
    notes: list[bytes] = []
    world = (job.worlds or _simulated)(job, number, notes.append, watcher, position)
    outfit.add_public_keys(start.keys, part.islands[0], world.stations[0].kit.keys)
    segment, wait_s = Segment(key, start=start), _SEGMENT_S
    spent_s, cpu_s, sync_due = 0.0, _cpu_seconds(job), time.monotonic()
    block = block_rounds(part.islands[0])
    thins = part.disk_budget_gb and job.sync  # a folder that is thrown away has no budget
    judge = Follower(job.out, job.scenario, only=number) if thins else None
    while segment.end is None:
        world.open_window(min(world.end - world.round, block - world.round % block))
        try:
            if world.round == 0:
                world.start()
                cpu_s = _cpu_seconds(job)
                yield 0
            yield from _run_window(world, number, watcher, 0.0 if job.foreign else wait_s)
            if is_over := world.round == world.end or watcher.stopping():
                world.end_plant()
                world.check_programs(world.stations, is_over=True)
                if job.copy:
                    job.copy.require_intact()
        except (SimulatorError, GivenUp) as error:
            segment.failures, segment.failed_round = [str(error)], world.round
            is_over = True
            if job.worlds is None:
                watcher.stop()
        finally:
            world.leave_nodes()
        writing_at = time.monotonic()
        segment.rounds, segment.rows = world.round, world.window(number)
        segment.notes = [(number, b"".join(notes))] if notes else []
        segment.stores = [
            (number, one.kit.place, store.trim(one.drive.file.read())) for one in world.stations
        ]
        before_s, cpu_s = cpu_s, _cpu_seconds(job)
        spent_s += max(cpu_s - before_s, 0.0)  # a process that dies with its parent leaves the sum
        segment.cpu_seconds = spent_s
        if is_over:
            segment.end = "finished" if world.round == world.end else "interrupted"
        file.append(log.encode(job.run, segment, plant_sizes(part, number)))
        notes.clear()
        wait_s = max(_SEGMENT_S, (time.monotonic() - writing_at) / _LOGGING_SHARE)
        if job.sync and (segment.end or time.monotonic() >= sync_due):
            file.sync()
            sync_due = time.monotonic() + _SYNC_S
        segment = Segment(segment.key.next(), end=segment.end)
        if judge and not segment.end:
            found = judge.follow()
            segment.observations = [one for one in found if isinstance(one, Thinned)]
    world.close()


def _start(job: Job, number: int) -> Start:
    return Start(engine="virtual", mark=job.mark, files=job.files if number == 0 else {})


def _cpu_seconds(job: Job) -> float:
    """The user's code has a process to itself, and may start threads and other processes."""
    return kernel.family_cpu_seconds(os.getpid()) if job.foreign else time.thread_time()


def _run_window(world: BaseWorld, number: int, watcher: Watcher, seconds: float) -> Iterator[int]:
    """Where a segment ends has no effect on the tables, so the wall clock may decide it."""
    stride = min(_STRIDE // len(world.stations), _MOST_STRIDE_ROUNDS)
    deadline = time.monotonic() + seconds
    while world.round < world.window_end and not watcher.stopping():
        end = min(world.window_end, world.round + stride)
        while world.round < end and not watcher.stopping():
            world.run_until(world.round + 1)
            yield world.round
        world.leave_nodes()
        watcher.advanced(number, world.round)
        if time.monotonic() >= deadline:
            break


def log_failure(job: Job, number: int, words: str) -> None:
    """End the log of an island whose worker is dead."""
    paths = log.files(job.out, number)
    logged = [entry.outline() for path in paths for entry in log.entries(path)]
    rounds = logged[-1].rounds if logged else 0
    segment = Segment(
        SegmentKey(number, 0, len(logged)),
        rounds=rounds,
        start=None if logged else _start(job, number),
        failures=[words],
        failed_round=rounds,
        end="interrupted",
    )
    log.Log(job.out, number, sync=False).append(log.encode(job.run, segment))
