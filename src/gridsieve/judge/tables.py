"""Read one island's rows from a Parquet table, a span of rounds at a time.

Nothing depends on how the table is split into files or on the order of its rows. Row groups
are picked by what they hold and kept only while their rounds are wanted, so a table as the
engines write it is read once, in flat memory, and any other costs more but reads the same.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.judge.terms import NEVER, Array
from gridsieve.runfolder.damage import Damage, raise_or_collect
from gridsieve.runfolder.manifest import table_files
from gridsieve.runfolder.tables import SMALL, groups_with_room, reader, require_room
from gridsieve.scenario.limits import NAME_BYTES
from gridsieve.scenario.model import Event
from gridsieve.scenario.parquet import CELL_BYTES, coded_sizes, column_chunk
from gridsieve.system.unpacking import Allowance

Rows = dict[str, Array]
UNKNOWN = -1  # the code of a word that the reader was not given
_HIT_BYTES = 3 * NAME_BYTES  # its island, its bus, and the rest of its row


class Group(NamedTuple):
    """A row group, and the rounds that it may hold."""

    first: int
    last: int
    path: Path
    number: int
    rows: int
    file_bytes: int


@contextmanager
def reading(path: Path, folder: Path, problems: list[Damage] | None = None) -> Iterator[None]:
    """A failure to read this file is an error that names it, unless ``problems`` collects it."""
    try:
        yield
        return
    except FileNotFoundError:
        predicate = "is missing"
    except KeyError as error:
        predicate = f"lacks a column: {error}"
    except (OSError, ValueError, TypeError, OverflowError, pa.ArrowException) as error:
        predicate = "is damaged: " + str(error).strip().partition("\n")[0]
    raise_or_collect(folder, [Damage.of(path.relative_to(folder), predicate)], problems)


def whole(value: Any) -> int | None:
    """A round that may be null. A table that went through pandas has floats there."""
    return None if value is None or value != value else min(int(value), NEVER)


def records(
    table: Path, columns: Sequence[str], problems: list[Damage], events: Iterable[Event] = ()
) -> Iterator[tuple[Any, ...]]:
    """The rows of a small table. It has room for one more for each node of these events."""
    allowance = Allowance(table, sum(len(event.named) for event in events) * _HIT_BYTES)
    paths = []
    for path in table_files(table):
        with reading(path, table.parent, problems):
            require_room(path, allowance=allowance)
            paths.append(path)
    for path in paths:
        with reading(path, table.parent, problems), _open(path) as file:
            for batch in file.iter_batches(columns=list(columns), use_threads=False):
                yield from zip(*(batch.column(name).to_pylist() for name in columns), strict=True)


def numbers(table: Path, column: str) -> Array:
    """A whole column of an intact table, in the order of its files. Nulls come as NaN."""
    parts = (_open(path).read([column], use_threads=False) for path in table_files(table))
    return np.concatenate([_numbers(part.column(column)) for part in parts])


def locate(
    table: Path, key: str, problems: list[Damage] | None = None, altered: Container[Path] = ()
) -> dict[str, list[Group]]:
    """By island, the row groups whose column ``key`` may name a node of it.

    Files that are known to be ``altered`` stay shut.
    """
    found: dict[str, list[Group]] = defaultdict(list)
    for path in (path for path in table_files(table) if path not in altered):
        with reading(path, table.parent, problems), _coded(path, [key], [key]) as file:
            size, columns = path.stat().st_size, range(file.metadata.num_columns)
            place = {name: at for at, name in enumerate(file.schema.names)}["round"]
            groups = groups_with_room(path) if table.stem in SMALL else range(file.num_row_groups)
            for number in groups:
                rounds: Any = column_chunk(file, number, place).statistics
                span = (rounds.min, rounds.max) if rounds and rounds.has_min_max else (0, NEVER)
                Allowance(path).spend(size, coded_sizes(file, [number], columns))
                names = file.read_row_group(number, [key], use_threads=False).column(key)
                group = Group(int(span[0]), int(span[1]), path, number, len(names), size)
                words = (
                    word for part in _dictionaries(names) for word in part.dictionary.to_pylist()
                )
                for island in {word.partition("/")[0] for word in words}:
                    found[island].append(group)
    return found


class Cursor:
    """An island's rows of one table, for spans of rounds that move forward."""

    def __init__(
        self,
        folder: Path,
        groups: list[Group],
        numbers: Sequence[str],
        words: Mapping[str, Mapping[str, int]],
        optional: Container[str] = (),
    ) -> None:
        """``words`` gives each text column's codes. The first picks the island's rows.

        Those of the numbers that are ``optional`` are NaN in a file that lacks them.
        """
        self.problems: list[Damage] = []
        self._folder = folder
        self._waiting = sorted(groups, reverse=True)
        self._loaded: list[tuple[Group, Rows]] = []
        self._numbers, self._optional = numbers, optional
        self._words = words
        self._file: tuple[Path, pq.ParquetFile] | None = None
        self._none = _no_rows(numbers, words)

    def between(self, start: int, stop: int) -> Rows:
        """The rows of these rounds, in the order of the files. Nulls come as NaN."""
        self._loaded = [(group, rows) for group, rows in self._loaded if group.last >= start]
        due = []
        while self._waiting and self._waiting[-1].first < stop:
            due.append(self._waiting.pop())
        if due:
            held = [*due, *(group for group, _ in self._loaded)]
            packed = sum({group.path: group.file_bytes for group in held}.values())
            sizes = (group.rows * len(self._none) * CELL_BYTES for group in held)
            Allowance(due[0].path).spend(packed, sizes)
        for group in due:
            with reading(group.path, self._folder, self.problems):
                self._loaded.append((group, self._decode(group)))
        if not self._waiting:
            self._file = None
        parts = [
            within(rows, start, stop)
            for _, rows in sorted(self._loaded, key=lambda pair: (pair[0].path, pair[0].number))
        ] or [self._none]
        return joined(parts)

    def _decode(self, group: Group) -> Rows:
        if self._file is None or self._file[0] != group.path:
            self._file = group.path, _coded(group.path, list(self._words), self._none)
        table = self._file[1].read_row_group(group.number, list(self._none), use_threads=False)
        return decoded(table, self._numbers, self._words, self._optional)


