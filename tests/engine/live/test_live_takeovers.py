"""Islands outlive their hosts. Their time stops while they have no owner."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from gather_rigs import flip
from live_rigs import ENDLESS, hijack, scenario, wait_for

from gridsieve.engine.live import operator
from gridsieve.records.mirror import read_ledger

pytestmark = pytest.mark.serial

STORE = "--store", "store"
WAIT = "--wait", 5
ROUNDS = 400


def attacked(islands):
    """Each island has a liar early on, and another near the end."""
    lies = (30, 1), (ROUNDS - 60, 2)
    events = [hijack(at, f"isle-{n}/{place}") for at, place in lies for n in range(islands)]
    return scenario(ROUNDS, *events, islands=islands, controllers=6)


def require_whole(run, shell, islands):
    """Every round has run once, and every liar is isolated."""
    for island in range(islands):
        node = f"isle-{island}/0"
        assert [row["round"] for row in run.rows("plant", node=node)] == [*range(ROUNDS)]
    liars = {f"isle-{island}/{place}" for island in range(islands) for place in (1, 2)}
    assert {subject for _, subject in run.isolations()} == liars
    assert run.promise("durable") == run.promise("caught") == "held"
    assert "matches the saved" in shell("verify", run.out).stdout


def restarted(run, islands):
    return [n for n in range(islands) if run.faults("restart", node=f"isle-{n}/0")]


@pytest.mark.parametrize("store", [(), STORE], ids=["the hosts' disks", "a folder"])
def test_survivors_take_over_from_a_host_that_is_destroyed(part, write, shell, store):
    write(attacked(3))
    first, second, third = (part(index, 3, *store, *WAIT) for index in range(3))
    second.logs(100, island=1)
    second.kill(first)
    shutil.rmtree(second.out)
    for command in first, third:
        command.ends(0)
    require_whole(first, shell, 3)
    assert restarted(first, 3) == [1]


def test_all_hosts_leave_on_notice_and_fewer_new_ones_go_on(part, write, shell):
    write(attacked(3))
    hosts = [part(index, 3, *STORE, "--resume") for index in range(3)]
    for island, command in enumerate(hosts):
        command.logs(100, island)
    for command, number in zip(
        hosts, [signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2], strict=True
    ):
        command.signal_all(number)
    for command in hosts:
        command.ends(3)
        assert "all is saved" in command.text
        shutil.rmtree(command.out)
    first, second = (part(index, 2, *STORE, "--resume") for index in range(2))
    for command in first, second:
        command.ends(0)
    require_whole(first, shell, 3)


@pytest.mark.parametrize("mishap", ["its disk fails", "its plant is killed"])
def test_a_sick_host_fails_alone(part, write, shell, mishaps, mishap):
    write(attacked(2))
    first = part(0, 2, *STORE, *WAIT)
    second = part(1, 2, *STORE, *WAIT, env=mishaps.env())
    second.logs(100, island=1)
    if mishap == "its disk fails":
        mishaps.full_disk.touch()
    else:
        second.others()[0].kill()
    second.ends(3)
    assert "The run goes on without this host" in second.text
    first.ends(0)
    require_whole(first, shell, 2)


RAISES = """
from gridsieve.control.screened import Screened
class Mine(Screened):
    def steer(self, own, message):
        if self.site.name == "isle-1/0" and own.round == 60:
            print(file=open("raised", "a"))
            raise ValueError("out of ideas")
        return super().steer(own, message)
"""


def test_a_fault_in_the_users_code_is_not_carried_from_host_to_host(part, write, tmp_path):
    write(scenario(ENDLESS, islands=2))
    (tmp_path / "mine.py").write_text(RAISES)
    first, second = (part(index, 2, *STORE, "--policy", "mine.py:Mine") for index in range(2))
    for command in first, second:
        command.ends(3)
        assert "out of ideas" in command.text
    assert (tmp_path / "raised").read_text() == "\n" and not first.faults("restart")


def test_an_owner_that_wakes_after_its_takeover_counts_for_nothing_and_rejoins(part, write, shell):
    write(attacked(2))
    first, second = (part(index, 2, *STORE, *WAIT) for index in range(2))
    second.logs(100, island=1)
    second.process.send_signal(signal.SIGSTOP)  # its controllers run on
    wait_for(lambda: read_ledger(first.out).islands[1].epoch)
    second.process.send_signal(signal.SIGCONT)
    second.says("joins anew")
    for command in first, second:
        command.ends(0)
    require_whole(first, shell, 2)


ONE_ISLAND_EACH = """
from gridsieve.engine.cluster import seat
from gridsieve.system import cgroups
seat.CONTROLLERS_PER_CORE = 6 / cgroups.cores()
"""


def test_a_host_that_comes_back_relieves_one_that_is_overloaded(part, write, patched):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2, controllers=6))
    options, env = (*STORE, "--resume"), patched(ONE_ISLAND_EACH)
    first, second = (part(index, 2, *options, env=env) for index in range(2))
    second.logs(20, island=1)
    second.signal_all(signal.SIGTERM)
    second.ends(3)
    first.logs(second.logged(island=1) + 20, island=1)
    back = part(1, 2, *options, out="elsewhere", env=env)
    back.says("started")
    wait_for(lambda: len(back.controllers()) == len(first.controllers()) == 6)
    operator.stop(back.out)
    for command in first, back:
        command.ends(0)
    for node in "isle-0/0", "isle-1/0":
        rounds = [row["round"] for row in first.rows("plant", node=node)]
        assert rounds == [*range(len(rounds))]


LOG_HANGS = """
import os, time
from gridsieve.records.log import Log
def append(self, *frames, append=Log.append):
    while os.path.exists("hung"):
        time.sleep(0.01)
    return append(self, *frames)
