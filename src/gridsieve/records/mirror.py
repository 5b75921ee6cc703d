"""A folder's copy of the run's store. On one machine, it is the store itself.

``records/ledger`` has the entries, each after its length in 4 bytes. The confirmed segments are in
the log files, as ``receipts`` says.
"""

import asyncio
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from heapq import merge
from itertools import count, groupby, islice
from pathlib import Path
from threading import Lock
from typing import ParamSpec, TypeVar

from gridsieve.errors import InputError, MachineError
from gridsieve.ledger import proof
from gridsieve.ledger.entries import (
    MAGIC,
    Tombstone,
    decode_entry,
    decode_segment,
    encode,
    is_intact,
)
from gridsieve.ledger.state import Ledger, Writer
from gridsieve.ledger.store import (
    LEDGER,
    OWN_DISK_S,
    Damaged,
    Inconsistent,
    Name,
    NoMajority,
    Store,
    Voter,
)
from gridsieve.records import receipts
from gridsieve.records.raw import FOLDER
from gridsieve.system import folders

_LENGTH_BYTES = 4
_LEAD_BYTES = _LENGTH_BYTES + len(MAGIC)
_AT_ONCE = 4  # segments that are fetched. More would hold up the fleet's own writes to the store.

P = ParamSpec("P")
T = TypeVar("T")


