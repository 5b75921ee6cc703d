"""Run islands in worker processes, and name the node at which a worker dies or hangs.

A plug-in's native code can exit, crash or never return, and no ``except`` sees that. So a worker
keeps its position in memory that it shares with this process.
"""

import gc
import mmap
import os
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from subprocess import TimeoutExpired
from typing import Any, TypeAlias

from gridsieve import plugins
from gridsieve.engine.virtual.island import GivenUp, Job, Watcher, log_failure, run_island
from gridsieve.engine.virtual.world import NODES, PLANT_INDEX
from gridsieve.plugins import draws
from gridsieve.scenario.model import Scenario
from gridsieve.system import workers as pools
from gridsieve.system.children import Child, Ended, ending, flush_output, portable
from gridsieve.system.processes import memory_file

HANG_S = 30.0  # in one node's round, unless somebody at a terminal may be debugging it
_GRACE_S = 1.0  # for the rest of a round, once the run is to stop
_TICK_S = 0.05
_GIVE_UP = signal.SIGUSR1
_CELL_BYTES = 8

Cell: TypeAlias = "memoryview[int]"  # a number that processes share


class _Worker:
    """A process, as its supervisor sees it."""

    def __init__(self, job: Job, stop: int, fresh: bool) -> None:
        self.island: int | None = None
        self.last_position = 0
        self.still_s = 0.0  # at one node
        self.late_s = 0.0  # in its round, since the order to stop
        with _cell_file() as position:
            self.position = _cell(position)
            work = partial(_work, job, stop, position)
            self.child = Child(work, fresh=fresh, descriptors=[stop, position])
        self.pipe, self.process = self.child.pipe, self.child.process


def _may_be_debugged(job: Job) -> bool:
    return os.isatty(0) or bool(getattr(job.worlds, "debugged", None))


def _work(job: Job, stop: int, position: int, pipe: Connection) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # one for the whole group is the parent's
    pools.spare_pages()
    watcher = _Reporter(pipe, _cell(stop), _cell(position))
    run = partial(_run, job, watcher)
    if job.foreign and len(job.parts) > 1:
        plugins.import_libraries(job.copy, plugins.specs(job.scenario))
        run = partial(_in_a_fork, run)
    while (number := pipe.recv()) is not None:
        try:
            run(number)
            pipe.send(("done",))
        except Ended as ended:
            pipe.send(("ended", ended.how))
        except Exception as error:
            pipe.send(("raised", portable(error)))


def _run(job: Job, watcher: "_Reporter", number: int) -> None:
    part = job.parts[number]
    signal.signal(_GIVE_UP, partial(watcher.give_up, part))
    if not job.foreign:
        run_island(job, number, watcher)
        return
    if _may_be_debugged(job) or job.worlds:
        sys.stdin = open(0, closefd=False)  # noqa: SIM115 - for breakpoint()
        sys.addaudithook(watcher.hear)
    plugins.enter(job.copy, part.seed, job.out)
    draws.begin_island(part.seed, part.islands[0].name)
    run_island(job, number, watcher, watcher.position)
    gc.collect()  # which closes the files of the user's instances
    flush_output()


def _in_a_fork(run: Callable[[int], None], number: int) -> None:
    """So that no island sees what the user's code has left behind in another."""
    with pools.Worker(run) as fork:
        signal.signal(_GIVE_UP, lambda *_: os.kill(fork.process.pid, _GIVE_UP))
        fork.do(number)


class _Reporter:
    """The islands' watcher in a worker."""

    def __init__(self, pipe: Connection, stop: Cell, position: Cell) -> None:
        self._far, self._stop, self.position = pipe, stop, position

    def give_up(self, part: Scenario, *_: object) -> None:
        """Leave a round that takes too long. Unlike after a kill, the earlier ones are logged."""
        if position := self.position[0]:
            signal.signal(_GIVE_UP, signal.SIG_IGN)
            raise GivenUp("{}: {} did not return in time to stop".format(*_culprit(part, position)))

    def hear(self, event: str, _: object) -> None:
        """A node that stands in a debugger does not hang."""
        if event == "pdb.Pdb":
            self.position[0] = 0

    def advanced(self, number: int, rounds: int) -> None:
        self._far.send(("advanced", number, rounds))

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        self._far.send(("isolated", round, observer, subject, reason))

    def stop(self) -> None:
        self._stop[0] = 1

    def stopping(self) -> bool:
        return bool(self._stop[0])


