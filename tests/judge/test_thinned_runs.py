"""A budget of disk costs rounds in which nothing happened, and no finding."""

import random

import msgspec
import pyarrow.parquet as pq
import pytest
from judge_rigs import calm, event, island, record

import gridsieve
from gridsieve import api, judge, scenario
from gridsieve.control.controller import Controller
from gridsieve.gathering.thinning import NEAR_ROUNDS, far_from
from gridsieve.judge import blocks, chunks
from gridsieve.judge.attendance import Attendance, Turnout
from gridsieve.judge.island import IslandJudge
from gridsieve.judge.setting import Setting
from gridsieve.records.info import Pace, saved_info
from gridsieve.tools import explain, export
from gridsieve.tools.archive import Archive

ROUNDS, SLIP = 16_000, 7000
SOAK = {
    "rounds": ROUNDS,
    "island": [island("i", 4)],
    "event": [
        event(100, "hijack", "i/0", attack="constant", share=0.0),
        event(2000, "load", "i/1", scale=1.2),
        event(4000, "crash", "i/2", until=4030),
    ],
    "expect": {"broken": ["range"]},
}


class Slipping(Controller):
    """Reports one wrong estimate, far from any event."""

    def finish(self):
        output = super().finish()
        output.est_share += 0.5 * (self.own.round == SLIP)
        return output


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("soak")
    budgets = {"full": {}, "thinned": {"disk_budget_gb": 1e-4}}
    return [record(folder / name, SOAK | more, build=Slipping) for name, more in budgets.items()]


def test_a_thinned_run_agrees_with_the_full_one_and_every_command_reads_it(runs, tmp_path):
    full, thinned = runs
    whole, verdict = full.judge(), thinned.judge()
    for key in ("promises", "liars", "inconclusive", "measured_faults", "incidents", "gate"):
        assert getattr(verdict, key) == getattr(whole, key), key
    for name, finding in whole.findings.items():
        assert verdict.findings[name].violations == finding.violations
    assert (verdict.promises["range"], verdict.settling.unsettled) == ("broken", 0)

    kept = set(thinned.read("plant")["round"])
    assert whole.verifiable == 1 > 0.7 > verdict.verifiable == pytest.approx(len(kept) / ROUNDS)
    assert "can be judged again" in verdict.notes[-1]
    cpu_us = 1e6 * saved_info(thinned.path).cpu_seconds
    assert verdict.cpu_us_per_controller_round == pytest.approx(cpu_us / (4 * ROUNDS - 30))
    assert all(kept >= set(range(at - 100, at + NEAR_ROUNDS)) for at in (100, 4000, SLIP))
    for table in ("rounds", "plant"):
        rows = full.read(table)
        assert rows[rows["round"].isin(kept)].reset_index(drop=True).equals(thinned.read(table))
    assert thinned.read("verdicts").equals(full.read("verdicts"))
    assert thinned.store("i/1").read_bytes() == full.store("i/1").read_bytes()

    assert explain.explain(thinned.path, "i/0").exit_code == 0
    assert "can be judged again" in api.open_run(thinned.path).report(workers=1).read_text()
    export.export(thinned.path, tmp_path / "export")
    assert set(pq.read_table(tmp_path / "export/labelled.parquet")["round"].to_pylist()) == kept


def test_verify_does_not_call_the_figures_of_a_judge_that_saw_all_a_difference(runs, shell):
    copy = runs[1].copy(shell.folder / "run")
    judge.save(runs[0].judge(), copy.path)
    assert "agrees on each promise" in shell("verify", "run", expect=1).stdout


@pytest.mark.parametrize(
    ("figure", "status"), [("harm.share_max", "inconclusive"), ("uncaught", "passed")]
)
def test_a_gate_passes_no_bound_on_a_figure_of_only_the_kept_rounds(runs, tmp_path, figure, status):
    run = runs[1].copy(tmp_path / "run")
    gated = scenario.read_resolved(run.path / "scenario.toml")
    gated.expect.at_most = {figure: 9}
    (run.path / "scenario.toml").write_text(scenario.dumps(gated))
    assert run.judge().gate.status == status


@pytest.mark.parametrize(("missing", "kept"), [("round % 2 == 0", True), ("round == 150", False)])
def test_rounds_that_slow_code_kept_missing_count_as_a_finding(tmp_path, missing, kept):
    run, tallies = calm(tmp_path / "run", rounds=300), []
    run.info(engine="live")
    for spoiled in (False, True):
        if spoiled:
            run.drop("rounds", f"100 <= round < 200 and {missing}")
        (case,) = Archive(run.path).cases([])
        one = IslandJudge(case)
        one.feed(next(blocks.read(one.setting, 300, [])))
        one.advance(1000, case)
        tallies.append(one.tally())
    assert (tallies[0] != tallies[1]) == kept


