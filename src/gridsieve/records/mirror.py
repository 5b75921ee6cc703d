"""A folder's copy of the run's store. On one machine, it is the store itself.

``records/ledger`` has the entries, each after its length in 4 bytes. The frames of a confirmed
segment are in the log files, and a receipt with the rest of that segment follows them. So the
judge and ``gather`` read only what counts, and a long run needs few files.
"""

import asyncio
import os
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from heapq import merge
from itertools import count, groupby, islice
from pathlib import Path
from threading import Lock
from typing import NamedTuple, ParamSpec, TypeVar

from msgspec import Struct, msgpack

from gridsieve.errors import InputError, MachineError
from gridsieve.ledger.entries import (
    MAGIC,
    Entry,
    Segment,
    Tombstone,
    decode_entry,
    decode_segment,
    encode,
)
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import LEDGER, OWN_DISK_S, Damaged, Name, Store, Voter
from gridsieve.records import log
from gridsieve.records.payload import Payload
from gridsieve.records.raw import FOLDER
from gridsieve.system import folders

_LENGTH_BYTES = 4
_LEAD_BYTES = _LENGTH_BYTES + len(MAGIC)
_AT_ONCE = 4  # segments that are fetched. More would hold up the fleet's own writes to the store.
_RECENT = 256  # segments that are found without a search of their file

P = ParamSpec("P")
T = TypeVar("T")


class _Receipt(Struct, array_like=True):
    frames: int
    rest: Segment | Tombstone


class _Filed(NamedTuple):
    frames: list[log.LogEntry]
    receipt: log.LogEntry

    def content(self) -> Segment | Tombstone:
        rest = msgpack.decode(self.receipt.packed_outline(), type=_Receipt).rest
        if isinstance(rest, Tombstone):
            return rest
        frames, outcomes = (
            [one.frame() for one in self.frames],
            Payload.decode(rest.payload).outcomes,
        )
        return Segment(rest.progress, Payload(frames, outcomes).encode())


