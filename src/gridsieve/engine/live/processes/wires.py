"""What passes between a converter and its controller: samples one way, setpoints the other.

They pass through the controller's status page, and between hosts through a ``PlantLink`` too.
The page holds the last two samples, even rounds first, so that a late controller can still read the
sample of the round that it is running.
"""

from __future__ import annotations

from collections.abc import Callable
from hashlib import blake2s
from hmac import compare_digest
from typing import TYPE_CHECKING, Final, final

from librt.strings import BytesWriter, read_i64_le, write_i64_le
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.sample import Sample, blank_sample

if TYPE_CHECKING:
    from gridsieve.plant.grid import Plant

# Round + 1, four readings, the limits' and contacts' bits, three ripples; after the lines, the sum.
_FIELDS: Final = 10
COMMAND_SIZE: Final = 16
_HEADER: Final = 16  # the link's number and the round
_TAG: Final = 12

Send = Callable[[list[tuple[int, bytes]], list[memoryview]], None]  # as ``Port.send``


def frame_size(lines: i64) -> i64:
    return 8 * (_FIELDS + lines)


def write_frame(words: vec[float], start: i64, plant: Plant, index: i64, round: i64) -> i64:
    """A sample as doubles, and where it ends. The sum shows a torn read, in whatever order."""
    words[start] = float(round + 1)
    words[start + 1], words[start + 2] = plant.sensed_voltage[index], plant.sensed_share[index]
    words[start + 3], words[start + 4] = plant.reference[index], plant.followed[index]
    limits = i64(plant.at_floor(index)) | i64(plant.at_ceiling(index)) << 1
    words[start + 5] = float(limits | plant.opened[index] << 2)
    words[start + 6], words[start + 7] = plant.voltage_ripple[index], plant.share_ripple[index]
    words[start + 8] = plant.line_ripple[index]
    end = start + _FIELDS - 1
    for tap in range(plant.line_start[index], plant.line_start[index + 1]):
        words[end] = plant.line_currents[tap]
        end += 1
    words[end] = _sum(words, start, end)
    return end + 1


def _sum(words: vec[float], start: i64, end: i64) -> float:
    total = 0.0
    for at in range(start, end):
        total += words[at]
    return total


def sample(words: vec[float], start: i64, lines: i64, spare: Sample | None = None) -> Sample | None:
    """The frame at this word, in ``spare`` if given. One that is torn changes nothing."""
    end = start + _FIELDS - 1 + lines
    if _sum(words, start, end) != words[end]:
        return None
    found = blank_sample(lines) if spare is None else spare
    found.round = i64(words[start]) - 1
    found.voltage, found.share = words[start + 1], words[start + 2]
    found.reference, found.setpoint = words[start + 3], words[start + 4]
    bits = i64(words[start + 5])
    found.at_floor, found.at_ceiling, found.opened = bits & 1 != 0, bits & 2 != 0, bits >> 2
    found.voltage_ripple, found.share_ripple = words[start + 6], words[start + 7]
    found.line_ripple = words[start + 8]
    for line in range(lines):
        found.line_currents[line] = words[end - lines + line]
    return found


def command(words: vec[float], setpoint: float, round: i64) -> None:
    """Write a setpoint and the round that commands it, as a page's first two cells hold them."""
    words[0], words[1] = setpoint, float(round + 1)


def link_of(datagram: bytes) -> i64:
    """The number of the link that a datagram names; -1 if it is too short to name one."""
    return read_i64_le(datagram, 0) if len(datagram) >= _HEADER + _TAG else -1


@final
class PlantLink:
    """One end of some converters' wires over UDP. Its key is known to the two ends alone.

    A command is shorter than any frame, so neither can be sent back as the other.
    """

    def __init__(self, number: i64, key: bytes) -> None:
        self.number = number
        self._keyed = blake2s(key=key, digest_size=_TAG)
        self.newest: i64 = -1  # the latest round received

    def seal(self, round: i64, payload: bytes) -> bytes:
        out = BytesWriter()
        write_i64_le(out, self.number)
        write_i64_le(out, round)
        out.write(payload)
        body = out.getvalue()
        return body + self._tag(body)

    def open(self, datagram: bytes, size: i64) -> bytes | None:
        """The payload, if it has this size, comes from the other end and is the newest."""
        if len(datagram) != _HEADER + size + _TAG or read_i64_le(datagram, 8) <= self.newest:
            return None
        body = datagram[:-_TAG]
        if not compare_digest(self._tag(body), datagram[-_TAG:]):
            return None
        self.newest = read_i64_le(body, 8)
        return body[_HEADER:]

    def _tag(self, body: bytes) -> bytes:
        mac = self._keyed.copy()
        mac.update(body)
        return mac.digest()
