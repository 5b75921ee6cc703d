"""The controller against a fixed set of seeds, and against every failure that was kept."""

from pathlib import Path

import pytest

from gridsieve import scenario
from gridsieve.tools import fuzz
from gridsieve.tools.fuzz.trial import attempt
from gridsieve.tools.scratch import scratch_verdict

CASES = sorted((Path(__file__).parent / "cases").glob("*.toml"))
FROZEN = ("agreement: mean voltage off", "agreement: true shares apart")
STUCK = "agreement: share estimates apart"
KNOWN_MISSES = {
    "a-far-converter-among-dark-neighbors-shares-late": "it may not outrun those at a limit",
    "full-disks-that-nobody-vouches-for": "a node that cannot move may not follow f others",
    "no-majority-lifts-a-sagging-feeder": "unequal shares could lift two buses that none sees",
    "overdue-readings-part-the-voltage-estimates": "very late nodes hold some off nominal",
    "slow-common-voltages-part-the-reports": "the eased interval trails a large step",
    "the-ramp-limit-leaves-the-mean-off": "a step frees the limit for only 30 rounds",
}
OUTNUMBERED = {"two-liars-take-turns"}  # half of the nodes are liars, of which one is always down


def holds_without_excuse(case, left=()):
    """Estimates need no excuse, unless the island cannot be kept safe. Long spikes may split it."""
    trial = attempt(case)
    assert (trial.failures, trial.false_alarms) == ([], 0)
    long_spikes = case.network.spike_rate and case.network.spike_ms > 10 * case.round_ms
    assert trial.outside in ([*left], [*left] + ["minority"] * bool(long_spikes))
    allowed = (*FROZEN, STUCK) if trial.caused else FROZEN
    assert [kind for kind in trial.excused if not kind.startswith(allowed)] == []


@pytest.mark.parametrize("seed", range(10))
def test_no_promise_breaks_on_a_fixed_seed(seed):
    holds_without_excuse(fuzz.generate(seed))


@pytest.mark.parametrize("path", CASES, ids=[path.stem for path in CASES])
def test_a_shrunk_failure_stays_fixed(path, request):
    if path.stem in KNOWN_MISSES:
        request.applymarker(
            pytest.mark.xfail(strict=True, raises=AssertionError, reason=KNOWN_MISSES[path.stem])
        )
    holds_without_excuse(scenario.load(path), ["healthy_majority"] * (path.stem in OUTNUMBERED))


def test_that_sag_breaks_nothing_else_and_is_laid_to_the_controllers(tmp_path):
    case = scenario.load(Path(__file__).parent / "cases/no-majority-lifts-a-sagging-feeder.toml")
    verdict = scratch_verdict(case, str(tmp_path))
    assert [name for name, status in verdict.promises.items() if status == "broken"] == ["safe"]
    uncaused = {one.node for one in verdict.incidents if one.breaks and not one.cause}
    feeder = {f"isle/{bar}{at}" for at in range(10, 15) for bar in ("", "bar-")}
    assert (uncaused, verdict.false_alarms) == (feeder | {"isle/23"}, 0)


def test_two_steps_to_nearly_full_load_with_slow_converters():
    path = Path(__file__).parent / "cases/two-steps-to-nearly-full-load.toml"
    for seed in range(6):
        case = scenario.load(path, seed=seed, overrides={"converters.lag_ms": 20})
        assert attempt(case).failures == []


def test_a_setpoint_that_is_first_recorded_exactly_and_then_rounded_has_not_moved():
    """A node whose disk is full joins late, and keeps the setpoint that it found."""
    assert attempt(fuzz.generate(92000043)).promises["durable"] == "held"
