"""Copies a host's log to its backup, newest segment first. No new segment waits for any disk.

A host that has lost its disk gets its earlier log back from every host that may have been its
backup, so that there are two copies again.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client
from gridsieve.engine.cluster.loop import Tasks, until
from gridsieve.engine.cluster.messages import (
    Frames,
    Get,
    List,
    Listing,
    Put,
    Status,
    Stored,
    Tail,
    Welcome,
)
from gridsieve.engine.cluster.replication import CONNECTIONS, Replication, Target, Task
from gridsieve.engine.cluster.saved import of_rounds
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.recorder import SEGMENT_S
from gridsieve.records.orders import Stop
from gridsieve.records.segment import SegmentKey

_PATIENCE_S = 3 * SEGMENT_S  # so that a packet or two may be lost
_COMPARING_S = 3.0  # between two looks at the second copy of an absent host's log
_KEYS_AT_ONCE = 512


class Backup:
    """Carries out the tasks of a ``Replication``."""

    def __init__(
        self, caller: Caller, held: HostLog, candidates: list[int], preferred: Callable[[], Target]
    ) -> None:
        self.latest_start = 0  # of this host, as far as its backups know
        self.hear: Callable[[Stop], None] = lambda _: None
        self._here = caller.hosts.here
        self._held = held
        self._prefer = preferred
        self._seen = 0  # of the held keys
        self._clients = {
            (host, number): Client(caller, host)
            for host in candidates
            for number in range(CONNECTIONS)
        }
        self._free = list(self._clients)  # the longest unused first, so that none is hung up on
        newest = max(self._own(), default=SegmentKey(self._here, 0, 0))
        self._state = Replication(self._own, newest, candidates, _PATIENCE_S)

    async def run(self) -> None:
        with ExitStack() as connections:
            for client in self._clients.values():
                connections.enter_context(client)
            async with Tasks() as tasks:
                while True:
                    if taken := await until(self._held.changed, self._take, RETRY_S):
                        tasks.start(self._carry_out(*taken))

    def idle(self) -> bool:
        """Whether the backup has all of the log."""
        with self._updated() as state:
            return state.is_idle

    def has(self, key: SegmentKey) -> bool:
        with self._updated() as state:
            return state.has_copied(key)

    def _own(self) -> list[SegmentKey]:
        return of_rounds(self._held.of_host(self._here))

    @contextmanager
    def _updated(self) -> Iterator[Replication]:
        held = self._held
        with held.changed:
            new, self._seen = held.since(self._seen), held.count
            self._state.update(time.monotonic(), self._prefer(), new)
            yield self._state

    def _take(self) -> tuple[Task, int] | None:
        """A task, and the number of the connection for it."""
        with self._updated() as state:
            for host, number in self._free:
                if task := state.take(time.monotonic(), host, number):
                    self._free.remove((host, number))
                    return task, number
        return None

    async def _carry_out(self, task: Task, number: int) -> None:
        client, failed = self._clients[task.host, number], True
        with suppress(OSError, ValueError):
            await (self._send(client, task) if task.keys else self._compare(client))
            failed = False
        with self._held.changed:
            self._state.end(task, failed)
        await asyncio.sleep(RETRY_S * failed)
        with self._held.changed:
            self._free.append((task.host, number))
            self._held.changed.notify_all()

    async def _send(self, client: Client, task: Task) -> None:
        def answered(stored: Stored) -> None:
            if stored.stop:
                self.hear(stored.stop)
            with self._held.changed:
                self.latest_start = max(self.latest_start, stored.latest_start)
                self._state.answered(task.host)

        await send(client, self._held, task.keys, task.synced, answered)

    async def _compare(self, client: Client) -> None:
        def fetched() -> None:
            with self._held.changed:
                self._state.fetched(client.host)

        there = (await client.ask(List(self._here), Listing)).keys()
        with self._updated() as state:
            state.listed(client.host, there)
            self._held.changed.notify_all()
        await fetch(client, self._held, there[::-1], fetched)


async def keep_second_copy(caller: Caller, held: HostLog, host: int, others: list[int]) -> None:
    """While that host is away, its backup has the only copy of its log. This makes a second.

    ``others`` are its other candidates. As each of them does the same, two copies are kept up.
    """

    async def copy() -> bool:
        for other in others if held.of_host(host) else []:
            with suppress(OSError), Client(caller, other) as client:
                await send_lacking(client, held, host)
                return True
        return False

    due = 0.0  # the next comparison of the copies
    with Client(caller, host) as watched:
        while True:
            await asyncio.sleep(_PATIENCE_S)
            try:
                await watched.ask(Status(), Welcome)
                due = 0.0
            except OSError:
                if time.monotonic() > due and await copy():
                    due = time.monotonic() + _COMPARING_S


async def follow(client: Client, held: HostLog) -> None:
    """Copy the other host's own segments as they are cut."""
    last = SegmentKey(client.host, -1, 0)

    async def step() -> None:
        nonlocal last
        last = max([last, *held.add((await client.ask(Tail(last), Frames)).frames)])

    await client.repeat(step)


async def send(
    client: Client,
    held: HostLog,
    keys: list[SegmentKey],
    synced: bool,
    answered: Callable[[Stored], None] = lambda stored: None,
) -> None:
    """Copy these segments to the other host. ``answered`` hears of each batch."""
    while keys and (frames := await asyncio.to_thread(held.frames, keys)):
        answered(await client.ask(Put(frames, synced), Stored))
        keys = keys[len(frames) :]


async def send_lacking(
    client: Client,
    held: HostLog,
    whose: int | None,
    answered: Callable[[Stored], None] = lambda stored: None,
) -> None:
    """See to it that the other host has synced what is here of one host's log, or of all."""
    keys = held.keys if whose is None else held.of_host(whose)
    there = (await client.ask(List(whose), Listing)).keys()
    await send(client, held, sorted({*keys} - {*there}), True, answered)


async def fetch(
    client: Client,
    held: HostLog,
    keys: list[SegmentKey],
    fetched: Callable[[], None] = lambda: None,
) -> None:
    """Copy those of these segments that are not here. ``fetched`` hears of each batch."""
    for first in range(0, len(keys), _KEYS_AT_ONCE):
        while wanted := [key for key in keys[first : first + _KEYS_AT_ONCE] if key not in held]:
            frames = (await client.ask(Get(wanted), Frames)).frames
            if not frames:
                break
            await synced(held, held.add(frames))
            fetched()


async def synced(held: HostLog, keys: list[SegmentKey]) -> None:
    """Raises the disk's error, even for no keys."""
    await until(held.changed, lambda: held.is_synced(keys))
