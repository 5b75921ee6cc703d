"""The data set's links and readings, its size, and that of a sweep."""

import numpy as np
import pandas as pd
import pytest

import gridsieve
from gridsieve.control.baselines import Average
from gridsieve.control.cooperative import Cooperative
from gridsieve.control.screened import Screened
from gridsieve.runfolder import manifest
from gridsieve.tools.export import export


class Tap(Cooperative):
    def prepare(self, own, message):
        own.record("line", own.sample.lines[0])
        for neighbor in own.neighbors:
            if neighbor.message.round == own.round - 1:
                own.record("est_share", neighbor.message.est_share, neighbor)


class Plain(Average):
    def prepare(self, own, message):
        super().prepare(own, message)
        for neighbor in own.neighbors:
            if neighbor.message.round == own.round - 1 and not neighbor.message.flags:
                own.record("est_share", neighbor.message.est_share, neighbor)


@pytest.fixture(scope="module")
def tapped(tmp_path_factory):
    lie = {"at": 60, "share": 0.1}
    events = [
        lie | {"do": "hijack", "nodes": ["ring/3"], "attack": "two_faced"},
        lie | {"do": "intercept", "links": [["ring/1", "ring/2"]], "shape": "sine", "until": 90},
    ]
    changes = {"event": events, "network.loss": 0.2}
    scenario = gridsieve.load("four-bus", policy=Tap, rounds=120, overrides=changes)
    run = gridsieve.run(scenario, engine="virtual")
    export(run.folder, out := tmp_path_factory.mktemp("data"))
    return run, out


def test_a_link_carried_what_its_receiver_got(tapped):
    run, out = tapped
    rows = pd.read_parquet(out / "carried.parquet").set_index(["round", "node", "to"])
    got = run.frame("scores").query("name == 'est_share' and round > 30")
    sent = rows.loc[list(zip(got["round"] - 1, got.subject, got.observer, strict=True))]
    np.testing.assert_allclose(sent.est_share, got.value, atol=2e-6)
    received = {*rows.query("received and round > 30").index}
    assert received == {*zip(got["round"], got.subject, got.observer, strict=True)}
    assert [*rows.query("intercepted").index] == [(at, "ring/1", "ring/2") for at in range(60, 90)]
    assert len(rows.query("lying")) == len(rows.query("lying and node == 'ring/3'")) == 2 * 60


def test_so_it_did_while_its_sender_was_joining(tmp_path):
    run = gridsieve.run(gridsieve.load("four-bus", policy=Plain, rounds=10), engine="virtual")
    export(run.folder, tmp_path)
    rows = pd.read_parquet(tmp_path / "carried.parquet").set_index(["round", "node", "to"])
    got = run.frame("scores")
    sent = rows.loc[list(zip(got["round"] - 1, got.subject, got.observer, strict=True))]
    np.testing.assert_allclose(sent.est_share, got.value, atol=2e-6)


TAP = {"at": 60, "do": "intercept", "links": [["ring/1", "ring/2"]], "share": 0.2}
SCALE = TAP | {"shape": "scale", "share": 0.5}
HIJACK = {"at": 50, "until": 100, "do": "hijack", "nodes": ["ring/1"]}


@pytest.mark.parametrize(
    "events",
    [
        [HIJACK | {"attack": "offset", "share": 0.1, "every": 2}, SCALE],
        [HIJACK | {"attack": "drive", "options": {"setpoint": 1.01}}, TAP],
        [SCALE, TAP],
        [TAP, SCALE],
        [SCALE | {"at": 61}, TAP],
        [SCALE | {"period": 20}, TAP | {"period": 20, "until": 100}],
        [SCALE | {"period": 10, "duty": 0.8}, TAP | {"period": 15}],
    ],
)
def test_so_did_one_with_several_attacks(tmp_path, events):
    scenario = gridsieve.load("four-bus", policy=Tap, rounds=120, overrides={"event": events})
    run = gridsieve.run(scenario, engine="virtual", report=False)
    export(run.folder, tmp_path)
    rows = pd.read_parquet(tmp_path / "carried.parquet").query("node == 'ring/1' & to == 'ring/2'")
    got = run.frame("scores").query("subject == 'ring/1' & observer == 'ring/2' & round > 30")
    assert len(got) > 80
    sent = rows.set_index("round").est_share[got["round"] - 1]
    np.testing.assert_allclose(sent, got.value, atol=2e-6)


def test_line_currents_and_setpoints_are_the_controllers(tapped):
    run, out = tapped
    rows = pd.read_parquet(out / "readings.parquet").query("node == 'ring/1' and to == 'ring/2'")
    seen = run.frame("scores").query("name == 'line' and observer == 'ring/1'")
    found = rows.set_index("round").current_pu[seen["round"]]
    np.testing.assert_allclose(found, seen.value, atol=1e-4)
    both = pd.read_parquet(out / "labelled.parquet").merge(
        run.frame("rounds"), on=["round", "node"]
    )
    assert len(both) == 4 * 120 and both.true_setpoint.equals(both.setpoint)


