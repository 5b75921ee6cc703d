"""A scenario's events, followed by the injected ones in the ledger's order. No index ever changes.

A reinstatement ends the hijacks of its nodes, and each goes on for its other nodes as a new event
just after it.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple, Self

from gridsieve.records import orders
from gridsieve.scenario import cut_short
from gridsieve.scenario.model import Event

Changes = dict[int, Event]  # by index


class Cut(NamedTuple):
    order: int  # the index of the reinstatement that ended a hijack
    until: int | None  # the end that the hijack had before


class Agenda:
    """On one island, no injected event begins before an earlier one."""

    def __init__(self, planned: Iterable[Event], injected: Iterable[Event] = ()) -> None:
        self.events: list[Event] = []
        self.orders: list[int] = []  # the indexes of the injected events, rising
        self.cuts: dict[int, Cut] = {}  # by hijack
        self._hijacks: dict[str, set[int]] = defaultdict(set)  # by node: those that may be ended
        for event in planned:
            self._append(event)
        for event in injected:
            self.add(event)

    @classmethod
    def of(cls, planned: Iterable[Event], entries: Iterable[orders.Entry]) -> Self:
        return cls(planned, orders.events_of(entries))

    def add(self, event: Event) -> Changes:
        """Returns the event itself, and then each that it has changed or added."""
        self.orders.append(order := self._append(event))
        changes = {order: event}
        for index in self.ended_by(event):
            hijack = self.events[index]
            ended, *rest = cut_short(hijack, event, {*event.nodes})
            self.cuts[index] = Cut(order, hijack.until)
            self.events[index] = changes[index] = ended
            changes |= {self._append(part): part for part in rest}
            for node in hijack.nodes:
                self._hijacks[node].discard(index)
        return changes

    def ended_by(self, event: Event) -> list[int]:
        """The hijacks that it would cut short."""
        nodes = event.nodes if event.do == "reinstate" else []
        hijacks = sorted({index for node in nodes for index in self._hijacks[node]})
        return [index for index in hijacks if cut_short(self.events[index], event, ())]

    def _append(self, event: Event) -> int:
        if event.do == "hijack":
            for node in event.nodes:
                self._hijacks[node].add(len(self.events))
        self.events.append(event)
        return len(self.events) - 1
