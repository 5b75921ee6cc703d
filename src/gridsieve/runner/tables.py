"""After the verdict, each owner makes its islands' long tables, and the run folder takes them."""

import os
import shutil
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event, Lock, Thread

from msgspec import Struct, msgpack

from gridsieve.engine.cluster.seat import Seat
from gridsieve.gathering import absent
from gridsieve.gathering.absent import Wanted
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names, series
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

_MAKE, _READ = "make tables", "read a table"  # topics
_ENTRIES = (names.TAPE, *(f"{table}.parquet" for table in series.TABLES))
_PIECE_BYTES = 8 << 20
_HOSTS_AT_ONCE = 8
_LOOK_S = 0.05


class _Made(Struct):
    sizes: dict[str, int]  # by file, so far
    is_done: bool


class _Maker:
    """It begins when it is first asked. Any call may be repeated."""

    def __init__(self, folder: Path, planned: Scenario, workers: int | None) -> None:
        self.scratch = folder / FOLDER / names.OWN_TABLES
        self._folder, self._planned, self._workers = folder, planned, workers
        self._job: tuple[bytes, Future[None]] | None = None
        self._lock = Lock()

    def make(self, request: bytes) -> bytes:
        with self._lock:
            if self._job is None:
                self._job = request, Future()
                Thread(target=self._make, args=self._job, name="tables", daemon=True).start()
        asked, job = self._job
        if asked != request:
            raise LookupError("it is making other tables")
        if is_done := job.done():
            job.result()
        files = (path for name in _ENTRIES for path in self.scratch.glob(f"{name}/*"))
        sizes = {str(path.relative_to(self.scratch)): path.stat().st_size for path in files}
        return msgpack.encode(_Made(sizes, is_done))

    def read(self, request: bytes) -> bytes:
        name, offset = msgpack.decode(request, type=tuple[str, int])
        with _place(self.scratch, name).open("rb") as file:
            return os.pread(file.fileno(), _PIECE_BYTES, offset)

    def _make(self, request: bytes, job: Future[None]) -> None:
        try:
            shutil.rmtree(self.scratch, ignore_errors=True)
            self.scratch.mkdir()
            wanted = msgpack.decode(request, type=Wanted)
            absent.make_tables(self._folder, self._planned, wanted, self.scratch, self._workers)
            job.set_result(None)
        except Exception as error:
            shutil.rmtree(self.scratch, ignore_errors=True)
            job.set_exception(error)


@contextmanager
def serving(seat: Seat, planned: Scenario, workers: int | None) -> Iterator[None]:
    maker = _Maker(seat.folder, planned, workers)
    seat.serve(_MAKE, maker.make)
    seat.serve(_READ, maker.read)
    try:
        yield
    finally:
        shutil.rmtree(maker.scratch, ignore_errors=True)


def bring(seat: Seat, planned: Scenario, workers: int | None, wanted: Wanted, out: Path) -> None:
    """Of an owner that is gone, or cannot make them, the logs are fetched instead.

    Raises ``FileNotFoundError`` if the store does not give those.
    """
    ledger, by_owner = seat.ledger, defaultdict[str, Wanted](dict)
    for number, spans in wanted.items():
        by_owner[ledger.islands[number].spans[-1].writer][number] = spans
    others = [id for id in by_owner if ledger.is_live(id) and id != seat.writer]
    pool, given_up = ThreadPoolExecutor(_HOSTS_AT_ONCE, "tables"), Event()

    def make_here(owners: list[str]) -> None:
        if own := {number: spans for id in owners for number, spans in by_owner[id].items()}:
            if lost := seat.logs.fetch(own).result():
                raise FileNotFoundError(lost)
            absent.make_tables(seat.folder, planned, own, out, workers)

    try:
        begun = list(pool.map(lambda id: _ask(seat, id, by_owner[id]), others))
        makers = [id for id, made in zip(others, begun, strict=True) if made is not None]
        make_here([id for id in by_owner if id not in makers])
        taken = list(pool.map(lambda id: _take(seat, id, by_owner[id], out, given_up), makers))
        make_here([id for id, is_taken in zip(makers, taken, strict=True) if not is_taken])
    finally:
        given_up.set()
        pool.shutdown(cancel_futures=True)


def _ask(seat: Seat, owner: str, wanted: Wanted) -> _Made | None:
    try:
        return msgpack.decode(seat.call(owner, _MAKE, msgpack.encode(wanted)), type=_Made)
    except OSError:
        return None


def _take(seat: Seat, owner: str, wanted: Wanted, out: Path, given_up: Event) -> bool:
    """False if its tables have stopped growing, or it no longer answers. It then leaves no file."""
    before, grew_at = None, time.monotonic()
    while (made := _ask(seat, owner, wanted)) is None or not made.is_done:
        if made != before:
            before, grew_at = made, time.monotonic()
        if made is None or time.monotonic() > grew_at + seat.silence_s or given_up.wait(_LOOK_S):
            return False
    if all(_copy(seat, owner, *file, out, given_up) for file in made.sizes.items()):
        return True
    for name in made.sizes:
        _place(out, name).unlink(missing_ok=True)
    return False


def _copy(seat: Seat, owner: str, name: str, size: int, out: Path, given_up: Event) -> bool:
    """An error of this disk is raised."""
    path = _place(out, name)
    path.parent.mkdir(exist_ok=True)
    with folders.naming(path), path.open("wb") as file:
        while file.tell() < size:
            try:
                piece = seat.call(owner, _READ, msgpack.encode((name, file.tell())))
            except OSError:
                return False
            if not piece or given_up.is_set():
                return False
            file.write(piece)
    return True


def _place(folder: Path, name: str) -> Path:
    if not names.matches(name, _ENTRIES):
        raise PermissionError(f"{name!r} is no long table")
    return folder / name
