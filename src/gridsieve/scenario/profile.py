"""The keys of a ``[[profile]]``. ``tables.profiles`` reads its table."""

from typing import Literal

from msgspec import Struct

from gridsieve.scenario.model import Number, Positive, Round, Size


class Profile(Struct, kw_only=True, forbid_unknown_fields=True):
    """A table over time, as a file names it. A resolved scenario has series in its place."""

    file: str
    island: str = "*"  # a name or a glob
    compress: Positive = 1.0  # seconds of the profile in one second of the run
    at: Round | None = None  # the round of `start`; left out, 0
    start: str | None = None  # a time in the table; left out, its first row's
    drives: str | None = None
    unit: str | None = None
    multiply: Size | None = None  # left out, 1
    columns: dict[str, str | list[str]] = {}  # by bus: the heading, or several to add up
    bus_column: str | None = None  # for a table with a row for each time and bus
    value_column: str | None = None
    missing: list[Number | str] | None = None  # numbers and words that mark a gap
    ignore: list[str] = []  # headings
    decimal: Literal[".", ","] | None = None
    time: str | list[str] | None = None  # the heading, or several to join with spaces
    time_format: str | None = None  # for strptime
    time_unit: str | None = None
    timezone: str | None = None
    step_s: Positive | None = None  # between rows, in place of their times
