"""Each tool's figures are the verdict's, or what the manual defines on the raw rows."""

import resource

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace
from scipy.stats import mannwhitneyu

import gridsieve
from gridsieve import sweep
from gridsieve.judge.promises import safe
from gridsieve.judge.promises.safe import listed
from gridsieve.judge.verdict import Incident
from gridsieve.judge.words import kwh
from gridsieve.records.rounding import STEP
from gridsieve.tools.archive import Archive
from gridsieve.tools.export import export
from gridsieve.tools.fuzz.trial import trial_of
from gridsieve.tools.report.history import Timelines
from gridsieve.tools.study import harm
from gridsieve.tools.sweep import curves
from gridsieve.tools.sweep.detection import Detection, Score, ScoreTail
from gridsieve.tools.sweep.labelling import measure
from gridsieve.tools.sweep.trial import RunFigures


def site(*events, rounds=500, island={}, **more):  # noqa: B006
    grid = {"name": "a", "controllers": 6, "degree": [3, 4]} | island
    return gridsieve.build({"rounds": rounds, "island": [grid], "event": list(events), **more})


def run(scenario):
    return gridsieve.run(scenario, engine="virtual", workers=1, report=False)


def hijack(attack, at=250, **more):
    return {"at": at, "do": "hijack", "nodes": ["a/2"], "attack": attack, **more}


def test_every_tool_gives_the_verdicts_extremes_and_time_outside():
    steps = [
        {"at": at, "do": "load", "nodes": ["a/1"], "scale": 4.0 if at % 8 else 0.25}
        for at in range(300, 900, 4)
    ]
    keys = {"island": {"dynamics": True}, "limits": {"voltage": [0.99, 1.01]}}
    stepped, calm = site(*steps, rounds=1000, **keys), site(rounds=999, **keys)
    done, peace = run(stepped), run(calm)
    judged, unsafe_s = done.verdict.harm, done.verdict.harm.unsafe_rounds / 100
    assert done.verdict.unlisted_incidents and not peace.verdict.harm.unsafe_rounds
    peaks = [
        one.frame("peaks").set_index(["round", "bus"]).filter(like="voltage")
        for one in (done, peace)
    ]
    volts = (peaks[0] - peaks[1]).abs().max().max() * calm.islands[0].volts

    compared = gridsieve.compare(done, peace, workers=1)
    assert (compared.added_unsafe_s, abs(compared.voltage.real)) == pytest.approx((unsafe_s, volts))
    studied = harm.between(stepped, harm.trace(replace(calm, rounds=1000)), harm.trace(stepped))
    assert (studied.seconds_outside, max(studied.volts.values())) == pytest.approx(
        (unsafe_s, volts)
    )
    archive = Archive(done.folder)
    low, high = Timelines(*archive.cases([]), archive.island("a")).domains()["voltage"]
    assert low <= judged.voltage_min and judged.voltage_max <= high


def test_a_studys_figures_are_as_defined():
    attacked = site(hijack("drive", at=20, options={"setpoint": 1.0}))
    one = harm.between(attacked, harm.trace(site()), harm.trace(attacked))
    hit, calm = (run(each).frame("plant").query("round >= 200") for each in (attacked, site()))
    per_unit = (hit.share * hit.voltage - calm.share * calm.voltage).to_numpy().reshape(-1, 6)
    kwh = per_unit.sum(axis=0) * attacked.islands[0].base_kw * 0.01 / 3600
    assert list(one.kwh_by_converter.values()) == pytest.approx(kwh, rel=1e-3)
    assert one.kwh == pytest.approx(np.abs(kwh).sum() / 2, rel=1e-3)
    worse = replace(one, volts=dict.fromkeys(one.volts, 99.0), amperes_over=7.0)
    both = harm.mean([one, worse])
    assert (both.volts, both.amperes_over) == (worse.volts, 7.0)


