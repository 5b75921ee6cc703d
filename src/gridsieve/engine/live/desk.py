"""A host's side of the operator: it enters orders, has its cells obey them, and tells the news."""

import secrets
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from threading import Event, RLock, Thread

from msgspec import msgpack
from msgspec.structs import replace

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.commission import keying
from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live import following, injector
from gridsieve.engine.live.dispatcher import Dispatcher, lead
from gridsieve.engine.live.following import Logs
from gridsieve.engine.live.injector import Injector, Question, Standing
from gridsieve.engine.live.lookout import Lookout
from gridsieve.engine.live.news import News
from gridsieve.engine.live.operator import Briefing, Confirmed, OperatorServer
from gridsieve.engine.live.orderbook import OrderBook
from gridsieve.engine.node import outfit
from gridsieve.engine.progress import Detached
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.ledger.state import Ledger
from gridsieve.plugins import archive
from gridsieve.records import orders, store
from gridsieve.records.info import PublicKeys, RunInfo, as_json
from gridsieve.records.observations import Observation
from gridsieve.records.orders import End, Stop
from gridsieve.records.saved import IslandState
from gridsieve.runfolder import key_seed
from gridsieve.scenario import model
from gridsieve.scenario.model import Scenario

_TICK_S = 0.05


class Desk:
    """Safe for any thread. It outlasts a rejoin."""

    def __init__(
        self,
        scenario: Scenario,
        seat: Seat,
        progress: Detached,
        verdicts: Verdicts,
        period_s: float,
        waits: bool,
    ) -> None:
        self._scenario, self._seat, self._period_s = scenario, seat, period_s
        self._progress, self._verdicts = progress, verdicts
        self._copy = plugins.current()  # of the user's files
        self._lock = RLock()
        self._book = OrderBook(scenario.events)
        self._dispatchers: list[Dispatcher] = []
        self._lead = lead(period_s, waits)
        self._logs = Logs(scenario, seat)
        self._injector = Injector(scenario, seat, self._logs, self._standing, self._lead)
        self._unentered: list[tuple[str, Stop]] = []  # each with its id
        self._closing = Event()
        self._error: Exception | None = None

    @contextmanager
    def open(self) -> Iterator[None]:
        """Leaving it tells the last news."""
        seat, told = self._seat, (self._progress, self._verdicts.announced)
        key_seed.keep(seat.mark().run, seat.key(key_seed.PURPOSE))
        news = News(self._scenario, seat, self._logs, *told, self._period_s)
        seat.serve(following.TOPIC, self._logs.answer)
        seat.serve(injector.TOPIC, self._answer)
        with ExitStack() as exits:
            exits.callback(news.close)
            with ExitStack() as running:
                for step in (self._obey, self._enter, lambda: self._tell(news)):
                    thread = Thread(target=self._repeat, args=(step,), name="desk", daemon=True)
                    thread.start()
                    running.callback(thread.join)
                running.callback(self._closing.set)
                running.enter_context(
                    OperatorServer(self).open(seat.folder, seat.out if seat.index else None)
                )
                try:
                    yield
                finally:
                    running.close()
                    news.tell_the_rest()
                    self._progress.wait()

    def check(self) -> None:
        """Raises what has ended one of its threads."""
        if self._error is not None:
            raise self._error

    @contextmanager
    def dispatcher(
        self, states: dict[int, IslandState], add: Callable[[Observation], None], first: int
    ) -> Iterator[Dispatcher]:
        """For a cell of this host's islands that begins in this round."""
        ledger = self._seat.ledger
        spans = {number: ledger.islands[number].spans for number in states}
        done = {number: own[-1].reached.orders if own else 0 for number, own in spans.items()}
        scenario, lock = self._scenario, self._lock
        dispatcher = Dispatcher(scenario, self._book, lock, done, states, add, first, self._lead)
        with lock:
            self._book.read(ledger)
            self._dispatchers.append(dispatcher)
        try:
            yield dispatcher
        finally:
            with lock:
                self._dispatchers.remove(dispatcher)

    @property
    def stopped(self) -> Stop | None:
        with self._lock:
            self._book.read(self._seat.ledger)
            return orders.decisive(self._book.stops)

    def stop(self, end: End, failure: str = "", failed_round: int = 0) -> None:
        """The cells here obey at once, and the ledger gets it as soon as the store answers."""
        with self._lock:
            stopped = self.stopped
            if stopped is None or (failure and not stopped.failure):
                round = 0 if failure or self._seat.alone else self._furthest() + self._lead
                self._book.add_stop(stop := Stop(round, end, failure, failed_round))
                self._unentered.append((secrets.token_hex(8), stop))
                self._obey()

    # What the operator may ask.

    def inject(self, table: str) -> Confirmed:
        if self.stopped:
            raise InputError("it is too late for an event: the run has been stopped")
        return self._injector.inject(table)

    def order_stop(self) -> int:
        """Returns the first round that the furthest cell which has heard it will not run."""
        reached = {island: one.round for island, one in self._injector.hurry().items()}
        furthest = max(reached.values()) if reached else self._furthest(asking=True)
        stop = Stop(furthest + self._lead, "asked", reached=reached)
        try:
            self._enter_stop(secrets.token_hex(8), stop)
        except OSError as error:
            raise InputError(f"the stop is not confirmed, but may still happen: {error}") from None
        standings = self._injector.hurry().values()
        ends = [one.end for one in standings if one.is_stopped and one.end is not None]
        over = (one for one in self._seat.ledger.islands if one.is_over)
        ended = (span.rounds.stop for island in over for span in island.spans)
        return max([*(ends or [min(stop.round, self._scenario.rounds)]), *ended])

    def briefing(self) -> Briefing:
        code = archive.pack(self._copy, public=False) if self._copy else None
        scenario = replace(self._scenario, events=self._events())
        return Briefing(scenario, code, self._furthest(asking=True))

    def excerpt(self, node: str) -> dict[str, bytes]:
        """With the stores of its island as of the last round that counts, whoever runs it."""
        seat, scenario = self._seat, replace(self._scenario, events=self._events())
        files = dict(scenarios.attachments(scenario))
        files["scenario.toml"] = scenarios.dumps(scenario).encode()
        files["run.json"] = as_json(RunInfo(engine="live", mark=seat.mark()))
        for number, island in enumerate(scenario.islands):
            if node in island.nodes:
                keys = PublicKeys()
                seed = seat.key(key_seed.PURPOSE)
                outfit.add_public_keys(keys, island, keying.keys(seed, island)[0])
                files["keys.json"] = as_json(keys)
                for place, image in self._logs.stores(number).items():
                    files[f"state/{island.nodes[place]}/{store.FILE_NAME}"] = image
        return files

    def lookout(self) -> Lookout:
        return Lookout(self._scenario, self._seat, self._logs, self._period_s)

    def _events(self) -> list[model.Event]:
        with self._lock:
            self._book.read(self._seat.ledger)
            return list(self._book.agenda.events)

    def _furthest(self, asking: bool = False) -> int:
        """The round of this host's cells. If it has none, it may be ``asking`` owners and logs."""
        standings = self._standing(Question())
        if asking and not standings:
            standings = self._injector.hurry()
        rounds = [one.round for one in standings.values()]
        if asking and not standings:
            with suppress(*following.UNREADABLE):
                for island in range(len(self._scenario.islands)):
                    rounds += (span.rounds.stop for span in self._logs.spans(island))
        return max(rounds, default=0)

    def _answer(self, request: bytes) -> bytes:
        question = msgpack.decode(request, type=Question)
        if len(self._seat.ledger.orders) < question.orders:
            with suppress(OSError):
                self._seat.refresh()
        return msgpack.encode(self._standing(question))

    def _standing(self, question: Question) -> dict[int, Standing]:
        with self._lock:
            self._obey()
            is_stopped = bool(self._book.stops)
            for one in self._dispatchers:
                if not question.islands.isdisjoint(one.islands):
                    one.expects_events = True
            return {
                island: Standing(one.round(), one.last(), one.posted(question.event), is_stopped)
                for one in self._dispatchers
                for island in one.islands
            }

    def _repeat(self, step: Callable[[], None]) -> None:
        try:
            while not self._closing.wait(_TICK_S):
                step()
        except Exception as error:
            self._error = error

    def _obey(self) -> None:
        with self._lock:
            self._book.read(self._seat.ledger)
            for dispatcher in self._dispatchers:
                dispatcher.obey()

    def _enter(self) -> None:
        with suppress(OSError, InputError, SimulatorError):  # until it has a store, or has rejoined
            while self._unentered:
                self._enter_stop(*self._unentered[0])
                del self._unentered[0]
                self._injector.hurry()
            self._injector.close(self._near_their_end())

    def _near_their_end(self) -> set[int]:
        """The islands here for which an event may be under way, and would soon come too late."""
        last = self._scenario.rounds - self._lead
        with self._lock:
            near = (one for one in self._dispatchers if one.expects_events and one.round() >= last)
            return {island for one in near for island in one.islands}

    def _enter_stop(self, id: str, stop: Stop) -> None:
        def make(ledger: Ledger) -> tuple[list[int], bytes]:
            running = [number for number, one in enumerate(ledger.islands) if not one.is_over]
            return running, msgpack.encode(stop)

        if not all(island.is_over for island in self._seat.ledger.islands):
            self._seat.order(id, make)

    def _tell(self, news: News) -> None:
        news.tell()
        if self._verdicts.fail_fast and self._verdicts.announced and not self.stopped:
            self._progress.note("--fail-fast ends the run")
            self.stop("interrupted")
