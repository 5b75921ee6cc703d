"""Orders and logs reach the other hosts through cuts, slow disks and slow networks."""

import shutil
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from live_rigs import ENDLESS, scenario, wait_for

from gridsieve import scenario as scenarios
from gridsieve.engine.live import operator
from gridsieve.engine.live.dispatcher import LEAD_ROUNDS
from gridsieve.errors import InputError
from gridsieve.records import store
from gridsieve.records.mirror import read_ledger
from gridsieve.records.raw import CLOCK_SKEW_ROUNDS

pytestmark = pytest.mark.serial

PACE = "--slowdown", 1
LIE = {"do": "hijack", "attack": "constant", "share": 0.0}
OPEN_ENDED = "open_ended = true\n" + scenario(ENDLESS, islands=3)  # host K runs isle-K

# Each acts on the host that loads it, while the file "amiss" exists.
CUT_OFF = """
from gridsieve.system.channel import ByteChannel
send = ByteChannel.send_bytes
async def or_lose(self, message):
    if os.path.exists("amiss"):
        raise ConnectionError("cut off")
    await send(self, message)
ByteChannel.send_bytes = or_lose
"""
REJECTED = CUT_OFF.replace("ConnectionError", "ConnectionRefusedError")
DEAF = """
from gridsieve.system.channel import ByteChannel
unseal = ByteChannel._open
def or_lose(self, sealed):
    if os.path.exists("amiss"):
        raise ConnectionError("cut off")
    return unseal(self, sealed)
ByteChannel._open = or_lose
"""
HUNG_VOTE = """
from gridsieve.ledger.disk import SqliteDisk
update = SqliteDisk._update
def slowly(*arguments):
    while os.path.exists("amiss"):
        time.sleep(0.01)
    return update(*arguments)
SqliteDisk._update = slowly
from gridsieve.records.mirror import Mirror
def slowly(*arguments, add=Mirror._add):
    while os.path.exists("amiss"):
        time.sleep(0.01)
    return add(*arguments)
Mirror._add = slowly
"""
HUNG_LOG = """
import asyncio
from gridsieve.ledger.folder import FolderSpool
save = FolderSpool.save
async def slowly(*arguments):
    while os.path.exists("amiss"):
        await asyncio.sleep(0.01)
    await save(*arguments)
FolderSpool.save = slowly
"""
HUNG_SYNC = """
def slowed(sync):
    def slowly(descriptor):
        while os.path.exists("amiss"):
            time.sleep(0.01)
        sync(descriptor)
    return slowly
os.fsync, os.fdatasync = slowed(os.fsync), slowed(os.fdatasync)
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
FAR_AWAY = """
from gridsieve.engine.live.helping import Helping
answer = Helping._answer
def late(self, request):
    time.sleep(0.1)
    return answer(self, request)
Helping._answer = late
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
        for index, host in enumerate(hosts):
            host.logs(20, index)
        return hosts

    return three


def went_on_from(run, island: str) -> int:
    """The first round of its last epoch. No round before that is missing."""
    rounds = sorted(row["round"] for row in run.rows("plant", node=f"{island}/0"))
    assert rounds == list(range(len(rounds)))
    (cell,) = (cell for cell in run.manifest["cells"] if island in cell["islands"])
    return cell["epochs"][-1]["first_round"]


@pytest.mark.parametrize("cut", [CUT_OFF, REJECTED], ids=["lost", "rejected"])
def test_a_stop_that_no_host_has_heard_is_not_confirmed_and_can_be_repeated(three, amiss, cut):
    hosts = three(1, cut)
    amiss.touch()
    with pytest.raises(InputError, match="not confirmed"):
        operator.stop(hosts[1].out)
    amiss.unlink()
    operator.stop(hosts[1].out)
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
def test_a_confirmed_event_outlasts_host_0(three, part, amiss, disk):
    first, *others = three(0, HUNG_LOG)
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
    first.ends(0)
    assert scenarios.read_resolved(first.out / "scenario.toml").events == [event]


