"""When time waits, for whom, and how that is recorded. These tests start no run."""

import math
import os
import time

import msgspec
import pytest
from test_live_waiting import A

from gridsieve.engine.live.lag import LagWatch
from gridsieve.engine.live.processes import clock, status
from gridsieve.engine.live.processes.barrier import Barrier
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.owntime import BUDGET_ROUNDS, Budget
from gridsieve.judge import hosts
from gridsieve.records import paces
from gridsieve.records.info import Cell, RunInfo
from gridsieve.records.observations import Behind, ByKind, Overrun, SlowCode
from gridsieve.system import kernel
from gridsieve.system.processes import memory_file


@pytest.fixture
def held():
    """Rounds of 100 s. Two plant processes, and a wall clock that is at round 50."""
    descriptor = memory_file("clock", clock.SIZE + 2 * clock.HOLD_SIZE)
    host = clock.SharedClock(descriptor, True)
    controller = clock.SharedClock(descriptor, own=1)
    os.close(descriptor)
    host.set(time.monotonic() - 5000, 100.0)
    host.hold_at([0.0, 0.5])
    return host, controller


def test_a_host_is_as_far_as_its_slowest_plant_and_a_controller_as_its_own(held):
    host, controller = held
    host.lift(1, 1.5)
    assert -0.01 < host.position() < 0.0 and 1.49 < controller.position() < 1.5


def test_a_plant_may_be_so_many_rounds_ahead_of_the_slowest(held):
    host, _ = held
    host.hold_at([0.0, 30.5], apart=40)
    assert (host.position(), host.position_of(0)) == pytest.approx((0, 0), abs=0.01)
    assert (host.front(), host.position_of(1)) == pytest.approx((30.5, 30.5), abs=0.01)
    host.hold_at([0.0, 30.5], apart=20)
    assert (host.front(), host.position_of(1)) == pytest.approx((20, 20), abs=0.01)


def test_time_catches_up_at_no_more_than_twice_its_pace(held):
    host, _ = held
    for plant in range(2):
        host.lift(plant, math.inf)
    host.set(host.epoch - 800, 100.0)  # eight rounds later
    assert host.position() == pytest.approx(16, abs=0.1)
    host.set(host.epoch - 30_000, 100.0)
    assert host.position() == pytest.approx(358, abs=0.1)


@pytest.mark.parametrize("lacks_a_core", [True, False])
def test_time_waits_for_a_sync_that_lacks_a_core_and_not_for_the_disk(monkeypatch, lacks_a_core):
    """The controller has done round 4, and its sync ends at the thirtieth look."""
    shared = memory_file("clock", clock.SIZE + clock.HOLD_SIZE), memory_file("page", status.PAGE)
    host, pages = clock.SharedClock(shared[0], True), status.StatusPages(shared[1], 0, 1)
    for descriptor in shared:
        os.close(descriptor)
    host.set(time.monotonic(), 0.002)
    for cell, value in {"DONE": 5, "WOKE": time.monotonic(), "PID": 9, "NEXT_STOP": 99}.items():
        pages.set(0, getattr(status, cell), float(value))
    looks, told = iter(range(1, 31)), []

    def family(pid):
        if next(looks) == 30:
            pages.set(0, status.WOKE, 0.0)
        return {pid: lacks_a_core}

    monkeypatch.setattr(kernel, "family", family)
    monkeypatch.setattr(kernel, "state", lambda pid: "S")
    monkeypatch.setattr(kernel, "cpu_seconds", lambda pid: 0.0)
    Barrier(host, pages, Observer(told.append, ""), 0, 0.0, {0: A}, []).await_controllers(5)
    assert (pages.get(0, status.WOKE) == 0.0, told) == (lacks_a_core, [])


def left_running(monkeypatch, pid, first, last, seconds):
    """What a barrier tells of process 9, if ``pid`` works on after each of some rounds of 2 ms."""
    shared = memory_file("clock", clock.SIZE + clock.HOLD_SIZE), memory_file("page", status.PAGE)
    host, pages = clock.SharedClock(shared[0], True), status.StatusPages(shared[1], 0, 1)
    for descriptor in shared:
        os.close(descriptor)
    host.set(time.monotonic(), 0.002)
    pages.set(0, status.PID, 9.0)
    pages.set(0, status.NEXT_STOP, math.inf)
    cpu_s, slices, told = {9: 5.0}, [], []

    def work():
        if slices:
            cpu_s[pid] = cpu_s.get(pid, 0.0) + slices.pop()
        return {at: at == pid and bool(slices) for at in cpu_s}

    monkeypatch.setattr(kernel, "family", lambda _: work())
    monkeypatch.setattr(kernel, "cpu_seconds", cpu_s.get)
    monkeypatch.setattr(kernel, "children", lambda *_: cpu_s.keys() - {9})
    monkeypatch.setattr(kernel, "newest_pid", lambda: max(cpu_s))
    barrier = Barrier(host, pages, Observer(told.append, ""), 0, 0.0, {0: A}, [0])
    for round in range(30):
        slices += seconds * (first <= round <= last)
        work()
        pages.set(0, status.DONE, round + 1.0)
        barrier.await_controllers(round + 1)
    return ByKind(msgspec.json.decode(line, type=Overrun | SlowCode) for line in told)


