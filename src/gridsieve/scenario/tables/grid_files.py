"""An island's buses, lines and links from the tables that it names."""

import math
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Any

from gridsieve.errors import InputError
from gridsieve.scenario import equipment, graph, sheets
from gridsieve.scenario.model import Bus, Line, OwnSensors, Source
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.tables import data_sheets, graphml
from gridsieve.scenario.tables.cells import speller, tidy
from gridsieve.scenario.tables.sheet import NEEDED, POWERS, RATINGS, Sheet, bounded
from gridsieve.scenario.tables.units import KW_IN

_ROUNDING = 0.05  # by which two columns for one quantity may differ
_COUPLER_OHM = 1e-6
_SWITCHES = ("l", "b", "t", "t3")  # at a line, between buses, or at a transformer
_MAY_BE_ZERO = {*OwnSensors.__struct_fields__, *equipment.NEEDS}
_MAY_BE_ZERO |= {"droop_error", "lag_ms", "droop_filter_ms"}
_END_KEYS = ("from", "to")
_NEEDS = dict.fromkeys(sheets.KEYS, "rating_kw") | equipment.NEEDS
_LOOSE = "loose"  # of a row: its settings for equipment that the row itself does not have
_ENDLESS = (
    "this storage has no energy, and would give for ever; fill in its max_e_mwh or capacity_kwh, "
    "take it out of service, or list that heading under ignore if it is to have no end"
)

_Ends = frozenset[str]