def test_orders_do_not_wait_for_a_disk_that_hangs_if_another_host_has_them(three, amiss):
    hosts = three(0, HUNG_VOTE)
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
    wait_for((first.out / "records/registers.db").exists)
    second.signal_all(signal.SIGCONT)
    first.says("started")
    late = operator.inject(first.out, LIE | {"nodes": ["isle-2/0"]})
    third.says("isle-2/0 isolated")
    assert (early.number, late.number) == (0, 1)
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
    wait_for(lambda: psutil.Process(first.process.pid).net_connections("tcp"))
    assert "started" not in first.text
    amiss.unlink()
    first.says("started")
    event = {"do": "load", "island": "isle-2", "scale": 0.9}
    assert operator.inject(first.out, event).number == 1


@pytest.mark.parametrize("event", [{"do": "load", "scale": 1.1}, {"do": "reinstate"}], ids=str)
def test_a_host_that_is_alone_takes_no_event_that_its_disk_could_lose(three, amiss, event):
    first, *_ = three(0, CUT_OFF)
    amiss.touch()
    with pytest.raises(InputError, match=r"will not happen|not confirmed"):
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
    (tmp_path / "sitecustomize.py").write_text(
        "import os, time\n" + (HUNG_SYNC, HUNG_VOTE)[count - 1]
    )
    envs = {count - 1: {"PYTHONPATH": str(tmp_path)}}
    first, *_ = (part(index, count, *PACE, env=envs.get(index)) for index in range(count))
    first.reach(20)
    amiss.touch()
    with ThreadPoolExecutor() as pool:
        try:
            injecting = pool.submit(operator.inject, first.out, LIE | {"nodes": ["isle-0/0"]})
            first.wait(80)  # past the round that it was given
            assert not injecting.done() or "may still happen" in str(injecting.exception())
            freed = first.round()
        finally:
            amiss.unlink()
    first.says("isolated")
    operator.stop(first.out)
    first.ends(0)
    (hit,) = first.rows("events")
    assert hit["first_lie"] >= hit["round"] >= freed - 1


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
    first, second, third = three(1, HUNG_LOG)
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


def test_host_0_on_its_own_disk_injects_at_once_without_a_lost_host(three, part):
    """Without a shared store, that would be two failures at once."""
    first, _, third = three(0, "", "--store", "shared")
    third.kill(first)
    first.kill()
    first = part(0, 3, *PACE, "--store", "shared")
    first.says("started")
    assert operator.inject(first.out, {"do": "load", "island": "isle-1", "scale": 1.1}).number == 0


@pytest.mark.parametrize("mishap", [HUNG_VOTE, CUT_OFF], ids=["slow disk", "cut off"])
def test_a_destroyed_host_loses_little_while_another_is_amiss(three, part, amiss, mishap):
    first, second, _ = three(2, mishap)
    amiss.touch()
    first.wait(250)
    killed = second.kill(first)
    shutil.rmtree(second.out)
    amiss.unlink()
    part(1, 3, *PACE).says("started")
    operator.stop(first.out)
    first.ends(0)
    assert went_on_from(first, "isle-1") >= killed - 50


def test_a_wiped_host_goes_on_from_a_log_that_one_other_disk_has(three, part):
    first, second, third = three(0, "")
    third.kill(first)
    first.wait(150)
    killed = second.kill(first)
    shutil.rmtree(second.out)
    part(2, 3, *PACE)
    part(1, 3, *PACE).says("started")
    operator.stop(first.out)
    first.ends(0)
    assert went_on_from(first, "isle-1") >= killed - 50


def test_the_log_of_a_host_that_stays_away_outlasts_the_next_loss(three, start):
    first, second, third = three(0, "", "--wait", 9)
    first.reach(150)
    killed = second.kill(first)
    shutil.rmtree(second.out)
    first.says("takes over isle-1")
    third.kill(first)
    shutil.rmtree(third.out)
    first.kill()
    start(first.out.name, verb=["gather"]).ends(0, 3)
    assert len(first.rounds_of("isle-1/0")) >= killed - 60


