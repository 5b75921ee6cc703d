"""Copies a host's log to its backup, newest segment first, without waiting for the local disk.

A host that has lost its disk gets its earlier log back, so that there are two copies again.
"""

import bisect
import time
from collections.abc import Callable, Iterator
from threading import Thread

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client
from gridsieve.engine.cluster.messages import Done, Frames, Get, List, Listing, Put
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.runfolder.segment import SegmentKey

CONNECTIONS = 8  # a lost packet holds up only the segment on its own connection
_BACKLOG_CONNECTIONS = 2  # so that a new backup's old segments leave room for the new ones
_RECENT = 16  # segments
_KEYS_AT_ONCE = 512

Target = tuple[int, int]  # a host and its incarnation: after a restart it may have lost its disk


class Backup:
    """``target`` says who the backup is now."""

    def __init__(self, caller: Caller, held: HostLog, target: Callable[[], Target]) -> None:
        self._caller = caller
        self._held = held
        self._choose = target
        self._target: Target | None = None
        self._listed = False  # whether it is known what the target has
        self._lacking: list[SegmentKey] = []  # in order, and not on their way
        self._sending = 0
        self._seen = 0  # of the held keys
        self._newest = SegmentKey(caller.hosts.here, 0, 0)
        self._closed = False
        for number in range(CONNECTIONS):
            Thread(target=self._serve, args=(number,), name="backup", daemon=True).start()

    def idle(self) -> bool:
        """Whether the backup has synced all of the log."""
        with self._held.changed:
            self._update()
            return self._listed and not self._lacking and not self._sending

    def close(self) -> None:
        with self._held.changed:
            self._closed = True

    def _serve(self, number: int) -> None:
        client: Client | None = None
        while (task := self._take(number)) is not None:
            target, key = task
            if client is None or client.host != target[0]:
                if client is not None:
                    client.close()
                client = Client(self._caller, target[0])
            try:
                if key is None:
                    there = client.ask(List(self._caller.hosts.here), Listing).keys()
                    self._learn(target, there)
                    for _ in fetch(client, self._held, there[::-1]):
                        if self._closed or target != self._target:
                            break
                else:
                    client.ask(Put(self._held.frames([key])), Done)
                self._settle(target, key)
            except (OSError, ValueError):
                self._settle(target, key, failed=True)
                time.sleep(RETRY_S)
        if client is not None:
            client.close()

    def _take(self, number: int) -> tuple[Target, SegmentKey | None] | None:
        """A segment to send; or none, to ask what the target has. None once it is closed."""
        with self._held.changed:
            while not self._closed:
                target = self._update()
                if self._lacking and (number < _BACKLOG_CONNECTIONS or self._is_recent()):
                    self._sending += 1
                    return target, self._lacking.pop()
                if not self._listed and number == 0:
                    self._sending += 1
                    return target, None
                self._held.changed.wait(RETRY_S if number < _BACKLOG_CONNECTIONS else 1.0)
        return None

    def _is_recent(self) -> bool:
        key, newest = self._lacking[-1], self._newest
        return key.incarnation == newest.incarnation and key.number > newest.number - _RECENT

    def _update(self) -> Target:
        """A new target gets the latest segments at once, and older ones after it has answered."""
        held, host = self._held, self._caller.hosts.here
        target = self._target if self._closed and self._target else self._choose()
        if target != self._target:
            self._target, self._listed, self._sending = target, False, 0
            self._seen, self._lacking = held.count, held.of_host(host)[-_RECENT:]
        for key in held.since(self._seen):
            if key.host == host and key.incarnation >= self._newest.incarnation:  # not fetched
                bisect.insort(self._lacking, key)
        self._seen = held.count
        self._newest = max([self._newest, *self._lacking[-1:]])
        return target

    def _learn(self, target: Target, there: list[SegmentKey]) -> None:
        with self._held.changed:
            if target == self._update():
                self._lacking = sorted({*self._held.of_host(self._caller.hosts.here)} - {*there})
                self._listed = True

    def _settle(self, target: Target, key: SegmentKey | None, failed: bool = False) -> None:
        with self._held.changed:
            if target == self._target:
                self._sending = max(0, self._sending - 1)
                if failed and key is None:
                    self._listed = False
                elif failed and key is not None:
                    bisect.insort(self._lacking, key)


def fetch(client: Client, held: HostLog, wanted: list[SegmentKey]) -> Iterator[None]:
    """Copy those of these segments that are not here. It yields after each batch."""
    while wanted := [key for key in wanted if key not in held]:
        frames = client.ask(Get(wanted[:_KEYS_AT_ONCE]), Frames).frames
        if not frames:
            return
        held.sync(held.add(frames))
        yield