class Mirror(Store):
    """The caller holds the folder's lock. A failure of this disk is a ``MachineError``."""

    def __init__(self, folder: Path, inner: Store | None) -> None:
        self._folder, self._inner = folder, inner
        self._lock = Lock()
        self._copying: asyncio.Task[None] | None = None  # the newest entry
        self._entries: list[bytes] | None = None
        self._logs: dict[str, _WritersLog] = {}
        self._passed_on: dict[Path, int] = {}  # each file's size by then
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._fetching = defaultdict[str, asyncio.Lock](asyncio.Lock)  # so that none comes twice

    async def create(self, name: Name, value: bytes) -> bytes:
        if self._inner is None:
            return await self._do(self._create, name, value)
        standing = await self._inner.create(name, value)
        if name.series == LEDGER:
            await self._copy_entry(name, standing)
        elif standing == value:
            await self._do(self._add, name, standing)
        return standing

    async def get(self, name: Name) -> bytes | None:
        if self._inner is None:
            return await self._do(self._get, name)
        value = await self._inner.get(name)
        if value is not None and name.series == LEDGER:
            await self._copy_entry(name, value)
        return value

    async def fetch(self, name: Name) -> bytes:
        return await (self._inner.fetch(name) if self._inner else super().fetch(name))

    async def has(self, name: Name) -> bool:
        if self._inner is None:
            return name.number < await self._do(self._length, name.series)
        return await self._inner.has(name)

    async def length(self, series: str, known: int = 0) -> int:
        if self._inner is None:
            return await self._do(self._length, series)
        return await self._inner.length(series, known)

    async def first_voters(self) -> list[Voter]:
        return await self._inner.first_voters() if self._inner else []

    async def fetch_spans(
        self,
        ledger: Ledger,
        islands: Collection[int] | None = None,
        beside: Sequence[Path] = (),
        advanced: Callable[[], None] = lambda: None,
    ) -> None:
        """Copy the ledger, and what this folder and those ``beside`` it lack of the islands' spans.

        By default, that is all of them, and also the logs that may still grow. An error is raised
        once the rest has been copied. ``advanced`` is called after each segment.
        """
        if (inner := self._inner) is None:
            return
        await self._do(self._add_entries, list(ledger.entries))
        wanted: dict[str, set[range]] = {id: set() for id in ledger.writers}
        for number in range(len(ledger.islands)) if islands is None else islands:
            for span in ledger.islands[number].spans:
                wanted[span.writer].add(span.segments)
        errors: list[BaseException] = []

        async def fetch(name: Name) -> bytes:
            async with self._turns:
                return await inner.fetch(name)

        async def copy(id: str, spans: set[range]) -> None:
            """A stranger's ledger may claim any number of segments, so they are never listed."""
            async with self._fetching[id]:
                if islands is None and ledger.writers[id].owns:
                    spans.add(range(await inner.length(id)))
                held: set[int] = set()
                for folder in {self._folder, *beside} if any(spans) else ():
                    held |= await asyncio.to_thread(_numbers, folder, id)
                names = (Name(id, at) for at, _ in groupby(merge(*spans)) if at not in held)
                while batch := list(islice(names, _AT_ONCE)):
                    values = await asyncio.gather(*map(fetch, batch), return_exceptions=True)
                    for name, value in zip(batch, values, strict=True):
                        if isinstance(value, BaseException):
                            errors.append(value)
                            continue
                        try:
                            await self._do(self._add, name, value)
                            advanced()
                        except Damaged as error:
                            errors.append(error)
                    if all(isinstance(value, BaseException) for value in values):
                        return

        copies = (copy(id, spans) for id, spans in wanted.items() if spans or islands is None)
        failed = filter(None, await asyncio.gather(*copies, return_exceptions=True))
        for error in (*failed, *errors):
            raise error

    async def pass_on_thinning(self) -> None:
        """Give the store the segments of each file that the judge has rewritten since."""
        if self._inner is None:
            return
        for path, size in await asyncio.to_thread(_closed_files, self._folder):
            if self._passed_on.get(path) != size:
                for name, value in await asyncio.to_thread(_thinned, path):
                    await self._inner.shrink(name, value)
                self._passed_on[path] = size

    async def _copy_entry(self, name: Name, value: bytes) -> None:
        """In their order. A disk that hangs holds up no order, and its error is raised later."""

        async def copy(earlier: asyncio.Task[None] | None) -> None:
            if earlier is not None:
                await earlier
            await self._do(self._add, name, value)

        task = self._copying = asyncio.create_task(copy(self._copying))
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        if (await asyncio.wait([task], timeout=OWN_DISK_S))[0]:
            task.result()

    async def _do(self, work: Callable[P, T], *args: P.args, **keywords: P.kwargs) -> T:
        """An ``OSError`` would pass for that of a store which may answer again."""

        def locked() -> T:
            with self._lock:
                return work(*args, **keywords)

        try:
            return await asyncio.to_thread(locked)
        except OSError as error:
            raise MachineError(f"{error.filename or self._folder}: {error.strerror}") from error

    def _create(self, name: Name, value: bytes) -> bytes:
        if (standing := self._get(name)) is not None:
            return standing
        self._add(name, value)
        return value

    def _get(self, name: Name) -> bytes | None:
        if name.number >= self._length(name.series):
            return None
        if name.series == LEDGER:
            return self._ledger()[name.number]
        if (filed := self._log(name.series).find(name.number)) is None:
            raise Damaged(f"{self._folder / FOLDER}: the log has lost its segment {name}")
        return encode(name, filed.content())

    def _length(self, series: str) -> int:
        return len(self._ledger()) if series == LEDGER else self._log(series).length()

    def _add_entries(self, entries: list[Entry]) -> None:
        for number, entry in enumerate(entries):
            name = Name(LEDGER, number)
            self._add(name, encode(name, entry))

    def _add(self, name: Name, value: bytes) -> None:
        if name.series != LEDGER:
            return self._log(name.series).append(name.number, decode_segment(name, value))
        entries, path = self._ledger(), _ledger_file(self._folder)
        if name.number < len(entries) and entries[name.number] != value:
            raise InputError(f"{path}: this is the ledger of another run")
        if name.number == len(entries):
            decode_entry(name.number, value)
            folders.make(path.parent)
            with folders.naming(path), path.open("ab") as file:
                file.truncate(_size(entries))  # a torn end
                file.write(len(value).to_bytes(_LENGTH_BYTES) + value)
                file.flush()
                os.fdatasync(file.fileno())
            if not entries:
                folders.sync_path(path.parent)
            entries.append(value)

    def _ledger(self) -> list[bytes]:
        if self._entries is None:
            path, values = _ledger_file(self._folder), _intact(list(_values(self._folder)))
            if path.is_file():
                folders.sync_path(path)  # whoever wrote the last may have died before its sync
                if (
                    self._inner is None
                    and MAGIC in path.read_bytes()[_size(values) + _LEAD_BYTES :]
                ):
                    raise Damaged(f"{path}: entry {len(values)} is damaged, and others follow it")
            self._entries = values
        return self._entries

    def _log(self, writer: str) -> "_WritersLog":
        if writer not in self._logs:
            self._logs[writer] = _WritersLog(self._folder, writer, sync=self._inner is None)
        return self._logs[writer]


