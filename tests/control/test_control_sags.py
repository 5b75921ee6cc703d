"""A sag or a swell ends, and the mean yields to a bus that needs it."""

from itertools import combinations

import numpy as np
import pytest
from test_control_law import by_round, simulate
from test_control_rest import chain, comes_to_rest, event, lag, written

import gridsieve
from gridsieve.tools.fuzz.trial import attempt


def test_the_mean_yields_before_a_far_bus_parts_the_shares():
    loads = dict.fromkeys("abcdefg", 15) | dict.fromkeys("pq", -5)
    lines = [*chain("abcdefg", 0.004), ("a", "p", 0.46), ("c", "q", 0.46)]
    tables = written(loads, lines, kw=30) | {"seed": 3}
    trial = attempt(gridsieve.build(tables))
    assert (trial.failures, trial.excused, trial.promises["agreement"]) == ([], [], "held")


def test_the_mean_yields_to_far_converters_on_a_bare_busbar():
    loads = dict.fromkeys("abcdefg", 15) | dict.fromkeys("pq", -5)
    lines = [*chain("abcdefg", 0.004), ("a", "bar", 0.001), ("bar", "p", 0.46), ("bar", "q", 0.46)]
    comes_to_rest(written(loads, lines, kw=30, plain=[("bar", 0)]))


def test_a_far_load_is_helped_although_the_mean_must_rise_by_over_its_tolerance():
    assert attempt(gridsieve.build(far_load_that_nobody_else_can_help())).promises["safe"] == "held"


def far_load_that_nobody_else_can_help(*events, at="far"):
    """The other converters take no current in, so the far bus rises only with the mean."""
    lines = [("a", "far", 0.45), *chain("abcd", 0.03)]
    tables = written(dict.fromkeys("abcd", 2), lines, *events, plain=[("far", 0)])
    for bus in tables["island"][0]["buses"]:
        bus |= {"load_a": 54} if bus["name"] == at else {}
        bus |= {"min_kw": 0} if bus["name"] in "bcd" else {}
    return tables | {"sensors": {"current_error": 0, "line_error": 0}}


def test_a_broken_line_sensor_shows_just_what_a_far_load_does(tmp_path):
    """So no rule keeps both `safe` in the one world and the mean voltage in the other."""
    bias = event(0, "sensor", "a", sensor="line", fault="bias", size=54 * 0.38 / 50)
    true = simulate(tmp_path / "true", far_load_that_nobody_else_can_help())
    false = simulate(tmp_path / "false", far_load_that_nobody_else_can_help(bias, at="a"))
    for table, column in (("plant", "sensed_voltage"), ("rounds", "setpoint")):
        assert np.allclose(by_round(true, table, column), by_round(false, table, column), atol=1e-6)
    assert (
        true.verdict.harm.voltage_min
        < 0.955
        < 1.01
        < by_round(false, "plant", "voltage")[-1].mean()
    )


def test_a_load_that_moves_between_plain_buses_shows_just_what_a_meters_bias_does(tmp_path):
    """So no rule marks that meter `faulty` in the one world, and not in the other."""

    def sensed(name, *events):
        lines = [*chain("abcd", 0.03), *chain("apqx", 0.2)]
        tables = written(dict.fromkeys("abcd", 10), lines, *events, links=combinations("abcdm", 2))
        loads = [{"name": bus, "load_a": 40} for bus in "pq"] + [{"name": "x", "load_a": 5}]
        tables["island"][0]["buses"] += loads
        tables["island"][0]["meters"] = [{"name": "m", "bus": "x"}]
        exact = dict.fromkeys(("voltage_error", "current_error", "line_error"), 0)
        run = simulate(tmp_path / name, tables | {"sensors": exact})
        readings = [by_round(run, "plant", f"sensed_{what}") for what in ("voltage", "share")]
        return np.hstack(readings), run.verdict.promises["caught"]

    moved = sensed("moved", event(250, "load", "p", scale=2), event(250, "load", "q", scale=0))
    biased = sensed(
        "biased", event(250, "sensor", "m", sensor="voltage", fault="bias", size=8 / 380)
    )
    assert np.allclose(moved[0], biased[0], atol=1e-6)
    assert (moved[1], biased[1]) == ("not_exercised", "broken")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a far load, and `safe` comes first"
)
def test_a_broken_line_sensor_moves_no_mean_that_the_others_cannot_restore():
    bias = event(0, "sensor", "a", sensor="line", fault="bias", size=54 * 0.38 / 50)
    assert attempt(gridsieve.build(far_load_that_nobody_else_can_help(bias, at="a"))).failures == []


