"""Any flipped bit and any missing file is named, and what a command reported is on the disk."""

import os
import random
import shutil
import subprocess

import pytest

from gridsieve import api, recording
from gridsieve.runfolder import folders, manifest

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
    info.write_text(info.read_text().replace('"format": 2', '"format": 1'))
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
