"""No rule marks each broken sensor in time, and never a sound one, however the loads leap.

In one world a sensor breaks while the loads leap. In the other all sensors are sound, and the loads
vary about as much, but leap four times in a round. Every node gets the same samples in both.
Ripple does the same to loads at rest.
"""

from dataclasses import replace
from math import tau
from operator import attrgetter

import numpy as np
import pytest
from lc_plant import ROUND_S, Design, on_lc_plant

from gridsieve.control.sensing.sensors import Sensors

ROUNDS = 50  # that `caught` allows
LEAPS = 4  # in a round of the sound world
BUSES = 4
LONG_LINES = Design(voltage_hz=20, ohms=0.2, line_s=0.01)
HARMONICS = (1, 2, 3)  # of the rounds' rate, in a steady ripple
BIASES = [("voltage", 0, 0.021), ("share", BUSES, 0.155)]  # with their places in what is sensed


def sensing(plant):
    """The matrix from the plant's state to the voltages, the shares and the lines' currents."""
    states, amperes = np.eye(len(plant._state)), plant._amperes[:, None]
    lines = states[BUSES : 2 * BUSES]
    return np.vstack([states[:BUSES] / Design.volts, plant._outputs / amperes, lines / amperes])


def sampling(plant):
    """The matrix from each load in each part of each round to all that is sensed in each round."""
    size, over, sensed = len(plant._state), plant._over(1 / LEAPS), sensing(plant)
    state, samples = np.zeros((size, ROUNDS * LEAPS * BUSES)), []
    for part in range(ROUNDS * LEAPS):
        state[-BUSES:] = plant._amperes[:, None] * np.eye(BUSES, len(state.T), BUSES * part)
        state = over @ state
        samples += [sensed @ state] * (part % LEAPS == LEAPS - 1)
    return np.vstack(samples)


@pytest.mark.parametrize("fault", ["bias", "noise"])
@pytest.mark.parametrize(("sensor", "size"), [(0, 0.021), (BUSES, 0.155)], ids=["volts", "amperes"])
def test_sound_sensors_can_give_the_very_samples_of_a_broken_one(sensor, size, fault):
    draw = np.random.default_rng(1)
    sample = sampling(on_lc_plant(LONG_LINES, lambda _: 0).plant)
    loads = draw.uniform(-0.35, 0.35, (ROUNDS, BUSES)).repeat(LEAPS, axis=0).ravel()
    error = np.zeros((ROUNDS, 3 * BUSES))
    error[:, sensor] = size if fault == "bias" else draw.normal(0, size, ROUNDS)
    broken_world = sample @ loads + error.ravel()

    other_loads = np.linalg.lstsq(sample, broken_world, rcond=None)[0]
    assert sample @ other_loads == pytest.approx(broken_world, abs=1e-9)
    assert other_loads.std() < 1.1 * loads.std() and abs(other_loads).max() < 0.75


def world(sensor="share", error=lambda round: 0.0, peaks=False, **design):
    """Loads at rest, and sensors without fixed errors, but for this one at the first node."""

    def spoil(round, sample):
        setattr(sample, sensor, getattr(sample, sensor) + error(round))

    rig = on_lc_plant(replace(LONG_LINES, **design), lambda _: 0, fault=spoil, peaks=peaks)
    rig.plant._gains = [(1, 1)] * BUSES
    return rig


def with_ripple(rig, place, alias):
    """Give the loads a steady ripple, whose alias is in one sensor's samples alone."""
    plant, inner, waves = rig.plant, len(rig.plant._state) - 2 * BUSES, []
    radians, slopes = tau * np.repeat(HARMONICS, BUSES), plant._slopes[:inner]
    for at, angle in enumerate(radians):
        wave = np.zeros(len(plant._state), complex)
        wave[at % BUSES - BUSES] = plant._amperes[at % BUSES]
        driven = 1j * angle / ROUND_S * np.eye(inner) - slopes[:, :inner]
        wave[:inner] = np.linalg.solve(driven, slopes @ wave)
        waves.append(wave)
    seen = sensing(plant) @ np.transpose(waves)
    parts = np.linalg.lstsq(np.hstack([seen.real, -seen.imag]), np.eye(len(seen))[place] * alias)
    amplitudes = np.dot([1, 1j], parts[0].reshape(2, -1))
    assert abs(amplitudes).max() < 0.15  # of a rating
    calm = plant._pass

    def rippled(start, part):
        way = calm(start, part)
        times = start + part * np.linspace(1, 0, len(way))[::-1]
        return way + (amplitudes * np.exp(1j * np.outer(times, radians)) @ waves).real

    plant._pass = rippled
    return rig


def watch(rig):
    """All samples while the setpoints rest, and whether the first node then doubts itself."""
    sensors, taken = Sensors(rig["a"].site), []
    for round in range(2 * ROUNDS):
        rig.plant.step(round)
        taken += map(rig.plant.sample, range(BUSES))
        sensors.sense(taken[-BUSES])
    read = attrgetter("voltage", "share", "voltage_ripple", "share_ripple", "line_ripple")
    return [[*read(sample), *sample.lines] for sample in taken], sensors.faulty


def marks_of_twins(broken, sound, within=1e-9):
    (these, marked), (those, wronged) = watch(broken), watch(sound)
    np.testing.assert_allclose(these, those, rtol=0, atol=within)
    return marked, wronged


@pytest.mark.parametrize(("sensor", "place", "size"), BIASES)
def test_without_peak_detectors_a_steady_ripple_gives_the_very_samples_of_a_bias(
    sensor, place, size
):
    """`caught` asks for `faulty` in the first world, where no load moves at all."""
    broken = world(sensor, lambda _: size)
    sound = with_ripple(world(), place, size)
    assert marks_of_twins(broken, sound) == (True, True)


@pytest.mark.parametrize(("sensor", "place", "size"), BIASES)
def test_with_them_a_bias_within_the_ripple_gives_the_samples_of_the_opposite_ripple(
    sensor, place, size
):
    broken = with_ripple(world(sensor, lambda _: size, peaks=True), place, -size / 2)
    sound = with_ripple(world(peaks=True), place, size / 2)
    assert marks_of_twins(broken, sound) == (False, False)


def test_even_with_them_a_loads_brief_spikes_give_the_samples_of_a_noisy_ammeter():
    """Spikes of 2 microseconds move the grid by far less than the sensors' noise."""
    spikes, brief = np.random.default_rng(1).normal(0, 0.155, 2 * ROUNDS), 0.0002
    broken, sound = (world(peaks=True, farads=0.02) for _ in range(2))

    def spike(plant, is_true):
        calm, plant._moment = plant._pass, brief

        def spiked(start, part):
            drawn = np.zeros(len(plant._state))
            drawn[-BUSES] = (part == brief) * spikes[int(start)] * plant._amperes[0]
            plant._state += is_true * drawn
            way = calm(start, part) + (not is_true) * drawn
            plant._state = plant._state - is_true * drawn
            return way

        plant._pass = spiked

    spike(broken.plant, is_true=False)
    spike(sound.plant, is_true=True)
    noise = broken.grid.accuracy.current_noise
    assert marks_of_twins(broken, sound, within=noise / 5) == (True, True)
