"""A lie is read after a stall, unless a full socket has dropped it. No policy gains by that."""

import pytest
from live_rigs import hijack, scenario
from test_live_signals import CRASH, FIXED, A

pytestmark = pytest.mark.serial


# The liar's own process stalls A, so no scheduler can move the lie out of the stall.
STALLS = """
import os, psutil, socket, time
from gridsieve.control.screened import Screened
class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.steps = {steps} * (site.index == 0)
    def steer(self, own, message):
        if self.site.index == 1 and own.round >= 5 and not os.path.islink("victim"):
            (port,) = psutil.Process().net_connections("udp")
            os.symlink("%d %s %d" % (os.getpid(), *port.laddr), "victim")
        while self.steps and own.round >= self.steps[0][0]:
            self.act(self.steps.pop(0)[1], *os.readlink("victim").split())
        return super().steer(own, message)
    def act(self, what, pid, address, port):
        node = psutil.Process(int(pid))
        if what == "stop":
            node.suspend()
            while node.status() != "stopped":
                time.sleep(0.001)
        elif what == "wake":
            open("sent", "w").close()
            node.resume()
        else:
            with socket.socket(type=socket.SOCK_DGRAM) as other:
                for size in what:
                    other.sendto(b"?" * size, (address, int(port)))
"""


def stalls(folder, *steps):
    """Each step is a round, and "stop", "wake" or the sizes of datagrams for A."""
    (folder / "mine.py").write_text(STALLS.format(steps=list(steps)))
    return "--policy", "mine.py:Mine"


def test_a_lie_that_comes_in_a_brief_stall_is_read_however_much_comes_after_it(
    start, write, tmp_path
):
    """No record tells of such a stall. The others' datagrams stand for those of many links."""
    lie = hijack(40, "isle-0/0") | {"until": 41}
    write(scenario(70, lie))
    steps = (38, "stop"), (43, [1] * 130), (43, "wake")
    run = start("out", "--slowdown", 5, *stalls(tmp_path, *steps))
    run.ends(0)
    assert 41 not in run.rounds_of(A) and (A, "isle-0/0") in run.isolations()
    assert not run.faults("silence")


# The signal that ends a pause comes after the neighbors' messages of that round.
WAKES_LAST = """
import os, signal, time
def kill(pid, number, kill=os.kill):
    while number == signal.SIGCONT and not os.path.exists("sent"):
        time.sleep(0.005)
    kill(pid, number)
os.kill = kill
"""


@pytest.mark.parametrize("scheduled", [False, True])
def test_a_lie_that_a_full_socket_drops_is_not_asked_for(start, write, tmp_path, scheduled):
    """The lie comes in a brief stall, or just as a pause ends."""
    (tmp_path / "sitecustomize.py").write_text(WAKES_LAST)
    pause = CRASH | {"do": "pause", "at": 30, "until": 41}
    write(scenario(70, hijack(41, "isle-0/0") | {"until": 42}, *[pause] * scheduled))
    options = stalls(tmp_path, (36, "stop"), (36, [60_000] * 50 + [1] * 100), (43, "wake"))
    run = start("out", "--slowdown", 5, *options, env={"PYTHONPATH": str(tmp_path)})
    run.ends(0)
    assert not run.faults("silence") and (A, "isle-0/0") not in run.isolations()
    (full,) = run.manifest["full_sockets"]
    assert full["node"] == A and full["round"] <= 41 < full["until"] < 50
    assert f"A full socket dropped datagrams for {A}" in run.text


FILLS_ITS_SOCKET = """
import psutil, socket, time
from gridsieve.control.screened import Screened
class Mine(Screened):
    def steer(self, own, message):
        setpoint = super().steer(own, message)
        if self.site.index or own.round < 100:
            return setpoint
        if getattr(self, "slept", None) != own.round // 100:
            self.slept = own.round // 100
            (port,) = psutil.Process().net_connections("udp")
            with socket.socket(type=socket.SOCK_DGRAM) as other:  # as many neighbors would
                for _ in range(50):
                    other.sendto(bytes(60_000), port.laddr)
            time.sleep(0.05)
        self.wrong = getattr(self, "wrong", own.setpoint + 0.012)
        return min(self.wrong, own.setpoint + 0.001)
"""


def test_a_policy_that_sleeps_cannot_hide_a_wrong_grid_behind_its_socket(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(FILLS_ITS_SOCKET)
    write(scenario(300))
    run = start("out", *FIXED, "--policy", "mine.py:Mine")
    run.ends(1)
    assert run.manifest["full_sockets"] and run.summary["promises"]["agreement"] == "broken"


SLEEPS_THROUGH_A_LIE = """
import os, psutil, socket, time
from gridsieve.control.screened import Screened
class Mine(Screened):
    def steer(self, own, message):
        if self.site.index == 0 and own.round >= 43:
            open("sent", "w").close()
        if self.site.index == 1 and own.round >= 36 and not os.path.exists("sent"):
            (port,) = psutil.Process().net_connections("udp")
            with socket.socket(type=socket.SOCK_DGRAM) as other:  # as many neighbors would
                for size in [60_000] * 50 + [1] * 100:
                    other.sendto(bytes(size), port.laddr)
            for _ in range(200):
                time.sleep(0.005 * (not os.path.exists("sent")))
        return super().steer(own, message)
"""


def test_a_policy_that_sleeps_cannot_hide_a_lie_behind_its_socket(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(SLEEPS_THROUGH_A_LIE)
    write(scenario(70, hijack(41, "isle-0/0") | {"until": 42}))
    run = start("out", "--slowdown", 5, "--policy", "mine.py:Mine")
    run.ends(3)
    assert any("may have dropped the lie" in reason for reason in run.summary["inconclusive"])