@pytest.mark.parametrize("seed", range(1, 151))
def test_no_line_current_is_lost_as_a_battery_runs_out_beside_pv(tmp_path, seed):
    """The rounding decides, so that about one seed in eight loses a round."""
    buses = [
        {"name": "p", "rating_kw": 20, "max_kw": 10, "mppt": True},
        {"name": "b", "rating_kw": 30, "load_kw": 15, "capacity_kwh": 0.005},
        {"name": "c", "rating_kw": 30, "load_kw": 10},
        {"name": "d", "rating_kw": 20, "load_kw": 8},
    ]
    lines = [{"from": a, "to": b, "ohm": 0.03} for a, b in ("pb", "bc", "cd")]
    links = [list(pair) for pair in ("pb", "bc", "cd", "dp", "pc", "bd")]
    island = {"name": "i", "dynamics": True, "buses": buses, "lines": lines, "links": links}
    scenario = gridsieve.build({"rounds": 120, "island": [island]}, seed=seed)
    export(gridsieve.run(scenario, engine="virtual", report=False).folder, tmp_path / "out")
    assert pd.read_parquet(tmp_path / "out/readings.parquet").current_pu.notna().all()


class Hears(Screened):
    def prepare(self, own, message):
        super().prepare(own, message)
        for neighbor in own.neighbors:
            if neighbor.message.round == own.round - 1:
                own.record("share", neighbor.message.share, neighbor)


@pytest.mark.parametrize(("dynamics", "seeds"), [(False, 2), (True, 20)])
def test_a_faulty_node_sent_the_reading_that_its_neighbor_got(tmp_path, dynamics, seeds):
    sizes = {"a": (50, 20), "b": (25, 10), "c": (30, 10)}
    buses = [{"name": name, "rating_kw": kw, "load_kw": load} for name, (kw, load) in sizes.items()]
    links = [["a", "b"], ["b", "c"], ["c", "a"]]
    lines = [{"from": a, "to": b, "ohm": 0.04} for a, b in links]
    island = {"name": "i", "dynamics": dynamics, "buses": buses, "lines": lines, "links": links}
    noise = {"do": "sensor", "nodes": ["i/b"], "sensor": "current", "fault": "noise", "size": 0.3}
    events = [noise | {"at": 250}, {"at": 255, "do": "load", "nodes": ["i/a"], "scale": 2.0}]
    tables = {"rounds": 300, "island": [island], "event": events}
    for seed in range(1, seeds + 1):
        scenario = gridsieve.build(tables, policy=Hears, seed=seed)
        run = gridsieve.run(scenario, engine="virtual", report=False)
        export(run.folder, out := tmp_path / str(seed))
        rows = pd.read_parquet(out / "labelled.parquet").query("node == 'i/b'").set_index("round")
        got = run.frame("scores").query("observer == 'i/a' and subject == 'i/b' and round > 250")
        assert len(got) > 40
        np.testing.assert_allclose(rows.sent_sensed_share[got["round"] - 1], got.value, atol=1e-3)


class Notes(Screened):
    def prepare(self, own, message):
        super().prepare(own, message)
        for neighbor in own.neighbors:
            if neighbor.message.round == own.round - 1:
                own.record("setpoint", neighbor.message.setpoint_after, neighbor)


@pytest.mark.parametrize(
    "lie",
    [
        {"attack": "spoof", "share": 0.2},
        {"attack": "replay", "age": 30, "options": {"plays": "message"}},
    ],
    ids=["spoof", "replay"],
)
def test_the_sent_setpoint_is_the_one_that_a_neighbor_got(tmp_path, lie):
    changes = {"event": [HIJACK | lie]}
    scenario = gridsieve.load("four-bus", policy=Notes, rounds=120, overrides=changes)
    run = gridsieve.run(scenario, engine="virtual", report=False)
    export(run.folder, tmp_path)
    rows = pd.read_parquet(tmp_path / "labelled.parquet").query("node == 'ring/1'")
    got = run.frame("scores").query("subject == 'ring/1' & observer == 'ring/2' & round > 30")
    assert len(got) > 80
    sent = rows.set_index("round").sent_setpoint[got["round"] - 1]
    np.testing.assert_allclose(sent, got.value, atol=2e-6)


