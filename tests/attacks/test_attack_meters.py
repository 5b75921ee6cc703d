"""A meter's broken voltmeter, where too few far ends can outvote it."""

import pytest
from test_attack_protocol import miss

from gridsieve import api
from gridsieve.tools.fuzz.trial import attempt


def metered(*events, behind=False, beside="a", load_kw=15, ohm=0.04, more=(), **top):
    """The meter's one line leads to a, whose own lines lead to buses without a node."""
    lines = ["ap", "pb", "bc", "cd", *more]
    isle = {
        "name": "i",
        "buses": [
            *({"name": name, "rating_kw": 50, "load_kw": 15} for name in "abcd"),
            {"name": "p", "load_kw": 15},
            {"name": "x", "load_kw": load_kw},
        ],
        "lines": [
            *({"from": one, "to": other, "ohm": 0.04} for one, other in lines),
            {"from": "p" if behind else "a", "to": "x", "ohm": ohm},
        ],
        "meters": [{"name": "m", "bus": "x"}],
        "links": [list(pair) for pair in ("ab", "bc", "cd", "da", f"m{beside}", "mc")],
    }
    network = {"loss": 0.05, "spike_rate": 0.01}
    tables = {"rounds": 600, "island": [isle], "event": list(events), "network": network}
    return attempt(api.build(tables | top))


def broken(node, fault, size=None, **keys):
    event = {"at": 250, "do": "sensor", "nodes": [f"i/{node}"], "sensor": "voltage", "fault": fault}
    return event | ({"size": size} if size else {}) | keys


@pytest.mark.parametrize(("fault", "size"), [("bias", 0.025), ("noise", 0.04), ("drift", -0.0003)])
def test_a_meter_that_moves_alone_is_faulty_until_it_is_mended(fault, size):
    trial = metered(broken("m", fault, size, until=380))
    assert (trial.failures, trial.false_alarms, trial.promises["caught"]) == ([], 0, "held")


@pytest.mark.parametrize(
    ("fault", "size", "site"),
    [
        ("noise", 0.025, {}),
        ("noise", 0.025, {"beside": "b"}),
        ("drift", 0.0001, {"ohm": 0.15}),
        ("bias", 0.025, {"load_kw": 0}),
    ],
    ids=["noise", "noise, far end no neighbor", "slow drift, long line", "no current"],
)
def test_a_broken_meter_is_faulty_in_time_and_stays_so(fault, size, site):
    for seed in range(4):
        trial = metered(broken("m", fault, size), seed=seed, rounds=900, **site)
        assert (trial.failures, trial.promises["caught"]) == ([], "held")


@pytest.mark.parametrize("load_kw", [3, 15, 21])
def test_the_rounding_of_a_far_ends_signed_drop_excuses_no_drift_of_an_exact_meter(load_kw):
    exact = dict.fromkeys(["voltage_noise", "voltage_error", "current_noise", "current_error"], 0)
    site = {"load_kw": load_kw, "sensors": exact | {"line_error": 0}, "rounds": 1000}
    for size in (3e-5, -3e-5):
        assert metered(broken("m", "drift", size), **site).failures == []


@pytest.mark.parametrize("bus", "xpa")
def test_a_load_that_leaps_in_every_round_makes_no_meter_faulty(bus):
    load = {"do": "load", "nodes": [f"i/{bus}"]}
    leaps = [load | {"at": at, "scale": 4.0 * (at % 2)} for at in range(250, 350)]
    assert metered(*leaps, rounds=400, ohm=0.15).false_alarms == 0


@pytest.mark.parametrize("scale", [1, 0])
@pytest.mark.parametrize(
    "silence",
    [{"do": "crash", "nodes": ["i/a"]}, {"do": "pause", "nodes": ["i/m"], "until": 600}],
    ids=["its far end is down", "it is paused"],
)
def test_a_meter_that_is_mended_while_it_hears_nothing_is_trusted_again(silence, scale):
    step = {"at": 345, "do": "load", "nodes": ["i/x"], "scale": scale}
    events = broken("m", "bias", 0.025, until=350), silence | {"at": 330}, step
    trial = metered(*events, rounds=850, ohm=0.2)
    assert (trial.failures, trial.false_alarms) == ([], 0)


def test_a_bias_that_noisy_voltmeters_hide_now_and_then_is_marked_in_time():
    site = {"more": ["bx", "dx"], "beside": "b", "sensors": {"voltage_noise": 0.002}}
    for seed in range(8):
        assert metered(broken("m", "bias", 0.021), seed=seed, rounds=400, **site).failures == []


HIJACK = {"at": 250, "do": "hijack", "nodes": ["i/a"]}


