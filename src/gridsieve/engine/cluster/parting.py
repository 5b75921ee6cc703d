"""How a host gets out of a run without leaving others in the lurch.

After the verdict, the first host that is there makes the run folder, and the others stand by.
One that cannot reach it goes by the word of its neighbors on the ring.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack

from gridsieve.engine.cluster.contacts import NO, PING, YES, Contacts, host_key
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import each
from gridsieve.ledger.detached import detached
from gridsieve.ledger.repair import Standing, is_dispensable
from gridsieve.ledger.state import KEEPERS, Ledger
from gridsieve.ledger.transport import Call
from gridsieve.system import folders

_VERDICT, _DISMISSAL, _HEARS = "verdict", "dismissal", "hears"
NEEDED = "needed"  # the topic by which a host that has left asks whether its disk may go
_PING_S, _LOOK_S = 0.5, 0.1


class Parting:
    def __init__(
        self,
        hosts: Hosts,
        folder: Path,
        contacts: Contacts,
        ledger: Ledger,
        read: Callable[[], Awaitable[None]],
    ) -> None:
        self._hosts, self._contacts, self._ledger, self._read = hosts, contacts, ledger, read
        self.dismissed_by: int | None = None  # the host that has made the folder
        self.is_needed = True  # its disk, as far as it has heard since it left
        self.is_being_copied = False  # it is needed, and a host that catches up gets further
        self._dismissed = asyncio.Event()
        self._heard: int | None = None  # the host that it stands by for, if that has just answered
        contacts.handlers |= {_VERDICT: self._hear_verdict, _DISMISSAL: self._hear_dismissal}
        contacts.handlers |= {_HEARS: self._tell_heard, PING: self._prove_able}
        self._folder = folder
        self._look: asyncio.Future[None] | None = None

    async def hand_over(self, kept: list[str]) -> None:
        """Go on voting until others have taken this host's votes, and have copies of its logs."""
        ledger, host = self._ledger, host_key(self._hosts.here)
        while True:
            neighbors = await self._ask_standings()
            staying = [one for one in neighbors.values() if one]
            self.is_needed = not is_dispensable(ledger, kept, neighbors)
            self.is_being_copied = self.is_needed and any(one.is_catching_up for one in staying)
            voters = ledger.voters[-1]
            is_voter = host in (voter.host for voter in voters) and voters != ledger.wanted_voters()
            if not is_voter and all(one.is_whole for one in staying):
                return
            await asyncio.sleep(_LOOK_S)
            with suppress(OSError):
                await self._read()

    async def announce(self) -> None:
        """Have all read the ledger, while this host's disk is there to read it from."""
        await self._tell(self._everybody(), _VERDICT, self._hosts.here)

    async def dismiss(self) -> None:
        await self._tell(self._everybody(), _DISMISSAL, self._hosts.here)

    async def stand_by(self, wait_s: float) -> None:
        """Until it is dismissed, or the hosts before it are gone."""
        live = {writer.index for writer in self._ledger.live()}
        if self._contacts.writer not in self._ledger.writers:  # it was started for host 0's sake
            live.add(0)
        for senior in sorted(one for one in live | {0} if one < self._hosts.here):
            await self._attend(senior, wait_s if senior in live else 0.0)
        if (maker := self.dismissed_by) is not None:
            await self._tell({*self._neighbors()} - {maker}, _DISMISSAL, maker)

    async def _ask_standings(self) -> dict[str, Standing | None]:
        answers: dict[str, Standing | None] = {}

        async def ask(index: int) -> None:
            answers[host_key(index)] = None
            with suppress(OSError):
                answer = await self._contacts.call(index, Call(NEEDED, b""))
                answers[host_key(index)] = msgpack.decode(answer, type=Standing | None)

        await each(self._neighbors(), ask)
        return answers

    async def _attend(self, senior: int, wait_s: float) -> None:
        now = asyncio.get_running_loop().time
        heard = now()
        while not self._dismissed.is_set():
            try:
                await self._contacts.call(senior, Call(PING, b""))
                heard, self._heard = now(), senior
            except OSError:
                self._heard, others = None, [one for one in self._neighbors() if one != senior]
                if await self._contacts.any_says(others, _HEARS, msgpack.encode(senior)):
                    heard = now()
                elif now() - heard >= wait_s:
                    break
            with suppress(TimeoutError):
                await asyncio.wait_for(self._dismissed.wait(), _PING_S)

    def _neighbors(self) -> list[int]:
        ring = [writer.index for writer in self._ledger.live(host_key(self._hosts.here))]
        return sorted({*ring[:KEEPERS], *ring[-KEEPERS:]} - {self._hosts.here})

    def _everybody(self) -> set[int]:
        live = (writer.index for writer in self._ledger.live())
        return {*self._hosts.others, *live} - {self._hosts.here}

    async def _tell(self, hosts: set[int], topic: str, maker: int) -> None:
        """Those that were fenced may be gone for good, so none of them is waited for long."""
        live = {writer.index for writer in self._ledger.live()}
        call = Call(topic, msgpack.encode((self._ledger.start.author, maker)))

        async def tell(index: int) -> None:
            with suppress(OSError):
                async with asyncio.timeout(None if index in live else _PING_S):
                    await self._contacts.call(index, call)

        await each(sorted(hosts), tell)

    async def _prove_able(self, _: bytes) -> bytes:
        """Nobody stands by for a host whose disk hangs. One look at it is under way at most."""
        if self._look is None or self._look.done():
            self._look = asyncio.ensure_future(detached(folders.touch, self._folder))
        await asyncio.shield(self._look)
        return b""

    async def _tell_heard(self, senior: bytes) -> bytes:
        return YES if self._heard == msgpack.decode(senior) else NO

    async def _hear_verdict(self, _: bytes) -> bytes:
        await self._read()
        return b""

    async def _hear_dismissal(self, body: bytes) -> bytes:
        run, sender = msgpack.decode(body, type=tuple[str, int])
        await self._read()
        if self._ledger.verdict is not None and self._ledger.start.author == run:
            self.dismissed_by = sender
            self._dismissed.set()
        return b""
