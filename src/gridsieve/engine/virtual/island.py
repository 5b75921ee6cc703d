"""Run one island and write its share of the run folder."""

import gc
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from gridsieve.control import seal
from gridsieve.engine.node import outfit, store
from gridsieve.engine.virtual.world import World
from gridsieve.errors import SimulatorError
from gridsieve.runfolder.logs import Notes, island_folder
from gridsieve.runfolder.manifest import PublicKeys
from gridsieve.runfolder.series import Series, block_rounds
from gridsieve.scenario.model import Scenario

_STRIDE = 4096  # controller-rounds between two reports, and so between two chances to stop
_COLLECT_AFTER = 100_000  # new objects, which is more than an island of 64 comes to hold


class Watcher(Protocol):
    def advanced(self, number: int, rounds: int) -> None: ...

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None: ...

    def stopping(self) -> bool: ...


@dataclass
class Job:
    parts: list[Scenario]  # one for each island
    out: Path
    build: Callable[..., Any] | None
    tap: Callable[[int, str, str, bytes], object] | None


@dataclass
class Outcome:
    keys: PublicKeys
    rounds: int = 0
    cpu_seconds: float = 0.0
    failure: str | None = None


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
def run_island(job: Job, number: int, watcher: Watcher) -> Outcome:
    """Whatever ends the island's run, its files are complete up to there."""
    part = job.parts[number]
    with closing(Series(job.out, number, part.islands[0].nodes)) as series:
        if watcher.stopping():
            return Outcome(PublicKeys())
        seal.share_verifications()
        # A virtual run has no outsiders, and its keys follow from the seed as all else does.
        kits = outfit.kits(part, f"virtual run with seed {part.seed}".encode())
        outcome = Outcome(PublicKeys.of(kits))
        folder = island_folder(job.out, number)
        folder.mkdir(parents=True)
        with (folder / "all.notes").open("wb") as notes:
            world = World(kits, Notes(notes.write), watcher.isolated, job.build, job.tap)
            began = time.thread_time()
            try:
                world.start()
                began = time.thread_time()
                while world.round < part.rounds and not watcher.stopping():
                    _run_block(world, series, number, part.rounds, watcher)
            except SimulatorError as error:
                outcome.failure = str(error)
    world.close()
    for host in world.hosts:
        state = job.out / "state" / host.kit.name
        state.mkdir(parents=True)
        (state / store.FILE_NAME).write_bytes(store.trim(host.drive.file.read()))
    outcome.rounds, outcome.cpu_seconds = world.round, time.thread_time() - began
    return outcome


def _run_block(world: World, series: Series, number: int, rounds: int, watcher: Watcher) -> None:
    count = len(world.hosts)
    end = min(rounds, world.round + block_rounds(count))
    world.open_window(end - world.round)
    try:
        while world.round < end and not watcher.stopping():
            world.run_until(min(end, world.round + _STRIDE // count))
            watcher.advanced(number, world.round)
    finally:
        controllers, plant = world.window()
        series.add_rounds(controllers)
        series.add_plant(plant)
