"""A meter blames itself only for a move that it has watched last."""

from pathlib import Path

import pytest
from control_rig import setting
from test_control_rest import all_is_well, chain, event, written

from gridsieve import api, commission
from gridsieve.control.sample import Sample
from gridsieve.control.sensing.meter import MeterCheck
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.scenario.events import fitting
from gridsieve.tools.fuzz.cases import generate, generate_wide
from gridsieve.tools.fuzz.hardware import add_hardware
from gridsieve.tools.fuzz.trial import attempt

AT = 100  # when the meter's voltage falls, and its far end's does not


def first_blame(rounds):
    """The round in which a meter that samples only in these calls itself faulty."""
    isle = {
        "buses": [*({"name": n, "rating_kw": 50} for n in "ab"), {"name": "x", "load_kw": 15}],
        "lines": [{"from": a, "to": b, "ohm": 0.05} for a, b in ("ab", "ax")],
        "meters": [{"name": "c", "bus": "x"}],
        "links": [["a", "b"], ["a", "c"]],
    }
    built = setting(2, isle=isle)
    site = commission.sites(built, built.islands[0])[2]
    sensors = Sensors(site)
    meter = MeterCheck(site, sensors)
    for round in rounds:
        noise, sag = round * 1e-7, 0.04 * (round >= AT)
        sensors.sense(Sample(round, 1 + noise - sag, noise, 1.0, 1.0, [0.0], True, True))
        meter.compare(0, round, 1 + noise)
        if meter.fails(round):
            return round


@pytest.mark.parametrize("pause", [15, 60])
@pytest.mark.parametrize("start", [AT - 5, AT, AT + 10])
def test_a_pause_leaves_the_far_ends_as_long_to_bear_a_meter_out(start, pause):
    awake = [*range(start), *range(start + pause, 400)]
    watched = set(awake).intersection(range(AT, first_blame(awake)))
    assert len(watched) == first_blame(range(400)) - AT


def test_a_meter_that_only_skips_rounds_is_no_later():
    assert first_blame(range(0, 400, 2)) <= first_blame(range(400))


def test_a_meter_that_wakes_to_a_sag_and_hears_a_stuck_far_end_first_stays_trusted():
    assert attempt(add_hardware(generate(96000224))).false_alarms == 0


def between_two_far_ends():
    isle = {
        "buses": [*({"name": n, "rating_kw": 50} for n in "ab"), {"name": "x", "load_kw": 15}],
        "lines": [{"from": end, "to": "x", "ohm": 0.001} for end in "ab"],
        "meters": [{"name": "c", "bus": "x"}],
        "links": [["a", "b"], ["a", "c"]],
    }
    built = setting(2, isle=isle)
    site = commission.sites(built, built.islands[0])[2]
    return MeterCheck(site, sensors := Sensors(site)), sensors


def test_a_far_end_bears_a_meter_out_while_their_voltage_still_falls_and_another_hides_that():
    meter, sensors = between_two_far_ends()
    true = [1 + round * 1e-7 - 0.005 * max(round - AT, 0) for round in range(AT + 60)]
    for round in range(2, AT + 60):
        sensors.sense(Sample(round, true[round], round * 1e-7, 1.0, 1.0, [-0.1, -0.1], True, True))
        meter.compare(0, round - 2, 1 + round * 1e-7)
        meter.compare(1, round - 2, true[round - 2])
        assert not meter.fails(round)


@pytest.mark.parametrize("moved", [True, False])
@pytest.mark.parametrize(
    ("current", "pause"), [(-0.1, 0), (0.0, 0), (-0.1, 20)], ids=["clear", "idle line", "paused"]
)
def test_one_word_of_a_far_end_that_it_moved_too_stands_until_its_next(current, pause, moved):
    meter, sensors = between_two_far_ends()
    read = [1 + round * 1e-7 - 0.005 * max(round - AT, 0) for round in range(AT + 80)]
    for round in (*range(2, AT), *range(AT + pause, AT + 80)):
        lines = [-0.1, current]
        sensors.sense(Sample(round, read[round], round * 1e-7, 1.0, 1.0, lines, True, True))
        meter.compare(0, round - 2, 1 + round * 1e-7)
        if round in (50, AT + 20):
            meter.compare(1, round - 10, read[round - 10] if moved else 1 + round * 1e-7)
        blamed = meter.fails(round)
        assert not (blamed and moved)
    assert blamed != moved


