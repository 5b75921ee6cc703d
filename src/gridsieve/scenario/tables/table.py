"""Tables as people, spreadsheets and other programs save them: CSV or Parquet.

A CSV file's header is the first row that its reader knows, under any of the usual separators, so
titles above it do no harm. A number that could be read in two ways is refused, never guessed.
"""

from __future__ import annotations

import copy
import csv
import math
import re
from bisect import bisect, bisect_left
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gridsieve.errors import InputError
from gridsieve.scenario import limits, parquet
from gridsieve.scenario.place import Place, decoded, read_bytes, shown
from gridsieve.scenario.tables import csv_rows, units
from gridsieve.scenario.tables.cells import (
    BLANK,
    EITHER_WAY,
    UNKNOWN,
    as_toml,
    decimal_marks,
    find,
    has_digit,
    is_number,
    is_values,
    listed,
    plain,
    telling_marks,
    tidy,
    without_index_name,
)
from gridsieve.system.unpacking import Allowance

_HEAD_CHARACTERS = 2**22  # hold those rows
_BULK_BYTES = 2**18  # from here on, Arrow's reader is worth a try
_ROW_BYTES = 32  # that a reader works with, for a row's time and round
_SAMPLE_CELLS = 20_000  # looked at to learn the decimal mark
_UNIT_COLUMN = re.compile(r"(eng(ineering)?)?units?(ofmeasure(ment)?)?|uom|einheit|measurement")


HoleKind = Literal["empty line", "empty cells", "comment"]


class TooManyRows(InputError):
    """A table has more rows than its reader takes."""


class Hole(NamedTuple):
    """A line between rows that is empty or commented out."""

    row: int  # the one that follows it
    line: int
    kind: HoleKind
    cells: list[str]  # of a comment, without its mark


