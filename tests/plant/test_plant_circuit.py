import math
import random

import numpy as np
import pytest
from msgspec.structs import replace
from plant_rigs import PERFECT, circuit_of, imbalance, plant_of, random_island, settle, twin_volts

from gridsieve.errors import InputError
from gridsieve.plant import kron, precheck
from gridsieve.scenario.model import Bus, Event, Island, Line, Scenario


def feeder(ohm=0.05, **load):
    return Island(
        name="isle",
        buses=[Bus(name="quay", rating_kw=50), Bus(name="school", **load)],
        lines=[Line(start="quay", end="school", ohm=ohm)],
    )


@pytest.mark.parametrize("seed", range(20))
def test_voltages_and_line_currents_match_the_slow_twin(seed):
    island = random_island(seed)
    rng = random.Random(seed)
    setpoints = [rng.uniform(0.99, 1.05) for _ in island.converters]
    setpoints[0] = 1.25
    plant = plant_of(island)
    settle(plant, setpoints)
    volts = twin_volts(island, setpoints)
    assert plant.share[0] == 1.5
    for index, bus in enumerate(island.converters):
        assert plant.voltage[index] == pytest.approx(volts[bus.name] / 380, abs=1e-9)
        leaving = [
            (volts[bus.name] - volts[line.end if line.start == bus.name else line.start]) / line.ohm
            for line in island.lines
            if bus.name in (line.start, line.end)
        ]
        rated = bus.rating_kw * 1000 / 380
        assert plant.sample(index).lines == pytest.approx(np.divide(leaving, rated), abs=1e-7)


@pytest.mark.parametrize("seed", range(12))
def test_currents_balance_under_wild_setpoints(seed):
    rng = random.Random(seed)
    island = replace(random_island(seed, passive=0), droop=rng.choice([0.002, 0.05, 0.2]))
    plant = plant_of(island)
    balanced = 0
    for round in range(150):
        middle, spread = rng.choice([0.4, 1.0, 1.0, 1.6]), rng.choice([0.01, 0.1, 1.0])
        for index in range(8):
            plant.setpoints[index] = middle + rng.uniform(-spread, spread)
        plant.step(round)
        for index, bus in enumerate(island.converters):
            sample = plant.sample(index)
            wanted = (sample.reference - sample.voltage) / island.droop
            assert sample.share == pytest.approx(max(-1.5, min(1.5, wanted)), abs=1e-12)
            assert -1e-9 <= sample.voltage <= 2 + 1e-9
            if 0.7 <= sample.voltage <= 1.3:
                assert abs(imbalance(bus, sample)) < 1e-7
                balanced += 1
    assert balanced > 200


def test_the_reference_lags_its_setpoint():
    plant = plant_of(feeder(load_kw=10))
    plant.setpoints[0] = 1.04
    plant.step(0)
    sample = plant.sample(0)
    assert (sample.round, sample.setpoint) == (0, 1.04)
    assert sample.reference == pytest.approx(1.04 - 0.04 * math.exp(-10 / 1.5), abs=1e-14)


@pytest.mark.parametrize(
    ("wanted", "followed"), [(math.nan, 1.02), (math.inf, 2.0), (1e9, 2.0), (-3.0, 0.0)]
)
def test_a_converter_refuses_absurd_setpoints(wanted, followed):
    plant = plant_of(feeder(load_kw=10))
    settle(plant, [1.02])
    plant.setpoints[0] = wanted
    plant.step(8)
    assert plant.followed[0] == followed
    assert math.isfinite(plant.voltage[0])


def test_a_load_scale_is_a_multiple_of_the_starting_load():
    events = [
        Event(at=4, do="load", nodes=["isle/school"], scale=0.5),
        Event(at=2, do="load", nodes=["isle/school", "other/school"], scale=2.0),
    ]
    plant = plant_of(feeder(load_kw=10, load_a=5, load_ohm=40), events)
    for round, scale in enumerate([1, 1, 2, 2, 0.5, 0.5]):
        plant.step(round)
        scaled = feeder(load_kw=10 * scale, load_a=5 * scale, load_ohm=40 / scale)
        assert plant.voltage[0] * 380 == pytest.approx(twin_volts(scaled, [1.0])["quay"], abs=1e-6)


