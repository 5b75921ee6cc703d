"""Shared memory that tells a host's workers which round it is, and which rounds to run.

The launcher sets it going. After that only the launcher changes the end, the orders, the
deals and a pause, and only the monitor the rest. Controllers cannot write to it.

Strict time follows the wall clock. Time that waits is also kept back by a *hold* of each plant
process, which lets it go on to just before the next round of that plant's controllers. Each hold
has one writer, so there is no lock that a stopped or killed process could keep.

Islands are independent, so a host's plant processes may be some rounds ``apart``. The host's own
position is that of the last of them, and its *front* that of the first.
"""

from __future__ import annotations

import math
import mmap
import struct
from typing import Any, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve._native import memory

# The cells, all doubles. The first three are epoch, period, and their sum to show a torn read.
_TIME: Final = struct.Struct("<3d")
_FIRST: Final = 3
_END: Final = 4
_ORDERS: Final = 5
_ROAMING: Final = 6
_WAITS: Final = 7
_SHUNNED: Final = 8
_FLOOR: Final = 9
_APART: Final = 10
_DEALS: Final = 11
_PAUSED: Final = 12
_CELLS: Final = 13
SIZE: Final = 8 * _CELLS
# The cells of each hold, which follow those.
_LIMIT: Final = 0  # the position that time may reach; the next cell is for waking
_LIFTED_AT: Final = 2  # on the monotonic clock
_OFFSET: Final = 3  # nor may it pass this, plus CATCH_UP times the wall clock's position
_HOLD_CELLS: Final = 4
HOLD_SIZE: Final = 8 * _HOLD_CELLS

PLANT_LEAD: Final = 0.3  # a plant steps this part of a round before its controllers wake
CATCH_UP: Final = 2.0  # times the pace. Any faster, a real disk's syncs would take many rounds.
ALL: Final = -1  # in place of a plant process's number
POLL_ROUNDS: Final = 0.05  # between two looks of the few processes that wait for all the holds
_JUST_BEFORE: Final = 1e-6  # of a round
# Bound once, so that compiled callers look nothing up.
_copy: Final = memory.copy
_sleep_until: Final = memory.sleep_until
_yield_until: Final = memory.yield_until
_sleep_below: Final = memory.sleep_below


