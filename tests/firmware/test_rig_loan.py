"""A rig gets its setpoints back, or the user is told which ones it lacks."""

import ctypes
import itertools
import json
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from unittest import mock

import psutil
import pytest
from firmware_rigs import eventually, working_in
from msgspec.structs import replace
from rig_bench import FOUND, READ_INPUTS, WRITE, acting_late, refusing, slowly, storing, units

import gridsieve
from gridsieve.firmware.modbus import Device, Lost
from gridsieve.scenario.model import Rig, WordAddress

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF: return 0


def steered(bench):
    eventually(lambda: len(bench.writes()) > 10)


def test_a_write_that_timed_out_is_not_sent_again_when_the_link_is_back():
    cell = WordAddress(1, "holding", 0)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        device = Device(Rig(host="127.0.0.1", port=listener.getsockname()[1], registers=[]))
        ends = []

        def answer_and_go_deaf():
            ends.append(end := listener.accept()[0])
            request = end.recv(100)
            program = struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
            end.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
            end.send(request[:4] + struct.pack(">HBBBH", 5, 1, 3, 2, 0))

        threading.Thread(target=answer_and_go_deaf).start()
        device.read([[cell]])
        with pytest.raises(Lost):
            device.write([[cell]], {cell: 7})
    with ends[0] as end:
        end.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        end.settimeout(3)  # by when the kernel would have tried twice more
        with pytest.raises((TimeoutError, ConnectionResetError)):
            end.recv(100)


@pytest.mark.serial
def test_a_write_that_a_gateway_holds_up_until_after_the_restore_is_undone(shell, bench, gateway):
    held, landed = threading.Lock(), threading.Event()

    def hold(request):
        if request[7] == WRITE and len(bench.writes()) > 10 and held.acquire(blocking=False):
            eventually(lambda: bench.writes()[-1] == FOUND)
            time.sleep(1)
            landed.set()

    gateway.hold = hold
    shell(*gateway.drive, "--rounds", 200)
    assert landed.wait(10)
    time.sleep(0.5)
    assert bench.writes()[-1] == FOUND


@pytest.mark.serial
def test_a_unit_that_is_offline_keeps_no_other_from_its_setpoint(shell, bench, gateway):
    with shell.start(*gateway.drive, *units(), "--open-ended") as process:
        eventually(lambda: len(bench.writes()) > 50)
        gateway.offline = {2}
        process.send_signal(signal.SIGINT)
        out, _ = process.communicate()
    assert process.returncode == 3
    assert json.loads(out)["error"].endswith("Set them by hand: a 385 V")
    assert bench.writes()[-1][1:] == FOUND[1:]


@pytest.mark.serial
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGALRM], ids=["Ctrl-C", "timeout"])
def test_no_signal_hides_a_failed_restore(shell, bench, gateway, number):
    def hold(request):
        gateway.silent = len(bench.writes()) > 10

    gateway.hold = hold
    options = "--rounds", 150, "--timeout", 250, "--junit", "result.xml"
    with shell.start(*gateway.drive, *options) as process:
        assert gateway.restoring.wait(60)
        time.sleep(2)
        process.send_signal(number)
        process.communicate()
    assert process.returncode == 3
    assert "Set them by hand: a 385 V" in (shell.folder / "result.xml").read_text()


@pytest.mark.serial
def test_a_rig_that_refuses_every_write_lacks_no_setpoint(shell, bench, gateway):
    gateway.alter = refusing(lambda count: True)
    said = shell.start(*gateway.drive, "--rounds", 100).communicate()[1]
    assert "Modbus exception 2" in said and "could not put back" not in said


@pytest.mark.serial
def test_a_rig_that_takes_only_whole_blocks_is_restored(shell, bench, gateway):
    gateway.alter = refusing(lambda count: count < len(FOUND))
    shell(*gateway.drive, "--rounds", 150)
    *_, before, last = bench.writes()
    assert before != last == FOUND


