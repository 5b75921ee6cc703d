"""When a duty of `caught` begins and ends, and what becomes of each liar in the figures."""

import pandas as pd
import pytest
from judge_rigs import broken, calm, event, island
from judge_spoiling import holds, pair

from gridsieve.judge import chunks

ISOLATED = ("caught", "rounds until a liar is isolated")
BLIND = {"policy": "trim"}  # it never marks anybody


def lie(at, **keys):
    return event(at, "hijack", "i/0", attack="offset", share=0.001, **keys)


def glitch(at, node):
    return event(at, "sensor", node, until=at + 1, sensor="line", fault="bias", size=0.001)


def pauses(node, first, every):
    return [event(at, "pause", node, until=at + 1) for at in range(first, 400, every)]


def first_break(verdict):
    return verdict.findings["caught"].violations[0].round


@pytest.mark.parametrize("until", [{}, {"until": 55}], ids=["for good", "briefly"])
@pytest.mark.parametrize(
    "gap",
    [event(51, "pause", "i/0", until=52), event(60, "cut", "i/0", until=61), glitch(60, "i/3")],
    ids=["a pause", "a cut", "outside the assumptions"],
)
def test_a_gap_of_one_round_stops_the_clock_for_one_round(tmp_path, gap, until):
    verdict = calm(tmp_path / "run", lie(50, **until), gap, rounds=100, control=BLIND).judge()
    assert first_break(verdict) == 71


def test_a_liar_that_restarts_is_due_for_the_lies_that_follow(tmp_path):
    events = lie(50), event(51, "crash", "i/0", until=80)
    assert ISOLATED in broken(calm(tmp_path / "run", *events, rounds=200, control=BLIND).judge())


@pytest.mark.parametrize(
    ("fault", "clause"),
    [
        (lie(50), ISOLATED[1]),
        (
            event(50, "hijack", "i/0", attack="forge", share=0.9),
            "rounds until a forger is left out",
        ),
        (
            event(50, "sensor", "i/0", sensor="voltage", fault="dead"),
            "rounds until a sensor is faulty",
        ),
    ],
)
def test_pauses_that_come_again_and_again_switch_nothing_off(tmp_path, fault, clause):
    run = calm(tmp_path / "run", fault, *pauses("i/0", 50, 45), rounds=400)
    assert run.judge().promises["caught"] == "held"
    run.drop("verdicts", "subject == 'i/0' and round >= 50")
    assert ("caught", clause) in broken(run.judge())


def test_an_isolation_that_a_full_disk_holds_up_is_due_once_it_has_room(tmp_path):
    full = event(40, "disk", "i/1", until=100, fault="full")
    run = calm(tmp_path / "run", full, lie(50, until=55), rounds=200)
    holds(run)
    run.set("verdicts", f"{pair('i/1', 'i/0')} and verdict == 'hijacked'", verdict="suspect")
    assert first_break(run.judge()) == 120


def test_a_duty_that_never_falls_due_inside_the_assumptions_is_a_named_excuse(tmp_path):
    second = event(55, "sensor", "i/3", sensor="line", fault="bias", size=0.001)
    verdict = calm(tmp_path / "run", lie(50), second, rounds=100, control=BLIND).judge()
    assert verdict.promises["caught"] == "not_exercised"
    assert {one.excuse for one in verdict.findings["caught"].excused} == {"neighbors"}


@pytest.mark.parametrize("pause", [[], [event(500, "pause", "i/2", until=501)]])
def test_a_fault_that_the_stated_errors_can_hide_need_be_named_only_once(
    tmp_path, monkeypatch, pause
):
    fault = event(210, "sensor", "i/2", sensor="current", fault="bias", size=0.16)
    run = calm(tmp_path / "run", fault, *pause, rounds=600, isle=island("i") | {"droop": 0.01})
    run.drop("verdicts", "subject == 'i/2' and round >= 210")
    for observer in ("i/0", "i/1", "i/3", "i/4"):
        run.mark(220, observer, "i/2", "faulty")
        run.mark(230, observer, "i/2", "trusted")
    monkeypatch.setattr(chunks, "CELLS", 1)
    assert run.judge().promises["caught"] == "held"


