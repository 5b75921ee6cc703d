"""Orders and logs reach the other hosts through cuts, slow disks and slow networks."""

import re
import shutil
import signal
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from live_rigs import ENDLESS, LONG_OUTAGE, NAMES, scenario, stop_alone, wait_for
from machine_share import free_port
from processes import alive

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster.replication import CONNECTIONS
from gridsieve.engine.live import operator
from gridsieve.errors import InputError
from gridsieve.records import log, store
from gridsieve.records.raw import CLOCK_SKEW_ROUNDS

pytestmark = pytest.mark.serial

PACE = "--slowdown", 1
LIE = {"do": "hijack", "attack": "constant", "share": 0.0}
OPEN_ENDED = "open_ended = true\n" + scenario(ENDLESS, islands=3)  # host K runs isle-K

# Each acts on the host that loads it, while the file "amiss" exists.
CUT_OFF = """
from gridsieve.engine.cluster.channel import Channel
send = Channel.send
async def or_lose(self, message):
    if os.path.exists("amiss"):
        raise ConnectionError("cut off")
    await send(self, message)
Channel.send = or_lose
"""
REJECTED = CUT_OFF.replace("ConnectionError", "ConnectionRefusedError")
DEAF = """
from gridsieve.engine.cluster.channel import Channel
unseal = Channel._open
def or_lose(self, sealed):
    if os.path.exists("amiss"):
        raise ConnectionError("cut off")
    return unseal(self, sealed)
Channel._open = or_lose
"""
SLOW_SAVE = """
from gridsieve.engine.cluster.saved import PartFile
from gridsieve.records import orders
def slowed(save):
    def slowly(*arguments, **changes):
        time.sleep(os.path.exists("amiss"))
        save(*arguments, **changes)
    return slowly
PartFile.change, orders.append = slowed(PartFile.change), slowed(orders.append)
"""
HUNG_SAVE = SLOW_SAVE.replace(
    'time.sleep(os.path.exists("amiss"))', 'while os.path.exists("amiss"): time.sleep(0.01)'
)
SLOW_ORDERS = """
import asyncio
from gridsieve.engine.cluster import channel, messages
send = channel.Channel.send
async def slowly(self, message):
    if os.path.exists("amiss") and isinstance(message, messages.Put):
        raise ConnectionError("no backup")
    await asyncio.sleep(0.3 * isinstance(message, messages.Obey))
    await send(self, message)
channel.Channel.send = slowly
"""
SLOW_DISK = """
from gridsieve.records.log import Log
append = Log.append
def slowly(self, *frames):
    while os.path.exists("amiss"):
        time.sleep(0.01)
    return append(self, *frames)
Log.append = slowly
"""
FULL_DISK = """
from gridsieve.system import folders
from gridsieve.records import log
def unless_full(write):
    def guarded(*arguments, **keywords):
        if os.path.exists("amiss"):
            raise OSError(28, os.strerror(28))
        return write(*arguments, **keywords)
    return guarded
log.Log.append, folders.replace = unless_full(log.Log.append), unless_full(folders.replace)
"""
NO_LAST_SEGMENT = """
from gridsieve.engine.live.recorder import Recorder
Recorder.close = lambda *arguments, **keywords: os._exit(3)
"""
CHATTY = """
from gridsieve.control.screened import Screened
class Chatty(Screened):
    def steer(self, own, message):
        print(own.round, flush=True)
        return super().steer(own, message)
"""
PIPING_SSH = """
import subprocess, sys, time
time.sleep(4)  # as on a busy machine
subprocess.run(sys.argv[-1], shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
"""
FAR_AWAY = """
import asyncio
from gridsieve.engine.cluster import messages, server
answer = server.Server._answer
async def late(self, hello, request):
    await asyncio.sleep(0.1 * isinstance(request, messages.Status))
    return await answer(self, hello, request)
server.Server._answer = late
"""


@pytest.fixture
def amiss(tmp_path):
    return tmp_path / "amiss"


