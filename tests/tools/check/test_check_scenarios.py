"""The analysis of whole scenarios, and its words."""

import msgspec
import networkx as nx
import numpy as np
import pytest

from gridsieve import scenario
from gridsieve.plant import Plant
from gridsieve.scenario.model import Bus, Control, Event, Island, Limits, Line, Scenario
from gridsieve.tools import check

LADDER = nx.circular_ladder_graph(8)  # rungs join i and i + 8


def island_of(network, load_kw=20.0, ohm=0.05):
    """Converters of 50 kW on a chain of lines, linked as in `network`."""
    size = len(network)
    return Island(
        name="isle",
        buses=[Bus(name=str(i), rating_kw=50.0, load_kw=load_kw) for i in range(size)],
        lines=[Line(start=str(i), end=str(i + 1), ohm=ohm) for i in range(size - 1)],
        links=[(str(a), str(b)) for a, b in network.edges],
    )


def event(at, do, *nodes, **keys):
    return Event(at=at, do=do, nodes=[f"isle/{node}" for node in nodes], **keys)


def analysed(island, *events, **keys):
    result = check.analyse(Scenario(islands=[island], events=list(events), **keys))
    return result.islands[0], check.describe(result)


def stretches(found):
    return [(one.assumption, one.start, one.until) for one in found.departures]


def test_a_ladder_has_no_weak_spot_but_is_not_robust():
    found, text = analysed(island_of(LADDER))
    assert (found.controllers, found.links, found.degree) == (16, 24, (3, 3))
    assert (found.span, found.connectivity, len(found.splitting_set)) == (5, 3, 3)
    assert (found.robustness.at_least, found.robustness.at_most) == (1, 1)
    assert found.mends == found.departures == found.unchecked == []
    assert "Every island stays inside" in text


def test_the_links_offered_for_a_bow_tie_mend_it():
    island = island_of(nx.windmill_graph(2, 5))
    found, text = analysed(island)
    assert found.splitting_set == ["isle/0"]
    assert sorted(map(len, found.split_into)) == [4, 4]
    assert "1 hijack (isle/0) would cut off" in text
    assert "To stay connected under any 1 hijack, add 1 link (the fewest)" in text
    assert [(mend.target, len(mend.links)) for mend in found.mends] == [(2, 1), (3, 2)]
    island.links += [(a[5:], b[5:]) for a, b in found.mends[1].links]
    mended, _ = analysed(island)
    assert (mended.connectivity, mended.mends) == (3, [])


def test_trim_is_offered_links_that_make_the_island_robust():
    island = island_of(LADDER)
    found, text = analysed(island, control=Control(policy="trim"))
    assert "is not 3-robust" in text
    (mend,) = found.mends
    island.links += [(a[5:], b[5:]) for a, b in mend.links]
    assert analysed(island)[0].robustness.at_least >= 3


@pytest.mark.parametrize("size", [1, 2, 3])
def test_tiny_complete_islands_cannot_be_split(size):
    found, text = analysed(island_of(nx.complete_graph(size)))
    assert (found.splitting_set, found.mends) == (None, [])
    assert "cannot be split" in text


def test_links_in_pieces_are_reported():
    found, text = analysed(island_of(nx.disjoint_union(nx.cycle_graph(3), nx.cycle_graph(3))))
    assert (found.span, found.connectivity, found.robustness.at_most) == (None, 0, 0)
    assert "in 2 pieces" in text and "to split an island" not in text


def test_a_converter_behind_a_passive_bus_is_unchecked():
    island = island_of(nx.complete_graph(3))
    island.buses.append(Bus(name="hub"))
    island.lines[1:] = [Line(start="1", end="hub", ohm=0.05), Line(start="hub", end="2", ohm=0.05)]
    found, text = analysed(island)
    assert found.unchecked == ["isle/2"]
    assert "No line sensor can check isle/2" in text


