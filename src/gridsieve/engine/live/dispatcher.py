"""Has the workers of one cell obey the ledger's orders."""

import math
from collections.abc import Callable, Iterator, Mapping
from threading import RLock
from typing import NamedTuple

from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.orderbook import Entered, OrderBook
from gridsieve.engine.live.orders import Amendment, Order
from gridsieve.engine.live.processes.clock import CATCH_UP, PLANT_LEAD, SharedClock
from gridsieve.engine.live.scheduler import schedulers
from gridsieve.records import orders
from gridsieve.records.observations import Observation, OrderPosted
from gridsieve.records.orders import End, Stop
from gridsieve.records.saved import IslandState
from gridsieve.scenario.model import Scenario

LEAD_ROUNDS = 50  # an order is for a round at least so far ahead,
LEAD_S = 0.3  # and so long, that every host and process has it in time

Forward = Callable[[int, list[Amendment]], None]


def lead(period_s: float, waits: bool) -> int:
    """The rounds between an order and its effect."""
    shortest_s = period_s / CATCH_UP if waits else period_s
    return max(LEAD_ROUNDS, math.ceil(LEAD_S / shortest_s))


def next_round(clock: SharedClock) -> int:
    """The first in which every worker obeys an order that is posted now."""
    return max(clock.first, math.ceil(clock.front() + PLANT_LEAD))


class _Running(NamedTuple):
    configs: Configs
    group: ProcessGroup


