"""A controller's disk, and the five states in which a crash can leave it.

Beside the store, a drive keeps two things that only the simulator knows: the number of the last
write that was synced, and a copy of the store after its first commit. They let the launcher turn
a SIGKILL, which loses nothing, into a power loss or a restore from an old backup.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import final

from gridsieve.records import store
from gridsieve.records.files import File, MemoryFile, RealFile
from gridsieve.records.tape import Found

Call = tuple[str, int, int, bytes | None]  # as a ``DiskThread`` takes it


@final
class Outlet:
    """The way to one of a drive's files, once that has been read."""

    def __init__(self, file: File) -> None:
        self.file = file
        self.copy: MemoryFile | None = None  # which gets each write too
        self._calls: list[Call] | None = None
        self.path = ""
        self._descriptor = -1

    def defer(self, calls: list[Call]) -> None:
        if isinstance(self.file, RealFile):
            self._calls, self.path = calls, str(self.file.path)

    def write(self, offset: int, data: bytes) -> None:
        if self._calls is None:
            self.file.write(offset, data)
        else:
            self._calls.append((self.path, self._fileno(), offset, data))
        if self.copy is not None:
            self.copy.write(offset, data)

    def sync(self) -> None:
        if self._calls is None:
            self.file.sync()
        else:
            self._calls.append((self.path, self._fileno(), 0, None))

    def anchor(self) -> None:
        """Like opening the file, this is left to a commit only if a real disk refused it before."""
        self.file.anchor()

    def _fileno(self) -> int:
        if self._descriptor < 0 and isinstance(self.file, RealFile):
            self._descriptor = self.file.fileno()
        return self._descriptor


class Drive:
    def __init__(self, file: File, synced: File, early: File, label: int = 0) -> None:
        self.file = file
        self._label = label
        self._store, self._synced, self._early = Outlet(file), Outlet(synced), Outlet(early)

    @classmethod
    def simulated(cls) -> "Drive":
        return cls(MemoryFile(), MemoryFile(), MemoryFile())

    @classmethod
    def real(cls, out: Path, node: str, stem: Path, run: str) -> "Drive":
        """The store in ``out/state/NODE``, with the simulator's own files named after ``stem``."""
        file, synced, early = paths_of(out, node, stem)
        label = store.label(run, node)
        return cls(RealFile(file, out), RealFile(synced, stem), RealFile(early, stem), label)

    def look(self) -> Found:
        """At its last write. An error of the disk is left for ``mount`` to meet."""
        with suppress(OSError):
            slots = self.file.read()[: store.SLOTS * store.PAGE]
            opened, (round, sequence) = store.Store(MemoryFile(slots)), store.last_write(slots)
            synced = self._synced_sequence() >= sequence
            return Found(round, store.count(sequence), synced, opened.found.setpoint, opened.memory)
        return Found()

    def mount(self) -> store.Store:
        """Open the store for a controller that is starting."""
        opened = store.Store(self.file, self._label)
        opened.sink = self._store
        has_early = bool(store.trim(self._early.file.read()))
        self._store.copy = None if has_early else MemoryFile(store.trim(self.file.read()))
        with suppress(OSError):  # as in the store itself, a full disk must not prevent a start
            self._mark(opened)
            if not has_early:  # a file's first page costs as much as several rounds
                self._early.write(0, bytes(store.PAGE))
        return opened

    def defer(self, calls: list[Call]) -> None:
        """From now on, only list there the writes and syncs that would wait for a real disk."""
        for outlet in (self._store, self._synced, self._early):
            outlet.defer(calls)

    def pages_in(self, calls: list[Call]) -> dict[int, bytes]:
        """What those deferred calls write to the store: by page, without the zeros at its end."""
        return {
            offset // store.PAGE: data.rstrip(b"\0")
            for path, _, offset, data in calls
            if data is not None and path == self._store.path
        }

    def sync(self, opened: store.Store) -> None:
        """Sync the store, and remember that it was synced."""
        opened.sync()
        self._mark(opened)
        if self._store.copy is not None:
            image = self._store.copy.read()
            self._early.write(0, image + bytes(-len(image) % store.PAGE))
            self._store.copy = None

    def crash(self, disk: str, seed: int) -> None:
        """Leave the store as a ``crash`` event's ``disk`` says. Its controller must be dead."""
        if disk != "keep":
            self.file.replace(self._left(self.file.read(), disk, seed))

    def crash_at_once(
        self, disks: list[tuple[str, int]], draft: Path, note: Callable[[], object]
    ) -> None:
        """Each ``crash`` of a real drive in one rename, just after ``note``.

        The next crash may kill the caller at any moment. It leaves both done, neither, or a draft
        for ``finish_crash``.
        """
        lossy = [(disk, seed) for disk, seed in disks if disk != "keep"]
        image = before = self.file.read() if lossy else b""
        for disk, seed in lossy:
            image = self._left(image, disk, seed)
        if image == before or not isinstance(self.file, RealFile):
            note()
            return
        drafted = RealFile(draft, draft)
        drafted.replace(image)
        drafted.close()
        source, target = os.fspath(draft), os.fspath(self.file.path)
        note()
        os.replace(source, target)

    def finish_crash(self, draft: Path, was_noted: bool) -> None:
        if was_noted and isinstance(self.file, RealFile):
            draft.replace(self.file.path)
        else:
            draft.unlink()

    def _left(self, image: bytes, disk: str, seed: int) -> bytes:
        if disk == "unsynced":
            return _drop_after(image, self._synced_sequence())
        if disk == "old":
            return store.trim(self._early.file.read())
        return _damage(image, Random(seed)) if disk == "damaged" else b""

    def close(self) -> None:
        for outlet in (self._store, self._synced, self._early):
            outlet.file.close()

    def _synced_sequence(self) -> int:
        return int.from_bytes(self._synced.file.read(), "little")

    def _mark(self, opened: store.Store) -> None:
        self._synced.write(0, opened.sequence.to_bytes(8, "little"))


def paths_of(out: Path, node: str, stem: Path) -> tuple[Path, Path, Path]:
    """Of a real drive: the store, the number of its last synced write, and its early copy."""
    file = out / "state" / node / store.FILE_NAME
    return file, stem.with_suffix(".synced"), stem.with_suffix(".early")


def _drop_after(image: bytes, sequence: int) -> bytes:
    kept = MemoryFile(image)
    for record in store.records(image):
        if record.sequence > sequence:
            kept.write(record.page * store.PAGE, bytes(store.PAGE))
    return kept.read()


def _damage(image: bytes, random: Random) -> bytes:
    """Flip bits in at least one record and in about half of the rest, then cut the file short.

    Most of a store is blank, so the flips aim at records. The cut falls anywhere in the file.
    """
    data = bytearray(image)
    records = list(store.records(image))
    random.shuffle(records)
    for record in records[:1] + [other for other in records[1:] if random.random() < 0.5]:
        offset = record.page * store.PAGE + random.randrange(len(record.encode()))
        data[offset] ^= random.randrange(1, 256)
    return bytes(data[: random.randrange(len(data))]) if data else b""
