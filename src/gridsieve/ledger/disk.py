"""A host's registers, in an SQLite database on its own disk."""

import asyncio
import errno
import os
import sqlite3
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from zlib import crc32

from msgspec import msgpack

from gridsieve.ledger.registers import Register
from gridsieve.ledger.store import Name
from gridsieve.system import folders

# With the exclusive lock, a second start on this disk is refused, and no memory is shared, which a
# network file system could not do.
_SET_UP = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA trusted_schema = OFF;
CREATE TABLE IF NOT EXISTS identity (only INTEGER PRIMARY KEY, id TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS registers (key TEXT PRIMARY KEY, crc INTEGER, register BLOB NOT NULL);
"""
_REGISTER = msgpack.Decoder(Register)


class SqliteDisk:
    """Its ``id`` is made with the database, so an empty disk inherits no vote."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = ThreadPoolExecutor(1, "registers")
        folders.make(path.parent)
        with self._failing():
            self._database = sqlite3.connect(
                path, timeout=0, isolation_level=None, check_same_thread=False
            )
            self._database.executescript(_SET_UP)
            new_id = os.urandom(8).hex()
            self._database.execute("INSERT OR IGNORE INTO identity VALUES (0, ?)", (new_id,))
            self.id = str(self._database.execute("SELECT id FROM identity").fetchone()[0])
        folders.sync_path(path.parent)

    async def update(
        self, run: str, name: Name, change: Callable[[Register], Register]
    ) -> Register:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._thread, self._update, f"{run}/{name}", change)

    def close(self) -> None:
        self._thread.shutdown()
        self._database.close()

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
                row = key, crc32(data), data
                self._database.execute("INSERT OR REPLACE INTO registers VALUES (?, ?, ?)", row)
            return new

    @contextmanager
    def _failing(self) -> Iterator[None]:
        """A disk that cannot vote truly does not vote."""
        try:
            yield
        except (sqlite3.Error, ValueError) as error:
            raise OSError(errno.EIO, str(error), str(self._path)) from None
