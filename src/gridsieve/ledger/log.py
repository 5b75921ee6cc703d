"""A writer's log: how its segments reach its own disk and then the store, and how it is ended."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, Protocol

from gridsieve.errors import Superseded
from gridsieve.ledger.entries import Head, Progress, Segment, Tombstone, decode_segment, encode
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Damaged, Name, Store

SYNC_LAG_S = 2.0  # time waits for a disk that is further behind
BACKLOG_BYTES = 128 << 20  # and for a store that lacks more
HELD_S = 1.0  # a segment takes further cuts for so long, while the store is busy with another
_JOINED_BYTES = 8 << 20  # or until it has so many

Joiner = Callable[[list[bytes]], bytes]  # makes one payload of several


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


@dataclass
class _Pending:
    """A segment that the store lacks."""

    name: Name
    cut_at: float
    news_at: float | None = None  # of its first cut in which an island got further
    payloads: list[bytes] = field(default_factory=list)
    size: int = 0
    reports: list[tuple[Report, Progress]] = field(default_factory=list)
    reached: list[Progress] = field(default_factory=list)
    value: bytes = b""  # from when it takes no more cuts


class Log:
    """Segments are synced locally first. No round waits for the store, up to a bound.

    Cuts that come while the disk or the store is busy share a segment.
    """

    def __init__(
        self,
        writer: str,
        ledger: Ledger,
        store: Store,
        spool: Spool,
        backlog_bytes: int,
        join: Joiner,
        held_s: float = HELD_S,
    ) -> None:
        self.count = self.synced = self.confirmed = 0  # segments
        self.progress: dict[int, Progress] = {}  # by island, as of the last cut
        self.reached: list[Progress] = []  # as of the last confirmed segment
        # The confirmed reports that call for an entry, each with the end of its segment.
        self.to_enter: deque[tuple[Report, Progress, int]] = deque()
        self.has_news = asyncio.Event()  # is set when ``to_enter`` grows
        self._writer, self._ledger, self._store, self._spool = writer, ledger, store, spool
        self._backlog: deque[_Pending] = deque()
        self._room, self._join, self._held_s = backlog_bytes, join, held_s
        self._reported: dict[int, Report] = {}  # the last, by island
        self._may_sync, self._was_synced = asyncio.Event(), asyncio.Event()

    def cut(self, payload: bytes, reports: Iterable[Report] = ()) -> int:
        """Returns the number of its segment."""
        last, now = self._backlog[-1] if self._backlog else None, asyncio.get_running_loop().time()
        if last is None or last.value or last.size + len(payload) > _JOINED_BYTES:
            last = _Pending(Name(self._writer, self.count), now)
        told = [(report, self._advance(report, last.name.number)) for report in reports]
        if last.name.number == self.count:
            self._backlog.append(last)
            self.count += 1
        for report, progress in told:
            self.progress[report.island], plain = progress, report._replace(checkpoint=False)
            if last.news_at is None and plain != self._reported.get(report.island):
                last.news_at = now
            self._reported[report.island] = plain
        last.payloads.append(payload)
        last.reports += told
        last.reached = list(self.progress.values())
        last.size += len(payload)
        self._room -= len(payload)
        self._may_sync.set()
        return last.name.number

    def hurry(self) -> None:
        """From now on, no segment waits for further cuts."""
        self._held_s = 0.0
        self._may_sync.set()

    def has_room(self) -> bool:
        """Whether rounds may be run. What is cut while they wait does not prolong that."""
        now = asyncio.get_running_loop().time()
        unsynced = (self._backlog[at - self.confirmed] for at in range(self.synced, self.count))
        if any(one.news_at is not None and now - one.news_at >= SYNC_LAG_S for one in unsynced):
            return False
        return self._room > 0

    async def sync_next(self) -> None:
        while (due_at := self._sync_due_at()) != 0:
            self._may_sync.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout_at(due_at):
                    await self._may_sync.wait()
        cut = self._backlog[self.synced - self.confirmed]
        payload = self._join(cut.payloads) if cut.payloads[1:] else cut.payloads[0]
        cut.value = encode(cut.name, Segment(cut.reached, payload, self._ledger.head))
        cut.payloads.clear()
        overhead = max(0, len(cut.value) - cut.size)
        cut.size, self._room = cut.size + overhead, self._room - overhead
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
        self._room += cut.size
        self.confirmed, self.reached = self.confirmed + 1, cut.reached
        self._may_sync.set()
        for report, progress in cut.reports:
            if report.breaches or report.state != "running":
                self.to_enter.append((report, progress, self.confirmed))
                self.has_news.set()
        if cut.name.number:
            await self._spool.drop(Name(self._writer, cut.name.number - 1))

    def _sync_due_at(self) -> float | None:
        """0 for at once, and None while there is nothing to sync."""
        if self.synced == self.count:
            return None
        due_at = self._backlog[-1].cut_at + self._held_s
        is_held = self.confirmed < self.synced == self.count - 1
        return due_at if is_held and due_at > asyncio.get_running_loop().time() + 1e-3 else 0

    def _advance(self, report: Report, number: int) -> Progress:
        last = self.progress.get(report.island)
        if last is None or last.epoch != report.epoch:
            if not report.checkpoint:
                raise ValueError("an epoch must begin with a checkpoint")
            first_segment, checkpoint, first_round = number, number, report.rounds
        else:
            first_segment, first_round = last.first_segment, last.first_round
            checkpoint = number if report.checkpoint else last.checkpoint
        return Progress(
            report.island,
            report.epoch,
            first_segment,
            checkpoint,
            first_round,
            report.rounds,
            report.orders,
        )


async def entomb(store: Store, name: Name, head: Head) -> bool:
    """End a log with this name. False: it has a segment there."""
    standing = await store.create(name, encode(name, Tombstone(head)))
    return isinstance(decode_segment(name, standing), Tombstone)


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
