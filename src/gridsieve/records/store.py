"""A controller's durable store: its last setpoint, and notices that stay until they are retired.

The store is one file of 4,096-byte pages, and a page holds at most one record, at its start.
Pages 0 and 1 take the setpoint in turn, and notices fill the pages after them. So:

- A write never touches a page that holds the newest synced setpoint or a synced notice, and
  a torn or failed write cannot harm them.
- Damage to one page costs that page's record only.
- Records are looked for at page starts alone. Evidence holds bytes chosen by an attacker,
  and those can never be taken for a record, however the pages around them are damaged.

A controller starts from the working pages alone. When those run short, retired notices move to
pages after them, where they stay as evidence. The upper half of each sequence number is a label,
which says whose store this is.

docs/run-folder.md gives the layout byte by byte.
"""

import errno
import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from hashlib import blake2b
from itertools import islice
from pathlib import Path
from struct import Struct
from typing import Final, NamedTuple
from zlib import crc32

from gridsieve.errors import InputError
from gridsieve.records.files import File, RealFile, Sink

FORMAT: Final = 2  # of a setpoint's page with the sensors' memory; all others have format 1
FILE_NAME: Final = "store"
PAGE: Final = 4096
WORKING_PAGES: Final = 4096

_MAGIC: Final = b"GSVS"
_CHECKSUM: Final = Struct("<I")
_HEADER: Final = Struct("<4sHHIHHQq")  # magic, format, length, page, part, parts, sequence, round
_BODY: Final = _CHECKSUM.size + _HEADER.size
_ROOM: Final = PAGE - _BODY
_SETPOINT: Final = Struct("<dI")  # the setpoint, and how many notices the store held with it
SLOTS: Final = 2
_GROWTH: Final = 6  # pages are zeroed ahead of need, so that most syncs have no metadata to write
_SPARE: Final = 256  # pages kept ready for a write, by moving retired notices ahead of need
_BLANK: Final = bytes(PAGE)
_COUNTER_BITS: Final = 32  # of a sequence number
# Bound once, so that a commit looks nothing up.
_pack_header: Final = _HEADER.pack
_pack_checksum: Final = _CHECKSUM.pack
_pack_setpoint: Final = _SETPOINT.pack
_crc32: Final = crc32
_SETPOINT_BYTES: Final[int] = _SETPOINT.size


class StoredPage(NamedTuple):
    """One intact page."""

    page: int
    part: int  # of a notice that needs several pages
    parts: int
    sequence: int  # of the write that made it
    round: int
    payload: bytes

    def encode(self) -> bytes:
        return _encoded(*self)


Placed = dict[bytes, list[StoredPage]]  # notices, each with its pages


def _encoded(page: int, part: int, parts: int, sequence: int, round: int, payload: bytes) -> bytes:
    length = len(payload)
    version = FORMAT if page < SLOTS and length > _SETPOINT_BYTES else 1
    body = _pack_header(_MAGIC, version, length, page, part, parts, sequence, round) + payload
    return _pack_checksum(_crc32(body)) + body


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


def records(image: bytes) -> Iterator[StoredPage]:
    """Every page whose checksum holds and that lies where it was written."""
    for page, start in enumerate(range(0, len(image) - _BODY + 1, PAGE)):
        magic, version, length, *fields = _HEADER.unpack_from(image, start + _CHECKSUM.size)
        body = image[start + _CHECKSUM.size : start + _BODY + length]
        if magic != _MAGIC or (crc32(body),) != _CHECKSUM.unpack_from(image, start):
            continue
        if not 1 <= version <= FORMAT:
            raise InputError(f"the store has format {version}; this version reads up to {FORMAT}")
        record = StoredPage._make([*fields, body[_HEADER.size :]])
        fits = length <= _ROOM and (page >= SLOTS or length >= _SETPOINT.size)
        if fits and record.page == page and len(record.payload) == length:
            yield record


def last_write(image: bytes) -> tuple[int, int]:
    """The round and sequence number of the newest record, by which two copies compare."""
    return max(((record.round, record.sequence) for record in records(image)), default=(-1, 0))


def label(run: str, node: str) -> int:
    """Of a node's store in a live run. Those of virtual runs, and of 0.2.0 and before, have 0."""
    digest = blake2b(f"{run}/{node}".encode(), digest_size=4).digest()
    return int.from_bytes(digest, "little") >> 1 | 1


def labels(image: bytes) -> set[int]:
    return {record.sequence >> _COUNTER_BITS for record in records(image)}


def count(sequence: int) -> int:
    """Of the writes to a store, up to that one."""
    return sequence % (1 << _COUNTER_BITS)


def trim(image: bytes) -> bytes:
    """The same store without the blank pages at its end."""
    while len(image) % PAGE == 0 and image.endswith(_BLANK):
        image = image[:-PAGE]
    return image


