"""Keeps the orders on this host's disk, and has its workers obey those that are safe."""

import math
import secrets
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from threading import Lock, Thread
from typing import NamedTuple

from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.injection import Checker
from gridsieve.engine.live.operator import Confirmed
from gridsieve.engine.live.orderbook import OrderBook
from gridsieve.engine.live.orders import Move, Numbering, Order
from gridsieve.engine.live.processes.clock import PLANT_LEAD, SharedClock
from gridsieve.engine.live.recorder import Recorder
from gridsieve.engine.live.timetable import LEAD_ROUNDS, Timetable
from gridsieve.errors import InputError
from gridsieve.records import orders
from gridsieve.records.observations import OrderPosted
from gridsieve.records.orders import Copy, End, EventId, Injected, Numbered, Stop
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS
from gridsieve.system.watched import Watched

CONFIRMING_S = 3.0  # long enough for a connection to be made at the second try
_TRIES = 3
_LOOK_S = 0.005


Ask = Callable[[set[int]], dict[int, float]]  # see ``Peers.rounds``
AskPosted = Callable[[set[int], EventId], dict[int, int | None]]  # see ``Peers.posted``


class Running(NamedTuple):
    configs: Configs
    group: ProcessGroup
    recorder: Recorder


def _now(clock: SharedClock) -> int:
    return max(clock.first, math.ceil(clock.front()))


def _next_round(clock: SharedClock) -> int:
    """The first in which every worker obeys an order that is posted now."""
    return max(clock.first, math.ceil(clock.front() + PLANT_LEAD))


