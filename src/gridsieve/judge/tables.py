"""Read one island's rows from a Parquet table, a span of rounds at a time.

Nothing depends on how the table is split into files or on the order of its rows. Row groups
are picked by their statistics and kept only while their rounds are wanted, so a table as the
engines write it is read once, in flat memory, and any other costs more but reads the same.
"""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.judge.terms import NEVER, Array

Rows = dict[str, Array]
UNKNOWN = -1  # the code of a word that the reader was not given


class Group(NamedTuple):
    """A row group, and the rounds that it may hold."""

    first: int
    last: int
    path: Path
    number: int


@contextmanager
def reading(path: Path, folder: Path, problems: list[str]) -> Iterator[None]:
    """Turn a failure to read this file into a line among the problems."""
    name = path.relative_to(folder)
    try:
        yield
    except FileNotFoundError:
        problems.append(f"{name} is missing")
    except KeyError as error:
        problems.append(f"{name} lacks a column: {error}")
    except (OSError, ValueError, TypeError, pa.ArrowException) as error:
        problems.append(f"{name} is damaged: {str(error).strip().partition(chr(10))[0]}")


def files(table: Path) -> list[Path]:
    """A table's files. Like pyarrow, leave out those whose names start with a dot or a bar."""
    if not table.is_dir():
        return [table]
    return sorted(path for path in table.rglob("[!._]*") if path.is_file())


def records(table: Path, columns: Sequence[str], problems: list[str]) -> Iterator[tuple[Any, ...]]:
    """The rows of a small table."""
    for path in files(table):
        with reading(path, table.parent, problems), _open(path) as file:
            for batch in file.iter_batches(columns=list(columns), use_threads=False):
                yield from zip(*(batch.column(name).to_pylist() for name in columns), strict=True)


def locate(table: Path, key: str, islands: list[str], problems: list[str]) -> list[list[Group]]:
    """For each island, the row groups whose column ``key`` may name a node of it."""
    found: list[list[Group]] = [[] for _ in islands]
    prefixes = sorted((f"{name}/", number) for number, name in enumerate(islands))
    for path in files(table):
        with reading(path, table.parent, problems):
            metadata = pq.read_metadata(path)
            place = {name: at for at, name in enumerate(metadata.schema.names)}
            for number in range(metadata.num_row_groups):
                group = metadata.row_group(number)
                first, last = _bounds(group.column(place["round"]), 0, NEVER)
                low, high = _bounds(group.column(place[key]), "", chr(0x10FFFF))
                start = bisect_left(prefixes, (low.partition("/")[0] + "/",))
                for prefix, island in prefixes[start if "/" in low else 0 :]:
                    if prefix > high:
                        break
                    found[island].append(Group(int(first), int(last), path, number))
    return found


class Cursor:
    """An island's rows of one table, for spans of rounds that move forward."""

    def __init__(
        self,
        folder: Path,
        groups: list[Group],
        numbers: Sequence[str],
        words: Mapping[str, Mapping[str, int]],
    ) -> None:
        """``words`` gives each text column's codes. The first picks the island's rows."""
        self.problems: list[str] = []
        self._folder = folder
        self._waiting = sorted(groups, reverse=True)
        self._loaded: list[tuple[Group, Rows]] = []
        self._numbers = numbers
        self._words = words
        self._file: tuple[Path, pq.ParquetFile] | None = None
        self._none = {name: np.empty(0, np.int64) for name in ("round", *words)} | {
            name: np.empty(0) for name in numbers
        }

    def between(self, start: int, stop: int) -> Rows:
        """The rows of these rounds, in the order of the files. Nulls come as NaN."""
        self._loaded = [(group, rows) for group, rows in self._loaded if group.last >= start]
        while self._waiting and self._waiting[-1].first < stop:
            group = self._waiting.pop()
            with reading(group.path, self._folder, self.problems):
                self._loaded.append((group, self._decode(group)))
        if not self._waiting:
            self._file = None
        parts = [
            _select(rows, (rows["round"] >= start) & (rows["round"] < stop))
            for _, rows in sorted(self._loaded, key=lambda pair: (pair[0].path, pair[0].number))
        ] or [self._none]
        if len(parts) == 1:
            return parts[0]
        return {name: np.concatenate([part[name] for part in parts]) for name in self._none}

    def _decode(self, group: Group) -> Rows:
        if self._file is None or self._file[0] != group.path:
            self._file = group.path, _open(group.path, list(self._words))
        table = self._file[1].read_row_group(group.number, list(self._none), use_threads=False)
        rows = {name: _codes(table.column(name), codes) for name, codes in self._words.items()}
        for name in ("round", *self._numbers):
            rows[name] = np.asarray(table.column(name).to_numpy(), np.float64)
        rows["round"] = np.fmin(np.fmax(rows["round"], -1), NEVER).astype(np.int64)
        return _select(rows, rows[next(iter(self._words))] != UNKNOWN)


def _open(path: Path, words: list[str] | None = None) -> pq.ParquetFile:
    return pq.ParquetFile(
        path, read_dictionary=words, pre_buffer=False, page_checksum_verification=True
    )


def _bounds(column: Any, low: Any, high: Any) -> tuple[Any, Any]:
    statistics = column.statistics
    if statistics is None or not statistics.has_min_max:
        return low, high
    return statistics.min, statistics.max


def _select(rows: Rows, wanted: Array) -> Rows:
    return rows if wanted.all() else {name: values[wanted] for name, values in rows.items()}


def _codes(column: Any, codes: Mapping[str, int]) -> Array:
    parts = [np.empty(0, np.int64)]
    for chunk in column.chunks:
        if not len(chunk):
            continue
        if not pa.types.is_dictionary(chunk.type):
            raise TypeError(f"a column of names holds {chunk.type}")
        known = [codes.get(word, UNKNOWN) for word in chunk.dictionary.to_pylist()]
        indices = chunk.indices.fill_null(-1) if chunk.null_count else chunk.indices
        parts.append(np.array([*known, UNKNOWN])[indices.to_numpy()])
    return np.concatenate(parts)
