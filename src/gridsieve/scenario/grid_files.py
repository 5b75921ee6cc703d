"""An island's buses, lines and links from the tables that it names.

A column is found by a key such as ``load_mw``, which says both what it is and in which unit. The
scenario may give the heading for a key; otherwise the key, or a usual word for it, is the heading.
"""

import difflib
import math
from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any, Literal, TypeVar

from msgspec import Struct

from gridsieve.errors import InputError
from gridsieve.scenario import graphml
from gridsieve.scenario.model import Bus, Line, Positive
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.table import KW_IN, Table, find, listed, plain, speller, tidy

T = TypeVar("T")

_POWERS = ("rating", "load", "generation", "min", "max")
_STATE = {
    "in_service": ("status", "state", "active", "closed", "enabled", "br_status"),
    "out_of_service": ("open", "normally_open", "disabled"),
}
_ENDS = {
    "from": ("from_bus", "source", "bus0", "f_bus"),
    "to": ("to_bus", "target", "bus1", "t_bus"),
}
_LAST_RESORT = {"from": "a", "to": "b"}  # B is also a line's susceptance
# For each table: its keys, and the other headings that they go by.
_KEYS: dict[str, dict[str, tuple[str, ...]]] = {
    "buses": {
        "name": ("bus", "bus_name"),
        **{f"{what}_{unit}": () for what in _POWERS for unit in KW_IN},
        "load_ohm": ("load_ohms",),
        "load_a": (),
        "scaling": (),
        **_STATE,
    },
    "lines": {
        **_ENDS,
        "ohm": ("ohms", "r_ohm", "resistance_ohm"),
        "milliohm": (),
        "per_unit": (),
        "ohm_per_km": ("r_ohm_per_km", "ohm/km", "r (ohm/km)"),
        "length_km": (),
        "length_m": (),
        "parallel": ("cables", "circuits"),
        **_STATE,
    },
    "links": {**_ENDS, "weight": (), **_STATE},
}
_RESISTANCES = ("ohm", "milliohm", "per_unit", "ohm_per_km")
_RATINGS = ("rating_kw", "rating_w", "rating_mw")
_NEEDED: dict[str, list[tuple[str, ...]]] = {  # one key of each group
    "buses": [("name",), _RATINGS],
    "lines": [("from",), ("to",), _RESISTANCES],
    "links": [("from",), ("to",)],
}
_YES = ("1", "1.0", "true", "yes", "y", "x")
_NO = ("0", "0.0", "false", "no", "n")
_IN_SERVICE = ("closed", "on", "in", "in service", "active", "up")
_OUT_OF_SERVICE = ("open", "off", "out", "out of service", "inactive", "down")
_MOST_ERRORS = 5


class Source(Struct, kw_only=True, forbid_unknown_fields=True):
    """A table's file and how to read it. Any other key of its TOML table gives a heading."""

    file: str
    decimal: Literal[".", ","] | None = None
    ignore: list[str] = []  # headings
    base_ohm: Positive | None = None  # for `per_unit`
    both_ways: bool | None = None  # each line has a row for each direction


