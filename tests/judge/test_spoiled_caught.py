"""For each clause of `caught`, a record that breaks it, and one that only just does not."""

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


@pytest.mark.parametrize(("slowdown", "wall_ms"), [(1, 35), (4, 125)])
def test_wall_time_to_isolation_shows_a_slowdown_and_lateness(run, slowdown, wall_ms):
    run.info(engine="live", slowdown=slowdown)
    run.set("verdicts", ISOLATION, round=453, synced_round=453)
    run.set("rounds", "round >= 0", late_ms=2.0)
    run.set("rounds", "round == 453 and node == 'isle/6'", late_ms=7.0)
    verdict = run.judge()
    assert (verdict.isolation_rounds.max, verdict.isolation_ms.max) == (3, wall_ms)


def test_a_wait_during_an_isolation_counts_once(run):
    """Each of the three rounds takes 30 ms."""
    paces = [
        {"round": 0, "seconds": 0, "slowdown": 1},
        {"round": 450, "seconds": 4.5, "slowdown": 3},
    ]
    run.info(engine="live", waited=True, paces=paces)
    run.set("verdicts", ISOLATION, round=453, synced_round=453)
    run.set("rounds", "round >= 0", late_ms=2.0)
    run.set("rounds", "round == 453", late_ms=62.0)
    assert run.judge().isolation_ms.max == pytest.approx(90)


def test_suspicion_is_not_enough(run):
    run.set("verdicts", ISOLATION, verdict="suspect")
    fails(run, "caught", CLAUSE)
    assert run.judge().uncaught == 1


def test_the_clock_starts_at_the_first_lie(run):
    run.set("events", "event == 1", round=400, first_lie=400)
    run.set("claims", "event == 1", round=lambda round: round - 50)
    run.set("arrivals", "event == 1", round=lambda round: round - 50, sent=lambda sent: sent - 50)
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
    run.drop("arrivals", f"{lie} and round < 501")
    holds(run)
    run.set("verdicts", ISOLATION, verdict="suspect")
    fails(run, "caught", CLAUSE)
    run.drop("arrivals", lie)
    holds(run)
    assert run.judge().uncaught == 1


@pytest.mark.parametrize("attack", ["stealth", "byzantine", "frame"])
def test_a_subtle_liar_is_counted_but_need_not_be_caught(run, attack):
    run.set("events", "event == 1", kind=attack)
    run.set("verdicts", ISOLATION, verdict="suspect")
    holds(run)
    verdict = run.judge()
    assert (verdict.uncaught, verdict.attacks[attack].liars) == (1, 1)
    assert verdict.attacks[attack].isolated == 0
    assert (verdict.liars[0].fate, verdict.liars[0].isolated_by) == ("left_out", 3)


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


def sense(run, sensor, kind, off):
    """Make holm/3's fault this one, and let holm/2 take no notice of it."""
    run.plan(lambda plan: setattr(plan.events[5], "sensor", sensor))
    run.set("events", "event == 5", kind=kind)
    column, truth = ("voltage", 1.0) if sensor == "voltage" else ("share", 0.4)
    run.set("plant", rows("holm/3", 250, 349), **{column: truth, f"sensed_{column}": truth + off})
    run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")


@pytest.mark.parametrize(
    ("sensor", "kind", "droop_error", "off", "due"),
    [
        ("current", "drift", 0.0, 0.149, False),
        ("current", "drift", 0.0, 0.151, True),
        ("current", "drift", 0.1, 0.449, False),
        ("current", "drift", 0.1, 0.451, True),
        ("current", "noise", 0.0, 0.151, True),
        ("current", "dead", 0.1, 0.1, True),
        ("voltage", "drift", 0.1, 0.021, True),
    ],
)
def test_a_fault_is_named_and_stays_so(run, sensor, kind, droop_error, off, due):
    sense(run, sensor, kind, off)
    run.plan(lambda plan: setattr(plan.converters, "droop_error", droop_error))
    assert run.judge().exit_code == due
    run.mark(260, "holm/2", "holm/3", "faulty")
    run.mark(261, "holm/2", "holm/3", "trusted")
    assert run.judge().exit_code == due