class Supervisor:
    def __init__(self, job: Job, watcher: Watcher, count: int, fresh: bool) -> None:
        self._fresh = fresh  # whether workers are new interpreters, and not forks
        self._job = job
        self._watcher = watcher
        self._count = count
        self._waiting = sorted(  # the largest is taken first, from the end
            range(len(job.parts)), key=lambda at: (job.parts[at].islands[0].size, -at)
        )
        self._busy: dict[Any, _Worker] = {}  # by pipe
        timeouts = [one.timeout_s for part in job.parts for one in part.programs]
        self._spare_s = float("inf") if _may_be_debugged(job) else max(timeouts, default=0.0)

    def run(self) -> None:
        workers: list[_Worker] = []
        try:
            with _cell_file() as stop:
                self._stop = _cell(stop)
                for _ in range(self._count):
                    workers.append(_Worker(self._job, stop, self._fresh))
                    self._assign(workers[-1])
            while self._busy:
                before = time.monotonic()
                for pipe in wait(list(self._busy), _TICK_S):
                    self._hear(self._busy[pipe])
                self._stop[0] |= self._watcher.stopping()
                self._look(min(time.monotonic() - before, 2 * _TICK_S))  # not time spent stopped
            for worker in workers:
                with suppress(TimeoutExpired):
                    worker.process.wait(_GRACE_S)
            for number in self._waiting:  # no worker is left, and their logs still need an end
                self._watcher.stop()
                run_island(self._job, number, self._watcher)
        finally:
            for worker in workers:
                worker.child.close()

    def _assign(self, worker: _Worker) -> None:
        worker.island = self._waiting.pop() if self._waiting else None
        self._busy[worker.pipe] = worker
        try:
            worker.pipe.send(worker.island)
        except OSError:
            worker.process.kill()  # it has died, and the end of its pipe will say so
        if worker.island is None:
            del self._busy[worker.pipe]

    def _hear(self, worker: _Worker) -> None:
        try:
            what, *details = worker.pipe.recv()
        except (EOFError, OSError):
            self._fail(worker, ending(worker.process.wait()))
            return
        if what == "done":
            self._assign(worker)
        elif what == "ended":
            worker.process.kill()
            self._fail(worker, *details)
        elif what == "raised":
            raise details[0]
        else:
            getattr(self._watcher, what)(*details)

    def _look(self, passed_s: float) -> None:
        """Find a node that does not return, or a round that does not end once the run is to."""
        for worker in list(self._busy.values()):
            position, before = worker.position[0], worker.last_position
            worker.last_position = position
            worker.still_s = worker.still_s + passed_s if position and position == before else 0.0
            worker.late_s = worker.late_s + passed_s if position and self._stop[0] else 0.0
            limit_s = self._spare_s + (HANG_S if position > 0 else plugins.START_S)
            if worker.still_s > limit_s or worker.late_s > 2 * _GRACE_S:
                worker.process.kill()
                worker.process.wait()
                self._fail(worker, f"did not return in {max(worker.still_s, worker.late_s):.0f} s")
            elif worker.late_s > _GRACE_S:
                os.kill(worker.process.pid, _GIVE_UP)

    def _fail(self, worker: _Worker, how: str) -> None:
        del self._busy[worker.pipe]
        assert worker.island is not None
        part = self._job.parts[worker.island]
        words = f"{part.islands[0].name}: its worker process {how}"
        if position := worker.position[0]:
            words = "{}: {} {}".format(*_culprit(part, position), how)
        log_failure(self._job, worker.island, words)
        self._stop[0] = 1


def _culprit(part: Scenario, position: int) -> tuple[str, str]:
    """The node at this position, and what runs there."""
    round, index = divmod(abs(position) - 1, NODES)
    (island,) = part.islands
    if index == PLANT_INDEX:
        return f"the plant of {island.name}", f"in round {round}, plug-in {island.plant}"
    node = island.nodes[index]
    foreign = [f"plug-in {spec}" for spec in plugins.specs(part) if spec != island.plant]
    foreign += [f"program {one.name}" for one in part.programs if node in one.nodes]
    return node, f"in round {round}, {' or '.join(foreign) or 'its controller'}"


@contextmanager
def _cell_file() -> Iterator[int]:
    with open(memory_file("gridsieve-cell", _CELL_BYTES), "rb") as file:
        yield file.fileno()


def _cell(descriptor: int) -> Cell:
    return memoryview(mmap.mmap(descriptor, _CELL_BYTES)).cast("q")
