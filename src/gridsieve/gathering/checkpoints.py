"""How far an island's judge had got. It goes into the log, so every copy of the log has it.

A checkpoint only saves time. It says what it rests on, and is passed over if that has changed.
"""

import hashlib
import zlib
from collections.abc import Iterator

from msgspec import Struct, msgpack

from gridsieve.judge.case import Case
from gridsieve.records.segment import KeySpan, SegmentKey, StreamId
from gridsieve.runfolder.assembly import Bookmark
from gridsieve.runfolder.series import Span
from gridsieve.system.unpacking import inflate
from gridsieve.system.version import build

Reading = tuple[list[int], list[int]]  # what its hijacks were called, and where streams were cut


class Checkpoint(Struct, array_like=True):
    taken: int  # rounds
    fed: list[KeySpan]
    again: set[SegmentKey]  # those of them whose rows or stores are still needed
    reach: list[tuple[StreamId, int]]
    reading: Reading
    watermark: int
    facts: bytes  # the digest of those before it
    rows: Bookmark
    leaves_out: bool
    tally: list[int]
    found_in: list[Span]
    progress: bytes  # of the ``IslandJudge``

    def encode(self) -> bytes:
        return build().encode() + zlib.compress(msgpack.encode(self))

    def has(self, key: SegmentKey) -> bool:
        return any(one[:2] == key.id and 0 <= key.number - one[2] < one[3] for one in self.fed)


def decoded(data: bytes) -> Iterator[Checkpoint]:
    """None, if other code has written it."""
    if data.startswith(code := build().encode()):
        yield msgpack.decode(
            inflate(data.removeprefix(code), "a checkpoint in the log"), type=Checkpoint
        )


def digest(case: Case) -> bytes:
    """Of its facts."""
    return hashlib.sha256(msgpack.encode(case.facts, enc_hook=repr, order="deterministic")).digest()