@pytest.fixture
def three(part, write, tmp_path):
    """Starts three hosts, one of them with a mishap."""

    def three(victim, mishap, *options):
        write(OPEN_ENDED)
        (tmp_path / "sitecustomize.py").write_text("import os, time\n" + mishap)
        envs = {victim: {"PYTHONPATH": str(tmp_path)}}
        hosts = [part(index, 3, *PACE, *options, env=envs.get(index)) for index in range(3)]
        hosts[0].reach(20)
        return hosts

    return three


def logged(command, host: int) -> int:
    """How far a host's log goes without a hole, in that command's folder."""
    index = log.index([command.out, *command.out.glob("host-*")])
    own = sorted(key for key in index if (key.host, key.incarnation) == (host, 0))
    whole = [key for number, key in enumerate(own) if key.number == number]
    return index[whole[-1]].outline().rounds if whole else 0


@pytest.mark.parametrize("cut", [CUT_OFF, REJECTED], ids=["lost", "rejected"])
def test_a_stop_that_no_host_has_heard_is_not_confirmed_and_still_ends_the_run(three, amiss, cut):
    hosts = three(1, cut)
    amiss.touch()
    with pytest.raises(InputError, match="no other has answered"):
        operator.stop(hosts[1].out)
    wait_for(lambda: not hosts[1].workers())  # its last round is over
    amiss.unlink()
    for command in hosts:
        command.ends(0)


def test_a_stop_is_passed_on_when_the_host_that_gave_it_has_died(three, amiss):
    first, second, third = three(0, CUT_OFF)
    amiss.touch()
    operator.stop(second.out)
    wait_for(lambda: not third.workers())
    second.kill(first)
    amiss.unlink()
    wait_for(lambda: not first.workers(), 15)


@pytest.mark.parametrize("disk", ["kept", "lost"])
@LONG_OUTAGE
def test_a_confirmed_event_outlasts_host_0(three, part, amiss, disk):
    first, *others = three(0, SLOW_DISK + SLOW_ORDERS + SLOW_SAVE * (disk == "kept"))
    amiss.touch()
    event = operator.inject(first.out, {"do": "load", "island": "isle-1", "scale": 1.1}).event
    first.kill()
    if disk == "lost":
        shutil.rmtree(first.out)
    first = part(0, 3, *PACE)
    first.says("started")
    operator.stop(first.out)
    for command in others:
        command.ends(0)
    first.process.wait(120)
    # Its log was neither written nor sent, so over 2 s of that may be lost.
    reasons = first.reasons
    assert all(re.fullmatch(r"host 0 .* no log here has all of those rows", one) for one in reasons)
    first.ends(3 if reasons else 0)
    assert scenarios.read_resolved(first.out / "scenario.toml").events == [event]


def test_orders_do_not_wait_for_a_disk_that_hangs_if_another_host_has_them(three, amiss):
    hosts = three(0, HUNG_SAVE)
    amiss.touch()
    with ThreadPoolExecutor() as pool:
        try:
            event = {"do": "load", "island": "isle-1", "scale": 1.1}
            assert pool.submit(operator.inject, hosts[0].out, event).result(20).number == 0
            end = pool.submit(operator.stop, hosts[0].out).result(20)
        finally:
            amiss.unlink()
    hosts[0].ends(0)
    assert hosts[0].summary["rounds_run"] == end


@LONG_OUTAGE
def test_a_replacement_for_host_0_displaces_no_event_that_it_has_not_heard_of(three, part, amiss):
    first, second, third = three(2, CUT_OFF + DEAF)
    amiss.touch()
    early = operator.inject(first.out, LIE | {"nodes": ["isle-1/0"]})
    first.reach(early.event.at)
    first.kill()
    shutil.rmtree(first.out)
    second.signal_all(signal.SIGSTOP)  # it alone knows of the event
    amiss.unlink()
    first = part(0, 3, *PACE)
    first.says("started")
    late = operator.inject(first.out, LIE | {"nodes": ["isle-2/0"]})
    third.says("isle-2/0 isolated")
    second.signal_all(signal.SIGCONT)
    third.says("isle-1/0 (injected)")
    assert early.id != late.id and early.number == late.number == 0
    operator.stop(first.out)
    for command in (first, second, third):
        command.ends(0)
    for table in ("events", "lies", "claims"):
        named = {(row["event"], row["node"]) for row in first.rows(table)}
        assert named == {(0, "isle-1/0"), (1, "isle-2/0")}


