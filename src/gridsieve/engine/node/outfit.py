"""Split a scenario into islands, and an island into kits. This runs in a launcher, not a node."""

from collections import defaultdict

from msgspec.structs import replace

from gridsieve import commission
from gridsieve.engine.node.kit import Kit
from gridsieve.scenario.model import Scenario


def split(scenario: Scenario) -> list[Scenario]:
    """One scenario for each island. Every event keeps its index, and only that island's nodes."""
    bare = [replace(event, nodes=[], links=[]) for event in scenario.events]
    events = {island.name: list(bare) for island in scenario.islands}
    for number, event in enumerate(scenario.events):
        nodes: dict[str, list[str]] = defaultdict(list)
        links: dict[str, list[tuple[str, str]]] = defaultdict(list)
        for node in event.nodes:
            nodes[node.rpartition("/")[0]].append(node)
        for link in event.links:
            links[link[0].rpartition("/")[0]].append(link)
        for name in [*nodes, *links]:
            events[name][number] = replace(event, nodes=nodes[name], links=links[name])
    return [
        replace(scenario, islands=[island], events=events[island.name])
        for island in scenario.islands
    ]


def kits(part: Scenario, secret: bytes) -> list[Kit]:
    """A kit for each controller of one of the scenarios that ``split`` gives."""
    (island,) = part.islands
    names = island.nodes
    orders = sorted(
        (event.at, subject, commission.reinstatement(secret, island, subject, event.at))
        for event in part.events
        if event.do == "reinstate"
        for subject in map(names.index, event.nodes)
    )
    sites, keys = commission.sites(part, island), commission.keys(secret, island)
    # Only malware needs the events' indexes. The rest are spared a walk through the whole fleet's.
    local = replace(part, events=[event for event in part.events if event.nodes or event.links])
    hijacked = {node for event in local.events if event.do == "hijack" for node in event.nodes}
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
