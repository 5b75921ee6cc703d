"""How many of the rounds that were due were run, and how late."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array
from gridsieve.judge.verdict import Lateness

# Lateness is counted in bins, which keeps memory flat. Each is 0.1% wider than the last.
_UNIT_MS = 0.01
_BINS_PER_E = 1000
_LATEST_MS = 1e9


@dataclass
class Roll:
    """Counts of controller-rounds, for one island or the sum of many."""

    due: int = 0
    present: int = 0
    overrun: int = 0  # run, but not done when the next round was due
    starting: int = (
        0  # not due, as the process was only being started or woken; missed all the same
    )
    plant_due: int = 0
    plant_present: int = 0
    link_rounds: int = 0
    latest_ms: float = 0.0
    bins: Counter[int] = field(default_factory=Counter)

    def add(self, other: "Roll") -> None:
        for name in vars(self).keys() - {"latest_ms", "bins"}:
            setattr(self, name, getattr(self, name) + getattr(other, name))
        self.latest_ms = max(self.latest_ms, other.latest_ms)
        self.bins.update(other.bins)

    @property
    def missed_fraction(self) -> float:
        running = self.due + self.starting
        return (running - self.present + self.overrun) / max(running, 1)

    def lateness(self) -> Lateness:
        if not self.bins:
            return Lateness()
        bins, counts = np.array(sorted(self.bins.items())).T
        ranks = np.searchsorted(np.cumsum(counts), np.array([0.5, 0.99]) * counts.sum())
        values = np.minimum(np.expm1(bins[ranks] / _BINS_PER_E) * _UNIT_MS, self.latest_ms)
        return Lateness(p50=float(values[0]), p99=float(values[1]), max=self.latest_ms)


class Attendance:
    def __init__(self, setting: Setting) -> None:
        self.roll = Roll()
        self._setting = setting
        # By node: rounds due, present, the same for its converter, stopped, and run all the same.
        self._counts = np.zeros((6, setting.graph.size), np.int64)
        self._surplus = 0

    def see(self, chunk: Chunk) -> None:
        roll, present = self.roll, chunk.present[chunk.new]
        stopped = self._setting.timeline.stopped[chunk.stretch]
        masks = chunk.due, chunk.present, chunk.plant_due, chunk.plant_present
        for counts, mask in zip(
            self._counts, (*masks, stopped, stopped & chunk.present), strict=True
        ):
            counts += mask[chunk.new].sum(axis=0)
        roll.due, roll.present, roll.plant_due, roll.plant_present = (
            self._counts[:4].sum(1).tolist()
        )
        roll.starting += int((chunk.running & ~chunk.due)[chunk.new].sum())
        self._surplus += chunk.surplus
        watching = present & chunk.honest[chunk.new]
        roll.link_rounds += int(watching.sum(axis=0) @ self._setting.graph.degree)

        late = np.fmin(np.fmax(chunk.late_ms[chunk.new][present], 0), _LATEST_MS)
        roll.overrun += int((chunk.late_ms[chunk.new] > self._lengths_ms(chunk))[present].sum())
        roll.latest_ms = float(late.max(initial=roll.latest_ms))
        counts = np.bincount(np.rint(np.log1p(late / _UNIT_MS) * _BINS_PER_E).astype(np.int64))
        used = np.flatnonzero(counts)
        roll.bins.update(dict(zip(used.tolist(), counts[used].tolist(), strict=True)))

    def _lengths_ms(self, chunk: Chunk) -> Array:
        """How long each new round lasted on the wall clock, as a column."""
        case = self._setting.case
        changes = np.searchsorted(
            [p.round for p in case.paces[1:]], chunk.rounds[chunk.new], "right"
        )
        slowdowns = np.array([pace.slowdown for pace in case.paces])
        result: Array = case.settings.round_ms * slowdowns[changes, None]
        return result

    def problems(self) -> list[str]:
        """What a fleet's totals would hide."""
        setting, found = self._setting, []
        names, island = setting.graph.names, setting.case.island.name
        due, present, plant_due, plant_present, stopped, ran_on = self._counts
        for table, lacking in (
            ("rounds", 2 * present < due),
            ("plant", 2 * plant_present < plant_due),
        ):
            if lacking.any():
                who = island if lacking.all() else names[lacking.argmax()]
                found.append(f"{table}.parquet lacks most rounds of {who}")
        for node in np.flatnonzero(ran_on > np.maximum(stopped / 2, setting.start_up)):
            found.append(f"{names[node]} ran on while it was to be crashed or paused")
        # A real process that is killed and started within one round records that round twice.
        if self._surplus > len(setting.faults.restarts) * setting.case.live:
            found.append(f"{island} has {self._surplus} repeated rows, or rows of no known status")
        return found
