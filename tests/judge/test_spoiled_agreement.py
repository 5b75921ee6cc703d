"""For each clause of `agreement`, a record that breaks it, and one that only just does not."""

import pytest
from judge_rigs import broken
from judge_spoiling import fails, holds, rows
from msgspec.structs import replace

from gridsieve import scenario


@pytest.mark.parametrize("what", ["voltage", "share"])
def test_estimates_are_within_half_a_percent(run, what):
    others = run.read("rounds").query("round == 1100 and 'isle/1' <= node <= 'isle/6'")
    lowest, column = others[f"est_{what}"].min(), f"est_{what}"
    run.set("plant", rows("isle/7", 1100), **{f"sensed_{what}": lowest + 0.01})
    run.set("rounds", rows("isle/7", 1100), **{column: lowest + 0.00499})
    holds(run)
    run.set("rounds", rows("isle/7", 1100), **{column: lowest + 0.00501})
    assert fails(run, "agreement", f"{what} estimates apart").node == "isle/7"


@pytest.mark.parametrize(("loud", "quiet"), [(409, 410), (450, 449), (979, 980)])
def test_quiet_runs_from_200_rounds_after_an_event_to_the_next(run, loud, quiet):
    run.set("plant", rows("isle/5", loud), share=0.9)
    holds(run)
    run.set("plant", rows("isle/5", quiet), share=0.9)
    assert fails(run, "agreement", "true shares apart").round == quiet


def test_long_spikes_excuse_no_round_degraded(run):
    path = run.path / "scenario.toml"
    plan = scenario.read_resolved(path)
    plan.network = replace(plan.network, spike_rate=0.01, spike_ms=200.0)
    path.write_text(scenario.dumps(plan))
    for neighbor in (3, 4, 6, 7):
        run.mark(1100, "isle/5", f"isle/{neighbor}", "stale")
    run.set("rounds", rows("isle/5", 1100), status="degraded")
    run.set("rounds", rows("isle/5", 1090, 1100), heard=0)
    assert ("agreement", "a connected node is ok") in broken(run.judge())


def test_a_connected_node_is_ok(run):
    run.set("rounds", rows("isle/5", 1100), status="sensor_fault")
    fails(run, "agreement", "a connected node is ok")


@pytest.mark.parametrize("verdict", ["suspect", "faulty"])
def test_no_healthy_neighbor_is_left_out(run, verdict):
    run.mark(900, "isle/5", "isle/6", verdict)
    also = ["stale"] * (verdict == "faulty")
    assert fails(run, "agreement", "a healthy neighbor is not left out", also=also).round == 980


def test_the_mean_voltage_is_nominal(run):
    run.set("plant", "round == 1100", voltage=1.0099)
    holds(run)
    run.set("plant", rows("isle/0", 1100), voltage=1.011)  # a liar's bus counts too
    fails(run, "agreement", "mean voltage off")


def test_true_shares_are_within_twice_the_sensor_error_and_a_percent(run):
    run.set("plant", "round == 1100", share=0.5)
    run.set("plant", rows("isle/0", 1100), share=0.0)  # a liar's share does not count
    run.set("plant", rows("isle/5", 1100), share=0.5199)
    holds(run)
    run.set("plant", rows("isle/5", 1100), share=0.5201)
    fails(run, "agreement", "true shares apart")
