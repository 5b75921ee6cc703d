"""A node's signed entry in one census: its sensors, averaged over the rounds before the epoch."""

from typing import Final, final

from librt.strings import BytesWriter, read_i64_le, write_f32_le, write_i64_le
from librt.vecs import append, vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.census.fields import Malformed, single
from gridsieve.census.seal import SIGNATURE_BYTES, sign
from gridsieve.census.site import Grid

KIND: Final = 82  # "R": no signature of a reading is also one of a notice

WHOLE: Final = 1  # no sample of the window is missing, so lines can be compared end to end
PINNED: Final = 2  # the origin cannot move its setpoint just now

_HEAD: Final = SIGNATURE_BYTES + 27


@final
@mypyc_attr(acyclic=True)
class Reading:
    """Parsed from its signed form. Parsing does not check the signature."""

    def __init__(self, signed: bytes) -> None:
        self.signed = signed
        self.origin: i64 = signed[SIGNATURE_BYTES + 1]
        self.flags: i64 = signed[SIGNATURE_BYTES + 2]
        self.epoch = read_i64_le(signed, SIGNATURE_BYTES + 3)
        self.incarnation = read_i64_le(signed, SIGNATURE_BYTES + 11)
        self.voltage = single(signed, SIGNATURE_BYTES + 19)
        self.share = single(signed, SIGNATURE_BYTES + 23)
        lines = vec[float](capacity=(len(signed) - _HEAD) >> 2)
        for at in range(_HEAD, len(signed), 4):
            lines = append(lines, single(signed, at))
        self.lines = lines


def sign_reading(
    signing_key: bytes,
    origin: i64,
    flags: i64,
    epoch: i64,
    incarnation: i64,
    voltage: float,
    share: float,
    lines: list[float],
) -> Reading:
    out = BytesWriter()
    out.append(KIND)
    out.append(origin)
    out.append(flags)
    write_i64_le(out, epoch)
    write_i64_le(out, incarnation)
    write_f32_le(out, voltage)
    write_f32_le(out, share)
    for current in lines:
        write_f32_le(out, current)
    return Reading(sign(signing_key, out.getvalue()))


def decode_reading(data: bytes, at: i64, grid: Grid) -> Reading:
    """The reading that starts at ``data[at]``. Its origin's number of lines gives its length."""
    if len(data) < at + _HEAD:
        raise Malformed("a reading is cut short")
    origin: i64 = data[at + SIGNATURE_BYTES + 1]
    if data[at + SIGNATURE_BYTES] != KIND or origin >= grid.size:
        raise Malformed("a reading is from no node of this island")
    end: i64 = at + _HEAD + 4 * len(grid.feeders[origin])
    if len(data) < end:
        raise Malformed("a reading is cut short")
    return Reading(data[at:end])
