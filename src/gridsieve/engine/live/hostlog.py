"""The segments that a host holds: its own, and its copies of other hosts'.

A thread appends and syncs them. Until then they are served from memory, so a slow or failed disk
holds up neither the backup nor anybody who follows the run.
"""

import errno
from array import array
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from threading import Thread

from gridsieve.errors import InputError
from gridsieve.records import log
from gridsieve.records.segment import AFTER_THE_END, SegmentKey
from gridsieve.system import folders
from gridsieve.system.watched import Watched

BATCH_BYTES = 1 << 20  # sending or taking one needs several copies, and malloc keeps that room


class _Index:
    """Where each segment lies. It lasts as long as the run, so it holds numbers and no objects."""

    def __init__(self) -> None:
        self.damaged: set[SegmentKey] = set()  # each keeps its row, for a sound copy
        self._paths: list[Path] = []
        self._rows = array("q")  # by arrival: host, incarnation, number, file, offset and size
        # By host and incarnation, and then by number: where its row begins, or -1.
        self._places: dict[tuple[int, int], array[int]] = defaultdict(lambda: array("i"))

    def __len__(self) -> int:
        return len(self._rows) // 6

    def __contains__(self, key: SegmentKey) -> bool:
        return self._place(key) >= 0 and key not in self.damaged

    def add(self, key: SegmentKey) -> None:
        if key in self.damaged:
            return self.damaged.remove(key)
        places = self._places[key.host, key.incarnation]
        places.extend([-1] * (key.number + 1 - len(places)))
        places[key.number] = len(self._rows)
        self._rows.extend([key.host, key.incarnation, key.number, 0, 0, 0])

    def locate(self, entry: log.LogEntry) -> None:
        if self._paths[-1:] != [entry.path]:
            self._paths.append(entry.path)
        at, file = self._place(entry.head.key), len(self._paths) - 1
        self._rows[at + 3 : at + 6] = array("q", [file, entry.offset, entry.size])

    def location(self, key: SegmentKey) -> tuple[Path, int, int]:
        at = self._place(key)
        file, offset, size = self._rows[at + 3 : at + 6]
        return self._paths[file], offset, size

    def keys(self, start: int, stop: int) -> list[SegmentKey]:
        rows = self._rows[6 * start : 6 * stop]
        return list(map(SegmentKey, rows[::6], rows[1::6], rows[2::6]))

    def after(self, key: SegmentKey) -> list[SegmentKey]:
        return [
            SegmentKey(host, incarnation, number)
            for (host, incarnation), places in sorted(self._places.items())
            if host == key.host and incarnation >= key.incarnation
            for number in range((key.number + 1) * (incarnation == key.incarnation), len(places))
            if places[number] >= 0
        ]

    def starts(self, host: int) -> list[int]:
        return [first for at, first in self._places if at == host and first < AFTER_THE_END]

    def _place(self, key: SegmentKey) -> int:
        places = self._places.get((key.host, key.incarnation), ())
        return places[key.number] if 0 <= key.number < len(places) else -1