def missed(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def five(droop):
    return {"name": "i", "controllers": 5, "degree": [3, 4], "droop": droop}


@pytest.mark.parametrize(("period", "duty"), [(10, 0.5), (4, 0.25)])
def test_and_only_once_for_all_its_bursts(tmp_path, period, duty):
    fault = event(250, "sensor", "i/1", sensor="current", fault="bias", size=0.17)
    bursts = fault | {"period": period, "duty": duty}
    run = calm(tmp_path / "run", bursts, rounds=900, isle=five(0.01))
    assert run.judge().promises["caught"] == "held"


@missed("the mark lapses for a few rounds")
def test_a_bias_stays_marked_after_a_pause_although_the_sensors_are_noisy(tmp_path):
    events = (
        event(265, "sensor", "i/1", sensor="current", fault="bias", size=0.3),
        event(424, "trip", "i/1", until=432),
        event(475, "pause", "i/1", until=575),
    )
    tables = {"seed": 70055, "network": {"loss": 0.05}, "converters": {"lag_ms": 50}}
    tables["sensors"] = {"voltage_noise": 0.003, "current_noise": 0.01}
    run = calm(tmp_path / "run", *events, rounds=700, isle=five(0.02) | {"passive": 0}, **tables)
    assert run.judge().promises["caught"] == "held"


def test_a_lie_from_before_a_reinstatement_is_no_proof_against_readings(tmp_path):
    spoof = event(150, "hijack", "i/0", attack="spoof", share=0.3)
    run = calm(
        tmp_path / "run", lie(20, until=30), event(50, "reinstate", "i/0"), spoof, rounds=200
    )
    holds(run)
    run.mark(199, "i/1", "i/0", "hijacked")
    assert ("caught", "readings alone isolate nobody") in broken(run.judge())


def test_reinstating_an_honest_accuser_ends_its_duty(tmp_path):
    events = lie(20, until=22), lie(100, until=102), event(110, "reinstate", "i/1")
    holds(calm(tmp_path / "run", *events, rounds=200))


def test_and_gives_the_island_its_time_to_hear_of_the_next_accuser(tmp_path):
    run = calm(tmp_path / "run", lie(20, until=22), event(101, "reinstate", "i/1"), rounds=200)
    run.set("events", "do == 'hijack'", kind="stealth")
    run.drop("verdicts", "subject == 'i/0' and observer in ['i/6', 'i/7'] and round > 20")
    for observer in ("i/6", "i/7"):
        run.mark(21, observer, "i/0", "suspect")
    run.mark(100, "i/6", "i/0", "hijacked")
    run.mark(101, "i/7", "i/0", "trusted")
    assert first_break(run.judge()) == 150


def test_even_if_that_is_the_same_one_in_the_round_of_its_order(tmp_path):
    events = lie(20), event(150, "reinstate", "i/1")
    run = calm(tmp_path / "run", *events, rounds=220, control={"f": 3})
    assert len(run.read("left_out").query("round >= 150 and not left_out"))
    run.drop("verdicts", f"{pair('i/1', 'i/0')} and round >= 150")
    holds(run)


def test_a_liar_that_is_isolated_after_a_cut_was_in_reach(tmp_path):
    events = event(40, "cut", "i/0", until=80), lie(50)
    verdict = calm(tmp_path / "run", *events, rounds=120).judge()
    (liar,) = verdict.liars
    assert (liar.fate, liar.isolated_by, liar.neighbors) == ("isolated", 4, 4)
    assert verdict.isolation_rounds.max + 30 == liar.rounds_to_isolation > 30


@pytest.mark.parametrize("absence", ["cut", "crash"])
def test_a_neighbor_that_was_away_is_timed_from_its_return(tmp_path, absence):
    run = calm(tmp_path / "run", event(40, absence, "i/1", until=80), lie(50), rounds=120)
    isolation = f"{pair('i/1', 'i/0')} and verdict == 'hijacked'"
    run.set("verdicts", isolation, round=93, synced_round=93)
    verdict = run.judge()
    assert (verdict.isolation_rounds.max, verdict.isolation_ms.max) == (13, None)


@pytest.mark.parametrize("between", [[], [event(60, "reinstate", "i/0")]])
def test_an_isolation_is_not_credited_to_an_earlier_hijack(tmp_path, between):
    stealth = event(20, "hijack", "i/0", until=40, attack="stealth")
    verdict = calm(tmp_path / "run", stealth, *between, lie(150), rounds=180).judge()
    assert [liar.fate for liar in verdict.liars] == ["unnoticed", "isolated"]
    assert verdict.uncaught == len(between)  # it counts nodes, until they are reinstated
    assert verdict.isolation_rounds.max <= 20


def test_a_neighbor_whose_log_ends_with_its_host_leaves_no_liar_uncaught(tmp_path):
    run = calm(tmp_path / "run", lie(50), rounds=120)
    run.drop("verdicts", "observer == 'i/1' and round >= 51")
    assert run.judge().uncaught == 1
    run.measure("lost", 51, None, "i/1", detail="host")
    assert (run.judge().uncaught, run.judge().liars[0].fate) == (0, "isolated")


def test_a_hijack_whose_lies_another_has_told_already_leaves_nothing_open(tmp_path):
    same = [event(at, "hijack", "i/0", attack="constant", share=0.9) for at in (20, 40)]
    holds(calm(tmp_path / "run", *same, rounds=80))


def test_an_earlier_isolation_that_an_order_voids_later_leaves_no_liar_uncaught(tmp_path):
    events = lie(20, until=22), lie(100, until=102), event(160, "reinstate", "i/1")
    assert calm(tmp_path / "run", *events, rounds=200).judge().uncaught == 0


def metered(tmp_path, fault, **keys):
    """A meter at the end of one line, whose voltmeter breaks."""
    isle = island("i", 4) | {"meters": [{"name": "m", "bus": "board"}]}
    isle["buses"].append({"name": "board", "load_kw": 10})
    isle["lines"].append({"from": "3", "to": "board", "ohm": 0.05})
    isle["links"] += [[node, "m"] for node in "123"]
    broke = event(100, "sensor", "i/m", sensor="voltage", fault=fault, **keys)
    return calm(tmp_path / "run", broke, rounds=200, isle=isle)


def test_a_meter_is_at_no_limit_so_its_broken_sensor_is_due(tmp_path):
    run = metered(tmp_path, "dead")
    assert run.judge().promises["caught"] == "held"
    run.drop("verdicts", "subject == 'i/m' and round >= 100")
    assert first_break(run.judge()) == 150


def test_a_biased_meter_with_one_line_is_marked_faulty(tmp_path):
    holds(metered(tmp_path, "bias", size=0.1))


@pytest.mark.parametrize(
    ("sensors", "load_kw", "due"),
    [
        ({"resolution_a": 1.0}, 0, False),
        ({"resolution_a": 1.0}, 2, True),
        ({"resolution_a": 0.1}, 0, True),  # under the noise
        ({}, 0, True),
    ],
)
def test_a_dead_ammeter_is_due_unless_a_healthy_one_could_read_the_same(
    tmp_path, sensors, load_kw, due
):
    isle = island("i", 4)
    for bus in isle["buses"]:
        bus["load_kw"] = load_kw
    dead = event(100, "sensor", "i/2", sensor="current", fault="dead")
    run = calm(tmp_path / "run", dead, rounds=200, isle=isle, sensors=sensors)
    run.write("verdicts", run.read("verdicts").query("round < 100"))
    assert run.judge().promises["caught"] == ("broken" if due else "not_exercised")


def test_a_dead_ammeter_in_fine_steps_is_marked_faulty_on_an_idle_island(tmp_path):
    isle = island("i", 4)
    for bus in isle["buses"]:
        bus["load_kw"] = 0
    dead = event(100, "sensor", "i/2", sensor="current", fault="dead")
    holds(calm(tmp_path / "run", dead, rounds=200, isle=isle, sensors={"resolution_a": 0.01}))


def forged(tmp_path, until, *events):
    """Every neighbor holds i/0 suspect from round 51 until then, and never again."""
    run = calm(tmp_path / "run", *events, rounds=400, control=BLIND)
    marks = [(51, "suspect"), (until, "trusted")]
    rows = [
        {"round": round, "observer": f"i/{at}", "subject": "i/0", "verdict": mark, "reason": ""}
        for round, mark in marks
        for at in range(1, 8)
    ]
    before = run.read("verdicts")
    links = before.query("subject == 'i/0'").observer
    added = pd.DataFrame(rows).query("observer in @links", local_dict={"links": links})
    run.write("verdicts", pd.concat([before, added]).sort_values("round", kind="stable"))
    return run.judge()


@pytest.mark.parametrize(("lapses", "status"), [(200, "held"), (125, "broken")])
def test_an_earlier_mark_on_a_forger_need_last_only_as_long_as_the_forgery(
    tmp_path, lapses, status
):
    forgeries = [
        event(at, "hijack", "i/0", attack="forge", share=0.9, until=at + 60) for at in (50, 120)
    ]
    verdict = forged(tmp_path, lapses, *forgeries)
    assert verdict.promises["caught"] == status
    assert (verdict.liars[1].fate == "left_out") == (status == "held")


def test_a_forger_may_be_left_out_before_it_is_far_off(tmp_path):
    forgery = event(50, "hijack", "i/0", attack="forge", share=0.45, until=250)
    lighter = event(100, "load", *(f"i/{at}" for at in range(8)), scale=0.3)
    verdict = forged(tmp_path, 280, forgery, lighter)
    assert verdict.liars[0].must_catch
    assert verdict.promises["caught"] == "held"


def unmarked_forgery(tmp_path, until, gap):
    forgery = event(50, "hijack", "i/0", attack="forge", share=0.9, until=until)
    return calm(tmp_path / "run", forgery, gap, rounds=500, control=BLIND)


@pytest.mark.parametrize("cells", [chunks.CELLS, 1])
@pytest.mark.parametrize(("do", "gap"), [("pause", 1), ("cut", 1), ("cut", 300)])
def test_a_gap_in_the_middle_of_a_forgery_only_stops_the_clock(
    tmp_path, monkeypatch, do, gap, cells
):
    run = unmarked_forgery(tmp_path, 139 + gap, event(95, do, "i/0", until=95 + gap))
    monkeypatch.setattr(chunks, "CELLS", cells)
    assert first_break(run.judge()) == 100 + gap


def test_a_gap_in_a_brief_forgery_only_stops_the_clock(tmp_path):
    run = unmarked_forgery(tmp_path, 90, event(70, "pause", "i/0", until=71))
    assert run.judge().promises["caught"] == "broken"


@pytest.mark.parametrize(
    "fault", [lie(50), event(50, "sensor", "i/0", sensor="voltage", fault="dead")]
)
def test_a_mark_is_due_though_no_connection_lasts_over_20_rounds(tmp_path, fault):
    run = calm(tmp_path / "run", fault, *pauses("i/0", 50, 20), rounds=400)
    assert run.judge().promises["caught"] == "held"
    run.drop("verdicts", "subject == 'i/0' and round >= 50")
    assert run.judge().promises["caught"] == "broken"


def flapping(do, node, up, down, **keys):
    return [event(at, do, node, until=at + down, **keys) for at in range(45, 600, up + down)]


@pytest.mark.parametrize(
    "fault", [lie(50), event(50, "sensor", "i/0", sensor="voltage", fault="dead")]
)
@pytest.mark.parametrize(("do", "up", "down"), [("cut", 20, 20), ("cut", 1, 6), ("pause", 5, 30)])
def test_brief_connections_add_up(tmp_path, monkeypatch, fault, do, up, down):
    run = calm(tmp_path / "run", fault, *flapping(do, "i/0", up, down), rounds=600)
    assert run.judge().promises["caught"] == "held"
    run.drop("verdicts", f"{pair('i/1', 'i/0')} and round >= 50 and verdict != 'stale'")
    whole = run.judge()
    assert whole.promises["caught"] == "broken"
    monkeypatch.setattr(chunks, "CELLS", 1)
    assert run.judge().findings == whole.findings


def test_but_none_that_is_over_before_a_message_is_through(tmp_path):
    slow = event(0, "link", "i/0", delay_ms=50)
    run = calm(tmp_path / "run", lie(50), slow, *flapping("cut", "i/0", 5, 10), rounds=600)
    assert run.read("lies").delivered.isna().all()
    holds(run)


def test_a_neighbor_that_restarts_again_and_again_is_due_too(tmp_path):
    run = calm(tmp_path / "run", lie(50), *flapping("crash", "i/1", 10, 30), rounds=600)
    holds(run)
    run.set("verdicts", f"{pair('i/1', 'i/0')} and verdict == 'hijacked'", verdict="suspect")
    verdict = run.judge()
    assert ISOLATED in broken(verdict)
    assert first_break(verdict) == 158


def test_and_so_is_one_that_never_sees_50_rounds_of_a_forgery_in_one_life(tmp_path):
    forge = event(50, "hijack", "i/0", attack="forge", share=0.9)
    run = calm(tmp_path / "run", forge, *flapping("crash", "i/1", 10, 30), rounds=600)
    holds(run)
    run.drop("verdicts", f"{pair('i/1', 'i/0')} and round >= 50")
    assert first_break(run.judge()) == 277


@pytest.mark.parametrize("until", [{}, {"until": 103}], ids=["for good", "briefly"])
@pytest.mark.parametrize(
    ("missed", "due"),
    [
        ([event(45, "cut", "i/0", until=100)], 120),
        ([event(at, "reinstate", "i/1") for at in (20, 60, 99)], 120),
    ],
    ids=["behind a cut", "reinstated"],
)
def test_a_later_lie_has_the_same_20_rounds(tmp_path, missed, due, until):
    run = calm(tmp_path / "run", lie(50, **until), *missed, rounds=200)
    holds(run)
    again = f"{pair('i/1', 'i/0')} and verdict == 'hijacked' and round >= 100"
    run.set("verdicts", again, round=due, synced_round=due)
    holds(run)
    run.set("verdicts", again, round=due + 1, synced_round=due + 1)
    assert first_break(run.judge()) == due


def test_gaps_only_stop_the_clock_of_the_news_that_over_f_have_isolated_a_liar(tmp_path):
    run = calm(tmp_path / "run", lie(50), *pauses("i/4", 60, 40), rounds=400)
    holds(run)
    run.drop("left_out", pair("i/4", "i/0"))
    assert broken(run.judge()) == {("caught", "rounds until the island leaves it out")}


@pytest.mark.parametrize(
    "keys", [{"attack": "constant", "share": 0.0}, {"attack": "replay", "age": 5}]
)
def test_a_hijack_whose_value_is_the_truth_tests_nothing(tmp_path, keys):
    isle = island("i", 4)
    isle["buses"] = [bus | {"load_kw": 0} for bus in isle["buses"]]
    exact = dict.fromkeys(["voltage_noise", "current_noise", "voltage_error", "current_error"], 0)
    hijack = event(100, "hijack", "i/0", **keys)
    verdict = calm(tmp_path / "run", hijack, rounds=130, isle=isle, sensors=exact).judge()
    assert (verdict.exit_code, verdict.promises["caught"]) == (0, "not_exercised")
    assert "never came to tell a lie" in verdict.notes[0]


@pytest.mark.parametrize("gap", ["a pause", "no plant"])
def test_an_old_mark_is_not_taken_for_one_of_a_fault_that_nobody_has_sampled(tmp_path, gap):
    """The second fault begins in the gap, and its node needs a few samples to see it."""
    dead, nodes = {"sensor": "current", "fault": "dead"}, [f"i/{at}" for at in range(8)]
    faults = event(30, "sensor", "i/0", until=100, **dead), event(200, "sensor", "i/0", **dead)
    same = {"rounds": 500, "isle": island("i", load_kw=3), "converters": {"lag_ms": 25}}
    run = calm(tmp_path / "run", *faults, event(150, "pause", *nodes, until=400), **same)
    if gap == "no plant":
        run.forget(2)
        run.measure("no_plant", 150, 400, *nodes)
        run.info(engine="live")
    marks = run.read("verdicts").query(f"{pair('i/1', 'i/0')} and round > 30")
    assert list(marks.verdict) == ["faulty", "stale", "trusted", "faulty"]
    assert run.judge().promises["caught"] == ("held" if gap == "a pause" else "inconclusive")
    run.mark(420, "i/1", "i/0", "trusted")
    run.mark(421, "i/1", "i/0", "faulty")
    assert [one.round for one in run.judge().findings["caught"].violations] == [420]