class Table:
    """A file's cells. Rows and columns are counted from 0.

    `fit` says how well a row would do as the header: 1 if it will, and less the more it lacks.
    With `footer`, text without numbers that follows an empty line at the end is skipped.
    A row that begins with one of the `names` is no comment, even if that begins with ``#``.
    If the table is `headed` by name, even a row of numbers under a title can be that header.
    """

    def __init__(
        self,
        path: Path,
        fit: Callable[[list[str]], float],
        notify: Callable[[str], None],
        *,
        decimal: str | None = None,
        footer: bool = False,
        names: Collection[str] = (),
        most_rows: int | None = None,
        headed: bool = False,
    ) -> None:
        self.place, self._notify, self._decimal = Place(str(path)), notify, decimal
        self._names, self._most_rows, self._headed = names, most_rows, headed
        self._learned: dict[tuple[int, ...], set[str]] = {}
        self.holes: list[Hole] = []
        self.units: dict[int, str] = {}  # by column, from rows under the header
        self.durations: set[int] = set()  # columns whose type says that they are seconds
        self.periods: set[int] = set()  # and those that count pandas' periods
        self._separator, self._row_word = ",", "line"
        self._range: range | None = None  # pandas' index, where no column holds it
        self._columns: Sequence[Any]
        self._lines: Sequence[int]
        content = read_bytes(path)
        if path.suffix.lower() == ".parquet":
            self._read_parquet(content)
        else:
            try:
                self._read_csv(content, fit, footer)
            except csv.Error as error:
                cause = f"not a CSV table: {error}; check its double quotes"
                raise self.place.error(cause) from None

    @property
    def rows(self) -> int:
        return len(self._lines)

    def at(self, row: int, column: int | None = None) -> Place:
        place = Place(self.place.file, f"{self._row_word} {self._lines[row]}")
        return place if column is None else place / (self.headings[column] or "the index")

    def note(self, text: str) -> None:
        self._notify(f"{self.place.file}: {text}")

    def column(self, heading: str) -> int:
        """The column with this heading. A heading may be written without its styling."""
        found = find(heading, self.headings)
        if not found and not heading and self._range is not None:  # it counts only if it is named
            self.headings.append("")
            self._columns = [*self._columns, pa.chunked_array([self._range], pa.int64())]
            return len(self.headings) - 1
        if not found:
            raise self.place.unknown("column", heading, self.headings)
        if found[1:] and heading:
            raise self.place.error(f"the header has the column {shown(heading)} twice")
        return found[0]

    def labels(self) -> list[str]:
        """Each row's label in pandas' index. Empty if the table was saved without one."""
        for column in (*find("", self.headings), *find("index", self.headings)):
            return self.texts(column)
        return list(map(str, self._range or ()))

    def require_rows(self) -> None:
        if not self.rows:
            raise self.place.error("the table has a header but no rows")

    def only(self, rows: Sequence[int]) -> Table:
        """The table without its other rows."""
        part = copy.copy(self)
        part._columns = [
            pa.nulls(len(rows)) if pa.types.is_nested(cells.type) else cells.take(rows)
            for cells in self._columns
        ]
        part._lines, part._learned = [self._lines[row] for row in rows], {}
        part.holes = [hole._replace(row=bisect_left(rows, hole.row)) for hole in self.holes]
        return part

    def take_units(
        self, quantities: Collection[int], times: Collection[int] = (), counted: bool = False
    ) -> None:
        """Set aside the first rows that have no number, but these columns' units or a dash.

        So is a row of other words that has no time. Where rows are `counted`, one of dashes could
        as well be a gap.
        """
        while self._row_word == "line" and self.rows:
            cells = [(cells[0].as_py() or "").strip() for cells in self._columns]
            words = {
                at: cell
                for at, cell in enumerate(cells)
                if tidy(cell).strip("()[]") not in (*BLANK, *UNKNOWN)
            }
            known = {
                at
                for at, word in words.items()
                if any(units.named(word, meant) for meant in units.SYMBOLS)
            }
            clock = "".join(words.get(at, "") for at in times if at not in known)
            last = "".join(self._columns[at][-1].as_py() or "" for at in times)
            timeless = times and (not clock or (has_digit(last) and not has_digit(clock)))
            dashed = any(tidy(cell).strip("()[]") == "-" for cell in cells)
            dashes = dashed and not words.keys() - (times if timeless else ())
            if dashes and counted:
                cause = "write NaN if this row is a gap, and delete it if it is no step"
                raise self.at(0).error(cause)
            stated = known & {*quantities, *times} and not re.search(r"\d:\d", clock)
            labels = timeless and words.keys() - times
            if any(map(is_number, cells)) or not (dashes or stated or labels):
                return
            self.note(f"took {self.at(0).key} for the columns' units or labels")
            for at, word in words.items():
                if known.intersection(quantities) or at in known or units.stated(word, "power"):
                    self.units.setdefault(at, word)
            self._columns, self._lines = [cells[1:] for cells in self._columns], self._lines[1:]
            self.holes = [hole._replace(row=hole.row - 1) for hole in self.holes if hole.row]
            self.require_rows()

    def unit(
        self, column: int, meant: units.Quantity, heading: str, nameless: bool = False
    ) -> units.Unit | None:
        """The unit that a row of units gives a column, or else the one in this heading for it."""
        if word := self.units.get(column):
            unit = units.stated(f"({word.strip('()[]')})", meant)
            return unit or units.named(word) or units.Unit(word, "unknown")
        return units.stated(heading, meant, nameless)

    def units_in(self, columns: Iterable[int], rows: Sequence[int]) -> list[units.Unit]:
        """The known units that these rows have, in any of these columns that is one of units."""
        found = [at for at in columns if _UNIT_COLUMN.fullmatch(plain(self.headings[at]))]
        words = {word for at in found if rows for word in self.texts(at, rows)}
        return [unit for unit in map(units.named, sorted(words)) if unit]

    def ignore(self, columns: Iterable[int]) -> None:
        names = [
            shown(self.headings[at]) if self.headings[at] else f"number {at + 1}"
            for at in columns
            if self.headings[at] or (at and self._row_word == "line" and any(self.cells(at)))
        ]
        if names:
            self.note(f"ignored the columns {listed(names)}")

    def cells(self, column: int, rows: Sequence[int] | None = None) -> list[str | None]:
        """A column as text, or these rows of it. None is where a row ended early."""
        try:
            values = self._columns[column]
            values = (values if rows is None else values.take(list(rows))).cast(pa.string())
        except pa.ArrowException:
            cause = f"the column {shown(self.headings[column])} holds neither text nor numbers"
            raise self.place.error(cause) from None
        if self._row_word == "row":
            values = values.fill_null("")
        distinct = values.unique()  # a long log repeats its names and its times
        texts = np.array([cell and cell.strip() for cell in distinct.to_pylist()], object)
        return list(texts[pc.index_in(values, distinct).to_numpy()].tolist())

    def texts(self, column: int, rows: Sequence[int] | None = None) -> list[str]:
        """A column that may hold anything. Bytes, lists and records have no text."""
        try:
            return [cell or "" for cell in self.cells(column, rows)]
        except InputError:
            return []

    def whole(self, cell: str | None, row: int, column: int) -> str:
        if cell is None:
            cause = "missing: the row is cut short; end it with separators if its cells are empty"
            raise self.at(row, column).error(cause)
        return cell

    def number(
        self, cell: str, row: int, column: int, unit: str = "", quantities: tuple[int, ...] = ()
    ) -> float | None:
        """A cell's number: None if it is blank, NaN if unknown. The unit may follow the number.

        Only the columns of `quantities`, or else the cell's own, can settle its decimal mark.
        """
        text = tidy(cell)
        if text in BLANK or text in UNKNOWN:
            return None if text in BLANK else math.nan
        percent = unit == "%" and text.endswith(unit)
        text = text.removesuffix(unit).rstrip()
        given = self._decimal if self._is_text(column) else "."
        marks = [mark for mark in decimal_marks(text) if given in (None, mark)]
        if not marks:
            raise self.at(row, column).error(f"expected a number, got {shown(cell)}")
        mark = marks[0]
        if marks[1:] and (either := EITHER_WAY.fullmatch(text)):
            mark = either[1]
            if self._known_marks(quantities or (column,)) != {mark}:
                whole, decimal = text.replace(mark, ""), text.replace(mark, ".") + "0"
                raise self.at(row, column).error(
                    f"{shown(cell)} can be read in two ways; write {whole} or {decimal}, or "
                    'give the decimal mark with the file, as decimal = "." or ","'
                )
        grouping = "., '".replace(mark, "")
        return float(text.translate(str.maketrans(mark, ".", grouping))) / (100 if percent else 1)

    def numbers(
        self,
        column: int,
        unit: str = "",
        quantities: tuple[int, ...] = (),
        gaps: Collection[str] | None = None,
    ) -> NDArray[np.float64]:
        """A whole column, with NaN where it is blank, unknown or one of the words for `gaps`."""
        values, marks = self._columns[column], self._known_marks(quantities or (column,))
        if not self._is_text(column):
            plain_numbers = None if pa.types.is_temporal(values.type) else values
        elif values.null_count or len(marks) != 1 or gaps:
            plain_numbers = None
        elif marks == {"."}:
            plain_numbers = values
        else:  # a point there would be no decimal mark, so spoil it
            plain_numbers = pc.replace_substring(pc.replace_substring(values, ".", "!"), ",", ".")
        try:
            if plain_numbers is not None:
                return np.asarray(plain_numbers.cast(pa.float64(), safe=False), np.float64)
        except pa.ArrowException:
            pass  # some cell needs a closer look
        known: dict[str | None, float | None] = {}
        cells, words = self.cells(column), {tidy(word) for word in gaps or ()}
        for row, cell in enumerate(cells):
            if cell not in known:
                text = self.whole(cell, row, column)
                try:
                    gap = tidy(text) in words
                    known[cell] = None if gap else self.number(text, row, column, unit, quantities)
                except InputError as error:
                    if gaps is None or (has_digit(text) and not text.startswith("#")):
                        raise
                    advice = f"if it marks a gap, give the profile missing = {as_toml(*gaps, text)}"
                    raise InputError(f"{error}; {advice}") from None
        return np.array([known[cell] for cell in cells], np.float64)

    def has_numbers(self, column: int) -> bool:
        return any(map(is_number, self.texts(column)))

    def _is_text(self, column: int) -> bool:
        """Parquet's other types have no decimal mark of their own."""
        return bool(self._columns[column].type == pa.large_string()) or self._row_word == "line"

    def _known_marks(self, columns: tuple[int, ...]) -> set[str]:
        """The decimal marks that these columns are known to use."""
        if self._decimal:
            return {self._decimal}
        if columns not in self._learned:
            own = [self._columns[at] for at in columns if self._is_text(at)]
            rows = max(3, _SAMPLE_CELLS // len(columns))
            found = telling_marks(cells[:rows] for cells in own)
            if not found:  # among commas, a decimal comma would have shown
                found = {"."} if self._separator == "," else telling_marks(map(pc.unique, own))
            self._learned[columns] = found
        return self._learned[columns]

    def _check_length(self, rows: int) -> None:
        if self._most_rows is not None and rows > self._most_rows:
            raise TooManyRows(f"{self.place.file}: more than {self._most_rows:,} rows")

    def _read_parquet(self, content: bytes) -> None:
        try:
            file = pq.ParquetFile(pa.BufferReader(content))
            self._check_length(file.metadata.num_rows)
            groups = map(file.metadata.row_group, range(file.num_row_groups))
            Allowance(self.place.file).spend(
                len(content), (_ROW_BYTES * g.num_rows for g in groups)
            )
            most = limits.FILE_BYTES if self._most_rows is None else limits.UNPACKED_GRID_BYTES
            table = parquet.unpack(file, most, self.place)
        except (pa.ArrowException, OSError) as error:
            raise self.place.error(f"not a Parquet table: {error}") from None
        match table.schema.pandas_metadata:
            case {"index_columns": [{"start": int(), "stop": int(), "step": int()} as index]}:
                labels = range(index["start"], index["stop"], index["step"] or 1)
                if len(labels[: table.num_rows + 1]) == table.num_rows:
                    self._range = labels
                    if index.get("name") not in (None, *table.column_names):
                        table = table.add_column(0, str(index["name"]), pa.array(labels))
        headings = without_index_name(table.column_names)
        order = sorted(range(len(headings)), key=lambda at: bool(headings[at]))  # the index first
        self.headings, columns = [headings[at] for at in order], table.select(order).columns
        for at, values in enumerate(columns):
            field = table.field(order[at])
            if "pandas.period" in f"{field.type} {field.metadata}":  # as pandas is loaded or not
                self.periods.add(at)
            if unit := (field.metadata or {}).get(b"unit") or (field.metadata or {}).get(b"units"):
                self.units[at] = unit.decode(errors="replace")
            if re.search("string|binary|json", str(values.type)):  # text, of whichever type
                with suppress(pa.ArrowException):
                    columns[at] = values.cast(pa.large_string())
            elif pa.types.is_dictionary(values.type):
                columns[at] = values.cast(values.type.value_type)
            elif pa.types.is_duration(values.type):
                counts = values.cast(pa.int64()).cast(pa.float64(), safe=False)
                columns[at] = pc.divide(counts, round(1 / units.SECONDS_IN[values.type.unit]))
                self.durations.add(at)
        self._columns, self._lines = columns, range(1, table.num_rows + 1)
        self._row_word = "row"

    def _read_csv(self, content: bytes, fit: Callable[[list[str]], float], footer: bool) -> None:
        head = decoded(content, self.place)[:_HEAD_CHARACTERS]
        if not (header := csv_rows.header(head, fit, self._headed)):
            raise self.place.error("the table is empty")
        self._separator, above, header_line, written = header
        self.headings = without_index_name(written)
        large = len(content) >= _BULK_BYTES and self._most_rows is None
        if not large or not self._read_in_bulk(content, header_line):
            self._read_rows(islice(csv_rows.records(content, self._separator), above, None), footer)

    def _read_in_bulk(self, content: bytes, header_line: int) -> bool:
        """Read a large file that has nothing but full rows. False if it has anything else."""
        if b' "' in content:  # Arrow takes a quote after a space for part of the text
            return False
        names = [str(column) for column in range(len(self.headings))]
        try:
            table = pyarrow.csv.read_csv(
                pa.BufferReader(content),
                pyarrow.csv.ReadOptions(
                    skip_rows=header_line, column_names=names, block_size=2**24
                ),
                pyarrow.csv.ParseOptions(delimiter=self._separator, ignore_empty_lines=False),
                pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
            )
        except pa.ArrowInvalid:
            return False
        first = [(cell or "").strip() for cell in table[0].to_pylist()]
        while first and not first[-1] and not any(c[len(first) - 1].as_py() for c in table.columns):
            first.pop()
        if any(not cell or cell.startswith("#") or cell == self.headings[0] for cell in first):
            return False
        self._columns = table.slice(0, len(first)).columns
        self._lines = range(header_line + 1, header_line + 1 + len(first))
        return True

    def _read_rows(self, records: Iterable[tuple[int, str, list[str]]], footer: bool) -> None:
        width = csv_rows.filled(self.headings)
        repeated = None if is_values(self.headings) else self.headings
        kept: dict[int, list[str]] = {}  # by line
        comments: dict[int, list[str]] = {}
        empty: dict[int, bool] = {}  # whether it lacks even separators
        for line, text, cells in records:
            if not any(cells):
                empty[line] = not text.strip(" \r\n")
            elif csv_rows.is_comment(text, cells, self._names):
                comments[line] = cells
            elif cells != repeated:
                kept[line] = cells
            self._check_length(len(kept) + len(comments))
        kept |= self._hashed_names(comments, kept.values())
        lines = sorted(kept)
        rows = [kept[line] for line in lines]
        for line, bare in empty.items():
            kind: HoleKind = "empty line" if bare else "empty cells"
            self.holes.append(Hole(bisect(lines, line), line, kind, []))
        breaks = {hole.row for hole in self.holes}  # the rows that follow an empty line
        for line, (first, *others) in comments.items():
            row, cells = bisect(lines, line), [first.lstrip("# "), *others]
            if line not in kept and row < len(rows) and csv_rows.is_like(cells, rows[row], width):
                self.holes.append(Hole(row, line, "comment", cells))
        self.holes.sort(key=lambda hole: hole.line)
        end = len(rows)
        while footer and end and not any(map(is_number, rows[end - 1])):
            end -= 1
        if end and (starts := breaks.intersection(range(end, len(rows)))):
            self.note(f"skipped the footer, from line {lines[min(starts)]} on")
            del rows[min(starts) :], lines[min(starts) :]
        self._lines, self.holes = lines, [hole for hole in self.holes if hole.row < len(rows)]
        for row, cells in enumerate(rows):
            if any(cells[width:]):
                raise self.at(row).error(
                    f"more cells than the header's {width}; put a value that has "
                    f"a {self._separator!r} in it between double quotes"
                )
        self._columns = [
            pa.chunked_array([[row[at] if at < len(row) else None for row in rows]], pa.string())
            for at in range(len(self.headings))
        ]

    def _hashed_names(
        self, comments: dict[int, list[str]], rows: Collection[list[str]]
    ) -> dict[int, list[str]]:
        """The rows such as ``#1,hill`` whose ``#`` is part of a name, and no comment's mark.

        So it is if there is no other row, or before a number in a column of words.
        """
        hashed = {n: c for n, c in comments.items() if any(c[1:]) and c[0][1:2] not in " #"}
        words = not hashed or not any(re.match(r"[+-]?\d", cells[0]) for cells in rows)
        named = {n: c for n, c in hashed.items() if not rows or (words and c[0][1].isdigit())}
        if skipped := [f"line {line}" for line in hashed if line not in named]:
            self.note(
                f"skipped as comments: {listed(skipped)}; "
                "a name that begins with # needs double quotes"
            )
        return named
