"""A host among others: how it joins the run, and stays in touch while it lasts."""

import asyncio
import math
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from hashlib import blake2b
from pathlib import Path
from threading import Lock

import msgspec

from gridsieve.engine.cluster import asking
from gridsieve.engine.cluster import saved as parts
from gridsieve.engine.cluster.backup import Backup, follow, keep_second_copy
from gridsieve.engine.cluster.client import Caller, Client, Pool
from gridsieve.engine.cluster.handover import Handover
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.joining import ASKING_S, Joining, NewRunCalled, Outset
from gridsieve.engine.cluster.lookout import Lookout
from gridsieve.engine.cluster.loop import Job, Loop, Work, each, until
from gridsieve.engine.cluster.meetings import Chair, attend, watch_headway
from gridsieve.engine.cluster.messages import (
    Abandon,
    Answer,
    Done,
    Glances,
    Hello,
    Listen,
    Look,
    Meet,
    Obey,
    Refused,
    Request,
    Status,
    Welcome,
)
from gridsieve.engine.cluster.news import Newsroom
from gridsieve.engine.cluster.relay import Relay
from gridsieve.engine.cluster.rollcall import RollCall
from gridsieve.engine.cluster.saved import Out, Saved
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.live.dispatcher import CONFIRMING_S, Dispatcher
from gridsieve.engine.live.glances import Glancer
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.operator import Looking
from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.peers import Joined, Met, Peers
from gridsieve.engine.live.processes.status import BACKUP, BACKUP_INCARNATION
from gridsieve.engine.live.recorder import SEGMENT_S
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import copies
from gridsieve.records.info import Rival
from gridsieve.records.observations import Failed, Observation
from gridsieve.records.orders import EventId
from gridsieve.records.segment import SegmentKey
from gridsieve.system.interrupts import Interrupts


