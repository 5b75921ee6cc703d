"""Converters with limits of their own, trips, open lines, and a plant that starts late."""

import math
import random

import numpy as np
import pytest
from msgspec.structs import replace
from plant_rigs import imbalance, plant_of, random_island, settle

from gridsieve.plant import precheck
from gridsieve.plant.draws import true_droops
from gridsieve.plant.steady import SteadyState
from gridsieve.scenario.model import Bus, Converters, Event, Island, Line, Scenario, SensorSheet
from gridsieve.scenario.schedule import Schedule


def night(load_kw, **sun):
    return Island(
        name="isle",
        volts=750,
        buses=[
            Bus(name="battery", rating_kw=100),
            Bus(name="pv", rating_kw=200, **sun),
            Bus(name="main", load_kw=load_kw),
        ],
        lines=[Line(start="battery", end="main", ohm=0.01), Line(start="pv", end="main", ohm=0.02)],
    )


@pytest.mark.parametrize("droop", [0.002, 0.01, 0.03])
@pytest.mark.parametrize("drop", [0.02, 0.04, 0.055])
def test_a_sudden_fall_of_the_setpoint_is_no_collapse(droop, drop):
    island = Island(name="isle", droop=droop, buses=[Bus(name="a", rating_kw=100, load_kw=135)])
    plant = plant_of(island, converters=Converters(lag_ms=0))
    for round, setpoint in enumerate([1.014, 1.014 - drop]):
        plant.setpoints[0] = setpoint
        plant.step(round)
        exact = (setpoint + math.sqrt(setpoint**2 - 4 * droop * 1.35)) / 2
        assert plant.voltage[0] == pytest.approx(exact, abs=1e-9)


def test_no_collapse_beside_a_converter_that_asks_for_far_more_than_its_limit():
    island = replace(night(145, min_kw=0, max_kw=1), droop=0.002)
    plant = plant_of(island, converters=Converters(lag_ms=0))
    for round, setpoint in enumerate([1.014, 0.974]):
        plant.setpoints[0], plant.setpoints[1] = setpoint, 1.25
        plant.step(round)
        assert plant.voltage[0] == pytest.approx(setpoint - 0.002 * plant.share[0], abs=1e-9)


def test_a_collapse_ends_with_the_trip_that_caused_it():
    events = [Event(at=2, until=4, do="trip", nodes=["isle/pv"])]
    island = night(190, min_kw=0, max_kw=60)
    precheck(Scenario(islands=[island], events=events))
    plant, levels = plant_of(island, events), []
    for round in range(5):
        plant.step(round)
        levels.append(plant.bus_voltage[0])
    assert levels[1] > 0.9 and levels[3] < 0.7
    assert levels[4] == pytest.approx(levels[1], abs=1e-9)


def test_an_island_whose_converters_have_all_tripped_goes_dark():
    plant = plant_of(night(50), [Event(at=0, do="trip", nodes=["isle/battery", "isle/pv"])])
    plant.step(0)
    assert abs(plant.bus_voltage[0]) < 1e-9 and list(plant.share) == [0, 0]


@pytest.mark.parametrize("seed", range(12))
def test_currents_balance_under_wild_limits_and_setpoints(seed):
    rng = random.Random(seed)
    island = replace(random_island(seed, passive=0), droop=rng.choice([0.002, 0.05, 0.2]))
    plant, balanced = plant_of(island), 0
    for round in range(150):
        limits = []
        for index, node in enumerate(island.nodes):
            plant.setpoints[index] = 1 + rng.uniform(-1, 1) * rng.choice([0.01, 0.1, 1.0])
            limits.append(sorted(rng.choice([0, rng.uniform(-1.5, 1.5)]) for _ in range(2)))
            low, high = np.multiply(limits[-1], island.converters[index].rating_kw).tolist()
            plant.apply(
                8 * round + index,
                Event(at=round, do="limit", nodes=[node], min_kw=low, max_kw=high),
            )
        plant.step(round)
        for index, bus in enumerate(island.converters):
            sample = plant.sample(index)
            assert -1e-9 <= sample.voltage <= 2 + 1e-9
            if 0.7 <= sample.voltage <= 1.3:
                asked, (low, high) = (
                    (sample.reference - sample.voltage) / island.droop,
                    limits[index],
                )
                assert sample.share == pytest.approx(min(max(asked, low), high), abs=1e-12)
                assert sample.at_floor == (asked < low or low == high)
                assert sample.at_ceiling == (asked > high or low == high)
                assert abs(imbalance(bus, sample)) < 1e-7
                balanced += 1
    assert balanced > 200


