"""What the page knows of a run that is going on, kept up from the segments of its log."""

import math
from collections import defaultdict
from collections.abc import Collection, Set
from typing import Any, Final, NamedTuple

import msgspec

from gridsieve.engine.live.glances import Glance, Glancer
from gridsieve.records.agenda import Agenda
from gridsieve.records.info import Cell
from gridsieve.records.observations import Broken, ByKind
from gridsieve.records.orders import EventId
from gridsieve.records.segment import PLANT, Segment, Start
from gridsieve.scenario import Scenario
from gridsieve.tools.archive import ArchivedHit, describe, end_at_restores
from gridsieve.tools.watch.cells import CellView
from gridsieve.tools.watch.island import IslandView, Item
from gridsieve.tools.watch.process import Break

_MOST_ITEMS: Final = 80  # of one kind


class _Mark(NamedTuple):
    round: int
    island: int
    note: list[Any]


_Finding = Broken | _Mark


def _broken(promise: str, round: int, where: str, words: str) -> Item:
    return Item(round, "incident", where, f"{promise} is broken: {words}")


class FleetView:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._glancer = Glancer(scenario)
        self._agenda = Agenda(scenario.events)
        self._injected: set[EventId] = set()
        self._start: Start | None = None
        self._ended = False  # on host 0
        self._items: list[Item] = []  # the feed, the oldest first
        self._arrivals: list[Item] = []  # not yet in it
        self.stores: dict[str, bytes] = {}  # by node on another host, as of its last isolation
        self._broken: dict[tuple[str, str], Item] = {}  # by island and promise; they head the feed
        self._held: dict[int, list[_Finding]] = {}  # by host
        self._closed: set[int] = set()  # the hosts whose logs have ended
        self._islands = [IslandView(one, scenario, self._arrivals) for one in scenario.islands]
        self._named = {island.name: island for island in self._islands}
        self._cells = [CellView(Cell([]), [*range(len(self._islands))], [], scenario.round_ms)]
        self._cell_of = dict.fromkeys(self._named, self._cells[0])  # by island
        self._cell_on: dict[int, CellView] = {}  # by host
        self._schedule()

    def take(self, segments: list[Segment], sending: Set[int] = frozenset()) -> None:
        """``sending`` are the hosts of which segments have come just now, however old."""
        logged = {name: cell.logged for name, cell in self._cell_of.items()}
        safe: list[_Finding] = []
        injected = {one.id: one for segment in segments for one in segment.injected}
        if new := injected.keys() - self._injected:  # each host reports each
            self._injected |= new
            self._agenda.add(injected[id] for id in new)
            self._schedule()
        for segment in segments:
            if self._start is None and segment.start and segment.start.cells:
                self._divide(segment.start)
            self._cell_on.get(segment.key.host, self._cells[0]).take(segment)
            self._ended |= segment.end is not None and segment.key.host == 0
            for rows in segment.rows:
                if rows.node == PLANT:
                    self._islands[rows.island].take_plant(rows.data)
            glance = segment if isinstance(segment, Glance) else self._glancer.at(segment)
            for ran in glance.ran:
                self._islands[ran.island].ran(ran)
            for excursion in glance.excursions:
                self._islands[excursion.island].excursions.append(excursion)
            for number, node, image in glance.stores:
                self.stores[self._scenario.islands[number].nodes[node]] = image
            safe += self._release(glance)
        self._advance(safe, sending)
        self._announce(logged)

    def settle(self, breaks: list[Break]) -> None:
        """The verdict has been given, on the last rounds of each host that has ended too."""
        self._advance([one for host in self._closed for one in self._held.pop(host, [])], set())
        self._place_arrivals()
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
        tiles = [island.tile() for island in self._islands]
        heard = [cell for cell in self._cells if not cell.is_silent]
        rounds = [cell.round for cell in heard if cell.islands] or [self._cells[0].round]
        return {
            "name": scenario.name,
            "policy": ", ".join(dict.fromkeys(policies)),
            "round": max(rounds),
            "slowest": min(rounds),
            "ended": self._ended and all(cell.has_ended for cell in heard),
            "rounds": None if scenario.open_ended else scenario.rounds,
            "round_ms": scenario.round_ms,
            "cells": [cell.caption() for cell in self._cells if cell.islands],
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

    def _divide(self, start: Start) -> None:
        numbers = {name: number for number, name in enumerate(self._named)}
        names, round_ms = [host.name for host in start.hosts], self._scenario.round_ms
        self._start, self._cells = start, []
        for cell in start.cells:
            islands = [name for host in cell.hosts for name in start.hosts[host].islands]
            view = CellView(cell, sorted(map(numbers.__getitem__, islands)), names, round_ms)
            self._cells.append(view)
            self._cell_of |= dict.fromkeys(islands, view)
            self._cell_on |= dict.fromkeys(cell.hosts, view)

    def _release(self, glance: Glance) -> list[_Finding]:
        """As on the terminal, a host's marks and breaks wait until its backup has their rounds."""
        host, is_alone = glance.key.host, self._start is None or len(self._start.hosts) == 1
        kept = math.inf if glance.follows is None else glance.follows  # a restart lost the rest
        held = [one for one in self._held.get(host, []) if one.round < kept]
        held += ByKind(glance.observations)[Broken]
        for number, line in glance.marks:
            note = msgspec.json.decode(line)
            held.append(_Mark(note[0], number, note))
        (self._closed.add if glance.end else self._closed.discard)(host)
        until = math.inf if is_alone else glance.backed_up
        self._held[host] = [one for one in held if one.round >= until]
        return [one for one in held if one.round < until]

    def _advance(self, findings: list[_Finding], sending: Set[int]) -> None:
        notes: dict[int, list[list[Any]]] = defaultdict(list)
        for seen in findings:
            if isinstance(seen, Broken):
                item = _broken(seen.promise, seen.round, seen.node or seen.island, seen.words)
                self._pin(seen.island, seen.promise, item)
            else:
                notes[seen.island].append(seen.note)
        now_s = max(cell.logged_s for cell in self._cells)
        for cell in self._cells:
            before = cell.round
            cell.advance(now_s, sending)
            for number in cell.islands:
                if cell.round != before or number in notes:
                    own = sorted(notes.get(number, []), key=lambda note: note[0])
                    self._islands[number].advance(cell.round, own)

    def _announce(self, logged: dict[str, int]) -> None:
        """Tell of the events since these rounds, by island. No kind of line crowds out another."""
        passed = {name: range(logged[name], cell.logged) for name, cell in self._cell_of.items()}
        due = {round for rounds in set(passed.values()) for round in rounds}
        for event in (event for event in self._announced if event.at in due):
            if named := [bus for bus in event.named if event.at in passed[bus.partition("/")[0]]]:
                first, *others = dict.fromkeys(named)
                more = f", and at {len(others):,} more" if others else ""
                self._arrivals.append(Item(event.at, "event", first, describe(event) + more))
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
        return self._cell_of[item.node.partition("/")[0]].round - item.round

    def _schedule(self) -> None:
        hits: dict[str, list[ArchivedHit]] = defaultdict(list)
        for number, event in sorted(enumerate(self._agenda.events), key=lambda one: one[1].at):
            hit = ArchivedHit.scheduled(number, event)
            for bus in dict.fromkeys(event.named):
                hits[bus].append(hit)
        for bus, own in hits.items():
            end_at_restores(bus, own, self._agenda.events)
        for island in self._islands:
            island.schedule(hits, self._agenda.events)
        # Not the rest of a hijack, which goes on for its other nodes after a reinstatement.
        given = [*range(len(self._scenario.events)), *self._agenda.orders]
        self._announced = [self._agenda.events[number] for number in given]
