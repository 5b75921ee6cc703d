"""Whole runs of real processes on one machine."""

import os
import resource
import signal
import socket
from functools import partial

import psutil
import pytest
from live_rigs import ENDLESS, during, hijack, scenario, wait_for
from processes import alive

from gridsieve.records import store
from gridsieve.records.rounding import rounded

pytestmark = pytest.mark.serial


def test_crashes_and_pauses_are_real_and_two_runs_share_a_machine(start, write):
    crash = {"at": 70, "until": 130, "do": "crash", "nodes": ["isle-0/1"]}
    pause = {"at": 70, "until": 130, "do": "pause", "nodes": ["isle-0/3"]}
    write(scenario(180, hijack(45, "isle-0/0"), crash, pause))
    run, beside = start("one"), start("two")
    run.says("started")
    before = run.controllers()
    assert sorted(before) == [f"isle-0/{place}" for place in range(4)]
    wait_for(lambda: not alive([before["isle-0/1"]]))
    wait_for(lambda: before["isle-0/3"].status() == psutil.STATUS_STOPPED)
    assert wait_for(lambda: run.controllers().get("isle-0/1")).pid != before["isle-0/1"].pid
    for command in (run, beside):
        command.ends(0, 1, 3)  # how many rounds a busy machine misses is not at issue here
        assert command.manifest["failures"] == []
        assert command.manifest["rounds_run"] == 180
        assert command.isolations() == {(f"isle-0/{place}", "isle-0/0") for place in (1, 2, 3)}
        assert len(command.rows("plant")) == 4 * 180
        for hit in command.rows("events"):
            if hit["do"] != "hijack":
                ran = command.rounds_of(hit["node"])
                assert hit["round"] >= 70 and hit["until"] >= 130
                assert not ran & set(range(hit["round"] + 1, 130))
                assert max(ran) > 130
    reloaded = run.rows("verdicts", observer="isle-0/1", verdict="hijacked")
    assert [row["round"] >= 130 for row in reloaded] == [False, True]
    assert store.read(run.out / "state/isle-0/1").notices
    assert not (run.out / "records").exists()


def test_each_controller_is_a_small_process_with_one_socket_on_loopback(start, write):
    write(scenario(ENDLESS, hijack(45, "isle-0/0")))
    run = start("out")
    run.says("isolated")
    controllers = run.controllers()
    assert len({process.pid for process in controllers.values()}) == 4
    for process in controllers.values():
        (only,) = process.net_connections("all")
        assert (only.type, only.laddr.ip) == (socket.SOCK_DGRAM, "127.0.0.1")
        assert not any("numpy" in m.path or "arrow" in m.path for m in process.memory_maps())


@pytest.mark.parametrize("spare_survives", [True, False])
def test_a_restart_is_forked_ahead_but_reads_its_disk_only_then(start, write, spare_survives):
    crash = {"at": 170, "until": 180, "do": "crash", "nodes": ["isle-0/1"]}
    write(scenario(230, hijack(150, "isle-0/0"), crash))
    run = start("out", "--slowdown", 1)
    run.says("started")
    first, before = run.controllers()["isle-0/1"], set(run.family())
    (spare,) = wait_for(lambda: set(run.family()) - before)
    assert run.controllers()["isle-0/1"] == first
    if not spare_survives:
        spare.kill()
    wait_for(lambda: not alive([first]))
    assert (wait_for(lambda: run.controllers().get("isle-0/1")) == spare) == spare_survives
    run.ends(0, 1, 3)
    assert run.manifest["failures"] == []
    _, reloaded = run.rows("verdicts", observer="isle-0/1", verdict="hijacked")
    assert reloaded["round"] == min(run.rounds_of("isle-0/1") - set(range(180)))


def test_nothing_outlives_a_killed_launcher(start, write):
    write(scenario(ENDLESS, {"at": 5, "do": "pause", "nodes": ["isle-0/2"]}))
    run = start("out")
    run.says("started")
    paused = run.controllers()["isle-0/2"]
    wait_for(lambda: paused.status() == psutil.STATUS_STOPPED)
    family = run.family()
    run.process.kill()
    wait_for(lambda: not alive(family), 10)


