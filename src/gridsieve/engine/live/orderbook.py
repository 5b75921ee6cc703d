"""The ledger's orders as one host has read them, each with what it does to the list of events."""

from itertools import islice
from typing import NamedTuple

from gridsieve.ledger.state import Ledger
from gridsieve.records import orders
from gridsieve.records.agenda import Agenda, Changes
from gridsieve.records.orders import Stop
from gridsieve.scenario.model import Event


class Entered(NamedTuple):
    id: str
    islands: list[int]
    changes: Changes  # its own event is the first. A stop has none.

    @property
    def number(self) -> int:
        return next(iter(self.changes))

    @property
    def event(self) -> Event:
        return self.changes[self.number]


class OrderBook:
    def __init__(self, planned: list[Event]) -> None:
        self.agenda = Agenda(planned)
        self.entered: list[Entered] = []
        self.stops: list[Stop] = []  # one that was given here counts before it is entered
        self.last_starts: dict[int, int] = {}  # by island: the round of its last injected event

    def read(self, ledger: Ledger) -> None:
        if len(ledger.orders) <= len(self.entered):
            return
        for entry in islice(ledger.orders.values(), len(self.entered), None):
            order, changes = orders.of(entry), Changes()
            if isinstance(order, Stop):
                self.add_stop(order)
            else:
                changes = self.agenda.add(order.event)
                self.last_starts |= dict.fromkeys(entry.islands, order.event.at)
            self.entered.append(Entered(entry.id, entry.islands, changes))

    def add_stop(self, stop: Stop) -> None:
        if stop not in self.stops:
            self.stops.append(stop)
