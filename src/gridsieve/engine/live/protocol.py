"""What a guest and host 0 say to each other, over one authenticated and encrypted connection.

The guest asks and host 0 answers. Every request can be repeated, so after any trouble the guest
connects again and asks again. The messages below are all that either side accepts: none holds
a command, a path or code.
"""

import os
import socket
import struct
from hashlib import blake2b
from typing import Annotated, Literal, Self

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from gridsieve.engine.live.part import Terms

GREETING = b"gridsieve hosts 2\n"
LONGEST = 32 << 20
_NONCE = 32
_LENGTH = struct.Struct("!I")

Count = Annotated[int, msgspec.Meta(ge=0)]
Stage = Annotated[int, msgspec.Meta(ge=0, le=15)]  # how many meetings came before


class Message(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    pass


class Hello(Message):
    host: Count
    digest: str
    nonce: str | None  # of the run that it was part of before


class Welcome(Message):
    life: str  # of host 0's launcher
    nonce: str
    terms: Terms | None  # if the run has started


class Ping(Message):
    time: float | None


class Pong(Message):
    time: float | None


class Meet(Message):
    """A host has reached a stage of the start, and brings a list of numbers."""

    stage: Stage
    values: list[float]


class Met(Message):
    values: list[list[float]]  # by host; empty while one is missing
    time: float  # when the last one came


class Piece(msgspec.Struct, array_like=True):
    """A stretch of a log or a store. Host 0 derives the path from the numbers."""

    kind: Literal["rounds", "plant", "notes", "news", "store"]
    island: Count
    place: Count
    first: Count  # the round at which rows start
    data: bytes


class Report(Message):
    time: float | None
    pieces: list[Piece] = []
    settled: Count = 0  # all of its rows before this round have been sent
    failure: str | None = None  # the run cannot go on
    done: bool = False


class Reply(Message):
    time: float | None
    stop: bool


class Refused(Message):
    text: str
    usage: bool = False  # the guest was started wrongly


Request = Hello | Ping | Meet | Report
Answer = Welcome | Pong | Met | Reply | Refused
_decoder: msgspec.msgpack.Decoder[Request | Answer] = msgspec.msgpack.Decoder(Request | Answer)


class WrongSecret(ConnectionError):
    """The other end does not know the secret, or is some other program."""


class Channel:
    """Each side proves the secret for the other's fresh nonce before anything else is read.

    Messages are then sealed under a key for each direction and numbered, so that none can be
    forged, altered, replayed or reflected. All trouble is raised as ``OSError``.
    """

    def __init__(self, connection: socket.socket, secret: bytes, guest: bool) -> None:
        self._connection = connection
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        mine = GREETING + os.urandom(_NONCE)
        connection.sendall(mine)
        theirs = self._read(len(mine))
        if not theirs.startswith(GREETING):
            raise WrongSecret("it is not this version of gridsieve")
        nonces = mine + theirs if guest else theirs + mine
        master = blake2b(secret).digest()
        up, down = (
            SecretBox(blake2b(way + nonces, key=master, digest_size=32).digest())
            for way in (b"up", b"down")
        )
        self._out, self._in = (up, down) if guest else (down, up)
        self._sent = self._received = 0
        connection.sendall(self._seal(b""))
        self._open(self._read(SecretBox.MACBYTES))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def send(self, message: Request | Answer) -> None:
        sealed = self._seal(msgspec.msgpack.encode(message))
        rest = memoryview(_LENGTH.pack(len(sealed)) + sealed)
        while rest:  # unlike sendall's, this timeout is for a lack of progress
            rest = rest[self._connection.send(rest) :]

    def receive(self) -> Request | Answer:
        (length,) = _LENGTH.unpack(self._read(_LENGTH.size))
        if length > LONGEST:
            raise ConnectionError("a message was too long")
        try:
            return _decoder.decode(self._open(self._read(length)))
        except msgspec.DecodeError as error:
            raise ConnectionError(f"a message was not understood: {error}") from None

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

    def _read(self, size: int) -> bytes:
        data = bytearray()
        while len(data) < size:
            more = self._connection.recv(min(size - len(data), 1 << 20))
            if not more:
                raise ConnectionError("the connection was closed")
            data += more
        return bytes(data)
