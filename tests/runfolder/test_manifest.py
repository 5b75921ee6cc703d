"""Any flipped bit and any missing file is named, and what a command reported is on the disk."""

import os
import random
import shutil
import subprocess
from hashlib import sha256

import pytest

from gridsieve import api
from gridsieve.records import log
from gridsieve.records.info import FORMAT
from gridsieve.runfolder import manifest
from gridsieve.runner import recording
from gridsieve.system import folders, workers
from gridsieve.tools.export import export

DERIVED = {"summary.json", "report.html"}
SCENARIO = {
    "rounds": 260,
    "island": [{"name": "i", "count": 2, "controllers": 4, "degree": 3}],
    "event": [{"at": 220, "do": "hijack", "nodes": ["i-0/3"], "attack": "offset", "share": 0.2}],
}


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    folder = tmp_path_factory.mktemp("whole")
    assert api.run(SCENARIO, folder, engine="virtual", report=False).verdict.exit_code == 0
    return folder


@pytest.fixture
def folder(whole, tmp_path):
    return shutil.copytree(whole, tmp_path / "run")


def written(folder):
    return sorted(p for p in folder.rglob("*") if p.is_file() and p.name not in DERIVED)


def assert_named(folder, path, state):
    verdict = api.open_run(folder, workers=1).verdict
    words = f"{path.relative_to(folder)} is {state}"
    assert verdict.exit_code == 3, words
    assert "broken" not in verdict.promises.values(), words
    assert any(words in reason for reason in verdict.inconclusive), (words, verdict.inconclusive)


def test_each_of_500_flipped_bits_is_named(folder):
    draw, paths = random.Random(10), written(folder)
    for turn in range(500):
        path = paths[turn % len(paths)]
        intact = path.read_bytes()
        damaged = bytearray(intact)
        damaged[draw.randrange(len(intact))] ^= 1 << draw.randrange(8)
        path.write_bytes(damaged)
        assert len(manifest.problems(folder)) == 1
        assert_named(folder, path, "damaged")
        path.write_bytes(intact)
    assert manifest.problems(folder) == []


def test_each_missing_file_is_named(folder):
    for path in written(folder):
        intact = path.read_bytes()
        path.unlink()
        assert_named(folder, path, "missing")
        path.write_bytes(intact)


@pytest.mark.parametrize("command", ["verify", "report", "export", "explain"])
def test_every_command_names_a_lost_last_file(shell, folder, command):
    (folder / "plant.parquet" / "00001.parquet").unlink()
    done = shell(command, "run", *["i-0/3"] * (command == "explain"), expect=3)
    assert "plant.parquet/00001.parquet is missing" in done.stdout + done.stderr


def test_a_folder_cannot_pass_for_an_old_one_by_its_format_alone(folder):
    info = folder / "run.json"
    info.write_text(info.read_text().replace(f'"format": {FORMAT}', '"format": 1'))
    assert_named(folder, info, "damaged")


def test_a_foreign_file_in_a_table_is_named_unless_pyarrow_would_pass_it_over(folder):
    table = folder / "rounds.parquet"
    shutil.copytree(table, folder / "backup")
    (folder / "backup").rename(table / ".backup")
    (folder / "notes.txt").write_text("mine")
    assert api.open_run(folder, workers=1).verdict.exit_code == 0
    shutil.copy(table / "00000.parquet", table / "copy.parquet")
    assert manifest.problems(folder) == ["rounds.parquet/copy.parquet was not written by the run"]


@pytest.mark.skipif(not shutil.which("sha256sum"), reason="needs coreutils")
def test_the_usual_tool_checks_the_manifest(folder):
    subprocess.run(["sha256sum", "--check", "--strict", manifest.FILE_NAME], cwd=folder, check=True)


def test_a_run_that_is_still_going_says_so(folder):
    (folder / manifest.FILE_NAME).unlink()
    with folders.running(folder):
        assert "still going" in manifest.problems(folder)[0]


