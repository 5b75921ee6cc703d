"""The operator's orders, as one host's workers get them."""

import os
import pickle
from io import BytesIO
from typing import NamedTuple

from gridsieve.scenario.model import Event


class Amendment(NamedTuple):
    """A new event, or a new end for the hijack of that number."""

    number: int  # its index in the scenario
    rank: int  # its place among the events of its round
    event: Event


class Order(NamedTuple):
    """An injected event, and what it does to earlier ones."""

    number: int  # above that of every earlier order
    events: dict[int, list[Amendment]]  # by island
    reinstatements: dict[int, bytes]  # by worker, sealed with its key: they may hold new keys


class OrderReader:
    """Reads a file of orders that the launcher appends to. The shared clock says how long it is."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._offset = 0

    def read(self, size: int) -> list[Order]:
        """Those that have come since the last call."""
        if size == self._offset:
            return []
        new = BytesIO(os.pread(self._descriptor, size - self._offset, self._offset))
        orders = []
        while self._offset + new.tell() < size:
            orders.append(pickle.load(new))
        self._offset = size
        return orders
