"""Brings the live page its glances at the other hosts' segments."""

from contextlib import suppress

from gridsieve.engine.cluster.client import Pool
from gridsieve.engine.cluster.loop import Job, Loop
from gridsieve.engine.cluster.messages import Glances, Look
from gridsieve.engine.live.operator import Wish
from gridsieve.records.segment import SegmentKey


class Lookout:
    """For one reader. It waits for no host, so one that is away holds up no other's news."""

    def __init__(self, loop: Loop, pool: Pool, hosts: list[int]) -> None:
        self._loop, self._pool, self._hosts = loop, pool, hosts
        self._asked: dict[int, Job[bytes]] = {}

    def look(self, wish: Wish) -> list[bytes]:
        """The answers that have come since the last call."""
        for host in self._hosts - self._asked.keys():
            request = Look(wish.after.get(host, SegmentKey(host, -1, 0)), wish.drawn)
            self._asked[host] = self._loop.start(self._ask(host, request))
        done = [host for host, job in self._asked.items() if job.is_done()]
        return [body for host in done if (body := self._asked.pop(host).result())]

    async def _ask(self, host: int, request: Look) -> bytes:
        with suppress(OSError):
            return (await self._pool.ask(host, request, Glances)).body
        return b""
