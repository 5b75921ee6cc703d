"""Awaits the other hosts and fetches their logs, at the end of a run or at any time after it."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing, suppress

from gridsieve.engine.cluster.backup import fetch
from gridsieve.engine.cluster.client import RETRY_S, Caller, Client, Refusal, words
from gridsieve.engine.cluster.loop import Job, Loop, Work, each
from gridsieve.engine.cluster.messages import (
    Claim,
    Done,
    Farewell,
    List,
    Listing,
    Obey,
    Release,
    Relieve,
    Status,
    Stay,
    Welcome,
)
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.orderbook import Offer
from gridsieve.records.orders import Stop
from gridsieve.system.interrupts import Interrupts

SILENT_SHARE = 1 / 3  # of --wait, for a host that is silent
_RUNNING = "it is still running"
_HOSTS_AT_ONCE = 8  # whose logs are fetched, as each batch on its way takes memory


class Collector:
    """Takes each host's log from that host, and then from the others what is still missing.

    ``ended``: this host has seen the run's end. ``last_heard`` is given by a host that has run
    until now. It counts each host's silence from then, and waits for any whose rounds go on.
    Without it, such a host gets thrice as long as one that is silent.
    """

    def __init__(
        self,
        loop: Loop,
        caller: Caller,
        held: HostLog,
        stop: Callable[[], Stop | None],
        ended: bool,
        last_heard: Mapping[int, float] | None = None,
    ) -> None:
        self._others = caller.hosts.others
        self.trouble = dict.fromkeys(self._others, "no answer")
        self.gatherers: set[int] = set()  # that want the logs too
        self._loop = loop
        self._caller = caller
        self._held = held
        self._stop = stop
        self._has_ended = ended
        self._last_heard = last_heard
        self._wait_s = caller.hosts.wait_s * SILENT_SHARE
        self._headway = self._began = time.monotonic()
        self._reached: set[int] = set()
        self._ended: set[int] = set()
        self._rounds: dict[int, float | None] = {}  # as each last told
        self._awaited = {host: asyncio.Event() for host in self._others}  # ended, or given up
        self._room = asyncio.Semaphore(_HOSTS_AT_ONCE)
        self._jobs: list[Job[None]] = []

    def await_ends(self, interrupts: Interrupts) -> list[int]:
        """Wait until each host has ended or is given up. Returns those that have ended.

        The others are kept waiting until ``close``.
        """
        self._with_each(self._others, lambda host: self._awaited[host].wait(), interrupts)
        return sorted(self._ended)

    def wins_vote(self, own: Server) -> bool:
        """After ``await_ends``. Host 0 wins no tie, as the other half may have replaced it."""
        return self.share_of_votes(own) > 1 / 2

    def share_of_votes(self, own: Server, alone: bool = False) -> float:
        here, votes = self._caller.hosts.here, set(own.left)

        async def ask(host: int) -> None:
            client = Client(self._caller, host)
            if await client.insist(lambda: client.ask(Claim(alone), Done), _twice_more()):
                votes.add(host)

        if self._loop.run(own.votes_for(here, alone)):
            votes.add(here)
        self._with_each(self._ended, ask, Interrupts())
        return len(votes) / (1 + len(self._others))

    def collect(self, interrupts: Interrupts, logs: bool = True) -> None:
        """Fetch the ``logs``, each as soon as its host has ended, and then release the hosts.

        Afterwards ``trouble`` names those that did not give all that was asked of them.
        """
        if logs:
            self._begin()
            self._held.forget_damaged()
            self._with_each(self._others, self._fetch_own, interrupts)
            self._with_each(self._reached, self._fetch_rest, interrupts)
        else:
            for host in self.await_ends(interrupts):
                del self.trouble[host]
        self._held.sync()
        release = Release(self.over)
        self._with_each(self._reached, lambda host: self._tell(host, release), interrupts)

    def dismiss(self, word: Farewell | Relieve) -> None:
        self._with_each(self._reached, lambda host: self._tell(host, word), Interrupts())
        self.close()

    def close(self) -> None:
        for job in self._jobs:
            job.close()

    @property
    def over(self) -> bool:
        """Whether the run is known to be, so that no host will rejoin it."""
        return self._has_ended or not self.trouble

    @property
    def some_run_on(self) -> bool:
        return _RUNNING in self.trouble.values()

    def _begin(self) -> None:
        for step in () if self._jobs else (self._await_end, self._keep):
            self._jobs.append(self._loop.start(each(self._others, step)))

    def _with_each(
        self, hosts: Iterable[int], step: Callable[[int], Work[object]], interrupts: Interrupts
    ) -> None:
        self._begin()
        with closing(self._loop.start(each(sorted(hosts), step))) as job:
            interrupts.linger(job.is_done, lambda: self._headway)

    async def _keep(self, host: int) -> None:
        """A host that is not asked gives up, and it may hold the only copy of another's log."""
        heard = (self._last_heard or {}).get(host, -math.inf)
        await asyncio.sleep(max(0.0, heard + self._wait_s - time.monotonic()))
        with Client(self._caller, host) as client:
            while True:
                with suppress(OSError):
                    await client.ask(Stay(), Done)
                await asyncio.sleep(self._wait_s)  # a third of its own wait

    async def _await_end(self, host: int) -> None:
        """Earlier silence counts only if some host answers: else this one may be cut off."""
        asked, alone_until = -math.inf, self._began + self._wait_s
        deadline = (self._last_heard or {}).get(host, self._began) + self._wait_s
        with Client(self._caller, host) as client:
            while asked < (deadline if self._reached else alone_until) and host not in self._ended:
                asked = time.monotonic()  # so it asks once more after a freeze, however long
                try:
                    if await self._is_worth_waiting_for(client):
                        deadline = time.monotonic() + self._wait_s
                except Refusal as error:
                    self.trouble[host] = str(error)
                    break
                except OSError as error:
                    self.trouble[host] = words(error)
                await asyncio.sleep(RETRY_S * (host not in self._ended))
        self._awaited[host].set()

    async def _is_worth_waiting_for(self, client: Client) -> bool:
        host, stop = client.host, self._stop()
        welcome = await client.ask(Status(), Welcome)
        self._reached.add(host)
        if welcome.gathering:
            self.gatherers.add(host)
        if welcome.started and stop and not welcome.stop:
            await client.ask(Obey(Offer(stop=stop)), Obey)
        if welcome.position == math.inf:
            self._ended.add(host)
            return False
        self.trouble[host] = _RUNNING
        before, self._rounds[host] = self._rounds.get(host), welcome.round
        if self._last_heard is None or welcome.round == before:
            return welcome.started and time.monotonic() < self._began + 2 * self._wait_s
        if stop:
            self._note_headway()
        return True

    async def _fetch_own(self, host: int) -> None:
        """A long fetch that breaks off is taken up again."""
        await self._awaited[host].wait()
        heard = asked = time.monotonic()
        with Client(self._caller, host) as client:
            while host in self._ended and asked < max(heard, self._headway) + self._wait_s:
                asked = time.monotonic()
                try:
                    await self._fetch(client, host)
                    del self.trouble[host]
                    return
                except (OSError, ValueError) as error:
                    self.trouble[host] = words(error)
                await asyncio.sleep(RETRY_S)

    async def _fetch_rest(self, host: int) -> None:
        client = Client(self._caller, host)
        await client.insist(lambda: self._fetch(client, None), _twice_more())

    async def _fetch(self, client: Client, whose: int | None) -> None:
        async with self._room:
            there = await client.ask(List(whose), Listing)
            await fetch(client, self._held, there.keys(), self._note_headway)

    def _note_headway(self) -> None:
        self._headway = time.monotonic()

    async def _tell(self, host: int, request: Release | Farewell | Relieve) -> None:
        if host not in self.trouble:
            client = Client(self._caller, host)
            await client.insist(lambda: client.ask(request, Done), _twice_more())


def _twice_more() -> Callable[[], bool]:
    return iter([True, True, False]).__next__