def test_a_broken_sensor_on_the_line_to_a_plain_bus_leaves_the_grid_safe(tmp_path):
    fault = event(250, "sensor", "a", sensor="line", fault="bias", size=-1.5)
    lines = [("a", "far", 0.2), *chain("abcdea", 0.03)]
    tables = written(dict.fromkeys("abcde", 32), lines, fault, plain=[("far", 10)], rounds=600)
    run = simulate(tmp_path / "run", tables)
    assert abs(by_round(run, "plant", "voltage")[-1].mean() - 1) < 0.01
    assert run.verdict.status == "held"


def test_a_far_load_gets_all_the_help_that_harms_nobody():
    lines = [*chain("abcd", 0.1), ("a", "far", 0.45)]
    trial = attempt(gridsieve.build(written(dict.fromkeys("abcd", 2), lines, plain=[("far", 18)])))
    assert trial.promises["safe"] == "held"


def test_inside_wide_limits_no_converter_overloads_itself_for_those_that_hold():
    events = event(200, "crash", "bd"), event(250, "load", "abcde", scale=4.3)
    tables = written(dict.fromkeys("abcde", 10), chain("abcde", 0.03), *events, droop=0.1)
    trial = attempt(gridsieve.build(tables | {"limits": {"voltage": [0.9, 1.1]}}))
    assert trial.promises["safe"] == "held"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the rest may not rise while a large converter is missing",
)
def test_a_shared_sag_ends_although_a_large_converter_rejoins_slowly(tmp_path):
    slow = event(250, "disk", "d", until=262, fault="slow", delay_ms=700)
    events = event(233, "trip", "c"), event(246, "reinstate", "d"), slow
    loads = {"a": 9.5, "b": 8.2, "c": 30.2, "d": 21.2}
    lines = [*chain("abcda", 0.05), *chain(["a", "hub", "c"], 0.05)]
    tables = written(loads, lines, *events, plain=[("hub", 8)], links=combinations("abcdm", 2))
    tables["island"][0]["meters"] = [{"name": "m", "bus": "hub"}]
    for bus, kw in zip(tables["island"][0]["buses"], (20, 20, 80, 40), strict=False):
        bus["rating_kw"] = kw
    # Once that converter has frozen in the sag, no setpoint helps, so the verdict gives a cause.
    incidents = simulate(tmp_path, tables).verdict.incidents
    assert [one for one in incidents if one.what == "voltage" and one.breaks] == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the filter lets a setpoint rise by 0.001 a round"
)
def test_a_sag_ends_soon_after_its_overload_at_a_small_droop():
    lines = [*chain("abcdef", 0.01), ("a", "far", 0.005)]
    trip = event(230, "trip", "c", until=256)
    tables = written(dict.fromkeys("abcdef", 0), lines, trip, plain=[("far", 258)], droop=0.01)
    assert attempt(gridsieve.build(tables)).failures == []


def beside_a_driven_converter(*events):
    """It gives its all, and only b can take the surplus: 0.92 of its rating at nominal voltage."""
    lines = [(name, "hub", 0.01) for name in "abcd"]
    events = event(200, "hijack", "a", attack="drive", options={"setpoint": 1.5}), *events
    tables = written(dict.fromkeys("abcd", 0), lines, *events, plain=[("hub", 125)], rounds=300)
    driven, _, *sources, _ = tables["island"][0]["buses"]
    driven["rating_kw"] = 114
    for bus in sources:
        bus["min_kw"] = 0
    return tables


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="shedding raises the voltage, and so the surplus"
)
def test_a_swell_ends_where_one_converter_can_just_take_the_surplus():
    assert attempt(gridsieve.build(beside_a_driven_converter())).failures == []


