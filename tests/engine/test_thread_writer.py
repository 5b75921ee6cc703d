"""A live controller's writer, on a real disk whose syncs end only when the test says so.

Each case runs in a process of its own, with a library that holds back ``fdatasync``.
"""

import ctypes
import errno
import json
import math
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from runtime_rigs import A, five

from gridsieve._native.disk import DiskThread
from gridsieve.engine.live.processes import clock
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.synctimer import SyncTimer
from gridsieve.engine.node import outfit
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.writers import ThreadWriter
from gridsieve.errors import SimulatorError
from gridsieve.records import store
from gridsieve.system.processes import memory_file

GATE = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int shut, entered, error;
void hold(void) { shut = 1, entered = 0; }
void await_sync(void) { while (!entered) usleep(100); }
void release(int with) { error = with, shut = 0; }
int fdatasync(int descriptor) {
    for (entered = 1; shut;) usleep(100);
    return (errno = error) ? -1 : syscall(SYS_fdatasync, descriptor);
}
"""


class Rig:
    def __init__(self, *events, first=math.nan):
        self.disk = ctypes.PyDLL(os.environ["LD_PRELOAD"])  # whose calls keep the GIL
        self.drive = Drive.real(Path.cwd(), A, Path.cwd() / "a", "a run")
        faults = [{"at": 10, "do": "disk", "nodes": [A]} | event for event in events]
        kit = outfit.kits(five(*faults), b"secret")[0]
        self.clock = clock.SharedClock(memory_file("clock", clock.SIZE), True)
        self.clock.set(time.monotonic(), 0.001)
        self.thread, self.told = DiskThread(), []
        timer = SyncTimer(self.clock, 0.0, Observer(self.told.append, ""), A)
        self.writer = ThreadWriter(kit, self.drive, self.thread, timer, first)

    def commit(self, round, setpoint, *notices):
        self.writer.submit(round, setpoint, list(notices))
        self.writer.launch(round)

    def wait(self, round):
        return self.writer.poll(round, time.monotonic() + 60)

    def after(self, disk):
        self.drive.crash(disk, 1)
        return store.parse(self.drive.file.read())


def a_hung_sync_needs_no_gil_stops_no_round_and_confirms_nothing():
    rig = Rig()
    rig.disk.hold()
    rig.commit(5, 1.01, b"notice")
    rig.disk.await_sync()
    assert rig.writer.poll(6) is rig.writer.poll(6, time.monotonic() + 0.02) is None
    assert rig.writer.ended_at == math.inf
    assert rig.after("keep") == (1.01, [b"notice"], False)
    assert rig.after("unsynced") == (None, [], False)


def what_is_confirmed_outlasts_a_power_loss():
    rig = Rig({"fault": "full"})
    for round, synced in (5, True), (6, True), (10, False):
        rig.commit(round, float(round), b"%d" % round)
        assert rig.wait(round) is synced
    assert rig.writer.ended_at < math.inf
    assert rig.after("unsynced") == (6.0, [b"5", b"6"], False)
    assert rig.after("old") == (5.0, [b"5"], False)


def a_commit_that_was_made_ahead_is_confirmed_at_once_and_no_other():
    rig = Rig(first=1.0)
    rig.disk.hold()
    rig.commit(3, 1.0)
    assert rig.writer.poll(3) is True
    rig.commit(4, 1.0, b"notice")
    rig.disk.await_sync()
    assert rig.writer.poll(4) is None
    assert rig.after("unsynced") == rig.after("old") == (1.0, [], False)


def a_commit_that_was_made_ahead_hides_no_full_disk():
    rig = Rig({"fault": "full"}, first=1.0)
    rig.commit(10, 1.0)
    assert rig.wait(10) is False


def nothing_is_written_before_the_round_is_recorded():
    rig = Rig()
    rig.writer.submit(5, 1.01, [])
    assert rig.wait(5) is None and rig.after("keep").setpoint is None


def a_sync_that_ends_after_the_deadline_is_left_to_the_next_round():
    rig, over = Rig(), time.monotonic()
    rig.commit(5, 1.01)
    rig.thread.wait_until(time.monotonic() + 60)
    assert rig.writer.poll(5, over) is None
    assert rig.writer.poll(6) is True


def a_slow_disks_sync_begins_only_when_it_is_due():
    rig = Rig({"fault": "slow", "delay_ms": 30})
    rig.commit(10, 1.01)
    rig.thread.wait_until(time.monotonic() + 60)
    assert rig.wait(12) is None and rig.writer.ended_at == math.inf
    assert rig.after("keep").setpoint == 1.01
    assert rig.after("unsynced").setpoint is None
    assert rig.wait(13) is True


def a_slow_sync_that_is_over_by_the_next_look_is_recorded_whole():
    rig = Rig()
    rig.disk.hold()
    rig.commit(0, 1.01)
    began = rig.clock.position()
    rig.clock.wait(began + 8)
    rig.disk.release(0)
    ended = (rig.thread.wait_until(time.monotonic() + 60) - rig.clock.epoch) / rig.clock.period
    rig.clock.wait(began + ended + 50)
    assert rig.writer.poll(int(rig.clock.position())) is True
    (told,) = map(json.loads, rig.told)
    assert told["round"] <= began and ended <= told["until"] <= began + ended + 1


def a_failed_sync_is_never_confirmed():
    rig = Rig()
    rig.disk.release(errno.EIO)
    rig.commit(5, 1.01, b"notice")
    for round in 5, 6:
        with pytest.raises(SimulatorError, match=f"state/{A}/store: Input/output error"):
            rig.wait(round)
    assert rig.after("unsynced") == (None, [], False)


def the_thread_takes_nothing_that_could_change_under_it():
    thread = DiskThread()
    for call in ["x", 1, 0, b""], ("x", 1, 0), ("x", 1, 0, bytearray(1)):
        with pytest.raises(TypeError):
            thread.start([call])


@pytest.fixture(scope="module")
def gate(tmp_path_factory):
    library = tmp_path_factory.mktemp("gate") / "gate.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(command, input=GATE, text=True, check=True)
    return str(library)


@pytest.mark.parametrize(
    "case",
    [
        a_hung_sync_needs_no_gil_stops_no_round_and_confirms_nothing,
        what_is_confirmed_outlasts_a_power_loss,
        a_commit_that_was_made_ahead_is_confirmed_at_once_and_no_other,
        a_commit_that_was_made_ahead_hides_no_full_disk,
        nothing_is_written_before_the_round_is_recorded,
        a_sync_that_ends_after_the_deadline_is_left_to_the_next_round,
        a_slow_disks_sync_begins_only_when_it_is_due,
        a_slow_sync_that_is_over_by_the_next_look_is_recorded_whole,
        a_failed_sync_is_never_confirmed,
        the_thread_takes_nothing_that_could_change_under_it,
    ],
)
def test_on_a_disk_that_is_held_back(case, gate, tmp_path):
    env = os.environ | {"LD_PRELOAD": gate, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, __file__, case.__name__]
    subprocess.run(command, cwd=tmp_path, env=env, check=True, timeout=120)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
