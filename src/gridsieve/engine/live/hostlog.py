"""The segments that a host holds: its own, and its copies of other hosts'.

A thread appends and syncs them. Until then they are served from memory, so a slow or failed disk
holds up neither the backup nor anybody who follows the run.
"""

from collections.abc import Iterable
from pathlib import Path
from threading import Condition, Thread

from gridsieve.runfolder import log
from gridsieve.runfolder.segment import SegmentKey

BATCH_BYTES = 4 << 20


class HostLog:
    """Safe for any thread. ``changed`` is notified of each new segment, sync and failure."""

    def __init__(self, folder: Path, host: int) -> None:
        self.changed = Condition()
        self.error: OSError | None = None  # after which nothing more is written
        self._folder = folder
        self._host = host
        self._synced = log.index([folder])
        self._unsynced: dict[SegmentKey, bytes] = {}
        self.keys = sorted(self._synced)  # only ever appended to
        self.run = next((entry.head.run for entry in self._synced.values()), None)
        self._closed = False
        self._thread = Thread(target=self._write, name="log", daemon=True)
        self._thread.start()

    def __contains__(self, key: SegmentKey) -> bool:
        with self.changed:
            return key in self._synced or key in self._unsynced

    def add(self, frames: list[bytes]) -> list[SegmentKey]:
        """Raises ``ValueError`` for a frame that is damaged or from another run."""
        heads = list(map(log.head, frames))
        with self.changed:
            for head, frame in zip(heads, frames, strict=True):
                self.run = self.run or head.run
                if head.run != self.run:
                    raise ValueError("a segment is from another run")
                if head.key not in self:
                    self._unsynced[head.key] = frame
                    self.keys.append(head.key)
            self.changed.notify_all()
        return [head.key for head in heads]

    def sync(self, keys: list[SegmentKey] | None = None) -> None:
        """Wait until these, or all so far, would survive a power loss. Raises the disk's error."""
        with self.changed:
            wanted = list(self._unsynced) if keys is None else keys
            self.changed.wait_for(lambda: self.error or not self._unsynced.keys() & wanted)
            if self.error is not None:
                raise self.error

    def of_host(self, host: int) -> list[SegmentKey]:
        return sorted(key for key in self.keys if key.host == host)

    def frames(self, keys: Iterable[SegmentKey]) -> list[bytes]:
        """Of the first so many of these as make a batch, if they are here."""
        frames: list[bytes] = []
        size = 0
        for key in keys:
            with self.changed:
                frame, entry = self._unsynced.get(key), self._synced.get(key)
            if frame := frame or (entry and entry.frame()):
                frames.append(frame)
                size += len(frame)
            if size > BATCH_BYTES:
                break
        return frames

    def close(self) -> None:
        with self.changed:
            self._closed = True
            self.changed.notify_all()
        self._thread.join()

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
                        self._synced[entry.head.key] = entry
                        del self._unsynced[entry.head.key]
                    self.changed.notify_all()
        except OSError as error:
            with self.changed:
                self.error = error
                self.changed.notify_all()
