"""Carries the offers of this host's order book, so that no order depends on where it was given.

A host swaps offers with each of its peers for as long as it owes them one, also after its own last
round. Once it has rejoined or given an order it does so with every host, and likewise with any that
calls. Those links last only until all is settled, or else there would be one for each pair.
"""

import asyncio
import math
import time
from collections.abc import Iterable
from functools import partial

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client, Refusal
from gridsieve.engine.cluster.loop import Tasks, until
from gridsieve.engine.cluster.messages import Obey
from gridsieve.engine.live.dispatcher import Dispatcher

LEASE_S = 10.0  # so that orders which follow each other need no new connections


class Relay:
    def __init__(self, caller: Caller, dispatcher: Dispatcher) -> None:
        self._others = caller.hosts.others
        self._caller = caller
        self._dispatcher = dispatcher
        self._book, self._changed = dispatcher.book, dispatcher.changed
        self._leases: dict[int, float] = {}  # by host: until when its link is kept in any case
        self._unlinked: list[int] = []  # those of them that have no task yet
        self._troubles: dict[int, OSError] = {}  # how the last try failed

    async def run(self) -> None:
        async with Tasks() as links:
            while await until(self._changed, lambda: self._unlinked):
                links.start(self._link(self._unlinked.pop()))

    def serve(self, hosts: Iterable[int], for_good: bool = False) -> None:
        lease = math.inf if for_good else time.monotonic() + LEASE_S
        with self._changed:
            for host in hosts:
                self._unlinked += [host] * (host not in self._leases)
                self._leases[host] = max(lease, self._leases.get(host, lease))
            self._changed.notify_all()

    def answer(self, host: int, request: Obey) -> Obey:
        with self._dispatcher.changing() as book:
            book.take(host, request.offer)
            if host not in self._leases:  # or each end would keep renewing the other's
                self.serve([host])
            return Obey(book.offer(host))

    def ask_all(self) -> int:
        """Returns the question, for ``has_heard``."""
        with self._dispatcher.changing() as book:
            self.serve(self._others)
            return book.ask()

    def has_heard(self, hosts: Iterable[int], question: int) -> bool:
        """Whether each of these has given all of its orders, or cannot be reached."""
        with self._changed:
            return all(
                self._book.has_answered(at, question) or at in self._troubles for at in hosts
            )

    def reaches_another(self, wait_s: float) -> bool:
        """Whether any host answers now. This one then has all of that one's orders."""
        question = self.ask_all()
        with self._changed:
            answers = partial(self._book.has_answered, question=question)
            return self._changed.wait_for(lambda: any(map(answers, self._others)), wait_s)

    def passes_stop_on(self, wait_s: float) -> bool:
        """Only a host itself can say that it takes no part: a firewall too refuses connections."""

        def is_done() -> bool:
            refusals = (isinstance(self._troubles.get(host), Refusal) for host in self._others)
            return any(map(self._book.has_a_stop, self._others)) or all(refusals)

        with self._changed:
            return self._changed.wait_for(is_done, wait_s)

    async def _link(self, host: int) -> None:
        with Client(self._caller, host) as client:
            while self._keeps(host):
                if await until(self._changed, partial(self._book.owes, host), LEASE_S):
                    await self._swap(client)

    def _keeps(self, host: int) -> bool:
        with self._changed:
            is_needed = self._book.owes(host) or not self._book.is_settled
            if not is_needed and time.monotonic() > self._leases[host]:
                del self._leases[host]
                self._troubles.pop(host, None)
            return host in self._leases

    async def _swap(self, client: Client) -> None:
        host, book, was_connected = client.host, self._book, client.is_connected
        with self._changed:
            offer = book.offer(host)
        try:
            answer = await client.ask(Obey(offer), Obey)
        except OSError as error:
            if not was_connected:  # else it may have hung up long ago, and only a new one can tell
                with self._changed:
                    self._troubles[host] = error
                    self._changed.notify_all()
                await asyncio.sleep(RETRY_S)
            return
        with self._dispatcher.changing():
            self._troubles.pop(host, None)
            book.take(host, answer.offer)
