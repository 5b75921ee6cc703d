"""How a host finds its run, or begins it. Host 0 begins one, once all the others have called it."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from msgspec import json, msgpack

from gridsieve.engine.cluster import parts, terms
from gridsieve.engine.cluster.contacts import Contacts, words
from gridsieve.engine.cluster.hosts import SECRET_ADVICE, Hosts
from gridsieve.engine.cluster.terms import Out, Terms
from gridsieve.errors import InputError, SimulatorError
from gridsieve.ledger.detached import detached
from gridsieve.ledger.entries import Start
from gridsieve.ledger.member import Member
from gridsieve.ledger.proof import read, read_all
from gridsieve.ledger.store import OWN_FOLDER, SHARED, NoMajority, Voter
from gridsieve.ledger.transport import Call
from gridsieve.records.log import run_id
from gridsieve.records.mirror import Mirror, read_ledger
from gridsieve.system.channel import WrongSecret

ROLL = "roll"
_RETRY_S = 0.1
_HELD_S = 1.0  # host 0 holds its answer to a call for so long, unless the run begins
_WITHOUT_A_MAJORITY = (
    ". They have a run without a verdict. After a reboot it needs each of them, on an empty disk "
    "if need be. If you mean a new run, name a new --out"
)
_SHOWN = 8  # missing hosts


@dataclass
class Joining:
    hosts: Hosts
    contacts: Contacts
    store: Mirror
    place: str  # where the run is kept, for messages
    own: Terms
    secret: bytes
    out: Path
    resumes: bool
    wait_s: float
    remembered: Path | None  # a folder that has records of the run, so that this must have begun
    is_calling_roll: bool = False
    _came: set[int] = field(default_factory=set)
    _turned_away: dict[int, str] = field(default_factory=dict)
    _is_in_it: bool = False  # it has begun the run, or joined it
    _is_called: bool = False  # host 0 has answered, and will name any host that is missing
    _all_came: asyncio.Event = field(default_factory=asyncio.Event)
    _has_begun: asyncio.Event = field(default_factory=asyncio.Event)

    async def join(
        self, member: Member, start: Callable[[Terms], Start], admit: Callable[[], Awaitable[None]]
    ) -> None:
        """``admit`` may refuse this host, before the run has heard of it."""
        self.contacts.handlers[ROLL] = self._take_call
        await self._insist(lambda: self._find(member, start))
        self._has_begun.set()
        self.is_calling_roll = False
        self._require_terms(member)
        await self._insist(lambda: self._prove(member))
        await admit()
        await self._insist(member.enroll)
        self._is_in_it = True

    async def _insist(self, step: Callable[[], Awaitable[None]]) -> None:
        now = asyncio.get_running_loop().time
        began = now()
        while True:
            try:
                return await step()
            except OSError as error:
                if now() - began > self.wait_s * (3 if self._is_called else 1):
                    raise self._failure(error) from None
            await asyncio.sleep(_RETRY_S)

    def _failure(self, error: OSError) -> Exception:
        for host, trouble in self.contacts.votes.troubles.items():
            if isinstance(trouble, WrongSecret) and not self._came:
                return InputError(f"{self.contacts.label(int(host))}: {trouble}. {SECRET_ADVICE}")
        if isinstance(error, _Absent):
            return SimulatorError(f"roll call: {error}")
        text = f"{self.place} cannot be used: {self.contacts.explain(error)}"
        if self._has_begun.is_set() and isinstance(error, NoMajority):
            text += _WITHOUT_A_MAJORITY
        return SimulatorError(text)

    async def _find(self, member: Member, start: Callable[[Terms], Start]) -> None:
        await read(self.store, member.ledger)
        if not member.ledger.entries:
            await read_all(self.store, member.ledger)
            if self._has_voted_in_it(member.me):  # all hosts' votes were torn in a backup
                await self.store.mend(member.ledger)
        if member.ledger.entries:
            return
        if self.remembered is not None:
            raise InputError(
                f"{self.remembered} has records of a run that is not in {self.place}. To go on "
                "with it, give the --hosts and --store that it had. `gridsieve gather` judges it "
                "as far as it went. Or name a new folder"
            )
        if not (self.is_calling_roll or self.hosts.is_guest):
            await detached(self.hosts.require_names)
        if self.hosts.is_guest:
            await self._call_host_0()
            await read(self.store, member.ledger)
            if not member.ledger.entries:
                raise _Absent(f"{self.hosts.label(0)} has begun no run in {self.place}")
            return
        self.is_calling_roll = True
        if not self._came.issuperset(self.hosts.others):
            with suppress(TimeoutError):
                await asyncio.wait_for(self._all_came.wait(), _HELD_S / 4)
            if missing := sorted({*self.hosts.others} - self._came):
                raise _Absent(self._complaint(missing))
        more = {
            terms.SECRET: terms.check_value(self.secret, member.id),
            terms.ORIGIN: json.encode(Out.of(self.out)).decode(),
            terms.HOSTS: ",".join(self.hosts.names),
        }
        self._is_in_it = True
        await member.begin(start(self.own | more))

    def _has_voted_in_it(self, me: Voter) -> bool:
        """Whether this disk was one of those that kept the run in its folder."""
        if self.remembered is None or me.disk in (OWN_FOLDER, SHARED):
            return False
        writers = read_ledger(self.remembered).writers.values()
        return any(one.join.voter.disk == me.disk for one in writers)

    async def _prove(self, member: Member) -> None:
        if member.ledger.verdict is None:
            await self.store.mend(member.ledger)
            await member.prove()

    def _complaint(self, missing: list[int]) -> str:
        names = ", ".join(map(self.hosts.label, missing[:_SHOWN]))
        more = f" and {len(missing) - _SHOWN} more" if len(missing) > _SHOWN else ""
        causes = (
            f". {self.hosts.label(host)} was turned away: it has {self._turned_away[host]}"
            for host in missing[:_SHOWN]
            if host in self._turned_away
        )
        stranger = (
            ". A caller with another secret was turned away" if self.contacts.strangers else ""
        )
        return f"no answer from {names}{more} in {self.wait_s:g} s{''.join(causes)}{stranger}"

    async def _call_host_0(self) -> None:
        label, call = self.hosts.label(0), Call(ROLL, msgpack.encode(self._card()))
        try:
            answer = await self.contacts.call(0, call)
        except WrongSecret as error:
            raise InputError(f"{label}: {error}. {SECRET_ADVICE}") from None
        except OSError as error:
            if self._is_called and isinstance(error, ConnectionRefusedError):
                raise SimulatorError(f"roll call: {label} has given up") from None
            where = f"{label}, port {self.hosts.port}"
            raise _Absent(f"{where}: {words(error)} for {self.wait_s:g} s") from None
        if other := terms.difference(self._card()[1], msgpack.decode(answer, type=Terms)):
            raise InputError(f"{label} has {other}")
        self._is_called = True

    def _card(self) -> tuple[int, Terms]:
        """A later start may have other hosts, but those that begin a run must agree on them."""
        return self.hosts.here, self.own | {"number of --hosts": str(len(self.hosts.names))}

    async def _take_call(self, body: bytes) -> bytes:
        index, theirs = msgpack.decode(body, type=tuple[int, Terms])
        ours = self._card()[1]
        if other := terms.difference(ours, theirs):
            self._turned_away[index] = other
        else:
            self._came.add(index)
            if self._came.issuperset(self.hosts.others):
                self._all_came.set()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_begun.wait(), _HELD_S)
        return msgpack.encode(ours)

    def _require_terms(self, member: Member) -> None:
        start, ours = member.ledger.start, dict(self.own)
        if member.ledger.verdict is None:
            ours[terms.SECRET] = terms.check_value(self.secret, start.author)
        else:  # it is only read
            del ours[terms.VERSION]
        if not (self.hosts.is_guest or self.remembered or self.resumes):  # it may mean a new run
            ours[terms.HOSTS] = ",".join(self.hosts.names)
        if other := terms.difference(ours, start.terms):
            remedy = "--resume" if other.endswith(terms.HOSTS) else "what it began with"
            raise InputError(
                f"the run in {self.place} has {other}. To go on with it, give {remedy}. "
                "A new run needs a place of its own"
            )
        is_unasked = not (self.remembered or self.resumes or self._is_in_it or self._is_called)
        if is_unasked and self.hosts.store and (member.ledger.verdict or self.hosts.is_alone):
            raise InputError(
                f"{self.place} holds a run already. To go on with it, or to print its verdict, "
                "give --resume. A new run needs a place of its own"
            )
        origin = Out.origin(start.terms)
        is_new_guest = self.hosts.is_guest and not parts.has_left(
            run_id(start.author).hex(), Path(origin.absolute), self.out, self.hosts
        )
        may_differ = is_new_guest or self.remembered or (self.resumes and self.hosts.store)
        if not (may_differ or origin.is_named_by(Out.of(self.out))):
            raise InputError(
                f"the run in {self.place} has another --out ({origin.absolute}). "
                "To go on with it, give that. A new run needs a place of its own"
            )


class _Absent(ConnectionError):
    """A host that the start needs has not come yet."""
