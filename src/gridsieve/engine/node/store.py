"""A controller's durable store: its last setpoint, and notices that are only ever added.

The store is one file of 4,096-byte pages, and a page holds at most one record, at its start.
Pages 0 and 1 take the setpoint in turn, and notices fill the pages after them. So:

- A write never touches a page that holds the newest synced setpoint or a synced notice, and
  a torn or failed write cannot harm them.
- Damage to one page costs that page's record only.
- Records are looked for at page starts alone. Evidence holds bytes chosen by an attacker,
  and those can never be taken for a record, however the pages around them are damaged.

docs/run-folder.md gives the layout byte by byte.
"""

import errno
import math
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from struct import Struct
from typing import Final, NamedTuple
from zlib import crc32

from gridsieve.engine.node.files import File, RealFile
from gridsieve.errors import InputError

FORMAT: Final = 1
FILE_NAME: Final = "store"
PAGE: Final = 4096
MAX_PAGES: Final = 4096

_MAGIC: Final = b"GSVS"
_CHECKSUM: Final = Struct("<I")
_HEADER: Final = Struct("<4sHHIHHQq")  # magic, format, length, page, part, parts, sequence, round
_BODY: Final = _CHECKSUM.size + _HEADER.size
_ROOM: Final = PAGE - _BODY
_SETPOINT: Final = Struct("<dI")  # the setpoint, and how many notices the store held with it
_SLOTS: Final = 2
_GROWTH: Final = 6  # pages are zeroed ahead of need, so that most syncs have no metadata to write
_BLANK: Final = bytes(PAGE)


class Record(NamedTuple):
    """One intact page."""

    page: int
    part: int  # of a notice that needs several pages
    parts: int
    sequence: int  # of the write that made it
    round: int
    payload: bytes

    def encode(self) -> bytes:
        body = _HEADER.pack(_MAGIC, FORMAT, len(self.payload), *self[:-1]) + self.payload
        return _CHECKSUM.pack(crc32(body)) + body


class Contents(NamedTuple):
    setpoint: float | None
    notices: list[bytes]
    damaged: bool  # something that was written is unreadable or gone


def read(folder: Path) -> Contents:
    """What is intact in the store in ``state/ISLAND/BUS``. A missing store is an empty one."""
    try:
        return parse(RealFile(folder / FILE_NAME, folder).read())
    except InputError as error:
        raise InputError(f"{folder / FILE_NAME}: {error}") from None


def parse(image: bytes) -> Contents:
    """What is intact in the bytes of a store."""
    return _Survey(image).contents


def records(image: bytes) -> Iterator[Record]:
    """Every page whose checksum holds and that lies where it was written."""
    for page, start in enumerate(range(0, len(image) - _BODY + 1, PAGE)):
        magic, version, length, *fields = _HEADER.unpack_from(image, start + _CHECKSUM.size)
        body = image[start + _CHECKSUM.size : start + _BODY + length]
        if magic != _MAGIC or (crc32(body),) != _CHECKSUM.unpack_from(image, start):
            continue
        if version != FORMAT:
            raise InputError(f"the store has format {version}; this version reads {FORMAT}")
        record = Record._make([*fields, body[_HEADER.size :]])
        fits = length == _SETPOINT.size if page < _SLOTS else length <= _ROOM
        if fits and record.page == page and len(record.payload) == length:
            yield record


def last_write(image: bytes) -> tuple[int, int]:
    """The round and sequence number of the newest record, by which two copies compare."""
    return max(((record.round, record.sequence) for record in records(image)), default=(-1, 0))


def trim(image: bytes) -> bytes:
    """The same store without the blank pages at its end."""
    while len(image) % PAGE == 0 and image.endswith(_BLANK):
        image = image[:-PAGE]
    return image


class _Survey:
    """The result of reading every page."""

    def __init__(self, image: bytes) -> None:
        found = {record.page: record for record in records(image)}
        slots = [found[page] for page in range(_SLOTS) if page in found]
        notices = [parts for first in found.values() if (parts := _notice(first, found))]
        kept = {record.page: record for parts in [slots, *notices] for record in parts}

        self.newest = max(slots, key=lambda record: record.sequence, default=None)
        self.sequence = max((record.sequence for record in found.values()), default=0)
        self.end = max(_SLOTS, max(kept, default=0) + 1)
        self.litter: list[tuple[int, int]] = []  # offset and size of what is neither data nor zero
        for page, start in enumerate(range(0, len(image), PAGE)):
            used = _BODY + len(kept[page].payload) if page in kept else 0
            rest = image[start + used : start + PAGE]
            if not _BLANK.startswith(rest):
                self.litter.append((start + used, len(rest)))

        setpoint, count = _SETPOINT.unpack(self.newest.payload) if self.newest else (math.nan, 0)
        self.contents = Contents(
            setpoint=None if math.isnan(setpoint) else setpoint,
            notices=[b"".join(part.payload for part in parts) for parts in notices],
            damaged=bool(self.litter) or len(image) % PAGE != 0 or len(notices) < count,
        )


