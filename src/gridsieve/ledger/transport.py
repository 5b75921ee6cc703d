"""The registers' requests and replies between hosts, which are named ``address:port``."""

import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from typing import TypeVar

from msgspec import DecodeError, msgpack

from gridsieve.ledger.registers import Reply, Request
from gridsieve.system.channel import ByteChannel, within

TIMEOUT_S = 3.0  # without a byte
_IDLE_S = 20.0  # a client keeps a connection for so long, and a server for twice that
_CONNECTIONS = 4  # to one host at once

_REQUEST: msgpack.Decoder[Request] = msgpack.Decoder(Request)
_REPLY = msgpack.Decoder(Reply)

Message = TypeVar("Message")


class TcpNetwork:
    def __init__(self, secret: bytes, timeout_s: float = TIMEOUT_S) -> None:
        self._secret, self._timeout_s = secret, timeout_s
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_CONNECTIONS)
        )
        self._idle: dict[ByteChannel, tuple[str, float]] = {}  # its host, and since when

    async def ask(self, host: str, request: Request) -> Reply:
        await within(self._timeout_s, self._turns[host].acquire())
        try:
            if channel := self._take_idle(host):
                with suppress(ConnectionError):  # the host may have restarted since
                    return await self._exchange(host, channel, request)
            return await self._exchange(host, await self._connect(host), request)
        finally:
            self._turns[host].release()

    def close(self) -> None:
        while self._idle:
            self._idle.popitem()[0].close()

    def _take_idle(self, host: str) -> ByteChannel | None:
        newest = None
        for channel, (its_host, since) in list(self._idle.items()):
            if time.monotonic() > since + _IDLE_S:
                del self._idle[channel]
                channel.close()
            elif its_host == host:
                newest = channel
        if newest is not None:
            del self._idle[newest]
        return newest

    async def _connect(self, host: str) -> ByteChannel:
        connection = socket.socket()
        try:
            channel, loop = ByteChannel(connection, self._timeout_s), asyncio.get_running_loop()
            await within(self._timeout_s, loop.sock_connect(connection, _address(host)))
            await channel.shake_hands(self._secret, client=True)
        except BaseException:
            connection.close()
            raise
        return channel

    async def _exchange(self, host: str, channel: ByteChannel, request: Request) -> Reply:
        try:
            await channel.send_bytes(msgpack.encode(request))
            reply = await _receive(channel, _REPLY)
        except BaseException:
            channel.close()
            raise
        self._idle[channel] = host, time.monotonic()
        return reply


async def serve(
    listener: socket.socket, secret: bytes, answer: Callable[[Request], Awaitable[Reply]]
) -> None:
    """Until it is cancelled. Nothing is read from anybody who has not proved the secret."""

    async def converse(connection: socket.socket) -> None:
        with closing(connection), suppress(OSError):
            channel = ByteChannel(connection, TIMEOUT_S)
            await channel.shake_hands(secret, client=False)
            channel.timeout_s = 2 * _IDLE_S
            while True:
                reply = await answer(await _receive(channel, _REQUEST))
                await channel.send_bytes(msgpack.encode(reply))

    listener.setblocking(False)
    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:  # such as for want of descriptors, until idle ones are closed
                await asyncio.sleep(TIMEOUT_S)
            else:
                tasks.create_task(converse(connection))


def _address(host: str) -> tuple[str, int]:
    """The name may come from a store, so it may be anything."""
    address, _, port = host.rpartition(":")
    if not (port.isdecimal() and len(port) <= 5 and 0 < int(port) < 1 << 16):
        raise ConnectionError(f"{host[:80]!r} is no address and port")
    return address, int(port)


async def _receive(channel: ByteChannel, decoder: "msgpack.Decoder[Message]") -> Message:
    try:
        return decoder.decode(await channel.receive_bytes())
    except (DecodeError, UnicodeDecodeError) as error:
        raise ConnectionError(f"a message was not understood: {error}") from None
