"""Limits of the shell's that are too low are named before anything starts."""

import os
import pickle
import resource
from functools import partial
from types import SimpleNamespace

import psutil
import pytest
from live_rigs import part_of, scenario

from gridsieve import scenario as scenarios
from gridsieve.cli.shell import diagnose
from gridsieve.engine.live import limits
from gridsieve.errors import InputError
from gridsieve.records import log
from gridsieve.runfolder import sizes


@pytest.mark.parametrize("engine", ["live", "virtual"])
def test_too_little_address_space_is_refused(shell, engine):
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (1500 << 20,) * 2)
    words = "run", "small.toml", "--out", "out", "--engine", engine
    with shell.start(*words, preexec_fn=limit) as process:
        _, said = process.communicate()
    assert (process.returncode, "ulimit -v" in said) == (2, True)
    assert not (shell.folder / "out").exists()


@pytest.mark.parametrize(("islands", "status"), [(13, 0), (14, 2)])
def test_a_plant_of_many_islands_needs_more(start, write, islands, status):
    write(scenario(20, islands=islands))
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (4 << 30,) * 2)
    run = start("out", "--slowdown", 10, preexec_fn=limit)
    run.ends(status)
    assert ("ulimit -v" in run.text) == bool(status)


def test_a_users_other_threads_count_toward_the_limit_on_processes(monkeypatch, tmp_path):
    other = {"pid": 1, "uids": SimpleNamespace(real=os.getuid()), "num_threads": 90}
    real = resource.getrlimit
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    monkeypatch.setattr(psutil, "process_iter", lambda _: [SimpleNamespace(info=other)])
    monkeypatch.setattr(
        resource, "getrlimit", lambda of: (100, 100) if of == resource.RLIMIT_NPROC else real(of)
    )
    with pytest.raises(InputError, match="ulimit -u 122"):
        limits.check(workers=8, descriptors=0, folder=tmp_path, disk_bytes=0)


LIMITED = """
import os, psutil, resource
os.geteuid = lambda: 1000
def iterate(fields):
    for one in psutil.Process().children():
        one.info = one.as_dict(fields)
        yield one
psutil.process_iter = iterate
def limit(of, real=resource.getrlimit):
    return (int(os.environ["MOST"]),) * 2 if of == resource.RLIMIT_NPROC else real(of)
resource.getrlimit, resource.setrlimit = limit, lambda *_: None
"""


@pytest.mark.serial
def test_the_limit_on_processes_that_is_advised_is_enough(start, write, patched):
    write(scenario(20))
    (refused := start("out", env=patched(LIMITED) | {"MOST": "10"})).ends(2)
    advised = refused.text.partition("ulimit -u ")[2].partition("`")[0]
    start("out", env=patched(LIMITED) | {"MOST": advised}).ends(0)


def test_a_thread_that_cannot_start_names_both_limits():
    words, status = diagnose(RuntimeError("can't start new thread"))
    assert (status, "ulimit -u" in words, "Traceback" in words) == (3, True, False)


def test_the_processes_that_stand_ready_for_restarts_are_counted(monkeypatch, tmp_path):
    crash = {"at": 40, "until": 80, "do": "crash", "island": "isle-0", "count": 3}
    monkeypatch.setattr(limits.cgroups, "room", lambda *_: 28)
    part_of(scenarios.loads(scenario(100)), tmp_path).check_limits(0)
    with pytest.raises(InputError, match="needs 34 processes"):
        part_of(scenarios.loads(scenario(100, crash)), tmp_path).check_limits(0)


@pytest.mark.parametrize("head", ["", "open_ended = true\n"])
def test_a_host_that_takes_over_needs_room_for_the_logs_that_it_lacks(monkeypatch, tmp_path, head):
    part = part_of(scenarios.loads(head + scenario(100_000, islands=2)), tmp_path)
    monkeypatch.setattr(
        limits.shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=2 << 20)
    )
    with pytest.raises(InputError, match="2,048 KiB is free"):
        part.check_limits(first=99_000)
    (kept := tmp_path / "log").write_bytes(bytes(8 * 99_000 * sizes.LOG_BYTES))
    monkeypatch.setattr(log, "files", lambda _: [kept])
    part.check_limits(first=99_000)


def test_the_memory_for_bursts_is_counted_where_a_node_has_them_all(monkeypatch, tmp_path):
    (tmp_path / "mine.py").write_text("from gridsieve.attacks import Attack as Mine")
    cut = {"at": 10, "do": "cut", "nodes": [f"isle-0/{n}" for n in range(4)], "period": 10}
    mine = cut | {"do": "hijack", "attack": f"{tmp_path}/mine.py:Mine"}
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=50 << 20))
    part_of(scenarios.loads(scenario(1000, mine)), tmp_path).check_limits(0)
    part_of(
        scenarios.loads(scenario(100_000, cut | {"nodes": ["isle-0/0"]})), tmp_path
    ).check_limits(0)
    with pytest.raises(InputError, match="Most is for events"):
        part_of(scenarios.loads(scenario(100_000, mine)), tmp_path).check_limits(0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each burst is an event of its own")
def test_what_the_launcher_holds_does_not_grow_with_the_number_of_bursts():
    cut = {"at": 300, "do": "cut", "nodes": ["isle-0/0"], "period": 100}
    short, long = (len(pickle.dumps(scenarios.loads(scenario(n, cut)))) for n in (1000, 100_000))
    assert long < 2 * short


def test_the_room_for_links_between_hosts_is_counted(monkeypatch, tmp_path):
    """Spread, this run has left 8.5 MB of logs on each host."""
    islands = [{"name": name, "controllers": 16, "degree": 6} for name in "ab"]
    model = scenarios.from_dict({"rounds": 5000, "island": islands})
    monkeypatch.setattr(
        limits.shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=9_000_000)
    )
    part_of(model, tmp_path).check_limits(0)
    with pytest.raises(InputError, match="is free"):
        part_of(model, tmp_path, 2).check_limits(0)


def test_what_a_host_holds_when_it_rejoins_is_part_of_its_budget(monkeypatch, tmp_path):
    model = scenarios.loads("disk_budget_gb = 0.002\n" + scenario(200_000, islands=2))
    part = part_of(model, tmp_path)
    disk = SimpleNamespace(total=1 << 40, free=3_000_000)
    monkeypatch.setattr(limits.shutil, "disk_usage", lambda _: disk)
    part.check_limits(0)
    disk.free -= (kept := tmp_path / "log").write_bytes(bytes(1_100_000))
    monkeypatch.setattr(log, "files", lambda _: [kept])
    part.check_limits(first=13_000)
    disk.free = 500_000
    with pytest.raises(InputError, match="is free"):
        part.check_limits(first=13_000)


def test_a_core_is_found_though_one_before_it_is_offline(monkeypatch, tmp_path):
    line = "cpu{} 0 0 0 {} 0 0 0 0 0 0\n"
    (tmp_path / "stat").write_text(line.format("", 0) + line.format(0, 0) + line.format(2, 10**6))
    monkeypatch.setattr(psutil, "PROCFS_PATH", str(tmp_path))
    monkeypatch.setattr(limits.os, "sched_getaffinity", lambda _: {2})
    assert limits.time.monotonic() - limits.busy_s() == pytest.approx(10**4, abs=60)
