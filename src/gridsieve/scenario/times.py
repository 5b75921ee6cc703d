"""A profile's times: counts of some unit, clock times or dates. A doubtful one is refused."""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import cache, partial
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.table import Table, plain

SECONDS_IN = {"ms": 0.001, "s": 1, "min": 60, "h": 3600, "days": 86400}
_UNIT_OF = {  # by heading
    "timems": "ms",
    **dict.fromkeys(("times", "timesec", "seconds"), "s"),
    **dict.fromkeys(("timemin", "minute", "minutes"), "min"),
    **dict.fromkeys(("timeh", "hour", "hours"), "h"),
}
_HEADING = re.compile(r"(utc|local)?(time|timestamp|datetime|snapshot)(utc|gmt|local)?")
_NUMBER = re.compile(r"[+-]?[\d ]*[.,]?\d+(?:[eE][+-]?\d+)?")
_CLOCK = re.compile(r"(\d{1,6}):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?")
_MIDNIGHT = re.compile(r"(?<=[ T])24(?=:00(?::00)?(?![:\d]))")  # the end of a day
_DATE_DIGITS = re.compile(r"((19|20)\d\d(0[1-9]|1[0-2])[0-3]\d(\d\d){0,3})")
_USUAL_DATES = ("%d/%m/%Y", "%m/%d/%Y", "%d.%m.%Y", "%d-%m-%Y", "%Y/%m/%d", "%d %b %Y")
_USUAL_CLOCKS = ("", " %H:%M", " %H:%M:%S", " %I:%M %p", " %I:%M:%S %p")
_SAMPLE_TIMES = 1000  # that a suggested format is tried on
_SPREADSHEET_DAYS = (30_000, 60_000)  # 1982 to 2064
_EPOCH_MS = 1e11  # as seconds, this would be the year 5138


class TimeFormat(NamedTuple):
    """What the scenario says about a table's times."""

    format: str | None
    unit: str | None
    zone: ZoneInfo | None


def columns(headings: Sequence[str]) -> list[int]:
    """The columns that hold the time, by their headings: a date, a time, or both."""
    words = [plain(heading) for heading in headings]
    dates = [at for at, word in enumerate(words) if word == "date"]
    times = [at for at, word in enumerate(words) if word in _UNIT_OF or _HEADING.fullmatch(word)]
    return dates + times


