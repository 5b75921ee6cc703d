"""Where time waits: a plant process steps once its running controllers have done the last round.

It waits for no controller that is stopped or dead, and for slow code only within a budget.
It waits for an isolation's sync while that lacks a core, and never for the disk.
"""

from __future__ import annotations

import math
import time
from collections.abc import Iterator
from typing import Final, final

from mypy_extensions import i64

from gridsieve.engine.live.processes.clock import POLL_ROUNDS, SharedClock
from gridsieve.engine.live.processes.hangs import LongRounds
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.owntime import Background, Budget, OwnTime
from gridsieve.engine.live.processes.status import (
    CPU,
    DONE,
    EXPECTED,
    NEXT_STOP,
    OVERRUN,
    PAUSED,
    PID,
    WOKE,
    StatusPages,
)
from gridsieve.records.observations import Overrun, SlowCode
from gridsieve.system import kernel
from gridsieve.system.rounds import TIMELY_ROUNDS

_LOOK: Final = 0.25  # of a round: between two looks at a process, and the longest between two polls
_SHARE: Final = 0.01  # of a round: a controller takes no less, so it is no use to poll any sooner
_SYNC: Final = 0.7  # of a round: the own time after which a sync is left to end in a later one


@final
class Barrier:
    """``hold`` is this plant process's number on its host. ``nodes`` is by worker number.

    The ``customized`` workers run a user's code.
    """

    def __init__(
        self,
        clock: SharedClock,
        pages: StatusPages,
        observer: Observer,
        hold: int,
        phase: float,
        nodes: dict[int, str],
        customized: list[int],
    ) -> None:
        self._clock = clock
        self._pages = pages
        self._observer = observer
        self._hold = hold
        self._phase = phase
        self._nodes = nodes
        self._budgets = {worker: Budget() for worker in nodes}  # of those that it waits for
        self._backgrounds = {worker: Background(0) for worker in customized}
        self._long = LongRounds(pages, nodes, observer.tell)
        # In one round: of those that it has looked at, and of those that only wait for a sync.
        self._times: dict[int, OwnTime] = {}
        self._syncs: dict[int, OwnTime] = {}

    def await_controllers(self, round: i64) -> None:
        """Until the plants may take the step of this round."""
        for rest_s in self.rests(round):
            time.sleep(rest_s)

    def rests(self, round: i64) -> Iterator[float]:
        """The same wait for a caller that has other work: the seconds before each next look."""
        if self._clock.has_skipped(float(round) + self._phase):
            return
        while self._clock.is_paused():
            yield self._clock.period
            self._clock.read()
        late = [worker for worker in self._budgets if self._holds_up(worker, round)]
        times, period, waited, look_at = self._times, self._clock.period, 0.0, _LOOK
        while late:
            rest = min(max(_SHARE * len(late), POLL_ROUNDS), _LOOK)
            yield rest * period
            waited += rest
            late = [worker for worker in late if self._holds_up(worker, round)]
            if waited >= look_at:
                look_at, long = waited + _LOOK, waited > TIMELY_ROUNDS
                late = [worker for worker in late if self._is_worth(worker, round, long)]
            if self._long.open:
                self._long.review()
        spent: dict[int, float] = {}
        if self._backgrounds:
            yield from self._await_backgrounds(round, spent)
        for worker, own in times.items():
            spent[worker] = max(own.seconds, spent.get(worker, 0.0))
        for worker in self._budgets:
            if overrun_s := self._pages.get(worker, OVERRUN):
                self._pages.set(worker, OVERRUN, 0.0)
                spent[worker] = max(overrun_s, spent.get(worker, 0.0))
        if self._long.open:
            self._long.review()
        for worker, seconds in spent.items():
            self._charge(worker, round - 1, seconds)
        times.clear()
        self._syncs.clear()

    def release(self, round: i64) -> None:
        """The samples of this round are in the controllers' pages."""
        limit = float(round + 1) + self._phase
        if not self._clock.has_skipped(limit):
            self._clock.lift(self._hold, limit)

    def finish(self, end: i64) -> None:
        self.await_controllers(end)
        self.open()

    def open(self) -> None:
        self._clock.lift(self._hold, math.inf)

    def _await_backgrounds(self, round: i64, spent: dict[int, float]) -> Iterator[float]:
        """``spent`` gets the own time of each worker that had left something running."""
        period, newest_pid = self._clock.period, kernel.newest_pid()
        busy = [worker for worker in self._backgrounds if self._works_on(worker, round, newest_pid)]
        while busy:
            yield POLL_ROUNDS * period
            for worker in busy.copy():
                own = self._backgrounds[worker]
                goes_on = own.look() and self._pages.get(worker, EXPECTED) < math.inf
                spent[worker] = own.seconds
                if not (goes_on and self._budgets[worker].covers(round - 1, own.seconds - period)):
                    busy.remove(worker)

    def _works_on(self, worker: int, round: i64, newest_pid: int | None) -> bool:
        pid = int(self._pages.get(worker, PID))
        if not pid or self._owes(worker, round) or self._pages.get(worker, EXPECTED) == math.inf:
            return False
        if self._backgrounds[worker].pid != pid:
            self._backgrounds[worker] = Background(pid)
        own = self._backgrounds[worker]
        return not own.is_empty(self._pages, worker) and own.goes_on(self._clock.period, newest_pid)

    def _owes(self, worker: i64, round: i64) -> bool:
        return self._pages.get(worker, DONE) < float(round)

    def _holds_up(self, worker: i64, round: i64) -> bool:
        """It has not ended the round before, or its fork server has to act before this one."""
        pages, at = self._pages, float(round)
        lags = self._owes(worker, round) or self._is_syncing(worker)
        if lags and round > self._clock.first and pages.get(worker, EXPECTED) < at:
            return not pages.get(worker, PAUSED)
        return pages.get(worker, NEXT_STOP) <= at and round < self._clock.end

    def _is_syncing(self, worker: i64) -> bool:
        if not self._pages.get(worker, WOKE):
            return False
        return worker not in self._syncs or self._syncs[worker].seconds < _SYNC * self._clock.period

    def _is_worth(self, worker: int, round: i64, long: bool) -> bool:
        """Whether to wait on. One that has not woken lacks a core, unless that lasts ``long``."""
        pages, period = self._pages, self._clock.period
        pid, woke = int(pages.get(worker, PID)), pages.get(worker, WOKE)
        owes = self._owes(worker, round)
        if not pid or pages.get(worker, EXPECTED) == math.inf or not (woke or (long and owes)):
            return True
        times = self._times if owes else self._syncs
        if worker not in times:
            times[worker] = OwnTime(pid, woke, pages.get(worker, CPU))
        own = times[worker]
        is_alive = own.look(period)
        if not (is_alive and owes):
            return is_alive
        is_covered = self._budgets[worker].covers(round - 1, own.seconds - period)
        if not is_covered or (worker in self._backgrounds and own.seconds > TIMELY_ROUNDS * period):
            self._long.add(worker, round - 1)
        return is_covered

    def _charge(self, worker: int, round: i64, own_s: float) -> None:
        budget, period = self._budgets[worker], self._clock.period
        awaited = budget.covers(round, own_s - period)
        budget.spend(round, own_s - period)
        if own_s > period:
            self._observer.tell(Overrun(round, self._nodes[worker], 1000 * (own_s - period)))
        if not awaited:
            del self._budgets[worker]
            self._backgrounds.pop(worker, None)
            own_s = period + budget.mean_s()
        if not awaited or own_s > TIMELY_ROUNDS * period:
            self._observer.tell(SlowCode(round, self._nodes[worker], 1000 * own_s, awaited))
