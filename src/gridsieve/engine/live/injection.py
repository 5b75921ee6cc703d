"""Checks an event that is to be injected, at a cost that does not grow with those before it."""

from collections.abc import Hashable, Iterable

import msgspec
from msgspec.structs import replace

from gridsieve import attacks, plant
from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.records.agenda import Agenda
from gridsieve.scenario import limits
from gridsieve.scenario.model import Event, Scenario
from gridsieve.scenario.place import Place


class Checker:
    """For one thread at a time."""

    def __init__(self, scenario: Scenario) -> None:
        self.agenda = Agenda(scenario.events)
        self._scenario = scenario
        self._relevant = dict(enumerate(scenario.events))

    def add(self, event: Event) -> None:
        self._relevant |= self.agenda.add(event)

    def forget_before(self, round: int, islands: set[str]) -> None:
        """No event will be asked for that begins on these islands before this round."""
        for index in _spent(self._relevant.items(), round):
            if self._relevant[index].by_island().keys() <= islands:
                del self._relevant[index]

    def draft(self, table: str) -> Event:
        """As it would be in round 0, to tell where it is to happen. Nowhere, if it is wrong."""
        try:
            return scenarios.read_event(table, replace(self._scenario, events=[]), 0)
        except InputError:  # ``check`` has the right words
            return Event(at=0, do="load")

    def check(self, table: str, at: int) -> Event:
        """Refuse what a file with this event would be refused for, and what no log can hold."""
        try:
            return self._check(table, at, list(self._relevant.values()))
        except InputError:  # its words may name an event by its index in the whole list
            return self._check(table, at, self.agenda.events)

    def touched(self, event: Event) -> set[str]:
        """Its islands, and those of each hijack that it ends, which begins anew for other nodes."""
        ended = (self.agenda.events[index] for index in self.agenda.ended_by(event))
        return {island for one in (event, *ended) for island in one.by_island()}

    def _check(self, table: str, at: int, others: list[Event]) -> Event:
        scenario = replace(self._scenario, events=others)
        event = scenarios.read_event(table, scenario, at)
        try:
            msgspec.msgpack.encode(event)  # as the ledger will have it
        except OverflowError:
            raise InputError("event.options: a whole number must fit into 64 bits") from None
        whole = scenarios.extended(scenario, event)
        count = len(self.agenda.events) + len(whole.events) - len(others)
        Place("event").at_most(count, limits.EVENTS, "events")
        if event.kind.moves_grid:
            touched = event.by_island()
            for part in scenarios.split(whole):
                if part.islands[0].name in touched:
                    plant.precheck(part, since=event.at)
        attacks.check(whole, plug_ins=False)
        return event


def _spent(events: Iterable[tuple[int, Event]], round: int) -> list[int]:
    """Those that have ended by this round, or that later ones have overridden at every node."""
    spent, overridden = [], set[tuple[Hashable, str]]()
    begun = sorted((pair for pair in events if pair[1].at < round), key=lambda pair: pair[1].at)
    for index, event in reversed(begun):
        in_force = event.do == "restore" or (event.kind.lasts and event.active(round))
        if (setting := _setting(event)) is not None:
            named = {(setting, node) for node in event.nodes}
            in_force = not named <= overridden or (in_force and event.do == "hijack")
            overridden |= named
        if not in_force:
            spent.append(index)
    return spent


def _setting(event: Event) -> Hashable:
    """What it sets at its nodes until another event does; None if it only lasts for a while."""
    if event.kind.changes_honesty:
        return "honesty"
    if event.do == "load" or (event.do == "limit" and event.until is None):
        return event.do, event.min_kw is None, event.max_kw is None
    return None