@pytest.mark.parametrize("sync", [True, False])
def test_every_file_and_folder_is_synced_before_the_manifest(tmp_path, monkeypatch, sync):
    synced, real = [], os.fsync

    def spy(descriptor):
        real(descriptor)
        synced.append(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", spy)
    out = tmp_path / "new" / "run"
    recording.record(api.build(SCENARIO), out, engine="virtual", workers=1, sync=sync)
    if not sync:
        assert synced == []
        return
    seal = (out / manifest.FILE_NAME).stat().st_ino
    assert synced[-2:] == [seal, out.stat().st_ino]
    unsynced = [p for p in (tmp_path, *tmp_path.rglob("*")) if p.stat().st_ino not in synced]
    assert unsynced == []

    api.open_run(out, workers=1).save()
    assert (out / "summary.json").stat().st_ino in synced[-2:]


def test_an_islands_log_is_synced_however_short_it_is(tmp_path, monkeypatch):
    synced, real = [], folders.sync_path

    def spy(path):
        real(path)
        if path.suffix == ".log":
            synced.append((path, [one.outline().end for one in log.entries(path)][-1]))

    monkeypatch.setattr(folders, "sync_path", spy)
    recording.record(api.build(SCENARIO), tmp_path / "run", engine="virtual", workers=1)
    assert len({path for path, end in synced if end == "finished"}) == 2


@pytest.mark.parametrize("name", ["../pin", "state/../../pin", "ABSOLUTE"])
def test_a_manifest_that_names_a_file_outside_is_damaged(folder, name):
    (pin := folder.parent / "pin").write_text("1234")
    line = f"{sha256(b'1234').hexdigest()}  {name.replace('ABSOLUTE', str(pin))}\n"
    body = "".join((folder / manifest.FILE_NAME).read_text().splitlines(True)[:-1]) + line
    (folder / manifest.FILE_NAME).write_text(f"{body}# {sha256(body.encode()).hexdigest()}\n")
    assert manifest.problems(folder) == [f"{manifest.FILE_NAME} is damaged"]


@pytest.mark.parametrize("command", ["verify", "report", "export", "explain"])
def test_no_command_reads_through_a_link(shell, folder, command):
    (folder / "state/i-0").rename(shell.folder / "elsewhere")
    (folder / "state/i-0").symlink_to(shell.folder / "elsewhere")
    done = shell(command, "run", *["i-0/3"] * (command == "explain"), expect=3)
    assert "state/i-0: this is a link" in done.stderr


def test_a_file_managers_own_file_is_no_part_of_a_table(folder):
    (folder / "rounds.parquet" / "Thumbs.db").write_text("pictures")
    run = api.open_run(folder, workers=1)
    assert (run.verdict.exit_code, run.table("rounds").num_rows) == (0, 8 * 260)


def test_an_export_that_was_interrupted_can_be_repeated(folder, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(workers, "each", interrupt)
        export(folder, folder / "export")
    assert folder / "export" / "rounds.csv" in export(folder, folder / "export", csv=True)


def test_outside_faults_are_not_kept_unchecked(shell, folder):
    (folder / "run.json").write_text('{"engine": "virtual"}')
    (folder / manifest.FILE_NAME).unlink()
    (shell.folder / "f.toml").write_text('[[fault]]\ndo = "pause"\nnodes = ["nobody"]\nat = 5\n')
    before = shell.files()
    assert "not kept" in shell("verify", "run", "--outside", "f.toml", expect=3).stdout
    assert shell.files() == before


def test_a_pipe_in_a_files_place_is_not_waited_for(folder):
    (folder / "keys.json").unlink()
    os.mkfifo(folder / "keys.json")
    with pytest.raises(OSError, match="no plain file"):
        manifest.problems(folder)


@pytest.mark.parametrize("command", ["export", "compare"])
def test_no_command_writes_through_a_link(shell, folder, command):
    (shell.folder / "elsewhere").mkdir()
    (folder / command).symlink_to(shell.folder / "elsewhere")
    assert "this is a link" in shell(command, "run", expect=2).stderr
    assert not any((shell.folder / "elsewhere").iterdir())


def test_a_folders_scenario_names_no_table_outside_it(shell, folder):
    series = '[[series]]\ndrives = "factor"\nnodes = ["i-0/0"]\nfile = "../small.toml"\n'
    with (folder / "scenario.toml").open("a") as file:
        file.write(series)
    manifest.write(folder, sync=False)
    assert "names no table of this folder" in shell("explain", "run", "i-0/3", expect=2).stderr


def test_a_name_that_is_not_utf_8_is_refused_and_not_called_damage(shell, folder):
    latin = os.fsdecode(b"caf\xe9")
    folder.rename(shell.folder / latin)
    before = shell.files()
    running = "run", "small.toml", "--engine", "virtual", "--out", f"{latin}-2"
    for words in ("verify", latin, "--json"), ("gather", latin), running:
        assert "not UTF-8" in shell(*words, expect=2).stderr
    assert shell.files() == before
