"""Live runs, with their processes counted, stopped and killed from outside."""

import os
import signal
import socket
import time
from contextlib import ExitStack

import pyarrow.parquet as pq
import pytest
from outside_check import check
from outside_folder import Folder
from outside_rigs import EVERYTHING, alive, chosen, running, wait_for
from outside_store import isolations_in

pytestmark = pytest.mark.serial
thorough = pytest.mark.skipif(not EVERYTHING, reason="set OUTSIDE=all")
LIVE = """overlap garbage forge stealth frame offset-tiny-every replay two_faced-cubic voltage-dead
    current-bias-step crash-keep-witness crash-unsynced-witness crash-old-witness crash-empty-alone
    crash-damaged crash-keep-brief crash-keep-all crash-at-start pause-300 cut-1 cut-5-one-way
    slow-50 slow-150 loss-30 solar-forge prism-constant mesh-64 example
    each-round-keep each-round-unsynced-stirred each-round-empty-stirred crash-unsynced-again
    crash-old-again crash-damaged-paused behind-a-liar-1 patchy-0.7-witness flapping-25
    limit-both-empty limit-delay-forge most-2-stealth full-uneven-crash broken-current-blackout
    beyond-ringed-frame-reborn row-rolling-stealth row-wipes-offset
    wait-keep-dead wait-unsynced-paused wait-old-slow wait-empty-deaf wait-damaged-unheard
    echo-shun echo-shun-true-pair echo-deaf-forgotten echo-shun-deaf-mute-forgotten half-isolated"""


def kept(shell, run) -> None:
    """Each isolation that reached the terminal is in the tables, with evidence in a store."""
    rows = pq.read_table(run.path / "verdicts.parquet").to_pylist()
    pairs = {(row["observer"], row["subject"]) for row in rows if row["verdict"] == "hijacked"}
    assert set(run.reported()) <= pairs
    for observer, subject in run.reported()[:3]:
        assert f"{observer} isolated it" in shell("explain", run.path, subject).stdout


def test_each_controller_is_a_process_with_a_socket_and_faults_are_signals(shell):
    with running(shell, "eventful", "--slowdown", 2) as run:
        run.reach(0)
        before = run.controllers()
        sockets = [process.net_connections("inet") for process in before.values()]
        assert len(set(before.values())) == len({s[0].laddr for s in sockets}) == 12
        assert {(len(s), s[0].type, s[0].laddr.ip) for s in sockets} == {
            (1, socket.SOCK_DGRAM, "127.0.0.1")
        }
        wait_for(lambda: not alive([before["w/1"]]) and before["w/9"].status() == "stopped")
        wait_for(lambda: "w/1" in run.controllers())
        family = run.family()
        assert run.wrong() == []
    assert not alive(family) and "real time" not in run.text.replace("not real time", "")
    assert run.reported() and run.read("summary")["slowdown"] == 2
    kept(shell, run)


@thorough
@pytest.mark.parametrize("name", chosen([], LIVE.split()))
def test_the_promises_hold_live(shell, name):
    with running(shell, name) as run:
        assert run.wrong() == []
    kept(shell, run)


@thorough
def test_two_runs_side_by_side_on_two_cores(shell):
    cores = os.sched_getaffinity(0)
    with ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, sorted(cores)[:2])
        runs = [stack.enter_context(running(shell, "eventful", out=out)) for out in "ab"]
        assert [run.wrong() for run in runs] == [[], []]


@thorough
def test_no_controller_strays_from_the_cores_of_its_command(shell):
    cores = os.sched_getaffinity(0)
    given = set(sorted(cores)[-2:])
    with ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, given)
        run = stack.enter_context(running(shell, "eventful"))
        os.sched_setaffinity(0, cores)
        run.reach(550)  # after a restart and a pause
        places = [set(process.cpu_affinity()) for process in run.controllers().values()]
        assert len(places) == 12 and all(place <= given for place in places)
        assert any(len(place) == 1 for place in places)
        assert run.wrong() == []


@pytest.fixture
def hosts(monkeypatch) -> tuple:
    monkeypatch.setenv("GRIDSIEVE_SECRET", "known to these three hosts alone")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    return "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--spread", "--port", port


@thorough
def test_hosts_on_loopback_give_one_folder(shell, hosts):
    with ExitStack() as stack:
        first, *others = (
            stack.enter_context(running(shell, "eventful", *hosts, "--host-index", k, out=f"h{k}"))
            for k in range(3)
        )
        assert first.wrong() == []
        assert [other.process.wait() for other in others] == [0, 0]
    kept(shell, first)


@thorough
def test_one_command_starts_every_host(shell, hosts):
    with running(shell, "eventful", *hosts) as run:
        assert run.wrong() == []
    assert [len(host["nodes"]) for host in run.read("run")["hosts"]] == [4, 4, 4]


@thorough
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_an_observer_hit_from_outside_keeps_what_it_reported(shell, number):
    with running(shell, "one-liar") as run:
        run.reach(0)
        processes = run.controllers()
        observer, _ = wait_for(run.reported)[0]
        processes[observer].send_signal(number)
        start = run.now()
        run.reach(start + 100)
        if number == signal.SIGSTOP:
            processes[observer].resume()
        status = run.process.wait()
    assert status == 3 if number == signal.SIGKILL else status in (0, 3), run.text
    kept(shell, run)
    (isle,) = Folder(run.path).islands
    assert isolations_in(run.path, observer, isle.index[observer]) == {0}
    said = [row for row in isle.verdicts if row["subject"] == observer and row["round"] >= start]
    assert {row["verdict"] for row in said} <= {"stale", "trusted"}
    stale = {row["i"] for row in said if row["verdict"] == "stale" and row["round"] <= start + 20}
    assert stale >= set(isle.neighbors(isle.index[observer])) - {0}
    broken = ("range (called held)", "stale (", "durable (called held)", "safe (called held)")
    assert not [text for text in check(run.path, status) if text.startswith(broken)]


@thorough
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(shell, number):
    with running(shell, "eventful") as run:
        run.reach(330)
        family, start = run.family(), time.monotonic()
        (os.killpg if number == signal.SIGINT else os.kill)(run.process.pid, number)
        assert run.process.wait(5) in (3, -signal.SIGKILL)
        wait_for(lambda: not alive(family), start + 5 - time.monotonic())
    assert "Traceback" not in run.text + shell("verify", "run", expect=3).stderr
    assert run.reported()
    for observer in {observer for observer, _ in run.reported()}:
        assert isolations_in(run.path, observer, int(observer.removeprefix("w/"))) == {0}
    if number != signal.SIGKILL:
        kept(shell, run)
