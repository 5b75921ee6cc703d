"""Who was honest, healthy, running and connected in each stretch between two faults.

Each attribute is an array with a row for each stretch, and a column for each node or edge.
It follows from the events and measured faults alone, never from what a controller recorded.
"""

import numpy as np

from gridsieve.judge.case import Case
from gridsieve.judge.disks import Disk
from gridsieve.judge.faults import Faults, whole_rounds
from gridsieve.judge.graph import Graph, together
from gridsieve.judge.stretches import Stretches
from gridsieve.judge.terms import (
    CONNECTS_DELAY,
    CONNECTS_LOSS,
    NEVER,
    TIMELY,
    UNLUCKY,
    Array,
)
from gridsieve.system.caching import cached_property

_KILL_LAG = 2  # a real process may still send in the round that it is killed in
_EPSILON = 1e-9


def tries(loss: Array | float) -> Array:
    """Of so many messages over a link with this loss, one surely gets through."""
    result: Array = np.ceil(np.log(UNLUCKY) / np.log(np.maximum(loss, UNLUCKY)))
    return result


class Timeline(Stretches):
    def __init__(self, case: Case, graph: Graph, faults: Faults) -> None:
        self._effects = faults.effects
        self._graph = graph
        self._disks, self._disk_of = faults.disks, dict[int, Disk]()
        cuts = {at for own in faults.effects.values() for effect in own for at in effect[:2]}
        super().__init__(np.array([*cuts], np.int64), case.rounds)

        self.honest = ~self._any("hijacked", graph.size)
        self.sensing = ~self._any("broken", graph.size)
        self.healthy = self.honest & self.sensing
        self.ordered = self._any("ordered", graph.size)
        self.cleaned = self._any("cleaned", graph.size)
        self.misreads = self._any("misreads", graph.size)
        self.slanders = self._any("slanders", graph.size)
        self.driven = self._any("driven", graph.size)
        self.mending = self._any("mending", graph.size)
        self.sound = self.honest & ~self._any("lingering", graph.size)
        self.stopped = self._any("stopped", graph.size)
        # One that has long been down looks healthy, unless another liar may speak with its key.
        dormant = self._any("dormant", graph.size)
        borrows = (self._any("unconfined", graph.size) & ~dormant).any(axis=1, keepdims=True)
        self.harmless = self.healthy | dormant & (self.honest | ~borrows)
        self.hindered = self._any("away", graph.size)
        self.away = self.hindered | self._any("parting", graph.size)
        self.running = ~self.stopped & ~self.away
        self.queued = self._any("queued", graph.size)
        self.unrecorded = self._any("unrecorded", graph.size)
        self.plantless = self._any("plantless", graph.size)
        self.thinned = np.asarray(self._any("thinned", graph.size).any(axis=1))
        spiked = self._any("spiked", graph.edges)
        calm = self._link_states(case, spiked)

        both_healthy = self.healthy[:, graph.observer] & self.healthy[:, graph.subject]
        self.bonds = self.connects & both_healthy
        # Healthy nodes that are connected through healthy nodes have the same piece.
        self.piece = graph.pieces(self.bonds)
        self.piece_size = together(self.piece)
        self.minor = 2 * self.piece_size <= graph.size
        # What ends the quiet. A spike of up to 10 rounds does only if it splits a piece.
        self.marks = faults.marks
        if spiked.any():
            split = (graph.pieces(calm & both_healthy) != self.piece).any(axis=1)
            bounds = np.concatenate([self.starts[split], self.ends[split]])
            self.marks = np.union1d(self.marks, bounds[bounds < case.rounds])
        self._share_rows()

    def _share_rows(self) -> None:
        """An island may have thousands of stretches, in which most of this never changes."""
        for name, rows in vars(self).items():
            if isinstance(rows, np.ndarray) and rows.ndim == 2 and (rows == rows[0]).all():
                setattr(self, name, np.broadcast_to(rows[0].copy(), rows.shape))

    def _link_states(self, case: Case, spiked: Array) -> Array:
        """Returns the edges that would connect but for being ``spiked``."""
        graph, network = self._graph, case.settings.network
        named = self._total("loss", graph.edges, np.maximum, -1.0)
        self.loss = loss = np.where(named < 0, network.loss, named)
        spike = network.spike_ms / case.settings.round_ms
        spike *= network.spike_rate > 0 and network.spike_rounds > 0
        ordered = self._total("delay", graph.edges, np.add, 0.0)
        # The most rounds that the network may add to a message.
        self.flight = whole_rounds(ordered + spike)
        self.delay = ordered + spike * (network.spike_rate == 1)

        self.altered = self._any("altered", graph.edges)
        self.tapped = self.altered & (case.settings.control.policy != "screened")  # which drops it
        cut = self._any("cut", graph.edges)
        passes = self.running[:, graph.observer] & self.running[:, graph.subject]
        self.unfit = self._any("unfit", graph.edges)
        passes &= ~cut & ~self.unfit
        near = passes & (loss < 1) & (self.delay <= TIMELY + _EPSILON)
        good = near & (loss <= CONNECTS_LOSS + _EPSILON) & (self.delay <= CONNECTS_DELAY + _EPSILON)
        calm: Array = good & good[:, graph.back]
        spared = ~spiked & ~spiked[:, graph.back]
        self.in_reach = near & near[:, graph.back] & spared
        self.connects = calm & spared
        self.rough = ~passes | spiked | (loss > 0) | (self.flight > 0)

        # A liar can date its messages ahead, so a delay does not prove that they are late.
        too_late = whole_rounds(self.delay) >= case.too_late
        too_late = (too_late | self._any("too_late", graph.edges)) & self.honest[:, graph.subject]
        silent = self.stopped[:, graph.subject] | cut | (loss == 1) | too_late
        arrives = np.where(silent, 0, self.ends[:, None] + self.flight + _KILL_LAG * case.live)
        # On a silent edge, the last round in which a timely message can have come in.
        last = np.minimum(np.maximum.accumulate(arrives), NEVER)
        self.heard_until = np.where(silent, last, NEVER).astype(np.int32)
        return calm

    @cached_property
    def paths(self) -> tuple[Array, Array]:
        """The pieces of all nodes, healthy or not: over links that connect, and those in reach."""
        return self._graph.pieces(self.connects), self._graph.pieces(self.in_reach)

    def disk(self, node: int) -> Disk:
        if node not in self._disk_of:
            self._disk_of[node] = Disk(self._disks, node, self)
        return self._disk_of[node]

    def is_honest(self, node: int, round: int) -> bool:
        return bool(self.honest[self.at(round), node])

    def _any(self, what: str, width: int) -> Array:
        found = np.zeros((len(self.starts), width), bool)
        for start, until, where, _ in self._effects.get(what, ()):
            found[slice(*self.starts.searchsorted((start, until))), where] = True
        return found

    def _total(self, what: str, width: int, combine: np.ufunc, base: float) -> Array:
        total = np.full((len(self.starts), width), base)
        for start, until, where, amount in self._effects.get(what, ()):
            cells = slice(*self.starts.searchsorted((start, until))), where
            total[cells] = combine(total[cells], amount)
        return total