class Times:
    """Each row's time in seconds. `kind` is "count", "clock" or "date"."""

    def __init__(self, table: Table, own: list[int], reading: TimeFormat) -> None:
        self._table, self._column, self._reading = table, own[0], reading
        parts = [
            [table.whole(cell, row, column) for row, cell in enumerate(table.cells(column))]
            for column in own
        ]
        self.texts = [" ".join(cells) for cells in zip(*parts, strict=True)]
        first = "" if reading.format else self.texts[0]
        counted = _NUMBER.fullmatch(first) and not own[1:]
        self.kind = "count" if counted else "clock" if _CLOCK.fullmatch(first) else "date"
        self._moment = cache(partial(_parse, reading.format))
        self._counts = np.zeros(0)
        if self.kind == "count":
            self._counts = table.numbers(self._column)
            for row in np.flatnonzero(~np.isfinite(self._counts))[:1]:
                raise table.at(row, self._column).error("missing")
            self._unit = SECONDS_IN[self._unit_name()]

    def seconds(self, rows: Sequence[int]) -> NDArray[np.float64]:
        """The times of these rows, which must rise."""
        found = np.empty(len(rows))
        if self.kind == "count":
            found = self._counts[rows] * self._unit
        else:
            before = -np.inf
            for at, row in enumerate(rows):
                where = lambda row=row: self._table.at(row, self._column)  # noqa: E731
                found[at] = before = self._read(self.texts[row], before, where)
        for at in np.flatnonzero(np.diff(found) <= 0)[:1]:
            hint = {
                "count": "",
                "clock": "; past midnight, give dates or count on as in 25:00",
                "date": '; if daylight saving ends here, give a timezone such as "Europe/Oslo"',
            }[self.kind]
            cause = f"{shown(self.texts[rows[at + 1]])} is not later than the row before"
            raise self._table.at(rows[at + 1], self._column).error(f"{cause}; sort by time{hint}")
        return found

    def of(self, text: str, place: Place) -> float:
        """A time that is written as the table's are."""
        if self.kind != "count":
            return self._read(text, -np.inf, lambda: place)
        with suppress(ValueError):
            if np.isfinite(float(text)):
                return float(text) * self._unit
        raise place.error(f"expected a number, as in the table, got {shown(text)}")

    def _unit_name(self) -> str:
        if unit := self._reading.unit or _UNIT_OF.get(plain(self._table.headings[self._column])):
            return unit
        counts, steps = self._counts, np.abs(np.diff(self._counts))
        low, high = _SPREADSHEET_DAYS
        minutes = 1440 * steps[:1]  # if they are days
        if all(_DATE_DIGITS.fullmatch(text) for text in self.texts):
            other = 'dates; give a time_format such as "%Y%m%d%H"'
        elif any(re.fullmatch(r"0\d+", text) for text in self.texts):
            other = 'clock times; give a time_format such as "%H%M"'
        elif counts.min() > _EPOCH_MS:
            other = 'milliseconds; give time_unit = "ms"'
        elif (low < counts.min() <= counts.max() < high and (steps <= 1).all()) or (
            (abs(minutes - minutes.round()) < 0.01) & (minutes.round() % 9 != 0) & (minutes < 61)
        ).any():
            other = 'spreadsheet day numbers; give time_unit = "days"'
        else:
            return "s"
        raise self._table.at(0, self._column).error(
            f"{shown(self.texts[0])} and the rest may be {other}, or "
            'time_unit = "s" if they are seconds'
        )

    def _read(self, text: str, before: float, where: Callable[[], Place]) -> float:
        if self.kind == "clock":
            if clock := _CLOCK.fullmatch(text):
                return 3600 * int(clock[1]) + 60 * int(clock[2]) + float(clock[3] or 0)
            raise where().error(f"got {shown(text)}, expected a time such as 13:45")
        moment, first = self._moment(text), self._moment(self.texts[0])
        if moment is None:
            wanted = (
                f"the time_format {self._reading.format!r}"
                if self._reading.format
                else "a number, 13:45 or 2026-01-31 13:45; for other dates give the profile a "
                f"time_format such as {self._likely_formats()}"
            )
            raise where().error(f"got {shown(text)}, expected {wanted}")
        zone = self._reading.zone
        if first and not zone and (moment.tzinfo is None) != (first.tzinfo is None):
            cause = "some times have an offset from UTC and some have none; give their timezone"
            raise where().error(cause)
        if moment.tzinfo:
            return moment.timestamp()
        time = moment.replace(tzinfo=zone or UTC).timestamp()
        # When the clocks go back, an hour comes twice.
        return time if time > before else moment.replace(tzinfo=zone or UTC, fold=1).timestamp()

    def _likely_formats(self) -> str:
        """The usual formats that fit the table, to paste. Only the user can choose among them."""
        sample = self.texts[:: len(self.texts) // _SAMPLE_TIMES + 1]
        formats = (date + clock for date in _USUAL_DATES for clock in _USUAL_CLOCKS)
        fitting = [format for format in formats if all(_parse(format, text) for text in sample)]
        return " or ".join(f'"{format}"' for format in fitting or ["%d/%m/%Y %H:%M"])


def _parse(format: str | None, text: str) -> datetime | None:
    text, days = _MIDNIGHT.subn("00", text)
    if format and not re.search("%[YyGcxFD]", format):  # Python 3.15 demands a year
        text, format = f"{text} 1900", f"{format} %Y"
    try:
        moment = datetime.strptime(text, format) if format else datetime.fromisoformat(text)
        return moment + timedelta(days)
    except (ValueError, OverflowError, re.error):
        return None
