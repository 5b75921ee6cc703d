"""Copies a host's log to its backup, newest segment first, without waiting for the local disk."""

import bisect
import time
from collections.abc import Callable
from threading import Thread

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client
from gridsieve.engine.cluster.messages import Done, Keys, List, Put
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.runfolder.segment import SegmentKey

CONNECTIONS = 8  # a lost packet holds up only the segment on its own connection
_BACKLOG_CONNECTIONS = 2  # so that a new backup's old segments leave room for the new ones
_RECENT = 16  # segments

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
        self._older: list[SegmentKey] = []  # that a new target may or may not have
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
                    self._learn(target, client.ask(List(self._caller.hosts.here), Keys))
                else:
                    client.ask(Put(self._held.frames([key])), Done)
                    self._settle(target, None)
            except OSError:
                self._settle(target, key)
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
            self._seen, self._lacking = len(held.keys), held.of_host(host)[-_RECENT:]
            self._older = held.of_host(host)[:-_RECENT]
        for key in held.keys[self._seen :]:
            if key.host == host:
                bisect.insort(self._lacking, key)
        self._seen = len(held.keys)
        self._newest = max([self._newest, *self._lacking[-1:]])
        return target

    def _learn(self, target: Target, there: Keys) -> None:
        with self._held.changed:
            if target == self._target and not self._listed:
                self._lacking = sorted({*self._lacking, *self._older} - set(there.keys()))
                self._listed = True
            self._settle(target, None)

    def _settle(self, target: Target, unsent: SegmentKey | None) -> None:
        with self._held.changed:
            if target == self._target:
                self._sending = max(0, self._sending - 1)
                if unsent is not None:
                    bisect.insort(self._lacking, unsent)
