"""The detector study: curves and matrices against the runs' own tables, and from a notebook."""

import threading
from pathlib import Path

import nbformat
import numpy as np
import pandas as pd
import pytest
from nbclient import NotebookClient

import gridsieve
from gridsieve import sweep
from gridsieve.attacks.attack import Attack
from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened

NOTEBOOK = Path(__file__).parents[3] / "examples" / "study.ipynb"
LIE = {"at": 100, "do": "hijack", "nodes": ["i/0"], "attack": "offset", "share": 0.03}
RING = {
    "rounds": 200,
    "network": {"loss": 0.05},
    "island": [{"name": "i", "controllers": 5, "degree": [2, 2]}],
    "event": [LIE],
}
SEEDS = (1, 2, 3)


def cell_classes():
    """Like a notebook's, these cannot be imported."""
    limit = 0.025

    class Gap(Average):
        def judge(self, own, neighbor):
            gap = abs(neighbor.message.est_share - own.est_share)
            own.record("gap", gap, neighbor)
            own.record("nothing", float("nan"), neighbor)
            return Finding(SUSPECT, "far") if gap > limit else None

    class Eighth(Attack):
        def tamper(self, slot, packet):
            packet.message.est_share = 0.125

    return Gap, Eighth


@pytest.fixture(scope="module")
def studied():
    """A sweep, and the scores of the same runs with their labels."""
    policy, _ = cell_classes()
    result = sweep.run(RING, seeds=len(SEEDS), vary={"control.policy": [policy]}, workers=1)
    frames = []
    for seed in SEEDS:
        scenario = gridsieve.build(RING, seed=np.int64(seed), policy=policy)
        run = gridsieve.run(scenario, engine="virtual", workers=1)
        since = run.frame("events").first_lie[0]
        scores = run.frame("scores").query("name == 'gap' and (observer != 'i/0' or round < 100)")
        lying = (scores.subject == "i/0") & (scores["round"] >= since)
        delivered = scores.observer.map(run.frame("lies").set_index("to").delivered)
        scores = scores.assign(seed=seed, lying=lying, delay=scores["round"] - since)
        frames.append(scores[~lying | (scores["round"] > delivered)])  # the rest saw no lie
    return result, pd.concat(frames)


def test_the_curve_is_what_the_scores_table_gives(studied):
    result, scores = studied
    curve = result.roc.to_pandas().query("score == 'gap'")
    assert set(curve["control.policy"]) == {"Gap"} and len(curve) > 100
    positive, negative = (scores[scores.lying == lying].value.to_numpy() for lying in (True, False))
    exact = (positive[:, None] > negative).mean()
    assert 0.6 < exact < 0.999 and curve.auc.iloc[0] == pytest.approx(exact, abs=0.01)
    for row in curve.itertuples():
        for rate, values in (
            (row.true_positive_rate, positive),
            (row.false_positive_rate, negative),
        ):
            assert rate == pytest.approx((values >= row.threshold).mean(), abs=0.012)
        assert row.true_positive_rate_low <= row.true_positive_rate <= row.true_positive_rate_high
        delays = scores[scores.lying & (scores.value >= row.threshold)].groupby("seed").delay.min()
        assert row.detected == pytest.approx(len(delays) / len(SEEDS))
        if len(delays):
            assert delays.mean() - 1e-9 <= row.delay_rounds <= 1.1 * delays.mean() + 1e-9


def test_the_verdicts_lie_on_the_curve_of_the_score_that_they_come_from(studied):
    result, scores = studied
    (point,) = result.roc.to_pandas().query("score == 'verdicts'").itertuples()
    flagged = (scores.value > 0.025).groupby(scores.lying).mean()
    assert point.false_positive_rate == pytest.approx(flagged[False], abs=0.01)
    assert point.true_positive_rate == pytest.approx(flagged[True], abs=0.03)


def test_the_matrix_counts_each_node_under_its_cause():
    events = [
        LIE | {"share": 0.2},
        {"at": 100, "do": "sensor", "nodes": ["j/1"], "sensor": "voltage", "fault": "dead"},
        {"at": 100, "until": 150, "do": "crash", "nodes": ["j/4"]},
    ]
    islands = [{"name": name, "controllers": 6, "degree": [4, 4]} for name in "ij"]
    result = sweep.run(
        {"rounds": 200, "island": islands, "event": events},
        seeds=2,
        vary={"island.i.policy": ["screened", "average"]},
        workers=1,
    )
    rows = result.confusion.to_pandas().query("nodes > 0")
    counts = rows.set_index(["island.i.policy", "cause", "verdict"]).nodes
    others = {("sensor", "faulty"): 2, ("crash", "stale"): 2, ("none", "trusted"): 24}
    assert counts["screened"].to_dict() == others | {("hijack", "hijacked"): 2}
    assert counts["average"].to_dict() == others | {("hijack", "trusted"): 2}
    assert result.means["undetected"].to_pylist() == [0, 1]


