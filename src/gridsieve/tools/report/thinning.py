"""Reduce an island's records to a few hundred columns, in one pass and flat memory.

A column keeps the least and the greatest value of its rounds, and the worst verdict and fault.
So whatever happened in a single round is still there to be drawn.
"""

import numpy as np

from gridsieve.judge import chunks
from gridsieve.judge.promises.agreement import ESTIMATE_LIMIT, above_lowest
from gridsieve.judge.promises.range import TOLERANCE, WINDOW, honest_range
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import QUIET, Array
from gridsieve.runfolder.archive import Dossier, Wiretap

QUANTITIES = ("est_voltage", "est_share", "voltage", "share")
HEALTH = ("healthy", "broken", "hijacked")
LIMITS = {"voltage": (0.95, 1.05), "share": (-1.0, 1.0)}
CAUSES = ("", "disk", "link", "cut", "pause", "crash", "sensor", "hijack")  # the later one shows


class Columns:
    """Which rounds fall into which column."""

    def __init__(self, rounds: int, most: int) -> None:
        self.rounds = rounds
        self.count = min(rounds, most)

    def of(self, round: Array | int) -> Array:
        return np.asarray(round, np.int64) * self.count // self.rounds

    def fold(self, into: Array, extreme: np.ufunc, start: int, values: Array) -> None:
        """Merge consecutive rounds, from ``start`` on, into their columns."""
        columns = self.of(np.arange(start, start + len(values)))
        firsts = np.flatnonzero(np.diff(columns, prepend=-1))
        part = into[columns[0] : columns[-1] + 1]
        extreme(part, extreme.reduceat(values, firsts, axis=0), out=part)


class Band:
    """The least and the greatest value in each column, for each series. NaN where none is."""

    def __init__(self, columns: Columns, series: int) -> None:
        self._columns = columns
        self.low = np.full((columns.count, series), np.nan)
        self.high = self.low.copy()

    def add(self, start: int, low: Array, high: Array) -> None:
        self._columns.fold(self.low, np.fmin, start, low)
        self._columns.fold(self.high, np.fmax, start, high)


class Thinned:
    """All that the figures of one island show."""

    def __init__(self, setting: Setting, dossier: Dossier, most_columns: int) -> None:
        self.graph = graph = setting.graph
        self.columns = columns = Columns(setting.case.rounds, most_columns)
        self.bands = {
            (quantity, health): Band(columns, graph.size)
            for quantity in QUANTITIES
            for health in HEALTH
        }
        self.honest = {quantity: Band(columns, 1) for quantity in QUANTITIES[:2]}
        self.apart = Band(columns, 1)  # connected healthy nodes' estimates, the worse of the two
        # Whether a healthy node left the honest range or the limits; judged before thinning.
        self.outside = {
            quantity: np.zeros(columns.count, bool) for quantity in (*QUANTITIES, "apart")
        }
        # Each edge's worst verdict, as the judge's bit; 0 while its observer is down or hijacked.
        self.held = np.zeros((columns.count, graph.edges), np.int8)
        self.cause = np.zeros((columns.count, graph.size), np.int8)  # an index into CAUSES

        for node, name in enumerate(graph.names):
            for hit in dossier.hits.get(name, []):
                if hit.do in CAUSES:
                    last = max((hit.until or columns.rounds) - 1, hit.round)
                    part = self.cause[columns.of(hit.round) : columns.of(last) + 1, node]
                    np.maximum(part, CAUSES.index(hit.do), out=part)
        wiretap = Wiretap(dossier)
        for chunk in chunks.read(setting, []):
            self._add(chunk, wiretap)

    def _add(self, chunk: chunks.Chunk, wiretap: Wiretap) -> None:
        new, start = chunk.new, chunk.start
        healthy, honest = chunk.healthy[new], chunk.honest[new]
        groups = dict(zip(HEALTH, (healthy, honest & ~healthy, ~honest), strict=True))
        sent = None if honest.all() else wiretap.sent(chunk)
        for quantity in QUANTITIES:
            values = getattr(chunk, quantity)[new]
            if quantity in LIMITS:
                low, high = np.array(LIMITS[quantity])
            else:
                sensed = getattr(chunk, quantity.replace("est", "sensed"))
                low, high = (end[new] for end in honest_range(sensed, chunk.healthy, WINDOW))
                self.honest[quantity].add(start, low, high)
                low, high = low - TOLERANCE, high + TOLERANCE
                values = values if sent is None else getattr(sent, quantity)
            outside = (healthy & ((values < low) | (values > high))).any(axis=1)
            self.columns.fold(self.outside[quantity], np.logical_or, start, outside)
            for health, members in groups.items():
                if members.any():
                    own = values if members.all() else np.where(members, values, np.nan)
                    self.bands[quantity, health].add(start, own, own)
        above = np.fmax(
            *(above_lowest(chunk, each) for each in (chunk.est_voltage, chunk.est_share))
        )
        apart = np.fmax.reduce(above[new], axis=1)
        self.apart.add(start, apart[:, None], apart[:, None])
        quiet = chunk.since(chunk.setting.faults.marks)[new] >= QUIET
        self.columns.fold(
            self.outside["apart"], np.logical_or, start, quiet & (apart > ESTIMATE_LIMIT)
        )
        if self.graph.edges:
            counted = (honest & chunk.present[new])[:, self.graph.observer]
            self.columns.fold(self.held, np.maximum, start, chunk.held[new] * counted)
