"""A page says nothing that the records deny."""

import pytest

import gridsieve
from gridsieve.records.info import Cell
from gridsieve.records.orders import EventId, Injected
from gridsieve.records.segment import Host, Segment, SegmentKey, Start
from gridsieve.scenario.model import Event
from gridsieve.tools.report import fleet
from gridsieve.tools.summary import count_liars
from gridsieve.tools.watch.fleet import FleetView

ISLAND = {"name": "i", "controllers": 6, "degree": 4}
LIE = {"at": 20, "do": "hijack", "nodes": ["i/1"], "attack": "constant", "share": 0.0}


def verdict_of(*events):
    scenario = {"rounds": 320, "island": [ISLAND], "event": list(events)}
    return gridsieve.run(scenario, engine="virtual", workers=1).verdict


def test_a_reinstatement_announces_no_other_liar_again():
    view = FleetView(
        gridsieve.build({"island": [ISLAND], "event": [LIE | {"nodes": ["i/1", "i/4"]}]})
    )
    order = Injected(id=EventId(1, 0, 0), event=Event(at=60, do="reinstate", nodes=["i/1"]))
    view.take([Segment(key=SegmentKey(0, 0, 0), rounds=100, injected=[order])])
    assert [(one.round, one.node) for one in view.news("i", "")["items"]] == [
        (60, "i/1"),
        (20, "i/1"),
    ]


def test_an_islands_worries_do_not_hide_its_liar():
    load = {"do": "load", "island": "i"}
    verdict = verdict_of(
        load | {"at": 250, "scale": 2.2}, load | {"at": 255, "scale": 1.0}, LIE | {"at": 290}
    )
    (island,) = verdict.islands
    badge = fleet.standing(island, [], {}, count_liars(verdict.liars, island), False)
    assert badge.tone == "warned" and "1 liar isolated" in badge.words
    assert badge._replace(dots=["hijack"]).rank < badge.rank


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is counted as one")
def test_a_node_that_only_drives_its_converter_is_no_liar():
    verdict = verdict_of(
        {
            "at": 250,
            "do": "hijack",
            "nodes": ["i/1"],
            "attack": "drive",
            "options": {"setpoint": 1.0},
        }
    )
    assert count_liars(verdict.liars, verdict).liars == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a whole cell can be silent")
def test_a_dead_host_of_a_cell_is_named():
    scenario = gridsieve.build({"island": [ISLAND]})
    nodes, view = scenario.islands[0].nodes, FleetView(scenario)
    hosts = [Host("first", nodes[:3], ["i"]), Host("second", nodes[3:], [])]
    start = Start(engine="live", hosts=hosts, cells=[Cell([0, 1])])
    view.take([Segment(SegmentKey(host, 0, 0), 100, start=start) for host in (0, 1)])
    view.take([Segment(SegmentKey(0, 0, 1), 900)])
    assert "second" in view.news("i", "")["cells"][0].words
