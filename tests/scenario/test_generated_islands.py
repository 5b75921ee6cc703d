import networkx as nx
import numpy as np
import pytest

from gridsieve import scenario
from gridsieve.scenario.generate import nominal_kw
from gridsieve.scenario.model import Island


def generated(seed: int = 1, **keys: object) -> list[Island]:
    return scenario.from_dict({"seed": seed, "island": [{"name": "a", **keys}]}).islands


def link_graph(island: Island) -> nx.Graph:
    graph = nx.Graph(island.links)
    graph.add_nodes_from(bus.name for bus in island.converters)
    return graph


@pytest.mark.parametrize("size", [1, 2, 3, 4, 5, 6, 7, 8, 15, 16, 33, 63, 64])
@pytest.mark.parametrize("low, high", [(3, 3), (3, 6), (2, 3), (1, 4), (4, 4), (5, 5), (6, 6)])
def test_links_are_connected_short_and_inside_the_degree_range(size, low, high):
    for island in generated(count=6, controllers=size, degree=[low, high]):
        graph = link_graph(island)
        degrees = sorted(degree for _, degree in graph.degree)
        if low == high and size % 2 and low % 2 and size > low:
            assert degrees.pop() == high + 1  # no regular graph of this size exists
        assert min(low, size - 1) <= degrees[0]
        assert degrees[-1] <= high
        assert graph.number_of_edges() == len(island.links)
        assert nx.diameter(graph) <= 8


def test_a_plain_integer_is_a_degree_and_a_loop_may_be_long():
    (island,) = generated(controllers=40, degree=2)
    assert nx.is_isomorphic(link_graph(island), nx.cycle_graph(40))


def test_links_partly_follow_the_wires():
    on_wires = total = 0
    for island in generated(count=20):
        wires = {frozenset((line.start, line.end)) for line in island.lines}
        on_wires += sum(frozenset(link) in wires for link in island.links)
        total += len(island.links)
    assert 0.3 < on_wires / total < 0.7


def test_named_shapes():
    (ladder,) = generated(shape="ladder")
    assert nx.is_isomorphic(link_graph(ladder), nx.circular_ladder_graph(8))
    (band,) = generated(shape="band", degree=4)
    assert nx.is_isomorphic(link_graph(band), nx.circulant_graph(16, [1, 2]))


@pytest.mark.parametrize("wiring, loops", [("radial", {0}), ("ring", {1}), ("mesh", range(2, 8))])
def test_wirings(wiring, loops):
    for island in generated(count=5, wiring=wiring, passive=2):
        wires = nx.Graph((line.start, line.end) for line in island.lines)
        assert len(wires) == 18
        assert len(island.converters) == 16
        assert nx.is_connected(wires)
        assert len(nx.cycle_basis(wires)) in loops


def test_ratings_and_loads_are_uneven_and_loads_are_half_the_ratings():
    for island in generated(count=10):
        ratings = [bus.rating_kw for bus in island.buses]
        loads = [nominal_kw(bus, island.volts) for bus in island.buses]
        assert sum(loads) / sum(ratings) == pytest.approx(0.5, abs=0.005)
        assert max(ratings) > 2 * min(ratings)
        assert max(loads) > 2 * min(loads)
        assert any(bus.load_ohm for bus in island.buses)
        assert any(bus.load_a for bus in island.buses)


def equal_share_voltages(island: Island, scales: np.ndarray) -> np.ndarray:
    """The nonlinear steady state, by fixed-point iteration."""
    wires = nx.Graph()
    wires.add_weighted_edges_from((line.start, line.end, 1 / line.ohm) for line in island.lines)
    laplacian = nx.laplacian_matrix(wires, [bus.name for bus in island.buses]).toarray()
    ratings = np.array([bus.rating_kw or 0 for bus in island.buses])
    volts = np.full(len(ratings), island.volts)
    impedance = np.linalg.inv(laplacian + 1)  # the constant fixes the level, which is reset below
    for _ in range(20):
        amps = scales * [
            1000 * bus.load_kw / v + v / (bus.load_ohm or np.inf) + bus.load_a
            for bus, v in zip(island.buses, volts, strict=True)
        ]
        volts = impedance @ (ratings * amps.sum() / ratings.sum() - amps)
        volts += island.volts - volts[ratings > 0].mean()
    return volts / island.volts


@pytest.mark.parametrize("wiring", ["ring", "radial", "mesh"])
@pytest.mark.parametrize("size, volts", [(4, 48), (16, 380), (64, 750)])
def test_lines_keep_the_steady_state_well_inside_the_safe_band(wiring, size, volts):
    for island in generated(count=3, controllers=size, wiring=wiring, volts=volts, passive=2):
        first_half = np.arange(len(island.buses)) < len(island.buses) / 2
        for scales in (np.full(len(first_half), 1.6), np.where(first_half, 1.6, 0.4)):
            assert np.abs(equal_share_voltages(island, scales) - 1).max() < 0.03


def test_an_island_depends_on_the_seed_and_its_name_alone():
    assert generated(count=2) == generated(count=5)[:2]
    assert generated(seed=1) != generated(seed=2)
    first, second = generated(count=2)
    assert first.links != second.links
    assert (first.name, second.nodes[15]) == ("a-0", "a-1/15")