def test_a_host_on_an_outdated_disk_learns_of_the_events_before_it_adds_one(
    three, part, amiss, tmp_path
):
    first, *_ = three(0, CUT_OFF)
    first.signal_all(signal.SIGSTOP)
    snapshot = shutil.copytree(first.out, tmp_path / "snapshot")
    first.signal_all(signal.SIGCONT)
    operator.inject(first.out, {"do": "load", "island": "isle-1", "scale": 1.1})
    first.kill()
    shutil.rmtree(first.out)
    snapshot.rename(first.out)
    amiss.touch()
    first = part(0, 3, *PACE, env={"PYTHONPATH": str(tmp_path)})
    first.says("started")
    event = {"do": "load", "island": "isle-2", "scale": 0.9}
    with pytest.raises(InputError, match="will not happen"):
        operator.inject(first.out, event)
    amiss.unlink()
    assert operator.inject(first.out, event).number == 1


@pytest.mark.parametrize("event", [{"do": "load", "scale": 1.1}, {"do": "reinstate"}], ids=str)
def test_a_host_that_is_alone_takes_no_event_that_its_disk_could_lose(three, amiss, event):
    first, *_ = three(0, CUT_OFF)
    amiss.touch()
    with pytest.raises(InputError, match="will not happen"):
        operator.inject(first.out, event | {"nodes": ["isle-0/1"]})
    amiss.unlink()
    operator.stop(first.out)
    first.ends(0)
    assert not scenarios.read_resolved(first.out / "scenario.toml").events
    assert "(injected)" not in first.text


@pytest.mark.parametrize("count", [1, 2])
def test_an_event_is_neither_confirmed_nor_obeyed_until_enough_disks_have_it(
    part, write, tmp_path, amiss, count
):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2))
    (tmp_path / "sitecustomize.py").write_text("import os, time\n" + HUNG_SAVE)
    envs = {count - 1: {"PYTHONPATH": str(tmp_path)}}
    first, *_ = (part(index, count, *PACE, env=envs.get(index)) for index in range(count))
    first.reach(20)
    amiss.touch()
    with pytest.raises(InputError, match="may still happen"):
        operator.inject(first.out, LIE | {"nodes": ["isle-0/0"]})
    freed = first.round()
    amiss.unlink()
    first.says("isolated")
    operator.stop(first.out)
    first.ends(0)
    (hit,) = first.rows("events")
    assert hit["first_lie"] >= hit["round"] >= freed - 1


@LONG_OUTAGE
def test_events_are_injected_while_host_0_is_away(three, part):
    first, second, third = three(0, "")
    first.kill()
    shutil.rmtree(first.out)
    assert operator.inject(second.out, LIE | {"nodes": ["isle-2/0"]}).number == 0
    assert operator.inject(third.out, LIE | {"nodes": ["isle-0/0"]}).number == 1
    first = part(0, 3, *PACE)
    first.says("isle-0/0 isolated")
    third.says("isle-2/0 isolated")
    operator.stop(first.out)
    first.ends(0)
    assert len(first.summary["liars"]) == 2 and first.manifest["every_event"]


