"""A store on the hosts' own disks. Each name is a register, which a few hosts decide.

The ledger says who votes on its next entry. A segment says who votes on the next one: its writer
and the next two hosts of the ring, so that no host holds the logs of the whole fleet.
"""

import asyncio
import math
import random
from bisect import bisect_left
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Protocol

from msgspec.structs import replace

from gridsieve.errors import MachineError
from gridsieve.ledger.registers import (
    Accept,
    Ballot,
    Commit,
    Copy,
    Prepare,
    Read,
    Register,
    Reply,
    Request,
    Shrink,
    Value,
    is_quorum,
    vote,
)
from gridsieve.ledger.repair import Repair
from gridsieve.ledger.state import VOTERS, Ledger
from gridsieve.ledger.store import (
    LEDGER,
    OWN_DISK_S,
    KeepersGone,
    Name,
    NoMajority,
    Rotten,
    Store,
    Voter,
)

_FIRST = Name(LEDGER, 0)
_BALLOTS = 8  # that one call tries against other proposers
_BACKOFF_S = 0.01
_BULK, _BULK_BYTES = 1024, 2 << 20  # segments that one read brings, until they have so many bytes
_FEW = 5  # hosts that are asked for an entry that its voters do not give
_CHILDREN = 5  # that follow the ledger through one host
_HEARD_S = 2.0  # an answer shows for so long that a host is there
_HEARSAY_S = 1.5  # an older word that there is no new entry sends a host to the voters

Replies = dict[str, Reply]  # by host


class Disk(Protocol):
    async def update(
        self, run: str, name: Name, change: Callable[[Register], Register]
    ) -> Register:
        """Change one register atomically, and return it once it would survive a power loss.

        One that is damaged raises ``Rotten``, unless the change gives it its chosen value.
        """


class Network(Protocol):
    async def ask(self, host: str, request: Request) -> Reply:
        """Raises ``OSError`` if the host does not answer in time."""


