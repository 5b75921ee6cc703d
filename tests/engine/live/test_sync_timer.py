"""A disk call is recorded by its own start and end, whenever its controller gets to look."""

import os
import time

import msgspec
import pytest

from gridsieve.engine.live.processes import clock
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.synctimer import SyncTimer
from gridsieve.records.observations import SlowSync
from gridsieve.system.processes import memory_file

PERIOD, PHASE, START = 10_000.0, 0.25, 10.1


def recorded(looks, wall_rounds, found_in, waits=False):
    """The call begins in round 10, is seen to last in ``looks``, and is then found to be over."""
    descriptor, lines = memory_file("clock", clock.SIZE + clock.HOLD_SIZE), []
    shared = clock.SharedClock(descriptor, True, own=0)
    os.close(descriptor)

    def reach(position):
        shared.set(time.monotonic() - (position + PHASE) * PERIOD, PERIOD)
        if waits:
            shared.hold_at([position + PHASE + 0.5])

    reach(START)
    timer = SyncTimer(shared, PHASE, Observer(lines.append, ""), "a/0")
    timer.begin()
    ended_at = time.monotonic() + wall_rounds * PERIOD
    for round in looks:
        timer.go_on(round)
    reach(found_in + 0.1)
    timer.end(ended_at)
    return [msgspec.json.decode(line, type=SlowSync).span for line in lines]


@pytest.mark.parametrize(
    ("looks", "rounds", "found_in", "spans"),
    [
        (range(10, 15), 4.5, 15, []),
        (range(10, 16), 5.5, 16, [(10, 16), (10, 16)]),
        (range(10, 28), 17.5, 28, [(10, 16), (10, 26), (10, 28)]),
        ([10], 0.5, 19, []),  # a sound disk, however late the next look
        ([10], 0.5, 300, []),
        ([10], 7.5, 19, [(10, 18)]),  # it was never seen to last
        ([10, 19, 28], 23.5, 37, [(10, 20), (10, 34)]),
        ([10, 11, 50], 40.5, 51, [(10, 51), (10, 51)]),  # a long gap need be no pause
    ],
)
def test_skipped_rounds_neither_hide_a_slow_call_nor_make_one(looks, rounds, found_in, spans):
    assert recorded(looks, rounds, found_in) == spans


@pytest.mark.parametrize(
    ("wall_rounds", "found_in", "spans"),
    [(50, 12, []), (8, 90, [(10, int(START + 8 * clock.CATCH_UP) + 1)])],
)
def test_time_that_waits_may_have_stood_still_or_caught_up(wall_rounds, found_in, spans):
    assert recorded([10], wall_rounds, found_in, waits=True) == spans
