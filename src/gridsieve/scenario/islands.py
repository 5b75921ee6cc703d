"""The ``[[island]]`` tables of a file, checked and turned into islands."""

import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Set
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import structs

from gridsieve.scenario import equipment, generate, graph, limits
from gridsieve.scenario.generate import Recipe
from gridsieve.scenario.model import Bus, Island, Line, Meter
from gridsieve.scenario.place import Place, shown

_WRITTEN_KEYS = ("buses", "lines", "meters", "links")
KEYS = (*Recipe.__struct_fields__, *_WRITTEN_KEYS)
_PLUG_IN_KEYS = ("policy", "options", "plant", "plant_options")
_SHARED_KEYS = (
    "name",
    "count",
    "volts",
    "droop",
    "dynamics",
    "trip_isolated_after_ms",
    "share_by_charge",
    *_PLUG_IN_KEYS,
)


class Fleet(Mapping[str, Island]):
    """The islands by name. Each is generated when first asked for, so mistakes surface early."""

    def __init__(self, planned: dict[str, Recipe | Island], seed: int) -> None:
        self.recipes = {name: plan for name, plan in planned.items() if isinstance(plan, Recipe)}
        self._islands, self._seed = dict(planned), seed

    def __getitem__(self, name: str) -> Island:
        island = self._islands[name]
        if isinstance(island, Recipe):
            island = self._islands[name] = generate.island(island, name, self._seed)
        return island

    def __iter__(self) -> Iterator[str]:
        return iter(self._islands)

    def __len__(self) -> int:
        return len(self._islands)


class Plan(NamedTuple):
    islands: dict[str, Recipe | Island]  # written out, or as the recipe to generate it from
    idle: dict[str, set[str]]  # by island, the buses that a table has out of service
    opened: list[tuple[str, str]]  # the full names of the ends of lines that a table has open


def plan(
    tables: list[dict[str, Any]],
    base: Path,
    place: Place,
    notify: Callable[[str], None],
    switched: list[tuple[str, str]],
) -> Plan:
    """``switched`` are the lines that events name."""
    if not tables:
        raise place.error("a scenario needs at least one [[island]]")
    planned: dict[str, Recipe | Island] = {}
    idle: dict[str, set[str]] = {}
    opened: list[tuple[str, str]] = []
    controllers = 0
    for number, table in enumerate(tables):
        here = place / number
        recipe, written, left_out, breakers = _read(table, base, here, notify, switched)
        size = written.size if written else recipe.controllers
        controllers += size * (recipe.count or 1)
        (here / "count").at_most(controllers, limits.CONTROLLERS, "controllers in all")
        names = [f"{recipe.name}-{copy}" for copy in range(recipe.count or 0)] or [recipe.name]
        for name in names:
            _check_name(name, here / "name")
            if name in planned:
                raise (here / "name").error(f"duplicate island name {name!r}")
            planned[name] = structs.replace(written, name=name) if written else recipe
            idle[name] = left_out
            opened += [(f"{name}/{line.start}", f"{name}/{line.end}") for line in breakers]
    return Plan(planned, idle, opened)


