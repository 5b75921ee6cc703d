"""Gives an injected event its round, checks it against the ledger's others, and enters it."""

import secrets
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from threading import Lock
from typing import Final, NamedTuple

from msgspec import Struct, msgpack

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live.following import UNREADABLE, Logs
from gridsieve.engine.live.injection import Checker
from gridsieve.engine.live.operator import Confirmed
from gridsieve.engine.live.orderbook import OrderBook
from gridsieve.errors import InputError, SimulatorError
from gridsieve.ledger.state import Ledger, Refused
from gridsieve.records.orders import Injected
from gridsieve.scenario.model import Event, Scenario

TOPIC: Final = "standing"
_CLOSED: Final = "closed"  # the topic of a note, after which some islands take no more events
_ANSWER_S: Final = 1.0  # for an owner to say where it is
_POSTING_S: Final = 3.0  # and to have posted an event
_LOOK_S: Final = 0.02
_UNHEARD_LEADS: Final = 3  # an owner that does not answer may be so far ahead of its log
_AT_ONCE: Final = 32


class Question(Struct):
    orders: int = 0  # that the ledger has, at least
    event: int = -1
    islands: set[int] = set()  # for which an event is about to be entered


class Standing(NamedTuple):
    """Of an island, as its owner has it."""

    round: int
    end: int | None  # once its workers have started
    posted: int | None  # the round from which they have the event
    is_stopped: bool = False  # else its owner has not heard of any stop


class _Overtaken(Exception):
    """Another order has been entered since the event was checked."""


