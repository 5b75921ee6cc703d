"""A hang is found although its node fails, unless a sound policy would look the same."""

import pytest
from live_rigs import scenario, wait_for

from gridsieve.records import log
from gridsieve.records.observations import ByKind, Unfinished

pytestmark = pytest.mark.serial

A, B = "isle-0/1", "isle-1/1"
POLICY = """
import os, signal, time
from gridsieve.control.screened import Screened
from gridsieve.engine.live.processes import owntime
owntime.BUDGET_S = {budget_s}  # the plants are forked after this
ONCE = __file__ + ".done"
class Mine(Screened):
    def steer(self, own, message):
        if self.site.name == "{node}" and own.round >= {round} and not os.path.exists(ONCE):
            os.mkdir(ONCE)
            {code}
        return super().steer(own, message)
"""


def policy(path, node, round, code, budget_s=1.0):
    path.write_text(POLICY.format(node=node, round=round, code=code, budget_s=budget_s))
    return "--policy", f"{path.name}:Mine"


def await_long_round(run):
    """A host's log files have only what the store has confirmed: of two hosts, on both disks."""
    run.says("started")

    def logged():
        return (
            seen for one in log.index(run.folders).values() for seen in one.outline().observations
        )

    wait_for(lambda: ByKind(logged())[Unfinished])


def test_a_hang_is_named_if_its_host_fails_while_time_waits_for_it(part, write, tmp_path):
    write(scenario(100, islands=2))
    hangs = policy(tmp_path / "mine.py", B, 90, "time.sleep(1000)", budget_s=1000)
    first, second = (part(index, 2, *hangs) for index in range(2))
    await_long_round(second)
    second.kill(first)
    part(1, 2, *hangs)
    first.ends(3)
    assert f"{B} hangs: it never finished round 90" in first.text


def test_word_of_a_hang_leaves_its_host_at_once(part, write, tmp_path):
    """No other segment of that host's log does."""
    write(scenario(100, islands=2))
    (tmp_path / "sitecustomize.py").write_text(
        "from gridsieve.engine.live import supervision\nsupervision.SEGMENT_S = 1000\n"
    )
    hangs = policy(tmp_path / "mine.py", B, 20, "time.sleep(1000)", budget_s=1000)
    part(0, 2, *hangs, "--wait", 1000)
    await_long_round(part(1, 2, *hangs, "--wait", 1000, env={"PYTHONPATH": str(tmp_path)}))


def test_or_if_it_is_killed_from_outside(start, write, tmp_path):
    write(scenario(40))
    run = start("out", *policy(tmp_path / "mine.py", A, 35, "time.sleep(1000)", budget_s=1000))
    await_long_round(run)
    run.controllers()[A].kill()
    run.ends(3)
    assert f"{A} hangs: it never finished round 35" in run.text


@pytest.mark.parametrize("pace", [("--slowdown", 1), ()], ids=["strict", "waiting"])
def test_two_worlds_differ_only_after_their_node_is_gone(start, write, tmp_path, pace):
    """Both policies sleep for two rounds. One would then return, and the other never.

    A crash, a kill and a host's failure all end the process unasked. Here it sends that signal
    itself, so that it comes at the same point in both worlds. The third run shows that the first
    policy is sound. No rule can fail one of the other two and pass the other.
    """
    write(scenario(42).replace("round_ms = 20", "round_ms = 80"))
    kill = "os.kill(os.getpid(), signal.SIGKILL)"
    worlds = {"slow": kill, "hung": f"{kill}; time.sleep(1000)", "spared": "pass"}
    slow, hung, spared = runs = [
        start(
            name, *pace, *policy(tmp_path / f"{name}_rule.py", A, 34, f"time.sleep(0.16); {rest}")
        )
        for name, rest in worlds.items()
    ]
    for run in runs:
        run.ends(0)
    assert max(spared.rounds_of(A)) > 34
    for run in slow, hung:
        assert max(run.rounds_of(A)) < 34 and not run.manifest["hangs"]
        assert [row["detail"] for row in run.faults("lost", node=A)] == ["killed"]
    assert slow.summary["promises"] == hung.summary["promises"]


def test_a_kill_takes_no_rounds_off_a_hang_in_strict_time(start, write, tmp_path):
    write(scenario(60).replace("round_ms = 20", "round_ms = 80"))
    code = "time.sleep(14 * 0.08); os.kill(os.getpid(), signal.SIGKILL)"
    run = start("out", "--slowdown", 1, *policy(tmp_path / "mine.py", A, 34, code))
    run.ends(3)
    assert any(A in reason for reason in run.summary["inconclusive"])


KILLS = {"node": "os.kill(os.getpid(), signal.SIGKILL)", "host": "os.killpg(0, signal.SIGKILL)"}


@pytest.mark.parametrize("rest", ["pass", "time.sleep(1000)"])
@pytest.mark.parametrize("lost", KILLS)
def test_the_verdict_says_that_a_policy_may_have_hung_as_its_node_was_lost(
    part, write, tmp_path, lost, rest
):
    """Status 3 is no way out: the sound world is a prompt policy that meets a plain failure.

    A host takes its log with it, so there nobody can even know that a round had begun.
    """
    write(scenario(280, islands=2))
    code = policy(tmp_path / "mine.py", B, 245, f"{KILLS[lost]}; {rest}")
    first, _ = (part(index, 2, "--wait", 9, *code) for index in range(2))
    if lost == "host":
        first.ends(3)
    done = first.settled() if lost == "host" else first
    done.ends(3 if lost == "host" else 0)  # its island has rounds left
    assert not done.manifest["hangs"]
    assert any("A hang of its policy" in note for note in done.summary["notes"])


@pytest.mark.parametrize("code", ["pass", "time.sleep(1000)"])
def test_and_before_a_crash_that_it_comes_back_from(start, write, tmp_path, code):
    """In strict time the crash waits for no round, and the next life knows nothing of the last."""
    crash = {"at": 36, "until": 40, "do": "crash", "nodes": [A]}
    write(scenario(45, crash).replace("round_ms = 20", "round_ms = 80"))
    run = start("out", "--slowdown", 1, *policy(tmp_path / "mine.py", A, 34, code))
    run.ends(0)
    assert any(f"{A} crashed in round" in note for note in run.summary["notes"])
