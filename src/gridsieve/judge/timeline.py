"""Who was honest, healthy, running and connected in each stretch between two faults.

Each attribute is an array with a row for each stretch, and a column for each node or edge.
It follows from the events alone, never from what a controller recorded.
"""

import math

import numpy as np

from gridsieve.judge.case import Case
from gridsieve.judge.faults import Faults
from gridsieve.judge.graph import Graph
from gridsieve.judge.terms import NEVER, TIMELY, Array

_CONNECTS_LOSS = 0.2
_CONNECTS_DELAY = 5
_KILL_LAG = 2  # a real process may still send in the round that it is killed in
_EPSILON = 1e-9


class Timeline:
    def __init__(self, case: Case, graph: Graph, faults: Faults) -> None:
        self._effects = faults.effects
        self.rounds = case.rounds
        edges = {edge for effect in faults.effects for edge in (effect.start, effect.until)}
        self.starts = np.array(sorted({0} | {edge for edge in edges if 0 < edge < case.rounds}))
        self.ends = np.append(self.starts[1:], case.rounds)

        self.honest = ~self._any("hijacked", graph.size)
        self.stained = np.logical_or.accumulate(~self.honest)  # hijacked now, or ever before
        self.healthy = self.honest & ~self._any("broken", graph.size)
        self.running = ~self._any("down", graph.size)
        self.stopped = self._any("down", graph.size, sure=True)
        self.blind = self._any("blind", graph.size)
        self.disk = self._total("disk", graph.size, np.maximum, 0.0)
        self.slow = self._any("slow", graph.size)

        network = case.settings.network
        named = self._total("loss", graph.edges, np.maximum, -1.0)
        own_loss = np.where(named < 0, network.loss, named)
        loss = 1 - (1 - own_loss) * (1 - self._total("more_loss", graph.edges, np.maximum, 0.0))
        spike = network.spike_ms / case.settings.round_ms
        spike *= network.spike_rate > 0 and network.spike_rounds > 0
        steady = self._total("delay", graph.edges, np.add, 0.0)
        # The most rounds that the network may add to a message.
        self.flight = np.ceil(np.minimum(steady + spike, NEVER) - _EPSILON).astype(np.int32)
        if network.spike_rate == 1:
            steady += spike

        working = self.running & ~self.blind
        passes = working[:, graph.observer] & working[:, graph.subject]
        passes &= ~self._any("cut", graph.edges)
        near = passes & (loss < 1) & (steady <= TIMELY + _EPSILON)
        good = passes & (loss <= _CONNECTS_LOSS + _EPSILON) & (steady <= _CONNECTS_DELAY + _EPSILON)
        # A reinstatement takes effect only once it is on the observer's disk.
        cleaned = self.stained & self.honest
        self.reinstated = cleaned[:, graph.observer] | cleaned[:, graph.subject]
        self.pending = self.reinstated & (self.disk[:, graph.observer] > 0)
        good &= ~(self.pending & self.honest[:, graph.subject])
        self.in_reach = near & near[:, graph.back]
        self.connects = good & good[:, graph.back]
        self.rough = ~passes | (loss > 0) | (self.flight > 0)

        silent = self.stopped[:, graph.subject] | self._any("cut", graph.edges, sure=True)
        silent |= own_loss == 1
        silent |= self._total("delay", graph.edges, np.add, 0.0, sure=True) > TIMELY + _EPSILON
        self.heard_until = self._heard_until(silent, _KILL_LAG * case.live)

        both_healthy = self.healthy[:, graph.observer] & self.healthy[:, graph.subject]
        # Healthy nodes that are connected through healthy nodes have the same piece.
        self.piece = np.array([graph.pieces(row) for row in self.connects & both_healthy])
        self.whole = working.all(axis=1) & np.array(
            [len(set(row[ok])) == 1 for row, ok in zip(self.piece, self.healthy, strict=True)]
        )

    def at(self, rounds: Array | int) -> Array:
        """The stretch of each of these rounds."""
        return np.asarray(np.searchsorted(self.starts, rounds, side="right") - 1)

    def during(self, start: int, last: int) -> slice:
        """The stretches that touch the rounds from ``start`` to ``last``."""
        return slice(int(self.at(max(start, 0))), int(self.at(last)) + 1)

    def is_honest(self, node: int, round: int) -> bool:
        return bool(self.honest[self.at(round), node])

    def spells(self, mask: Array, since: int = 0) -> list[tuple[int, int]]:
        """The start and end of each span of rounds, from ``since`` on, that the mask covers."""
        change = np.diff(mask.astype(np.int8), prepend=0, append=0)
        pairs = zip(self.starts[change[:-1] > 0], self.ends[change[1:] < 0], strict=True)
        return [(max(int(start), since), int(end)) for start, end in pairs if end > since]

    def first_spell(self, mask: Array, since: int, length: int) -> int | None:
        """The first round, from ``since`` on, in which and ``length`` more the mask holds."""
        spells = self.spells(mask, since)
        return next((start for start, end in spells if start + length < end), None)

    def sync_rounds(self, node: int, start: int, last: int) -> int:
        """The rounds that a disk fault may add to a write, one being under way already."""
        slowest = float(self.disk[self.during(start, last), node].max())
        return math.ceil(min(2 * slowest, NEVER))

    def _heard_until(self, silent: Array, lag: int) -> Array:
        """On a silent edge, the last round in which a timely message can have come in."""
        result = np.full(silent.shape, NEVER, np.int32)
        last = np.zeros(silent.shape[1], np.int64)
        for stretch, quiet in enumerate(silent):
            result[stretch, quiet] = np.minimum(last, NEVER)[quiet]
            arrives = self.ends[stretch] + self.flight[stretch] + lag
            last = np.where(quiet, last, np.maximum(last, arrives))
        return result

    def _any(self, what: str, width: int, *, sure: bool = False) -> Array:
        return self._total(what, width, np.maximum, -1.0, sure=sure) >= 0

    def _total(
        self, what: str, width: int, combine: np.ufunc, base: float, *, sure: bool = False
    ) -> Array:
        total = np.full((len(self.starts), width), base)
        for effect in self._effects:
            if effect.what == what and (effect.sure or not sure):
                rows = slice(*np.searchsorted(self.starts, (effect.start, effect.until)))
                total[rows, effect.where] = combine(total[rows, effect.where], effect.amount)
        return total
