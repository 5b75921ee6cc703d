"""The shapes of generated islands: who is wired to whom, and who talks to whom."""

from random import Random

from gridsieve.scenario import graph
from gridsieve.scenario.graph import Edge

WIRINGS = ("ring", "radial", "mesh")
SHAPES = ("random", "ladder", "band")

# The agreement promise covers islands of up to this size whose links span at most this far.
COVERED_SIZE = 64
COVERED_HOPS = 8


def wiring(kind: str, size: int, random: Random) -> list[Edge]:
    """Lines between buses 0 to size - 1. Buses with near numbers lie near each other."""
    if kind == "radial":
        return [
            (bus - 1 if random.random() < 0.6 else random.randrange(max(0, bus - 6), bus), bus)
            for bus in range(1, size)
        ]
    lines = _circle(size, 1)
    if kind == "mesh" and size > 3:
        for bus in random.sample(range(size), size // 3):
            lines.add(_edge(bus, (bus + random.randint(2, min(size - 2, 8))) % size))
    return sorted(lines)


def ladder(size: int) -> list[Edge]:
    """A ladder closed into a loop: rungs 0-1, 2-3 and so on. Every degree is 3 from 6 nodes up."""
    return sorted({(node, node + 1) for node in range(0, size - 1, 2)} | _circle(size, 2))


def band(size: int, degree: int) -> list[Edge]:
    """Each node joined to the nearest around a circle, and to the opposite one for an odd degree.

    If `size` and `degree` are both odd no graph fits, and one node gets one link more.
    """
    links = set().union(*(_circle(size, step) for step in range(1, degree // 2 + 1)))
    if degree % 2:
        links |= {_edge(node, (node + size // 2) % size) for node in range((size + 1) // 2)}
    return sorted(links)


def random_links(size: int, low: int, high: int, thrift: float, random: Random) -> list[Edge]:
    """Links with degrees from `low` to `high`; the greater `thrift`, the more stay near `low`.

    One loop passes through all nodes, so no single failure splits them. It mostly follows the
    buses' order and therefore the wires. The other links go anywhere.
    """
    if size <= 3:
        return band(size, size - 1)
    while True:
        links = _loop_with_chords(size, low, high, thrift, random)
        covered = high > 2 and 2 * COVERED_HOPS + 1 < size <= COVERED_SIZE
        if not covered or graph.spans_within(graph.from_edges(size, links), COVERED_HOPS):
            break
        thrift /= 2
    order = list(range(size))
    for _ in range(size // 8):
        start, end = sorted(random.sample(range(size), 2))
        order[start:end] = reversed(order[start:end])
    return sorted(_edge(order[a], order[b]) for a, b in links)


def _loop_with_chords(size: int, low: int, high: int, thrift: float, random: Random) -> set[Edge]:
    links = set(band(size, max(low, 2)))
    chords = sorted(links - _circle(size, 1))
    for _ in range(4 * len(chords)):  # swapping two chords' ends keeps every degree
        i, j = random.randrange(len(chords)), random.randrange(len(chords))
        (a, b), (c, d) = chords[i], chords[j][:: random.choice((1, -1))]
        first, second = _edge(a, c), _edge(b, d)
        if len({a, b, c, d}) == 4 and first not in links and second not in links:
            links ^= {chords[i], chords[j], first, second}
            chords[i], chords[j] = first, second
    stubs = []
    for node, row in enumerate(graph.from_edges(size, links)):
        wanted = min(high, low + int((high - low + 1) * random.random() ** thrift))
        stubs += [node] * (wanted - row.bit_count())
    random.shuffle(stubs)
    links.update(_edge(a, b) for a, b in zip(stubs[::2], stubs[1::2], strict=False) if a != b)
    return links


def _circle(size: int, step: int) -> set[Edge]:
    return {_edge(node, (node + step) % size) for node in range(size) if step % size}


def _edge(a: int, b: int) -> Edge:
    return (a, b) if a < b else (b, a)
