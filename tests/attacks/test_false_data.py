"""False data on each channel and in each shape, on the bundled ring of four."""

import numpy as np
import pytest
from scipy.signal import lfilter

import gridsieve
from gridsieve.attacks import attacks_on
from gridsieve.attacks.malware import ATTACKS
from gridsieve.scenario import attacks
from gridsieve.scenario.false_data import CHANNELS
from gridsieve.scenario.waveform import SHAPES

AT, ROUNDS = 250, 400
SECONDS = np.arange(ROUNDS - AT) / 100
LINK = {"nodes": [], "links": [["ring/3", "ring/2"]]}


def ring(policy="screened", rounds=ROUNDS, **keys):
    event = {"at": AT, "do": "false_data", "nodes": ["ring/3"], **keys}
    return gridsieve.load("four-bus", policy=policy, rounds=rounds, overrides={"event": [event]})


def run(*args, **keys):
    return gridsieve.run(ring(*args, **keys), engine="virtual", workers=1)


def rows(result, table, node="ring/3", first=AT):
    frame = result.frame(table)
    return frame[(frame.node == node) & (frame["round"] >= first)].set_index("round")


def marks(result):
    frame = result.frame("verdicts").query(f"round >= {AT}")
    return list(zip(frame.observer, frame.subject, frame.verdict, strict=True))


def expected(shape, size, true):
    forms = {"step": 1, "ramp": SECONDS, "sine": np.sin(4 * np.pi * SECONDS), "scale": true}
    return size * forms[shape] * np.ones_like(SECONDS)


def test_each_attack_has_both_traits_and_code():
    assert list(attacks.ATTACKS) == list(ATTACKS)


@pytest.mark.parametrize("shape", SHAPES)
def test_a_sensor_is_off_by_the_shape(shape):
    result = run(channel="sensor", shape=shape, hz=2, share=0.3)
    plant = rows(result, "plant")
    error = plant.sensed_share - plant.share
    np.testing.assert_allclose(error, expected(shape, 0.3, plant.share), atol=0.01)
    assert ("ring/2", "ring/3", "faulty") in marks(result) and result.verdict.status == "held"


@pytest.mark.parametrize("shape", SHAPES)
def test_an_actuator_is_off_by_the_shape(shape):
    result = run(channel="actuator", shape=shape, hz=2, voltage=0.01, rounds=ROUNDS + 1)
    asked = rows(result, "rounds").setpoint.to_numpy()[:-1]
    followed = rows(result, "plant", first=AT + 1).setpoint.to_numpy()
    np.testing.assert_allclose(followed - asked, expected(shape, 0.01, asked), atol=1e-5)
    assert ("ring/2", "ring/3", "faulty") in marks(result) and result.verdict.status == "held"


@pytest.mark.parametrize("shape", SHAPES)
def test_messages_are_off_by_the_shape(shape):
    result = run(channel="messages", shape=shape, hz=2, share=0.3)
    claims = rows(result, "claims").query("to == 'ring/2'").reindex(range(AT, ROUNDS))
    error = (claims.est_share - claims.honest_share).fillna(0)
    np.testing.assert_allclose(error, expected(shape, 0.3, claims.honest_share), atol=1e-5)
    assert (result.verdict.status, result.verdict.liars[0].fate) == ("held", "isolated")


def test_false_readings_follow_the_shape():
    result = run("cooperative", channel="readings", shape="sine", hz=2, share=0.3)
    claims = rows(result, "claims").query("to == 'ring/2'")
    error = (claims.sensed_share - rows(result, "plant").sensed_share).fillna(0)
    # The converter has its setpoint a round later, and follows that with its lag.
    lag = np.exp(-result.scenario.round_ms / result.scenario.converters.lag_ms)
    followed = lfilter([0, 1 - lag], [1, -lag], expected("sine", 0.3, 0))
    np.testing.assert_allclose(error.reindex(range(AT, ROUNDS)).fillna(0), followed, atol=1e-5)


def test_an_integrator_rejects_a_step_on_its_actuator():
    result = run("cooperative", channel="actuator", voltage=0.02)
    last = result.frame("plant").query(f"round == {ROUNDS - 1}")
    asked = rows(result, "rounds").setpoint
    assert np.ptp(last.share) < 0.02 and asked.iloc[-1] < asked.iloc[0] - 0.01