def test_a_mark_that_stands_is_no_new_catch():
    steady, bursts = (
        measure(run(site(hijack("constant", share=0.0, period=50, duty=duty)))) for duty in (1, 0.5)
    )
    assert bursts.delays == steady.delays != [0]
    assert next(curves.roc([bursts, Detection(delays=[None] * 5)]))["detected"] == 0.5


@pytest.mark.parametrize("decimals", [0, 9])
def test_auc_is_the_mann_whitney_statistic(decimals):
    draw = np.random.default_rng(1)
    positive, negative = draw.normal(0, 1, (2, 10, 3000)).round(decimals)
    positive[:, 6:] += 10  # the first few rounds of each attack go unnoticed
    runs = [
        Detection(scores={"s": Score(ScoreTail.of(one), ScoreTail.of(other), [])})
        for one, other in zip(positive, negative, strict=True)
    ]
    exact = mannwhitneyu(positive.ravel(), negative.ravel()).statistic / positive.size**2
    assert 1 - list(curves.roc(runs))[-1]["auc"] == pytest.approx(1 - exact, rel=0.1)


def test_check_gives_no_all_clear_that_its_run_denies(shell):
    names = "abcd"
    buses = [{"name": name, "rating_kw": 33.3, "load_kw": 23} for name in names]
    buses[0] |= {"capacity_kwh": 0.005}
    pairs = [[one, other] for one in names for other in names if one < other]
    lines = [{"from": one, "to": other, "ohm": 0.03} for one, other in pairs]
    island = {"name": "s", "buses": buses, "lines": lines, "links": pairs}
    gridsieve.save(gridsieve.build({"rounds": 600, "island": [island]}), shell.folder / "s.toml")
    said = shell("check", "s.toml").stdout
    assert "Outside an assumption" in said and "stays inside" not in said


def test_an_asked_share_is_no_lie(shell):
    limit = {"at": 0, "do": "limit", "nodes": ["a/2"], "max_kw": 1}
    said = shell(
        "explain", (done := run(site(limit, hijack("spoof", voltage=0.05)))).folder, "a/2"
    ).stdout
    assert done.verdict.liars and "to read voltage" in said and "to read share" not in said


def test_the_data_set_has_no_needless_nulls(tmp_path):
    false = {
        "at": 250,
        "do": "false_data",
        "nodes": ["a/2"],
        "channel": "actuator",
        "voltage": 0.05,
    }
    done = run(site(false, sensors={"resolution_v": 0.1, "resolution_a": 0.05}))
    export(done.folder, tmp_path)
    doubting = pd.read_parquet(tmp_path / "labelled.parquet").query("status == 'sensor_fault'")
    assert len(doubting) and doubting.sent_sensed_voltage.notna().all()
    assert pd.read_parquet(tmp_path / "readings.parquet").current_pu.notna().all()


def test_an_intercepted_value_is_rounded_like_any_other(tmp_path):
    changes = {"event.1.channel": "link", "event.1.at": 40}
    done = run(gridsieve.load("four-bus", rounds=80, overrides=changes))
    export(done.folder, tmp_path)
    rows = pd.read_parquet(tmp_path / "carried.parquet").query("intercepted")
    assert len(rows) and not (rows[["est_voltage", "est_share"]] % STEP).any(axis=None)


def test_a_sweep_ends_well_under_a_limit_on_addresses(shell):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (16 << 30, 16 << 30))

    words = "sweep", "small.toml", "--seeds", 1, "--out", "s"
    with shell.start(*words, preexec_fn=limit) as command:
        said = command.communicate()
    assert command.returncode == 0 and (shell.folder / "s/figures/index.html").exists(), said


def test_a_sweeps_page_says_what_its_figures_leave_out(shell):
    shell("sweep", "small.toml", "--seeds", 2, "--policy", "average", "--out", "s", expect=1)
    assert "of 2 runs, 2 broke a promise" in (shell.folder / "s/figures/index.html").read_text()