class HostsStore(Store):
    def __init__(
        self, me: Voter, hosts: list[str], ledger: Ledger, disk: Disk, network: Network
    ) -> None:
        """``hosts`` are those of the command line. The first few must all answer to begin a run."""
        self._me, self._hosts, self._ledger = me, hosts, ledger
        self._disk, self._network = disk, network
        self._random = random.Random(me.start)
        self._ballot = 0  # the highest number that was used or seen here
        self._untried: dict[str, int] = {}  # by own log: the first segment never proposed
        self._newest: dict[str, tuple[int, list[Voter]]] = {}  # by log: a number, and its voters
        self._unfinished: dict[Name, Ballot] = {}  # the last such vote seen
        self._exist: dict[str, int] = {}  # by log: so many segments are known to be chosen
        self._written_off: set[str] = set()  # the logs that are decided by the last resort
        self._current_at = -math.inf  # when the voters last had no entry that this disk lacks
        self._parent: tuple[int, str | None] = 0, None  # as of so many entries
        self._failure: OSError | None = None  # of this host's disk
        self._heard: dict[str, tuple[Voter, float]] = {}  # by host: who last answered, and when
        self._asking: set[asyncio.Task[None]] = set()
        self.repair = Repair(me, ledger, self)

    async def answer(self, request: Request) -> Reply:
        """This host's vote."""
        name, current_at = request.name, self._current_at
        register = await self._vote(request)
        if isinstance(request, Accept) and request.run == self._run(name):
            self._learn_of(name)
        is_needed = isinstance(request, Read | Prepare) or (
            isinstance(request, Accept) and register.chosen
        )
        told = register if is_needed else replace(register, value=None)
        following = (
            await self._following(request) if isinstance(request, Read) and told.chosen else []
        )
        return Reply(self._me, told, _now() - current_at, following)

    async def create(self, name: Name, value: bytes) -> bytes:
        name.check_size(len(value))
        voters = await self._voters(name)
        own = Value(value, voters, [] if name.series == LEDGER else self._next(name, voters))
        is_own = name.series != LEDGER and self._ledger.writers[name.series].join.voter == self._me
        if is_first_try := is_own and name.number >= self._untried.get(name.series, 0):
            self._untried[name.series] = name.number + 1
        try:
            chosen = await self._propose(name, own, is_first_try)
        except NoMajority as error:  # it may have been chosen by voters that have gone since
            if (found := await self._search(name)) is None:
                if is_own and _now() < self._current_at + 2 * _HEARSAY_S:
                    raise KeepersGone(str(error), error.silent) from None
                raise
            chosen = found
        return await self._note(name, chosen)

    async def get(self, name: Name) -> bytes | None:
        if self._failure is not None:  # the others may need its vote, so it must not linger
            raise MachineError(f"this host can no longer vote: {self._failure}")
        value = await self._find(name)
        return None if value is None else await self._note(name, value)

    async def fetch(self, name: Name) -> bytes:
        return await self._note(name, await self._fetch(name))

    async def shrink(self, name: Name, value: bytes) -> None:
        """A host that does not answer keeps the larger value."""
        chosen = replace(await self._fetch(name), data=value)
        hosts = (one.host for one in chosen.voters + self._keepers(name.series))
        await self._ask(hosts, Shrink(self._run(name), name, chosen), lambda _: False)

    async def first_voters(self) -> list[Voter]:
        hosts = self._hosts[:VOTERS]
        replies = await self._ask(hosts, Read("", _FIRST), lambda _: False)
        if missing := [host for host in hosts if host not in replies]:
            raise NoMajority("too few hosts answer to begin a run", missing)
        return [replies[host].voter for host in sorted(hosts)]

    def write_off_keepers(self, log: str) -> bool:
        is_new = log not in self._written_off
        self._written_off.add(log)
        return is_new

    def would_refuse(self, voters: list[Voter]) -> bool:
        heard = {host: voter for host, (voter, _) in self._heard.items()}
        on_any = [voter.on_any_copy() for voter in voters]
        return is_quorum(on_any, heard) and not is_quorum(voters, heard)

    async def copy(self, first: Name, count: int) -> int:
        """From this disk, if that has them. Else from the first host that has the first."""
        run, bulk = self._run(first), Read(self._run(first), first, count - 1)
        for reply in (await self._ask([self._me.host], bulk, bool)).values():
            if reply.register.chosen:
                return 1 + len(reply.following)
        replies = await self._look_for(first)
        values = [await self._settle(first, replies) or await self._fetch(first)]
        sources = [host for host, reply in replies.items() if reply.register.chosen and bulk.more]
        for reply in (await self._ask(sources, bulk, bool)).values():
            values += reply.following
        names = (Name(first.series, first.number + at) for at in range(len(values)))
        await asyncio.gather(
            *(self._vote(Copy(run, *one)) for one in zip(names, values, strict=True))
        )
        return len(values)

    def known_length(self, log: str) -> int:
        return self._exist.get(log, 0)

    def is_with_its_keepers(self, log: str) -> bool:
        first = 0, self._ledger.writers[log].join.keepers
        return self._newest.get(log, first)[1] == self._keepers(log)

    async def close(self) -> None:
        for task in self._asking:
            task.cancel()
        await asyncio.gather(*self._asking, return_exceptions=True)

    async def _vote(self, request: Request) -> Register:
        try:
            return await self._disk.update(
                request.run, request.name, lambda old: vote(old, request)
            )
        except OSError as error:
            if not isinstance(error, Rotten):
                self._failure = error
            raise

    async def _following(self, read: Read) -> list[Value]:
        """It reads ever more at once, as it cannot know their sizes."""
        found, series, first = list[Value](), read.name.series, read.name.number + 1
        most = min(read.more, _BULK)
        while len(found) < most and sum(len(one.data) for one in found) < _BULK_BYTES:
            numbers = range(first + len(found), first + min(2 * len(found) + 1, most))
            reads = (self._vote(Read(read.run, Name(series, number))) for number in numbers)
            for register in await asyncio.gather(*reads, return_exceptions=True):
                if isinstance(register, BaseException) or not (register.chosen and register.value):
                    return found
                found.append(register.value)
        return found

    def _learn_of(self, name: Name) -> None:
        """A series has no holes, so all names before it are chosen."""
        self._exist[name.series] = max(self._exist.get(name.series, 0), name.number)

    def _run(self, name: Name) -> str:
        return run_of(name, self._ledger.start.author if self._ledger.entries else "")

    def _keepers(self, log: str) -> list[Voter]:
        return self._ledger.keepers(self._ledger.writers[log].host)

    def _next(self, name: Name, voters: list[Voter]) -> list[Voter]:
        """A log moves to its keepers once enough of them answer. They may be dead, and unfenced."""
        keepers = self._keepers(name.series)
        heard = {host: voter for host, (voter, at) in self._heard.items() if _now() < at + _HEARD_S}
        if keepers == voters or is_quorum(keepers, heard):
            return keepers
        self._send((one.host for one in keepers), Read(self._run(name), name))
        return voters

    def _everybody(self) -> list[str]:
        return list(dict.fromkeys([*self._hosts, *(one.host for one in self._ledger.live())]))

    def _a_few(self) -> list[str]:
        """Every host keeps the entries. If all asked all when the voters lag, none would answer."""
        hosts = self._everybody()
        return self._random.sample(hosts, min(_FEW, len(hosts)))

    async def _voters(self, name: Name) -> list[Voter]:
        if name == _FIRST:  # no disk or start is known yet, so all must agree
            return [Voter(host, "", "") for host in self._hosts[:VOTERS]]
        if name.series == LEDGER:
            return self._ledger.voters[name.number]
        if name.number == 0:
            return self._ledger.writers[name.series].join.keepers
        number, voters = self._newest.get(name.series, (0, []))
        if number == name.number:
            return voters
        return (await self._fetch(Name(name.series, name.number - 1))).next_voters

    async def _note(self, name: Name, chosen: Value) -> bytes:
        """Every host keeps the entries that it reads, so it has them before it can be a voter."""
        self._unfinished.pop(name, None)
        self._learn_of(name)
        if name.series == LEDGER:
            await self._ask_own_disk(Copy(self._run(name), name, chosen))
        elif name.number >= self._newest.get(name.series, (0, []))[0]:
            self._newest[name.series] = name.number + 1, chosen.next_voters
        return chosen.data

    async def _fetch(self, name: Name) -> Value:
        if value := await self._find(name) or await self._search(name):
            return value
        raise NoMajority(f"no host that answers has {name}")

    async def _find(self, name: Name) -> Value | None:
        """On this disk, or else where it should be."""
        if own := _chosen(await self._ask_own_disk(Read(self._run(name), name))):
            return own
        if name.series != LEDGER:
            keepers = self._keepers(name.series)
            latest = self._newest.get(name.series, (0, []))[1]
            hosts = (one.host for one in keepers + latest)
            return await self._settle(name, await self._read(hosts, name, keepers))
        if name == _FIRST:
            return await self._search(name, self._hosts[:VOTERS])
        if name.number > len(self._ledger):
            return await self._search(name)
        return await self._next_entry(name)

    async def _ask_own_disk(self, request: Request) -> Replies:
        """One that hangs is as a host that is silent, and must hold up no order."""
        replies: Replies = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(OWN_DISK_S):
                replies = await self._ask([self._me.host], request, bool)
        if self._failure is not None:
            raise self._failure
        return replies

    async def _next_entry(self, name: Name) -> Value | None:
        """The hosts form a tree, so that the voters' work does not grow with the fleet."""
        asked_at, voters = _now(), self._ledger.voters[name.number]
        if (parent := self._find_parent()) is not None:
            for reply in (await self._read([parent], name)).values():
                if reply.register.chosen:
                    return reply.register.value
                if reply.ledger_age_s < _HEARSAY_S:
                    self._current_at = asked_at - reply.ledger_age_s
                    return None
        replies = await self._read((voter.host for voter in voters), name, voters)
        if not (_chosen(replies) or _is_quorum(voters, replies)):
            replies |= await self._read(self._a_few(), name)
        elif _highest(replies).value is None:
            self._current_at = asked_at
        return await self._settle(name, replies)

    def _find_parent(self) -> str | None:
        if self._parent[0] != len(self._ledger):
            hosts = list(dict.fromkeys(writer.host for writer in self._ledger.live()))
            place = bisect_left(hosts, self._me.host) // _CHILDREN - 1
            self._parent = len(self._ledger), hosts[place] if place >= 0 else None
        return self._parent[1]

    async def _search(self, name: Name, likely: Iterable[str] = ()) -> Value | None:
        if name.series == LEDGER:
            return await self._settle(name, await self._read([*likely, *self._a_few()], name))
        return await self._settle(name, await self._look_for(name))

    async def _look_for(self, segment: Name) -> Replies:
        """New keepers may make a quorum that lacks it, while the slowest has it."""
        replies = await self._read((one.host for one in self._keepers(segment.series)), segment)
        return replies if _chosen(replies) else await self._read(self._everybody(), segment)

    async def _read(
        self, hosts: Iterable[str], name: Name, voters: list[Voter] | None = None
    ) -> Replies:
        """It does not wait for more hosts than a quorum of ``voters``."""

        def is_enough(replies: Replies) -> bool:
            return _chosen(replies) is not None or bool(voters and _is_quorum(voters, replies))

        return await self._ask(hosts, Read(self._run(name), name), is_enough)

    async def _settle(self, name: Name, replies: Replies) -> Value | None:
        """The chosen value. A vote that its proposer has left unfinished is finished here."""
        if chosen := _chosen(replies):
            return chosen
        if (highest := _highest(replies)).value is None:
            return None
        seen_before, self._unfinished[name] = self._unfinished.get(name), highest.accepted
        if seen_before == highest.accepted:  # else its proposer may still be at work
            with suppress(OSError):
                return await self._propose(name, highest.value, is_first_try=False)
        return None

    async def _propose(self, name: Name, own: Value, is_first_try: bool) -> Value:
        """Nobody else has a lower ballot for a writer's segment, so its first try skips a phase."""
        run = self._run(name)
        for attempt in range(_BALLOTS):
            value, ballot = own, (0, self._me.start)
            if attempt:
                await asyncio.sleep(self._random.random() * _BACKOFF_S * 2**attempt)
            if attempt or not is_first_try:
                self._ballot += 1
                ballot = self._ballot, self._me.start
                promises = await self._poll(own.voters, Prepare(run, name, ballot))
                if chosen := _chosen(promises):
                    return chosen
                if not self._may_decide(name, own.voters, promises := _granting(promises, ballot)):
                    continue
                value = _highest(promises).value or own
            replies = await self._poll(own.voters, Accept(run, name, ballot, value))
            if chosen := _chosen(replies):
                return chosen
            if self._may_decide(name, own.voters, _granting(replies, ballot)):
                self._send((one.host for one in own.voters), Commit(run, name, ballot))
                return value
        raise TimeoutError(f"other hosts keep proposing values for {name}")

    async def _poll(self, voters: list[Voter], request: Prepare | Accept) -> Replies:
        def is_enough(replies: Replies) -> bool:
            return _chosen(replies) is not None or self._may_decide(request.name, voters, replies)

        replies = await self._ask((voter.host for voter in voters), request, is_enough)
        self._ballot = max([self._ballot, *(one.register.promised[0] for one in replies.values())])
        if not is_enough(replies):
            if silent := [one.host for one in voters if one.host not in replies]:
                raise NoMajority("too few hosts answer to confirm anything", silent)
            raise NoMajority(
                "too many of the hosts' disks were replaced, or are backups, to confirm anything"
            )
        return replies

    def _may_decide(self, name: Name, voters: list[Voter], replies: Replies) -> bool:
        """What a fenced log holds has been decided, so no vote on that waits for a lost keeper."""
        writer = self._ledger.writers.get(name.series)
        is_past = writer is not None and name.number < (writer.end or 0)
        return _is_quorum(voters, replies, is_past or name.series in self._written_off)

    async def _ask(
        self, hosts: Iterable[str], request: Request, is_enough: Callable[[Replies], bool]
    ) -> Replies:
        """The hosts that have not answered by then still get the request."""
        replies: Replies = {}
        arrivals: asyncio.Queue[tuple[str, Reply | None]] = asyncio.Queue()
        for _ in range(self._send(hosts, request, arrivals.put_nowait)):
            host, reply = await arrivals.get()
            if reply is not None:
                replies[host] = reply
                if is_enough(replies):
                    break
        return replies

    def _send(
        self,
        hosts: Iterable[str],
        request: Request,
        deliver: Callable[[tuple[str, Reply | None]], None] = lambda _: None,
    ) -> int:
        async def ask(host: str) -> None:
            reply = None
            try:
                with suppress(OSError):
                    is_here = host == self._me.host
                    reply = await (
                        self.answer(request) if is_here else self._network.ask(host, request)
                    )
                    self._heard[host] = reply.voter, _now()
            finally:
                # Two names may lead to one machine, which must not vote twice.
                deliver((host, reply if reply and reply.voter.host == host else None))

        for host in (distinct := dict.fromkeys(hosts)):
            self._asking.add(task := asyncio.create_task(ask(host)))
            task.add_done_callback(self._asking.discard)
        return len(distinct)


def run_of(name: Name, run: str) -> str:
    """Under which a disk keeps that name. Entry 0 names the run, so it is under none."""
    return "" if name == _FIRST else run


def _is_quorum(voters: list[Voter], replies: Replies, is_last_resort: bool = False) -> bool:
    answering = {host: reply.voter for host, reply in replies.items()}
    return is_quorum(voters, answering, is_last_resort=is_last_resort)


def _granting(replies: Replies, ballot: Ballot) -> Replies:
    return {host: reply for host, reply in replies.items() if reply.register.promised == ballot}


def _chosen(replies: Replies) -> Value | None:
    return next((one.register.value for one in replies.values() if one.register.chosen), None)


def _highest(replies: Replies) -> Register:
    registers = (reply.register for reply in replies.values())
    return max(registers, key=lambda one: one.accepted, default=Register())


def _now() -> float:
    return asyncio.get_running_loop().time()
