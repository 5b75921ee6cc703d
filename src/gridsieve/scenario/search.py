"""A backtracking search for nodes to compromise that leave an island inside the assumptions.

Only healthy nodes are held to at most f compromised neighbors. A choice that exposes a node is
therefore no dead end while a later choice can still take that very node; it is only tried last.
"""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from gridsieve.scenario import graph
from gridsieve.scenario.assumptions import (
    Hit,
    Standing,
    compromised,
    occupied,
    turning_points,
)
from gridsieve.scenario.model import Event


class Ticket(NamedTuple):
    """An event's claim on nodes of one island, with its own random stream."""

    event: Event
    size: int
    random: Random


class Search:
    """`steps` bounds the nodes looked at, beyond one pass that makes no wrong choice."""

    def __init__(
        self, standing: Standing, fixed: list[Hit], tickets: list[Ticket], steps: int
    ) -> None:
        self._standing, self._tickets = standing, tickets
        self._fixed = [hit for hit in fixed if not hit.event.kind.disrupts]
        self._reinstated = graph.union(hit.nodes for hit in fixed if hit.event.do == "reinstate")
        self._taken = graph.union(hit.nodes for hit in fixed)
        self._size = len(standing.links)
        self._slots = [number for number, ticket in enumerate(tickets) for _ in range(ticket.size)]
        self._visits_left = steps // self._size + len(self._slots)

    def draws(self) -> Iterator[list[Hit]]:
        """Valid draws, each from a fresh shuffle, until none is left or the steps run out."""
        if not self._tickets:
            yield []
            return
        while all(2 * ticket.size < self._size for ticket in self._tickets):
            hits = [Hit(ticket.event, 0) for ticket in self._tickets]
            orders = [t.random.sample(range(self._size), self._size) for t in self._tickets]
            if not self._fill(hits, orders, self._slots, 0):
                return
            yield hits

    def _fill(
        self, hits: list[Hit], orders: list[list[int]], slots: list[int], failed: int
    ) -> bool:
        """Give each slot's event one more node. `failed`: nodes already tried for the first."""
        if not slots:
            return True
        if self._visits_left <= 0:
            return False
        self._visits_left -= 1
        number, rest = slots[0], slots[1:]
        hit = hits[number]
        for node in self._candidates(hits, hit, orders[number], failed, spare=len(rest)):
            hits[number] = hit._replace(nodes=hit.nodes | 1 << node)
            if self._fill(hits, orders, rest, failed if rest[:1] == [number] else 0):
                return True
            failed |= 1 << node
        hits[number] = hit
        return False

    def _candidates(
        self, hits: list[Hit], hit: Hit, order: list[int], failed: int, spare: int
    ) -> list[int]:
        """The nodes that `hit` can take next, exposing at most `spare` others; the best first."""
        links, f = self._standing.links, self._standing.f
        others = self._fixed + hits
        barred = failed | self._reinstated | occupied(others, hit.event)
        exposed_meanwhile = exposed_otherwise = full = 0
        for bad, meanwhile in {
            (compromised(others, r), hit.compromises(r)) for r in turning_points(others)
        }:
            room = (self._size - 1) // 2 - bad.bit_count()  # before they are no minority
            if room < 0:
                return []
            if not meanwhile:
                exposed_otherwise |= graph.exposed(links, bad, f)
                continue
            exposed_meanwhile |= graph.exposed(links, bad, f)
            full |= graph.exposed(links, bad, f - 1) if f else ~bad  # one more would expose them
            barred |= 0 if room else ~bad
        used = self._taken | graph.union(other.nodes for other in hits)
        costs = {}
        for node in order:
            if not barred >> node & 1:
                exposed = exposed_otherwise | (exposed_meanwhile | full & links[node]) & ~(
                    1 << node
                )
                if exposed.bit_count() <= spare:
                    costs[node] = (exposed.bit_count(), used >> node & 1)
        return sorted(costs, key=costs.__getitem__)
