"""One island's lines, as the events and relays of a run that is going on open and close them."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridsieve.engine.live import glances
from gridsieve.judge.equipment import equipped
from gridsieve.judge.protection import protected
from gridsieve.judge.terms import Array
from gridsieve.records.raw import EQUIPMENT_COLUMNS
from gridsieve.scenario.conditions import Conditions, conditions
from gridsieve.scenario.model import Event, Island, Scenario
from gridsieve.scenario.protection import relays
from gridsieve.tools.report import wiring

_MOST_KEPT: Final = 256  # states of the wiring


class Wired(NamedTuple):
    words: str = ""  # empty while it is in one section
    wires: Sequence[dict[str, Any]] = ()  # for the ring
    dead: frozenset[int] = frozenset()  # of ``Island.points``, by events alone: a trip is an alarm


class Switchings:
    def __init__(self, island: Island, scenario: Scenario) -> None:
        self._island, self._scenario = island, scenario
        self._relays = relays(island)
        self._open: dict[int, list[int]] = {0: []}  # by round: the relays that are open from then
        self._edges: set[int] = set()  # of the events
        self._changes: list[int] = []  # the rounds in which a section may form, die or end
        self._untold: set[int] = set()  # those in which a line may close
        self._known: set[int] = set()
        self._wired = lru_cache(_MOST_KEPT)(self._find)

    def schedule(self, events: list[Event]) -> None:
        """Take all of the island's events."""
        if not (self._relays or any(event.lines for event in events)):
            return
        self._scenario = replace(self._scenario, events=events)
        edges = (at for one in events if one.do != "load" for at in (one.at, one.until))
        self._edges = {at for at in edges if at is not None}
        self._revise()
        closings = {one.until if one.do == "line" else one.at for one in events if one.lines}
        self._untold |= {at for at in closings if at} - self._known
        self._known |= self._untold

    def take_relays(self, round: int, opened: list[int]) -> None:
        """After a takeover, this also replaces what the last owner showed of later rounds."""
        known = {at: own for at, own in self._open.items() if at < round}
        if not known or opened != known[max(known)]:
            known[round] = opened
        if known != self._open:
            self._open = known
            self._revise()

    def _revise(self) -> None:
        self._changes = sorted({*self._edges, *self._open})
        self._wired.cache_clear()

    def _protected(self, planned: Conditions, first: int) -> Conditions:
        is_open = np.zeros((len(planned.line_closed), len(self._relays)), bool)
        for round, opened in self._open.items():
            is_open[max(round - first, 0) :] = np.isin(range(len(self._relays)), opened)
        return protected(planned, self._relays, is_open)

    def at(self, round: int) -> Wired:
        place = bisect_right(self._changes, round)
        return self._wired(self._changes[place - 1]) if place else Wired()

    def dead(self, first: int, count: int) -> Array:
        """By round and point."""
        found = np.zeros((count, len(self._island.points)), bool)
        changes = (round for round in self._changes if first < round < first + count)
        for start, stop in pairwise([first, *changes, first + count]):
            found[start - first : stop - first, list(self.at(start).dead)] = True
        return found

    def _find(self, round: int) -> Wired:
        planned = conditions(self._scenario, self._island, round, round + 1)
        now = self._protected(planned, round)
        sections = wiring.sections(self._island, now, 0)
        count, dead = len({*sections.labels[0]}), len({*sections.labels[sections.dead]})
        words = f"{count} sections, {dead} dead" if dead else f"{count} sections"
        wires = list(wiring.wires(self._island, now, 0))
        switched_off = wiring.sections(self._island, planned, 0).dead[0]
        points = frozenset(np.flatnonzero(switched_off).tolist())
        return Wired(words if count > 1 else "", wires, points)

    def reclosings(self, blocks: list[Array]) -> Iterator[wiring.Reclosing]:
        """Each once, when the plant's rows around it have come."""
        island, ready = self._island, int(blocks[-1][-1, 0]) - wiring.INRUSH_ROUNDS
        for round in sorted(at for at in self._untold if at <= ready):
            self._untold.remove(round)
            rows, first, stop = np.concatenate(blocks), round - 1, round + wiring.INRUSH_ROUNDS
            rows = rows[(rows[:, 0] > first) & (rows[:, 0] <= stop)]
            if len(rows) < stop - first:
                continue
            columns, at = glances.columns(island), wiring.names(island).index
            voltage = rows[:, columns["voltage"][0]]
            voltage = voltage[:, self._bus_of_each_point()]
            now = self._protected(conditions(self._scenario, island, first, stop), first)
            if equipment := [at(bus.name) for bus in island.equipped_buses]:
                recorded = np.full((len(EQUIPMENT_COLUMNS), *voltage.shape), np.nan)
                tail = rows[:, -len(EQUIPMENT_COLUMNS) * len(equipment) :]
                recorded[:, :, equipment] = np.split(tail, len(EQUIPMENT_COLUMNS), axis=1)
                now = equipped(now, dict(zip(EQUIPMENT_COLUMNS, recorded, strict=True)))
            share = rows[:, columns["share"][0]]
            yield from wiring.reclosings(
                island, first, now, voltage, share, range(round, round + 1)
            )

    def _bus_of_each_point(self) -> list[int]:
        order = [bus.name for bus in self._island.bus_order]
        plain = order[len(self._island.converters) :]
        return [order.index(bus) for bus in (*self._island.node_buses, *plain)]
