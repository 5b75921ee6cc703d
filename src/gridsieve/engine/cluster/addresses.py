"""The addresses of the hosts' names. A slow name server holds up no vote."""

import asyncio
import math
import time
from contextlib import suppress

from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.ledger.detached import detached

_ALIAS_S = 2.0  # between two questions to ssh, each of which starts a process
_PROMPT_S = 0.25  # after this, the address that a name had will do
_PATIENT_S = 10.0  # for one that has had none
_PROBE_S = 1.0


class Addresses:
    def __init__(self, hosts: Hosts) -> None:
        self._hosts = hosts
        self._known: dict[str, str] = {}  # by name, like the next two
        self._asked_at: dict[str, float] = {}
        self._looking: dict[str, asyncio.Task[None]] = {}

    async def first_of(self, names: list[str]) -> str:
        """The address of the first at which a host listens, or else that of the last."""
        for name in names[:-1]:
            with suppress(OSError):
                address = await self._of(name)
                connecting = asyncio.open_connection(address, self._hosts.port)
                (await asyncio.wait_for(connecting, _PROBE_S))[1].close()
                return address
        return await self._of(names[-1])

    async def _of(self, name: str) -> str:
        if (task := self._looking.get(name)) is None or task.done():
            task = self._looking[name] = asyncio.create_task(self._look_up(name))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.wait([task], timeout=_PROMPT_S if name in self._known else _PATIENT_S)
        if name in self._known:
            return self._known[name]
        cause = task.exception() if task.done() else f"the name server is silent about {name!r}"
        raise ConnectionError(str(cause))

    async def _look_up(self, name: str) -> None:
        now, look_up = time.monotonic(), self._hosts.look_up
        if now > self._asked_at.get(name, -math.inf) + _ALIAS_S:
            self._asked_at[name], look_up = now, self._hosts.current_address_of
        self._known[name] = await detached(look_up, name)
