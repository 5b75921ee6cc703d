"""The bulk of a frame of format 2: rows split by byte, notes and stores, as MessagePack in zstd."""

import json
import re
from collections.abc import Container

import msgspec
import numpy as np
import pyarrow as pa

from gridsieve.records import packing
from gridsieve.records.raw import CLAIM_ROW, Notes
from gridsieve.records.segment import PLANT, Rows, Segment

ROW_SIZE = 56
_HEAD, _LATE_MS = 0, 6  # a row's first and last word
_NOT_A_NUMBER = np.array(np.nan).view(np.uint64)
_SCORE = re.compile(rb'\n\[[-\d, ]*"score".*')
_CLAIM = re.compile(rb"(\n#\d+,)([0-9a-f]+)")


class _Bulk(msgspec.Struct, array_like=True):
    spans: list[tuple[int, int, int, int]]  # island, node, first round and bytes of each ``Rows``
    planes: tuple[memoryview, memoryview]  # the controllers' rows, and the plants' floats
    notes: list[tuple[int, bytes]]
    stores: list[tuple[int, int, bytes]]


def decode(packed: memoryview, size: int, islands: Container[int], segment: Segment) -> None:
    """Fill the segment with these islands' part, in today's form."""
    packing.require_room(len(packed), [size])
    bulk = msgspec.msgpack.decode(pa.Codec("zstd").decompress(packed, size), type=_Bulk)
    planes = [
        np.frombuffer(data, np.uint8).reshape(width, -1)
        for data, width in zip(bulk.planes, (ROW_SIZE, 8), strict=True)
    ]
    used = [0, 0]
    for island, node, first, length in bulk.spans:
        is_plant = node == PLANT
        start = used[is_plant]
        used[is_plant] += length // len(planes[is_plant])
        if island in islands:
            data = planes[is_plant][:, start : used[is_plant]].T.tobytes()
            segment.rows.append(
                Rows(island, node, first, data if is_plant else _upgrade_rows(data))
            )
    segment.notes = [(at, _upgrade_notes(notes)) for at, notes in bulk.notes if at in islands]
    segment.stores = [store for store in bulk.stores if store[0] in islands]


def _upgrade_rows(data: bytes) -> bytes:
    """Their version stays 0, so nothing is known of what was delivered or sent."""
    old = np.frombuffer(data, "<u8").reshape(-1, ROW_SIZE // 8)
    sent = np.where(old[:, _HEAD] != 0, _NOT_A_NUMBER, 0).astype("<u8")
    places = [_HEAD + 1, _LATE_MS, _LATE_MS, _LATE_MS + 1, _LATE_MS + 1]
    return np.insert(old, places, np.c_[0 * sent, sent, sent, sent, sent], 1).tobytes()


def _upgrade_notes(notes: bytes) -> bytes:
    return _SCORE.sub(_upgrade_score, _CLAIM.sub(_upgrade_claim, notes))


def _upgrade_claim(line: re.Match[bytes]) -> bytes:
    """It ends before the setpoint, and in 0.2.0 before the honest estimates. All ones is a NaN."""
    return line[1] + line[2].ljust(2 * CLAIM_ROW.size, b"f")


def _upgrade_score(line: re.Match[bytes]) -> bytes:
    (round, observer, subject, _, name, value), upgraded = json.loads(line[0]), list[bytes]()
    Notes(upgraded.append).score(round, observer, subject, name, float(value))
    return upgraded[0]
