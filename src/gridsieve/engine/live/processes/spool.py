"""Records go to memory that outlasts their writer, and the launcher takes them from there.

A process that writes to a file, mapped or not, waits whenever the file system commits its
journal, and on a slow disk that is many rounds. So a worker only ever appends to its own rings in
one sparse, nameless file. If the launcher falls behind, the spool grows, and no round waits.
Those pages are freed once they are taken. A ring that is empty starts over, and needs no new page.

The file starts with a page for each writer. For each of its rings, that has the count of the bytes
that were written, and then of those that were taken.
"""

from __future__ import annotations

import mmap
import os
from typing import Any, Final, NamedTuple, final

import msgspec
from librt.strings import read_f64_le, read_u32_le
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve._native import memory
from gridsieve.errors import SimulatorError
from gridsieve.records import observations
from gridsieve.records.raw import ROW_SIZE, RoundLog, plant_buffers
from gridsieve.records.segment import PLANT, Rows
from gridsieve.system.processes import memory_file

_PAGE: Final = mmap.ALLOCATIONGRANULARITY
_CELLS: Final = _PAGE // 8
RING_BYTES: Final = 1 << 28  # of address space, not of memory: hours of a controller's rows
_PLANT_TAPE_BYTES: Final = RING_BYTES // 32  # it fills more slowly than the ring of its rows
_RECEIPTS_BYTES: Final = RING_BYTES // 2  # likewise
_FREE_BYTES: Final = 1 << 15  # at once, as it interrupts the core of the process that maps them
_KEPT_BYTES: Final = 1 << 16  # a large island's rows in one segment
_LAP: Final = memory.LAP
_append: Final = memory.append
_DECODER: Final[Any] = msgspec.json.Decoder(observations.Observation)


class Area(NamedTuple):
    """Where a ring lies."""

    writer: int
    cell: int
    offset: int
    size: int = RING_BYTES


@final
class Ring:
    """The writer's side of an area. It takes over from an earlier process."""

    def __init__(self, descriptor: int, area: Area) -> None:
        self.data = memoryview(mmap.mmap(descriptor, area.size, offset=area.offset))
        counts = mmap.mmap(descriptor, _PAGE, offset=area.writer * _PAGE)
        self.count = memoryview(counts).cast("q")[area.cell : area.cell + 2]
        bytes(self.data[:1])  # its first use comes in a start or a storm: take the page fault now

    def append(self, data: bytes) -> None:
        _append(self.data, self.count, data)


@final
class SpooledRoundLog(RoundLog):
    def __init__(self, ring: Ring) -> None:
        super().__init__(0)
        self._ring, self._count = ring.data, ring.count

    def _seek(self, round: i64) -> None:
        """Each row follows the last."""


@final
class PlantLog:
    """Appends what ``raw.plant_row`` gives, without making it."""

    def __init__(self, ring: Ring, plant: object) -> None:
        self._mark = vec[float]([0.0])
        parts: list[Any] = [ring.data, ring.count, self._mark, *plant_buffers(plant)]
        self._arguments: tuple[Any, ...] = tuple([memoryview(part) for part in parts])

    def write(self, round: i64) -> None:
        self._mark[0] = float(round + 1)
        _append(*self._arguments)


@final
class _Source:
    def __init__(self, area: Area, island: int, node: int, row_bytes: int) -> None:
        self.area = area
        self.index = area.writer * _CELLS + area.cell
        self.island = island
        self.node = node
        self.row_bytes: i64 = row_bytes
        self.lap: i64 = 0
        self.taken: i64 = 0  # in this lap
        self.freed: i64 = 0


