"""The asking end of a connection to another host."""

import asyncio
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from typing import Self, TypeVar

from gridsieve.engine.cluster.channel import Channel
from gridsieve.engine.cluster.hosts import SECRET_VARIABLE, Hosts
from gridsieve.engine.cluster.loop import Loop, Result
from gridsieve.engine.cluster.messages import (
    Answer,
    Hello,
    Judging,
    Refused,
    Request,
    Status,
    Welcome,
)
from gridsieve.errors import InputError, SimulatorError
from gridsieve.records.mark import Mark
from gridsieve.system.channel import WrongSecret, within

RETRY_S = 0.1
_CONNECT_S = 1.5
_ANSWER_S = 5.0  # without a byte
_TRIPS = 5

Expected = TypeVar("Expected", bound=Answer)


class Refusal(ConnectionError):
    def __init__(self, text: str, usage: bool, started: bool = False) -> None:
        super().__init__(text)
        self.usage = usage
        self.started = started

    def error(self) -> InputError | SimulatorError:
        return (InputError if self.usage else SimulatorError)(str(self))


@dataclass
class Caller:
    """Who this host is to the others. The mark names a run as soon as that is known."""

    hosts: Hosts
    addresses: list[str]
    secret: bytes
    digest: str | None
    mark: Mark

    def hello(self) -> Hello:
        return Hello(self.hosts.here, self.digest, self.mark)


class Client:
    """For one task. It connects when it must, and raises all trouble as ``OSError``."""

    def __init__(self, caller: Caller, host: int) -> None:
        self.host = host
        self.trip_s = 0.0  # of the answer that ``time`` last gave
        self._caller = caller
        self._channel: Channel | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    @property
    def is_connected(self) -> bool:
        return self._channel is not None

    async def ask(self, request: Request, expected: type[Expected]) -> Expected:
        try:
            if self._channel is None:
                self._channel = await self._connect()
                await self.ask(self._caller.hello(), Welcome)
            await self._channel.send(request)
            answer = await self._channel.receive()
            if isinstance(answer, Refused):
                raise Refusal(answer.text, answer.usage, answer.started)
            if not isinstance(answer, expected):
                raise ConnectionError("an answer did not fit its request")
            if isinstance(answer, Welcome) and answer.host != self.host:
                raise ConnectionError(f"host {answer.host} answers at its address")
        except (OSError, asyncio.CancelledError):
            self.close()
            raise
        return answer

    async def time(self) -> tuple[Welcome, float]:
        """The quickest of a few answers, and when it was given, on this host's monotonic clock."""
        trips = []
        for _ in range(_TRIPS):
            sent = time.monotonic()
            answer = await self.ask(Status(), Welcome)
            trips.append((time.monotonic() - sent, sent, answer))
        self.trip_s, sent, answer = min(trips, key=lambda trip: trip[0])
        return answer, sent + self.trip_s / 2

    async def repeat(self, step: Callable[[], Awaitable[object]]) -> None:
        """Take the step until this is cancelled, with a rest after each failure."""
        with self:
            while True:
                try:
                    await step()
                except (OSError, ValueError):
                    await asyncio.sleep(RETRY_S)

    async def insist(
        self, step: Callable[[], Awaitable[Result]], again: Callable[[], object]
    ) -> Result | None:
        """Take the step until it succeeds, and then hang up. None: there was no more point."""
        with self:
            while True:
                with suppress(OSError, ValueError):
                    return await step()
                if not again():
                    return None
                await asyncio.sleep(RETRY_S)

    def close(self) -> None:
        channel, self._channel = self._channel, None
        if channel is not None:
            channel.close()

    async def _connect(self) -> Channel:
        caller, hosts = self._caller, self._caller.hosts
        with ExitStack() as unless_made:
            connection = unless_made.enter_context(socket.socket())
            channel, far = Channel(connection, _ANSWER_S), (caller.addresses[self.host], hosts.port)
            connection.bind((caller.addresses[hosts.here], 0))
            await within(_CONNECT_S, asyncio.get_running_loop().sock_connect(connection, far))
            try:
                await channel.shake_hands(caller.secret, client=True)
            except WrongSecret as error:
                raise Refusal(
                    f"{hosts.label(self.host)}, port {hosts.port}: {error}. Give every host the "
                    f"same secret, in {SECRET_VARIABLE} or with --secret-file",
                    True,
                ) from None
            unless_made.pop_all()
        return channel


class Pool:
    """For any task. It keeps a connection to each host that it has asked, until the loop ends."""

    def __init__(self, loop: Loop, caller: Caller) -> None:
        self._loop = loop
        self._caller = caller
        self._idle: dict[int, Client] = {}
        self._holding = loop.start(self._hold())

    def ask_judge(self, host: int, request: bytes) -> bytes:
        """From another thread than the loop's."""
        return self._loop.run(self.ask(host, Judging(request), Judging)).body

    async def ask(self, host: int, request: Request, expected: type[Expected]) -> Expected:
        return await self.use(host, lambda client: client.ask(request, expected))

    async def use(self, host: int, step: Callable[[Client], Awaitable[Result]]) -> Result:
        client = self._idle.pop(host, None) or Client(self._caller, host)
        try:
            if client.is_connected:
                with suppress(ConnectionError):  # it may have hung up long ago
                    return await step(client)
            return await step(client)
        finally:
            if self._idle.setdefault(host, client) is not client:
                client.close()

    async def _hold(self) -> None:
        try:
            await asyncio.Future()
        finally:
            for client in self._idle.values():
                client.close()


def words(error: Exception) -> str:
    """For the middle of a sentence."""
    return (getattr(error, "strerror", "") or str(error)).lower()
