"""The converters that an island's own cut-out will disconnect, as that follows from the file."""

from collections.abc import Iterator

from msgspec.structs import replace

from gridsieve.faults.weather import rounds_of
from gridsieve.scenario import graph
from gridsieve.scenario.assumptions import Standing, compromised
from gridsieve.scenario.events import fitting
from gridsieve.scenario.model import Event, Scenario

_NEVER_ISOLATE = ("average", "trim")


def with_cut_outs(part: Scenario) -> Scenario:
    """One island, with a `trip` for each plain liar, from the earliest round that it can come."""
    (island,) = part.islands
    if island.trip_isolated_after_ms is None or part.control_of(island).policy in _NEVER_ISOLATE:
        return part
    delay = rounds_of(island.trip_isolated_after_ms, part.round_ms)
    trips = []
    for hijack, node in _isolated(part):
        orders = (one for one in part.events if one.do == "reinstate" and node in one.nodes)
        until = min((one.at for one in orders if one.at > hijack.at), default=part.rounds)
        if (at := hijack.at + delay) < until:
            trips.append(Event(at=at, until=until, do="trip", nodes=[node]))
    return replace(part, events=[*part.events, *fitting(trips, part.rounds)])


def _isolated(part: Scenario) -> Iterator[tuple[Event, str]]:
    """Each converter that tells a plain lie to more than f healthy neighbors."""
    (island,) = part.islands
    standing = Standing(island, part)
    hits = [standing.hit(event) for event in part.events if event.kind.bears_on_trust]
    for hit in hits:
        event, spared = hit.event, hit.event.options.get("spare")
        if event.traits.plain or (event.traits.spoofs and spared is not None):
            healthy = ~compromised(hits, event.at)
            for node in graph.members(hit.nodes):
                told = (standing.links[node] & healthy).bit_count() - (spared or 0)
                if told > part.control.f and node < len(island.converters):
                    yield event, island.nodes[node]
