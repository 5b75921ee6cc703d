"""Load profiles: a table of loads over time, sped up and turned into ``load`` events."""

import re
from collections.abc import Callable, Mapping
from datetime import UTC, datetime
from pathlib import Path

from msgspec import Struct

from gridsieve.scenario import draw, limits
from gridsieve.scenario.generate import nominal_kw
from gridsieve.scenario.model import Event, Island, Positive, Round, Settings, Size
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.table import Row, Table, plain, spelled

_SECONDS_IN = {
    **dict.fromkeys(("time", "timestamp", "datetime", "times", "timesec", "seconds"), 1),
    **dict.fromkeys(("timemin", "minute", "minutes"), 60),
    **dict.fromkeys(("timeh", "hour", "hours"), 3600),
}
_CLOCK = re.compile(r"(\d{1,6}):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?")
_EVERY_BUS = "all"


class Profile(Struct, kw_only=True, forbid_unknown_fields=True):
    file: str
    island: str = "*"  # a name or a glob
    compress: Positive = 1.0  # seconds of the profile in one second of the run
    at: Round = 0  # the round of the first row
    unit: str = "scale"  # or "kw"
    time_format: str | None = None  # for strptime


def expand(
    profile: Profile,
    islands: Mapping[str, Island],
    settings: Settings,
    base: Path,
    place: Place,
    notify: Callable[[str], None],
) -> list[Event]:
    """One event for each round and scale. A load that stays as it is makes none."""
    (place / "unit").choose("unit", profile.unit, ("scale", "kw"))
    chosen = [islands[name] for name in draw.matching(profile.island, islands, place / "island")]
    table = Table(base / profile.file, ["time"], dict.fromkeys(_SECONDS_IN, "time"))
    targets = _targets(table, chosen, notify)
    rounds = [
        profile.at + round(min(1000 * seconds / profile.compress / settings.round_ms, 1e18))
        for seconds in _elapsed(table, profile)
    ]
    steps: dict[int, dict[str, float]] = {}
    for row, at in zip(table.rows, rounds, strict=True):
        for column, loads in targets.items():
            scales = _scales(table, row, column, loads, profile.unit)
            if at < settings.rounds:
                steps.setdefault(at, {}).update(scales)
    if late := sum(at >= settings.rounds for at in rounds):
        notify(
            f"{table.place.file}: dropped {late} of {len(rounds)} rows, which fall after the end; "
            f"the whole profile needs rounds = {rounds[-1] + 1}, or a greater compress"
        )

    events, current = [], dict[str, float]()
    for at, scales in steps.items():
        by_scale: dict[float, list[str]] = {}
        for node, scale in sorted(scales.items()):
            if current.get(node, 1.0) != scale:
                by_scale.setdefault(scale, []).append(node)
        current |= scales
        events += [Event(at=at, do="load", nodes=n, scale=scale) for scale, n in by_scale.items()]
        place.at_most(len(events), limits.EVENTS, "load events")
    return events


def _targets(
    table: Table, chosen: list[Island], notify: Callable[[str], None]
) -> dict[str, dict[str, float]]:
    """For each column, the buses that it drives with their starting loads in kW."""
    by_heading: dict[str, dict[str, float]] = {}
    everything = {}
    for island in chosen:
        for bus in island.buses:
            node = f"{island.name}/{bus.name}"
            everything[node] = nominal_kw(bus, island.volts)
            for heading in (bus.name, node):
                by_heading.setdefault(heading, {})[node] = everything[node]
    targets, rest, remarks = {}, [], []
    for column in table.columns:
        if (heading := spelled(column, by_heading)) in by_heading and column != "time":
            targets[column] = by_heading[heading]
        elif plain(column) == _EVERY_BUS:
            rest.append(column)
        elif column not in ("", "time"):
            if table.has_numbers(column):
                raise table.place.unknown("bus in the header:", column, [*by_heading, _EVERY_BUS])
            remarks.append(column)
    table.ignore(remarks, notify)
    taken = {node for loads in targets.values() for node in loads}
    for column in rest:
        targets[column] = {node: kw for node, kw in everything.items() if node not in taken}
    if not targets:
        raise table.place.error("a profile needs a column for at least one bus")
    return targets


def _scales(
    table: Table, row: Row, column: str, loads: Mapping[str, float], unit: str
) -> dict[str, float]:
    percent = unit == "scale" and row.cells[column].endswith("%")
    value = table.number(row, column, unit="%" if percent else "kw" if unit == "kw" else "")
    if value is None:
        return {}
    if unit == "scale":
        scale = (row.place / column).convert(value / 100 if percent else value, Size)
        return dict.fromkeys(loads, scale)
    for node, kw in loads.items():
        if value and not 0 < kw / value < float("inf"):
            raise (row.place / column).error(
                f"{value:g} kW is no multiple of the starting load of {node!r}, {kw:g} kW; "
                "give the bus a starting load of the same sign"
            )
    return {
        node: (row.place / column).convert(value / kw if value else 0.0, Size)
        for node, kw in loads.items()
    }


def _elapsed(table: Table, profile: Profile) -> list[float]:
    """Each row's seconds since the first row."""
    unit = _SECONDS_IN[plain(table.headings[table.columns.index("time")])]
    times: list[float] = []
    for row in table.rows:
        time = _seconds(table, row, unit, profile.time_format)
        if times and time <= times[-1]:
            cause = f"{shown(row.cells['time'])} is not later than the row before; sort by time"
            raise (row.place / "time").error(cause)
        times.append(time)
    return [time - times[0] for time in times]


def _seconds(table: Table, row: Row, unit: int, time_format: str | None) -> float:
    text = row.cells["time"]
    if not time_format:
        if clock := _CLOCK.fullmatch(text):
            return 3600 * int(clock[1]) + 60 * int(clock[2]) + float(clock[3] or 0)
        if re.fullmatch(r"[\d ]*[.,]?\d+", text):
            return unit * (table.number(row, "time") or 0.0)
    try:
        moment = (
            datetime.strptime(text, time_format) if time_format else datetime.fromisoformat(text)
        )
    except (ValueError, re.error):
        wanted = (
            f"the time_format {time_format!r}"
            if time_format
            else "a number, 13:45 or 2026-01-31 13:45; for other dates give the profile a "
            'time_format such as "%d/%m/%Y %H:%M"'
        )
        raise (row.place / "time").error(f"got {shown(text)}, expected {wanted}") from None
    return (moment if moment.tzinfo else moment.replace(tzinfo=UTC)).timestamp()
