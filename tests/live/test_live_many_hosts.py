"""Runs over several hosts, each on a loopback address of its own."""

import getpass
import os
import shutil
import signal
import socket
import subprocess

import psutil
import pytest
from live_rigs import ENDLESS, SECRET, alive, free_port, hijack, scenario, wait_for

import gridsieve
from gridsieve.control.message import OLDEST_SAMPLE
from gridsieve.engine.node import store

pytestmark = pytest.mark.serial

NAMES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
CAUGHT = {(f"isle-0/{place}", "isle-0/0") for place in (1, 2, 3)}


@pytest.fixture
def part(start):
    """Starts one host's part, as a scheduler would."""
    port = free_port()

    def part(index, count, *options, out=None, **keywords):
        hosts = ["--hosts", ",".join(NAMES[:count]), "--host-index", index, "--port", port]
        return start(out or f"host{index}", *hosts, *options, **keywords)

    return part


def power_loss(command) -> None:
    """Kill a host, and take from it the logs, which may not have been synced."""
    family = command.family()
    command.signal_all(signal.SIGKILL)
    command.process.wait()
    wait_for(lambda: not alive(family))
    for log in command.out.glob("**/records/*/*.rounds"):
        log.write_bytes(b"")


def test_a_spread_run_survives_a_pause_and_is_gathered_in_a_shared_folder(part, write):
    write(scenario(220, hijack(50, "isle-0/0")))
    paused, plant, first = (part(index, 3, "--spread", out="shared") for index in (2, 1, 0))
    first.says("isolated")
    paused.signal_all(signal.SIGSTOP)
    first.says("host 2 (127.0.0.3): out of touch")
    paused.signal_all(signal.SIGCONT)

    first.ends(0, 1, 3)
    for guest in (plant, paused):
        guest.ends(0)
    hosts = first.manifest["hosts"]
    assert [host["islands"] for host in hosts] == [[], ["isle-0"], []]
    assert not any(host["lost"] for host in hosts) and hosts[2]["absences"]
    assert first.isolations() == CAUGHT
    missed = set(range(220)) - first.rounds_of("isle-0/2")
    assert len(missed & first.rounds_of("isle-0/3")) > 30
    assert len(first.rows("plant")) == 4 * 220
    assert all(store.read(first.out / "state" / node).notices for node, _ in CAUGHT)
    assert not list(first.out.glob("host-*"))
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


@pytest.mark.parametrize("victim", [0, 1])
def test_a_host_rejoins_from_its_disk_with_its_isolations(part, write, victim):
    write(scenario(450, hijack(40, "isle-0/0")))
    commands = [part(index, 2, "--spread") for index in (0, 1)]
    commands[0].says("isolated")
    commands[0].reach(140)
    power_loss(commands[victim])
    commands[victim] = part(victim, 2, "--spread")
    first, guest = commands
    first.ends(0, 1, 3)
    guest.ends(0)

    host = first.manifest["hosts"][victim]
    (restart,) = [absence for absence in host["absences"] if absence["cause"] == "restarted"]
    assert not host["lost"] and first.manifest["failures"] == []
    assert first.isolations() == CAUGHT
    assert len(first.rows("plant")) == 4 * 450
    observer = host["nodes"][-1]
    assert store.read(first.out / "state" / observer).notices
    found = first.rows("verdicts", observer=observer, verdict="hijacked")
    assert [row["round"] >= restart["until"] for row in found] == [False, True]
    assert first.rows("rounds", node=observer)[-1]["status"] == "ok"
    gap = set(range(160, restart["until"]))
    assert (
        len(gap & first.rounds_of(first.manifest["hosts"][1 - victim]["nodes"][-1])) > len(gap) / 2
    )
    if victim == 1:
        assert min(first.rounds_of(observer)) < 40  # host 0 kept what the power loss took


def test_a_lost_host_is_named_and_controllers_without_a_plant_hold(part, write):
    write(scenario(ENDLESS))
    first, plant = (part(index, 2, "--spread") for index in (0, 1))
    first.reach(150)
    power_loss(plant)
    lost = first.round()
    first.reach(lost + OLDEST_SAMPLE + 40)
    first.signal_all(signal.SIGINT)
    first.ends(3)
    assert [host["lost"] for host in first.manifest["hosts"]] == [False, True]
    assert any("127.0.0.2" in text for text in gridsieve.open_run(first.out).verdict.hosts_lost)
    assert first.rounds_of("isle-0/1")
    held = [row for row in first.rows("rounds", node="isle-0/0") if row["round"] > lost + 11]
    assert {row["status"] for row in held if row["round"] > lost + OLDEST_SAMPLE + 1} == {"joining"}
    assert len({row["setpoint"] for row in held}) == 1
    assert {row["verdict"] for row in first.rows("verdicts")} <= {"trusted", "stale"}


def test_a_plant_that_stalls_unasked_makes_the_run_inconclusive(part, write):
    write(scenario(380))
    first, guest = (part(index, 2, "--spread") for index in (0, 1))
    first.reach(220)
    (plant,) = {p for p in guest.family() if not p.children()} - {*guest.controllers().values()}
    plant.suspend()
    first.reach(first.round() + OLDEST_SAMPLE + 20)
    plant.resume()
    first.ends(3)
    assert len(first.rows("plant")) == 4 * 380
    assert "plant link failed, and nobody scheduled that" in first.summary["inconclusive"][0]
    assert "between 127.0.0.1 and 127.0.0.2 from round" in first.text
    assert "on 127.0.0.2 from round" in first.text


def test_a_run_ends_without_a_host_that_never_comes_back(part, write):
    write(scenario(150))
    first, guest = (part(index, 2, "--spread", "--wait", 9) for index in (0, 1))
    first.says("started")
    guest.signal_all(signal.SIGKILL)
    first.ends(3)
    assert first.manifest["rounds_run"] == 150
    assert [host["lost"] for host in first.manifest["hosts"]] == [False, True]
    assert any("127.0.0.2" in text for text in first.summary["hosts_lost"])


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


def test_ctrl_c_on_host_0_ends_the_parts_that_it_started(start, write):
    write(scenario(ENDLESS, islands=2))
    run = start("out", "--hosts", ",".join(NAMES[:2]), "--port", free_port())
    run.reach(30)
    family = run.family()
    run.signal_all(signal.SIGINT)
    assert run.process.wait(5) == 3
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


def test_one_command_starts_every_part_through_ssh(start, write, sshd):
    server, ssh = sshd
    hosts = ["--hosts", ",".join(NAMES[:2]), "--ssh", ssh, "--spread"]
    write(scenario(90, hijack(45, "isle-0/0")))
    run = start("it's $(done)", *hosts, "--port", free_port())
    run.ends(0, 1, 3)
    assert run.isolations() == CAUGHT
    assert not any(host["lost"] for host in run.manifest["hosts"])

    killed = start("killed", *hosts, "--port", free_port(), "--rounds", ENDLESS)
    killed.says("started")
    far = server.children(recursive=True)
    assert len(far) > 4
    assert not any(SECRET in " ".join(process.cmdline()) for process in far + killed.family())
    killed.process.kill()
    wait_for(lambda: not alive(far), 15)


def test_a_host_that_ssh_cannot_reach_is_named_at_once(start, write):
    write(scenario(100))
    ssh = f"ssh -F none -p {free_port()}"
    run = start("out", "--hosts", ",".join(NAMES[:2]), "--ssh", ssh, "--port", free_port())
    run.ends(2)
    assert "host 1 (127.0.0.2)" in run.text and "refused" in run.text
    assert not run.out.exists()
