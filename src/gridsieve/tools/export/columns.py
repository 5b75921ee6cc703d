"""What the data set's tables share: a batch is some rounds, each with the same rows."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from gridsieve.judge import chunks
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import Cursor
from gridsieve.judge.terms import STATUS_NAMES, Array
from gridsieve.records.rounding import rounded
from gridsieve.runfolder import tables
from gridsieve.runfolder.damage import raise_or_collect

TEXT = pa.dictionary(pa.int32(), pa.string())


def read(setting: Setting, *cursors: Cursor) -> Iterator[chunks.Chunk]:
    """An island's chunks. At their end, any damage that they or the cursors met is an error."""
    yield from chunks.read(setting)
    raise_or_collect(setting.case.folder, [one for cursor in cursors for one in cursor.problems])


def batch(
    chunk: chunks.Chunk,
    columns: list["pa.Array[Any]"],
    schema: pa.Schema,
    known: Array | np.bool_ | bool = True,
) -> pa.RecordBatch:
    """The columns after `round`, but for rounds that never ran or are not `known`."""
    rounds = chunk.rounds[chunk.new].astype(np.int64)
    each = len(columns[0]) // len(rounds)
    ran = (chunk.plant_present | chunk.present)[chunk.new].any(axis=1) & known
    whole = pa.record_batch([tables.numbers(np.repeat(rounds, each)), *columns], schema=schema)
    return whole if ran.all() else whole.filter(tables.truths(np.repeat(ran, each)))


def numbers(values: Array, keep: Array | bool = False) -> "pa.Array[Any]":
    """NaN becomes null, except where a liar really sent it."""
    return tables.numbers(values.ravel(), (np.isnan(values) & np.logical_not(keep)).ravel())


def features(values: Array, keep: Array | bool = False) -> "pa.Array[Any]":
    """All rounded alike: the records keep a tiny lie exact, and its digits would give it away."""
    return numbers(rounded(values), keep)


def catching_up(chunk: chunks.Chunk) -> Array:
    """By new round and node: its messages have zeros in place of estimates.

    Only a liar's zeros are on record, and must not stand out.
    """
    joining = chunk.status == STATUS_NAMES.index("joining")
    return np.asarray(joining & np.isnan(chunk.sent_voltage))[chunk.new]


def is_blank(voltage: Array, share: Array) -> Array:
    """Whether a lie has left one of those zeros."""
    return np.asarray((voltage == 0) | (share == 0))


def words(codes: Array, names: list[str]) -> "pa.Array[Any]":
    return tables.words(codes.ravel(), tables.column(names, pa.string()), codes.ravel() < 0)
