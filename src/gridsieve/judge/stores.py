"""The judge's own reader of the stores under ``state/``, from their documented format."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from struct import Struct
from typing import NamedTuple
from zlib import crc32

import msgspec
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from gridsieve.judge.tables import reading

_PAGE = 4096
_SLOTS = 2  # pages that hold the setpoint, in turn
_HEADER = Struct("<I4sHHIHHQq")
_SLOT = Struct("<dI")
_NOTICE = Struct("<64xcBB?q")  # after the signature: "N", observer, subject, isolated, round
_ORDER = Struct("<64xcBq")  # after the signature: "O", subject, round


class _Keys(msgspec.Struct):
    nodes: dict[str, str]


class Notice(NamedTuple):
    """Of two notices about one neighbor, the greater stands."""

    order: int  # the round of the last reinstatement that it knows of, or -1
    isolated: bool
    has_evidence: bool


@dataclass
class Stored:
    setpoint: float = math.nan
    signed: list[bytes] = field(default_factory=list)
    damaged: bool = False

    def notices(self, owner: int, key: bytes) -> dict[int, Notice]:
        """What the owner holds of each subject, by the notices that bear its own signature."""
        standing: dict[int, Notice] = {}
        for signed in self.signed:
            if len(signed) < _NOTICE.size:
                continue
            kind, observer, subject, isolated, _ = _NOTICE.unpack_from(signed)
            parts = list(_parts(signed[_NOTICE.size :]))
            if (kind, observer) != (b"N", owner) or not parts or not _signed_by(key, signed):
                continue
            order = _ORDER.unpack(parts[0])[2] if len(parts[0]) == _ORDER.size else -1
            notice = Notice(order, isolated, any(parts[2:]))
            standing[subject] = max(notice, standing.get(subject, notice))
        return standing


def public_keys(folder: Path, problems: list[str]) -> dict[str, bytes]:
    path = folder / "keys.json"
    with reading(path, folder, problems):
        keys = msgspec.json.decode(path.read_bytes(), type=_Keys)
        return {node: bytes(VerifyKey(bytes.fromhex(key))) for node, key in keys.nodes.items()}
    return {}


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
            stored.damaged |= page.count(0) < len(page)
            pending = []
        elif number >= _SLOTS:
            pending = [*pending[:part], payload]
            if len(pending) == part + 1 == parts:
                stored.signed.append(b"".join(pending))
        elif sequence > newest and len(payload) == _SLOT.size:
            newest = sequence
            stored.setpoint, expected = _SLOT.unpack(payload)
    stored.damaged |= len(stored.signed) < expected
    return stored


def _parts(data: bytes) -> Iterator[bytes]:
    """The order, the reason and the pieces of evidence, each after its length."""
    while data:
        end = 2 + int.from_bytes(data[:2], "little")
        yield data[2:end]
        data = data[end:]


def _signed_by(key: bytes, signed: bytes) -> bool:
    try:
        VerifyKey(key).verify(signed)
    except BadSignatureError:
        return False
    return True
