"""Sweeps on a real Dask scheduler and workers, each a process of its own on loopback."""

import json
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

import gridsieve
from gridsieve import plugins
from gridsieve.tools import sweep
from gridsieve.tools.sweep import pools, trial
from gridsieve.tools.sweep.plan import SweepPlan

# The first worker to make a controller says who it is, and hangs there until it is killed.
STALLING = """
import os, time
from pathlib import Path
from gridsieve.control.screened import Screened

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        if "plug-ins" not in __file__:
            return  # not a worker's copy: the sweep itself is checking the options
        notes = Path(options["notes"])
        (notes / "source").write_text(__file__)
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
    assert (shell.folder / "source").read_text().startswith(str(cluster.folder))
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


def test_a_frozen_scheduler_ends_the_sweep(shell, cluster, monkeypatch):
    monkeypatch.setattr(pools, "SILENT_SECONDS", 1)
    with (
        pytest.raises(gridsieve.SimulatorError, match="lost the scheduler"),
        pools.cluster(cluster.address, print) as pool,
    ):
        cluster.scheduler.send_signal(signal.SIGSTOP)
        pool.size()


def test_a_worker_with_another_version_of_an_imported_file_refuses(shell, monkeypatch):
    (shell.folder / "tuning_here.py").write_text("LIMIT = 1")
    monkeypatch.syspath_prepend(shell.folder)
    scenario, imported = gridsieve.load(shell.folder / "small.toml"), {"tuning_here": "0" * 64}
    with pytest.raises(gridsieve.InputError, match="another version of tuning_here"):
        trial.attempt_elsewhere(
            trial.SweepJob(scenario, {}, trial.build(), {}, imported, ""), shell.folder
        )


READING = """
from pathlib import Path
from gridsieve.control.screened import Screened

assert Path(__file__).with_name("model.txt").read_text() == "1"

class Mine(Screened):
    pass
"""


def test_a_worker_finds_the_data_beside_a_plug_in_and_refuses_another_version(shell):
    (model := shell.folder / "model.txt").write_text("1")
    (shell.folder / "mine.py").write_text(READING)
    given = {"control.policy": f"{shell.folder}/mine.py:Mine", "control.options.model": str(model)}
    plan = SweepPlan(shell.folder / "small.toml", 1, {}, given, print)
    job = plan.job(plan.cells()[0])
    assert trial.attempt_elsewhere(job, shell.folder).status == "held"
    model.write_text("2")
    with pytest.raises(gridsieve.InputError, match=r"another version of .*model\.txt"):
        trial.attempt_elsewhere(job, shell.folder)


def test_a_worker_tells_of_data_beside_a_plug_in_that_no_option_names(shell):
    (model := shell.folder / "model.txt").write_text("1")
    (shell.folder / "mine.py").write_text(
        "from pathlib import Path\nfrom gridsieve.control.screened import Screened\n"
        "class Mine(Screened):\n    MODEL = Path(__file__).with_name('model.txt').read_text()\n"
    )
    given = {"control.policy": f"{shell.folder}/mine.py:Mine"}
    plan = partial(SweepPlan, shell.folder / "small.toml", 1, {}, given, print)
    (scratch := shell.folder / ".worker").mkdir()
    figures = trial.attempt_elsewhere((first := plan()).job(first.cells()[0]), scratch)
    assert plan().changed_file([figures]) is None
    model.write_text("2")
    assert plan().changed_file([figures]) == str(model)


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
        opening = pools.cluster(address.format(port=closed.getsockname()[1]), print)
        with pytest.raises(gridsieve.InputError, match=words), opening:
            pass


def test_a_worker_of_another_version_refuses(shell):
    job = trial.SweepJob(gridsieve.load(shell.folder / "small.toml"), {}, "0.0.0", {}, {}, "")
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


def test_a_worker_forgets_the_module_that_it_was_refused_for(shell, cluster, monkeypatch):
    (shell.folder / "mine.py").write_text(SAYING.format("from tuning import VALUE"))
    for folder, value in ((cluster.folder, "old"), (shell.folder, "newer")):
        (folder / "tuning.py").write_text(f"VALUE = {value!r}")
    cluster.worker()
    monkeypatch.setenv("PYTHONPATH", str(shell.folder))
    assert seen_by(shell, cluster, "out", expect=2) == "old"
    (cluster.folder / "tuning.py").write_text("VALUE = 'newer'")
    assert seen_by(shell, cluster, "out") == "newer"


def test_a_plug_in_on_a_worker_finds_the_folders_above_it(shell, cluster):
    cluster.worker()
    check = f"assert (Path(__file__).parents[1] / {cluster.folder.name!r}).is_dir()"
    (shell.folder / "mine.py").write_text(SAYING.format(f"{check}; VALUE = 'found'"))
    assert seen_by(shell, cluster, "out") == "found"


def test_a_worker_with_another_version_of_a_file_beside_the_plug_in_refuses(shell):
    (shell.folder / "mine.py").write_text(SAYING.format("VALUE = ''"))
    (shell.folder / "limit.txt").write_text("1")
    given = {"control.policy": f"{shell.folder}/mine.py:Mine", "control.options.file": "limit.txt"}
    plan = SweepPlan(shell.folder / "small.toml", 1, {}, given, print, False)
    job = plan.job(plan.cells()[0])
    (shell.folder / "limit.txt").write_text("2")
    with pytest.raises(gridsieve.InputError, match=r"another version of .*limit\.txt"):
        trial.attempt_elsewhere(job, shell.folder)


LENIENT = """
import configparser
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened
try:
    import lenient_extras
except ImportError:
    pass

class Mine(Screened):
    def judge(self, own, neighbor):
        if configparser.ConfigParser().read(self.options["settings"]):
            return Finding(SUSPECT, "as the settings say")
"""


@pytest.fixture
def lenient(shell, monkeypatch):
    """The job of a plug-in that passes over whatever it does not find."""
    monkeypatch.chdir(shell.folder)
    monkeypatch.syspath_prepend(shell.folder)
    for name, text in {"mine.py": LENIENT, "tuned.ini": "[a]", "lenient_extras.py": ""}.items():
        (shell.folder / name).write_text(text)
    (shell.folder / "models").mkdir()
    options = {"settings": "tuned.ini", "more": "models"}
    given = {"control.policy": "mine.py:Mine", "control.options": options}
    with plugins.hosting():
        plan = SweepPlan("small.toml", 1, {}, given, print, False)
        job = plan.job(plan.cells()[0])
    monkeypatch.chdir(shell.folder.parent)
    return job


@pytest.mark.parametrize("lost", ["tuned.ini", "models", "lenient_extras.py"])
def test_a_worker_that_lacks_an_input_refuses(shell, lenient, lost):
    (shell.folder / lost).rename(shell.folder / "elsewhere")
    with pytest.raises(gridsieve.InputError, match=f"a worker lacks .*{lost.removesuffix('.py')}"):
        trial.attempt_elsewhere(lenient, shell.folder)


def test_a_worker_that_was_started_elsewhere_works_in_the_sweeps_folder(shell, lenient):
    assert trial.attempt_elsewhere(lenient, shell.folder).false_alarms > 0


def attempt_from_afar(shell, monkeypatch, given):
    monkeypatch.chdir(shell.folder)
    with plugins.hosting():
        plan = SweepPlan("small.toml", 1, {}, {"rounds": 20, **given}, print, False)
        job = plan.job(plan.cells()[0])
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
