"""A controller's store, read by the layout that docs/run-folder.md gives."""

import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

PAGE = 4096
HEADER = struct.Struct("<I4sHHIHHQq")
HEAD = struct.Struct("<64xcBBII")


def pages(store: Path, start: int, stop: int | None) -> Iterator[tuple[int, int, int, bytes]]:
    """The sequence number, part, number of parts and payload of each sound page."""
    data = store.read_bytes() if store.exists() else b""
    for at in range(0, len(data), PAGE)[start:stop]:
        page = data[at : at + PAGE].ljust(PAGE, b"\0")
        crc, magic, _, length, _, part, parts, sequence, _ = HEADER.unpack_from(page)
        if magic == b"GSVS" and crc == zlib.crc32(page[4 : HEADER.size + length]):
            yield sequence, part, parts, page[HEADER.size : HEADER.size + length]


def setpoint_in(store: Path) -> float | None:
    newest = max(pages(store, 0, 2), default=None)
    return struct.unpack_from("<d", newest[3])[0] if newest else None


def records(store: Path) -> Iterator[bytes]:
    pieces: list[bytes] = []
    for _, part, parts, payload in pages(store, 2, None):
        pieces = [*pieces[:part], payload]
        if len(pieces) == parts:
            yield b"".join(pieces)
            pieces = []


def isolations_in(store: Path, owner: int, key: str) -> set[int]:
    """The subjects of the isolations that a node has signed and stored with their evidence."""
    found = [(*HEAD.unpack_from(record), record) for record in records(store)]
    keys = [bytes.fromhex(key)]
    keys += [
        r[HEAD.size :] for kind, _, subject, *_, r in found if (kind, subject) == (b"G", owner)
    ]
    subjects = set()
    for kind, accuser, subject, _, _, record in found:
        reason = HEAD.size + 4
        end = reason + 2 + int.from_bytes(record[reason : reason + 2], "little") + 2 + 16
        digest = blake2b(record[end:], digest_size=16).digest()
        if (kind, accuser) == (b"I", owner) and record[end:] and record[end - 16 : end] == digest:
            for public in keys:
                with suppress(BadSignatureError):
                    VerifyKey(public).verify(record[:end])
                    subjects.add(subject)
    return subjects