@pytest.mark.parametrize("channel", ["link", "messages", "readings", "actuator"])
def test_no_feature_tells_a_tiny_lie_from_none(tmp_path, channel):
    """The liar restarts, so that it also lies while it joins."""

    def features(name, *events):
        crash = {"at": 70, "until": 80, "do": "crash", "nodes": ["ring/1"]}
        changes = {"event": [crash, *events]}
        scenario = gridsieve.load("four-bus", policy="cooperative", rounds=120, overrides=changes)
        export(gridsieve.run(scenario, engine="virtual", report=False).folder, tmp_path / name)
        labelled, carried = (
            pd.read_parquet(tmp_path / name / f"{table}.parquet")
            for table in ("labelled", "carried")
        )
        return (
            labelled.drop(columns=labelled.filter(regex="^(true_|is_|label|kind|lying)")),
            carried.drop(columns=["lying", "intercepted"]),
        )

    lie = HIJACK | {"do": "false_data", "channel": channel, "share": 1e-12}
    for lied, honest in zip(features("lied", lie), features("honest"), strict=True):
        # What lies within a step of a thousandth is not rounded, in any row.
        differs = (lied != honest) & (lied.notna() | honest.notna())
        assert differs.to_numpy().mean(axis=0).max() < 0.01
        pd.testing.assert_frame_equal(lied, honest, atol=1e-9)


def test_what_a_plain_lie_leaves_true_is_named_so(tapped):
    rows = pd.read_parquet(tapped[1] / "labelled.parquet")
    assert {name.partition("_")[0] for name in rows.select_dtypes(float)} == {
        *("sent", "neighbors", "true")
    }


def test_a_plant_that_does_not_repeat_its_readings_gives_no_line_currents(tmp_path):
    folder = gridsieve.run(gridsieve.load("four-bus", rounds=30, seed=7), engine="virtual").folder
    path = folder / "scenario.toml"
    path.write_text(path.read_text().replace("seed = 7", "seed = 8"))
    manifest.write(folder)
    export(folder, tmp_path)
    rows = pd.read_parquet(tmp_path / "readings.parquet")
    assert rows.current_pu.isna().equals(rows.to.notna())


def test_an_export_is_about_as_large_as_its_run(tmp_path):
    folder = gridsieve.run("four-bus", engine="virtual").folder
    tables = sum(path.stat().st_size for path in folder.rglob("*.parquet") if path.is_file())
    assert sum(path.stat().st_size for path in export(folder, tmp_path)) < 4 * tables


def test_a_sweep_gives_each_runs_data_set(shell):
    vary = "--vary", "event.1.channel=link,sensor", "--set", "event.1.at=40", "--rounds", "60"
    shell("sweep", "four-bus", "--seeds", "2", *vary, "--no-figures", "--out", "s")
    shell("export", "s")
    rows, runs = (
        pd.read_parquet(shell.folder / f"s/export/{x}.parquet") for x in ("labelled", "runs")
    )
    rows = rows.astype({"run": int}).merge(runs[["run", "event.1.channel", "seed"]])
    labels = rows.query("round == 50 and node == 'ring/3'").sort_values("run")
    assert len(rows) == 4 * 4 * 60 and labels.true_share.nunique() == 4
    assert labels.label.tolist() == ["intercept", "intercept", "sensor", "sensor"]


def test_a_sweeps_code_runs_only_if_allowed_and_is_the_sweeps_own_copy(shell):
    code = "from gridsieve.control.baselines import Average\nclass Mine(Average):\n    pass\n"
    (shell.folder / "mine.py").write_text(code)
    words = "--policy", "mine.py:Mine", "--rounds", "210", "--no-figures", "--out", "s"
    shell("sweep", "four-bus", "--seeds", "1", *words)
    assert "--run-code" in shell("export", "s", expect=2).stderr
    shell("export", "s", "--run-code", "--out", "first")
    (shell.folder / "mine.py").write_text(code + "    def steer(self, own, message): return 1.0\n")
    shell("export", "s", "--run-code", "--out", "second")
    parts = (shell.folder / out / "readings.parquet" for out in ("first", "second"))
    assert pd.read_parquet(next(parts)).equals(pd.read_parquet(next(parts)))
    (shell.folder / "s" / "code.zip").unlink()  # as in a sweep of 0.4.1
    assert "other figures" in shell("export", "s", "--run-code", expect=2).stderr
    assert not (shell.folder / "s" / "export").exists()


def test_a_sweep_that_names_a_far_scenario_is_exported_only_if_trusted(shell, tmp_path_factory):
    (far := tmp_path_factory.mktemp("far") / "s.toml").write_text("[[island]]\ncontrollers = 4")
    shell("sweep", far, "--seeds", 1, "--rounds", 210, "--no-figures", "--out", "s")
    assert "s.toml. If you trust it" in shell("export", "s", expect=2).stderr
    shell("export", "s", "--trust-code")
