"""A host among others: how it joins the run, stays in touch, and hands over its log."""

import math
import re
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from hashlib import blake2b
from threading import Condition, Lock, Thread

import msgspec

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster import saved as parts
from gridsieve.engine.cluster.backup import Backup
from gridsieve.engine.cluster.client import RETRY_S, Caller, Client, Expected, Refusal
from gridsieve.engine.cluster.collector import Collector
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.messages import (
    Abandon,
    Accepted,
    Answer,
    Done,
    Frames,
    Get,
    Hello,
    List,
    Listen,
    Listing,
    Meet,
    Meeting,
    News,
    Obey,
    Propose,
    Refused,
    Request,
    Tail,
    Welcome,
)
from gridsieve.engine.cluster.rollcall import RollCall
from gridsieve.engine.cluster.saved import Saved
from gridsieve.engine.cluster.server import LONG_POLL_S, Server
from gridsieve.engine.live.dispatcher import Dispatcher
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.interrupts import Interrupts
from gridsieve.engine.live.launcher import Joined, Met, Peers
from gridsieve.engine.live.orders import Orders
from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.status import BACKUP, BACKUP_INCARNATION
from gridsieve.errors import InputError, SimulatorError
from gridsieve.runfolder.segment import Injected, Observation, SegmentKey

SILENT_SHARE = 1 / 3  # of --wait, for a host that is silent at the end
_ASKING_S = 1.0  # for answers that a host which rejoins can do without


