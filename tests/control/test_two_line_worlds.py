"""A heavier load can take a meter's bias within what the error of its lines may explain."""

import numpy as np
import pytest
from control_rig import Rig, setting

from gridsieve.plant import Plant

VOLTS, OHM, LIGHT, HEAVY, STEP_AT, BIAS = 380.0, 0.15, 20.0, 130.0, 100, 0.021
SHEET = {"line_error": 0.5, "voltage_error": 0, "current_error": 0}


def isle(ohm):
    """The meter d is on a spur at a, whose other line lets b bear witness."""
    buses = [{"name": name, "rating_kw": 50, "load_a": 10.0} for name in "abc"]
    ohms = {"ab": 0.04, "bc": 0.04, "ax": ohm}
    return {
        "volts": VOLTS,
        "buses": [*buses, {"name": "x", "load_a": LIGHT}],
        "lines": [{"from": a, "to": b, "ohm": each} for (a, b), each in ohms.items()],
        "meters": [{"name": "d", "bus": "x"}],
        "links": [list(pair) for pair in ("ab", "bc", "ca", "da", "dc")],
    }


def world(true_ohm, **fault):
    """All that is sensed, and what a has held of the meter. Both worlds have the same drawings."""
    step = {"at": STEP_AT, "do": "load", "nodes": "x", "scale": HEAVY / LIGHT}
    bias = {"at": 0, "do": "sensor", "nodes": "d", "sensor": "voltage", "fault": "bias"} | fault
    true = setting(3, isle=isle(true_ohm), events=[step, bias], sensors=SHEET | {"line_error": 0})
    rig, sensed = Rig(3, isle=isle(OHM), sensors=SHEET), []
    rig.plant = Plant(true, true.islands[0])
    for _ in rig.each(300):
        for node in rig.nodes.values():
            sample = node.controller.own.sample
            sensed += [sample.voltage, sample.share, *sample.lines]
    return sensed, rig.story("a", "d")


def test_it_then_gives_the_samples_of_a_meter_that_was_mended_as_the_load_stepped():
    less_ohm = BIAS * VOLTS / HEAVY
    assert less_ohm < SHEET["line_error"] * OHM
    mended, _ = world(OHM - less_ohm, size=BIAS * (1 - LIGHT / HEAVY), until=STEP_AT)
    broken, story = world(OHM, size=BIAS)
    np.testing.assert_allclose(broken, mended, rtol=0, atol=1e-6)
    assert "faulty" in story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mended one must be trusted")
def test_such_a_meter_stays_faulty():
    assert world(OHM, size=BIAS)[1].endswith("faulty")
