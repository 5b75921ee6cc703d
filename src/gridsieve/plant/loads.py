"""An island's load events, in the order in which they happen."""

from __future__ import annotations

from typing import TYPE_CHECKING, final

from librt.vecs import vec

from gridsieve.plant.circuit import bus_order

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island, Scenario


def events_by_island(scenario: Scenario) -> dict[str, list[tuple[Event, list[str]]]]:
    """For each island, the events that name buses of it, with those buses' full names."""
    found: dict[str, list[tuple[Event, list[str]]]] = {one.name: [] for one in scenario.islands}
    for event in scenario.events:
        named: dict[str, list[str]] = {}
        for node in event.nodes:
            named.setdefault(node.partition("/")[0], []).append(node)
        for island, nodes in named.items():
            found[island].append((event, nodes))
    return found


def places(island: Island) -> dict[str, int]:
    """Each bus's place in the circuit, by full name."""
    return {f"{island.name}/{bus.name}": i for i, bus in enumerate(bus_order(island))}


@final
class Loads:
    """Sets each bus's multiple of its starting loads. Within a round, the later event wins."""

    def __init__(self, island: Island, events: list[tuple[Event, list[str]]]) -> None:
        place = places(island)
        self._changes: dict[int, dict[int, float]] = {0: {}}
        for event, nodes in events:
            if event.do == "load" and event.scale is not None:
                change = self._changes.setdefault(event.at, {})
                for node in nodes:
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