@pytest.mark.parametrize("swings", [True, False])
def test_a_far_end_that_speaks_once_a_turn_bears_out_a_swing_that_another_hides(swings):
    meter, sensors = between_two_far_ends()
    read = [1 + round * 1e-7 + 0.02 * (round % 2) * (round >= AT) for round in range(AT + 150)]
    for round in range(2, len(read)):
        sensors.sense(Sample(round, read[round], round * 1e-7, 1.0, 1.0, [-0.1, -0.1], True, True))
        meter.compare(0, round - 2, 1 + round * 1e-7)
        if (date := round - 2) % 27 == (AT + 1) % 27:
            meter.compare(1, date, read[date] if swings else 1 + round * 1e-7)
        blamed = meter.fails(round)
        assert not (blamed and swings)
    assert blamed != swings


def test_no_meter_blames_itself_as_its_island_collapses_beside_a_liar():
    case = add_hardware(generate_wide(97100852))
    case.rounds, case.events = 300, fitting(case.events, 300)
    assert attempt(case).false_alarms == 0


def blames(near, far, named_at=None):
    """The rounds in which a meter calls itself faulty. Each end moves by {round: step}."""
    meter, sensors = between_two_far_ends()
    for round in range(AT + 200):
        mine, theirs = (
            1 + round * 1e-7 + sum(step for at, step in steps.items() if at <= round)
            for steps in (near, far)
        )
        sensors.sense(Sample(round, mine, round * 1e-7, 1.0, 1.0, [-0.1, -0.1], True, True))
        meter.compare(0, round, theirs)
        meter.discredit([round == named_at, False, False])
        if meter.fails(round):
            yield round


@pytest.mark.parametrize("later", [-0.03, 0.03])
@pytest.mark.parametrize("hidden", [-0.15, 0.15])
def test_a_passing_move_that_a_liar_hid_does_not_make_a_later_one_the_meters_own(hidden, later):
    true = {AT: hidden, AT + 3: -hidden, AT + 100: later}
    assert not list(blames(true, true | {AT: 0.0}))


def test_a_bias_that_a_long_sag_has_offset_is_still_marked_when_the_sag_ends():
    true = {AT + 3: -0.05, AT + 100: 0.05}
    assert next(blames(true | {AT: 0.05}, true)) == next(blames({AT + 100: 0.05}, {}))


def test_a_far_end_that_the_others_have_named_begins_no_mark_and_ends_none():
    near, far = {AT: 0.05, AT + 3: -0.05, AT + 100: 0.03}, {AT + 3: -0.05, AT + 100: 0.03}
    assert list(blames(near, far, named_at=AT + 50)) == []
    assert list(blames(near, far, named_at=AT + 130)) == list(blames(near, far)) != []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bias in a sag looks the same")
def test_nor_does_one_that_nobody_can_name():
    far = {AT + 3: -0.05, AT + 100: 0.03}
    assert list(blames(far | {AT: 0.05}, far)) == []


def test_no_meter_blames_itself_for_a_lasting_sag_long_after_a_named_liar_hid_a_passing_one():
    lie = event(100, "hijack", "a", attack="byzantine", options={"first": {"voltage": 0.03}})
    sags = event(100, "load", "abcd", scale=3.5), event(190, "limit", "abcd", max_kw=36)
    island = {"plain": [("x", 10)], "meters": [{"name": "m", "bus": "x"}]}
    links = ["ab", "ac", "ad", "bc", "bd", "cd", "ma", "mc"]
    loads = {"a": 4, "b": 12, "c": 12, "d": 12}
    case = written(loads, chain("xabcd", 0.02), lie, *sags, rounds=260, links=links, **island)
    assert attempt(api.build(case)).false_alarms == 0


@pytest.mark.parametrize("hidden", [0.008, 0.011])
def test_a_small_lie_does_not_make_a_move_of_both_ends_the_meters_own(hidden):
    fall = {AT + 1 + round: -0.003 for round in range(20)}
    assert list(blames(fall | {AT: -hidden}, fall)) == []
    assert list(blames(fall | {AT: -0.021}, fall)) == list(blames({AT: -0.021}, {})) != []