class Cluster(Peers):
    """``tend`` looks after the parts that this command has started. It hears if the run has."""

    def __init__(
        self, part: Part, hosts: Hosts, tend: Callable[[bool], None], note: Callable[[str], None]
    ) -> None:
        self._note = note
        self._part = part
        self._hosts = hosts
        self._tend = tend
        self._caller = Caller(hosts, part.addresses, part.secret, digest(part))
        self._others = [host for host in range(len(part.names)) if host != part.host]
        self._exits = ExitStack()
        self._roll_call: RollCall | None = None
        self._terms: Terms | None = None
        self._saved: Saved | None = None
        self._saving = Lock()
        self._error: OSError | None = None  # of saving
        self._welcomes: dict[int, tuple[Welcome, float]] = {}  # by host, with when each was given
        self._troubles: dict[int, OSError] = {}
        self._stage = 0
        self._backup: Backup | None = None
        self._collector: Collector | None = None
        self._news = Condition()
        self._told: list[Observation] = []  # what this host has shown
        self._heard: list[Observation] = []  # from the others, and not yet shown
        self._joined = self._ended = self._closed = self._following = self._pushing = False

    def join(self, held: HostLog, dispatcher: Dispatcher, interrupts: Interrupts) -> Joined:
        self._held, self._dispatcher, self._interrupts = held, dispatcher, interrupts
        caller, part = self._caller, self._part
        saved = self._saved = parts.load(part.folder, caller.digest)
        if saved is not None:
            caller.nonce, self._terms = saved.terms.nonce, saved.terms
            dispatcher.merge(saved.orders)
            self._ended = saved.ended
        elif part.host == 0:
            self._roll_call = RollCall(self._hosts, part.addresses[0])
        self._server = Server(caller, held, self._answer)
        self._exits.callback(self._server.close)
        interrupts.checks.append(lambda: self._tend(self._terms is not None))
        asked = sorted({0, *part.layout.peers(part.host)} - {part.host})
        for host in asked:
            self._spawn(host, self._greet, lambda: not self._joined)
        try:
            if saved is not None:
                interrupts.until(
                    lambda: len(self._welcomes | self._troubles) == len(asked), _ASKING_S
                )
            if not interrupts.until(self._decide, part.wait_s) and not (
                self._is_called() and interrupts.until(self._decide, 2 * part.wait_s)
            ):
                raise SimulatorError(self._no_answer())
            joined = self._decide()
        finally:
            self._joined = True
        assert joined is not None
        caller.nonce, self._terms = joined.nonce, joined.terms
        if joined.terms is not None:
            self._roll_call = None
        dispatcher.listeners.append(self._on_orders)
        return joined

    def _is_called(self) -> bool:
        """Whether host 0 has answered from a roll call. It then names any host that is missing."""
        chair = self._welcomes.get(0)
        return self._terms is None and chair is not None and chair[0].terms is None

    def _greet(self, client: Client) -> None:
        try:
            self._welcomes[client.host] = client.timed(self._caller.hello(), Welcome)
            self._troubles.pop(client.host, None)
        except OSError as error:
            self._troubles[client.host] = error
        time.sleep(RETRY_S)

    def _decide(self) -> Joined | None:
        """Rejoin a run that has started, else join a new one. None: that is not known yet."""
        part, saved, caller = self._part, self._saved, self._caller
        epochs = []
        if saved is not None and (saved.ended or saved.boot == parts.boot_id()):
            epochs.append((-math.inf if saved.ended else saved.epoch, saved.terms))
        for welcome, moment in list(self._welcomes.values()):
            # A run that is over has no use for a new host, unless it collects or is waited for.
            useful = welcome.position != math.inf or welcome.gathering
            useful = useful or saved is not None or part.host == 0
            if welcome.terms is not None and welcome.position is not None and useful:
                period = part.period(welcome.terms.slowdown)
                epochs.append((moment - welcome.position * period, welcome.terms))
                self._dispatcher.merge(welcome.orders)
        if epochs:
            epoch, terms = min(epochs, key=lambda pair: pair[0])
            return Joined(terms.nonce, terms, epoch)
        if self._roll_call is not None:
            return Joined(self._roll_call.nonce) if self._roll_call.all_came() else None
        refusal = self._troubles.get(0)
        if isinstance(refusal, Refusal):
            raise refusal.error()
        chair = self._welcomes.get(0)
        if chair and chair[0].terms is None and chair[0].nonce and caller.nonce is None:
            return Joined(chair[0].nonce)
        return None

    def _no_answer(self) -> str:
        hosts = self._hosts
        if self._roll_call is not None:
            return self._roll_call.complaint(None, list(self._server.turned_away))
        if self._saved is not None:
            return (
                f"this machine has been restarted, and no other host has told it the run's time "
                f"in {hosts.wait_s:g} s. Its log is in {self._part.folder}, for `gridsieve gather`"
            )
        error = self._troubles.get(0)
        trouble = (error.strerror or str(error)).lower() if error else "no new run"
        return f"roll call: {hosts.label(0)}, port {hosts.port}: {trouble} for {hosts.wait_s:g} s"

    def meet(self, values: list[float]) -> Met:
        request, self._stage = Meet(self._stage, values), self._stage + 1
        if self._roll_call is not None:
            return self._roll_call.chair(request, self._interrupts, self._server.turned_away)
        met: list[Met] = []

        def ask() -> bool:
            try:
                if client.ask(request, Meeting).values:
                    meeting, moment = client.timed(request, Meeting)
                    met.append(Met(meeting.values, moment - meeting.age_s))
            except Refusal as error:
                raise error.error() from None
            except OSError:
                time.sleep(RETRY_S)
            return bool(met)

        with Client(self._caller, 0) as client:
            if not self._interrupts.until(ask, 2 * self._part.wait_s):  # host 0 names the missing
                raise SimulatorError(f"roll call: {self._hosts.label(0)} has stopped answering")
        return met[0]

    def abandon(self, reason: str) -> None:
        if self._roll_call is not None:
            self._roll_call.abandon(0, reason)
            self._roll_call.linger()
        elif self._is_called():
            with suppress(OSError), Client(self._caller, 0) as client:
                client.ask(Abandon(reason), Done)

    def earlier_log(self, held: HostLog, host: int) -> Iterator[bytes]:
        """No backup is passed over for being slow: only one that cannot be reached."""
        copies: dict[int, list[SegmentKey]] = {}

        def ask_for_keys(backup: int) -> None:
            answer = self._insist(backup, List(host), Listing)
            copies[backup] = answer.keys() if answer else []

        backups = self._part.layout.backups(host)
        for backup in backups:
            Thread(target=ask_for_keys, args=(backup,), daemon=True).start()
        self._interrupts.until(lambda: len(copies) == len(backups), math.inf)
        for key in sorted({*held.of_host(host)}.union(*copies.values()), reverse=True):
            frames = held.frames([key])
            for backup in copies:
                if not frames and key in copies[backup]:
                    answer = self._insist(backup, Get([key]), Frames)
                    frames, copies[backup] = (answer.frames, copies[backup]) if answer else ([], [])
            yield from frames

    def _insist(self, host: int, request: Request, expected: type[Expected]) -> Expected | None:
        """A host that has just answered is asked again for as long as a silent one is awaited."""
        deadline = time.monotonic() + self._part.wait_s * SILENT_SHARE
        client = Client(self._caller, host)
        return client.insist(
            lambda: client.ask(request, expected),
            lambda: host in self._welcomes and time.monotonic() < deadline,
        )

    def begin(self, terms: Terms, group: ProcessGroup) -> None:
        part, monitor = self._part, self._part.layout.monitors[self._part.host]
        self._terms = terms
        self._saved = Saved(
            digest(part), terms, parts.boot_id(), group.clock.epoch, part.own_nodes()
        )
        self._on_orders(bool(group.clock.first))  # one that was away passes on what it had ordered
        first = part.layout.backups(part.host)[0], 0

        def target() -> tuple[int, int]:
            host, incarnation = (
                group.pages.get(monitor, at) for at in (BACKUP, BACKUP_INCARNATION)
            )
            return (
                (int(host), int(incarnation)) if group.slowest()[0] > group.clock.first else first
            )

        self._backup = Backup(self._caller, self._held, target)
        if part.host == 0:  # its terminal shows the isolations of the whole fleet
            for host in self._others:
                self._spawn(host, _Listener(self._heard).step, lambda: not self._ended)

    def exchange(self, seen: list[Observation]) -> list[Observation]:
        self._tend(True)
        if self._error is not None:
            error, self._error = self._error, None
            raise error
        if seen:
            with self._news:
                self._told += seen
                self._news.notify_all()
        return [self._heard.pop(0) for _ in range(len(self._heard))]

    def follow(self) -> None:
        if not self._following:
            self._following = True
            for host in self._others:
                self._spawn(host, _Follower(self._held, host).step, lambda: not self._ended)

    def propose(self, table: str) -> Injected:
        try:
            with Client(self._caller, 0) as client:
                return client.ask(Propose(table), Accepted).injected
        except Refusal as error:
            raise InputError(str(error)) from None
        except OSError:
            raise InputError(
                f"{self._hosts.label(0)}, which numbers the events, has not answered. If it had "
                "the event, its terminal shows that"
            ) from None

    def finish(self, leaving: bool) -> None:
        """Host 0 collects every log. The others serve theirs until it has, and keep them."""
        part, server, interrupts = self._part, self._server, self._interrupts
        if leaving:
            backup, deadline = self._backup, time.monotonic() + _ASKING_S
            interrupts.linger(
                lambda: not backup or backup.idle() or time.monotonic() > deadline, float
            )
            return
        if self._saved is not None:
            parts.close_log(self._held, part.folder, part.host, self._saved)
        self._ended = True
        self._save(ended=True)
        if part.host == 0:
            orders, wait_s = self._dispatcher.orders, part.wait_s * SILENT_SHARE
            collector = self._collector = Collector(self._caller, self._held, orders, wait_s)
            collector.run(interrupts)
            for host, trouble in collector.trouble.items():
                label = self._hosts.label(host)
                self._note(f"{label}: {trouble}. `gridsieve gather` can add its records later")
            return
        if server.await_release({0}, interrupts):
            self._save(collected=True)
        elif not interrupts.interrupted:
            raise SimulatorError(
                f"{self._hosts.label(0)} has not asked for the records in {part.wait_s:g} s. They "
                f"are kept in {part.folder}. The same command offers them again, to host 0's "
                "command or to `gridsieve gather --hosts`"
            )

    def close(self) -> None:
        self._closed = True
        if self._backup is not None:
            self._backup.close()
        self._exits.close()

    def _answer(self, host: int, request: Request) -> Answer:
        roll_call = self._roll_call
        if isinstance(request, Hello):
            if self._terms is None and roll_call is not None:
                return roll_call.greet(request)
            position = math.inf if self._ended else self._dispatcher.position()
            orders, collector = self._dispatcher.orders, self._collector
            awaited = collector is not None and host in collector.trouble
            return Welcome(self._caller.nonce, self._terms, position, orders, awaited)
        if isinstance(request, Obey):
            self._dispatcher.merge(request.orders)
            return Done()
        if isinstance(request, Propose) and self._part.host == 0:
            try:
                return Accepted(self._dispatcher.inject(request.table))
            except InputError as error:
                return Refused(str(error), True)
        if isinstance(request, Listen):
            with self._news:
                self._news.wait_for(lambda: len(self._told) > request.after, LONG_POLL_S)
                return News(self._told[request.after :])
        if isinstance(request, Meet) and roll_call is not None:
            return roll_call.arrive(host, request)
        if isinstance(request, Abandon) and roll_call is not None:
            roll_call.abandon(host, request.reason)
            return Done()
        return Refused(f"{self._hosts.label(self._part.host)} holds no roll call")

    def _on_orders(self, own: bool) -> None:
        """Save them. Those that were given here are repeated until every host has them."""
        Thread(target=self._save, daemon=True).start()
        if own and not self._pushing:
            self._pushing = True
            for host in self._others:
                self._spawn(host, _Pusher(self._dispatcher).step, lambda: not self._ended)

    def _save(self, **changes: bool) -> None:
        with self._saving:
            if self._saved is not None and not self._closed:
                orders = self._dispatcher.orders
                self._saved = msgspec.structs.replace(self._saved, orders=orders, **changes)
                try:
                    parts.save(self._part.folder, self._saved)
                except OSError as error:
                    self._error = error

    def _spawn(self, host: int, step: Callable[[Client], None], going: Callable[[], bool]) -> None:
        client = Client(self._caller, host)
        work = lambda: step(client), lambda: going() and not self._closed
        Thread(target=client.repeat, args=work, daemon=True).start()


