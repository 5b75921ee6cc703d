"""Profiles: tables of loads or limits over time, sped up and turned into series."""

import fnmatch
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridsieve.errors import InputError
from gridsieve.scenario import draw, limits, times
from gridsieve.scenario.generate import nominal_kw
from gridsieve.scenario.model import Island, Profile, Series, Settings
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.table import KW_IN, Table, find, listed, plain, speller

Numbers = NDArray[np.float64]
_Tables = dict[tuple[str, str | None], Table]  # those read so far, by file and decimal mark

_DRIVES = ("load", "generation", "load_factor", "max_kw", "min_kw")
_EVERY_BUS = "all"
_THREADS = 8
_PICK = (
    'To pick columns, give the profile columns = { BUS = "HEADING" }; '
    "for a table with a row for each bus, bus_column and value_column"
)
_PICK_ROWS = 'To pick rows by their name in bus_column, give the profile columns = { BUS = "NAME" }'
# What loggers write for a reading that they missed.
_GAP_MARKS = (-99, -99.9, -99.99, -999, -999.9, -999.99, -9999, -9999.9, -99999, -999999, -32768)
_GAP_MARKS_ABOVE = (999, 999.9, 9999, 9999.9, 99999, 999999, 32767, 65535)


class _Column(NamedTuple):
    heading: str
    nodes: list[str]
    rows: Sequence[int]
    values: Numbers  # for those rows; NaN is a gap


def read(
    profiles: list[Profile],
    islands: Mapping[str, Island],
    settings: Settings,
    base: Path,
    place: Place,
    notify: Callable[[str], None],
) -> list[Series]:
    readers: list[_Reader] = []
    tables: _Tables = {}
    for number, profile in enumerate(profiles):
        reader = _Reader(profile, islands, settings, base, place / number, notify, tables)
        for earlier in readers:
            reader.compare(earlier)
        readers.append(reader)
    return [series for reader in readers for series in reader.series]