class _Sheet:
    """A table, with the column of each key."""

    def __init__(
        self,
        kind: str,
        given: object,
        needed: list[tuple[str, ...]],
        base: Path,
        place: Place,
        notify: Callable[[str], None],
    ) -> None:
        self._kind, self._needed = kind, needed
        keys = {"file": given} if isinstance(given, str) else place.convert(given, dict[str, Any])
        for key in keys:
            (place / key).choose("key", key, [*_KEYS[kind], *Source.__struct_fields__])
        named = {key: keys[key] for key in keys if key in _KEYS[kind]}
        self._named = {key: (place / key).convert(named[key], str) for key in named}
        self.source = place.convert({key: keys[key] for key in keys if key not in named}, Source)
        self.table = Table(base / self.source.file, self._fit, notify, decimal=self.source.decimal)
        self._cells: dict[str, list[str | None]] = {}

    def _candidates(self, headings: list[str]) -> dict[str, list[int]]:
        taken = [*self._named.values(), *self.source.ignore]
        free = {at: plain(heading) for at, heading in enumerate(headings) if heading not in taken}
        found = {}
        for key, others in _KEYS[self._kind].items():
            words = {plain(word) for word in (key, *others)}
            usual = [at for at in free if free[at] in words]
            usual = usual or [at for at in free if free[at] == _LAST_RESORT.get(key)]
            found[key] = find(self._named[key], headings)[:1] if key in self._named else usual
        return {key: columns for key, columns in found.items() if columns}

    def _fit(self, cells: list[str]) -> float:
        found = self._candidates(cells)
        groups = [*self._needed, *((key,) for key in self._named)]
        return sum(any(key in found for key in group) for group in groups) / len(groups)

    def find_columns(self) -> None:
        table = self.table
        for heading in self._named.values():
            table.column(heading)
        found = self._candidates(table.headings)
        example = f'{self._kind} = {{ file = "{self.source.file}", KEY = "HEADING" }}'
        for group in self._needed:
            if not any(key in found for key in group):
                raise table.place.error(
                    f"no column {group[0]!r}; the nearest row to a header has "
                    f"{shown(', '.join(table.headings))}. Give the heading for "
                    f"{' or '.join(group)}, as in {example}"
                )
        for key, columns in found.items():
            if columns[1:]:
                both = listed([shown(table.headings[at]) for at in columns])
                cause = f"the header has the column {key!r} twice, as {both}; choose with {example}"
                raise table.place.error(cause)
        self.columns = {key: columns[0] for key, columns in found.items()}
        table.require_rows()
        self._cells = {key: table.cells(column) for key, column in self.columns.items()}

    def ignore_rest(self, expected: Collection[str] = ()) -> None:
        """Refuse a heading that is nearly one of the `expected` keys, and mention the others."""
        table = self.table
        absent = {plain(key): key for key in expected if key not in self.columns}
        rest = [
            at
            for at, heading in enumerate(table.headings)
            if at not in self.columns.values() and heading not in self.source.ignore
        ]
        for heading in (table.headings[at] for at in rest if not self._named):
            if near := difflib.get_close_matches(plain(heading), absent, n=1, cutoff=0.7):
                error = table.place.unknown("column", heading, [absent[near[0]]])
                raise InputError(f"{error} If not, list it under ignore, beside the file's name")
        table.ignore(rest)

    def text(self, row: int, key: str) -> str:
        return self.table.whole(self._cells[key][row], row, self.columns[key])

    def number(self, row: int, key: str, *, needed: bool = False) -> float | None:
        if key not in self.columns:
            return None
        text, column = self.text(row, key), self.columns[key]
        value = self.table.number(text, row, column, unit=key.rpartition("_")[2])
        if value is not None and math.isnan(value):
            if key.startswith(("rating", "min", "max")) and tidy(text) in ("n/a", "na", "null"):
                return None
            cause = f"expected a number, got {shown(text)}; what is unknown cannot be taken for 0"
            raise self.table.at(row, column).error(cause)
        if value is None and needed:
            raise self.table.at(row, column).error("missing")
        return value

    def each(self, read: Callable[[int], T]) -> list[tuple[Place, T]]:
        """What `read` makes of each row that is in service. The first few errors come together."""
        found, errors, skipped = [], [], []
        for row in range(self.table.rows):
            try:
                if self._in_service(row):
                    found.append((self.table.at(row), read(row)))
                else:
                    skipped.append(self.table.at(row).key)
            except InputError as error:
                errors.append(str(error))
        if errors:
            raise InputError("\n".join(errors[:_MOST_ERRORS]))
        if skipped:
            self.table.note(f"left out what is not in service: {listed(skipped)}")
        return found

    def _in_service(self, row: int) -> bool:
        for key in _STATE.keys() & self.columns.keys():
            word = tidy(self.text(row, key))
            yes, no = (_YES, _NO) if key == "in_service" else ((*_NO, ""), _YES)
            if word in no or word in _OUT_OF_SERVICE:
                return False
            if word not in yes and word not in _IN_SERVICE:
                raise self.table.at(row, self.columns[key]).error(
                    f"expected 1 or 0, true or false, got {shown(word)}; if this column does not "
                    "say what is in service, list it under ignore, beside the file's name"
                )
        return self.number(row, "weight") != 0


