"""What the live page makes of a log. A virtual run writes the same segments as a live one."""

import socket

import msgspec
import numpy as np
import pandas as pd
import pytest
from page_rigs import of_segment, outlook, reach

import gridsieve
from gridsieve.engine.live.glances import Outlook, Ran
from gridsieve.judge.verdict import Violation
from gridsieve.records import log
from gridsieve.records.observations import Behind, Broken, Marked
from gridsieve.records.raw import ROW_SIZE
from gridsieve.scenario import from_dict, read_event
from gridsieve.tools.watch.fleet import FleetView
from gridsieve.tools.watch.island import IslandView

SCENARIO = {
    "rounds": 420,
    "island": [{"name": "i", "controllers": 6, "degree": [4, 4]}],
    "event": [
        {"at": 50, "do": "hijack", "nodes": ["i/1"], "attack": "offset", "share": 0.2},
        {"at": 100, "until": 150, "do": "crash", "nodes": ["i/2"]},
        {"at": 220, "do": "load", "island": "i", "count": 6, "scale": 2.4},
        {"at": 380, "do": "pause", "nodes": ["i/3"]},
    ],
}


def test_the_page_shows_what_the_records_show(monkeypatch):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    run = gridsieve.run(SCENARIO, engine="virtual", workers=1)
    fleet = FleetView(run.scenario)
    for frame in frames[:]:
        fleet.take(of_segment(run.scenario, log.decode(frame)))
    news = fleet.news("i", "")
    (tile,) = news["tiles"]
    assert (tile.tone, tile.dots) == ("broken", ["", "hijacked", "", "down", "", ""])
    words = {(item.kind, item.node): item.words for item in news["items"]}
    assert words["hijacked", "i/1"] == "isolated by 4 of 4 neighbors: wrong result"
    worst = max((one for one in run.verdict.incidents if one.amperes), key=lambda one: one.worst)
    assert any(f"at worst {worst.amperes:.1f} A" in item.words for item in news["items"])
    told = {(one.node, " V " in one.words) for one in news["items"] if one.kind == "incident"}
    assert told == {(one.node, one.what == "voltage") for one in run.verdict.incidents}

    plant = run.frame("plant").set_index(["node", "round"]).voltage
    for line in news["island"]["rows"]["voltage"]:
        points = pd.Series(line["value"], line["round"]).dropna()
        assert (points - plant[line["node"]][points.index]).abs().max() < 1e-4
        assert (line["health"] == "hijacked") == (line["node"] == "i/1" and points.index[0] == 50)
    assert "side" not in fleet.news("i", news["island"]["key"])["island"]


def test_what_is_sent_to_the_page_shows_the_same_as_the_segments(monkeypatch):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    scenario = gridsieve.run(SCENARIO, engine="virtual", workers=1).scenario
    near, far = FleetView(scenario), FleetView(scenario)
    for frame in frames[:]:
        near.take(seen := of_segment(scenario, log.decode(frame)))
        far.take(msgspec.msgpack.decode(msgspec.msgpack.encode(seen), type=Outlook))
    drawn = [msgspec.json.encode(fleet.news("i", "")) for fleet in (near, far)]
    assert drawn[0] == drawn[1]


def test_a_virtual_run_and_a_port_in_use_are_refused(shell):
    watch = ["run", "small.toml", "--out", "r", "--watch"]
    assert "live runs" in shell(*watch, "--engine", "virtual", expect=2).stderr
    with socket.create_server(("127.0.0.1", 0)) as taken:
        done = shell(*watch, "--watch-port", taken.getsockname()[1], expect=2)
    assert "in use" in done.stderr and not (shell.folder / "r").exists()


def fleet_of(monkeypatch, *events, rounds=420, spoil=lambda segment: None, **island):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    scenario = {"rounds": rounds, "island": [SCENARIO["island"][0] | island], "event": list(events)}
    fleet = FleetView(scenario := gridsieve.run(scenario, engine="virtual", workers=1).scenario)
    for frame in frames[:]:
        spoil(segment := log.decode(frame))
        fleet.take(of_segment(scenario, segment))
    return fleet


def news_of(*args, **keys):
    return fleet_of(*args, **keys).news("i", "")


