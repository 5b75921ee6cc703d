"""A controller's store, read by the layout that docs/run-folder.md gives."""

import json
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

from nacl.signing import VerifyKey

PAGE = 4096
HEADER = struct.Struct("<I4sHHIHHQq")


def notices(store: bytes) -> Iterator[bytes]:
    """Those whose pages are all sound."""
    pieces: list[bytes] = []
    for start in range(2 * PAGE, len(store), PAGE):
        page = store[start : start + PAGE].ljust(PAGE, b"\0")
        crc, magic, _, length, _, part, parts, _, _ = HEADER.unpack_from(page)
        record = page[: HEADER.size + length]
        if magic == b"GSVS" and crc == zlib.crc32(record[4:]):
            pieces = [*pieces[:part], record[HEADER.size :]]
            if len(pieces) == parts:
                yield b"".join(pieces)
                pieces = []


def fields(data: bytes) -> Iterator[bytes]:
    while data:
        end = 2 + int.from_bytes(data[:2], "little")
        yield data[2:end]
        data = data[end:]


def isolations_in(folder: Path, node: str, index: int) -> set[int]:
    """The subjects of the isolations that a node has signed and stored with evidence."""
    key = VerifyKey(bytes.fromhex(json.loads((folder / "keys.json").read_text())["nodes"][node]))
    subjects = set()
    for notice in notices((folder / "state" / node / "store").read_bytes()):
        observer, subject, isolated = notice[65:68]
        _order, _reason, *evidence = fields(notice[76:])
        if observer == index and isolated and evidence:
            key.verify(notice)
            subjects.add(subject)
    return subjects
