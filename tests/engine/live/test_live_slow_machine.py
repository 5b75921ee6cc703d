"""Where the simulator's own processes are slow, that costs time and never the verdict."""

import pytest
from live_rigs import ENDLESS, hijack, scenario, wait_for

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

A = "isle-0/1"

# The fork server loses its core to each process that it lets through a gate.
PREEMPTED = """
import os, time
write = os.eventfd_write
def slow(*words):
    write(*words)
    time.sleep(0.5 * (b"forkserver" in open("/proc/self/cmdline", "rb").read()))
os.eventfd_write = slow
"""

# A restarted controller never gets its store open.
STUCK_STORE = """
import time
from gridsieve.records.files import RealFile
def replace(*_):
    while True:
        {}
RealFile.replace = replace
"""

# A restarted controller loses its core once it has read the round in which it is back.
PREEMPTED_WHEN_READY = """
import time
from gridsieve.engine.live.processes import controller_worker
made = controller_worker.Restarting
controller_worker.Restarting = lambda *words: time.sleep(0.4 * ("ready" in words)) or made(*words)
"""

SLOW_BIRTH = """
import time
from gridsieve.engine.live.processes import forks
become = forks.become
forks.become = lambda plan, birth, *more: (time.sleep({}), become(plan, birth, *more))
"""

# The limit on processes is just what a run of six workers asks for.
CRAMPED = """
import os, psutil
from gridsieve.system import cgroups
cgroups.room = lambda kind, *more, room=cgroups.room: 28 if kind == "pids" else room(kind, *more)
def fork(fork=os.fork):
    if len(psutil.Process().children()) >= 6:
        raise BlockingIOError(11, "Resource temporarily unavailable")
    return fork()
if b"forkserver" in open("/proc/self/cmdline", "rb").read():
    os.fork = fork
"""


@pytest.mark.parametrize("mishap", [PREEMPTED, PREEMPTED_WHEN_READY], ids=["server", "controller"])
def test_a_restart_is_dated_before_its_first_row(start, write, patched, mishap):
    crash = {"at": 60, "until": 80, "do": "crash", "nodes": [A]}
    write(scenario(200, hijack(20, "isle-0/0"), crash))
    run = start("out", env=patched(mishap))
    run.ends(0)
    (hit,) = run.rows("events", do="crash")
    assert min(round for round in run.rounds_of(A) if round > 60) - hit["until"] in (0, 1)


def test_time_waits_for_restarts_that_take_longer_than_their_period(start, write, patched):
    write(scenario(160, {"at": 30, "until": 150, "period": 20, "do": "crash", "nodes": [A]}))
    run = start("out", env=patched(SLOW_BIRTH.format("0.6 * bool(birth.restart)")))
    run.ends(0)
    assert sorted(row["round"] for row in run.rows("events")) == [*range(30, 150, 20)]
    assert run.rounds_of(A) & set(range(40, 130))


@pytest.mark.parametrize(("hang", "status"), [("time.sleep(1)", 0), ("pass", 3)])
def test_a_restart_that_computes_for_ever_is_no_slow_disk(start, write, patched, hang, status):
    crash = {"at": 60, "until": 80, "do": "crash", "nodes": [A], "disk": "empty"}
    write(scenario(ENDLESS, crash))
    run = start("out", "--open-ended", env=patched(STUCK_STORE.format(hang)))
    if status:
        run.says(f"{A} ended in round")
    else:
        run.reach(300)
        operator.stop(run.out)
    run.ends(status)


def test_a_roll_call_lasts_while_processes_keep_answering(start, write, patched):
    write(scenario(20, controllers=8))
    run = start("out", "--wait", 10, env=patched(SLOW_BIRTH.format("1.3 * birth.worker")))
    run.ends(0)


SLOW_TO_LOAD = """
import time
if b"forkserver" in open("/proc/self/cmdline", "rb").read():
    end = time.monotonic() + 5
    while time.monotonic() < end:
        pass
"""


