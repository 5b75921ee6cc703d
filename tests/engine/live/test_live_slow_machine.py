"""Where the simulator's own processes are slow, that costs time and never the verdict."""

import pytest
from live_rigs import hijack, scenario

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


@pytest.fixture
def patched(tmp_path):
    def patched(code):
        (tmp_path / "sitecustomize.py").write_text(code)
        return {"PYTHONPATH": str(tmp_path)}

    return patched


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


def test_a_roll_call_lasts_while_processes_keep_answering(start, write, patched):
    write(scenario(20, controllers=8))
    run = start("out", "--wait", 10, env=patched(SLOW_BIRTH.format("1.3 * birth.worker")))
    run.ends(0)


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
