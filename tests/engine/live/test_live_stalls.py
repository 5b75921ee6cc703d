"""A stall or a delay at the worst moment changes no verdict."""

import shutil
import signal
import time

import pytest
from live_rigs import ENDLESS, hijack, scenario

from gridsieve.control.trust.records import Record
from gridsieve.engine.live import operator
from gridsieve.records import log, store

pytestmark = pytest.mark.serial

SPREAD = "--spread", "--slowdown", 1

SLEEPER = """
import time
from gridsieve.control.screened import Screened
class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.due, self.keeps_messages = site.index == 1, False  # it reads as the product does
    def judge(self, own, neighbor):
        if self.due and own.round >= {at}:
            self.due = False
            time.sleep({seconds})
        return super().judge(own, neighbor)
"""


def test_a_controller_that_sleeps_leaves_its_island_inconclusive(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(SLEEPER.format(at=60, seconds=0.5))
    write(scenario(130, hijack(60, "isle-0/0")))
    run = start("out", "--policy", "mine.py:Mine", "--slowdown", 1)
    run.ends(3)
    assert "rows of the controller isle-0/1 are missing" in run.text


def test_a_verdict_never_predates_its_lie(start, write, tmp_path):
    """The controller stalls with datagrams unread, and meanwhile the lie comes in behind them."""
    (tmp_path / "mine.py").write_text(SLEEPER.format(at=56, seconds=0.14))
    text = scenario(100, hijack(60, "isle-0/0"), controllers=9).replace("[3, 3]", "[8, 8]")
    write(text + "[network]\nduplicate = 1.0\n")
    run = start("out", "--policy", "mine.py:Mine", "--slowdown", 1)
    run.ends(0, 3)
    assert max(row["late_ms"] for row in run.rows("rounds", node="isle-0/1")) >= 140
    (verdict,) = run.rows("verdicts", observer="isle-0/1", verdict="hijacked")
    records = map(Record, store.read(run.out / "state/isle-0/1").notices)
    (accused,) = [record.round for record in records if record.accuser == 1]
    assert verdict["round"] >= accused >= 60 and run.summary["false_isolations"] == 0


SLOW_TO_ANSWER = """
import asyncio, os
from gridsieve.engine.cluster.contacts import Contacts
async def slowly(self, request, vote=Contacts._vote):
    await asyncio.sleep(1.5 * os.path.exists("slow"))
    return await vote(self, request)
Contacts._vote = slowly
"""


def test_a_replacement_waits_for_a_slow_backup_and_resumes_its_plant(part, write, tmp_path):
    step = {"at": 40, "do": "load", "island": "isle-0", "scale": 1.3}
    write("open_ended = true\n" + scenario(ENDLESS, step))
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_ANSWER)
    slow = {1: {"PYTHONPATH": str(tmp_path)}}
    first, *others = (part(index, 3, *SPREAD, env=slow.get(index)) for index in range(3))
    first.reach(120)
    first.kill()
    shutil.rmtree(first.out)
    (tmp_path / "slow").touch()
    first = part(0, 3, *SPREAD)
    first.says("started")
    (tmp_path / "slow").unlink()
    first.logs(first.logged() + 30)
    operator.stop(first.out)
    for command in (first, *others):
        command.ends(0)
    rows = sorted(first.rows("plant", node="isle-0/0"), key=lambda row: row["round"])
    count = first.faults("restart", node="isle-0/0")[0]["until"]
    assert rows[count]["setpoint"] == rows[count - 1]["setpoint"] != 1


SLOW_TO_START = """
import time
from gridsieve.engine.live.processes.keytables import KeyTables
fill = KeyTables.fill
KeyTables.fill = lambda self: (time.sleep(4), fill(self))
"""


def test_a_host_that_is_ready_only_after_the_end_ends_too(part, write, tmp_path):
    write(scenario(200))
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_START)
    first, second = (part(index, 2, *SPREAD, "--wait", 9) for index in range(2))
    first.reach(40)
    second.kill(first)
    second = part(1, 2, *SPREAD, "--wait", 9, env={"PYTHONPATH": str(tmp_path)})
    second.ends(0)
    first.ends(0)


def test_a_replacement_that_comes_after_the_end_does_not_hold_up_the_verdict(part, write):
    """Host 0 is still waiting for it, so it is part of this run and not of the next."""
    write(scenario(100))
    first, second = (part(index, 2, *SPREAD, "--wait", 45) for index in range(2))
    first.reach(40)
    second.kill(first)
    shutil.rmtree(second.out)
    first.reach(120)
    part(1, 2, *SPREAD, "--wait", 45).ends(0)
    first.ends(0)
    assert "still running" not in first.text
    assert first.faults("restart", node="isle-0/1") and not first.faults("lost")


def test_host_0_that_died_while_judging_is_told_how_to_get_its_verdict(part, write, start):
    write(scenario(50))
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    for command in (first, second):
        command.ends(0)
    (first.out / "summary.json").unlink()
    again = part(0, 2, *SPREAD)
    again.ends(2)
    assert "gridsieve gather" in again.text and "remove" not in again.text
    start(first.out.name, verb=["gather"]).ends(0)
    assert first.summary["rounds_run"] == 50


