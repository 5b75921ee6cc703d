"""A table of logged readings, with a row for each time and node or a column for each signal."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gridsieve.judge.terms import Array
from gridsieve.scenario.model import Island
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.profile import Profile
from gridsieve.scenario.rigs import lines_at
from gridsieve.scenario.tables import times, units
from gridsieve.scenario.tables.cells import plain, speller, tidy
from gridsieve.scenario.tables.quantities import with_gaps
from gridsieve.scenario.tables.table import Table
from gridsieve.tools.export.sheets import as_typed
from gridsieve.tools.screen.headings import FLAGS, Heading, reader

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

_NODE_HEADINGS = ("node", "bus", "converter")
_TRUTHS = {"false": 0.0, "no": 0.0, "true": 1.0, "yes": 1.0}
_USUAL_UNITS = {"current": "A", "current_ripple": "A", "share": "pu"}  # all others are voltages
_PLAUSIBLE = (0.2, 5.0)  # a live bus's voltage, per unit, if its unit is the right one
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
    unit: float  # in volts or amperes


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
        points = {name for island in islands for name in island.points}
        self._spelled = speller(points)
        self._heading = reader(points | {name.removeprefix(self._prefix) for name in points})
        self._buses = {
            node: f"{island.name}/{bus}"
            for island in islands
            for node, bus in zip(island.nodes, island.node_buses, strict=True)
        }
        self._table = table = Table(path, self._fit, notify, decimal=profile.decimal, footer=True)
        table.require_rows()

        ignored = {table.column(heading) for heading in profile.ignore}
        headings = ["-" if at in ignored else one for at, one in enumerate(table.headings)]
        named = [profile.time] if isinstance(profile.time, str) else profile.time or []
        own = [table.column(heading) for heading in named] or times.columns(headings)
        if not own:
            raise table.place.error("no column 'time'; name it with --read time=HEADING")
        matches = {at: found for at, one in enumerate(headings) if (found := self._heading(one))}
        if not matches:
            raise table.place.error("no heading names a voltage, a current or a setpoint")
        self._used = tuple(at for at, found in matches.items() if found.what not in FLAGS)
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
        groups = [(whose, *self._times.in_order(rows)) for whose, rows in self._groups(ends)]
        steps = np.diff(np.unique(np.concatenate([seconds for *_, seconds in groups])))
        tick = float(steps.min()) if len(steps) else 1.0
        nodes_met: dict[tuple[str, ...], int] = {}
        for whose, ordered, seconds in groups:
            places, number = np.array(ordered), nodes_met.setdefault((*whose[:1],), len(nodes_met))
            instants = seconds + tick * self._within_tick(places, seconds, number)
            for at, found in matches.items():
                self._add(whose or found.whose, at, found, places, instants)
        self._check_volts()

    def time(self, row: int) -> str:
        """As the table writes it."""
        return self._times.texts[row]

    def _fit(self, cells: list[str]) -> float:
        signals = sum(bool(self._heading(cell)) for cell in cells)
        timed = signals and any(cells[at] for at in times.columns(cells))
        return min(signals + bool(timed), 2) / 2

    def _within_tick(self, rows: Array, seconds: Array, node: int) -> Array:
        """Rows of one time are one instant, unless they give a signal twice. Then they are spread
        evenly over the clock's tick. With fewer than in the ticks beside it, a poll is missing,
        so they meet no other node's."""
        _, first, time, count = np.unique(seconds, True, True, True)
        given = (np.bincount(time, ~np.isnan(values[rows])) for values in self._logged.values())
        apart = np.any([counts > 1 for counts in given], axis=0)
        short = count < np.maximum(np.roll(count, 1), np.roll(count, -1))
        phase = short * (node + 1) / np.pi % 1  # which is no fraction of counts
        places = np.arange(len(rows)) - first[time] + phase[time]
        return np.where(apart[time], places / count[time], 0.0)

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

    def _numbers(self, at: int, heading: Heading) -> Array:
        table, missing = self._table, self._profile.missing
        if at in self._used:
            unit = self._unit_text(at, heading).lower()
            values = with_gaps(table, at, unit, self._used, missing)
            if unit == "%":  # a cell with that sign has come as a fraction
                return np.where(
                    [cell.endswith("%") for cell in table.texts(at)], 100 * values, values
                )
            return values
        cells, values = (
            table.texts(at),
            with_gaps(table, at, "", (at,), [*(missing or []), *_TRUTHS]),
        )
        truths = {cell: _TRUTHS.get(tidy(cell), np.nan) for cell in {*cells}}
        values = np.fmax(values, [truths[cell] for cell in cells])
        for row in np.flatnonzero(~np.isin(np.nan_to_num(values), (0, 1))).tolist():
            raise table.at(row, at).error(f"expected 0 or 1, got {shown(cells[row])}")
        return values

    def _node(self, name: str, place: Place) -> str:
        """A meter goes by its bus's name too, if it is alone there."""
        if name in self._islands:
            return name
        there = [node for node, bus in self._buses.items() if bus == name]
        if there[1:]:
            raise place.error(f"name one of the meters of {name}: {', '.join(there)}")
        return there[0] if there else place.choose("node", name, self._islands)

    def _full(self, name: str) -> str:
        name = as_typed(name.strip())
        return self._spelled(name if "/" in name else self._prefix + name)

    def _add(
        self, names: list[str], at: int, heading: Heading, rows: Array, seconds: Array
    ) -> None:
        known = ~np.isnan(self._logged[at][rows])
        if not known.any():
            return
        rows, what = rows[known], heading.what
        place, values = self._table.at(int(rows[0]), at), self._logged[at][rows]
        if not names[0]:
            raise place.error(
                "whose is it? Begin the heading with its node, or add a column 'node'"
            )
        node = self._node(self._full(names[0]), place)
        island = self._islands[node]
        signal = Signal(node, "current" if what == "share" else what)
        if any(names[1:]):
            lines = lines_at(island, island.node_buses[island.nodes.index(node)])
            far = [f"{island.name}/{line.to}" for line in lines]
            end = self._full(names[1])
            signal = signal._replace(to=place.choose("far end", self._buses.get(end, end), far))
            if signal.what != "current":
                raise place.error(f"a line has a current, and no {what}")
        if signal in (found := self.series[island.name]):
            raise place.error(f"another column has the {what} of {node} too")
        base = island.volts
        if what in _USUAL_UNITS:
            base = 1000 * island.base_kw[island.nodes.index(node)] / island.volts
        size = base if what in FLAGS else self._unit(at, heading, base)
        per_unit = values * (size / base)
        digit = _coarsest_digit(values)
        if not np.ptp(values):  # then only the way it is written shows its digits
            (cell,) = self._table.texts(at, rows[:1].tolist())
            digit = min(digit, 10.0 ** -len("".join(re.findall(r"[.,](\d+)\D*$", cell))))
        found[signal] = Series(rows, seconds[known], per_unit, size * digit, size)

    def _unit_text(self, at: int, heading: Heading) -> str:
        text = (self._table.units.get(at) or heading.unit).strip(" _,/()[]").removeprefix("in ")
        return text or _USUAL_UNITS.get(heading.what, "V")

    def _unit(self, at: int, heading: Heading, base: float) -> float:
        """The size of a column's unit in volts or amperes."""
        what, text = heading.what, self._unit_text(at, heading)
        is_current = what in _USUAL_UNITS
        meant: units.Quantity = "current" if is_current else "voltage"
        unit = units.named(text, meant) or units.Unit(text, "unknown")
        if unit.quantity == "fraction":
            return unit.size * base
        if unit.quantity == meant:
            return unit.size
        raise (self._table.place / self._table.headings[at]).error(
            f"expected a unit such as {'A' if is_current else 'V'} or pu, got {shown(text)}; "
            "to pass over the column, list it under ignore"
        )

    def _check_volts(self) -> None:
        logged = [pair for island in self.series.values() for pair in island.items()]
        for what in ("voltage", "setpoint"):
            found = [series.values for signal, series in logged if signal.what == what]
            values = np.concatenate(found or [np.ones(1)])
            live = values[values > _PLAUSIBLE[0]]  # a grid may be dark for most of a log
            usual = float(np.median(live if len(live) else values))
            if not _PLAUSIBLE[0] < usual < _PLAUSIBLE[1]:
                raise self._table.place.error(
                    f"the median {what} is {usual:.3g} times the island's; "
                    "state its unit in the heading, as in (V), (mV) or (pu)"
                )


def _coarsest_digit(values: Array) -> float:
    """With so many significant digits, each decade has a decimal fewer than the one below."""
    sizes = np.abs(values)
    decade = 10.0 ** np.floor(np.log10(sizes.max() or 1.0))
    top, below = sizes[sizes >= decade], sizes[(sizes < decade) & (sizes >= decade / 10)]
    return max(_last_digit(values), 10 * _last_digit(np.r_[top / 10, below]) if len(below) else 0.0)


def _last_digit(values: Array) -> float:
    """The readings may have passed through single precision, and been written out again."""
    room = np.finfo(np.float32).eps * np.abs(values) + 10.0**-_MOST_DECIMALS / 2
    for decimals in range(_MOST_DECIMALS):
        if (np.abs(values - values.round(decimals)) <= room).all():
            return float(10.0**-decimals)
    return 0.0
