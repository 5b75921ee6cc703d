"""A rig's run is judged on readings alone. Here a simulated plant stands for the rig."""

import tomllib
from pathlib import Path

import numpy as np
import pytest
from judge_rigs import broken, event, record

from gridsieve import scenario

EXAMPLE = Path(__file__).parents[2] / "examples" / "firmware" / "rig.toml"
STEP, CHANGEOVER = {"a": 1.5}, {"b": 2, "d": 0.5}  # the second leaves the sum as it is
HIDDEN = "the voltmeters' noise hides a load that moves from one bus to another"
NOISY = {"current_noise": 0.005}


def as_rig(out, *loads, **tables):
    """Its records hold no truth, and its scenario does not tell how its loads were switched."""
    plain = tomllib.loads(EXAMPLE.read_text()) | {"event": [*loads]} | tables
    run = record(out / "run", {key: plain[key] for key in plain.keys() - {"rig", "expect"}})
    plant = run.read("plant")
    run.write("plant", plant.assign(voltage=plant.sensed_voltage, share=plant.sensed_share))
    run.write("events", run.read("events")[:0])

    def change(plan):
        plan.events, plan.rig = [], scenario.load(EXAMPLE).rig

    run.plan(change)
    return run


@pytest.mark.parametrize(
    ("sensors", "scales"),
    [
        ({}, STEP),
        (NOISY, STEP),
        ({"resolution_a": 1, "resolution_v": 0.06}, STEP),
        ({"voltage_noise": 0.00005}, CHANGEOVER),
        pytest.param({}, CHANGEOVER, marks=pytest.mark.xfail(strict=True, reason=HIDDEN)),
    ],
)
def test_a_load_that_is_switched_at_the_bench_is_a_stir(tmp_path, sensors, scales):
    steps = [event(400, "load", f"bench/{bus}", scale=scale) for bus, scale in scales.items()]
    verdict = as_rig(tmp_path, *steps, sensors=sensors).judge()
    assert (verdict.status, verdict.promises["agreement"]) == ("held", "held")
    assert 0.3 < verdict.judged["agreement"] <= 0.5


def test_stated_noise_breaks_nothing_and_is_no_stir(tmp_path):
    run = as_rig(tmp_path, sensors=NOISY | {"voltage_noise": 0.002}, limits={"share": 0.52})
    assert run.read("plant").query("round > 200").share.max() > 0.52
    verdict = run.judge()
    assert (verdict.status, verdict.promises["agreement"]) == ("held", "held")
    assert verdict.judged["agreement"] > 0.65


@pytest.mark.parametrize("period", [np.inf, 40], ids=["steady", "swinging"])
def test_noise_hides_no_wrong_shares(tmp_path, period):
    run = as_rig(tmp_path, sensors=NOISY)
    plant = run.read("plant")
    size = 0.018 if period == np.inf else 0.05
    sign = plant.node.astype(str).map({"bench/a": 1, "bench/e": -1}).fillna(0)
    plant["share"] += size * sign * np.cos(2 * np.pi * plant["round"] / period)
    run.write("plant", plant)
    assert broken(run.judge()) == {("agreement", "true shares apart")}


def test_loads_beyond_the_ratings_are_the_cause_though_none_was_stated(tmp_path):
    heavy = event(300, "load", *(f"bench/{bus}" for bus in "abcde"), scale=2.3)
    incidents = as_rig(tmp_path, heavy).judge().incidents
    assert {one.cause for one in incidents if one.breaks} == {"overload"}


def test_a_run_that_never_had_its_rig_is_no_all_clear(tmp_path):
    run = as_rig(tmp_path)
    run.measure("no_plant", 2, None, *(f"bench/{bus}" for bus in "abcde"))
    assert run.judge().inconclusive == ["bench never had its rig for over 10 rounds in a row"]