def test_two_replacements_that_meet_first_do_not_begin_a_run_of_their_own(part, write):
    write("open_ended = true\n" + scenario(ENDLESS))
    *lost, survivor = (part(index, 3, *SPREAD, "--wait", 20) for index in range(3))
    lost[0].reach(40)
    for command in lost[::-1]:
        command.kill(lost[0])
        shutil.rmtree(command.out)
    survivor.signal_all(signal.SIGSTOP)
    first, second = (part(index, 3, *SPREAD, "--wait", 20) for index in range(2))
    time.sleep(4)
    survivor.signal_all(signal.SIGCONT)
    for command in (first, second):  # two disks of three are gone, so the run cannot go on
        command.ends(3)
        assert "started" not in command.text and not log.index(command.folders)


# As a scenario of many thousand events does.
SLOW_TO_WRITE = """
import time
from gridsieve import scenario
dumps = scenario.dumps
scenario.dumps = lambda *arguments: time.sleep(1.0) or dumps(*arguments)
"""


def test_a_scenario_that_takes_long_to_write_out_costs_no_rounds(start, write, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_WRITE)
    write(scenario(150))
    run = start("out", "--slowdown", 1, env={"PYTHONPATH": str(tmp_path)})
    run.ends(0)
    assert min(row["round"] for row in run.rows("rounds")) < 40


SLOW_TO_KILL = """
import time
from gridsieve.engine.live.processes import affinity
affinity.stand_aside = lambda pid: bool(time.sleep(0.1))
"""


def test_a_kill_that_is_held_up_is_recorded_when_it_came(start, write, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_KILL)
    write(scenario(80, {"at": 50, "do": "crash", "nodes": ["isle-0/1"]}))
    run = start("out", "--slowdown", 2, env={"PYTHONPATH": str(tmp_path)})
    run.ends(0)
    (crash,) = run.rows("events")
    assert 50 < max(run.rounds_of("isle-0/1")) < crash["round"]


# Reading an order takes a while, as it does where there are thousands.
SLOW_ORDERS = """
import time
from gridsieve.engine.live import configs, orders
def slowly(function):
    def slow(*arguments):
        result = function(*arguments)
        time.sleep(1.5 * bool(result))
        return result
    return slow
configs.Configs.order = slowly(configs.Configs.order)
orders.OrderReader.read = slowly(orders.OrderReader.read)
"""


def test_a_host_rejoins_only_once_it_has_read_the_injected_events(part, write, tmp_path):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2))
    first, second = (part(index, 2, "--slowdown", 1) for index in range(2))
    first.reach(20)
    event = operator.inject(first.out, {"do": "load", "island": "isle-1", "scale": 1.3}).event
    first.reach(event.at + 20)
    second.kill(first)
    (tmp_path / "sitecustomize.py").write_text(SLOW_ORDERS)
    second = part(1, 2, "--slowdown", 1, env={"PYTHONPATH": str(tmp_path)})
    second.says("started")
    second.logs(second.logged(1) + 100, 1)
    operator.stop(first.out)
    first.ends(0)
    (restart,) = first.faults("restart", node="isle-1/0")
    assert first.rounds_of("isle-1/0") & set(range(restart["until"], restart["until"] + 10))
    shares = {row["round"]: row["share"] for row in first.rows("plant", node="isle-1/0")}
    assert shares[max(shares)] > 1.15 * shares[event.at - 1]


# The launcher is frozen just after a look, and wakes before the others.
FROZEN = """
import os, psutil, time
from gridsieve.engine.live.supervision import Supervision
look, steps = Supervision._observe, []
def freezing(self):
    look(self)
    if not os.path.exists("frozen") and self._group.slowest() > 10:
        open("frozen", "w").close()
        family = psutil.Process().children(recursive=True)
        for one in family:
            one.suspend()
        self._patience_s = 1.0
        steps.extend([int, lambda: time.sleep(5), int, lambda: thaw(self, family)])
    elif steps:
        steps.pop(0)()
def thaw(supervision, family):
    supervision._patience_s = 60.0
    for one in family:
        one.resume()
Supervision._observe = freezing
"""


def test_time_in_which_the_launcher_was_frozen_is_not_held_against_a_worker(start, write, tmp_path):
    write(scenario(100))
    (tmp_path / "sitecustomize.py").write_text(FROZEN)
    run = start("out", "--slowdown", 1, env={"PYTHONPATH": str(tmp_path)})
    run.ends(0, 3)
    assert (run.manifest["failures"], run.manifest["rounds_run"]) == ([], 100)


SLOW_TO_LET_GO = """
import time
from gridsieve.engine.live.group import ProcessGroup
start = ProcessGroup.start
ProcessGroup.start = lambda self: (time.sleep(0.8), start(self))
"""


def test_a_host_that_starts_late_is_not_said_to_have_been_stopped(start, write, tmp_path):
    write(scenario(100))
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_LET_GO)
    run = start("out", "--slowdown", 1, env={"PYTHONPATH": str(tmp_path)})
    run.ends(0)
    assert "started late with its host (skipped) from round 0" in run.text
    assert "stopped from outside" not in run.text
