"""A page says nothing that the records deny."""

from page_rigs import outlook, reach

import gridsieve
from gridsieve.records.observations import Broken, OrderPosted, Scheduled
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
    order = Event(at=60, do="reinstate", nodes=["i/1"])
    view.take(outlook(reach(0, 100, OrderPosted(60, 1, 0)), events=[order]))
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


def started():
    """Two hosts in round 100. Each has an island."""
    view = FleetView(gridsieve.build({"island": [ISLAND, ISLAND | {"name": "j"}]}))
    view.take(outlook(reach(0, 100), reach(1, 100)))
    return view


def test_a_dead_host_of_a_cell_is_named():
    view = FleetView(gridsieve.build({"island": [ISLAND]}))
    view.take(outlook(reach(0, 900, helpers=["h1"]), silent=[1]))
    assert view.news("i", "")["cells"][0].words == "nothing comes from h1"


def test_an_event_is_told_once_it_has_run_and_in_the_round_in_which_it_did():
    view, trip = started(), Event(at=160, until=170, do="trip", nodes=["j/1"])
    view.take(outlook(reach(0, 900), reach(1, 200), events=[trip]))
    assert view.news("j", "")["items"] == []
    view.take(outlook(reach(1, 225, OrderPosted(210, 0, 1), Scheduled(210, 0, 1, 220))))
    news = view.news("j", "")
    assert [(one.round, one.node) for one in news["items"]] == [(210, "j/1")]
    (drawn,) = (one for one in news["island"]["rows"]["events"] if one["cause"] != "down")
    assert (drawn["round"], drawn["until"]) == (210, 220)


def test_the_feed_has_the_first_failure_of_each_promise_on_each_island():
    scenario = gridsieve.build({"island": [ISLAND | {"count": 5}]})
    found = [
        Broken(70, island.nodes[0], island.name, promise, "so it was")
        for island in scenario.islands
        for promise in ("safe", "range", "caught")
    ]
    view = FleetView(scenario)
    view.take(outlook(reach(0, 100), breaks=found))
    told = [(one.node, one.words.split()[0]) for one in view.news("i-0", "")["items"]]
    assert told == [(one.node, one.promise) for one in found]


def test_lines_stand_still_while_the_cells_overtake_each_other():
    view = started()
    loads = [Event(at=110, do="load", nodes=[f"{name}/1"], scale=1.1) for name in "ij"]
    view.take(outlook(*(reach(at, 120, OrderPosted(110, at, at)) for at in (0, 1)), events=loads))
    seen = set()
    for step in range(2, 10):
        view.take(outlook(reach(step % 2, 100 + 15 * step)))
        seen.add(tuple(item.node for item in view.news("i", "")["items"]))
    assert [len(order) for order in seen] == [2]
