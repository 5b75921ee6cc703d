"""Where a bus's generation is kept: apart from its load, or as a negative load if it has none.

So a ``load`` event or a multiple that names a bus of PV alone scales the PV, and at a bus that
also has a load it scales only that. An event for a whole island scales no generation.
"""

from array import array
from collections.abc import Iterable
from typing import Literal

from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.scenario.model import Bus, Event, Island, Series
from gridsieve.scenario.place import Place

_Power = Literal["load_kw", "generation_kw"]


def has_load(bus: Bus) -> bool:
    return bool(bus.load_kw or bus.load_a or bus.load_ohm)


def _only_generating(islands: Iterable[Island]) -> dict[str, Bus]:
    """Those that `settle` marked, and that nobody has given a load since."""
    marked = ((node, bus) for node, bus in _buses(islands).items() if bus.only_generates)
    return {n: bus for n, bus in marked if bus.load_kw < 0 and not (bus.load_a or bus.load_ohm)}


def sources(islands: Iterable[Island], all_series: list[Series]) -> set[str]:
    """The buses that generate, and start with no load."""
    generating = _driven(all_series, "generation_kw")
    buses = _as_meant(islands, generating).items()
    return {n for n, bus in buses if (bus.generation_kw or n in generating) and not has_load(bus)}


def _as_meant(islands: Iterable[Island], generating: set[str]) -> dict[str, Bus]:
    """The buses. Where a profile gives the generation, a negative load is its starting value."""

    def meant(bus: Bus, volts: float) -> Bus:
        given = min(bus.load_kw, 0.0) + min(bus.load_a, 0.0) * volts / 1000
        drawn = replace(bus, load_kw=max(bus.load_kw, 0.0), load_a=max(bus.load_a, 0.0))
        return replace(drawn, generation_kw=bus.generation_kw - given)

    return {
        node: meant(bus, island.volts) if node in generating else bus
        for island in islands
        for node, bus in _buses([island]).items()
    }


def _driven(all_series: list[Series], drives: str) -> set[str]:
    return {node for series in all_series if series.drives == drives for node in series.nodes}


def _buses(islands: Iterable[Island]) -> dict[str, Bus]:
    return {f"{island.name}/{bus.name}": bus for island in islands for bus in island.buses}


def _is_bare(bus: Bus) -> bool:
    return not (bus.generation_kw or has_load(bus))


def spare(islands: list[Island], all_series: list[Series], events: list[Event]) -> None:
    """Take from load events the settled buses whose generation they would erase.

    Those start at 0, and their profile stays a negative load for the sake of its factor.
    """
    buses = _buses(islands)
    spared = _driven(all_series, "factor") & _driven(all_series, "load_kw")
    spared = {node for node in spared - _concerned(buses, all_series) if _is_bare(buses[node])}
    loads = [one for one in all_series if one.drives == "load_kw" and spared & {*one.nodes}]
    spared &= _driven([one for one in loads if min(array("d", one.values)) < 0], "load_kw")
    spared -= _driven([one for one in loads if max(array("d", one.values)) > 0], "load_kw")
    for event in (one for one in events if one.scale is not None and spared & {*one.nodes}):
        if spared.issuperset(event.nodes):
            cause = "has no starting load for a load event to scale; use its load_factor"
            raise InputError(f"{event.nodes[0]} {cause}")
        event.nodes = [node for node in event.nodes if node not in spared]


def leave_out(islands: list[Island], wide: list[tuple[Event, Place]]) -> None:
    """Take the settled buses that only generate from load events for whole islands."""
    spared = _only_generating(islands)
    for event, place in wide:
        if event.scale is not None:
            event.nodes[:] = [node for node in event.nodes if node not in spared]  # its bursts' too
            if not event.nodes:
                raise place.error("its buses have no load; to scale their generation, give nodes")


def _concerned(buses: dict[str, Bus], all_series: list[Series]) -> set[str]:
    """The buses that have a generation of their own."""
    return _driven(all_series, "generation_kw") | {n for n, b in buses.items() if b.generation_kw}


def _apart(buses: dict[str, Bus], all_series: list[Series], drawing: set[str]) -> set[str]:
    generating, concerned = _driven(all_series, "generation_kw"), _concerned(buses, all_series)
    apart = {node for node in concerned if has_load(buses[node]) or node in drawing}
    # An event's multiple of a starting value of 0 would erase what the profile generates.
    apart |= {node for node in generating if _is_bare(buses[node])} - _driven(all_series, "factor")
    for series in all_series:
        if series.drives in ("scale", "load_kw"):
            draws = series.drives == "load_kw" and max(array("d", series.values)) > 0
            apart |= (concerned if draws else generating).intersection(series.nodes)
    return apart


def reminders(islands: list[Island], all_series: list[Series], rounds: int) -> list[Series]:
    """A series for each settled bus whose load comes only after the run's end.

    It keeps the generation apart when the scenario is read again. A series can only give a
    constant power, so it takes the place of a constant current only in the last round.
    """
    buses = _buses(islands)
    late = _concerned(buses, all_series) - _apart(buses, all_series, _driven(all_series, "load_kw"))
    return [
        Series(
            drives="load_kw",
            nodes=[node],
            rounds=array("i", [rounds - 1 if bus.load_a else 0]).tobytes(),
            values=array("d", [bus.load_kw + bus.load_a * island.volts / 1000]).tobytes(),
        )
        for island in islands
        for node, bus in _buses([island]).items()
        if node in late
    ]


def settle(
    islands: list[Island], all_series: list[Series], drawing: set[str]
) -> tuple[list[Island], list[Series]]:
    """The islands and series, with each bus's generation in its place.

    A profile gives a load to the buses in `drawing`, whatever the series hold of it.
    """
    buses = _as_meant(islands, _driven(all_series, "generation_kw"))
    if not _concerned(buses, all_series):
        return islands, all_series
    apart = _apart(buses, all_series, drawing)

    def settled(node: str) -> Bus:
        bus = buses[node]
        if node not in apart and bus.generation_kw:
            return replace(bus, load_kw=-bus.generation_kw, generation_kw=0.0, only_generates=True)
        return bus

    found = _negated(all_series, buses.keys() - apart, "generation_kw", "load_kw")
    return [replace(one, buses=[*map(settled, _buses([one]))]) for one in islands], found


def unsettle(islands: Iterable[Island], all_series: list[Series]) -> list[Series]:
    """Undo `settle` in these islands and the series, so that a profile means what it did before."""
    buses = _only_generating(islands)
    for bus in buses.values():
        bus.generation_kw -= bus.load_kw
        bus.load_kw, bus.only_generates = 0.0, None
    return _negated(all_series, set(buses), "load_kw", "generation_kw")


def _negated(all_series: list[Series], nodes: set[str], old: _Power, new: _Power) -> list[Series]:
    found = []
    for series in all_series:
        if series.drives == old and not nodes.isdisjoint(series.nodes):
            negated = array("d", (0.0 - kw for kw in array("d", series.values))).tobytes()
            moved = [node for node in series.nodes if node in nodes]
            found.append(replace(series, drives=new, nodes=moved, values=negated))
            series = replace(series, nodes=[node for node in series.nodes if node not in nodes])
        if series.nodes:
            found.append(series)
    return found
