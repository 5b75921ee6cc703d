"""Sweeps on a real Dask scheduler and workers, each a process of its own on loopback."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace

import psutil
import pyarrow.parquet as pq
import pytest
from distributed import Client

import gridsieve
from gridsieve import plugins
from gridsieve.tools import sweep
from gridsieve.tools.sweep import pools, trial
from gridsieve.tools.sweep.data import SweepData
from gridsieve.tools.sweep.plan import SweepPlan

# The first worker to make a controller says who it is, and hangs there until it is killed.
STALLING = """
import os, time
from pathlib import Path
from gridsieve.control.screened import Screened

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        notes = Path(options["notes"])
        try:
            (notes / "victim").symlink_to(str(os.getpid()))
        except FileExistsError:
            return
        time.sleep(200)
"""


class Cluster(ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.folder = folder
        found = folder / "scheduler.json"
        self.scheduler = self.start("scheduler", "--port", "0", "--scheduler-file", found)
        wait_for(lambda: found.exists() and found.read_text().endswith("}"))
        self.address = json.loads(found.read_text())["address"]

    def start(self, *words):
        loopback = ["--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0"]
        process = subprocess.Popen(
            [sys.executable, "-m", "dask", *words, *loopback], cwd=self.folder
        )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def worker(self):
        options = ["--no-nanny", "--nthreads", "1", "--local-directory", self.folder]
        return self.start("worker", self.address, *options)


def wait_for(condition):
    while not condition():
        time.sleep(0.05)


@pytest.fixture(autouse=True)
def no_host_is_left():
    with plugins.hosting():
        yield


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as started:
        yield started


def test_a_sweep_ships_its_plug_in_and_survives_a_killed_worker(shell, cluster):
    workers = {worker.pid: worker for worker in (cluster.worker(), cluster.worker())}
    (shell.folder / "mine.py").write_text(STALLING)
    notes = f"control.options.notes={shell.folder}"
    command = ["sweep", "small.toml", "--seeds", 6, "--policy", "mine.py:Mine", "--set", notes]
    command.append("--no-figures")
    victim = shell.folder / "victim"
    with shell.start(*command, "--out", "far", "--scheduler", cluster.address) as process:
        wait_for(lambda: victim.is_symlink() or process.poll() is not None)
        hanging = psutil.Process(int(victim.readlink().name))
        next(workers[p.pid] for p in (hanging, *hanging.parents()) if p.pid in workers).kill()
        said = process.communicate()
    assert process.returncode == 0, said
    shell(*command, "--out", "near")
    far, near = (pq.read_table(shell.folder / name / "sweep.parquet") for name in ("far", "near"))
    assert far == near
    assert far["caught"].to_pylist() == 6 * ["held"]


def test_a_frozen_worker_costs_time_and_not_the_sweep(shell, tmp_path_factory, monkeypatch):
    monkeypatch.setenv("DASK_DISTRIBUTED__SCHEDULER__WORKER_TTL", "10s")  # Dask's own is 5 minutes
    (shell.folder / "mine.py").write_text(STALLING)
    command = "sweep", "small.toml", "--seeds=3", "--policy=mine.py:Mine", "--no-figures"
    victim, notes = shell.folder / "victim", f"--set=control.options.notes={shell.folder}"
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        workers = {worker.pid: worker for worker in (cluster.worker(), cluster.worker())}
        with shell.start(*command, notes, "--out=far", "--scheduler", cluster.address) as process:
            wait_for(lambda: victim.is_symlink() or process.poll() is not None)
            parents = psutil.Process(int(victim.readlink().name)).parents()
            next(workers[p.pid] for p in parents if p.pid in workers).send_signal(signal.SIGSTOP)
            said = process.communicate()
    assert process.returncode == 0, said


def test_workers_that_die_together_are_not_blamed_on_a_run(shell, cluster):
    """The scheduler hears of each death only once it has passed the run on to the next."""
    workers = {worker.pid: worker for worker in (cluster.worker() for _ in range(4))}
    (shell.folder / "mine.py").write_text(STALLING)
    command = "sweep", "small.toml", "--seeds=1", "--policy=mine.py:Mine", "--no-figures"
    victim, notes = shell.folder / "victim", f"--set=control.options.notes={shell.folder}"
    with Client(cluster.address, set_as_default=False) as client:
        client.wait_for_workers(4)
        pids = client.run(os.getpid)
        with shell.start(*command, notes, "--out=far", "--scheduler", cluster.address) as process:
            wait_for(lambda: victim.is_symlink() or process.poll() is not None)
            for worker in workers.values():
                worker.send_signal(signal.SIGSTOP)
            while held := client.processing():
                busiest = max(held, key=lambda one: len(held[one]))
                workers[pids[busiest]].kill()
                wait_for(lambda dead=busiest: dead not in client.processing())
            cluster.worker()
            said = process.communicate()
    assert process.returncode == 0, said


def test_but_a_run_that_kills_each_of_its_workers_is(shell, cluster):
    workers = [cluster.worker().pid for _ in range(5)]
    killing = f"[one.kill() for one in psutil.Process().parents() if one.pid in {workers}]"
    text = STALLING.replace("notes = ", f"import psutil; {killing}; time.sleep(200) #")
    (shell.folder / "mine.py").write_text(text)
    command = "sweep", "small.toml", "--seeds=1", "--policy=mine.py:Mine", "--out=far"
    said = shell(*command, "--scheduler", cluster.address, expect=3).stderr
    assert "one run took down several workers" in said


def test_a_frozen_scheduler_ends_the_sweep(shell, cluster, monkeypatch):
    monkeypatch.setattr(pools, "SILENT_SECONDS", 1)
    with (
        pytest.raises(gridsieve.SimulatorError, match="lost the scheduler"),
        pools.cluster(cluster.address, str, print) as pool,
    ):
        cluster.scheduler.send_signal(signal.SIGSTOP)
        pool.size()


def test_a_sweep_waits_for_workers_that_stand_in_a_queue(shell, cluster, monkeypatch):
    hours = SimpleNamespace(monotonic=lambda: 3600 * time.monotonic())
    monkeypatch.setattr(pools, "time", hours)
    source, out = shell.folder / "small.toml", shell.folder / "o"
    done = sweep.run(
        source, out, seeds=1, scheduler=cluster.address, notify=lambda _: cluster.worker()
    )
    assert done.exit_code == 0


def test_a_wait_ends_with_its_limit_or_with_the_scheduler(shell, cluster, monkeypatch):
    def attempt(**options):
        source, out = shell.folder / "small.toml", shell.folder / "o"
        sweep.run(source, out, seeds=2, scheduler=cluster.address, **options)

    monkeypatch.setattr(pools, "CONNECT_SECONDS", 3)
    with pytest.raises(gridsieve.SimulatorError, match=r"no workers for 0\.5 s"):
        attempt(wait_s=0.5)
    with pytest.raises(gridsieve.SimulatorError, match="scheduler"):
        attempt(notify=lambda text: cluster.scheduler.kill())


@pytest.mark.parametrize("listens", [False, True])
def test_a_missing_scheduler_is_bad_input(shell, listens):
    with socket.socket() as silent:
        silent.bind(("127.0.0.1", 0))
        if listens:
            silent.listen()
        address = f"tcp://127.0.0.1:{silent.getsockname()[1]}"
        done = shell(
            "sweep", "small.toml", "--seeds=1", "--out=o", "--scheduler", address, expect=2
        )
    assert address in done.stderr
    assert not (shell.folder / "o").exists()


@pytest.mark.parametrize(
    ("address", "words"),
    [
        ("tcp://127.0.0.1:{port}", "Connection refused"),
        ("127.0.0.1:{port}", "Connection refused"),
        ("tcp://127.0.0.1", "missing port"),
        ("tpc://127.0.0.1:{port}", "unknown address scheme"),
    ],
)
def test_a_bad_address_is_refused_before_dask_waits_for_it(address, words, monkeypatch):
    monkeypatch.setattr("distributed.Client", lambda *_, **__: pytest.fail("Dask was asked"))
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        opening = pools.cluster(address.format(port=closed.getsockname()[1]), str, print)
        with pytest.raises(gridsieve.InputError, match=words), opening:
            pass


def test_a_worker_of_another_version_refuses(shell):
    job = trial.SweepJob(gridsieve.load(shell.folder / "small.toml"), "0.0.0")
    with pytest.raises(gridsieve.InputError, match=r"0\.0\.0"):
        trial.attempt_elsewhere(job, shell.folder)


SAYING = """
from pathlib import Path
from gridsieve.control.screened import Screened
{}
class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        Path(options["notes"], "seen").write_text(VALUE)
"""


def seen_by(shell, cluster, out, **keys):
    command = "sweep", "small.toml", "--seeds=1", "--policy=mine.py:Mine", "--no-figures"
    notes = f"--set=control.options.notes={shell.folder}"
    shell(*command, notes, "--out", out, "--scheduler", cluster.address, **keys)
    return (shell.folder / "seen").read_text()


def test_a_worker_loads_a_plug_in_again_for_each_sweep(shell, cluster):
    cluster.worker()
    reading = "VALUE = Path(__file__).with_name('model.txt').read_text()"
    (shell.folder / "mine.py").write_text(SAYING.format(reading))
    for value in ("old", "newer"):
        (shell.folder / "model.txt").write_text(value)
        assert seen_by(shell, cluster, value) == value


def test_a_plug_in_on_a_worker_finds_the_folders_above_it(shell, cluster):
    cluster.worker()
    check = f"assert (Path(__file__).parents[1] / {cluster.folder.name!r}).is_dir()"
    (shell.folder / "mine.py").write_text(SAYING.format(f"{check}; VALUE = 'found'"))
    assert seen_by(shell, cluster, "out") == "found"


LENIENT = """
import configparser
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened
try:
    from lenient_extras import X
