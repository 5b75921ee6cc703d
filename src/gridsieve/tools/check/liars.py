"""What one liar, or a few, could do to an island, and whether it would name them."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import combinations
from math import comb

from gridsieve import commission
from gridsieve.control.readings.supposition import refuted
from gridsieve.plugins import POLICIES
from gridsieve.scenario import graph
from gridsieve.scenario.model import Scenario
from gridsieve.tools.check.cuts import everyone
from gridsieve.tools.check.result import Exposure, Naming

_MOST_SETS = 5000  # of hijacks, to go through one by one


def splitting_nodes(links: graph.Graph) -> int:
    rests = ((node, everyone(links) & ~(1 << node)) for node in range(len(links)))
    return graph.mask(node for node, rest in rests if len(graph.pieces(links, rest)) > 1)


def exposure(before: graph.Graph, after: graph.Graph, hijacks: int, f: int) -> Exposure | None:
    if comb(len(before), hijacks) > _MOST_SETS:
        return None
    sets = [graph.mask(nodes) for nodes in combinations(range(len(before)), hijacks)]
    old, new = (
        sum(bool(graph.exposed(links, bad, f)) for bad in sets) for links in (before, after)
    )
    return Exposure(sets=len(sets), before=old, after=new)


def seen_from(part: Scenario, most_kw: Sequence[float]) -> dict[str, set[str]]:
    """By bus, the far ends that can check its voltage. A line without current may be open."""
    (island,) = part.islands
    grid = commission.sites(part, island)[0].grid
    new_meter_kw = grid.accuracy.current_tolerance(0.0) * max(grid.ratings)
    least_kw = {
        bus: grid.make(node).accuracy.current_tolerance(0.0) * grid.ratings[node]
        for node, bus in enumerate(island.node_buses)
    }
    seen: dict[str, set[str]] = defaultdict(set)
    for line, kw in zip(island.lines, most_kw, strict=True):
        for near, far in ((line.start, line.end), (line.end, line.start)):
            if kw > least_kw.get(far, new_meter_kw):
                seen[near].add(far)
    return seen


def naming(part: Scenario, most_kw: Sequence[float]) -> list[Naming]:
    """By the controller's own rule. A plug-in is taken to screen, as it is never run.

    `most_kw` is the most that each line surely carries.
    """
    (island,) = part.islands
    if part.control.policy in POLICIES.keys() - {"screened"}:
        return []
    grid = commission.sites(part, island)[0].grid
    buses = island.node_buses
    seen = seen_from(part, most_kw)

    def witnesses(node: int) -> set[int]:
        return {far for far in grid.wired[node] if buses[far] in seen[buses[node]]}

    return [
        Naming(
            node=name,
            plain=len(grid.links[node]) > grid.f,
            voltage=refuted(grid, node, witnesses(node)),
        )
        for node, name in enumerate(island.nodes)
    ]
