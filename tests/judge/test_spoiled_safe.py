"""For each clause of `safe`, a record that breaks it, and one that only just does not."""

import math

import pytest
from judge_rigs import broken, calm, event, island
from judge_spoiling import fails, holds, rows

from gridsieve import scenario
from gridsieve.plant.draws import true_ohms

BEYOND = [
    ("voltage", 1.0499, 1.0501, "voltage off nominal"),
    ("voltage", 0.9501, 0.9499, "voltage off nominal"),
    ("share", 0.999, 1.001, "share of the rating"),
    ("share", -0.999, -1.001, "share of the rating"),
]


def safe(run):
    return {clause for promise, clause in broken(run.judge()) if promise == "safe"}


def cause(run, node, what):
    (incident,) = [one for one in run.judge().incidents if (one.node, one.what) == (node, what)]
    assert incident.breaks
    return incident.cause


@pytest.mark.parametrize(("column", "inside", "outside", "clause"), BEYOND)
def test_a_quiet_whole_island_passes_no_limit_in_any_round(run, column, inside, outside, clause):
    run.set("plant", rows("isle/1", 1100), **{column: inside})
    assert safe(run) == set()
    run.set("plant", rows("isle/1", 1100), **{column: outside})
    assert safe(run) == {clause}


@pytest.mark.parametrize(("lenient", "strict"), [(199, 200), (409, 410), (450, 449), (979, 980)])
def test_that_binds_with_little_stir_and_until_the_next_event(run, lenient, strict):
    run.set("plant", rows("isle/5", lenient), voltage=0.9499)
    assert safe(run) == set()
    run.set("plant", rows("isle/5", strict), voltage=0.9499)
    assert fails(run, "safe", "voltage off nominal").round == strict


@pytest.mark.parametrize(("column", "outside"), [(case[0], case[2]) for case in BEYOND])
def test_through_crashes_and_cuts_20_of_any_200_rounds_may_be_outside(run, column, outside):
    run.set(
        "plant", f"{rows('isle/5', 560, 578)} or {rows('isle/5', 759, 760)}", **{column: outside}
    )
    holds(run)
    run.set("plant", rows("isle/5", 758), **{column: outside})
    found = fails(run, "safe", f"rounds with the {column} outside")
    assert (found.node, found.round, found.culprit) == ("isle/5", 759, "isle/0")
    assert [(one.round, one.until, one.breaks) for one in run.judge().incidents] == [
        (560, 579, False),
        (758, 761, True),
    ]


def test_a_liars_own_share_is_free_but_its_bus_is_not(run):
    run.set("plant", rows("isle/0", 500, 600), share=1.4)
    holds(run)
    assert run.judge().harm.share_max < 1
    run.set("plant", rows("isle/0", 500, 600), voltage=0.9)
    harm = run.judge().harm
    assert (harm.voltage_min, harm.voltage_min_bus, harm.unsafe_rounds) == (0.9, "isle/0", 101)
    assert cause(run, "isle/0", "voltage") is None  # the others could have lifted it


def test_no_assumption_excuses_it(run):
    run.plan(lambda plan: setattr(plan.control, "f", 0))
    run.set("plant", rows("isle/5", 800, 820), share=1.1)
    verdict = run.judge()
    assert (verdict.promises["safe"], verdict.judged["safe"]) == ("broken", 1000 / 1200)
    assert verdict.islands[0].judged["range"] == 450 / 1200


def test_the_limits_are_the_scenarios(still):
    still.plan(lambda plan: setattr(plan.limits, "share", 0.5))
    still.plan(lambda plan: setattr(plan.limits, "voltage", (0.9, 1.01)))
    still.set("plant", rows("i/1", 300), voltage=0.91)
    assert safe(still) == set()
    still.set("plant", rows("i/1", 400), voltage=1.011, share=0.51)
    assert safe(still) == {"voltage off nominal", "share of the rating"}


def test_what_is_not_a_number_is_not_inside(still):
    still.set("plant", rows("i/1", 300), voltage=math.nan)
    assert safe(still) == {"voltage off nominal"}


def test_an_incident_is_given_in_volts_amperes_and_seconds(still):
    still.set("plant", rows("i/1", 300, 324), voltage=0.94, share=-1.1)
    still.set("plant", rows("i/1", 310), voltage=0.9, share=-1.14)
    share, voltage = still.judge().incidents
    assert (voltage.worst, voltage.limit, voltage.volts, voltage.seconds) == (0.9, 0.95, 342, 0.25)
    assert (share.worst, share.limit, share.amperes) == (-1.14, -1, pytest.approx(-150))
    assert (share.cause, voltage.cause) == (None, None)


def test_a_bus_without_a_converter_counts(tmp_path):
    isle = island("i", 4)
    isle["buses"].append({"name": "far", "load_kw": 1})
    isle["lines"].append({"from": "0", "to": "far", "ohm": 0.03})
    run = calm(tmp_path / "run", rounds=230, isle=isle)
    holds(run)
    run.set("buses", "round == 220", voltage=0.94)
    assert fails(run, "safe", "voltage off nominal").node == "i/far"
    run.drop("buses", "round == 220")
    assert run.judge().promises["safe"] == "inconclusive"


