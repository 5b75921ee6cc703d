"""Where a sweep's runs are done: on this machine's cores, or on a Dask cluster."""

import shutil
import socket
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Thread
from typing import TYPE_CHECKING, NamedTuple

from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario import Scenario
from gridsieve.system import workers
from gridsieve.tools.sweep import trial
from gridsieve.tools.sweep.plan import Cell
from gridsieve.tools.sweep.trial import RunFigures, SweepJob

if TYPE_CHECKING:
    from distributed import Client

SCRATCH = ".gridsieve-runs"  # removed with all that is in it, so no user would choose this name
KNOCK_SECONDS = 1.2  # a lost first packet is sent again after one
CONNECT_SECONDS = 5
MOST_STARTS = 4  # of one run, on workers that then die
SILENT_SECONDS = 120  # for which a scheduler may not answer


class Pool(NamedTuple):
    submit: Callable[[Cell, Scenario], Future[RunFigures]]
    size: Callable[[], int]  # how many runs it can do at once, now
    is_lost: Callable[[Cell, Future[RunFigures]], bool] = lambda cell, done: False  # with a worker


@contextmanager
def local(count: int, folder: Path) -> Iterator[Pool]:
    # Imported before the fork, so that the workers need not each do it.
    import pyarrow.dataset  # noqa: F401 - and with it pandas, if that is there

    import gridsieve.tools.scratch
    import gridsieve.tools.sweep.labelling  # noqa: F401

    scratch = folder / SCRATCH
    scratch.mkdir(exist_ok=True)
    try:
        with workers.pool(partial(trial.attempt, scratch=scratch), count) as submit:
            yield Pool(lambda _, scenario: submit(scenario), lambda: count)
    finally:
        shutil.rmtree(scratch, ignore_errors=True)  # a killed worker's children may still write


@contextmanager
def cluster(
    address: str,
    job_of: Callable[[Scenario], SweepJob],
    notify: Callable[[str], None],
    wait_s: float | None = None,
) -> Iterator[Pool]:
    """Dask itself runs again whatever a lost worker had in hand.

    Workers may stand in a batch queue for hours, so only `wait_s` ends the wait for one.
    """
    try:
        import distributed
    except ImportError:
        raise InputError(
            '--scheduler needs Dask. In the source folder, run: pip install ".[dask]"'
        ) from None
    try:
        _knock(address)
        client = _connect(address)
    except (OSError, ValueError) as error:
        raise InputError(f"--scheduler {address}: {error}") from None
    executor = client.get_executor(pure=False)
    workerless_since: float | None = None

    def size() -> int:
        nonlocal workerless_since
        threads = None
        with suppress(OSError):
            if client.status == "running":  # a frozen scheduler keeps its connections open
                threads = sum(client.nthreads(callback_timeout=SILENT_SECONDS).values())
        if threads is None:
            raise SimulatorError(f"lost the scheduler at {address}")
        if threads:
            workerless_since = None
        elif workerless_since is None:
            workerless_since = time.monotonic()
            notify(f"{address} has no workers; waiting for one")
        elif wait_s is not None and time.monotonic() - workerless_since > wait_s:
            raise SimulatorError(f"{address} has had no workers for {wait_s:g} s")
        return int(threads)

    def submit(cell: Cell, scenario: Scenario) -> Future[RunFigures]:
        submitted: Future[RunFigures] = executor.submit(_on_worker, job_of(scenario), topic, cell)
        return submitted

    def is_lost(cell: Cell, done: Future[RunFigures]) -> bool:
        """Dask also blames a run for each dead worker that it was only assigned to."""
        if isinstance(done.exception(), distributed.KilledWorker):
            return starts[cell] < MOST_STARTS
        return False

    topic, starts = f"gridsieve-{uuid.uuid4().hex}", Counter[Cell]()
    try:
        client.subscribe_topic(topic, lambda event: starts.update([Cell(*event[1]["cell"])]))
        yield Pool(submit, size, is_lost)
    except distributed.KilledWorker as error:
        raise SimulatorError(f"one run took down several workers in turn: {error}") from None
    finally:
        client.close(timeout=CONNECT_SECONDS)


def _knock(address: str) -> None:
    """Fail at once on a bad address. Dask would go on trying until its time is up."""
    from distributed.comm.addressing import get_address_host_port, parse_address

    if parse_address(address)[0] not in ("inproc", "ucx"):  # all others run over TCP
        place = get_address_host_port(address)
        try:
            socket.create_connection(place, KNOCK_SECONDS).close()
        except OSError as error:
            raise OSError(f"no scheduler answers there ({error.strerror or error})") from None


def _connect(address: str) -> "Client":
    """Dask's timeout leaves out its greeting, for which it would wait without end."""
    import distributed

    made: Future[Client] = Future()

    def connect() -> None:
        try:
            made.set_result(
                distributed.Client(address, timeout=CONNECT_SECONDS, set_as_default=False)
            )
        except Exception as error:
            made.set_exception(error)

    Thread(target=connect, daemon=True).start()
    if not wait([made], 2 * CONNECT_SECONDS).done:
        raise OSError("something listens there, but it does not answer as a scheduler")
    return made.result()


def _on_worker(job: SweepJob, topic: str, cell: Cell) -> RunFigures:
    import distributed

    worker = distributed.get_worker()
    worker.log_event(topic, {"cell": list(cell)})
    return trial.attempt_elsewhere(job, Path(worker.local_directory).absolute())