class Dispatcher:
    """Safe for any thread. ``changed`` guards the ``book``, and is notified of each change."""

    def __init__(self, scenario: Scenario, host: int = 0, hosts: int = 1) -> None:
        self.book = OrderBook(host, hosts, 1 + secrets.randbits(62))
        self.changed = Watched()
        self.error: OSError | None = None  # after which no further event is obeyed
        self.stop_listeners: list[Callable[[bool], object]] = []  # each hears if it is from here
        self.timetable: Timetable | None = None  # once the time of round 0 is known
        self.heard_round = 0  # the furthest that another cell is known to have been in
        self.is_cut_short = False  # whether the workers here have ended before their cell
        self._host = host
        self._rounds, self._is_open_ended = scenario.rounds, scenario.open_ended
        self._last_starts = [0] * hosts  # of the known events in each host's cell
        self._placed = 0  # how many of the book's events those allow for
        self._incarnation = -1  # until the workers start
        self._mates_end = 0
        self._own_end = scenario.rounds  # of the workers here
        self._timely_end = 0  # that, if they had the stop before it was due
        self._alone = hosts == 1
        self._checker = Checker(scenario)
        self._numbering = Numbering(scenario.events)
        self._translated = 0  # of the book's ready events
        self._unlogged: list[tuple[Injected, list[Numbered]]] = []
        self._posted: dict[EventId, int] = {}
        self._moves: list[Move] = []  # that the workers have not been given
        self._running: Running | None = None
        self._saver: Thread | None = None
        self._closed = False
        self._injecting = Lock()

    @contextmanager
    def saving(self, folder: Path, run: str) -> Iterator[None]:
        """Take the events that the folder has, and add each new one to it."""
        with self.changing() as book:
            book.saved(orders.read(folder, run))
        self._saver = Thread(target=self._save, args=(folder, run), name="orders", daemon=True)
        self._saver.start()
        try:
            yield
        finally:
            self.finish_saving()

    def finish_saving(self) -> None:
        with self.changing():
            self._closed = True
        if self._saver is not None:
            self._saver.join()

    @contextmanager
    def changing(self, own: bool = False) -> Iterator[OrderBook]:
        """Whatever is done to the book takes effect at the end."""
        with self.changed:
            stop = self.book.stop
            yield self.book
            if self._running is not None:
                self._obey(self._running)
            self.changed.notify_all()
            listeners = self.stop_listeners if self.book.stop != stop else []
        for listener in listeners:
            listener(own)

    def is_saved(self) -> bool:
        """Raises the disk's error."""
        with self.changed:
            if self.error is not None:
                raise self.error
            return not self.book.unsaved()

    def move(self, host: int, address: str) -> None:
        """Have the workers send to another host's new address."""
        with self.changing():
            self._moves.append(Move(host, address))

    def brief(self, configs: Configs) -> list[Order]:
        """The events so far. They may be many, so they are read before a first round is fixed."""
        with self.changed:
            return list(self._translate(configs))

    def attach(self, running: Running) -> None:
        """The workers are about to start."""
        with self.changing():
            self._running, self._incarnation = running, running.group.clock.first

    def sit_out(self) -> None:
        """This host has come back after its last round. Other cells may still take orders."""
        with self.changing():
            self._incarnation = self._rounds

    def detach(self) -> None:
        """The log gets the events that came too late here, if another host may have had them."""
        with self.changed:
            if self._running is not None:
                self._own_end = self._running.group.clock.end
                settled = {one.id for one in self.book.ready} | self.book.withdrawn.keys()
                late = {one.id: one for one in self.book.known if one.id not in settled}
                if self._alone:
                    self.book.withdrawn |= late
                    self._posted |= dict.fromkeys(late, self._rounds)
                    self._running.recorder.add(*late)
                else:
                    self._running.recorder.add(*late.values())
            self._running = None

    def position(self) -> float | None:
        """The round that the wall clock has due, once the workers here have started."""
        with self.changed:
            return self._time().due() if self._incarnation >= 0 else None

    def round(self) -> float | None:
        """The furthest round in this host's cell, likewise. It is infinite after the last."""
        with self.changed:
            if self._running is None:
                return math.inf if self._incarnation >= 0 else None
            return self._running.group.clock.front()

    def end(self, round: float) -> int:
        """The first round that this cell is not to run, if it is in this one. Its events begin."""
        with self.changed:
            if self.book.stop is None:
                return self._rounds
            timetable, end = self._time(), self._confirmed_end()
            clock = self._running.group.clock if self._running else None
            has_begun = clock is None or _next_round(clock) > clock.first
            passed = round + TIMELY_ROUNDS if has_begun else 0.0
            if not passed < end <= timetable.ahead(timetable.ahead(round)):
                end = timetable.end(self.book.stop.round, round)
            if self._mates_end > round + TIMELY_ROUNDS:  # else that host is leaving by itself
                end = min(end, self._mates_end)
            return max(min(end, self._rounds), self.least_end())

    def is_after_the_stop(self, round: int, island: str) -> bool:
        """Whether some host of its cell has ended before that round. It may then not count."""
        with self.changed:
            if self.book.stop is None or (timetable := self.timetable) is None:
                return False
            end = max(min(self._own_end, self._confirmed_end() or NEVER), self.least_end())
            return round >= end and island in timetable.islands(timetable.together)

    def log_stop(self, recorder: Recorder) -> None:
        with self.changed:
            if stop := self.book.stop:
                given = stop.round - self._time().ahead(0) + 1  # rounded up
                recorder.add_stop(given, max(self._confirmed_end(), self._timely_end))

    def _confirmed_end(self) -> int:
        """0 unless a stop was given on a host that ends together with this one."""
        stop = self.book.stop
        return stop.confirmed if stop and stop.host in self._time().together else 0

    def hear(self, stop: Stop) -> None:
        with self.changing() as book:
            book.add_stop(stop)

    def end_with_mates(self, end: int) -> None:
        """Hosts of a cell that is behind hear of a stop in different rounds. The first decides."""
        if self.book.stop is not None and end != self._mates_end:
            with self.changing():
                self._mates_end = end

    def posted(self, id: EventId) -> int | None:
        """The round from which the workers here obey an event, once they have it."""
        with self.changed:
            return self._posted.get(id)

    def events(self) -> list[Event]:
        """The scenario's, and those that have been injected so far."""
        with self._injecting:
            self._update_checker()
            return list(self._checker.agenda.events)

    def inject(self, table: str, ask: Ask, ask_posted: AskPosted) -> Confirmed:
        """The event is inline TOML, without ``at``. It is confirmed if it is safe and in time."""
        with self._injecting:
            injected = self._issue(table, ask)
        with self.changed:
            if not self.changed.wait_for(lambda: self.book.is_safe(injected.id), CONFIRMING_S):
                disks = "this machine's disk has" if self._alone else "two hosts have"
                raise InputError(
                    f"{disks} not saved the event in {CONFIRMING_S:g} s, so it is not confirmed. "
                    f"It may still happen, from round {injected.event.at} on. If it does, the "
                    "run's terminal shows it"
                )
        silent = self._require_in_time(injected, ask_posted)
        with self._injecting:
            self._update_checker()
            number = self._checker.agenda.index(injected)
        with self.changed:
            if gone := self.book.withdrawn.keys() | self.book.missed:
                number -= sum(one.rank < injected.rank for one in self.book.known if one.id in gone)
        return Confirmed(injected.id, injected.event, number, sorted(silent))

    def stop(self, end: End, failure: str = "", failed_round: int = 0) -> int:
        """Returns the first round that this host's cell will not run."""
        with self.changing(own=True) as book:
            timetable = self._time()
            due = timetable.ahead(timetable.due())
            own = timetable.end(due, _now(self._running.group.clock)) if self._running else 0
            if not self._alone:  # this clock may have stood still
                due = max(
                    due, timetable.ahead(max(self.heard_round, timetable.due_elsewhere() - 1))
                )
            book.add_stop(Stop(due, end, failure, failed_round, self._host, own))
        with self.changed:
            return self._running.group.clock.end if self._running else self.end(self._rounds)

    def _issue(self, table: str, ask: Ask) -> Injected:
        """It begins in one round in all its cells, so the one that is furthest on decides which.

        Its checks need that round. If they use up half of the lead, they are made again.
        """
        timetable, silent, spent = self._time(), set[int](), 0
        hosts = timetable.hosts(self._checker.draft(table)) or {self._host}
        while True:
            self._update_checker()
            rounds = self._rounds_of(hosts, silent, ask)
            soonest = self._soonest(rounds)
            at = self._in_time(max(soonest + 2 * spent, self._last_start(hosts)))
            least = math.floor(min(rounds.values()))
            self._checker.forget_before(least, timetable.islands(hosts - silent))
            event = self._checker.check(table, at)
            touched = hosts.union(*map(timetable.hosts, [event, *self._checker.ended_by(event)]))
            if touched != hosts:
                hosts = touched
                continue
            spent = max(0, self._soonest(self._rounds_of(hosts, silent, ask)) - soonest)
            with self.changing() as book:
                is_current = self._checker.count == len(book.known)
                if is_current and at >= soonest + spent - LEAD_ROUNDS // 2:
                    self._in_time(event.at)
                    return book.add_event(event, self._incarnation)

    def _require_in_time(self, injected: Injected, ask: AskPosted) -> set[int]:
        """A host carries it out only after a sync. Returns those that do not answer."""
        event, deadline = injected.event, time.monotonic() + CONFIRMING_S
        awaited, unanswered = self._time().actors(event), Counter[int]()
        starts: dict[int, int] = {}
        while asked := {host for host in awaited if unanswered[host] < _TRIES}:
            told = ask(asked - {self._host}, injected.id) | {self._host: self.posted(injected.id)}
            unanswered.update(asked - told.keys())
            starts |= {host: start for host in asked if (start := told.get(host)) is not None}
            awaited -= starts.keys()
            if unsaved := awaited & told.keys():
                if time.monotonic() > deadline:
                    raise InputError(
                        f"host {min(unsaved)} has not saved the event in {CONFIRMING_S:g} s, so it "
                        f"is not confirmed. It may still happen, from round {event.at} on"
                    )
                time.sleep(_LOOK_S)
        if (last := max(starts.values(), default=event.at)) > event.at:
            is_void = not awaited and self._is_over(event, min(starts.values()))
            with self.changing() as book:
                if is_void and self._running is not None:
                    self._running.recorder.add(injected.id)
                    book.missed.add(injected.id)
                    book.ask()
            raise InputError(self._late(event, last, self._alone or is_void))
        return awaited

    def is_missed(self, event: Event, rounds: int) -> bool:
        """Whether it is over after so many, and no other host was to carry it out."""
        return self._is_over(event, rounds) and self._time().actors(event) == {self._host}

    def _is_over(self, event: Event, round: int) -> bool:
        until = None if event.kind.target == "process" else event.until  # no signal is left out
        return round >= min(until or self._rounds, self._rounds)

    def _late(self, event: Event, start: int, everywhere: bool) -> str:
        fate = "will not happen" if self._is_over(event, start) else f"begins by round {start}"
        where = "" if everywhere else " on the slowest host, and may begin sooner on others"
        return (
            f"the event was due in round {event.at}, and was saved too late for that, so it is "
            f"not confirmed. It {fate}{where}"
        )

    def _rounds_of(self, hosts: set[int], silent: set[int], ask: Ask) -> dict[int, float]:
        """A host that does not answer joins the ``silent``. A whole cell may have kept up."""
        timetable = self._time()
        asked = hosts - silent - {self._host} if timetable.waits else set()
        told: dict[int, float] = {}
        for _ in range(_TRIES):  # a host that is behind may well be slow to answer
            told |= ask(left) if (left := asked - told.keys()) else {}
        silent |= asked - told.keys()
        told[self._host] = self.round() or 0.0
        of_cell = {
            mate: told[host]
            for host in sorted(told, key=told.__getitem__)
            for mate in timetable.cell(host)
        }
        return {host: told.get(host, of_cell.get(host, timetable.due())) for host in hosts}

    def _soonest(self, rounds: dict[int, float]) -> int:
        return self._time().ahead(min(max(rounds.values()), self._rounds))

    def least_end(self) -> int:
        """It lets each known event begin, even one that was heard of after the stop."""
        return min(self._last_start(self._time().together) + 1, self._rounds)

    def _last_start(self, hosts: set[int]) -> int:
        """Of any known event in their cells."""
        with self.changed:
            for injected in self.book.known[self._placed :]:
                for host in self._time().hosts(injected.event):
                    self._last_starts[host] = max(self._last_starts[host], injected.event.at)
            self._placed = len(self.book.known)
            return max(self._last_starts[host] for host in hosts)

    def _update_checker(self) -> None:
        with self.changed:
            new = self.book.known[self._checker.count :]
        self._checker.add(new)

    def _in_time(self, at: int) -> int:
        if at >= self._rounds or self.book.stop is not None:
            end = "has ended there" if self._is_open_ended else f"ends at round {self._rounds}"
            end = "has been stopped" if self.book.stop else end
            raise InputError(f"it is too late for an event: the run {end}")
        return at

    def _time(self) -> Timetable:
        with self.changed:
            if self.timetable is None:
                raise InputError("the run has not started yet, or has ended")
            if self._running is not None:  # heartbeats move the clock within a cell
                self._running.group.clock.read()
                self.timetable.epoch = self._running.group.clock.epoch
            return self.timetable

    def _save(self, folder: Path, run: str) -> None:
        try:
            while True:
                with self.changed:
                    self.changed.wait_for(lambda: self._closed or self.book.unsaved())
                    copies = self.book.unsaved()
                if not copies:
                    return
                orders.append(folder, run, copies)
                with self.changing() as book:
                    over = [one.injected for one in copies if self._withdraws(one.injected)]
                    book.saved(copies)
                if over:
                    orders.append(folder, run, [Copy(one, withdrawn=True) for one in over])
        except OSError as error:
            self.error = error

    def _withdraws(self, injected: Injected) -> bool:
        """An event that is over by now, unless another host may have had it in time."""
        if self._alone and self._running is not None:
            start = _next_round(self._running.group.clock)
            if self._is_over(injected.event, start):
                self.book.withdrawn[injected.id], self._posted[injected.id] = injected, start
        return injected.id in self.book.withdrawn

    def _translate(self, configs: Configs) -> Iterator[Order]:
        """The events that the workers have not been given."""
        for injected in self.book.ready[self._translated :]:
            numbered, amendments = self._numbering.add(injected)
            yield configs.order(numbered[0].number, amendments)
            self._unlogged.append((injected, numbered))
            self._translated += 1

    def _obey(self, running: Running) -> None:
        configs, group, recorder = running
        clock = group.clock
        while self._moves:
            group.post(self._moves.pop(0))
        for order in self._translate(configs):
            group.post(order)
        soonest = _next_round(clock)
        for injected, numbered in self._unlogged:
            posted = OrderPosted(max(injected.event.at, soonest), numbered[0].number)
            recorder.add(injected, *numbered, posted)
            self._posted[injected.id] = posted.round
        self._unlogged.clear()
        now = _now(clock)
        if (end := max(self.end(float(now)), now)) < clock.end:
            clock.set_end(end)
        elif self.book.stop is not None and self.least_end() > clock.end:
            clock.put_off_end(self.least_end())
        self._own_end = clock.end
        if (stop := self.book.stop) and self._time().due() < stop.round:
            self._timely_end = min(clock.end, stop.round)
