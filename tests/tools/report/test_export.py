import csv
import errno
import shutil
import signal
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from report_rigs import HIJACK, LIAR, copy, edit_table, island, run

from gridsieve import api
from gridsieve.engine.progress import Silent
from gridsieve.errors import InputError, SimulatorError
from gridsieve.legacy import folders as legacy
from gridsieve.records.rounding import STEP
from gridsieve.runfolder import manifest
from gridsieve.system import workers
from gridsieve.tools.export import export, write_csv


def read(path) -> pd.DataFrame:
    return pd.read_csv(path, engine="pyarrow")


@pytest.fixture(scope="module")
def out(attacked, tmp_path_factory):
    folder = tmp_path_factory.mktemp("export")
    assert set(export(attacked.folder, folder, csv=True)) == set(folder.iterdir())
    return folder


@pytest.mark.parametrize("name", ["rounds", "plant", "verdicts", "events", "links", "lies"])
def test_each_table_comes_back_bit_for_bit(attacked, out, name):
    pd.testing.assert_frame_equal(
        read(out / f"{name}.csv"), attacked.frame(name), check_dtype=False, check_exact=True
    )


def test_labels_follow_the_schedule(out):
    rows = read(out / "labelled.csv")
    assert len(rows) == 12 * 300
    spans = rows[rows.label != "normal"].groupby(["node", "label", "kind"])["round"]
    assert {key: (min(at), max(at) + 1, len(at)) for key, at in spans} == {
        (LIAR, "hijack", "constant"): (60, 300, 240),
        ("isle/c", "sensor", "dead"): (130, 170, 40),
        ("isle/e", "crash", "keep"): (230, 260, 30),
    }
    assert rows.lying.equals(rows.is_hijack) and rows.is_hijack.equals(rows.label == "hijack")
    assert rows[rows.is_crash].filter(like="sent_").isna().all(axis=None)
    assert set(rows[rows.is_hijack & (rows["round"] > 65)].verdict) == {"hijacked"}
    stored = pd.read_parquet(out / "labelled.parquet")
    pd.testing.assert_frame_equal(rows, stored, check_dtype=False, check_exact=True)


def test_the_data_set_is_the_same_bytes_each_time(attacked, out, tmp_path):
    """Arrow gives up a dictionary that repeats a word, and pads its page with stray memory."""
    export(attacked.folder, tmp_path)
    assert (tmp_path / "labelled.parquet").read_bytes() == (out / "labelled.parquet").read_bytes()
    stored = pq.read_metadata(out / "labelled.parquet")
    verdict = stored.row_group(0).column(stored.schema.names.index("verdict"))
    assert "RLE_DICTIONARY" in verdict.encodings


def test_features_are_what_was_sent(attacked, out):
    rows = read(out / "labelled.csv").merge(attacked.frame("rounds"), on=["round", "node"])
    lies, truths = rows[rows.lying], rows[~rows.lying]
    assert (lies.sent_est_share == 0.125).all() and (lies.est_share != 0.125).all()
    assert truths.sent_est_share.equals(truths.sent_share.fillna(truths.est_share))
    assert rows.true_est_share.equals(rows.est_share)
    sent = rows.pivot(index="round", columns="node", values="sent_est_share")
    for node, heard in (("isle/b", "ace"), ("isle/d", "ace"), (LIAR, "bdf")):
        median = sent[[f"isle/{bus}" for bus in heard]].median(axis=1)
        np.testing.assert_allclose(rows[rows.node == node].neighbors_est_share, median)


def test_a_reported_estimate_is_null_by_the_status_alone_and_not_by_the_label(out):
    rows = read(out / "labelled.csv")
    silent = rows.status.isna() | rows.status.isin(["joining", "sensor_fault"])
    assert {"normal", "sensor", "crash"} <= set(rows[silent].label)
    assert {"normal", "hijack"} <= set(rows[~silent].label)
    for column in ("true_est_voltage", "true_est_share"):
        assert rows[column].isna().equals(silent)