def test_a_confirmed_event_is_gathered_from_a_disk_whose_host_never_logged_it(three, start, amiss):
    first, second, third = three(1, SLOW_DISK + SLOW_ORDERS)
    third.kill(first)
    amiss.touch()
    event = operator.inject(first.out, {"do": "load", "island": "isle-1", "scale": 1.1}).event
    first.signal_all(signal.SIGSTOP)
    second.kill(first)
    first.kill()
    shutil.rmtree(first.out)
    gathered = start("gathered", second.out, third.out, verb=["gather"])
    gathered.ends(0, 3)
    assert scenarios.read_resolved(gathered.out / "scenario.toml").events == [event]


def test_a_lie_is_judged_though_its_hijack_had_not_reached_the_neighbors_host(three, amiss):
    first, _, third = three(2, DEAF, "--spread")  # host 2 runs isle-0/2
    amiss.touch()
    operator.inject(first.out, LIE | {"nodes": ["isle-0/0"]})
    wait_for(lambda: store.read(third.out / "host-2/state/isle-0/2").notices)
    first.wait(2 * CLOCK_SKEW_ROUNDS)
    amiss.unlink()
    third.says("(injected)")
    third.says("isle-0/0 isolated")
    operator.stop(first.out)
    first.process.wait(120)
    link = {"observer": "isle-0/2", "subject": "isle-0/0"}
    isolated = min(row["round"] for row in first.rows("verdicts", verdict="hijacked", **link))
    arrivals = first.rows("arrivals", node="isle-0/0", to="isle-0/2")
    assert any(row["round"] <= isolated + CLOCK_SKEW_ROUNDS for row in arrivals)


def test_a_reinstatement_is_known_from_those_who_took_it_after_all_its_disks_are_lost(
    three, start, amiss
):
    first, second, third = three(2, DEAF, "--spread")
    state = third.out / "host-2/state"
    amiss.touch()
    event = operator.inject(first.out, {"do": "reinstate", "nodes": ["isle-0/0"]}).event
    wait_for(lambda: store.read(state / "isle-0/2").notices)
    taken = first.round()
    wait_for(lambda: logged(third, 2) > taken + 2)
    for command in (first, second, third):
        command.kill(first)
    shutil.rmtree(state)
    gathered = start("gathered", third.out, verb=["gather"])
    gathered.ends(3)
    assert gathered.manifest["unlisted_round"] == event.at
    assert "no log has the reinstatement of isle-0/0" in gathered.text


def test_host_0_on_its_own_disk_injects_at_once_without_a_lost_host(three, part):
    first, _, third = three(0, "")
    third.kill(first)
    first.kill()
    first = part(0, 3, *PACE)
    first.says("started")
    assert operator.inject(first.out, {"do": "load", "island": "isle-1", "scale": 1.1}).number == 0


@pytest.mark.parametrize("mishap", [SLOW_DISK, CUT_OFF], ids=["slow disk", "only heartbeats"])
def test_a_destroyed_host_loses_little_while_its_backup_is_amiss(three, amiss, mishap):
    first, second, third = three(2, mishap)
    amiss.touch()
    first.wait(250)
    killed = second.kill(first)
    shutil.rmtree(second.out)
    amiss.unlink()
    wait_for(lambda: max(logged(first, 1), logged(third, 1)) >= killed - 50, 5)


def test_a_wiped_host_fetches_its_log_from_every_backup(three, part):
    first, second, third = three(0, "")
    third.kill(first)
    first.wait(150)
    killed = second.kill(first)
    shutil.rmtree(second.out)
    part(2, 3, *PACE).says("started")
    second = part(1, 3, *PACE)
    second.says("started")
    wait_for(lambda: logged(second, 1) >= killed - 50, 10)


def test_the_log_of_a_host_that_stays_away_outlasts_its_backup(three):
    first, second, third = three(0, "", "--wait", 9)
    first.reach(150)
    killed = second.kill(first)
    shutil.rmtree(second.out)
    wait_for(lambda: logged(first, 1) >= killed - 50, 15)
    third.kill(first)
    shutil.rmtree(third.out)
    stop_alone(first.out)
    first.ends(0, 3)
    assert len(first.rounds_of("isle-1/0")) >= killed - 60


