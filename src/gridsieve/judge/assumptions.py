"""The stretches of rounds in which an island was outside what a promise assumes."""

from bisect import insort
from collections.abc import Iterable, Iterator

import numpy as np

from gridsieve.judge.case import Case, Hit
from gridsieve.judge.faults import Faults
from gridsieve.judge.graph import Graph
from gridsieve.judge.steady import Circuit
from gridsieve.judge.terms import COMMIT, QUIET, Array
from gridsieve.judge.timeline import Timeline
from gridsieve.judge.verdict import Departure

VOLTAGE_LIMIT = 0.05
SHARE_LIMIT = 1.0
_CONTROLLERS = 64
_HOPS = 8
_LOADING = 0.9
_MAJORITY = ["range", "agreement", "caught", "safe"]
_RESTS_ON = {
    "neighbors": _MAJORITY,
    "minority": _MAJORITY,
    "plant": _MAJORITY,
    "disk": ["agreement", "safe"],
    "unlinked": ["agreement", "safe"],
    "size": ["agreement"],
    "span": ["agreement"],
    "load": ["agreement", "safe"],
    "steady_state": ["safe"],
}
_FROZEN = ("disk", "unlinked")  # of agreement, these excuse only that the grid is right
# What liars did while they had the upper hand takes this long to leave estimates and voltages.
_AFTERMATH = {"range": QUIET, "safe": QUIET}

_Found = Iterator[tuple[str, int, int, str]]


class Assumptions:
    def __init__(self, case: Case, graph: Graph, faults: Faults, timeline: Timeline) -> None:
        self.left: list[Departure] = []
        self._graph = graph
        self._latest: dict[tuple[str, ...], Departure] = {}  # by assumption and nodes
        found = [*_shape(case, graph), *_compromise(case, graph, timeline), *_loads(case)]
        for name, start, until, words in sorted(found):
            self._leave(name, start, until, words)
        self._ratings = np.array([bus.rating_kw for bus in case.island.converters])
        # Alone at its nominal setpoint, a converter is safe if its droop cannot reach the limit.
        self._safe_alone = graph.size == 1 and case.island.droop * SHARE_LIMIT <= VOLTAGE_LIMIT
        for node in range(graph.size):
            for departure in _frozen(node, graph, faults, timeline):
                self._leave(*departure, [node])

    def _leave(
        self, name: str, start: int, until: int, words: str, nodes: Iterable[int] = ()
    ) -> None:
        """Note a departure, of the whole island or these nodes, or lengthen the one before it."""
        names = [self._graph.names[node] for node in nodes]
        last = self._latest.get((name, *names))
        if last and last.start <= start <= last.until:
            last.until = max(last.until, until)
            return
        self._latest[name, *names] = departure = Departure(
            assumption=name,
            start=start,
            until=until,
            promises=["agreement"] if name in _FROZEN and self._safe_alone else _RESTS_ON[name],
            words=words,
            nodes=names,
        )
        insort(self.left, departure, key=lambda one: (one.start, one.assumption, one.nodes))

    def excuse(self, promise: str, first: int, stop: int) -> Array:
        """For each of these rounds, whether the promise binds nobody in it."""
        excused = np.zeros(stop - first, bool)
        for departure in self.left:
            if not departure.nodes:
                excused[_rows(departure, promise, first)] = True
        return excused

    def excuse_converters(self, promise: str, first: int, shares: Array) -> Array:
        """By round and node: those that may not move, and the rest if they carry too much."""
        everybody = self.excuse(promise, first, first + len(shares))
        excused = np.repeat(everybody[:, None], self._graph.size, axis=1)
        for departure in self.left:
            for name in departure.nodes:
                excused[_rows(departure, promise, first), self._graph.index[name]] = True
        if excused.any():
            free = ~excused * self._ratings
            carried = np.abs(np.nansum(shares * free, axis=1))
            excused[excused.any(axis=1) & (carried > _LOADING * free.sum(axis=1))] = True
        return excused