class GridFiles:
    """Reads one island's lists from files."""

    def __init__(self, base: Path, place: Place, notify: Callable[[str], None]) -> None:
        self._base, self._place, self._notify = base, place, notify
        self.places: dict[str, list[Place]] = {}  # where each bus, line and link was written

    def _sheet(self, kind: str, given: object, needed: list[tuple[str, ...]]) -> _Sheet:
        return _Sheet(kind, given, needed, self._base, self._place / kind, self._notify)

    def buses(self, given: object) -> list[Bus]:
        """Of several tables, the first lists the buses, and each row of another adds to one."""
        sources = given if isinstance(given, list) else [given]
        rows: list[tuple[Place, dict[str, Any]]] = []
        for number, source in enumerate(sources):
            sheet = self._sheet("buses", source, _NEEDED["buses"][: 1 if sources[1:] else 2])
            sheet.find_columns()
            sheet.ignore_rest(("load_kw", "load_ohm", "load_a", "min_kw", "max_kw"))
            found = sheet.each(lambda row, sheet=sheet: _bus(sheet, row))  # type: ignore[misc]
            if not number:
                rows = found
                continue
            by_name = {bus["name"]: bus for _, bus in rows}
            spelled = speller(by_name)
            for place, part in found:
                _add(by_name[place.choose("bus", spelled(part.pop("name")), by_name)], part, place)
        for _, bus in rows:
            for key in ("min_kw", "max_kw"):
                if bus.get(key) == 0 and "rating_kw" not in bus:
                    del bus[key]
        self.places["buses"] = [place for place, _ in rows]
        return [place.convert(bus, Bus) for place, bus in rows]

    def lines(self, given: object, names: Collection[str]) -> list[Line]:
        sheet, spelled = self._sheet("lines", given, _NEEDED["lines"]), speller(names)
        sheet.find_columns()
        sheet.ignore_rest()
        rows = sheet.each(lambda row: _line(sheet, row, spelled))
        counts = Counter((line.start, line.end, line.ohm) for _, line in rows)
        mirrored = [key for key in counts if counts[key] == counts[key[1], key[0], key[2]]]
        all_mirrored, both_ways = len(mirrored) == len(counts), sheet.source.both_ways
        if both_ways and not all_mirrored:
            raise sheet.table.place.error("both_ways, but some line has no equal row the other way")
        if both_ways:
            rows = [(place, line) for place, line in rows if line.start <= line.end]
        elif both_ways is None and mirrored and all_mirrored and len(mirrored) > 1:
            raise sheet.table.place.error(
                "every line is there once in each direction; beside the file's name, give "
                "both_ways = true if each pair is one line, or false if it is two in parallel"
            )
        elif both_ways is None and mirrored:
            a, b, _ = mirrored[0]
            sheet.table.note(f"{a!r} to {b!r} is there in each direction: two lines in parallel")
        self.places["lines"] = [place for place, _ in rows]
        return [line for _, line in rows]

    def links(self, given: object, names: Collection[str]) -> list[tuple[str, str]]:
        if isinstance(given, str) and given.lower().endswith((".graphml", ".xml")):
            path = self._base / given
            links = graphml.links(path, names, self._notify)
            self.places["links"] = [Place(str(path), f"edge {shown(link)}") for link in links]
            return links
        sheet, spelled = self._sheet("links", given, _NEEDED["links"]), speller(names)
        headings = sheet.table.headings
        buses = sum(spelled(heading) in names for heading in headings)
        if isinstance(given, str) and buses >= 2:
            what = "an adjacency matrix" if buses > 2 else "a table that has no header"
            raise sheet.table.place.error(
                f"its first row names buses, so this may be {what}; "
                "write the header from,to and then a row for each link"
            )
        sheet.find_columns()
        sheet.ignore_rest()
        rows = sheet.each(lambda row: _ends(sheet, row, spelled))
        self.places["links"] = [place for place, _ in rows]
        return [link for _, link in rows]


