"""A scenario's events together with a set of injected ones, in one order for any order of arrival.

The file's events keep their indexes. The injected follow by ``Injected.rank``. A reinstatement
ends the hijacks of its nodes, and each goes on for its other nodes as a new event just after it.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import groupby
from typing import NamedTuple

from gridsieve.records.orders import EventName, Injected
from gridsieve.scenario import cut_short
from gridsieve.scenario.model import Event

Changes = dict[EventName, Event | None]  # None: it is no longer listed


class Cut(NamedTuple):
    order: int  # the index of the reinstatement that ended a hijack
    until: int | None  # the end that the hijack had before


@dataclass
class _Round:
    """What the injected events of one round did to the list, so that it can be taken back."""

    injected: list[Injected]
    length: int  # of the list before
    closed: dict[int, Event] = field(default_factory=dict)  # hijacks, as they were before

    @property
    def at(self) -> int:
        return self.injected[0].event.at


class Agenda:
    """Adding an event costs only as much as those that do not begin before it."""

    def __init__(self, planned: Iterable[Event]) -> None:
        self.events: list[Event] = []
        self.names: list[EventName] = []
        self.indexes: dict[EventName, int] = {}
        self.orders: list[int] = []  # the indexes of the injected events, rising
        self.cuts: dict[int, Cut] = {}  # by hijack
        self.ranks: list[int] = []  # the file's events have their indexes
        self._hijacks: set[int] = set()  # that a later reinstatement may still end
        self._rounds: list[_Round] = []
        for index, event in enumerate(planned):
            self._append(EventName(index, event.at), event, index, {})

    def index(self, injected: Injected) -> int:
        return self.indexes[EventName(injected.id, injected.event.at)]

    def add(self, new: Iterable[Injected]) -> Changes:
        """Takes events that it does not have. Returns each listed one that may have changed."""
        due, changes = list(new), Changes()
        first = min((one.event.at for one in due), default=None)
        while first is not None and self._rounds and self._rounds[-1].at >= first:
            due += self._take_back(changes)
        due.sort(key=lambda one: one.rank)
        for _, together in groupby(due, key=lambda one: one.event.at):
            self._rounds.append(round := _Round(list(together), len(self.events)))
            for one in round.injected:
                self.orders.append(len(self.events))
                self._append(EventName(one.id, one.event.at), one.event, one.rank, changes)
                if one.event.do == "reinstate":
                    self._end_hijacks(round, one, changes)
        return changes

    def _append(self, name: EventName, event: Event, rank: int, changes: Changes) -> None:
        if event.do == "hijack":
            self._hijacks.add(len(self.events))
        self.indexes[name] = len(self.events)
        self.events.append(event)
        self.names.append(name)
        self.ranks.append(rank)
        changes[name] = event

    def _end_hijacks(self, round: _Round, order: Injected, changes: Changes) -> None:
        """What goes on spares the nodes of all of this round's reinstatements."""
        orders = (one.event for one in round.injected if one.event.do == "reinstate")
        cleaned = {node for event in orders for node in event.nodes}
        for index in sorted(self._hijacks):
            hijack, name = self.events[index], self.names[index]
            if parts := cut_short(hijack, order.event, cleaned):
                self.cuts[index] = Cut(self.orders[-1], hijack.until)
                self.events[index] = changes[name] = parts[0]
                for rest in parts[1:]:
                    self._append(EventName(name.source, rest.at), rest, order.rank, changes)
            if (until := self.events[index].until) is not None and until <= round.at:
                round.closed[index] = hijack
                self._hijacks.remove(index)

    def _take_back(self, changes: Changes) -> list[Injected]:
        round = self._rounds.pop()
        for index, hijack in round.closed.items():
            self.events[index] = changes[self.names[index]] = hijack
            self.cuts.pop(index, None)
            self._hijacks.add(index)
        for name in self.names[round.length :]:
            self._hijacks.discard(self.indexes.pop(name))
            changes[name] = None
        del self.events[round.length :], self.names[round.length :], self.ranks[round.length :]
        del self.orders[-len(round.injected) :]
        return round.injected
