"""Brings what each host has to tell its user to host 0, which tells that of the whole fleet."""

import secrets
import time
from collections import deque
from itertools import islice

from gridsieve.engine.cluster.client import Client
from gridsieve.engine.cluster.loop import until
from gridsieve.engine.cluster.messages import Listen, News
from gridsieve.engine.cluster.server import LONG_POLL_S
from gridsieve.records.observations import Contact, Observation
from gridsieve.system.watched import Watched

KEPT = 20_000  # for a host 0 that is away


class Newsroom:
    """Each start of host 0 hears each piece once, however often a connection breaks."""

    def __init__(self) -> None:
        self.last_heard: dict[int, float] = {}  # by host that is listened to; monotonic
        self._changed = Watched()
        self._name = 1 + secrets.randbits(62)  # of this start of this host
        self._told: deque[Observation] = deque(maxlen=KEPT)
        self._count = 0  # of all that it has told
        self._heard: list[Observation] = []  # from the others, and not yet passed on
        self._places: dict[int, tuple[int, int]] = {}  # by host: its name, and how much was heard

    def exchange(self, seen: list[Observation]) -> list[Observation]:
        with self._changed:
            if seen:
                self._told += seen
                self._count += len(seen)
                self._changed.notify_all()
            heard, self._heard = self._heard, []
        return heard

    async def answer(self, request: Listen) -> News:
        after = request.after if request.name == self._name else 0
        await until(self._changed, lambda: self._count > after, LONG_POLL_S * request.waits)
        with self._changed:
            newest = list(islice(reversed(self._told), self._count - after))
            return News(newest[::-1], self._name, self._count)

    async def listen(self, client: Client) -> None:
        answers = True

        async def step() -> None:
            nonlocal answers
            was_connected = client.is_connected  # then only a new connection can tell
            try:
                await self._ask(client, waits=answers, was_silent=not answers)
                answers = True
            except OSError:
                if answers and not was_connected:
                    answers = False
                    with self._changed:
                        self._heard.append(Contact(0, client.host, answers=False))
                raise

        self.last_heard[client.host] = time.monotonic()
        await client.repeat(step)

    async def catch_up(self, client: Client) -> None:
        """Hear all that a host has told so far."""
        await self._ask(client, waits=False)

    async def _ask(self, client: Client, waits: bool, was_silent: bool = False) -> None:
        host = client.host
        news = await client.ask(Listen(*self._places.get(host, (0, 0)), waits), News)
        name, before = self._places.get(host, (0, 0))
        before *= name == news.name
        new = max(0, news.count - before)
        self._places[host], self.last_heard[host] = (news.name, before + new), time.monotonic()
        with self._changed:
            if (missed := max(0, new - len(news.seen))) or was_silent:
                self._heard.append(Contact(0, host, answers=True, missed=missed))
            self._heard += news.seen[len(news.seen) - new + missed :]
