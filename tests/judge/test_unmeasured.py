"""A figure that a run gave no chance to measure is absent, and not 0."""

import pytest
from judge_rigs import calm, event

import gridsieve
from gridsieve import api
from gridsieve.judge.verdict import Excursion

LIE = event(20, "hijack", "i/0", attack="random")


@pytest.mark.parametrize(("rounds", "unsafe", "status"), [(200, None, 4), (201, 0, 0)])
def test_no_round_of_start_up_is_called_safe(tmp_path, rounds, unsafe, status):
    run = calm(tmp_path / "run", LIE, rounds=rounds, expect={"at_most": {"harm.unsafe_rounds": 0}})
    verdict = run.judge()
    assert verdict.harm.unsafe_rounds == verdict.islands[0].harm.unsafe_rounds == unsafe
    assert verdict.exit_code == status
    compared = gridsieve.compare(run.path, workers=1)
    assert compared.added_unsafe_s == compared.runs[0].unsafe_s == unsafe


def test_without_an_estimate_there_is_no_excursion(shell):
    verdict = calm(shell.folder / "run", rounds=1).judge()
    assert verdict.excursion == verdict.islands[0].excursion == Excursion()
    assert verdict.excursion.window_200 is None
    assert "Estimates lay" not in shell("verify", "run").stdout


def test_a_liar_that_nobody_could_hear_is_not_counted_as_caught(tmp_path):
    verdict = calm(tmp_path / "run", event(0, "cut", "i/0"), LIE, rounds=100).judge()
    assert [liar.fate for liar in verdict.liars] == ["out_of_reach"]
    assert verdict.uncaught is verdict.islands[0].uncaught is None


@pytest.mark.parametrize("lost", ["verdicts.parquet", "events.parquet"])
def test_marks_that_cannot_be_read_are_not_counted(shell, lost):
    run = calm(shell.folder / "run", LIE, rounds=100)
    assert run.judge().uncaught == 0
    (run.path / lost).unlink()
    verdict = api.open_run(run.path).verdict
    assert verdict.uncaught is verdict.false_isolations is verdict.false_alarms is None
    assert "False isolations" not in shell("verify", "run", expect=3).stdout