class _Survey:
    """The result of reading every page."""

    def __init__(self, image: bytes) -> None:
        found = {record.page: record for record in records(image)}
        slots = [found[page] for page in range(SLOTS) if page in found]
        notices = [parts for first in found.values() if (parts := _notice(first, found))]
        notices.sort(key=lambda parts: parts[0].sequence)
        kept = {record.page: record for parts in [slots, *notices] for record in parts}
        working = [parts for parts in notices if parts[0].page < WORKING_PAGES]

        self.newest = max(slots, key=_recency, default=None)
        self.sequence = max((record.sequence for record in found.values()), default=0)
        self.end = max([SLOTS, *(parts[-1].page + 1 for parts in working)])
        self.archive_end = max(WORKING_PAGES, max(kept, default=0) + 1)
        self.free = [page for page in range(SLOTS, self.end) if page not in kept]
        self.held = {_joined(parts): parts for parts in working}
        self.archived = {_joined(parts) for parts in notices if parts[0].page >= WORKING_PAGES}
        last_slot = self.newest.sequence if self.newest else 0
        self.doubtful = [record for record in kept.values() if record.sequence >= last_slot]
        self.litter: list[tuple[int, int]] = []  # offset and size of what is neither data nor zero
        for page, start in enumerate(range(0, len(image), PAGE)):
            used = _BODY + len(kept[page].payload) if page in kept else 0
            rest = image[start + used : start + PAGE]
            if not _BLANK.startswith(rest):
                self.litter.append((start + used, len(rest)))

        payload = self.newest.payload if self.newest else _SETPOINT.pack(math.nan, 0)
        setpoint, count = _SETPOINT.unpack_from(payload)
        self.memory = payload[_SETPOINT.size :]
        self.contents = Contents(
            setpoint=None if math.isnan(setpoint) else setpoint,
            notices=list(dict.fromkeys(map(_joined, notices))),
            damaged=bool(self.litter) or len(image) % PAGE != 0 or len(working) < count,
        )


def _recency(slot: StoredPage) -> tuple[int, int]:
    """A commit that is repeated to make room has fewer notices the second time."""
    return slot.sequence, -_SETPOINT.unpack_from(slot.payload)[1]


def _whole_page(record: StoredPage) -> bytes:
    return _encoded(*record).ljust(PAGE, b"\0")


def _joined(parts: list[StoredPage]) -> bytes:
    return b"".join(part.payload for part in parts)


def _notice(first: StoredPage, found: dict[int, StoredPage]) -> list[StoredPage]:
    """The pages of the notice that starts with this record, if one does and it is whole."""
    if first.page < SLOTS or first.part != 0:
        return []
    parts = []
    for part in range(first.parts):
        record = found.get(first.page + part)
        if record is None or (record.part, record.sequence) != (part, first.sequence):
            return []
        parts.append(record)
    return parts


