"""The buses that a profile can drive, and which of them each of its columns names."""

import fnmatch
from collections.abc import Collection, Iterable, Mapping

from gridsieve.errors import InputError
from gridsieve.scenario.generate import nominal_kw
from gridsieve.scenario.model import Island
from gridsieve.scenario.place import Place, shown
from gridsieve.scenario.profile import Profile
from gridsieve.scenario.tables import generation, units
from gridsieve.scenario.tables.cells import plain, speller

_EVERY_BUS = "all"
_PICK = (
    'To pick columns, give the profile columns = { BUS = "HEADING" }; '
    "for a table with a row for each bus, bus_column and value_column. "
    "Above numbered buses, begin a title with #, or name the columns"
)
_PICK_ROWS = 'To pick rows by their name in bus_column, give the profile columns = { BUS = "NAME" }'


class Buses:
    def __init__(
        self, islands: list[Island], idle: Mapping[str, Collection[str]], limit: bool
    ) -> None:
        """A profile of a `limit` drives only converters. `idle` has the buses out of service."""
        self._limit = limit
        self.base_kw: dict[str, float] = {}  # what a scale of 1 is, by bus
        self.generating: set[str] = set()  # the buses that have a `generation_kw`
        self._loadless: set[str] = set()  # and those of them that have no load
        self.unnamed: set[str] = set()  # the buses that only `all` drives
        self.by_name: dict[str, list[str]] = {}
        for island in islands:
            for bus in island.converters if self._limit else island.buses:
                node = f"{island.name}/{bus.name}"
                rated = bus.rating_kw if self._limit else None
                self.base_kw[node] = rated or nominal_kw(bus, island.volts)
                if bus.generation_kw and not self._limit:
                    self.generating.add(node)
                    if not generation.has_load(bus):
                        self._loadless.add(node)
                        self.base_kw[node] -= bus.generation_kw
                for name in (bus.name, node):
                    self.by_name.setdefault(name, []).append(node)
            for name in idle.get(island.name, ()):  # its column drives nothing
                self.by_name = {name: [], f"{island.name}/{name}": []} | self.by_name
        self._spelled = speller(self.by_name)

    def knows(self, name: str) -> bool:
        return self._spelled(name) in self.by_name

    def name_in(self, heading: str) -> str | None:
        """The name that a heading is, or begins with if the rest is a unit."""
        for name in heading, *units.without(heading):
            if self.knows(name) or plain(name) == _EVERY_BUS:
                return name
        return None

    def share_out(
        self,
        names: Iterable[str],
        profile: Profile,
        scales_loads: bool,
        named_at: Place,
        table: Place,
    ) -> dict[str, list[str]]:
        """The buses that each name drives. A full name beats a bus's, a glob, and then all."""
        claims = []
        for name in names:
            if (spelled := self._spelled(name)) in self.by_name:
                claims.append((3 if "/" in spelled else 2, name, self.by_name[spelled]))
            elif plain(name) == _EVERY_BUS:
                spared = self._loadless if scales_loads else ()
                claims.append((0, name, [node for node in self.base_kw if node not in spared]))
            elif profile.columns and (matches := self._matching(name)):
                claims.append((1, name, matches))
            else:
                what = "converter" if self._limit else "bus"
                error = named_at.unknown(what, name, [*self.by_name, _EVERY_BUS])
                raise InputError(f"{error}\n{_PICK_ROWS if profile.bus_column else _PICK}")
        owner: dict[str, tuple[int, str]] = {}
        for rank, name, nodes in sorted(claims, key=lambda claim: claim[0]):
            for node in nodes:
                if rank != 1 and owner.get(node, (-1,))[0] == rank:
                    cause = f"both {shown(owner[node][1])} and {shown(name)} would drive {node}"
                    raise table.error(cause)
                owner[node] = rank, name
        self.unnamed = {node for node, (rank, _) in owner.items() if not rank}
        shares: dict[str, list[str]] = {name: [] for _, name, _ in claims}
        for node, (_, name) in owner.items():
            shares[name].append(node)
        return shares

    def _matching(self, glob: str) -> list[str]:
        """A glob is for the buses' own names, or for their full names if it has a ``/``."""
        names = (name for name in self.by_name if ("/" in name) == ("/" in glob))
        return [node for name in fnmatch.filter(names, glob) for node in self.by_name[name]]
