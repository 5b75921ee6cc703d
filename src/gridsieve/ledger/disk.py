"""A host's registers, in an SQLite database on its own disk."""

import asyncio
import errno
import fcntl
import os
import sqlite3
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from zlib import crc32

from msgspec import msgpack

from gridsieve.ledger.registers import Register
from gridsieve.ledger.store import Name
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


class _Witness:
    """The token of a disk's last write, in the machine's memory, where no old copy brings it back.

    A start that finds the same token on the disk knows that the disk has forgotten no vote.
    """

    def __init__(self, disk: str, tokens: tuple[str | None, ...]) -> None:
        self.line = _new_id()  # the starts that follow each other so have the same
        self._path = _MEMORY / f"gridsieve-{os.getuid()}-{sha256(disk.encode()).hexdigest()[:16]}"
        self._descriptor: int | None = None
        with suppress(OSError), ExitStack() as exits:  # without one, each start is a new line
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
            exits.callback(os.close, descriptor)
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)  # a copy may run beside it
            if os.fstat(descriptor).st_uid == os.getuid():
                line, _, token = os.read(descriptor, 64).decode(errors="replace").partition(" ")
                self.line = line if token in tokens else self.line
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
    """Its ``id`` is made with the database, so an empty disk inherits no vote."""

    def __init__(self, path: Path, *, read_only: bool = False) -> None:
        self._path, self._is_closed = path, False
        self._witness: _Witness | None = None
        self._thread = ThreadPoolExecutor(1, "registers")
        if not read_only:
            folders.make(path.parent)
        with self._failing():
            uri = path.absolute().as_uri() + (_read_only(path) if read_only else "")
            self._database = sqlite3.connect(
                uri, timeout=0, isolation_level=None, check_same_thread=False, uri=True
            )
            self._database.executescript(_OPEN)
            if not read_only:
                self._database.executescript(_SET_UP)
                self._database.execute("INSERT OR IGNORE INTO identity VALUES (0, ?)", (_new_id(),))
                folders.sync_path(path.parent)
            self.id = self._identity()
            if not read_only:
                # A start that is killed between a write and its witness has told nobody of it.
                tokens = self._database.execute("SELECT last, previous FROM tokens").fetchone()
                self._witness = _Witness(self.id, tokens)
                self._write()
        self.line = self._witness.line if self._witness else ""

    async def update(
        self, run: str, name: Name, change: Callable[[Register], Register]
    ) -> Register:
        if self._is_closed:  # a read may still be under way as its host leaves
            raise OSError(errno.EBADF, "it has been closed", str(self._path))
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._thread, self._update, f"{run}/{name}", change)

    def close(self, *, for_good: bool = False) -> None:
        self._is_closed = True
        self._thread.shutdown()
        self._database.close()
        if self._witness is not None:
            self._witness.close(forget=for_good)

    def _identity(self) -> str:
        """A stranger's view or computed column could take any time and memory."""
        query = "SELECT sql FROM sqlite_master WHERE sql IS NOT NULL"
        for (sql,) in self._database.execute(query):
            if str(sql).replace("TABLE", "TABLE IF NOT EXISTS") + ";" not in _SET_UP.splitlines():
                raise sqlite3.DatabaseError("it holds what gridsieve has not put there")
        ((id,),) = self._database.execute("SELECT id FROM identity")
        return str(id)

    def _write(self, *rows: tuple[str, int, bytes]) -> None:
        assert self._witness is not None
        token = _new_id()
        with self._database:
            self._database.execute("BEGIN")
            self._database.executemany("INSERT OR REPLACE INTO registers VALUES (?, ?, ?)", rows)
            self._database.execute("UPDATE tokens SET previous = last, last = ?", (token,))
        self._witness.see(token)

    def _update(self, key: str, change: Callable[[Register], Register]) -> Register:
        with self._failing():
            query = "SELECT crc, register FROM registers WHERE key = ?"
            old = Register()
            if row := self._database.execute(query, (key,)).fetchone():
                if not isinstance(row[1], bytes) or row[0] != crc32(row[1]):
                    raise sqlite3.DatabaseError(f"{key} is damaged")
                old = _REGISTER.decode(row[1])
            if (new := change(old)) != old:
                data = msgpack.encode(new)
                self._write((key, crc32(data), data))
            return new

    @contextmanager
    def _failing(self) -> Iterator[None]:
        """A disk that cannot vote truly does not vote."""
        try:
            yield
        except (sqlite3.Error, ValueError) as error:
            raise OSError(errno.EIO, str(error), str(self._path)) from None


def _read_only(path: Path) -> str:
    """Unless the database is called immutable, SQLite makes the write-ahead log that it lacks."""
    has_log = path.with_name(f"{path.name}-wal").exists()
    return "?mode=ro&vfs=unix-none" + ("" if has_log else "&immutable=1")


def _new_id() -> str:
    return os.urandom(8).hex()
