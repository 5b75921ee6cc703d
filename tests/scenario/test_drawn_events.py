import sys
from itertools import combinations

import networkx as nx
import pytest

from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario import Scenario

STEALTH = {"at": 10, "do": "hijack", "attack": "stealth", "island": "*"}
DEAD = {"do": "sensor", "sensor": "voltage", "fault": "dead", "island": "*"}


def build(events: list[dict], f: int = 1, seed: int = 1, **island: object) -> Scenario:
    islands = [{"name": "a", **island}]
    return scenario.from_dict({"control": {"f": f}, "island": islands, "event": events}, seed=seed)


def inside(graph: nx.Graph, bad: set[str], f: int) -> bool:
    local = all(len(bad & set(graph[node])) <= f for node in graph if node not in bad)
    return local and 2 * len(bad & set(graph)) < len(graph)


def assert_inside_the_assumptions(built: Scenario) -> None:
    """The slow and obvious twin of the search: sets and NetworkX, at every event's edges."""
    rounds = {r for event in built.events for r in (event.at, event.until) if r is not None}
    for island in built.islands:
        whole = nx.Graph((f"{island.name}/{a}", f"{island.name}/{b}") for a, b in island.links)
        for round in rounds:
            bad, graph = set(), whole.copy()
            for event in built.events:
                nodes = set(event.nodes) & set(whole)
                if event.do == "hijack" and event.at <= round:
                    bad |= nodes
                elif not event.active(round):
                    continue
                elif event.do == "sensor":
                    bad |= nodes
                elif event.do in ("crash", "pause"):
                    graph.remove_nodes_from(nodes)
                elif event.do == "cut":
                    graph.remove_edges_from(list(nx.edge_boundary(whole, nodes)))
            assert inside(whole, bad, built.control.f), (island.name, round)
            for piece in nx.connected_components(graph):
                assert 2 * len(piece & bad) < len(piece), (island.name, round)


@pytest.mark.parametrize("degree", [3, [3, 6], [4, 6]])
def test_three_colluders_fit_every_island_of_a_fleet(degree):
    built = build([STEALTH | {"count": 3}], count=40, degree=degree)
    assert len(set(built.events[0].nodes)) == 120
    assert_inside_the_assumptions(built)


@pytest.mark.parametrize("f, size, count", [(1, 64, 8), (2, 16, 5), (2, 5, 2), (1, 3, 1)])
def test_crowded_draws(f, size, count):
    assert_inside_the_assumptions(build([STEALTH | {"count": count}], f, count=5, controllers=size))


def test_draws_count_named_events_and_each_other_over_time():
    events = [
        DEAD | {"at": 0, "until": 300, "count": 1},
        STEALTH | {"at": 100, "until": 200, "count": 1},  # compromised for good all the same
        DEAD | {"at": 400, "count": 1},
        {"at": 250, "do": "hijack", "attack": "random", "nodes": [f"a-{n}/4" for n in range(20)]},
        {"at": 50, "do": "cut", "island": "*", "count": 5},
        {"at": 50, "do": "crash", "island": "*", "count": 2},
    ]
    assert_inside_the_assumptions(build(events, count=20))


def test_a_repaired_sensor_makes_room():
    first, second = DEAD | {"at": 0, "count": 1}, DEAD | {"at": 500, "count": 1}
    assert_inside_the_assumptions(build([first | {"until": 500}, second], controllers=4))
    with pytest.raises(InputError, match=r"event\[1\].count: found no draw .* f = 1"):
        build([first | {"until": 501}, second], controllers=4)


@pytest.mark.parametrize("seed", range(12))
def test_a_draw_is_refused_only_if_none_exists(seed):
    graph = nx.relabel_nodes(nx.connected_watts_strogatz_graph(10, 4, 0.6, seed=seed), str)
    island = {
        "buses": [{"name": node, "rating_kw": 10} for node in graph],
        "lines": [{"from": "0", "to": node, "ohm": 0.1} for node in graph if node != "0"],
        "links": list(graph.edges),
    }
    for count in (2, 3, 4):
        if any(inside(graph, set(bad), 1) for bad in combinations(graph, count)):
            assert_inside_the_assumptions(build([STEALTH | {"count": count}], **island))
        else:
            with pytest.raises(InputError, match="found no draw"):
                build([STEALTH | {"count": count}], **island)


