"""Live runs, with their processes counted, stopped and killed from outside."""

import os
import signal
import socket
import time
from contextlib import ExitStack

import pytest
from machine_share import free_port
from outside_folder import STALE, Folder
from outside_rigs import running, wait_for
from outside_store import isolations_in
from processes import alive

pytestmark = pytest.mark.serial


def kept(shell, run) -> None:
    """Each isolation that reached the terminal is in the tables, with evidence in a store."""
    folder = Folder(run.path)
    (isle,) = folder.islands()
    assert run.reported()
    for observer, subject in run.reported():
        rows = [row for row in isle.verdicts if row["verdict"] == "hijacked"]
        assert (observer, subject) in {(row["observer"], row["subject"]) for row in rows}
        store, key = run.path / "state" / observer / "store", folder.keys["nodes"][observer]
        assert isle.index[subject] in isolations_in(store, isle.index[observer], key)
    for subject in {subject for _, subject in run.reported()}:
        told = shell("explain", run.path, subject).stdout
        assert all(f"{by} isolated it" in told for by, of in run.reported() if of == subject)


def test_each_controller_is_a_process_with_a_socket_and_faults_are_signals(shell):
    with running(shell, "eventful", "--slowdown", 2) as run:
        run.started()
        before = wait_for(lambda: len(found := run.controllers()) == 12 and found)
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
    assert run.read("summary")["slowdown"] == 2
    kept(shell, run)


@pytest.mark.machine
@pytest.mark.skipif(len(os.sched_getaffinity(0)) <= 2, reason="there is no core to stray to")
def test_no_controller_strays_from_the_cores_of_its_command(shell):
    cores = os.sched_getaffinity(0)
    given = set(sorted(cores)[-2:])
    with ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, given)
        run = stack.enter_context(running(shell, "eventful"))
        os.sched_setaffinity(0, cores)
        run.started()
        before = wait_for(lambda: len(found := run.controllers()) == 12 and found)
        wait_for(lambda: not alive([before["w/1"]]))
        after = wait_for(lambda: len(found := run.controllers()) == 12 and found)
        assert all(set(process.cpu_affinity()) <= given for process in after.values())
        assert run.wrong() == []


def test_every_kind_of_event_on_three_hosts(shell, monkeypatch):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "known to these three hosts alone")
    hosts = "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--spread", "--port", free_port()
    with ExitStack() as stack:
        first, *others = (
            stack.enter_context(
                running(shell, "every-kind", *hosts, "--host-index", k, out=f"host-{k}")
            )
            for k in range(3)
        )
        assert first.wrong() == []
        assert [other.process.wait() for other in others] == [0, 0]


def test_observers_that_are_killed_or_stopped_by_hand_keep_what_they_reported(shell):
    with running(shell, "one-liar") as run:
        run.started()
        processes = wait_for(lambda: len(found := run.controllers()) == 12 and found)
        killed, _ = wait_for(run.reported)[0]
        processes[killed].send_signal(signal.SIGKILL)
        processes["w/6"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        processes["w/6"].resume()
        assert run.wrong() == []
    assert run.process.returncode == 0
    kept(shell, run)
    (isle,) = Folder(run.path).islands()
    assert {(killed, "lost"), ("w/6", "skipped")} <= {(f["node"], f["kind"]) for f in isle.faults}
    gone = isle.index[killed]
    assert (isle.holds[-1, [i for i in isle.neighbors(gone) if i], gone] == STALE).all()


def test_no_process_outlives_a_killed_launcher_and_nothing_reported_is_lost(shell):
    with running(shell, "one-liar") as run:
        wait_for(run.reported)
        family, start = run.family(), time.monotonic()
        run.process.kill()
        wait_for(lambda: not alive(family), start + 5 - time.monotonic())
    assert "Traceback" not in run.text + shell("verify", "run", expect=3).stderr
    shell("gather", "run", expect=3)
    keys = run.read("keys")["nodes"]
    for observer, _ in run.reported():
        store = run.path / "state" / observer / "store"
        assert isolations_in(store, int(observer.removeprefix("w/")), keys[observer]) == {0}