class _WritersLog:
    """Only a folder that is the store itself is searched, and there the numbers have no holes."""

    def __init__(self, folder: Path, writer: str, *, sync: bool) -> None:
        self._folder, self._series, self._sync = folder, int(writer, 16), sync
        self._file: log.Log | None = None
        self._length: int | None = None
        self._recent: dict[int, _Filed] = {}
        self._firsts: dict[Path, int] = {}  # each file's first receipt

    def append(self, number: int, content: Segment | Tombstone) -> None:
        frames = []
        if isinstance(content, Segment):
            payload = Payload.decode(content.payload)
            frames = payload.frames
            content = Segment(content.progress, Payload(outcomes=payload.outcomes).encode())
        self._file = self._file or log.Log(self._folder, self._series, sync=self._sync)
        receipt = log.receipt(number, msgpack.encode(_Receipt(len(frames), content)))
        *entries, last = self._file.append(*frames, receipt)
        self._recent[number], self._length = _Filed(entries, last), number + 1
        self._recent.pop(number - _RECENT, None)

    def length(self) -> int:
        if self._length is None:
            self._length = 0
            for _, path in self._files()[-1:]:
                folders.sync_path(path)  # its writer may have died before it did that
                self._length = max(_search(path)) + 1
        return self._length

    def find(self, number: int) -> _Filed | None:
        if number in self._recent:
            return self._recent[number]
        files = self._files()
        at = bisect_right(files, number, key=lambda file: file[0])
        return _search(files[at - 1][1]).get(number) if at else None

    def _files(self) -> list[tuple[int, Path]]:
        for path in set(log.files(self._folder, self._series)) - self._firsts.keys():
            if first := next(_filed(path), None):
                self._firsts[path] = first[0]
        return sorted((first, path) for path, first in self._firsts.items())


def read_ledger(folder: Path) -> Ledger:
    """As far as the folder has it, and it is intact."""
    ledger = Ledger()
    update_ledger(folder, ledger)
    return ledger


def update_ledger(folder: Path, ledger: Ledger) -> None:
    with suppress(Damaged):
        for value in _values(folder, len(ledger)):
            ledger.learn(len(ledger), value)


def adopt_ledger(folder: Path, other: Path, *, sync: bool) -> None:
    """Take another folder's, which is longer."""
    folders.replace(_ledger_file(folder), _ledger_file(other).read_bytes(), sync=sync)


def _ledger_file(folder: Path) -> Path:
    return folder / FOLDER / LEDGER


def _values(folder: Path, first: int = 0) -> Iterator[bytes]:
    """A length of 0 is what a power loss may leave."""
    if (path := _ledger_file(folder)).is_file():
        with path.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            for number in count():
                if not (length := int.from_bytes(file.read(_LENGTH_BYTES))):
                    return
                if number < first:
                    file.seek(length, os.SEEK_CUR)
                else:
                    yield file.read(min(length, size))


def _size(values: list[bytes]) -> int:
    return sum(_LENGTH_BYTES + len(one) for one in values)


def _intact(values: list[bytes]) -> list[bytes]:
    for number, value in enumerate(values):
        try:
            decode_entry(number, value)
        except Damaged:
            return values[:number]
    return values


def _numbers(folder: Path, writer: str) -> set[int]:
    return {number for path in log.files(folder, int(writer, 16)) for number, _ in _filed(path)}


def _closed_files(folder: Path) -> list[tuple[Path, int]]:
    return [(path, path.stat().st_size) for path in log.files(folder) if log.is_closed(path)]


def _thinned(path: Path) -> list[tuple[Name, bytes]]:
    writer, found = f"{int(path.name.partition('-')[0]):016x}", []
    for number, filed in _filed(path):
        if any(log.thinned(one.frame()) for one in filed.frames):
            found.append((name := Name(writer, number), encode(name, filed.content())))
    return found


def _search(path: Path) -> dict[int, _Filed]:
    status = path.stat()
    return _searched(path, (status.st_ino, status.st_size))


@lru_cache(maxsize=4)
def _searched(path: Path, version: object) -> dict[int, _Filed]:
    return dict(_filed(path))


def _filed(path: Path) -> Iterator[tuple[int, _Filed]]:
    """The segments that are whole in this file, by number."""
    frames: list[log.LogEntry] = []
    end = 0
    for entry in log.entries(path, receipts=True):
        if entry.offset != end:  # after damage
            frames = []
        end = entry.offset + entry.size
        if not entry.head.is_receipt:
            frames.append(entry)
            continue
        if msgpack.decode(entry.packed_outline(), type=_Receipt).frames == len(frames):
            yield entry.head.key.number, _Filed(frames, entry)
        frames = []
