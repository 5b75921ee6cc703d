"""A page says nothing that the records deny."""

import gridsieve
from gridsieve.records.info import Cell
from gridsieve.records.observations import Broken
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


def test_a_node_that_only_drives_its_converter_is_a_liar_that_got_away():
    drive = {"attack": "drive", "options": {"setpoint": 1.0}}
    verdict = verdict_of({"at": 250, "do": "hijack", "nodes": ["i/1"]} | drive)
    assert count_liars(verdict.liars, verdict)[:2] == (1, 1)


def started(*cells):
    """Two hosts in round 100. Each has an island."""
    scenario = gridsieve.build({"island": [ISLAND, ISLAND | {"name": "j"}]})
    hosts = [Host(f"of-{one.name}", one.nodes, [one.name]) for one in scenario.islands]
    view, start = FleetView(scenario), Start(engine="live", hosts=hosts, cells=list(cells))
    view.take([Segment(SegmentKey(host, 0, 0), 100, start=start) for host in (0, 1)])
    return view


def test_a_dead_host_of_a_cell_is_named():
    view = started(Cell([0, 1]))
    view.take([Segment(SegmentKey(0, 0, 1), 900)], {0})
    assert view.news("i", "")["cells"][0].words == "nothing comes from of-j"


def test_a_host_whose_old_segments_are_still_coming_is_not_silent():
    view = started(Cell([0]), Cell([1]))
    view.take([Segment(SegmentKey(0, 0, 1), 9000), Segment(SegmentKey(1, 0, 1), 900)], {0, 1})
    news = view.news("j", "")
    assert (news["cells"][1].words, news["island"]["now"]) == ("the page is catching up", 899)


def test_an_event_is_told_once_it_has_run_in_a_cell_that_was_silent():
    view = started(Cell([0]), Cell([1]))
    view.take([Segment(SegmentKey(0, 0, 1), 900)])
    order = Injected(id=EventId(1, 0, 0), event=Event(at=160, do="reinstate", nodes=["j/1"]))
    view.take([Segment(SegmentKey(1, 0, 1), 200, injected=[order])])
    assert [(one.round, one.node) for one in view.news("j", "")["items"]] == [(160, "j/1")]


def test_the_feed_has_the_first_failure_of_each_promise_on_each_island():
    scenario = gridsieve.build({"island": [ISLAND | {"count": 5}]})
    found = [
        Broken(70, island.nodes[0], island.name, promise, "so it was")
        for island in scenario.islands
        for promise in ("safe", "range", "caught")
    ]
    view = FleetView(scenario)
    view.take([Segment(SegmentKey(0, 0, 0), 100, observations=found)])
    told = [(one.node, one.words.split()[0]) for one in view.news("i-0", "")["items"]]
    assert told == [(one.node, one.promise) for one in found]


def test_lines_stand_still_while_the_cells_overtake_each_other():
    view = started(Cell([0]), Cell([1]))
    loads = [Event(at=110, do="load", nodes=[f"{name}/1"], scale=1.1) for name in "ij"]
    orders = [Injected(id=EventId(1, 0, at), event=event) for at, event in enumerate(loads)]
    view.take([Segment(SegmentKey(host, 0, 1), 120, injected=orders) for host in (0, 1)])
    seen = set()
    for step in range(2, 10):
        view.take([Segment(SegmentKey(step % 2, 0, step), 100 + 15 * step)], {0, 1})
        seen.add(tuple(item.node for item in view.news("i", "")["items"]))
    assert [len(order) for order in seen] == [2]
