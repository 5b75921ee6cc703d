"""An island's buses, lines and links from the files that its table names."""

import difflib
import io
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from gridsieve.scenario.model import Bus, Line
from gridsieve.scenario.place import Place, read_bytes, shown
from gridsieve.scenario.table import Row, Table, plain, spelled

_ENDS: dict[str, tuple[str, ...]] = {
    "from": ("from_bus", "source", "a"),
    "to": ("to_bus", "target", "b"),
}
# For each table: its columns, and the other headings that they go by.
_COLUMNS: dict[str, dict[str, tuple[str, ...]]] = {
    "buses": {
        "name": ("bus", "bus_name"),
        "rating_kw": (),
        "load_kw": (),
        "load_ohm": ("load_ohms",),
        "load_a": (),
    },
    "lines": _ENDS | {"ohm": ("ohms", "r_ohm", "resistance_ohm")},
    "links": _ENDS,
}
_NEEDED = {"buses": ("name", "rating_kw"), "lines": ("from", "to", "ohm"), "links": ("from", "to")}


class GridFiles:
    """Reads one island's lists. Each may be written in the scenario or be the name of a file."""

    def __init__(self, base: Path, place: Place, notify: Callable[[str], None]) -> None:
        self._base, self._place, self._notify = base, place, notify
        self._places: dict[str, list[Place]] = {}

    def locate(self, key: str, number: int) -> Place:
        return self._places[key][number] if key in self._places else self._place / key / number

    def buses(self, source: object) -> list[Bus]:
        if not isinstance(source, str):
            return (self._place / "buses").convert(source, list[Bus])
        table = self._table("buses", source)
        buses = []
        for row in table.rows:
            bus: dict[str, Any] = {"name": row.cells["name"]}
            for column in list(_COLUMNS["buses"])[1:]:
                # Spreadsheets often hold 0 where they mean that there is no such thing.
                if value := table.number(row, column, unit=column.rpartition("_")[2]):
                    bus[column] = value
            buses.append(row.place.convert(bus, Bus))
        return buses

    def lines(self, source: object, names: Collection[str]) -> list[Line]:
        if not isinstance(source, str):
            return (self._place / "lines").convert(source, list[Line])
        table = self._table("lines", source)
        lines = []
        for row in table.rows:
            start, end = _ends(row, names)
            if (ohm := table.number(row, "ohm", unit="ohm")) is None:
                raise (row.place / "ohm").error("missing")
            lines.append(row.place.convert({"from": start, "to": end, "ohm": ohm}, Line))
        return lines

    def links(self, source: object, names: Collection[str]) -> list[tuple[str, str]]:
        if not isinstance(source, str):
            return (self._place / "links").convert(source, list[tuple[str, str]])
        if not source.lower().endswith((".graphml", ".xml")):
            return [_ends(row, names) for row in self._table("links", source).rows]
        path = self._base / source
        links = _graphml(path, names)
        self._places["links"] = [Place(str(path), f"edge {shown(link)}") for link in links]
        return links

    def _table(self, key: str, source: str) -> Table:
        columns = _COLUMNS[key]
        aliases = {
            plain(word): name for name, others in columns.items() for word in (name, *others)
        }
        table = Table(self._base / source, _NEEDED[key], aliases)
        absent = {plain(name): name for name in columns if name not in table.columns}
        extra = [column for column in table.columns if column and column not in columns]
        for column in extra:
            if near := difflib.get_close_matches(plain(column), absent, n=1, cutoff=0.7):
                raise table.place.unknown("column", column, [absent[near[0]]])
        table.ignore(extra, self._notify)
        self._places[key] = [row.place for row in table.rows]
        return table


def _ends(row: Row, names: Collection[str]) -> tuple[str, str]:
    return spelled(row.cells["from"], names), spelled(row.cells["to"], names)


def _graphml(path: Path, names: Collection[str]) -> list[tuple[str, str]]:
    """A graph's edges. Nodes go by their labels, names or ids: whichever fit the buses best."""
    import networkx  # slow to import

    content = io.BytesIO(read_bytes(path))
    try:
        graph = networkx.read_graphml(content)
    except (networkx.NetworkXError, SyntaxError, LookupError, ValueError, RecursionError) as error:
        raise Place(str(path)).error(f"not valid GraphML: {error}") from None
    namings = [
        {
            node: spelled(str(data.get(key, node)).strip(), names)
            for node, data in graph.nodes.items()
        }
        for key in ("label", "name", "id")
    ]
    naming = max(namings, key=lambda naming: len(set(naming.values()).intersection(names)))
    return [(naming[a], naming[b]) for a, b in graph.edges()]