FORKS = """
import multiprocessing, sys, threading, gridsieve

scenario = gridsieve.load("rig.toml", rounds=200, overrides={"rig.port": int(sys.argv[1])})
options = {"drive_rig": True, "report": False}
run = threading.Thread(target=gridsieve.run, args=(scenario, "out"), kwargs=options, daemon=True)
run.start()
input()
with multiprocessing.get_context("fork").Pool(1):
    run.join(40)
    sys.exit(run.is_alive())
"""


@pytest.mark.serial
def test_a_forked_child_of_the_caller_holds_no_restore_up(shell, bench):
    words = [sys.executable, "-c", FORKS, str(bench.port)]
    with subprocess.Popen(words, cwd=shell.folder, stdin=subprocess.PIPE) as process:
        steered(bench)
        process.communicate(b"\n")
    assert process.returncode == 0
    assert bench.writes()[-1] == FOUND


@pytest.mark.serial
def test_a_second_run_is_refused_while_the_first_has_the_rig(shell, bench, gateway):
    with shell.start(*gateway.drive, "--open-ended") as first:
        steered(bench)
        second = shell.start(
            *gateway.drive, "--set=rig.host=localhost", "--rounds=50", "--out=second"
        )
        refusal = second.communicate()[1]
        first.send_signal(signal.SIGINT)
    assert second.returncode == 2
    assert "another run is driving it" in refusal
    assert not (shell.folder / "second").exists()
    assert bench.writes()[-1] == FOUND


@pytest.mark.serial
def test_the_launcher_stands_in_for_a_keeper_that_was_killed(shell, bench):
    with shell.start(*bench.drive, "--open-ended") as process:
        steered(bench)
        (keeper,) = (one for one in working_in(shell.folder) if "loan" in one.cmdline()[-1])
        keeper.kill()
        with suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=60)
        process.kill()
    assert process.returncode == 3
    assert bench.writes()[-1] == FOUND


@pytest.mark.serial
def test_a_plants_process_that_is_stopped_holds_no_restore_up(shell, bench):
    with shell.start(*bench.drive, "--open-ended") as process:
        steered(bench)
        (plant,) = (one for one in working_in(shell.folder) if one.net_connections("tcp"))
        plant.suspend()
        assert bench.writes()[-1] != FOUND
        shell("stop", "out")
        eventually(lambda: bench.writes()[-1] == FOUND, 15)
        said = process.communicate()[1]
    assert process.returncode == 3 and "the plant of bench stopped" in said


def test_a_run_is_refused_a_rig_of_which_another_has_one_converter(shell, bench):
    from gridsieve.firmware import loan

    scenario = gridsieve.load(shell.folder / "rig.toml", overrides={"rig.port": bench.port})

    def of(buses):
        own = [one for one in scenario.rig.registers if one.bus in buses]
        return loan.borrowed(scenario, replace(scenario.rig, registers=own))

    with mock.patch.object(loan, "read_registers", return_value={}), of("abc"):
        with pytest.raises(gridsieve.InputError, match="another run is driving it"), of("dc"):
            pass
        with of("de"):
            pass


IGNORING = """
import signal, psutil, pytest, gridsieve
from gridsieve.firmware import loan

signal.signal(signal.SIGCHLD, signal.SIG_IGN)
loan._put_back = lambda *_, in_doubt: "the launcher stood in"
scenario = gridsieve.load("rig.toml", overrides={"rig.port": PORT})
with pytest.raises(gridsieve.SimulatorError, match="the launcher stood in"):
    with loan.borrowed(scenario, scenario.rig):
        (keeper,) = psutil.Process().children()
        keeper.kill()
"""


def test_a_caller_that_gets_no_exit_statuses_still_learns_that_the_keeper_was_killed(shell, bench):
    script = IGNORING.replace("PORT", str(bench.port))
    subprocess.run([sys.executable, "-c", script], cwd=shell.folder, check=True)


