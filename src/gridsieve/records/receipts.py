"""A writer's confirmed segments in a folder's log files.

A receipt with the rest of a segment follows its frames. So the judge and ``gather`` read only what
counts, and a long run needs few files.
"""

from bisect import bisect_right
from collections.abc import Iterator
from functools import lru_cache
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gridsieve.ledger.entries import Segment, Tombstone, encode
from gridsieve.ledger.store import Name
from gridsieve.records import log
from gridsieve.records.payload import Payload
from gridsieve.system import folders

_RECENT = 256  # segments that are found without a search of their file


class _Receipt(Struct, array_like=True):
    frames: int
    rest: Segment | Tombstone


class Filed(NamedTuple):
    frames: list[log.LogEntry]
    receipt: log.LogEntry

    def rest(self) -> Segment | Tombstone:
        return msgpack.decode(self.receipt.packed_outline(), type=_Receipt).rest

    def content(self) -> Segment | Tombstone:
        if isinstance(rest := self.rest(), Tombstone):
            return rest
        frames, outcomes = (
            [one.frame() for one in self.frames],
            Payload.decode(rest.payload).outcomes,
        )
        return replace(rest, payload=Payload(frames, outcomes).encode())


class WritersLog:
    """A search counts on the numbers' order, which only segments that were fetched can lack."""

    def __init__(self, folder: Path, writer: str, *, sync: bool) -> None:
        self._folder, self._series, self._sync = folder, int(writer, 16), sync
        self._file: log.Log | None = None
        self._length: int | None = None
        self._recent: dict[int, Filed] = {}
        self._firsts: dict[Path, int] = {}  # each file's first receipt

    def append(self, number: int, content: Segment | Tombstone) -> None:
        frames = []
        if isinstance(content, Segment):
            payload = Payload.decode(content.payload)
            frames = payload.frames
            content = replace(content, payload=Payload(outcomes=payload.outcomes).encode())
        self._file = self._file or log.Log(self._folder, self._series, sync=self._sync)
        receipt = log.receipt(number, msgpack.encode(_Receipt(len(frames), content)))
        *entries, last = self._file.append(*frames, receipt)
        self._recent[number], self._length = Filed(entries, last), number + 1
        self._recent.pop(number - _RECENT, None)

    def length(self) -> int:
        if self._length is None:
            self._length = 0
            if last := self.last():
                folders.sync_path(last[1].receipt.path)  # its writer may have died before that
                self._length = last[0] + 1
        return self._length

    def last(self) -> tuple[int, Filed] | None:
        files = self._files()
        return max(_search(files[-1][1]).items(), key=itemgetter(0)) if files else None

    def find(self, number: int) -> Filed | None:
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


def ends(folder: Path) -> dict[str, tuple[int, Filed]]:
    """Each writer's last segment here. Series 0 has frames that were gathered from any."""
    series = {path.name.partition("-")[0] for path in log.files(folder)}
    writers = (f"{int(one):016x}" for one in sorted(series) if one.isdecimal() and int(one))
    found = {id: WritersLog(folder, id, sync=False).last() for id in writers}
    return {id: end for id, end in found.items() if end}


def numbers(folder: Path, writer: str) -> set[int]:
    return {number for path in log.files(folder, int(writer, 16)) for number, _ in _filed(path)}


def closed_files(folder: Path) -> list[tuple[Path, int]]:
    return [(path, path.stat().st_size) for path in log.files(folder) if log.is_closed(path)]


def thinned(path: Path, newest: Name) -> list[tuple[Name, bytes]]:
    writer, found = f"{int(path.name.partition('-')[0]):016x}", []
    for number, filed in _filed(path):
        if any(log.thinned(one.frame()) for one in filed.frames):
            content = replace(filed.content(), shrunk_after=newest)
            found.append((name := Name(writer, number), encode(name, content)))
    return found


def _search(path: Path) -> dict[int, Filed]:
    status = path.stat()
    return _searched(path, (status.st_ino, status.st_size))


@lru_cache(maxsize=4)
def _searched(path: Path, version: object) -> dict[int, Filed]:
    return dict(_filed(path))


def _filed(path: Path) -> Iterator[tuple[int, Filed]]:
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
            yield entry.head.key.number, Filed(frames, entry)
        frames = []