class HostLog:
    """Safe for any thread. ``changed`` is notified of each new segment, sync and failure."""

    def __init__(self, folder: Path, host: int) -> None:
        self.changed = Watched()
        self.error: OSError | None = None  # after which nothing more is written
        self._folder = folder
        self._host = host
        self._index = _Index()
        self._unsynced: dict[SegmentKey, bytes] = {}
        self._run: bytes | None = None
        for entry in (entry for path in log.files(folder) for entry in log.entries(path)):
            if not self._is_of_this_run(entry.head):
                raise InputError(f"{entry.path}: this is a log of another run than those beside it")
            if entry.head.key not in self._index:
                self._index.add(entry.head.key)
                self._index.locate(entry)
        self._closed = False
        self._thread = Thread(target=self._write, name="log", daemon=True)
        self._thread.start()

    def __contains__(self, key: SegmentKey) -> bool:
        with self.changed:
            return key in self._index

    @property
    def count(self) -> int:
        with self.changed:
            return len(self._index)

    @property
    def keys(self) -> list[SegmentKey]:
        return self.since(0)

    def since(self, count: int, most: int = 1 << 40) -> list[SegmentKey]:
        """All but the first so many, in the order of their arrival."""
        with self.changed:
            return self._index.keys(count, count + most)

    def after(self, key: SegmentKey) -> list[SegmentKey]:
        """The later ones of the same host, in order."""
        with self.changed:
            return self._index.after(key)

    def of_host(self, host: int) -> list[SegmentKey]:
        return self.after(SegmentKey(host, -1, 0))

    def latest_start(self, host: int) -> int:
        with self.changed:
            return max(self._index.starts(host), default=0)

    def add(self, frames: list[bytes]) -> list[SegmentKey]:
        """Raises ``ValueError`` for a frame that is damaged or from another run."""
        heads = list(map(log.head, frames))
        with self.changed:
            for head, frame in zip(heads, frames, strict=True):
                if not self._is_of_this_run(head):
                    raise ValueError("a segment is from another run")
                if head.key not in self:
                    self._unsynced[head.key] = frame
                    self._index.add(head.key)
            self.changed.notify_all()
        return [head.key for head in heads]

    def sync(self, keys: list[SegmentKey] | None = None) -> None:
        """Wait until these, or all so far, would survive a power loss. Raises the disk's error."""
        with self.changed:
            wanted = list(self._unsynced) if keys is None else keys
            self.changed.wait_for(lambda: self.error or not self._unsynced.keys() & wanted)
            if self.error is not None:
                raise self.error

    def is_synced(self, keys: list[SegmentKey]) -> bool:
        """``sync`` without the wait."""
        with self.changed:
            self.sync([])
            return self._unsynced.keys().isdisjoint(keys)

    def frames(self, keys: Iterable[SegmentKey]) -> list[bytes]:
        """Of the first so many of these as make a batch, if they are here and intact."""
        frames: list[bytes] = []
        size = 0
        for key in keys:
            if frame := self._frame(key):
                frames.append(frame)
                size += len(frame)
            if size > BATCH_BYTES:
                break
        return frames

    def forget_damaged(self) -> None:
        """Read every segment back. One that has gone bad then counts as not being here."""
        for key in self.keys:
            frame = None
            with suppress(OSError):
                frame = self._frame(key)
            if frame is None:
                with self.changed:
                    self._index.damaged.add(key)

    def close(self) -> None:
        with self.changed:
            self._closed = True
            self.changed.notify_all()
        self._thread.join()

    def _is_of_this_run(self, head: log.Head) -> bool:
        self._run = self._run or head.run
        return head.run == self._run

    def _frame(self, key: SegmentKey, *, moved: bool = False) -> bytes | None:
        """Never a damaged one: whoever got that would refuse its whole batch, again and again."""
        with self.changed:
            if key in self._unsynced or key not in self._index:
                return self._unsynced.get(key)
            path, offset, size = self._index.location(key)
        with folders.naming(path), path.open("rb") as file:
            file.seek(offset)
            frame = file.read(size)
        with suppress(ValueError):
            if log.head(frame).key == key:
                return frame
        if moved:
            return None
        for entry in log.entries(path):  # thinning may have rewritten the file
            with self.changed:
                if entry.head.key in self._index:
                    self._index.locate(entry)
        return self._frame(key, moved=True)

    def _write(self) -> None:
        file: log.Log | None = None
        try:
            while True:
                with self.changed:
                    self.changed.wait_for(lambda: self._unsynced or self._closed)
                    batch = dict(self._unsynced)
                if not batch:
                    return
                file = file or log.Log(self._folder, self._host, next(iter(batch)).incarnation)
                entries = file.append(*batch.values())
                with self.changed:
                    for entry in entries:
                        self._index.locate(entry)
                        del self._unsynced[entry.head.key]
                    self.changed.notify_all()
        except Exception as error:  # whatever it is, nobody may go on waiting for a sync
            with self.changed:
                self.error = (
                    error if isinstance(error, OSError) else OSError(errno.EIO, repr(error))
                )
                self.changed.notify_all()
