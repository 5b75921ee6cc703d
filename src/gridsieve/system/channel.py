"""An authenticated and encrypted connection between two hosts."""

import asyncio
import os
import socket
import struct
from collections.abc import Awaitable
from contextlib import suppress
from hashlib import blake2b
from typing import TypeVar

from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

GREETING = b"gridsieve hosts 8\n"
LONGEST = 256 << 20
_NONCE = 32
_LENGTH = struct.Struct("!I")
_READ_AHEAD = 1 << 14
_SENT_AT_ONCE = 1 << 14  # so that the timeout is for a lack of progress

Result = TypeVar("Result")


class WrongSecret(ConnectionError):
    """The other end does not know the secret, or is some other program."""


class ByteChannel:
    """Each side proves the secret for the other's fresh nonce before anything else is read.

    Messages are then sealed under a key for each direction and numbered, so that none can be
    forged, altered, replayed or reflected. All trouble is raised as ``OSError``.
    """

    def __init__(self, connection: socket.socket, timeout_s: float) -> None:
        self.timeout_s = timeout_s  # without a byte
        self._connection = connection
        self._sent = self._received = 0
        self._unread = bytearray()
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):  # at 5% loss, CUBIC carries a third of a host's log
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")

    async def shake_hands(self, secret: bytes, client: bool) -> None:
        mine = GREETING + os.urandom(_NONCE)
        await self._write(mine)
        theirs = await self._read(len(mine))
        if not theirs.startswith(GREETING):
            raise WrongSecret("it is not this version of gridsieve")
        nonces = mine + theirs if client else theirs + mine
        master = blake2b(secret).digest()
        up, down = (
            SecretBox(blake2b(way + nonces, key=master, digest_size=32).digest())
            for way in (b"up", b"down")
        )
        self._out, self._in = (up, down) if client else (down, up)
        await self._write(self._seal(b""))
        self._open(await self._read(SecretBox.MACBYTES))

    async def send_bytes(self, message: bytes) -> None:
        sealed = self._seal(message)
        await self._write(_LENGTH.pack(len(sealed)) + sealed)

    async def receive_bytes(self) -> bytes:
        (length,) = _LENGTH.unpack(await self._read(_LENGTH.size))
        if length > LONGEST:
            raise ConnectionError("a message was too long")
        return self._open(await self._read(length))

    def close(self) -> None:
        self._connection.close()

    def _seal(self, plain: bytes) -> bytes:
        self._sent += 1
        return self._out.encrypt(plain, self._sent.to_bytes(SecretBox.NONCE_SIZE)).ciphertext

    def _open(self, sealed: bytes) -> bytes:
        self._received += 1
        try:
            return self._in.decrypt(sealed, self._received.to_bytes(SecretBox.NONCE_SIZE))
        except CryptoError:
            if self._received == 1:
                raise WrongSecret("it has another secret") from None
            raise ConnectionError("a message was altered on its way") from None

    async def _write(self, data: bytes) -> None:
        send, whole = asyncio.get_running_loop().sock_sendall, memoryview(data)
        for at in range(0, len(data), _SENT_AT_ONCE):
            await within(self.timeout_s, send(self._connection, whole[at : at + _SENT_AT_ONCE]))

    async def _read(self, size: int) -> bytes:
        """It reads ahead, so that a short message and its length take one call."""
        receive, data = asyncio.get_running_loop().sock_recv, self._unread
        while len(data) < size:
            wanted = min(size - len(data) + _READ_AHEAD, 1 << 20)
            more = await within(self.timeout_s, receive(self._connection, wanted))
            if not more:
                raise ConnectionError("the connection was closed")
            data += more
        self._unread = data[size:]
        return bytes(memoryview(data)[:size])


async def within(timeout_s: float, call: Awaitable[Result]) -> Result:
    """Await a call on a socket. Its errors are in the system's words, as users get to read them."""
    try:
        async with asyncio.timeout(timeout_s):
            return await call
    except TimeoutError:
        raise TimeoutError("timed out") from None
    except OSError as error:
        raise OSError(error.errno, os.strerror(error.errno or 0)) from None
