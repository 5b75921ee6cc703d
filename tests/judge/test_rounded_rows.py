"""Flaws that are far smaller than a step of the records still show, and no others do."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from judge_rigs import TRIAL, broken, event, island, record

from gridsieve.control.controller import Controller
from gridsieve.judge.promises.commits import Memory
from gridsieve.records.rounding import STEP, rounded

TINY = 1e-12


class Creeping(Controller):
    """Cut off, it does not quite hold."""

    def finish(self):
        output = super().finish()
        if output.status == 1:
            output.setpoint += TINY * self.own.round
        return output


class Inexact(Controller):
    """Stores not quite the setpoint that it reports as committed."""

    def finish(self):
        output = super().finish()
        if output.commit is not None:
            output.commit = output.commit._replace(setpoint=output.commit.setpoint + 0.003)
        return output


def run(tmp_path, *events, build=None):
    tables = {"rounds": 300, "island": [island("i", 6)], "event": [*events]}
    return record(tmp_path / "run", tables, build=build)


def test_a_held_setpoint_that_creeps_breaks_hold(tmp_path):
    found = broken(run(tmp_path, event(240, "cut", "i/3"), build=Creeping).judge())
    assert {("hold", "the setpoint stays"), ("hold", "the setpoint is committed")} <= set(found)


def test_a_store_with_another_setpoint_breaks_durable(tmp_path):
    assert ("durable", "the store holds it") in broken(run(tmp_path, build=Inexact).judge())


def test_an_older_commit_is_told_from_a_write_that_was_out_within_one_step():
    old, out = 1.0123456 + TINY * np.array([1, 2])
    memory = Memory(9, 1.02, 1.02, 1.02, 1.02, True, np.array([old]), rounded([out]), 5)
    assert memory.allows(out, written=5) and not memory.allows(old, written=2)


def test_a_write_that_was_out_may_have_the_value_of_an_older_commit():
    old = 1.0123456
    memory = Memory(9, 1.02, 1.02, 1.02, 1.02, True, np.array([old]), rounded([old]), 5)
    assert memory.allows(old, written=5) and memory.allows(old)
    assert not memory._replace(pending=np.array([1.02])).allows(old, written=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for an undone write")
def test_so_may_one_in_rounds_that_an_older_release_has_skipped():
    limit = 1.175
    memory = Memory(9, 1.02, 1.02, 1.02, 1.02, False, np.array([limit]), np.array([1.02]), 5)
    assert memory.allows(limit)


def test_a_lie_smaller_than_a_step_is_on_record(tmp_path):
    folder = run(tmp_path, event(50, "hijack", "i/0", attack="offset", share=1e-9)).path
    claims = pq.read_table(folder / "claims.parquet").to_pandas()
    assert len(claims) and (claims.est_share > claims.honest_share).all()


def test_exact_records_give_the_same_verdict_and_values_within_half_a_step(tmp_path, request):
    small = record(tmp_path / "small", TRIAL)
    request.getfixturevalue("exact_records")
    exact = record(tmp_path / "exact", TRIAL)
    ours, theirs = small.judge(), exact.judge()
    assert (ours.promises, ours.judged, ours.liars) == (
        theirs.promises,
        theirs.judged,
        theirs.liars,
    )
    for table in ("rounds", "plant", "claims"):
        a, b = (
            pq.read_table(one.path / f"{table}.parquet").to_pandas().select_dtypes(float)
            for one in (small, exact)
        )
        assert 0 < (a - b).abs().max().max() <= STEP / 2
        assert a.isna().equals(b.isna())


def test_a_small_droop_does_not_magnify_the_rounding_into_a_failure(tmp_path):
    exact = dict.fromkeys(["voltage_noise", "current_noise", "voltage_error", "current_error"], 0)
    tables = {
        "rounds": 150,
        "island": [island("i", 6) | {"droop": 0.01}],
        "event": [event(30, "limit", "i/1", max_kw=5.0), event(30, "trip", "i/4")],
        "sensors": exact,
        "converters": {"droop_error": 0},
        "control": {"policy": "threshold"},
    }
    found = broken(record(tmp_path / "run", tables).judge())
    assert ("range", "the asked share fits the plant") not in found


def apart(path, lowest, by):
    """Node 0 reports a voltage that is this far above all others'."""

    class Apart(Controller):
        def finish(self):
            output = super().finish()
            output.est_voltage = 1 + lowest * STEP + by * (self.site.index == 0)
            return output

    return record(path, {"rounds": 210, "island": [island("i", 4)]}, build=Apart)


@pytest.mark.parametrize("lowest", [10.0, 9.6])
def test_estimates_just_inside_and_just_outside_a_limit_leave_the_same_rows(tmp_path, lowest):
    one, other = (apart(tmp_path / str(by), lowest, by) for by in (0.0049999, 0.0050001))
    assert one.read("rounds").equals(other.read("rounds"))


@pytest.mark.parametrize(
    ("lowest", "by", "due"), [(10.0, 0.0049999, "held"), (9.6, 0.0050001, "broken")]
)
def test_exact_records_give_them_their_own_verdicts(tmp_path, exact_records, lowest, by, due):
    assert apart(tmp_path / "run", lowest, by).judge().promises["agreement"] == due


@pytest.mark.parametrize("lowest", [10.0, 9.6])
@pytest.mark.parametrize(
    ("by", "is_named"), [(0.00499, False), (0.0049999, True), (0.0050001, True), (0.00501, False)]
)
def test_else_the_verdict_says_that_the_rounding_decides(tmp_path, lowest, by, is_named):
    notes = apart(tmp_path / "run", lowest, by).judge().notes
    assert any("rounding decides" in note for note in notes) == is_named