@LONG_OUTAGE
def test_a_host_that_is_frozen_over_a_stop_does_not_lengthen_the_run(three):
    first, second, third = three(0, "")
    third.signal_all(signal.SIGSTOP)
    end = operator.stop(first.out)
    first.reach(end + 50)
    third.signal_all(signal.SIGCONT)
    for command in (first, second, third):
        command.ends(0)
    assert first.summary["rounds_run"] == end and not first.faults("lost")


def test_strict_time_is_told_the_slowdown_that_the_way_to_a_plant_needs(part, write, tmp_path):
    write(scenario(60))
    (tmp_path / "sitecustomize.py").write_text("import time\n" + FAR_AWAY)
    first = part(0, 2, "--spread", *PACE, env={"PYTHONPATH": str(tmp_path)})
    second = part(1, 2, "--spread", *PACE)
    second.says("started")
    needed = second.text.partition("the way to a plant on another host needs --slowdown ")[2]
    assert float(needed.split()[0]) * 0.02 >= 0.1 / 2 and "the way" not in first.text


def test_a_remote_python_may_lie_in_the_home_folder(start, write, tmp_path):
    """In place of ssh, a shell here runs the command that ssh would send."""
    write(scenario(60))
    (tmp_path / "my python").write_text(f'#!/bin/sh\nexec "{sys.executable}" "$@"\n')
    (tmp_path / "my python").chmod(0o700)
    ssh = """sh -c 'for last; do :; done; exec sh -c "$last"' ssh"""
    hosts = ["--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--spread", "--ssh", ssh]
    start("out", *hosts, "--remote-python", "~/my python", env={"HOME": str(tmp_path)}).ends(0)


def test_a_plug_in_may_print_after_host_0_has_died(start, write, tmp_path):
    """As with ssh, the far end's output is a pipe that closes with host 0's end."""
    write("open_ended = true\n" + scenario(ENDLESS))
    (tmp_path / "chatty.py").write_text(CHATTY)
    (tmp_path / "ssh.py").write_text(PIPING_SSH)
    hosts = ["--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--wait", 20, "--spread"]
    options = ["--ssh", f"{sys.executable} -P ssh.py", "--policy", "chatty.py:Chatty", *PACE]
    run = start("out", *hosts, *options)
    run.reach(20)
    (ssh,) = [one for one in run.family() if "ssh.py" in one.cmdline() and "-T" in one.cmdline()]
    far = ssh.children()
    run.process.kill()
    ssh.kill()
    later = run.round() + 60
    try:
        wait_for(lambda: logged(run, 1) > later or not alive(far))
        stop_alone(run.out)
        assert logged(run, 1) > later + 40
    finally:
        wait_for(lambda: not alive(far))


def test_hosts_that_are_all_told_to_end_leave_their_logs_with_host_0(three):
    first, second, third = three(0, "")
    for command in (third, second):  # so host 1 leaves just after its backup
        command.process.terminate()
    for command in (third, second):
        command.ends(0)
    first.process.terminate()
    first.ends(0)
    assert not any(host["lost"] for host in first.manifest["hosts"])
    assert first.rounds_of("isle-1/0")


@LONG_OUTAGE
def test_a_host_that_has_left_rejoins_while_it_is_cut_off(three, part, amiss, tmp_path):
    first, second, _ = three(1, CUT_OFF)
    second.process.terminate()
    second.ends(0)
    amiss.touch()
    second = part(1, 3, *PACE, env={"PYTHONPATH": str(tmp_path)})
    wait_for(lambda: "started" in second.text, 20)
    back = first.round()
    amiss.unlink()
    operator.stop(first.out)
    first.ends(0)
    assert max(first.rounds_of("isle-1/0")) > back


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_host_that_has_left_lets_none_stand_in_whichever_disk_it_has(three, part, amiss, disk):
    first, second, third = three(0, CUT_OFF, "--wait", 6)
    folder = second.out / "host-1"
    wait_for((folder / "records/part.json").exists)
    before_leaving = (folder / "records/part.json").read_bytes()
    second.process.terminate()
    second.ends(0)
    amiss.touch()
    if disk == "empty":
        shutil.rmtree(folder)
    else:
        (folder / "records/part.json").write_bytes(before_leaving)
    second = part(1, 3, *PACE, "--wait", 6)
    second.says("started")
    operator.stop(third.out)
    for host in second, third:
        host.ends(3)
        assert "has not taken the records" in host.text
    first.kill()