def test_true_droops_fill_the_stated_tolerance_and_are_obeyed():
    island, sheet = random_island(1, converters=200), Converters(droop_error=0.1)
    droops = np.array(true_droops(Scenario(islands=[island], converters=sheet), island))
    assert 0.045 <= droops.min() < 0.0455 and 0.0545 < droops.max() <= 0.055
    plant = plant_of(island, converters=sheet)
    plant.step(0)
    np.testing.assert_allclose(plant.voltage, 1 - droops * list(plant.share), atol=1e-12)


def test_lag_ms_is_the_time_constant():
    plant = plant_of(night(50), converters=Converters(lag_ms=20))
    settle(plant, [1.04, 1.0], rounds=2)
    assert plant.sample(0).reference == pytest.approx(1.04 - 0.04 / math.e, abs=1e-14)


EVENTS = [
    Event(at=3, do="load", nodes=["isle/main"], scale=1.5),
    Event(at=5, until=40, do="limit", nodes=["isle/pv"], max_kw=20),
    Event(at=6, until=9, do="trip", nodes=["isle/battery"]),
    Event(at=12, do="sensor", nodes=["isle/pv"], sensor="voltage", fault="stuck"),
    Event(at=14, until=25, do="sensor", nodes=["isle/pv"], sensor="line", fault="noise", size=0.1),
    Event(at=20, do="load", nodes=["isle/main"], scale=0.5),
]


def test_an_injected_event_acts_as_one_in_the_file():
    filed, injected = (
        plant_of(night(60), EVENTS, SensorSheet()),
        plant_of(night(60), [], SensorSheet()),
    )
    for round in range(45):
        for number, event in enumerate(EVENTS):
            if event.at == round + 2:
                injected.apply(number, event)
        for plant in (filed, injected):
            plant.step(round)
        for buffer in ("share", "sensed_voltage", "line_currents"):
            assert list(getattr(filed, buffer)) == list(getattr(injected, buffer))


def test_a_restored_plant_may_go_on_at_a_later_round():
    first, second = plant_of(night(60), EVENTS), plant_of(night(60), EVENTS)
    settle(first, [1.02, 1.03], rounds=15)
    second.restore(14, first.save())
    for round in range(15, 31):
        first.step(round)
    second.step(30)
    np.testing.assert_allclose(second.share, list(first.share), atol=1e-8)
    assert second.sensed_voltage[1] == first.sensed_voltage[1] != first.voltage[1]


def test_a_resumed_plant_keeps_a_voltage_that_nothing_draws_down():
    island = night(0, min_kw=0)
    island.buses[0].min_kw = 0
    first, second = plant_of(island, []), plant_of(island, [])
    settle(first, [1.04, 1.04], rounds=15)
    first.setpoints[0] = first.setpoints[1] = 1.0
    for round in range(15, 30):
        first.step(round)
    second.restore(29, first.save())
    second.step(30)
    assert list(second.voltage) == pytest.approx([1.04, 1.04])


def test_a_sensor_stuck_before_a_fresh_plant_starts_holds_its_first_reading():
    plant = plant_of(night(60), EVENTS)
    plant.step(30)
    assert plant.sensed_voltage[1] == plant.voltage[1]


@pytest.mark.parametrize(("max_kw", "carried"), [(200, 50 / 300), (20, 0.3), (0, 0.5)])
def test_at_rest_the_others_share_what_the_sun_leaves(max_kw, carried):
    island = night(50, min_kw=0, max_kw=max_kw)
    state = SteadyState(island, [1e-6, 1e-6], Schedule(Scenario(islands=[island]), island))
    assert state.find() == pytest.approx(carried, abs=1e-5)
