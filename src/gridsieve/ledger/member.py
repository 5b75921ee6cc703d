"""One writer's part in a run: it joins, logs, follows the ledger, and takes over from the dead.

All of it runs on one event loop. Each step reads what is to be done off the ledger, so a step whose
answer was lost is simply taken again.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve.errors import Superseded
from gridsieve.ledger import placement, proof
from gridsieve.ledger.entries import (
    Abandon,
    Break,
    ChangeVoters,
    Decline,
    End,
    Entry,
    Fence,
    Join,
    Note,
    Order,
    Progress,
    Release,
    Segment,
    Start,
    Strand,
    Takeover,
    Tombstone,
    Verdict,
    decode_segment,
    encode,
)
from gridsieve.ledger.log import (
    BACKLOG_BYTES,
    HELD_S,
    Joiner,
    Log,
    Report,
    Spool,
    entomb,
    read_segment,
)
from gridsieve.ledger.proof import read
from gridsieve.ledger.state import Ledger, Span, Writer
from gridsieve.ledger.store import (
    LEDGER,
    Damaged,
    Inconsistent,
    KeepersGone,
    Name,
    NoMajority,
    Store,
    Voter,
)
from gridsieve.ledger.watch import Pulse, Watch

_LOOKS = 30  # at another writer's log within the wait, unless a tick is longer
_QUIET_LOOKS = 3


@dataclass(frozen=True)
class Settings:
    capacity: int  # the controllers that this host can run at full pace
    hosts: int = 1  # islands are placed once so many have joined, or after ``wait_s``
    wait_s: float = 30.0  # for a silent writer, while the store answers
    tick_s: float = 0.25  # between two looks at the store
    backlog_bytes: int = BACKLOG_BYTES
    join: Joiner = b"".join
    index: int = 0  # these two are for its ``Join``
    name: str = ""


class Duty(NamedTuple):
    """An island that this writer is to run."""

    epoch: int
    base: Span | None  # where it left off. Its state is in the segments from that checkpoint on.
    helpers: list[str]
    orders: list[Order]
    is_wanted: bool  # by another host, so it is to be reported as stopped


class Member:
    """A host whose writer is fenced goes on as a new member, with the same ledger and store."""

    def __init__(
        self, id: str, me: Voter, settings: Settings, ledger: Ledger, store: Store, spool: Spool
    ) -> None:
        self.id, self.me, self.ledger = id, me, ledger
        held_s = min(HELD_S, settings.wait_s / 3)  # so that no host passes for silent by that
        self.log = Log(self.id, ledger, store, spool, settings.backlog_bytes, settings.join, held_s)
        self.trouble: OSError | None = None  # why the last segment could not be published
        self.entry_trouble: OSError | None = None  # why the last entry could not be made
        self._entry_failed_at = -math.inf
        self._settings, self._store, self._spool = settings, store, spool
        self._appending, self._random = asyncio.Lock(), Random(id)
        self._look_s = max(settings.tick_s, settings.wait_s / _LOOKS)
        self._watch = Watch(_QUIET_LOOKS * self._look_s)
        self._spooled: dict[Name, bytes] = {}  # by earlier starts on this disk
        self.answered_s = 0.0  # the time since joining in which the store has answered
        self._confirmed_at = -math.inf  # its last segment
        self._has_relieved = self._is_leaving = self._has_company = False

    async def begin(self, start: Start) -> None:
        """Enter this as entry 0, unless there is one. After an ``OSError``, call it again."""
        ledger = self.ledger
        await proof.read_all(self._store, ledger)
        if not ledger.entries:
            first = replace(start, voters=await self._store.first_voters())
            await self._append(lambda: None if ledger.entries else first)

    async def prove(self) -> None:
        """Before ``enroll``, whose entry could take the place of a lost one.

        It checks this host's logs. Each of the others is checked before it is fenced.
        """
        store, ledger = self._store, self.ledger
        await proof.read_all(store, ledger)
        for writer in ledger.on_host(self.me.host) if ledger.verdict is None else ():
            try:
                await proof.last_of(store, ledger, writer, await proof.log_length(store, writer))
            except Inconsistent:
                raise
            except (Damaged, NoMajority):  # that costs only its islands
                pass

    async def enroll(self) -> None:
        """Join a run that has begun, unless it has its verdict. Likewise after an ``OSError``."""
        ledger, me, own = self.ledger, self.me, self._settings

        def next_entry() -> Join | None:
            if ledger.verdict is not None or self.id in ledger.writers:
                return None
            keepers = ledger.keepers(me.host, [me]) if ledger.voters[-1] else []
            keepers = [one.on_any_copy() for one in keepers]  # as after a backup is put back
            return Join(self.id, me, own.capacity, keepers, own.index, own.name)

        await self._append(next_entry)
        await self._survey()

    async def run(self) -> Verdict:
        """Until the verdict. Raises ``Superseded`` once this writer is fenced or has left.

        An ``OSError`` is the local disk's. A store that does not answer is tried again.
        """
        if self.ledger.verdict is not None:
            return self.ledger.verdict
        self._began_at = _now()
        steps = self.log.sync_next, self._publish, self._follow, self._enter, self._look
        tasks = [asyncio.create_task(self._repeat(step)) for step in steps]
        try:
            await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        assert self.ledger.verdict is not None
        return self.ledger.verdict

    def duties(self) -> dict[int, Duty]:
        duties = {}
        for number in sorted(self._writer.owns if self._writer.live else ()):
            island = self.ledger.islands[number]
            base = island.spans[-1] if island.spans else None
            is_wanted = island.successor is not None
            duties[number] = Duty(
                island.epoch, base, [*island.helpers], [*island.orders], is_wanted
            )
        return duties

    def is_entering(self) -> bool:
        """Whether an entry is under way, or has lately failed and may be tried again."""
        return self._appending.locked() or _now() < self._entry_failed_at + self._settings.wait_s

    def is_to_conclude(self) -> bool:
        """Any host may enter the verdict, but one is enough to merge the outcomes."""
        return next(self.ledger.live(), None) is self._writer and self.ledger.is_over()

    async def order(self, id: str, make: Callable[[Ledger], tuple[list[int], bytes]]) -> Order:
        """``make`` checks the order against the ledger, and gives its islands and payload.

        It is asked again whenever another entry comes first. After an ``OSError``, the order may
        still be entered: give it again with the same id to find out.
        """

        def next_entry() -> Order | None:
            if id in self.ledger.orders:
                return None
            return Order(self.id, id, *make(self.ledger))

        await read(self._store, self.ledger)
        await self._append(next_entry)
        return self.ledger.orders[id]

    async def note(self, topic: str, make: Callable[[Ledger], bytes | None]) -> None:
        """Enter what ``make`` finds missing, until it finds nothing or this writer is out."""

        def next_entry() -> Note | None:
            payload = make(self.ledger)
            return None if payload is None else Note(self.id, topic, payload)

        await self._append_own(next_entry)

    async def decline(self, epochs: Mapping[int, int]) -> bool:
        """These epochs, of which it has logged nothing. False if it is to fail instead."""

        def next_entry() -> Decline | None:
            islands = self._current(epochs)
            may_stay = len(islands) < len(self._writer.runs) or self.ledger.may_idle(self._writer)
            return Decline(self.id, islands) if islands and may_stay else None

        self._has_relieved = True
        await self._append_own(next_entry)
        return not self._current(epochs)

    async def abandon(self, epochs: Mapping[int, int]) -> None:
        def next_entry() -> Abandon | None:
            return Abandon(self.id, islands) if (islands := self._current(epochs)) else None

        await self._append_own(next_entry)

    async def conclude(self, payload: bytes, as_of: int) -> Verdict | None:
        """Returns the run's one verdict, which may be another host's.

        The payload was made from the first ``as_of`` entries. None: a later one may bear on it.
        """

        def next_entry() -> Verdict | None:
            later = self.ledger.entries[as_of:]
            is_same = all(isinstance(one, Join | ChangeVoters) for one in later)
            return Verdict(self.id, payload) if is_same and not self.ledger.verdict else None

        await self._append(next_entry)
        return self.ledger.verdict

    def leave(self) -> None:
        """After the last cut. Once all is saved, the writer fences itself, and ``run`` raises."""
        self._is_leaving = True
        self.log.hurry()
        self.log.has_news.set()

    @property
    def _writer(self) -> Writer:
        return self.ledger.writers[self.id]

    def _current(self, epochs: Mapping[int, int]) -> list[int]:
        """The islands that this writer still runs in these epochs."""
        islands = self.ledger.islands
        return [at for at in sorted(self._writer.runs) if islands[at].epoch == epochs.get(at)]

    async def _survey(self) -> None:
        """Read what earlier starts have left. A damaged segment is as if the power had failed."""
        for name, value in (await self._spool.load()).items():
            with suppress(Damaged):
                segment = decode_segment(name, value)
                if name.series in self.ledger.writers and isinstance(segment, Segment):
                    self._spooled[name] = value

    async def _tidy(self) -> None:
        for name in list(self._spooled):
            if self.ledger.writers[name.series].end is not None:
                await self._spool.drop(name)
                del self._spooled[name]

    async def _append(self, next_entry: Callable[[], Entry | None]) -> None:
        """Enter what ``next_entry`` makes of the ledger, for as long as it makes anything.

        Hosts that lose pause at random, for longer each time, so that they come to take turns.
        """
        rivals = 1
        async with self._appending:
            while (entry := next_entry()) is not None:
                self.ledger.check(entry)
                name = Name(LEDGER, len(self.ledger))
                value = encode(name, replace(entry, follows=self.ledger.head))
                began = _now()
                try:
                    standing = await self._store.create(name, value)
                except OSError as error:
                    self.entry_trouble, self._entry_failed_at = error, _now()
                    raise
                self.entry_trouble = None
                self.ledger.learn(name.number, standing)
                if standing != value:
                    rivals = min(2 * rivals, self._settings.hosts)
                    pause_s = min((_now() - began) * rivals, self._settings.wait_s / 8)
                    await asyncio.sleep(self._random.uniform(0, pause_s))
                    await read(self._store, self.ledger)

    async def _append_own(self, next_entry: Callable[[], Entry | None]) -> None:
        """For the steps of ``run``, which have nothing to add once it is to end."""
        ledger = self.ledger
        await self._append(
            lambda: next_entry() if self._writer.live and not ledger.verdict else None
        )

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while self.ledger.verdict is None:
            if not self._writer.live:
                raise Superseded("this host is no longer part of the run")
            await step()

    async def _publish(self) -> None:
        try:
            await self.log.publish_next()
            self.trouble = None
            self._count_answered_time()
        except OSError as error:
            self.trouble = error
            silent_s = _now() - max(self._confirmed_at, self._began_at)
            if isinstance(error, KeepersGone) and silent_s >= self._settings.wait_s:
                await self._give_up_log()
            await asyncio.sleep(self._settings.tick_s)

    async def _give_up_log(self) -> None:
        """Nobody could fence it, so its islands would be lost. This way they go on elsewhere."""
        fence = Fence(self.id, self.id, self.log.confirmed, self.log.reached)
        while self._writer.live and self.ledger.verdict is None:
            with suppress(OSError):
                await self._append_own(lambda: self._next_report() or fence)
            await asyncio.sleep(self._settings.tick_s)

    def _count_answered_time(self) -> None:
        """Time counts only while this writer's own log grows, and a long gap counts as one tick.

        Else all hosts would fence each other after an outage of the store.
        """
        elapsed_s, self._confirmed_at = _now() - self._confirmed_at, _now()
        is_gap = elapsed_s > self._settings.wait_s / 4
        self.answered_s += self._settings.tick_s if is_gap else elapsed_s

    async def _follow(self) -> None:
        """Read the ledger. A writer with nothing to log still shows that it lives."""
        count = self.log.count
        await asyncio.sleep(self._settings.tick_s)
        for island, progress in list(self.log.progress.items()):
            if not self.ledger.is_current(self.id, progress):
                del self.log.progress[island]
        is_idle = count == self.log.count == self.log.confirmed and not self._is_leaving
        if is_idle and _now() >= self._confirmed_at + self._look_s - self._settings.tick_s:
            self.log.cut(b"")
        with suppress(OSError):
            await read(self._store, self.ledger)

    async def _enter(self) -> None:
        self.log.has_news.clear()
        with suppress(OSError):
            is_saved = self._is_leaving and self.log.confirmed == self.log.count
            await self._append_own(self._next_entry)
            if is_saved:
                await self._fence(self._writer, self.log.count)
                return
        with suppress(TimeoutError):
            async with asyncio.timeout(self._settings.tick_s):
                await self.log.has_news.wait()

    def _next_entry(self) -> Entry | None:
        ledger, author = self.ledger, self.id
        if entry := self._next_report():
            return entry
        if self._is_leaving:
            return None
        if ledger.voters[-1]:
            wanted = ledger.wanted_voters()
            is_due = wanted != ledger.voters[-1] and self.me in wanted
            if is_due and not self._store.would_refuse(wanted):
                return ChangeVoters(author, wanted)
        self._has_company = self._has_company or self._have_all_come()
        if ledger.vacant:
            if self._has_company and (placements := placement.place(ledger)):
                return Takeover(author, placements)
        elif not self._has_relieved and len(ledger.on_host(self.me.host)) == 1:
            own = self._writer
            if moves := placement.reinforce(ledger, own) or placement.relieve(ledger, own):
                return Takeover(author, moves)
            self._has_relieved = True
        return None

    def _have_all_come(self) -> bool:
        """Or else have been waited for, by this host or by one that has placed islands since."""
        since = self.ledger.entries[self._writer.joined :]
        return (
            self.answered_s >= self._settings.wait_s
            or len({writer.host for writer in self.ledger.live()}) >= self._settings.hosts
            or any(isinstance(entry, Takeover) for entry in since)
        )

    def _next_report(self) -> Entry | None:
        """Breaks come first, since an island's owner alone may enter them."""
        ledger, author, reports = self.ledger, self.id, self.log.to_enter
        while reports:
            report, progress, end = reports[0]
            if ledger.is_current(author, progress):
                for breach in report.breaches:
                    if breach.promise not in ledger.islands[report.island].breaks:
                        return Break(author, report.island, *breach, end)
                if self._closes(report, progress):
                    closing = (one for one in reports if one[2] == end and self._closes(*one[:2]))
                    alike = {
                        its.island: new for its, new, _ in closing if its.state == report.state
                    }
                    kind = End if report.state == "ended" else Release
                    return kind(author, end, list(alike.values()))
            reports.popleft()
        return None

    def _closes(self, report: Report, progress: Progress) -> bool:
        if report.state == "running" or not self.ledger.is_current(self.id, progress):
            return False
        breaks = self.ledger.islands[report.island].breaks
        is_told = all(breach.promise in breaks for breach in report.breaches)
        return is_told and (report.state == "stopped" or self.ledger.has_obeyed(progress))

    async def _look(self) -> None:
        """Take over from this host's earlier starts at once, and from others that stay silent."""
        earlier = [
            one for one in self.ledger.on_host(self.me.host) if one.joined < self._writer.joined
        ]
        before = ((one.id, one.live) for one in self.ledger.before(self._writer))
        watched = self._watch.widen(before, self.answered_s)
        await _each(map(self._succeed, earlier))
        await self._tidy()
        await _each(self._look_at(self.ledger.writers[id], pulse) for id, pulse in watched.items())
        await asyncio.sleep(self._look_s)

    async def _look_at(self, writer: Writer, pulse: Pulse) -> None:
        wait_s, ledger = self._settings.wait_s, self.ledger
        as_of = len(ledger)
        try:
            pulse.see(length := await self._store.length(writer.id, pulse.length or 0))
            if pulse.silent_s >= wait_s:
                pulse.see(await self._fence(writer, length))  # the reads may have been out of date
        except (NoMajority, Damaged, FileNotFoundError):
            if pulse.silent_s >= 2 * wait_s and not self._store.write_off_keepers(writer.id):
                strand = Strand(self.id, writer.id)  # unless an entry turns up that its log needs
                await self._append_own(
                    lambda: strand if writer.live and len(ledger) == as_of else None
                )

    async def _succeed(self, writer: Writer) -> None:
        with suppress(Damaged):  # it is silent too, and so will be stranded
            length = await self._store.length(writer.id)
            while writer.end is None and length < (length := await self._fence(writer, length)):
                pass

    async def _fence(self, writer: Writer, length: int) -> int:
        """Unless its log is longer: it returns the length that it has found.

        What the writer has left on this disk is published first.
        """
        store, ledger, name = self._store, self.ledger, Name(writer.id, length)
        if (found := await proof.log_length(store, writer, length)) > length:
            return found
        end, last = length, await proof.last_of(store, ledger, writer, length)
        if isinstance(last, Tombstone):
            end -= 1
            last = await read_segment(store, Name(writer.id, end - 1)) if end else None
        elif (value := self._spooled.get(name)) is not None:
            await store.create(name, value)
            return length + 1
        elif not await entomb(store, name, ledger.head):
            return length + 1
        fence = Fence(self.id, writer.id, end, last.progress if last else [])
        await self._append_own(lambda: fence if writer.end is None else None)
        return length


async def _each(steps: Iterable[Awaitable[None]]) -> None:
    """At once. Those for which the store did not answer are taken again at the next look."""
    for outcome in await asyncio.gather(*steps, return_exceptions=True):
        if isinstance(outcome, BaseException) and not isinstance(outcome, OSError):
            raise outcome


def _now() -> float:
    return asyncio.get_running_loop().time()
