"""The small tables, which all islands share: verdicts, lies, events, links and faults."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import accumulate
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gridsieve.records.faults import Fault
from gridsieve.scenario import parquet
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.system.unpacking import Allowance

# A reader of one island decodes each row group that it has a part in.
_GROUPS, _LEAST_GROUP_ROWS, _MOST_GROUP_ROWS = 64, 1 << 10, 1 << 16
_NUMBER, _TEXT = pa.int64(), pa.string()
_SCHEMAS: dict[str, dict[str, pa.DataType]] = {
    "verdicts": {
        "round": _NUMBER,
        **dict.fromkeys(["observer", "subject", "verdict", "reason"], _TEXT),
        "synced_round": _NUMBER,
    },
    "left_out": {"round": _NUMBER, "observer": _TEXT, "subject": _TEXT, "left_out": pa.bool_()},
    "lies": {"event": _NUMBER, "node": _TEXT, "to": _TEXT, "round": _NUMBER, "delivered": _NUMBER},
    "events": {
        **dict.fromkeys(["event", "round", "until"], _NUMBER),
        **dict.fromkeys(["do", "node", "kind"], _TEXT),
        "first_lie": _NUMBER,
    },
    "links": {"a": _TEXT, "b": _TEXT},
    "faults": {
        **dict.fromkeys(["round", "until"], _NUMBER),
        **dict.fromkeys(["node", "peer", "kind", "detail"], _TEXT),
    },
}
SMALL = tuple(_SCHEMAS)

Row = tuple[int | str | None, ...]
Lies = dict[tuple[int, str, str], dict[str, int]]  # event, liar, receiver: each stage's round


@dataclass
class Hit:
    """An event's effect on one node. An engine corrects the rounds, or drops one that missed."""

    event: int
    node: str
    round: int
    until: int | None


def hits(scenario: Scenario, island_rounds: dict[str, int]) -> list[Hit]:
    """The hits of a run whose islands kept to the schedule for this many rounds."""
    found = []
    for number, event in enumerate(scenario.events):
        for node in dict.fromkeys(event.named):
            rounds = island_rounds[node.rpartition("/")[0]]
            if event.at < rounds:
                ended = event.until is not None and event.until <= rounds
                found.append(Hit(number, node, event.at, event.until if ended else None))
    return found


def write(
    out: Path,
    scenario: Scenario,
    verdicts: list[pa.RecordBatch],
    left_out: list[pa.RecordBatch],
    lies: Lies,
    happened: list[Hit],
    faults: list[Fault],
) -> None:
    sent = [(*key, at["sent"], at.get("delivered")) for key, at in lies.items() if "sent" in at]
    rows: dict[str, Iterable[Row]] = {
        "lies": sorted(sent),
        "links": (
            (f"{island.name}/{a}", f"{island.name}/{b}")
            for island in scenario.islands
            for a, b in island.links
        ),
    }
    batches = {name: [batch(name, list(table))] for name, table in rows.items()}
    batches |= {"verdicts": verdicts} | ({"left_out": left_out} if left_out else {})
    _write(out, batches)
    write_measured(out, scenario, lies, happened, faults)


def write_measured(
    out: Path, scenario: Scenario, lies: Lies, happened: list[Hit], faults: list[Fault]
) -> None:
    events = batch("events", event_rows(scenario, happened, lies))
    met = batch("faults", [msgspec.structs.astuple(fault) for fault in in_order(faults)])
    _write(out, {"events": [events], "faults": [met]})