def test_the_healthy_stay_connected_where_they_can():
    built = build([STEALTH | {"count": 2}], count=30, degree=2, controllers=8)
    for island in built.islands:
        graph = nx.Graph((f"{island.name}/{a}", f"{island.name}/{b}") for a, b in island.links)
        connected = nx.is_connected(graph.subgraph(set(graph) - set(built.events[0].nodes)))
        assert connected, island.name


def test_a_reinstated_node_is_healthy_again():
    named = {"at": 0, "until": 5, "do": "hijack", "attack": "random", "nodes": ["a/0"]}
    order = {"at": 5, "do": "reinstate", "nodes": ["a/0"]}
    assert build([named, order, STEALTH | {"count": 1}], controllers=4).events[2].nodes != ["a/0"]
    with pytest.raises(InputError, match="found no draw"):
        build([named, STEALTH | {"at": 4, "count": 1}], controllers=4)


def test_each_liar_has_a_neighbor_to_lie_to():
    built = build([STEALTH | {"count": 3}], count=30, degree=2, controllers=9)
    liars = set(built.events[0].nodes)
    for island in built.islands:
        for node, row in zip(island.nodes, island.neighbors(), strict=True):
            assert not {node, *(island.nodes[other] for other in row)} <= liars


def test_drawn_crashes_spare_the_liar():
    crash = {"at": 5, "do": "crash", "island": "*", "count": 2}
    crashed, hijacked = build([crash, STEALTH | {"count": 1}], count=30).events
    assert not set(crashed.nodes) & set(hijacked.nodes)


def test_other_events_and_islands_leave_a_draw_alone():
    hijack, load = STEALTH | {"count": 2}, {"at": 3, "do": "load", "island": "*", "scale": 1.2}
    alone = build([hijack], count=2).events[0].nodes
    assert build([load | {"count": 4}, hijack], count=3).events[1].nodes[:4] == alone
    assert build([hijack], count=2, seed=2).events[0].nodes != alone


def test_a_load_without_a_count_takes_every_bus():
    load = {"at": 3, "do": "load", "island": "a", "scale": 1.2}
    assert set(build([load], controllers=2, passive=1).events[0].nodes) == {"a/0", "a/1", "a/p0"}


@pytest.mark.parametrize("seed", range(1, 6))
@pytest.mark.parametrize("name", ["tarnvale", "gauntlet"])
def test_the_fleet_stays_inside_the_assumptions_and_has_every_kind_of_event(name, seed):
    built = scenario.load(name, seed=seed)
    assert (len(built.islands), sum(len(island.nodes) for island in built.islands)) == (40, 640)
    kinds = {"hijack", "sensor", "load", "crash", "pause", "cut", "link"}
    assert kinds <= {event.do for event in built.events}
    assert_inside_the_assumptions(built)


def test_gauntlet_is_tarnvale_but_for_the_attacks_that_know_the_screen():
    plain, hard = scenario.load("tarnvale"), scenario.load("gauntlet")
    assert (hard.islands, hard.network, hard.rounds) == (plain.islands, plain.network, plain.rounds)
    assert hard.series == plain.series
    for event in plain.events + hard.events:
        event.nodes.sort()
    added = [event.attack for event in hard.events if event not in plain.events]
    assert sorted(added) == ["forge", "frame", "spoof", "stealth"]
    [colluders] = [event for event in plain.events if event not in hard.events]
    assert (colluders.attack, len(colluders.nodes)) == ("offset", 3)
    assert sum(len(event.nodes) for event in plain.events if event.do == "hijack") == 17


def lines_run(events):
    """A measure of the work of reading a scenario that does not depend on the machine's load."""
    count = 0

    def trace(frame, kind, argument):
        nonlocal count
        count += 1
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        scenario.from_dict({"rounds": 10_000, "island": [{"name": "a"}], "event": events})
    finally:
        sys.settrace(before)
    return count


@pytest.mark.parametrize(
    "keys", [{"do": "sensor", "sensor": "voltage", "fault": "dead"}, {"do": "cut"}, {"do": "link"}]
)
def test_drawing_takes_work_in_proportion_to_the_events(keys):
    events = [
        {"at": 9 * n, "until": 9 * n + 12, "island": "a", "count": 1} | keys for n in range(400)
    ]
    assert lines_run(events) < 4.5 * lines_run(events[:100])
