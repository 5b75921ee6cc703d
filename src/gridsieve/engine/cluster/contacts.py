"""How a host reaches the others and is reached. All of it runs on the hosts' loop."""

import errno
import socket
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, closing, suppress

from gridsieve.engine.cluster.addresses import Addresses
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
        self._addresses = Addresses(hosts)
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
        return next(iter(self._names_of(index)), "")

    async def address_of(self, index: int) -> str:
        """Anew each time, since a name may lead to a replacement by now."""
        if not (names := self._names_of(index)):
            raise ConnectionError("it is not among --hosts")
        return await self._addresses.first_of(names)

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

    def _names_of(self, index: int) -> list[str]:
        """As in ``--hosts``, unless another machine has come in under that index since.

        If that was before this start, the ledger tells so by having the listed name too. But the
        run may also be going back to its first machines, so that name comes second.
        """
        listed = self._hosts.names[index : index + 1]
        if (latest := self._latest(host_key(index))) is None:
            return listed
        if not listed or (self.joined_at is not None and latest.joined > self.joined_at):
            return [latest.name]
        name, writers = listed[0].rpartition("@")[2], self._ledger.writers.values()
        is_replaced = name != latest.name and any(
            (one.index, one.name) == (index, name) for one in writers
        )
        return [latest.name, *listed] if is_replaced else listed

    async def _locate(self, host: str) -> tuple[str, int]:
        return await self.address_of(int(host)), self._hosts.port


async def _echo(body: bytes) -> bytes:
    return body


def words(error: OSError) -> str:
    return error.strerror or str(error)