def _read(
    table: dict[str, Any],
    base: Path,
    place: Place,
    notify: Callable[[str], None],
    switched: list[tuple[str, str]],
) -> tuple[Recipe, Island | None, set[str], list[Line]]:
    for key in table:
        (place / key).choose("key", key, KEYS)
    lists = {key: table[key] for key in _WRITTEN_KEYS if key in table}
    recipe = place.convert({key: table[key] for key in table if key not in lists}, Recipe)
    _check_name(recipe.name, place / "name")
    if recipe.options and recipe.policy is None:
        raise (place / "policy").error("missing; an island's options are for a policy of its own")
    if not lists:
        recipe.check(place)
        return recipe, None, set(), []
    if "buses" not in lists:
        raise (place / "buses").error(f"missing; an island with {next(iter(lists))} needs buses")
    for key in table:
        if key not in (*_SHARED_KEYS, *_WRITTEN_KEYS):
            raise (place / key).error("only for a generated island, and this one lists its buses")
    files = None
    if filed := [key for key in lists if key != "meters" and _is_file(lists[key])]:
        from gridsieve.scenario.tables.grid_files import GridFiles  # it loads NumPy and Arrow

        files = GridFiles(base, place, notify, recipe.volts, "volts" in table)
    if files and "buses" in filed:
        buses = files.buses(lists["buses"])
    else:
        buses = (place / "buses").convert(lists["buses"], list[Bus])
    (place / "buses").at_most(len(buses), limits.BUSES_PER_ISLAND, "buses")
    names = {bus.name for bus in buses}
    if files and "lines" in filed:
        copies = {f"{recipe.name}-{copy}" for copy in range(recipe.count or 0)} or {recipe.name}
        own = (ends for ends in switched if ends[0].partition("/")[0] in copies)
        named = {frozenset(end.partition("/")[2] for end in ends) for ends in own}
        lines = files.lines(lists["lines"], names, named)
    else:
        lines = (place / "lines").convert(lists.get("lines", []), list[Line])
    meters = (place / "meters").convert(lists.get("meters", []), list[Meter])
    if files and "links" in filed:
        links = files.links(lists["links"], names | {meter.name for meter in meters})
    else:
        links = (place / "links").convert(lists.get("links", []), list[tuple[str, str]])
    island = Island(
        name=recipe.name,
        volts=recipe.volts,
        droop=recipe.droop,
        trip_isolated_after_ms=recipe.trip_isolated_after_ms,
        share_by_charge=recipe.share_by_charge,
        dynamics=recipe.dynamics,
        policy=recipe.policy,
        options=recipe.options,
        plant=recipe.plant,
        plant_options=recipe.plant_options,
        own_loads=bool(recipe.plant),
        buses=buses,
        lines=lines,
        meters=meters,
        links=links,
    )
    idle = files.idle if files else set()
    check(island, place, files.places if files else None, idle)
    return recipe, island, idle, files.breakers if files else []


def _is_file(given: object) -> bool:
    """Whether a list is given as a file's name, a table with one, or a list of such."""
    first = given[0] if isinstance(given, list) and given else given
    named = isinstance(given, str | dict) or (isinstance(first, str) and "." in first)
    return named or (isinstance(first, dict) and "file" in first)


def check(
    island: Island,
    place: Place,
    places: Mapping[str, list[Place]] | None = None,
    idle: Set[str] = frozenset(),
) -> None:
    """Refuse an island that cannot be run. A link that is listed twice is kept once, and the lines,
    meters and links of `idle` buses are left out."""

    def locate(key: str, number: int) -> Place:
        return places[key][number] if places and key in places else place / key / number

    _check_name(island.name, place / "name")
    (place / "buses").at_most(island.size, limits.CONTROLLERS_PER_ISLAND, "controllers")
    if not island.converters:
        raise (place / "buses").error("no bus has a rating_kw, so nothing feeds the island")
    index: dict[str, int] = {}
    for number, bus in enumerate(island.buses):
        _check_name(bus.name, locate("buses", number) / "name")
        if index.setdefault(bus.name, number) != number:
            raise (locate("buses", number) / "name").error(f"duplicate bus name {bus.name!r}")
        check_limits(bus.min_kw, bus.max_kw, locate("buses", number))
        if bus.rating_kw is None and (bus.min_kw, bus.max_kw) != (None, None):
            cause = "missing; min_kw and max_kw are limits of a converter"
            raise (locate("buses", number) / "rating_kw").error(cause)
        equipment.check_keys(bus, locate("buses", number))

    _check_meters(island, place / "meters", idle)
    idle = {*idle, *(meter.name for meter in island.meters if meter.bus in idle)}
    island.meters = [meter for meter in island.meters if meter.bus not in idle]
    meters = {meter.name for meter in island.meters}
    lines = [(line.start, line.end) for line in island.lines]
    for key, pairs in (("lines", lines), ("links", island.links)):
        for number, (a, b) in enumerate(pairs):
            for end in (a, b):
                if end in idle or (key == "links" and end in meters):
                    continue
                if end not in index:
                    raise locate(key, number).unknown("bus", end, index)
                if key == "links" and island.buses[index[end]].rating_kw is None:
                    cause = f"bus {end!r} has no rating_kw, so it has no controller to link"
                    raise locate(key, number).error(cause)
            if a == b:
                raise locate(key, number).error(f"joins bus {a!r} to itself")
    nodes = set(island.node_names)
    for number, line in enumerate(island.lines):
        if line.trip_after_ms is not None and line.max_a is None:
            cause = "missing; trip_after_ms has no meaning without it"
            raise (locate("lines", number) / "max_a").error(cause)
        for name in line.watchers or ():
            if name not in nodes and name not in idle:
                raise (locate("lines", number) / "watchers").unknown("node", name, nodes)
        line.watchers = [name for name in line.watchers or () if name in nodes] or None
    island.lines = [line for line in island.lines if idle.isdisjoint((line.start, line.end))]
    island.links = distinct(filter(idle.isdisjoint, island.links))
    _check_crowding(lines, set(island.node_buses), limits.LINES_PER_NODE, "lines", place)
    _check_crowding(island.links, nodes, limits.LINKS_PER_NODE, "links", place)

    if pieces := apart(island):
        a, b = pieces[:2]
        raise (place / "lines").error(
            f"island {island.name!r} is in {len(pieces)} pieces: no lines connect {a!r} to {b!r}; "
            "add a line, or make each piece an island"
        )


