"""A backtracking search for nodes to compromise that leave an island inside the assumptions.

Only healthy nodes are held to at most f compromised neighbors. A choice that exposes a node is
therefore no dead end while a later choice can still take that very node; it is only tried last.
"""

from collections import Counter
from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from gridsieve.scenario import graph
from gridsieve.scenario.assumptions import Calendar, MaskedEvent, Standing
from gridsieve.scenario.model import Event


class Ticket(NamedTuple):
    """An event's claim on nodes of one island, with its own random stream."""

    event: Event
    size: int
    random: Random
    among: int  # it may take any of the first so many nodes


class Search:
    """`steps` bounds the nodes looked at, beyond one pass that makes no wrong choice."""

    def __init__(
        self, standing: Standing, fixed: list[MaskedEvent], tickets: list[Ticket], steps: int
    ) -> None:
        self._standing, self._tickets = standing, tickets
        self._calendar = Calendar(
            [hit for hit in fixed if not hit.event.kind.disrupts], [t.event for t in tickets]
        )
        self._reinstated = graph.union(h.nodes for h in fixed if h.event.kind.target == "operator")
        self._taken = graph.union(hit.nodes for hit in fixed)
        self._size = len(standing.links)
        self._slots = [number for number, ticket in enumerate(tickets) for _ in range(ticket.size)]
        self._visits_left = steps // self._size + len(self._slots)
        # By stretch, with the choices made so far: who is compromised, and who is hit.
        self._bad: list[int] = []
        self._busy: list[int] = []
        self._states = Counter[int]()  # how many stretches have each set of compromised nodes

    def draws(self) -> Iterator[list[MaskedEvent]]:
        """Valid draws, each from a fresh shuffle, until none is left or the steps run out."""
        if not self._tickets:
            yield []
            return
        while all(2 * ticket.size < self._size for ticket in self._tickets):
            hits = [MaskedEvent(ticket.event, 0) for ticket in self._tickets]
            orders = [t.random.sample(range(t.among), t.among) for t in self._tickets]
            self._bad = self._calendar.compromised()
            self._busy = [graph.union(hit.nodes for hit in now) for now in self._calendar.active]
            self._states = Counter(self._bad)
            if not self._fill(hits, orders, 0, 0, self._taken):
                return
            yield hits

    def _fill(
        self, hits: list[MaskedEvent], orders: list[list[int]], slot: int, failed: int, used: int
    ) -> bool:
        """Give one more node to each slot's event from `slot` on. `failed`: tried for the first."""
        if slot == len(self._slots):
            return True
        if self._visits_left <= 0:
            return False
        self._visits_left -= 1
        number = self._slots[slot]
        hit, again = hits[number], self._slots[slot + 1 : slot + 2] == [number]
        span = self._calendar.span(hit.event)
        active = slice(span.start, span.stop)
        harmed = slice(span.start, span.stop if hit.event.attack is None else None)
        bad, busy = self._bad[harmed], self._busy[active]
        barred = failed | self._reinstated | graph.union(busy)
        spare = len(self._slots) - slot - 1
        for node in self._candidates(Counter(bad), barred, used, orders[number], spare):
            bit = 1 << node
            hits[number] = hit._replace(nodes=hit.nodes | bit)
            self._set(harmed, [nodes | bit for nodes in bad])
            self._busy[active] = [nodes | bit for nodes in busy]
            if self._fill(hits, orders, slot + 1, failed if again else 0, used | bit):
                return True
            failed |= bit
        hits[number], self._busy[active] = hit, busy
        self._set(harmed, bad)
        return False

    def _set(self, stretches: slice, bad: list[int]) -> None:
        self._states -= Counter(self._bad[stretches])
        self._states.update(bad)
        self._bad[stretches] = bad

    def _candidates(
        self, during: Counter[int], barred: int, used: int, order: list[int], spare: int
    ) -> list[int]:
        """The nodes that an event can take next, exposing at most `spare` others; the best first.

        `during` is the part of the states in which its nodes are compromised.
        """
        links, f = self._standing.links, self._standing.f
        exposed_meanwhile = exposed_otherwise = full = 0
        states = [(bad, True) for bad in during] + [(bad, False) for bad in self._states - during]
        for bad, meanwhile in states:
            room = (self._size - 1) // 2 - bad.bit_count()  # before they are no minority
            if room < 0:
                return []
            if not meanwhile:
                exposed_otherwise |= graph.exposed(links, bad, f)
                continue
            exposed_meanwhile |= graph.exposed(links, bad, f)
            full |= graph.exposed(links, bad, f - 1) if f else ~bad  # one more would expose them
            barred |= 0 if room else ~bad
        costs = {}
        for node in order:
            if not barred >> node & 1:
                exposed = exposed_otherwise | (exposed_meanwhile | full & links[node]) & ~(
                    1 << node
                )
                if exposed.bit_count() <= spare:
                    costs[node] = (exposed.bit_count(), used >> node & 1)
        return sorted(costs, key=costs.__getitem__)
