"""Run one island and write its log."""

import gc
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from gridsieve.control import seal
from gridsieve.engine.node import outfit, store
from gridsieve.engine.virtual.world import World
from gridsieve.errors import SimulatorError
from gridsieve.runfolder.info import PublicKeys
from gridsieve.runfolder.log import Log, encode
from gridsieve.runfolder.logs import Notes
from gridsieve.runfolder.segment import Segment, SegmentKey, Start
from gridsieve.runfolder.series import block_rounds
from gridsieve.scenario.model import Scenario

_STRIDE = 4096  # controller-rounds between two reports, and so between two chances to stop
_COLLECT_AFTER = 100_000  # new objects, which is more than an island of 64 comes to hold


class Watcher(Protocol):
    def advanced(self, number: int, rounds: int) -> None: ...

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None: ...

    def stop(self) -> None: ...

    def stopping(self) -> bool: ...


@dataclass
class Job:
    parts: list[Scenario]  # one for each island
    out: Path
    files: dict[str, bytes]  # the scenario's
    run: str  # its name in the log
    sync: bool
    build: Callable[..., Any] | None
    tap: Callable[[int, str, str, bytes], object] | None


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
def run_island(job: Job, number: int, watcher: Watcher) -> None:
    """Whatever ends the island's run, its log is whole up to there. A failure stops all islands."""
    part = job.parts[number]
    log = Log(job.out, number, 0, sync=job.sync)
    segment = Segment(SegmentKey(number, 0, 0), end="interrupted")
    if watcher.stopping():
        log.append(encode(job.run, segment))
        return
    seal.share_verifications()
    # A virtual run has no outsiders, and its keys follow from the seed as all else does.
    kits = outfit.kits(part, f"virtual run with seed {part.seed}".encode())
    files = job.files if number == 0 else {}
    segment = Segment(
        segment.key, start=Start(engine="virtual", files=files, keys=PublicKeys.of(kits))
    )
    notes: list[bytes] = []
    world = World(kits, Notes(notes.append), watcher.isolated, job.build, job.tap)
    began = time.thread_time()
    while segment.end is None:
        end = min(part.rounds, world.round + block_rounds(part.islands[0]))
        world.open_window(end - world.round)
        try:
            if world.round == 0:
                world.start()
                began = time.thread_time()
            while world.round < end and not watcher.stopping():
                world.run_until(min(end, world.round + _STRIDE // len(kits)))
                watcher.advanced(number, world.round)
        except SimulatorError as error:
            segment.failures = [str(error)]
            watcher.stop()
        segment.rounds, segment.rows = world.round, world.window(number)
        segment.notes = [(number, b"".join(notes))] if notes else []
        segment.stores = [
            (number, host.kit.place, store.trim(host.drive.file.read())) for host in world.hosts
        ]
        segment.cpu_seconds = time.thread_time() - began
        if world.round == part.rounds:
            segment.end = "finished"
        elif watcher.stopping():
            segment.end = "interrupted"
        log.append(encode(job.run, segment))
        notes.clear()
        segment = Segment(SegmentKey(number, 0, segment.key.number + 1), end=segment.end)
    world.close()
