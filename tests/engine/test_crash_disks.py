"""The five disks of a crash, on the simulated drive and on the real one."""

import os
import signal
import time

import pytest

from gridsieve import api
from gridsieve.control.trust.records import Record
from gridsieve.engine.node.drive import Drive
from gridsieve.records import store


def real_drive(folder):
    return Drive.real(folder, "isle/quay", folder / "records" / "0", "a run")


@pytest.fixture(params=["simulated", "real"])
def drive(request, tmp_path):
    """Two commits that were synced, and a third that was only written."""
    drive = Drive.simulated() if request.param == "simulated" else real_drive(tmp_path)
    opened = drive.mount()
    for round, setpoint, notices in [(10, 1.01, []), (60, 1.02, [b"synced"])]:
        opened.write(round, setpoint, notices)
        drive.sync(opened)
    opened.write(110, 1.03, [b"written"])
    yield drive
    drive.close()


@pytest.mark.parametrize(
    ("disk", "setpoint", "notices"),
    [
        ("keep", 1.03, [b"synced", b"written"]),
        ("unsynced", 1.02, [b"synced"]),
        ("old", 1.01, []),
        ("empty", None, []),
    ],
)
def test_what_a_node_finds_on_each_disk(drive, disk, setpoint, notices):
    drive.crash(disk, seed=1)
    assert drive.mount().found == (setpoint, notices, False)


def test_a_start_syncs_what_the_last_life_only_wrote(drive):
    drive.mount()
    drive.crash("unsynced", seed=1)
    assert drive.mount().found.notices == [b"synced", b"written"]


def test_unsynced_still_drops_after_the_sequence_went_back(drive):
    drive.crash("empty", seed=1)
    drive.mount().write(200, 1.04, [b"written"])
    drive.crash("unsynced", seed=1)
    assert drive.mount().found == (None, [], False)


def test_the_old_disk_stays_the_same_through_restarts(drive):
    opened = drive.mount()
    opened.write(200, 1.04, [])
    drive.sync(opened)
    drive.crash("old", seed=1)
    assert drive.mount().found == (1.01, [], False)


def test_a_damaged_disk_always_loses_a_record_and_sometimes_keeps_a_notice(drive):
    whole, outcomes = drive.file.read(), set()
    for seed in range(60):
        drive.file.replace(whole)
        drive.crash("damaged", seed)
        image = drive.file.read()
        assert len(image) < len(whole)
        assert len(list(store.records(image))) < 4
        outcomes.add(tuple(store.parse(image).notices))
    assert outcomes == {(), (b"synced",), (b"written",), (b"synced", b"written")}


def commit_until_killed(folder, confirmations):
    drive = real_drive(folder)
    opened = drive.mount()
    for number in range(len(opened.found.notices), 4000):
        opened.write(number, float(number), [b"%d," % number * 900])
        drive.sync(opened)
        os.write(confirmations, b"%d\n" % number)


@pytest.mark.parametrize("disk", ["keep", "unsynced"])
def test_sigkill_at_any_moment_loses_no_confirmed_write(tmp_path, disk):
    for attempt in range(12):
        reader, writer = os.pipe()
        if (child := os.fork()) == 0:
            try:
                commit_until_killed(tmp_path, writer)
            finally:
                os._exit(1)
        os.close(writer)
        with os.fdopen(reader, "rb") as confirmations:
            first = confirmations.readline()
            time.sleep(attempt * 0.0003)
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
            confirmed = int((first + confirmations.read()).split()[-1])
        drive = real_drive(tmp_path)
        drive.crash(disk, seed=1)
        drive.close()
        found = store.read(tmp_path / "state" / "isle" / "quay")
        assert found.setpoint in (confirmed, confirmed + 1)
        assert len(found.notices) > confirmed
        assert found.notices == [b"%d," % number * 900 for number in range(len(found.notices))]


def test_a_hold_does_not_move_when_the_first_commit_lands(tmp_path):
    slow = {"at": 0, "until": 100, "do": "disk", "fault": "slow", "delay_ms": 1200}
    events = [event | {"nodes": ["i/0"]} for event in (slow, {"at": 80, "do": "cut"})]
    tables = {"rounds": 200, "island": [{"name": "i", "controllers": 4}], "event": events}
    run = api.run(api.build(tables), tmp_path, engine="virtual", workers=1, report=False)
    rows = [row for row in run.table("rounds").to_pylist() if row["node"] == "i/0"]
    (held,) = {row["setpoint"] for row in rows if row["status"] == "degraded"}
    assert held > 1.01 and rows[-1]["committed"] == held
    assert run.verdict.promises["hold"] == "held"


def test_a_node_on_an_empty_disk_stores_only_the_orders_that_still_count(tmp_path):
    events = [{"at": at, "do": "reinstate", "nodes": ["i/0", "i/1"]} for at in range(10, 40)]
    events += [{"at": 50, "until": 60, "do": "crash", "nodes": ["i/0"], "disk": "empty"}]
    tables = {"rounds": 100, "island": [{"name": "i", "controllers": 4}], "event": events}
    api.run(api.build(tables), tmp_path, engine="virtual", workers=1, report=False)
    stored = store.read(tmp_path / "state/i/0").notices
    assert [Record(signed).round for signed in stored] == [39, 39]


@pytest.mark.parametrize("drive", ["real"], indirect=True)
@pytest.mark.parametrize(
    "disks", [[("damaged", 1)], [("unsynced", 1), ("keep", 2), ("damaged", 3)]]
)
def test_a_start_changes_its_store_only_once_the_tape_has_that(drive, disks, tmp_path):
    before, noted = drive.file.read(), []
    starting = real_drive(tmp_path)
    starting.crash_at_once(disks, tmp_path / "draft", lambda: noted.append(starting.file.read()))
    after = starting.file.read()
    starting.file.replace(before)
    for disk, seed in disks:
        starting.crash(disk, seed)
    assert noted == [before] and before != after == starting.file.read()
    starting.close()
