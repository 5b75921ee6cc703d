"""By default, time waits for a controller that lacks a core, and for slow code only so long."""

import os
import signal
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from live_rigs import ENDLESS, hijack, scenario, wait_for

from gridsieve._native import syscalls
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.processes import status
from gridsieve.engine.live.processes.stopwatch import Sleeper, Stopwatch
from gridsieve.records import log
from gridsieve.system import kernel
from gridsieve.system.processes import memory_file

A = "isle-0/1"
HOG = "while kill -0 $PPID; do [ -e busy ] || sleep 0.05; done"
POLICY = """
import ctypes, os, time
from gridsieve.control.screened import Screened
def burn(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end: pass
class Mine(Screened):
    def steer(self, own, message):
        me, round = self.site.name, own.round
        {}
        return super().steer(own, message)
"""


def keep_to_one_core():
    """One of this test's own, which it has not yet been dealt when the file is imported."""
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})


def policy(folder, code):
    (folder / "mine.py").write_text(POLICY.format(code))
    return "--policy", "mine.py:Mine"


def is_whole(run, rounds, nodes=4):
    return len(run.rows("rounds")) == rounds * nodes and not run.rows("faults")


@pytest.mark.serial
def test_freezes_of_the_whole_run_cost_no_round(start, write):
    """Some are too short for a fault in strict time, and some have no round between them."""
    write(scenario(300, hijack(60, "isle-0/0")))
    run = start("out")
    run.reach(40)
    for frozen_s, running_s in [(0.16, 0.1)] * 3 + [(0.3, 0.001)] * 6:
        run.signal_all(signal.SIGSTOP)
        time.sleep(frozen_s)
        run.signal_all(signal.SIGCONT)
        time.sleep(running_s)
    run.ends(0)
    assert len(run.rows("rounds")) >= 4 * 300 - 9 and not run.rows("faults")
    assert run.summary["promises"]["caught"] == "held" and not run.manifest["slow_code"]
    assert not run.summary["real_time"] and run.summary["late_ms"]["max"] > 1000
    assert "time has waited, and is" in run.text


@pytest.mark.serial
@pytest.mark.parametrize("starved", ["controller", "program"])
def test_nor_does_a_long_wait_for_a_core(start, write, tmp_path, starved):
    script = "read _; echo ready; while read r _ u _; do echo $r $u; done"
    write(scenario(100) + f'[[program]]\nnodes = ["{A}"]\ncommand = ["sh", "-c", "{script}"]\n')

    def beside_hogs():  # in the run's own session, so that the kernel gives it no share of its own
        keep_to_one_core()
        for _ in range(3):
            subprocess.Popen(["sh", "-c", HOG], cwd=tmp_path)

    run = start("out", preexec_fn=beside_hogs)
    run.reach(20)
    node = run.controllers()[A]
    for process in [node] if starved == "controller" else node.children():
        os.sched_setscheduler(process.pid, os.SCHED_IDLE, os.sched_param(0))
    (tmp_path / "busy").touch()
    time.sleep(2.5)
    (tmp_path / "busy").unlink()
    run.ends(0)
    assert is_whole(run, 100) and not run.manifest["slow_code"]
    assert run.summary["late_ms"]["max"] > 20 * 20


@pytest.mark.serial
def test_time_waits_for_no_controller_that_is_stopped_or_dead(start, write):
    write(scenario(200))
    run = start("out")
    run.reach(20)
    nodes = run.controllers()
    nodes[A].suspend()
    nodes["isle-0/2"].kill()
    run.wait(80)
    nodes[A].resume()
    run.ends(0)
    assert len(run.covered("skipped", node=A)) > 40 and run.faults("lost", node="isle-0/2")
    assert not run.manifest["slow_code"]


@pytest.mark.serial
@pytest.mark.parametrize("do", ["crash", "pause"])
def test_a_node_never_begins_the_round_in_which_it_is_to_stop(start, write, do):
    write(scenario(120, {"at": 60, "until": 90, "do": do, "nodes": [A]}))
    run = start("out")
    run.reach(20)
    server = run.controllers()[A].parent()
    server.suspend()
    run.reach(80)
    server.resume()
    run.ends(0)
    assert run.rows("events")[0]["round"] == 60
    assert not run.rounds_of(A) & set(range(60, 90)) and max(run.rounds_of(A)) == 119


@pytest.mark.serial
def test_nor_is_it_stopped_before_it_has_ended_the_round_before(start, write, tmp_path):
    write(scenario(60, {"at": 40, "until": 50, "do": "crash", "nodes": [A]}))
    late = f"if (me, round) == ('{A}', 39): time.sleep(0.1), open('ended', 'w').close()"
    run = start("out", *policy(tmp_path, late))
    run.ends(0)
    assert (tmp_path / "ended").exists() and run.rows("events")[0]["round"] == 40


