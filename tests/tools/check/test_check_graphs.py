"""The graph algorithms against known graphs, NetworkX and plain enumeration."""

import random
from itertools import combinations

import networkx as nx
import pytest

from gridsieve.scenario.graph import from_edges, members, with_edges
from gridsieve.scenario.robustness import _grows_from_a_clique, closed_groups
from gridsieve.tools.check import cuts, mending, robustness, span

TWO_CLIQUES = nx.cartesian_product(nx.complete_graph(5), nx.path_graph(2))
KNOWN = {
    "ring of 16": (1, nx.cycle_graph(16)),
    "Petersen": (1, nx.petersen_graph()),
    "C16(1,8)": (1, nx.circulant_graph(16, [1, 8])),
    "4x4 torus": (1, nx.grid_2d_graph(4, 4, periodic=True)),
    "two K5 and a matching": (1, TWO_CLIQUES),
    "K3,3": (2, nx.complete_bipartite_graph(3, 3)),
    "wheel of 8": (2, nx.wheel_graph(8)),
    "C16(1,2)": (2, nx.circulant_graph(16, [1, 2])),
    "C16(1,2,4)": (2, nx.circulant_graph(16, [1, 2, 4])),
    "P16^2": (2, nx.power(nx.path_graph(16), 2)),
    "4x4 rook": (2, nx.cartesian_product(nx.complete_graph(4), nx.complete_graph(4))),
    "K5": (3, nx.complete_graph(5)),
    "P16^3": (3, nx.power(nx.path_graph(16), 3)),
    "C16(1,2,3)": (3, nx.circulant_graph(16, [1, 2, 3])),
    "C16(1,3,5)": (3, nx.circulant_graph(16, [1, 3, 5])),
    "K7": (4, nx.complete_graph(7)),
}


def masks(network):
    return from_edges(len(network), nx.convert_node_labels_to_integers(network).edges)


def random_graphs(count, sizes, densities=(0.15, 0.3, 0.5, 0.7, 0.9)):
    rng = random.Random(count)
    for seed in range(count):
        yield nx.gnp_random_graph(rng.choice(sizes), rng.choice(densities), seed=seed)


def bounds(graph):
    weakest = cuts.weakest(graph)
    if weakest is None:
        return robustness.bounds(graph, len(graph) - 1, None)
    return robustness.bounds(graph, weakest.cut.bit_count(), (weakest.inside, weakest.outside))


def most_outside(graph, group):
    return max((graph[node] & ~group).bit_count() for node in members(group))


def robustness_by_definition(graph):
    reach = {group: most_outside(graph, group) for group in range(1, 2 ** len(graph))}
    return min(max(reach[a], reach[b]) for a, b in combinations(reach, 2) if not a & b)


def with_links(network, links):
    more = network.copy()
    more.add_edges_from(links)
    return more


def assert_no_fewer_will_do(network, count, good):
    if count:
        options = combinations(nx.non_edges(network), count - 1)
        assert not any(good(with_links(network, links)) for links in options)


@pytest.mark.parametrize("name", KNOWN)
def test_graphs_of_known_robustness(name):
    r, network = KNOWN[name]
    assert bounds(masks(network))[:2] == (r, r)


def test_robustness_matches_its_definition():
    for network in random_graphs(200, range(2, 10)):
        graph = masks(network)
        at_least, at_most, groups = bounds(graph)
        assert at_least == at_most == robustness_by_definition(graph)
        if at_most < (len(graph) + 1) // 2:
            assert not groups[0] & groups[1]
            assert max(most_outside(graph, group) for group in groups) == at_most


def test_only_robust_graphs_are_said_to_grow_from_a_clique():
    said = [
        (r, robustness_by_definition(graph))
        for graph in map(masks, random_graphs(200, range(2, 10)))
        for r in (1, 2, 3, 4)
        if _grows_from_a_clique(graph, r, steps=10_000)
    ]
    assert all(r <= true for r, true in said) and {r for r, _ in said} == {1, 2, 3, 4}


def test_a_graph_too_hard_to_decide_gets_bounds_that_hold():
    # Every node has 24 links that reach far, so no short search settles it.
    graph = masks(nx.random_regular_graph(24, 96, seed=1))
    at_least, at_most, groups = bounds(graph)
    assert 7 <= at_least < at_most <= 14
    assert max(most_outside(graph, group) for group in groups) == at_most
    assert closed_groups(masks(nx.complete_graph(15)), 8, steps=3) == (False, None)