HIJACK = SCENARIO["event"][0]
OTHERS = [f"i/{node}" for node in (0, 2, 3, 4, 5)]


@pytest.mark.parametrize("do, until", [("pause", None), ("pause", 300), ("crash", 300)])
def test_an_isolation_stands_while_the_neighbors_are_down(monkeypatch, do, until):
    down = {"at": 100, "do": do, "nodes": OTHERS} | ({"until": until} if until else {})
    news = news_of(monkeypatch, HIJACK, down)
    assert news["tiles"][0].dots[1] == "hijacked"
    assert "no longer isolated" not in [item.words for item in news["items"]]


def test_a_neighbor_that_stays_down_keeps_no_reinstated_node_isolated(monkeypatch):
    down = {"at": 100, "do": "crash", "nodes": OTHERS[:2]}
    clean = {"at": 200, "do": "reinstate", "nodes": ["i/1"]}
    assert news_of(monkeypatch, HIJACK | {"until": 200}, down, clean)["tiles"][0].dots[1] == ""


def test_neighbors_that_are_down_trust_nobody(monkeypatch):
    fleet = fleet_of(monkeypatch, {"at": 100, "do": "crash", "nodes": ["i/1", *OTHERS]})
    first, *others = fleet.island_of("i/1").held_of("i/1")
    assert first == "It is down." and len(others) == 4
    assert all(line.endswith("is down, so what it holds is unknown.") for line in others)
    assert [one["verdict"] for one in fleet.news("i", "")["island"]["rows"]["held"]] == [
        "unknown"
    ] * 24
    assert fleet_of(monkeypatch).island_of("i/1").held_of("i/1") == [
        "Every neighbor trusts it now."
    ]


@pytest.mark.parametrize("until", [910, 1200])
def test_a_node_that_stops_without_an_event_is_drawn_as_down(monkeypatch, until):
    def silence(segment):
        for rows in segment.rows:
            if rows.node == 2:
                table = np.frombuffer(rows.data, np.uint8).reshape(-1, ROW_SIZE).copy()
                rounds = rows.first_round + np.arange(len(table))
                table[(rounds >= 130) & (rounds < until)] = 0
                rows.data = table.tobytes()

    (event,) = news_of(monkeypatch, rounds=1200, spoil=silence)["island"]["rows"]["events"]
    assert [event[key] for key in ("node", "cause", "round", "until")] == [
        "i/2",
        "down",
        130,
        until,
    ]


def test_a_crash_is_drawn_once(monkeypatch):
    crash = {"at": 100, "until": 300, "do": "crash", "nodes": ["i/2"]}
    (event,) = news_of(monkeypatch, crash)["island"]["rows"]["events"]
    assert event["what"].startswith("crash")


def test_the_labels_of_a_nodes_events_do_not_overlap(monkeypatch):
    more = [{"at": at, "until": at + 9, "do": "pause", "nodes": ["i/1"]} for at in (50, 90)]
    events = news_of(monkeypatch, HIJACK, *more)["island"]["rows"]["events"]
    assert [(one["round"], one["room"]) for one in events if one["label"]] == [(50, 90), (90, 420)]


def test_a_cut_node_alone_is_silent(monkeypatch):
    (tile,) = news_of(monkeypatch, {"at": 100, "do": "cut", "nodes": ["i/2"]})["tiles"]
    assert (tile.words, tile.dots) == ("1 silent", ["", "", "stale", "", "", ""])


def test_a_hijacked_node_that_nobody_hears_is_silent(monkeypatch):
    cut = {"at": 100, "do": "cut", "nodes": ["i/1"]}
    (tile,) = news_of(monkeypatch, cut, HIJACK | {"at": 150})["tiles"]
    assert (tile.words, tile.dots[1]) == ("1 silent", "stale")


def test_a_liar_that_was_left_out_is_not_called_unnoticed(monkeypatch):
    spoof = HIJACK | {"at": 210, "until": 260, "attack": "spoof", "voltage": 0.02}
    news = news_of(monkeypatch, spoof, rounds=900)
    assert {"suspect", "faulty"} & {item.kind for item in news["items"]}
    assert news["tiles"][0].words == "1 hijacked, trusted again"


def test_the_policy_is_the_one_that_runs(monkeypatch):
    assert news_of(monkeypatch, rounds=5, policy="average")["policy"] == "average"


