"""A few kilobytes from somebody else can unpack to any size, so that is counted beforehand."""

import zlib
from collections.abc import Iterable

from gridsieve.errors import InputError

_FREE_BYTES = 2**30
_TIMES = 100  # a run's records unpack to about ten times their size
_PIECE_BYTES = 2**24


class Allowance:
    """For all that is in memory together. It grows with the packed bytes."""

    def __init__(self, what: object, expected_bytes: int = 0) -> None:
        self._what, self._left = what, _FREE_BYTES + expected_bytes

    def spend(self, packed_bytes: int, unpacked_bytes: Iterable[int]) -> None:
        self._left += _TIMES * packed_bytes
        for size in unpacked_bytes:
            self._left -= abs(size)
            if self._left < 0:
                raise InputError(
                    f"{self._what}: unpacked, it is larger than the limit of "
                    f"{_FREE_BYTES >> 30} GiB plus {_TIMES} times its size"
                )


def inflate(data: bytes, what: object) -> bytes:
    """As ``zlib.decompress`` does."""
    stream, allowance = zlib.decompressobj(), Allowance(what)
    allowance.spend(len(data), [len(first := stream.decompress(data, _PIECE_BYTES))])
    if stream.eof:
        return first
    pieces = iter(lambda: stream.decompress(stream.unconsumed_tail, _PIECE_BYTES), b"")
    allowance.spend(0, map(len, pieces))
    return zlib.decompress(data)