class Cluster(Peers):
    """``tend`` looks after the parts that this command has started. It hears if the run has.

    ``take_out`` says whether it has taken the run folder, for a host that stands in for host 0.
    """

    def __init__(
        self,
        loop: Loop,
        part: Part,
        out: Path,
        hosts: Hosts,
        tend: Callable[[bool], None],
        take_out: Callable[[], bool],
        note: Callable[[str], None],
    ) -> None:
        self._take_out = take_out
        self._loop = loop
        self._note = note
        self._part = part
        self._out = out
        self._hosts = hosts
        self._tend = tend
        self._digest = digest(part)
        self._caller = Caller(hosts, part.addresses, part.secret, self._digest, part.mark(None))
        try:
            self._past = past = parts.recall(part, out, self._digest)
        except InputError:  # a run that this host has left does not bar the next
            saved = parts.PartFile(part.folder).saved
            if saved is not None and saved.left and loop.run(asking.roll_is_called(self._caller)):
                raise NewRunCalled from None
            raise
        self._file = past.file
        self._caller.mark = msgspec.structs.replace(part.mark(None), run=past.run)
        self._exits = ExitStack()
        self._until_release = ExitStack()  # the work that has no point once the logs are collected
        self._chair: Chair | None = None
        if part.host == 0 and not past.run:
            nonce = os.urandom(16).hex()
            self._chair = Chair(RollCall(hosts, part.addresses[0], Out.of(out), nonce))
        self._joining: Joining | None = None
        self._terms: Terms | None = None
        self._origin = Out()
        self._saving = Lock()
        self._error: OSError | None = None  # of saving
        self._stage = 0
        self._backup: Backup | None = None
        self._handover: Handover | None = None
        self._news = Newsroom()
        self._glancer = Glancer(part.scenario, part.folder)
        self._ended = self._closed = self._listens = self._is_spare = False

    def join(self, held: HostLog, dispatcher: Dispatcher, interrupts: Interrupts) -> Joined:
        self._held, self._dispatcher, self._interrupts = held, dispatcher, interrupts
        part, saved = self._part, self._file.saved
        if saved is not None:
            self._terms, self._origin, self._ended = saved.terms, saved.origin, saved.ended
            self._is_spare = saved.is_spare
            dispatcher.book.add_stop(saved.stop)
        self._pool = Pool(self._loop, self._caller)
        self._relay = Relay(self._caller, dispatcher)
        self._start(self._relay.run(), self._exits)
        self._server = Server(self._loop, self._caller, held, self._answer, dispatcher.move)
        self._server.stop = lambda: dispatcher.book.stop
        self._exits.callback(self._server.close)
        if not self._past.judged:  # parts that it started would pass for a run that goes on
            interrupts.checks.append(lambda: self._tend(self._terms is not None))
        roll_call = self._chair.roll_call if self._chair else None
        turned_away = self._server.turned_away
        self._joining = Joining(self._outset(), roll_call, turned_away, time.monotonic())
        found = asking.find_run(self._loop, self._caller, self._joining, interrupts)
        self._caller.mark = part.mark(found.nonce)
        if part.host and found.terms is not None:
            may_have_left = partial(parts.may_have_left, held, part.host, saved)
            self._start(self._server.take_back_vote(may_have_left), self._exits)
        copies.require_own(part.folder, self._caller.mark)
        self._terms, self._origin = found.terms, found.origin
        for folder in self._out.glob("host-*/"):  # this machine had another index in an earlier run
            if parts.run_in(folder) not in ("", self._caller.mark.run):
                with suppress(InputError):  # that part has not ended yet
                    parts.set_aside(folder)
        if found.terms is not None:
            self._chair = None
            began = time.strftime("%F %T", time.localtime(found.terms.started_unix))
            self._note(f"rejoining the run that began at {began}")
        self._relay.serve(part.layout.peers(part.host), for_good=True)
        dispatcher.stop_listeners.append(self._spread_stop)
        return Joined(found.nonce, found.terms, found.epoch, self._file.last_start(held, part.host))

    def meet(self, values: list[float]) -> Met:
        request, self._stage = Meet(self._stage, values), self._stage + 1
        wait_s, interrupts = self._part.wait_s, self._interrupts
        heard = dict.fromkeys([0] if self._chair is None else self._hosts.others, 0)
        with ExitStack() as exits:
            self._start(each(list(heard), partial(watch_headway, self._caller, heard)), exits)
            if self._chair is not None:
                wait = partial(interrupts.until, wait_s=wait_s, progress=heard.copy)
                return self._chair.meet(request, wait, self._server.turned_away)
            job = exits.enter_context(closing(self._loop.start(attend(self._caller, request))))
            # Host 0 gives up first. It never would if its headway came back to it as this host's.
            if not interrupts.until(job.is_done, 2 * wait_s, heard.copy, is_headway=False):
                raise SimulatorError(f"roll call: {self._hosts.label(0)} has stopped answering")
            return job.result()

    def round_trip_s(self) -> float:
        part = self._part
        plants = {route.plant.host for route in part.layout.routes if route.host == part.host}
        return self._loop.run(asking.round_trip_s(self._caller, plants))

    def abandon(self, reason: str) -> None:
        if self._chair is not None:
            self._chair.abandon(0, reason)
            self._chair.linger()
        elif self._terms is None and self._joining is not None and self._joining.is_called():
            with suppress(OSError):
                self._loop.run(self._pool.ask(0, Abandon(reason), Done))

    def earlier_log(self, held: HostLog, host: int) -> Iterator[bytes]:
        """Host 0 has it too, if this host has left. Its backups may have left with it."""
        heard = list(self._joining.welcomes) if self._joining else []
        backups = self._part.layout.backups(host)
        if 0 in heard and 0 not in backups:
            backups = [*backups, 0]
        return asking.earlier_log(self._loop, self._caller, held, backups, heard, self._interrupts)

    def begin(self, terms: Terms, group: ProcessGroup) -> None:
        part, monitor = self._part, self._part.layout.monitors[self._part.host]
        self._terms, self._caller.mark = terms, part.mark(terms.nonce)
        saved = Saved(
            self._digest,
            terms,
            parts.boot_id(),
            group.clock.epoch,
            part.own_nodes(),
            mark=self._caller.mark,
            out=Out.of(self._out),
            origin=self._origin,
            incarnation=group.clock.first,
            is_spare=self._is_spare,
        )
        with self._saving:
            self._file.saved = saved
        self._save_soon()
        backups = part.layout.backups(part.host)

        def target() -> tuple[int, int]:
            host, incarnation = (
                group.pages.get(monitor, at) for at in (BACKUP, BACKUP_INCARNATION)
            )
            heard = group.slowest() > group.clock.first
            return (int(host), int(incarnation)) if heard else (backups[0], 0)

        self._backup = Backup(self._caller, self._held, backups, target)
        self._backup.hear = self._dispatcher.hear
        self._start(self._backup.run(), self._exits)
        for host in part.layout.peers(part.host):
            if part.host in (candidates := part.layout.backups(host)) and len(candidates) > 1:
                candidates.remove(part.host)
                keeping = keep_second_copy(self._caller, self._held, host, candidates)
                self._start(keeping, self._until_release)
        self.listen()

    def listen(self) -> None:
        if self._part.host == 0 and not self._listens:
            self._listens = True
            for host in self._hosts.others:
                self._start(self._news.listen(Client(self._caller, host)), self._until_release)

    def exchange(self, seen: list[Observation]) -> list[Observation]:
        self._tend(True)
        if self._error is not None:
            error, self._error = self._error, None
            raise error
        return self._news.exchange(seen)

    def lookout(self) -> Looking:
        return Lookout(self._loop, self._pool, self._hosts.others).look

    def follow(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            self._start(follow(Client(self._caller, host), self._held), self._until_release)

    def rounds(self, hosts: Iterable[int]) -> dict[int, float]:
        told = self._ask_each(hosts, Status())
        return {host: one.round for host, one in told.items() if one.round is not None}

    def posted(self, hosts: set[int], id: EventId) -> dict[int, int | None]:
        told = self._ask_each(hosts, Status(event=id))
        return {host: one.posted for host, one in told.items() if one.round not in (None, math.inf)}

    def _ask_each(self, hosts: Iterable[int], question: Status) -> dict[int, Welcome]:
        found: dict[int, Welcome] = {}

        async def ask(host: int) -> None:
            with suppress(OSError):
                found[host] = await self._pool.ask(host, question, Welcome)

        with closing(self._loop.start(each(list(hosts), ask))) as job:
            job.is_done(ASKING_S)
        return found.copy()

    def ask(self, host: int, request: bytes) -> bytes:
        return self._pool.ask_judge(host, request)

    def serve(self, answer: Callable[[bytes], bytes]) -> None:
        self._server.judge = answer

    def catch_up(self) -> None:
        """Any two hosts may be the only ones that have an event, so each is awaited."""
        question, others = self._relay.ask_all(), self._hosts.others

        def may_have_a_twin() -> bool:
            """Its old machine and the hosts that have not heard of this start may be a majority."""
            with self._dispatcher.changed:
                heard = sum(self._dispatcher.book.has_answered(at, question) for at in others[1:])
            return 2 * (len(others) - heard) > len(self._part.names)

        async def rule_it_out() -> None:
            await until(self._dispatcher.changed, lambda: not may_have_a_twin())
            self._is_spare = False
            await asyncio.to_thread(self._save)

        self._is_spare |= self._file.saved is None
        if self._part.host and self._is_spare:
            self._server.may_have_a_twin = may_have_a_twin
            self._start(rule_it_out(), self._exits)
        self._interrupts.until(lambda: self._relay.has_heard(others, question), self._part.wait_s)

    def require_another(self) -> None:
        if not self._relay.reaches_another(CONFIRMING_S):
            raise InputError(
                "an event must be saved on two hosts, and no other host has answered in "
                f"{CONFIRMING_S:g} s. It was not injected, and will not happen"
            )

    def confirm_stop(self) -> None:
        deadline, saving = time.monotonic() + CONFIRMING_S, self._save_soon()
        passed = self._dispatcher.book.stop is None or self._relay.passes_stop_on(CONFIRMING_S)
        saving.is_done(max(0.0, deadline - time.monotonic()))
        if not passed:
            raise InputError(
                "this host stops, but no other has answered. It tells them if they answer within "
                "--wait. Else give `gridsieve stop` on one that still runs"
            )

    def is_backed_up(self) -> bool:
        return self._backup is None or self._backup.idle()

    def backup_has(self, key: SegmentKey) -> bool:
        """What a host logs after it was replaced counts for nothing, wherever it is kept."""
        return self._backup is not None and self._backup.has(key) and not self.successor()

    def successor(self) -> list[Failed]:
        """A heartbeat tells it sooner, but only where the sender knows the way back."""
        backup, saved = self._backup, self._file.saved
        if backup is None or saved is None or backup.latest_start <= saved.incarnation:
            return []
        text = f"another host {self._part.host} has taken over, in round {backup.latest_start}"
        return [Failed(0, text, superseded=True)]

    def finish(self, leaving: bool) -> list[int] | None:
        self._handover = Handover(
            self._loop,
            self._part,
            self._caller,
            self._pool,
            self._server,
            self._held,
            self._news,
            self._interrupts,
            self._until_release,
            self._save,
            self._take_out,
            self._note,
        )
        if leaving:
            self._handover.leave(self.is_backed_up)
            return None if self._part.host else []
        if self._file.saved is not None:
            parts.log_stores(self._held, self._part.folder, self._part.host, self._file.saved)
        self._ended = True
        self._save(ended=True)
        return self._handover.finish()

    def rival(self) -> Rival:
        """Votes go by a host's index, so host 0's old machine may have won those of a spare."""
        if self._handover is None or (self._part.host == 0 and self._is_spare):
            return Rival.MAY_DECIDE
        return self._handover.rival()

    def collect(self, logs: bool) -> None:
        if self._handover is not None:
            self._handover.collect(logs)

    def dismiss(self) -> None:
        """Until this, the others stand by for a replacement that needs their logs."""
        if self._handover is not None:
            self._handover.dismiss()

    def close(self) -> None:
        with self._saving:
            self._closed = True
        self._until_release.close()
        self._exits.close()

    def _start(self, work: Work[None], until: ExitStack) -> None:
        until.callback(self._loop.start(work).close)

    def _outset(self) -> Outset:
        part, past = self._part, self._past

        def has_left(terms: Terms, origin: Out) -> bool:
            saved = parts.PartFile(self._hosts.folder(Path(origin.given))).saved
            return saved is not None and saved.left and saved.terms.nonce == terms.nonce

        return Outset(
            hosts=self._hosts,
            peers=part.layout.peers(part.host),
            out=Out.of(self._out),
            folder=part.folder,
            run=past.run,
            saved=past.file.saved,
            judged=past.judged,
            boot=parts.boot_id(),
            period=part.period(),
            has_left=has_left,
        )

    async def _answer(self, hello: Hello, request: Request) -> Answer:
        chair = self._chair
        match request:
            case Status() if self._terms is None and chair is not None:
                answer = await chair.greet(hello, request.waits)
                if isinstance(answer, Refused):
                    return answer
                return msgspec.structs.replace(answer, headway=self._interrupts.headway)
            case Status():
                return self._welcome(hello.host, request)
            case Obey():
                return self._relay.answer(hello.host, request)
            case Listen():
                return await self._news.answer(request)
            case Look():
                return await self._look(request)
            case Meet() if chair is not None:
                return await chair.admit(hello, request)
            case Abandon() if chair is not None:
                chair.abandon(hello.host, request.reason)
                return Done()
        return Refused(f"{self._hosts.label(self._part.host)} holds no roll call")

    async def _look(self, request: Look) -> Glances:
        held, own = self._held, self._part.layout.islands_on(self._part.host)
        drawn = {island: request.drawn[island] for island in request.drawn.keys() & own}
        if not (found := await asyncio.to_thread(self._glancer.after, held, request.after, drawn)):
            await until(held.changed, lambda: parts.of_rounds(held.after(request.after)), SEGMENT_S)
            found = await asyncio.to_thread(self._glancer.after, held, request.after, drawn)
        return Glances(msgspec.msgpack.encode(found))

    def _welcome(self, host: int, request: Status) -> Welcome:
        handover, terms = self._handover, self._terms
        return Welcome(
            origin=self._origin,
            started=terms is not None,
            terms=terms if request.terms else None,
            position=math.inf if self._ended else self._dispatcher.position(),
            round=self._round(),
            due=self._dispatcher.position() or math.inf,
            stop=self._dispatcher.book.stop,
            gathering=handover is not None and handover.wants_logs_of(host),
            posted=self._dispatcher.posted(request.event) if request.event else None,
            headway=self._interrupts.headway,
        )

    def _round(self) -> float | None:
        """A host that is leaving has rounds left, so it must not pass for one that has ended."""
        if self._ended:
            return math.inf
        return None if self._dispatcher.is_cut_short else self._dispatcher.round()

    def _spread_stop(self, own: bool) -> None:
        self._save_soon()
        self._relay.serve(self._hosts.others if own else [])

    def _save_soon(self) -> Job[None]:
        return self._loop.start(asyncio.to_thread(self._save))

    def _save(self, **changes: bool) -> None:
        with self._saving:
            try:
                if not self._closed:
                    stop = self._dispatcher.book.stop
                    self._file.change(stop=stop, is_spare=self._is_spare, **changes)
            except OSError as error:
                self._error = error


def digest(part: Part) -> str:
    """What every host must have been told alike. A plug-in may lie in another folder."""
    text = re.sub(r'"/[^"]*/([^"/]+\.py:)', r'"\1', part.text)
    options = (part.names, part.spread, part.slowdown)
    return blake2b(f"{options}{text}".encode(), digest_size=16).hexdigest()
