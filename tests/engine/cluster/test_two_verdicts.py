"""Host 0 judges without the last host, which is silent. That one may be dead, or find a break."""

import signal

import pytest
from live_rigs import ENDLESS, scenario, stop_alone

pytestmark = pytest.mark.serial

# The island's host stands still from round 245. If it ever goes on, it isolates an honest node.
FALLS_SILENT = """
import os, signal
from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened
class Mine(Screened):
    has_woken = False
    def judge(self, own, neighbor):
        if self.site.name == "isle-{}/1" and own.round >= 245:
            if not self.has_woken:
                self.has_woken = True
                os.killpg(0, signal.SIGSTOP)
            return Finding(HIJACKED, "a whim")
        return super().judge(own, neighbor)
"""
DIES_AFTER_ITS_VOTE = """
import os, signal
from gridsieve.engine.cluster import messages, server
async def or_die(self, hello, request, answer=server.Server._answer):
    if isinstance(request, messages.Release):
        os.killpg(0, signal.SIGKILL)
    return await answer(self, hello, request)
server.Server._answer = or_die
"""
POLICY = "--policy", "mine.py:Mine"
BRIEF, PATIENT = (*POLICY, "--wait", 9), (*POLICY, "--wait", 24)


@pytest.fixture
def judged(part, write, tmp_path):
    """Gives host 0 once it has ended, and the silent host."""

    def judged(count, env=None):
        write(scenario(280, islands=count))
        (tmp_path / "mine.py").write_text(FALLS_SILENT.format(count - 1))
        first, silent = part(0, count, *BRIEF), part(count - 1, count, *PATIENT)
        for index in range(1, count - 1):
            part(index, count, *PATIENT, env=env)
        first.ends(0, 3)
        return first, silent

    return judged


@pytest.mark.parametrize(("count", "status"), [(2, "inconclusive"), (3, "held")])
def test_a_lost_host_leaves_a_run_held_if_over_half_remain(judged, count, status):
    first, _ = judged(count)
    assert first.summary["status"] == status
    assert first.settled().summary["status"] == "held"


@pytest.mark.parametrize(
    ("count", "old", "new"), [(2, "inconclusive", "broken"), (3, "held", "inconclusive")]
)
def test_of_host_0_and_its_replacement_only_one_decides(judged, part, count, old, new):
    first, silent = judged(count)
    status = first.summary["status"]
    first.out.rename(first.out.with_name("old"))
    spare = part(0, count, *PATIENT)
    silent.signal_all(signal.SIGCONT)
    spare.ends(1, 3)
    assert (status, spare.summary["status"]) == (old, new)
    assert "stale" in spare.text and "a whim" in spare.text
    assert spare.settled().summary["status"] == "broken"


def test_a_host_that_restarts_after_its_vote_lets_none_stand_in(judged, part, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(DIES_AFTER_ITS_VOTE)
    first, silent = judged(3, {"PYTHONPATH": str(tmp_path)})
    assert first.summary["status"] == "held"
    (second := part(1, 3, *BRIEF)).says("rejoining")
    silent.signal_all(signal.SIGCONT)
    second.ends(3)
    assert "has not taken the records" in second.text and not (second.out / "run.json").exists()


FAILS_TO_START = """
from gridsieve.engine.live.startup import Startup
from gridsieve.errors import SimulatorError
def fail(*_):
    raise SimulatorError("no luck")
Startup.start = fail
"""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the try took its vote back")
def test_a_guest_that_has_left_still_counts_after_a_failed_rejoin(part, write, tmp_path):
    write("open_ended = true\n" + scenario(ENDLESS))
    (tmp_path / "sitecustomize.py").write_text(FAILS_TO_START)
    first, second = (part(index, 2, "--wait", 15) for index in range(2))
    first.reach(30)
    second.says("started")
    second.process.terminate()
    second.ends(0)
    part(1, 2, env={"PYTHONPATH": str(tmp_path)}).ends(3)
    stop_alone(first.out)
    first.ends(0, 3)
    if first.manifest["contested"]:
        pytest.fail("host 0 has all records, and gives no all-clear")