@pytest.mark.parametrize("pid", [9, 10], ids=["thread", "child"])
class TestWhatCodeLeavesRunning:
    def test_is_an_overrun_if_it_needs_more_than_a_round(self, monkeypatch, pid):
        told = left_running(monkeypatch, pid, 3, 29, [0.0006] * 4)
        assert {one.round for one in told[Overrun]} >= set(range(10, 30)) and not told[SlowCode]

    def test_is_none_if_it_only_lacks_a_core(self, monkeypatch, pid):
        assert not left_running(monkeypatch, pid, 3, 29, [0.0006, *[0.0] * 40, 0.0006])[Overrun]

    @pytest.mark.parametrize("round", range(10, 15))
    def test_is_named_if_it_once_needs_over_ten(self, monkeypatch, pid, round):
        (slow,) = left_running(monkeypatch, pid, round, round, [0.002] * 11)[SlowCode]
        assert (slow.node, slow.own_ms, slow.awaited) == (A, pytest.approx(22), True)

    def test_is_awaited_only_within_the_budget(self, monkeypatch, pid):
        (slow,) = left_running(monkeypatch, pid, 3, 3, [0.05] * 1000)[SlowCode]
        assert not slow.awaited and slow.own_ms < 1100


def test_the_budget_is_a_second_in_any_thousand_rounds():
    budget = Budget()
    for round in (0, 500):
        budget.spend(round, 0.4)
    budget.spend(600, -5.0)
    assert budget.covers(BUDGET_ROUNDS - 1, 0.15) and not budget.covers(BUDGET_ROUNDS - 1, 0.25)
    assert budget.covers(BUDGET_ROUNDS, 0.55)


@pytest.mark.parametrize(
    ("seconds_of", "most_marks"),
    [
        (lambda round: round / 100, 0),
        (lambda round: round / 40, 8),
        (lambda round: max(round / 100, (round >= 500) * (4 + round / 125)), 40),
    ],
    ids=["on time", "too slow", "frozen for 3 s"],
)
def test_a_few_marks_tell_when_each_round_was(seconds_of, most_marks):
    watch, looks = LagWatch(0.01), range(25, 3000, 25)
    marks = [mark for at in looks for mark in watch.marks(at, seconds_of(at) + 1e-6)]
    run = RunInfo(engine="live", paces=marks)
    assert len(marks) <= most_marks
    assert all(abs(hosts.round_at(run, seconds_of(at), 10) - at) <= 3 for at in looks)


@pytest.mark.parametrize("beyond", [0, 8, 14, 200])
def test_a_run_that_ends_behind_the_wall_clock_just_after_a_look_has_true_marks(beyond):
    """It is 2.5 s behind in round 50 and catches up, also once round 176 has ended it."""
    watch = LagWatch(0.01)
    looks = [(at, 3 + (at - 50) / 200) for at in (50, 175, 176 + beyond)]
    marks = [mark for at, seconds in looks for mark in watch.marks(at, seconds, 176)]
    assert [(mark.round, mark.slowdown) for mark in marks] == [(0, 6.0), (50, 0.5)]


def test_no_mark_has_time_run_faster_than_it_can():
    """A lag of under a round counts as none, which here would take all of a round's time."""
    watch = LagWatch(0.01)
    looks = [(25, 0.3), (44, 0.4505), (45, 0.4585)]
    marks = [mark for at, seconds in looks for mark in watch.marks(at, seconds)]
    assert min(mark.slowdown for mark in marks) >= 1 / clock.CATCH_UP - 1e-3


@pytest.mark.parametrize(("excess_ms", "named"), [(1600, A), (1400, "")])
def test_a_controller_is_named_for_a_lag_that_is_half_its_own(excess_ms, named):
    watch = LagWatch(0.01, 2)
    watch.charge(Overrun(10, "isle-0/0", 9000))  # which time has since made up for
    watch.marks(2000, 20.0)
    assert watch.behind() is None
    watch.charge(Overrun(2000, A, excess_ms))
    watch.marks(2000, 23.0)
    assert watch.behind() == Behind(2000, 2, 3.0, named)


@pytest.mark.parametrize(
    ("overruns", "lags_s", "named"),
    [
        ([Overrun(at, A, 2.0) for at in range(500)], [1.0, 2.1], A),
        ([Overrun(301, A, 138.0)], [0.14, 0.09], A),
        ([Overrun(301, f"isle-0/{node}", 140.0 - node) for node in range(1, 17)], [0.98], A),
        ([Overrun(at, A, 0.5) for at in (100, 200)], [0.2, 0.1, 0.3], ""),
    ],
    ids=["a little in each round", "told only after the peak", "all at once", "only frozen"],
)
def test_the_verdict_blames_code_for_the_time_that_it_took(overruns, lags_s, named):
    seen = ByKind([*overruns, *(Behind(300, 0, seconds) for seconds in lags_s)])
    assert paces.as_run(Cell([0]), [], seen, 500, 10).behind == Behind(300, 0, max(lags_s), named)
