"""Profiles: tables of loads or limits over time, sped up and turned into series."""

import re
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gridsieve.scenario import draw, limits
from gridsieve.scenario.model import Island, Series, Settings
from gridsieve.scenario.place import Place, named_file, shown
from gridsieve.scenario.profile import Profile
from gridsieve.scenario.tables import generation, steps, times
from gridsieve.scenario.tables.cells import find, listed, plain
from gridsieve.scenario.tables.driven import Buses
from gridsieve.scenario.tables.quantities import Quantities
from gridsieve.scenario.tables.table import Table
from gridsieve.scenario.tables.units import KW_IN

Numbers = NDArray[np.float64]
_Tables = dict[tuple[str, str | None], Table]  # those read so far, by file and decimal mark

_DRIVES = ("load", "generation", "load_factor", "max_kw", "min_kw")
_THREADS = 8
_NEARLY = 1 - 1e-9  # a fit that only a perfect one beats
_FEWEST_ROUNDS = 10  # a table that is squeezed into fewer does not count seconds
_DAY_S = 86400
_PAST_MIDNIGHT = re.compile(r"(?!24:00(:00)?$)(2[4-9]|[3-9]\d|[1-9]\d\d+):")


class _Column(NamedTuple):
    heading: str
    nodes: list[str]
    seconds: Numbers
    values: Numbers  # at those times; NaN only before the first value


class _Part(NamedTuple):
    """The cells of one column, or of one name's rows, before those of a list are summed."""

    name: str
    rows: Sequence[int]
    column: int


class Read(NamedTuple):
    series: list[Series]
    drawing: set[str]  # the buses to which a column gives a load, even if none within the run
    counts_on: bool  # some table's clock passes 24:00


