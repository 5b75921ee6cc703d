"""Split a scenario into islands, and an island into kits. This runs in a launcher, not a node."""

from collections import defaultdict

from msgspec.structs import replace

from gridsieve import commission
from gridsieve.engine.node.kit import Kit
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


def kits(part: Scenario, secret: bytes) -> list[Kit]:
    """A kit for each controller of one of the scenarios that ``split`` gives."""
    (island,) = part.islands
    part = replace(part, series=[])  # only the plant needs them
    names = island.nodes
    orders = sorted(
        (event.at, subject, commission.reinstatement(secret, island, subject, event.at))
        for event in part.events
        if event.kind.target == "operator"
        for subject in map(names.index, event.nodes)
    )
    sites, keys = commission.sites(part, island), commission.keys(secret, island)
    # Only malware needs the events' indexes. The rest are spared a walk through the whole fleet's.
    local = replace(part, events=[event for event in part.events if event.nodes or event.links])
    hijacked = {node for e in local.events if e.kind.target == "malware" for node in e.nodes}
    return [
        Kit(
            scenario=part if names[index] in hijacked else local,
            place=index,
            name=names[index],
            neighbors=neighbors,
            neighbor_names=[names[other] for other in neighbors],
            site=sites[index],
            keys=keys[index],
            orders=[(at, order) for at, subject, order in orders if subject in (index, *neighbors)],
        )
        for index, neighbors in enumerate(island.neighbors())
    ]
