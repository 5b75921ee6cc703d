"""Lossless codes for the columns of a log.

A column of floats becomes a 16-bit code for each value:

    0        it has the same bits as the one before
    1        it is the next of the literals, which are float64
    from 2   it is so many steps from the multiple nearest to the one before: 0, -1, 1, -2 ...

The codes' low bytes, their high bytes and the literals are each compressed with zstd.
"""

from collections.abc import Iterable
from typing import Any, Final

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from gridsieve.records.rounding import Floats
from gridsieve.system.unpacking import Allowance

Packed = tuple[bytes, bytes, bytes]
Mask = NDArray[np.bool_]

_SAME: Final = 0
_LITERAL: Final = 1
_FIRST_MOVE: Final = 2
_FURTHEST_STEPS: Final = 32_000
_MOST_STEPS: Final = 2.0**29  # from zero, so that differences fit 32 bits
_LENGTH_BYTES: Final = 4
_ZSTD: Final = pa.Codec("zstd", 1)


def squeeze(data: bytes) -> bytes:
    """Its length, and then the data in zstd."""
    return data and len(data).to_bytes(_LENGTH_BYTES, "little") + _ZSTD.compress(data, asbytes=True)


def require_room(packed_bytes: int, unpacked_bytes: Iterable[int]) -> None:
    Allowance("a segment of the log").spend(packed_bytes, unpacked_bytes)


def length(data: bytes) -> int:
    """Once it is expanded."""
    return int.from_bytes(data[:_LENGTH_BYTES], "little")


def expand(data: bytes) -> bytes:
    require_room(len(data), [size := length(data)])
    return data and _ZSTD.decompress(memoryview(data)[_LENGTH_BYTES:], size, asbytes=True)


def pack_records(records: NDArray[Any]) -> bytes:
    """The first byte of every record, then the second, and so on. Like bytes compress well."""
    by_byte = np.ascontiguousarray(records).view(np.uint8).reshape(-1, records.itemsize)
    return squeeze(by_byte.T.tobytes())


def unpack_records(data: bytes, kind: DTypeLike, wanted: Mask | None = None) -> NDArray[Any]:
    planes = np.frombuffer(expand(data), np.uint8).reshape(np.dtype(kind).itemsize, -1)
    planes = planes if wanted is None else planes.compress(wanted, axis=1)
    return planes.T.copy().view(kind).ravel()


def pack(values: Floats, step: float, starts: NDArray[np.intp]) -> Packed:
    """The values from each of the ``starts`` to the next can be unpacked by themselves."""
    bits = values.view(np.uint64)
    begins, differs = np.zeros(len(bits), bool), np.ones(len(bits), bool)
    np.not_equal(bits[1:], bits[:-1], out=differs[1:])
    begins[starts] = differs[starts] = True
    places = np.flatnonzero(differs)
    values = values[places]
    steps = _steps(values, step)
    moves = steps.copy()
    moves[1:] -= steps[:-1]
    literal = (steps * step).view(np.uint64) != values.view(np.uint64)
    literal |= begins[places] | (np.abs(moves) > _FURTHEST_STEPS)
    moves = (moves << 1 ^ moves >> 31) + _FIRST_MOVE
    moves[literal] = _LITERAL
    codes = np.zeros(len(bits), "<u2")
    codes[places] = moves
    low, high = codes.view(np.uint8).reshape(-1, 2).T
    return squeeze(low.tobytes()), squeeze(high.tobytes()), pack_records(values[literal])


def unpack(packed: Packed, step: float, wanted: Mask | None = None) -> Floats:
    low, high = (np.frombuffer(expand(plane), np.uint8) for plane in packed[:2])
    if wanted is not None:
        low, high, wanted = low[wanted], high[wanted], wanted[(low == _LITERAL) & (high == 0)]
    literals = unpack_records(packed[2], "<f8", wanted)
    codes = high.astype(np.int32) << 8 | low
    differs = codes != _SAME
    codes = codes.compress(differs) - _FIRST_MOVE
    places = np.flatnonzero(codes < 0)
    steps = np.cumsum(codes >> 1 ^ -(codes & 1), dtype=np.int32)
    lengths = np.append(places[1:], len(codes))[: len(places)] - places
    steps += np.repeat(_steps(literals, step) - steps[places], lengths)
    values = steps.astype(np.float64)
    values *= step
    values[places] = literals
    latest: NDArray[np.intp] = np.cumsum(differs) - 1
    return values.take(latest)


def _steps(values: Floats, step: float) -> NDArray[np.int32]:
    """What is huge or no number counts as the most steps."""
    with np.errstate(all="ignore"):
        steps = np.rint(values * (1 / step))
        steps[~(np.abs(steps) < _MOST_STEPS)] = _MOST_STEPS
    return steps.astype(np.int32)
