"""A live run is judged as it goes on, and its verdict comes before its tables."""

import json
import os
import subprocess
import sys
from functools import partial

import pytest
from live_rigs import ENDLESS, hijack, scenario, wait_for
from processes import is_judge

from gridsieve import api, judge
from gridsieve.engine.live import operator
from gridsieve.engine.progress import Silent
from gridsieve.records import log
from gridsieve.records.info import as_json

pytestmark = pytest.mark.serial


@pytest.fixture
def on_a_busy_core():
    """Puts a process on a core that two other programs want all of."""
    pin = partial(os.sched_setaffinity, 0, {min(os.sched_getaffinity(0))})
    command = [sys.executable, "-c", "while True: pass"]
    loops = [subprocess.Popen(command, preexec_fn=pin) for _ in range(2)]
    yield pin
    for loop in loops:
        loop.kill()
        loop.wait()


def assert_judged_as_it_ran(run):
    assert "judging the records" not in run.text, run.text
    assert run.summary == json.loads(as_json(judge.judge(run.out)))


def test_progress_hears_once_of_each_break_however_late_it_is():
    told = []

    class Alarm(Silent):
        def broken(self, round, island, node, promise, words):
            told.append(promise)

    lie = {"at": 20, "do": "hijack", "nodes": ["i/0"], "attack": "constant", "share": 0.0}
    tables = {"rounds": 80, "island": [{"name": "i", "controllers": 4}], "event": [lie]}
    promises = api.run(api.build(tables, policy="average"), progress=Alarm()).verdict.promises
    assert told and sorted(told) == sorted(name for name in promises if promises[name] == "broken")


def test_fail_fast_ends_a_run_at_the_first_broken_promise(start, write, on_a_busy_core):
    write(scenario(ENDLESS, hijack(20, "isle-0/0")).replace("round_ms = 20", "round_ms = 5"))
    run = start("out", "--policy", "average", "--fail-fast", preexec_fn=on_a_busy_core)
    run.says("started")
    (process,) = filter(is_judge, run.family())
    nices = {os.getpriority(os.PRIO_PROCESS, thread.id) for thread in process.threads()}
    assert nices == {os.nice(0)}
    run.ends(1)
    assert run.text.index("is broken at isle-0") < run.text.index("finishing the folder")
    assert run.summary["rounds_run"] < ENDLESS
    assert_judged_as_it_ran(run)


@pytest.mark.parametrize("fate", ["kill", "suspend"])
def test_a_run_outlasts_its_judge(start, write, fate):
    write(scenario(ENDLESS, hijack(20, "isle-0/0")))
    run = start("out")
    run.says("isolated by")
    (process,) = wait_for(lambda: list(filter(is_judge, run.family())))
    getattr(process, fate)()
    operator.stop(run.out)
    run.ends(0)
    assert_judged_as_it_ran(run)


STOPS_AT_THE_END = """
import os, signal
from gridsieve.gathering.follower import Follower
real = Follower.close
def close(*words, **more):
    if "judge" in open("/proc/self/comm").read():
        os.kill(os.getpid(), signal.SIGSTOP)
    return real(*words, **more)
Follower.close = close
"""


def test_a_judge_that_is_stopped_after_its_first_answer_holds_up_no_verdict(start, write, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(STOPS_AT_THE_END)
    write(scenario(60, hijack(20, "isle-0/0")))
    run = start("out", env={"PYTHONPATH": str(tmp_path)})
    run.ends(0)
    assert_judged_as_it_ran(run)


def test_a_killed_judge_is_replaced_so_that_fail_fast_still_ends_the_run(start, write):
    write(scenario(ENDLESS).replace("round_ms = 20", "round_ms = 5"))
    run = start("out", "--policy", "average", "--fail-fast")
    run.says("started")
    (process,) = wait_for(lambda: list(filter(is_judge, run.family())))
    process.kill()
    run.says("a new one takes over")
    lie = {"do": "hijack", "nodes": ["isle-0/0"], "attack": "constant", "share": 0.0}
    operator.inject(run.out, lie)
    run.ends(1)
    assert run.summary["rounds_run"] < ENDLESS
    assert_judged_as_it_ran(run)


def test_host_0_is_told_what_breaks_on_another_host(part, write):
    weak = '[[island]]\nname = "weak"\ncontrollers = 4\ndegree = [3, 3]\npolicy = "average"\n'
    write(scenario(ENDLESS, hijack(20, "weak/0")).replace("round_ms = 20", "round_ms = 5") + weak)
    first, second = part(0, 2, "--fail-fast"), part(1, 2)
    first.ends(1)
    second.ends(0)
    assert "is broken at weak" in first.text and first.manifest["hosts"][1]["islands"] == ["weak"]
    assert_judged_as_it_ran(first)


def test_long_tables_can_stay_with_their_hosts_and_come_later(part, write, tmp_path):
    write(scenario(60, hijack(20, "isle-1/0"), islands=3))
    hosts = [part(index, 3, "--no-tables") for index in range(3)]
    for host in hosts:
        host.ends(0)
    run, verdict = hosts[0], hosts[0].summary
    assert "Keep the logs on 127.0.0.1, 127.0.0.2, 127.0.0.3" in run.text
    assert len(run.rows("lies")) == 3 and run.rows("rounds") == []
    for options, left in (["--island", "isle-1"], ["isle-0", "isle-2"]), ([], []):
        for host in [part(index, 3, *options, verb=["gather"]) for index in range(3)]:
            host.ends(0)
        assert (run.manifest["absent"], run.summary) == (left, verdict)
        assert run.rounds_of("isle-1/1") and bool(run.rounds_of("isle-2/1")) == (not left)
    assert_judged_as_it_ran(run)


def test_without_host_0_another_gives_the_verdict_and_fetches_no_rows(part, write):
    write(scenario(ENDLESS, hijack(20, "isle-0/0"), islands=3))
    hosts = [part(index, 3, "--no-tables", "--wait", 5) for index in range(3)]
    for host in hosts:
        host.says("started")
    hosts[0].logs(60, 0)
    hosts[0].kill()
    operator.stop(hosts[1].out)
    for host in hosts[1:]:
        host.ends(0)
    run = hosts[1]
    assert not log.files(run.out)
    assert "judging the records" not in run.text and run.summary["hosts_lost"] == ["127.0.0.1"]
    assert [liar["node"] for liar in run.summary["liars"]] == ["isle-0/0"]
    assert len(run.summary["islands"]) == len(run.manifest["absent"]) == 3
