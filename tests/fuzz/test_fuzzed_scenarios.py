"""The controller against a fixed set of seeds, and against every failure that was kept."""

from pathlib import Path

import pytest

from gridsieve import api, fuzz, scenario
from gridsieve.fuzz.trial import attempt

HIDDEN = Path(__file__).parent / "cases" / "two-liars-hide-the-island.toml"
CASES = sorted(set(HIDDEN.parent.glob("*.toml")) - {HIDDEN})
FROZEN = ("safe:", "agreement: mean voltage off", "agreement: true shares apart")


def needs_no_excuse(trial):
    """A piece may be outnumbered, but only what a disk fault excuses may have failed."""
    assert trial.outside in ([], ["outnumbered"])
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


def test_of_an_island_that_two_liars_hide_only_the_hidden_pieces_are_excused(tmp_path):
    api.record(scenario.load(HIDDEN), tmp_path, engine="virtual", workers=1)
    verdict = api.open_run(tmp_path, workers=1).verdict
    (isle,) = verdict.islands
    hidden = [["isle/0"], ["isle/2"], ["isle/6", "isle/7"], ["isle/8"]]
    assert [(one.assumption, one.start, one.until, one.nodes) for one in isle.assumptions_left] == [
        ("outnumbered", 269, 314, nodes) for nodes in hidden
    ]
    assert verdict.exit_code == 0
    assert [name for name, found in verdict.findings.items() if found.excused_count] == ["range"]
    assert min(one.round for one in verdict.findings["range"].excused) >= 269
    assert isle.excursion.window_200 > 0.0001
