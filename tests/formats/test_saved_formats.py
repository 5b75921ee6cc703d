"""Folders and stores written by earlier versions still open.

The samples are never remade. A new format gets a new sample beside the old ones.
"""

import json
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from gridsieve import api
from gridsieve.gathering.gather import gather
from gridsieve.records import info, store
from gridsieve.records.files import MemoryFile
from gridsieve.tools.explain import explain
from gridsieve.tools.export import export

HERE = Path(__file__).parent
NOTICES = [b"a short notice", b"a notice of two pages. " * 200]


def test_there_is_a_sample_of_each_format():
    runs = {json.loads(path.read_text())["format"] for path in HERE.glob("run-*/run.json")}
    stores = {path.read_bytes()[8] for path in HERE.glob("store-*/store")}
    assert runs == set(range(1, info.FORMAT + 1))
    assert stores == set(range(1, store.FORMAT + 1))


def test_a_store_of_format_1_opens_and_takes_more():
    assert store.read(HERE / "store-1") == (1.046875, NOTICES, False)
    file = MemoryFile((HERE / "store-1" / "store").read_bytes())
    opened = store.Store(file)
    opened.write(156, 1.0625, [b"one more"])
    opened.sync()
    assert store.parse(file.read()) == (1.0625, [*NOTICES, b"one more"], False)


@pytest.mark.parametrize(
    ("name", "held"), [("store-1", b""), ("store-2", bytes(range(32)))], ids=["1", "2"]
)
def test_a_store_of_either_format_takes_a_memory_of_any_length(name, held):
    file = MemoryFile((HERE / name / "store").read_bytes())
    for round, memory in enumerate([b"m" * 40, b"short", b""], 200):
        opened = store.Store(file)
        assert (opened.found, opened.memory) == ((1.046875, NOTICES, False), held)
        opened.write(round, 1.046875, [], memory=memory)
        opened.sync()
        held = memory.ljust(40, b"\0")
    assert not store.parse(file.read()).damaged


@pytest.fixture(params=sorted(path.name for path in [*HERE.glob("run-*"), *HERE.glob("log-*")]))
def folder(request, tmp_path):
    """The same small attack in each: four converters, of which the mill lies."""
    copy = shutil.copytree(HERE / request.param, tmp_path / "run")
    gather(copy)
    return copy


def test_a_run_folder_is_judged_reported_and_exported(folder):
    run = api.open_run(folder, workers=1)
    assert (run.verdict.exit_code, run.verdict.false_isolations, run.verdict.uncaught) == (0, 0, 0)
    rows = 4 * 120 - 10 - (run.verdict.engine == "live")  # its restart took a round more
    assert run.table("rounds").num_rows == rows
    assert "isle/mill" in run.report().read_text()
    export(folder, folder / "export", csv=True)
    assert len((folder / "export" / "rounds.csv").read_text().splitlines()) == 1 + rows


def test_the_evidence_in_a_run_folder_still_holds(folder):
    account = explain(folder, "isle/mill")
    assert account.intact
    assert all(f"isle/{observer}" in account.text for observer in ("quay", "kirk", "pier"))


def test_the_scenario_of_a_run_folder_runs_again(folder, tmp_path):
    again = api.run(folder / "scenario.toml", tmp_path / "again", engine="virtual", report=False)
    assert again.verdict.promises["caught"] == "held"


@pytest.mark.parametrize("name", ["run-1", "run-2"])
def test_gathering_leaves_a_finished_folder_as_it_is(tmp_path, name):
    copy = shutil.copytree(HERE / name, tmp_path / "run")
    gather(copy)
    assert contents(copy) == contents(HERE / name)


def test_verify_does_not_take_an_older_format_for_a_changed_verdict(shell):
    summary = shutil.copytree(HERE / "run-1", shell.folder / "old") / "summary.json"
    assert "older format, and the same verdict" in shell("verify", "old").stdout
    saved = json.loads(summary.read_text())
    saved["promises"]["range"] = "broken"
    summary.write_text(json.dumps(saved))
    assert (
        "differs from the saved summary.json in: format, promises" in shell("verify", "old").stdout
    )


def contents(folder):
    return {p.relative_to(folder): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


@pytest.mark.parametrize("command", ["verify", "export"])
def test_a_folder_of_format_1_needs_its_claims(shell, command):
    shutil.copytree(HERE / "run-1", shell.folder / "old", ignore=shutil.ignore_patterns("claims.*"))
    said = shell(command, "old", expect=3)
    assert "claims.parquet is missing" in said.stdout + said.stderr


def test_a_folder_of_format_1_with_a_damaged_table_is_not_exported(shell):
    old = shutil.copytree(HERE / "run-1", shell.folder / "old")
    (old / "plant.parquet/00000.parquet").write_bytes(b"")
    assert "00000.parquet is damaged" in shell("export", "old", expect=3).stderr


def test_a_folder_of_format_1_that_has_lost_a_file_keeps_its_verdict(shell):
    old = shutil.copytree(HERE / "run-1", shell.folder / "old")
    (old / "rounds.parquet/00000.parquet").unlink()
    assert "rounds.parquet has no row of" in shell("export", "old", expect=3).stderr
    shell("gather", "old", "--no-report", expect=3)
    kept = (old / "summary-before-damage.json").read_bytes()
    assert kept == (HERE / "run-1/summary.json").read_bytes()


@pytest.mark.parametrize("name", ["pv-3", "pv-dynamics-3", "pv-battery-3"])
def test_a_folder_whose_pv_was_a_fixed_current_exports_its_line_currents(tmp_path, name):
    export(HERE / name, tmp_path)
    assert not pq.read_table(tmp_path / "readings.parquet")["current_pu"].null_count


@pytest.mark.parametrize("pages", [0, 5])
def test_an_emptied_store_of_format_1_is_damage(tmp_path, pages):
    folder = shutil.copytree(HERE / "run-1", tmp_path / "run")
    (folder / "state/isle/kirk/store").write_bytes(bytes(4096 * pages))
    verdict = api.open_run(folder, workers=1).verdict
    assert verdict.exit_code == 3 and verdict.damage[0].startswith("state/isle/kirk/store")
