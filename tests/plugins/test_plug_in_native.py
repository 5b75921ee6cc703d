"""A plug-in's native code cannot end a virtual run unnamed, hang it, or spoil its output."""

import json
import multiprocessing
import subprocess
import time

import pytest

import gridsieve
from gridsieve.engine.virtual import supervisor
from gridsieve.errors import SimulatorError

RUN = ("run", "small.toml", "--engine", "virtual", "--no-report", "--out", "o", "--json")
PLUG_IN = """
import ctypes
from gridsieve.control.screened import Screened

libc = ctypes.CDLL(None)
{loading}

class Mine(Screened):
    def steer(self, own, message):
        if self.site.index == 4 and own.round == 330:
            {statement}
        return super().steer(own, message)
"""
PARALLEL = """
int threads(void) {
    int count = 0;
    #pragma omp parallel num_threads(2) reduction(+ : count)
    count += 1;
    return count;
}
"""


def plug_in(shell, statement="pass", loading=""):
    path = shell.folder / "mine.py"
    path.write_text(PLUG_IN.format(statement=statement, loading=loading))
    return f"{path}:Mine"


@pytest.mark.parametrize(
    ("statement", "words"),
    [
        ("libc.exit(0)", "exited with status 0"),
        ("libc._exit(1)", "exited with status 1"),
        ("ctypes.string_at(1)", "crashed: Segmentation fault"),
        ("libc.abort()", "crashed: Aborted"),
    ],
)
def test_an_exit_or_a_crash_names_the_node_and_the_rounds_before_are_judged(
    shell, statement, words
):
    spec = plug_in(shell, statement)
    answer = json.loads(shell(*RUN, "--policy", spec, expect=3).stdout)
    assert answer["error"] == f"isle/4: in round 330, plug-in {spec} {words}"
    assert (answer["rounds_run"], answer["uncaught"]) == (300, 0)


@pytest.mark.parametrize("loading", ["libc.exit(0)", "raise SystemExit", "libc.abort()"])
def test_a_file_that_ends_its_process_while_it_loads_is_named(shell, loading):
    answer = json.loads(shell(*RUN, "--policy", plug_in(shell, loading=loading), expect=3).stdout)
    assert "mine.py:Mine" in answer["error"]


def test_sigterm_ends_a_hang_and_names_the_node(shell):
    spec = plug_in(shell, "open('hanging', 'w').close(); ctypes.PyDLL(None).sleep(1000)")
    with shell.start(*RUN, "--policy", spec) as process:
        while not (shell.folder / "hanging").exists():
            assert process.poll() is None, process.communicate()
            time.sleep(0.01)
        process.terminate()
        err = process.communicate(timeout=25)[1]
    assert process.returncode == 3
    assert f"isle/4: in round 330, plug-in {spec} did not return" in err


def test_a_hang_ends_by_itself_when_nobody_is_at_a_terminal(shell, monkeypatch):
    monkeypatch.setattr(supervisor, "HANG_S", 3.0)
    scenario = gridsieve.load(shell.folder / "small.toml", policy=plug_in(shell, "libc.pause()"))
    with pytest.raises(SimulatorError, match=r"isle/4: in round 330, .* did not return in 3 s"):
        gridsieve.run(scenario, shell.folder / "o", engine="virtual")


def test_what_a_plug_in_prints_stays_out_of_the_json(shell):
    spec = plug_in(shell, "libc.puts(b'tick'); print('tock')", "libc.puts(b'hello')")
    done = shell(*RUN, "--policy", spec)
    assert json.loads(done.stdout)["rounds"] == 420
    assert [done.stderr.count(word) for word in ("hello", "tick", "tock")] == [1, 1, 1]


def test_a_plug_in_that_used_openmp_while_loading_can_use_it_in_a_worker(shell):
    command = ["cc", "-shared", "-fPIC", "-fopenmp", "-xc", "-", "-o", shell.folder / "parallel.so"]
    if subprocess.run(command, input=PARALLEL, text=True).returncode:
        pytest.skip("the C compiler has no OpenMP")
    loading = "threads = ctypes.CDLL('./parallel.so').threads; threads()"
    shell(*RUN, "--policy", plug_in(shell, "assert threads() == 2", loading))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it inherits an ignored SIGTERM")
def test_a_plug_in_can_terminate_a_process_that_it_has_started(shell):
    ending = "child = Popen(['sleep', '2']); child.terminate(); assert child.wait() < 0"
    shell(*RUN, "--policy", plug_in(shell, ending, "from subprocess import Popen"))


def status_of_a_run(out):
    scenario = {"rounds": 50, "island": [{"name": "g", "count": 2, "controllers": 4}]}
    run = gridsieve.run(scenario, out, engine="virtual", workers=2, report=False)
    return run.verdict.exit_code


def test_a_worker_of_a_pool_can_run_islands_side_by_side(tmp_path):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        assert pool.map(status_of_a_run, [tmp_path / "a", tmp_path / "b"]) == [0, 0]