def test_the_smallest_cut_matches_networkx():
    large = [nx.connected_watts_strogatz_graph(60, k, 0.2, seed=k) for k in (2, 4, 6, 8)]
    for network in [*random_graphs(400, range(2, 20)), *large, nx.barbell_graph(6, 0)]:
        weakest = cuts.weakest(masks(network))
        if weakest is None:
            assert nx.density(network) == 1
            continue
        assert weakest.cut.bit_count() == nx.node_connectivity(network)
        assert weakest.inside and weakest.outside
        assert weakest.inside + weakest.cut + weakest.outside == 2 ** len(network) - 1
        assert (
            nx.cut_size(network, set(members(weakest.inside)), set(members(weakest.outside))) == 0
        )


@pytest.mark.parametrize("k", [1, 2, 3])
def test_links_for_connectivity_suffice_and_are_the_fewest(k):
    for network in random_graphs(40, range(4, 8), (0.35, 0.5, 0.6)):
        links, at_least = mending.for_connectivity(masks(network), k)
        assert nx.node_connectivity(with_links(network, links)) >= k
        assert len(links) == at_least
        if at_least <= 4:
            assert_no_fewer_will_do(network, at_least, lambda more: nx.node_connectivity(more) >= k)


@pytest.mark.parametrize(
    ("network", "k", "fewest"),
    [
        (nx.path_graph(64), 2, 1),
        (nx.path_graph(64), 3, 33),
        (nx.cycle_graph(33), 3, 17),
        (nx.star_graph(15), 2, 14),
        (nx.balanced_tree(2, 4), 2, 8),
        (nx.barbell_graph(8, 0), 3, 2),
        (nx.empty_graph(12), 3, 18),
    ],
)
def test_links_for_connectivity_of_larger_graphs(network, k, fewest):
    links, at_least = mending.for_connectivity(masks(network), k)
    assert len(links) == at_least == fewest
    assert nx.node_connectivity(with_links(network, links)) >= k


def test_links_for_robustness_suffice_and_their_floor_holds():
    def good(network):
        return robustness_by_definition(masks(network)) >= 3

    for network in random_graphs(15, [5, 6, 7], (0.6, 0.7)):
        if good(network):
            continue
        links, at_least = mending.for_robustness(masks(network), 3)
        assert good(with_links(network, links))
        assert len(links) == at_least
        assert_no_fewer_will_do(network, at_least, good)


@pytest.mark.parametrize("r", [2, 3, 5])
def test_links_for_the_robustness_of_larger_graphs(r):
    network = nx.random_regular_graph(3, 28, seed=r)
    links, at_least = mending.for_robustness(masks(network), r)
    assert 1 <= at_least <= len(links)
    mended = with_edges(masks(network), links)
    assert closed_groups(mended, r, steps=10**6) == (True, None)


@pytest.mark.parametrize(
    ("network", "fewest"),
    [(nx.path_graph(10), 1), (nx.path_graph(17), 1), (nx.path_graph(18), 2)],
)
def test_links_for_the_span_of_a_chain(network, fewest):
    links, at_least = span.for_span(masks(network), 8)
    assert len(links) == at_least == fewest
    assert nx.diameter(with_links(network, links)) <= 8
    assert_no_fewer_will_do(network, fewest, lambda more: nx.diameter(more) <= 8)


def test_links_for_the_span_of_a_long_ladder():
    network = nx.convert_node_labels_to_integers(nx.ladder_graph(50))
    assert span.hops(masks(network)).max() == nx.diameter(network) == 50
    links, at_least = span.for_span(masks(network), 8)
    assert nx.diameter(with_links(network, links)) <= 8
    assert 2 <= at_least <= len(links) < 16


def test_links_for_the_span_respect_the_limit_on_links_a_node():
    links, _ = span.for_span(masks(nx.path_graph(256)), 8)
    mended = with_links(nx.path_graph(256), links)
    assert nx.diameter(mended) <= 8
    assert max(degree for _, degree in mended.degree) == 32
    assert len(links) < 45