def _check_meters(island: Island, place: Place, idle: Set[str]) -> None:
    buses = {bus.name: bus for bus in island.buses}
    taken = set(buses)
    for number, meter in enumerate(island.meters):
        _check_name(meter.name, place / number / "name")
        if meter.name in taken:
            cause = f"{meter.name!r} is already the name of a bus or a meter"
            raise (place / number / "name").error(cause)
        taken.add(meter.name)
        if meter.bus in idle:
            continue
        if meter.bus not in buses:
            raise (place / number / "bus").unknown("bus", meter.bus, buses)
        if buses[meter.bus].rating_kw is not None:
            cause = f"bus {meter.bus!r} has a converter, whose controller senses it already"
            raise (place / number / "bus").error(cause)


def apart(island: Island, opened: Container[frozenset[str]] = ()) -> list[str]:
    """A bus of each piece that the wires fall into without these lines; none if they hold."""
    index = {bus.name: number for number, bus in enumerate(island.buses)}
    ends = [(line.start, line.end) for line in island.lines]
    closed = [(index[a], index[b]) for a, b in ends if frozenset((a, b)) not in opened]
    pieces = graph.pieces(graph.from_edges(len(index), closed), graph.mask(index.values()))
    return [island.buses[next(graph.members(piece))].name for piece in pieces if pieces[1:]]


def check_limits(min_kw: float | None, max_kw: float | None, place: Place) -> None:
    if min_kw is not None and max_kw is not None and min_kw > max_kw:
        raise (place / "min_kw").error(f"{min_kw:g} is more than max_kw = {max_kw:g}")


def distinct(links: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
    """Each two-way link once, as it was first written."""
    first: dict[frozenset[str], tuple[str, str]] = {}
    for link in links:
        first.setdefault(frozenset(link), link)
    return list(first.values())


def _check_crowding(
    pairs: list[tuple[str, str]], among: Set[str], limit: int, key: str, place: Place
) -> None:
    ends = Counter(end for pair in pairs for end in pair if end in among)
    for bus, found in ends.most_common(1):
        (place / key).at_most(found, limit, f"{key} at bus {bus!r}")


def _check_name(name: str, place: Place) -> None:
    """Names become folder names under the run folder, and ``/`` joins them into full names."""
    if not name.strip():
        raise place.error("missing")
    if name.strip() in (".", "..") or "/" in name or "\\" in name:
        raise place.error(
            f"{shown(name)} cannot name a folder inside the run folder: "
            "a name has no / or \\, and is not . or .."
        )
    if not name.isprintable() and any(unicodedata.category(c) in ("Cc", "Cs") for c in name):
        raise place.error(f"{shown(name)} has a control character")
    stem = re.sub(r"-[0-9]{1,5}$", "", name)  # less what `count` adds, which a run folder keeps
    place.at_most(len(stem.encode()), limits.NAME_BYTES, "bytes in the name")
