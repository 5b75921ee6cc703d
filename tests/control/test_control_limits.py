"""Known limits of the controller. Each has a twin that differs only in its cause, and holds."""

import numpy as np
import pytest
from control_rig import setting
from lc_plant import Design, on_lc_plant
from test_control_transients import simulated, steps

from gridsieve.tools.fuzz.trial import attempt


def fails(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


@pytest.mark.parametrize("filter_s", [1e-5, fails(0.016, "the law's gain rests on the droop")])
def test_stiff_converters_come_to_rest(filter_s):
    design = Design(droop=0.1, feedforward=0.9, droop_filter_s=filter_s)
    rig = on_lc_plant(design, lambda _: 0, told=True).run(200)
    assert np.ptp([rig.plant.share[0] for _ in rig.each(200)]) < 0.02


@pytest.mark.parametrize("hz", [100, fails(10, "a slow loop on a small capacitor swings")])
def test_an_island_with_dynamics_settles_after_a_step(hz):
    loop = {"voltage_loop_hz": hz}
    assert simulated(*steps(200), converters=loop, exact=False, capacitance_mf=4).failures == []


@pytest.mark.parametrize("kwh", [100, fails(0.001, "no converter can take its surplus")])
def test_batteries_hold_the_voltage_against_a_driven_source(kwh):
    source, *batteries = ({"name": name, "rating_kw": 50, "load_kw": 5} for name in "abcde")
    buses = [source, *(bus | {"capacity_kwh": kwh} for bus in batteries)]
    drive = {"do": "hijack", "nodes": "a", "attack": "drive", "options": {"setpoint": 1.05}}
    case = setting(5, isle={"buses": buses}, rounds=400, events=[drive | {"at": 100}])
    assert attempt(case).promises["agreement"] == "held"


@pytest.mark.parametrize("spike_ms", [45, fails(50, "a loss joins two spikes into one long gap")])
def test_a_node_rides_out_the_spikes_on_its_only_link(spike_ms):
    link = {"at": 0, "do": "link", "nodes": "d", "loss": 0.2, "delay_ms": 45}
    network = {"spike_rate": 0.02, "spike_ms": spike_ms, "spike_rounds": 8}
    case = setting(4, "ab bc ca cd", events=[link], rounds=560, seed=31, network=network)
    assert attempt(case).promises["agreement"] == "held"