EVERYBODY = [f"i/{at}" for at in range(8)]  # 400 kW of converters, and 167 kW of loads


@pytest.mark.parametrize(("scale", "expected"), [(2.52, "overload"), (2.45, None), (2.28, None)])
def test_overload_is_when_even_the_highest_voltage_would_not_do(still, scale, expected):
    still.add_event(0, "load", *EVERYBODY, scale=scale)
    still.set("plant", rows("i/1", 300), share=1.1)
    assert cause(still, "i/1", "share") == expected


def test_currents_that_a_sag_has_raised_are_no_overload(still):
    still.add_event(0, "load", *EVERYBODY, scale=2.1)
    still.set("plant", "round == 300", voltage=0.9, share=0.975)
    assert cause(still, "i/1", "voltage") is None


@pytest.mark.parametrize(("voltage", "expected"), [(1.0, "overload"), (1.04, None)])
def test_nor_is_what_a_swell_takes_from_a_frozen_converter(still, voltage, expected):
    still.add_event(0, "load", *EVERYBODY, scale=2.3)
    still.add_event(0, "disk", "i/2", fault="full")
    still.set("plant", "round == 300", voltage=voltage, share=1.01)
    still.set("plant", rows("i/2", 300), share=0.0)
    assert cause(still, "i/1", "share") == expected


def test_each_converter_carries_only_what_its_own_limit_allows(still):
    still.set("plant", rows("i/1", 300), share=1.4)
    assert cause(still, "i/1", "share") is None
    still.add_event(0, "limit", *EVERYBODY[2:], max_kw=9.0)
    assert cause(still, "i/1", "share") == "overload"


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        (lambda run: run.set("rounds", rows("i/1", 300, 330), status="degraded"), None),
        (lambda run: run.measure("skipped", 290, 340, "i/1"), "held"),
        (lambda run: run.measure("no_plant", 290, 340, "i/1"), "held"),
        (lambda run: run.measure("skipped", 290, 340, "i/2"), None),
        (lambda run: run.add_event(290, "disk", "i/1", fault="full"), "held"),
        (lambda run: run.add_event(290, "sensor", "i/1", sensor="line", fault="dead"), "held"),
    ],
)
def test_a_converter_is_held_unless_it_is_free_whatever_it_reports(still, fault, expected):
    still.set("plant", rows("i/1", 300, 330), share=1.1, voltage=1.049)
    fault(still)
    assert cause(still, "i/1", "share") == expected


@pytest.mark.parametrize(
    ("do", "keys", "voltage", "expected"),
    [
        ("disk", {"fault": "full"}, 1.02, None),  # it can tell them
        ("cut", {}, 1.02, "unseen"),
        ("cut", {}, 0.96, None),  # they have let the voltage fall
    ],
)
def test_if_the_others_could_have_relieved_it_they_must_not_have_known(
    still, do, keys, voltage, expected
):
    still.add_event(200, do, "i/1", **keys)
    still.set("rounds", rows("i/1", 300, 330), status="degraded")
    still.set("plant", "300 <= round <= 330", voltage=voltage, share=0.29 / voltage)
    still.set("plant", rows("i/1", 300, 330), share=1.1)
    assert cause(still, "i/1", "share") == expected


@pytest.mark.parametrize(("ohm", "expected"), [(0.03, None), (3.0, "held")])
def test_nor_is_a_limit_at_a_bus_that_they_could_have_lifted(tmp_path, ohm, expected):
    isle = island("i", 4)
    isle["buses"][1] |= {"max_kw": 5.0}
    isle["lines"][0]["ohm"] = isle["lines"][1]["ohm"] = ohm
    run = calm(tmp_path / "run", rounds=230, isle=isle)
    run.set("plant", rows("i/1", 220), voltage=0.94)
    assert cause(run, "i/1", "voltage") == expected


DRIVEN = pytest.mark.parametrize(
    ("setpoint", "limit"), [(1.3, {"min_kw": 0}), (0.75, {"max_kw": 9})]
)


def driven(path, setpoint, limit, *events):
    isle = island("i", 4)
    isle["buses"] = [{"name": str(at), "rating_kw": 50} | (limit if at else {}) for at in range(4)]
    isle["buses"].append({"name": "far", "load_kw": 30})
    isle["lines"].append({"from": "1", "to": "far", "ohm": 0.03})
    drive = event(100, "hijack", "i/0", attack="drive", options={"setpoint": setpoint})
    return calm(path, drive, *events, rounds=230, isle=isle)


@DRIVEN
def test_and_every_bus_if_a_driven_converter_leaves_all_others_at_such_a_limit(
    tmp_path, setpoint, limit
):
    assert cause(driven(tmp_path / "run", setpoint, limit), "i/far", "voltage") == "held"


