"""A profile with ``step_s``: a row's time is its place, so no row may be lost or added."""

import re
from collections.abc import Sequence
from itertools import groupby, islice, pairwise

import numpy as np
from numpy.typing import NDArray

from gridsieve.scenario.place import shown
from gridsieve.scenario.tables import dates
from gridsieve.scenario.tables.cells import (
    BLANK,
    UNKNOWN,
    as_toml,
    has_digit,
    is_number,
    listed,
    tidy,
)
from gridsieve.scenario.tables.table import Hole, Table
from gridsieve.scenario.tables.times import dated

_SUMMARY = re.compile(r"(grand |sub)?(totals?|sum|summe|average|avg|mean|max(imum)?|min(imum)?)\W*")
_FIGURE = re.compile(r"(?:^-)?\d+(?:[.,]\d+(?![.\d]))?(?:e[+-]?\d+)?")
_NUMERIC_DATE = re.compile(r"\d+[./-]\d+[./-]\d+")
_SAMPLE_TIMES = 100  # that show which way a table runs
_MOSTLY = 0.6  # of the steps; a clock that goes back by eight hours rises in every third
_FEWEST_SUMMED = 3  # rows


def counted(table: Table, timed: bool) -> NDArray[np.float64]:
    """Each row's step. A row that is commented out keeps its own, and so does one of empty cells.

    In a table that is `timed`, a gap still has its time, so a row of empty cells is no step.
    """
    for hole in table.holes:
        if hole.kind == "empty line" and hole.row and len(table.headings) == 1:
            raise table.place.error(
                f"line {hole.line} is empty, and with step_s each row is a step; "
                "write NaN there if it is a gap, and if not, delete it"
            )
    kinds = ("comment",) if timed else ("comment", "empty cells")
    holes = [hole for hole in table.holes if hole.kind in kinds]
    if len(table.headings) == 1 and holes and (holes[0].kind, holes[0].row) == ("comment", 0):
        table.note(f"line {holes.pop(0).line} is a comment; write NaN there if it is a gap")
    return _steps(table, range(table.rows), holes)


def counted_by_name(table: Table, rows: Sequence[int], names: int) -> NDArray[np.float64]:
    """The steps of these rows, which all have one name in the column `names`."""
    holes = [hole for hole in table.holes if hole.cells]
    name = table.cells(names)[rows[0]] if holes else None
    return _steps(table, rows, [hole for hole in holes if hole.cells[names] == name])


def _steps(table: Table, rows: Sequence[int], holes: list[Hole]) -> NDArray[np.float64]:
    steps = np.arange(len(rows), dtype=np.float64)
    if holes:
        lines = listed([f"line {hole.line}" for hole in holes])
        table.note(f"a row without values is a step, through which the value before holds: {lines}")
        steps += np.searchsorted([hole.row for hole in holes], rows, "right")
    return steps


def check_times(
    table: Table,
    times: list[int],
    unused: list[int],
    format: str | None,
    groups: list[tuple[Sequence[int], NDArray[np.float64]]],
) -> None:
    """If the table has times too, they must not show that a row is out of place.

    A group is the rows of one name in ``bus_column``, or else all rows, with their seconds.
    Without columns for the `times`, an `unused` one counts if it holds dates or clock times.
    """
    times = times or [*dated(table, unused)]
    written = [" ".join(cells) for cells in zip(*map(table.texts, times), strict=False)]
    headings = [table.headings[at] for at in times]
    ignore = f"give ignore = {as_toml(*headings)} to take the rows in the order that they have"
    known: dict[str, set[float]] = {}
    for rows, seconds in groups if written else ():
        falls = _fall([written[row] for row in rows], format)
        if falls:
            raise table.at(rows[1], times[0]).error(f"the times fall; sort by time, or {ignore}")
        if falls is None and any(headings):
            cause = f"cannot tell whether {shown(written[rows[0]])} and the rest rise"
            raise table.at(rows[0], times[0]).error(f"{cause}; {ignore}")
        own: dict[str, set[float]] = {}  # a time may repeat, as when the clocks go back
        for row, second in zip(rows, seconds.tolist(), strict=True) if groups[1:] else ():
            own.setdefault(written[row], set()).add(second)
        for time, steps in own.items():
            if time and known.setdefault(time, steps).isdisjoint(steps):
                row = next(row for row in rows if written[row] == time)
                raise table.at(row, times[0]).error(
                    f"{shown(time)} is another step here than for an earlier name; "
                    "add the row that one of them lacks, or leave out step_s"
                )


