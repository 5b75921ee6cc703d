"""Signals from outside, slow starts and a stalled terminal cost no verdict."""

import os
import signal
from functools import partial

import pytest
from live_rigs import NAMES, hijack, scenario, wait_for
from machine_share import free_port

from gridsieve import scenario as scenarios
from gridsieve.engine.progress import Silent
from gridsieve.records import log
from gridsieve.runner import recording

pytestmark = pytest.mark.serial

A = "isle-0/1"
FIXED = "--slowdown", 1
CRASH = {"at": 40, "until": 80, "do": "crash", "nodes": [A]}

POLICY = """
import os, time
from gridsieve.control.screened import Screened
class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.due = True
        {start}
    def judge(self, own, neighbor):
        {round}
        return super().judge(own, neighbor)
"""


def policy(folder, start="pass", round="pass"):
    (folder / "mine.py").write_text(POLICY.format(start=start, round=round))
    return "--policy", "mine.py:Mine"


def test_a_plain_kill_is_a_measured_fault(start, write):
    write(scenario(120))
    run = start("out", *FIXED)
    run.reach(20)
    run.controllers()[A].terminate()
    run.ends(0)
    assert [row["node"] for row in run.faults("lost")] == [A]
    assert run.summary["rounds_run"] == 120


# While a thread is stuck in a disk, the kernel tells a parent of no stop and no death.
UNTOLD = """
import os
waitpid = os.waitpid
os.waitpid = lambda pid, how: (0, 0) if pid < 0 and os.path.exists("hung") else waitpid(pid, how)
"""


@pytest.fixture
def hung(start, write, tmp_path):
    def hung(*events):
        (tmp_path / "sitecustomize.py").write_text(UNTOLD)
        write(scenario(160, *events))
        run = start("out", *FIXED, env={"PYTHONPATH": str(tmp_path)})
        run.reach(10)
        (tmp_path / "hung").touch()
        return run

    return hung


def test_a_kill_or_a_stop_is_measured_while_a_disk_hangs(hung):
    run = hung()
    nodes = run.controllers()
    nodes[A].kill()
    nodes["isle-0/2"].suspend()
    run.wait(40)
    nodes["isle-0/2"].resume()
    run.ends(0)
    assert run.faults("lost", node=A) and len(run.covered("skipped", node="isle-0/2")) >= 30


def test_a_crash_lasts_while_a_disk_keeps_the_killed_process_alive(hung):
    run = hung(CRASH, CRASH | {"at": 100, "until": 110})
    run.ends(0)
    assert run.rows("events", event=0)[0]["until"] == 160
    assert run.faults("slow_sync", node=A, round=80)


def test_a_paused_node_stays_so_when_the_shell_wakes_the_whole_run(start, write):
    write(scenario(160, CRASH | {"do": "pause", "at": 20, "until": 140}))
    run = start("out", *FIXED)
    run.reach(50)
    node = run.controllers()[A]
    server = node.parent()
    server.suspend()  # so that the node is awake before its parent can see that
    node.resume()
    run.wait(10)
    server.resume()
    wait_for(lambda: node.status() == "stopped", 1)
    run.ends(0)
    assert not run.rounds_of(A) & set(range(45, 140))


LINGERS = """
import os, time
from gridsieve.attacks import Attack
class Lingers(Attack):
    def tamper(self, slot, packet):
        while self.round >= 70 and os.path.exists("frozen"):
            open("inside", "w").close()
            time.sleep(0.001)
        return [b"nonsense"]
"""


@pytest.mark.parametrize("do", ["pause", "crash"])
def test_a_late_signal_counts_from_after_the_round_that_its_node_has_skipped_to(
    start, write, tmp_path, do
):
    """After a freeze, the node wakes first, and is inside a round when its parent stops it."""
    (tmp_path / "mine.py").write_text(LINGERS)
    lingers = {"at": 0, "do": "hijack", "nodes": [A], "attack": "mine.py:Lingers"}
    write(scenario(200, CRASH | {"do": do, "at": 70, "until": 160}, lingers))
    run = start("out", *FIXED)
    run.reach(20)
    node = run.controllers()[A]
    run.signal_all(signal.SIGSTOP)
    (tmp_path / "frozen").touch()
    run.reach(90)
    for process in set(run.family()) - {node, node.parent()}:
        process.resume()
    run.wait(3)
    node.resume()
    wait_for((tmp_path / "inside").exists, 10)
    run.signal_all(signal.SIGCONT)
    wait_for(lambda: node.status() == "stopped" if do == "pause" else not node.is_running())
    (tmp_path / "frozen").unlink()
    run.ends(0)
    (hit,) = run.rows("events", event=0)
    assert max(90, *run.rounds_of(A) & set(range(160))) < hit["round"] < hit["until"]


