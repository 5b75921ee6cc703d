"""An island's rows go to its judge as they come, with the facts that the log has so far.

Nothing waits for a fact to be final. If one changes behind the watermark, the pass is ``revised``,
and a new one judges the island from the last checkpoint that is still true.
"""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridsieve.gathering.checkpoints import Checkpoint, digest
from gridsieve.gathering.copies import Disk
from gridsieve.gathering.course import Course, long_spikes
from gridsieve.gathering.island import IslandResult, Pass, noted
from gridsieve.gathering.measured import Measured
from gridsieve.judge import blocks, measured
from gridsieve.judge.case import Case, case_hits
from gridsieve.judge.island import LOOK_AHEAD, IslandJudge
from gridsieve.judge.terms import NEVER, Array
from gridsieve.records.faults import DATAGRAMS, Fault
from gridsieve.records.observations import Judged
from gridsieve.records.segment import SegmentKey, lacking, to_spans
from gridsieve.runfolder import tables
from gridsieve.runfolder.assembly import IslandRows, bookmarked
from gridsieve.runfolder.series import Batches, Span
from gridsieve.system.rounds import TIMELY_ROUNDS

# Rows are taken this far behind the log's end, and facts as far behind the rows: a gap has to last
# to be a fault, and its witness has to report. With less, islands are only judged again more often.
SETTLING_ROUNDS = 3 * TIMELY_ROUNDS
CHECKPOINT_ROUNDS = 4000  # at least, between two: see journal/checkpoints.md
_ROWS_PER_BYTE = 5  # of a checkpoint, at least, since it grows with the island's events
# Each step goes through all of an island's facts, so one that has many is judged in longer steps.
_ROWS_PER_FACT, _LONGEST_STRIDE = 20, 1600
_SEEN_IN_ROWS = ("restart", "lost", "skipped", "no_plant")  # measured faults


