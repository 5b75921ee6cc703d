"""Nodes drawn from the seed for the events that give ``island`` and ``count``.

An island's hijacks and sensor faults are drawn together, by a bounded backtracking search, as
one choice can rule out the next. Of several valid draws, the one that strains the island least
is kept. Each event has a random stream of its own, keyed by its kind and round, so another
event changes its draw only where the two collide.
"""

import fnmatch
from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import chain, islice
from random import Random
from typing import NamedTuple

from gridsieve.scenario import generate, graph
from gridsieve.scenario.assumptions import COMPROMISING, Hit, Standing, compromised, turning_points
from gridsieve.scenario.events import Draw
from gridsieve.scenario.generate import Recipe
from gridsieve.scenario.model import Event, Island, Settings
from gridsieve.scenario.place import Place

CHOICES = 12  # valid draws compared, unless one is flawless
CHOICES_IF_OUTNUMBERED = 200
RELINKS = 12  # other links tried for a generated island in which no draw fits
SEARCH_STEPS = 4000  # enough to try every three of 24 nodes
SEARCH_STEPS_LAST = 60_000


class Request(NamedTuple):
    event: Event
    size: int
    place: Place


def fill(
    events: list[Event],
    draws: Mapping[int, Draw],
    islands: Mapping[str, Island],
    planned: Mapping[str, Recipe | Island],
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
            if draw.count > (size := len(island.converters)):
                cause = f"cannot draw {draw.count} of the {size} controllers of island {name!r}"
                raise (place / number / "count").error(cause)
            requests.setdefault(name, []).append(Request(event, draw.count, place / number))

    named: dict[str, list[Event]] = {}
    for event in events:
        if event.do in (*COMPROMISING, "crash", "pause", "cut", "link"):
            for name in dict.fromkeys(node.partition("/")[0] for node in event.named):
                named.setdefault(name, []).append(event)
    drawn = [
        (islands[name], _draw(islands[name], planned[name], asked, named.get(name, []), settings))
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
    source: Recipe | Island,
    requests: list[Request],
    named: list[Event],
    settings: Settings,
) -> list[Hit]:
    """One island's draws. A generated island that has room for none gets other links."""
    tries = [(island.links, SEARCH_STEPS)]
    relinked: Iterator[tuple[list[tuple[str, str]], int]] = iter(())
    if isinstance(source, Recipe) and not any(event.links for event in named):
        relinked = (
            (generate.links(source, island.name, settings.seed, attempt), SEARCH_STEPS)
            for attempt in range(1, RELINKS + 1)
        )
    for links, steps in chain(tries, relinked, [(island.links, SEARCH_STEPS_LAST)]):
        island.links = links
        lottery = _Lottery(island, requests, named, settings, steps)
        if (hits := lottery.draw()) is not None:
            return hits
    wanted = [request for request in requests if request.event.do in COMPROMISING]
    others = len(wanted) - 1 + sum(event.do in COMPROMISING for event in named)
    beside = f", beside the {others} other hijack or sensor events there," if others else ""
    raise (wanted[-1].place / "count").error(
        f"found no draw of {wanted[-1].size} in island {island.name!r} that{beside} leaves the "
        f"compromised a minority and each healthy node with at most f = {settings.control.f} "
        "compromised neighbors; lower count, raise control.f, or name the nodes"
    )


class _Lottery:
    def __init__(
        self,
        island: Island,
        requests: list[Request],
        named: list[Event],
        settings: Settings,
        steps: int,
    ) -> None:
        self.standing = Standing(island, settings)
        self.size = len(self.standing.links)
        self.fixed = [self.standing.hit(event) for event in named]
        self.steps = self.steps_left = steps
        self.requests = []
        seen: Counter[str] = Counter()
        for event, count, _ in requests:
            key = f"{settings.seed}/{island.name}/draw/{event.do}/{event.at}"
            seen[key] += 1
            self.requests.append((event, count, Random(f"{key}/{seen[key]}")))

    def draw(self) -> list[Hit] | None:
        hits = self._least_strain(self._compromising_draws())
        if hits is None:
            return None
        self.fixed += hits
        for event, count, random in self.requests:
            if event.do in COMPROMISING:
                continue
            samples = self._samples(event, count, random)
            if event.do in ("load", "disk"):
                hits += next(samples)
            else:
                best = self._least_strain(samples) or []
                self.fixed += best
                hits += best
        return hits

    def _samples(self, event: Event, count: int, random: Random) -> Iterator[list[Hit]]:
        while True:
            yield [Hit(event, graph.mask(random.sample(range(self.size), count)))]

    def _least_strain(self, draws: Iterator[list[Hit]]) -> list[Hit] | None:
        best, least = None, None
        before = self.standing.strain(self.fixed)
        for tried, hits in enumerate(islice(draws, CHOICES_IF_OUTNUMBERED), start=1):
            strain = self.standing.strain(self.fixed + hits)
            clashes = sum((hit.nodes & self._busy(hit.event)).bit_count() for hit in hits)
            score = (strain.outnumbered, strain.stranded, clashes, strain.splits)
            if least is None or score < least:
                best, least = hits, score
            flawless = least <= (before.outnumbered, before.stranded, 0, before.splits)
            if flawless or (tried >= CHOICES and least[0] <= before.outnumbered):
                break
        return best

    def _busy(self, event: Event) -> int:
        """The nodes that events already settled occupy while `event` lasts."""
        return _union(hit.nodes for hit in self.fixed if _overlap(hit.event, event))

    def _compromising_draws(self) -> Iterator[list[Hit]]:
        wanted = [request for request in self.requests if request[0].do in COMPROMISING]
        if not wanted:
            yield []
            return
        self.steps_left = self.steps
        while True:
            taken = _union(hit.nodes for hit in self.fixed)
            slots = []
            for number, (_, count, random) in enumerate(wanted):
                order = random.sample(range(self.size), self.size)
                order.sort(key=lambda node: taken >> node & 1)
                slots += [(number, order)] * count
            hits = [Hit(event, 0) for event, _, _ in wanted]
            if not self._search(hits, slots, 0):
                return
            yield hits

    def _search(self, hits: list[Hit], slots: list[tuple[int, list[int]]], failed: int) -> bool:
        """Fill the slots in turn. An exposed node is no dead end while a slot can still take it."""
        if not slots:
            return True
        (number, order), rest = slots[0], slots[1:]
        hit = hits[number]
        others = [other for other in self.fixed if other.event.do in COMPROMISING] + hits
        barred = failed | _union(
            other.nodes for other in others if _overlap(other.event, hit.event)
        )
        used = _union(other.nodes for other in others)
        stretches = {(compromised(others, r), hit.compromises(r)) for r in turning_points(others)}
        put_off = []
        for position, node in enumerate(order):
            if barred & (bit := 1 << node) or self.steps_left <= 0:
                continue
            self.steps_left -= 1
            sets = [bad | bit if reaches else bad for bad, reaches in stretches]
            if any(2 * bad.bit_count() >= self.size for bad in sets):
                continue
            exposed = _union(
                graph.exposed(self.standing.links, bad, self.standing.f) for bad in sets
            )
            if exposed.bit_count() <= len(rest):
                put_off.append((exposed.bit_count(), bool(used & bit), position))
        for _, _, position in sorted(put_off):
            hits[number] = hit._replace(nodes=hit.nodes | 1 << order[position])
            if self._search(hits, rest, failed if rest and rest[0][0] == number else 0):
                return True
            failed |= 1 << order[position]  # every draw of this event with that node is tried
        hits[number] = hit
        return False


def _overlap(a: Event, b: Event) -> bool:
    return a.active(b.at) or b.active(a.at)


def _union(masks: Iterator[int]) -> int:
    union = 0
    for nodes in masks:
        union |= nodes
    return union
