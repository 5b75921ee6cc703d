"""A writer's log: how its segments reach its own disk and then the store, and how it is ended."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Literal, NamedTuple, Protocol

from gridsieve.errors import Superseded
from gridsieve.ledger.entries import Progress, Segment, Tombstone, decode_segment, encode
from gridsieve.ledger.store import Damaged, Name, Store

SYNC_LAG_S = 2.0  # time waits for a disk that is further behind
BACKLOG_BYTES = 128 << 20  # and for a store that lacks more


class Spool(Protocol):
    """The host's own disk. It holds each segment at least until the store has the next."""

    async def save(self, name: Name, value: bytes) -> None:
        """Return once it would survive a power loss."""

    async def drop(self, name: Name) -> None: ...

    async def load(self) -> dict[Name, bytes]:
        """What earlier starts have left."""


class Breach(NamedTuple):
    promise: str
    round: int
    payload: bytes = b""


class Report(NamedTuple):
    """What a segment's payload holds of one island."""

    island: int
    epoch: int
    rounds: int  # the first that has not been run
    orders: int  # how many of the island's orders it has obeyed so far
    # Whether the payload has the island's whole state. The first of an epoch must, and no round
    # may be run until that is synced.
    checkpoint: bool = False
    state: Literal["running", "stopped", "ended"] = "running"
    breaches: Sequence[Breach] = ()  # to be entered once this segment is confirmed


class _Cut(NamedTuple):
    name: Name
    value: bytes
    at: float
    reports: list[tuple[Report, Progress]]
    reached: list[Progress]


class Log:
    """Segments are synced locally first. No round waits for the store, up to a bound."""

    def __init__(self, writer: str, store: Store, spool: Spool, backlog_bytes: int) -> None:
        self.count = self.synced = self.confirmed = 0  # segments
        self.progress: dict[int, Progress] = {}  # by island, as of the last cut
        self.reached: list[Progress] = []  # as of the last confirmed segment
        # The confirmed reports that call for an entry, each with the end of its segment.
        self.to_enter: deque[tuple[Report, Progress, int]] = deque()
        self.has_news = asyncio.Event()  # is set when ``to_enter`` grows
        self._writer, self._store, self._spool = writer, store, spool
        self._backlog: deque[_Cut] = deque()
        self._room = backlog_bytes
        self._was_cut, self._was_synced = asyncio.Event(), asyncio.Event()

    def cut(self, payload: bytes, reports: Iterable[Report] = ()) -> int:
        """Add a segment, and return its number."""
        name = Name(self._writer, self.count)
        told = [(report, self._advance(report)) for report in reports]
        progress = self.progress | {report.island: new for report, new in told}
        value = encode(name, Segment(reached := list(progress.values()), payload))
        self._backlog.append(_Cut(name, value, asyncio.get_running_loop().time(), told, reached))
        self.progress, self.count = progress, self.count + 1
        self._room -= len(value)
        self._was_cut.set()
        return name.number

    def has_room(self) -> bool:
        """Whether rounds may be run."""
        if self.synced < self.count:
            oldest = self._backlog[self.synced - self.confirmed]
            if asyncio.get_running_loop().time() - oldest.at >= SYNC_LAG_S:
                return False
        return self._room > 0

    async def sync_next(self) -> None:
        while self.synced == self.count:
            self._was_cut.clear()
            await self._was_cut.wait()
        cut = self._backlog[self.synced - self.confirmed]
        await self._spool.save(cut.name, cut.value)
        self.synced += 1
        self._was_synced.set()

    async def publish_next(self) -> None:
        while self.confirmed == self.synced:
            self._was_synced.clear()
            await self._was_synced.wait()
        cut = self._backlog[0]
        if await self._store.create(cut.name, cut.value) != cut.value:
            raise Superseded("the other hosts have taken over from this one")
        self._backlog.popleft()
        self._room += len(cut.value)
        self.confirmed, self.reached = self.confirmed + 1, cut.reached
        for report, progress in cut.reports:
            if report.breaches or report.state != "running":
                self.to_enter.append((report, progress, self.confirmed))
                self.has_news.set()
        if cut.name.number:
            await self._spool.drop(Name(self._writer, cut.name.number - 1))

    def _advance(self, report: Report) -> Progress:
        last = self.progress.get(report.island)
        if last is None or last.epoch != report.epoch:
            if not report.checkpoint:
                raise ValueError("an epoch must begin with a checkpoint")
            first_segment, checkpoint, first_round = self.count, self.count, report.rounds
        else:
            first_segment, first_round = last.first_segment, last.first_round
            checkpoint = self.count if report.checkpoint else last.checkpoint
        return Progress(
            report.island,
            report.epoch,
            first_segment,
            checkpoint,
            first_round,
            report.rounds,
            report.orders,
        )


async def entomb(store: Store, writer: str, length: int) -> tuple[int, list[Progress]] | None:
    """End a log that has at least so many names. None: it has another segment.

    Returns the tombstone's number, and how far the log's islands had got.
    """
    if await is_ended(store, writer, length):
        length -= 1
    else:
        name = Name(writer, length)
        standing = await store.create(name, encode(name, Tombstone()))
        if isinstance(decode_segment(name, standing), Segment):
            return None
    return length, (await read_segment(store, Name(writer, length - 1))).progress if length else []


async def is_ended(store: Store, writer: str, length: int) -> bool:
    if not length:
        return False
    last = Name(writer, length - 1)
    return isinstance(decode_segment(last, await store.fetch(last)), Tombstone)


async def read_segment(store: Store, name: Name) -> Segment:
    if isinstance(found := decode_segment(name, await store.fetch(name)), Tombstone):
        raise Damaged(f"{name} in the store is a tombstone, where a segment should be")
    return found


async def payloads(store: Store, writer: str, numbers: range) -> AsyncIterator[bytes]:
    for number in numbers:
        if payload := (await read_segment(store, Name(writer, number))).payload:
            yield payload