@pytest.mark.parametrize("keys", ["for = 0", "for = 1.5", "for = true", "for = 5, until = 90"])
def test_an_injected_event_lasts_whole_rounds(keys):
    with pytest.raises(gridsieve.InputError, match="whole rounds, in place of until"):
        read_event(f'{{do = "pause", nodes = ["i/1"], {keys}}}', gridsieve.build(SCENARIO), 10)


def test_each_island_is_shown_in_the_round_of_its_own_cell():
    island = SCENARIO["island"][0] | {"count": 2}
    load = {"at": 900, "do": "load", "island": "*", "count": 1, "scale": 1.1}
    scenario = from_dict({"rounds": 9000, "island": [island], "event": [load]})
    fleet = FleetView(scenario)

    def run(island, round, *seen):
        return reach(island, round, *seen, ran=[Ran(island, round - 1, round, [*range(6)])])

    fleet.take(outlook(run(0, 4000), run(1, 800, Behind(800, 0, 32.0))))
    news = fleet.news("i-1", "")
    assert (news["slowest"], news["round"], news["island"]["now"]) == (800, 4000, 799)
    assert [one.words for one in news["cells"]] == ["", "32.00 s behind, held back by host 1 (h1)"]
    assert [tile.tone for tile in news["tiles"]] == ["calm", "calm"]
    fleet.take(outlook(run(1, 1000, Behind(1000, 0, 40.0)), silent=[0]))
    news = fleet.news("i-1", "")
    assert [item.node[:3] for item in news["items"]] == ["i-1", "i-0"]
    assert (news["cells"][0].words, news["tiles"][0].words) == ("sends nothing", "stands still")


def test_a_broken_promise_heads_the_feed_once():
    fleet, found = FleetView(from_dict(SCENARIO)), Broken(70, "i/2", "i", "caught", "it never did")
    fleet.take(outlook(reach(0, 400), breaks=[found, found]))
    first, *later = fleet.news("i", "")["items"]
    assert (first.round, first.node, first.words) == (70, "i/2", "caught is broken: it never did")
    assert later and first not in later


@pytest.mark.parametrize(
    "events",
    [
        [
            {"at": 100, "do": "crash", "nodes": OTHERS},
            {"at": 200, "do": "reinstate", "nodes": ["i/1"]},
        ],
        [{"at": 100, "do": "hijack", "nodes": OTHERS, "attack": "stealth"}],
    ],
)
def test_an_isolation_stands_until_a_neighbor_is_known_to_lift_it(monkeypatch, events):
    news = news_of(monkeypatch, HIJACK | {"until": 200}, *events)
    assert news["tiles"][0].dots[1] == "hijacked"
    assert "no longer isolated" not in [item.words for item in news["items"]]


def test_a_mark_that_is_lifted_raises_no_alarm():
    scenario, feed = gridsieve.build({"island": [{"controllers": 4, "degree": 3}]}), []
    view = IslandView(scenario.islands[0], scenario, feed)
    view.ran(Ran(island=0, nodes=[0, 1, 2, 3], first=0, until=100))
    subject, *others = (scenario.islands[0].nodes[place] for place in (1, 0, 2, 3))
    view.advance(100, [Marked(50, other, subject, "faulty", "its own word") for other in others])
    view.advance(400, [])  # all are paused
    view.ran(Ran(island=0, nodes=[0, 1, 2, 3], first=410, until=425))
    view.advance(425, [Marked(411, other, subject, "trusted", "in order") for other in others])
    assert [(item.round, item.kind) for item in feed] == [(50, "faulty")]


def test_no_flood_of_other_lines_pushes_an_isolation_out_of_the_feed(monkeypatch):
    lie = {"at": 20, "do": "hijack", "nodes": ["i/1"], "attack": "constant", "share": 0.0}
    loads = [{"at": at, "do": "load", "nodes": ["i/2"], "scale": 1.0} for at in range(100, 300)]
    kinds = [item.kind for item in news_of(monkeypatch, lie, *loads)["items"]]
    assert (kinds.count("hijacked"), kinds.count("event")) == (1, 80)