def _fall(times: list[str], format: str | None) -> bool | None:
    """Whether most do in some reading, and some in each. None if there is no reading.

    Not all need to, as a clock wraps around, and an hour may repeat.
    """
    filled = [*filter(has_digit, times)] or [t for t in times if tidy(t) not in BLANK + UNKNOWN]
    first = [time for time, _ in islice(groupby(filled), _SAMPLE_TIMES)]
    if not first[1:]:
        return False
    if format and all(dates.parse(format, time, dates.LEAP_YEAR) for time in first):
        formats = [format]
    else:
        formats = [] if is_number(first[0]) else dates.formats(filled)
    steps = []  # for each reading, whether each step falls
    for each in formats:
        moments = filter(None, (dates.parse(each, time, dates.LEAP_YEAR) for time in first))
        steps.append([b.timetuple() < a.timetuple() for a, b in pairwise(moments)])
    if not formats:  # counts, spans, and labels such as "week 3"
        alike = [(a, b) for a, b in pairwise(first) if _words(a) == _words(b)]
        if 2 * len(alike) < len(first) - 1:
            return None
        steps = [[_figures(b) < _figures(a) for a, b in alike]]
    return all(map(any, steps)) and any(sum(one) > max(1, _MOSTLY * len(one)) for one in steps)


def _words(time: str) -> list[str]:
    """Those that may order times before their figures do, as a weekday without a date does."""
    return [] if _NUMERIC_DATE.search(time) else re.findall(r"[^\W\d]+", _FIGURE.sub(" ", time))


def _figures(time: str) -> list[float]:
    return [float(figure.replace(",", ".")) for figure in _FIGURE.findall(time)]


def check_headers(table: Table) -> None:
    """A header of numbered buses may come again, where files were joined, and look like values."""
    rows: range | set[int] = range(table.rows)
    for column, heading in enumerate(table.headings):
        cells = table.texts(column) if rows and heading[:1].isdigit() == bool(heading) else []
        rows = {row for row, cell in enumerate(cells) if cell == heading and row in rows}
    if rows and len(table.headings) > 1:
        cause = "the header again, or values; delete it, or write one of them with a decimal mark"
        raise table.at(min(rows)).error(cause)
    if rows:  # one value often equals one heading
        table.note(f"{table.at(min(rows)).key} is like the header, but is read as a step")


def check_last_row(
    table: Table, times: list[int], others: list[int], values: list[NDArray[np.float64]]
) -> None:
    """Refuse a row of totals at the end. There is no time to read that would give it away."""
    last = table.rows - 1
    for column in (*times, *others) if last else ():
        *above, label = table.texts(column) or [""]
        timeless = column in times and all(map(has_digit, above)) and not has_digit(label)
        if (above and timeless) or (label not in above and _SUMMARY.fullmatch(tidy(label))):
            cause = f"{shown(label)} is no step in time; delete a row of totals"
            raise table.at(last, column).error(cause)
    sums = [(column[-1], np.nansum(column[:-1])) for column in values]
    if last >= _FEWEST_SUMMED and all(a and np.isclose(a, b, rtol=1e-3) for a, b in sums):
        table.note(f"{table.at(last).key} is the sum of the rows above, but is read as a step")