RAISING = """
from gridsieve.control.baselines import Average

class Raising(Average):
    def judge(self, own, neighbor):
        raise ValueError("no model")
"""


def test_and_which_runs_a_plug_in_failed_in(shell):
    (shell.folder / "mine.py").write_text(RAISING)
    vary = "--vary", "control.policy=screened,mine.py:Raising"
    shell("sweep", "small.toml", "--seeds", 2, *vary, "--out", "s", expect=3)
    page = (shell.folder / "s/figures/index.html").read_text()
    assert "Raising: of 2 runs, 0 broke a promise, and 2 gave no verdict" in page
    assert "screened: of 2 runs" not in page


def test_and_how_many_variants_it_draws(tmp_path, monkeypatch):
    monkeypatch.setattr("gridsieve.tools.sweep.figures.can_save", lambda: False)  # only the page
    vary = {"network.loss": [number / 100 for number in range(30)]}
    sweep.run(site(rounds=20), tmp_path / "s", seeds=1, vary=vary, workers=1, figures=True)
    assert " of the 30 combinations have" in (tmp_path / "s/figures/index.html").read_text()


def test_the_report_counts_the_incidents_that_are_not_listed(monkeypatch):
    steps = [
        {"at": at, "do": "load", "nodes": ["a/1"], "scale": 4.0 if at % 8 else 0.25}
        for at in range(300, 900, 4)
    ]
    stepped = site(*steps, rounds=1000, island={"dynamics": True}, limits={"voltage": [0.99, 1.01]})
    page = " ".join(run(stepped).report().read_text().split())
    monkeypatch.setattr(safe, "MOST_LISTED", 10**6)
    causes = [one.cause for one in run(stepped).verdict.incidents if one.breaks]
    assert len(causes) > 300
    assert f">{causes.count(None)} of the {len(causes):,} incidents that break" in page


def test_no_figure_of_a_sweep_or_a_trial_depends_on_how_many_incidents_are_listed(monkeypatch):
    scales = np.random.default_rng(0).uniform(2, 12, 1300)
    steps = [
        {"at": at, "do": "load", "nodes": ["a/1"], "scale": float(scales[at]) if at % 8 else 0.25}
        for at in range(300, 1300, 4)
    ]
    stepped = site(*steps, rounds=1400, limits={"voltage": [0.99, 1.01], "share": 0.7})

    def figures():
        done = run(stepped)
        swept = RunFigures.of(done.verdict, stepped, measure(done))
        return done.verdict.unlisted_incidents, swept, trial_of(done.verdict)

    unlisted, swept, trial = figures()
    assert unlisted > 300 and swept.overload_a and trial.caused
    monkeypatch.setattr(safe, "MOST_LISTED", 10**6)
    assert figures() == (0, swept, trial)


def test_the_greatest_overload_in_amperes_is_listed_among_any_number():
    keys = {"island": "a", "what": "share", "until": 0, "seconds": 1, "volts": None, "cause": None}
    small = Incident(node="a/0", round=0, worst=2, limit=1, amperes=20, breaks=True, **keys)
    large = replace(small, node="a/1", worst=1.1, amperes=1100)
    assert large in listed([*(replace(small, round=at) for at in range(400)), large])


def test_export_says_how_many_rounds_were_thinned(shell):
    scenario = site(rounds=6000, disk_budget_gb=1e-4)
    gridsieve.run(scenario, shell.folder / "r", engine="virtual", workers=1, report=False)
    said = shell("export", "r").stderr
    kept = pd.read_parquet(shell.folder / "r/export/labelled.parquet").dropna(subset="status")
    assert f"Left out: {6000 - kept['round'].nunique():,} island-rounds" in said


