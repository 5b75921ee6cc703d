"""What one liar, or a few, could do to an island, and whether it would name them."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import combinations
from math import comb, inf

from gridsieve import commission
from gridsieve.control.doubts import refuted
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


def naming(part: Scenario, most_kw: Sequence[float] | None = None) -> list[Naming]:
    """By the controller's own rule. A plug-in is taken to screen, as it is never run.

    `most_kw` is the most that each line carries. Left out, all are taken to carry enough.
    """
    (island,) = part.islands
    if part.control.policy in POLICIES.keys() - {"screened"}:
        return []
    grid = commission.sites(part, island)[0].grid
    buses = island.node_buses
    flowing: dict[frozenset[str], float] = defaultdict(float)
    for line, kw in zip(island.lines, most_kw or [inf] * len(island.lines), strict=True):
        ends = frozenset((line.start, line.end))
        flowing[ends] = max(flowing[ends], kw)
    least_kw = [grid.accuracy.current_tolerance(0.0) * kw for kw in island.base_kw]

    def witnesses(node: int) -> set[int]:
        """A line without current may be open, so its far end draws nothing from it."""
        far_ends = ((far, frozenset((buses[node], buses[far]))) for far in grid.wired[node])
        return {far for far, ends in far_ends if flowing[ends] > least_kw[far]}

    return [
        Naming(
            node=name,
            plain=len(grid.links[node]) > grid.f,
            spoof=refuted(grid, node, set(grid.links[node])),
            voltage=refuted(grid, node, witnesses(node)),
        )
        for node, name in enumerate(island.nodes)
    ]