class _Reader:
    """One ``[[profile]]``."""

    def __init__(
        self,
        profile: Profile,
        islands: Mapping[str, Island],
        settings: Settings,
        base: Path,
        place: Place,
        notify: Callable[[str], None],
        tables: _Tables,
    ) -> None:
        self._profile, self._settings, self._place = profile, settings, place
        self._drives = (place / "drives").choose("quantity", profile.drives or "load", _DRIVES)
        self._limit = self._drives in ("max_kw", "min_kw")
        units = {"generation": [*KW_IN], "load_factor": ["scale"]}.get(self._drives)
        usual = "scale" if self._drives in ("load", "load_factor") else "kw"
        unit = (profile.unit or usual).lower()
        self._unit = (place / "unit").choose("unit", unit, units or ["scale", *KW_IN])
        self._islands = draw.matching(profile.island, islands, place / "island")
        self._base_kw: dict[str, float] = {}  # what a scale of 1 is, by bus
        self._by_name: dict[str, list[str]] = {}
        for island in map(islands.__getitem__, self._islands):
            for bus in island.converters if self._limit else island.buses:
                node = f"{island.name}/{bus.name}"
                rated = bus.rating_kw if self._limit else None
                self._base_kw[node] = rated or nominal_kw(bus, island.volts)
                for name in (bus.name, node):
                    self._by_name.setdefault(name, []).append(node)
        self._spelled = speller(self._by_name)

        key = profile.file, profile.decimal
        if key not in tables or self._fit(tables[key].headings) < 1:
            tables[key] = Table(
                base / profile.file, self._fit, notify, decimal=profile.decimal, footer=True
            )
        table = self._table = tables[key]
        own = self._time_columns()
        table.require_rows()
        self._times = None if profile.step_s else times.Times(table, own, self._reading())
        self.series = list(self._series(self._columns(own)))

    def compare(self, earlier: "_Reader") -> None:
        """Refuse two tables that would be shifted against each other unasked."""
        ours, theirs = self._times, earlier._times
        placed = any(p.at is not None or p.start for p in (self._profile, earlier._profile))
        together = not placed and set(self._islands) & set(earlier._islands)
        comparable = ours and theirs and ours.kind == theirs.kind != "count"
        if ours and theirs and together and comparable and self._first != earlier._first:
            first = (ours if self._first < earlier._first else theirs).texts[0]
            raise self._place.error(
                f"{self._profile.file} begins at {ours.texts[0]}, and {earlier._profile.file} at "
                f'{theirs.texts[0]}; give both start = "{first}" to line them up, or at = 0 to '
                "begin each in round 0"
            )
        if both := self._driven() & earlier._driven():
            self._table.note(
                f"{earlier._profile.file} drives {min(both)[1]} too; "
                "the latest row of either holds, and they do not add up"
            )

    def _driven(self) -> set[tuple[str, str]]:
        drives = "load" if self._drives == "generation" else self._drives
        return {(drives, node) for series in self.series for node in series.nodes}

    def _named(self) -> list[str]:
        """The headings that the scenario gives."""
        profile = self._profile
        named = [profile.time, profile.bus_column, profile.value_column, *profile.columns.values()]
        return [heading for given in named for heading in _several(given)]

    def _fit(self, cells: list[str]) -> float:
        found = [bool(find(heading, cells)) for heading in self._named()]
        if self._profile.time is None and not self._profile.step_s:
            found.append(bool(times.columns(cells)))
        if not found:
            return any(self._spelled(c) in self._by_name or plain(c) == _EVERY_BUS for c in cells)
        return sum(found) / len(found)

    def _time_columns(self) -> list[int]:
        table, profile = self._table, self._profile
        if profile.time is not None and (named := _several(profile.time)):
            return [table.column(heading) for heading in named]
        own = times.columns(table.headings)
        dated = own and plain(table.headings[own[0]]) == "date"
        if not profile.step_s and not 0 < len(own) <= 1 + bool(dated):
            raise table.place.error(
                f"{'several columns' if own else 'no column'} 'time' in "
                f"{shown(', '.join(table.headings))}; name it with the profile's key time, "
                "or give step_s, the seconds between rows"
            )
        return own

    def _reading(self) -> times.TimeFormat:
        profile, zone = self._profile, None
        if profile.time_unit is not None:
            (self._place / "time_unit").choose("unit", profile.time_unit, times.SECONDS_IN)
        try:
            zone = ZoneInfo(profile.timezone) if profile.timezone else None
        except (KeyError, ValueError, OSError):
            cause = f'unknown time zone {shown(profile.timezone)}; write one such as "Europe/Oslo"'
            raise (self._place / "timezone").error(cause) from None
        return times.TimeFormat(profile.time_format, profile.time_unit, zone)

    def _columns(self, own: list[int]) -> list[_Column]:
        """Each column of values, or each bus's rows in a table that has a row for each bus."""
        table, profile = self._table, self._profile
        every = range(table.rows)
        sources: dict[str, tuple[Sequence[int], list[int]]] = {}  # by heading: rows and columns
        if profile.bus_column is not None or profile.value_column is not None:
            if profile.bus_column is None or profile.value_column is None:
                raise self._place.error("give both bus_column and value_column, or neither")
            names, values = table.column(profile.bus_column), table.column(profile.value_column)
            rows: dict[str, list[int]] = {}
            for row, cell in enumerate(table.cells(names)):
                rows.setdefault(table.whole(cell, row, names), []).append(row)
            sources = {name: (found, [values]) for name, found in rows.items()}
            if profile.columns:
                for name in map(str, profile.columns.values()):
                    (self._place / "columns").choose("name in bus_column", name, sources)
                if rest := [shown(n) for n in sources if n not in profile.columns.values()]:
                    table.note(f"ignored the rows of {listed(rest)}")
                sources = {bus: sources[str(name)] for bus, name in profile.columns.items()}
            own = [*own, names]
        elif profile.columns:
            for bus, given in profile.columns.items():
                if given == []:
                    raise (self._place / "columns" / bus).error("the list has no heading")
                sources[bus] = every, [table.column(heading) for heading in _several(given)]
        else:
            for at, heading in enumerate(table.headings):
                known = self._spelled(heading) in self._by_name or plain(heading) == _EVERY_BUS
                if at not in own and heading and (known or table.has_numbers(at)):
                    if heading in sources:
                        raise table.place.error(f"the header has the column {shown(heading)} twice")
                    sources[heading] = every, [at]
        if not sources:
            raise table.place.error("a profile needs a column for at least one bus")
        used = sorted({at for _, columns in sources.values() for at in columns})
        table.ignore(sorted(set(range(len(table.headings))).difference(used, own)))
        nodes = self._share_out(sources)
        with ThreadPoolExecutor(_THREADS) as pool:
            numbers = dict(zip(used, pool.map(self._numbers, used), strict=True))
        if gaps := [shown(table.headings[at]) for at in used if np.isnan(numbers[at]).any()]:
            table.note(f"the value before holds through the gaps in {listed(gaps)}")
        found = []
        for name, (own_rows, columns) in sources.items():
            total = sum((numbers[at] for at in columns[1:]), numbers[columns[0]])
            if nodes[name]:
                taken = total if own_rows is every else total[own_rows]
                found.append(_Column(name, nodes[name], own_rows, taken))
        return found

    def _share_out(self, names: Iterable[str]) -> dict[str, list[str]]:
        """The buses that each name drives. A full name beats a bus's, a glob, and then all."""
        claims = []
        for name in names:
            if (spelled := self._spelled(name)) in self._by_name:
                claims.append((3 if "/" in spelled else 2, name, self._by_name[spelled]))
            elif plain(name) == _EVERY_BUS:
                claims.append((0, name, list(self._base_kw)))
            elif self._profile.columns and (matches := fnmatch.filter(self._base_kw, name)):
                claims.append((1, name, matches))
            else:
                what = "converter" if self._limit else "bus"
                here = self._place / "columns" if self._profile.columns else self._table.place
                error = here.unknown(what, name, [*self._by_name, _EVERY_BUS])
                raise InputError(f"{error}\n{_PICK_ROWS if self._profile.bus_column else _PICK}")
        owner: dict[str, tuple[int, str]] = {}
        for rank, name, nodes in sorted(claims, key=lambda claim: claim[0]):
            for node in nodes:
                if rank != 1 and owner.get(node, (-1,))[0] == rank:
                    cause = f"both {shown(owner[node][1])} and {shown(name)} would drive {node}"
                    raise self._table.place.error(cause)
                owner[node] = rank, name
        shares: dict[str, list[str]] = {name: [] for _, name, _ in claims}
        for node, (_, name) in owner.items():
            shares[name].append(node)
        return shares

    def _numbers(self, column: int) -> Numbers:
        table, missing = self._table, self._profile.missing
        values = table.numbers(column, "%" if self._unit == "scale" else self._unit)
        if missing:
            values = np.where(np.isin(values, missing), np.nan, values)
        for worst in (np.fmin.reduce(values), np.fmax.reduce(values)):
            if abs(worst) > limits.MAGNITUDE:
                cause = f"expected a number within {limits.MAGNITUDE:g} of 0, got {worst:g}"
            elif (
                missing is None
                and worst in (*_GAP_MARKS, *_GAP_MARKS_ABOVE)
                and abs(worst) > 3 * np.fmax.reduce(np.abs(values[values != worst]), initial=0)
                and (worst < 0 or (values != worst).any())
            ):
                cause = (
                    f"{worst:g} may mark a missing value; if it does, give the profile "
                    f"missing = [{worst:g}], and if not, missing = []"
                )
            else:
                continue
            raise table.at(int((values == worst).argmax()), column).error(cause)
        return values

    def _series(self, columns: list[_Column]) -> Iterator[Series]:
        profile, settings = self._profile, self._settings
        groups = {id(column.rows): column.rows for column in columns}
        seconds = {
            key: self._times.seconds(rows)
            if self._times
            else np.arange(len(rows)) * (profile.step_s or 0.0)
            for key, rows in groups.items()
        }
        self._first = zero = min((found[0] for found in seconds.values()), default=0.0)
        if profile.start is not None:
            if self._times is None:
                raise (self._place / "start").error("a profile with step_s has no times")
            zero = self._times.of(profile.start, self._place / "start")
            if all(found[-1] < zero for found in seconds.values()):
                raise (self._place / "start").error("after the table's last row")
        kept, late, last = {}, 0, 0
        for key, found in seconds.items():
            with np.errstate(over="ignore"):
                passed = 1000 * (found - zero) / profile.compress / settings.round_ms
            rounds = (profile.at or 0) + np.rint(passed.clip(0, 1e18)).astype(np.int64)
            rows = np.flatnonzero((np.diff(rounds, append=-1) != 0) & (rounds < settings.rounds))
            kept[key] = rows, rounds[rows].astype(np.int32).tobytes()
            late, last = late + int((rounds >= settings.rounds).sum()), max(last, rounds[-1])
        if late and not settings.open_ended:
            self._table.note(
                f"dropped {late} of {self._table.rows} rows, which fall after the end; "
                f"the whole profile needs rounds = {last + 1}, or a greater compress"
            )
        for column in columns:
            self._check_sense(column)
            rows, when = kept[id(column.rows)]
            values = column.values
            if (gaps := np.isnan(values)).any():
                values = values[np.maximum.accumulate(np.where(gaps, 0, np.arange(len(gaps))))]
                rows = rows[~np.isnan(values[rows])]
                when = when[len(when) - 4 * len(rows) :]
            if len(rows):
                yield from self._converted(column, when, values[rows])

    def _check_sense(self, column: _Column) -> None:
        """Refuse a column that would do nothing, or perhaps the opposite of what was meant."""
        starts = [self._base_kw[node] for node in column.nodes]
        least, most = np.fmin.reduce(column.values), np.fmax.reduce(column.values)
        place = self._table.place / column.heading
        if np.isnan(least):
            raise place.error("the column has no values")
        if self._drives == "load_factor" and least < 0:
            raise place.error(f"a factor cannot be negative, got {least:g}")
        if self._drives == "load" and self._unit == "scale" and not any(starts):
            raise place.error(
                f"{column.nodes[0]} has no load to scale, so this column would change nothing; "
                'give the bus a starting load, or the profile unit = "kw"'
            )
        if self._profile.drives is not None:
            return
        if self._unit == "scale" and least < 0:
            if most <= 0:
                raise place.error(
                    'no multiple is above 0; give drives = "load" if the load is to change sign'
                )
            self._table.note(f"the negative multiples in {shown(column.heading)} reverse its load")
        elif self._unit != "scale" and (
            (min(starts) < 0 <= least and most > 0) or (least < 0 < max(starts) and most <= 0)
        ):
            raise place.error(
                'its sign is never that of the bus\'s starting load; give drives = "generation" '
                'if positive means power that the bus gives, or "load" if it draws it'
            )

    def _converted(self, column: _Column, when: bytes, values: Numbers) -> Iterator[Series]:
        factor = self._profile.multiply * KW_IN.get(self._unit, 1.0)
        by_factor = {-factor if self._drives == "generation" else factor: column.nodes}
        drives = "scale" if self._unit == "scale" else "load_kw"
        if self._drives == "load_factor":
            drives = "factor"
        elif self._limit:
            drives = self._drives
            if self._unit == "scale":
                by_factor = {}
                for node in column.nodes:
                    by_factor.setdefault(factor * self._base_kw[node], []).append(node)
        for factor, nodes in by_factor.items():
            scaled = values if factor == 1 else factor * values + 0.0  # 0.0, never -0.0
            if max(scaled.max(), -scaled.min()) > limits.MAGNITUDE:
                raise (self._table.place / column.heading).error("too large once it is converted")
            yield Series(drives=drives, nodes=nodes, rounds=when, values=scaled.tobytes())


def _several(given: str | list[str] | None) -> list[str]:
    return [] if given is None else [given] if isinstance(given, str) else given
