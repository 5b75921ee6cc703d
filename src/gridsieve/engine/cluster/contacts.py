"""How a host reaches the others and is reached. All of it runs on the hosts' loop."""

import asyncio
import errno
import math
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, closing, suppress

from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import Tasks, each
from gridsieve.errors import InputError
from gridsieve.ledger import transport
from gridsieve.ledger.registers import Reply, Request
from gridsieve.ledger.state import Ledger, Writer
from gridsieve.ledger.store import NoMajority
from gridsieve.ledger.transport import Call, TcpNetwork

PING = "ping"  # the topic that every host serves

YES, NO = b"yes", b""

_ALIAS_S = 2.0  # between two questions to ssh, each of which starts a process

Handler = Callable[[bytes], Awaitable[bytes]]


def host_key(index: int) -> str:
    """What the ledger calls a host. Any machine that is given its index takes its place."""
    return f"{index:04}"


class Contacts:
    def __init__(self, hosts: Hosts, secret: bytes, ledger: Ledger) -> None:
        self.handlers: dict[str, Handler] = {PING: _echo}  # by topic
        self.vote: Callable[[Request], Awaitable[Reply]] | None = None
        self.strangers: set[str] = set()  # the addresses of callers with another secret
        self.writer = ""  # that is here now
        self.joined_at: int | None = None  # the entry from which on the ledger names new machines
        # Two pools of connections, so that no vote waits for a slow call.
        self.votes, self.calls = (
            TcpNetwork(secret, self._locate, self._start_of) for _ in range(2)
        )
        self._asked_at: dict[str, float] = {}  # by name
        self._hosts, self._secret, self._ledger = hosts, secret, ledger

    async def listen(self, exits: AsyncExitStack, address: str) -> None:
        port = self._hosts.port
        try:
            listener = socket.create_server((address, port), backlog=socket.SOMAXCONN)
        except OSError as error:
            advice = "Is the run already going? Else choose another --port"
            why = advice if error.errno == errno.EADDRINUSE else error.strerror
            raise InputError(f"cannot listen on {address}, port {port}. {why}") from None
        self.votes.source = self.calls.source = address
        exits.enter_context(listener)
        exits.enter_context(closing(self.votes))
        exits.enter_context(closing(self.calls))
        tasks = await exits.enter_async_context(Tasks())
        tasks.start(transport.serve(listener, self._secret, self._vote, self._take, self.strangers))

    async def call(self, index: int, call: Call, timeout_s: float = transport.TIMEOUT_S) -> bytes:
        if index == self._hosts.here:
            return await self._take(call)
        return await self.calls.call(host_key(index), call, timeout_s)

    async def any_says(self, indexes: list[int], topic: str, body: bytes = b"") -> bool:
        """Whether any of these hosts gives an answer that is not empty."""
        answers = []

        async def ask(index: int) -> None:
            with suppress(OSError):
                answers.append(await self.call(index, Call(topic, body)))

        await each(indexes, ask)
        return any(answers)

    def name_of(self, index: int) -> str:
        """As in ``--hosts``, unless another machine has come in under that index since."""
        listed = self._hosts.names[index : index + 1]
        if latest := self._latest(host_key(index)):
            is_newer = self.joined_at is not None and latest.joined > self.joined_at
            if is_newer or not listed:
                return latest.name
        return listed[0] if listed else ""

    def label(self, index: int) -> str:
        return f"host {index} ({self.name_of(index)})"

    def explain(self, error: OSError) -> str:
        """In the user's words for the hosts."""
        if not (isinstance(error, NoMajority) and error.silent):
            return str(error)
        causes = []
        for host in error.silent:
            trouble = self.votes.troubles.get(host)
            causes.append(f"{self.label(int(host))}: {words(trouble) if trouble else 'no answer'}")
        return f"{error}. {'; '.join(causes)}"

    async def _vote(self, request: Request) -> Reply:
        if self.vote is None:
            raise ConnectionError("it does not keep the run on its disk")
        return await self.vote(request)

    async def _take(self, call: Call) -> bytes:
        if call.writer not in ("", self.writer):
            raise ConnectionError("that start of the host has ended")
        if (handler := self.handlers.get(call.topic)) is None:
            raise ConnectionError("it is not ready for this")
        return await handler(call.body)

    def _start_of(self, host: str) -> str:
        """A machine that was replaced may still answer on an old connection."""
        latest = self._latest(host)
        return f"{host} {latest.join.voter.start if latest else ''}"

    def _latest(self, host: str) -> Writer | None:
        return max(self._ledger.on_host(host), key=lambda writer: writer.joined, default=None)

    async def _locate(self, host: str) -> tuple[str, int]:
        """Anew for each connection, since a name may lead to a replacement by now."""
        if not (name := self.name_of(int(host))):
            raise ConnectionError("it is not among --hosts")
        now, look_up = time.monotonic(), self._hosts.look_up
        if now > self._asked_at.get(name, -math.inf) + _ALIAS_S:
            self._asked_at[name], look_up = now, self._hosts.current_address_of
        try:
            return await asyncio.to_thread(look_up, name), self._hosts.port
        except InputError as error:
            raise ConnectionError(str(error)) from None


async def _echo(body: bytes) -> bytes:
    return body


def words(error: OSError) -> str:
    return error.strerror or str(error)