def test_the_steady_state_of_the_published_rig():
    rig = scenario.load("case-a")
    volts = rig.islands[0].volts
    steady = check.analyse(rig).islands[0].stages[0].steady
    assert (steady.lowest.bus, steady.highest.bus) == ("rig/4", "rig/6")
    assert steady.lowest.voltage * volts == pytest.approx(50.119793, abs=1e-5)
    assert steady.highest.voltage * volts == pytest.approx(50.820569, abs=1e-5)
    assert steady.share * 400 / volts == pytest.approx(4.8671, abs=1e-4)


def test_the_steady_state_is_where_an_ideal_controller_takes_the_plant():
    fleet = scenario.from_dict(
        {
            "sensors": {"line_error": 0},
            "island": [{"name": "isle", "controllers": 8, "wiring": "mesh"}],
            "event": [{"at": 5, "do": "load", "nodes": ["isle/1", "isle/2"], "scale": 1.7}],
        }
    )
    plant = Plant(fleet, fleet.islands[0])
    voltage, share = np.frombuffer(plant.voltage), np.frombuffer(plant.share)
    for round in range(1500):
        plant.step(round)
        np.frombuffer(plant.setpoints)[:] += 1 - voltage.mean() + 0.05 * (share.mean() - share)
    before, after = check.analyse(fleet).islands[0].stages
    assert (before.round, after.round) == (0, 5)
    assert after.load > before.load
    assert after.steady.share == pytest.approx(share[0], abs=1e-7)
    assert after.steady.voltage_margin == pytest.approx(0.05 - abs(voltage - 1).max(), abs=1e-7)


def test_loads_and_weak_lines_leave_the_assumptions():
    steps = [event(at, "load", *range(16), scale=s) for at, s in [(100, 2.3), (200, 2.6), (300, 1)]]
    found, _ = analysed(island_of(LADDER), *steps)
    assert stretches(found) == [("load", 100, 300), ("steady_state", 200, 300)]
    lopsided = event(50, "load", 0, scale=2.0)
    pair = nx.complete_graph(2)
    for ohm, words in [(1.15, "lines at the top of line_error"), (2.0, "equal shares put isle/")]:
        assert words in analysed(island_of(pair, ohm=ohm), lopsided)[1]
    found, text = analysed(island_of(pair, ohm=40.0), lopsided)
    assert found.stages[1].steady is None
    assert "no steady state" in text


def test_events_leave_the_assumptions_for_as_long_as_they_overlap():
    found, text = analysed(
        island_of(LADDER),
        event(100, "hijack", 0, attack="random", until=150),
        event(200, "sensor", 2, sensor="voltage", fault="dead", until=300),
        event(400, "cut", 0, 1, until=450),
        event(500, "crash", 7, until=600),
        Event(at=550, do="link", links=[("isle/1", "isle/2"), ("isle/1", "isle/9")], loss=0.5),
        event(700, "link", 4, loss=0.2, delay_ms=50),
    )
    assert stretches(found) == [
        ("neighbors", 200, 300),
        ("minority", 400, 450),
        ("connected", 400, 450),
        ("connected", 550, 1000),
    ]
    assert "Rounds 200 to 299: isle/1 has 2 compromised neighbors; f is 1." in text
    assert "Outside an assumption of the promises at some time: isle." in text


def test_a_reinstated_node_is_healthy_again_and_a_full_disk_is_outside():
    found, _ = analysed(
        island_of(LADDER),
        event(100, "hijack", 0, 2, attack="random", until=150),
        event(300, "reinstate", 2),
        event(400, "disk", 5, fault="slow", delay_ms=500, until=500),
        event(600, "disk", 5, fault="full", until=700),
    )
    assert stretches(found) == [("neighbors", 100, 300), ("disk", 600, 700)]


def test_a_long_island_leaves_no_assumption_and_is_advised_more_links():
    found, _ = analysed(island_of(nx.circular_ladder_graph(33)))
    assert stretches(found) == []
    assert [mend.goal for mend in found.mends] == ["span"]