def _bus(sheet: _Sheet, row: int) -> dict[str, Any]:
    bus: dict[str, Any] = {"name": sheet.text(row, "name")}
    scaling = sheet.number(row, "scaling")
    ratings = [sheet.number(row, key) for key in _RATINGS if key in sheet.columns]
    may_have_converter = any(ratings) or not ratings  # another table may rate it
    for key in sheet.columns:
        what, _, unit = key.partition("_")
        value = sheet.number(row, key) if what in _POWERS else None
        # Spreadsheets often hold 0 where they mean that there is no such thing.
        if value is None or not (value or (what in ("min", "max") and may_have_converter)):
            continue
        if unit in KW_IN:
            kw = value * KW_IN[unit] * (-1 if what == "generation" else 1)
            key, value = "load_kw" if what == "generation" else f"{what}_kw", float(f"{kw:.15g}")
        if key in ("load_kw", "load_a") and scaling is not None:
            value *= scaling
        if key in bus and what != "generation":
            raise sheet.table.at(row).error(f"two columns give {key}; list one under ignore")
        bus[key] = bus.get(key, 0.0) + value
    return bus


def _add(bus: dict[str, Any], part: dict[str, Any], place: Place) -> None:
    """Put more equipment on a bus."""
    if "rating_kw" in bus and "rating_kw" in part:
        for key in ("min_kw", "max_kw"):
            if (key in bus) != (key in part):
                raise place.error(f"of the converters at {bus['name']!r}, only some have a {key}")
    for key, value in part.items():
        if key == "load_ohm" and key in bus and bus[key] + value:
            bus[key] *= value / (bus[key] + value)
        else:
            bus[key] = bus.get(key, 0.0) + value


def _line(sheet: _Sheet, row: int, spelled: Callable[[str], str]) -> Line:
    place = sheet.table.at(row)
    key = next(key for key in _RESISTANCES if key in sheet.columns)
    ohm = sheet.number(row, key, needed=True) or 0.0
    if key == "milliohm":
        ohm /= 1000
    elif key == "per_unit":
        if sheet.source.base_ohm is None:
            raise sheet.table.place.error("per_unit needs base_ohm, beside the file's name")
        ohm *= sheet.source.base_ohm
    elif key == "ohm_per_km":
        km = sheet.number(row, "length_km", needed=True)
        if km is None and (metres := sheet.number(row, "length_m", needed=True)) is not None:
            km = metres / 1000
        if km is None:
            raise sheet.table.place.error("ohm_per_km needs a column length_km or length_m")
        ohm *= km
    if (cables := sheet.number(row, "parallel")) is not None:
        if cables < 1:
            raise (place / "parallel").error(f"expected 1 or more cables, got {cables:g}")
        ohm /= cables
    if ohm == 0:
        raise (place / "ohm").error(
            "no line has 0 ohm; for a coupler or a busbar write 1e-6, or make its ends one bus"
        )
    start, end = _ends(sheet, row, spelled)
    return place.convert({"from": start, "to": end, "ohm": float(f"{ohm:.15g}")}, Line)


def _ends(sheet: _Sheet, row: int, spelled: Callable[[str], str]) -> tuple[str, str]:
    for key in ("from", "to"):
        if not sheet.text(row, key):
            raise sheet.table.at(row, sheet.columns[key]).error("missing")
    return spelled(sheet.text(row, "from")), spelled(sheet.text(row, "to"))