class Injector:
    """``standing`` answers for this host's own islands."""

    def __init__(
        self,
        scenario: Scenario,
        seat: Seat,
        logs: Logs,
        standing: Callable[[Question], dict[int, Standing]],
        lead: int,
    ) -> None:
        self._scenario, self._seat, self._logs = scenario, seat, logs
        self._own_standing, self._lead = standing, lead
        self._numbers = {island.name: number for number, island in enumerate(scenario.islands)}
        self._book, self._checker = OrderBook(scenario.events), Checker(scenario)
        self._lock = Lock()

    def inject(self, table: str) -> Confirmed:
        """The event is inline TOML, without ``at``. Once it is entered, any owner will run it."""
        id = secrets.token_hex(8)
        with self._lock:
            event = self._enter(id, table)
            self._read()
            number = next(one.number for one in reversed(self._book.entered) if one.id == id)
        return self._confirm(id, number, event)

    def hurry(self) -> dict[int, Standing]:
        """Have all owners read the ledger now."""
        ledger = self._seat.ledger
        return self._ask(range(len(ledger.islands)), Question(len(ledger.orders)))

    def close(self, islands: set[int]) -> None:
        """Their owner reads all earlier events as it enters this, so that none comes too late."""

        def make(ledger: Ledger) -> bytes | None:
            return msgpack.encode(sorted(new)) if (new := islands - _closed(ledger)) else None

        if islands and make(self._seat.ledger):
            self._seat.note(_CLOSED, make)

    def _read(self) -> None:
        known = len(self._book.entered)
        self._book.read(self._seat.ledger)
        for entered in self._book.entered[known:]:
            if entered.changes:
                self._checker.add(entered.event)

    def _enter(self, id: str, table: str) -> Event:
        """It begins in one round on all its islands, so the one that is furthest on decides which.

        Its checks need that round. If they use up half of the lead, they are made again.
        """
        islands, spent = self._islands(self._checker.draft(table).by_island()), 0
        while True:
            self._read()
            rounds = self._rounds(islands)
            soonest = max(rounds.values(), default=0) + self._lead
            starts = (self._book.last_starts.get(island, 0) for island in islands)
            at = self._in_time(max([soonest + 2 * spent, *starts]))
            names = {self._scenario.islands[island].name for island in islands}
            self._checker.forget_before(self._least_round(islands), names)
            began = time.monotonic()
            event = self._checker.check(table, at)
            is_slow = time.monotonic() - began > _LOOK_S
            if not (touched := self._islands(self._checker.touched(event))) <= islands:
                islands |= touched
                continue
            if is_slow:
                spent = max(0, max(self._rounds(islands).values()) + self._lead - soonest)
            if at >= soonest + spent - self._lead // 2:
                self._in_time(event.at)
                with suppress(_Overtaken):
                    self._order(id, event, touched)
                    return event

    def _order(self, id: str, event: Event, touched: set[int]) -> None:
        checked, named = len(self._book.entered), self._islands(event.by_island())

        def make(ledger: Ledger) -> tuple[list[int], bytes]:
            if len(ledger.orders) != checked:
                raise _Overtaken
            if ended := sorted(island for island in named if ledger.islands[island].is_over):
                name = self._scenario.islands[ended[0]].name
                raise InputError(f"it is too late for an event: {name} has ended")
            if closed := named & _closed(ledger):
                raise self._too_late(closed)
            running = sorted(island for island in touched if not ledger.islands[island].is_over)
            return running, msgpack.encode(Injected(event))

        try:
            self._seat.order(id, make)
        except Refused as error:
            raise InputError(f"the event will not happen: {error}") from None
        except (OSError, SimulatorError) as error:
            raise InputError(
                f"the event is not confirmed: {error}. It may still happen, from round {event.at} "
                "on. If it does, the run's terminal shows it"
            ) from None

    def _confirm(self, id: str, number: int, event: Event) -> Confirmed:
        """Its owners say in which round it begins. One that does not answer runs it late."""
        question = Question(len(self._seat.ledger.orders), number)
        deadline = time.monotonic() + _POSTING_S
        awaited, starts = self._islands(event.by_island()), dict[int, int | None]()
        while told := self._ask(awaited, question):
            for island, (round, end, posted, _) in told.items():
                if posted is not None and (end is None or posted < end):
                    starts[island] = posted
                elif end is not None and (posted is not None or round >= end):
                    starts[island] = None
            awaited -= starts.keys()
            if awaited.isdisjoint(told) or time.monotonic() > deadline:
                break
            time.sleep(_LOOK_S)
        ledger = self._seat.ledger
        if missed := [island for island, start in starts.items() if start is None]:
            raise self._too_late(missed)
        owners = {ledger.islands[island].owner for island in awaited} - {self._seat.writer}
        silent = sorted({ledger.writers[owner].index for owner in owners if owner is not None})
        begins = max(filter(None, starts.values()), default=event.at)
        return Confirmed(id, event, number, silent, begins)

    def _too_late(self, islands: Iterable[int]) -> InputError:
        names = ", ".join(self._scenario.islands[island].name for island in sorted(islands))
        return InputError(f"the event came too late for the last round of {names}")

    def _islands(self, names: Iterable[str]) -> set[int]:
        return {self._numbers[name] for name in names}

    def _in_time(self, at: int) -> int:
        scenario = self._scenario
        if self._book.stops:
            raise InputError("it is too late for an event: the run has been stopped")
        if at >= scenario.rounds:
            end = "has ended there" if scenario.open_ended else f"ends at round {scenario.rounds}"
            raise InputError(f"it is too late for an event: the run {end}")
        return at

    def _least_round(self, islands: set[int]) -> int:
        """No later event on these islands begins sooner, whoever may own them by then."""
        return min((self._book.last_starts.get(island, 0) for island in islands), default=0)

    def _rounds(self, islands: set[int]) -> dict[int, int]:
        """How far each may have got. Without any, the event is wrong, and is checked as of here."""
        if not islands:
            return {island: one.round for island, one in self._own_standing(Question()).items()}
        told = self._ask(islands, Question(islands=islands))
        rounds = {island: one.round for island, one in told.items()}
        ledger = self._seat.ledger
        for island in islands - rounds.keys():
            try:
                spans = self._logs.spans(island)
            except UNREADABLE as error:
                raise InputError(f"the event will not happen: {error}") from None
            rounds[island] = spans[-1].rounds.stop if spans else 0
            if ledger.islands[island].owner not in (None, self._seat.writer):
                rounds[island] += _UNHEARD_LEADS * self._lead
        return rounds

    def _ask(self, islands: Iterable[int], question: Question) -> dict[int, Standing]:
        """Those whose owners answer, and have begun to start them."""
        ledger, islands = self._seat.ledger, set(islands)
        owners = {ledger.islands[island].owner for island in islands} - {None, self._seat.writer}
        found: dict[int, Standing] = {}
        with ThreadPoolExecutor(_AT_ONCE) as callers:
            for answer in callers.map(partial(self._call, question), filter(None, owners)):
                found |= answer
        found |= self._own_standing(question)
        return {island: found[island] for island in islands & found.keys()}

    def _call(self, question: Question, owner: str) -> dict[int, Standing]:
        try:
            answer = self._seat.call(owner, TOPIC, msgpack.encode(question), timeout_s=_ANSWER_S)
        except OSError:
            return {}
        return msgpack.decode(answer, type=dict[int, Standing])


def _closed(ledger: Ledger) -> set[int]:
    notes = ledger.notes.get(_CLOSED, [])
    return {island for note in notes for island in msgpack.decode(note.payload, type=list[int])}
