"""The meters and links with which a false voltage at any converter would be named.

A converter is named once over ``f`` of its neighbors, and at least two, doubt it. To doubt its
voltage they must sit at the far ends of its lines, and to be heard they need a way around it.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import count

from msgspec import structs

from gridsieve.scenario import graph, limits
from gridsieve.scenario.model import Island, Meter, Scenario
from gridsieve.tools.check import liars, mending
from gridsieve.tools.check.result import Witnesses


def suggest(part: Scenario, most_kw: Sequence[float]) -> Witnesses | None:
    """Few, but not always the fewest. None if nothing is needed, or nothing would help."""
    (before,) = part.islands
    island = structs.replace(before, meters=list(before.meters), links=list(before.links))
    tried: set[str] = set()
    seen = liars.seen_from(part, most_kw)
    # Meters make the island larger, and so may undo a naming that rested on its being small.
    while unnamed := [name for name in _unnamed(part, island, most_kw) if name not in tried]:
        for name in unnamed:
            _witness(island, seen, name, max(2, part.control.f + 1), set(unnamed) - tried)
            tried.add(name)
    if island == before:
        return None
    names, links = island.node_names, [graph.mask(row) for row in island.neighbors()]
    around = mending.for_connectivity(links, min(part.control.f + 1, island.size - 1))
    island.links += [(names[a], names[b]) for a, b in (around.links if around else ())]
    prefix = f"{island.name}/"
    return Witnesses(
        meters=island.meters[len(before.meters) :],
        links=[(prefix + a, prefix + b) for a, b in island.links[len(before.links) :]],
        unnamed=[prefix + name for name in _unnamed(part, island, most_kw)],
    )


def _unnamed(part: Scenario, island: Island, most_kw: Sequence[float]) -> list[str]:
    naming = liars.naming(structs.replace(part, islands=[island]), most_kw)
    pairs = zip(island.converters, naming, strict=False)
    return [bus.name for bus, found in pairs if not found.voltage]


def _witness(
    island: Island, seen: dict[str, set[str]], converter: str, wanted: int, waiting: set[str]
) -> None:
    """Link it to enough far ends. New meters go where most of the `waiting` can use them too."""
    far = seen[converter]
    nodes = zip(island.node_names, island.node_buses, strict=True)
    found = [name for name, bus in nodes if bus in far]
    missing = wanted - len(found)
    lines = Counter(end for line in island.lines for end in (line.start, line.end))
    plain = [bus.name for bus in island.plain_buses if bus.name in far]
    plain = [bus for bus in plain if lines[bus] <= limits.LINES_PER_NODE]
    if missing > 0 and (not plain or island.size + missing > limits.CONTROLLERS_PER_ISLAND):
        return
    for _ in range(missing):
        bus = max(plain, key=lambda bus: sum(bus in seen[other] for other in waiting))
        names = (f"{bus}_meter{number}" for number in count(1))
        found.append(next(name for name in names if name not in island.names))
        island.meters.append(Meter(name=found[-1], bus=bus))
    linked = {b if a == converter else a for a, b in island.links if converter in (a, b)}
    found.sort(key=lambda name: name not in linked)
    island.links += [(converter, name) for name in found[:wanted] if name not in linked]
