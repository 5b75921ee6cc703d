"""The operator's orders, as one host's workers get them."""

import os
import pickle
from collections.abc import Sequence
from io import BytesIO
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve._native.udp import Port
from gridsieve.records.agenda import Agenda
from gridsieve.records.orders import EventName, Injected, Numbered
from gridsieve.scenario.model import Event


class Amendment(NamedTuple):
    """A new event, or a new end for the hijack of that number."""

    number: int  # what this start of the host calls it
    rank: int  # its place among the events of its round, which is the same on every host
    event: Event


class Order(NamedTuple):
    """An injected event, and what it does to earlier ones."""

    number: int  # above that of every earlier order
    events: dict[int, list[Amendment]]  # by island
    reinstatements: dict[int, bytes]  # by worker, sealed with its key: they may hold new keys


class Numbering:
    """Numbers events as they come. If they come in order, each number is its final index."""

    def __init__(self, planned: list[Event]) -> None:
        self._agenda = Agenda(planned)
        self._count = len(planned)
        self._given = {
            name: Amendment(index, index, planned[index])
            for name, index in self._agenda.indexes.items()
        }

    def add(self, injected: Injected) -> tuple[list[Numbered], list[Amendment]]:
        """The new numbers, with the event's own first, and all that the workers must be told."""
        agenda, own = self._agenda, EventName(injected.id, injected.event.at)
        numbered, amendments = [], []
        for name, event in ({own: None} | agenda.add([injected])).items():
            old = self._given.pop(name, None)
            if old is not None and (event is None or event.nodes != old.event.nodes):
                amendments.append(old._replace(event=replace(old.event, until=old.event.at)))
                old = None
            if event is None:
                continue
            if old is None:
                new = Amendment(self._count, agenda.ranks[agenda.indexes[name]], event)
                numbered.append(Numbered(new.number, name))
                self._count += 1
            else:
                new = old._replace(event=event)
            amendments += [new] * (new != old)
            self._given[name] = new
        return numbered, amendments


class Move(NamedTuple):
    """Another host has come back at a new address."""

    host: int
    address: str


class OrderReader:
    """Reads a file of orders that the launcher appends to. The shared clock says how long it is.

    The worker's ``port`` follows each move in that file. ``hosts`` has the host of each address.
    """

    def __init__(
        self, descriptor: int, port: Port | None = None, hosts: Sequence[int] = ()
    ) -> None:
        self._descriptor = descriptor
        self._port = port
        self._hosts = hosts
        self._offset = 0
        self.moves: list[Move] = []

    def read(self, size: int) -> list[Order]:
        """Those that have come since the last call."""
        if size == self._offset:
            return []
        new = BytesIO(os.pread(self._descriptor, size - self._offset, self._offset))
        orders = []
        while self._offset + new.tell() < size:
            if not isinstance(order := pickle.load(new), Move):
                orders.append(order)
            elif self._port is not None:
                self.moves.append(order)
                for index in (at for at, host in enumerate(self._hosts) if host == order.host):
                    self._port.move(index, order.address)
        self._offset = size
        return orders
