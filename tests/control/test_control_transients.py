"""Screening on converters with inductors and capacitors: no mark in a transient, none missed."""

import random
from dataclasses import replace
from math import sin, tau
from pathlib import Path

import numpy as np
import pytest
from control_rig import setting
from lc_plant import Design, on_lc_plant

from experiments import transients as drawn
from gridsieve import api, commission
from gridsieve.control.sample import Sample
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.control.sensing.unrest import Hum
from gridsieve.tools.fuzz.cases import generate, generate_wide
from gridsieve.tools.fuzz.hardware import add_hardware
from gridsieve.tools.fuzz.trial import attempt

AT = 100  # when the loads begin to move
DUE = 40  # of the 50 rounds that `caught` allows; the rest is for the way to a neighbor
DESIGNS = {
    "380 V": Design(),
    "slow loop": Design(voltage_hz=20),
    "quick loop": Design(voltage_hz=300, current_hz=3000, droop_filter_s=1e-3),
    "feedforward": Design(feedforward=0.9, current_hz=3000),
    "large capacitors": Design(farads=0.02, voltage_hz=30),
    "small capacitors": Design(farads=5e-4, zero=2),
    "long lines": Design(ohms=0.2, line_s=0.01, meter=True),
    "filtered droop": Design(droop_filter_s=0.016, voltage_hz=50),
    "48 V": Design(48, (0.25, 0.25, 0.5, 0.5), 0.2, voltage_hz=80, zero=50, ohms=0.25),
    "750 V": Design(750, (200, 60, 100, 40), 0.03, farads=0.01, ohms=0.02, meter=True),
}
ONE_BUS, ALL_BUSES = np.array([0, 0.6, 0, 0]), np.full(4, 0.3)
WALK = np.cumsum(np.random.default_rng(1).normal(0, 0.02, (400, 4)), axis=0)
LOADS = {  # by rounds since AT
    "step up": lambda k: ONE_BUS * (k > 0),
    "step down and back": lambda k: -ALL_BUSES * (0 < k < 70),
    "repeated steps": lambda k: ONE_BUS * (k // 5 % 2),
    "a step in every round": lambda k: ONE_BUS * (k % 2),
    "ramp": lambda k: ALL_BUSES * min(k / 60, 1),
    "swing": lambda k: ALL_BUSES * sin(k * tau / 40) / 2,
    "walk": lambda k: WALK[k] - WALK[0],
}


def plant(design="380 V", loads="step up", **more):
    return on_lc_plant(DESIGNS[design], lambda round: LOADS[loads](max(round - AT, 0)), **more)


def marks(rig):
    """Whom anybody has ever held worse than stale."""
    held = ("faulty", "suspect", "hijacked")
    return {change.subject for _, change in rig.changes if change.verdict in held}


def assert_nobody_is_doubted(rig, rounds):
    for _ in rig.each(rounds):
        assert not rig["a"].controller.links.doubts.opponents, rig.round
    assert marks(rig) == set()


def broken(sensor, fault, size, at, until=10_000):
    draw, last = random.Random(1), []

    def spoil(round, sample):
        true = getattr(sample, sensor)
        if round < at:
            last[:] = [true]
        elif round < until:
            read = {"bias": true + size, "noise": draw.gauss(true, size), "stuck": last[0]}
            setattr(sample, sensor, read.get(fault, 0.0))

    return spoil


@pytest.mark.parametrize("design", DESIGNS)
def test_each_design_is_stable_by_itself(design):
    assert plant(design).plant.modes.real.max() < 0


@pytest.mark.parametrize("loads", LOADS)
@pytest.mark.parametrize("design", DESIGNS)
def test_no_move_of_the_loads_casts_doubt_on_a_sound_converter(design, loads):
    assert_nobody_is_doubted(plant(design, loads), AT + 140)


@pytest.mark.parametrize("moment", [0.002, 0.03, 0.2, 0.99])
@pytest.mark.parametrize("design", ["380 V", "slow loop", "long lines"])
def test_nor_does_it_matter_how_long_before_a_sample_they_step(design, moment):
    assert_nobody_is_doubted(plant(design, "repeated steps", moment=moment), AT + 100)


@pytest.mark.parametrize("rounds", [1, 4, 30])
def test_nor_does_a_node_that_misses_the_start_of_a_transient(rounds):
    rig = plant("48 V", "repeated steps").run(AT)
    for _ in range(4):
        rig["b"].blind = True
        rig.run(rounds)["b"].blind = False
        rig.run(7).start("c")
    assert marks(rig.run(40)) == set()


def test_the_tests_for_a_settled_plant_would_mark_those_converters():
    rig = plant("48 V")
    rig.grid.dynamic = False
    for name in rig.nodes:
        rig.start(name)
    assert marks(rig.run(AT + 20))


def test_a_rig_is_taken_to_have_transients_and_the_settled_plant_is_not():
    signals = [(bus, signal) for bus in "ab" for signal in ("setpoint", "voltage", "current")]
    registers = [{"bus": bus, "signal": signal} for bus, signal in signals]
    registers += [{"bus": bus, "signal": "line", "to": to} for bus, to in ("ab", "ba")]
    registers = [one | {"address": 2 * k, "type": "float32"} for k, one in enumerate(registers)]
    rig = {"host": "127.0.0.1", "setpoint_limits": [0.9, 1.1], "registers": registers}
    for built, dynamic in ((setting(2, rig=rig), True), (setting(2), False)):
        assert commission.sites(built, built.islands[0])[0].grid.dynamic == dynamic


FAULTS = [
    ("voltage", "bias", 0.021),
    ("voltage", "bias", -0.021),
    ("share", "bias", 0.155),
    ("share", "bias", -0.155),
    ("voltage", "noise", 0.021),
    ("share", "noise", 0.155),
    ("share", "dead", 0.0),
    ("voltage", "stuck", 0.0),
]


@pytest.mark.parametrize("after", [-30, 1, 3], ids=["at rest", "with the step", "just after it"])
@pytest.mark.parametrize("design", ["380 V", "slow loop", "48 V"])
@pytest.mark.parametrize("fault", FAULTS, ids=str)
def test_a_broken_sensor_is_marked_in_time_and_stays_so(fault, design, after):
    rig = plant(design, fault=broken(*fault, at=AT + after)).run(AT + after)
    assert marks(rig) == set()
    assert rig.run(DUE).story("b", "a").endswith("faulty")
    assert rig.run(150).story("b", "a").count("faulty") == 1 and rig["a"].status == "sensor_fault"
    assert marks(rig) == {0}


@pytest.mark.parametrize("loads", ["repeated steps", "ramp", "swing", "walk"])
@pytest.mark.parametrize("fault", FAULTS[:4], ids=str)
def test_so_it_is_while_the_loads_never_rest(fault, loads):
    rig = plant(loads=loads, fault=broken(*fault, at=AT + 10)).run(AT + 10 + DUE)
    assert rig.story("b", "a").endswith("faulty") and marks(rig) == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each sample may be in a transient")
def test_a_small_bias_is_marked_in_time_while_all_loads_leap_in_every_round():
    leaps = np.random.default_rng(1).uniform(-0.2, 0.2, 200)
    fault = broken("share", "bias", 0.155, at=AT)
    rig = on_lc_plant(DESIGNS["slow loop"], lambda round: np.full(4, leaps[round]), fault=fault)
    assert rig.run(AT + 50).story("b", "a").endswith("faulty")


@pytest.mark.parametrize("after", [-30, 15])
@pytest.mark.parametrize("fault", [("bias", 0.03), ("bias", -0.03), ("noise", 0.03)], ids=str)
def test_so_is_a_meters_voltmeter(fault, after):
    rig = plant("long lines", fault=broken("voltage", *fault, at=AT + after), node=4)
    assert rig.run(AT + after + 50).story("b", "e").endswith("faulty") and marks(rig) == {4}


@pytest.mark.parametrize("fault", FAULTS, ids=str)
def test_a_mended_sensor_is_trusted_in_time(fault):
    rig = plant(loads="repeated steps", fault=broken(*fault, at=AT - 40, until=AT))
    assert rig.run(AT).story("b", "a").endswith("faulty")
    assert rig.run(190).story("b", "a").endswith("trusted")


@pytest.mark.parametrize("fault", [("voltage", "bias", -0.1), ("share", "bias", 1.0)], ids=str)
def test_no_node_steers_by_a_leap_that_only_one_sensor_shows(fault):
    rig = plant(fault=broken(*fault, at=60)).run(60)
    before = rig.plant.setpoints[0]
    assert rig.run(20).plant.setpoints[0] == before


def test_a_false_signed_voltage_is_still_named_by_the_lines():
    rig = plant("long lines").run(AT)

    def raise_voltage(packet):
        packet.readings[:] = [
            rig.resign(each, "c", voltage=each.voltage + 0.02) if each.origin == 2 else each
            for each in packet.readings
        ]

    rig.lie("cb cd", raise_voltage)
    assert rig.run(100)["a"].controller.links.doubts.named == [False, False, True, False, False]


def simulated(*events, converters=(), exact=True, sensors=(), **bus):
    """A ring with a meter, on the product's own plant with dynamics."""
    buses = [{"name": n, "rating_kw": 50, "load_kw": 10 + 5 * k} for k, n in enumerate("abcd")]
    isle = {
        "name": "i",
        "buses": [*(one | bus for one in buses), {"name": "x", "load_kw": 10}],
        "lines": [{"from": a, "to": b, "ohm": 0.05} for a, b in ("ab", "bc", "cd", "da", "ax")],
        "meters": [{"name": "m", "bus": "x"}],
        "links": [list(pair) for pair in ("ab", "bc", "cd", "da", "ma", "mc")],
    }
    errors = "voltage_noise", "current_noise", "voltage_error", "current_error", "line_error"
    tables = {"sensors": dict.fromkeys(errors, 0) if exact else {}, "event": list(events)}
    tables["sensors"] |= dict(sensors)
    tables["converters"] = {"dynamics": True} | dict(converters)
    return attempt(api.build(tables | {"rounds": 600, "island": [isle]}))


def steps(*rounds):
    load = {"do": "load", "nodes": ["i/b"]}
    return [load | {"at": at, "scale": 2.5 - 2 * (k % 2)} for k, at in enumerate(rounds)]


def test_exact_sensors_leave_room_for_what_the_equation_leaves_out():
    case = api.load("case-a", overrides={"converters.dynamics": True})
    assert attempt(case).false_alarms == 0


@pytest.mark.parametrize("node", ["a", "m"])
def test_a_node_with_exact_sensors_steers_and_is_trusted_again_after_a_repair(node):
    fault = {"do": "sensor", "sensor": "voltage", "fault": "bias", "size": 0.03}
    until = 101 if node == "a" else 160
    trial = simulated(fault | {"at": 100, "until": until, "nodes": [f"i/{node}"]}, *steps(130))
    assert (trial.failures, trial.false_alarms) == ([], 0)


@pytest.mark.parametrize("exact", [False, True])
def test_a_simulated_loop_that_is_slower_than_the_usual_bounds_widens_them(exact):
    slow = {"voltage_loop_hz": 2}
    trial = simulated(*steps(200, 300, 400), converters=slow, exact=exact, capacitance_mf=60)
    assert trial.false_alarms == 0


@pytest.mark.parametrize(
    "sheet",
    [
        {"converters": {"voltage_loop_hz": 10}, "sensors": {"current_noise": 0.01}},
        {"converters": {"voltage_loop_hz": 10}, "sensors": {"resolution_a": 2}},
        {"converters": {"voltage_loop_hz": 30, "lag_ms": 200}},
    ],
    ids=["noise hides the slope", "a step hides it", "a lag adds to the loop's"],
)
def test_a_slow_loop_raises_no_doubt_on_any_data_sheet(sheet):
    assert simulated(*steps(200, 300, 400), **sheet).false_alarms == 0


@pytest.mark.parametrize("seed", [20133, 21598, 22218, 22852, 22908])
def test_nor_does_the_capacitors_current_which_no_ammeter_reads(seed):
    _, wronged, _ = drawn.trial(drawn.Setting(), seed)
    assert not wronged


@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("seed", [30446, 31074, 32320, 32733, 33125, 33571])
def test_nor_does_a_filtered_droop_under_loads_that_leap(seed, told):
    _, wronged, _ = drawn.trial(drawn.Setting(told=told), seed)
    assert not wronged


def test_nor_does_a_far_converter_that_droops_by_its_step_until_a_long_line_takes_over():
    _, wronged, _ = drawn.trial(drawn.Setting(faults=True, told=True, peaks=True), 70062)
    assert not wronged


def false_alarms_at_10_hz(seed, rounds):
    case = generate_wide(seed)
    case.islands[0].dynamics, case.converters.voltage_loop_hz = True, 10.0
    case.rounds, case.events = rounds, []
    trial = attempt(case)
    return trial.false_alarms / trial.link_rounds


def test_nor_does_a_long_lag_whose_setpoint_turns_around():
    assert not false_alarms_at_10_hz(71000136, 100)


def test_nor_does_a_swell_that_a_slow_loop_takes_back_at_a_steady_current():
    built = setting(2, converters={"dynamics": True, "voltage_loop_hz": 10})
    sensors = Sensors(commission.sites(built, built.islands[0])[0])
    for round in range(20):
        sensors.sense(Sample(round, 1 + 0.4 * 0.88**round, round * 1e-6, 1.0, 1.0, [0.0]))
    assert not sensors.faulty


def test_nor_does_a_load_that_has_rung_up_at_the_converters_own_bus():
    assert attempt(add_hardware(generate(93000739))).promises["stale"] == "held"


def test_nor_does_a_grid_that_swings_by_a_third_in_step_with_the_rounds():
    assert not false_alarms_at_10_hz(71000172, 200)


def test_nor_does_a_fast_swing_that_beats_with_the_rounds():
    case = api.load(Path(__file__).with_name("a-swing-beats-with-the-rounds.toml"))
    assert attempt(case).false_alarms == 0


@pytest.mark.parametrize("hz", [99.5, 100, 150.3, 200.5])
@pytest.mark.parametrize("design", ["380 V", "large capacitors", "long lines"])
def test_nor_does_an_inverters_ripple_where_the_sensors_have_peak_detectors(design, hz):
    assert_nobody_is_doubted(plant(design, "repeated steps", hum=(0.2, hz), peaks=True), AT + 60)


STIFF = Design(droop=0.02, farads=0.007, voltage_hz=30, feedforward=0.9, droop_filter_s=0.016)
STIFF = replace(STIFF, current_hz=2000, ohms=0.2, line_s=0.01)


@pytest.mark.parametrize("hz", [80, 115, 120, 125.3])
def test_nor_does_one_that_a_stiff_converter_carries_alone(hz):
    rig = on_lc_plant(STIFF, lambda _: 0, told=True, hum=(0.2, hz), peaks=True)
    assert_nobody_is_doubted(rig, AT)


def marks_of_noise_within_ripple(seed, rounds):
    more = {"hum": (0.2, 120), "peaks": True, "fault": broken("share", "noise", 0.155, at=AT)}
    rig = on_lc_plant(STIFF, lambda _: 0, seed, told=True, **more)
    return marks(rig.run(AT)), marks(rig.run(rounds))


@pytest.mark.parametrize("seed", range(5))
def test_its_noisy_ammeter_is_still_marked_though_the_noise_is_within_the_ripple(seed):
    assert marks_of_noise_within_ripple(seed, 3 * DUE) == (set(), {0})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the voltmeter's noise explains it")
def test_it_is_marked_within_the_promised_50_rounds():
    assert all(marks_of_noise_within_ripple(seed, 50) == (set(), {0}) for seed in range(40))


@pytest.mark.parametrize(("noise", "least", "most"), [(0.001, 0.0, 0.1), (0.155, 0.9, 1.0)])
def test_a_hum_explains_a_sines_moves_and_little_of_noise(noise, least, most):
    samples = np.random.default_rng(1).normal(0.2 * np.sin(1.2 * tau * np.arange(2000)), noise)
    hum = Hum()
    left = sum(hum.unforeseen(1.0, float(change)) for change in np.diff(samples))
    assert least <= left / abs(samples[2:] - samples[:-2]).sum() <= most


TOO_LOUD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a bias")


@pytest.mark.parametrize(
    ("hz", "size"), [(99.5, 0.06), (100, 0.12), pytest.param(99.5, 0.15, marks=TOO_LOUD)]
)
def test_without_them_a_node_leaves_a_hum_the_room_that_the_least_fault_spares(hz, size):
    assert_nobody_is_doubted(on_lc_plant(DESIGNS["long lines"], lambda _: 0, hum=(size, hz)), 250)


def test_without_them_its_alias_passes_for_a_fault():
    assert marks(plant("long lines", "repeated steps", hum=(0.2, 99.5)).run(AT + 60))


@pytest.mark.parametrize("loads", ["step up", "ramp", "swing", "walk"])
@pytest.mark.parametrize("fault", FAULTS, ids=str)
def test_peak_detectors_make_no_mark_late_if_the_fault_is_greater_than_the_ripple(fault, loads):
    plain, rig = (
        plant(loads=loads, fault=broken(*fault, at=AT + 1), hum=(0.01, 100), peaks=peaks)
        for peaks in (False, True)
    )
    marked = next(plain.round for _ in plain.each(AT + 100) if marks(plain))
    assert rig.run(max(marked, AT + DUE)).story("b", "a").endswith("faulty") and marks(rig) == {0}


@pytest.mark.parametrize("loads", ["repeated steps", "a step in every round", "swing"])
@pytest.mark.parametrize("design", DESIGNS)
def test_nor_is_a_converter_doubted_whose_bus_states_its_loops(design, loads):
    assert_nobody_is_doubted(plant(design, loads, told=True), AT + 100)


def test_a_real_converter_that_is_slower_than_the_usual_bounds_must_state_so():
    slow, loads = Design(voltage_hz=10, zero=100), lambda round: ONE_BUS * (round > AT)
    assert marks(on_lc_plant(slow, loads).run(AT + 140))
    assert_nobody_is_doubted(on_lc_plant(slow, loads, told=True), AT + 140)


def test_each_node_is_told_of_its_own_converter():
    buses = [{"name": "a", "rating_kw": 50, "voltage_loop_hz": 10}, {"name": "b", "rating_kw": 50}]
    built = setting(2, isle={"buses": buses, "dynamics": True})
    slow, quick = (site.slowest for site in commission.sites(built, built.islands[0]))
    assert slow.settling_ms == pytest.approx(10 * quick.settling_ms)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the true values leap as far")
@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("fault", FAULTS[4:6], ids=str)
def test_a_noisy_sensor_is_marked_in_time_while_all_loads_leap_in_every_round(fault, told):
    leaps = np.random.default_rng(1).uniform(-0.2, 0.2, (200, 4))
    rig = on_lc_plant(Design(), leaps.__getitem__, told=told, fault=broken(*fault, at=AT))
    assert rig.run(AT + 50).story("b", "a").endswith("faulty")


@pytest.mark.parametrize("told", [False, True])
def test_a_noisy_ammeter_is_marked_in_time_at_a_small_droop(told):
    fault = broken("share", "noise", 0.155, at=AT)
    rig = on_lc_plant(Design(droop=0.015), lambda _: 0, told=told, fault=fault)
    assert rig.run(AT + DUE).story("b", "a").endswith("faulty")


def faulty_rounds(bias, swing=lambda round: 0.0, rounds=900):
    """Of a node whose voltmeter's stated error hides an ammeter's fault, but not a change of it."""
    built = setting(2, converters={"dynamics": True}, sensors={"voltage_error": 0.015})
    sensors, draw, found = (
        Sensors(commission.sites(built, built.islands[0])[0]),
        random.Random(1),
        [],
    )
    for round in range(rounds):
        current = 0.5 + swing(round)
        voltage = draw.gauss(1 - 0.05 * current - 0.1 * (swing(round) - swing(round - 1)), 0.0003)
        sensors.sense(Sample(round, voltage, draw.gauss(current + bias(round), 1e-3), 1, 1, [0.0]))
        found += [round] * (not sensors.sound)
    return found


def test_the_start_leaves_no_lasting_room_for_a_drift():
    assert 100 < faulty_rounds(lambda round: max(round - 100, 0) / 2000)[0] < 100 + 300 + DUE


def test_a_hidden_fault_that_is_mended_while_the_loads_leap_is_not_taken_for_a_drift():
    leaps = lambda round: 0.3 * (round % 2) * (400 < round < 600)  # noqa: E731
    assert faulty_rounds(lambda round: 0.2 * (200 < round < 500), leaps)[-1] < 500


def test_a_fixed_converter_first_asks_for_a_share_between_its_own_and_its_droop_lines():
    built = setting(2)
    sensors = Sensors(commission.sites(built, built.islands[0])[0])
    sensors.sense(Sample(0, 0.993, 0.2, 1.0, 1.0, [0.0], True, True))
    assert 0.007 / 0.05 <= sensors.asked_share <= 0.2


def test_what_a_limited_node_asked_for_before_a_pause_does_not_count_after_it():
    built = setting(2)
    sensors = Sensors(commission.sites(built, built.islands[0])[0])
    for round, voltage in ((0, 0.98), (300, 1.0)):
        sensors.sense(Sample(round, voltage, 0.0, 1.0, 1.0, [0.0], True, True))
    assert sensors.asked_share == 0


def test_a_converter_carries_no_more_of_a_transient_to_its_limit_than_its_own_steps_explain():
    buses = [{"name": "a", "rating_kw": 38}, {"name": "b", "rating_kw": 3.8}]
    exact = dict.fromkeys(("voltage_noise", "current_noise", "voltage_error", "current_error"), 0)
    built = setting(2, isle={"buses": buses}, sensors=exact | {"resolution_a": 0.2})
    sensors = Sensors(commission.sites(built, built.islands[0])[0], checks=False)
    sensors.sense(Sample(0, 0.975, 0.52, 1.0, 1.0, [0.0]))
    sensors.sense(Sample(1, 0.975, 0.0, 1.0, 1.0, [0.0], True, True))
    assert sensors.asked_share == pytest.approx(0.5 + 0.1 / 100, abs=1e-5)


UNDAMPED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the gains count on a droop that acts within a round"
)


@pytest.mark.parametrize("filter_s", [1e-5, pytest.param(0.016, marks=UNDAMPED)])
def test_stiff_converters_that_filter_their_droop_come_to_rest(filter_s):
    stiff = {"droop": 0.1, "farads": 0.02, "voltage_hz": 50, "zero": 2, "current_hz": 2000}
    design = Design(**stiff, droop_filter_s=filter_s, ohms=0.2, line_s=0.003)
    rig = on_lc_plant(design, lambda _: np.zeros(4))
    assert max(abs(rig.plant.share).max() for _ in rig.each(150)) < 0.6
