"""A small droop hides an ammeter's noise in each sample, but not in many."""

import random

import pytest
from control_rig import setting

from gridsieve import commission
from gridsieve.control.sample import Sample
from gridsieve.control.sensing.sensors import Sensors


def unsound_rounds(rounds, true_swing, false_until, seed=1):
    """Both sensors are at the edge of their data sheet."""
    sheet = {"voltage_noise": 0.001, "voltage_error": 0.005, "current_error": 0.02}
    built = setting(2, isle={"droop": 0.01}, sensors=sheet)
    sensors, draw = Sensors(commission.sites(built, built.islands[0])[0]), random.Random(seed)
    for round in range(rounds):
        current = 0.5 + draw.uniform(-true_swing, true_swing)
        voltage = 0.995 * (1 - 0.01 * current) + max(min(draw.gauss(0, 0.001), 0.004), -0.004)
        read = draw.gauss(1.02 * current, 0.16 if round < false_until else 0.0005)
        sensors.sense(Sample(round, voltage, read, 1, 1, [0.0]))
        if not sensors.sound:
            yield round


@pytest.mark.parametrize("swing", [0.08, 0.15, 0.3, 0.5])
def test_no_true_leaps_of_the_current_pass_for_noise(swing):
    assert list(unsound_rounds(20_000, swing, 0)) == []


@pytest.mark.parametrize("seed", range(10))
def test_noise_is_flagged_for_as_long_as_it_lasts_and_no_longer(seed):
    *_, last = unsound_rounds(500, 0, 300, seed)
    assert 250 < last < 300 + 60
