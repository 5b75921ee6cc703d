"""CSV tables as people and spreadsheets save them.

The header is the first row that has the needed columns, under any of the usual separators, so
titles above it do no harm. A number that could be read in two ways is refused, never guessed.
"""

import csv
import io
import re
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING

from gridsieve.scenario.place import Place, read_text, shown

if TYPE_CHECKING:
    from _csv import Reader

_SEPARATORS = ",;\t|"
_HEADER_WITHIN = 30  # rows
_NO_VALUE = ("", "-", "n/a", "na", "none", "null")
_EITHER_WAY = re.compile(r"[+-]?[1-9]\d{0,2}([.,])\d{3}")  # 1.234, or 1234
_NUMBERS = {
    ".": re.compile(r"[+-]?(?:(?:[1-9]\d{0,2}(?:[, ']\d{3})+|\d+)(?:\.\d*)?|\.\d+)(?:e[+-]?\d+)?"),
    ",": re.compile(r"[+-]?(?:(?:[1-9]\d{0,2}(?:[. ']\d{3})+|\d+)(?:,\d*)?|,\d+)(?:e[+-]?\d+)?"),
}
_TYPOGRAPHY = str.maketrans({0x2212: "-", 0x2013: "-", 0x2019: "'", 0xA0: " ", 0x202F: " "})


@dataclass(frozen=True)
class Row:
    place: Place
    cells: dict[str, str]  # by column; a short row's missing cells are empty


class Table:
    """A file's rows. `aliases` maps each known heading, as `plain` spells it, to its column.

    Any other heading names a column as it is written.
    """

    def __init__(self, path: Path, needed: Collection[str], aliases: Mapping[str, str]) -> None:
        self.place = Place(str(path))
        text = read_text(path)
        try:
            separator, skipped, self.columns = self._header(text, needed, aliases)
            reader = _reader(text, separator, strict=True)
            self.headings = [cell.strip() for cell in list(islice(reader, skipped))[-1]]
            self.rows = self._rows(reader, separator)
        except csv.Error as error:
            raise self.place.error(f"not a CSV table: {error}; check its double quotes") from None
        if not self.rows:
            raise self.place.error("the table has a header but no rows")
        cells = {_tidy(cell) for row in self.rows for cell in row.cells.values()}
        marks = {marks[0] for cell in cells if len(marks := _marks(cell)) == 1}
        self._marks = marks or {"," if separator == ";" else "."}

    def number(self, row: Row, column: str, unit: str = "") -> float | None:
        """A cell's number, or None if it is empty. The column's own unit may follow the number."""
        cell = row.cells.get(column, "")
        text = _tidy(cell).removesuffix(unit).rstrip()
        if text in _NO_VALUE:
            return None
        marks = _marks(text)
        if not marks:
            raise (row.place / column).error(f"expected a number, got {shown(cell)}")
        mark = marks[0]
        if either := _EITHER_WAY.fullmatch(text):
            mark = either[1]
            if self._marks != {mark}:
                whole, decimal = text.replace(mark, ""), text.replace(mark, ".") + "0"
                cause = f"{shown(cell)} can be read in two ways; write {whole} or {decimal}"
                raise (row.place / column).error(cause)
        grouping = "., '".replace(mark, "")
        return float(text.translate(str.maketrans(mark, ".", grouping)))

    def has_numbers(self, column: str) -> bool:
        return any(_marks(_tidy(row.cells[column]).rstrip("%kw ")) for row in self.rows)

    def ignore(self, columns: Collection[str], notify: Callable[[str], None]) -> None:
        if columns:
            notify(f"{self.place.file}: ignored the columns {', '.join(map(shown, columns))}")

    def _header(
        self, text: str, needed: Collection[str], aliases: Mapping[str, str]
    ) -> tuple[str, int, list[str]]:
        """The separator, the number of rows up to the first of data, and the columns."""
        found = []
        for separator in _SEPARATORS:
            top = islice(_reader(text, separator), _HEADER_WITHIN)
            for count, cells in enumerate(top, start=1):
                columns = [aliases.get(plain(cell), cell.strip()) for cell in cells]
                score = (len(set(needed) & set(columns)), len(set(columns) - {""}))
                found.append((score, separator, count, columns))
        if not any(score[1] for score, *_ in found):
            raise self.place.error("the table is empty")
        complete = [entry for entry in found if entry[0][0] == len(needed)]
        _, separator, count, columns = (
            min(complete, key=lambda entry: entry[2])
            if complete
            else max(found, key=lambda e: e[0])
        )
        for column in needed:
            if column not in columns:
                raise self.place.error(
                    f"no column {column!r}; the header needs {', '.join(needed)}, "
                    f"and the nearest row has {shown(', '.join(columns))}"
                )
        if twice := [column for column in columns if column and columns.count(column) > 1]:
            raise self.place.error(f"the header has the column {shown(twice[0])} twice")
        return separator, count, columns

    def _rows(self, reader: "Reader", separator: str) -> list[Row]:
        width = max(number for number, column in enumerate(self.columns, start=1) if column)
        rows = []
        for raw in reader:
            cells = [cell.strip() for cell in raw]
            comment = cells and cells[0].startswith("#") and not any(cells[1:])
            if not any(cells) or comment or cells == self.headings:
                continue
            place = Place(self.place.file, f"line {reader.line_num}")
            if any(cells[width:]):
                raise place.error(
                    f"more cells than the header's {width}; put a value that has "
                    f"a {separator!r} in it between double quotes"
                )
            cells += [""] * (len(self.columns) - len(cells))
            rows.append(Row(place, dict(zip(self.columns, cells, strict=False))))
        return rows


def plain(heading: str) -> str:
    """A heading without its styling: ``Rating (kW)`` and ``rating_kw`` are both ``ratingkw``."""
    return re.sub(r"[\W_]+", "", heading.casefold().replace("\N{GREEK SMALL LETTER OMEGA}", "ohm"))


def spelled(name: str, known: Collection[str]) -> str:
    """The one known name that `name` is, whatever its letter case; or else `name` itself."""
    if name in known:
        return name
    alike = [other for other in known if other.casefold() == name.casefold()]
    return alike[0] if len(alike) == 1 else name


def _reader(text: str, separator: str, strict: bool = False) -> "Reader":
    lines = io.StringIO(text, newline="")
    return csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=strict)


def _tidy(cell: str) -> str:
    return cell.translate(_TYPOGRAPHY).casefold().replace("\N{GREEK SMALL LETTER OMEGA}", "ohm")


def _marks(text: str) -> list[str]:
    """The decimal marks under which `text` is a number."""
    return [mark for mark, pattern in _NUMBERS.items() if pattern.fullmatch(text)]
