"""The tables that grow with a run, written by island, a block of rounds at a time."""

import inspect
from collections.abc import Container
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.records.layouts import CLAIMED, HONEST, SENT, SENT_SENSED
from gridsieve.records.raw import (
    EQUIPMENT_COLUMNS,
    OWN_LOAD_COLUMNS,
    PEAK_COLUMNS,
    PLANT_COLUMNS,
    PROTECTION_COLUMNS,
)
from gridsieve.runfolder import tables
from gridsieve.runfolder.blackholes import BlackHole
from gridsieve.scenario.model import Island
from gridsieve.system import folders
from gridsieve.system.rounds import NEVER

Span = tuple[int, int]  # the first round, and the first without it
Batches = dict[str, pa.RecordBatch]  # by table


_BLOCK_ROWS = 1 << 16
_BLOCK_ROUNDS = 1024
_SPANS = 16  # in a run, since the log and the tables both hold one for a moment
_MOST_SPAN_ROUNDS = 32 * _BLOCK_ROUNDS  # a writer keeps 8 KiB for each row group of its file

# From so many rows in a page on, zstd gives each byte of the floats a code of its own.
_GROUP_ROWS, _MOST_GROUP_ROUNDS = 1 << 15, 4 * _BLOCK_ROUNDS
_OF_EVERY_ROUND = ("rounds", "plant", "peaks")
_OPTIONS = inspect.signature(pq.ParquetWriter.__init__).parameters
_LONG_PAGES = {name: 2 * _BLOCK_ROWS for name in _OPTIONS if name == "max_rows_per_page"}

_TEXT, _FLOAT = pa.dictionary(pa.int32(), pa.string()), pa.float64()
_COLUMNS: dict[str, dict[str, pa.DataType]] = {
    "rounds": {
        "node": _TEXT,
        "status": _TEXT,
        **dict.fromkeys(["est_voltage", "est_share", "setpoint", "committed"], _FLOAT),
        "heard": pa.int32(),
        "late_ms": _FLOAT,
        "asked_share": _FLOAT,
        "sample_age": pa.int32(),
        "delivered": pa.int64(),
        **dict.fromkeys([*SENT, *SENT_SENSED], _FLOAT),
    },
    "plant": {"node": _TEXT, **dict.fromkeys(PLANT_COLUMNS, _FLOAT)},
    "buses": {"bus": _TEXT, "voltage": _FLOAT},
    "peaks": {"bus": _TEXT, **dict.fromkeys(PEAK_COLUMNS, _FLOAT)},
    "own_loads": {"bus": _TEXT, **dict.fromkeys(OWN_LOAD_COLUMNS, _FLOAT)},
    "breakers": {"line": _TEXT, "open": _FLOAT},
    "protection": {"part": _TEXT, **dict.fromkeys(PROTECTION_COLUMNS, _FLOAT)},
    "equipment": {"bus": _TEXT, **dict.fromkeys(EQUIPMENT_COLUMNS, _FLOAT)},
    "claims": {
        "node": _TEXT,
        "to": _TEXT,
        "event": pa.int64(),
        **dict.fromkeys([*CLAIMED, *HONEST, "setpoint", "contacts"], _FLOAT),
    },
    "arrivals": {"node": _TEXT, "to": _TEXT, "event": pa.int64(), "sent": pa.int64()},
    "scores": {"observer": _TEXT, "subject": _TEXT, "name": _TEXT, "value": _FLOAT},
}
_SCHEMAS = {name: pa.schema({"round": pa.int64(), **rest}) for name, rest in _COLUMNS.items()}

TABLES = tuple(_SCHEMAS)


def block_rounds(island: Island) -> int:
    """The rounds that are handled at once."""
    return min(_BLOCK_ROUNDS, _BLOCK_ROWS >> (island.size - 1).bit_length())