class GridFiles:
    """Reads one island's lists from files."""

    def __init__(
        self, base: Path, place: Place, notify: Callable[[str], None], volts: float, given: bool
    ) -> None:
        """The island has these `volts`, which are the default unless they were `given`."""
        self._base, self._place, self._notify = base, place, notify
        self._volts, self._volts_given = volts, given
        self.idle: set[str] = set()  # the buses that are out of service
        self.breakers: list[Line] = []  # the lines that are open at the start
        self.places: dict[str, list[Place]] = {}  # where each bus, line and link was written

    def _sheet(
        self, kind: str, given: object, names: Collection[str], groups: int | None = None
    ) -> Sheet:
        needed, place = NEEDED[kind][:groups], self._place / kind
        return Sheet(kind, given, needed, self._base, place, self._notify, names)

    def buses(self, given: object) -> list[Bus]:
        """Of several tables, the first lists the buses, and each row of another adds to one."""
        sources = given if isinstance(given, list) else [given]
        rows: list[tuple[Place, dict[str, Any]]] = []
        loose: list[tuple[Place, str, dict[str, Any]]] = []
        storage: list[tuple[Place, str]] = []
        for number, source in enumerate(sources):
            by_name = {bus["name"]: bus for _, bus in rows}
            sheet = self._sheet("buses", source, {*by_name, *self.idle}, 1 if sources[1:] else 2)
            sheet.find_columns()
            sheet.ignore_rest(("load_kw", "load_ohm", "load_a", "min_kw", "max_kw"))
            if number:
                sheet.refuse_if_it_adds_nothing()
            spelled, every = speller({*by_name, *self.idle}), range(sheet.table.rows)
            out = {r for r in every if self.idle and spelled(sheet.text(r, "name")) in self.idle}
            found = sheet.keep(partial(_bus, sheet, self._volts), sheet.in_service(out))
            for place, part in found:
                name = spelled(part["name"])
                loose.append((place, name, part.pop(_LOOSE)))
                is_storage = number and sheet.needs_energy and "rating_kw" in part
                if is_storage and "capacity_kwh" not in part:
                    if "capacity_kwh" in sheet.columns:
                        raise place.error(_ENDLESS)
                    storage.append((place, name))
            if not number:
                rows, listed_names = found, {sheet.text(row, "name") for row in every}
                self.idle = listed_names - {"", *(bus["name"] for _, bus in rows)}
                self._check_volts(sheet)
                continue
            for place, part in found:
                _add(by_name[place.choose("bus", spelled(part.pop("name")), by_name)], part, place)
        by_name = {bus["name"]: bus for _, bus in rows}
        _attach(loose, by_name)
        for place, name in storage:
            if "capacity_kwh" not in by_name[name]:
                raise place.error(_ENDLESS)
        for _, bus in rows:
            for key in ("min_kw", "max_kw"):
                if bus.get(key) == 0 and "rating_kw" not in bus:
                    del bus[key]
        self.places["buses"] = [place for place, _ in rows]
        return [place.convert(bus, Bus) for place, bus in rows]

    def _check_volts(self, sheet: Sheet) -> None:
        """The default is not for a table that gives its buses another voltage."""
        for row in range(sheet.table.rows) if not self._volts_given else ():
            kv = None if sheet.text(row, "name") in self.idle else sheet.number(row, "vn_kv")
            if kv and not any(math.isclose(v, self._volts, rel_tol=0.1) for v in (1000 * kv, kv)):
                raise sheet.table.at(row, sheet.columns["vn_kv"]).error(
                    f"this bus is for {kv:g} kV; give the island volts = {1000 * kv:g}, "
                    f"or volts = {self._volts:g} to run it at the default"
                )

    def lines(self, given: object, names: Collection[str], named: Collection[_Ends]) -> list[Line]:
        """An open line is kept if an event has ``named`` it, or if nothing else joins its ends."""
        sheet, spelled = self._sheet("lines", given, names), speller({*names, *self.idle})
        sheet.find_columns()
        sheet.ignore_rest()
        opened, couplers, open_couplers = self._switches(sheet, names)
        standings = [
            "open" if one == "closed" and row in opened else one
            for row, one in enumerate(sheet.standings())
        ]

        def ends(standing: str) -> dict[int, _Ends]:
            rows = (row for row, one in enumerate(standings) if one == standing)
            return {
                row: frozenset(spelled(sheet.text(row, end)) for end in _END_KEYS) for row in rows
            }

        closed = [*ends("closed").values(), *(_ends_of(line) for _, line in couplers)]
        is_breaker = _breaker_test(names, closed, named)
        breakers = [row for row, own in ends("open").items() if is_breaker(own)]
        rows = sheet.keep(partial(_line, sheet, spelled), sorted([*ends("closed"), *breakers]))
        couplers += [(place, line) for place, line in open_couplers if is_breaker(_ends_of(line))]
        counts = Counter((line.start, line.end, line.ohm) for _, line in rows)
        mirrored = [key for key in counts if counts[key] == counts[key[1], key[0], key[2]]]
        all_mirrored, both_ways = len(mirrored) == len(counts), sheet.source.both_ways
        if both_ways and not all_mirrored:
            raise sheet.table.place.error("both_ways, but some line has no equal row the other way")
        if both_ways:
            rows = _paired(rows)
        elif both_ways is None and mirrored and all_mirrored and len(mirrored) > 1:
            raise sheet.table.place.error(
                "every line is there once in each direction; beside the file's name, give "
                "both_ways = true if each pair is one line, or false if it is two in parallel"
            )
        elif both_ways is None and mirrored:
            a, b, _ = mirrored[0]
            sheet.table.note(f"{a!r} to {b!r} is there in each direction: two lines in parallel")
        rows += couplers
        self.breakers = [line for _, line in rows if is_breaker(_ends_of(line))]
        self.places["lines"] = [place for place, _ in rows]
        return [line for _, line in rows]

    def _switches(
        self, lines: Sheet, names: Collection[str]
    ) -> tuple[set[int], list[tuple[Place, Line]], list[tuple[Place, Line]]]:
        """The rows of the lines that a switch opens, and the switches between buses: the closed
        ones, and the open ones.

        pandapower keeps them in a table of their own, beside that of the lines.
        """
        own, file = Path(lines.source.file), lines.source.switches
        if file is None:
            file = str(own.with_name(own.name.replace("line", "switch")))
            if Path(file) == own or not os.path.isfile(self._base / file):
                return set(), [], []
        if not file:
            return set(), [], []
        try:
            sheet = self._sheet("switches", file, names)
            if not sheet.table.rows:
                return set(), [], []
            sheet.find_columns()
        except InputError:
            if lines.source.switches:
                raise
            lines.table.note(f"{file} is not read, as it is no table of pandapower's switches")
            return set(), [], []
        rows = {label: row for row, label in enumerate(lines.table.labels())}
        opened: set[int] = set()
        couplers: dict[bool, list[tuple[Place, Line]]] = {True: [], False: []}  # by being closed
        for row in range(sheet.table.rows):
            bus, element, kind = (sheet.text(row, key) for key in ("bus", "element", "et"))
            place, closed = sheet.table.at(row), sheet.is_on(row, "closed")
            kind = sheet.table.at(row, sheet.columns["et"]).choose("kind", tidy(kind), _SWITCHES)
            if kind == "l" and not closed:
                if not rows:
                    raise lines.table.place.error(
                        f"{file} opens lines by their index, which this table lacks; save it with "
                        'its index, or give switches = "" beside its name to leave them closed'
                    )
                opened.add(rows[place.choose("line", element, rows)])
            elif kind == "b" and bus in names and element in names:
                ohm = max(sheet.number(row, "z_ohm") or 0, _COUPLER_OHM)
                couplers[closed].append(
                    (place, place.convert({"from": bus, "to": element, "ohm": ohm}, Line))
                )
            elif kind == "b" and closed:
                unknown = shown(element if bus in names else bus)
                sheet.table.note(
                    f"left out the switch of {place.key}: no bus {unknown} is in service"
                )
        if (opened or couplers[True]) and lines.source.switches is None:
            raise lines.table.place.error(
                f"{file} opens lines or joins buses; beside the file's name, give "
                f'switches = "{file}" to follow it, or switches = "" to leave it out'
            )
        return opened, couplers[True], couplers[False]

    def links(self, given: object, names: Collection[str]) -> list[tuple[str, str]]:
        if isinstance(given, str) and given.lower().endswith((".graphml", ".xml")):
            with bounded(self._base, given) as path:
                links = graphml.links(path, {*names, *self.idle}, self._notify)
            self.places["links"] = [Place(str(path), f"edge {shown(link)}") for link in links]
            return links
        sheet, spelled = self._sheet("links", given, names), speller({*names, *self.idle})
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
        rows = sheet.keep(lambda row: _ends(sheet, row, spelled), sheet.in_service())
        self.places["links"] = [place for place, _ in rows]
        return [link for _, link in rows]