except ImportError:
    X = 0

class Mine(Screened):
    def judge(self, own, neighbor):
        (settings := configparser.ConfigParser()).read([self.options["settings"], "own.ini"])
        if X and settings.sections() == ["a", "b"]:
            return Finding(SUSPECT, "as the settings say")
"""


@pytest.fixture
def lenient(shell, monkeypatch):
    """The job of a plug-in that passes over whatever it does not find, and the sweep's data."""
    (study := shell.folder / "study").mkdir()
    monkeypatch.chdir(study)
    monkeypatch.syspath_prepend(study)
    files = {"mine.py": LENIENT, "tuned.ini": "[a]", "own.ini": "[b]", "lenient_extras.py": "X=1"}
    for name, text in files.items():
        (study / name).write_text(text)
    (shell.folder / "models").mkdir()
    options = {"settings": "tuned.ini", "more": str(shell.folder / "models")}
    given = {"control.policy": "mine.py:Mine", "control.options": options, "rounds": 240}
    with plugins.hosting() as copy:
        plan = SweepPlan(shell.folder / "small.toml", 1, {}, given, print, False)
        data, scenario = SweepData(copy, shell.folder), plan.scenario(plan.cells()[0])
        data.job(scenario)
        monkeypatch.chdir(shell.folder)
        yield partial(data.job, scenario), data


