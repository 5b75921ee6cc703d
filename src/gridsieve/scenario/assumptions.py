"""What a set of events does to an island's standing under the promises' assumptions.

A hijacked node is compromised until an operator reinstates it, and a node with a broken sensor
while it is broken. No healthy node may have more than f compromised neighbors, and the compromised
must be a minority of the nodes that can reach each other.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from gridsieve.scenario import graph
from gridsieve.scenario.model import Event, Island, Settings

CONNECTING_LOSS = 0.2
CONNECTING_DELAY_ROUNDS = 5


class Hit(NamedTuple):
    """An event, and the mask of the controllers that it hits in one island."""

    event: Event
    nodes: int
    links: tuple[graph.Edge, ...] = ()

    def compromises(self, round: int) -> bool:
        if self.event.do == "hijack":
            return self.event.at <= round
        return self.event.do == "sensor" and self.event.active(round)


class Strain(NamedTuple):
    """Counts over the stretches between events. All zero is best, and the first matters most."""

    exposed: int  # healthy nodes with more than f compromised neighbors
    outnumbered: int  # healthy nodes in a piece where the compromised are no minority
    stranded: int  # pieces with no healthy node
    splits: int  # extra pieces that the healthy nodes fall into


class Standing:
    def __init__(self, island: Island, settings: Settings) -> None:
        self.index = {node: number for number, node in enumerate(island.nodes)}
        self.links = [graph.mask(row) for row in island.neighbors()]
        self.everyone = graph.mask(self.index.values())
        self.f = settings.control.f
        self._slow_ms = CONNECTING_DELAY_ROUNDS * settings.round_ms

    def hit(self, event: Event) -> Hit:
        index = self.index
        return Hit(
            event,
            graph.mask(index[node] for node in event.nodes if node in index),
            tuple((index[a], index[b]) for a, b in event.links if a in index),
        )

    def walled_in(self, hit: Hit) -> int:
        """How many of a hit's nodes have no neighbor outside it, and so nobody to lie to."""
        return sum(not self.links[node] & ~hit.nodes for node in graph.members(hit.nodes))

    def strain(self, hits: Sequence[Hit]) -> Strain:
        exposed = outnumbered = stranded = splits = 0
        for round in turning_points(hits):
            bad = compromised(hits, round)
            links, running = self.reach(hits, round)
            exposed += graph.exposed(self.links, bad, self.f).bit_count()
            for piece in graph.pieces(links, running):
                if 2 * (piece & bad).bit_count() >= piece.bit_count():
                    outnumbered += (piece & ~bad).bit_count()
                    stranded += not piece & ~bad
            splits += max(0, len(graph.pieces(links, running & ~bad)) - 1)
        return Strain(exposed, outnumbered, stranded, splits)

    def reach(self, hits: Sequence[Hit], round: int) -> tuple[graph.Graph, int]:
        """The links that connect in a round, and the nodes that run."""
        links, running = self.links.copy(), self.everyone
        for hit in hits:
            if not hit.event.active(round):
                continue
            if hit.event.kind.target == "process":
                running &= ~hit.nodes
            for a, b in self._severed(hit):
                links[a] &= ~(1 << b)
                links[b] &= ~(1 << a)
        return links, running

    def _severed(self, hit: Hit) -> Iterator[graph.Edge]:
        event = hit.event
        broken = (event.loss or 0) > CONNECTING_LOSS or event.delay_ms > self._slow_ms
        if event.do == "cut" or (event.do == "link" and broken):
            spared = hit.nodes if event.do == "cut" else 0
            yield from hit.links
            for node in graph.members(hit.nodes):
                yield from ((node, other) for other in graph.members(self.links[node] & ~spared))


def turning_points(hits: Sequence[Hit]) -> list[int]:
    """The rounds in which an event starts or ends."""
    return sorted({r for hit in hits for r in (hit.event.at, hit.event.until) if r is not None})


def compromised(hits: Sequence[Hit], round: int) -> int:
    orders = [hit for hit in hits if hit.event.do == "reinstate" and hit.event.at <= round]
    nodes = 0
    for hit in hits:
        if hit.compromises(round):
            cleaned = graph.union(order.nodes for order in orders if order.event.at > hit.event.at)
            nodes |= hit.nodes & ~cleaned if hit.event.do == "hijack" else hit.nodes
    return nodes


def occupied(hits: Sequence[Hit], during: Event) -> int:
    """The nodes that `hits` hit at some time while another event lasts."""
    return graph.union(hit.nodes for hit in hits if hit.event.overlaps(during))
