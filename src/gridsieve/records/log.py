"""The log: files of frames. A frame is one encoded segment.

Any log file may hold frames of any stream, in any order and any number of times. A frame that is
torn or damaged fails its checksum, and is passed over. Files are appended to, and otherwise only
replaced whole, by one in which frames lack the rows that are thinned or in tables.

Each process appends to new files. A frame is, in bytes and little-endian:

    4, 4, 8   ``GSVL``; the CRC-32 and length of what follows these
    2, 16     format; the run's name
    4, 8, 8   the key: stream, epoch and number
    8, 4, 4   its first round; the range of its islands
    8, 8      lengths of the outline and of the bulk
              outline: MessagePack of ``Segment`` in segment.py, in zstd
              bulk: see bulk.py

In a live run, a receipt follows the frames that a store has confirmed together: see mirror.py.
"""

import fnmatch
import hashlib
import mmap
import os
from array import array
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from functools import lru_cache
from pathlib import Path
from struct import Struct
from typing import BinaryIO, NamedTuple
from zlib import crc32

import msgspec
import numpy as np

from gridsieve.errors import InputError, SimulatorError
from gridsieve.legacy import rows as old_rows
from gridsieve.legacy.observations import upgrade_outline
from gridsieve.records import bulk, packing
from gridsieve.records.info import FORMAT
from gridsieve.records.parcel import Parcel
from gridsieve.records.raw import FOLDER, LOG_NAMES, first_round
from gridsieve.records.segment import KeySpan, Segment, SegmentKey, StreamId
from gridsieve.system import folders
from gridsieve.system.unpacking import Allowance

_FIRST_FORMAT = 2  # format 1 had no log
_RECEIPTS = (1 << 32) - 1  # their stream
_MAGIC = b"GSVL"
_LEAD = Struct("<4sIQ")  # magic, checksum of all that follows the lead, and its length
# format, run, key, first round, islands from and to, bytes of the outline, bytes of the raw bulk
_HEAD = Struct("<H16sIqQqIIQQ")
_START = _LEAD.size + _HEAD.size
_PLACED = Struct("<IqQqIIIIIHIQI")  # of an index: most of a head, the file, the offset and the size
_PLACE_BYTES = 12  # that an index works with for each number, even of a segment that it lacks
_FILES = 32  # a file is full at this fraction of its log, within these sizes
_LEAST_FILE_BYTES, _MOST_FILE_BYTES = 64 << 10, 16 << 20


class Head(NamedTuple):
    """What a frame says of itself."""

    run: bytes
    key: SegmentKey
    first_round: int  # of any of its rows and notes
    islands: range  # it holds rows, notes and stores of no others
    outline_bytes: int
    bulk_bytes: int
    checksum: int
    format: int

    @property
    def legacy(self) -> bool:
        """Whether its outline and rows are laid out as only ``legacy`` knows them."""
        return self.format == _FIRST_FORMAT

    @property
    def is_receipt(self) -> bool:
        return self.key.stream == _RECEIPTS


class LogEntry(NamedTuple):
    """An intact frame in a file."""

    head: Head
    path: Path
    offset: int
    size: int

    def frame(self) -> bytes:
        """If its file has been replaced since, it may have given up rows."""
        return self._read(whole=True)

    def outline(self) -> Segment:
        """The segment without its rows, notes and stores."""
        return _outline(self._read(whole=False), self.head)

    def packed_outline(self) -> bytes:
        """Its MessagePack, which an older format has more fields in."""
        return _packed_outline(self._read(whole=False), self.head)

    def _read(self, *, whole: bool) -> bytes:
        with folders.naming(self.path), self.path.open("rb") as file:
            file.seek(self.offset)
            data = file.read(self.size if whole else _START + self.head.outline_bytes)
            if data.startswith(_LEAD.pack(_MAGIC, self.head.checksum, self.size - _LEAD.size)):
                return data
            status = os.fstat(file.fileno())
        version = status.st_ino, status.st_size, status.st_mtime_ns
        if (moved := _by_key(self.path, version).get(self.head.key, self)) == self:
            raise SimulatorError(f"{self.path}: this log has lost a segment")
        return moved._read(whole=whole)


@lru_cache(maxsize=8)
def _by_key(path: Path, version: object) -> dict[SegmentKey, LogEntry]:
    return {entry.head.key: entry for entry in entries(path, receipts=True)}