def test_faults_from_outside_are_measured_and_the_promises_hold(start, write, mishaps):
    write(scenario(560, hijack(45, "isle-0/0"), controllers=6))
    run = start("out", "--slowdown", 1, env=mishaps.env())
    run.says("isolated")
    controllers, (plant, _) = run.controllers(), run.others()
    spans = {}
    for name, begin, end in [
        ("one", controllers["isle-0/1"].suspend, controllers["isle-0/1"].resume),
        ("all", lambda: run.signal_all(signal.SIGSTOP), lambda: run.signal_all(signal.SIGCONT)),
        ("plant", plant.suspend, plant.resume),
    ]:
        run.wait(20)
        spans[name] = during(run, 40, begin, end)
    during(run, 120, mishaps.slow_disk.touch, mishaps.slow_disk.unlink)
    controllers["isle-0/2"].kill()
    run.says("isle-0/2 was killed")
    run.ends(0)

    assert spans["one"] <= run.covered("skipped", node="isle-0/1")
    assert not spans["one"] & run.covered("skipped", node="isle-0/3")
    for node in controllers:
        assert spans["all"] <= run.covered("skipped", node=node)
        assert not spans["all"] & run.rounds_of(node)
        assert spans["plant"] <= run.covered("no_plant", node=node)
    assert run.faults("slow_sync")
    (lost,) = run.faults("lost")
    assert (lost["node"], lost["until"]) == ("isle-0/2", None)
    assert lost["round"] == max(run.rounds_of("isle-0/2")) + 1
    assert len(run.rows("plant")) == 6 * 560
    assert {subject for _, subject in run.isolations()} == {"isle-0/0"}
    commanded = run.rows("rounds", node="isle-0/3")
    for row in run.rows("plant", node="isle-0/3"):  # a plant that catches up knows no future
        before = {earlier["setpoint"] for earlier in commanded if earlier["round"] < row["round"]}
        assert row["setpoint"] in rounded([*before, 1.0])


SLOW_AT_THE_LIE = """
import os, signal, subprocess, time
from gridsieve.control.screened import Screened
class Mine(Screened):
    done = False
    def __init__(self, site, options):
        super().__init__(site, options)
        self.hit = {hit}
    def prepare(self, own, message):
        if self.hit and message.round >= 60 and not self.done:
            self.done, until = True, time.monotonic() + 0.8
            {delay}
        super().prepare(own, message)
"""
BURN = "while time.monotonic() < until: pass"


@pytest.mark.parametrize(
    ("hit", "delay"),
    [("site.index == 1", "time.sleep(0.8)"), ("site.index == 1", BURN), ("True", BURN)],
    ids=["one sleeps", "one burns", "all burn"],
)
def test_slow_code_is_no_fault(start, write, tmp_path, hit, delay):
    """The test above holds with gaps of the same length. The monitor shares the one core."""
    (tmp_path / "mine.py").write_text(SLOW_AT_THE_LIE.format(hit=hit, delay=delay))
    write(scenario(130, hijack(60, "isle-0/0")))
    one_core = partial(os.sched_setaffinity, 0, {max(os.sched_getaffinity(0))})
    run = start("out", "--policy", "mine.py:Mine", "--slowdown", 1, preexec_fn=one_core)
    run.ends(1, 3)
    gap = set(range(70, 95))
    assert not gap & run.rounds_of("isle-0/1")
    assert len(gap & run.covered("skipped") | gap & run.covered("slow_sync")) < 10
    assert run.summary["promises"]["caught"] != "held"
    assert "isle-0/1" in run.text


def test_slow_code_cannot_pass_for_other_programs_by_being_spread_thin(start, write, tmp_path):
    """Each of 32 controllers takes under a round, and together they take over 20."""
    delay = "until = time.thread_time() + 0.016\n            while time.thread_time() < until: pass"
    (tmp_path / "mine.py").write_text(SLOW_AT_THE_LIE.format(hit="True", delay=delay))
    write(scenario(130, islands=8))
    one_core = partial(os.sched_setaffinity, 0, {max(os.sched_getaffinity(0))})
    run = start("out", "--policy", "mine.py:Mine", "--slowdown", 1, preexec_fn=one_core)
    run.ends(3)
    assert not set(range(62, 72)) & run.covered("skipped", detail="")
    assert "no fault accounts for that" in run.text


