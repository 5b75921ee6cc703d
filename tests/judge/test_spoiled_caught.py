"""For each clause of `caught`, a record that breaks it, and one that only just does not."""

import math

import pytest
from judge_spoiling import ISOLATION, fails, holds, pair, rows
from msgspec.structs import replace

from gridsieve import scenario

CLAUSE = "rounds until a liar is isolated"


def test_each_neighbor_isolates_a_plain_liar_within_20_rounds(run):
    run.set("verdicts", ISOLATION, round=470, synced_round=470)
    holds(run)
    assert run.judge().isolation_rounds.max == 20
    run.set("verdicts", ISOLATION, round=471, synced_round=471)
    assert fails(run, "caught", CLAUSE).node == "isle/6"


def test_suspicion_is_not_enough(run):
    run.set("verdicts", ISOLATION, verdict="suspect")
    fails(run, "caught", CLAUSE)
    assert run.judge().uncaught == 1


def test_the_clock_starts_at_the_first_lie_in_the_events(run):
    run.set("events", "event == 1", round=400, first_lie=400)
    fails(run, "caught", CLAUSE)


def test_a_rare_lie_has_five_rounds_more_for_each_round_of_its_period(run):
    path = run.path / "scenario.toml"
    path.write_text(path.read_text().replace('"constant"', '"constant"\nevery = 4'))
    run.set("verdicts", ISOLATION, round=490, synced_round=490)
    holds(run)
    run.set("verdicts", ISOLATION, round=491, synced_round=491)
    fails(run, "caught", CLAUSE)


def test_unless_the_network_dropped_every_lie(run):
    lie = "node == 'isle/0' and to == 'isle/6'"
    run.set("verdicts", ISOLATION, round=501, synced_round=501)
    run.set("lies", lie, delivered=500)
    holds(run)
    run.drop("verdicts", pair("isle/6", "isle/0"))
    fails(run, "caught", CLAUSE)
    run.set("lies", lie, delivered=math.nan)
    holds(run)
    assert run.judge().uncaught == 1


@pytest.mark.parametrize("attack", ["stealth", "probe", "frame"])
def test_a_subtle_liar_is_counted_but_need_not_be_caught(run, attack):
    run.set("events", "event == 1", kind=attack)
    run.drop("verdicts", pair("isle/6", "isle/0"))
    holds(run)
    verdict = run.judge()
    assert (verdict.uncaught, verdict.attacks[attack].liars) == (1, 1)
    assert verdict.attacks[attack].isolated == 0


def test_a_gross_forger_is_left_out_within_50_rounds(run):
    run.set("events", "event == 1", kind="forge")
    run.drop("verdicts", f"{pair('isle/6', 'isle/0')} and round >= 450")
    run.mark(500, "isle/6", "isle/0", "suspect")
    holds(run)
    run.set("verdicts", "reason == 'planted'", round=501)
    fails(run, "caught", "rounds until a forger is left out")
    path = run.path / "scenario.toml"
    path.write_text(path.read_text().replace("share = 0.0\n", "share = 0.4\n"))
    holds(run)  # now it is off by less than 0.15


def test_a_dead_sensor_is_faulty_within_50_rounds(run):
    run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
    run.mark(300, "holm/2", "holm/3", "faulty")
    holds(run)
    run.set("verdicts", "reason == 'planted'", round=301)
    assert fails(run, "caught", "rounds until a sensor is faulty").round == 300


@pytest.mark.parametrize("verdict", ["suspect", "stale", "trusted"])
def test_no_other_verdict_will_do_for_it(run, verdict):
    if verdict == "trusted":
        run.mark(320, "holm/2", "holm/3", verdict)
    else:
        run.set("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350", verdict=verdict)
    fails(run, "caught", "rounds until a sensor is faulty")


@pytest.mark.parametrize("error", [0.019, 0.021])
def test_a_sensor_counts_as_off_from_two_percent(run, error):
    run.set("events", "event == 5", kind="drift")
    run.set("plant", rows("holm/3", 250, 349), voltage=1.0, sensed_voltage=1 + error)
    run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
    fails(run, "caught", "rounds until a sensor is faulty") if error > 0.02 else holds(run)


@pytest.mark.parametrize(
    ("sensor", "kind", "errors", "off", "outcome"),
    [
        ("current", "drift", (0.001, 0.005), 0.149, "free"),
        ("current", "drift", (0.001, 0.005), 0.151, "broken"),
        ("current", "drift", (0.005, 0.01), 0.149, "free"),
        ("current", "drift", (0.005, 0.01), 0.151, "unnoticed"),
        ("current", "drift", (0.005, 0.01), 0.264, "free"),
        ("current", "drift", (0.005, 0.01), 0.266, "broken"),
        ("current", "noise", (0.005, 0.01), 0.151, "broken"),
        ("current", "dead", (0.005, 0.01), 0.1, "broken"),
        ("voltage", "drift", (0.005, 0.01), 0.021, "broken"),
        ("voltage", "drift", (0.02, 0.01), 0.021, "unnoticed"),
        ("voltage", "drift", (0.02, 0.01), 0.024, "free"),
        ("voltage", "drift", (0.02, 0.01), 0.026, "broken"),
    ],
)
def test_a_fault_is_named_and_stays_so_unless_physics_hides_it(
    run, sensor, kind, errors, off, outcome
):
    path = run.path / "scenario.toml"
    plan = scenario.read_resolved(path)
    plan.sensors = replace(plan.sensors, voltage_error=errors[0], current_error=errors[1])
    plan.events[5].sensor = sensor
    path.write_text(scenario.dumps(plan))
    run.set("events", "event == 5", kind=kind)
    column, truth = ("voltage", 1.0) if sensor == "voltage" else ("share", 0.4)
    readings = {column: truth, f"sensed_{column}": truth + off}
    run.set("plant", rows("holm/3", 250, 349), **readings)
    run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
    if outcome != "unnoticed":
        run.mark(260, "holm/2", "holm/3", "faulty")
        run.mark(261, "holm/2", "holm/3", "trusted")
    verdict = run.judge()
    assert verdict.exit_code == (outcome in ("broken", "unnoticed"))
    assert verdict.islands[1].assumptions_left == []


def test_a_bias_counts_by_its_size_though_noise_takes_readings_under_it(run):
    path = run.path / "scenario.toml"
    plan = scenario.read_resolved(path)
    plan.events[5].fault, plan.events[5].size = "bias", 0.0205
    path.write_text(scenario.dumps(plan))
    run.set("events", "event == 5", kind="bias")
    run.set("plant", rows("holm/3", 250, 349), voltage=1.0, sensed_voltage=1.0205)
    run.set("plant", f"{rows('holm/3', 250, 349)} and round % 9 == 0", sensed_voltage=1.0195)
    run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
    fails(run, "caught", "rounds until a sensor is faulty")


def test_a_brief_liar_that_nobody_isolated_is_uncaught(run):
    run.set("events", "event == 1", kind="stealth", until=455)
    run.drop("verdicts", pair("isle/6", "isle/0"))
    assert run.judge().uncaught == 1


def test_a_mended_sensor_is_trusted_within_200_rounds(run):
    run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 350 <= round < 600")
    run.mark(550, "holm/2", "holm/3", "trusted")
    holds(run)
    run.set("verdicts", "reason == 'planted'", round=551)
    fails(run, "caught", "rounds until trusted again", also=["agreement"])