@pytest.mark.parametrize("scale", [0.3, 2.0])
@pytest.mark.parametrize(
    "wrong",
    [
        HIJACK | {"attack": "spoof", "voltage": 0.02},
        HIJACK | {"attack": "spoof", "voltage": -0.02},
        broken("a", "stuck"),
        broken("a", "drift", 0.0002),
    ],
    ids=["spoof up", "spoof down", "stuck", "drift"],
)
def test_a_healthy_meter_is_not_blamed_for_its_far_end_through_a_load_step(wrong, scale):
    step = {"at": 300, "do": "load", "island": "i", "scale": scale}
    assert metered(wrong, step).false_alarms == 0


def test_a_few_true_leaps_beside_a_small_lie_are_no_noise():
    trips = [{"at": at, "until": at + 1, "do": "trip", "nodes": ["i/a"]} for at in (300, 302, 304)]
    assert metered(HIJACK | {"attack": "spoof", "voltage": 0.01}, *trips).false_alarms == 0


@miss("no node measures a bus next to it, so the fault looks like a load that has moved")
def test_a_meter_with_no_line_to_a_node_is_faulty():
    assert metered(broken("m", "bias", 0.025), behind=True).failures == []


@miss("it has forgotten which end moved, and a healthy meter beside a liar sees the same")
def test_a_broken_meter_is_faulty_again_after_a_restart():
    restart = {"at": 350, "until": 355, "do": "crash", "nodes": ["i/m"]}
    assert metered(broken("m", "bias", 0.025), restart).failures == []


@pytest.mark.parametrize("site", [{}, {"beside": "b"}, {"load_kw": 0}, {"ohm": 0.1}], ids=str)
@pytest.mark.parametrize("voltage", [0.015, 0.02, 0.03])
def test_a_healthy_meter_is_not_blamed_for_a_lasting_sag_that_a_spoof_hides(voltage, site):
    trip = {"at": 250, "do": "trip", "nodes": ["i/a"]}
    spoof = HIJACK | {"attack": "spoof", "voltage": voltage}
    assert metered(trip, spoof, **site).false_alarms == 0


@pytest.mark.parametrize("bus", "pb")
def test_nor_for_loads_that_leap_once_its_far_end_has_owned_up(bus):
    load = {"do": "load", "nodes": [f"i/{bus}"]}
    leaps = [load | {"at": at, "scale": 4.0 * (at % 2)} for at in range(255, 300)]
    cancelling = broken("a", "bias", -0.6, until=253) | {"sensor": "current"}
    assert metered(broken("a", "bias", 0.03), cancelling, *leaps, rounds=330).false_alarms == 0


def test_a_healthy_meter_that_restarts_beside_a_liar_is_not_faulty():
    restart = {"at": 350, "until": 355, "do": "crash", "nodes": ["i/m"]}
    assert metered(HIJACK | {"attack": "spoof", "voltage": -0.025}, restart).false_alarms == 0


def test_messages_that_waited_through_a_long_pause_are_not_held_against_the_newest_sample():
    pause = {"at": 200, "until": 550, "do": "pause", "nodes": ["i/m"]}
    step = {"at": 540, "do": "load", "island": "i", "scale": 2.5}
    assert metered(pause, step, rounds=620).false_alarms == 0


@miss("the sag takes the meter's voltage back toward where it was, and its count begins anew")
def test_a_small_bias_of_a_meter_is_marked_in_time_although_a_load_steps_just_after():
    step = {"at": 122, "do": "load", "nodes": ["i/a"], "scale": 1.5}
    trial = metered(broken("m", "bias", 0.021, at=109), step, ohm=0.15, seed=153, rounds=309)
    assert trial.promises["caught"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="b signs at one phase of the swing")
def test_a_healthy_meter_is_not_blamed_for_a_swing_whose_period_divides_a_turn():
    lines = {"ax": 0.15, "bx": 0.04, "bp": 0.02, "cp": 0.04, "dp": 0.04}
    isle = {
        "name": "i",
        "buses": [
            *({"name": name, "rating_kw": 50, "load_kw": 10} for name in "abcd"),
            *({"name": name, "load_kw": 15} for name in "px"),
        ],
        "lines": [{"from": a, "to": b, "ohm": ohm} for (a, b), ohm in lines.items()],
        "meters": [{"name": "m", "bus": "x"}],
        "links": [list(pair) for pair in ("ab", "ac", "ad", "bc", "bd", "cd", "md", "mc")],
    }
    spoof = {"at": 104, "do": "hijack", "nodes": ["i/a"], "attack": "spoof", "every": 3}
    events = [spoof | {"voltage": 0.0418}, {"at": 0, "do": "link", "nodes": ["i/m"], "loss": 0.2}]
    tables = {"rounds": 274, "island": [isle], "event": events, "network": {"loss": 0.05}}
    assert attempt(api.build(tables, seed=5364)).false_alarms == 0
