"""A table of buses, lines, links or switches, with the column of each key.

A column is found by a key such as ``load_mw``, which says both what it is and in which unit. The
scenario may give the heading for a key; otherwise the key, or a usual word for it, is the heading.
"""

import difflib
import math
import os
import re
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal, TypeVar

from msgspec import Struct

from gridsieve.errors import InputError
from gridsieve.scenario import limits
from gridsieve.scenario.model import Positive
from gridsieve.scenario.place import Place, named_file, shown
from gridsieve.scenario.tables import data_sheets, service, units
from gridsieve.scenario.tables.cells import find, listed, plain, tidy
from gridsieve.scenario.tables.table import Table, TooManyRows
from gridsieve.scenario.tables.units import KW_IN

T = TypeVar("T")

_POWERS = ("rating", "load", "generation", "min", "max")
# The keys of buses that give one of those.
POWERS = (*(f"{what}_{unit}" for what in _POWERS for unit in KW_IN), "load_ohm", "load_a")
_ENDS = {
    "from": ("from_bus", "source", "bus0", "f_bus"),
    "to": ("to_bus", "target", "bus1", "t_bus"),
}
_LAST_RESORT = {"from": "a", "to": "b"}  # B is also a line's susceptance
# For each table: its keys, and the other headings that they go by.
_KEYS: dict[str, dict[str, tuple[str, ...]]] = {
    "buses": {
        "name": ("bus", "bus_name"),
        **dict.fromkeys(POWERS, ()),
        "load_ohm": ("load_ohms",),
        "scaling": (),
        "const_z_percent": ("const_z_p_percent",),
        "const_i_percent": ("const_i_p_percent",),
        **data_sheets.headings(data_sheets.OF_BUSES),
        **dict.fromkeys(data_sheets.FLAGS, ()),
        "vn_kv": ("v_nom", "base_kv"),
        **service.KEYS,
    },
    "lines": {
        **_ENDS,
        "ohm": ("ohms", "r_ohm", "resistance_ohm"),
        "milliohm": (),
        "per_unit": (),
        "ohm_per_km": ("r_ohm_per_km", "ohm/km", "r (ohm/km)"),
        "length_km": (),
        "length_m": (),
        "parallel": (),
        **data_sheets.headings(data_sheets.OF_LINES),
        **service.KEYS,
    },
    "links": {**_ENDS, "weight": (), **service.KEYS},
    "switches": {"bus": (), "element": (), "et": (), "closed": (), "z_ohm": ()},  # pandapower's
}
_RESISTANCES = ("ohm", "milliohm", "per_unit", "ohm_per_km")
RATINGS = ("rating_kw", "rating_w", "rating_mw")
_ALTERNATIVES = _RESISTANCES, ("length_km", "length_m")  # keys that give the same quantity
_WORDS = ("name", "from", "to", *service.KEYS, "bus", "element", "et", "closed", *data_sheets.FLAGS)
_EQUIPMENT = (*data_sheets.OF_BUSES, *data_sheets.FLAGS)
_ANY_UNIT = ("weight", "parallel", "vn_kv")  # every other key ends in its unit, but `scaling`
_HOW_MANY = "count|quantity|qty"
# Headings that may count equal things in a row, or its conductors or customers; and the key if so.
_COUNTS = {
    "lines": (
        "parallel",
        f"{_HOW_MANY}|cables|circuits|(num|n)parallel",
        "cables that each have its resistance",
    ),
    "buses": ("scaling", _HOW_MANY, "equal loads that each have its power"),
}
# Other programs' columns that change the physics and have no key here; and the value that does not.
_UNMODELLED = {"lines": {"gusperkm": 0}, "buses": {"pmaxpu": 1, "sign": 1, "minemwh": 0}}
# pandapower's table of storage is its only one with the first two headings.
_STORAGE_CHARGE = {"capacity_kwh": "maxemwh", "initial_soc": "socpercent"}
_STORAGE_LIMITS = {"min_mw": "maxpmw", "max_mw": "minpmw"}
NEEDED: dict[str, list[tuple[str, ...]]] = {  # one key of each group
    "buses": [("name",), RATINGS],
    "lines": [("from",), ("to",), _RESISTANCES],
    "links": [("from",), ("to",)],
    "switches": [("bus",), ("element",), ("et",), ("closed",)],
}
_MOST_ERRORS = 5


