"""What a host's disk has of its run, as it shows that to ``gather``."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack

from gridsieve.engine.cluster import parts
from gridsieve.engine.cluster.contacts import Handler
from gridsieve.ledger.disk import SqliteDisk
from gridsieve.ledger.folder import FolderSpool
from gridsieve.ledger.hosts import run_of
from gridsieve.ledger.registers import Register
from gridsieve.ledger.salvage import Held, held
from gridsieve.ledger.store import LEDGER, Name
from gridsieve.records.mirror import read_ledger
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names
from gridsieve.system import folders

SPOOL, REGISTERS = Path(FOLDER, names.SPOOL), Path(FOLDER, names.REGISTERS)  # in a host's folder
RUN, DISK, PEEK, FILES, FILE = "run", "disk", "peek", "files", "file"  # topics
AT_WORK = "at work"  # and one that only a host in a run serves: whether that run gets further
COPIED = f"{FOLDER}/*", "state/*/*/store"
_PIECE_BYTES = 8 << 20


class Holdings:
    def __init__(self, folder: Path, disk: SqliteDisk | None = None) -> None:
        """A host that is in the run gives its ``disk``."""
        self._folder, self._spool, self._disk = folder, FolderSpool(folder / SPOOL), disk
        self.flaw: OSError | None = None  # of its database, of which other hosts have copies
        if disk is None and (folder / REGISTERS).is_file():
            try:
                self._disk = SqliteDisk(folder / REGISTERS, read_only=True)
            except OSError as error:
                self.flaw = error

    @property
    def disk(self) -> str:
        """The id of the one with its votes; empty if that cannot be read."""
        return self._disk.id if self._disk else ""

    def close(self) -> None:
        if self._disk is not None:
            self._disk.close()

    def is_in_use(self) -> bool:
        return self._disk is not None and folders.is_running(self._folder)

    def has_voted(self) -> bool:
        """For a run's first entry."""
        if self._disk is None:
            return False
        return asyncio.run(self._register("", Name(LEDGER, 0))).value is not None

    async def peek(self, run: str, name: Name) -> Held | None:
        """``run`` is the author of entry 0. It may be empty for that entry itself."""
        register = await self._register(run, name)
        return held(name, register, None if register.chosen else await self._spool.get(name))

    async def _register(self, run: str, name: Name) -> Register:
        with suppress(OSError):
            if self._disk is not None:
                return await self._disk.update(run_of(name, run), name, lambda same: same)
        return Register()

    def handlers(self) -> dict[str, Handler]:
        async def tell_run(_: bytes) -> bytes:
            return (await asyncio.to_thread(parts.run_in, self._folder)).encode()

        async def tell_disk(_: bytes) -> bytes:
            return self.disk.encode()

        async def peek(body: bytes) -> bytes:
            return msgpack.encode(await self.peek(*msgpack.decode(body, type=tuple[str, Name])))

        async def read(body: bytes) -> bytes:
            name, offset = msgpack.decode(body, type=tuple[str, int])
            return await asyncio.to_thread(self._read, name, offset)

        return {RUN: tell_run, DISK: tell_disk, PEEK: peek, FILES: self._list, FILE: read}

    async def _list(self, _: bytes) -> bytes:
        return msgpack.encode(await asyncio.to_thread(self._files))

    def _files(self) -> list[str]:
        """A part without a ledger can only be copied."""
        if read_ledger(self._folder).entries:
            return []
        found = (path for pattern in COPIED for path in self._folder.glob(pattern))
        return [str(path.relative_to(self._folder)) for path in found if path.is_file()]

    def _read(self, name: str, offset: int) -> bytes:
        if not names.matches(name, (FOLDER, "state")):
            raise PermissionError("that is no file of a part")
        with (self._folder / name).open("rb") as file:
            return os.pread(file.fileno(), _PIECE_BYTES, offset)