class Store:
    """An open store. A commit is ``write`` and then ``sync``; either may raise ``OSError``.

    It reads its file only once, so ``sink`` may then be changed for one that does not wait.
    """

    def __init__(self, file: File, label: int = 0) -> None:
        image = file.read()
        survey = _Survey(image)
        self.found = survey.contents._replace(notices=list(survey.held))
        self.memory = survey.memory  # of the sensors: what was found, or last written
        self.sequence = survey.sequence or label << _COUNTER_BITS  # of the last write
        self.round = -1  # of the last write since it was opened
        self.sink: Sink = file
        self._setpoint = math.nan if self.found.setpoint is None else self.found.setpoint
        self._held = survey.held  # the pages of each synced notice
        self._retired: dict[bytes, None] = {}  # of those, the oldest first
        self._archived = survey.archived  # the retired notices that lie after the working pages
        self._archive_end = survey.archive_end
        self._slot = 1 - survey.newest.page if survey.newest else 0  # the one to overwrite
        self._end = survey.end  # the first page after the synced notices
        self._free = survey.free  # unused pages below that, in rising order
        self._stale: set[int] = set()  # unused pages that may not be blank
        self._size = len(image)
        self._goal = -(-self._size // PAGE) * PAGE  # the size to grow to, even after a failure
        self._anchored = survey.sequence > 0  # no record is written before that
        # The write that waits for its sync: its setpoint, new notices, and evicted ones.
        self._staged: tuple[float, Placed, list[bytes]] = self._setpoint, {}, []

        # The last process may have died before its sync, or after one that failed. Linux then
        # goes on showing pages that are not on the disk, and syncs them only if they are rewritten.
        for record in survey.doubtful:
            file.write(record.page * PAGE, record.encode())
        if survey.doubtful:
            file.sync()
        with suppress(OSError):  # a full disk must not prevent a start; the next write reports it
            for offset, size in survey.litter:
                file.write(offset, bytes(size))
            self._reserve(self._end)
            if survey.litter or self._size > len(image):
                file.sync()
            self._anchor()

    def write(
        self,
        round: int,
        setpoint: float,
        notices: list[bytes],
        retired: Sequence[bytes] = (),
        memory: bytes = b"",
    ) -> None:
        """Write a setpoint (NaN keeps the last one) and the notices that are not here yet.

        A ``retired`` notice no longer counts. It moves when its room is needed.
        ``memory`` is padded to the last one's length, so that it leaves no litter on its page.
        """
        self.memory = memory.ljust(len(self.memory), b"\0")
        for notice in retired:
            if notice in self._held or notice in notices:
                self._retired[notice] = None
        while evicted := self._evictions(len(notices)):
            # The last commit once more, without these: its sync frees their pages for this one.
            self._stage(self._setpoint, [], evicted)
            self.sync()
        self.sequence, self.round = self.sequence + 1, round
        if math.isnan(setpoint):
            setpoint = self._setpoint
        self._stage(setpoint, notices, self._evictions(_SPARE))

    def _stage(self, setpoint: float, notices: list[bytes], evicted: list[bytes]) -> None:
        round = self.round
        fresh: Placed = {}
        if notices or self._stale:  # most commits are of a setpoint alone
            fresh = self._write_notices(round, notices)
        else:
            self._prepare(1)
        if evicted:
            self._archive(evicted)
        held = len(self._held) + len(fresh) - len(evicted)
        payload = _pack_setpoint(setpoint, held) + self.memory
        self.sink.write(
            self._slot * PAGE, _encoded(self._slot, 0, 1, self.sequence, round, payload)
        )
        self._staged = setpoint, fresh, evicted

    def _write_notices(self, round: int, notices: list[bytes]) -> Placed:
        new = [notice for notice in dict.fromkeys(notices) if notice not in self._held]
        fresh = self._place(round, new)
        pages = dict.fromkeys(self._stale, _BLANK)
        for parts in fresh.values():
            for record in parts:
                pages[record.page] = _whole_page(record)
        self._prepare(max(pages, default=0) + 1)
        self._stale.update(pages)
        for page in sorted(pages):
            self.sink.write(page * PAGE, pages[page])
        return fresh

    def sync(self) -> None:
        """Make the last write durable. After a failure, the next write reuses its pages."""
        self.sink.sync()
        self._setpoint, fresh, evicted = self._staged
        self._staged = self._setpoint, {}, []
        self._slot = 1 - self._slot
        self._stale.clear()
        if not fresh and not evicted:
            return
        self._held.update(fresh)
        taken = {record.page for own in fresh.values() for record in own}
        self._end = max(self._end, max(taken, default=0) + 1)
        for notice in evicted:
            del self._retired[notice]
            own = self._held.pop(notice)
            self._stale.update(record.page for record in own)
            if notice not in self._archived:
                self._archived.add(notice)
                self._archive_end += len(own)
        if evicted or (taken and self._free):
            self._free = sorted((set(self._free) - taken) | self._stale)

    def _place(self, round: int, notices: list[bytes]) -> Placed:
        """Pages for each: unused ones if there are any, and else at the end."""
        placed: Placed = {}
        end, free = self._end, self._free
        for notice in notices:
            count = max(1, -(-len(notice) // _ROOM))
            starts = range(len(free) - count + 1)
            at = next((i for i in starts if free[i + count - 1] - free[i] == count - 1), -1)
            if at >= 0:
                first, free = free[at], free[:at] + free[at + count :]
            elif end + count <= WORKING_PAGES:
                first, end = end, end + count
            else:
                raise OSError(errno.EFBIG, "the store is full")
            placed[notice] = [
                StoredPage(first + n, n, count, self.sequence, round, notice[n * _ROOM :][:_ROOM])
                for n in range(count)
            ]
        return placed

    def _evictions(self, wanted_pages: int) -> list[bytes]:
        """The retired notices to move. Their pages are reused once a sync has said so."""
        if WORKING_PAGES - self._end + len(self._free) >= wanted_pages:
            return []
        return list(islice((notice for notice in self._retired if notice in self._held), _SPARE))

    def _archive(self, notices: list[bytes]) -> None:
        """Copy their pages, with the dates that they have, to the end of the file."""
        self._reserve(WORKING_PAGES)
        new = (notice for notice in notices if notice not in self._archived)
        old = [record for notice in new for record in self._held[notice]]
        for page, record in enumerate(old, self._archive_end):
            self.sink.write(page * PAGE, _whole_page(record._replace(page=page)))

    def _prepare(self, pages: int) -> None:
        self._reserve(pages)
        self._anchor()

    def _anchor(self) -> None:
        if not self._anchored:
            self.sink.anchor()
            self._anchored = True

    def _reserve(self, pages: int) -> None:
        if self._goal < pages * PAGE:
            self._goal = min(pages + _GROWTH, WORKING_PAGES) * PAGE
        if self._size < self._goal:
            self.sink.write(self._size, bytes(self._goal - self._size))
            self._size = self._goal