@pytest.mark.serial
@pytest.mark.parametrize("how", ["time.sleep", "burn"])
def test_code_that_is_slow_once_is_waited_for_and_named(start, write, tmp_path, how):
    """Time is back with the wall clock long before the end."""
    write(scenario(200))
    run = start("out", *policy(tmp_path, f"{how}(0.3 * (me == '{A}' and round == 40))"))
    run.ends(0)
    (slow,) = run.manifest["slow_code"]
    assert (slow["node"], slow["round"], slow["awaited"]) == (A, 40, True)
    assert 200 < slow["own_ms"] < 400 and f"In round 40, {A} took" in run.text
    assert is_whole(run, 200) and not run.summary["real_time"]


@pytest.mark.serial
@pytest.mark.parametrize("how", ["time.sleep", "burn"])
def test_code_that_overruns_one_round_in_eight_is_named_and_not_real_time(
    start, write, tmp_path, how
):
    """Time is never a whole round behind for it, and the budget lasts."""
    write(scenario(200))
    run = start("out", *policy(tmp_path, f"{how}(0.03 * (me == '{A}' and round % 8 == 4))"))
    run.ends(0)
    assert is_whole(run, 200) and not run.manifest["slow_code"] and not run.summary["real_time"]
    assert 12 <= run.manifest["overruns"][A] <= 27 and run.summary["missed_round_fraction"] > 0.01
    assert f"The code of {A} took longer than a round in" in run.text


UNSEEN = """if me == '{}' and round in (34, 38):
            import psutil
            server = psutil.Process(os.getppid())
            plant = sorted(server.children(), key=lambda one: (one.pid < server.pid, one.pid))[-2]
            plant.suspend(), {}(0.0801), plant.resume()"""


@pytest.mark.serial
@pytest.mark.parametrize("how", ["time.sleep", "burn"])
def test_a_brief_overrun_counts_though_the_plant_cannot_look(start, write, tmp_path, how):
    write(scenario(40).replace("round_ms = 20", "round_ms = 80"))
    run = start("out", *policy(tmp_path, UNSEEN.format(A, how)))
    run.ends(0)
    assert run.manifest["overruns"].get(A, 0) >= 2 and not run.summary["real_time"]
    assert run.summary["missed_round_fraction"] >= 2 / 160


@pytest.mark.parametrize(
    ("cpu_s", "waited_s", "slept", "own_s"),
    [
        (0.0101, 0.02, False, 0.0101),
        (0.001, 0.0199, True, 0.0101),
        (0.001, 0.0201, True, 0.0),
        (0.001, 0.0, False, 0.0),
        (0.001, 0.0, True, 0.02),
    ],
    ids=["burns", "sleeps", "lacks a core", "has its core stolen", "may have been frozen"],
)
def test_what_a_controller_counts_of_a_round_of_30_ms(monkeypatch, cpu_s, waited_s, slept, own_s):
    descriptor = memory_file("page", status.PAGE)
    page, counts = status.StatusPages(descriptor, 0, 1), dict.fromkeys(["cpu", "now", "wait"], 1.0)
    os.close(descriptor)
    monkeypatch.setattr(time, "process_time", lambda: counts["cpu"])
    monkeypatch.setattr(time, "monotonic", lambda: counts["now"])
    monkeypatch.setattr(kernel, "threads", lambda pid: {8, 9, pid})
    monkeypatch.setattr(kernel, "waited_s", lambda _: counts["wait"] / 2)  # of thread 9
    monkeypatch.setattr(syscalls, "waited_s", lambda _: counts["wait"] / 2)
    monkeypatch.setattr(syscalls, "sleeps", iter([5, 5 + slept]).__next__)
    watch = Stopwatch(page)
    watch.sleeper = Sleeper(store_thread=8)
    watch.post_cpu()
    watch.start()
    counts.update(cpu=1 + cpu_s, now=1.03, wait=1 + waited_s)
    watch.stop(0.03, 0.01)
    assert page.get(0, status.OVERRUN) == pytest.approx(own_s)


@pytest.mark.serial
@pytest.mark.parametrize(
    "code",
    [
        "time.sleep(1000)",
        "burn(1000)",
        "time.sleep(0.5)",
        "os.system('sleep 0.5')",
        "__import__('threading').Timer(0.01, ctypes.PyDLL(None).sleep, [1000]).start()",
    ],
    ids=["hangs", "spins", "is slow in each round", "has a slow child", "hangs between rounds"],
)
def test_code_that_stays_slow_holds_up_other_islands_for_a_second(start, write, tmp_path, code):
    write(scenario(100, islands=2, controllers=10))
    run = start("out", *policy(tmp_path, f"if me == '{A}' and round >= 40: {code}"))
    run.ends(3)
    (slow,) = run.manifest["slow_code"]
    assert (slow["node"], slow["awaited"]) == (A, False) and slow["round"] < 45
    assert "Such code needs --slowdown" in run.text and not run.rows("faults")
    assert [island["status"] for island in run.summary["islands"]] == ["inconclusive", "held"]
    assert run.rounds_of("isle-1/0") == set(range(100))


@pytest.mark.serial
def test_code_that_is_too_dear_for_the_cores_is_not_real_time(start, write, tmp_path):
    write(scenario(60))
    run = start("out", *policy(tmp_path, "burn(0.008)"), preexec_fn=keep_to_one_core)
    run.ends(0)
    assert is_whole(run, 60) and not run.manifest["slow_code"]
    assert run.summary["slowdown"] > 1.5 and not run.summary["real_time"]