@pytest.mark.parametrize(
    ("sensor", "errors", "voltmeter", "off", "stays"),
    [
        ("current", (0.005, 0.01), 0.0, 0.151, True),
        ("current", (0.005, 0.01), -0.005, 0.227, False),
        ("current", (0.005, 0.01), -0.005, 0.230, True),
        ("current", (0.005, 0.01), -0.012, 0.235, True),
        ("voltage", (0.005, 0.01), 0.0, 0.021, True),
        ("voltage", (0.02, 0.01), 0.0, 0.0219, False),
        ("voltage", (0.02, 0.01), 0.0, 0.0225, True),
    ],
)
def test_one_that_coarse_sensors_can_hide_is_named_but_need_not_stay_so(
    run, sensor, errors, voltmeter, off, stays
):
    run.set("plant", rows("holm/3", 200, 349), voltage=1.0, sensed_voltage=1.0 + voltmeter)
    sense(run, sensor, "drift", off)
    coarse = {"voltage_error": errors[0], "current_error": errors[1]}
    run.plan(lambda plan: setattr(plan, "sensors", replace(plan.sensors, **coarse)))
    fails(run, "caught", "rounds until a sensor is faulty")
    run.mark(260, "holm/2", "holm/3", "faulty")
    run.mark(261, "holm/2", "holm/3", "trusted")
    assert run.judge().exit_code == stays


def test_rounds_at_a_limit_do_not_count_toward_the_50(run):
    sense(run, "voltage", "dead", -1)
    run.add_event(260, "limit", "holm/3", until=290, max_kw=20.0)
    run.mark(330, "holm/2", "holm/3", "faulty")
    holds(run)
    run.set("verdicts", "reason == 'planted'", round=331)
    assert fails(run, "caught", "rounds until a sensor is faulty").round == 330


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


ISLAND_WIDE = "rounds until the island leaves it out"


def test_what_more_than_f_isolated_the_whole_island_leaves_out_within_50_rounds(run):
    second = sorted(
        run.read("verdicts").query("subject == 'isle/0' and verdict == 'hijacked'")["round"]
    )[1]
    afar = f"{pair('isle/4', 'isle/0')} and round < 550"
    run.set("left_out", afar, round=second + 50)
    holds(run)
    run.set("left_out", afar, round=second + 51)
    found = fails(run, "caught", ISLAND_WIDE)
    assert (found.node, found.round, found.culprit) == ("isle/4", second + 50, "isle/0")
    run.add_event(0, "link", until=540, links=[("isle/4", "isle/5")], delay_ms=10.0)
    holds(run)  # the links' delays come on top


def test_not_what_only_f_isolated(run):
    run.drop("left_out", "subject == 'isle/0'")
    fails(run, "caught", ISLAND_WIDE)
    run.plan(lambda plan: setattr(plan.control, "f", 4))
    holds(run)


def test_its_other_neighbors_do_not_trust_it(run):
    run.set("events", "event == 1", kind="stealth")
    run.set("verdicts", ISOLATION, verdict="trusted")
    assert fails(run, "caught", ISLAND_WIDE).node == "isle/6"


def test_nor_hold_it_stale_however_silent_it_is(run):
    run.set("events", "event == 1", kind="stealth")
    run.set("verdicts", ISOLATION, verdict="stale")
    run.add_event(440, "link", until=521, links=[("isle/6", "isle/0")], loss=1.0)
    run.mark(531, "isle/6", "isle/0", "suspect")
    due = fails(run, "caught", ISLAND_WIDE).round
    assert due < 521
    run.mark(due, "isle/6", "isle/0", "suspect")
    holds(run)


@pytest.mark.parametrize("lapse", [470, 471, 700])
def test_an_earlier_isolation_counts_only_while_it_lasts(run, lapse):
    run.drop("verdicts", f"{pair('isle/6', 'isle/0')} and round >= 440")
    run.mark(440, "isle/6", "isle/0", "hijacked")
    run.mark(lapse, "isle/6", "isle/0", "suspect")
    verdict = run.judge()
    found = [(one.clause, one.round) for one in verdict.findings["caught"].violations]
    assert ((CLAUSE, lapse + 20) in found, verdict.uncaught) == (True, 1)


def spoof(run, **options):
    def change(plan):
        plan.events[1] = replace(plan.events[1], attack="spoof", options=options)

    run.plan(change)
    run.set("events", "event == 1", kind="spoof")


@pytest.mark.parametrize(("spare", "due"), [(2, True), (3, False)])
def test_the_plain_lie_of_a_spoof_is_a_plain_lie(run, spare, due):
    spoof(run, spare=spare)  # isle/6 is the third of its neighbors
    holds(run)
    run.set("verdicts", ISOLATION, verdict="suspect")
    fails(run, "caught", CLAUSE) if due else holds(run)


def test_readings_alone_isolate_nobody(run):
    spoof(run, late=20)
    holds(run)
    spoof(run, flip=20)
    assert fails(run, "caught", "readings alone isolate nobody").culprit == "isle/0"
    run.set("events", "event == 1", kind="drive")
    fails(run, "caught", "readings alone isolate nobody")