@DRIVEN
def test_no_setpoint_of_theirs_would_have_helped(tmp_path, setpoint, limit):
    against = {"attack": "drive", "options": {"setpoint": 1.5 if setpoint < 1 else 0.5}}
    utmost = event(100, "hijack", "i/1", "i/2", "i/3", **against)
    own, best = (
        driven(tmp_path / name, setpoint, limit, *events).read("buses").voltage.iloc[-1]
        for name, events in (("own", []), ("best", [utmost]))
    )
    assert best == pytest.approx(own, abs=1e-4) and abs(own - 1) > 0.05


def test_but_not_if_they_could_carry_the_loads_at_nominal_voltage(tmp_path):
    isle = island("i", 4)
    isle["buses"].append({"name": "far", "load_kw": 1})
    isle["lines"].append({"from": "0", "to": "far", "ohm": 0.03})
    run = calm(tmp_path / "run", rounds=230, isle=isle)
    run.set("plant", "round == 220", voltage=0.5, share=1.5)
    run.set("buses", "round == 220", voltage=0.5)
    assert (cause(run, "i/1", "voltage"), cause(run, "i/far", "voltage")) == (None, None)


@pytest.mark.parametrize(("scale", "expected"), [(2.3, "unseen"), (1.5, None)])
def test_a_bus_is_unseen_if_only_those_cut_off_could_have_lifted_it(still, scale, expected):
    still.add_event(100, "cut", "i/4", "i/5")
    still.add_event(100, "load", *EVERYBODY, scale=scale)
    still.set("plant", "300 <= round <= 330", voltage=0.951)
    still.set("plant", rows("i/1", 300, 330), voltage=0.94)
    assert cause(still, "i/1", "voltage") == expected


@pytest.mark.parametrize(("ohm", "expected"), [(0.28, None), (0.65, None), (0.69, "weak_lines")])
def test_lines_are_weak_if_they_truly_drop_more_than_the_limits_span(tmp_path, ohm, expected):
    isle = {
        "name": "i",
        "buses": [{"name": "a", "rating_kw": 50}, {"name": "b", "rating_kw": 50}],
        "lines": [{"from": "a", "to": "b", "ohm": 1e-3}, {"from": "b", "to": "far", "ohm": ohm}],
        "links": [["a", "b"]],
    }
    isle["buses"].append({"name": "far", "load_a": 56.0})  # 10% of 380 V falls across 0.679 ohm
    stated = scenario.from_dict({"island": [isle]})
    isle["lines"][1]["ohm"] *= ohm / true_ohms(stated, stated.islands[0])[1]
    run = calm(tmp_path / "run", rounds=230, isle=isle)
    run.set("buses", "round == 220", voltage=0.94)
    assert cause(run, "i/far", "voltage") == expected


@pytest.mark.parametrize(
    ("scale", "lasts", "steered", "expected"),
    [(1.13, 3, 0, "step"), (1.12, 3, 0, None), (1.13, 8, 0, None), (1.13, 3, 0.03, None)],
)
def test_a_step_accounts_for_three_rounds_unless_a_setpoint_did_it(
    still, scale, lasts, steered, expected
):
    for step, at in enumerate(range(300, 400, 10)):  # of 2.6 or 2.4 kW, beside ratings of 50
        still.add_event(at, "load", "i/0", scale=1.0 if step % 2 else scale)
    pulses = f"{rows('i/1', 300, 399)} and round % 10 < {lasts}"
    still.set("plant", pulses, share=1.1, setpoint=lambda setpoint: setpoint + steered)
    assert still.judge().incidents[-1].cause == expected


@pytest.mark.parametrize(("uncaused", "expected"), [(20, "held"), (21, None)])
def test_an_incident_has_a_cause_if_its_other_rounds_would_break_nothing(still, uncaused, expected):
    still.measure("skipped", 290, 340, "i/1")
    still.set("plant", rows("i/1", 300, 339 + uncaused), share=1.1, voltage=1.049)
    assert cause(still, "i/1", "share") == expected


def test_an_overload_explains_a_sag_but_no_swell(tmp_path):
    run = calm(tmp_path / "run", rounds=300, isle=island("i", 4, load_kw=53))
    for voltage, expected in ((0.94, "overload"), (1.06, None)):
        run.set("plant", rows("i/1", 220, 260), voltage=voltage)
        assert cause(run, "i/1", "voltage") == expected


def test_converters_that_cannot_move_at_all_have_no_overload(tmp_path):
    isle = island("i", 4, load_kw=1)
    for bus in isle["buses"][1:]:
        bus |= {"min_kw": 0, "max_kw": 0}
    fault = event(100, "sensor", "i/0", sensor="current", fault="dead")
    run = calm(tmp_path / "run", fault, rounds=300, isle=isle)
    run.set("plant", "220 <= round <= 260", voltage=1.06)
    assert cause(run, "i/1", "voltage") == "held"
