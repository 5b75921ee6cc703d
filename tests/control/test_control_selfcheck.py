"""A node's watch over its own sensors, on samples made up here."""

import math
from random import Random

import pytest

from gridsieve.control.fields import LARGEST
from gridsieve.control.physics import obeys_converter
from gridsieve.control.sample import Sample
from gridsieve.control.selfcheck import SelfCheck, on_scale
from gridsieve.control.site import Accuracy, Grid

GRID = Grid(1, 0.05, Accuracy(0.0005, 0.001, 0.001, 0.005, 0.2), [1.0], [[]], [[]], [0.0], 0)


def sample(round, share, voltage_off=0.0, share_off=0.0):
    """From a converter at nominal voltage, by sensors that are off by this much."""
    reference = 1.0 + GRID.droop * share
    noise = 1e-6 * (-1) ** round
    voltage, share = 1.0 + voltage_off + noise, share + share_off + noise
    return Sample(round, voltage, share, reference, reference, [])


def stuck(true, voltage=None, share=None):
    voltage, share = voltage or true.voltage, true.share if share is None else share
    return Sample(true.round, voltage, share, true.reference, true.setpoint, [])


@pytest.mark.parametrize("sign", [1, -1])
def test_the_worst_healthy_sensors_never_fail_whatever_the_load_does(sign):
    random, check = Random(sign), SelfCheck(GRID)
    for round in range(20_000):
        share = random.choice([-1.5, 0.0, 0.5, 1.4, 1.5]) if round % 2000 < 1000 else 1.45
        noise = [max(-4.0, min(4.0, random.gauss())) for _ in range(2)]
        voltage_off = sign * 0.001 + 0.0005 * noise[0]
        share_off = sign * 0.005 * share + 0.001 * noise[1]
        assert check.passes(sample(round, share, voltage_off, share_off)), round


SLIGHT = {
    "a bias": lambda round: sample(round, 0.5, voltage_off=0.003),
    "noise": lambda round: sample(round, 0.5, voltage_off=0.003 * (-1) ** round),
    "a dead sensor at a light load": lambda round: stuck(sample(round, 0.01), share=0.0),
    "a sensor stuck at the truth": lambda round: stuck(sample(round, 0.5), voltage=1.0),
}


@pytest.mark.parametrize("fault", SLIGHT)
def test_a_fault_that_no_single_sample_shows_is_found_over_time(fault):
    check = SelfCheck(GRID)
    samples = [SLIGHT[fault](round) for round in range(50)]
    assert all(obeys_converter(GRID, one.voltage, one.share, one.reference) for one in samples)
    results = [check.passes(one) for one in samples]
    assert (results[0], results[-1]) == (True, False)


COARSE = Grid(1, 0.05, Accuracy(0.0005, 0.001, 0.005, 0.01, 0.2), [1.0], [[]], [[]], [0.0], 0)


def coarse(share_off, rounds):
    """The rounds in which the check fails, with a voltage gain error that hides the fault."""
    random, check = Random(1), SelfCheck(COARSE)
    samples = [
        sample(round, 0.5, 0.004 + random.gauss(0.0, 0.0005), share_off(round))
        for round in range(rounds)
    ]
    assert all(obeys_converter(COARSE, one.voltage, one.share, one.reference) for one in samples)
    return [one.round for one in samples if not check.passes(one)]


@pytest.mark.parametrize("mends", [False, True])
def test_a_step_that_coarse_sensors_hide_is_named_once_for_it_may_be_a_repair(mends):
    failed = coarse(lambda round: -0.16 * ((round >= 100) != mends), 600)
    assert 100 <= failed[0] < 120
    assert failed[-1] < 180


def test_a_creep_that_coarse_sensors_hide_is_named_until_it_is_mended():
    failed = coarse(lambda round: -0.0002 * round * (round < 900), 1300)
    assert set(range(750, 900)) <= set(failed) <= set(range(1000))


@pytest.mark.parametrize("bias", [-0.0026, -0.0022, 0.0024])
def test_a_repair_too_small_to_name_is_not_taken_for_a_creep_long_after(bias):
    noisy = Grid(1, 0.02, Accuracy(0.001, 0.002, 0.001, 0.005, 0.3), [1.0], [[]], [[]], [0.0], 0)
    for seed in range(40):
        random, check = Random(seed), SelfCheck(noisy)
        for round in range(1500):
            off = bias * (round < 100) + max(-0.004, min(0.004, random.gauss(0.0, 0.001)))
            one = Sample(round, 1.0 + off, 0.5 + random.gauss(0.0, 0.002), 1.01, 1.01, [])
            assert check.passes(one) or round < 200, (seed, round)


def test_sensors_without_noise_may_repeat_themselves():
    exact = Grid(1, 0.05, Accuracy(0.0, 0.0, 0.0, 0.0, 0.0), [1.0], [[]], [[]], [0.0], 0)
    check = SelfCheck(exact)
    assert all(check.passes(stuck(sample(round, 0.5), 1.0, 0.5)) for round in range(100))


def test_one_impossible_sample_fails_at_once_and_is_forgiven_later():
    check = SelfCheck(GRID)
    results = [check.passes(sample(round, 0.5, 0.03 * (round == 10))) for round in range(200)]
    assert results[9:12] == [True, False, False]
    assert results[10:] == sorted(results[10:])
    assert results[-1]


@pytest.mark.parametrize("wild", [math.nan, math.inf, -math.inf, 1e300, -LARGEST - 1])
def test_no_reading_leaves_the_scale_that_neighbors_accept(wild):
    for voltage, share, line in [(wild, 0.5, 0.1), (1.0, wild, 0.1), (1.0, 0.5, wild)]:
        sane = on_scale(Sample(7, voltage, share, 1.025, 1.025, [line]))
        for raw, kept in [(voltage, sane.voltage), (share, sane.share), (line, sane.lines[0])]:
            assert abs(kept) <= LARGEST if raw is wild else kept == raw