def test_a_controller_that_ends_in_any_other_way_is_the_simulators_failure(start, write):
    write(scenario(ENDLESS))
    run = start("out")
    run.reach(20)
    family = run.family()
    run.controllers()["isle-0/2"].send_signal(signal.SIGSEGV)
    run.ends(3)
    assert not alive(family)
    (failure,) = run.manifest["failures"]
    assert failure.startswith("isle-0/2 ended") and "Segmentation fault" in failure
    assert len(run.rows("plant")) == 4 * run.manifest["rounds_run"] > 0
    assert not run.faults("lost", node="isle-0/2")


def test_nobody_waits_for_a_stopped_launcher(start, write):
    write(scenario(150))
    run = start("out", "--slowdown", 1)
    run.reach(30)
    resume = partial(run.process.send_signal, signal.SIGCONT)
    span = during(run, 80, partial(run.process.send_signal, signal.SIGSTOP), resume)
    run.ends(0)
    assert len(span & run.rounds_of("isle-0/0")) > len(span) / 2


@pytest.mark.parametrize("options", [(), ("--slowdown", 1)])
def test_rounds_that_grow_dear_are_waited_for_within_a_budget_unless_a_slowdown_was_given(
    start, write, tmp_path, options
):
    (tmp_path / "mine.py").write_text(
        "import time\n"
        "from gridsieve.control.baselines import Average\n"
        "class Mine(Average):\n"
        "    def prepare(self, own, message):\n"
        "        time.sleep(0.035 * (message.round > 100))\n"
        "        super().prepare(own, message)\n"
    )
    write(scenario(260))
    run = start("out", "--policy", "mine.py:Mine", *options)
    run.ends(0, 1, 3)
    missing = 1 - len(run.rows("rounds")) / (4 * 260)
    if options:
        assert run.summary["slowdown"] == 1 and run.manifest["paces"] == [] and missing > 0.2
    else:
        given_up = [one["round"] for one in run.manifest["slow_code"] if not one["awaited"]]
        assert len(given_up) == 4 and min(given_up) > 140 and not run.summary["real_time"]
        assert sum(row["round"] < min(given_up) for row in run.rows("rounds")) == 4 * min(given_up)


def test_a_policy_that_raises_ends_the_run_with_its_traceback(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.control.screened import Screened\n"
        "class Mine(Screened):\n"
        "    def rule(self, message):\n"
        "        if message.round > 40:\n"
        "            raise ValueError('out of ideas')\n"
        "        return super().rule(message)\n"
    )
    write(scenario(ENDLESS))
    run = start("out", "--policy", "mine.py:Mine")
    run.ends(3)
    (failure,) = run.manifest["failures"]
    for text in (failure, run.text):
        assert "isle-0/" in text and "mine.py" in text and "out of ideas" in text


def test_the_roll_call_names_a_controller_that_never_answers(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(
        "import time\n"
        "from gridsieve.control.baselines import Average\n"
        "class Mine(Average):\n"
        "    def __init__(self, site, options):\n"
        "        super().__init__(site, options)\n"
        "        time.sleep(1000 * (site.index == 3))\n"
    )
    write(scenario(100))
    run = start("out", "--policy", "mine.py:Mine", "--hosts", "localhost", "--wait", 3)
    run.ends(3)
    assert "roll call: no answer from" in run.text and "isle-0/3" in run.text
    assert run.manifest["rounds_run"] == 0


def test_too_few_descriptors_are_refused_with_the_fix(start, write):
    write(scenario(100, islands=30))
    run = start("out", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100)))
    run.ends(2)
    assert "ulimit -n" in run.text
    assert not run.out.exists()


def test_so_is_a_limit_on_the_size_of_files(start, write):
    write(scenario(100))
    run = start("out", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 27,) * 2))
    run.ends(2)
    assert "ulimit -f unlimited" in run.text
