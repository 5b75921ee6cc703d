"""A scenario cut into one for each island. Islands share nothing, so each can run by itself."""

from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve.scenario.model import Event, Scenario, Series


class Split(NamedTuple):
    """Both are by island. Making them takes a pass over every event of the fleet."""

    scenarios: list[Scenario]
    event_numbers: list[list[int]]

    @classmethod
    def of(cls, scenario: Scenario) -> "Split":
        return cls(split(scenario), event_numbers(scenario))


def split(scenario: Scenario) -> list[Scenario]:
    """One scenario for each island, with the events that touch it, and only its nodes in those."""
    events = _events(scenario)
    series: dict[str, list[Series]] = defaultdict(list)
    for whole in scenario.series:
        nodes: dict[str, list[str]] = defaultdict(list)
        for node in whole.nodes:
            nodes[node.partition("/")[0]].append(node)
        for name, own in nodes.items():
            series[name].append(replace(whole, nodes=own))
    return [
        replace(
            scenario,
            control=scenario.control_of(island),
            islands=[island],
            events=list(events[island.name].values()),
            series=series[island.name],
        )
        for island in scenario.islands
    ]


def event_numbers(scenario: Scenario) -> list[list[int]]:
    """For each scenario that ``split`` gives, the indexes that its events have in the whole."""
    return [list(own) for own in _events(scenario).values()]


def _events(scenario: Scenario) -> dict[str, dict[int, Event]]:
    events: dict[str, dict[int, Event]] = {island.name: {} for island in scenario.islands}
    for number, event in enumerate(scenario.events):
        for name, part in event.by_island().items():
            events[name][number] = part
    return events
