"""How many of the rounds that were due were run, how late, and which are unaccounted for."""

from collections.abc import Iterable
from copy import copy
from dataclasses import dataclass, field, replace

import numpy as np

from gridsieve.judge import hosts, windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER, QUIET, TIMELY, Array
from gridsieve.judge.verdict import Lateness
from gridsieve.records.info import CLOSE_ROUNDS, MOST_BEHIND_ROUNDS, RunInfo

# Lateness is counted in bins, which keeps memory flat. Each is 0.1% wider than the last.
_UNIT_MS = 0.01
_BINS_PER_E = 1000
_MOST_BINS = 2000
_LATEST_MS = 1e9
_MOST_LOST = 0.01  # in a run that is called real time


def overrunning(run: RunInfo) -> list[str]:
    """The controllers whose code is too slow for real time, the worst first. Once is no habit."""

    def most(node: str) -> float:
        return max(1, _MOST_LOST * run.island_rounds.get(node.partition("/")[0], run.rounds_run))

    slow = [node for node, rounds in run.overruns.items() if rounds > most(node)]
    return sorted(slow, key=lambda node: (-run.overruns[node], node))


@dataclass
class Turnout:
    """Counts of controller-rounds, for one island or the sum of many."""

    due: int = 0
    present: int = 0
    overrun: int = 0  # run, but not done when the next was due; where time waits, by its own time
    lagging: int = 0  # run, by time that waited and was then not close to the wall clock
    stalled: int = 0  # not due, as measured faults kept the whole island from running
    queued: int = 0  # due, and missed in a measured wait for a core
    thinned: int = 0  # that were to be run, and whose rows were given up
    link_rounds: int = 0
    latest_ms: float = 0.0
    bins: dict[int, int] = field(default_factory=dict)

    def add(self, other: "Turnout") -> None:
        for name in vars(self).keys() - {"latest_ms", "bins"}:
            setattr(self, name, getattr(self, name) + getattr(other, name))
        self.latest_ms = max(self.latest_ms, other.latest_ms)
        self.count(other.bins.items())

    def count(self, bins: Iterable[tuple[int, int]]) -> None:
        for bin, rounds in bins:
            self.bins[bin] = self.bins.get(bin, 0) + rounds

    def condensed(self) -> "Turnout":
        """With wider bins, if there are too many for an island's outcome."""
        width = 1
        while len({bin // width for bin in self.bins}) > _MOST_BINS:
            width += 2
        own = replace(self, bins={})
        own.count((bin - bin % width + width // 2, self.bins[bin]) for bin in sorted(self.bins))
        return own

    @property
    def skipped_fraction(self) -> float:
        """With no fault to account for them. Thinned rounds count at their worst."""
        skipped = self.due - self.present - self.queued + _MOST_LOST * self.thinned
        return skipped / max(self.due + self.thinned, 1)

    @property
    def lost(self) -> int:
        return self.due - self.present + self.overrun + self.lagging + self.stalled

    def missed_fraction(self, run: RunInfo) -> float | None:
        if run.engine != "live" or not self.due:
            return None
        return (self.due - self.present + self.overrun) / self.due

    def is_real_time(self, run: RunInfo, round_ms: float) -> bool:
        """The rounds in which an island stood still count as missed here."""
        if (
            run.engine != "live"
            or not self.due
            or self.lost > _MOST_LOST * (self.due + self.stalled)
        ):
            return False
        if run.slow_code or overrunning(run):
            return False
        if run.waited:
            unknown = self.thinned and run.paces  # it has lagged, perhaps in those rounds
            return self.latest_ms <= MOST_BEHIND_ROUNDS * round_ms and not unknown
        return run.slowdown <= 1

    def lateness(self) -> Lateness:
        if not self.bins:
            return Lateness()
        bins, counts = np.array(sorted(self.bins.items())).T
        ranks = np.searchsorted(np.cumsum(counts), np.array([0.5, 0.99]) * counts.sum())
        values = np.minimum(np.expm1(bins[ranks] / _BINS_PER_E) * _UNIT_MS, self.latest_ms)
        return Lateness(p50=float(values[0]), p99=float(values[1]), max=self.latest_ms)


class Attendance:
    def __init__(self, setting: Setting) -> None:
        self.turnout = Turnout()
        self._first_gap = NEVER
        self._gaps: dict[str, int] = {}  # by process: the first that leaves the verdict open
        self._setting = setting
        self._stopped = np.zeros((2, setting.graph.size), np.int64)  # rounds, and those it ran in
        self._surplus = 0
        self.slow_chunks = 0  # in which many rounds were missed, or time first fell far behind

    @property
    def first_gap(self) -> int:
        """The first round from which rows or samples are missing for no known reason."""
        return min([self._first_gap, *self._late_samples().values()])

    def _late_samples(self) -> dict[str, int]:
        late = self._setting.case.run.late_samples
        return {node: late[node] for node in self._setting.graph.names if node in late}

    def see(self, chunk: Chunk) -> None:
        turnout, new, timeline = self.turnout, chunk.new, self._setting.timeline
        due, before = chunk.running | chunk.present, copy(turnout)
        present, stopped = chunk.present[new], timeline.stopped[chunk.stretch[new]]
        queued = timeline.queued[chunk.stretch[new]] & ~present
        turnout.queued += int(np.count_nonzero(queued))
        turnout.due += int(np.count_nonzero(due[new] | queued))
        thinned = timeline.thinned[:, None] & ~timeline.stopped & ~timeline.unrecorded
        turnout.thinned += int(np.count_nonzero(thinned[chunk.stretch[new]]))
        turnout.present += int(np.count_nonzero(present))
        still = (timeline.away.all(axis=1) & ~timeline.thinned)[chunk.stretch[new], None]
        turnout.stalled += int(np.count_nonzero(still & ~present & ~queued))
        watching = (present & chunk.honest[new]).sum(axis=0)
        turnout.link_rounds += int(watching @ self._setting.graph.degree)
        self._stopped += np.array([stopped.sum(axis=0), (stopped & present).sum(axis=0)])
        self._surplus += chunk.surplus
        self._find_gaps(chunk, due & ~chunk.present)
        if self._setting.case.live:
            self._time(chunk)
            self.slow_chunks += self._was_slow(before)

    def _was_slow(self, before: Turnout) -> bool:
        """A brief lag of time that waits bears on no promise, and any machine has many."""
        now, most_ms = self.turnout, MOST_BEHIND_ROUNDS * self._setting.case.settings.round_ms
        lost = now.lost - before.lost - (now.lagging - before.lagging)
        fell_behind = before.latest_ms <= most_ms < now.latest_ms
        return fell_behind or lost > _MOST_LOST * (now.due - before.due)

    def _find_gaps(self, chunk: Chunk, skipped: Array) -> None:
        """A real controller may skip a few rounds. A plant catches up, and so skips none."""
        setting = self._setting
        if skipped.any():
            processes = [f"the controller {name}" for name in setting.graph.names]
            # A measured fault in the middle of a gap does not make two short gaps of it.
            down = (setting.timeline.stopped | setting.timeline.unrecorded)[chunk.stretch]
            lasted = chunk.accrued("skipped", skipped, ~chunk.present & ~down)
            self._note_gaps(chunk, lasted, processes, TIMELY * setting.case.live)
        present = (
            chunk.bus_present
            if "buses" not in setting.case.unrecorded.tables
            else chunk.plant_present
        )
        if not present.all():
            accounted = setting.timeline.plantless[chunk.stretch].any(axis=1, keepdims=True)
            lacking = np.asarray(~present.all(axis=1, keepdims=True) & ~accounted)
            plant = f"the plant of {setting.case.island.name}"
            self._note_gaps(chunk, windows.streak(lacking), [plant], 0)

    def _note_gaps(self, chunk: Chunk, lasted: Array, processes: list[str], allowed: int) -> None:
        case = self._setting.case
        # Where no faults were measured, a short gap only casts doubt on what fails after it.
        tolerated = QUIET if case.live and "faults" in case.unrecorded.tables else allowed
        for column in np.flatnonzero((lasted[chunk.new] > allowed).any(axis=0)):
            over = int((lasted[:, column] > allowed).argmax())
            start = (
                chunk.first + int(np.flatnonzero(lasted[:over, column] == 0).max(initial=-1)) + 1
            )
            self._first_gap = min(self._first_gap, start)
            if lasted[:, column].max() > tolerated:
                self._gaps.setdefault(processes[column], start)

    def _time(self, chunk: Chunk) -> None:
        turnout, case, present = self.turnout, self._setting.case, chunk.present[chunk.new]
        late_ms = chunk.late_ms[chunk.new]
        if case.run.waited:
            turnout.lagging += int((late_ms > CLOSE_ROUNDS * case.settings.round_ms)[present].sum())
        else:
            paces, rounds = hosts.paces(case.run), chunk.rounds[chunk.new]
            at = np.searchsorted([p.round for p in paces[1:]], rounds, "right")
            lengths_ms = case.settings.round_ms * np.array([p.slowdown for p in paces])[at, None]
            turnout.overrun += int((late_ms > lengths_ms)[present].sum())
        late = np.fmin(np.fmax(late_ms[present], 0), _LATEST_MS)
        turnout.latest_ms = float(late.max(initial=turnout.latest_ms))
        counts = np.bincount(np.rint(np.log1p(late / _UNIT_MS) * _BINS_PER_E).astype(np.int64))
        used = np.flatnonzero(counts)
        turnout.count(zip(used.tolist(), counts[used].tolist(), strict=True))

    def close(self) -> None:
        run = self._setting.case.run
        overruns = run.overruns if run.waited else {}  # in strict time, the rows tell what was late
        self.turnout.overrun += sum(overruns.get(name, 0) for name in self._setting.graph.names)

    def problems(self) -> list[str]:
        setting = self._setting
        stopped, ran_on = self._stopped
        found = [
            f"rows of {process} are missing from round {start}, and no fault accounts for that"
            for process, start in sorted(self._gaps.items(), key=lambda gap: gap[1])
        ]
        for name, round in self._late_samples().items():
            found.append(
                f"the plant of {setting.case.island.name} gave {name} no sample in the {TIMELY} "
                f"rounds before round {round}, and no fault accounts for that"
            )
        for hang in setting.case.run.hangs:
            if hang.node in setting.graph.names:
                words = f"it never finished round {hang.round}, as far as the records go"
                found.append(f"{hang.node} hangs: {words}")
        for node in np.flatnonzero(ran_on > np.maximum(stopped / 2, setting.start_up)):
            found.append(f"{setting.graph.names[node]} ran on while it was to be crashed or paused")
        # A real process that is killed and started within one round records that round twice.
        if self._surplus > len(setting.faults.restarts) * setting.case.live:
            island = setting.case.island.name
            found.append(f"{island} has {self._surplus} repeated rows, or rows of no known status")
        return found
