"""Which islands count as robust. tests/tools/check holds the search itself to the definition."""

from itertools import pairwise

import networkx as nx
import pytest

from gridsieve import scenario
from gridsieve.scenario.graph import from_edges
from gridsieve.scenario.robustness import closed_groups, is_robust


def linked_as(network):
    names = [f"n{node}" for node in network]
    island = {
        "name": "i",
        "buses": [{"name": name, "rating_kw": 50} for name in names],
        "lines": [{"from": a, "to": b, "ohm": 0.04} for a, b in pairwise(names)],
        "links": [[f"n{a}", f"n{b}"] for a, b in network.edges],
    }
    return scenario.from_dict({"rounds": 10, "island": [island]}).islands[0]


@pytest.mark.parametrize(
    ("network", "most_f"),
    [
        (nx.path_graph(2), 0),
        (nx.cycle_graph(16), 0),
        (nx.wheel_graph(8), 1),
        (nx.complete_graph(5), 2),
    ],
)
def test_links_are_robust_for_each_f_under_their_robustness(network, most_f):
    island = linked_as(network)
    assert [is_robust(island, f) for f in range(4)] == [f <= most_f for f in range(4)]


def test_links_that_the_search_cannot_decide_are_not_robust():
    network = nx.random_regular_graph(24, 96, seed=1)
    assert not closed_groups(from_edges(96, network.edges), 7).decided
    assert not is_robust(linked_as(network), 6)
