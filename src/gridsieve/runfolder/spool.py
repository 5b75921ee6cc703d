"""Live logs go to memory that outlasts their writer, and the launcher copies them to disk.

A process that writes to a file, mapped or not, waits whenever the file system commits its
journal, and on a slow disk that is many rounds. So a member only ever touches its own areas of
one sparse, nameless file. Pages are freed once they are on disk. If the disk falls behind, the
spool grows: no round waits and no record is dropped.

An area starts with a page that says which of the bytes after it are complete.
"""

import mmap
import os
from dataclasses import dataclass
from pathlib import Path
from struct import Struct
from typing import Any, Final, NamedTuple, final

from mypy_extensions import i64

from gridsieve.runfolder.logs import ROW_SIZE, Notes, RoundLog, plant_row, plant_size

_PAGE: Final = mmap.ALLOCATIONGRANULARITY
_SPAN: Final = Struct("=qq")  # the first byte ever written, and the end of what is complete
_NOTES_A_ROUND: Final = 1 << 13  # bytes of address space, not of memory
_PIECE: Final = 1 << 20
_FREE_AFTER: Final = 1 << 15  # freeing pages interrupts the core of the process that maps them


class Area(NamedTuple):
    offset: int
    size: int


@final
class _Sheet:
    """The writer's side of an area. It takes over from an earlier life."""

    def __init__(self, descriptor: int, area: Area) -> None:
        self.data: Any = mmap.mmap(descriptor, area.size, offset=area.offset + _PAGE)
        self._span: Any = memoryview(mmap.mmap(descriptor, _PAGE, offset=area.offset)).cast("q")
        self._end: i64 = self._span[1]
        self.data.read(1)  # a fleet's first rounds are its busiest, so fault the first page in now

    def write(self, start: i64, data: bytes) -> None:
        end = start + len(data)
        self.data[start:end] = data
        if self._end == 0:
            self._span[0] = start
        self._span[1] = self._end = end

    def append(self, data: bytes) -> None:
        self.write(self._end, data)


@final
class _SpooledRoundLog(RoundLog):
    def __init__(self, sheet: _Sheet) -> None:
        super().__init__(0)
        self._sheet = sheet
        self._end = len(sheet.data) // ROW_SIZE

    def _put(self, offset: i64, row: bytes) -> None:
        self._sheet.write(offset, row)


def node_logs(descriptor: int, areas: list[Area]) -> tuple[RoundLog, Notes]:
    """A controller's logs. They need no closing, and the descriptor may be closed."""
    rounds, notes = areas
    return _SpooledRoundLog(_Sheet(descriptor, rounds)), Notes(_Sheet(descriptor, notes).append)


@final
class PlantLog:
    def __init__(self, descriptor: int, area: Area) -> None:
        self._sheet = _Sheet(descriptor, area)

    def write(self, round: int, plant: Any) -> None:
        row = plant_row(round, plant)
        self._sheet.write(round * len(row), row)


@dataclass
class _Copy:
    area: Area
    path: Path
    flags: int
    done: int = 0
    freed: int = 0


class Spool:
    """The launcher's side. Add every log, and hand ``descriptor`` and the areas to the members."""

    def __init__(self, rounds: int) -> None:
        self.descriptor = os.memfd_create("gridsieve-spool")
        self._rounds = rounds
        self._size = 0
        self._copies: list[_Copy] = []

    def add_node(self, folder: Path, index: int) -> list[Area]:
        return [
            self._add(folder / f"{index}.rounds", self._rounds * ROW_SIZE, 0),
            self._add(
                folder / f"{index}.notes", _PIECE + self._rounds * _NOTES_A_ROUND, os.O_APPEND
            ),
        ]

    def add_plant(self, folder: Path, controllers: int) -> Area:
        return self._add(folder / "plant", self._rounds * plant_size(controllers), 0)

    def flush(self) -> None:
        """Copy to disk all that was complete when the call began. One thread at a time."""
        for copy in self._copies:
            first, end = self._span(copy.area)
            if end > copy.done:
                self._copy(copy, max(first, copy.done), end)

    def close(self) -> None:
        os.close(self.descriptor)

    def _add(self, path: Path, size: int, flags: int) -> Area:
        area = Area(self._size, size + -size % _PAGE)
        self._size += _PAGE + area.size
        os.ftruncate(self.descriptor, self._size)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        self._copies.append(_Copy(area, path, os.O_WRONLY | flags))
        return area

    def _span(self, area: Area) -> tuple[int, ...]:
        """Read until two readings agree, since the writer may be changing it."""
        last = b""
        while (span := os.pread(self.descriptor, _SPAN.size, area.offset)) != last:
            last = span
        return _SPAN.unpack(span)

    def _copy(self, copy: _Copy, start: int, end: int) -> None:
        base = copy.area.offset + _PAGE
        file = os.open(copy.path, copy.flags)
        try:
            while start < end:
                data = os.pread(self.descriptor, min(_PIECE, end - start), base + start)
                start += os.pwrite(file, data, start)  # with O_APPEND, the offset is ignored
                copy.done = start
        finally:
            os.close(file)
        spent = end - end % _PAGE - copy.freed
        if spent >= _FREE_AFTER:
            with mmap.mmap(self.descriptor, spent, offset=base + copy.freed) as pages:
                pages.madvise(mmap.MADV_REMOVE)
            copy.freed += spent
