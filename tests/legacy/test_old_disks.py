"""On which disk a host of an older release came back, by the dates of its stores."""

import struct

import pytest
from log_rigs import pair, rows
from old_log_rigs import gathered, life

from gridsieve.records.observations import DiskFound, Resumed

SCENARIO = pair(rounds=1000)


def start_of(*seen, first=0, rounds=1000, written=b""):
    """Of host 1, which has two nodes."""
    segments = life(SCENARIO, 1, range(first, rounds), hosts=2)
    segments[0].observations, segments[-1].written = list(seen), written
    return segments


def disks_after(folder, *starts):
    """Of the restart that ends in round 600, by node."""
    first = life(SCENARIO, 0, range(1000), hosts=2)
    gathered(folder, first + [one for own in starts for one in own])
    return [row[5] for row in rows(folder, "faults") if (row[1], row[4]) == (600, "restart")]


@pytest.mark.parametrize(
    ("start", "dates", "disks"),
    [
        (300, [7, 9], "keep keep"),
        (300, [8, 9], "keep keep"),
        (300, [8, 8], "keep old"),
        (300, [0, 9], "old keep"),
        (300, [6, 8], "old old"),
        (0, [7, 9], "old old"),
    ],
)
def test_a_store_is_old_if_it_missed_the_end_of_the_life_before(tmp_path, start, dates, disks):
    seen = (
        DiskFound(0, "keep"),
        Resumed(start, dates),
    )
    earlier = (
        start_of(rounds=250),
        start_of(first=300, rounds=550, written=struct.pack("<2Q", 7, 9)),
    )
    found = disks_after(tmp_path, *earlier, start_of(*seen, first=600))
    assert found == [f"disk={disk}" for disk in disks.split()]


@pytest.mark.parametrize(
    ("written", "dates", "disks"),
    [
        ([], [7, 9], "keep keep"),
        ([], [0, 8], "old old"),
        ([0, 12], [7, 12], "keep keep"),
        ([0, 12], [0, 9], "old old"),
        ([3, 0], [3, 9], "keep keep"),  # a crash event has put an older store in its place
    ],
)
def test_or_what_that_life_found_if_it_wrote_nothing(tmp_path, written, dates, disks):
    written = struct.pack(f"<{len(written)}Q", *written)
    idle = start_of(Resumed(0, [7, 9]), first=300, rounds=550, written=written)
    back = start_of(DiskFound(0, "keep"), Resumed(300, dates), first=600)
    found = disks_after(tmp_path, start_of(rounds=250), idle, back)
    assert found == [f"disk={disk}" for disk in disks.split()]


def test_a_disk_that_last_ran_in_a_start_with_no_log_is_not_known_to_be_kept(tmp_path):
    seen = DiskFound(0, "keep"), Resumed(400, [8, 9])
    earlier = start_of(rounds=250, written=struct.pack("<2Q", 7, 9))
    found = disks_after(tmp_path, earlier, start_of(*seen, first=600))
    assert found == ["disk=old"] * 2