def test_a_sag_that_offsets_most_of_a_bias_does_not_delay_its_mark():
    true = {AT + 3: -0.08}
    assert list(blames(true | {AT: 0.1}, true)) == list(blames({AT: 0.1}, {})) != []


def test_no_meter_blames_itself_long_after_a_lie_began_as_all_loads_fell_away():
    case = generate_wide(42000757)
    case.rounds, case.events = 300, fitting(case.events, 300)
    assert attempt(case).false_alarms == 0


def test_no_voltmeter_is_called_dead_while_exact_ammeters_see_a_dark_island_discharge():
    case = add_hardware(generate_wide(99300087))
    case.rounds, case.events = 740, fitting(case.events, 740)
    assert attempt(case).false_alarms == 0


def reinstated_with_a_bias(at, *events):
    """No link joins the meter to its far ends, so it knows only the voltages that they sign."""
    bias = event(100, "sensor", "m", sensor="voltage", fault="bias", size=0.05)
    events = (*events, bias, event(at, "reinstate", "m"))
    lines, links = chain("apbca", 0.03), ["ab", "bc", "ca", "cm"]
    island = {"links": links, "plain": [("p", 10)], "meters": [{"name": "m", "bus": "p"}]}
    return written(dict.fromkeys("abc", 20), lines, *events, rounds=at + 60, **island)


@pytest.mark.parametrize("at", [200, 220, 240, 260])
def test_a_reinstated_meter_need_not_wait_for_its_far_ends_heartbeats(at):
    lie = event(50, "hijack", "m", attack="offset", share=0.01, until=60)
    assert all_is_well(reinstated_with_a_bias(at, lie)).promises["caught"] == "held"


def test_a_faulty_meter_that_was_never_hijacked_stays_faulty_through_a_reinstatement():
    all_is_well(reinstated_with_a_bias(200))


def test_so_does_one_that_only_its_far_ends_votes_had_shown_to_be_faulty():
    case = reinstated_with_a_bias(200)
    case["event"][0]["at"] = 0
    all_is_well(case)


@pytest.mark.parametrize("cleaned", ["m", "abcm"])
@pytest.mark.parametrize("mended", [{}, {"until": 200}])
def test_a_meter_with_one_far_end_is_faulty_after_a_reinstatement_until_it_is_mended(
    cleaned, mended
):
    bias = event(100, "sensor", "m", sensor="voltage", fault="bias", size=0.05) | mended
    events, links = (bias, event(200, "reinstate", cleaned)), ["ab", "bc", "ca", "cm", "bm"]
    island = {"links": links, "plain": [("x", 10)], "meters": [{"name": "m", "bus": "x"}]}
    island["plain"].append(("p", 10))
    case = written(dict.fromkeys("abc", 20), chain("xapbc", 0.03), *events, rounds=420, **island)
    assert all_is_well(case).promises["caught"] == "held"


def test_the_votes_get_their_time_again_if_the_far_end_is_reinstated_next():
    assert attempt(api.load(Path(__file__).with_name("two-reinstatements.toml"))).failures == []


def test_a_lines_noise_is_no_droop_of_a_small_far_converter():
    bias = event(100, "sensor", "m", sensor="voltage", fault="bias", size=0.03)
    island = {"plain": [("x", 3)], "meters": [{"name": "m", "bus": "x"}], "dynamics": True}
    island["links"] = ["ab", "bc", "ca", "ma", "mb"]
    case = written({"a": 2, "b": 90, "c": 90}, chain("xabc", 0.03), bias, kw=250, **island)
    case["island"][0]["buses"][0]["rating_kw"] = 5
    trial = attempt(api.build(case | {"rounds": 170, "sensors": {"current_noise": 0.003}}))
    assert trial.promises["caught"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each may be a sag that a liar hides")
def test_a_meters_bias_in_short_bursts_is_marked():
    bursts = {AT + 15 * edge: 0.06 * (-1) ** edge for edge in range(12)}
    assert list(blames(bursts, {}))