class Source(Struct, kw_only=True, forbid_unknown_fields=True):
    """A table's file and how to read it. Any other key of its TOML table gives a heading."""

    file: str
    decimal: Literal[".", ","] | None = None
    ignore: list[str] = []  # headings
    base_ohm: Positive | None = None  # for `per_unit`
    both_ways: bool | None = None  # each line has a row for each direction
    switches: str | None = None  # the file of pandapower's switches, or "" for none


class Sheet:
    """A table, with the column of each key."""

    def __init__(
        self,
        kind: str,
        given: object,
        needed: list[tuple[str, ...]],
        base: Path,
        place: Place,
        notify: Callable[[str], None],
        names: Collection[str],
    ) -> None:
        self._kind, self._needed = kind, needed
        keys = {"file": given} if isinstance(given, str) else place.convert(given, dict[str, Any])
        for key in keys:
            (place / key).choose("key", key, [*_KEYS[kind], *Source.__struct_fields__])
        named = {key: keys[key] for key in keys if key in _KEYS[kind]}
        self._named = {key: (place / key).convert(named[key], str) for key in named}
        self.source = place.convert({key: keys[key] for key in keys if key not in named}, Source)
        with bounded(base, self.source.file) as path:
            self.table = Table(
                path,
                self._fit,
                notify,
                decimal=self.source.decimal,
                names=names,
                most_rows=limits.GRID_FILE_ROWS,
            )
        self._is_storage = kind == "buses" and self._take_storage()
        is_endless = _STORAGE_CHARGE["capacity_kwh"] in map(plain, self.source.ignore)
        self.needs_energy = self._is_storage and not is_endless
        self._cells: dict[str, list[str | None]] = {}
        self._converted: dict[str, units.Unit] = {}  # by key: the unit that its column has

    def _take_storage(self) -> bool:
        """In pandapower's table of storage, a positive power charges. So its limits change places
        and signs, whichever keys the scenario gives them."""
        headings = self.table.headings
        if set(map(plain, headings)).isdisjoint(_STORAGE_CHARGE.values()):
            return False
        self._named = {
            key: heading
            for key, heading in self._named.items()
            if not (key.startswith(("min_", "max_")) and plain(heading) in _STORAGE_LIMITS.values())
        }
        given = {key.partition("_")[0] for key in self._candidates(headings) if key != "min_soc"}
        free = {plain(one): one for one in headings if not find(one, self.source.ignore)}
        for key, heading in (_STORAGE_LIMITS | _STORAGE_CHARGE).items():
            if heading in free and key.partition("_")[0] not in given:
                self._named[key] = free[heading]
        return True

    def _candidates(self, headings: list[str]) -> dict[str, list[int]]:
        """The columns that each key may have. A key that is named puts its alternatives out."""
        given = [*self._named.values(), *self.source.ignore]
        taken = {at for heading in given for at in find(heading, headings)}
        free = {at: plain(heading) for at, heading in enumerate(headings) if at not in taken}
        beaten = {key for keys in _ALTERNATIVES if self._named.keys() & keys for key in keys}
        found = {}
        for key, others in _KEYS[self._kind].items():
            words = set() if key in beaten else {plain(word) for word in (key, *others)}
            usual = [at for at in free if free[at] in words]
            usual = usual or [at for at in free if free[at] == _LAST_RESORT.get(key)]
            found[key] = find(self._named[key], headings)[:1] if key in self._named else usual
        return {key: columns for key, columns in found.items() if columns}

    def _loses(self, key: str, column: int) -> bool:
        """Whether a named column gives this power too. If none does in any of its rows, each row
        has its own unit."""
        what, _, unit = key.partition("_")
        rivals = [self._named.get(f"{what}_{other}") for other in KW_IN if unit in KW_IN]

        def filled(at: int) -> set[int]:
            cells = enumerate(self.table.texts(at))
            return {row for row, cell in cells if re.search("[1-9]", cell)}

        return key not in self._named and any(
            not (own := filled(column)) or own & filled(self.table.column(heading))
            for heading in rivals
            if heading is not None
        )

    def _fit(self, cells: list[str]) -> float:
        found = self._candidates(cells)
        groups = [*self._needed, *((key,) for key in self._named)]
        return sum(any(key in found for key in group) for group in groups) / len(groups)

    def find_columns(self) -> None:
        table = self.table
        for heading in self._named.values():
            table.column(heading)
        found = self._candidates(table.headings)
        found = {key: columns for key, columns in found.items() if not self._loses(key, columns[0])}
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
        quantities = {key: at for key, at in self.columns.items() if key not in _WORDS}
        self._quantities = tuple(quantities.values())
        table.take_units(self._quantities)
        for key, at in quantities.items():
            if key not in _ANY_UNIT and (other := self._other_unit(key, at)):
                if (own := data_sheets.UNITS.get(key)) and own.quantity == other.quantity:
                    self._converted[key] = other
                    continue
                cause = f"the column {shown(table.headings[at])} is in {other.name}"
                if other.quantity == "unknown" and key in self._named:
                    table.note(f"{cause}, which is no known unit, and is read as {key}")
                    continue
                raise table.place.error(
                    f"{cause}, and {key} is not; convert it, or give its heading for the right "
                    f"key, as in {example}"
                )
        self._cells = {key: table.cells(column) for key, column in self.columns.items()}

    def _other_unit(self, key: str, column: int) -> units.Unit | None:
        """A unit that the table gives a column, and that is not its key's."""
        table = self.table
        own = data_sheets.UNITS.get(key) or units.named(key) or units.named(key.rpartition("_")[2])
        own = own or units.Unit("", "fraction")
        if stated := table.unit(
            column, own.quantity, table.headings[column], key in data_sheets.UNITS
        ):
            found = [stated]
        elif key in data_sheets.UNITS:
            found = []
        else:
            rows = [row for row, cell in enumerate(table.texts(column)) if re.search("[1-9]", cell)]
            beside = table.units_in(self._rest(), rows)
            found = [unit for unit in beside if unit.quantity == own.quantity]
        others = (
            u for u in found if u.quantity != own.quantity or not math.isclose(u.size, own.size)
        )
        return next(others, None)

    def _rest(self) -> list[int]:
        headings = self.table.headings
        listed_out = {at for heading in self.source.ignore for at in find(heading, headings)}
        return sorted(set(range(len(headings))) - listed_out - {*self.columns.values()})

    def ignore_rest(self, expected: Collection[str] = ()) -> None:
        """Refuse a heading that is nearly one of the `expected` keys, and mention the others."""
        table, rest = self.table, self._rest()
        absent = {plain(key): key for key in expected if key not in self.columns}
        key, words, what = _COUNTS.get(self._kind, ("", "", ""))
        for at in rest if key and key not in self.columns else ():
            heading = table.headings[at]
            if re.fullmatch(words, plain(heading)) and {*table.texts(at)} - {"", "1", "1.0"}:
                raise table.place.error(
                    f"beside the file's name, give {key} = {shown(heading)} if that column "
                    f"counts a row's {what}, or list it under ignore"
                )
        for heading in (table.headings[at] for at in rest if not self._named):
            if near := difflib.get_close_matches(plain(heading), absent, n=1, cutoff=0.7):
                error = table.place.unknown("column", heading, [absent[near[0]]])
                raise InputError(f"{error} If not, list it under ignore, beside the file's name")
        self._refuse_unmodelled(rest)
        if self._kind == "buses":
            self._refuse_powers(rest)
            self._refuse_energies(rest)
            self._refuse_ramps(rest)
        self._refuse_states(rest)
        table.ignore(rest)

    def _refuse_powers(self, columns: list[int]) -> None:
        """A power may be a load, a source or a limit. Whoever names one has chosen among them."""
        table = self.table
        if any(key in POWERS for key in self._named):
            return
        for at in columns:
            heading = table.headings[at]
            unit = table.unit(at, "power", heading)
            if unit and unit.quantity == "power" and re.search("[1-9]", "".join(table.texts(at))):
                suffix = next((s for s, kw in KW_IN.items() if math.isclose(kw, unit.size)), "kw")
                raise table.place.error(
                    f"the column {shown(heading)} is a power, and is not read; beside the file's "
                    f"name, give its key, as in load_{suffix} = {shown(heading)} or "
                    f"generation_{suffix} = {shown(heading)}, or list it under ignore"
                )

    def _refuse_energies(self, columns: list[int]) -> None:
        """Unread, they would leave a battery endless or half full. A named key has settled that."""
        table = self.table
        for at in columns:
            heading = table.headings[at]
            unit = table.unit(at, "energy", heading)
            key = data_sheets.stored_energy(heading, unit)
            if key and key not in self._named and re.search("[1-9]", "".join(table.texts(at))):
                raise table.place.error(
                    f"the column {shown(heading)} may say what a battery holds, and is not read; "
                    f"beside the file's name, give {key} = the heading of a column that has it, "
                    "or list this one under ignore"
                )

    def _refuse_ramps(self, columns: list[int]) -> None:
        table = self.table
        for at in columns if "ramp_kw_per_s" not in self.columns else ():
            unit = table.unit(at, "power/time", heading := table.headings[at])
            is_rate = unit and unit.quantity == "power/time" and "ramp" in plain(heading)
            if is_rate and re.search("[1-9]", "".join(table.texts(at))):
                raise table.place.error(
                    f"the column {shown(heading)} may be a ramp, and is not read; beside the "
                    f"file's name, give ramp_kw_per_s = {shown(heading)}, or list it under ignore"
                )

    def _refuse_states(self, columns: list[int]) -> None:
        for at in columns:
            heading = self.table.headings[at]
            has_unit = self.table.unit(at, "power", heading) is not None
            if key := service.unread_key(heading, self.table.texts(at), has_unit):
                raise self.table.place.error(
                    f"the column {shown(heading)} may say what is open or out of service, and is "
                    f"not read; beside the file's name, give {key} = {shown(heading)}, or list it "
                    "under ignore"
                )

    def refuse_if_it_adds_nothing(self) -> None:
        """Of a further table of buses. Its point must lie in a column that is not read."""
        added = (key in POWERS or key in _EQUIPMENT for key in self.columns)
        unread = [shown(heading) for at in self._rest() if (heading := self.table.headings[at])]
        if unread and not any(added):
            raise self.table.place.error(
                f"it adds nothing to the buses, as {', '.join(unread)} are not read; beside the "
                'file\'s name, give the key for a heading, as in load_mw = "HEADING"'
            )

    def _refuse_unmodelled(self, columns: list[int]) -> None:
        table, neutral = self.table, _UNMODELLED.get(self._kind, {})
        if any(key.startswith("load") for key in self.columns):
            neutral = neutral | {"sign": -1}  # PyPSA's loads feed in a negative power
        for at in (at for at in columns if plain(table.headings[at]) in neutral):
            usual = neutral[plain(table.headings[at])]
            for row, text in enumerate(table.texts(at)):
                value = table.number(text, row, at, "", (*self._quantities, at))
                if value is not None and abs(value - usual) > 0:
                    raise table.at(row, at).error(
                        f"a value other than {usual} changes the grid, and is not read; fold it "
                        "into the other columns, and list this one under ignore"
                    )

    def text(self, row: int, key: str) -> str:
        return self.table.whole(self._cells[key][row], row, self.columns[key])

    def number(self, row: int, key: str) -> float | None:
        if key not in self.columns:
            return None
        text, column = self.text(row, key), self.columns[key]
        own = data_sheets.UNITS.get(key)
        unit = self._converted.get(key, own)
        name = unit.name if unit else key.rpartition("_")[2]
        name = "%" if name in ("percent", "pct") and own else name
        value = self.table.number(text, row, column, name, self._quantities)
        if value and own and unit and not text.endswith("%"):
            value = float(f"{value * unit.size / own.size:.15g}")
        if value is not None and math.isnan(value):
            if key in ("z_ohm", "vn_kv") or (
                (own or key.startswith(("rating", "min", "max")))
                and tidy(text) in ("n/a", "na", "null")
            ):
                return None
            cause = f"expected a number, got {shown(text)}; what is unknown cannot be taken for 0"
            raise self.table.at(row, column).error(cause)
        is_turned = self._is_storage and plain(self.table.headings[column]) == _STORAGE_LIMITS.get(
            key
        )
        return -value if value and is_turned else value

    def each(self, read: Callable[[int], T], rows: Collection[int]) -> list[tuple[Place, T]]:
        """What `read` makes of these rows. The first few errors come together."""
        found, errors = [], []
        for row in rows:
            try:
                found.append((self.table.at(row), read(row)))
            except InputError as error:
                errors.append(str(error))
        if errors:
            raise InputError("\n".join(errors[:_MOST_ERRORS]))
        return found

    def standings(self, passed_over: Collection[int] = ()) -> list[service.Standing]:
        """By row."""

        def read(row: int) -> service.Standing:
            return "out of service" if row in passed_over else self._standing(row)

        return [standing for _, standing in self.each(read, range(self.table.rows))]

    def keep(self, read: Callable[[int], T], rows: Collection[int]) -> list[tuple[Place, T]]:
        """As `each`, with a note on the other rows."""
        found, kept = self.each(read, rows), set(rows)
        if others := [self.table.at(row).key for row in range(self.table.rows) if row not in kept]:
            self.table.note(f"left out what is not in service: {listed(others)}")
        return found

    def in_service(self, passed_over: Collection[int] = ()) -> list[int]:
        return [row for row, one in enumerate(self.standings(passed_over)) if one == "closed"]

    def is_on(self, row: int, key: str) -> bool:
        """Whether a column of states says that the row is in service."""
        word = self.text(row, key)
        if (on := service.is_on(key, word)) is None:
            raise self.table.at(row, self.columns[key]).error(
                f"expected 1 or 0, true or false, got {shown(word)}; if this column does not "
                "say what is in service, list it under ignore, beside the file's name"
            )
        return on

    def flag(self, row: int, key: str) -> bool:
        """A blank cell, like a missing column, says no."""
        word = self.text(row, key) if key in self.columns else ""
        if word and (said := service.is_on(key, word)) is None:
            raise self.table.at(row, self.columns[key]).error(
                f"expected 1 or 0, true or false, got {shown(word)}; if this column does not "
                f"say which converters have {key}, list it under ignore, beside the file's name"
            )
        return bool(word and said)

    def _standing(self, row: int) -> service.Standing:
        states = [
            service.State(key, self.table.headings[at], self.text(row, key), self.is_on(row, key))
            for key, at in self.columns.items()
            if key in service.KEYS and (self.text(row, key) or key != "switch_status")
        ]
        if (standing := service.standing(states)) is None:
            raise self.table.at(row).error(
                f"{listed([shown(one.heading) for one in states])} leave open whether it is "
                "closed; list the one that does not count under ignore, beside the file's name"
            )
        return (
            "out of service"
            if standing == "closed" and self.number(row, "weight") == 0
            else standing
        )


@contextmanager
def bounded(base: Path, name: str) -> Iterator[Path]:
    """Refuse a file that is far too large for one island, before it fills the memory."""
    path = named_file(base, name)
    limit = f"the limit is {limits.BUSES_PER_ISLAND:,} buses in an island"
    if os.path.isfile(path) and os.path.getsize(path) > limits.GRID_FILE_BYTES:
        raise Place(str(path)).error(f"larger than {limits.GRID_FILE_BYTES >> 20} MiB; {limit}")
    try:
        yield path
    except TooManyRows as error:
        raise InputError(f"{error}; {limit}") from None
