"""Work that a user's code leaves running counts as its own, in either kind of time."""

import math
import os
import subprocess
import sys

import pytest
from live_rigs import scenario
from test_live_waiting import A, is_whole, policy

from gridsieve.engine.live.processes import status
from gridsieve.engine.live.processes.backgrounds import BackgroundWatch
from gridsieve.engine.live.processes.owntime import Background
from gridsieve.records.observations import ByKind, Overrun, SlowCode
from gridsieve.system import kernel
from gridsieve.system.processes import memory_file

ONCE = "os.getenv('BEGUN') or os.environ.update(BEGUN='1') or {}"  # it may skip any one round
WAYS = {
    "thread": "__import__('threading').Thread(target=burn, args=[0.6]).start()",
    "child": "os.fork() or os._exit(burn(0.6) or 0)",
    "daemon": "os.waitpid(os.fork() or os._exit(os.setsid() or os.fork() or burn(0.6) or 0), 0)",
}


def watched(monkeypatch, bursts, speed=1.0, worker=10, state="S", born=0, pids=None, alone=0):
    """What is told in 60 strict rounds of 1 s, if a process wants a core in these spans."""
    descriptor = memory_file("page", status.PAGE)
    pages, told, now = status.StatusPages(descriptor, 0, 1), [], 0.0
    os.close(descriptor)
    pages.set(0, status.PID, 9.0)

    def cpu_seconds(pid):
        return speed * (pid == worker) * sum(max(0, min(now, end) - at) for at, end in bursts)

    def family(_):
        wants_a_core = any(at <= now < end for at, end in bursts)
        return {9: False, 10: False} | ({worker: wants_a_core} if now >= born else {})

    monkeypatch.setattr(kernel, "family", family)
    monkeypatch.setattr(kernel, "cpu_seconds", cpu_seconds)
    monkeypatch.setattr(kernel, "children", lambda *_: {10})
    monkeypatch.setattr(kernel, "newest_pid", lambda: pids(now) if pids else 10)
    monkeypatch.setattr(kernel, "state", lambda _: state)
    watch = BackgroundWatch(pages, {0: (A, 0.0)}, 1.0, told.append)
    while (now := watch.due()) < 60:
        pages.set(0, status.ALONE, 9.0 if now < alone else 0.0)
        watch.look(now)
    watch.finish()
    return ByKind(told)


@pytest.mark.parametrize("worker", [9, 10], ids=["thread", "child"])
class TestInStrictTime:
    @pytest.mark.parametrize("end", [32, math.inf])
    def test_work_of_over_ten_rounds_is_named(self, monkeypatch, worker, end):
        (slow,) = watched(monkeypatch, [(20, end)], worker=worker)[SlowCode]
        assert (slow.node, slow.own_ms) == (A, pytest.approx(1000 * (min(end, 60) - 20), abs=200))

    def test_the_first_work_of_one_that_was_alone_counts_in_full(self, monkeypatch, worker):
        (slow,) = watched(monkeypatch, [(20.2, 32.2)], worker=worker, alone=20.2)[SlowCode]
        assert slow.own_ms == pytest.approx(12_000, abs=200)

    def test_work_that_needs_more_than_its_round_is_an_overrun(self, monkeypatch, worker):
        told = watched(monkeypatch, [(at, at + 1.25) for at in range(8, 56, 8)], worker=worker)
        assert len(told[Overrun]) == 6 and not told[SlowCode]

    @pytest.mark.parametrize("phase", [0.0, 0.3, 0.85])
    def test_work_that_fits_each_round_is_none(self, monkeypatch, worker, phase):
        bursts = [(at + phase, at + phase + 0.8) for at in range(60)]
        told = watched(monkeypatch, bursts, worker=worker)
        assert len(told[Overrun]) <= (phase > 0.75) and not told[SlowCode]  # a first rest may hide

    def test_nor_is_work_that_only_lacks_a_core(self, monkeypatch, worker):
        assert not watched(monkeypatch, [(10, 50)], 0.02, worker)[Overrun]


