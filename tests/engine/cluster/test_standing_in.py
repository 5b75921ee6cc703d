"""Some host gives the verdict, and the run can go on, whatever becomes of host 0."""

import signal
import time

import pytest
from live_rigs import ENDLESS, NAMES, hijack, scenario
from machine_share import free_port

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial


def test_a_closed_terminal_only_saves_a_run_that_can_go_on(start, write):
    write(scenario(100))
    (run := start("out", "--resume")).logs(10)
    run.signal_all(signal.SIGHUP)
    run.ends(3)
    assert not (run.out / "summary.json").exists()
    start("out", "--resume").ends(0)
    assert run.summary["rounds_run"] == 100


def test_a_stand_in_gives_the_verdict_while_host_0_holds_the_folder(part, write):
    write(scenario(240, hijack(210, "isle-1/1"), islands=2))
    options = "--store", "s", "--wait", 4, "--policy", "average"
    first, second = (part(index, 2, *options, out="out") for index in range(2))
    first.logs(10)
    first.signal_all(signal.SIGSTOP)
    second.ends(1)
    assert "Another command holds the folder" in second.text


HANGS_AT_THE_END = """
import time
from gridsieve.runner import live
from gridsieve.system import folders
def hangs(*_):
    folders.sync_path = lambda _: time.sleep(1000)
    time.sleep(1000)
live._make_folder = hangs
"""


def test_nobody_stands_by_for_a_host_whose_disk_hangs(part, write, patched):
    write(scenario(20))
    part(0, 2, "--store", "s", env=patched(HANGS_AT_THE_END))
    (second := part(1, 2, "--store", "s", "--wait", 4)).ends(0)
    assert second.summary["rounds_run"] == 20


CANNOT_CONCLUDE = """
from gridsieve.gathering import conclusion
def fails(*_):
    raise OSError(5, "Input/output error")
conclusion.conclude = fails
"""


def test_a_host_that_cannot_make_the_verdict_says_why(start, write, patched):
    write(scenario(10))
    (run := start("out", "--resume", "--wait", 2, env=patched(CANNOT_CONCLUDE))).ends(3)
    assert "cannot give the verdict: [Errno 5]" in run.text
    start("out", "--resume").ends(0)


ENDED_AS_THEY_JOIN = """
from gridsieve.engine.cluster import seat
async def interrupted(self):
    raise seat.MachineError("ended")
seat.Seat._admit = interrupted
"""


def test_a_guest_keeps_its_vote_if_it_is_ended_before_it_has_joined(part, write, patched):
    write(scenario(10))
    for host in [
        part(index, 3, "--wait", 10, env=patched(ENDED_AS_THEY_JOIN)) for index in range(3)
    ]:
        host.ends(3)
    votes = [any(host.out.with_name(f"host{at}").rglob("registers.db")) for at in range(3)]
    assert sum(votes) >= 2


def test_gather_beside_running_hosts_is_not_their_verdict(part, start, write):
    write("open_ended = true\n" + scenario(ENDLESS))
    hosts = [part(index, 2, out="out") for index in range(2)]
    hosts[0].logs(10)
    (look := start("look", "out", verb=["gather"])).ends(3)
    assert any("may have gone on" in reason for reason in look.reasons)
    operator.stop(hosts[0].out)
    for host in hosts:
        host.ends(0)


def test_a_part_is_not_started_again_while_another_machine_has_its_place(start, write, tmp_path):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2))
    (tmp_path / "ssh.sh").write_text(
        'for far; do :; done; echo >> starts; [ -e down ] && exit 255; sh -c "$far"'
    )
    common = "--port", free_port(), "--store", "store"
    first = start("out", "--hosts", ",".join(NAMES[:2]), "--ssh", "sh ssh.sh", *common)
    first.logs(10)
    (tmp_path / "down").touch()
    hosts = "--hosts", ",".join(NAMES[::2]), "--host-index", 1, "--data", "spare"
    spare = start("out", *hosts, *common)
    spare.says("started")
    time.sleep(2.5)  # for a start that was under way
    starts = (tmp_path / "starts").read_text()
    first.logs(first.logged() + 250)
    assert (tmp_path / "starts").read_text() == starts
    operator.stop(first.out)
    for host in first, spare:
        host.ends(0)


DISK_HANGS = """
import time
from gridsieve.engine.live.processes.controller_worker import ControllerConfig
from gridsieve.system import folders
ControllerConfig.run = folders.touch = lambda *_: time.sleep(1000)
"""


def test_a_disk_that_hangs_at_a_start_is_not_laid_to_a_users_policy(
    start, write, patched, tmp_path
):
    write(scenario(10))
    (tmp_path / "mine.py").write_text("from gridsieve.control.screened import Screened as Mine")
    options = "--resume", "--policy", "mine.py:Mine"
    (run := start("out", *options, "--wait", 3, env=patched(DISK_HANGS))).ends(3)
    assert "roll call" in run.text and "The same command resumes" in run.text
    start("out", *options).ends(0)
