"""A profile's times: counts of some unit, clock times or dates. A doubtful one is refused."""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import UTC, datetime, time, timedelta
from functools import cache, partial
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridsieve.errors import InputError
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.profile import Profile
from gridsieve.scenario.tables import dates, units
from gridsieve.scenario.tables.cells import as_toml, has_digit, is_number, plain
from gridsieve.scenario.tables.table import Table
from gridsieve.scenario.tables.units import SECONDS_IN

_HEADING = re.compile(r"(?:utc|local)?(?:timestamp|datetime|time|snapshot)(?:utc|gmt|local|(.*))")
_UNIT_HEADING = re.compile(r"seconds|minutes?|hours?")
# What has a unit's word in it, but gives no unit: "time of day", "day 1".
_NO_UNIT = re.compile(
    r"(?i)\btime(stamp)?|of[ _]?(the[ _])?(day|week|month|year)|\bday[ _]?(\d+|time)"
)
_KEYLESS_UNIT = re.compile(r"(?i)half|quarter|week(?!day)|month|year")
_CLOCK = re.compile(r"(?:(\d{1,6}) days?,? \+?)?(\d{1,6}):([0-5]\d)(?::([0-5]\d(?:[.,]\d+)?))?")
_DATE_DIGITS = re.compile(r"((19|20)\d\d(0[1-9]|1[0-2])[0-3]\d(\d\d){0,3})")
# Any other format is only offered: a bare number may be no hour or month, and a word may matter.
_PLAIN_FORMAT = re.compile(r"(?!.*(%m %[dYy]|%[dYy] %m))(%H[:h]?%M|%[^H]|\W|T|UTC|GMT|at|de|Uhr)*")
_DAYLIGHT_SAVING = (  # a zone for each of the widely used rules
    *("Europe/Oslo", "Europe/London", "Europe/Helsinki"),
    *("America/New_York", "Australia/Sydney", "Pacific/Auckland"),
)
_SPREADSHEET_DAYS = (30_000, 60_000)  # 1982 to 2064
_UNIX_S = (1e9, 1e11)  # 2001 to 5138


def columns(headings: Sequence[str]) -> list[int]:
    """The columns that hold the time, by their headings: a date, a time, or both.

    Failing those it is the index, which pandas leaves without a heading.
    """
    words = [plain(heading) for heading in headings]
    days = [at for at, word in enumerate(words) if word == "date"]
    times = [at for at, word in enumerate(words) if _names_a_time(word)]
    return days + times or ([0] if headings and not headings[0] else [])


def zone(profile: Profile, place: Place) -> ZoneInfo | None:
    """Its time zone, once that and its unit of time are checked."""
    if profile.time_unit is not None:
        (place / "time_unit").choose("unit", profile.time_unit, SECONDS_IN)
    try:
        return ZoneInfo(profile.timezone) if profile.timezone else None
    except (KeyError, ValueError, OSError):
        cause = f'unknown time zone {shown(profile.timezone)}; write one such as "Europe/Oslo"'
        raise (place / "timezone").error(cause) from None


def dated(table: Table, among: list[int]) -> dict[int, list[str]]:
    """Those of these columns that hold dates or clock times, each with some of its cells."""
    some = table.only(dates.sample(range(table.rows))) if among else table
    cells = {column: [*filter(None, some.texts(column))] for column in among}
    return {at: c for at, c in cells.items() if c and not is_number(c[0]) and dates.formats(c)}


def _names_a_time(word: str) -> bool:
    if found := _HEADING.fullmatch(word):
        return not found[1] or getattr(units.named(found[1]), "quantity", "") == "time"
    return bool(_UNIT_HEADING.fullmatch(word))