def _write(out: Path, batches: dict[str, list[pa.RecordBatch]]) -> None:
    for name, parts in batches.items():
        path, schema = out / f"{name}.parquet", pa.schema(_SCHEMAS[name])
        with folders.naming(path), writer(path, schema, compression="zstd") as file:
            if (table := pa.Table.from_batches(parts, schema)).num_rows:
                size = min(max(table.num_rows // _GROUPS, _LEAST_GROUP_ROWS), _MOST_GROUP_ROWS)
                file.write_table(table, size)


def require_room(
    path: Path, groups: Sequence[int] | None = None, allowance: Allowance | None = None
) -> None:
    """Before a file, or these row groups of it, are read with its texts spelled out."""
    with reader(path) as file:
        groups = range(file.num_row_groups) if groups is None else groups
        sizes = parquet.sizes(file, groups, range(file.metadata.num_columns))
        (allowance or Allowance(path)).spend(path.stat().st_size, sizes)


def groups_with_room(path: Path) -> Iterator[int]:
    """The same for each row group in turn, as its number is taken."""
    with reader(path) as file:
        size, columns = path.stat().st_size, range(file.metadata.num_columns)
        for group in range(file.num_row_groups):
            Allowance(path).spend(size, parquet.sizes(file, [group], columns))
            yield group


def reader(path: Path, **options: Any) -> pq.ParquetFile:
    """PyArrow would take a relative path with a colon for a URI, and expand a tilde in it."""
    return pq.ParquetFile(path.absolute(), **options)


def writer(path: Path, schema: pa.Schema, **options: Any) -> pq.ParquetWriter:
    """Likewise."""
    with folders.naming(path):
        return pq.ParquetWriter(path.absolute(), schema, write_page_checksum=True, **options)


def batch(table: str, rows: Sequence[Row]) -> pa.RecordBatch:
    return _batch(table, rows) if rows else _empty(table)


@cache
def _empty(table: str) -> pa.RecordBatch:
    return _batch(table, ())


def _batch(table: str, rows: Sequence[Row]) -> pa.RecordBatch:
    kinds = _SCHEMAS[table]
    columns = [column([row[i] for row in rows], kind) for i, kind in enumerate(kinds.values())]
    return pa.record_batch(columns, names=list(kinds))


def extend(batches: list[pa.RecordBatch], more: pa.RecordBatch) -> None:
    """A batch takes 2 kB however few its rows, so short ones are joined."""
    if len(more):
        short = batches and len(batches[-1]) < _LEAST_GROUP_ROWS
        batches.append(pa.concat_batches([batches.pop(), more]) if short else more)


def column(values: Sequence[Any], kind: pa.DataType) -> "pa.Array[Any]":
    """Text, whole numbers or truths. ``pa.array`` would import pandas, which is slow."""
    nulls = np.array([value is None for value in values], bool)
    if kind == pa.bool_():
        return truths(np.array(values, bool))
    if kind != _TEXT:
        return numbers(np.array([value or 0 for value in values], np.int64), nulls)
    texts = [(value or "").encode() for value in values]
    offsets = np.array([0, *accumulate(map(len, texts))], np.int32)
    buffers = [_validity(nulls), pa.py_buffer(offsets.data), pa.py_buffer(b"".join(texts))]
    return pa.Array.from_buffers(kind, len(texts), buffers)


def numbers(values: NDArray[Any], nulls: NDArray[np.bool_] | None = None) -> "pa.Array[Any]":
    buffers = [_validity(nulls), pa.py_buffer(np.ascontiguousarray(values).data)]
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), buffers)


def truths(values: NDArray[np.bool_]) -> "pa.Array[Any]":
    return pa.Array.from_buffers(pa.bool_(), len(values), [None, _bits(values)])


def words(
    codes: NDArray[Any], names: "pa.Array[Any]", nulls: NDArray[np.bool_] | None = None
) -> "pa.Array[Any]":
    return pa.DictionaryArray.from_arrays(numbers(codes.astype(np.int32), nulls), names)


def _validity(nulls: NDArray[np.bool_] | None) -> pa.Buffer | None:
    return None if nulls is None or not nulls.any() else _bits(~nulls)


def _bits(values: NDArray[np.bool_]) -> pa.Buffer:
    return pa.py_buffer(np.packbits(values, bitorder="little").data)


def in_order(faults: Iterable[Fault]) -> list[Fault]:
    return sorted(faults, key=lambda one: (one.round, one.node, one.peer or "", one.kind))


def event_rows(scenario: Scenario, happened: list[Hit], lies: Lies) -> list[Row]:
    first_lies: dict[tuple[int, str], int] = {}
    for (event, liar, _), stages in lies.items():
        if (round := stages.get("sent")) is not None:
            first_lies[event, liar] = min(round, first_lies.get((event, liar), round))
    return [_event_row(scenario, hit, first_lies) for hit in happened]


def _event_row(scenario: Scenario, hit: Hit, first_lies: dict[tuple[int, str], int]) -> Row:
    event = scenario.events[hit.event]
    # Driving a converter needs no datagram, and another attack may have taken them all.
    first_lie = hit.round if event.traits.drives else first_lies.get((hit.event, hit.node))
    return hit.event, hit.round, hit.until, event.do, hit.node, event.variant, first_lie
