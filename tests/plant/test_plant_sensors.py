import numpy as np
import pytest
from msgspec.structs import replace
from plant_rigs import PERFECT, plant_of, random_island

from gridsieve.plant import Plant
from gridsieve.plant.draws import Stream, true_ohms
from gridsieve.scenario.model import Bus, Event, Island, Scenario, SensorSheet

ISLAND = random_island(3)
NODE = ISLAND.nodes[2]
BUFFERS = {"voltage": "sensed_voltage", "current": "sensed_share", "line": "line_currents"}


def history(plant, rounds=30):
    rows = {kind: [] for kind in BUFFERS}
    for round in range(rounds):
        plant.step(round)
        for kind, buffer in BUFFERS.items():
            rows[kind].append(list(getattr(plant, buffer)))
    return {kind: np.array(values) for kind, values in rows.items()}


def broken(fault, size=None, at=10, until=20, sensor="voltage"):
    return Event(
        at=at, until=until, do="sensor", nodes=[NODE], sensor=sensor, fault=fault, size=size
    )


def test_noise_is_normal_and_cut_off_at_four_sigma():
    stream = Stream(1, "isle", "test")
    values = np.array([stream.normal() for _ in range(200_000)])
    assert np.abs(values).max() == 4.0
    assert abs(values.mean()) < 0.01
    assert values.std() == pytest.approx(1.0, abs=0.01)
    assert np.mean(np.abs(values) > 2) == pytest.approx(0.0455, abs=0.002)
    assert abs(np.corrcoef(values[1:], values[:-1])[0, 1]) < 0.01


@pytest.mark.parametrize("kind", BUFFERS)
def test_healthy_sensors_have_a_fixed_gain_and_the_stated_noise(kind):
    error, noise = (0.001, 0.0005) if kind == "voltage" else (0.005, 0.001)
    island = random_island(4, converters=32)
    truth = history(plant_of(island), 600)[kind]
    quiet = SensorSheet(voltage_noise=0, current_noise=0, line_error=0)
    scaled = history(plant_of(island, sensors=quiet), 600)[kind]
    gain = scaled / truth - 1
    assert error / 2 < np.abs(gain).max() <= error
    assert np.ptp(gain, axis=0).max() < 1e-12
    rest = history(plant_of(island, sensors=SensorSheet(line_error=0)), 600)[kind] - scaled
    assert np.abs(rest).max() <= 4 * noise + 1e-12
    assert rest.std() == pytest.approx(noise, rel=0.03)


def test_true_resistances_fill_the_stated_tolerance():
    island = random_island(1, converters=200)
    ohms = true_ohms(Scenario(islands=[island]), island)
    ratios = np.divide(ohms, [line.ohm for line in island.lines])
    assert 0.8 <= ratios.min() < 0.82
    assert 1.18 < ratios.max() <= 1.2
    loose = history(plant_of(island, sensors=replace(PERFECT, line_error=0.2)), 1)
    assert np.abs(loose["line"] - history(plant_of(island), 1)["line"]).max() > 1e-3


@pytest.mark.parametrize("sensor", BUFFERS)
@pytest.mark.parametrize("fault", ["stuck", "bias", "drift", "noise", "dead"])
def test_a_fault_changes_its_own_sensor_in_its_own_rounds_only(sensor, fault):
    healthy = history(plant_of(ISLAND, sensors=SensorSheet()))
    size = None if fault in ("stuck", "dead") else 0.03
    plant = plant_of(ISLAND, [broken(fault, size, sensor=sensor)], SensorSheet())
    seen = history(plant)
    column = plant.line_start[2] if sensor == "line" else 2
    good, bad = healthy[sensor][10:20, column], seen[sensor][10:20, column]
    if fault == "noise":
        assert 0.01 < np.abs(bad - good).max() <= 4 * 0.03 + 1e-12
    else:
        expected = {
            "stuck": np.full(10, healthy[sensor][9, column]),
            "bias": good + 0.03,
            "drift": good + 0.03 * np.arange(10),
            "dead": np.zeros(10),
        }
        np.testing.assert_allclose(bad, expected[fault], rtol=0, atol=1e-15)
    bad[:] = good
    for kind in BUFFERS:
        np.testing.assert_array_equal(seen[kind], healthy[kind])


def test_overlapping_faults_add_up_unless_the_sensor_is_stuck_or_dead():
    events = [
        broken("dead", at=8, until=9),
        broken("stuck", at=6, until=10),
        broken("bias", 0.1, at=2, until=None),
        broken("drift", 0.01, at=3, until=11),
    ]
    plant = plant_of(ISLAND, events)
    seen = history(plant, 12)["voltage"][:, 2]
    errors = [0, 0, 0.1, 0.1, 0.11, 0.12, 0.12, 0.12, -plant.voltage[2], 0.12, 0.17, 0.1]
    np.testing.assert_allclose(seen - plant.voltage[2], errors, atol=1e-9)


def test_a_sensor_stuck_from_the_start_holds_its_first_reading():
    seen = history(plant_of(ISLAND, [broken("stuck", at=0, until=None)], SensorSheet()))
    assert set(seen["voltage"][:, 2]) == {seen["voltage"][0, 2]}
    assert seen["voltage"][0, 2] > 0.9


def test_a_line_fault_on_a_bus_without_lines_hits_nothing():
    island = Island(name="isle", buses=[Bus(name="a", rating_kw=10, load_kw=5)])
    plant = plant_of(island, [replace(broken("dead", at=0, sensor="line"), nodes=["isle/a"])])
    plant.step(0)
    assert plant.sample(0).lines == []
    assert plant.sample(0).share > 0.5


def test_draws_depend_on_the_seed_and_the_island_name_alone():
    other = replace(ISLAND, name="other")
    alone = history(Plant(Scenario(islands=[ISLAND]), ISLAND))["voltage"]
    fleet = Scenario(islands=[other, ISLAND])
    np.testing.assert_array_equal(history(Plant(fleet, ISLAND))["voltage"], alone)
    assert (history(Plant(fleet, other))["voltage"] != alone).all()
    assert (history(Plant(replace(fleet, seed=2), ISLAND))["voltage"] != alone).all()
