"""Nodes drawn from the seed for the events that give ``island`` and ``count``.

An island's hijacks and sensor faults are drawn together, as one choice can rule out the next.
Of several valid draws, the one that strains the island least
is kept. Each event has a random stream of its own, keyed by its kind and round, so another
event changes its draw only where the two collide.
"""

import fnmatch
from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import chain, islice
from random import Random
from typing import NamedTuple

from gridsieve.scenario import generate, graph, limits
from gridsieve.scenario.assumptions import Calendar, MaskedEvent, Standing
from gridsieve.scenario.events import Draw
from gridsieve.scenario.generate import Recipe
from gridsieve.scenario.islands import Fleet
from gridsieve.scenario.model import Event, Island, Settings
from gridsieve.scenario.place import Place
from gridsieve.scenario.search import Search, Ticket

# How many draws are compared while none is flawless.
CHOICES = 200  # while the compromised are no minority in some piece of the island
CHOICES_TO_CONNECT = 48  # while the healthy nodes are split, or a node is hit twice
CHOICES_FOR_CUTS = 12  # the same, for events whose purpose is to split
RELINKS = 12  # other links tried for a generated island in which no draw fits
SEARCH_STEPS = 5000  # enough to try every three of 20 nodes
SEARCH_STEPS_LAST = 200_000


class Request(NamedTuple):
    event: Event
    size: int
    among: int
    place: Place


def fill(
    events: list[Event],
    draws: Mapping[int, Draw],
    islands: Fleet,
    settings: Settings,
    place: Place,
) -> None:
    """Write the drawn nodes into the events; `draws` is keyed by event number."""
    requests: dict[str, list[Request]] = {}
    for number, draw in draws.items():
        for name in matching(draw.island, islands, place / number / "island"):
            event, island = events[number], islands[name]
            if draw.count is None:
                event.nodes += [f"{name}/{bus.name}" for bus in island.buses]
                continue
            size = island.size if event.can_hit_a_meter else len(island.converters)
            if draw.count > size:
                cause = f"cannot draw {draw.count} of the {size} controllers of island {name!r}"
                raise (place / number / "count").error(cause)
            requests.setdefault(name, []).append(Request(event, draw.count, size, place / number))

    named: dict[str, list[Event]] = {}
    for event in events:
        if event.kind.bears_on_trust:
            for name in dict.fromkeys(node.partition("/")[0] for node in event.named):
                named.setdefault(name, []).append(event)
    drawn = [
        (
            islands[name],
            _draw(islands[name], islands.recipes.get(name), asked, named.get(name, []), settings),
        )
        for name, asked in requests.items()
    ]
    for island, hits in drawn:
        nodes = island.nodes
        for hit in hits:
            hit.event.nodes += [nodes[index] for index in graph.members(hit.nodes)]


def matching(pattern: str, islands: Mapping[str, Island], place: Place) -> list[str]:
    names = [pattern] if pattern in islands else fnmatch.filter(islands, pattern)
    if not names and f"{pattern}-0" in islands:
        raise place.error(f"no island is named {pattern!r}; did you mean '{pattern}-*'?")
    if not names:
        raise place.unknown("island", pattern, islands)
    return names


def _draw(
    island: Island,
    recipe: Recipe | None,
    requests: list[Request],
    named: list[Event],
    settings: Settings,
) -> list[MaskedEvent]:
    """One island's draws. A generated island that has room for none gets other links."""
    wanted = [request for request in requests if request.event.kind.compromises]
    if wanted:
        total = sum(request.size for request in wanted)
        wanted[-1].place.at_most(
            total, limits.COMPROMISED_DRAWS, "hijacks and sensor faults drawn in one island"
        )
    tries = [(island.links, SEARCH_STEPS)]
    relinked: Iterator[tuple[list[tuple[str, str]], int]] = iter(())
    if recipe and not any(event.links for event in named):
        relinked = (
            (generate.links(recipe, island.name, settings.seed, attempt), SEARCH_STEPS)
            for attempt in range(1, RELINKS + 1)
        )
    for links, steps in chain(tries, relinked, [(island.links, SEARCH_STEPS_LAST)]):
        island.links = links
        standing, prefix = Standing(island, settings), f"{settings.seed}/{island.name}/draw"
        if (hits := _lottery(standing, requests, named, prefix, steps)) is not None:
            return hits
    others = len(wanted) - 1 + sum(event.kind.compromises for event in named)
    beside = f", beside the {others} other hijack or sensor events there," if others else ""
    raise (wanted[-1].place / "count").error(
        f"found no draw of {wanted[-1].size} in island {island.name!r} that{beside} leaves the "
        f"compromised a minority and each healthy node with at most f = {settings.control.f} "
        "compromised neighbors; lower count, raise control.f, or name the nodes"
    )


def _lottery(
    standing: Standing, requests: list[Request], named: list[Event], prefix: str, steps: int
) -> list[MaskedEvent] | None:
    """Draw the compromised nodes first, then each other event around them."""
    tickets, seen = [], Counter[str]()
    for event, size, among, _ in requests:
        key = f"{prefix}/{event.do}/{event.at}"
        seen[key] += 1
        tickets.append(Ticket(event, size, Random(f"{key}/{seen[key]}"), among))

    fixed = [standing.hit(event) for event in named]
    search = Search(standing, fixed, [t for t in tickets if t.event.kind.compromises], steps)
    drawn = _least_strain(standing, fixed, search.draws(), CHOICES_TO_CONNECT)
    if drawn is None:
        return None
    calendar = Calendar(fixed + drawn, [ticket.event for ticket in tickets])
    for ticket in tickets:
        event = ticket.event
        samples = _samples(ticket)
        if event.kind.disrupts:
            around = calendar.during(event)
            around += [
                hit
                for hit in calendar.lasting
                if hit.event.kind.compromises and not hit.event.overlaps(event)
            ]
            enough = CHOICES_FOR_CUTS if event.kind.target == "network" else CHOICES_TO_CONNECT
            for hit in _least_strain(standing, around, samples, enough) or []:
                drawn.append(hit)
                calendar.add(hit)
        elif not event.kind.compromises:
            drawn += next(samples)
    return drawn


def _samples(ticket: Ticket) -> Iterator[list[MaskedEvent]]:
    while True:
        nodes = ticket.random.sample(range(ticket.among), ticket.size)
        yield [MaskedEvent(ticket.event, graph.mask(nodes))]


def _least_strain(
    standing: Standing, fixed: list[MaskedEvent], draws: Iterator[list[MaskedEvent]], enough: int
) -> list[MaskedEvent] | None:
    best, least = None, None
    for tried, hits in enumerate(islice(draws, CHOICES), start=1):
        if least is None:
            before = standing.strain(fixed + [MaskedEvent(hit.event, 0) for hit in hits])
            calendar = Calendar(fixed, [hit.event for hit in hits])
            busy = [graph.union(o.nodes for o in calendar.during(hit.event)) for hit in hits]
        strain = standing.strain(fixed + hits)
        clashes = sum(
            (hit.nodes & nodes).bit_count() for hit, nodes in zip(hits, busy, strict=True)
        )
        clashes += sum(standing.walled_in(hit) for hit in hits if hit.event.attack is not None)
        score = (strain.outnumbered, strain.stranded, clashes, strain.splits)
        if least is None or score < least:
            best, least = hits, score
        flawless = least <= (before.outnumbered, before.stranded, 0, before.splits)
        if flawless or (tried >= enough and least[:2] <= (before.outnumbered, before.stranded)):
            break
    return best