ALONE = """
import os, signal, subprocess, threading, time
from gridsieve._native.syscalls import is_alone
tasks = os.open("/proc/self/task", os.O_RDONLY)
before = is_alone(tasks, 1)
{}
print(before, is_alone(tasks, 1))
"""
COMPANY = {
    "thread": "threading.Thread(target=time.sleep, args=[9], daemon=True).start()",
    "child": "os.fork() or os._exit(0)",
    "daemon": "os.waitpid(os.fork() or os._exit(0), 0)",
    "spawned": "subprocess.run('true')",
    "never reaped": "signal.signal(signal.SIGCHLD, signal.SIG_IGN); subprocess.run('true')",
}


@pytest.mark.parametrize("way", COMPANY)
def test_code_that_may_have_left_anything_running_is_no_longer_alone(way):
    told = subprocess.check_output([sys.executable, "-c", ALONE.format(COMPANY[way])], text=True)
    assert told == "True False\n"


def test_a_family_is_not_searched_again_while_no_process_starts(monkeypatch):
    searches, background = [], Background(9)
    monkeypatch.setattr(kernel, "family", lambda pid: searches.append(pid) or {pid: False})
    monkeypatch.setattr(kernel, "cpu_seconds", lambda _: 0.0)
    monkeypatch.setattr(kernel, "children", lambda *_: set())
    assert not any(background.goes_on(1.0, newest_pid=10) for _ in range(60))
    assert len(searches) == 3


@pytest.mark.parametrize(
    "pids",
    [lambda now: 10 + (now >= 30), lambda now: 10 + (now >= 28), int, lambda _: None],
    ids=["quiet machine", "id before the process", "busy machine", "kernel does not say"],
)
def test_an_orphan_that_starts_late_is_found(monkeypatch, pids):
    (slow,) = watched(monkeypatch, [(30, math.inf)], worker=11, born=30, pids=pids)[SlowCode]
    assert slow.own_ms > 24_000


def test_rounds_that_follow_each_other_on_a_full_core_are_no_background(monkeypatch):
    told = watched(monkeypatch, [(10, 50)], 0.5, worker=9, state="R")
    assert not told[Overrun] and not told[SlowCode]


@pytest.mark.serial
@pytest.mark.parametrize("way", WAYS)
def test_time_waits_for_it_and_names_it(start, write, tmp_path, way):
    write(scenario(100))
    run = start("out", *policy(tmp_path, f"if me == '{A}' and round == 40: {WAYS[way]}"))
    run.ends(0)
    assert [slow["node"] for slow in run.manifest["slow_code"]] == [A]
    assert is_whole(run, 100) and not run.summary["real_time"]


@pytest.mark.serial
def test_strict_time_names_it_too(start, write, tmp_path):
    write(scenario(200))
    code = policy(tmp_path, f"if me == '{A}' and round >= 20: {ONCE.format(WAYS['daemon'])}")
    run = start("out", "--slowdown", 1, *code)
    run.ends(0)
    assert [slow["node"] for slow in run.manifest["slow_code"]] == [A]
    assert not run.summary["real_time"] and f"{A} took" in run.text


@pytest.mark.serial
def test_strict_time_names_one_slow_node_among_many(start, write, tmp_path):
    """It overruns 4% of its own rounds, and 0.5% of the fleet's."""
    write(scenario(200, controllers=8))
    code = policy(tmp_path, f"if me == '{A}' and round % 25 == 5: burn(0.025)")
    run = start("out", "--slowdown", 1, *code)
    run.ends(0, 3)
    assert not run.summary["real_time"] and f"The code of {A} took longer" in run.text


SERVER = """
import os, sys, time
while not os.path.exists(sys.argv[1]): time.sleep(0.01)
while time.process_time() < 0.6: pass
"""


@pytest.mark.serial
@pytest.mark.parametrize("cue", ["out/run.json", "job"])
def test_the_verdict_says_that_it_cannot_see_work_left_to_a_server(start, write, tmp_path, cue):
    """Two worlds, in which the node does the same. In one the program works for its own reasons."""
    write(scenario(100))
    with subprocess.Popen([sys.executable, "-c", SERVER, cue], cwd=tmp_path) as server:
        run = start("out", *policy(tmp_path, f"if me == '{A}' and round == 40: open('job', 'w')"))
        run.process.wait(120)
        server.kill()
    assert run.manifest["slow_code"] == []
    assert ("that work was not seen" in " ".join(run.summary["notes"])) == run.summary["real_time"]