def _paired(rows: list[tuple[Place, Line]]) -> list[tuple[Place, Line]]:
    """One line for each two rows. It has what either of them gives, such as one end's relay."""
    backward: dict[tuple[str, str, float], list[Line]] = defaultdict(list)
    for _, line in reversed(rows):
        if line.start > line.end:
            backward[line.end, line.start, line.ohm].append(line)
    found = [(place, line) for place, line in rows if line.start <= line.end]
    for place, line in (row for row in found if row[1].start != row[1].end):
        other = backward[line.start, line.end, line.ohm].pop()
        for key in ("inductance_uh", "max_a", "trip_after_ms"):
            ours, theirs = getattr(line, key), getattr(other, key)
            if ours is None:
                setattr(line, key, theirs)
            elif theirs not in (None, ours):
                raise place.error(f"the row for the other direction has another {key}; give one")
    return found


def _ends_of(line: Line) -> _Ends:
    return frozenset((line.start, line.end))


def _breaker_test(
    names: Collection[str], closed: list[_Ends], named: Collection[_Ends]
) -> Callable[[_Ends], bool]:
    """Lines between the same buses switch together, so one beside a closed line is no breaker."""
    index = {name: at for at, name in enumerate(names)}
    wires = [ends for ends in closed if len(ends) == 2 and ends <= index.keys()]
    joined = graph.from_edges(len(index), ((index[a], index[b]) for a, b in wires))
    pieces = graph.pieces(joined, graph.mask(index.values()))
    piece_of = {at: piece for piece in pieces for at in graph.members(piece)}
    taken = set(closed)

    def is_breaker(ends: _Ends) -> bool:
        if ends in taken or not ends <= index.keys():
            return False
        return ends in named or len({piece_of[index[end]] for end in ends}) > 1

    return is_breaker


