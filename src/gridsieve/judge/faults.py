"""An island's events and outside faults, reduced to what they do to nodes and links."""

import math
from typing import NamedTuple

import numpy as np

from gridsieve.judge.case import Case, Hit
from gridsieve.judge.graph import Graph
from gridsieve.judge.outside import Placed
from gridsieve.judge.tables import Cursor
from gridsieve.judge.terms import NEVER, QUIET, Array

_SLOW_DISK_MS = 500.0
_SEARCH = 4096  # rounds read at a time in the search for an outage


class Effect(NamedTuple):
    """One thing that is amiss with some nodes, or some edges, for a span of rounds.

    On nodes: ``hijacked``, ``broken`` (a sensor), ``down``, ``blind`` (cut off from the plant),
    ``disk`` (``amount`` is a sync's rounds) and ``slow`` (a disk whose writes land late). On edges:
    ``cut``, ``loss`` (in place of the background's), ``more_loss`` (on top of it) and ``delay``.
    """

    what: str
    start: int
    until: int
    where: Array | list[int]
    amount: float = 0.0
    sure: bool = True  # False in the margins of an outside fault: it excuses, and demands nothing


class Restart(NamedTuple):
    round: int
    node: int
    intact: bool  # whether all that was synced is still on the disk


class Faults:
    def __init__(self, case: Case, graph: Graph) -> None:
        self.effects: list[Effect] = []
        self.restarts: list[Restart] = []
        self.reinstated: list[list[int]] = [[] for _ in graph.names]  # rounds, by node
        self.plant_down: list[tuple[int, int]] = []
        self._case = case
        self._graph = graph
        self._marks = {0}
        self._spans: dict[int, list[Hit]] = {}  # the hits of each cut or link event
        for hit in case.hits:
            if hit.event.do == "reinstate" and hit.node in graph.index:
                self.reinstated[graph.index[hit.node]].append(hit.start)
        for hit in case.hits:
            self._add(hit)
        for hits in self._spans.values():
            self._add_links(hits)
        for placed in case.outside:
            self._add_outside(placed)
        self.restarts.sort()
        # Start-up, and each start or end of an event; then start-up and each load event.
        self.marks = np.array(sorted(max(mark, 0) for mark in self._marks if mark < case.rounds))
        self.loads = np.array(sorted({0, *(h.start for h in case.hits if h.event.do == "load")}))

    def _add(self, hit: Hit) -> None:
        self._marks |= {hit.start, hit.until}
        event, node = hit.event, self._graph.index.get(hit.node)
        if node is None:
            return
        match event.do:
            case "hijack":
                cleaned = min((at for at in self.reinstated[node] if at > hit.start), default=NEVER)
                self.effects.append(Effect("hijacked", hit.start, cleaned, [node]))
            case "sensor":
                self.effects.append(Effect("broken", hit.start, hit.until, [node]))
            case "crash" | "pause":
                self.effects.append(Effect("down", hit.start, hit.until, [node]))
                if event.do == "crash":
                    self.restarts.append(
                        Restart(hit.until, node, event.disk in ("keep", "unsynced"))
                    )
            case "disk":
                slow = (event.delay_ms or _SLOW_DISK_MS) / self._case.settings.round_ms
                if event.fault == "full":
                    self.effects.append(Effect("disk", hit.start, hit.until, [node], math.inf))
                else:  # the last slow write ends after the event
                    until = min(hit.until + math.ceil(slow), NEVER)
                    self.effects.append(Effect("disk", hit.start, until, [node], slow))
                    self.effects.append(Effect("slow", hit.start, until, [node]))
            case "cut" | "link":
                self._spans.setdefault(hit.number, []).append(hit)

    def _add_links(self, hits: list[Hit]) -> None:
        graph, event = self._graph, hits[0].event
        start, until = hits[0].start, max(hit.until for hit in hits)
        named = {hit.node for hit in hits}
        if event.do == "cut":
            self.effects.append(Effect("cut", start, until, self._across(named, event.one_way)))
            return
        inside = self._mask(named.intersection(event.nodes) if event.links else named)
        edges = inside[graph.observer] | inside[graph.subject]
        for a, b in event.links:
            if a in named and b in named:
                edges |= (pair := self._mask({a, b}))[graph.observer] & pair[graph.subject]
        if event.loss is not None:
            self.effects.append(Effect("loss", start, until, edges, event.loss))
        rounds = event.delay_ms / self._case.settings.round_ms
        self.effects.append(Effect("delay", start, until, edges, rounds))

    def _add_outside(self, placed: Placed) -> None:
        fault, start, until = placed.fault, placed.start, placed.until
        inside = self._mask(set().union(*placed.sides))
        has_plant = self._case.island.name in placed.plants
        if not inside.any() and not has_plant:
            return
        margin = 2 * placed.slack
        for earliest in (start, until - margin):  # it began, and ended, somewhere in a margin
            self._marks |= {*range(earliest, earliest + margin, QUIET), earliest + margin}

        def add(what: str, where: Array, amount: float = 0.0) -> None:
            self.effects.append(Effect(what, start, until, where, amount, sure=False))
            if what in ("down", "cut"):
                self.effects.append(Effect(what, start + margin, until - margin, where))

        match fault.do:
            case "partition":
                add("cut", self._across(set().union(*placed.sides), fault.one_way))
                if fault.hosts:
                    add("blind", inside != has_plant)
            case "pause" | "power_loss":
                add("down", inside)
                if has_plant:
                    back = placed.plants_back
                    self.effects.append(
                        Effect("blind", start, back, np.ones_like(inside), sure=False)
                    )
                    self._marks.add(back)
                    self.plant_down.append((start, until))
                if fault.do == "power_loss":
                    self._add_power_loss(inside, start, until)
            case "network":
                edges = np.any([self._across(set(side), False) for side in placed.sides], axis=0)
                add("more_loss", edges, fault.loss)
                add("delay", edges, placed.delay)
            case "disk":
                add("disk", inside, placed.delay)
                add("slow", inside)

    def _add_power_loss(self, inside: Array, start: int, until: int) -> None:
        """The file says roughly when. The longest gap in a node's rows then says exactly."""
        case, graph = self._case, self._graph
        cursor = Cursor(case.folder, case.groups["rounds"], (), {"node": graph.index})
        last = np.full(graph.size, -1)
        gaps = [(0, 0)] * graph.size
        for first in range(0, case.rounds, _SEARCH):
            rows = cursor.between(first, first + _SEARCH)
            for node in np.flatnonzero(inside).tolist():
                ran = np.append(last[node], np.sort(rows["round"][rows["node"] == node]))
                if first + _SEARCH >= case.rounds:
                    ran = np.append(ran, NEVER)
                last[node] = ran[-1]
                for at in np.flatnonzero((np.diff(ran) > 1) & (ran[1:] > start)):
                    if ran[at] < min(until, case.rounds - 1):
                        found = int(ran[at]) + 1, int(ran[at + 1])
                        gaps[node] = max(gaps[node], found, key=lambda gap: gap[1] - gap[0])
        for node, (gone, back) in enumerate(gaps):
            if back:
                self.effects.append(Effect("down", gone, back, [node], sure=False))
                self.restarts.append(Restart(back, node, intact=True))
                self._marks |= {gone, back}

    def _mask(self, nodes: set[str]) -> Array:
        return np.array([name in nodes for name in self._graph.names])

    def _across(self, nodes: set[str], one_way: bool) -> Array:
        """The edges that carry what these nodes send to the rest, and unless one-way, back."""
        inside = self._mask(nodes)
        sends, receives = inside[self._graph.subject], inside[self._graph.observer]
        result: Array = sends & ~receives if one_way else sends != receives
        return result
