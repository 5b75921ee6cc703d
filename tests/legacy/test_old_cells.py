"""Two hosts with an island each, and so with a time of their own."""

from collections import Counter

import pytest
from log_rigs import node_rows, pair, plant_rows, rows
from old_log_rigs import gathered, injected, save, start

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.gathering.gather import gather
from gridsieve.legacy.hostlogs.segment import Segment
from gridsieve.records.info import Cell, Gone, Pace
from gridsieve.records.observations import Behind, Heard, Overrun
from gridsieve.records.segment import Host, SegmentKey

SCENARIO = pair(rounds=3000)


def cell(host, rounds, end="asked", scenario=SCENARIO):
    own = [plant_rows(host, range(rounds)), *(node_rows(host, n, range(rounds)) for n in (0, 1))]
    begun = start(scenario)
    begun.hosts = [Host(f"h{at}", one.nodes, [one.name]) for at, one in enumerate(scenario.islands)]
    begun.cells, begun.started_unix = [Cell([at], waited=True) for at in (0, 1)], 1000.0
    key = SegmentKey(host, 0, 0)
    return Segment(key, rounds, own, start=begun, end=end, stopped=end == "asked")


@pytest.mark.parametrize("ends", [(100, 2500), (2500, 100)])
def test_a_stop_ends_each_cell_in_its_own_round(tmp_path, ends):
    info = gathered(tmp_path, [cell(host, end) for host, end in enumerate(ends)])
    assert (info.complete, info.rounds_run, [*info.island_rounds.values()]) == (True, 2500, [100])
    counts = Counter(row[1] for row in rows(tmp_path, "rounds"))
    assert (counts["isle/a"], counts["reef/a"]) == ends and not rows(tmp_path, "faults")


def test_the_log_of_a_slow_cell_may_come_after_the_others_were_gathered(tmp_path):
    assert gathered(tmp_path / "own", [cell(0, 2500)]).hosts[1].lost
    info = gather(tmp_path / "own", [save(tmp_path / "part", [cell(1, 100)])])
    assert (info.complete, info.island_rounds) == (True, {"reef": 100})


def test_an_event_in_a_fast_cell_does_not_undo_the_stop_of_a_slow_one(tmp_path):
    fast = cell(0, 2500)
    event = scenarios.read_event('{do = "load", nodes = ["isle/a"], scale = 0.5}', SCENARIO, 2000)
    fast.injected = [injected(event)]
    assert gathered(tmp_path, [fast, cell(1, 100)]).island_rounds == {"reef": 100}
    assert scenarios.read_resolved(tmp_path / "scenario.toml").events == [event]


def test_nor_that_of_a_strict_cell_that_had_ended_before_it_heard_of_the_event(tmp_path):
    early, late = cell(0, 68), cell(1, 73)
    for segment in early, late:
        segment.start.cells = [Cell([0]), Cell([1])]
    event = scenarios.read_event('{do = "load", nodes = ["reef/a"], scale = 0.5}', SCENARIO, 72)
    late.injected = [injected(event)]
    assert gathered(tmp_path, [early, late]).island_rounds == {"isle": 68}
    assert scenarios.read_resolved(tmp_path / "scenario.toml").events == [event]
    assert rows(tmp_path, "faults") == [(72, None, "reef/a", None, "silence", "order")]  # unposted


@pytest.mark.parametrize("waited", [False, True])
@pytest.mark.parametrize("at", [67, 68, 72])
def test_an_injected_event_that_came_after_its_islands_end_is_named(tmp_path, waited, at):
    early, late = cell(0, 68), cell(1, 73)
    for segment in early, late:
        segment.start.cells = [Cell([host], waited=waited) for host in (0, 1)]
    event = scenarios.read_event('{do = "load", nodes = ["isle/a"], scale = 0.5}', SCENARIO, at)
    late.injected = [injected(event)]
    gathered(tmp_path, [early, late])
    doubts = judge.judge(tmp_path, workers=1).inconclusive
    assert (f"load for round {at} on isle" in str(doubts)) == (at >= 68)


def test_it_has_begun_if_a_controller_of_that_island_ran_on_without_its_plant(tmp_path):
    dead, alive = cell(0, 68, end=None), cell(1, 200)
    for begun in dead.start, alive.start:
        begun.cells = [Cell([0, 1], waited=True)]
        begun.hosts = [
            Host("h0", ["isle/a"], ["isle"]),
            Host("h1", ["isle/b", "reef/a", "reef/b"], ["reef"]),
        ]
    event = scenarios.read_event(
        '{do = "hijack", nodes = ["isle/b"], attack = "random"}', SCENARIO, 100
    )
    alive.injected = [injected(event)]
    assert gathered(tmp_path, [dead, alive]).unbegun == []


@pytest.mark.parametrize(("heard", "last_moments"), [(2500, False), (140, True)])
def test_a_slow_host_witnesses_the_lost_rows_of_a_fast_one(tmp_path, heard, last_moments):
    slow = cell(0, 150)
    slow.heard = [Heard(heard, 1, 0)]
    info = gathered(tmp_path, [slow, cell(1, 100, end=None)])
    assert info.gone == [Gone(1, 100, heard, last_moments)]


def test_a_fast_host_does_not_take_a_slow_one_to_have_run_its_own_rounds(tmp_path):
    fast = cell(0, 2500)
    fast.heard = [Heard(100, 1, 0)]
    assert gathered(tmp_path, [fast, cell(1, 100, end=None)]).gone == []
    assert {row[:2] for row in rows(tmp_path, "faults") if row[4] == "lost"} == {(100, None)}


def test_a_time_of_day_is_another_round_in_each_cell_and_the_verdict_says_why(tmp_path):
    slow = cell(1, 600)
    slow.paces = [Pace(0, 0.0, 4.0)]
    slow.observations = [Behind(590, 1, 17.7), *(Overrun(at, "reef/b", 30) for at in range(600))]
    gathered(tmp_path / "run", [cell(0, 2400), slow])
    (tmp_path / "told.toml").write_text(
        "fault = [{do = 'pause', hosts = [0, 1], at_unix = 1008, until_unix = 1016, slack_s = 0}]"
    )
    verdict = judge.judge(tmp_path / "run", outside=tmp_path / "told.toml", workers=1)
    assert verdict.outside_faults == [
        "pause of h0 from round 800 until 1600",
        "pause of h1 from round 200 until 400",
    ]
    assert [(one.slowdown, one.held_back_by) for one in verdict.cells] == [
        (1, ""),
        (4, "the code of reef/b"),
    ]
    assert verdict.slowdown == 4


@pytest.mark.parametrize(("node", "is_run"), [("isle/a", True), ("reef/a", False)])
def test_a_gate_asks_whether_an_events_own_cell_reached_its_end(tmp_path, node, is_run):
    cut = {"at": 50, "until": 400, "do": "cut", "nodes": [node]}
    gated = pair(cut, rounds=3000, expect={"at_most": {"false_isolations": 0}})
    gathered(tmp_path, [cell(0, 500, scenario=gated), cell(1, 100, scenario=gated)])
    wanted = [one.wanted for one in judge.judge(tmp_path, workers=1).gate.expectations]
    assert ("every event is run" not in wanted) == is_run
