"""All that one node needs in order to start, and to start again."""

from __future__ import annotations

from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from gridsieve.control.site import Site
    from gridsieve.control.wire.keys import Keys
    from gridsieve.engine.node.repeats import Repeat
    from gridsieve.scenario.model import Event, Scenario


class Kit(NamedTuple):
    scenario: Scenario  # cut down to this node's island, and without the ``repeats``
    place: int  # the controller's index in its island
    name: str  # in full
    neighbors: list[int]  # indexes, by slot
    neighbor_names: list[str]
    site: Site
    keys: Keys
    orders: list[tuple[int, bytes]]  # the island's reinstatements, by rising round
    event_numbers: list[int]  # the indexes that the scenario's events have in the whole run
    repeats: list[Repeat]
    far_slots: int = 0  # a bit for each neighbor that runs on another host

    def events(self) -> list[Event]:
        """The events that name this node."""
        return [event for event in self.scenario.events if self.name in event.nodes]
