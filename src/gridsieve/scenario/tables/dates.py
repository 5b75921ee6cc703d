"""Dates as text: the moment that one is, and the formats that a column of them could have."""

import re
import time
import unicodedata
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from itertools import product, takewhile
from typing import TypeVar
from zoneinfo import ZoneInfo, available_timezones

T = TypeVar("T")

COMMON_YEAR, LEAP_YEAR = 1900, 1912  # for times that have none; both begin on a Monday
RECENT_YEARS = range(2000, 2028)  # in which each date falls on each weekday
YEAR = re.compile("%[YyGcxFD]")
_DAY = re.compile("%[dejUWVcxFD]")
_MONTHS = {  # how each begins in the languages of western and northern Europe
    "Jan": "jan|ene|gen", "Feb": "fe[bv]", "Mar": "ma[ae]?r|mr[tz]", "Apr": "a[bpv]r",
    "May": "ma[gijy]|mei", "Jun": "jun|juin|giu", "Jul": "jul|juil|lug", "Aug": "aug|aou|ago",
    "Sep": "se[pt]", "Oct": "o[cktu]t", "Nov": "nov", "Dec": "de[csz]|dic",
}  # fmt: skip
_WORD = r"[^\W\d_]+"
_ZONE_NAME = re.compile(r"(?<![A-Z])[A-Z]{3,5}(?![A-Z])")
_FRACTION = re.compile(r"^[\d-]{8,10}\D\d\d(:?\d\d)?[.,]")  # 08.15, which ISO takes for 08:09
_SPAN = re.compile(r"(?P<date>.*?)(?P<start>{0}) ?[-\u2013] ?(?P<end>{0})".format(r"\d\d?(:\d\d)+"))
_TWO_CLOCKS = re.compile(  # ISO needs no colon, as in 06-07. No span has seconds in its start alone
    r"(?P<start>\d\d?(:\d\d)+([.,]\d+)?|(?<=\d[ T_])\d+(?!.*:))"
    r" ?[-\u2013] ?(?P<end>\d{1,6}$|\d+:[\d:]+)"
)
_DAY_MINUTES = 1440
_CLOCK = re.compile(
    r"(?<!\d)\d\d?([:h])\d\d(:\d\d)?(?:([.,])\d+)?(?:(\s?)[aApP](?:\.\s?[mM]\.|[mM]\b))?"
    r"(?:( ?(?:UTC|GMT)?)(?:Z\b|[+-]\d\d:?\d\d)|( )[A-Z]{3,5}\b)?"
)
_WHOLE_DATES = ("dmY", "mdY", "Ymd", "dmy", "mdy", "ymd", "dbY", "bdY", "Ybd", "dby", "bdy", "ybd")
_YEARLESS = ("dm", "md", "db", "bd", "")
_DAYLESS = ("mY", "Ym", "bY", "Yb", "my", "by", "yb", "b")
_SAMPLE = 1000  # times that a format is tried on