class JudgePass(Pass):
    """``earlier`` is the pass that it replaces. All that that had learned counts from the start."""

    def __init__(
        self,
        number: int,
        course: Course,
        earlier: "JudgePass | None" = None,
        origin: Checkpoint | None = None,
    ) -> None:
        super().__init__(number, course)
        self.revised = False
        self.horizon = 0  # of its course's slow syncs, it has those that end before this round
        self._origin, self._resumed_at = origin, origin.taken if origin else 0
        self._watermark = 0
        self._checkpoint_due = CHECKPOINT_ROUNDS
        self._ends: dict[SegmentKey, int] = {}  # the round after each recent segment's last
        self._late: list[tuple[SegmentKey, int]] = []  # that made it stale, with a first round
        self._tally: list[int] = []
        self._found_in: list[Span] = []  # rounds, if the run has a budget of disk
        self._leaves_out = False
        self._spikes: tuple[int, list[Fault]] = 0, []  # up to a round
        self._known: Case  # by the rows of so many rounds
        self._known_rounds: int
        if origin:
            self._resume(origin)
        if earlier is None or earlier.stale:
            self._known, self._known_rounds = self._case_so_far(), 0
        else:
            self._known, self._known_rounds = earlier._known, earlier._known_rounds
        case = self._known.before(0)
        self.judge = IslandJudge.resumed(origin.progress, case) if origin else IslandJudge(case)
        self._facts = origin.facts if origin else digest(case)  # from before the watermark
        self.resuming = origin is not None  # until the facts have borne its checkpoint out

    def learn(self, course: Course) -> None:
        if course.parts[self.number].events != self._course.parts[self.number].events:
            self._spikes = 0, []  # a link's delay adds to theirs
        super().learn(course)
        self.horizon = 0
        self.stale |= course.rounds(self.number) < self._resumed_at

    def refutes(self, checkpoint: Checkpoint) -> bool:
        """Whether what spoiled this pass was unknown to that checkpoint, and bears on it."""
        if self.stale:
            return any(at < checkpoint.taken and not checkpoint.has(key) for key, at in self._late)
        known = self._known.before(checkpoint.watermark)
        return self._known_rounds >= checkpoint.taken and digest(known) != checkpoint.facts

    @property
    def first_reread(self) -> int:
        """A pass that went on from a checkpoint of now would need the rows from this round on."""
        return bookmarked(self.judge.first_needed)

    def checkpoint(self, *, is_needed: bool = False) -> Judged | None:
        """If one is due, or ``is_needed``."""
        if self.taken < self._checkpoint_due and not is_needed:
            return None
        rows = self._rows.bookmark(self.judge.first_needed)
        self._ends = {key: end for key, end in self._ends.items() if end > rows.before.until}
        stores = {SegmentKey(*id, image[0]) for (_, id), image in self._images.items()}
        stores.update(key for _, key, _ in self._saved)
        data = Checkpoint(
            taken=self.taken,
            fed=self.fed,
            again=stores.union(self._ends),
            reach=list(self._reach.items()),
            reading=self._reading(),
            watermark=self._watermark,
            facts=self._facts,
            rows=rows,
            leaves_out=self._leaves_out,
            tally=self._tally,
            found_in=self._found_in,
            progress=self.judge.saved(),
        ).encode()
        rounds = len(data) * _ROWS_PER_BYTE // self._island.size
        self._checkpoint_due = self.taken + max(rounds, CHECKPOINT_ROUNDS)
        return Judged(self.taken, self.number, data)

    def make_room(self, round: int) -> None:
        """The rest of a long gap is taken too, since where it ends tells what it was.

        The last two blocks are left to the close, which saves a short run a step.
        """
        if self.taken + self._block <= min(round, self._course.rounds(self.number) - self._block):
            self.advance(round)

    def advance(self, round: int) -> None:
        """Judge as far as the rows before this round allow."""
        round = min(round, self._course.rounds(self.number) - 1)
        if self.stale or round <= self.taken:
            return
        self._take_blocks(round - 1)
        self._take(round)
        count = len(self._known.hits) + len(self._known.faults)
        stride = min(count * _ROWS_PER_FACT // self._island.size, _LONGEST_STRIDE)
        watermark = max(round - SETTLING_ROUNDS, 0)
        if round < self._resumed_at or watermark < self._watermark + stride:
            return
        if round > self._known_rounds:
            earlier, self._known = self._known.syncs, self._case_so_far()
            self._known.add_syncs(_not_retold(earlier, self._known.syncs))
            self._known_rounds = self.horizon = round
        if self._still_holds():
            self._watermark = max(_before_open_syncs(self._known.syncs, watermark), self._watermark)
            case, first = self._known.before(self._watermark), self.judge.judged
            if (facts := digest(case)) == self._facts and not self.resuming:
                case = self.judge.setting.case
            self._facts, self.resuming = facts, False
            self.judge.advance(self._watermark, case)
            if self._course.planned.disk_budget_gb and self._tally != (tally := self.judge.tally()):
                self._tally = tally
                self._found_in.append((first, self.judge.judged))

    def eventful(self) -> list[Span]:
        """The rounds with a finding, with unseen rows, or with a change of no load or limit."""
        case = self._known
        moments = [hit.first_lie for hit in case.hits if hit.first_lie is not None]
        hits = [hit for hit in case.hits if hit.event.do not in ("load", "limit")]
        faults = [
            one for one in case.faults if one.kind in _SEEN_IN_ROWS or one.detail == DATAGRAMS
        ]
        moments += [at for hit in hits for at in (hit.start, hit.until)]
        moments += [at for fault in faults for at in (fault.start, fault.until)]
        changes = ((at, at) for at in (0, *moments, *self._rows.isolations))
        return [*self._found_in, *self._track.unlogged(), *changes]

    def close(self, disks: Sequence[Disk]) -> IslandResult:
        result = super().close(disks)
        self._known, self._known_rounds = self._case(result.measured, final=True), NEVER
        if self._still_holds() and self._known.rounds:
            result.outcome = self.judge.close(self._known)
        return result

    def _resume(self, origin: Checkpoint) -> None:
        self.fed, self._reach = lacking(origin.fed, to_spans(origin.again)), dict(origin.reach)
        self._rows = IslandRows.at(origin.rows, self._island, self._course.live)
        self._watermark = origin.watermark
        self._checkpoint_due += origin.taken
        self._leaves_out = origin.leaves_out
        self._tally, self._found_in = origin.tally, origin.found_in
        self.stale = self._reading() != origin.reading
        self.learn(self._course)

    def _admit(self, key: SegmentKey, first: int, until: int) -> range:
        self._ends[key] = max(until, self._ends.get(key, 0))
        return super()._admit(key, first, until)

    def _is_late(self, key: SegmentKey, first: int) -> bool:
        if first >= max(self.taken, self._resumed_at) or (self._origin and self._origin.has(key)):
            return False
        self._late.append((key, first))
        return True

    def _pass_on(self, batches: Batches) -> None:
        self._leaves_out |= len(batches["left_out"]) > 0
        if not self.revised:
            self.judge.feed(blocks.of_batches(self.judge.setting, self.taken, batches))

    def _still_holds(self) -> bool:
        self.revised |= digest(self._known.before(self._watermark)) != self._facts
        return not self.revised

    def _case_so_far(self) -> Case:
        course, taken = self._course, self.taken
        if self._spikes[0] < taken:
            self._spikes = 2 * taken, list(long_spikes(course.parts[self.number], 2 * taken))
        found = course.measure(self.number, self._rows.gaps(taken))
        # A sync that goes on has no length yet, or it would be revised at every step.
        faults = self._spikes[1] + [
            one if (one.until or NEVER) < taken else replace(one, until=None)
            for one in found.faults
        ]
        return self._case(found._replace(faults=faults), final=False)

    def _case(self, found: Measured, *, final: bool) -> Case:
        """As ``verify`` reads it from the tables. Until the end, the run is as long as planned."""
        course, number = self._course, self.number
        part, run = course.parts[number], course.run(number)
        case = Case.of(Path(), part, course.event_numbers[number], noted(run, [found]))
        if not final:
            case.rounds = course.planned.rounds
            case.settings = replace(part, rounds=case.rounds)
        hits = case_hits(
            tables.event_rows(course.scenario, found.hits, self._rows.lies), course.scenario
        )
        case.add(hits, fault_spans(found.faults))
        keys = course.history.keys.nodes
        case.keys = {node: bytes.fromhex(keys[node]) for node in case.island.nodes if node in keys}
        case.leaves_out, case.stores = self._leaves_out, self.stores
        return case


def _not_retold(earlier: Array, told: Array) -> Array:
    """Those of the earlier syncs that have been folded since."""
    old, new = (one["start"].astype(np.int64) << 32 | one["node"] for one in (earlier, told))
    result: Array = earlier[~np.isin(old, new) & (earlier["until"] < NEVER)]
    return result


def _before_open_syncs(syncs: Array, watermark: int) -> int:
    """It waits a little for their lengths, as each would revise the pass."""
    begun = syncs["start"][syncs["until"] == NEVER]
    return int(begun[begun > watermark - LOOK_AHEAD].min(initial=watermark))


def fault_spans(faults: Iterable[Fault]) -> list[measured.FaultSpan]:
    return measured.spans(map(attrgetter(*measured.COLUMNS), tables.in_order(faults)))
