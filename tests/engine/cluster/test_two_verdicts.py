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