@pytest.mark.parametrize("pace", [(), PACE], ids=["waiting", "strict"])
def test_a_host_that_is_frozen_over_a_stop_lengthens_only_its_strict_time(part, write, pace):
    write(OPEN_ENDED)
    first, second, third = (part(index, 3, *pace) for index in range(3))
    first.reach(20)
    third.logs(20, island=2)
    third.signal_all(signal.SIGSTOP)
    end = operator.stop(first.out)
    first.reach(end + 50)
    third.signal_all(signal.SIGCONT)
    thawed = first.round()
    for command in (second, third):
        command.ends(0)
    first.ends(0, 3)
    assert all(pace and "isle-2 was away for" in reason for reason in first.reasons)
    ends = [max(first.rounds_of(f"isle-{number}/0")) + 1 for number in range(3)]
    assert ends[:2] == [end, end] and not first.faults("lost")
    assert ends[2] <= thawed + LEAD_ROUNDS if pace else ends[2] == end


def test_strict_time_is_told_the_slowdown_that_the_way_to_a_plant_needs(part, write, tmp_path):
    write(scenario(60))
    (tmp_path / "sitecustomize.py").write_text("import time\n" + FAR_AWAY)
    first = part(0, 2, "--spread", *PACE)
    second = part(1, 2, "--spread", *PACE, env={"PYTHONPATH": str(tmp_path)})
    first.says("started")
    needed = first.text.partition("the way to a plant on another host needs --slowdown ")[2]
    assert float(needed.split()[0]) * 0.02 >= 0.1 / 2 and "the way" not in second.text


def test_hosts_that_are_all_told_to_end_leave_logs_without_a_hole(three, start):
    hosts = three(0, "")
    for command in reversed(hosts):
        command.process.terminate()
    for command in hosts:
        command.ends(3)
    gathered = start("gathered", *(command.out for command in hosts), verb=["gather"])
    gathered.ends(0, 3)
    assert not any(host["lost"] for host in gathered.manifest["hosts"])
    assert len(gathered.rounds_of("isle-1/0")) >= 20 and not gathered.faults("lost")


def test_a_host_that_has_left_rejoins_once_its_cut_has_healed(three, part, amiss, tmp_path):
    first, second, _ = three(1, CUT_OFF)
    second.process.terminate()
    second.ends(3)
    amiss.touch()
    second = part(1, 3, *PACE, env={"PYTHONPATH": str(tmp_path)})
    first.says("takes over isle-1")
    amiss.unlink()
    wait_for(lambda: len(read_ledger(first.out).writers) == 4, 20)
    operator.stop(first.out)
    for command in (first, second):
        command.ends(0)
    assert went_on_from(first, "isle-1") >= 20


def test_a_host_that_leaves_does_not_say_that_the_others_have_what_they_have_not(three):
    first, second, third = three(0, "")
    first.kill()
    third.kill(first)
    second.process.terminate()
    second.ends(3)
    assert "taken away" in second.text and "all is saved" not in second.text
    assert "the run still needs its disk" in second.text


@pytest.mark.parametrize("its_log", ["closed", "cut short"])
def test_a_full_disk_ends_its_own_host_and_not_the_run(three, amiss, its_log):
    mishap = FULL_DISK + (NO_LAST_SEGMENT if its_log == "cut short" else "")
    first, second, _ = three(1, mishap, "--wait", 9)
    amiss.touch()
    second.ends(3)
    assert "No space left" in second.text or its_log == "cut short"
    first.says("takes over isle-1")
    operator.stop(first.out)
    first.ends(0)
    assert went_on_from(first, "isle-1") >= 20 and not first.manifest["failures"]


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

        A host opens connections as it needs them, so they have a bound of their own.
        """
        pool, memory = pools(launcher), launcher.memory_info()
        own_mb = (memory.rss - memory.shared) >> 20
        return launcher.num_threads(), launcher.num_fds() - pool.total(), own_mb

    def sizes():
        return np.array([size(one) for one in launchers])

    for failure in range(14):
        died = second.logged(1)
        second.kill(first)
        shutil.rmtree(second.out)
        second = part(1, 3, *PACE)
        second.logs(died + 30, island=1)
        if failure == 1:
            before = sizes()
    # Less than one of each for two failures. A connection may still be on its way out.
    wait_for(lambda: (sizes() - before < 6).all(), 20)
    # For votes and for calls, which is still fewer than one for each failure.
    wait_for(lambda: all(max(pools(one).values()) <= 8 for one in launchers), 20)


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