def decoded(
    table: pa.Table,
    numbers: Sequence[str],
    words: Mapping[str, Mapping[str, int]],
    optional: Container[str] = (),
) -> Rows:
    """A table's rows of one island, as a ``Cursor`` with these arguments gives them."""
    if not len(table) and {"round", *numbers, *words}.issubset(table.column_names):
        return _no_rows(numbers, words)
    rows = {name: _codes(table.column(name), codes) for name, codes in words.items()}
    for name in ("round", *numbers):
        absent = name in optional and name not in table.column_names
        rows[name] = np.full(len(table), np.nan) if absent else _numbers(table.column(name))
    rows["round"] = np.fmin(np.fmax(rows["round"], -1), NEVER).astype(np.int32)
    return _select(rows, rows[next(iter(words))] != UNKNOWN)


def _no_rows(numbers: Sequence[str], words: Iterable[str]) -> Rows:
    whole = {name: np.empty(0, np.int32) for name in ("round", *words)}
    return whole | {name: np.empty(0) for name in numbers}


def within(rows: Rows, start: int, stop: int) -> Rows:
    if not len(rows["round"]):
        return rows
    return _select(rows, (rows["round"] >= start) & (rows["round"] < stop))


def joined(parts: Sequence[Rows]) -> Rows:
    parts = [part for part in parts if len(part["round"])] or parts[:1]
    if len(parts) == 1:
        return parts[0]
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def _open(path: Path, words: list[str] | None = None) -> pq.ParquetFile:
    return reader(path, read_dictionary=words, pre_buffer=False, page_checksum_verification=True)


def _coded(path: Path, words: list[str], wanted: Container[str]) -> pq.ParquetFile:
    """The file, if none of the wanted columns would spell a text out for each row."""
    file = _open(path, words)
    for leaf in map(file.schema.column, range(file.metadata.num_columns)):
        name = leaf.path.partition(".")[0]
        if leaf.physical_type == "BYTE_ARRAY" and name in wanted and leaf.path not in words:
            raise TypeError(f"its column {name} has the wrong type")
    return file


def _select(rows: Rows, wanted: Array) -> Rows:
    first, count = int(wanted.argmax()) if len(wanted) else 0, np.count_nonzero(wanted)
    span = slice(first, first + count)  # rows that lie together need no copy
    picked = span if wanted[span].all() else wanted
    return {name: values[picked] for name, values in rows.items()}


def _dictionaries(column: Any) -> Iterator[Any]:
    for part in column.chunks:
        if len(part):
            part = part.dictionary_encode() if part.type == pa.string() else part
            if not pa.types.is_dictionary(part.type) or part.dictionary.type == pa.binary():
                raise TypeError(f"a column of names holds {part.type}")
            yield part


def _codes(column: Any, codes: Mapping[str, int]) -> Array:
    parts = []
    for part in _dictionaries(column):
        known = [codes.get(word, UNKNOWN) for word in part.dictionary.to_pylist()]
        parts.append(np.array([*known, UNKNOWN], np.int32).take(as_numpy(part.indices, UNKNOWN)))
    return _joined(parts, np.int32)


def _numbers(column: Any) -> Array:
    if column.type == pa.bool_():
        return np.array(column.to_pylist(), float)
    return _joined([as_numpy(part, np.nan) for part in column.chunks if len(part)], np.float64)


def _joined(parts: list[Array], kind: type) -> Array:
    if len(parts) == 1:
        return parts[0].astype(kind, copy=False)
    return np.concatenate([np.empty(0, kind), *parts])


def as_numpy(array: Any, null: float) -> Array:
    """An array's values in NumPy. ``to_numpy`` would import pandas, which takes half a second."""
    if array.null_count == len(array):
        return np.full(len(array), null)
    validity, data = array.buffers()[:2]
    values = np.from_dlpack(
        pa.Array.from_buffers(array.type, len(array), [None, data], 0, array.offset)
    )
    if not array.null_count:
        return values
    valid = np.unpackbits(np.frombuffer(validity, np.uint8), bitorder="little")
    return np.where(valid[array.offset : array.offset + len(array)], values, null)
