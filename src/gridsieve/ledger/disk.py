"""A host's registers, in an SQLite database on its own disk."""

import asyncio
import errno
import fcntl
import os
import sqlite3
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import Self
from zlib import crc32

from msgspec import msgpack

from gridsieve.ledger.registers import Register
from gridsieve.ledger.store import Name, Rotten, Voter
from gridsieve.system import folders

# With the exclusive lock, a second start on this disk is refused, and no memory is shared, which a
# network file system could not do.
_OPEN = "PRAGMA locking_mode = EXCLUSIVE; PRAGMA trusted_schema = OFF;"
_SET_UP = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS identity (only INTEGER PRIMARY KEY, id TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS tokens (only INTEGER PRIMARY KEY, last TEXT, previous TEXT);
INSERT OR IGNORE INTO tokens VALUES (0, NULL, NULL);
CREATE TABLE IF NOT EXISTS registers (key TEXT PRIMARY KEY, crc INTEGER, register BLOB NOT NULL);
"""
_MEMORY = Path("/dev/shm")
_REGISTER = msgpack.Decoder(Register)
_FS_IOC_GETVERSION = 0x80087601
_TIMES_AGREE_S = 1.0
_COUNT = 12  # digits, with which a token begins

Change = Callable[[Register], Register]


class _Torn(OSError):
    pass


class _Witness:
    """The token of a disk's last write, in the machine's memory, where no old copy brings it back.

    A start that finds the same token on the disk knows that the disk has forgotten no vote. One
    that finds an earlier token knows that it has.
    """

    def __init__(self, disk: str, tokens: tuple[str | None, ...]) -> None:
        self.line = _new_id()  # the starts that follow each other so have the same
        self._path = _MEMORY / f"gridsieve-{os.getuid()}-{sha256(disk.encode()).hexdigest()[:16]}"
        self.saw_later_write = False
        self._descriptor: int | None = None
        with suppress(OSError), ExitStack() as exits:  # without one, each start is a new line
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
            exits.callback(os.close, descriptor)
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)  # a copy may run beside it
            if os.fstat(descriptor).st_uid == os.getuid():
                line, _, token = os.read(descriptor, 64).decode(errors="replace").partition(" ")
                self.line = line if token in tokens else self.line
                self.saw_later_write = token[:_COUNT] > (tokens[0] or "")[:_COUNT]
                self._descriptor = descriptor
                exits.pop_all()

    def see(self, token: str) -> None:
        if self._descriptor is not None:
            with suppress(OSError):  # only the first write needs room, and so leaves it empty
                os.pwrite(self._descriptor, f"{self.line} {token}".encode(), 0)

    def close(self, *, forget: bool) -> None:
        if self._descriptor is not None:
            if forget:
                self._path.unlink(missing_ok=True)
            os.close(self._descriptor)


class SqliteDisk:
    """Its ``id`` is made with the database, so an empty disk inherits no vote.

    The changes that wait are written and synced together.
    """

    def __init__(
        self, path: Path, *, read_only: bool = False, id: str = "", beside: Sequence[Path] = ()
    ) -> None:
        """The files ``beside`` it share its backups, and each start writes to them."""
        self._path, self._is_closed = path, False
        self._witness: _Witness | None = None
        self._thread = ThreadPoolExecutor(1, "registers")
        self._waiting: deque[tuple[str, Change, Future[Register]]] = deque()
        self.copy = ""  # see ``Voter``
        if not read_only:
            folders.make(path.parent)
        was_put_back = not read_only and any(map(_is_backdated, (path, *beside)))
        with self._failing(), ExitStack() as exits:
            uri = path.absolute().as_uri() + (_read_only(path) if read_only else "")
            self._database = sqlite3.connect(
                uri, timeout=0, isolation_level=None, check_same_thread=False, uri=True
            )
            exits.callback(self.close)
            self._database.executescript(_OPEN)
            if not read_only:
                self._database.executescript(_SET_UP)
                self._database.execute(
                    "INSERT OR IGNORE INTO identity VALUES (0, ?)", (id or _new_id(),)
                )
                folders.sync_path(path.parent)
            self.id = self._identity()
            if not read_only:
                # A start that is killed between a write and its witness has told nobody of it.
                tokens = self._database.execute("SELECT last, previous FROM tokens").fetchone()
                self._witness = _Witness(self.id, tokens)
                self._writes = int((tokens[0] or "0")[:_COUNT], 16)
                self.copy = self._which_copy(was_put_back or self._witness.saw_later_write)
                self._write()
            exits.pop_all()
        self.line = self._witness.line if self._witness else ""

    @classmethod
    def reopen(cls, path: Path, last: Voter | None, beside: Sequence[Path] = ()) -> Self:
        """``last`` is this host's latest start that its folder knows of.

        A backup that was read while the host ran may be torn. It is set aside, and what takes its
        place counts as a copy that has forgotten everything.
        """
        if last is None or not path.exists():
            return cls(path)
        with suppress(_Torn), ExitStack() as exits:
            disk = exits.enter_context(closing(cls(path, id=last.disk, beside=beside)))
            if disk.copy == last.copy or disk._is_sound():
                exits.pop_all()
                return disk
        aside = f"{path.name}.torn-{_new_id()}"
        for ending in "-wal", "":
            with suppress(FileNotFoundError):
                path.with_name(path.name + ending).rename(path.with_name(aside + ending))
        return cls(path, id=last.disk)

    async def update(self, run: str, name: Name, change: Change) -> Register:
        if self._is_closed:  # a read may still be under way as its host leaves
            raise OSError(errno.EBADF, "it has been closed", str(self._path))
        (outcome := Future[Register]()).set_running_or_notify_cancel()
        self._waiting.append((f"{run}/{name}", change, outcome))
        self._thread.submit(self._update_all)
        return await asyncio.wrap_future(outcome)

    def close(self, *, for_good: bool = False) -> None:
        self._is_closed = True
        self._thread.shutdown()
        self._database.close()
        if self._witness is not None:
            self._witness.close(forget=for_good)

    def _is_sound(self) -> bool:
        with self._failing():
            return self._database.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]

    def _identity(self) -> str:
        """A stranger's view or computed column could take any time and memory."""
        query = "SELECT sql FROM sqlite_master WHERE sql IS NOT NULL"
        for (sql,) in self._database.execute(query):
            if str(sql).replace("TABLE", "TABLE IF NOT EXISTS") + ";" not in _SET_UP.splitlines():
                raise sqlite3.DatabaseError("it holds what gridsieve has not put there")
        ((id,),) = self._database.execute("SELECT id FROM identity")
        return str(id)

    def _which_copy(self, is_old: bool) -> str:
        """A file that is put back is another to its file system. A whole disk's image is not."""
        ((setbacks,),) = self._database.execute("PRAGMA user_version")
        if is_old:
            setbacks = int.from_bytes(os.urandom(3))
            self._database.execute(f"PRAGMA user_version = {setbacks}")
            with suppress(PermissionError):
                os.utime(self._path)  # so that it counts once
        return f"{self._path.stat().st_ino:x}-{_generation(self._path.parent):x}-{setbacks:x}"

    def _write(self, *rows: tuple[str, int, bytes]) -> None:
        assert self._witness is not None
        self._writes += 1
        token = f"{self._writes:0{_COUNT}x}{_new_id()}"
        with self._database:
            self._database.execute("BEGIN")
            self._database.executemany("INSERT OR REPLACE INTO registers VALUES (?, ?, ?)", rows)
            self._database.execute("UPDATE tokens SET previous = last, last = ?", (token,))
        self._witness.see(token)

    def _update_all(self) -> None:
        batch = [self._waiting.popleft() for _ in range(len(self._waiting))]
        changed: dict[str, Register] = {}
        outcomes: list[Register | Exception]
        try:
            with self._failing():
                outcomes = [self._update(key, change, changed) for key, change, _ in batch]
                rows = ((key, msgpack.encode(register)) for key, register in changed.items())
                if changed:
                    self._write(*((key, crc32(data), data) for key, data in rows))
        except Exception as error:
            outcomes = [error] * len(batch)
        for (*_, future), outcome in zip(batch, outcomes, strict=True):
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)

    def _update(self, key: str, change: Change, changed: dict[str, Register]) -> Register | Rotten:
        old = changed.get(key) or self._read(key)
        new = change(old or Register())
        if old is None and not new.chosen:
            return Rotten(errno.EIO, f"{key} is damaged", str(self._path))
        if new != old:
            changed[key] = new
        return new

    def _read(self, key: str) -> Register | None:
        """None if it is damaged."""
        query = "SELECT crc, register FROM registers WHERE key = ?"
        if (row := self._database.execute(query, (key,)).fetchone()) is None:
            return Register()
        is_intact = isinstance(row[1], bytes) and row[0] == crc32(row[1])
        return _REGISTER.decode(row[1]) if is_intact else None

    @contextmanager
    def _failing(self) -> Iterator[None]:
        """A disk that cannot vote truly does not vote."""
        try:
            yield
        except (sqlite3.Error, ValueError) as error:
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            kind = _Torn if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB) else OSError
            raise kind(errno.EIO, str(error), str(self._path)) from None


def _read_only(path: Path) -> str:
    """Unless the database is called immutable, SQLite makes the write-ahead log that it lacks."""
    has_log = path.with_name(f"{path.name}-wal").exists()
    return "?mode=ro&vfs=unix-none" + ("" if has_log else "&immutable=1")


def _is_backdated(path: Path) -> bool:
    """A write sets both times. A backup that is put back in place brings only its own ``mtime``.

    The write-ahead log cannot tell: under root, even a reader of it sets its ``ctime``.
    """
    with suppress(FileNotFoundError):
        return (status := path.stat()).st_ctime > status.st_mtime + _TIMES_AGREE_S
    return False


def _generation(folder: Path) -> int:
    """It tells a folder from an earlier one with the same inode. 0 if the file system has none."""
    with suppress(OSError), ExitStack() as exits:
        exits.callback(os.close, descriptor := os.open(folder, os.O_RDONLY))
        return int.from_bytes(fcntl.ioctl(descriptor, _FS_IOC_GETVERSION, bytes(8)), "little")
    return 0


def _new_id() -> str:
    return os.urandom(8).hex()