def test_as_a_lower_setpoint_would_end_it(tmp_path):
    lower = event(205, "hijack", "bcd", attack="drive", options={"setpoint": 0.95})
    run = simulate(tmp_path / "run", beside_a_driven_converter(lower))
    plant = run.frame("plant").query("round > 210")
    assert plant.voltage.between(0.95, 1.05).all()
    assert plant.query("node == 'i/b'").share.between(-1, -0.85).all()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a converter that asks for too much does not rise"
)
def test_a_collapse_ends_where_the_converters_limits_just_suffice():
    lines = [(name, "hub", 0.03) for name in "abcd"]
    tables = written(dict.fromkeys("abcd", 0), lines, plain=[("hub", 117)], rounds=300)
    for bus in tables["island"][0]["buses"][:4]:
        bus["max_kw"] = 30
    assert attempt(gridsieve.build(tables)).failures == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the meters' asked shares trail a drifting voltage"
)
def test_a_small_piece_agrees_in_time_after_a_large_step_at_a_small_droop():
    names = "abcdefg"
    tables = written(
        dict.fromkeys(names, 44),
        [*chain("xabcdef", 0.03), ("f", "g", 0.3)],
        event(230, "cut", "gmn"),
        event(240, "load", names, scale=0.13),
        links=[*combinations(names, 2), "gm", "mn", "na"],
        plain=[("x", 1)],
        meters=[{"name": name, "bus": "x"} for name in "mn"],
        droop=0.01,
    )
    assert attempt(gridsieve.build(tables)).failures == []


@pytest.mark.parametrize(("droop", "lag_ms"), [(0.08, 1.5), (0.12, 20)])
def test_one_step_of_fixed_power_to_nearly_full_load(droop, lag_ms):
    step = event(230, "load", "abcdef", scale=3.76)
    tables = written(dict.fromkeys("abcdef", 10), chain("abcdef", 0.05), step, kw=40, droop=droop)
    comes_to_rest(tables | lag(lag_ms))


def test_a_start_up_sag_inside_wide_limits():
    tables = written(dict.fromkeys("abcd", 45), chain("abcda", 0.05), droop=0.1)
    comes_to_rest(tables | {"limits": {"voltage": [0.8, 1.2]}})


def test_a_start_up_sag_inside_wide_limits_beside_a_cut_off_converter():
    cut = event(0, "cut", "e")
    tables = written(dict.fromkeys("abcd", 44) | {"e": 1}, chain("abcdea", 0.05), cut, droop=0.15)
    tables["island"][0]["buses"][4]["rating_kw"] = 2
    assert attempt(gridsieve.build(tables | {"limits": {"voltage": [0.8, 1.2]}})).failures == []


def test_a_sag_ends_although_converters_at_a_limit_leave_the_rest_all_its_current():
    tables = written(dict.fromkeys("abcdef", 37), chain("abcdefa", 0.03), droop=0.1)
    for bus in tables["island"][0]["buses"][:3]:
        bus["max_kw"] = 28
    assert attempt(gridsieve.build(tables)).promises["safe"] == "held"


@pytest.mark.parametrize(("droop", "load"), [(0.01, 1.02), (0.05, 1.06)])
def test_an_overload_of_resistors_is_still_met_with_a_lower_voltage(droop, load):
    tables = written(dict.fromkeys("abcd", 0), chain("abcda", 0.05), droop=droop)
    for bus in tables["island"][0]["buses"]:
        bus["load_ohm"] = 380**2 / (50_000 * load)
    trial = attempt(gridsieve.build(tables | {"limits": {"voltage": [0.9, 1.1]}}))
    assert trial.promises["safe"] == "held"


@pytest.mark.parametrize("limit", [0.05, 0.1])
def test_a_step_of_resistors_is_not_taken_for_a_fixed_power(limit):
    step = event(300, "load", "abcd", scale=1.04)
    tables = written(dict.fromkeys("abcd", 0), chain("abcda", 0.03), step, kw=40)
    for bus in tables["island"][0]["buses"]:
        bus["load_ohm"] = 3.65
    trial = attempt(gridsieve.build(tables | {"limits": {"voltage": [1 - limit, 1 + limit]}}))
    assert trial.promises["safe"] == "held"