@final
class SharedClock:
    """Its fields are as of the last call. Rounds are fractions here, so that they hold a phase.

    A controller goes by the hold of its ``own`` plant process alone, which then wakes it.
    """

    def __init__(self, descriptor: int, writable: bool = False, own: int | None = None) -> None:
        access = mmap.ACCESS_WRITE if writable else mmap.ACCESS_READ
        self._memory: Any = mmap.mmap(descriptor, 0, access=access)
        self._whole: Any = memoryview(self._memory).cast("d")
        self._shared: Any = self._whole[:_CELLS]
        self._shared_holds: Any = self._whole[_CELLS:] if own is None else self._hold(own)
        self._has_own = own is not None
        plants = range(len(self._shared_holds) // _HOLD_CELLS)
        self._each_hold = [self._shared_holds] if self._has_own else list(map(self._hold, plants))
        self._holds = vec[float]([0.0] * len(self._shared_holds))
        self._holds_view = memoryview(self._holds)
        self._cells, self._time = vec[float]([0.0] * _CELLS), vec[float]([0.0])
        self._cells_view, self._time_view = memoryview(self._cells), memoryview(self._time)
        self.epoch = 0.0  # when round 0 would have been due at this pace, on the monotonic clock
        self.period = 0.0  # seconds
        self.first: i64 = 0  # the first round of this start of the host
        self.end: i64 = 0  # the first round that is not to be run
        self.orders: i64 = 0  # how many bytes the file of orders holds
        self.roaming: i64 = 0  # the round until which no controller is to be pinned
        self.deals: i64 = 0  # how often the launcher has dealt the cores
        self.waits = False  # whether the holds count
        self.shunned: i64 = 0  # a bit for the seat of each host to which nothing is to be sent
        self.floor = -math.inf  # the position to which time has skipped, whatever the holds say
        self.plant: i64 = ALL  # the plant process whose time it tells
        self.alone = False  # no other thread has work, so a sleep may keep the interpreter's lock
        self.reached = 0.0  # the position at which the last wait ended
        self.woke = 0.0  # and when that was

    def set(self, epoch: float, period: float) -> None:
        self._memory[: _TIME.size] = _TIME.pack(epoch, period, epoch + period)
        self.read()

    def set_first(self, round: int) -> None:
        self._store(_FIRST, round)

    def set_end(self, round: int) -> None:
        self._store(_END, round)

    def put_off_end(self, round: int) -> None:
        """Unless it is too late: from the last round on, a worker may have acted on the old one."""
        end = self.end
        if self.front() < float(end - 1):
            self.set_end(round)
            if self.front() >= float(end - 1):  # the caller has stalled
                self.set_end(end)

    def set_orders(self, size: int) -> None:
        self._store(_ORDERS, size)

    def set_roaming(self, round: int) -> None:
        self._store(_ROAMING, round)

    def count_deal(self) -> None:
        self._store(_DEALS, int(self._shared[_DEALS]) + 1)

    def shun(self, seats: i64) -> None:
        if seats != self.shunned:
            self._store(_SHUNNED, seats)

    def skip_to(self, position: float) -> None:
        self._shared[_FLOOR] = position
        self.read()

    def has_skipped(self, position: float) -> bool:
        self.read()
        return position <= self.floor

    def pause(self, is_paused: bool) -> None:
        """Where time waits, no plant process lifts its hold meanwhile."""
        self._store(_PAUSED, int(is_paused))

    def is_paused(self) -> bool:
        """As of the last reading."""
        return self._cells[_PAUSED] != 0.0

    def hold_at(self, positions: list[float], apart: int = 0) -> None:
        """Have time wait. These are when each plant process's controllers are first due."""
        for plant, position in enumerate(positions):
            hold = self._hold(plant)
            hold[_LIMIT], hold[_OFFSET] = position - _JUST_BEFORE, math.inf
        self._store(_APART, apart)
        self._store(_WAITS, 1)

    def lift(self, plant: int, position: float) -> None:
        """Let time go on from a plant process's hold, until just before this position."""
        hold, now = self._hold(plant), self.now()
        offset = max(hold[_LIMIT], self.floor) - CATCH_UP * (now - self.epoch) / self.period
        offset = offset if hold[_LIMIT] < self.floor else min(hold[_OFFSET], offset)
        hold[_LIFTED_AT], hold[_OFFSET] = now, offset
        memory.lift(hold, position - _JUST_BEFORE)

    def _hold(self, plant: int) -> Any:
        return self._whole[_CELLS + plant * _HOLD_CELLS :][:_HOLD_CELLS]

    def _store(self, cell: int, value: int) -> None:
        """One aligned word, which no reader can see half written."""
        self._shared[cell] = float(value)
        self.read()

    def position(self) -> float:
        """The round that it is now. It is negative before the start."""
        return self._position_after(0.0, self.plant)

    def position_of(self, plant: i64) -> float:
        return self._position_after(0.0, plant)

    def front(self) -> float:
        """No worker of this host has got further."""
        front = self.position()
        for plant in range(len(self._each_hold) if self._cells[_APART] else 0):
            front = max(front, self.position_of(plant))
        return front

    def due(self, round: float, plant: i64 = ALL) -> float:
        """When to look for a round, on the monotonic clock. Time that waits may be later."""
        left = round - self.position_of(plant)
        on_time = self.epoch + round * self.period
        if not self.waits:
            return on_time
        soonest = max(left / CATCH_UP, POLL_ROUNDS) if left > 0.0 else left
        return max(on_time, self.now() + soonest * self.period)

    def began(self, round: float) -> float:
        """For a controller that has just waited for a round: when that came."""
        on_time = self.epoch + round * self.period
        return max(on_time, self._holds[_LIFTED_AT]) if self.waits else on_time

    def now(self) -> float:
        """The monotonic clock."""
        return self._sleep(0.0)

    def wait(self, round: float) -> None:
        """Sleep until a round has come, whatever the pace does.

        The first sleep goes by the last reading, so a loop begins with ``read``.
        """
        due = self.epoch + round * self.period
        while True:
            self.reached = self._position_after(due, self.plant)
            if self.reached >= round:
                self.woke = self._time[0]
                return
            due = self.epoch + round * self.period
            if not self.waits:
                continue
            plant = self._last_hold_below(round)
            if plant >= 0:
                _sleep_below(
                    self._each_hold[plant], round - self._lead(self.plant, plant), self.alone
                )
            elif not self._has_own:
                due = max(due, self._time[0] + (round - self.reached) / CATCH_UP * self.period)

    def take_turns(self, round: float) -> None:
        """Before a wait in strict time: go behind all who want this core, unless the round is due.

        While that takes longer than the wait would, it needs no timer.
        """
        due = self.epoch + round * self.period
        if due > self._time[0]:
            self._time[0] = due
            _yield_until(self._time_view, self.alone)

    def wall(self) -> float:
        """The position that the wall clock has due, however far time is behind."""
        return (self.now() - self.epoch) / self.period

    def await_tick(self, ticks: i64) -> None:
        """Sleep until the next of so many in each round of the wall clock."""
        tick = math.floor(self.wall() * float(ticks)) + 1
        self._sleep(self.epoch + (tick / float(ticks) + _JUST_BEFORE) * self.period)

    def sleep(self, rounds: float) -> None:
        self.wait(self.position() + rounds)

    def close(self) -> None:
        for view in (self._shared, self._shared_holds, *self._each_hold, self._whole):
            view.release()
        self._memory.close()

    def read(self) -> None:
        cells = self._cells
        while True:
            _copy(self._cells_view, self._shared)
            self.epoch, self.period = cells[0], cells[1]
            if self.epoch + self.period == cells[2]:
                self.first, self.end = i64(cells[_FIRST]), i64(cells[_END])
                self.orders, self.roaming = i64(cells[_ORDERS]), i64(cells[_ROAMING])
                self.waits = cells[_WAITS] != 0.0
                self.shunned, self.deals = i64(cells[_SHUNNED]), i64(cells[_DEALS])
                self.floor = cells[_FLOOR] if cells[_FLOOR] > 0.0 else -math.inf
                return

    def _position_after(self, due: float, plant: i64) -> float:
        now = self._sleep(due)  # first, or a stall in between would pass for rounds
        self.read()
        wall = (now - self.epoch) / self.period
        return max(self._held_back(wall, plant), self.floor) if self.waits else wall

    def _last_hold_below(self, position: float) -> i64:
        """That is likely to be lifted last, so one sleep does for all. -1 if there is none."""
        last: i64 = -1
        highest = -math.inf
        for plant in range(i64(len(self._holds)) // _HOLD_CELLS):
            limit = self._holds[plant * _HOLD_CELLS + _LIMIT] + self._lead(self.plant, plant)
            if highest < limit < position:
                last, highest = plant, limit
        return last

    def _lead(self, plant: i64, other: i64) -> float:
        """By how many rounds one plant process may pass another's hold."""
        return self._cells[_APART] if ALL != plant != other else 0.0

    def _held_back(self, wall: float, plant: i64) -> float:
        holds = self._holds
        _copy(self._holds_view, self._shared_holds)
        if self._has_own:
            return min(wall, holds[_LIMIT])
        wall = (self.now() - self.epoch) / self.period  # no earlier than any of those offsets
        position = wall
        for at in range(0, len(holds), _HOLD_CELLS):
            reach = min(holds[at + _LIMIT], holds[at + _OFFSET] + CATCH_UP * wall)
            position = min(position, reach + self._lead(plant, at // _HOLD_CELLS))
        return position

    def _sleep(self, due: float) -> float:
        self._time[0] = due if due > self._time[0] else 0.0  # else it would cost a system call
        _sleep_until(self._time_view, self.alone)
        return self._time[0]