def test_a_sweep_can_vary_the_attack():
    _, attack = cell_classes()
    result = sweep.run(RING, seeds=1, vary={"event.0.attack": ["offset", "garbage", attack]})
    assert result.table["event.0.attack"].to_pylist() == ["offset", "garbage", "Eighth"]
    assert result.table["uncaught"].to_pylist() == [0, 0, 0] and result.figures == []


@pytest.mark.parametrize("engine", ["virtual", pytest.param("live", marks=pytest.mark.serial)])
def test_classes_from_a_cell_run_without_a_folder(engine):
    policy, attack = cell_classes()
    event = {"at": 100, "do": "hijack", "nodes": ["i/0"], "attack": attack}
    run = gridsieve.run(RING | {"control": {"policy": policy}, "event": [event]}, engine=engine)
    assert set(run.frame("claims").est_share) == {0.125}
    assert set(run.frame("scores", island="i").name) == {"gap", "nothing"}


def test_a_class_need_not_be_picklable():
    class Locked(Average):
        lock = threading.Lock()

    done = sweep.run(RING, seeds=1, overrides={"control.policy": Locked})
    assert done.table["error"].to_pylist() == [None]


def test_the_example_notebook_runs(tmp_path):
    notebook = nbformat.read(NOTEBOOK, as_version=4)
    cells = [cell for cell in notebook.cells if cell.cell_type == "code"]
    assert sum(len(cell.source.splitlines()) for cell in cells) < 60
    NotebookClient(notebook, resources={"metadata": {"path": tmp_path}}).execute()
    grid, roc, confusion = (
        out.data["image/svg+xml"] for cell in cells for out in cell.outputs if "data" in out
    )
    assert "Bus voltage, V" in grid
    assert "Ohm: ohm, AUC 0." in roc and "screened: verdicts" in roc
    assert ">screened<" in confusion and ">Ohm<" in confusion


def curve_of(policy, seeds):
    result = sweep.run(RING, seeds=seeds, vary={"control.policy": [policy]}, workers=1)
    return result.roc.to_pandas().query("score == 'alarm'")


def test_an_infinite_score_is_the_surest_alarm():
    class Sure(Average):
        def judge(self, own, neighbor):
            lying = neighbor.index == 0 and own.round > 110
            own.record("alarm", np.inf if lying else -np.inf, neighbor)

    sure = curve_of(Sure, 1).query("0 < threshold").iloc[-1]
    assert (sure.detected, sure.false_positive_rate) == (1, 0)
    assert sure.true_positive_rate > 0.8 and sure.auc > 0.9


def test_the_liars_of_a_run_without_scores_count_as_missed():
    def first_rating(seed):
        return gridsieve.build(RING, seed=seed).islands[0].base_kw

    chosen = first_rating(1)
    assert chosen != first_rating(2)

    class Picky(Average):
        def judge(self, own, neighbor):
            if list(self.site.grid.ratings) == list(chosen):
                own.record("alarm", 1, neighbor)

    curve = curve_of(Picky, 2)
    assert curve.detected.max() == 0.5
    assert set(curve.runs) == {2}


def test_a_detector_that_saw_no_lie_gets_no_rate_of_true_positives():
    class Late(Screened):  # the screen isolates a plain liar before the policy is asked
        def judge(self, own, neighbor):
            own.record("alarm", neighbor.message.est_share, neighbor)

    curve = curve_of(Late, 2)
    assert curve.true_positive_rate.isna().all() and curve.auc.isna().all()
    assert curve.detected.max() == 0


def test_two_classes_with_one_name_have_two_labels():
    policies = [type("Same", (Average,), {"limit": limit}) for limit in (1, 2)]
    result = sweep.run(RING, seeds=1, vary={"control.policy": policies}, workers=1)
    assert len(set(result.table["control.policy"].to_pylist())) == 2


def test_figures_keep_up_with_their_tables(tmp_path):
    sweep.run(RING, tmp_path / "out", seeds=1, workers=1)
    before = (tmp_path / "out/figures/index.html").read_text()
    sweep.run(RING, tmp_path / "out", seeds=2, workers=1, figures=False)
    assert (tmp_path / "out/figures/index.html").read_text() != before


def test_a_score_that_each_node_gives_itself_has_a_curve():
    class Introspective(Average):
        def prepare(self, own, message):
            super().prepare(own, message)
            own.record("own", abs(message.share - own.est_share))

    drive = {"at": 100, "do": "hijack", "nodes": ["i/0"], "attack": "drive"}
    tables = RING | {"event": [drive | {"options": {"setpoint": 0.9}}]}
    roc = sweep.run(tables, seeds=1, overrides={"control.policy": Introspective}).roc.to_pandas()
    run = gridsieve.run(gridsieve.build(tables, policy=Introspective), engine="virtual")
    scores, since = run.frame("scores"), run.frame("events").first_lie[0]
    lying = scores.query(f"observer == 'i/0' and round >= {since}").value.to_numpy()
    honest = scores.query("observer != 'i/0' or round < 100").value.to_numpy()
    curve = roc.query("score == 'own'")
    assert curve.auc.iloc[0] == pytest.approx((lying[:, None] > honest).mean(), abs=0.01)
    assert curve.auc.iloc[0] > 0.8 and curve.detected.iloc[-1] == 1
