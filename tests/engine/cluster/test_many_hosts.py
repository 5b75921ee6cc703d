"""Runs over several hosts, each on a loopback address of its own."""

import getpass
import os
import re
import shutil
import signal
import socket
import subprocess
from functools import partial

import psutil
import pytest
from live_rigs import (
    ENDLESS,
    NAMES,
    SECRET,
    during,
    hijack,
    scenario,
    wait_for,
)
from machine_share import free_port
from processes import alive

import gridsieve
from gridsieve.control.trust.records import Record
from gridsieve.engine.live import operator
from gridsieve.errors import InputError
from gridsieve.records import log, store

pytestmark = pytest.mark.serial

SPREAD = "--spread", "--slowdown", 1
CAUGHT = {(f"isle-0/{place}", "isle-0/0") for place in (1, 2, 3)}


def take_rows_back(command) -> None:
    """As a power loss does: a host's own copy of its log is not synced."""
    for path in (path for folder in command.folders for path in log.files(folder)):
        os.truncate(path, path.stat().st_size * 9 // 10)


@pytest.mark.parametrize("count", [2, 3])
def test_pauses_partitions_loss_and_a_slow_disk_are_measured(part, write, mishaps, count):
    """Host 0 runs the plant, host 1 runs isle-0/1, and all share one folder."""
    write(scenario(600, hijack(50, "isle-0/0")))
    first, victim, *rest = (
        part(index, count, *SPREAD, out="shared", env=mishaps.env() if index == 1 else {})
        for index in range(count)
    )
    first.says("isolated")
    pause = (partial(victim.signal_all, number) for number in (signal.SIGSTOP, signal.SIGCONT))
    paused = during(first, 40, *pause)
    first.wait(40)
    cut = during(first, 50, mishaps.cut.touch, mishaps.cut.unlink)
    first.wait(20)
    lossy = during(first, 120, mishaps.lossy.touch, mishaps.lossy.unlink)
    during(first, 120, mishaps.slow_disk.touch, mishaps.slow_disk.unlink)
    first.reach(560)
    mishaps.cut.touch()  # over the end of the run
    for command in (first, victim, *rest):
        command.ends(0)

    assert paused <= first.covered("skipped", node="isle-0/1")
    assert not paused & (first.covered("skipped", node="isle-0/0") | first.covered("silence"))
    for node, peer in (("isle-0/0", "isle-0/1"), ("isle-0/1", "isle-0/0")):
        silent = first.covered("silence", node=node, peer=peer)
        assert cut | {599} <= silent and len(lossy & silent) > len(lossy) / 2
    assert not cut & first.covered("silence", node="isle-0/0", peer="isle-0/2")
    assert cut <= first.covered("no_plant", node="isle-0/1")
    assert not cut & first.covered("no_plant", node="isle-0/0")
    assert first.faults("slow_sync", node="isle-0/1")
    assert first.isolations() == CAUGHT
    assert len(first.rows("plant")) == 4 * 600
    assert all(store.read(first.out / "state" / node).notices for node, _ in CAUGHT)
    assert not (first.out / "records").exists() and log.files(first.out / "host-1")
    files = (path for path in first.out.rglob("*") if path.is_file())
    assert not any(SECRET.encode() in path.read_bytes() for path in files)


def test_each_host_runs_its_own_controllers_on_its_own_address(part, write):
    write(scenario(ENDLESS, hijack(50, "isle-0/0")))
    commands = [part(index, 3, "--spread") for index in range(3)]
    commands[0].says("isolated")
    for command, address, places in zip(commands, NAMES, ([0, 3], [1], [2]), strict=True):
        controllers = command.controllers()
        assert sorted(controllers) == [f"isle-0/{place}" for place in places]
        for process in controllers.values():
            assert set(process.cpu_affinity()) == os.sched_getaffinity(0)  # not pinned
            assert [own.laddr.ip for own in process.net_connections("all")] == [address]


@pytest.mark.parametrize(
    ("count", "victim", "disk"), [(2, 0, "keep"), (2, 1, "keep"), (3, 0, "empty"), (3, 1, "empty")]
)
def test_a_host_rejoins_with_its_isolations(part, write, count, victim, disk):
    """It is kept away for 40 rounds, and the run lasts until it has been back for 150."""
    step = {"at": 100, "do": "load", "island": "isle-0", "scale": 1.3}
    write("open_ended = true\n" + scenario(ENDLESS, hijack(40, "isle-0/2"), step))
    commands = [part(index, count, *SPREAD) for index in range(count)]
    clock, other = commands[0], commands[1 - victim]
    clock.says("isolated")
    clock.reach(140)
    killed = commands[victim].kill(clock)
    if disk == "empty":
        shutil.rmtree(commands[victim].out)
    else:
        take_rows_back(commands[victim])
    wait_for(lambda: clock.round() > killed + 40)
    commands[victim] = part(victim, count, *SPREAD)
    commands[victim].says("started")
    back = clock.round()
    wait_for(lambda: clock.round() > back + 150)
    operator.stop(other.out)
    for command in commands:
        command.ends(0)

    first, observer = commands[0], f"isle-0/{victim}"
    (restart,) = first.faults("restart", node=observer)
    assert killed - 50 <= restart["round"] <= killed + 1  # all but a second was confirmed
    assert first.promise("durable") == "held"
    assert first.isolations() == {(f"isle-0/{place}", "isle-0/2") for place in (0, 1, 3)}
    assert store.read(first.out / "state" / observer).notices
    records = map(Record, store.read(first.out / "state" / observer).notices)
    assert [record.accuser for record in records].count(victim) == 1  # not a second time
    assert first.rows("rounds", node=observer)[-1]["status"] == "ok"
    plant = {row["round"]: row for row in first.rows("plant", node=observer)}
    gap = set(range(restart["round"], restart["until"]))
    assert len(gap) <= 50 and plant.keys() == {*range(first.manifest["rounds_run"])}
    before = plant[restart["round"]]
    step = abs(plant[restart["round"] + 1]["setpoint"] - before["setpoint"])
    assert step < abs(before["setpoint"] - 1) / 20  # it goes on as in any round


SLOW_KEYRING = """
import time
from gridsieve.engine.live.processes.keytables import KeyTables
fill = KeyTables.fill
KeyTables.fill = lambda self: (time.sleep(3), fill(self))
"""


def test_stored_isolations_survive_a_slow_start_and_any_host_injects(part, write, tmp_path):
    """The workers are ready long before the tables with which they check their stores."""
    write("open_ended = true\n" + scenario(ENDLESS))
    first, victim = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(30)
    with pytest.raises(InputError, match="nobody"):
        operator.inject(victim.out, {"do": "pause", "nodes": ["nobody"]})
    lie = {key: value for key, value in hijack(0, "isle-0/0").items() if key != "at"}
    first.reach(operator.inject(victim.out, lie).event.at + 60)
    victim.kill(first)
    (tmp_path / "sitecustomize.py").write_text(SLOW_KEYRING)
    victim = part(1, 2, *SPREAD, env={"PYTHONPATH": str(tmp_path)})
    victim.says("started")
    first.wait(80)
    operator.stop(first.out)
    first.ends(0)
    assert first.isolations() == CAUGHT and first.summary["promises"]["durable"] == "held"
    for node, _ in CAUGHT:  # none had to isolate it a second time
        records = map(Record, store.read(first.out / "state" / node).notices)
        assert [f"isle-0/{record.accuser}" for record in records].count(node) == 1


SLOW_TO_FETCH = """
import asyncio
from gridsieve.records.mirror import Mirror
async def slowly(self, ledger, *more, fetch=Mirror.fetch_spans):
    await asyncio.sleep(16 if ledger.verdict else 0)
    await fetch(self, ledger, *more)
Mirror.fetch_spans = slowly
"""


def test_hosts_stay_while_host_0_fetches_long_logs(part, write, patched):
    """That takes 16 s, and they wait for 12."""
    write(scenario(100, islands=3))
    slow = {0: patched(SLOW_TO_FETCH)}
    commands = [part(index, 3, "--wait", 12, env=slow.get(index)) for index in range(3)]
    for command in commands:
        command.ends(0)
    assert commands[0].manifest["complete"] and not (commands[1].out / "run.json").exists()


@pytest.mark.parametrize("count", [2, 3])
def test_the_hijack_of_a_host_that_never_comes_back_waits_for_a_new_crew(part, write, count):
    write(scenario(300, hijack(220, "isle-0/1")))
    commands = [part(index, count, *SPREAD, "--wait", 9) for index in range(count)]
    first = commands[0]
    first.reach(60)
    killed = commands[1].kill(first)
    shutil.rmtree(commands[1].out)
    first.ends(3 if count == 2 else 0)
    assert "host 1 (127.0.0.2)" in first.text
    if count == 2:  # the survivor cannot know that the other is dead
        assert "gridsieve gather" in first.text and not (first.out / "summary.json").exists()
        first = first.settled()
        assert first.summary["status"] == "inconclusive" and not first.rows("events")
        assert killed - 50 <= first.manifest["rounds_run"] <= killed + 1
    else:
        (restart,) = first.faults("restart", node="isle-0/1")
        assert killed - 50 <= restart["round"] <= killed + 1
        assert {subject for _, subject in first.isolations()} == {"isle-0/1"}


def test_two_hosts_go_on_after_both_have_ended_and_either_disk_has_the_run(part, write, start):
    write(scenario(120, hijack(40, "isle-0/0")))
    first, second = (part(index, 2, *SPREAD, "--wait", 6) for index in (0, 1))
    first.reach(70)
    first.kill()
    second.ends(3)
    assert "gridsieve gather" in second.text
    second, first = (part(index, 2, *SPREAD) for index in (1, 0))
    for command in (first, second):
        command.ends(0)
    assert first.isolations() == CAUGHT and max(first.rounds_of("isle-0/1")) == 119
    summary, rounds = first.summary, first.rows("rounds")

    shutil.rmtree(first.out)  # the disk of host 0
    before = {path: path.read_bytes() for path in second.out.rglob("*") if path.is_file()}
    offline = start("offline", second.out / "host-1", verb=["gather"])
    offline.ends(0)
    assert all(path.read_bytes() == content for path, content in before.items())
    for command in offline, *[part(index, 2, verb=["gather"]) for index in (0, 1)]:
        command.ends(0)
        assert command.summary == summary and len(command.rows("rounds")) == len(rounds)


def test_a_failed_sync_ends_its_host_and_deletes_nothing(part, write, mishaps):
    """Time waits, so a round without a row was lost, and not skipped."""
    write("open_ended = true\n" + scenario(ENDLESS))
    first, second = (
        part(index, 2, "--spread", env=mishaps.env() if index else {}) for index in (0, 1)
    )
    first.logs(40)
    mishaps.bad_disk.touch()
    second.ends(3)
    assert "host-1/" in second.text and re.search("Input/output error|disk I/O error", second.text)
    second = part(1, 2, "--spread")
    second.says("started")
    operator.stop(second.out)
    for command in (first, second):
        command.ends(0)
    assert {*range(40)} < first.rounds_of("isle-0/1")


def test_strangers_are_turned_away_and_the_roll_call_says_so(part, write):
    write(scenario(100))
    stranger = part(1, 3, secret="some other people's secret")
    muddled = part(2, 3, "--seed", 7)
    first = part(0, 3, "--wait", 6)
    for guest in (stranger, muddled):
        guest.ends(2)
    assert "GRIDSIEVE_SECRET" in stranger.text
    assert "another scenario" in muddled.text
    first.ends(3)
    assert "no answer from host 1 (127.0.0.2), host 2 (127.0.0.3)" in first.text
    assert "another secret" in first.text


SLOW_TO_EXIT = """
import atexit, sys, time
if any("far_end" in word for word in sys.orig_argv):
    atexit.register(time.sleep, 2.5)
"""


def test_ctrl_c_on_host_0_ends_the_parts_that_it_started(start, write, patched):
    write(scenario(ENDLESS, islands=2))
    hosts = "--hosts", ",".join(NAMES[:2]), "--port", free_port()
    run = start("out", *hosts, env=patched(SLOW_TO_EXIT))
    run.reach(30)
    family = run.family()
    ends = (one for one in psutil.Process(run.process.pid).net_connections("tcp") if one.raddr)
    assert {(one.laddr.ip, one.raddr.ip) for one in ends} == {(NAMES[0], NAMES[1])}
    run.signal_all(signal.SIGINT)
    run.ends(3)
    assert not alive(family)
    assert run.manifest["interrupted"]
    assert run.rounds_of("isle-0/0") and run.rounds_of("isle-1/0")
    assert gridsieve.open_run(run.out).verdict.exit_code == 3


@pytest.fixture
def sshd(tmp_path):
    """A server on a loopback address for this user alone, and the command that reaches it."""
    program = shutil.which("sshd", path=f"{os.environ['PATH']}:/usr/sbin")
    if program is None:
        pytest.skip("sshd is not installed")
    if os.geteuid() == 0:
        os.makedirs("/run/sshd", exist_ok=True)
    for key in ("server", "client"):
        subprocess.run(["ssh-keygen", "-qt", "ed25519", "-N", "", "-f", tmp_path / key], check=True)
    port = free_port()
    settings = {
        "ListenAddress": f"{NAMES[1]}:{port}",
        "HostKey": tmp_path / "server",
        "AuthorizedKeysFile": tmp_path / "client.pub",
        "AllowUsers": getpass.getuser(),
        "PasswordAuthentication": "no",
        "StrictModes": "no",
        "PidFile": "none",
        "UsePAM": "yes" if os.geteuid() == 0 else "no",  # root's account is often locked
    }
    (tmp_path / "sshd_config").write_text("".join(f"{k} {v}\n" for k, v in settings.items()))
    (tmp_path / "known").write_text(f"[{NAMES[1]}]:{port} {(tmp_path / 'server.pub').read_text()}")

    def listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((NAMES[1], port)) == 0

    with subprocess.Popen([program, "-D", "-f", tmp_path / "sshd_config"]) as server:
        try:
            wait_for(listening)
            options = (
                f"-F none -p {port} -i {tmp_path}/client -o UserKnownHostsFile={tmp_path}/known"
            )
            yield psutil.Process(server.pid), f"ssh {options}"
        finally:
            server.terminate()


def test_one_command_starts_every_part_through_ssh(start, write, sshd, tmp_path):
    server, ssh = sshd
    hosts = ["--hosts", ",".join(NAMES[:2]), "--ssh", ssh, "--spread"]
    write(scenario(90, hijack(45, "isle-0/0")))
    run = start("it's $(done)", *hosts, "--port", free_port())
    run.ends(0, 1, 3)
    assert run.isolations() == CAUGHT
    assert not any(host["lost"] for host in run.manifest["hosts"])

    port = free_port()
    killed = start("killed", *hosts, "--port", port, "--rounds", ENDLESS)
    killed.says("started")
    far = server.children(recursive=True)
    assert len(far) > 4
    assert not any(SECRET in " ".join(process.cmdline()) for process in far + killed.family())
    killed.reach(10)
    killed.process.kill()
    killed.process.wait()
    round = killed.round()
    resumed = start("killed", *hosts, "--port", port, "--rounds", ENDLESS)  # host 1 has run on
    resumed.logs(round + 30)
    operator.stop(resumed.out)
    resumed.ends(0)
    assert "still going on" not in resumed.text
    (killed.out / "host-1").rename(data := tmp_path / "host-1")
    shutil.rmtree(killed.out)
    gathered = start("killed", *hosts[:-1], "--port", port, "--data", data.parent, verb=["gather"])
    gathered.ends(0)
    assert max(gathered.rounds_of("isle-0/1")) >= round + 30
    wait_for(lambda: not alive(far), 15)


def test_a_host_that_ssh_cannot_reach_is_named_at_once(start, write):
    write(scenario(100))
    ssh = f"ssh -F none -p {free_port()}"
    hosts = "--hosts", ",".join(NAMES[:2]), "--port", free_port()
    run = start("out", *hosts, "--ssh", ssh, "--wait", 7)
    run.says("tried again")
    run.ends(2)
    assert "host 1 (127.0.0.2)" in run.text and "refused" in run.text
    assert not run.out.exists()