class Mirror(Store):
    """The caller holds the folder's lock. A failure of this disk is a ``MachineError``."""

    def __init__(self, folder: Path, inner: Store | None) -> None:
        self._folder, self._inner = folder, inner
        self._lock = Lock()
        self._copying: asyncio.Task[None] | None = None  # the newest entry
        self._entries: list[bytes] | None = None
        self._logs: dict[str, receipts.WritersLog] = {}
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
        """A segment that the store has lost is put back, if this folder has it."""
        if (inner := self._inner) is None:
            return await super().fetch(name)
        try:
            value = await inner.fetch(name)
        except (FileNotFoundError, NoMajority) as error:
            if (copy := await self._do(self._copy_of, name)) is None:
                raise
            return copy if isinstance(error, NoMajority) else await inner.create(name, copy)
        if not is_intact(value) and (copy := await self._do(self._copy_of, name)):
            await inner.shrink(name, value := copy)
        return value

    async def has(self, name: Name) -> bool:
        if self._inner is None:
            return name.number < await self._do(self._length, name.series)
        return await self._inner.has(name)

    async def length(self, series: str, known: int = 0) -> int:
        if self._inner is None:
            return await self._do(self._length, series)
        return await self._inner.length(series, known)

    async def listed(self, series: str, known: int) -> int:
        """What this folder has was confirmed, whatever the store shows."""
        own = 0 if series == LEDGER else await self._do(self._length, series)
        return max(own, await self._inner.listed(series, known)) if self._inner else own

    async def logs(self) -> set[str]:
        return (
            await self._inner.logs()
            if self._inner
            else {*await self._do(receipts.ends, self._folder)}
        )

    def where(self, name: Name) -> str:
        if self._inner is not None:
            return self._inner.where(name)
        if name.series == LEDGER:
            return f"entry {name.number} of {_ledger_file(self._folder)}"
        return f"segment {name.number} of {self._folder / FOLDER}/{int(name.series, 16)}-*.log"

    def lack(self, name: Name) -> Exception:
        error = super().lack(name)
        return error if self._inner else Inconsistent(str(error))  # no read is out of date

    async def mend(self, ledger: Ledger) -> None:
        """Give a store that has lost files, or is an old copy, what this folder has beyond it."""
        if (inner := self._inner) is None:
            return
        for number, value in enumerate(await self._do(lambda: [*self._ledger()])):
            if number == len(ledger):
                ledger.learn(number, await inner.create(Name(LEDGER, number), value))
            if ledger.values[number] != value:
                raise _another_ledger(self._folder, number)
        for id, (last, _) in (await self._do(receipts.ends, self._folder)).items():
            with suppress(NoMajority):  # a log that cannot be mended costs only its islands
                if id in ledger.writers and not await inner.has(Name(id, last)):
                    await self._mend_log(inner, ledger.writers[id], last)

    async def _mend_log(self, inner: Store, writer: Writer, last: int) -> None:
        end = last + 1 if writer.end is None else min(last + 1, writer.end)
        for number in range(await inner.length(writer.id), end):
            copy = await self._do(self._copy_of, name := Name(writer.id, number))
            if copy and isinstance(decode_segment(name, await inner.create(name, copy)), Tombstone):
                return

    def write_off_keepers(self, log: str) -> bool:
        return self._inner is not None and self._inner.write_off_keepers(log)

    def would_refuse(self, voters: list[Voter]) -> bool:
        return self._inner is not None and self._inner.would_refuse(voters)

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
        await self._do(self._add_entries, list(ledger.values))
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
                    spans.add(range(await proof.log_length(inner, ledger.writers[id])))
                held: set[int] = set()
                for folder in {self._folder, *beside} if any(spans) else ():
                    held |= await asyncio.to_thread(receipts.numbers, folder, id)
                names = (Name(id, at) for at, _ in groupby(merge(*spans)) if at not in held)
                while batch := list(islice(names, _AT_ONCE)):
                    values = await asyncio.gather(*map(fetch, batch), return_exceptions=True)
                    for name, value in zip(batch, values, strict=True):
                        if isinstance(value, BaseException):
                            errors.append(value)
                            continue
                        try:
                            proof.require_its_successors(ledger, name, decode_segment(name, value))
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

    async def pass_on_thinning(self, newest: Name) -> None:
        """Give the store the segments of each file that the judge has rewritten since.

        ``newest`` is this host's last confirmed segment, up to which it has logged those orders.
        """
        if self._inner is None:
            return
        for path, size in await asyncio.to_thread(receipts.closed_files, self._folder):
            if self._passed_on.get(path) != size:
                for name, value in await asyncio.to_thread(receipts.thinned, path, newest):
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
        if (value := self._copy_of(name)) is None:
            raise Damaged(f"{self._folder / FOLDER}: the log has lost its segment {name}")
        return value

    def _copy_of(self, name: Name) -> bytes | None:
        filed = None if name.series == LEDGER else self._log(name.series).find(name.number)
        return None if filed is None else encode(name, filed.content())

    def _length(self, series: str) -> int:
        return len(self._ledger()) if series == LEDGER else self._log(series).length()

    def _add_entries(self, values: list[bytes]) -> None:
        for number, value in enumerate(values):
            self._add(Name(LEDGER, number), value)

    def _add(self, name: Name, value: bytes) -> None:
        if name.series != LEDGER:
            return self._log(name.series).append(name.number, decode_segment(name, value))
        entries, path = self._ledger(), _ledger_file(self._folder)
        if name.number < len(entries) and entries[name.number] != value:
            raise _another_ledger(self._folder, name.number)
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

    def _log(self, writer: str) -> receipts.WritersLog:
        if writer not in self._logs:
            self._logs[writer] = receipts.WritersLog(self._folder, writer, sync=self._inner is None)
        return self._logs[writer]


def read_ledger(folder: Path) -> Ledger:
    """As far as the folder has it, and it is intact."""
    ledger = Ledger()
    update_ledger(folder, ledger)
    return ledger


def longest_ledger(ledgers: Mapping[Path, Ledger]) -> Ledger:
    """Raises ``InputError`` unless all these folders' ledgers and logs are of its history."""
    fullest, ledger = max(ledgers.items(), key=lambda one: len(one[1]))
    for place, own in ledgers.items() if ledger.entries else ():  # a virtual run has none
        heads = [own.head, *(last.rest().follows for _, last in receipts.ends(place).values())]
        if any(one.entries <= len(ledger) and not ledger.has_passed(one) for one in heads):
            raise InputError(
                f"{place / FOLDER}: this is of another history than {_ledger_file(fullest)}. "
                "A copy of the run went on by itself. Gather each of the two alone"
            )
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


def _another_ledger(folder: Path, number: int) -> InputError:
    whose = "a copy of this run that went on by itself" if number else "another run"
    return InputError(f"{_ledger_file(folder)}: this is the ledger of {whose}")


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
