"""The judge's own reader of the stores under ``state/``, from their documented format."""

import math
from dataclasses import dataclass, field
from pathlib import Path
from struct import Struct
from zlib import crc32

_PAGE = 4096
_SLOTS = 2  # pages that hold the setpoint, in turn
_HEADER = Struct("<I4sHHIHHQq")
_SLOT = Struct("<dI")


@dataclass
class Stored:
    setpoint: float = math.nan
    notices: list[bytes] = field(default_factory=list)
    damaged: bool = False


def read(path: Path) -> Stored:
    image = path.read_bytes()
    stored = Stored(damaged=len(image) % _PAGE != 0)
    newest, expected = -1, 0
    pending: list[bytes] = []
    for number, start in enumerate(range(0, len(image) - _HEADER.size + 1, _PAGE)):
        page = image[start : start + _PAGE]
        checksum, magic, version, length, own, part, parts, sequence, _ = _HEADER.unpack_from(page)
        payload = page[_HEADER.size : _HEADER.size + length]
        intact = checksum == crc32(page[4 : _HEADER.size + length])
        if not intact or (magic, version, own) != (b"GSVS", 1, number):
            stored.damaged |= any(page)
            pending = []
        elif number >= _SLOTS:
            pending = [*pending[:part], payload]
            if len(pending) == part + 1 == parts:
                stored.notices.append(b"".join(pending))
        elif sequence > newest and length == _SLOT.size:
            newest = sequence
            stored.setpoint, expected = _SLOT.unpack(payload)
    stored.damaged |= len(stored.notices) < expected
    return stored
