"""The controller against a fixed set of seeds, and against every failure that was kept."""

from pathlib import Path

import pytest

from gridsieve import scenario
from gridsieve.tools import fuzz
from gridsieve.tools.fuzz.trial import attempt

CASES = sorted((Path(__file__).parent / "cases").glob("*.toml"))
FROZEN = ("safe:", "agreement: mean voltage off", "agreement: true shares apart")


def needs_no_excuse(trial):
    """Only what a disk fault excuses may have failed."""
    assert trial.outside == []
    assert [kind for kind in trial.excused if not kind.startswith(FROZEN)] == []


@pytest.mark.parametrize("seed", range(10))
def test_no_promise_breaks_on_a_fixed_seed(seed):
    trial = attempt(fuzz.generate(seed))
    assert trial.failures == [], f"replay: gridsieve fuzz --start {seed} --seeds 1"
    needs_no_excuse(trial)


@pytest.mark.parametrize("path", CASES, ids=[path.stem for path in CASES])
def test_a_shrunk_failure_stays_fixed(path):
    trial = attempt(scenario.load(path))
    assert trial.failures == []
    needs_no_excuse(trial)
