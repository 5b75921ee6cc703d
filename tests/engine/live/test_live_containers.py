"""A live run needs nothing of the kernel that an ordinary container lacks."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from live_rigs import scenario

from gridsieve.engine.live import limits
from gridsieve.errors import InputError
from gridsieve.system import cgroups


@pytest.fixture
def lacking(tmp_path):
    def lacking(what):
        library, source = tmp_path / "container.so", Path(__file__).with_name("container.c")
        subprocess.run(["cc", "-shared", "-fPIC", f"-D{what}", "-o", library, source], check=True)
        return {"LD_PRELOAD": str(library)}

    return lacking


@pytest.mark.serial
@pytest.mark.parametrize("what", ["SCHEDSTAT", "MEMINFO", "CLOSE_RANGE"])
def test_a_run_holds_without(start, write, lacking, what):
    write(scenario(80, {"at": 20, "until": 40, "do": "pause", "nodes": ["isle-0/1"]}))
    start("out", "--timeout", 30, env=lacking(what)).ends(0)


@pytest.mark.serial
def test_without_a_count_of_waits_a_starved_host_cannot_pass_for_a_frozen_one(
    start, write, lacking
):
    write(scenario(100))
    run = start("out", "--slowdown", 1, env=lacking("SCHEDSTAT"))
    run.reach(20)
    run.signal_all(signal.SIGSTOP)
    run.wait(30)
    run.signal_all(signal.SIGCONT)
    run.ends(3)
    assert "no fault accounts for that" in run.text


@pytest.mark.parametrize("listed", ["cpu,cpuacct", "cpuacct,cpu"])
@pytest.mark.parametrize("folder", ["cpu,cpuacct", "cpuacct,cpu"])
def test_a_cpu_quota_is_found_in_any_order_of_its_controllers(
    monkeypatch, tmp_path, listed, folder
):
    (tmp_path / "own").write_text(f"5:cpuset:/\n4:{listed}:/docker/1\n")
    for name in ("cpuset", folder):
        (tmp_path / name).mkdir()
    (tmp_path / folder / "cpu.cfs_quota_us").write_text("50000\n")
    (tmp_path / folder / "cpu.cfs_period_us").write_text("100000\n")
    monkeypatch.setattr(cgroups, "_CGROUPS", tmp_path)
    monkeypatch.setattr(cgroups, "_OWN", tmp_path / "own")
    assert cgroups.cores() == 0.5


@pytest.mark.parametrize("own", ["0::/job\n", "4:cpu,pids,memory:/job\n", "", None])
@pytest.mark.parametrize("text", ["", "\n"])
def test_a_control_group_that_states_nothing_sets_no_limit(monkeypatch, tmp_path, own, text):
    if own is not None:
        (tmp_path / "own").write_text(own)
    for group in (tmp_path / "job", tmp_path / "cpu,pids,memory/job"):
        group.mkdir(parents=True)
        for name in ("cpu.max", "cpu.cfs_quota_us", "pids.max", "memory.max"):
            (group / name).write_text(text)
        for name in ("cpu.cfs_period_us", "pids.current"):
            (group / name).write_text("100000\n")
    monkeypatch.setattr(cgroups, "_CGROUPS", tmp_path)
    monkeypatch.setattr(cgroups, "_OWN", tmp_path / "own")
    assert cgroups.cores() == len(os.sched_getaffinity(0))
    assert limits.check(4, 4, tmp_path, 0) > 0


def test_a_file_system_that_states_no_size_is_not_full(monkeypatch, tmp_path):
    usage = shutil.disk_usage(tmp_path)._replace(used=0, free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(total=0))
    assert limits.check(4, 4, tmp_path, 10**9) > 0
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(InputError, match="0 KiB is free"):
        limits.check(4, 4, tmp_path, 10**9)