def test_and_while_the_fork_server_loads_its_code(start, write, patched):
    write(scenario(20))
    start("out", "--wait", 4, env=patched(SLOW_TO_LOAD)).ends(0)


def test_it_ends_once_none_has_for_the_wait(start, write, patched):
    write(scenario(20))
    run = start("out", "--wait", 1, env=patched(SLOW_BIRTH.format("600 * (birth.worker == 1)")))
    run.ends(3)
    assert "roll call: no answer from" in run.text and A in run.text


STOPPED_SPARE = """
import os, signal
from gridsieve.engine.live.processes import forks

def become(plan, birth, *more, become=forks.become):
    if birth.restart and not os.path.exists(__file__ + ".stopped"):
        os.mkdir(__file__ + ".stopped")
        os.kill(os.getpid(), signal.SIGSTOP)
    become(plan, birth, *more)

forks.become = become
"""


def test_a_restart_whose_process_is_stopped_beforehand_gets_another(start, write, patched):
    write(scenario(100, {"at": 30, "until": 60, "do": "crash", "nodes": [A]}))
    run = start("out", "--wait", 15, env=patched(STOPPED_SPARE))
    run.ends(0)
    assert run.rounds_of(A) >= set(range(90, 100))
    assert list(run.out.parent.glob("*.stopped"))


def test_all_hosts_wait_for_one_whose_processes_keep_answering(part, write, patched):
    write(scenario(20, islands=3, controllers=8))
    slow = patched(SLOW_BIRTH.format("2.4 * birth.worker"))
    hosts = [part(at, 3, "--wait", 9, env=slow if at == 1 else None) for at in range(3)]
    for host in hosts:
        host.ends(0)


def test_one_that_gets_no_further_leaves_its_islands_to_the_others(part, write, patched):
    write(scenario(20, islands=3))
    stuck = part(2, 3, "--wait", 5, env=patched(SLOW_BIRTH.format(600)))
    first, second = (part(at, 3, "--wait", 600) for at in range(2))
    stuck.ends(3)
    assert "roll call" in stuck.text
    for command in first, second:
        command.ends(0)
    assert len(first.rows("plant")) == 3 * 4 * 20


def test_an_injected_crash_forks_nothing_ahead_without_room_for_that(start, write, patched):
    write(scenario(ENDLESS))
    run = start("out", env=patched(CRAMPED))
    run.says("started")
    event = operator.inject(
        run.out, {"do": "crash", "island": "isle-0", "count": 3, "for": 5}
    ).event
    wait_for(lambda: run.logged() > event.until)
    operator.stop(run.out)
    run.ends(0)
    assert len(run.rows("events", do="crash")) == 3


# A restarted controller's store opens only in round 150. Meanwhile it may be stopped for a moment.
SLOW_STORE = """
import os, subprocess, time
from gridsieve.engine.live.processes import controller_worker

def timer(clock, *more, timer=controller_worker.SyncTimer):
    if restarts:
        subprocess.run({!r}, shell=True)
        while clock.position() < 150:
            time.sleep(0.01)
    return timer(clock, *more)

restarts, made = [], controller_worker.Restarting
controller_worker.Restarting = lambda *words: restarts.append(words) or made(*words)
controller_worker.SyncTimer = timer
"""


@pytest.mark.parametrize("by", ["a signal", "an event"])
def test_a_pause_does_not_make_time_wait_for_a_store_to_open(start, write, patched, by):
    events = [{"at": 20, "until": 30, "do": "crash", "nodes": [A]}]
    signals = "kill -STOP $PPID; sleep 0.3; kill -CONT $PPID"
    if by == "an event":
        events, signals = [*events, {"at": 50, "until": 60, "do": "pause", "nodes": [A]}], ":"
    write(scenario(200, *events))
    run = start("out", env=patched(SLOW_STORE.format(signals)))
    run.ends(0)
    assert run.manifest["slow_code"] == []
    assert min(run.rounds_of(A) - set(range(30))) >= 149
