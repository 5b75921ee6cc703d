"""Where a bus's generation is kept: apart from its load, or as a negative load if it has none.

So a ``load`` event or a multiple that names a bus of PV alone scales the PV, and at a bus that
also draws power it scales only what is drawn.
"""

from array import array

from msgspec.structs import replace

from gridsieve.scenario.model import Bus, Island, Series


def has_load(bus: Bus) -> bool:
    return bus.load_kw > 0 or bus.load_a > 0 or bus.load_ohm is not None


def settle(islands: list[Island], all_series: list[Series]) -> tuple[list[Island], list[Series]]:
    """The islands and series, with each bus's generation in its place."""
    generating = {n for one in all_series if one.drives == "generation_kw" for n in one.nodes}
    buses = {f"{island.name}/{bus.name}": bus for island in islands for bus in island.buses}
    concerned = generating | {node for node, bus in buses.items() if bus.generation_kw}
    if not concerned:
        return islands, all_series
    apart = {node for node in concerned if has_load(buses[node])}
    for series in all_series:
        if series.drives in ("scale", "load_kw"):
            draws = series.drives == "load_kw" and max(array("d", series.values)) > 0
            apart |= (concerned if draws else generating).intersection(series.nodes)

    def settled(island: Island, bus: Bus) -> Bus:
        node = f"{island.name}/{bus.name}"
        if node not in apart:
            return replace(bus, load_kw=bus.load_kw - bus.generation_kw, generation_kw=0.0)
        if node not in generating:
            return bus
        # A negative load is generation, so it is what the profile replaces.
        given = min(bus.load_kw, 0.0) + min(bus.load_a, 0.0) * island.volts / 1000
        drawn = replace(bus, load_kw=max(bus.load_kw, 0.0), load_a=max(bus.load_a, 0.0))
        return replace(drawn, generation_kw=bus.generation_kw - given)

    found = []
    for series in all_series:
        if series.drives == "generation_kw" and not apart.issuperset(series.nodes):
            negated = array("d", (0.0 - kw for kw in array("d", series.values))).tobytes()
            alone = [node for node in series.nodes if node not in apart]
            found.append(replace(series, drives="load_kw", nodes=alone, values=negated))
            series = replace(series, nodes=[node for node in series.nodes if node in apart])
        if series.nodes:
            found.append(series)
    return [replace(one, buses=[settled(one, bus) for bus in one.buses]) for one in islands], found
