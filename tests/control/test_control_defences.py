"""Cooperative control and its defences, on the bundled ring of four."""

import numpy as np
import pytest

import gridsieve
from gridsieve.control.screened import Screened

DEFENCES = ["screening", "observer", "trust"]
STEP = {"at": 300, "do": "load", "nodes": ["ring/1"], "scale": 2}
NODES = [f"ring/{number}" for number in "1234"]


def ring(policy, *events, options=None, **tables):
    changes = {"event": [STEP, *events], "control.options": options or {}, **tables}
    scenario = gridsieve.load("four-bus", policy=policy, overrides=changes)
    return gridsieve.run(scenario, engine="virtual", workers=1)


def hijack(attack, **keys):
    return {"at": 600, "do": "hijack", "nodes": ["ring/3"], "attack": attack, **keys}


def last(run, column):
    plant = run.frame("plant")
    return plant[plant["round"] == plant["round"].max()].set_index("node")[column]


def test_screened_holds_on_the_bundled_ring():
    verdict = gridsieve.run("four-bus", engine="virtual").verdict
    assert (verdict.status, verdict.liars[0].fate) == ("held", "isolated")


@pytest.mark.parametrize("policy", ["cooperative", *DEFENCES])
def test_it_restores_the_mean_and_shares_the_load_with_no_alarm(policy):
    run = ring(policy, network={"loss": 0.05, "spike_rate": 0.01})
    assert abs(last(run, "voltage").mean() - 1) < 0.01
    assert np.ptp(last(run, "share")) < 0.02
    assert (run.verdict.false_alarms, run.verdict.settling.unsettled) == (0, 0)


@pytest.mark.parametrize("round_ms", [25, 100])
def test_its_default_gains_suit_a_longer_round(round_ms):
    run = ring("cooperative", round_ms=round_ms)
    assert abs(last(run, "voltage").mean() - 1) < 0.01 and np.ptp(last(run, "share")) < 0.02


def test_a_meters_voltage_is_not_in_the_mean():
    buses = [{"name": name, "rating_kw": 50} for name in "ab"] + [{"name": "far", "load_kw": 40}]
    island = {
        "name": "i",
        "buses": buses,
        "lines": [{"from": "a", "to": "b", "ohm": 0.03}, {"from": "b", "to": "far", "ohm": 0.15}],
        "meters": [{"name": "eye", "bus": "far"}],
        "links": [["a", "b"], ["b", "eye"], ["a", "eye"]],
    }
    tables = {"rounds": 600, "control": {"policy": "cooperative"}, "island": [island]}
    voltages = last(gridsieve.run(tables, engine="virtual"), "voltage")
    assert voltages["i/eye"] < 0.98 and abs(voltages[["i/a", "i/b"]].mean() - 1) < 0.004


def test_without_a_defence_a_replaced_share_pulls_the_grid_apart():
    run = ring("cooperative", hijack("constant", share=0.2))
    assert run.verdict.liars[0].fate == "unnoticed" and np.ptp(last(run, "share")) > 0.05


@pytest.mark.parametrize(
    "policy, lie, fate",
    [
        ("screening", hijack("constant", share=0.2), "isolated"),
        ("screening", hijack("ramp", share=0.001), "isolated"),
        ("observer", hijack("offset", share=0.3), "isolated"),
        ("observer", hijack("offset", voltage=0.03), "isolated"),
        ("observer", hijack("ramp", share=0.001), "unnoticed"),
        ("trust", hijack("constant", share=0.2), "left_out"),
        ("trust", hijack("constant", voltage=1.05), "left_out"),
    ],
)
def test_each_defence_catches_what_it_is_for(policy, lie, fate):
    verdict = ring(policy, lie).verdict
    assert (verdict.liars[0].fate, verdict.false_isolations) == (fate, 0)


def test_screening_tells_a_broken_sensor_from_a_hijack():
    fault = {"sensor": "current", "fault": "bias", "size": 0.3}
    run = ring("screening", {"at": 600, "do": "sensor", "nodes": ["ring/3"], **fault})
    marks = run.frame("verdicts").query("round >= 600 and subject == 'ring/3'")
    assert "faulty" in set(marks.verdict) and run.verdict.false_isolations == 0


@pytest.mark.parametrize("policy", ["screening", "observer"])
def test_a_dead_voltmeter_stays_faulty_though_it_drives_its_converter_to_a_limit(policy):
    fault = {"at": 400, "do": "sensor", "nodes": ["ring/3"], "sensor": "voltage", "fault": "dead"}
    marks = ring(policy, fault, rounds=600).frame("verdicts").query("round >= 400")
    assert {*marks.query("subject == 'ring/3'").verdict} == {"faulty"}


@pytest.mark.parametrize("policy", ["screening", "observer"])
def test_a_converter_at_its_limit_raises_no_alarm(policy):
    limit = {"at": 400, "until": 500, "do": "limit", "nodes": ["ring/3"], "max_kw": 0.5}
    assert ring(policy, limit, rounds=600).verdict.false_alarms == 0


def test_trust_never_uses_a_gross_lie():
    verdict = ring("trust", hijack("constant", voltage=3), rounds=650).verdict
    assert verdict.liars[0].rounds_to_left_out == 1 and verdict.harm.unsafe_rounds == 0


def test_a_defences_isolation_is_explained(shell):
    shell("run", "four-bus", "--policy=screening", "--engine=virtual", "--out=o", expect=1)
    assert "not its current reference" in shell("explain", "o", "ring/3").stdout


def delayed(delay_ms, **options):
    slow = {"at": 0, "do": "link", "nodes": NODES, "delay_ms": delay_ms}
    return ring("cooperative", slow, options=options, rounds=1500)


def test_a_policy_steers_by_messages_as_old_as_it_allows():
    held, patient = (
        delayed(250),
        delayed(250, oldest_message_rounds=30, share_i=10, observer=1, leak=0.3),
    )
    assert np.ptp(last(held, "share")) > 0.1 and held.verdict.settling.unsettled == 1
    assert np.ptp(last(patient, "share")) < 0.02 and patient.verdict.settling.unsettled == 0
    assert patient.verdict.promises["stale"] == "broken"  # the promise keeps its own 10 rounds


def test_a_policy_may_also_refuse_messages_that_others_would_use():
    assert np.ptp(last(delayed(50, oldest_message_rounds=3), "share")) > 0.1


def test_a_policy_that_screens_cannot_change_that_age():
    class Patient(Screened):
        def oldest_message_rounds(self):
            return 30

    with pytest.raises(gridsieve.SimulatorError, match="oldest_message_rounds must be"):
        ring(Patient)


@pytest.mark.parametrize(
    "name, value",
    [("oldest_message_rounds", 0), ("oldest_message_rounds", 2.5), ("share_limit", 0)],
)
def test_a_wrong_option_is_refused_by_name(name, value):
    with pytest.raises(gridsieve.InputError, match=name):
        ring("trust", options={name: value})