def read(
    profiles: list[Profile],
    islands: Mapping[str, Island],
    settings: Settings,
    base: Path,
    place: Place,
    notify: Callable[[str], None],
    idle: Mapping[str, Collection[str]],
) -> Read:
    """`idle` has each island's buses that are out of service."""
    readers: list[_Reader] = []
    tables: _Tables = {}
    for number, profile in enumerate(profiles):
        reader = _Reader(profile, islands, settings, base, place / number, notify, tables, idle)
        for earlier in readers:
            reader.compare(earlier)
        readers.append(reader)
    drawing = {node for reader in readers for node in reader.drawing}
    spared = generation.sources(islands.values(), [s for r in readers for s in r.series]) - drawing
    found = [series for reader in readers for series in reader.sparing(spared)]
    return Read(found, drawing, any(reader.counts_on for reader in readers))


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
        idle: Mapping[str, Collection[str]],
    ) -> None:
        self._profile, self._settings, self._place = profile, settings, place
        self._drives = (place / "drives").choose("quantity", profile.drives or "load", _DRIVES)
        self._limit = self._drives in ("max_kw", "min_kw")
        only = {"generation": [*KW_IN], "load_factor": ["scale"]}
        self._units = only.get(self._drives, ["scale", *KW_IN])
        usual = "scale" if self._drives in ("load", "load_factor") else "kw"
        unit = (profile.unit or usual).lower()
        self._unit = (place / "unit").choose("unit", unit, self._units)
        self._islands = draw.matching(profile.island, islands, place / "island")
        self._buses = Buses([islands[name] for name in self._islands], idle, self._limit)
        self.drawing: set[str] = set()

        key = profile.file, profile.decimal
        if key not in tables or self._fit(tables[key].headings) < _NEARLY:
            names = {
                *self._buses.by_name,
                *(n for one in profile.columns.values() for n in _several(one)),
            }
            tables[key] = Table(
                named_file(base, profile.file),
                self._fit,
                notify,
                decimal=profile.decimal,
                footer=True,
                names=names,
                headed=bool(profile.columns),
            )
        table = self._table = tables[key]
        self._ignored = {table.column(heading) for heading in profile.ignore if heading}
        self._ignored |= {*find("", table.headings)} if "" in profile.ignore else set()
        self._own = self._time_columns()
        table.require_rows()
        self._times: times.Times | None = None
        self._clock_s: float | None = None
        self.series = list(self._series(self._columns()))

    @property
    def counts_on(self) -> bool:
        texts = self._times.texts if self._times and self._times.kind == "clock" else []
        return any(_PAST_MIDNIGHT.match(text) for text in texts)

    def compare(self, earlier: "_Reader") -> None:
        """Refuse two tables that would be shifted against each other unasked."""
        ours, theirs = self._times, earlier._times
        placed = any(p.at is not None or p.start for p in (self._profile, earlier._profile))
        together = not placed and set(self._islands) & set(earlier._islands)
        if ours and theirs and together and (apart := self._first - earlier._first):
            files = self._profile.file, earlier._profile.file
            firsts = ours.earliest[1], theirs.earliest[1]
            begins = f"{files[0]} begins at {firsts[0]}, and {files[1]} at {firsts[1]}"
            if ours.kind == theirs.kind:
                starts = [firsts[0] if apart < 0 else firsts[1]] * 2
                if ours.kind == "count":
                    starts = [
                        one.written(min(self._first, earlier._first)) for one in (ours, theirs)
                    ]
                give = " and ".join(f'start = "{start}"' for start in dict.fromkeys(starts))
                raise self._place.error(
                    f"{begins}; give {'both' if starts[0] == starts[1] else 'them'} {give} to "
                    "line them up, or at = 0 to begin each in round 0"
                )
            if apart % _DAY_S or min(self._first, earlier._first) > 365 * _DAY_S:
                self._table.note(f"{begins}; each begins in round 0 unless it is given a start")
        if both := self._driven() & earlier._driven():
            self._table.note(
                f"{earlier._profile.file} drives {min(both)[1]} too; "
                "the latest row of either holds, and they do not add up"
            )

    def sparing(self, sources: set[str]) -> Iterator[Series]:
        """Its series. A multiple for `all` is not for buses that only generate."""
        spared = (
            sources & self._buses.unnamed if self._unit == "scale" and not self._limit else set()
        )
        for series in self.series:
            if nodes := [node for node in series.nodes if node not in spared]:
                yield replace(series, nodes=nodes)

    def _driven(self) -> set[tuple[str, str]]:
        return {(self._drives, node) for series in self.series for node in series.nodes}

    def _named(self) -> list[str]:
        """The headings that the scenario gives."""
        profile = self._profile
        named = [profile.time, profile.bus_column, profile.value_column]
        named += [] if profile.bus_column else profile.columns.values()
        return [heading for given in named for heading in _several(given)]

    def _fit(self, cells: list[str]) -> float:
        found: list[float] = [bool(find(heading, cells)) for heading in self._named()]
        if self._profile.time is None and not self._profile.step_s:
            own = times.columns(cells)  # a title too may begin with an empty cell
            found.append(bool(own) and (1 if cells[own[0]] else _NEARLY))
        if not self._profile.columns and self._profile.bus_column is None:
            found.append(any(map(self._buses.name_in, cells)))
        return sum(found) / len(found)

    def _time_columns(self) -> list[int]:
        table, profile = self._table, self._profile
        if profile.time is not None and (named := _several(profile.time)):
            own = [table.column(heading) for heading in named]
            return [at for at in own if not (profile.step_s and at in self._ignored)]
        headings = ["-" if at in self._ignored else one for at, one in enumerate(table.headings)]
        own = times.columns(headings)
        dated = own and plain(table.headings[own[0]]) == "date"
        if not profile.step_s and not 0 < len(own) <= 1 + bool(dated):
            raise table.place.error(
                f"{'several columns' if own else 'no column'} 'time' in "
                f"{shown(', '.join(table.headings))}; name it with the profile's key time, "
                "or give step_s, the seconds between rows"
            )
        return own

    def _sources(self) -> dict[str, list[_Part]]:
        """By the name of what they drive: the columns, or the rows of a name in `bus_column`."""
        table, profile = self._table, self._profile
        for bus, given in profile.columns.items():
            if given == []:
                raise (self._place / "columns" / bus).error("the list has no heading")
        lists = {bus: _several(given) for bus, given in profile.columns.items()}
        if profile.bus_column is not None or profile.value_column is not None:
            if profile.bus_column is None or profile.value_column is None:
                raise self._place.error("give both bus_column and value_column, or neither")
            names, values = table.column(profile.bus_column), table.column(profile.value_column)
            table.take_units([values], self._own)
            rows: dict[str, list[int]] = {}
            for row, cell in enumerate(table.cells(names)):
                rows.setdefault(table.whole(cell, row, names), []).append(row)
            lists = lists or {name: [name] for name in rows}
            wanted = {name: None for each in lists.values() for name in each}
            for name in wanted:
                (self._place / "columns").choose("name in bus_column", name, rows)
            if rest := [shown(name) for name in rows if name not in wanted]:
                table.note(f"ignored the rows of {listed(rest)}")
                kept = sorted(row for name in wanted for row in rows[name])
                self._table = table.only(kept)
                rows = {name: np.searchsorted(kept, rows[name]).tolist() for name in wanted}
            return {bus: [_Part(n, rows[n], values) for n in each] for bus, each in lists.items()}
        columns = {bus: [table.column(heading) for heading in each] for bus, each in lists.items()}
        for at, heading in enumerate(() if lists else table.headings):
            free = heading and at not in self._own and at not in self._ignored
            known = self._buses.name_in(heading)
            if free and (known == heading or table.has_numbers(at)):
                if (name := known or heading) in columns:
                    raise table.place.error(f"the header has the column {shown(name)} twice")
                columns[name] = [at]
        quantities = [at for each in columns.values() for at in each]
        table.take_units(quantities, self._own, bool(profile.step_s))
        if profile.step_s:
            steps.check_headers(table)
        every = range(table.rows)
        return {
            bus: [_Part(table.headings[at], every, at) for at in each]
            for bus, each in columns.items()
        }

    def _columns(self) -> list[_Column]:
        sources, table, profile = self._sources(), self._table, self._profile
        if not sources:
            raise table.place.error("a profile needs a column for at least one bus")
        parts = [part for each in sources.values() for part in each]
        used = tuple(sorted({part.column for part in parts}))
        names = [] if profile.bus_column is None else [table.column(profile.bus_column)]
        rest = sorted(set(range(len(table.headings))).difference(used, self._own, names))
        unused = [at for at in rest if at not in self._ignored]
        table.ignore(unused)
        scales_loads = (self._drives, self._unit) == ("load", "scale")
        here = self._place / "columns" if profile.columns else table.place
        nodes = self._buses.share_out(sources, profile, scales_loads, here, table.place)
        if not profile.step_s:
            self._times = times.Times(
                table, self._own, profile, times.zone(profile, self._place), used, unused
            )
        values = Quantities(
            table,
            profile,
            self._unit,
            self._units,
            unused,
            self._buses.knows,
        )
        with ThreadPoolExecutor(_THREADS) as pool:
            numbers = dict(
                zip(used, pool.map(lambda at: values.numbers(at, used), used), strict=True)
            )
        if gaps := [shown(table.headings[at]) for at in used if np.isnan(numbers[at]).any()]:
            table.note(f"the value before holds through the gaps in {listed(gaps)}")
        if profile.step_s:
            steps.check_last_row(table, self._own, rest, list(numbers.values()))
        groups = {id(part.rows): part.rows for part in parts}
        timed = {key: self._in_order(rows) for key, rows in groups.items()}
        if profile.step_s:
            steps.check_times(table, self._own, unused, profile.time_format, [*timed.values()])
        found = []
        for name, each in sources.items():
            held = []
            for part in each if nodes[name] else ():
                rows, seconds = timed[id(part.rows)]
                values.check_unit(part.name, part.column, rows, seconds)
                held.append((seconds, self._held(part.name, rows, numbers[part.column])))
            if held:
                found.append(_Column(name, nodes[name], *self._summed(name, held)))
        return found

    def _in_order(self, rows: Sequence[int]) -> tuple[Sequence[int], Numbers]:
        """These rows from the first in time to the last, and their seconds."""
        if self._times:
            return self._times.in_order(rows)
        step_s = self._profile.step_s or 0.0
        if self._profile.bus_column is None:
            return rows, step_s * steps.counted(self._table, timed=bool(self._own))
        names = self._table.column(self._profile.bus_column)
        return rows, step_s * steps.counted_by_name(self._table, rows, names)

    def _held(self, name: str, rows: Sequence[int], numbers: Numbers) -> Numbers:
        """A part's values, each held through the gaps that follow it."""
        values = numbers if rows == range(len(numbers)) else numbers[rows]
        if (gaps := np.isnan(values)).all():
            raise (self._table.place / name).error("the column has no values")
        if gaps.any():
            values = values[np.maximum.accumulate(np.where(gaps, 0, np.arange(len(gaps))))]
        return values

    def _summed(self, name: str, parts: list[tuple[Numbers, Numbers]]) -> tuple[Numbers, Numbers]:
        """The times at which any part has a row, and the sum of all that have begun by then."""
        seconds = parts[0][0]
        if not parts[1:]:
            return parts[0]
        if any(own is not seconds for own, _ in parts):
            seconds = np.unique(np.concatenate([own for own, _ in parts]))
        values = np.array(
            [np.r_[np.nan, v][own.searchsorted(seconds, "right")] for own, v in parts]
        )
        unknown = np.isnan(values)
        if (unknown.any(axis=0) != unknown.all(axis=0)).any():
            self._table.note(f"in the sum for {shown(name)}, a part is 0 until its first value")
        return seconds, np.where(unknown.all(axis=0), np.nan, np.nansum(values, axis=0))

    def _series(self, columns: list[_Column]) -> Iterator[Series]:
        profile, settings = self._profile, self._settings
        seconds = {id(column.seconds): column.seconds for column in columns}
        self._first = zero = min((found[0] for found in seconds.values()), default=0.0)
        if self._times is None:
            zero = 0.0  # the first step, even if its row is empty
        if profile.start is not None:
            if self._times is None:
                raise (self._place / "start").error("a profile with step_s has no times")
            zero = self._times.of(profile.start, self._place / "start")
            if all(found[-1] < zero for found in seconds.values()):
                raise (self._place / "start").error("after the table's last row")
        if self._times is not None and seconds:
            round_s = profile.compress * settings.round_ms / 1000
            end = min(
                max(found[-1] for found in seconds.values()), zero + settings.rounds * round_s
            )
            if (start := self._times.of_day(float(zero), float(end))) is not None:
                self._clock_s = (start - (profile.at or 0) * round_s) % _DAY_S
        kept, late, passed_over, last = {}, 0, 0, 0
        for key, found in seconds.items():
            with np.errstate(over="ignore"):  # in place from here on, as a table can be very long
                rounds = 1000 * (found - float(zero)) / profile.compress / settings.round_ms
            np.rint(rounds.clip(0, 1e18, out=rounds), out=rounds)
            rounds += profile.at or 0
            ends, within = np.append(rounds[:-1] != rounds[1:], True), rounds < settings.rounds
            rows = np.flatnonzero(ends & within)
            kept[key] = rows, rounds[rows].astype(np.int32).tobytes()
            late, last = late + int((~within).sum()), max(last, int(rounds[-1]))
            shared = ~ends & within & (found >= zero)
            passed_over += int(shared.sum())
        span = last - (profile.at or 0)
        if passed_over and self._times and self._times.assumed and span < _FEWEST_ROUNDS:
            raise self._times.doubt(
                f"hours or days, for as seconds they fill only {span + 1} of the rounds; "
                'give a time_unit such as "h" or "days", or "s" if they are seconds'
            )
        if passed_over:
            self._table.note(
                f"passed over {passed_over} of {self._table.rows} rows, as only the last in each "
                "round counts; a smaller compress keeps more"
            )
        if late and not settings.open_ended:
            self._table.note(
                f"dropped {late} of {self._table.rows} rows, which fall after the end; "
                f"the whole profile needs rounds = {last + 1}, or a greater compress"
            )
        for column in columns:
            self._check_sense(column)
            if self._drives == "load" and self._unit != "scale":
                signs = np.sign(column.values * (profile.multiply or 1))
                if (signs > 0).any() or not (signs < 0).any():
                    self.drawing.update(column.nodes)
            rows, when = kept[id(column.seconds)]
            values = column.values
            if np.isnan(values[0]):
                rows = rows[~np.isnan(values[rows])]
                when = when[len(when) - 4 * len(rows) :]
            if len(rows):
                yield from self._converted(column, when, values[rows])

    def _check_sense(self, column: _Column) -> None:
        """Refuse a column that would do nothing, or perhaps the opposite of what was meant."""
        starts = [self._buses.base_kw[node] for node in column.nodes]
        least, most = np.fmin.reduce(column.values), np.fmax.reduce(column.values)
        place = self._table.place / column.heading
        if self._drives == "load_factor" and least < 0:
            raise place.error(f"a factor cannot be negative, got {least:g}")
        if self._drives == "load" and self._unit == "scale" and not any(starts):
            raise place.error(
                f"{column.nodes[0]} has no load to scale, so this column would change nothing; "
                'give the bus a starting load, or the profile unit = "kw"'
            )
        if self._profile.drives is not None:
            return
        if self._unit != "scale" and least < 0 < most and self._buses.generating & {*column.nodes}:
            raise place.error(
                "it changes sign, so it may be net of the bus's generation_kw; if so, take that "
                'out of the bus table, and if not, give drives = "load"'
            )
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
        multiply = 1.0 if self._profile.multiply is None else self._profile.multiply
        factor = multiply * KW_IN.get(self._unit, 1.0)
        by_factor = {factor: column.nodes}
        drives = "scale" if self._unit == "scale" else "load_kw"
        if self._drives == "load_factor":
            drives = "factor"
        elif self._drives == "generation":
            drives = "generation_kw"
        elif self._limit:
            drives = self._drives
            if self._unit == "scale":
                by_factor = {}
                for node in column.nodes:
                    by_factor.setdefault(factor * self._buses.base_kw[node], []).append(node)
        for factor, nodes in by_factor.items():
            scaled = values if factor == 1 else factor * values + 0.0  # 0.0, never -0.0
            if max(scaled.max(), -scaled.min()) > limits.MAGNITUDE:
                raise (self._table.place / column.heading).error("too large once it is converted")
            yield Series(
                drives=drives,
                nodes=nodes,
                rounds=when,
                values=scaled.tobytes(),
                compress=self._profile.compress,
                clock_s=self._clock_s,
            )


def _several(given: str | list[str] | None) -> list[str]:
    return [] if given is None else [given] if isinstance(given, str) else given