@pytest.mark.timeout(1200)  # it runs the whole fleet, which takes minutes if uncompiled
def test_tarnvale_is_only_cut_and_crashed_and_survives_json():
    result = check.analyse(scenario.load("tarnvale"))
    assert sum(island.controllers for island in result.islands) == 640
    assert all(one.robustness.at_least == one.robustness.at_most for one in result.islands)
    assert {one.assumption for each in result.islands for one in each.departures} == {"connected"}
    assert "In trouble" not in check.describe(result) and "Outside" not in check.describe(result)
    assert msgspec.json.decode(msgspec.json.encode(result), type=check.Analysis) == result


def test_no_plug_in_is_run(tmp_path):
    marker = tmp_path / "ran"
    (tmp_path / "mine.py").write_text(f"open({str(marker)!r}, 'w')\nclass Mine: ...\n")
    path = tmp_path / "fleet.toml"
    path.write_text(
        '[control]\npolicy = "mine.py:Mine"\n[[island]]\nname = "isle"\ncontrollers = 8\n'
        '[[event]]\nat = 5\ndo = "hijack"\nnodes = ["isle/1"]\nattack = "mine.py:Mine"\n'
    )
    assert "mine.py:Mine" in check.describe(check.analyse(scenario.load(path)))
    assert not marker.exists()


def test_a_controller_without_any_link_is_outside_the_assumptions():
    found, text = analysed(island_of(nx.path_graph(1)))
    assert [one.assumption for one in found.departures] == ["unlinked"]
    assert "isle/0 must be held" in text
    assert analysed(island_of(nx.path_graph(2)))[0].departures == []


@pytest.mark.parametrize("f", [0, 1, 2])
def test_two_controllers_bear_no_hijack_at_any_f(f):
    found, text = analysed(island_of(nx.path_graph(2)), control=Control(f=f))
    assert found.largest_f == 0
    assert "1 hijack is half of the island or more, which voids range, agreement and caught" in text
    assert "stays inside" not in text


def test_a_tree_names_each_node_that_splits_it_and_the_f_that_more_links_need():
    tree = nx.Graph([(0, 1), (0, 2), (0, 3), (1, 4), (3, 5)])
    found, text = analysed(island_of(tree))
    assert found.splitting_nodes == ["isle/0", "isle/1", "isle/3"]
    assert "at any of isle/0, isle/1, isle/3" in text
    one, two = found.mends
    assert (one.needs_f, two.needs_f) == (None, 2)
    assert (two.exposure.sets, two.exposure.before) == (15, 5) and two.exposure.after > 5
    assert "only with f = 2" in text


@pytest.mark.parametrize(
    ("network", "largest"), [(LADDER, 2), (nx.complete_graph(6), 2), (nx.cycle_graph(9), 1)]
)
def test_the_largest_f_leaves_the_healthy_connected_and_over_half(network, largest):
    assert analysed(island_of(network))[0].largest_f == largest


def test_a_false_voltage_can_be_named_only_between_two_lines():
    island = island_of(nx.complete_graph(5))
    assert not any(each.voltage for each in analysed(island)[0].naming)  # no line carries current
    island.buses[0].load_kw = 35.0
    found, text = analysed(island)
    assert [each.voltage for each in found.naming] == [False, True, True, True, False]
    assert all(each.plain for each in found.naming)
    assert "could not be named at isle/0, isle/4." in text


def test_a_load_that_the_droop_cannot_hold_is_called_unstable():
    assert analysed(island_of(LADDER))[0].stability.radius < 1
    soft = msgspec.structs.replace(island_of(LADDER, load_kw=60.0), droop=0.9)
    found, text = analysed(soft)
    assert found.stability.radius > 1 and "NOT stable" in text


def test_the_margin_is_to_the_scenarios_own_limits():
    plain, wide = (
        analysed(island_of(LADDER), limits=Limits(voltage=band))[0].stages[0].steady
        for band in ((0.95, 1.05), (0.85, 1.15))
    )
    assert wide.voltage_margin == pytest.approx(plain.voltage_margin + 0.1)