@pytest.mark.serial
def test_a_rig_that_answers_slowly_gets_each_setpoint(shell, bench, gateway):
    gateway.hold = slowly(0.02)  # so an exchange takes a round and a half
    slow = "--set=round_ms=40", "--set=converters.lag_ms=80", "--slowdown=1", "--rounds=190"
    shell(*gateway.drive, *slow)
    run = gridsieve.open_run(shell.folder / "out")
    both = run.frame("rounds").merge(run.frame("plant"), on=["round", "node"])
    for _, own in both.sort_values("round").groupby("node"):
        waiting = (own.setpoint_x - own.setpoint_y).abs() > 1e-6
        waiting &= own.setpoint_x.diff() == 0
        assert waiting.rolling(15).sum().max() < 15
    assert len(bench.writes()) > 20


@pytest.mark.serial
def test_a_rig_that_refuses_every_write_passes_no_run(shell, gateway):
    gateway.alter = refusing(lambda count: True)
    assert "does not keep its setpoints" in shell(*gateway.drive, expect=3).stderr


@pytest.mark.serial
@pytest.mark.parametrize(("rounds", "status"), [(4, 0), (10**6, 3)], ids=["briefly", "for good"])
def test_a_converter_in_local_mode_is_not_the_controllers_fault(
    shell, bench, gateway, rounds, status
):
    exchanges, turned = itertools.count(), []

    def turn(request):
        """From its 250th reading on, for so many rounds, c is back at its own setpoint."""
        if request[7] == READ_INPUTS:
            turned[:] = [0 <= next(exchanges) - 250 < rounds]
            if turned[0]:
                gateway.put(2, 50 * FOUND[2])

    gateway.hold = turn
    gateway.alter = storing(lambda value, at: 50 * FOUND[2] if at == 2 and any(turned) else value)
    shell(*gateway.drive, "--set=event=unset", "--rounds=400", expect=status)
    assert [one[2] for one in bench.writes()[100:]].count(FOUND[2]) >= min(rounds, 10)


def test_an_answer_that_makes_no_sense_is_told_without_a_traceback(shell, gateway):
    answer = gateway._answer
    gateway._answer = lambda request: answer(request)[:4] + b"\0\3\1\x63\0"
    said = shell(*gateway.drive, expect=2).stderr
    assert "cannot read the rig" in said and "Traceback" not in said


@pytest.mark.serial
def test_a_rig_that_acts_late_sets_the_pace(shell, bench):
    late = "--set=converters.lag_ms=100", "--set=event=unset", "--set=expect=unset", "--rounds=40"
    assert json.loads(shell(*bench.drive, *late).stdout)["slowdown"] >= 5


def late_run(shell, gateway, round_ms, lag_ms):
    acting_late(gateway, lag_ms / 1000)
    keys = f"round_ms={round_ms}", f"converters.lag_ms={lag_ms}", "event=unset"
    options = "--slowdown=1", "--rounds=450", *(f"--set={key}" for key in keys)
    shell.start(*gateway.drive, *options).communicate()
    return gridsieve.open_run(shell.folder / "out")


@pytest.mark.serial
def test_a_rig_that_acts_late_comes_to_rest_at_a_fixed_pace(shell, gateway):
    plant = late_run(shell, gateway, 40, 600).frame("plant").query("round > 350")
    shares = plant.groupby("node").share
    assert (shares.max() - shares.min()).max() < 0.05  # the ammeters' step is up to 0.013
    assert plant.voltage.mean() == pytest.approx(1, abs=0.005)


@pytest.mark.serial
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few moves fit into 200 rounds")
def test_a_rig_that_acts_very_late_agrees_in_time_at_a_fixed_pace(shell, gateway):
    assert late_run(shell, gateway, 20, 1200).verdict.promises["agreement"] == "held"


@pytest.mark.serial
def test_a_slow_rig_sets_the_pace(shell, bench, gateway):
    gateway.hold = slowly(0.03)
    summary = json.loads(shell(*gateway.drive, "--rounds=150").stdout)
    assert summary["slowdown"] >= 4.5
    assert len(bench.writes()) > 20


