"""Live logs go to memory that outlasts their writer, and the launcher takes them from there.

A process that writes to a file, mapped or not, waits whenever the file system commits its
journal, and on a slow disk that is many rounds. So a member only ever touches its own areas of
one sparse, nameless file. Pages are freed once they are taken. If the launcher falls behind, the
spool grows: no round waits and no record is dropped.

An area starts with a page that says which of the bytes after it are complete.
"""

import ctypes
import mmap
import os
from dataclasses import dataclass
from struct import Struct
from typing import Any, Final, NamedTuple, final

from mypy_extensions import i64

from gridsieve.runfolder.logs import ROW_SIZE, Notes, RoundLog, plant_row
from gridsieve.runfolder.segment import PLANT, Rows

_PAGE: Final = mmap.ALLOCATIONGRANULARITY
_SPAN: Final = Struct("=qq")  # the first byte ever written, and the end of what is complete
_NOTES_A_ROUND: Final = 1 << 13  # bytes of address space, not of memory
_SPARE_NOTES: Final = 1 << 20
_CLOSE_ON_EXEC: Final = 1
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
class _Source:
    area: Area
    island: int
    node: int
    row_bytes: int  # 0 for notes
    taken: int = 0
    freed: int = 0


class Spool:
    """The launcher's side. Add every log, and hand ``descriptor`` and the areas to the members."""

    def __init__(self, rounds: int) -> None:
        self.descriptor = memory_file("gridsieve-spool")
        self._rounds = rounds
        self._size = 0
        self._sources: list[_Source] = []

    def add_node(self, island: int, index: int) -> list[Area]:
        return [
            self._add(island, index, ROW_SIZE, self._rounds * ROW_SIZE),
            self._add(island, index, 0, _SPARE_NOTES + self._rounds * _NOTES_A_ROUND),
        ]

    def add_plant(self, island: int, row_bytes: int) -> Area:
        return self._add(island, PLANT, row_bytes, self._rounds * row_bytes)

    def take(self) -> tuple[list[Rows], list[tuple[int, bytes]]]:
        """The new rows and notes, for a segment. One thread at a time.

        A controller's rows are read before its notes, so no row comes without its round's notes.
        """
        rows: list[Rows] = []
        notes: list[tuple[int, bytes]] = []
        for source in self._sources:
            first, end = self._span(source.area)
            if end <= source.taken:
                continue
            start, size = max(first, source.taken), source.row_bytes
            data = self._take(source, start, end)
            if size:
                blank = (len(data) - len(data.lstrip(b"\0"))) // size * size
                rows.append(Rows(source.island, source.node, (start + blank) // size, data[blank:]))
            else:
                notes.append((source.island, data))
        return rows, notes

    def close(self) -> None:
        os.close(self.descriptor)

    def _add(self, island: int, node: int, row_bytes: int, size: int) -> Area:
        area = Area(self._size, size + -size % _PAGE)
        self._size += _PAGE + area.size
        os.ftruncate(self.descriptor, self._size)
        self._sources.append(_Source(area, island, node, row_bytes))
        return area

    def _span(self, area: Area) -> tuple[int, ...]:
        """Read until two readings agree, since the writer may be changing it."""
        last = b""
        while (span := os.pread(self.descriptor, _SPAN.size, area.offset)) != last:
            last = span
        return _SPAN.unpack(span)

    def _take(self, source: _Source, start: int, end: int) -> bytes:
        base = source.area.offset + _PAGE
        data = os.pread(self.descriptor, end - start, base + start)
        source.taken = end
        spent = end - end % _PAGE - source.freed
        if spent >= _FREE_AFTER:
            with mmap.mmap(self.descriptor, spent, offset=base + source.freed) as pages:
                pages.madvise(mmap.MADV_REMOVE)
            source.freed += spent
        return data


def memory_file(name: str) -> int:
    """The descriptor of a nameless file. Python built for an old C library lacks this call."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _CLOSE_ON_EXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), name)
    return descriptor
