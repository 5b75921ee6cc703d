"""What one segment of a writer's log in the store holds."""

from typing import Self

from msgspec import Struct, msgpack


class Payload(Struct, array_like=True):
    frames: list[bytes] = []  # of any seats of its cells: see log.py
    outcomes: dict[int, bytes] = {}  # by island, from its judge, once it has ended

    def encode(self) -> bytes:
        return msgpack.encode(self) if self.frames or self.outcomes else b""

    @classmethod
    def join(cls, payloads: list[bytes]) -> bytes:
        whole = cls()
        for one in map(cls.decode, payloads):
            whole.frames += one.frames
            whole.outcomes |= one.outcomes
        return whole.encode()

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return msgpack.decode(data, type=cls) if data else cls()
