"""A table of logged readings, with a row for each time and node or a column for each signal."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gridsieve.judge.terms import Array
from gridsieve.scenario.model import Island, Profile
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.rigs import lines_at
from gridsieve.scenario.tables import times, units
from gridsieve.scenario.tables.cells import plain, speller
from gridsieve.scenario.tables.table import Table
from gridsieve.tools.export.sheets import as_typed

KEYS = (
    "time",
    "time_format",
    "time_unit",
    "timezone",
    "decimal",
    "missing",
    "ignore",
    "bus_column",
)
FLAGS = ("at_floor", "at_ceiling")
RIPPLES = ("voltage_ripple", "current_ripple")

_HEADING = re.compile(
    r"(?is)(?:(?P<whose>.*?)[\W_]+)??(?:voltage[ _])?"
    r"(?P<what>setpoint|(?:voltage|current)(?:[ _]ripple)?|share|at[ _]floor|at[ _]ceiling)"
    r"(?P<unit>(?![a-z]).*)"
)
_LINE = re.compile(r"(?i)[ _]to[ _]| ?-> ?")
_NODE_HEADINGS = ("node", "bus", "converter")
_TRUTHS = {"": np.nan, "0": 0, "0.0": 0, "false": 0, "no": 0, "1": 1, "1.0": 1, "true": 1, "yes": 1}
_USUAL_UNITS = {"current": "A", "current_ripple": "A", "share": "pu"}  # all others are voltages
_PLAUSIBLE = (0.2, 5.0)  # the median voltage, per unit, if its unit is the right one
_MOST_DECIMALS = 6


class Signal(NamedTuple):
    node: str
    what: str  # voltage, current, setpoint or one of FLAGS or RIPPLES
    to: str = ""  # the far bus, if it is a line's current


class Series(NamedTuple):
    rows: Array  # of the table
    seconds: Array
    values: Array  # per unit
    step: float  # of its last digit, in volts or amperes; 0 if it is not rounded


class Log:
    def __init__(
        self,
        path: Path,
        islands: list[Island],
        keys: Mapping[str, object],
        notify: Callable[[str], None],
    ) -> None:
        place = Place("--read")
        for key in keys:
            place.choose("key", key, KEYS)
        self._profile = profile = place.convert({"file": str(path), **keys}, Profile)
        self._islands = {node: island for island in islands for node in island.nodes}
        self._prefix = "" if islands[1:] else f"{islands[0].name}/"
        self._spelled = speller({name for island in islands for name in island.points})
        self._table = table = Table(path, _fit, notify, decimal=profile.decimal, footer=True)
        table.require_rows()

        ignored = {table.column(heading) for heading in profile.ignore}
        headings = ["-" if at in ignored else one for at, one in enumerate(table.headings)]
        named = [profile.time] if isinstance(profile.time, str) else profile.time or []
        own = [table.column(heading) for heading in named] or times.columns(headings)
        if not own:
            raise table.place.error("no column 'time'; name it with --read time=HEADING")
        matches = {
            at: found for at, one in enumerate(headings) if (found := _HEADING.fullmatch(one))
        }
        if not matches:
            raise table.place.error("no heading names a voltage, a current or a setpoint")
        self._used = tuple(at for at, found in matches.items() if _what(found) not in FLAGS)
        table.take_units(self._used, own)
        nodes = [at for at, one in enumerate(headings) if plain(one) in _NODE_HEADINGS][:1]
        nodes = [table.column(profile.bus_column)] if profile.bus_column else nodes
        ends = nodes and nodes + [at for at, one in enumerate(headings) if plain(one) == "to"][:1]
        unused = sorted({*range(len(headings))}.difference(matches, own, ends, ignored))
        table.ignore(unused)
        self._times = times.Times(
            table, own, profile, times.zone(profile, place), self._used, unused
        )

        self.series: dict[str, dict[Signal, Series]] = {island.name: {} for island in islands}
        self._logged = {at: self._numbers(at, found) for at, found in matches.items()}
        for whose, rows in self._groups(ends):
            ordered, seconds = self._times.in_order(rows)
            places = np.array(ordered)
            for at, found in matches.items():
                names = whose or _LINE.split(found["whose"] or "", maxsplit=1)
                self._add(names, at, found, places, seconds)
        self._check_volts()

    def time(self, row: int) -> str:
        """As the table writes it."""
        return self._times.texts[row]

    def _groups(self, ends: list[int]) -> Iterator[tuple[list[str], list[int]]]:
        """The rows of each node or line. If the headings name those, all rows at once."""
        table, groups = self._table, defaultdict(list)
        if not ends:
            yield [], list(range(table.rows))
        for row, names in enumerate(zip(*map(table.cells, ends), strict=True)):
            groups[names].append(row)
        merged: dict[tuple[str | None, ...], list[int]] = defaultdict(list)
        for names, rows in groups.items():
            merged[tuple(name and self._full(name) for name in names)] += rows
        yield from (
            ([name or "" for name in names], sorted(rows)) for names, rows in merged.items()
        )

    def _numbers(self, at: int, heading: re.Match[str]) -> Array:
        table, missing = self._table, self._profile.missing or []
        if at in self._used:
            words = [mark for mark in missing if isinstance(mark, str)]
            values = table.numbers(at, self._unit_text(at, heading).lower(), self._used, words)
            return np.where(np.isin(values, [*{*missing} - {*words}]), np.nan, values)
        cells = table.cells(at)
        truths = {cell: _TRUTHS.get((cell or "").lower()) for cell in {*cells}}
        for cell in (cell for cell, truth in truths.items() if truth is None):
            raise table.at(cells.index(cell), at).error(f"expected 0 or 1, got {shown(cell)}")
        return np.array([truths[cell] for cell in cells], float)

    def _full(self, name: str) -> str:
        name = as_typed(name.strip())
        return self._spelled(name if "/" in name else self._prefix + name)

    def _add(
        self, names: list[str], at: int, heading: re.Match[str], rows: Array, seconds: Array
    ) -> None:
        known = ~np.isnan(self._logged[at][rows])
        if not known.any():
            return
        rows, what = rows[known], _what(heading)
        place, values = self._table.at(int(rows[0]), at), self._logged[at][rows]
        if not names[0]:
            raise place.error(
                "whose is it? Begin the heading with its node, or add a column 'node'"
            )
        node = place.choose("node", self._full(names[0]), self._islands)
        island = self._islands[node]
        signal = Signal(node, "current" if what == "share" else what)
        if any(names[1:]):
            lines = lines_at(island, island.node_buses[island.nodes.index(node)])
            far = [f"{island.name}/{line.to}" for line in lines]
            signal = signal._replace(to=place.choose("far end", self._full(names[1]), far))
            if signal.what != "current":
                raise place.error(f"a line has a current, and no {what}")
        if signal in (found := self.series[island.name]):
            raise place.error(f"another column has the {what} of {node} too")
        base = island.volts
        if what in _USUAL_UNITS:
            base = 1000 * island.base_kw[island.nodes.index(node)] / island.volts
        size = base if what in FLAGS else self._unit(at, heading, base)
        per_unit = values * (size / base)
        found[signal] = Series(rows, seconds[known], per_unit, size * _last_digit(values))

    def _unit_text(self, at: int, heading: re.Match[str]) -> str:
        text = (self._table.units.get(at) or heading["unit"]).strip(" _,/()[]").removeprefix("in ")
        return text or _USUAL_UNITS.get(_what(heading), "V")

    def _unit(self, at: int, heading: re.Match[str], base: float) -> float:
        """The size of a column's unit in volts or amperes."""
        what, text = _what(heading), self._unit_text(at, heading)
        unit = units.named(text.replace("mV", "millivolt")) or units.Unit(text, "unknown")
        is_current = what in _USUAL_UNITS
        if unit.quantity == "fraction":
            return unit.size * base
        if unit.quantity == "current" if is_current else re.fullmatch(r"k?v|\w*volts?", unit.name):
            return unit.size
        raise (self._table.place / self._table.headings[at]).error(
            f"expected a unit such as {'A' if is_current else 'V'} or pu, got {shown(text)}; "
            "to pass over the column, list it under ignore"
        )

    def _check_volts(self) -> None:
        logged = [pair for island in self.series.values() for pair in island.items()]
        for what in ("voltage", "setpoint"):
            found = [series.values for signal, series in logged if signal.what == what]
            usual = float(np.median(np.concatenate(found))) if found else 1.0
            if not _PLAUSIBLE[0] < usual < _PLAUSIBLE[1]:
                raise self._table.place.error(
                    f"the median {what} is {usual:.3g} times the island's; "
                    "state its unit in the heading, as in (V), (mV) or (pu)"
                )


def _what(heading: re.Match[str]) -> str:
    return heading["what"].lower().replace(" ", "_")


def _fit(cells: list[str]) -> float:
    signals = sum(bool(_HEADING.fullmatch(cell)) for cell in cells)
    return min(signals + bool(signals and any(cells[at] for at in times.columns(cells))), 2) / 2


def _last_digit(values: Array) -> float:
    room = 1e-12 * np.abs(values)
    for decimals in range(_MOST_DECIMALS):
        if (np.abs(values - values.round(decimals)) <= room).all():
            return float(10.0**-decimals)
    return 0.0