def test_a_crash_lasts_through_the_round_whose_messages_the_restart_drops(start, write):
    """Rounds are so long that it is ready in the round in which it was started."""
    write(scenario(24, CRASH | {"at": 4, "until": 12}, hijack(12, "isle-0/0") | {"until": 13}))
    run = start("out", "--slowdown", 15)
    run.ends(0)
    (crash,) = run.rows("events", event=0)
    assert 12 < crash["until"] <= min(round for round in run.rounds_of(A) if round > 4)


LATE = """
import sys
from gridsieve.engine.live.processes import controller_worker
def late(gate, wait=controller_worker.wait_for):
    wait(gate)
    caller = sys._getframe(1).f_locals
    if "node" in caller and caller["kit"].place == 1:
        caller["clock"].read()
        caller["clock"].wait(5.0)
controller_worker.wait_for = late
"""


def test_a_node_that_is_late_for_round_0_reads_what_was_sent_since(start, write, tmp_path):
    lie = {"at": 1, "until": 2, "do": "hijack", "nodes": ["isle-0/0"], "attack": "garbage"}
    write(scenario(30, lie))
    options = policy(tmp_path)
    with (tmp_path / "mine.py").open("a") as file:
        file.write(LATE)
    run = start("out", "--slowdown", 4, *options)
    run.ends(0)
    assert min(run.rounds_of(A)) >= 4 and (A, "isle-0/0") in run.isolations()


LATE_SERVER = """
from gridsieve.engine.live.processes.forkserver import ForkServer
apply = ForkServer._apply
ForkServer._apply = lambda self, *step: (self._clock.wait(66.0), apply(self, *step))
"""