class Index(Mapping[SegmentKey, LogEntry]):
    """One run's entries, in the order of their finding. They are packed: a day has millions."""

    def __init__(self) -> None:
        self.run = b""
        self.format = FORMAT
        self._files: dict[Path, int] = {}
        self._paths: list[Path] = []
        self._rows = bytearray()
        self._allowance = Allowance("the log's index")
        # By stream, and then by number: its row, or -1.
        self._places: dict[StreamId, array[int]] = defaultdict(lambda: array("i"))

    def __len__(self) -> int:
        return len(self._rows) // _PLACED.size

    def __iter__(self) -> Iterator[SegmentKey]:
        return (self._entry(row).head.key for row in range(len(self)))

    def __getitem__(self, key: SegmentKey) -> LogEntry:
        places = self._places.get(key.id, ())
        if not 0 <= key.number < len(places) or places[key.number] < 0:
            raise KeyError(key)
        return self._entry(places[key.number])

    @property
    def has_legacy(self) -> bool:
        return self.format == _FIRST_FORMAT

    def put(self, entry: LogEntry) -> None:
        (self.run, key, first, islands, *rest), path, offset, size = entry
        self.format = entry.head.format
        if (file := self._files.setdefault(path, len(self._paths))) == len(self._paths):
            self._paths.append(path)
        places = self._places[key.id]
        more = max(key.number + 1 - len(places), 0)
        self._allowance.spend(size, [more * _PLACE_BYTES])
        places += array("i", [-1]) * more
        if places[key.number] < 0:
            places[key.number] = len(self)
        at, span = places[key.number] * _PLACED.size, (islands.start, islands.stop)
        row = *msgspec.structs.astuple(key), first, *span, *rest, file, offset, size
        self._rows[at : at + _PLACED.size] = _PLACED.pack(*row)

    def spans(self) -> list[KeySpan]:
        found = []
        for id, places in sorted(self._places.items()):
            flips = np.flatnonzero(np.diff(np.array(places) >= 0, prepend=False, append=False))
            found += [(*id, first, end - first) for first, end in flips.reshape(-1, 2).tolist()]
        return found

    def by_round(self, spans: Iterable[KeySpan]) -> Iterator[LogEntry]:
        """These by their first rounds, and then by their keys. All must be here."""
        rows = array("i")
        for stream, epoch, first, count in sorted(spans):
            rows += self._places[stream, epoch][first : first + count]
        firsts = np.fromiter((self._entry(row).head.first_round for row in rows), int, len(rows))
        return (self._entry(rows[at]) for at in firsts.argsort(kind="stable"))

    def _entry(self, row: int) -> LogEntry:
        fields = _PLACED.unpack_from(self._rows, row * _PLACED.size)
        head = Head(
            self.run, SegmentKey(*fields[:3]), fields[3], range(*fields[4:6]), *fields[6:10]
        )
        return LogEntry(head, self._paths[fields[10]], *fields[11:])


