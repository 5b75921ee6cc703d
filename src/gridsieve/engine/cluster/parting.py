"""After the verdict, the first host that is there makes the run folder. The others stand by."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from gridsieve.engine.cluster.contacts import PING, Contacts
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import each
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.transport import Call

_VERDICT, _DISMISSAL = "verdict", "dismissal"
_PING_S = 0.5


class Parting:
    def __init__(
        self, hosts: Hosts, contacts: Contacts, ledger: Ledger, read: Callable[[], Awaitable[None]]
    ) -> None:
        self._hosts, self._contacts, self._ledger, self._read = hosts, contacts, ledger, read
        self._dismissed = asyncio.Event()
        contacts.handlers |= {_VERDICT: self._hear_verdict, _DISMISSAL: self._hear_dismissal}

    async def announce(self) -> None:
        """Have all read the verdict, while this host's disk is there to read it from."""
        await self._tell_all(_VERDICT)

    async def dismiss(self) -> None:
        await self._tell_all(_DISMISSAL)

    async def stand_by(self, wait_s: float) -> bool:
        """Until it is dismissed. True: the hosts before this one are gone, and it stands in."""
        live = {writer.index for writer in self._ledger.live()}
        if self._contacts.writer not in self._ledger.writers:  # it was started for host 0's sake
            live.add(0)
        for senior in sorted(one for one in live | {0} if one < self._hosts.here):
            if await self._attend(senior, wait_s if senior in live else 0.0):
                return False
        return not self._dismissed.is_set()

    async def _attend(self, senior: int, wait_s: float) -> bool:
        """Whether this host was dismissed before that one had been silent for so long."""
        now = asyncio.get_running_loop().time
        heard = now()
        while not self._dismissed.is_set():
            try:
                await self._contacts.call(senior, Call(PING, b""))
                heard = now()
            except OSError:
                if now() - heard >= wait_s:
                    break
            with suppress(TimeoutError):
                await asyncio.wait_for(self._dismissed.wait(), _PING_S)
        return self._dismissed.is_set()

    async def _tell_all(self, topic: str) -> None:
        """Those that were fenced may be gone for good, so none of them is waited for long."""
        live = {writer.index for writer in self._ledger.live()}
        call = Call(topic, self._ledger.start.author.encode())

        async def tell(index: int) -> None:
            with suppress(OSError):
                async with asyncio.timeout(None if index in live else _PING_S):
                    await self._contacts.call(index, call)

        await each(sorted({*self._hosts.others, *live} - {self._hosts.here}), tell)

    async def _hear_verdict(self, run: bytes) -> bytes:
        await self._read()
        return b""

    async def _hear_dismissal(self, run: bytes) -> bytes:
        await self._read()
        if self._ledger.verdict is not None and self._ledger.start.author.encode() == run:
            self._dismissed.set()
        return b""
