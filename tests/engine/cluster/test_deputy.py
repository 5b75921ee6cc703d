"""If host 0 stays away, the first host that answers gives the verdict."""

import json
import signal

import pytest
from live_rigs import NAMES, hijack, scenario, wait_for
from machine_share import free_port
from processes import alive

from gridsieve import judge
from gridsieve.records.info import as_json

pytestmark = pytest.mark.serial

WEAK = '[[island]]\nname = "weak"\ncontrollers = 4\ndegree = [3, 3]\npolicy = "average"\n'
PLAN = scenario(300, hijack(20, "weak/0"), islands=2) + WEAK
WAIT = "--wait", 9


def lose(hosts, *lost):
    for host in hosts:
        host.says("started")
    for index in lost:
        hosts[index].kill(hosts[0])


def test_the_next_host_gives_the_verdict_and_host_0_can_still_come_back(part, write):
    write(PLAN)
    lose(hosts := [part(index, 3, *WAIT) for index in range(3)], 0)
    hosts[1].ends(1)
    hosts[2].ends(0)
    assert "host 1 (127.0.0.2) has given the verdict" in hosts[2].text
    assert hosts[1].summary == json.loads(as_json(judge.judge(hosts[1].out)))
    assert not hosts[1].reasons
    assert "judging the records" not in hosts[1].text and not (hosts[2].out / "run.json").exists()
    for host, status in zip([part(index, 3) for index in range(3)], (1, 0, 0), strict=True):
        host.ends(status)
    assert hosts[0].summary == hosts[1].summary


@pytest.mark.parametrize("options", [[], ["--no-tables"]])
def test_if_nothing_broke_the_run_is_held_without_host_0(part, write, options):
    write(scenario(200, islands=3))
    lose(hosts := [part(index, 3, *WAIT, *options) for index in range(3)], 0)
    for host in hosts[1:]:
        host.ends(0)
    assert hosts[1].summary["status"] == "held"
    assert len(hosts[1].manifest["absent"]) == (3 if options else 0)
    gatherers = [part(index, 3, "--wait", 3, *options, verb=["gather"]) for index in (1, 2)]
    for host in gatherers:
        host.ends(0)
        assert (
            host.summary == hosts[1].summary
            and host.manifest["absent"] == hosts[1].manifest["absent"]
        )


DIES = """
import os, signal
from gridsieve.engine.cluster.seat import Seat
def or_die(self, *given, call=Seat.{0}):
    {1}
    os.killpg(0, signal.SIGKILL)
Seat.{0} = or_die
"""


@pytest.mark.parametrize(
    "moment",
    [("conclude", "pass"), ("conclude", "call(self, *given)"), ("close_store", "pass")],
    ids=["before its entry", "after its entry", "over the folder"],
)
def test_the_host_that_is_giving_the_verdict_may_be_lost(part, write, patched, moment):
    write(scenario(40, islands=3))
    dying = {0: patched(DIES.format(*moment))}
    hosts = [part(index, 3, "--wait", 4, env=dying.get(index)) for index in range(3)]
    for host, status in zip(hosts, (-9, 0, 0), strict=True):
        host.ends(status)
    assert hosts[1].summary == json.loads(as_json(judge.judge(hosts[1].out)))
    assert hosts[1].summary["status"] == "held" and hosts[1].manifest["complete"]


def test_the_timeout_of_any_host_ends_the_run_with_its_verdict(part, write):
    write("open_ended = true\n" + scenario(10**6, islands=2))
    first, second = part(0, 2), part(1, 2, "--timeout", 1000)
    first.logs(20)
    second.process.send_signal(signal.SIGALRM)
    for host in first, second:
        host.ends(0)
    assert first.summary["status"] == "held"


def test_a_part_that_host_0_started_saves_the_verdict(start, write):
    write(PLAN)
    run = start("out", "--hosts", ",".join(NAMES), "--port", free_port(), *WAIT)
    run.reach(30)
    family = run.family()
    run.process.kill()
    wait_for(lambda: not alive(family))
    assert run.summary == json.loads(as_json(judge.judge(run.out)))
    assert run.summary["status"] == "broken"
