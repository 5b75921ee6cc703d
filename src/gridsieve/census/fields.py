"""Reading numbers that an adversary wrote."""

from typing import Final

from librt.strings import read_f32_le, read_f64_le
from mypy_extensions import i64

LARGEST: Final = 1000.0  # per unit; no honest controller sends more


class Malformed(Exception):
    """These bytes are nothing that an honest controller sends."""


def bounded(value: float) -> float:
    if not -LARGEST <= value <= LARGEST:
        raise Malformed("a value is not a number, or out of all bounds")
    return value


def double(data: bytes, at: i64) -> float:
    return bounded(read_f64_le(data, at))


def single(data: bytes, at: i64) -> float:
    return bounded(read_f32_le(data, at))