def span_rounds(rounds: int) -> int:
    """The rounds in one file, for a run of so many. It is a whole number of any island's blocks."""
    return min(_BLOCK_ROUNDS * (1 + rounds // (_SPANS * _BLOCK_ROUNDS)), _MOST_SPAN_ROUNDS)


@dataclass
class Gaps:
    """What a live run's rows lack. Only the hosts' observations can say why."""

    rows: dict[str, list[Span]] = field(default_factory=dict)  # by node: over 10 missing rows
    samples: dict[str, list[Span]] = field(default_factory=dict)  # by node: over 10 rounds old
    plant: dict[str, list[Span]] = field(default_factory=dict)  # by island: any missing row
    thinned: list[Span] = field(default_factory=list)  # in these, all else stays as it was before
    end: int = NEVER  # of the rounds that were looked at. A gap that ends there may go on.
    black_holes: list[tuple[str, str, BlackHole]] = field(default_factory=list)  # to, and from


def batch(table: str, *columns: "pa.Array[Any]") -> pa.RecordBatch:
    return pa.record_batch(list(columns), schema=_SCHEMAS[table])


@cache
def empty(table: str) -> pa.RecordBatch:
    kinds: list[Any] = _SCHEMAS[table].types
    return batch(table, *(pa.nulls(0, kind) for kind in kinds))


class IslandTables:
    """Writes an island's files, each with one ``span`` of rounds.

    ``present`` has the tables of which it has files already.
    """

    def __init__(
        self, out: Path, number: int, island: Island, span: int, present: Container[str] = ()
    ) -> None:
        self._number, self._present = number, present
        grouped = min(span, _MOST_GROUP_ROUNDS) * island.size >= _GROUP_ROWS
        self._files = {
            name: _Files(out, name, number, span, _GROUP_ROWS * grouped * (name in _OF_EVERY_ROUND))
            for name in _tables_of(island)
        }

    def write(self, first: int, batches: Batches) -> None:
        """A block of rounds from this one on."""
        for table, files in self._files.items():
            files.write(first, batches[table])

    def close(self) -> list[Path]:
        return [path for files in self._files.values() for path in files.close()]

    def finish(self, traced: bool) -> None:
        """An empty table has its columns. That of arrivals is absent if none were ``traced``."""
        for table, files in self._files.items():
            needed = self._number == 0 or table in ("rounds", "plant")
            if (traced if table == "arrivals" else needed) and table not in self._present:
                files.touch()
        self.close()


def write_empty(out: Path, islands: list[Island]) -> None:
    """Give each table its columns, in a folder that has none of these islands' rows."""
    for table in {name for island in islands for name in _tables_of(island)}:
        files = _Files(out, table, 0, _MOST_SPAN_ROUNDS)
        files.touch()
        files.close()


def _tables_of(island: Island) -> list[str]:
    optional = {
        "peaks": island.dynamics,
        "protection": island.relay_count > 0,
        "equipment": bool(island.equipped_buses),
        "own_loads": island.records_own_loads,
        "breakers": island.own_breakers,
    }
    return [name for name in TABLES if optional.get(name, True)]


class _Files:
    """An island's part of a table."""

    def __init__(self, out: Path, table: str, number: int, span: int, group: int = 0) -> None:
        self._group, self._waiting = group, list[pa.RecordBatch]()  # for so many rows
        self._folder = out / f"{table}.parquet"
        self._schema = _SCHEMAS[table]
        self._number, self._span = number, span
        self._paths: list[Path] = []
        self._writer: pq.ParquetWriter | None = None

    def write(self, first: int, rows: pa.RecordBatch) -> None:
        if len(rows):
            self._open(first - first % self._span)
            self._waiting.append(rows)
            if sum(map(len, self._waiting)) >= self._group:
                self._flush()

    def touch(self) -> None:
        if not self._paths:
            self._open(0)

    def close(self) -> list[Path]:
        if self._writer is not None:
            self._flush()
            with folders.naming(self._paths[-1]):
                self._writer.close()
            self._writer = None
        return self._paths

    def _flush(self) -> None:
        waiting, self._waiting = self._waiting, []
        if waiting and self._writer is not None:
            with folders.naming(self._paths[-1]):
                self._writer.write_table(pa.Table.from_batches(waiting))

    def _open(self, first: int) -> None:
        path = self._folder / f"{self._number:05d}{f'_{first:09d}' if first else ''}.parquet"
        if self._writer is not None and path == self._paths[-1]:
            return
        self.close().append(path)
        self._folder.mkdir(exist_ok=True)
        noisy = [f.name for f in self._schema if f.type == _FLOAT and f.name != "committed"]
        rising = [name for name in ("round", "sent") if name in self._schema.names]
        repeats = "to" in self._schema.names  # a claim's values mostly do, for each neighbor
        encodings = dict.fromkeys(noisy, "PLAIN" if repeats else "BYTE_STREAM_SPLIT")
        encodings |= dict.fromkeys(rising, "DELTA_BINARY_PACKED")
        self._writer = tables.writer(
            path,
            self._schema,
            store_schema=False,  # so that readers see plain strings
            use_dictionary=[name for name in self._schema.names if name not in encodings],
            column_encoding=encodings,
            compression="zstd",
            compression_level=3,
            write_statistics=["round"],
            **_LONG_PAGES,
        )