class Dispatcher:
    """Safe for any thread. ``lock`` guards the book too, and ``add`` logs observations.

    ``done`` has, by island, how many of its orders were obeyed in earlier epochs, and ``states``
    what those have left.
    """

    def __init__(
        self,
        scenario: Scenario,
        book: OrderBook,
        lock: RLock,
        done: dict[int, int],
        states: Mapping[int, IslandState],
        add: Callable[[Observation], None],
        first: int,
        lead: int,
    ) -> None:
        self.islands = list(done)
        self.expects_events = False  # somebody has asked for its round, to date one
        self.forward: Forward = lambda number, amendments: None  # to the cell's helpers
        self._book, self._lock, self._done, self._add = book, lock, done, add
        self._first, self._rounds, self._lead = first, scenario.rounds, lead
        self._schedulers = schedulers(scenario, states, add, lead // 2)
        self._running: _Running | None = None
        self._reached: int | None = None  # after the last round
        self._taken = 0  # of the book's orders
        self._obeyed = dict.fromkeys(done, 0)
        self._posted: dict[int, int] = {}  # by event: the round from which the workers have it
        self._least_end = 0  # that lets each event begin
        self._early: list[tuple[int, list[Amendment]]] = []  # for workers that are yet to start

    def has_rounds(self) -> bool:
        """Whether the cell has any to run."""
        with self._lock:
            self._early += self._take(self._first)
            ends = (self._end(stop, self._first) for stop in self._book.stops)
            return min(ends, default=self._rounds) > self._first

    def brief(self, configs: Configs) -> list[Order]:
        """The events so far. They may be many, so they are made ready before the clock is set."""
        with self._lock:
            early, self._early = [*self._early, *self._take(self._first)], []
            for scheduler in self._schedulers.values() if self._first else ():
                early += ((one.number, [one]) for one in scheduler.prolong(self._first))
        for number, amendments in early:
            self.forward(number, amendments)
        return [configs.order(number, amendments) for number, amendments in early]

    def attach(self, configs: Configs, group: ProcessGroup) -> None:
        """The clock has its first round and its end, and the workers are about to start."""
        with self._lock:
            for number, amendments in self._early:  # they came while the workers warmed up
                group.post(configs.order(number, amendments))
                self.forward(number, amendments)
            self._running, self._early = _Running(configs, group), []
            self.obey()

    def detach(self, rounds: int) -> None:
        """The cell has run so many rounds, and runs no more."""
        with self._lock:
            self._running, self._reached = None, rounds

    def obey(self) -> None:
        """Whatever is new in the book."""
        with self._lock:
            if self._running is not None:
                configs, group = self._running
                for entered in self._new():
                    if entered.changes:
                        self._post(configs, group, entered)
                self._move_end(group.clock)

    def obeyed(self, island: int, has_ended: bool = False) -> int:
        """An island that ``has_ended`` passes over what is left. Else its next owner obeys that."""
        with self._lock:
            left = self._book.entered[self._taken :] if has_ended else []
            passed = sum(island in entered.islands for entered in left)
            return max(self._obeyed[island] + passed, self._done[island])

    @property
    def end(self) -> End:
        with self._lock:
            stop = orders.decisive(self._book.stops)
            reached = self._running.group.clock.end if self._running else self._reached
            return "finished" if stop is None or reached == self._rounds else stop.end

    def round(self) -> int:
        """The furthest that has begun."""
        with self._lock:
            if self._running is None:
                return self._first if self._reached is None else self._reached
            clock = self._running.group.clock
            return min(max(clock.first, math.ceil(clock.front())), clock.end)

    def last(self) -> int | None:
        """The first round that its islands are not to run, here or elsewhere, if that is known."""
        with self._lock:
            if self._running is not None:
                return self._running.group.clock.end
            if (round := self.round()) == self._rounds:
                return round
            return min((self._end(stop, round) for stop in self._book.stops), default=None)

    def posted(self, event: int) -> int | None:
        """The round from which the workers here obey an injected event, if they have got it."""
        with self._lock:
            return self._posted.get(event)

    def _new(self) -> Iterator[Entered]:
        """The orders for this cell that it has not taken."""
        while self._taken < len(self._book.entered):
            entered = self._book.entered[self._taken]
            self._taken += 1
            if own := self._obeyed.keys() & entered.islands:
                for island in own:
                    self._obeyed[island] += 1
                yield entered

    def _take(self, soonest: int) -> Iterator[tuple[int, list[Amendment]]]:
        for entered in self._new():
            if entered.changes:
                yield entered.number, self._amendments(entered, soonest)
                self._log(entered, soonest)

    def _post(self, configs: Configs, group: ProcessGroup, entered: Entered) -> None:
        amendments = self._amendments(entered, next_round(group.clock))
        group.post(configs.order(entered.number, amendments))
        self.forward(entered.number, amendments)
        self._log(entered, next_round(group.clock))

    def _amendments(self, entered: Entered, soonest: int) -> list[Amendment]:
        return [
            amendment
            for island in self._schedulers.keys() & entered.islands
            for amendment in self._schedulers[island].take(
                entered, soonest if self._is_new(island) else None
            )
        ]

    def _log(self, entered: Entered, soonest: int) -> None:
        """``soonest`` is past the order's round only if it has run, or if this thread stalled."""
        number = entered.number
        for island in self._schedulers.keys() & entered.islands:
            at = self._schedulers[island].start(entered)
            self._add(OrderPosted(start := max(at, soonest), number, island))
            self._posted[number] = max(start, self._posted.get(number, 0))
            self._least_end = max(self._least_end, 1 + (start if self._is_new(island) else at))

    def _is_new(self, island: int) -> bool:
        """Whether no earlier epoch has obeyed the order that was taken last."""
        return self._obeyed[island] > self._done[island]

    def _end(self, stop: Stop, now: int) -> int:
        """A cell that is far behind does not catch up. But one that has gone back since does."""
        if stop.failure:
            return now
        had = max(now, *(stop.reached.get(island, 0) for island in self.islands))
        end = stop.round if stop.round <= had + 3 * self._lead else had + self._lead
        return min(max(end, now, self._least_end), self._rounds)

    def _move_end(self, clock: SharedClock) -> None:
        if stops := self._book.stops:
            end = min(self._end(stop, self.round()) for stop in stops)
            if end < clock.end:
                clock.set_end(end)
            elif clock.end < self._least_end <= end:
                clock.put_off_end(self._least_end)
