"""What the page knows of a run that is going on, kept up from its logs and its ledger."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection
from typing import Any, Final

from msgspec.structs import replace

from gridsieve.engine.live.glances import Glance, Outlook
from gridsieve.records.agenda import Agenda
from gridsieve.records.observations import ByKind, Marked, OrderPosted, Scheduled
from gridsieve.scenario import Scenario
from gridsieve.scenario.model import Event
from gridsieve.tools.archive import ArchivedHit, describe, end_at_restores
from gridsieve.tools.watch.cells import Cells
from gridsieve.tools.watch.island import IslandView, Item, Tile
from gridsieve.tools.watch.process import Break

_MOST_ITEMS: Final = 80  # of one kind


def _broken(promise: str, round: int, where: str, words: str) -> Item:
    return Item(round, "incident", where, f"{promise} is broken: {words}")


class FleetView:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._agenda = Agenda(scenario.events)
        self._posted: dict[tuple[int, int], int] = {}  # by injected event and island: its round
        self._scheduled: dict[tuple[int, int], Scheduled] = {}  # by event and island
        self._items: list[Item] = []  # the feed, the oldest first
        self._arrivals: list[Item] = []  # not yet in it
        self._broken: dict[tuple[str, str], Item] = {}  # by island and promise; they head the feed
        self._islands = [IslandView(one, scenario, self._arrivals) for one in scenario.islands]
        self._numbers = {island.name: number for number, island in enumerate(self._islands)}
        self._named = {island.name: island for island in self._islands}
        self._cells = Cells(len(self._islands))
        self._epochs: dict[int, int] = {}  # by island
        self._announced: dict[int, list[tuple[int, Event]]] = {}  # likewise, each with its index
        self._schedule()

    def take(self, outlook: Outlook) -> None:
        self._cells.update(outlook)
        for event in outlook.events:
            self._agenda.add(event)
        seen = ByKind(s for one in outlook.glances for own in one.sightings for s in own.seen)
        if self._take_orders(seen):
            self._schedule()
        for opened in (one for glance in outlook.glances for one in glance.relays):
            self._islands[opened.island].switchings.take_relays(opened.round, opened.relays)
        for rows in outlook.rows:
            self._islands[rows.island].take_plant(rows.data)
        before, marks = list(self._cells.rounds), defaultdict(list)
        for glance in outlook.glances:
            self._take(glance, outlook.names)
            for mark in (one for one in glance.marks if isinstance(one, Marked)):
                marks[self._numbers[mark.node.partition("/")[0]]].append(mark)
        for number, round in enumerate(self._cells.rounds):
            if round != before[number] or number in marks:
                own = sorted(marks.get(number, []), key=lambda mark: mark.round)
                self._islands[number].advance(round, own)
        for one in outlook.breaks:
            item = _broken(one.promise, one.round, one.node or one.island, one.words)
            self._pin(one.island, one.promise, item)
        self._announce(before)

    def _take_orders(self, seen: ByKind) -> bool:
        """Whether any event has new rounds. Each epoch posts each, and the earliest counts."""
        for posted in seen[OrderPosted]:
            key = posted.order, posted.island
            self._posted[key] = min(posted.round, self._posted.get(key, posted.round))
        self._scheduled |= {(one.event, one.island): one for one in seen[Scheduled]}
        return bool(seen[OrderPosted] or seen[Scheduled])

    def _take(self, glance: Glance, names: list[str]) -> None:
        self._cells.take(glance)
        for progress in glance.progress:
            island, round = self._islands[progress.island], progress.first_round
            if self._epochs.get(progress.island) != progress.epoch and round:
                words = f"taken over by {names[glance.host]}" if len(names) > 1 else "resumed"
                self._arrivals.append(Item(round, "event", island.name, words))
                island.restarts.append(round)
            self._epochs[progress.island] = progress.epoch
        for ran in glance.ran:
            self._islands[ran.island].ran(ran)
        for excursion in glance.excursions:
            self._islands[excursion.island].excursions.append(excursion)

    def settle(self, breaks: list[Break]) -> None:
        """The verdict has been given."""
        early, self._broken = self._broken, {}
        for island in self._islands:
            island.broken.clear()
        for name, promise, first in breaks:
            if first:
                item = _broken(promise, first.round, first.node or name, first.words)
            else:
                item = early.get((name, promise)) or _broken(promise, 0, name, "see the report")
            self._pin(name, promise, item)

    def _pin(self, island: str, promise: str, item: Item) -> None:
        if (island, promise) not in self._broken:
            self._broken[island, promise] = item
            self._named[island].broken.append(promise)

    def news(self, shown: str, drawn: str) -> dict[str, Any]:
        """The whole fleet at a glance, and one island in full."""
        scenario = self._scenario
        policies = (scenario.control_of(island).policy for island in scenario.islands)
        tiles = list(map(self._tile, range(len(self._islands))))
        rounds = self._cells.rounds
        return {
            "name": scenario.name,
            "policy": ", ".join(dict.fromkeys(policies)),
            "round": max(rounds),
            "slowest": min(rounds),
            "ended": self._cells.has_ended,
            "rounds": None if scenario.open_ended else scenario.rounds,
            "round_ms": scenario.round_ms,
            "cells": self._cells.captions(),
            "tiles": tiles,
            "unsafe": sum(island.is_unsafe for island in self._islands),
            "items": [*self._broken.values(), *self._items[::-1]],
            "island": self._named.get(shown, self._islands[0]).view(drawn),
        }

    def lacking(self, shown: Collection[str]) -> dict[int, int]:
        """Of these islands, by number, the first round of which the plant's rows have not come."""
        views = [self._named.get(name, self._islands[0]) for name in shown]
        return {self._islands.index(view): view.plant_until for view in views}

    def island_of(self, node: str) -> IslandView:
        return self._named[node.partition("/")[0]]

    def _tile(self, number: int) -> Tile:
        tile = self._islands[number].tile()
        if not self._cells.stands_still(number):
            return tile
        if tile.tone == "calm":
            return replace(tile, tone="faulted", words="stands still")
        return replace(tile, words=f"stands still, {tile.words}")

    def _announce(self, before: list[int]) -> None:
        """Tell of the events since these rounds, by island. No kind of line crowds out another."""
        begun: dict[int, list[Event]] = defaultdict(list)  # the parts of each, by index
        for number, round in enumerate(self._cells.rounds):
            for index, part in self._announced[number] if round > before[number] else []:
                if before[number] <= part.at < round:
                    begun[index].append(part)
        for _, parts in sorted(begun.items()):
            first, *others = dict.fromkeys(bus for part in parts for bus in part.named)
            more = f", and at {len(others):,} more" if others else ""
            self._arrivals.append(Item(parts[0].at, "event", first, describe(parts[0]) + more))
        self._place_arrivals()

    def _place_arrivals(self) -> None:
        """Each goes in by its age. Cells keep their own time, so lines are never sorted again."""
        for item in sorted(self._arrivals, key=self._age, reverse=True):
            place = len(self._items)
            while place and self._age(self._items[place - 1]) < self._age(item):
                place -= 1
            self._items.insert(place, item)
        self._arrivals.clear()
        kinds = {item.kind for item in self._items}
        newest = ([one for one in self._items if one.kind == kind][-_MOST_ITEMS:] for kind in kinds)
        kept = {id(item) for items in newest for item in items}
        self._items[:] = [item for item in self._items if id(item) in kept]

    def _age(self, item: Item) -> int:
        return self._cells.rounds[self._numbers[item.node.partition("/")[0]]] - item.round

    def _schedule(self) -> None:
        listed: dict[int, dict[int, Event]] = defaultdict(dict)  # by island and index
        for index, event in enumerate(self._agenda.events):
            for name, part in event.by_island().items():
                if (run := self._as_run(index, self._numbers[name], part)) is not None:
                    listed[self._numbers[name]][index] = run
        # Not the rest of a hijack, which goes on for its other nodes after a reinstatement.
        given = {*range(len(self._scenario.events)), *self._agenda.orders}
        for number, island in enumerate(self._islands):
            hits: dict[str, list[ArchivedHit]] = defaultdict(list)
            for index, event in sorted(listed[number].items(), key=lambda one: one[1].at):
                for bus in dict.fromkeys(event.named):
                    hits[bus].append(ArchivedHit.scheduled(index, event))
            for bus, own in hits.items():
                end_at_restores(bus, own, self._agenda.events)
            island.schedule(hits, listed[number])
            self._announced[number] = [one for one in listed[number].items() if one[0] in given]

    def _as_run(self, index: int, island: int, event: Event) -> Event | None:
        """With the rounds that it has on this island. None if the island has not got it."""
        if late := self._scheduled.get((index, island)):
            return late.applied_to(event)
        orders = self._agenda.orders
        if not (count := bisect_right(orders, index)):
            return event
        posted = self._posted.get((orders[count - 1], island))
        return None if posted is None else replace(event, at=max(event.at, posted))