@pytest.mark.parametrize(("late_ms", "kept"), [(100.0, False), (300.0, True)])
def test_a_brief_lag_is_no_finding_and_so_verify_claims_no_real_time(tmp_path, late_ms, kept):
    run = calm(tmp_path / "run", rounds=300)
    run.info(engine="live", waited=True, paces=msgspec.to_builtins([Pace(100, 1.1, 1.0)]))
    run.set("rounds", "100 <= round < 200", late_ms=late_ms)
    (case,) = Archive(run.path).cases([])
    attendance = Attendance(setting := Setting(case))
    attendance.see(next(chunks.read(setting, [])))
    assert attendance.slow_chunks == kept
    assert Turnout(due=100, present=100).is_real_time(case.run, 10.0)
    assert not Turnout(due=100, present=100, thinned=100).is_real_time(case.run, 10.0)


@pytest.mark.parametrize("seed", range(5))
def test_no_spare_round_is_near_an_event_or_the_last_judged_round(seed):
    draw = random.Random(seed)
    eventful = [(at, at + draw.randrange(900)) for at in draw.sample(range(30_000), 8)]
    spare = {at for span in far_from(eventful, 1000, 25_000) for at in range(*span)}
    assert min(spare) >= 1000 and max(spare) < 25_000 - NEAR_ROUNDS and len(spare) > 10_000
    assert all(spare.isdisjoint(range(a - NEAR_ROUNDS, b + NEAR_ROUNDS)) for a, b in eventful)


RARE_LIAR = {
    "rounds": 5000,
    "control": {"policy": "trim"},
    "island": [{"name": "i", "controllers": 8}],
    "event": [event(300, "hijack", "i/6", attack="offset", share=0.01, every=700)],
}


def test_no_round_is_thinned_in_which_a_deadline_runs(tmp_path):
    run = record(tmp_path / "run", RARE_LIAR | {"rounds": 10_000, "disk_budget_gb": 1e-4})
    verdict = run.judge()
    assert verdict.promises["caught"] == "broken"
    due = verdict.findings["caught"].violations[0].round
    assert set(run.read("plant")["round"]) >= set(range(due)) and verdict.verifiable < 1


def test_a_deadline_runs_through_rounds_that_an_older_release_has_thinned(tmp_path):
    run = record(tmp_path / "run", RARE_LIAR)
    whole = run.judge()
    for table in ("rounds", "plant", "claims", "arrivals"):
        run.drop(table, "900 <= round < 3000")
    run.info(thinned={"i": [[900, 3000]]})  # and after --no-tables, faults.parquet did not say so
    verdict = run.judge()
    assert verdict.findings["caught"].violations == whole.findings["caught"].violations != []
    assert verdict.inconclusive == []


def test_thinned_rounds_put_no_promise_to_the_test(tmp_path):
    whole, thinned = (
        calm(tmp_path / str(gb), rounds=6000, isle=island("i", 4), disk_budget_gb=gb).judge()
        for gb in (1.0, 1e-4)
    )
    assert thinned.promises == whole.promises and thinned.verifiable < 1


def test_compare_finds_the_same_harm_under_a_budget(tmp_path):
    lie = event(3000, "hijack", "i/0", until=3200, attack="constant", share=0.0)
    soak = {"rounds": 7000, "isle": island("i", 4), "control": {"policy": "average"}}
    whole, thinned = (
        gridsieve.compare(calm(tmp_path / str(gb), lie, **soak, disk_budget_gb=gb).path, workers=1)
        for gb in (1.0, 1e-4)
    )
    assert (thinned.voltage, thinned.added_unsafe_s) == (whole.voltage, whole.added_unsafe_s)
    assert whole.added_unsafe_s > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record has thinned figures")
def test_a_budget_leaves_the_result_of_a_gate_on_any_figure(tmp_path):
    gate = {"at_most": {"harm.share_max": 1}}
    run = calm(tmp_path / "run", rounds=6000, isle=island("i", 4), disk_budget_gb=1e-4, expect=gate)
    assert run.judge().gate.status == "passed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="none of its rounds may be thinned")
def test_a_short_run_keeps_within_its_budget(tmp_path):
    run = calm(tmp_path / "run", rounds=1200, disk_budget_gb=1e-4)
    assert sum(path.stat().st_size for path in run.path.rglob("*") if path.is_file()) <= 100_000
