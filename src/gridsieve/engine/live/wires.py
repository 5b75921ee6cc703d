"""What passes between a converter and its controller: samples one way, setpoints the other.

On one machine they pass through the controller's page. Between machines they pass through a
``Cable``. Either way the controller finds its last two samples in its page, even rounds first,
so that a late controller can still read the sample of the round that it is running.
"""

from __future__ import annotations

from hashlib import blake2s
from hmac import compare_digest
from typing import TYPE_CHECKING, Final, final

from librt.strings import BytesWriter, read_f64_le, read_u32_le, write_f64_le, write_u32_le
from mypy_extensions import i64, u32

from gridsieve.control.sample import Sample

if TYPE_CHECKING:
    from gridsieve.plant.grid import Plant

_FIELDS: Final = 6  # round + 1, four readings, and after the line currents the sum of all these
_MARK: Final = 0xCAB1E0FF
_HEADER: Final = 8  # the mark and the terminal's number
_TAG: Final = 12


def frame_size(lines: i64) -> i64:
    return 8 * (_FIELDS + lines)


def frame(plant: Plant, index: i64, round: i64) -> bytes:
    """A sample as doubles. The sum shows a torn read, in whatever order a machine stores."""
    out = BytesWriter()
    total = _put(out, float(round + 1))
    total += _put(out, plant.sensed_voltage[index])
    total += _put(out, plant.sensed_share[index])
    total += _put(out, plant.reference[index])
    total += _put(out, plant.followed[index])
    for tap in range(plant.line_start[index], plant.line_start[index + 1]):
        total += _put(out, plant.line_currents[tap])
    write_f64_le(out, total)
    return out.getvalue()


def _put(out: BytesWriter, value: float) -> float:
    write_f64_le(out, value)
    return value


def round_of(data: bytes, start: i64) -> i64:
    """The round of the frame or command at this offset; -1 if it is blank."""
    return i64(read_f64_le(data, start)) - 1


def sample(data: bytes, start: i64, lines: i64) -> Sample | None:
    """The frame at this offset, unless it is torn."""
    end: i64 = start + frame_size(lines) - 8
    total = 0.0
    for offset in range(start, end, 8):
        total += read_f64_le(data, offset)
    if total != read_f64_le(data, end):
        return None
    return Sample(
        round_of(data, start),
        read_f64_le(data, start + 8),
        read_f64_le(data, start + 16),
        read_f64_le(data, start + 24),
        read_f64_le(data, start + 32),
        [read_f64_le(data, offset) for offset in range(start + 40, end, 8)],
    )


def command(setpoint: float, round: i64) -> bytes:
    """A setpoint and the round that commands it, as a page's first two cells hold them."""
    out = BytesWriter()
    write_f64_le(out, setpoint)
    write_f64_le(out, float(round + 1))
    return out.getvalue()


def terminal_of(datagram: bytes) -> i64:
    """The terminal that a cable's datagram names; -1 for any other datagram."""
    if len(datagram) < _HEADER + _TAG or read_u32_le(datagram, 0) != _MARK:
        return -1
    return i64(read_u32_le(datagram, 4))


@final
class Cable:
    """One end of a converter's wires over UDP. Its key is known to the two ends alone.

    A command is shorter than any frame, so neither can be sent back as the other.
    """

    def __init__(self, terminal: i64, key: bytes) -> None:
        header = BytesWriter()
        write_u32_le(header, _MARK)
        write_u32_le(header, u32(terminal))
        self._header = header.getvalue()
        self._keyed = blake2s(key=key, digest_size=_TAG)
        self.newest: i64 = -1  # the latest round received; its owner refuses any that is not later

    def seal(self, payload: bytes) -> bytes:
        body = self._header + payload
        return body + self._tag(body)

    def open(self, datagram: bytes, size: i64) -> bytes | None:
        """The payload, if it has this size and comes from the other end."""
        if len(datagram) != _HEADER + size + _TAG:
            return None
        body = datagram[:-_TAG]
        return body[_HEADER:] if compare_digest(self._tag(body), datagram[-_TAG:]) else None

    def _tag(self, body: bytes) -> bytes:
        mac = self._keyed.copy()
        mac.update(body)
        return mac.digest()