@final
class Spool:
    """The launcher's side. Every writer has a ring of observations, and others can be added."""

    def __init__(self, writers: int) -> None:
        self._size = writers * _PAGE
        self.descriptor = memory_file("gridsieve-spool", self._size)
        self._map = mmap.mmap(self.descriptor, self._size)
        self._counts: Any = memoryview(self._map).cast("q")
        self._cells = [0] * writers
        self._rows: list[_Source] = []
        self._notes: list[_Source] = []
        self._tapes: list[_Source] = []
        self._receipts: list[_Source] = []
        self._observations: list[_Source] = []
        self.observers = [self._add(self._observations, w, 0, 0, 0) for w in range(writers)]

    def add_node(self, writer: int, island: int, place: int) -> list[Area]:
        """For a controller's rows, and for its notes."""
        rows = self._add(self._rows, writer, island, place, ROW_SIZE)
        return [rows, self._add(self._notes, writer, island, place, 0)]

    def add_plant(self, writer: int, island: int, row_bytes: int) -> Area:
        return self._add(self._rows, writer, island, PLANT, row_bytes)

    def add_tape(self, writer: int, island: int, place: int) -> Area:
        room = _PLANT_TAPE_BYTES if place == PLANT else RING_BYTES
        return self._add(self._tapes, writer, island, place, 0, room)

    def add_receipts(self, writer: int) -> Area:
        return self._add(self._receipts, writer, 0, 0, 0, _RECEIPTS_BYTES)

    def take_receipts(self) -> list[tuple[int, bytes]]:
        """By writer."""
        return [(source.area.writer, data) for source, data in self._take(self._receipts)]

    def take_rows(self) -> list[Rows]:
        """Take the notes after these, so that no row comes without its round's notes."""
        return [rows for source, data in self._take(self._rows) for rows in _runs(source, data)]

    def take_notes(self) -> list[tuple[int, bytes]]:
        return [(source.island, data) for source, data in self._take(self._notes)]

    def take_tapes(self) -> list[tuple[int, int, bytes]]:
        """Take these after the rows and the notes, so that they have all that those rest on."""
        return [(source.island, source.node, data) for source, data in self._take(self._tapes)]

    def take_observations(self) -> list[observations.Observation]:
        lines = b"".join([data for _, data in self._take(self._observations)])
        seen: list[observations.Observation] = _DECODER.decode_lines(lines)
        return seen

    def close(self) -> None:
        self._counts.release()
        self._map.close()
        os.close(self.descriptor)

    def _add(
        self,
        sources: list[_Source],
        writer: int,
        island: int,
        node: int,
        size: int,
        room: int = RING_BYTES,
    ) -> Area:
        area = Area(writer, self._cells[writer], self._size, room)
        self._cells[writer] += 2
        self._size += room
        os.ftruncate(self.descriptor, self._size)
        sources.append(_Source(area, island, node, size))
        return area

    def _take(self, sources: list[_Source]) -> list[tuple[_Source, bytes]]:
        found = []
        for source in sources:
            count: i64 = self._counts[source.index]
            if count & _LAP != source.lap:
                source.lap, source.taken, source.freed = count & _LAP, 0, 0
            if count - source.lap > source.taken:
                found.append((source, self._read(source, count - source.lap)))
                self._counts[source.index + 1] = count  # last, as it may then write anywhere
        return found

    def _read(self, source: _Source, count: i64) -> bytes:
        base = source.area.offset
        room: i64 = source.area.size
        start: i64 = source.taken % room
        size: i64 = min(count - source.taken, room)
        data = os.pread(self.descriptor, min(size, room - start), base + start)
        if len(data) < size:
            data += os.pread(self.descriptor, size - len(data), base)
        if self._counts[source.index] - source.lap - source.freed > room - _FREE_BYTES:
            source.taken = count
            raise SimulatorError("the launcher fell so far behind that records were overwritten")
        source.taken = count
        if count >= _KEPT_BYTES:
            source.freed = max(source.freed, i64(_KEPT_BYTES))
        while _KEPT_BYTES <= source.freed <= count - _FREE_BYTES:
            offset = base + source.freed % room
            with mmap.mmap(self.descriptor, _FREE_BYTES, offset=offset) as pages:
                pages.madvise(mmap.MADV_REMOVE)
            source.freed += _FREE_BYTES
        return data


def _runs(source: _Source, data: bytes) -> list[Rows]:
    """Split the rows wherever rounds were skipped. Each starts with its round, plus one."""
    if source.node == PLANT:
        return _plant_runs(source, data)
    runs = []
    start: i64 = 0
    for at in range(ROW_SIZE, len(data) + 1, ROW_SIZE):
        first = i64(read_u32_le(data, start))
        if at == len(data) or i64(read_u32_le(data, at)) != first + (at - start) // ROW_SIZE:
            runs.append(Rows(source.island, source.node, first - 1, data[start:at]))
            start = at
    return runs


def _plant_runs(source: _Source, data: bytes) -> list[Rows]:
    """Only a rig skips rounds."""
    size, first = source.row_bytes, i64(read_f64_le(data, 0))
    end: i64 = len(data)
    while i64(read_f64_le(data, end - size)) != first + end // size - 1:
        end -= size
    rest = _plant_runs(source, data[end:]) if end < len(data) else []
    return [Rows(source.island, PLANT, first - 1, data[:end]), *rest]
