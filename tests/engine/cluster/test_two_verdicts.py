"""The last host falls silent. It may be dead, or wake up and find a break."""

import signal

import pytest
from live_rigs import scenario

pytestmark = pytest.mark.serial

# The island's first host stands still from round 245. If it goes on, it isolates an honest node.
FALLS_SILENT = """
import os, signal
from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened
class Mine(Screened):
    has_woken = False
    def judge(self, own, neighbor):
        if self.site.name == "isle-{}/1" and own.round >= 245 and "WHIM" in os.environ:
            if not self.has_woken:
                self.has_woken = True
                os.killpg(0, signal.SIGSTOP)
            return Finding(HIJACKED, "a whim")
        return super().judge(own, neighbor)
"""
POLICY = "--policy", "mine.py:Mine"
BRIEF, PATIENT = (*POLICY, "--wait", 9), (*POLICY, "--wait", 24)


@pytest.fixture
def hosts(part, write, tmp_path):
    def hosts(count):
        write(scenario(280, islands=count))
        (tmp_path / "mine.py").write_text(FALLS_SILENT.format(count - 1))
        others = [part(index, count, *BRIEF) for index in range(count - 1)]
        return *others, part(count - 1, count, *BRIEF, env={"WHIM": "1"})

    return hosts


def test_one_host_of_two_cannot_decide_and_the_other_may_yet_find_a_break(hosts, part):
    first, silent = hosts(2)
    first.ends(3)
    assert "host 1 (127.0.0.2)" in first.text and not (first.out / "summary.json").exists()
    assert first.settled().summary["status"] == "inconclusive"
    first.out.rename(first.out.with_name("old"))
    spare = part(0, 2, *PATIENT)
    silent.signal_all(signal.SIGCONT)
    spare.ends(1)
    assert "stale" in spare.text and "a whim" in spare.text


def test_once_a_majority_has_decided_a_host_that_wakes_up_changes_nothing(hosts, part):
    first, second, silent = hosts(3)
    for host in first, second:
        host.ends(0)
    assert first.summary["status"] == "held" and max(first.rounds_of("isle-2/1")) == 279
    first.out.rename(first.out.with_name("old"))
    spare = part(0, 3, *BRIEF)
    silent.signal_all(signal.SIGCONT)
    for host in silent, spare:
        host.ends(3)
        assert "a whim" not in host.text and not (host.out / "summary.json").exists()
    for host in [part(index, 3, verb=["gather"]) for index in range(3)]:
        host.ends(0)


# The ledger gets neither the island's end, nor anything after it.
DIES_AT_THE_END = """
import os, signal
from gridsieve.engine.live.judging import LocalJudge
LocalJudge.outcomes = lambda *_: os.killpg(0, signal.SIGKILL)
"""


def test_gather_says_held_only_if_the_run_cannot_have_gone_on(part, start, write, patched):
    write(scenario(20))
    hosts = [part(index, 3, env=patched(DIES_AT_THE_END)) for index in range(3)]
    hosts[0].ends(-signal.SIGKILL)
    for host in hosts[1:]:
        host.signal_all(signal.SIGKILL)
        host.ends(-signal.SIGKILL)
    (alone := start("host0", verb=["gather"])).ends(3)
    (reason,) = alone.reasons
    assert "may have gone on with host 1 (127.0.0.2), host 2 (127.0.0.3), whose" in reason
    start("host0", "host2", verb=["gather"]).ends(0)
    start("host0", verb=["gather"]).ends(0)


def test_nor_in_its_store(start, write, patched):
    write(scenario(20))
    (run := start("out", "--store", "store", env=patched(DIES_AT_THE_END))).ends(-signal.SIGKILL)
    start("out", "--no-tables", verb=["gather"]).ends(3)
    (reason,) = run.reasons
    assert "may have gone on in its store" in reason
    start("out", "--store", "store", verb=["gather"]).ends(0)


# As in a cut into halves that leaves each log two of its three keepers.
ONLY_LOGS_GET_THROUGH = """
import os
from gridsieve.ledger.transport import TcpNetwork
async def ask(self, host, request, ask=TcpNetwork.ask):
    if request.name.series == "ledger" and os.path.exists("cut"):
        raise TimeoutError("timed out")
    return await ask(self, host, request)
TcpNetwork.ask = ask
from gridsieve.engine.live.cell import Cell
def finish(self, end, finish=Cell._finish):
    open("cut", "w").close()
    finish(self, end)
Cell._finish = finish
"""


def test_a_host_whose_log_grows_though_the_ledger_cannot_says_what_it_waits_for(
    part, write, patched
):
    write(scenario(20))
    env = patched(ONLY_LOGS_GET_THROUGH)
    first, _ = (part(index, 2, "--wait", 4, env=env) for index in range(2))
    first.says("too few hosts answer to confirm anything. host 1 (127.0.0.2)")
    first.ends(3)
    assert "This host waits" in first.text


DIES_BEFORE_THE_SUMMARY = """
import os, signal
from gridsieve import judge
judge.save = lambda *_: os.killpg(0, signal.SIGKILL)
"""


def test_on_one_file_system_the_next_host_saves_the_summary_if_host_0_cannot(part, write, patched):
    write(scenario(20))
    first = part(0, 2, "--wait", 4, out="out", env=patched(DIES_BEFORE_THE_SUMMARY))
    second = part(1, 2, "--wait", 4, out="out")
    first.ends(-signal.SIGKILL)
    second.ends(0)
    assert second.summary["status"] == "held"


# Host 0 takes longer over its folder than host 1 would wait for it.
ONE_PAIR_IS_CUT = """
import time
from gridsieve.engine.cluster.contacts import Contacts
from gridsieve.runner import live
async def call(self, index, *given, call=Contacts.call):
    if self._ledger.verdict and {index, self._hosts.here} == {0, 1}:
        raise TimeoutError("timed out")
    return await call(self, index, *given)
def gather(*given, gather=live.gather, **keywords):
    time.sleep(6)
    gather(*given, **keywords)
Contacts.call, live.gather = call, gather
"""


def test_a_host_does_not_stand_in_for_one_that_the_others_still_hear(part, write, patched):
    write(scenario(20))
    env = patched(ONE_PAIR_IS_CUT)
    hosts = [part(index, 3, "--wait", 4, env=env) for index in range(3)]
    for host in hosts:
        host.ends(0)
    assert [(host.out / "summary.json").exists() for host in hosts] == [True, False, False]