@pytest.mark.parametrize("name", ["mine.py", "tuned.ini", "lenient_extras.py"])
@pytest.mark.parametrize("theirs", ["X=0", "no file", "no folder"])
def test_a_worker_runs_the_sweeps_copy_whatever_it_has_itself(shell, lenient, name, theirs):
    job, data = lenient
    first = trial.attempt_elsewhere(job(), shell.folder)
    data.is_sound(first)
    sent = job()
    (shell.folder / "study" / name).write_text(theirs)
    if theirs == "no file":
        (shell.folder / "study" / name).unlink()
    elif theirs == "no folder":
        shutil.rmtree(shell.folder / "study")
    assert first.false_alarms > 0 and trial.attempt_elsewhere(sent, shell.folder).repeats(first)


@pytest.mark.parametrize("has_another", [True, False])
def test_a_run_for_which_a_worker_found_other_data_is_done_again(shell, lenient, has_another):
    job, data = lenient
    sent = job()
    (study := shell.folder / "study").rename(ours := shell.folder / "ours")
    shutil.copytree(ours, study)
    (study / "own.ini").write_text("[c]") if has_another else (study / "own.ini").unlink()
    other = trial.attempt_elsewhere(sent, shell.folder)
    shutil.rmtree(study)
    ours.rename(study)
    assert not other.false_alarms and not data.is_sound(other)
    (study / "own.ini").unlink()
    assert data.is_sound(again := trial.attempt_elsewhere(job(), shell.folder))
    assert again.false_alarms > 0


def test_a_worker_that_lacks_a_named_folder_refuses(shell, lenient):
    sent = lenient[0]()
    (shell.folder / "models").rmdir()
    with pytest.raises(gridsieve.InputError, match=r"a worker lacks the folder .*models"):
        trial.attempt_elsewhere(sent, shell.folder)


def attempt_from_afar(shell, monkeypatch, given):
    monkeypatch.chdir(shell.folder)
    with plugins.hosting() as copy:
        plan = SweepPlan("small.toml", 1, {}, {"rounds": 20, **given}, print, False)
        job = SweepData(copy, shell.folder).job(plan.scenario(plan.cells()[0]))
    monkeypatch.chdir(shell.folder.parent)
    return trial.attempt_elsewhere(job, shell.folder)


def test_a_program_runs_in_the_sweeps_folder_and_the_worker_stays_in_its_own(shell, monkeypatch):
    script = "read _; [ -e small.toml ] && echo ready && while read at _; do echo $at 1; done"
    program = {"nodes": ["isle/0"], "command": ["sh", "-c", script]}
    assert attempt_from_afar(shell, monkeypatch, {"program": [program]}).error is None
    assert shell.folder.parent.samefile(".")


def test_a_policy_that_no_island_uses_need_not_travel(shell, monkeypatch):
    (shell.folder / "mine.py").write_text(STALLING)
    given = {"control.policy": "mine.py:Mine", "island.policy": "screened"}
    assert attempt_from_afar(shell, monkeypatch, given).error is None
