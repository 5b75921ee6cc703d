"""Times at which the simulator's own wires between controllers and plants carried nothing.

No scenario asks for that, and no promise is made for it. So a lapse excuses nothing, and leaves
in doubt what fails during it or soon after. Between two machines it also shows that their
network was out, which casts the same doubt on each island that has a link between them.
"""

from collections import defaultdict
from collections.abc import Iterable

from gridsieve.judge.manifest import Lapse, Manifest
from gridsieve.judge.outside import Placed
from gridsieve.judge.terms import BLIND, MISSING, QUIET
from gridsieve.scenario.model import Island

Span = tuple[int, int]
Pair = frozenset[int]  # two hosts, or one whose own plant was late

_CUTS_WIRES = ("partition", "pause", "power_loss")


class Lapses:
    """Those that no fault from outside accounts for."""

    def __init__(self, manifest: Manifest, outside: list[Placed]) -> None:
        hosts = list(enumerate(manifest.hosts))
        self._names = [host.name for _, host in hosts]
        self._home = {node: number for number, host in hosts for node in host.nodes}
        plants = {island: number for number, host in hosts for island in host.islands}
        self._by_pair: dict[Pair, list[Lapse]] = defaultdict(list)
        self._by_island: dict[str, list[Lapse]] = defaultdict(list)
        self._unprovoked: list[Lapse] = []  # not even the aftermath of such a fault
        for number, host in hosts:
            for lapse in _distinct(host.lapses):
                island = lapse.island
                told = [_span(one, island) for one in outside if _cuts(one, lapse.node, island)]
                for part in _without(lapse, told):
                    self._by_pair[frozenset({number, plants.get(island, number)})].append(part)
                    self._by_island[island].append(part)
                    if part.round == lapse.round:
                        self._unprovoked.append(part)
        self._outages = {pair: _spans(lapses) for pair, lapses in self._by_pair.items()}

    def around(self, island: Island) -> list[Span]:
        """The rounds in which a failure of this island may be owed to a lapse."""
        spans = _spans(self._by_island[island.name])
        for link in island.links:
            pair = frozenset(self._home.get(f"{island.name}/{end}", -1) for end in link)
            if len(pair) > 1:
                spans += self._outages.get(pair, [])
        return _merged((start, until + QUIET) for start, until in spans)

    def problems(self, due: int) -> list[str]:
        """Why the run, with this many controller-rounds, was not the one that was asked for."""
        lengths = [lapse.until - lapse.round for lapse in self._unprovoked]
        if max(lengths, default=0) > BLIND:
            worst = self._unprovoked[lengths.index(max(lengths))]
            what = f"{worst.node} was without it from round {worst.round} until {worst.until}"
        elif sum(lengths) > MISSING * due > 0:
            what = f"it was out in {sum(lengths) / due:.1%} of the controllers' rounds"
        else:
            return []
        return [f"the simulator's plant link failed, and nobody scheduled that: {what}"]

    def words(self) -> list[str]:
        found = []
        for pair, spans in self._outages.items():
            names = " and ".join(self._names[host] for host in sorted(pair))
            where = f"between {names}" if len(pair) > 1 else f"on {names}"
            for start, until in spans:
                hit = {one.node for one in self._by_pair[pair] if start <= one.round < until}
                who = min(hit) + f" and {len(hit) - 1} more" * (len(hit) > 1)
                found.append((start, f"{where} from round {start} until {until}, for {who}"))
        return [words for _, words in sorted(found)]


def _cuts(placed: Placed, node: str, island: str) -> bool:
    if not placed.fault.hosts or placed.fault.do not in _CUTS_WIRES:
        return False
    controller, plant = any(node in side for side in placed.sides), island in placed.plants
    return controller != plant if placed.fault.do == "partition" else controller or plant


def _span(placed: Placed, island: str) -> Span:
    return placed.start, placed.plants_back if island in placed.plants else placed.until


def _without(lapse: Lapse, told: list[Span]) -> list[Lapse]:
    parts, start = [], lapse.round
    for first, until in [*_merged(told), (lapse.until, lapse.until)]:
        if start < min(first, lapse.until):
            parts.append(Lapse(lapse.node, start, min(first, lapse.until)))
        start = max(start, until)
    return parts


def _distinct(lapses: list[Lapse]) -> list[Lapse]:
    """A controller and its machine's relay may both report the same."""
    by_node = defaultdict(list)
    for lapse in lapses:
        by_node[lapse.node].append(lapse)
    return [Lapse(node, *span) for node, own in by_node.items() for span in _spans(own)]


def _spans(lapses: list[Lapse]) -> list[Span]:
    return _merged((lapse.round, lapse.until) for lapse in lapses)


def _merged(spans: Iterable[Span]) -> list[Span]:
    merged: list[Span] = []
    for start, until in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], until)
        else:
            merged.append((start, until))
    return merged
