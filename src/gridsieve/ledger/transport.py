"""Requests and replies between hosts: the registers' own, and calls with the caller's bytes."""

import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from typing import TypeVar

from msgspec import DecodeError, Struct, msgpack

from gridsieve.ledger.registers import Read, Reply, Request
from gridsieve.system.channel import ByteChannel, WrongSecret, within

TIMEOUT_S = 3.0  # without a byte
_IDLE_S = 20.0  # a client keeps a connection for so long, and a server for twice that
_CONNECTIONS = 4  # to one host at once
_IP_BIND_ADDRESS_NO_PORT = 24  # Python has it from 3.12 on. Else each connection uses a port up.

Message = TypeVar("Message")
Locate = Callable[[str], Awaitable[tuple[str, int]]]  # a host's address and port, or an OSError


class Call(Struct, frozen=True, tag=True, array_like=True):
    topic: str
    body: bytes
    writer: str = ""  # that is meant. Empty: whoever is at that host.


_REQUEST: msgpack.Decoder[Request | Call | str] = msgpack.Decoder(Request | Call)
_REPLY: msgpack.Decoder[Reply | str] = msgpack.Decoder(Reply | str)  # or why there is none
_ANSWER: msgpack.Decoder[tuple[bytes] | str] = msgpack.Decoder(tuple[bytes] | str)


class TcpNetwork:
    """A request may arrive twice."""

    def __init__(self, secret: bytes, locate: Locate, name: Callable[[str], str] = str) -> None:
        """A connection serves for as long as its host has the same ``name``."""
        self.troubles: dict[str, OSError] = {}  # by host: why its last answer did not come
        self.source = ""  # the address to call from, as a firewall knows a host by it
        self._secret, self._locate, self._name = secret, locate, name
        # By host. Reads that a quorum has answered pile up at a slow one, so they queue apart.
        self._turns: dict[tuple[str, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_CONNECTIONS)
        )
        self._idle: dict[ByteChannel, tuple[str, float]] = {}  # its host's name, and since when

    async def ask(self, host: str, request: Request) -> Reply:
        return _decode(await self._send(host, request, TIMEOUT_S), _REPLY)

    async def call(self, host: str, call: Call, timeout_s: float = TIMEOUT_S) -> bytes:
        return _decode(await self._send(host, call, timeout_s), _ANSWER)[0]

    def close(self) -> None:
        while self._idle:
            self._idle.popitem()[0].close()

    async def _send(self, host: str, request: Request | Call, timeout_s: float) -> bytes:
        turns = self._turns[host, isinstance(request, Read)]
        await within(timeout_s, turns.acquire())
        try:
            if channel := self._take_idle(host):
                with suppress(ConnectionError):  # the host may have restarted since
                    return await self._exchange(host, channel, request, timeout_s)
            return await self._exchange(host, await self._connect(host), request, timeout_s)
        except OSError as error:
            self.troubles[host] = error
            raise
        finally:
            turns.release()

    def _take_idle(self, host: str) -> ByteChannel | None:
        newest, name = None, self._name(host)
        for channel, (its_name, since) in list(self._idle.items()):
            if time.monotonic() > since + _IDLE_S:
                del self._idle[channel]
                channel.close()
            elif its_name == name:
                newest = channel
        if newest is not None:
            del self._idle[newest]
        return newest

    async def _connect(self, host: str) -> ByteChannel:
        address = await self._locate(host)
        connection = socket.socket()
        try:
            channel, loop = ByteChannel(connection, TIMEOUT_S), asyncio.get_running_loop()
            connection.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
            connection.bind((self.source, 0))
            await within(TIMEOUT_S, loop.sock_connect(connection, address))
            await channel.shake_hands(self._secret, client=True)
        except BaseException:
            connection.close()
            raise
        return channel

    async def _exchange(
        self, host: str, channel: ByteChannel, request: Request | Call, timeout_s: float
    ) -> bytes:
        channel.timeout_s, name = timeout_s, self._name(host)
        try:
            await channel.send_bytes(msgpack.encode(request))
            reply = await channel.receive_bytes()
        except BaseException:
            channel.close()
            raise
        self._idle[channel] = name, time.monotonic()
        self.troubles.pop(host, None)
        return reply


async def serve(
    listener: socket.socket,
    secret: bytes,
    vote: Callable[[Request], Awaitable[Reply]],
    take_call: Callable[[Call], Awaitable[bytes]],
    strangers: set[str],
) -> None:
    """Until it is cancelled. Nothing is read from ``strangers``, who do not know the secret."""

    async def answer(request: Request | Call) -> Reply | tuple[bytes] | str:
        try:
            return (await take_call(request),) if isinstance(request, Call) else await vote(request)
        except Exception as error:  # it is the caller's to deal with, and this host goes on
            return str(error) or repr(error)

    async def converse(connection: socket.socket, address: str) -> None:
        with closing(connection), suppress(OSError):
            channel = ByteChannel(connection, TIMEOUT_S)
            try:
                await channel.shake_hands(secret, client=False)
            except WrongSecret:
                strangers.add(address)
                raise
            channel.timeout_s = 2 * _IDLE_S
            while True:
                reply = await answer(_decode(await channel.receive_bytes(), _REQUEST))
                await channel.send_bytes(msgpack.encode(reply))

    listener.setblocking(False)
    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                connection, (address, _) = listener.accept()
                tasks.create_task(converse(connection, address))
            except BlockingIOError:
                await _readable(listener)
            except OSError:  # such as for want of descriptors, until idle ones are closed
                await asyncio.sleep(TIMEOUT_S)


async def _readable(listener: socket.socket) -> None:
    """The loop's own ``sock_accept`` prints a traceback if it is cancelled as a client comes."""
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(listener, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(listener)


def _decode(data: bytes, decoder: "msgpack.Decoder[Message | str]") -> Message:
    try:
        message = decoder.decode(data)
    except (DecodeError, UnicodeDecodeError) as error:
        raise ConnectionError(f"a message was not understood: {error}") from None
    if isinstance(message, str):
        raise ConnectionError(message)
    return message