def _bus(sheet: Sheet, volts: float, row: int) -> dict[str, Any]:
    bus: dict[str, Any] = {"name": sheet.text(row, "name")}
    scaling = sheet.number(row, "scaling")
    ratings = [sheet.number(row, key) for key in RATINGS if key in sheet.columns]
    may_have_converter = any(ratings) or not ratings  # another table may rate it
    for key in sheet.columns:
        what, _, unit = key.partition("_")
        value = sheet.number(row, key) if key in POWERS else None
        # Spreadsheets often hold 0 where they mean that there is no such thing.
        if value is None or not (value or (what in ("min", "max") and may_have_converter)):
            continue
        if unit in KW_IN:
            key, value = f"{what}_kw", float(f"{value * KW_IN[unit]:.15g}")
        if what in ("load", "generation") and scaling is not None:
            if not scaling:
                continue
            value = value / scaling if key == "load_ohm" else value * scaling
        if key in bus:
            raise sheet.table.at(row).error(f"two columns give {key}; list one under ignore")
        bus[key] = value
    ohmic, steady = ((sheet.number(row, f"const_{x}_percent") or 0) / 100 for x in "zi")
    if (kw := bus.get("load_kw")) and (ohmic or steady):
        if not 0 <= ohmic <= ohmic + steady <= 1 or (ohmic and kw < 0):
            cause = "the shares of constant impedance and current are no parts of a load"
            raise sheet.table.at(row).error(f"{cause}; mend them, or list them under ignore")
        parts = {"load_kw": -kw * (ohmic + steady), "load_a": 1000 * kw * steady / volts}
        parts |= {"load_ohm": volts**2 / (1000 * kw * ohmic)} if ohmic else {}
        _add(bus, parts, sheet.table.at(row))
    return bus | _data_sheet(sheet, row, may_have_converter)


def _data_sheet(sheet: Sheet, row: int, may_have_converter: bool) -> dict[str, Any]:
    """A 0 means that there is no such thing, unless that is a value which a converter can have."""
    found: dict[str, Any] = {key: sheet.number(row, key) for key in data_sheets.OF_BUSES}
    found |= {key: sheet.flag(row, key) for key in data_sheets.FLAGS}
    found = {key: one for key, one in found.items() if one or (one == 0 and key in _MAY_BE_ZERO)}
    loose = {}
    for key, needed in _NEEDS.items():
        is_met = may_have_converter if needed == "rating_kw" else needed in found
        if key in found and not is_met:
            value = found.pop(key)
            if value or (needed != "rating_kw" and needed not in sheet.columns):
                loose[key] = value
    return found | {_LOOSE: loose}


def _attach(
    loose: list[tuple[Place, str, dict[str, Any]]], buses: dict[str, dict[str, Any]]
) -> None:
    """Settings count wherever another table has given a bus what they are for.

    Elsewhere they do not, as a column may be filled down past that equipment.
    """
    for place, name, settings in loose:
        bus = buses[name]
        _add(bus, {key: one for key, one in settings.items() if _NEEDS[key] in bus}, place)


def _add(bus: dict[str, Any], part: dict[str, Any], place: Place) -> None:
    """Put more equipment on a bus."""
    cause = "a bus has one converter, so give each a bus of its own"
    if "rating_kw" in bus and "rating_kw" in part:
        for key in ("min_kw", "max_kw", *Source.__struct_fields__):
            if (key in bus) != (key in part):
                some = f"of the converters at {bus['name']!r}, only some have a {key}"
                raise place.error(f"{some}; {cause}")
    for key, value in part.items():
        if key == "load_ohm" and key in bus and bus[key] + value:
            bus[key] *= value / (bus[key] + value)
        elif key in (*data_sheets.FLAGS, *data_sheets.UNITS) and key not in data_sheets.SIZES:
            if bus.setdefault(key, value) != value:
                raise place.error(f"the rows of {bus['name']!r} differ in {key}; {cause}")
        else:
            bus[key] = bus.get(key, 0.0) + value


