"""An island's load events, in the order in which they happen."""

from __future__ import annotations

from copy import copy
from typing import TYPE_CHECKING, final

from librt.vecs import vec

from gridsieve.plant.circuit import bus_order

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island, Scenario


def events_by_island(scenario: Scenario) -> dict[str, list[Event]]:
    """For each island, its part of each event that touches it. One pass serves a whole fleet."""
    found: dict[str, list[Event]] = {island.name: [] for island in scenario.islands}
    for event in scenario.events:
        parts: dict[str, Event] = {}
        for node in event.nodes:
            _part(parts, event, node).nodes.append(node)
        for link in event.links:
            _part(parts, event, link[0]).links.append(link)
        for island, part in parts.items():
            found[island].append(part)
    return found


def _part(parts: dict[str, Event], event: Event, node: str) -> Event:
    island = node.partition("/")[0]
    if island not in parts:
        part = parts[island] = copy(event)
        part.nodes = []
        part.links = []
    return parts[island]


def places(island: Island) -> dict[str, int]:
    """Each bus's place in the circuit, by full name."""
    return {f"{island.name}/{bus.name}": i for i, bus in enumerate(bus_order(island))}


@final
class Loads:
    """Sets each bus's multiple of its starting loads. Within a round, the later event wins."""

    def __init__(self, island: Island, events: list[Event]) -> None:
        place = places(island)
        self._changes: dict[int, dict[int, float]] = {0: {}}
        for event in events:
            if event.do == "load" and event.scale is not None:
                change = self._changes.setdefault(event.at, {})
                for node in event.nodes:
                    if node in place:
                        change[place[node]] = event.scale
        self.rounds = sorted(self._changes)  # round 0, and each round with a load event
        self._next = 0

    def apply(self, round: int, scale: vec[float]) -> bool:
        """Bring `scale` up to this round, and say whether anything was due."""
        first = self._next
        while self._next < len(self.rounds) and self.rounds[self._next] <= round:
            for bus, value in self._changes[self.rounds[self._next]].items():
                scale[bus] = value
            self._next += 1
        return self._next > first