Log.append = append
"""
TELLS_ITS_ROUND = """
from gridsieve.control.screened import Screened
class Mine(Screened):
    def steer(self, own, message):
        if self.site.index == 0:
            open(f"round-{own.round}", "w").close()
        return super().steer(own, message)
"""


def test_time_waits_for_a_log_that_lags(start, write, patched, tmp_path):
    write(scenario(300))
    (tmp_path / "mine.py").write_text(TELLS_ITS_ROUND)
    run = start("out", "--policy", "mine.py:Mine", "--wait", 2, env=patched(LOG_HANGS))
    run.logs(20)
    (tmp_path / "hung").touch()
    time.sleep(5)  # for longer than a plant may stand still
    ahead = len(list(tmp_path.glob("round-*"))) - run.logged()
    (tmp_path / "hung").unlink()
    run.ends(0)
    assert ahead * 0.02 < 3 and len(run.rows("rounds")) == 4 * 300


def test_ctrl_c_on_all_hosts_at_once_gives_a_verdict(part, write):
    write("open_ended = true\n" + scenario(ENDLESS, islands=3))
    hosts = [part(index, 3) for index in range(3)]
    for island, command in enumerate(hosts):
        command.logs(20, island)
    for command in reversed(hosts):
        command.signal_all(signal.SIGINT)
    for command in hosts:
        command.ends(0)
    assert not hosts[0].faults("restart")


DIES = """
import os, signal
from gridsieve.engine.live import concluding, startup
def or_die(function):
    return lambda *given: os.killpg(0, signal.SIGKILL) if {} else function(*given)
{step} = or_die({step})
"""


@pytest.mark.parametrize(
    "code",
    [
        DIES.format("given[0]._first", step="startup.Startup.set_clock"),
        DIES.format(True, step="concluding.Concluder.conclude"),
    ],
    ids=["as it takes over", "as it gives the verdict"],
)
def test_the_host_that_steps_in_may_die_too(part, write, shell, patched, code):
    write(attacked(3))
    first = part(0, 3, *STORE, *WAIT, env=patched(code))
    second, third = (part(index, 3, *STORE, *WAIT) for index in (1, 2))
    third.logs(100, island=2)
    third.signal_all(signal.SIGTERM)
    first.ends(-signal.SIGKILL)
    second.ends(0)
    require_whole(second, shell, 3)


ROOM_FOR_ONE_CELL = """
import threading
from gridsieve.engine.live.part import Part
from gridsieve.errors import InputError
def check_limits(self, *given):
    if sum(thread.name == "cell" for thread in threading.enumerate()) > 1:
        raise InputError("no memory is left")
Part.check_limits = check_limits
"""


def test_a_survivor_without_room_runs_its_own_islands_first(part, write, patched):
    write(scenario(150, islands=2))
    first, second = (part(index, 2, *STORE, env=patched(ROOM_FOR_ONE_CELL)) for index in range(2))
    second.logs(10, island=1)
    second.signal_all(signal.SIGTERM)
    first.ends(0)
    assert "isle-1 must go elsewhere, or wait for room here: no memory is left" in first.text
    assert restarted(first, 2) == [1] and len(first.rows("plant")) == 8 * 150


def test_an_island_whose_checkpoint_is_lost_costs_no_other_its_verdict(part, write, tmp_path):
    write(scenario(150, islands=2))
    first, second = (part(index, 2, *STORE, "--wait", 3) for index in range(2))
    second.logs(30, island=1)
    second.signal_all(signal.SIGSTOP)
    writer = read_ledger(first.out).islands[1].owner
    segments = filter(Path.is_file, tmp_path.glob(f"store/{writer}/**/[0-9]*"))
    *earlier, _ = sorted(segments, key=lambda path: int(path.name))
    for path in earlier:
        flip(path, 10)
    first.ends(3)
    assert "isle-1 cannot go on" in first.text
    assert first.manifest["rounds_run"] == 150 and [*first.manifest["island_rounds"]] == ["isle-1"]
    assert first.reasons and all("isle-0" not in reason for reason in first.reasons)


def test_no_round_runs_before_its_cells_checkpoint_is_synced(start, write, patched, tmp_path):
    write(scenario(20))
    (tmp_path / "hung").touch()
    run = start("out", env=patched(LOG_HANGS))
    wait_for(lambda: (run.out / "keys.json").exists())  # which is written just before it
    time.sleep(1)
    freed = time.time()
    (tmp_path / "hung").unlink()
    run.ends(0)
    assert run.manifest["started_unix"] > freed


CTRL_C_AS_IT_LOADS = """
import os, signal, sys
if "forkserver_root" in str(sys.orig_argv):
    os.killpg(0, signal.SIGINT)
"""


def test_ctrl_c_while_a_cell_starts_is_no_failure(start, write, patched):
    write(scenario(ENDLESS))
    (run := start("out", env=patched(CTRL_C_AS_IT_LOADS))).ends(3)
    assert "Traceback" not in run.text and "fork server" not in run.text