def test_bad_setpoints_cause_a_brownout_that_ends_with_them():
    island = Island(
        name="isle",
        buses=[Bus(name=name, rating_kw=50, load_kw=45) for name in "ab"],
        lines=[Line(start="a", end="b", ohm=0.05)],
    )
    plant = plant_of(island)
    settle(plant, [1.0, 0.3])
    assert 0.2 < plant.voltage[0] < 0.5
    settle(plant, [1.0, 1.0])
    assert plant.voltage[0] * 380 == pytest.approx(twin_volts(island, [1.0, 1.0])["a"], abs=1e-6)


@pytest.mark.parametrize(
    ("island", "words"),
    [
        (feeder(load_kw=80), "cannot carry its load"),
        (feeder(load_a=220), "cannot carry its load"),
        (feeder(load_ohm=0.001), "cannot carry its load"),
        (feeder(ohm=2.0, load_kw=30), "cannot carry its load"),
        (feeder(load_kw=1e12), "cannot carry its load"),
        (feeder(load_a=-220), "cannot absorb its generation"),
        (feeder(load_kw=-120), "cannot absorb its generation"),
    ],
)
def test_an_overloaded_island_is_named_with_its_bus(island, words):
    message = f"island isle {words} at the start.*isle/school"
    with pytest.raises(InputError, match=message):
        precheck(Scenario(islands=[island]))
    plant = plant_of(island)
    plant.step(0)
    assert not 0.7 <= plant.bus_voltage[0] <= 1.3


def test_an_overload_by_an_event_is_refused_before_the_run_and_is_a_brownout_in_it():
    island = feeder(load_kw=30)
    events = [
        Event(at=at, do="load", nodes=["isle/school"], scale=s) for at, s in [(3, 2.0), (5, 3.0)]
    ]
    precheck(Scenario(islands=[island], events=events[:1], sensors=PERFECT))
    with pytest.raises(InputError, match=r"from round 5.*isle/school"):
        precheck(Scenario(islands=[island], events=events, sensors=PERFECT))
    plant = plant_of(island, events)
    settle(plant, [1.0], rounds=5)
    assert plant.share[0] > 1.2
    plant.step(5)
    assert plant.voltage[0] < 0.7 and plant.sample(0).at_ceiling


def test_a_busbar_of_a_nanoohm_acts_as_one_bus():
    one = Island(name="isle", buses=[Bus(name="quay", rating_kw=50, load_kw=30)])
    plant = plant_of(feeder(ohm=1e-9, load_kw=30))
    plant.step(0)
    assert plant.voltage[0] * 380 == pytest.approx(twin_volts(one, [1.0])["quay"], abs=1e-6)


def test_a_load_of_exactly_the_current_limit_settles():
    circuit = circuit_of(feeder(load_a=1.5 * 50_000 / 380))
    circuit.settle()
    assert circuit.share[0] == pytest.approx(1.5, abs=1e-9)


@pytest.mark.parametrize("seed", range(5))
def test_kron_is_the_schur_complement(seed):
    island = random_island(seed, passive=9)
    names = [bus.name for bus in sorted(island.buses, key=lambda bus: bus.rating_kw is None)]
    full = np.zeros((17, 17))
    for line in island.lines:
        ends = [names.index(line.start), names.index(line.end)]
        full[np.ix_(ends, ends)] += np.array([[1, -1], [-1, 1]]) / line.ohm
    expected = full[:8, :8] - full[:8, 8:] @ np.linalg.solve(full[8:, 8:], full[8:, :8])
    np.testing.assert_allclose(kron(island), expected, atol=1e-10)
