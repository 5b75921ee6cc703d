"""What the operator orders during a live run, and the file in which a host keeps the events.

Each line of that file is the CRC-32 and the MessagePack of a run's name and a ``Copy``, in hex.
It starts with its newline, so a torn line spoils no other. Lines are only ever appended.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Literal
from zlib import crc32

from msgspec import Struct, msgpack

from gridsieve.records.raw import FOLDER
from gridsieve.scenario.model import Event
from gridsieve.system import folders

FILE_NAME = "injected.hex"
_CHECKSUM_BYTES = 4

End = Literal["finished", "interrupted", "asked"]


class Stop(Struct, frozen=True, order=True):
    round: int  # the first that is not to be run
    end: End
    failure: str = ""
    failed_round: int = 0  # the first that the failure may have affected
    host: int = -1  # on which it was given
    confirmed: int = 0  # the first round that the cell of that host is not to run, as it answered


class EventId(Struct, frozen=True, order=True, array_like=True):
    counter: int  # one more than that of any event which its origin knew
    host: int  # its origin
    incarnation: int

    def __str__(self) -> str:
        return f"{self.host}-{self.incarnation}-{self.counter}"


class Injected(Struct, frozen=True):
    """An event that was added during the run."""

    id: EventId
    event: Event

    @property
    def rank(self) -> int:
        """Sorts events alike on every host, after the file's own and after all that came before."""
        id = self.id
        return (((self.event.at + 1) << 32 | id.counter) << 16 | id.host) << 32 | id.incarnation


class EventName(Struct, frozen=True, array_like=True):
    """Tells which of a scenario's events is meant, whatever else is injected.

    A hijack that goes on for some of its nodes keeps its source, and has a new ``at``.
    """

    source: int | EventId  # its index in the file, or its identity
    at: int


class Numbered(Struct, frozen=True, array_like=True):
    """What one start of a host calls an event, in its notes and observations."""

    number: int
    name: EventName


class Copy(Struct, frozen=True, array_like=True):
    injected: Injected
    disks: frozenset[int] = frozenset()  # the hosts that are known to have synced it
    withdrawn: bool = False  # the run's only host had it too late, and never obeyed it


def append(folder: Path, run: str, copies: Iterable[Copy], *, sync: bool = True) -> None:
    path = folder / FOLDER / FILE_NAME
    folders.make(path.parent, sync=sync)
    is_new = not path.exists()
    with folders.naming(path), path.open("a", encoding="ascii") as file:
        for body in (msgpack.encode((run, copy)) for copy in copies):
            file.write("\n" + (crc32(body).to_bytes(_CHECKSUM_BYTES) + body).hex())
        file.flush()
        if sync:
            os.fdatasync(file.fileno())
    if sync and is_new:
        folders.sync_path(path.parent)


def read(folder: Path, run: str) -> Iterator[Copy]:
    """The intact lines of this run, but for the events that were withdrawn."""
    copies = list(_lines(folder, run))
    withdrawn = {copy.injected.id for copy in copies if copy.withdrawn}
    return (copy for copy in copies if copy.injected.id not in withdrawn)


def _lines(folder: Path, run: str) -> Iterator[Copy]:
    path = folder / FOLDER / FILE_NAME
    for line in path.read_bytes().split() if path.is_file() else []:
        with suppress(ValueError):
            data = bytes.fromhex(line.decode())
            checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
            if int.from_bytes(checksum) == crc32(body):
                of_run, copy = msgpack.decode(body, type=tuple[str, Copy])
                if of_run == run:
                    yield copy
