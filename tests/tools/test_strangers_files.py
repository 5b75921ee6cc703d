"""Files from somebody else reach nothing outside their place, and take little memory and time."""

import os
import shutil
import time
from hashlib import sha256

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gridsieve.errors import InputError
from gridsieve.scenario import bursts, loads

MOST_BYTES, MOST_CPU_S, MOST_S = 2**30, 20, 60
ISLAND = '[[island]]\nname = "a"\ncontrollers = 4\ndegree = 3\n'
NAMING = {
    "buses": '[[island]]\nbuses = "{}"\nlines = "lines.csv"\n',
    "profile": ISLAND + '[[profile]]\nfile = "{}"\nstep_s = 1\n',
    "series": ISLAND + '[[series]]\ndrives = "factor"\nnodes = ["a/1"]\nfile = "{}"\n',
}


def capped(shell, *words):
    with shell.start(*words) as command:
        process, end = psutil.Process(command.pid), time.monotonic() + MOST_S
        try:
            while command.poll() is None:
                if process.memory_info().rss >= MOST_BYTES:
                    raise MemoryError
                assert process.cpu_times().user < MOST_CPU_S and time.monotonic() < end
                time.sleep(0.01)
        finally:
            command.kill()
        return command.returncode, command.stderr.read()


def refusal(shell, *words):
    status, said = capped(shell, *words)
    assert status == 2, said
    return said


def repeat(path, table, times, **options):
    with pq.ParquetWriter(path, table.schema, compression="zstd", **options) as file:
        for _ in range(times):
            file.write_table(table)


@pytest.mark.parametrize("key", NAMING)
@pytest.mark.parametrize("kind", ["pipe", "device"])
def test_a_scenario_names_no_pipe_or_device(shell, key, kind):
    path = shell.folder / "profile-0.parquet"
    os.mkfifo(path) if kind == "pipe" else path.symlink_to("/dev/zero")
    (shell.folder / "s.toml").write_text(NAMING[key].format(path.name))
    assert "a pipe or a device" in refusal(shell, "check", "s.toml")


@pytest.mark.parametrize("key", NAMING)
@pytest.mark.parametrize("categorical", [False, True])
def test_a_text_that_is_stored_once_for_many_cells_is_counted_for_each(shell, key, categorical):
    note = pa.DictionaryArray.from_arrays(np.zeros(5000, "int32"), ["x" * 2**20])
    repeat(shell.folder / "profile-0.parquet", pa.table({"x": note}), 1, store_schema=categorical)
    (shell.folder / "s.toml").write_text(NAMING[key].format("profile-0.parquet"))
    assert "unpacked, it is larger" in refusal(shell, "check", "s.toml")


def test_so_are_numbers(shell):
    repeat(shell.folder / "profile-0.parquet", pa.table({"all": pa.nulls(10**6, "f8")}), 300)
    for key in ("profile", "series"):
        (shell.folder / "s.toml").write_text(NAMING[key].format("profile-0.parquet"))
        assert "unpacked, it is larger" in refusal(shell, "check", "s.toml")


def test_too_many_bursts_are_refused_before_any_is_made(monkeypatch):
    monkeypatch.setattr(bursts.Cycle, "bursts", lambda *_: pytest.fail("bursts were made"))
    event = '[[event]]\nat = 0\ndo = "pause"\nnodes = ["a/{}"]\nperiod = 2\n'
    with pytest.raises(InputError, match="events and bursts"):
        loads("rounds = 3_000_000\n" + ISLAND + event.format(0) + event.format(1))


def test_a_sweeps_export_stays_in_its_folder(shell):
    shell("sweep", "small.toml", "--seeds", 1, "--no-figures", "--out", "sound")
    table, theirs = pq.read_table(shell.folder / "sound/sweep.parquet"), shell.folder / "theirs"
    (shell.folder / "mine").mkdir()
    (shell.folder / "mine/part.parquet").write_text("my results")
    os.mkfifo(shell.folder / "pipe")

    def replaying(command):
        return table.drop_columns("replay").append_column("replay", [[command]])

    for name, content in [
        ("sweep.parquet", table.append_column("run", [["0/../../../../mine"]])),
        ("sweep.parquet", table.select(["replay", "error"])),
        ("sweep.parquet", replaying("gridsieve run pipe --seed 1")),
        ("sweep.parquet", replaying("gridsieve run 'small.toml")),
        ("sweep.parquet", "../sound/sweep.parquet"),
        ("sweep.json", "../mine/part.parquet"),
    ]:
        shutil.copytree(shell.folder / "sound", theirs, ignore=shutil.ignore_patterns(name))
        if isinstance(content, str):
            (theirs / name).symlink_to(content)
        else:
            pq.write_table(content, theirs / name)
        before = shell.files()
        refusal(shell, "export", "theirs")
        assert shell.files() == before
        shutil.rmtree(theirs)


def test_a_sweep_whose_scenario_was_edited_is_not_exported(shell):
    text = "rounds = 100\n" + ISLAND + '[[event]]\nat = 0\ndo = "load"\nnodes = ["a/1"]\nscale = '
    (shell.folder / "s.toml").write_text(text + "1.001")
    shell("sweep", "s.toml", "--seeds", 1, "--no-figures", "--out", "s")
    shell("export", "s", "--out", "same")
    (shell.folder / "s.toml").write_text(text + "1.002")
    assert "other figures" in refusal(shell, "export", "s")


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="a profile takes 60 bytes a row")
def test_a_profile_just_inside_the_limit_takes_little_memory(shell):
    repeat(shell.folder / "p.parquet", pa.table({"all": np.ones(10**6)}), 100)
    (shell.folder / "s.toml").write_text(NAMING["profile"].format("p.parquet"))
    assert capped(shell, "check", "s.toml")[0] in (0, 2)


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="a run's tables have no limit")
def test_a_run_folders_table_that_repeats_a_row_takes_little_memory(shell):
    shell("run", "small.toml", "--engine", "virtual", "--no-report", "--out", "run")
    table, seal = shell.folder / "run/verdicts.parquet", shell.folder / "run/manifest.sha256"
    before = sha256(table.read_bytes()).hexdigest()
    repeat(table, pq.read_table(table).take(np.zeros(10**6, int)), 60)
    seal.write_text(seal.read_text().replace(before, sha256(table.read_bytes()).hexdigest()))
    assert capped(shell, "verify", "run", "--workers", 1)[0] in (2, 3)
