"""A host's seat in a run, on one machine too: its store, and its member of the ledger.

Those live on the hosts' loop. The calls here block, and any other thread may make them.
"""

import asyncio
import os
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from threading import local
from typing import TypeVar

from msgspec import msgpack

from gridsieve import plugins
from gridsieve.control.law import LAW
from gridsieve.engine.cluster import terms
from gridsieve.engine.cluster.contacts import NO, YES, Contacts, host_key
from gridsieve.engine.cluster.holdings import AT_WORK
from gridsieve.engine.cluster.hosts import SILENCE_S, START_S, Hosts, kind_of_store
from gridsieve.engine.cluster.inputs import Inputs
from gridsieve.engine.cluster.joining import Joining
from gridsieve.engine.cluster.log_reader import LogReader
from gridsieve.engine.cluster.loop import Job, Loop, Tasks
from gridsieve.engine.cluster.parting import NEEDED, Parting
from gridsieve.engine.cluster.stores import open_store
from gridsieve.errors import InputError, MachineError, Superseded
from gridsieve.ledger.entries import Entry, Order, Start, Takeover, Verdict
from gridsieve.ledger.log import Report
from gridsieve.ledger.member import Duty, Member, Settings
from gridsieve.ledger.proof import read
from gridsieve.ledger.repair import Standing
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Name
from gridsieve.ledger.transport import TIMEOUT_S, Call
from gridsieve.records.log import run_id
from gridsieve.records.mark import Mark
from gridsieve.records.mirror import read_ledger
from gridsieve.records.payload import Payload
from gridsieve.records.raw import FOLDER, OUTPUTS
from gridsieve.scenario.model import Scenario
from gridsieve.system import cgroups
from gridsieve.system.version import build

CONTROLLERS_PER_CORE = 60  # that keep to real time while all are attacked: docs/performance.md
# Hosts over which --spread deals an island, if the numbers work out. A host runs a monitor for
# each owner in its crew, so crews are smaller if all hosts own islands: see journal/helpers.md.
CREW, CREW_OF_OWNERS = 8, 4
# The topics of two notes, of which a ledger gets only one: the start has ended on all hosts, or
# rounds may have run.
_REFUSAL, _UNDER_WAY = "refusal", "under way"
_RUNNING = "running"  # the topic by which a host without rounds asks whether another has any
_THINNING_S = 2.0
_LOOK_S, _TICK_S = 0.05, 0.25

Result = TypeVar("Result")


