"""Random meters for an island whose events are drawn already."""

from random import Random

from msgspec import structs

from gridsieve.scenario.limits import LINKS_PER_NODE
from gridsieve.scenario.model import Event, Island, Meter, Settings
from gridsieve.tools.check.departures import MOST_CONTROLLERS
from gridsieve.tools.fuzz import bounds


def added(island: Island, events: list[Event], settings: Settings, random: Random) -> Island:
    """From one meter to more than it has converters, each if the assumptions still hold."""
    wanted = random.choice((1, 2, 4, len(island.converters) + 1))
    for number in range(min(wanted, MOST_CONTROLLERS - island.size)):
        bus = random.choice(island.plain_buses).name
        meter = Meter(name=f"m{number}", bus=bus)
        nodes = list(zip(island.node_names, island.node_buses, island.neighbors(), strict=True))
        room = [(name, at) for name, at, linked in nodes if len(linked) < LINKS_PER_NODE]
        ends = [{line.start, line.end} for line in island.lines]
        wired = [name for name, at in room if {at, bus} in ends]
        near = wired if wired and random.random() < 0.7 else [name for name, _ in room]
        linked = random.sample(near, min(len(near), random.randint(1, 3)))
        more = structs.replace(
            island,
            meters=[*island.meters, meter],
            links=[*island.links, *((name, meter.name) for name in linked)],
        )
        if bounds.linked(more) and bounds.withstands(more, events, settings):
            island = more
    return island
