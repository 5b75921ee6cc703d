"""Where time waits, each core has one run of neighbors, and the launcher moves its ends."""

import os
import time
from itertools import groupby
from threading import Event, Thread

import pytest

from gridsieve.engine.live import balancing
from gridsieve.engine.live.processes import clock, status
from gridsieve.engine.live.processes.home import Home
from gridsieve.engine.live.shifts import deal_cores
from gridsieve.system.processes import memory_file

CORES = [6, 7, 4, 5]
PLANTS = {256 + plant: list(range(64 * plant, 64 * plant + 64)) for plant in range(4)}


@pytest.fixture
def pages():
    descriptor = memory_file("pages", 260 * status.PAGE)
    yield status.StatusPages(descriptor, 0, 260)
    os.close(descriptor)


@pytest.fixture
def host(pages):
    descriptor = memory_file("clock", clock.SIZE)
    own = clock.SharedClock(descriptor, True)
    os.close(descriptor)
    balancer = balancing.Balancer(own, pages, deal_cores(256, CORES), PLANTS)
    balancer.deal()
    return balancer, own


def test_each_plant_begins_on_one_core_with_its_controllers(host, pages):
    assert pages.column(status.HOME) == [core for core in CORES for _ in range(64)] + CORES


@pytest.mark.parametrize(("dear", "speed"), [(3, 1.0), (1, 0.5), (2, 0.1)])
def test_dear_islands_and_a_slow_core_are_evened_out(host, pages, dear, speed):
    """The first 64 controllers are dear, and core 4 is slow. The fullest core sets the pace."""
    for _ in range(40):
        homes, loads = pages.column(status.HOME)[:256], dict.fromkeys(CORES, 0.0)
        for worker, core in enumerate(homes):
            loads[core] += (dear if worker < 64 else 1) / (speed if core == 4 else 1)
        host[0].shift(idle := {core: 1 - loads[core] / max(loads.values()) for core in CORES})
    assert sum(idle.values()) / 4 < 0.1 and [core for core, _ in groupby(homes)] == CORES


@pytest.mark.parametrize(
    ("behind", "known", "deals"),
    [([1, 1, 1], CORES, 3), ([1, 0, 1], CORES, 1), ([1, 1, 1], [0, 1], 1)],
    ids=["stays behind", "keeps up in between", "a container hides the cores"],
)
def test_only_a_host_that_stays_behind_is_dealt_again(host, monkeypatch, behind, known, deals):
    for second, is_behind in enumerate(behind):
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", float(second).__float__)
            idle = {core: second * core / 10 for core in known}
            patch.setattr(balancing, "idle_s", lambda _, idle=idle: idle)
            host[0].look(bool(is_behind))
    assert host[1].deals == deals


def test_a_worker_takes_along_only_the_threads_that_shared_its_core(pages):
    every, done = os.sched_getaffinity(0), Event()
    before, after = min(every), max(every)
    free, pinned = threads = [Thread(target=done.wait) for _ in range(2)]
    try:
        for thread in threads:
            thread.start()
        os.sched_setaffinity(pinned.native_id, {before})
        pages.set(0, status.HOME, float(after))
        Home(pages, 0, before).follow()
        found = [os.sched_getaffinity(one) for one in (0, pinned.native_id, free.native_id)]
    finally:
        os.sched_setaffinity(0, every)
        done.set()
    assert found == [{after}, {after}, every]