class Seat:
    """It has no thread, socket or file until ``join``, so that its user can fork first."""

    member: Member
    logs: LogReader

    def __init__(
        self,
        scenario: Scenario,
        out: Path,
        folder: Path,
        hosts: Hosts,
        secret: bytes,
        *,
        slowdown: float | None = None,
        resumes: bool = False,
    ) -> None:
        self.out, self.folder, self.hosts = out.absolute(), folder.absolute(), hosts
        self.secret, self.resumes, self.alone = secret, resumes, hosts.is_alone
        self.names = hosts.names
        self.index, self.name = hosts.here, hosts.names[hosts.here].rpartition("@")[2]
        self.address = "127.0.0.1" if self.alone else hosts.addresses()[self.index]
        self.first_port = 0 if self.alone else hosts.port + 1
        self.wait_s, self.silence_s = hosts.wait_s or START_S, hosts.wait_s or SILENCE_S
        crew = CREW if len(scenario.islands) < len(hosts.names) else CREW_OF_OWNERS
        self.spread = crew if hosts.spread else 1
        self.tend: Callable[[], None] = lambda: None  # ``check`` calls it
        self.loop = Loop()
        self.makes_folder = not hosts.is_guest  # another host does only once it has stood by
        self.is_leaving = False
        self._may_run = False  # rounds
        self.hindrance = ""  # why nothing has been confirmed for a whole wait
        self._idle_s = 0.0  # since it last had a round to run
        self.given_out, self._scenario = out, scenario
        self._inputs: Inputs | None = None
        if (copy := plugins.current()) and (resumes or hosts.store or not self.alone):
            copy.recall_outputs(self.folder / FOLDER / OUTPUTS)
            self._inputs = Inputs(copy, seals=not self.alone)
        self._terms = terms.of(scenario, slowdown, None if self.alone else hosts.spread)
        self._terms[terms.STORE] = kind_of_store(hosts)
        self._ledger, self._copies = Ledger(), local()
        self.contacts = Contacts(hosts, secret, self._ledger)
        self.serve(AT_WORK, lambda _: YES if self.has_joined and not self.member.trouble else NO)
        self.contacts.handlers |= {NEEDED: self._tell_need, _RUNNING: self._tell_running}
        self._parting = Parting(hosts, self.folder, self.contacts, self._ledger, self._read)
        self._listening, self._keeping = AsyncExitStack(), AsyncExitStack()
        self._joining: Joining | None = None
        self._running: Job[None] | None = None
        self._duties: tuple[object, dict[int, Duty]] = None, {}

    @property
    def has_joined(self) -> bool:
        return self._running is not None

    @property
    def has_begun(self) -> bool:
        return bool(self._ledger.entries)

    @property
    def has_verdict(self) -> bool:
        return self._ledger.verdict is not None

    @property
    def is_void(self) -> bool:
        """Whether this host took part in a start of which no round has run anywhere, or will."""
        if self.alone:
            return not self._may_run
        return _REFUSAL in self._ledger.notes and self._is_founder()

    @property
    def is_needed(self) -> bool:
        """After ``leave``: whether the run could not lose this disk, and then another."""
        return self._disks is not None and self._parting.is_needed and not self.has_verdict

    def is_catching_up(self) -> bool:
        """Whether it came late, and has yet to get its copies of the logs, or its votes."""
        if self._disks is None or self._is_founder():
            return False
        return not self._on_loop(self._disks.repair.is_whole)

    @property
    def is_calling_roll(self) -> bool:
        return self._joining is not None and self._joining.is_calling_roll

    @property
    def run(self) -> str:
        return self._ledger.start.author

    @property
    def writer(self) -> str:
        return self.member.id

    @property
    def ledger(self) -> Ledger:
        """The calling thread's own copy, which changes only when that thread asks for it."""
        own: Ledger = vars(self._copies).setdefault("ledger", Ledger())
        for number in range(len(own), len(self._ledger)):
            own.apply(self._ledger.entries[number], self._ledger.values[number])
        return own

    @property
    def count(self) -> int:
        return self.member.log.count

    @property
    def synced(self) -> int:
        return self.member.log.synced

    @property
    def confirmed(self) -> int:
        return self.member.log.confirmed

    @property
    def trouble(self) -> OSError | None:
        """Why the store lacks this writer's next segment."""
        error = self.member.trouble
        return error and ConnectionError(self._on_loop(self.contacts.explain, error))

    def key(self, purpose: str) -> bytes:
        return terms.key(self.secret, self.run, purpose)

    def mark(self) -> Mark:
        plug_ins, files = plugins.digests(self._scenario)
        return Mark(
            run=run_id(self.run).hex(),
            hosts=self.hosts.names,
            version=build(),
            law=LAW,
            plug_ins=plug_ins,
            files=files,
            secret=terms.check_value(self.secret, self.run),
        )

    def address_of(self, writer: str) -> str:
        """Raises ``OSError`` if its name leads nowhere."""
        index = self.ledger.writers[writer].index
        return (
            self.address if index == self.index else self.loop.run(self.contacts.address_of(index))
        )

    def join(self, checks: Callable[[], None] = lambda: None) -> None:
        """Begin the run, or go on with it as a new writer. One with a verdict is only read.

        ``checks`` may raise, to end the wait.
        """
        if self._running is not None:
            self._running.close()
        with closing(self.loop.start(self._join())) as joining:
            while not joining.is_done(_LOOK_S):
                checks()
                self.tend()
            joining.result()
        self._running = self.loop.start(self._take_part())

    def check(self) -> None:
        """Raises ``Superseded`` if this host is to join again, and else whatever has ended it."""
        self.tend()
        self._raise_what_ended_it()
        for note in self._ledger.notes.get(_REFUSAL, []):
            if self._is_founder():
                index = self._ledger.writers[note.author].index
                raise InputError(f"{self.hosts.label(index)}: {note.payload.decode()}")

    def refuse(self, error: InputError) -> None:
        """Before it leaves. If no host has been let run a round yet, none is."""
        if not self.alone and self._is_founder():
            with suppress(OSError):
                if self._decide_start(_REFUSAL, str(error).encode(errors="replace")):
                    self.loop.run(self._parting.announce())

    def may_run(self) -> bool:
        """Before a cell's first round. If it may, no host can refuse the start any more."""
        self._may_run = self.alone or self._decide_start(_UNDER_WAY, b"") or not self._is_founder()
        return self._may_run

    def _decide_start(self, topic: str, why: bytes) -> bool:
        """Whether the ledger has this of the two notes."""
        if not self._ledger.notes.keys() & (both := {_REFUSAL, _UNDER_WAY}):
            self.note(topic, lambda now: None if now.notes.keys() & both else why)
        return topic in self._ledger.notes

    def stand_by(self) -> int | None:
        """After the verdict. Returns the host that has made the folder. None: this one is to."""
        with closing(self.loop.start(self._parting.stand_by(self.silence_s))) as waiting:
            waiting.result()
        return self._parting.dismissed_by

    @contextmanager
    def dismissing(self) -> Iterator[None]:
        """The other hosts stand by during the block. If that fails, the next one stands in."""
        self.loop.run(self._parting.announce())
        yield
        self.loop.run(self._parting.dismiss())

    def close_store(self) -> None:
        """Its files may then be removed. The host still takes calls."""
        if self._running is not None:
            self._running.close()
            self.logs.close()
        self.loop.finish(self._keeping.aclose())

    def close(self) -> None:
        self.close_store()
        self.loop.finish(self._listening.aclose())
        self.loop.close()

    def duties(self) -> dict[int, Duty]:
        """They change only with the ledger, and a call on the loop costs two threads a wake."""
        as_of, duties = self._duties
        if as_of != (now := (self.writer, len(self._ledger))):
            self._duties = now, (duties := self._on_loop(self.member.duties))
        return duties

    def helping(self) -> dict[int, tuple[int, str]]:
        """The epoch and owner of each island of which this writer is to run a share."""
        ledger = self.ledger
        own = ledger.writers.get(self.writer)
        islands = ((number, ledger.islands[number]) for number in sorted(own.helps if own else ()))
        return {number: (one.epoch, one.owner) for number, one in islands if one.owner}

    def cut(self, payload: bytes, reports: Iterable[Report] = ()) -> int:
        return self._on_loop(self.member.log.cut, payload, list(reports))

    def has_room(self) -> bool:
        return self._on_loop(self.member.log.has_room)

    def refresh(self) -> None:
        """Read the store's ledger now."""
        self.loop.run(self._read())

    def order(self, id: str, make: Callable[[Ledger], tuple[list[int], bytes]]) -> Order:
        """As ``Member.order``. ``make`` runs on the loop."""
        try:
            return self.loop.run(self.member.order(id, make))
        except OSError as error:
            raise ConnectionError(self._on_loop(self.contacts.explain, error)) from None

    def note(self, topic: str, make: Callable[[Ledger], bytes | None]) -> None:
        self.loop.run(self.member.note(topic, make))

    def decline(self, epochs: dict[int, int]) -> bool:
        return self.loop.run(self.member.decline(epochs))

    def abandon(self, epochs: dict[int, int]) -> None:
        self.loop.run(self.member.abandon(epochs))

    @contextmanager
    def starting_plug_ins(self) -> Iterator[None]:
        """After the block, raises ``InputError`` if they have read other files than the run's."""
        if self._inputs is None:
            yield
            return
        with self._inputs.starting():
            yield
        settling = self._inputs.settle(self.member, self.wait_s, is_founder=self._is_founder())
        with closing(self.loop.start(settling)) as job:
            while not job.is_done(_LOOK_S):
                self._raise_what_ended_it()
            self._raise_what_ended_it()
            job.result()

    def is_to_conclude(self) -> bool:
        is_due = self.writer in self.ledger.writers and self.ledger.is_over()
        return is_due and self._on_loop(self.member.is_to_conclude)

    def conclude(self, payload: bytes, as_of: int) -> Verdict | None:
        return self.loop.run(self.member.conclude(payload, as_of))

    def leave(self, wait_s: float, note: Callable[[str], object] = str) -> bool:
        """After the last cut. False: the store still lacks some of what this disk has.

        It stays beyond the wait while another host copies what few others have.
        """
        assert self._running is not None
        deadline, self.is_leaving = time.monotonic() + wait_s, True
        kept = self._on_loop(self._disks.repair.logs_to_keep) if self._disks else []
        self._on_loop(self.member.leave)
        self._running.is_done(wait_s)
        if self._disks is not None and not self.ledger.is_live(self.writer):
            with closing(self.loop.start(self._parting.hand_over(kept))) as handing_over:
                is_done = handing_over.is_done(max(_TICK_S, deadline - time.monotonic()))
                if not is_done and self._parting.is_being_copied:
                    note("this host stays until another has copied the logs on its disk")
                while self._parting.is_being_copied and not handing_over.is_done(_LOOK_S):
                    pass
        return self.confirmed == self.count

    def serve(self, topic: str, handler: Callable[[bytes], bytes]) -> None:
        """It runs in a thread. What it raises is the caller's ``OSError``."""
        self.contacts.handlers[topic] = lambda body: asyncio.to_thread(handler, body)

    def call(self, writer: str, topic: str, body: bytes, timeout_s: float = TIMEOUT_S) -> bytes:
        """It may arrive twice. Raises ``OSError`` if that writer is not there, or is silent."""
        return self.loop.run(self.acall(writer, topic, body, timeout_s))

    async def acall(
        self, writer: str, topic: str, body: bytes, timeout_s: float = TIMEOUT_S
    ) -> bytes:
        if (known := self._ledger.writers.get(writer)) is None:
            raise ConnectionError("this host has not heard of that one yet")
        return await self.contacts.call(known.index, Call(topic, body, writer), timeout_s)

    def _on_loop(self, function: Callable[..., Result], *arguments: object) -> Result:
        async def call() -> Result:
            return function(*arguments)

        return self.loop.finish(call())

    def _raise_what_ended_it(self) -> None:
        if self._running is not None and self._running.is_done():
            self._running.result()

    def _is_founder(self) -> bool:
        """Whether this writer joined before any island was placed."""
        own = self._ledger.writers.get(self.contacts.writer)
        return own is not None and not _has_placed(self._ledger.entries[: own.joined])

    def _patience(self) -> float:
        """After the verdict, nothing shows whether the store answers."""
        return time.monotonic() if self.has_verdict else self.member.answered_s

    async def _read(self) -> None:
        await read(self.store, self._ledger)

    async def _open(self) -> Joining:
        remembered = self.folder if read_ledger(self.folder).entries else None
        self.store, self._spool, self._me, place, self._disks = await open_store(
            self._keeping, self.hosts, self.folder, self._ledger, self.contacts
        )
        patience = self._patience, 2 * self.silence_s
        self.logs = LogReader(self.loop, self.store, self._ledger, *patience, self.contacts.explain)
        if not self.alone:
            await self.contacts.listen(self._listening, self.address)
        return Joining(
            *(self.hosts, self.contacts, self.store, place, self._terms, self.secret),
            *(self.given_out, self.resumes, self.wait_s, remembered),
        )

    async def _join(self) -> None:
        self._joining = self._joining or await self._open()
        capacity = max(1, round(cgroups.cores() * CONTROLLERS_PER_CORE))
        settings = Settings(capacity, len(self.hosts.names), self.silence_s)
        settings = replace(settings, join=Payload.join, index=self.index, name=self.name)
        id = os.urandom(8).hex()
        member = Member(id, self._me, settings, self._ledger, self.store, self._spool)

        def start(all_terms: terms.Terms) -> Start:
            sizes = [island.size for island in self._scenario.islands]
            return Start(id, all_terms, sizes, self.spread)

        await self._joining.join(member, start, self._admit)
        self.member, self.contacts.writer = member, id
        if self.contacts.joined_at is None and id in self._ledger.writers:
            self.contacts.joined_at = self._ledger.writers[id].joined

    async def _admit(self) -> None:
        if self._ledger.verdict is not None:
            return
        self._require_not_replaced()
        if self._inputs is not None and _has_placed(self._ledger.entries):
            await self._inputs.admit(self._ledger, self._read)

    def _require_not_replaced(self) -> None:
        """Of two machines under one index, the one that came later stays."""
        first_joins: dict[str, int] = {}
        for writer in self._ledger.writers.values():
            if writer.host == host_key(self.index):
                first_joins.setdefault(writer.join.voter.start, writer.joined)
        if self._me.start in first_joins and [*first_joins][-1] != self._me.start:
            raise MachineError(f"another machine has replaced this one as host {self.index}")

    async def _take_part(self) -> None:
        async with Tasks() as tasks:
            steps = tasks.start(self.member.run()), tasks.start(self._give_up_when_stuck())
            if self._scenario.disk_budget_gb:
                tasks.start(self._keep_thinning())
            if self._inputs is not None:
                tasks.start(self._inputs.keep_telling(self.member))
            try:
                await next(asyncio.as_completed(steps))
            except Superseded:
                self._require_not_replaced()
                raise

    async def _keep_thinning(self) -> None:
        while True:
            await asyncio.sleep(_THINNING_S)
            with suppress(OSError):
                if self.confirmed:
                    await self.store.pass_on_thinning(Name(self.writer, self.confirmed - 1))

    async def _give_up_when_stuck(self) -> None:
        """While any host runs rounds, all outlast any outage. After that they could wait for ever.

        A log and the ledger have other voters, so either can stand still by itself.
        """
        member, log, ledger = self.member, self.member.log, self._ledger
        silent_s = self._idle_s = 0.0
        while True:
            confirmed, entries = log.confirmed, len(ledger)
            rounds = [one.rounds for one in log.progress.values()]
            await asyncio.sleep(_TICK_S)  # counted in ticks, so that a suspend is no silence
            is_stuck = log.confirmed == confirmed or (
                member.is_entering() and len(ledger) == entries
            )
            has_run = rounds != [one.rounds for one in log.progress.values()]
            silent_s = silent_s + _TICK_S if is_stuck else 0.0
            self._idle_s = 0.0 if has_run or not log.has_room() else self._idle_s + _TICK_S
            self.hindrance = self._explain_hindrance() if silent_s >= self.silence_s else ""
            if silent_s >= 2 * self.silence_s and self._idle_s >= self.silence_s:
                owners = sorted({writer.index for writer in ledger.live() if writer.owns})
                if not await self.contacts.any_says(owners, _RUNNING):
                    raise MachineError(
                        f"{self.hindrance}. Nothing is lost. If the run cannot go on, "
                        "`gridsieve gather` judges what there is"
                    )
                silent_s = self.silence_s

    def _explain_hindrance(self) -> str:
        trouble = self.member.trouble or self.member.entry_trouble
        why = self.contacts.explain(trouble) if trouble else "the store does not answer"
        return f"nothing can be confirmed: {why}"

    async def _tell_running(self, _: bytes) -> bytes:
        is_in_the_run = self._running is not None and not self._running.is_done()
        return YES if is_in_the_run and self._idle_s < self.silence_s else NO

    async def _tell_need(self, _: bytes) -> bytes:
        """A host that is leaving too needs the other's vote until it has fenced itself."""
        await self._read()
        if not self._ledger.is_live(self.contacts.writer) or (disks := self._disks) is None:
            return msgpack.encode(None)
        return msgpack.encode(Standing(False) if self.is_leaving else disks.repair.standing())


def _has_placed(entries: list[Entry]) -> bool:
    return any(isinstance(entry, Takeover) for entry in entries)