def _notice(first: Record, found: dict[int, Record]) -> list[Record]:
    """The pages of the notice that starts with this record, if one does and it is whole."""
    if first.page < _SLOTS or first.part != 0:
        return []
    parts = []
    for part in range(first.parts):
        record = found.get(first.page + part)
        if record is None or (record.part, record.sequence) != (part, first.sequence):
            return []
        parts.append(record)
    return parts


class Store:
    """An open store. A commit is ``write`` and then ``sync``; either may raise ``OSError``."""

    def __init__(self, file: File) -> None:
        image = file.read()
        survey = _Survey(image)
        self.found = survey.contents
        self.sequence = survey.sequence  # of the last write
        self._file = file
        self._setpoint = math.nan if self.found.setpoint is None else self.found.setpoint
        self._notices = list(self.found.notices)
        self._slot = 1 - survey.newest.page if survey.newest else 0  # the one to overwrite
        self._end = survey.end  # the first page after the synced notices
        self._touched = self._end  # a failed write may have left pages up to here
        self._size = len(image)
        self._goal = -(-self._size // PAGE) * PAGE  # the size to grow to, even after a failure
        self._anchored = survey.sequence > 0  # no record is written before that
        self._staged: tuple[float, list[bytes], int] = (self._setpoint, [], self._end)

        # A full disk must not keep a controller from starting. The next write will report it.
        with suppress(OSError):
            for offset, size in survey.litter:
                file.write(offset, bytes(size))
            self._reserve(self._end)
            file.sync()
            self._anchor()
            return
        if self._notices:
            file.sync()  # the last process may have died before it synced them

    def write(self, round: int, setpoint: float, notices: list[bytes]) -> None:
        """Write a setpoint (NaN keeps the last one) and the notices that are not here yet."""
        self.sequence += 1
        if math.isnan(setpoint):
            setpoint = self._setpoint
        fresh = [notice for notice in dict.fromkeys(notices) if notice not in self._notices]
        pages = self._paginate(round, fresh)
        end = self._end + len(pages)
        if end > MAX_PAGES:
            raise OSError(errno.EFBIG, "the store is full")
        self._reserve(end)
        self._anchor()
        self._touched = max(self._touched, end)
        if self._touched > self._end:
            data = b"".join(pages).ljust((self._touched - self._end) * PAGE, b"\0")
            self._file.write(self._end * PAGE, data)
        payload = _SETPOINT.pack(setpoint, len(self._notices) + len(fresh))
        slot = Record(self._slot, 0, 1, self.sequence, round, payload)
        self._file.write(self._slot * PAGE, slot.encode())
        self._staged = (setpoint, fresh, end)

    def sync(self) -> None:
        """Make the last write durable. After a failure, the next write reuses its pages."""
        self._file.sync()
        self._setpoint, fresh, self._end = self._staged
        self._notices += fresh
        self._touched = self._end
        self._slot = 1 - self._slot

    def _paginate(self, round: int, notices: list[bytes]) -> list[bytes]:
        pages: list[bytes] = []
        for notice in notices:
            starts = range(0, max(len(notice), 1), _ROOM)
            for part, start in enumerate(starts):
                page, piece = self._end + len(pages), notice[start : start + _ROOM]
                record = Record(page, part, len(starts), self.sequence, round, piece)
                pages.append(record.encode().ljust(PAGE, b"\0"))
        return pages

    def _anchor(self) -> None:
        if not self._anchored:
            self._file.anchor()
            self._anchored = True

    def _reserve(self, pages: int) -> None:
        if self._goal < pages * PAGE:
            self._goal = min(pages + _GROWTH, MAX_PAGES) * PAGE
        if self._size < self._goal:
            self._file.write(self._size, bytes(self._goal - self._size))
            self._size = self._goal