SLOW_POLICY = """
import time
from gridsieve.control.screened import Screened

class Slow(Screened):
    def steer(self, own, message):
        end = time.thread_time() + 0.003 * self.site.round_ms * (self.site.index == 0)
        while time.thread_time() < end: pass
        return super().steer(own, message)
"""


@pytest.mark.serial
def test_so_does_a_policy_that_takes_three_rounds_at_one_node(shell, gateway):
    (shell.folder / "slow.py").write_text(SLOW_POLICY)
    with shell.start(*gateway.drive, "--rounds=20", "--policy=slow.py:Slow") as run:
        assert json.loads(run.communicate()[0])["slowdown"] > 3


@pytest.mark.serial
def test_a_rig_that_is_too_slow_for_a_fixed_pace_passes_no_run(shell, gateway):
    gateway.hold = slowly(0.06)
    done = shell(*gateway.drive, "--rounds=190", "--slowdown=2", expect=3)
    assert "without its rig" in " ".join(json.loads(done.stdout)["inconclusive"])
    assert "the way to the rig needs --slowdown" in done.stderr
    assert "rounds to answer" in done.stderr


def test_a_rig_stays_reserved_while_the_launcher_stands_in(shell, bench):
    from gridsieve.firmware import loan

    scenario = gridsieve.load(shell.folder / "rig.toml", overrides={"rig.port": bench.port})

    def put_back(*_, in_doubt):
        with pytest.raises(gridsieve.InputError, match="another run is driving it"):
            loan.borrowed(scenario, scenario.rig).__enter__()
        return "the launcher stood in"

    with (
        mock.patch.object(loan, "_put_back", put_back),
        pytest.raises(gridsieve.SimulatorError, match="the launcher stood in"),
        loan.borrowed(scenario, scenario.rig),
    ):
        (keeper,) = (
            one for one in psutil.Process().children() if loan.__name__ in "".join(one.cmdline())
        )
        keeper.kill()


def test_no_signal_to_the_whole_job_ends_the_keeper(shell, bench):
    from gridsieve.firmware import loan

    scenario = gridsieve.load(shell.folder / "rig.toml", overrides={"rig.port": bench.port})
    stands_in = mock.patch.object(loan, "_put_back", lambda *_, in_doubt: "the keeper has died")
    with stands_in, loan.borrowed(scenario, scenario.rig):
        children = psutil.Process().children()
        (keeper,) = (one for one in children if loan.__name__ in "".join(one.cmdline()))
        for number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
            keeper.send_signal(number)
    assert not keeper.is_running()


def test_a_second_run_asks_nothing_of_a_rig_that_is_taken(shell, gateway):
    from gridsieve.firmware import loan

    scenario = gridsieve.load(shell.folder / "rig.toml", overrides={"rig.port": gateway.port})
    with loan.borrowed(scenario, scenario.rig):
        gateway.silent = True  # as a server for one client is to a second
        assert "another run is driving it" in shell(*gateway.drive, expect=2).stderr


@pytest.mark.serial
def test_a_rig_with_slow_writes_sets_the_pace(shell, gateway):
    """A fixed pace shows what the run asks for, whatever the load of this machine."""
    gateway.hold = lambda request: time.sleep(0.4 * (request[7] == WRITE))
    said = shell.start(*gateway.drive, "--rounds=20", "--slowdown=10").communicate()[1]
    assert "the way to the rig needs --slowdown" in said


@pytest.mark.serial
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is timed in a virtual run first")
def test_a_rigs_policy_is_made_once_for_each_node(shell, gateway):
    (shell.folder / "mine.py").write_text(
        "import os\nfrom gridsieve.control.screened import Screened\nclass Mine(Screened):\n"
        "    def steer(self, own, message):\n"
        "        open(f'seen-{self.site.index}-{os.getpid()}', 'w').close()\n"
        "        return super().steer(own, message)\n"
    )
    with shell.start(*gateway.drive, "--rounds=100", "--policy=mine.py:Mine") as run:
        run.communicate()
    assert len(list(shell.folder.glob("seen-0-*"))) == 1