@pytest.mark.serial
def test_a_slow_disks_delay_is_in_rounds_while_time_stands_still(start, write, tmp_path):
    slow = {"at": 30, "do": "disk", "fault": "slow", "delay_ms": 400, "nodes": [A]}
    write(scenario(150, slow, hijack(40, "isle-0/0")))
    stall = "time.sleep(0.15 * (me == 'isle-0/2' and round in range(43, 47)))"
    run = start("out", *policy(tmp_path, stall))
    run.ends(0)
    (verdict,) = run.rows("verdicts", observer=A, verdict="hijacked")
    assert verdict["round"] >= 40 + 20


@pytest.mark.serial
def test_a_sync_counts_in_the_round_in_which_it_ends_while_time_stands_still(
    start, write, tmp_path, mishaps
):
    """It takes two periods. Another node makes each round around it last for ten."""
    mishaps.slow_disk.write_text("40")
    write(scenario(100, hijack(40, "isle-0/0")))
    stall = "time.sleep(0.2 * (me == 'isle-0/2' and round in range(39, 43)))"
    run = start("out", *policy(tmp_path, stall), env=mishaps.env())
    run.ends(0)
    (verdict,) = run.rows("verdicts", observer=A, verdict="hijacked")
    assert verdict["synced_round"] in (40, 41)  # in which it read the lie


IMPATIENT = """
from gridsieve.engine.live.supervision import Supervision
tick = Supervision.tick
Supervision.tick = lambda self: setattr(self, "_patience_s", 2) or tick(self)
"""


@pytest.mark.serial
def test_a_plant_that_stays_stopped_ends_the_run_and_is_named(start, write, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(IMPATIENT)
    write(scenario(5000))
    run = start("out", env={"PYTHONPATH": str(tmp_path)})
    run.reach(20)
    run.others()[0].suspend()
    run.ends(3)
    assert "the plant of isle-0 stopped after" in run.text


HANGS = """
import time
class Hangs(Batteries):
    def step(self, inputs):
        time.sleep(1000 * (inputs.round == 30 and self.setup.island.name == "isle-1"))
        return super().step(inputs)
"""


@pytest.mark.serial
def test_so_does_one_that_hangs_in_a_spread_cell(part, write, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(IMPATIENT)
    example = Path(__file__).parents[3] / "examples" / "batteries.py"
    (tmp_path / "mine.py").write_text(example.read_text() + HANGS)
    write(scenario(100, islands=2) + 'plant = "mine.py:Hangs"')
    first = part(0, 2, "--spread")
    part(1, 2, "--spread", env={"PYTHONPATH": str(tmp_path)})
    first.ends(3)
    assert "mine.py:Hangs) stopped after" in first.text and "the plant of isle-1" in first.text


@pytest.mark.parametrize(("stopped", "hung"), [(False, (99, "plant")), (True, (98, "monitor"))])
def test_a_monitor_that_is_a_round_behind_is_named_only_if_it_is_stopped(stopped, hung):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as monitor:
        if stopped:
            monitor.send_signal(signal.SIGSTOP)
            os.waitpid(monitor.pid, os.WUNTRACED)
        pages = SimpleNamespace(column={status.DONE: [99, 99, 98], status.PID: [monitor.pid]}.get)
        pages.get = lambda *_: 2.0  # the monitor's last word: time waits for host 1
        group = SimpleNamespace(pages=pages, _names=["node", "plant", "monitor"], _controllers=1)
        try:
            assert ProcessGroup.hung(group) == hung
            assert ProcessGroup.laggard(group) == (None if stopped else 1)
        finally:
            monitor.kill()


PEAK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing spreads the work")


@pytest.mark.serial
@pytest.mark.parametrize("strict", [False, pytest.param(True, marks=PEAK)])
def test_work_that_all_nodes_do_in_one_round_costs_no_verdict(start, write, tmp_path, strict):
    """As at the start or a reinstatement. Each takes under a round, and together they take 18."""
    write(scenario(80, islands=6).replace("round_ms = 20", "round_ms = 80"))
    code = policy(tmp_path, "burn(0.06 * (round == 40))")
    start("out", *code, *["--slowdown", 1] * strict, preexec_fn=keep_to_one_core).ends(0)


@pytest.mark.serial
def test_a_controller_that_is_killed_from_outside_keeps_the_cpu_time_that_it_used(
    start, write, tmp_path
):
    write(scenario(ENDLESS))
    run = start("out", *policy(tmp_path, "burn(0.005)"))
    run.reach(1)

    def newest():
        entries = log.index([run.out])
        return entries[max(entries)].outline()

    wait_for(lambda: log.index([run.out]) and newest().cpu_seconds > 2)
    for process in run.controllers().values():
        process.kill()
    later = newest().rounds + 150
    wait_for(lambda: newest().rounds > later)
    logged = [one.outline().cpu_seconds for one in log.index([run.out]).values()]
    assert newest().cpu_seconds >= max(logged)
