"""Openings that split a drawn island, with lies and broken contacts around them."""

from collections.abc import Iterator
from random import Random

from msgspec import structs

from gridsieve.scenario.breakers import breakers
from gridsieve.scenario.events import CONTACT_FAULTS, fitting
from gridsieve.scenario.model import Event, Island, Scenario
from gridsieve.scenario.schedule import Schedule
from gridsieve.tools.fuzz import bounds
from gridsieve.tools.fuzz.cases import BURST, PROPOSALS, QUIET, masks

Lines = list[tuple[str, str]]


def add_splits(scenario: Scenario) -> Scenario:
    """They have a stream of their own, and leave the scenario's other events as they are."""
    random, (island,) = Random(f"fuzz/{scenario.seed}/splits"), scenario.islands
    events, rounds = scenario.events, scenario.rounds
    cues = [round for event in events for round in (event.at, event.until) if round is not None]
    cues = [round for round in cues if round < rounds - QUIET] or [0]
    for _ in range(random.choice((1, 1, 2))):
        at = max(random.choice((0, *cues, *cues)) + random.choice((0, 0, -1, 1, 5, 40)), 0)
        later = [round for round in cues if round > at + BURST]
        until = random.choice((None, None, at + random.choice((1, 12, 60)), *later[:2]))
        for _ in range(PROPOSALS):
            lines, nodes = draw_cut(island, random)
            opening = Event(at=at, until=until, do="line", lines=lines)
            if lines and bounds.carries(island, [*events, opening], scenario):
                events = [*events, opening]
                for event in _around(opening, nodes, island, scenario.control.f, random):
                    hidden = any(masks(event, other) or masks(other, event) for other in events)
                    if not hidden and bounds.withstands(island, [*events, event], scenario):
                        events = [*events, event]
                break
    lone = [event for event in events if event.lines]
    if len(lone) == 1 and lone[0] not in scenario.events and lone[0].until is not None:
        events = [event for event in events if not event.lines]  # the same, in other words
        events += [structs.replace(lone[0], until=None)]
        events += [Event(at=lone[0].until, do="restore", lines=lone[0].lines)]
    return structs.replace(scenario, events=sorted(fitting(events, rounds), key=lambda e: e.at))


def draw_cut(island: Island, random: Random) -> tuple[Lines, list[str]]:
    """The lines around some buses that hang together, and the nodes at those buses."""
    ends = [(line.start, line.end) for line in island.lines]
    inside = {random.choice(island.buses).name}
    for _ in range(random.randrange(max(len(island.buses) // 2, 1))):
        inside.update(random.choice([(a, b) for a, b in ends if (a in inside) != (b in inside)]))
    if random.random() < 0.8:  # a source stays with its busbar
        spurs = [bus for pair in ends for bus in pair if sum(bus in each for each in ends) == 1]
        inside.update(bus for pair in ends if inside & {*pair} for bus in pair if bus in spurs)
    cut = dict.fromkeys((a, b) for a, b in ends if (a in inside) != (b in inside))
    nodes = [n for n, bus in zip(island.nodes, island.node_buses, strict=True) if bus in inside]
    return [(f"{island.name}/{a}", f"{island.name}/{b}") for a, b in cut], nodes


def closed_lines(island: Island, events: list[Event], round: int) -> list[bool]:
    schedule = Schedule(Scenario(islands=[island], events=events), island)
    schedule.advance(round)
    return [count == 0 for count in schedule.openings]


def watchers_of(island: Island, lines: Lines, f: int) -> list[str]:
    closed = closed_lines(island, [Event(at=0, do="line", lines=lines)], 0)
    opened = [one for one in breakers(island, f) if not all(closed[line] for line in one.lines)]
    return [island.nodes[node] for one in opened for node in one.watchers]


def _around(
    opening: Event, nodes: list[str], island: Island, f: int, random: Random
) -> Iterator[Event]:
    """Perhaps a failed reclosure, the links' or the sources' loss, and trouble at the watchers."""
    at, until = opening.at, opening.until
    if until is not None and random.random() < 0.4:
        again = until + random.choice((1, 5, 20))
        yield structs.replace(opening, at=again, until=random.choice((None, again + 60)))
    if 0 < len(nodes) < island.size and random.random() < 0.3:
        yield Event(at=at, until=until, do="cut", nodes=nodes)
    converters = [node for node in nodes if node in island.nodes[: len(island.converters)]]
    if 0 < 2 * len(converters) < len(island.converters) and random.random() < 0.15:
        yield Event(at=at, until=until, do="trip", nodes=converters)
    watchers = watchers_of(island, opening.lines, f)
    for _ in range(random.choice((0, 1, 1, 2, 3)) if watchers else 0):
        start = max(random.choice((at, until or at)) + random.choice((-100, -1, 0, 0, 3, 30)), 0)
        end = random.choice((None, None, start + BURST))
        event = Event(at=start, until=end, do="hijack", nodes=[random.choice(watchers)])
        if random.random() < 0.6:
            yield structs.replace(event, attack="breaker")
        else:
            fault = random.choice(CONTACT_FAULTS)
            yield structs.replace(event, do="sensor", sensor="contact", fault=fault)