class _Pusher:
    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher = dispatcher
        self._acknowledged = Orders()

    def step(self, client: Client) -> None:
        orders = self._dispatcher.orders
        if orders != self._acknowledged:
            client.ask(Obey(orders), Done)
            self._acknowledged = orders
        time.sleep(RETRY_S / 2)


class _Listener:
    def __init__(self, heard: list[Observation]) -> None:
        self._heard = heard
        self._count = 0

    def step(self, client: Client) -> None:
        count, self._count = self._count, 0  # after any trouble, the host may have restarted
        seen = client.ask(Listen(count), News).seen
        self._heard += seen
        self._count = count + len(seen)


class _Follower:
    def __init__(self, held: HostLog, host: int) -> None:
        self._held = held
        self._last = SegmentKey(host, -1, 0)

    def step(self, client: Client) -> None:
        keys = self._held.add(client.ask(Tail(self._last), Frames).frames)
        self._last = max([self._last, *keys])


def digest(part: Part) -> str:
    """What every host must have been told alike. A plug-in may lie in another folder."""
    text = re.sub(r'"/[^"]*/([^"/]+\.py:)', r'"\1', scenarios.dumps(part.scenario))
    options = (len(part.names), part.spread, part.slowdown)
    return blake2b(f"{options}{text}".encode(), digest_size=16).hexdigest()