def _agreed(sheet: Sheet, row: int, factors: dict[str, Callable[[], float]]) -> float:
    """The quantity that one or more of these keys give in a row, each times its factor."""
    keys = [key for key in factors if key in sheet.columns]
    found, errors = {}, []
    for key in keys:
        try:
            if (value := sheet.number(row, key)) is not None:
                found[key] = value * factors[key]()
        except InputError as error:  # no matter, if another column gives it
            errors.append(error)
    if not found:
        raise errors[0] if errors else sheet.table.at(row, sheet.columns[keys[0]]).error("missing")
    first, *others = found
    for other in others:
        if not math.isclose(found[first], found[other], rel_tol=_ROUNDING):
            heading = sheet.table.headings[sheet.columns[first]]
            raise sheet.table.at(row).error(
                f"{first} and {other} disagree; beside the file's name, give the heading of the "
                f"one that counts, as in {first} = {shown(heading)}"
            )
    return found[first]


def _line(sheet: Sheet, spelled: Callable[[str], str], row: int) -> Line:
    place, base_ohm = sheet.table.at(row), sheet.source.base_ohm
    factors: dict[str, Callable[[], float]] = {"ohm": lambda: 1.0, "milliohm": lambda: 0.001}
    if base_ohm:
        factors["per_unit"] = lambda: base_ohm
    if sheet.columns.keys() & {"length_km", "length_m"}:
        lengths = {"length_km": lambda: 1.0, "length_m": lambda: 0.001}
        factors["ohm_per_km"] = lambda: _agreed(sheet, row, lengths)
    if not sheet.columns.keys() & factors:
        raise sheet.table.place.error(
            "per_unit needs base_ohm, beside the file's name"
            if "per_unit" in sheet.columns
            else "ohm_per_km needs a column length_km or length_m"
        )
    ohm = _agreed(sheet, row, factors)
    if (cables := sheet.number(row, "parallel")) is not None and cables < 1:
        raise (place / "parallel").error(f"expected 1 or more cables, got {cables:g}")
    one_cable = {"ohm": ohm, "inductance_uh": sheet.number(row, "inductance_uh")}
    if sheet.number(row, "uh_per_km") is not None:
        if "ohm_per_km" in factors:
            both = {"inductance_uh": factors["ohm"], "uh_per_km": factors["ohm_per_km"]}
            one_cable["inductance_uh"] = _agreed(sheet, row, both)
        elif one_cable["inductance_uh"] is None:
            raise sheet.table.place.error(
                "uh_per_km needs a column length_km or length_m; or list its heading under ignore"
            )
    if ohm == 0:
        raise (place / "ohm").error(
            "no line has 0 ohm; for a coupler or a busbar write 1e-6, or make its ends one bus"
        )
    start, end = _ends(sheet, row, spelled)
    known = {key: value / (cables or 1) for key, value in one_cable.items() if value is not None}
    line = {key: float(f"{value:.15g}") for key, value in known.items()}
    if max_a := sheet.number(row, "max_a"):  # a 0 means that it has no relay
        line["max_a"] = max_a * (cables or 1)
        if (after_ms := sheet.number(row, "trip_after_ms")) is not None:
            line["trip_after_ms"] = after_ms
    return place.convert({"from": start, "to": end, **line}, Line)


def _ends(sheet: Sheet, row: int, spelled: Callable[[str], str]) -> tuple[str, str]:
    for key in _END_KEYS:
        if not sheet.text(row, key):
            raise sheet.table.at(row, sheet.columns[key]).error("missing")
    return spelled(sheet.text(row, "from")), spelled(sheet.text(row, "to"))