def test_an_isolation_does_not_hide_that_the_rest_is_down(monkeypatch):
    lie = {"at": 20, "do": "hijack", "nodes": ["i/1"], "attack": "constant", "share": 0.0}
    crash = {"at": 100, "do": "crash", "nodes": ["i/0", "i/2", "i/3"]}
    assert news_of(monkeypatch, lie, crash)["tiles"][0].words == "1 isolated, 3 silent"


def test_the_page_has_the_verdicts_extremes_within_a_round(monkeypatch):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    scenario = {
        "rounds": 300,
        "converters": {"dynamics": True, "voltage_loop_hz": 40, "integral_hz": 35},
        "island": [{"name": "i", "controllers": 16, "load": 0.8}],
        "event": [{"at": 250, "do": "load", "island": "i", "scale": 0.1}],
    }
    run = gridsieve.run(scenario, engine="virtual", workers=1)
    fleet = FleetView(run.scenario)
    for frame in frames[:]:
        fleet.take(of_segment(run.scenario, log.decode(frame)))
    news = fleet.news("i", "")
    told = {(one.node, one.words) for one in news["items"] if one.kind == "incident"}
    assert told and told == {
        (
            one.node,
            f"past its limit for {one.seconds:.2f} s, at worst {one.volts:.1f} V ({one.worst:.0%})",
        )
        for one in run.verdict.incidents
    }
    tops = [np.nanmax(band["high"]) for band in news["island"]["rows"]["voltage_bands"]]
    assert max(tops) == pytest.approx(run.verdict.harm.voltage_max, abs=1e-3)


def test_a_break_stays_on_its_tile_and_ends_in_the_verdicts_words():
    fleet = FleetView(from_dict(SCENARIO | {"event": []}))
    early = [Broken(70, "i/2", "i", promise, "for 1.51 s (so far)") for promise in ("safe", "hold")]
    fleet.take(outlook(reach(0, 90), breaks=early))
    news = fleet.news("i", "")
    assert (news["tiles"][0].tone, news["tiles"][0].words) == ("broken", "broke safe, hold")
    assert news["unsafe"] == 0
    final = Violation(island="i", node="i/2", round=70, clause="", words="for 8.1 s")
    fleet.settle([("i", "safe", final)])
    news = fleet.news("i", "")
    assert [item.words for item in news["items"]] == ["safe is broken: for 8.1 s"]
    assert news["tiles"][0].words == "broke safe"


def test_a_hijack_of_a_node_whose_host_is_gone_is_not_drawn(monkeypatch):
    def silence(segment):
        for rows in segment.rows:
            if rows.node == 1:
                rows.data = rows.data[: max(30 - rows.first_round, 0) * ROW_SIZE]

    drawn = news_of(monkeypatch, HIJACK, spoil=silence)["island"]["rows"]
    assert [event["cause"] for event in drawn["events"]] == ["down"]
    assert {line["health"] for line in drawn["voltage"]} == {"healthy"}


def test_an_isolation_that_is_reloaded_keeps_its_round(monkeypatch):
    before = fleet_of(monkeypatch, HIJACK).island_of("i/1").held_of("i/1")
    restart = {"at": 100, "until": 300, "do": "crash", "nodes": OTHERS}
    assert "hijacked since round 5" in before[0]
    assert fleet_of(monkeypatch, HIJACK, restart).island_of("i/1").held_of("i/1") == before
    clean = {"at": 150, "do": "reinstate", "nodes": ["i/1"]}
    again = fleet_of(monkeypatch, HIJACK | {"until": 150}, clean, HIJACK | {"at": 300})
    assert "hijacked since round 30" in again.island_of("i/1").held_of("i/1")[0]


def test_a_takeover_leaves_each_node_only_the_isolations_on_its_disk():
    view = IslandView((scenario := from_dict(SCENARIO)).islands[0], scenario, [])
    view.ran(Ran(island=0, nodes=[*range(6)], first=0, until=120))
    marks = [Marked(50, "i/0", "i/1", "hijacked", "a lie"), Marked(50, "i/0", "i/5", "stale", "")]
    view.advance(100, marks)
    assert "i/0 holds it stale since round 50: ." in view.held_of("i/5")
    view.restarts.append(100)
    view.advance(120, [])
    assert view.held_of("i/5") == ["Every neighbor trusts it now."]
    assert "i/0 holds it hijacked since round 50: a lie." in view.held_of("i/1")
