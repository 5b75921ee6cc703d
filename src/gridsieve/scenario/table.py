"""Tables as people, spreadsheets and other programs save them: CSV or Parquet.

A CSV file's header is the first row that its reader knows, under any of the usual separators, so
titles above it do no harm. A number that could be read in two ways is refused, never guessed.
"""

from __future__ import annotations

import csv
import io
import math
import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import cache, cached_property
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gridsieve.scenario.place import Place, decoded, read_bytes, shown

if TYPE_CHECKING:
    from _csv import Reader

KW_IN = {"w": 0.001, "kw": 1.0, "mw": 1000.0}
BLANK = ("", "-", "none")  # there is no such thing
UNKNOWN = ("n/a", "#n/a", "na", "nan", "null", "?")  # there is, but nobody knows its size

_SEPARATORS = ",;\t|"
_HEADER_WITHIN = 100  # rows
_HEAD_CHARACTERS = 2**22  # hold those rows
_BULK_BYTES = 2**18  # from here on, Arrow's reader is worth a try
_SAMPLE_CELLS = 20_000  # looked at to learn the decimal mark
_EITHER_WAY = re.compile(r"[+-]?[1-9]\d{0,2}([.,])\d{3}")  # 1.234, or 1234
_NUMBERS = {
    ".": re.compile(r"[+-]?(?:(?:[1-9]\d{0,2}(?:[, ']\d{3})+|\d+)(?:\.\d*)?|\.\d+)(?:e[+-]?\d+)?"),
    ",": re.compile(r"[+-]?(?:(?:[1-9]\d{0,2}(?:[. ']\d{3})+|\d+)(?:,\d*)?|,\d+)(?:e[+-]?\d+)?"),
}
_TYPOGRAPHY = str.maketrans({0x2212: "-", 0x2013: "-", 0x2019: "'", 0xA0: " ", 0x202F: " "})


