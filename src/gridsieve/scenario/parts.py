"""A scenario cut into one for each island. Islands share nothing, so each can run by itself."""

from collections import defaultdict

from msgspec.structs import replace

from gridsieve.scenario.model import Scenario, Series


def split(scenario: Scenario) -> list[Scenario]:
    """One scenario for each island. Every event keeps its index, and only that island's nodes."""
    bare = [replace(event, nodes=[], links=[], lines=[]) for event in scenario.events]
    events = {island.name: list(bare) for island in scenario.islands}
    for number, event in enumerate(scenario.events):
        for name, part in event.by_island().items():
            events[name][number] = part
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
            events=events[island.name],
            series=series[island.name],
        )
        for island in scenario.islands
    ]