def test_a_sweep_beyond_the_last_seed_is_refused(tmp_path):
    with pytest.raises(gridsieve.InputError, match="the last seed"):
        sweep.run("four-bus", tmp_path / "s", seeds=2, overrides={"seed": 2**63 - 1, "rounds": 20})
    assert not (tmp_path / "s").exists()


def test_an_energy_that_rounds_to_nothing_has_no_minus():
    assert kwh(-1e-9) == "0.0000 kWh"


def test_an_attack_that_ends_before_its_lie_arrives_is_detected():
    brief, lasting = (
        measure(run(site(hijack("constant", share=0.0, until=until)))) for until in (251, 400)
    )
    assert brief.delays == lasting.delays != [None]


@pytest.mark.parametrize("figure, status", [("detection_median", 0), ("share_max", 2)])
def test_an_older_sweep_is_held_only_to_figures_that_kept_their_rule(shell, figure, status):
    shell("sweep", "four-bus", "--seeds", 1, "--out", "s")
    table = pd.read_parquet(path := shell.folder / "s/sweep.parquet", dtype_backend="pyarrow")
    table.drop(columns="checksum").assign(**{figure: 99.0}).to_parquet(path)
    shell("export", "s", expect=status)
    assert (shell.folder / "s/export/runs.parquet").exists() == (status == 0)


def test_thinning_changes_no_line_current_of_stepped_sensors(tmp_path):
    def lines(name, **more):
        done = run(site(rounds=5000, sensors={"resolution_v": 1, "resolution_a": 0.5}, **more))
        export(done.folder, tmp_path / name)
        rows = pd.read_parquet(tmp_path / name / "readings.parquet")
        return rows[["round", "node", "to", "current_pu"]].dropna()

    both = lines("whole").merge(lines("thinned", disk_budget_gb=1e-4), on=["round", "node", "to"])
    assert both["round"].nunique() < 4000 and both["round"].max() == 4999
    assert (both.current_pu_x != both.current_pu_y).mean() < 1e-3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the thinned setpoints are gone")
def test_nor_does_it_cost_any_of_a_round_that_is_kept(tmp_path):
    """The setpoints keep moving, since timing decides in which round a thinned span ends."""
    island, load = {"dynamics": True, "load": 0.3}, {"do": "load", "island": "a"}
    steps = [load | {"at": at, "scale": 1.5 if at % 80 else 1.0} for at in range(200, 5000, 40)]
    export(run(site(*steps, rounds=5000, island=island, disk_budget_gb=1e-4)).folder, tmp_path)
    lines = pd.read_parquet(tmp_path / "readings.parquet").dropna(subset="to")
    assert lines.current_pu.notna().all()


def test_a_later_faults_mark_detects_no_attack():
    quiet = hijack("stealth", until=300, options={"timing": "steady", "readings": "edge"})
    dead = {"at": 450, "do": "sensor", "nodes": ["a/2"], "sensor": "voltage", "fault": "dead"}
    assert measure(run(site(quiet, dead))).delays == [None]


def test_thinning_makes_up_no_reading_that_a_faulty_node_sent(tmp_path):
    def sent(name, **more):
        bias = {"do": "sensor", "nodes": ["a/2"], "sensor": "current", "fault": "bias", "size": 0.4}
        events = bias | {"at": 500}, {"at": 2200, "do": "load", "island": "a", "scale": 2.0}
        island = {"dynamics": True, "load": 0.3}
        export(run(site(*events, rounds=5000, island=island, **more)).folder, tmp_path / name)
        rows = pd.read_parquet(tmp_path / name / "labelled.parquet").query("node == 'a/2'")
        return rows.set_index("round").sent_sensed_share

    whole, thinned = sent("whole"), sent("thinned", disk_budget_gb=1e-4)
    assert len(thinned) < len(whole) and (whole - thinned).abs().max() == 0
    rows = pd.read_parquet(tmp_path / "thinned" / "labelled.parquet").query("round > 10")
    assert rows.sent_sensed_share.notna().all()