class Table:
    """A file's cells. Rows and columns are counted from 0.

    `fit` says how well a row would do as the header: 1 if it will, and less the more it lacks.
    With `footer`, text without numbers that follows an empty line at the end is skipped.
    """

    def __init__(
        self,
        path: Path,
        fit: Callable[[list[str]], float],
        notify: Callable[[str], None],
        *,
        decimal: str | None = None,
        footer: bool = False,
    ) -> None:
        self.place, self._notify, self._decimal = Place(str(path)), notify, decimal
        self._separator, self._row_word = ",", "line"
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
        self.rows = len(self._lines)

    def at(self, row: int, column: int | None = None) -> Place:
        place = Place(self.place.file, f"{self._row_word} {self._lines[row]}")
        return place if column is None else place / self.headings[column]

    def note(self, text: str) -> None:
        self._notify(f"{self.place.file}: {text}")

    def column(self, heading: str) -> int:
        """The column with this heading. A heading may be written without its styling."""
        found = find(heading, self.headings)
        if not found:
            raise self.place.unknown("column", heading, self.headings)
        if found[1:] and heading:
            raise self.place.error(f"the header has the column {shown(heading)} twice")
        return found[0]

    def require_rows(self) -> None:
        if not self.rows:
            raise self.place.error("the table has a header but no rows")

    def ignore(self, columns: Iterable[int]) -> None:
        names = [shown(self.headings[at]) for at in columns if self.headings[at]]
        if names:
            self.note(f"ignored the columns {listed(names)}")

    def cells(self, column: int) -> list[str | None]:
        """A column as text. None is where a row ended early."""
        values = self._columns[column]
        if not pa.types.is_string(values.type):
            values = values.cast(pa.string())
        if self._row_word == "row":
            values = values.fill_null("")
        return [cell and cell.strip() for cell in values.to_pylist()]

    def whole(self, cell: str | None, row: int, column: int) -> str:
        if cell is None:
            cause = "missing: the row is cut short; end it with separators if its cells are empty"
            raise self.at(row, column).error(cause)
        return cell

    def number(self, cell: str, row: int, column: int, unit: str = "") -> float | None:
        """A cell's number: None if it is blank, NaN if unknown. The unit may follow the number."""
        text = tidy(cell)
        if text in BLANK or text in UNKNOWN:
            return None if text in BLANK else math.nan
        percent = unit == "%" and text.endswith(unit)
        text = text.removesuffix(unit).rstrip()
        marks = [mark for mark in _marks(text) if self._decimal in (None, mark)]
        if not marks:
            raise self.at(row, column).error(f"expected a number, got {shown(cell)}")
        mark = marks[0]
        if marks[1:] and (either := _EITHER_WAY.fullmatch(text)):
            mark = either[1]
            if self._marks != {mark}:
                whole, decimal = text.replace(mark, ""), text.replace(mark, ".") + "0"
                raise self.at(row, column).error(
                    f"{shown(cell)} can be read in two ways; write {whole} or {decimal}, or "
                    'give the decimal mark with the file, as decimal = "." or ","'
                )
        grouping = "., '".replace(mark, "")
        return float(text.translate(str.maketrans(mark, ".", grouping))) / (100 if percent else 1)

    def numbers(self, column: int, unit: str = "") -> NDArray[np.float64]:
        """A whole column, with NaN where it is blank or unknown."""
        values = self._columns[column]
        if self._row_word == "row" and not pa.types.is_temporal(values.type):
            plain_numbers = values
        elif values.null_count or len(self._marks) != 1:
            plain_numbers = None
        elif self._marks == {"."}:
            plain_numbers = values
        else:  # a point there would be no decimal mark, so spoil it
            plain_numbers = pc.replace_substring(pc.replace_substring(values, ".", "!"), ",", ".")
        try:
            if plain_numbers is not None:
                return np.asarray(plain_numbers.cast(pa.float64()).to_numpy(), np.float64)
        except pa.ArrowException:
            pass  # some cell needs a closer look
        known: dict[str | None, float | None] = {}
        cells = self.cells(column)
        for row, cell in enumerate(cells):
            if cell not in known:
                known[cell] = self.number(self.whole(cell, row, column), row, column, unit)
        return np.array([known[cell] for cell in cells], np.float64)

    def has_numbers(self, column: int) -> bool:
        return any(_is_number(cell or "") for cell in self.cells(column))

    @cached_property
    def _marks(self) -> set[str]:
        """The decimal marks that the file is known to use."""
        if self._decimal or self._row_word == "row":
            return {self._decimal or "."}
        rows = max(3, _SAMPLE_CELLS // len(self._columns))
        cells = {tidy(cell or "") for cells in self._columns for cell in cells[:rows].to_pylist()}
        found = {marks[0] for cell in cells if len(marks := _marks(cell)) == 1}
        return found or (set() if self._separator == ";" else {"."})

    def _read_parquet(self, content: bytes) -> None:
        try:
            table = pq.ParquetFile(pa.BufferReader(content)).read()
        except (pa.ArrowException, OSError) as error:
            raise self.place.error(f"not a Parquet table: {error}") from None
        if nested := [field.name for field in table.schema if pa.types.is_nested(field.type)]:
            raise self.place.error(f"the column {shown(nested[0])} holds lists or records")
        # pandas calls an index that has no name this; in a CSV file its heading is empty.
        self.headings = [name.replace("__index_level_0__", "") for name in table.column_names]
        self._columns, self._lines = table.columns, range(1, table.num_rows + 1)
        self._row_word = "row"

    def _read_csv(self, content: bytes, fit: Callable[[list[str]], float], footer: bool) -> None:
        text = decoded(content, self.place)
        head = text[:_HEAD_CHARACTERS]
        self._separator, above, header_line, self.headings = self._header(head, fit)
        if len(content) < _BULK_BYTES or not self._read_in_bulk(content, header_line):
            reader = _reader(text, self._separator, strict=True)
            self._read_rows(reader, islice(reader, above, None), footer)

    def _header(
        self, text: str, fit: Callable[[list[str]], float]
    ) -> tuple[str, int, int, list[str]]:
        """The separator, the rows and the lines up to the header's end, and the headings."""
        readers = {separator: _reader(text, separator) for separator in _SEPARATORS}
        best, found = (-1.0, False, 0), None
        for count in range(1, _HEADER_WITHIN + 1):
            for separator, reader in readers.items():
                if any(cells := [cell.strip() for cell in next(reader, [])]):
                    score = (fit(cells), not cells[0].startswith("#"), len(set(cells) - {""}))
                    if score > best:
                        best, found = score, (separator, count, reader.line_num, cells)
            if best >= (1, True, 2):
                break
        if found is None:
            raise self.place.error("the table is empty")
        found[3][0] = found[3][0].removeprefix("# ")  # as NumPy writes a header
        return found

    def _read_in_bulk(self, content: bytes, header_line: int) -> bool:
        """Read a large file that has nothing but full rows. False if it has anything else."""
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

    def _read_rows(self, reader: Reader, rest: Iterable[list[str]], footer: bool) -> None:
        rows: list[list[str]] = []
        lines: list[int] = []
        breaks: set[int] = set()  # the rows that follow an empty line
        for raw in rest:
            cells = [cell.strip() for cell in raw]
            if not any(cells):
                breaks.add(len(rows))
            elif cells != self.headings and not _is_comment(cells):
                rows.append(cells)
                lines.append(reader.line_num)
        end = len(rows)
        while footer and end and not any(map(_is_number, rows[end - 1])):
            end -= 1
        if end and (starts := breaks.intersection(range(end, len(rows)))):
            self.note(f"skipped the footer, from line {lines[min(starts)]} on")
            del rows[min(starts) :], lines[min(starts) :]
        width = max(number for number, text in enumerate(self.headings, start=1) if text)
        self._lines = lines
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


@cache
def plain(heading: str) -> str:
    """A heading without its styling: ``Rating (kW)`` and ``rating_kw`` are both ``ratingkw``."""
    return re.sub(r"[\W_]+", "", tidy(heading))


def find(heading: str, headings: Sequence[str]) -> list[int]:
    """The columns that have exactly this heading, or else this heading in another style."""
    exact = [at for at, other in enumerate(headings) if other == heading]
    return exact or [at for at, other in enumerate(headings) if plain(other) == plain(heading)]


def speller(known: Collection[str]) -> Callable[[str], str]:
    """Gives the one known name that a name is, whatever its letter case; or else the name."""
    counts = Counter(map(_folded, known))
    by_fold = {_folded(name): name for name in known if counts[_folded(name)] == 1}
    return lambda name: name if name in known else by_fold.get(_folded(name), name)


def _folded(name: str) -> str:
    """Programs differ in how they encode an accent, and a pasted space may be a no-break one."""
    return unicodedata.normalize("NFKC", name).casefold()


def listed(words: Sequence[str]) -> str:
    return ", ".join(words[:8]) + (f" and {len(words) - 8} more" if words[8:] else "")


def tidy(cell: str) -> str:
    text = cell.strip().translate(_TYPOGRAPHY).casefold()
    return text.replace("\N{GREEK SMALL LETTER OMEGA}", "ohm")


def _reader(text: str, separator: str, strict: bool = False) -> Reader:
    lines = io.StringIO(text, newline="")
    return csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=strict)


def _is_comment(cells: list[str]) -> bool:
    """``#1,50`` may be a bus, so it stays."""
    return cells[0].startswith("#") and (not any(cells[1:]) or cells[0][1:2] in " #")


def _is_number(cell: str) -> bool:
    return bool(_marks(tidy(cell).rstrip("%kmw ")))


def _marks(text: str) -> list[str]:
    """The decimal marks under which `text` is a number."""
    return [mark for mark, pattern in _NUMBERS.items() if pattern.fullmatch(text)]