class Log:
    """New log files in a run folder. After a failure, make another: this one stays failed.

    It goes on in a new file now and then, so that the earlier ones can be made smaller.
    """

    def __init__(self, folder: Path, series: int, *, sync: bool = True) -> None:
        """The files' names begin with the number of their ``series``."""
        folders.make(folder / FOLDER, sync=sync)
        self._sync = sync
        self._failure: OSError | None = None
        self._paths: list[Path] = []
        self._synced = 0  # files, as far as ``sync`` is concerned
        serial = int.from_bytes(os.urandom(4)) // 2
        self._begin(folder / FOLDER / f"{series}-0-{serial:08x}.log")

    @property
    def path(self) -> Path:
        return self._paths[-1]

    def append(self, *frames: bytes) -> list[LogEntry]:
        """Return once the frames would survive a power loss."""
        if self._failure is not None:  # Linux reports a failed write-back only once
            raise self._failure
        entries = []
        try:
            if self._size >= self._full:
                self._begin(_successor(self.path))
            with folders.naming(self.path), self.path.open("ab") as file:
                for frame in frames:
                    entries.append(LogEntry(_head(frame), self.path, self._size, len(frame)))
                    self._size += file.write(frame)
                file.flush()
                if self._sync:
                    os.fdatasync(file.fileno())
        except OSError as error:
            self._failure = error
            raise
        return entries

    def sync(self) -> None:
        """For a log that does not sync each ``append``."""
        for path in (*self._paths[self._synced :], *self.path.parents[:2]):
            folders.sync_path(path)
        self._synced = len(self._paths) - 1

    def _begin(self, path: Path) -> None:
        held = sum(one.stat().st_size for one in self._paths if one.exists())
        self._size, self._full = 0, min(max(held // _FILES, _LEAST_FILE_BYTES), _MOST_FILE_BYTES)
        path.touch(exist_ok=False)
        self._paths.append(path)
        if self._sync:
            folders.sync_path(path.parent)


def _successor(path: Path) -> Path:
    start, _, serial = path.stem.rpartition("-")
    return path.with_stem(f"{start}-{int(serial, 16) + 1:08x}")


def is_closed(path: Path) -> bool:
    """Whether its log has gone on in another file."""
    return path.match(LOG_NAMES) and _successor(path).exists()


def replace(path: Path, frames: Iterable[bytes]) -> list[LogEntry]:
    """Of a file that nobody appends to. A kill leaves the old frames or the new."""
    folders.replace(path, b"".join(frames))
    return list(entries(path))


def run_id(name: str) -> bytes:
    return hashlib.sha256(name.encode()).digest()[:16]


def encode(run: str, segment: Segment, plant_sizes: Mapping[int, int] = {}) -> bytes:
    """A frame. ``run`` is any text that all hosts of this run share, and no other run.

    The values of the islands in ``plant_sizes`` are rounded: see rounding.py.
    """
    bare = msgspec.structs.replace(
        segment, rows=[], notes=[], tapes=[], stores=[], saved=[], thinned=[], tabled=0
    )
    bare.checkpoints = [(island, rounds, b"") for island, rounds, _ in segment.checkpoints]
    outline = packing.squeeze(msgspec.msgpack.encode(bare))
    packed = bulk.encode(segment, plant_sizes)
    rounds = [rows.first_round for rows in segment.rows]
    rounds += [first_round(notes) for _, notes in segment.notes]
    islands = [rows.island for rows in segment.rows] + [notes[0] for notes in segment.notes]
    islands += [store[0] for store in segment.stores] + [one.island for one in segment.saved]
    head = _HEAD.pack(
        FORMAT,
        run_id(run),
        *msgspec.structs.astuple(segment.key),
        min(rounds, default=segment.rounds),
        min(islands, default=0),
        max(islands, default=-1) + 1,
        len(outline),
        len(packed),
    )
    return _framed(head, outline, packed)


def receipt(number: int, content: bytes) -> bytes:
    """A frame that is no segment. ``packed_outline`` gives the content back."""
    packed = packing.squeeze(content)
    return _framed(_HEAD.pack(FORMAT, b"", _RECEIPTS, 0, number, 0, 0, 0, len(packed), 0), packed)


def with_bulk(frame: bytes, change: Callable[[memoryview], bytes]) -> bytes:
    """The same segment with less in its bulk. A legacy frame or a receipt stays as it is."""
    found = _head(frame)
    if found.legacy or found.is_receipt:
        return frame
    end = _START + found.outline_bytes
    packed = change(memoryview(frame)[end:])
    head = _HEAD.pack(*_HEAD.unpack_from(frame, _LEAD.size)[:-1], len(packed))
    return _framed(head, frame[_START:end], packed)


def _framed(*parts: bytes) -> bytes:
    body = b"".join(parts)
    return _LEAD.pack(_MAGIC, crc32(body), len(body)) + body


def head(frame: bytes) -> Head:
    """Raises ``ValueError`` unless the frame is intact."""
    body = memoryview(frame)[_LEAD.size :]
    if len(frame) < _START or _LEAD.unpack_from(frame) != (_MAGIC, crc32(body), len(body)):
        raise ValueError("a segment is damaged")
    return _head(frame)


def outline(frame: bytes) -> Segment:
    """The segment without its rows, notes and stores."""
    return _outline(frame, _head(frame))


def decode(frame: bytes, islands: Container[int] | None = None) -> Segment:
    """The segment in a frame that ``head`` has passed, with the bulk of only these islands."""
    found = _head(frame)
    wanted = found.islands if islands is None else islands
    segment, packed = _outline(frame, found), memoryview(frame)[_START + found.outline_bytes :]
    if found.legacy:
        old_rows.decode(packed, found.bulk_bytes, wanted, segment)
    else:
        bulk.decode(packed, wanted, segment)
    return segment


def parcels(
    frame: bytes, islands: Container[int], *, rows: bool = True
) -> tuple[Segment, dict[int, Parcel]]:
    """The same segment without its rows and notes, and those by island."""
    found = _head(frame)
    segment, packed = _outline(frame, found), memoryview(frame)[_START + found.outline_bytes :]
    if found.legacy:
        packed = memoryview(bulk.encode(decode(frame, islands), {}))
    return segment, bulk.parcels(packed, islands, segment, rows)


def thinned(frame: bytes) -> list[tuple[int, int, int]]:
    """The spans that it has given up: island, first round and end."""
    return bulk.thinned(memoryview(frame)[_START + _head(frame).outline_bytes :])


def marks(frame: bytes) -> list[tuple[int, bytes]]:
    """The notes in JSON, each after its island, without unpacking any rows."""
    return bulk.marks(memoryview(frame)[_START + _head(frame).outline_bytes :])


def tapes(frame: bytes) -> list[tuple[int, int, bytes]]:
    """The segment's, without unpacking anything else."""
    found = _head(frame)
    return [] if found.legacy else bulk.tapes(memoryview(frame)[_START + found.outline_bytes :])


def files(folder: Path, series: int | None = None, but: Collection[str] = ()) -> list[Path]:
    """Without those whose names are in ``but``."""
    try:
        names = set(os.listdir(folder / FOLDER)).difference(but)
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return []
    found = fnmatch.filter(names, "*.log" if series is None else f"{series}-*.log")
    return [folder / FOLDER / name for name in sorted(found)]


def index(sources: Iterable[Path]) -> Index:
    """The union of the segments in these run folders. Of each, the first fullest copy is used."""
    return index_of(path for folder in sources for path in files(folder))


def index_of(paths: Iterable[Path]) -> Index:
    found = Index()
    first: LogEntry | None = None
    for path in paths:
        for entry in entries(path):
            first = first or entry
            if entry.head.run != first.head.run:
                raise InputError(f"{path}: this is a log of another run than {first.path}")
            if (twin := found.get(entry.head.key)) is None:
                found.put(entry)
            elif twin.head == entry.head:
                continue
            elif twin.outline() == entry.outline():
                found.put(max(twin, entry, key=lambda one: one.size))
            elif _is_virtual(twin, entry):
                raise InputError(f"{path}: this is a log of another run than {twin.path}")
    return found


def _is_virtual(*twins: LogEntry) -> bool:
    """Two virtual runs of one scenario have one name, but each cuts its segments elsewhere."""
    return any((start := one.outline().start) and start.engine == "virtual" for one in twins)


def entries(path: Path, offset: int = 0, *, receipts: bool = False) -> Iterator[LogEntry]:
    """Every intact frame in a log file, from this byte on."""
    with folders.naming(path), path.open("rb") as file:
        end = os.fstat(file.fileno()).st_size
        (allowance := Allowance(path)).spend(end, [])  # damaged frames may overlap
        while offset + _START <= end:
            file.seek(offset)
            magic, _, length = _LEAD.unpack(file.read(_LEAD.size))
            size = _LEAD.size + length
            file.seek(offset)
            frame = file.read(size) if magic == _MAGIC and offset + size <= end else b""
            allowance.spend(0, [len(frame)])
            try:
                found = head(frame)
            except ValueError:
                offset = _next_magic(file, offset + 1, end)
            except InputError as error:
                raise InputError(f"{path}: {error}") from None
            else:
                if receipts or not found.is_receipt:
                    yield LogEntry(found, path, offset, size)
                offset += size


def _next_magic(file: BinaryIO, start: int, end: int) -> int:
    with mmap.mmap(file.fileno(), end, access=mmap.ACCESS_READ) as data:
        offset = data.find(_MAGIC, start)
    return end if offset < 0 else offset


def _head(frame: bytes) -> Head:
    version, run, *key, first, low, high, outline, bulk = _HEAD.unpack_from(frame, _LEAD.size)
    if not _FIRST_FORMAT <= version <= FORMAT:
        raise InputError(f"the log has format {version}; this version reads up to {FORMAT}")
    checksum = _LEAD.unpack_from(frame)[1]
    return Head(run, SegmentKey(*key), first, range(low, high), outline, bulk, checksum, version)


def _outline(frame: bytes, found: Head) -> Segment:
    return msgspec.msgpack.decode(_packed_outline(frame, found), type=Segment)


def _packed_outline(frame: bytes, found: Head) -> bytes:
    packed = frame[_START : _START + found.outline_bytes]
    return upgrade_outline(packed) if found.legacy else packing.expand(packed)
