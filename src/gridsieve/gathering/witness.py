"""What the logs say of a node's machines: when they ran, and why its rows are missing.

Only a recorded stop, kill or frozen host accounts for a gap. So a gap is settled when it ends.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from copy import copy
from typing import NamedTuple

from gridsieve.records.faults import ENDED, FROZEN, LATE_START, Fault, FaultKind
from gridsieve.records.history import Life
from gridsieve.records.observations import (
    SLOW_SYNC_ROUNDS,
    ByKind,
    Continued,
    DiskFound,
    Finished,
    Killed,
    LateStart,
    MonitorGap,
    SlowSync,
    Stopped,
    StoreFound,
    Turn,
    Unfinished,
)
from gridsieve.runfolder.series import Gaps
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS
from gridsieve.system.spans import Span, Spans


class _Pause(NamedTuple):
    """A witness saw that a process or its machine stood still."""

    start: int
    until: int
    cause: str = ""  # the detail of the fault


class Witness:
    def __init__(self, lives: Sequence[Life], rounds: int) -> None:
        """``lives`` have run the same node or plant, one after another."""
        self.lives, self._rounds = lives, rounds
        self.gone = [span for life in lives for span in life.gone]
        self._gaps = Gaps()
        self.seen = ByKind(seen for life in lives for seen in life.observations)
        self.unexplained: dict[str, list[Span]] = defaultdict(list)  # gaps, by node
        self._stops: dict[str, list[_Pause]] = defaultdict(list)  # by process
        for life in lives:
            self._read_stops(life)
        self._syncs: dict[str, dict[int, int]] = defaultdict(dict)  # ends, by node and start
        for sync in self.seen[SlowSync]:
            self._syncs[sync.node][sync.round] = sync.until
        self._at_start = {life.first_round: ByKind(life.observations) for life in lives}
        self.firsts = {life.first_round for life in lives}
        holes = Spans(hole for life in lives for hole in life.holes)
        lived = Spans((own.first_round, own.rounds) for own in lives)
        self.logged = lived.within(0, rounds) - holes
        absences = [seen.span for seen in self.seen[MonitorGap]]
        self.beating = self.logged - Spans(absences)
        overflows = (span for span in absences if span[1] - span[0] > TIMELY_ROUNDS)
        self.listening = self.logged - Spans(overflows)  # a socket keeps a few rounds
        self._freezes = [one for one in self._read_freezes() if _could_matter(one)]
        nodes = {node for life in lives for node in life.host.nodes}
        others = (stop for name in self._stops.keys() - nodes for stop in self._stops[name])
        self.stalled = Spans(one[:2] for one in (*self._freezes, *others))  # plants or monitor

    def of(self, gaps: Gaps) -> "Witness":
        """For the islands that have these gaps. What is the same for all is worked out once."""
        own = copy(self)
        own._gaps, own.unexplained = gaps, defaultdict(list)
        return own

    def _read_stops(self, life: Life) -> None:
        stopped: dict[str, int] = {}
        for seen in life.observations:
            if isinstance(seen, Stopped):
                stopped[seen.node] = seen.round
            elif isinstance(seen, Continued) and seen.node in stopped:
                self._stops[seen.node].append(_Pause(stopped.pop(seen.node), seen.round))
        for node, start in stopped.items():
            self._stops[node].append(_Pause(start, life.successor or self._rounds))

    def _read_freezes(self) -> Iterator[_Pause]:
        """Slow code starves the monitor as well, so its wait for a core is taken off."""
        for late in self.seen[LateStart]:
            yield _Pause(*late.span, LATE_START)
        for gap in self.seen[MonitorGap]:
            yield _Pause(gap.round, gap.until - math.ceil(gap.waited), FROZEN)

    def hangs(self) -> list[Unfinished]:
        """The rounds that were long waited for, and whose end the log does not have."""
        ended = {Unfinished(one.round, one.node) for one in self.seen[Finished]}
        return [one for one in dict.fromkeys(self.seen[Unfinished]) if one not in ended]

    def missed(self, sender: "Witness") -> Spans:
        """The rounds whose heartbeat from that one's machine did not come in time."""
        seats = {life.cell: life.seat for life in sender.lives}
        own = (life for life in self.lives if seats.get(life.cell, life.seat) != life.seat)
        return Spans(span for life in own for span in life.missed(seats[life.cell]))

    def may_have_run(self, first: int, until: int) -> bool:
        return self.first_run(first, until) < until

    def first_run(self, first: int, until: int) -> int:
        """The first of these rounds that may have left a row or a store, or else ``until``.

        Only other machines can tell that it did not run on after its log's end.
        """
        ran = self.logged
        for life in self.lives:
            begin = 0 if life is self.lives[0] else life.first_round
            unheard = Spans([(begin, life.successor or NEVER)])
            ran |= unheard if life.heard is None else life.heard.widened(0, TIMELY_ROUNDS)
        return min((start for start, _ in ran.within(first, until)), default=until)

    def faults(
        self, nodes: list[str], ordered: dict[str, list[tuple[int, int | None]]]
    ) -> Iterator[Fault]:
        """``ordered`` has the rounds in which events had each node crashed or paused."""
        rounds, killed = self._rounds, defaultdict(list)
        for life in self.lives:
            for seen in self._at_start[life.first_round][Killed]:
                node, at = seen.node, max(seen.round, life.first_round)
                back = min((first for first in self.firsts if first > at), default=None)
                start = self._after_last_row(node, at, back)
                killed[node].append(Fault(start, self._within(back), node, None, "lost", "killed"))
        for node in nodes:
            outages = [*self._outages(node), *killed[node]]
            yield from outages
            stops = [*ordered.get(node, []), *((one.round, one.until) for one in outages)]
            down = Spans((at, until or rounds) for at, until in stops)
            skipped = list(self._skipped(node, down)) if self._gaps.rows.get(node) else []
            yield from skipped
            down |= Spans((one.round, one.until or rounds) for one in skipped)
            yield from self._slow_syncs(node, down)

    def _slow_syncs(self, node: str, down: Spans) -> Iterator[Fault]:
        """A pause stops the thread that syncs, so its rounds say nothing of the disk.

        Of the pauses that are too short for a fault, a sound disk's sync outlasts only one.
        """
        pauses = Spans(one[:2] for one in (*self._stops[node], *self._freezes))
        for start, until in self._syncs[node].items():
            last = Spans(list(pauses.within(start, until))[-1:])
            running = until - start - (down.within(start, until) | last).count()
            if start < self._rounds and running > SLOW_SYNC_ROUNDS:
                yield Fault(start, self._within(until), node, None, "slow_sync")

    def _skipped(self, node: str, down: Spans) -> Iterator[Fault]:
        """The long gaps that a pause accounts for. The others are ``unexplained``."""
        pauses = [*self._stops[node], *self._freezes]
        for start, until in self._gaps.rows[node]:
            missing = Spans([(start, until)]) - down
            if missing.count() <= TIMELY_ROUNDS:
                continue
            if (cause := _cause(pauses, missing)) is None:
                self.unexplained[node].append((start, until))
            else:
                yield from as_faults(missing, self._rounds, node, "skipped", cause)

    def _outages(self, node: str) -> Iterator[Fault]:
        """Between one life's last row and the next one's first round, nothing is known.

        Verdicts are logged only as they change, so the same goes from a life's first hole on.
        """
        logged, hole = 0, None
        for life in self.lives:
            if life.first_round > 0:
                start = life.first_round - 1  # a fault has at least one round
                if logged < life.first_round:
                    start = self._after_last_row(node, logged, life.first_round)
                own = self._at_start[life.first_round]
                disks = ["old"] if node in life.old_disks else [one.disk for one in own[DiskFound]]
                found = [f"disk={disk}" for disk in dict.fromkeys(disks)]
                found += [_held(seen) for seen in own[StoreFound] if seen.node == node]
                until = self._within(self._back(node, life.first_round, own))
                if hole is not None:
                    yield Fault(hole, until, node, None, "lost", "records")
                yield Fault(start, until, node, None, "restart", " ".join(found))
            holes = (self._after_last_row(node, first, first + 1) for first, _ in life.holes)
            logged, hole = life.rounds, next(holes, None)
        if hole is not None:
            yield Fault(hole, None, node, None, "lost", "records")
        has_ended = bool(self.lives and self.lives[-1].end)
        if not has_ended or logged < self._rounds:
            start = self._after_last_row(node, logged, None)
            yield Fault(start, None, node, None, "lost", ENDED if has_ended else "host")
        for disk in sorted(disk for life in self.lives for disk in life.late_disks.get(node, ())):
            start = self._after_last_row(node, logged, None)
            yield Fault(start, None, node, None, "restart", f"disk={disk}")

    def _back(self, node: str, first: int, seen: ByKind) -> int:
        """A node starts at its turn after its host; or before it, if a crash event ends then."""
        turn = max([first, *(one.until for one in seen[Turn] if one.node == node)])
        gaps = self._gaps.rows.get(node, [])
        return min([turn, *(until for start, until in gaps if start < first <= until)])

    def _after_last_row(self, node: str, logged: int, until: int | None) -> int:
        """A gap that began well before the log ended needs a witness of its own, for all of it."""
        end = self._rounds if until is None else min(until, self._rounds)
        gaps, seen = self._gaps.rows.get(node, []), min(end, self._gaps.end)
        start = next((first for first, stop in gaps if first < seen <= stop), logged)
        return max(0, min(logged if logged - start > TIMELY_ROUNDS else start, end - 1))

    def _within(self, until: int | None) -> int | None:
        return until if until is not None and until < self._rounds else None


def as_faults(
    spans: Spans, rounds: int, node: str, kind: FaultKind, detail: str = "", peer: str | None = None
) -> Iterator[Fault]:
    for start, until in spans.within(0, rounds):
        yield Fault(start, until if until < rounds else None, node, peer, kind, detail)


def _could_matter(pause: _Pause) -> bool:
    return 2 * (pause.until - pause.start) >= TIMELY_ROUNDS


def _cause(pauses: list[_Pause], missing: Spans) -> str | None:
    """That of the pause which covers most of a gap's missing rounds, and all but 10 of them.

    Long pauses add up. Short ones do not, since slow code under a CPU quota makes its own.
    """
    met = [one for one in pauses if missing.within(one.start, one.until)]
    long = [one for one in met if one.until - one.start > TIMELY_ROUNDS]
    for together in (*([one] for one in met), long):
        left = (missing - Spans(one[:2] for one in together)).count()
        if left <= TIMELY_ROUNDS and 2 * left < missing.count():
            return together[0].cause
    return None


def _held(store: StoreFound) -> str:
    held = f"setpoint={store.setpoint!r} notices={store.notices}"
    return f"{held} disk=damaged" if store.damaged else held
