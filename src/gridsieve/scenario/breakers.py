"""An island's breakers, the nodes that their contacts are wired to, and the sections they make.

Any line can open, so none of this depends on the events. Buses go by ``Island.bus_order``.
"""

from collections.abc import Iterable, Iterator, Sequence
from heapq import heappop, heappush
from typing import NamedTuple

from gridsieve.scenario import graph, limits
from gridsieve.scenario.model import Island


class Breaker(NamedTuple):
    lines: tuple[int, ...]  # it is open while any of them is
    ends: tuple[int, int]
    watchers: tuple[int, ...]  # the nodes that its contact is wired to, in rising order


class _Span(NamedTuple):
    lines: tuple[int, ...]
    ohm: float


_Wiring = list[dict[int, _Span]]  # by bus, and then by the bus at the far end


def node_buses(island: Island) -> list[int]:
    place = _places(island)
    return [place[bus] for bus in island.node_buses]


def joined_buses(island: Island, closed: Sequence[bool]) -> list[list[int]]:
    """Each section's buses, in rising order."""
    place = _places(island)
    edges = [(place[line.start], place[line.end]) for line in island.lines]
    wires = graph.from_edges(len(place), (e for e, on in zip(edges, closed, strict=True) if on))
    return [[*graph.members(piece)] for piece in graph.pieces(wires, graph.mask(place.values()))]


def sections(island: Island, closed: Sequence[bool]) -> list[int]:
    """For each of ``Island.points``, the first point that these lines join it to."""
    piece_of = {bus: piece[0] for piece in joined_buses(island, closed) for bus in piece}
    buses = [*node_buses(island), *range(len(island.converters), len(island.buses))]
    first: dict[int, int] = {}
    return [first.setdefault(piece_of[bus], point) for point, bus in enumerate(buses)]


def breakers(island: Island, f: int) -> list[Breaker]:
    """Those that could part two nodes.

    Unless a line names its watchers, they are the ``2 f + 1`` nodes nearest to each end. Either
    side can then outvote ``f`` of its own, even if its links to the other go down with the line.
    """
    buses = node_buses(island)
    nodes_at: dict[int, list[int]] = {}
    for node, bus in enumerate(buses):
        nodes_at.setdefault(bus, []).append(node)
    wiring = _reduced(island, set(buses))
    spans = sorted(
        (span.lines, near, far)
        for near, row in enumerate(wiring)
        for far, span in row.items()
        if near < far
    )
    index = {name: node for node, name in enumerate(island.node_names)}
    inputs = dict.fromkeys(range(island.size), limits.CONTACTS_PER_NODE)  # of those with any left
    watchers: list[set[int]] = [set() for _ in spans]

    def wire(number: int, nodes: Iterable[int]) -> None:
        """To the first of them that has room."""
        wired = watchers[number]
        node = next((node for node in nodes if node in inputs or node in wired), None)
        if node is not None and node not in wired:
            wired.add(node)
            inputs[node] -= 1
            if not inputs[node]:
                del inputs[node]

    ends = []
    for number, (lines, a, b) in enumerate(spans):
        named = [index[name] for line in lines for name in island.lines[line].watchers or ()]
        for node in named:
            wire(number, [node])
        if not named:
            ends += [(number, a, b), (number, b, a)]
    # Each end gets a watcher before any gets a second, and nodes get their own lines first.
    ends.sort(key=lambda end: end[1] not in nodes_at)
    searches = [(number, _nearest(wiring, nodes_at, near, far)) for number, near, far in ends]
    for number, nearest in searches * (2 * f + 1):
        if inputs:
            wire(number, nearest)
    return [
        Breaker(lines, (a, b), tuple(sorted(nodes)))
        for (lines, a, b), nodes in zip(spans, watchers, strict=True)
    ]


def _places(island: Island) -> dict[str, int]:
    return {bus.name: at for at, bus in enumerate(island.bus_order)}


def _reduced(island: Island, sensed: set[int]) -> _Wiring:
    """The wiring without the spurs that lead to no node. Parallel lines switch together, and away
    from the nodes a row of lines has its contacts in series."""
    place = _places(island)
    wiring: _Wiring = [{} for _ in place]
    for number, line in enumerate(island.lines):
        a, b = place[line.start], place[line.end]
        lines, ohm = wiring[a].get(b, ((), line.ohm))
        wiring[a][b] = wiring[b][a] = _Span((*lines, number), min(ohm, line.ohm))
    unsensed = [bus for bus in range(len(place)) if bus not in sensed]
    for bus in unsensed:
        while bus not in sensed and len(wiring[bus]) == 1:
            far, _ = wiring[bus].popitem()
            del wiring[far][bus]
            bus = far
    for bus in unsensed:
        if len(wiring[bus]) == 2 and sensed.isdisjoint(wiring[bus]):
            (a, one), (b, other) = wiring[bus].items()
            if b not in wiring[a]:
                del wiring[a][bus], wiring[b][bus]
                wiring[bus].clear()
                wiring[a][b] = wiring[b][a] = _Span(one.lines + other.lines, one.ohm + other.ohm)
    return wiring


def _nearest(
    wiring: _Wiring, nodes_at: dict[int, list[int]], start: int, beyond: int
) -> Iterator[int]:
    """The nodes on one side of a breaker, by the ohms of the shortest way to each."""
    seen, queue = {beyond}, [(0.0, start)]
    while queue:
        ohm, bus = heappop(queue)
        if bus not in seen:
            seen.add(bus)
            yield from nodes_at.get(bus, ())
            for far, span in wiring[bus].items():
                heappush(queue, (ohm + span.ohm, far))