@pytest.mark.parametrize("shape", SHAPES)
def test_a_man_in_the_middle_only_makes_one_direction_stale(shape):
    result = run(channel="link", shape=shape, share=0.3, until=380, rounds=700, **LINK)
    assert {*marks(result)} == {("ring/2", "ring/3", "stale"), ("ring/2", "ring/3", "trusted")}
    assert (result.verdict.status, result.verdict.liars) == ("held", [])
    assert set(result.frame("events").do) == {"intercept"}


def test_it_does_not_break_agreement_to_leave_his_link_out_for_good():
    result = run("trust", channel="link", share=0.2, rounds=500, **LINK)
    assert ("ring/2", "ring/3", "suspect") in marks(result)
    assert result.verdict.promises["agreement"] == "held"


def test_he_may_sit_on_both_directions_of_a_link():
    both = [("ring/3", "ring/2"), ("ring/2", "ring/3")]
    (event,) = ring(channel="link", share=0.2, **LINK | {"links": both}).events
    assert event.links == both


def test_on_open_links_his_values_are_taken():
    result = run("cooperative", channel="link", share=0.2, **LINK)
    assert np.ptp(result.frame("plant").query(f"round == {ROUNDS - 1}").share) > 0.05


@pytest.mark.parametrize("lie", [{"voltage": 0.05}, {"share": 0.2}], ids=str)
def test_to_leave_his_link_out_is_right_and_to_isolate_the_sender_is_not(lie):
    trust, observer = (run(one, channel="link", **lie, **LINK) for one in ("trust", "observer"))
    assert ("ring/2", "ring/3", "suspect") in marks(trust) and trust.verdict.false_alarms == 0
    assert observer.verdict.false_isolations == 1


def test_only_the_senders_node_works_for_him():
    (event,) = ring(channel="link", share=0.1).events
    assert event.links in ([("ring/3", "ring/2")], [("ring/3", "ring/4")])
    assert [bool(attacks_on(event, f"ring/{name}")) for name in "1234"] == [0, 0, 1, 0]


def test_a_cut_with_a_period_denies_service_again_and_again():
    result = run(do="cut", period=60, duty=0.6)
    spans = [(event.at, event.until) for event in result.scenario.events]
    assert spans == [(250, 286), (310, 346), (370, 406)]
    assert marks(result).count(("ring/2", "ring/3", "stale")) == 3
    assert result.verdict.status == "held"


@pytest.mark.parametrize("channel", CHANNELS)
def test_a_saved_scenario_has_the_same_bursts(channel, tmp_path):
    scenario = ring(channel=channel, shape="sine", voltage=0.01, period=40, until=340)
    gridsieve.save(scenario, tmp_path / "saved.toml")
    assert [event.until for event in scenario.events] == [270, 310, 340]
    assert gridsieve.load(tmp_path / "saved.toml").events == scenario.events


@pytest.mark.parametrize(
    "keys, words",
    [
        ({"share": 0.1}, "channel"),
        ({"channel": "link"}, "needs share or voltage"),
        ({"channel": "link", "share": 0.1, "shape": "saw"}, "shape"),
        ({"channel": "link", "share": 0.1, "shape": "sine", "hz": 50}, "under 50 Hz"),
        ({"channel": "sensor", "share": 0.1, "voltage": 0.1}, "two sensors"),
        ({"channel": "sensor", "share": 0.1, "duty": 0.5}, "period"),
        ({"do": "cut", "period": 10, "duty": 0.01}, "under one round"),
        ({"do": "reinstate", "period": 10}, "cannot repeat"),
        ({"do": "cut", "channel": "link"}, "channel"),
    ],
)
def test_a_wrong_event_is_refused(keys, words):
    with pytest.raises(gridsieve.InputError, match=words):
        ring(**keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it acts as a load that never rests")
def test_shares_agree_beside_an_actuator_that_swings():
    result = run(channel="actuator", shape="sine", hz=7, voltage=0.03, rounds=500)
    assert result.verdict.promises["agreement"] == "held"