def test_a_host_that_leaves_does_not_say_that_host_0_has_what_it_has_not(three):
    first, second, _ = three(0, "")
    first.kill()
    second.process.terminate()
    second.ends(3)
    assert "has not taken the records" in second.text


@pytest.mark.parametrize("its_log", ["collected", "lost"])
def test_a_full_disk_on_another_host_is_a_failure_in_the_folder(three, amiss, its_log):
    first, _, _ = three(1, FULL_DISK + NO_LAST_SEGMENT * (its_log == "lost"), "--wait", 9)
    amiss.touch()
    first.ends(3)
    (failure,) = first.manifest["failures"]
    assert "host 1" in failure and "No space left" in failure
    assert first.summary["status"] == "inconclusive"
    assert first.manifest["hosts"][1]["lost"] == (its_log == "lost")


def test_the_parts_that_host_0_starts_get_every_value_that_toml_has(start, write, tmp_path):
    (tmp_path / "chatty.py").write_text(CHATTY)
    control = '[control]\npolicy = "chatty.py:Chatty"\n'
    write(scenario(60) + control + "options = { limit = inf, since = 2026-01-01 }")
    start("out", "--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--spread").ends(0)


def test_a_launcher_does_not_grow_with_the_failures_of_another_host(three, part):
    first, second, third = three(0, "")
    launchers = [psutil.Process(command.process.pid) for command in (first, third)]

    def pools(launcher):
        """Its open connections, by the other host and whether that one called."""
        ends = launcher.net_connections("tcp")
        own = {end.laddr for end in ends if end.status == psutil.CONN_LISTEN}
        live = (end for end in ends if end.status == psutil.CONN_ESTABLISHED)
        return Counter((end.raddr.ip, end.laddr in own) for end in live)

    def size(launcher):
        """Threads, descriptors but for those of open connections, and its own MB.

        A host opens a backup's connections as it needs them, so they have a bound of their own.
        """
        pool, memory = pools(launcher), launcher.memory_info()
        own_mb = (memory.rss - memory.shared) >> 20
        return launcher.num_threads(), launcher.num_fds() - pool.total(), own_mb

    def sizes():
        usual = (launchers[1], NAMES[1]), (launchers[0], NAMES[2])
        wait_for(lambda: all(pools(one)[caller, True] >= CONNECTIONS for one, caller in usual))
        return np.array([size(one) for one in launchers])

    for failure in range(14):
        died = second.kill(first)
        shutil.rmtree(second.out)
        second = part(1, 3, *PACE)
        wait_for(lambda: logged(second, 1) and logged(second, 0) > died)  # noqa: B023
        if failure == 1:
            before = sizes()
    # Less than one of each for two failures. A connection may still be on its way out.
    wait_for(lambda: (sizes() - before < 6).all(), 20)
    # A backup's and a few for other work, which is still fewer than one for each failure.
    wait_for(lambda: all(max(pools(one).values()) <= CONNECTIONS + 5 for one in launchers), 20)


def test_a_host_that_loses_its_address_does_not_end_the_others_run(part, write, mishaps):
    write(OPEN_ENDED)
    hosts = [part(index, 3, env=mishaps.env() if index == 1 else None) for index in range(3)]
    hosts[0].reach(20)
    mishaps.no_address.touch()
    hosts[1].says("cannot send to")
    hosts[0].wait(60)
    operator.stop(hosts[0].out)
    for host in hosts:
        host.ends(0)
    assert hosts[0].faults("silence", node="isle-1/0", until=None)