def test_a_liar_that_skips_rounds_and_overlapping_faults(tmp_path):
    faced = HIJACK | {"attack": "two_faced", "every": 4}
    pause = {"at": 80, "until": 90, "do": "pause", "nodes": [LIAR]}
    garbage = {"at": 60, "do": "hijack", "nodes": ["isle/c"], "attack": "garbage"}
    result = run(tmp_path / "run", faced, pause, garbage, rounds=100)
    export(result.folder, tmp_path / "out", csv=True)
    rows = read(tmp_path / "out" / "labelled.csv").query("node == @LIAR").set_index("round")
    assert rows.index[rows.lying].tolist() == [60, 64, 68, 72, 76, 92, 96]
    assert rows.loc[85, ["label", "is_hijack", "is_pause"]].tolist() == ["hijack", True, True]
    own = result.frame("rounds").query("node == @LIAR").set_index("round").est_share
    assert abs(rows.sent_est_share[64] - own[64]) == pytest.approx(0.125)


def test_a_long_hijack_has_features_in_every_row(tmp_path):
    pair = island(buses="ab") | {"links": [["a", "b"]]}
    result = run(tmp_path / "run", HIJACK, rounds=3200, islands=[pair])
    export(result.folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("is_hijack")
    assert len(rows) == 3140 and rows.lying.all() and (rows.sent_est_share == 0.125).all()


def test_rounds_whose_claims_format_1_did_not_keep_are_left_out(tmp_path, monkeypatch):
    folder = shutil.copytree(Path(__file__).parents[2] / "formats" / "run-1", tmp_path / "run")
    export(folder, tmp_path / "whole")
    whole = pd.read_parquet(tmp_path / "whole" / "labelled.parquet")
    last = whole[whole.lying]["round"].min() + 4
    monkeypatch.setattr(legacy, "_FORMAT_1", legacy._FORMAT_1._replace(claims_after=5))
    edit_table(folder / "claims.parquet", lambda rows: [r for r in rows if r["round"] <= last])
    export(folder, tmp_path / "cut")
    cut = pd.read_parquet(tmp_path / "cut" / "labelled.parquet")
    assert cut[cut.is_hijack]["round"].max() == last < whole[whole.is_hijack]["round"].max()
    assert cut[cut.is_hijack].sent_est_share.notna().all()


@pytest.mark.parametrize("name", ["run-1", "run-2b"])
def test_what_an_old_folder_only_reported_does_not_pass_for_sent(tmp_path, name):
    export(Path(__file__).parents[2] / "formats" / name, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("status == 'ok'")
    assert rows.sent_est_share.notna().equals(rows.lying) and rows.lying.any()
    assert rows.neighbors_est_share.isna().all() and rows.true_est_share.notna().all()


@pytest.mark.parametrize("name", ["run-1", "run-2b", "run-3", "run-4"])
def test_an_old_folder_gives_no_setpoint_as_sent(tmp_path, name):
    export(Path(__file__).parents[2] / "formats" / name, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet")
    assert rows.sent_setpoint.isna().all() and rows.true_setpoint.notna().any()


def test_a_round_that_never_ran_has_no_row(tmp_path, shell):
    class Interrupt(Silent):
        def advanced(self, round):
            if round > 150:
                raise KeyboardInterrupt

    scenario = {"rounds": 400, "island": [{"count": 3, "controllers": 4}]}
    with pytest.raises(KeyboardInterrupt):
        api.run(scenario, tmp_path / "run", engine="virtual", workers=1, progress=Interrupt())
    shell("gather", "run", expect=3)
    export(tmp_path / "run", tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet")
    assert 0 < len(rows) == len(pd.read_parquet(tmp_path / "run" / "plant.parquet")) < 12 * 400
    assert rows.true_share.notna().all()


def test_hidden_files_in_a_table_are_no_part_of_it(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    shutil.copytree(attacked.folder / "rounds.parquet", folder / "rounds.parquet" / ".backup")
    export(folder, tmp_path / "out", csv=True)
    assert len(read(tmp_path / "out" / "rounds.csv")) == len(attacked.table("rounds"))


def test_names_are_never_formulas(tmp_path):
    name = '=HYPERLINK("x"),'
    events = HIJACK | {"nodes": [f"{name}/a"]}
    result = run(tmp_path / "run", events, rounds=80, islands=[island(name)])
    sheets = [
        path for path in export(result.folder, tmp_path / "out", csv=True) if path.suffix == ".csv"
    ]
    for path in sheets:
        cells = {cell for row in csv.reader(path.read_text().splitlines()) for cell in row}
        assert not any(cell.startswith("=") for cell in cells)
        assert f"'{name}/a" in cells or path.stem in ("buses", "scores", "faults", "left_out")


def test_text_is_defused_and_numbers_are_not(tmp_path):
    words = ["=1", "+1", "-1", "@a", "\tx", " =1", "a=b", None]
    write_csv(pa.table({"-key": words, "number": [-1.5] * len(words)}), tmp_path / "a.csv")
    header, *rows = csv.reader((tmp_path / "a.csv").read_text().splitlines())
    assert header == ["'-key", "number"]
    assert [row[0] for row in rows] == [*(f"'{word}" for word in words[:6]), "a=b", ""]
    assert {row[1] for row in rows} == {"-1.5"}


def test_nothing_is_overwritten(attacked, out):
    with pytest.raises(InputError, match="never overwritten"):
        export(attacked.folder, out)


def test_a_damaged_table_is_named_and_leaves_nothing(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    (folder / "plant.parquet" / "00001.parquet").write_bytes(b"PAR1")
    with pytest.raises(SimulatorError, match=r"plant\.parquet/00001\.parquet is damaged"):
        export(folder, tmp_path / "out")
    assert not (tmp_path / "out").exists()


TAP = """
from gridsieve.control.screened import Screened

class Tap(Screened):
    def prepare(self, own, message):
        super().prepare(own, message)
        for neighbor in own.neighbors:
            for name in ("round", "share", "voltage"):
                own.record(name, float(getattr(neighbor.message, name)), neighbor)
"""
SENSOR = {"at": 120, "until": 200, "do": "sensor", "nodes": [LIAR]}


@pytest.mark.parametrize(
    "event",
    [
        {"at": 120, "do": "limit", "nodes": [LIAR], "max_kw": 2},
        SENSOR | {"sensor": "current", "fault": "bias", "size": 0.4},
        SENSOR | {"sensor": "voltage", "fault": "noise", "size": 0.005},
        SENSOR | {"sensor": "voltage", "fault": "dead"},
        {"at": 120, "until": 140, "do": "crash", "nodes": [LIAR]},
    ],
)
def test_the_readings_are_those_that_a_neighbor_received(tmp_path, event):
    (tmp_path / "tap.py").write_text(TAP)
    result = run(tmp_path / "run", event, control={"policy": f"{tmp_path}/tap.py:Tap"})
    export(result.folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("node == @LIAR")
    scores = result.frame("scores").query("observer == 'isle/b' and subject == @LIAR")
    heard = scores.pivot(index="round", columns="name", values="value").query("index > 20")
    sent = rows.set_index("round").loc[heard["round"].astype(int)]
    assert len(heard) > 250
    np.testing.assert_allclose(sent.sent_sensed_share, heard.share, atol=STEP / 2)
    np.testing.assert_allclose(sent.sent_sensed_voltage, heard.voltage, atol=STEP / 2)


def test_the_estimates_are_those_that_a_neighbor_received(tmp_path):
    (tmp_path / "tap.py").write_text(TAP.replace('"voltage"', '"est_voltage"'))
    step = {"at": 120, "do": "load", "nodes": [LIAR], "scale": 3}
    result = run(tmp_path / "run", step, control={"policy": f"{tmp_path}/tap.py:Tap"})
    export(result.folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("node == @LIAR")
    scores = result.frame("scores").query("observer == 'isle/b' and subject == @LIAR")
    heard = scores.pivot(index="round", columns="name", values="value").query("index > 20")
    sent = rows.set_index("round").loc[heard["round"].astype(int)]
    np.testing.assert_allclose(sent.sent_est_voltage, heard.est_voltage, atol=STEP / 2)


def test_a_driven_converter_does_not_lie(tmp_path):
    drive = {"at": 60, "do": "hijack", "nodes": [LIAR], "attack": "drive"}
    events = drive | {"options": {"setpoint": 1.03}}, HIJACK | {"at": 90}
    export(run(tmp_path / "run", *events, rounds=100).folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet")
    assert rows.is_hijack.sum() == 40 and rows[rows.lying]["round"].tolist() == [*range(90, 100)]


@pytest.mark.parametrize("kind", ["silence", "long_spike"])
def test_a_measured_silence_is_labelled_at_both_ends(attacked, tmp_path, kind):
    folder = copy(attacked, tmp_path)
    cut = {"round": 20, "until": 45, "node": "calm/a", "peer": "calm/b", "kind": kind}
    late_order = {"round": 50, "until": 70, "node": "calm/c", "kind": "silence"}
    edit_table(folder / "faults.parquet", lambda rows: [*rows, cut, late_order])
    manifest.write(folder)
    export(folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("island == 'calm'")
    cuts = rows[rows.label == "cut"]
    assert set(cuts.node) == {"calm/a", "calm/b"} and cuts.is_cut.all()
    assert cuts["round"].tolist() == sorted(2 * [*range(20, 45)])


def test_a_fault_that_was_told_is_labelled(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    (folder / "outside.toml").write_text(
        'fault = [{do="pause", nodes=["calm/a"], at=20, until=45}]'
    )
    export(folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("node == 'calm/a'")
    assert rows[rows.label == "pause"]["round"].tolist() == [*range(20, 45)]


def test_a_measured_crash_is_labelled(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    crash = {"round": 20, "until": 45, "node": "calm/a", "kind": "restart"}
    edit_table(folder / "faults.parquet", lambda rows: [*rows, crash])
    manifest.write(folder)
    export(folder, tmp_path / "out")
    rows = pd.read_parquet(tmp_path / "out" / "labelled.parquet").query("node == 'calm/a'")
    assert rows[rows.label == "crash"]["round"].tolist() == [*range(20, 45)]


@pytest.mark.parametrize("failure", [KeyboardInterrupt, SimulatorError])
def test_an_export_that_is_cut_short_leaves_nothing(attacked, tmp_path, monkeypatch, failure):
    def fail(*_):
        raise failure

    monkeypatch.setattr(workers, "each", fail)
    with pytest.raises(failure):
        export(attacked.folder, tmp_path / "out")
    assert not (tmp_path / "out").exists()


def test_a_full_disk_names_the_folder(attacked, tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(workers, "each", fail)
    with pytest.raises(OSError, match=f"It was writing in {tmp_path}/out"):
        export(attacked.folder, tmp_path / "out")


def test_a_plug_in_that_only_drives_does_not_lie(tmp_path):
    (tmp_path / "push.py").write_text(
        "from gridsieve.attacks.attack import Attack\n"
        "class Push(Attack):\n"
        "    def command(self):\n"
        "        return 1.03\n"
    )
    push = {"at": 60, "do": "hijack", "nodes": [LIAR], "attack": f"{tmp_path}/push.py:Push"}
    export(run(tmp_path / "run", push, rounds=80).folder, tmp_path / "out")
    assert not pd.read_parquet(tmp_path / "out" / "labelled.parquet").lying.any()


def test_the_profile_of_a_run_that_was_stopped_is_exported_as_its_scenario_names_it(tmp_path):
    class Stopping(Silent):
        def advanced(self, rounds):
            signal.raise_signal(signal.SIGINT)

    rows = "".join(f"{step / 10},{1 + step / 1e6}\n" for step in range(12_000))
    (tmp_path / "p.csv").write_text(f"time_s,all\n{rows}")
    tables = {"open_ended": True, "island": [{"name": "isle", "controllers": 4}]}
    scenario = api.build(tables | {"profile": [{"file": "p.csv"}]}, base=tmp_path)
    with pytest.raises(KeyboardInterrupt):
        api.run(scenario, tmp_path / "run", engine="virtual", progress=Stopping())
    export(tmp_path / "run", tmp_path / "out")
    assert api.load(tmp_path / "out/scenario.toml").series