def test_a_node_is_down_for_a_round_however_late_its_kill_came(start, write, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(LATE_SERVER)
    write(scenario(120, CRASH | {"at": 60, "until": 61, "disk": "old"}))
    run = start("out", *FIXED, env={"PYTHONPATH": str(tmp_path)})
    run.ends(0)
    (crash,) = run.rows("events")
    assert 61 < crash["round"] < crash["until"] and crash["round"] not in run.rounds_of(A)


def test_a_crash_lasts_until_a_slow_disk_has_let_the_node_start(start, write, mishaps):
    write(scenario(200, CRASH | {"disk": "empty"}))
    run = start("out", *FIXED, env=mishaps.env())
    run.reach(50)
    mishaps.slow_disk.touch()
    run.ends(0)
    (crash,) = run.rows("events")
    assert 90 < crash["until"] <= min(round for round in run.rounds_of(A) if round > 80)


def slow_restart(folder, seconds):
    """Its first restart is slow."""
    start = (
        f"if site.index == 1 and os.path.exists('slow'): os.remove('slow'); time.sleep({seconds})"
    )
    mark = "if 20 <= own.round < 40: open('slow', 'w').close()"
    return policy(folder, start, mark)


@pytest.mark.parametrize("pace", [FIXED, ()], ids=["strict", "waiting"])
@pytest.mark.parametrize("later", [[], [CRASH | {"at": 120, "until": 125}]], ids=["once", "again"])
def test_but_not_until_a_slow_policy_is_ready(start, write, tmp_path, pace, later):
    write(scenario(200, CRASH, *later))
    run = start("out", *pace, *slow_restart(tmp_path, 2.5))
    run.ends(3)
    assert run.rows("events", event=0)[0]["until"] < 100
    assert f"too slow to start after a crash: {A}" in " ".join(run.summary["notes"])


WRONG_FOR_A_WHILE = """
    def report(self, message):
        voltage, share = super().report(message)
        return voltage, share + 0.007 * (message.sender == 1 and 244 <= message.round < 247)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the start counts with the crash")
def test_a_start_of_7_rounds_gains_a_policy_no_time_to_agree(start, write, tmp_path):
    write(scenario(260, CRASH | {"at": 30, "until": 40}))
    options = policy(tmp_path, "time.sleep(0.14)")
    with (tmp_path / "mine.py").open("a") as file:
        file.write(WRONG_FOR_A_WHILE)
    run = start("out", *FIXED, *options)
    run.process.wait(120)
    assert run.summary["promises"]["agreement"] == "broken"


def greets_late():
    """Only after a crash."""
    late = "read _; [ -e started ] && sleep 0.6; touch started;"
    return program("true").replace("read _;", late).replace("timeout_s = 1", "timeout_s = 30")


def test_nor_until_a_slow_program_is(start, write):
    write(scenario(160, CRASH) + greets_late())
    run = start("out", *FIXED)
    run.ends(3)
    assert run.rows("events")[0]["until"] < 100 and run.manifest["slow_starts"]


def test_time_that_waits_does_so_for_a_start_too(start, write):
    write(scenario(160, CRASH) + greets_late())
    run = start("out")
    run.ends(0)
    assert min(round for round in run.rounds_of(A) if round >= 80) < 100


def test_slow_code_does_not_pass_for_the_thaw_after_a_freeze(start, write, tmp_path):
    """All burn the one core that they share, until each has missed 11 rounds: one too many."""
    write(scenario(200))
    burn = "due = self.due and os.path.exists('slow'); self.due &= not due"
    burn += "\n        end, cpu = time.monotonic() + 0.241 * due, time.thread_time() + 0.03 * due"
    burn += "\n        while time.monotonic() < end or time.thread_time() < cpu: pass"
    run = start("out", *FIXED, *policy(tmp_path, round=burn))
    run.reach(20)
    for process in run.controllers().values():
        process.cpu_affinity(process.cpu_affinity()[:1])
    run.signal_all(signal.SIGSTOP)
    (tmp_path / "slow").touch()
    run.wait(60)
    run.signal_all(signal.SIGCONT)
    run.ends(3)
    assert "no fault accounts for that" in run.text


def test_nor_does_code_that_yields_its_core_pass_for_one_that_is_kept_from_it(
    start, write, tmp_path
):
    write(scenario(150))
    wait = "if own.round >= 80 and self.due and self.site.index == 1:"
    wait += "\n            self.due, child = False, subprocess.Popen(BUSY)"
    wait += "\n            while child.poll() is None: os.sched_yield()"
    options = policy(tmp_path, "self.site = site", wait)
    with (tmp_path / "mine.py").open("a") as file:
        file.write("import subprocess\nBUSY = 'timeout', '0.7', 'sh', '-c', 'while :; do :; done'")
    pin = partial(os.sched_setaffinity, 0, {max(os.sched_getaffinity(0))})
    run = start("out", *FIXED, *options, preexec_fn=pin)
    run.ends(3)
    assert f"rows of the controller {A} are missing" in run.text


def sleeps(folder, seconds, round):
    once = f"if self.due and self.site.index == 1 and own.round >= {round}:"
    once += "\n            self.due = False; os.symlink(str(own.round), 'slept')"
    once += f"; time.sleep({seconds})"
    return policy(folder, "self.site = site", once)


def for_good(do):
    return {"at": 40, "do": do, "nodes": [A]}


@pytest.mark.parametrize("pace", [("--slowdown", 2), ()], ids=["strict", "waiting"])
def test_a_policy_that_hangs_in_the_last_rounds_fails_the_run(start, write, tmp_path, pace):
    write(scenario(40))
    run = start("out", *pace, *sleeps(tmp_path, 1000, 32))
    run.ends(3)
    assert f"{A} hangs" in run.text


@pytest.mark.parametrize("do", ["crash", "pause"])
def test_so_does_one_that_hangs_just_before_a_crash_or_a_pause(start, write, tmp_path, do):
    write(scenario(60, for_good(do)))
    run = start("out", *sleeps(tmp_path, 1000, 35))
    run.ends(3)
    assert f"{A} hangs: it never finished round {os.readlink(tmp_path / 'slept')}" in run.text
    assert run.rows("events")[0]["round"] == 40


@pytest.mark.parametrize("pace", [("--slowdown", 2), ()], ids=["strict", "waiting"])
@pytest.mark.parametrize("do", ["crash", "pause", None])
def test_a_policy_that_is_only_slow_then_is_not_blamed(start, write, tmp_path, pace, do):
    write(scenario(60, for_good(do)) if do else scenario(40))
    run = start("out", *pace, *sleeps(tmp_path, 0.5, 33))
    run.ends(0)
    assert (tmp_path / "slept").is_symlink()


def program(answers_if):
    script = f"read _; echo ready; while read r _ u _; do {answers_if} && echo $r $u; done"
    return f'[[program]]\nnodes = ["{A}"]\ncommand = ["sh", "-c", "{script}"]\ntimeout_s = 1\n'


def test_a_program_that_hangs_in_the_last_rounds_is_waited_for(start, write):
    write(scenario(60) + program("[ $r -lt 52 ]"))
    run = start("out", "--slowdown", 2)
    run.ends(3)
    assert "gave no answer in 1 s" in run.text


@pytest.mark.parametrize("do", ["crash", "pause"])
def test_so_is_one_that_hangs_just_before_a_crash_or_a_pause(start, write, do):
    hangs = program("[ $r -lt 35 ]").replace("timeout_s = 1", "timeout_s = 30")
    write(scenario(60, {"at": 40, "do": do, "nodes": [A]}) + hangs)
    run = start("out", "--slowdown", 2)
    run.ends(3)
    assert "gave no answer in 30 s" in run.text


def test_or_before_a_kill_from_outside(start, write, tmp_path):
    write(scenario(100) + program("{ [ $r -lt 35 ] || ! touch hung; }"))
    run = start("out", "--slowdown", 4)
    run.reach(20)
    node = run.controllers()[A]
    wait_for(lambda: (tmp_path / "hung").exists() and node.status() == "sleeping")
    node.kill()
    run.ends(3)
    assert "gave no answer in 1 s" in run.text


@pytest.mark.parametrize("do", ["crash", "pause"])
def test_but_a_slow_answer_neither_moves_the_event_nor_fails_the_run(start, write, tmp_path, do):
    slow = program("{ [ $r != 37 ] || { sleep 1; touch answered; }; }").replace("_s = 1", "_s = 30")
    write(scenario(50, {"at": 40, "do": do, "nodes": [A]}) + slow)
    run = start("out", "--slowdown", 2)
    run.ends(0)
    assert run.rows("events")[0]["round"] < 45 and (tmp_path / "answered").exists()


def test_a_node_that_gets_ready_during_a_pause_runs_only_after_it(start, write, tmp_path):
    """As after ``fg``, it runs until its parent has seen that and stopped it again."""
    greets = program("true").replace("read _;", "while [ -e slow ]; do sleep 0.01; done; read _;")
    events = CRASH | {"at": 20, "until": 25}, CRASH | {"do": "pause", "at": 30, "until": 100}
    write(scenario(120, *events) + greets.replace("timeout_s = 1", "timeout_s = 30"))
    run = start("out", "--slowdown", 2)
    run.reach(1)
    server = run.controllers()[A].parent()
    (tmp_path / "slow").touch()
    run.reach(40)
    (node,) = wait_for(lambda: [one for one in server.children() if one.status() == "stopped"])
    server.suspend()
    (tmp_path / "slow").unlink()
    node.resume()
    run.wait(20)
    server.resume()
    run.ends(0)
    assert max(run.rounds_of(A)) > 100 and not run.rounds_of(A) & set(range(30, 100))


def test_a_caller_that_ignores_sigchld_is_shown_no_error(tmp_path, capfd):
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        recording.record(scenarios.loads(scenario(20)), tmp_path, slowdown=1)
    finally:
        signal.signal(signal.SIGCHLD, before)
    assert "Traceback" not in capfd.readouterr().err


BURNS_IN_EACH_ROUND = """
import time
from gridsieve.control.screened import Screened
class Mine(Screened):
    def prepare(self, own, message):
        super().prepare(own, message)
        end = time.thread_time() + 0.0009
        while time.thread_time() < end: pass
"""


def test_hosts_on_one_machine_leave_room_for_each_other(start, write, tmp_path):
    """Each needs under half of the one core. What both burn takes a slowdown of 1.44 by itself."""
    write(scenario(40, islands=2).replace("round_ms = 20", "round_ms = 10"))
    (tmp_path / "mine.py").write_text(BURNS_IN_EACH_ROUND)
    hosts = "--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--spread", "--slowdown", 1
    pin = partial(os.sched_setaffinity, 0, {max(os.sched_getaffinity(0))})
    run = start("out", *hosts, "--policy", "mine.py:Mine", preexec_fn=pin)
    run.ends(0, 3)  # other programs may crowd that core
    assert float(run.text.partition("it needs --slowdown ")[2].split()[0]) > 1.44


def test_the_log_goes_on_while_progress_cannot_be_shown(tmp_path):
    class Stalled(Silent):
        def advanced(self, round):
            waits.append(wait_for(lambda: len(log.index([tmp_path])) > 4, 10))

    waits = []
    recording.record(scenarios.loads(scenario(150)), tmp_path, slowdown=1, progress=Stalled())
    assert waits


# The interpreter has put the default handlers back by the time that it clears its modules.
AT_THE_VERY_END = """
import os, signal, sys
class Last:
    def __del__(self, kill=os.kill, words=(os.getpid(), signal.SIGINT)):
        kill(*words)
last = "run" in sys.orig_argv and Last()
"""


def test_ctrl_c_after_the_verdict_leaves_its_status(start, write, tmp_path):
    write(scenario(40))
    (tmp_path / "sitecustomize.py").write_text(AT_THE_VERY_END)
    heeded = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)
    run = start("out", env={"PYTHONPATH": str(tmp_path)}, preexec_fn=heeded)
    run.ends(0)
    assert run.summary["status"] == "held"
