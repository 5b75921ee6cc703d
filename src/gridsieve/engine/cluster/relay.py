"""Passes the operator's orders from host to host, so that none depends on where it was given.

A host offers what it has to each of its peers until that one has answered, also after its own
last round. The answer holds the peer's orders, which is how a host that was away learns them.
"""

from collections.abc import Iterable
from functools import partial
from threading import Condition, Thread

from gridsieve.engine.cluster.client import Caller, Client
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
        self._troubles: dict[int, type[OSError] | None] = {}  # how the last try failed
        self._closed = False
        self._serve(self._others if common is None else peers)
        dispatcher.listeners.append(self._on_orders)

    def unheard(self, wait_s: float) -> list[int]:
        """The hosts that have not said which orders they have, since this one started."""
        with self._changed:
            self._changed.wait_for(lambda: None not in self._told.values(), wait_s)
            return [host for host, told in self._told.items() if told is None]

    def has_passed_on(self, orders: Orders, wait_s: float, excuse: type[OSError]) -> bool:
        """Whether another host has these, so that they outlast this one."""

        def passed() -> bool:
            return any(known and known.covers(orders) for known in self._told.values())

        with self._changed:
            self._changed.wait_for(lambda: passed() or self.all_fail(excuse), wait_s)
            return passed()

    def all_fail(self, how: type[OSError]) -> bool:
        """Whether the last try with each of the other hosts ended so."""
        troubles = map(self._troubles.get, self._others)
        return all(trouble and issubclass(trouble, how) for trouble in troubles)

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
        orders, was_connected = dispatcher.orders, client.is_connected
        try:
            dispatcher.merge(client.ask(Obey(orders), Obey).orders)
        except OSError as error:
            if was_connected:  # it may have hung up long ago, so only a new connection can tell
                return
            self._learn(host, self._told[host], error)
            raise
        self._learn(host, orders, None)

    def _learn(self, host: int, told: Orders | None, trouble: OSError | None) -> None:
        with self._changed:
            self._told[host] = told
            self._troubles[host] = None if trouble is None else type(trouble)
            self._changed.notify_all()
