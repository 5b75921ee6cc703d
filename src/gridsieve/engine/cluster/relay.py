"""Passes the operator's orders from host to host, so that none depends on where it was given.

A host offers what it has to each of its peers until that one has answered, also after its own
last round. The answer holds the peer's orders, which is how a host that was away learns them.
"""

from collections.abc import Iterable
from functools import partial
from threading import Condition, Thread

from gridsieve.engine.cluster.client import Caller, Client, Refusal
from gridsieve.engine.cluster.messages import Obey
from gridsieve.engine.live.dispatcher import Dispatcher
from gridsieve.engine.live.orders import Orders


class Relay:
    """``common`` is what every host is known to have; None for a host that has been away."""

    def __init__(
        self, caller: Caller, dispatcher: Dispatcher, peers: list[int], common: Orders | None
    ) -> None:
        self._caller = caller
        self._dispatcher = dispatcher
        self._others = [
            host for host in range(len(caller.hosts.names)) if host != caller.hosts.here
        ]
        self._changed = Condition()
        self._told: dict[int, Orders | None] = dict.fromkeys(self._others, common)  # and answered
        self._served: set[int] = set()
        self._down: set[int] = set()  # their machines answer that they take no part
        self._closed = False
        self._serve(self._others if common is None else peers)
        dispatcher.listeners.append(self._on_orders)

    def unheard(self, wait_s: float) -> list[int]:
        """The hosts that have not said which orders they have, since this one started."""
        with self._changed:
            self._changed.wait_for(lambda: None not in self._told.values(), wait_s)
            return [host for host, told in self._told.items() if told is None]

    def has_passed_on_stop(self, wait_s: float) -> bool:
        """Whether another host has it, so that it outlasts this one; or no other runs."""

        def passed() -> bool:
            told = any(orders and orders.stop for orders in self._told.values())
            return told or len(self._down) == len(self._others)

        with self._changed:
            return self._changed.wait_for(passed, wait_s)

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify_all()

    def _on_orders(self, own: bool) -> None:
        """An order goes straight to every host from the one where it was given."""
        self._serve(self._others if own else [])

    def _serve(self, hosts: Iterable[int]) -> None:
        with self._changed:
            for host in set(hosts) - self._served:
                self._served.add(host)
                client = Client(self._caller, host)
                work = partial(self._exchange, client), lambda: not self._closed
                Thread(target=client.repeat, args=work, name="orders", daemon=True).start()
            self._changed.notify_all()

    def _exchange(self, client: Client) -> None:
        host, dispatcher = client.host, self._dispatcher
        with self._changed:
            self._changed.wait_for(lambda: self._closed or self._told[host] != dispatcher.orders)
            if self._closed:
                return
        orders = dispatcher.orders
        try:
            dispatcher.merge(client.ask(Obey(orders), Obey).orders)
        except OSError as error:
            self._learn(host, self._told[host], isinstance(error, ConnectionRefusedError | Refusal))
            raise
        self._learn(host, orders, False)

    def _learn(self, host: int, told: Orders | None, down: bool) -> None:
        with self._changed:
            self._told[host] = told
            self._down = self._down | {host} if down else self._down - {host}
            self._changed.notify_all()