def sample(rows: Sequence[T]) -> list[T]:
    return [*rows[:: len(rows) // _SAMPLE + 1], *rows[-1:]]


def may_be_spans(texts: Sequence[str]) -> bool:
    """As 06:00-07:00 is, if the ends differ, and not as the offsets of any real zone do."""
    some = [*texts[:_SAMPLE], *sample(texts)]
    if (
        len({one.utcoffset() for text in some if (one := parse(None, text)) and one.utcoffset()})
        > 2
    ):
        return True  # whatever their form
    found = filter(None, map(_TWO_CLOCKS.search, some))  # but 08:00 01-13 ends in a date
    pairs = [pair for pair in found if not _CLOCK.search(pair.string, 0, pair.start())]
    ends = {pair["end"] for pair in pairs}
    if len(ends) == 2 and not starts(texts[:_SAMPLE]):  # as many as a zone has
        ends = {pair["end"] for pair in pairs if len(pair["start"]) <= len(pair["end"]) + 1}
    ends = {end.replace(":", "").removesuffix("00") for end in ends}  # 05:00, 0500 and 05 are one
    return len(ends) > 1 and not any(_of_one_zone(one, some) for one in (None, *formats(some)))


def _of_one_zone(format: str | None, texts: Sequence[str]) -> bool:
    """The very moment of a change of the clocks may have either offset."""
    moments = [one for text in texts if (one := parse(format, text)) and one.tzinfo]
    yearless = format and _DAY.search(format) and not YEAR.search(format)

    def fits(one: datetime, zone: ZoneInfo, year: int | None) -> bool:
        one = one.replace(year=year or one.year)
        near = one, one - timedelta.resolution
        return any(at.astimezone(zone).utcoffset() == one.utcoffset() for at in near)

    with suppress(OverflowError):
        return len({one.utcoffset() for one in moments}) > 1 and any(
            all(fits(one, zone, year) for one in moments)
            for zone in map(ZoneInfo, available_timezones())
            for year in (RECENT_YEARS if yearless else [None])
        )
    return False


def starts(texts: Sequence[str]) -> list[str] | None:
    """Of spans that are equally long, or of which each begins where the one before ends."""
    spans = [*filter(None, map(_SPAN.fullmatch, texts))]
    firsts, ends = ([_minutes(span[part]) for span in spans] for part in ("start", "end"))
    lengths = {(end - first) % _DAY_MINUTES for first, end in zip(firsts, ends, strict=True)}
    if len(spans) == len(texts) and (len(lengths) == 1 or firsts[1:] == ends[:-1]):
        return [span["date"] + span["start"] for span in spans]
    return None


def _minutes(clock: str) -> int:
    hours, minutes, *_ = map(int, clock.split(":"))
    return (60 * hours + minutes) % _DAY_MINUTES


def formats(texts: Sequence[str]) -> list[str]:
    """The formats under which all of these are times, one for each different reading."""
    some = sample(texts)
    found: dict[tuple[datetime | None, ...], str] = {}
    for format in _shaped(max(some, key=lambda text: text.count(":"))):
        moments = (parse(format, text, LEAP_YEAR) for text in some)
        reading = tuple(takewhile(lambda one: one and one.year >= COMMON_YEAR, moments))
        if len(reading) == len(some):
            found.setdefault(reading, format)
    return list(found.values())


def _shaped(text: str) -> Iterator[str]:
    """The formats that have a field for each number and name of this time, in a usual order."""
    shape, clock = _CLOCK.subn(_clock_format, text.replace("%", "%%"), count=1)
    tokens = re.findall(rf"%.|\d+|{_WORD}|.", shape)
    hours = [] if clock else map("".join, product(_WHOLE_DATES, ("H", "HM", "HMS")))
    for order in (*_WHOLE_DATES, *hours, *_YEARLESS, *(() if clock else _DAYLESS)):
        left, format = order, ""
        for at, token in enumerate(tokens):
            if token.isdigit() and left[:1] not in ("", "b"):
                joined = len(token) >= (4 if left[0] == "H" else 6)  # as 0830 or 20260131 is
                fields = len(token) // 2 - ("Y" in left) if joined else 1
                format, left = format + "".join(f"%{one}" for one in left[:fields]), left[fields:]
            elif left[:1] == "b" and token.isalpha() and _month(token):
                format, left = format + "%b", left[1:]
            elif token.isalpha() and (parse("%a", token) or (not at and len(order) > 2)):
                format += "%a"
            else:
                format += token
        if not left and "%" in format and not re.search(r"\d", format):
            yield format


def _clock_format(clock: re.Match[str]) -> str:
    colon, seconds, mark, half, offset, name = clock.groups()
    is_alone = clock[0] == clock.string.strip() and half is offset is name is None
    if mark and not seconds and is_alone:  # a spreadsheet's mm:ss.0
        return f"%M:%S{mark}%f"
    parts = [(seconds and ":", "%S"), (mark, "%f"), (half, "%p"), (offset, "%z"), (name, "%Z")]
    rest = "".join(joint + field for joint, field in parts if joint is not None)
    return f"{'%H' if half is None else '%I'}{colon}%M{rest}"


def _month(word: str) -> str | None:
    bare = unicodedata.normalize("NFKD", word).encode("ascii", "ignore").decode().lower()
    return next((month for month, start in _MONTHS.items() if re.match(start, bare)), None)


def zone_name(format: str | None, text: str) -> str:
    """What stands for ``%Z``. `strptime` knows only this machine's names, and drops them."""
    names = _ZONE_NAME.findall(text) if format and "%Z" in format and "%z" not in format else []
    return str(names[-1]) if names else ""


def parse(format: str | None, text: str, year: int = COMMON_YEAR) -> datetime | None:
    """A time in this format for `strptime`, or else in ISO's. The hour 24 ends its day."""
    if format:
        format, text = _for_strptime(format, text, year)
    elif _FRACTION.match(text):
        return None
    if moment := _moment(format, text):
        return moment
    for found in re.finditer("(?=24)", text):
        moment = _moment(format, f"{text[: found.start()]}23{text[found.start() + 2 :]}")
        if moment and moment.hour == 23 and moment.year < datetime.max.year:
            return moment + timedelta(hours=1)
    return None


def _moment(format: str | None, text: str) -> datetime | None:
    with suppress(ValueError, OverflowError, re.error):
        if not format:
            return datetime.fromisoformat(text)
        moment = datetime.strptime(text, format)
        if re.search("%[aAuw]", format) and not _DAY.search(format):
            moment += timedelta(time.strptime(text, format).tm_wday)  # which `datetime` drops
        return moment
    return None


def _for_strptime(format: str, text: str, year: int) -> tuple[str, str]:
    """The same format and time, without what `strptime` would refuse or misread."""
    if "%p" in format:
        text = re.sub(r"(?i)(?<![a-z])([ap])\.\s?m\.", r"\1m", text)
    if name := zone_name(format, text):
        text = "UTC".join(text.rsplit(name, 1))
    if re.search("%[aAbB]", format):  # it knows only English
        slots = (slot for slot in re.findall(rf"(%[aAbBpZ]|{_WORD})|%.", format) if slot)

        def english(word: re.Match[str]) -> str:
            slot = next(slots, "").lower()
            if slot == "%a":
                return "Mon" if _DAY.search(format) else word[0].rstrip(".")[:3]
            return (slot == "%b" and _month(word[0])) or word[0]

        text = re.sub(rf"{_WORD}\.?", english, text)
        format = re.sub(r"(%[aAbB])\.?", lambda slot: slot[1].lower(), format)
    if "%f" in format:
        text = re.sub(r"(?<=:\d\d[.,]\d{6})\d+", "", text)
    if bare := re.search(r"(^| )%H%M(%S)?$", format):  # or 100 would be 10:00
        date, space, clock = text.rpartition(" ")
        clock = clock.zfill(6 if bare[2] else 4)
        text = f"{date}{space}{clock[:2]}:{clock[2:]}"
        format = f"{format[: bare.start()]}{bare[1]}%H:%M{bare[2] or ''}"
    elif ":" not in text:  # some programs leave out the clock at midnight
        format = re.sub(r"(?<=%[dYy]) %[HI]:%M(:%S)?( %p)?$", "", format)
    if not YEAR.search(format):  # Python 3.15 demands a year
        text, format = f"{text} {year}", f"{format} %Y"
    return format, text