class Times:
    """Each row's time in seconds. `kind` is "count", "clock" or "date".

    `assumed` is true of counts that are seconds only because nothing says what they are.
    The `unused` columns are those that the scenario says nothing about.
    """

    def __init__(
        self,
        table: Table,
        own: list[int],
        profile: Profile,
        zone: ZoneInfo | None,
        quantities: tuple[int, ...],
        unused: list[int],
    ) -> None:
        self._table, self._own, self._column, self._unused = table, own, own[0], unused
        self._zone, self._format, self._named = zone, profile.time_format, profile.time is not None
        parts = [
            [cell or table.whole(cell, row, column) for row, cell in enumerate(table.cells(column))]
            for column in own
        ]
        self.texts = list(map(" ".join, zip(*parts, strict=True)))
        if not self._format and dates.may_be_spans(self.texts):
            if not (starts := dates.starts(self.texts)):
                raise self.doubt(
                    "spans of time, or of several zones; keep their starts, or give a time_format"
                )
            self.texts = starts
        self.earliest = np.inf, ""  # of the times that were asked for, with its text
        first = "" if self._format else self.texts[0]
        counted = is_number(first) and not own[1:]
        self.kind = "count" if counted else "clock" if _CLOCK.fullmatch(first) else "date"
        heading = f"{table.headings[own[-1]]} ({table.units.get(own[-1], '')})"
        stated = units.stated(_NO_UNIT.sub(" ", heading), "time")
        if self.kind == "date" and not self._format:
            self._format = self._only_format(stated if parts[-1][0].isdigit() else None)
        self._moment = cache(partial(dates.parse, self._format))
        self._yearless = bool(self._format and not dates.YEAR.search(self._format))
        if self._yearless and not all(map(self._moment, self.texts)):  # as 29 February is not
            self._moment = cache(partial(dates.parse, self._format, year=dates.LEAP_YEAR))
        self._counts, self._unit, self.assumed = np.zeros(0), 1.0, False
        if re.search(r"(?i)(utc|gmt)(?![a-z]| ?[+-])", heading) and self._takes_another_zone():
            table.note(f"{shown(table.headings[own[-1]])} is read in {zone}, not in UTC")
        if self.kind == "count":
            self._counts = table.numbers(self._column, "", (self._column, *quantities))
            for row in np.flatnonzero(~np.isfinite(self._counts))[:1]:
                raise table.at(row, self._column).error("missing")
            if self._column in table.periods and not profile.time_unit:
                raise self.doubt("periods of any length; give step_s, or save to_timestamp()")
            if self._column not in table.durations:
                self._unit = SECONDS_IN[profile.time_unit or self._unit_name(heading, stated)]
        elif (
            self.kind == "clock"
            and first.count(":") == 1
            and re.search(r"(?i)(?<!:)\bm(m|in\w*)?:s", heading)
        ):
            raise self.doubt('minutes and seconds; give time_format = "%M:%S", or "%H:%M"')
        if self.kind == "clock" and not self._named:
            self._check_for_a_date()

    def doubt(self, other: str) -> InputError:
        cause = f"{shown(self.texts[0])} and the rest may be {other}"
        return self._table.at(0, self._column).error(cause)

    def _only_format(self, last_unit: units.Unit | None) -> str | None:
        """The one format that these dates can have, or None for ISO's.

        `last_unit` is that of the last column, if this holds whole numbers.
        """
        if last_unit and last_unit.quantity == "time" and last_unit.size < SECONDS_IN["h"]:
            raise self.doubt('hours, or not; give a time_format such as "%Y-%m-%d %M"')
        moments = [dates.parse(None, text) for text in dates.sample(self.texts)]
        fitting = [] if all(moments) else dates.formats(self.texts)
        if moments[0] and not fitting:
            return None
        if len(fitting) == 1 and re.search("%[YyHI]", format := fitting[0]):
            hourly = last_unit and last_unit.size == SECONDS_IN["h"]
            if _PLAIN_FORMAT.fullmatch(format.removesuffix("%H") if hourly else format):
                return format
        if offered := fitting or dates.formats(self.texts[:1]):
            formats = " or ".join(f'"{format}"' for format in offered)
            raise self.doubt(f"read in several ways; give the profile time_format = {formats}")
        raise self._table.at(0, self._column).error(
            f"got {shown(self.texts[0])}, expected a number, 13:45 or a date; for other times "
            "give the profile a time_format for strptime, or step_s"
        )

    def _joined(self, column: int) -> str:
        """The advice for a column that may hold a part of the time."""
        parts = (self._table.headings[at] for at in sorted({column, *self._own}))
        return (
            f"if {shown(self._table.headings[column])} is a part of the time, give time = "
            f"{as_toml(*parts)}, and if not, ignore = {as_toml(self._table.headings[column])}"
        )

    def _check_for_a_date(self) -> None:
        """Refuse clock times beside dates that change, which they would not count."""
        for column, days in dated(self._table, self._unused).items():
            if len(set(days)) > 1 and has_digit(days[0]) and ":" not in days[0]:
                raise self.doubt(f"on several days; {self._joined(column)}")

    def _takes_another_zone(self) -> bool:
        first = self.kind == "date" and self._moment(self.texts[0])
        return bool(self._zone and self._zone.key != "UTC" and first and not first.tzinfo)

    def written(self, seconds: float) -> str:
        """A count that `of` reads as this time."""
        return f"{seconds / self._unit:.15g}"

    def in_order(self, rows: Sequence[int]) -> tuple[Sequence[int], NDArray[np.float64]]:
        """These rows from the oldest to the newest, and their times."""
        found = self._seconds(rows)
        dated = (self.kind == "date" and not self._yearless) or found.min() >= _UNIX_S[0]
        if (
            dated
            and found[-1] < found[0]
            and (np.diff(back := self._seconds(rows[::-1])) >= 0).all()
        ):
            rows, found = rows[::-1], back
        for at in np.flatnonzero(np.diff(found) < 0)[:1]:
            if self.kind == "clock":
                self._check_for_a_date()
            raise self._out_of_order(rows[at + 1])
        if (equal := np.flatnonzero(np.diff(found) == 0)).size:
            self._check_equal(rows, equal.tolist())
        if self.kind == "date" and not self._zone:
            self._check_daylight_saving(rows, found)
        elif self._yearless and self._zone:
            self._check_any_year(rows, self._zone)
        self.earliest = min(self.earliest, (found[0], self.texts[rows[0]]))
        return rows, found

    def _seconds(self, rows: Sequence[int]) -> NDArray[np.float64]:
        if self.kind == "count":
            return self._counts[rows] * self._unit
        found, before = np.empty(len(rows)), -np.inf
        for at, row in enumerate(rows):
            where = partial(self._table.at, row, self._column)
            found[at] = before = self._read(self.texts[row], before, where)
        return found

    def _out_of_order(self, row: int) -> InputError:
        hint = 'give a timezone such as "Europe/Oslo"'
        if self._zone:
            hint = "keep each pass of the hour together, or write each time's offset from UTC"
        hint = {
            "count": "if other columns hold the day, list them all under time",
            "clock": "past midnight, give dates or count on as in 25:00",
            "date": f"if daylight saving ends here, {hint}",
        }[self.kind]
        cause = f"{shown(self.texts[row])} is not later than the row before"
        return self._table.at(row, self._column).error(f"{cause}; sort by time; {hint}")

    def _check_equal(self, rows: Sequence[int], equal: list[int]) -> None:
        """Of rows with one time the last counts, unless the time may not be all that parts them."""
        if re.fullmatch(r"\d[.,]\d{1,5}E\+\d\d", self.texts[rows[equal[0]]]):
            raise self.doubt("rounded by a spreadsheet; save them with all of their digits")
        zones = [self._zone] if self._zone else [*map(ZoneInfo, _DAYLIGHT_SAVING)]
        for at in equal if self.kind == "date" and not self._yearless else ():
            moment = self._moment(self.texts[rows[at]])
            if moment and not moment.tzinfo and ":" in self.texts[rows[at]]:
                for zone in zones:
                    if zone.utcoffset(moment) != zone.utcoffset(moment.replace(fold=1)):
                        raise self._out_of_order(rows[at + 1])
        mostly = (2 if equal[0] else 3) * len(equal) >= len(rows) + (not equal[0])
        moments = map(self._moment, dates.sample(self.texts))
        days = self.kind == "date" and all(one and one.time() == time.min for one in moments)
        for column in self._unused if mostly or days else ():
            cells = self._table.texts(column)
            if cells and any(cells[rows[at]] != cells[rows[at + 1]] for at in equal):
                raise self.doubt(
                    "shared by several rows each; if a column names what each row is for, give "
                    f"bus_column and value_column; {self._joined(column)}"
                )
        if mostly and days:
            raise self.doubt(
                "days that have lost their clock; give step_s, the seconds between rows"
            )

    def _check_any_year(self, rows: Sequence[int], zone: ZoneInfo) -> None:
        """Refuse times without a year, if in some year the clocks change among them."""
        moments = map(self._moment, dates.sample([self.texts[row] for row in rows]))
        spans = [one - datetime(one.year, 1, 1) for one in moments if one and not one.tzinfo]
        for year in dates.RECENT_YEARS:
            if len({(datetime(year, 1, 1, tzinfo=zone) + span).utcoffset() for span in spans}) > 1:
                raise self.doubt(
                    f"on both sides of a change of the clocks in {zone}, which depends on the year;"
                    ' write the year too, or give the timezone "UTC" if the clocks do not change'
                )

    def _check_daylight_saving(self, rows: Sequence[int], seconds: NDArray[np.float64]) -> None:
        """Refuse times without a zone that lack just the hour in which clocks are put forward."""
        steps = np.r_[np.nan, np.diff(seconds), np.nan]
        less_an_hour = steps[1:-1] - 3600
        usual = [
            abs(less_an_hour - beside) <= np.minimum(beside, 3600) / 4
            for beside in (steps[:-2], steps[2:])
        ]
        for at in np.flatnonzero(usual[0] | usual[1]).tolist():
            before, after = (self._moment(self.texts[row]) for row in rows[at : at + 2])
            if not before or not after or before.tzinfo:
                return
            for zone in map(ZoneInfo, _DAYLIGHT_SAVING):
                if not before.replace(tzinfo=zone).dst() and after.replace(tzinfo=zone).dst():
                    raise self._table.at(rows[at + 1], self._column).error(
                        f"an hour is missing before {shown(self.texts[rows[at + 1]])}; if daylight "
                        f'saving begins here, give a timezone such as "{zone}", and if not, "UTC"'
                    )

    def of(self, text: str, place: Place) -> float:
        """A time that is written as the table's are."""
        if self.kind != "count":
            return self._read(text, -np.inf, lambda: place)
        with suppress(ValueError):
            if np.isfinite(float(text)):
                return float(text) * self._unit
        raise place.error(f"expected a number, as in the table, got {shown(text)}")

    def of_day(self, first: float, last: float) -> float | None:
        """The time of day of the first of these times; None unless a clock runs evenly between."""
        if self.kind != "date":
            return first % SECONDS_IN["days"] if self.kind == "clock" else None
        moments = map(self._moment, (self.texts[0], self.texts[-1]))
        zones = [self._zone] if self._zone else [one and one.tzinfo for one in moments]
        epoch = datetime.fromtimestamp(0, UTC)
        ends = [epoch + timedelta(seconds=at) for at in (first, last)]
        offset, *others = {
            end.astimezone(zone or UTC).utcoffset() for end in ends for zone in zones
        }
        if others or offset is None:
            return None
        return (first + offset.total_seconds()) % SECONDS_IN["days"]

    def _unit_name(self, heading: str, unit: units.Unit | None) -> str:
        """The unit that the heading states, or that a Unix time has, or else seconds."""
        sizes = {size: name for name, size in SECONDS_IN.items()}
        stated = sizes.get(unit.size) if unit and unit.quantity == "time" else None
        odd = _KEYLESS_UNIT.search(_NO_UNIT.sub(" ", heading))
        counts, steps = self._counts, np.abs(np.diff(self._counts))
        dated = all(_DATE_DIGITS.fullmatch(text) for text in self.texts)
        unix = next(
            (n for s, n in sizes.items() if _UNIX_S[0] <= s * counts.min() < _UNIX_S[1]), ""
        )
        if unix in ("s", "ns") and not dated and SECONDS_IN[stated or "s"] >= 1:
            return unix  # in ms or us, it could also be the ns since a machine started
        if stated in (None, "h") and self._like_dotted_clocks():
            raise self.doubt('clock times; give time_format = "%H.%M", or else a time_unit')
        if stated and not odd and not (stated == "h" and self._like_bare_clocks()):
            return stated
        low, high = _SPREADSHEET_DAYS
        minutes = 1440 * steps[:1]  # if they are days
        if dated:
            format = "%Y%m%d%H%M%S"[: len(self.texts[0]) - 2]
            other = f'dates; give a time_format, as in time_format = "{format}"'
        elif self._like_bare_clocks() or any(re.fullmatch(r"0\d+", text) for text in self.texts):
            other = 'clock times; give time_format = "%H%M"'
        elif unix in ("ms", "us"):
            word = "milliseconds" if unix == "ms" else "microseconds"
            other, stated = f'Unix times in {word}; give time_unit = "{unix}"', "ns"
        elif (low < counts.min() <= counts.max() < high and (steps <= 1).all()) or (
            (abs(minutes - minutes.round()) < 0.01) & (minutes.round() % 9 != 0) & (minutes < 61)
        ).any():
            other = 'spreadsheet day numbers; give time_unit = "days"'
        elif not self._table.headings[self._column] and not self._named:
            other = "row numbers; give step_s, the seconds between rows"
        elif odd:
            other = "in the unit of their heading; give step_s, the seconds between rows"
        elif unit or counts.min() >= _UNIX_S[1]:
            other = 'in the unit of their heading; give a time_unit such as "h"'
        else:
            self.assumed = True
            return "s"
        raise self.doubt(f'{other}, or time_unit = "{stated or "s"}" if that is what they count')

    def _like_bare_clocks(self) -> bool:
        """Such as 0, 100, 200 or 830, 845, 900. Whole minutes, as 0, 600, 1200, are not."""
        counts = self._counts
        if counts.min() < 0 or not 100 <= counts.max() <= 2400 or not (counts % 60).any():
            return False
        return bool((counts % 100 < 60).all() and (counts % 5 == 0).all() and _clocklike(counts))

    def _like_dotted_clocks(self) -> bool:
        """Such as 8.30, 8.45, 9.00: steps that are even on a clock, and uneven as numbers."""
        if not all(re.fullmatch(r"\d\d?[.,][0-5]\d", text) for text in self.texts):
            return False
        counts = np.rint(100 * self._counts)
        uneven = np.unique(np.diff(np.unique(counts))).size > 1
        return bool(uneven and (counts % 100).any() and _clocklike(counts))

    def _read(self, text: str, before: float, where: Callable[[], Place]) -> float:
        if self.kind == "clock":
            if clock := _CLOCK.fullmatch(text):
                parts = (part.replace(",", ".") for part in clock.groups("0"))
                days, hours, minutes, seconds = map(float, parts)
                return 86400 * days + 3600 * hours + 60 * minutes + seconds
            raise where().error(f"got {shown(text)}, expected a time such as 13:45")
        moment, first = self._moment(text), self._moment(self.texts[0])
        if moment is None:
            wanted = f"the time_format {self._format!r}" if self._format else "2026-01-31 13:45"
            raise where().error(f"got {shown(text)}, expected {wanted}")
        zone = self._zone
        if name := dates.zone_name(self._format, text):
            zone = ZoneInfo("UTC") if name in ("UTC", "GMT") else zone
            for meant in (moment.replace(tzinfo=zone, fold=fold) for fold in (0, 1)):
                if name in ("UTC", "GMT", meant.tzname()):
                    return meant.timestamp()
            raise where().error(f'give the timezone that has {name} then, such as "Europe/Oslo"')
        if first and not zone and (moment.tzinfo is None) != (first.tzinfo is None):
            cause = "some times have an offset from UTC and some have none; give their timezone"
            raise where().error(cause)
        if moment.tzinfo:
            return moment.timestamp()
        once = moment.replace(tzinfo=zone or UTC).timestamp()
        # When the clocks go back, an hour comes twice.
        return once if once > before else moment.replace(tzinfo=zone or UTC, fold=1).timestamp()


def _clocklike(counts: NDArray[np.float64]) -> bool:
    """Whether numbers, taken for HHMM, are evenly spaced or are all quarters of an hour."""
    minutes = np.unique(60 * (counts // 100) + counts % 100)
    return bool(np.unique(np.diff(minutes)).size == 1 or not (minutes % 15).any())