def _rows(departure: Departure, promise: str, first: int) -> slice:
    """The rounds, counted from ``first``, in which a departure excuses a promise."""
    if promise not in departure.promises:
        return slice(0)
    until = departure.until + _AFTERMATH.get(promise, 0)
    return slice(max(departure.start - first, 0), max(until - first, 0))


def _shape(case: Case, graph: Graph) -> _Found:
    if graph.size > _CONTROLLERS:
        yield "size", 0, case.rounds, f"it has {graph.size} controllers, more than {_CONTROLLERS}"
    if not graph.within(np.ones(graph.edges, bool), _HOPS).all():
        yield "span", 0, case.rounds, f"its links span more than {_HOPS} hops"


def _frozen(node: int, graph: Graph, faults: Faults, timeline: Timeline) -> _Found:
    """When a node may not move a setpoint that may be wrong."""
    name = graph.names[node]
    if not graph.degree[node]:
        yield "unlinked", 0, timeline.rounds, f"{name} has no link, so must hold its setpoint"
    for start, until in timeline.spells(timeline.disk[:, node] > COMMIT / 2):
        before = timeline.at(max(start - 1, 0))
        quiet = start > QUIET + faults.marks[faults.marks < start].max(initial=0)
        right = quiet and timeline.whole[before] and timeline.healthy[before, node]
        # A setpoint that was right stays so until a load changes.
        wrong = int(faults.loads[faults.loads >= start].min(initial=until)) if right else start
        if wrong < until:
            words = f"{name} cannot commit its setpoint in time, so must not move it"
            yield "disk", wrong, until, words


def _compromise(case: Case, graph: Graph, timeline: Timeline) -> _Found:
    f = case.settings.control.f
    for stretch, healthy in enumerate(timeline.healthy):
        span = int(timeline.starts[stretch]), int(timeline.ends[stretch])
        if (blind := timeline.blind[stretch]).any():
            yield "plant", *span, f"{graph.names[blind.argmax()]} is cut off from its plant"
        if healthy.all():
            continue
        bad = np.bincount(graph.observer, ~healthy[graph.subject], graph.size) * healthy
        if bad.max() > f:
            name = graph.names[bad.argmax()]
            yield "neighbors", *span, f"{name} has {bad.max():.0f} compromised neighbors; f is {f}"
        for usable in (timeline.connects[stretch], timeline.in_reach[stretch]):
            piece = graph.pieces(usable)
            good, size = np.bincount(piece, healthy), np.bincount(piece)
            if (lost := (good > 0) & (2 * good <= size)).any() or not healthy.any():
                at = lost.argmax()
                count = f"{size[at] - good[at]:.0f} of the {size[at]} nodes"
                yield "minority", *span, f"{count} in reach of {graph.names[at]} are compromised"
                break


def _loads(case: Case) -> _Found:
    circuit = Circuit(case.island, case.settings.sensors.line_error)
    hits = (hit for hit in case.hits if hit.event.do == "load" and hit.node in circuit.place)
    steps: dict[int, list[Hit]] = {0: []}
    for hit in hits:
        steps.setdefault(hit.start, []).append(hit)
    scale = np.ones(len(circuit.place))
    for (start, changes), until in zip(steps.items(), [*steps, case.rounds][1:], strict=True):
        for hit in changes:
            scale[circuit.place[hit.node]] = 1.0 if hit.event.scale is None else hit.event.scale
        if (loading := circuit.loading(scale)) > _LOADING + 1e-9:
            yield "load", start, until, f"its load is {loading:.2f} of its ratings, over {_LOADING}"
        voltage, share = circuit.rest(scale)
        if np.isnan(voltage):
            yield "steady_state", start, until, "it has no steady state at equal shares"
        elif voltage > VOLTAGE_LIMIT or share > SHARE_LIMIT:
            words = f"at rest a voltage may be {voltage:.3f} from nominal, at share {share:.2f}"
            yield "steady_state", start, until, words
