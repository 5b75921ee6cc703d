"""A scenario's events together with a set of injected ones, in the order that all hosts agreed on.

The file's events keep their indexes. The injected follow by ``Injected.rank``. A reinstatement
ends the hijacks of its nodes, and each goes on for its other nodes as a new event just after it.
"""

from collections.abc import Iterable
from itertools import groupby

from gridsieve.legacy.hostlogs.segment import EventName, Injected
from gridsieve.records.agenda import Cut
from gridsieve.scenario import cut_short
from gridsieve.scenario.model import Event


class Agenda:
    def __init__(self, planned: Iterable[Event], injected: Iterable[Injected] = ()) -> None:
        self.events: list[Event] = []
        self.names: list[EventName] = []
        self.indexes: dict[EventName, int] = {}
        self.orders: list[int] = []  # the indexes of the injected events, rising
        self.cuts: dict[int, Cut] = {}  # by hijack
        self._hijacks: set[int] = set()  # that a later reinstatement may still end
        for index, event in enumerate(planned):
            self._append(EventName(index, event.at), event)
        ranked = sorted(injected, key=lambda one: one.rank)
        for _, group in groupby(ranked, key=lambda one: one.event.at):
            together = list(group)
            orders = [one.event for one in together if one.event.do == "reinstate"]
            for one in together:
                self.orders.append(len(self.events))
                self._append(EventName(one.id, one.event.at), one.event)
                if one.event.do == "reinstate":
                    self._end_hijacks(one.event, {node for own in orders for node in own.nodes})

    def _append(self, name: EventName, event: Event) -> None:
        if event.do == "hijack":
            self._hijacks.add(len(self.events))
        self.indexes[name] = len(self.events)
        self.events.append(event)
        self.names.append(name)

    def _end_hijacks(self, order: Event, cleaned: set[str]) -> None:
        """What goes on spares the nodes of all of this round's reinstatements."""
        for index in sorted(self._hijacks):
            hijack, name = self.events[index], self.names[index]
            if parts := cut_short(hijack, order, cleaned):
                self.cuts[index] = Cut(self.orders[-1], hijack.until)
                self.events[index] = parts[0]
                for rest in parts[1:]:
                    self._append(EventName(name.source, rest.at), rest)
            if (until := self.events[index].until) is not None and until <= order.at:
                self._hijacks.remove(index)
