"""From what the hosts of a live run observed to what happened: a pure function of their logs.

Rows can only show that something is missing. A fault also needs a witness other than the
controller: the log itself, the parent process, the monitor or the thread that syncs.
docs/verify.md lists the kinds. Each island is measured by itself, in its own rounds.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache, partial
from typing import NamedTuple

from gridsieve.gathering.hits import Deliveries, Schedule, Signals
from gridsieve.gathering.silences import Silence
from gridsieve.gathering.witness import Witness, as_faults
from gridsieve.records.faults import AFRESH, DATAGRAMS, Fault
from gridsieve.records.history import HEARTBEAT_ROUNDS, UNJUDGED_ROUNDS, History, Life, Track
from gridsieve.records.observations import (
    Afresh,
    FullSocket,
    NoRig,
    Prolonged,
    Restarting,
    Scheduled,
    Undelivered,
    Unfinished,
)
from gridsieve.runfolder.series import Gaps
from gridsieve.runfolder.tables import Hit
from gridsieve.scenario.model import Island
from gridsieve.system.rounds import TIMELY_ROUNDS
from gridsieve.system.spans import Span, Spans

_CATCHING_UP = 0.2  # of a stall: how long a plant may take to step through the rounds that it owes


class Measured(NamedTuple):
    hits: list[Hit]
    faults: list[Fault]
    late_samples: dict[str, int]  # the first node of each island whose plant lagged, and when
    full_sockets: list[FullSocket]  # which excuse nothing
    slow_starts: list[Restarting]  # of the user's code, which left a gap
    hangs: list[Unfinished]


class Witnesses:
    """Of one track. Nodes and plants that have had the same lives share one."""

    def __init__(self, track: Track) -> None:
        self.rounds = track.rounds
        lives: dict[str, list[Life]] = defaultdict(list)
        for life in track.lives:
            for name in (*life.host.nodes, *life.host.islands):
                lives[name].append(life)
        shared = cache(partial(Witness, rounds=track.rounds))
        self.homes = {name: shared(tuple(own)) for name, own in lives.items()}


def measure(
    history: History,
    number: int,
    witnesses: Witnesses,
    gaps: Gaps,
    scheduled: list[Hit],
    numbers: Sequence[int],
) -> Measured:
    """Of one island. ``scheduled`` are its hits as the scenario has them, of these events."""
    island = _Island(history, number, witnesses, gaps, numbers)
    found = Measured([hit for hit in scheduled if island.correct(hit)], [], {}, [], [], [])
    island.add_to(found)
    return found


class _Island:
    def __init__(
        self,
        history: History,
        number: int,
        witnesses: Witnesses,
        gaps: Gaps,
        numbers: Sequence[int],
    ) -> None:
        self._gaps, self._island = gaps, (island := history.scenario.islands[number])
        self._rounds = rounds = witnesses.rounds
        self._always = Spans([(0, rounds)])
        names = (*island.nodes, island.name)  # the last stands for its plant
        own = {one: one.of(gaps) for one in dict.fromkeys(witnesses.homes[name] for name in names)}
        self._homes = homes = {name: own[witnesses.homes[name]] for name in names}
        self._hosts = hosts = list(own.values())
        moves = (one for one in homes[island.name].seen[Scheduled] if one.island == number)
        self._schedule = schedule = Schedule(history, island, moves, rounds)
        self._scenario = scenario = schedule.scenario
        told = (one for host in hosts for one in host.seen[Prolonged] if one.island == number)
        self._prolonged = {one.event: one for one in sorted(told, key=lambda one: one.round)}
        self._signals = Signals(scenario, numbers, homes, self._prolonged, rounds)
        self._deliveries = Deliveries(schedule, island, homes, self._prolonged, rounds)
        self._ordered: dict[str, list[tuple[int, int | None]]] = defaultdict(list)  # down, by node
        self._silence = cache(partial(_silence, rounds))  # a method would make a cycle

    def correct(self, hit: Hit) -> bool:
        """Whether it happened. It gets the round in which its signal or its order really came."""
        if not self._schedule.correct(hit):
            return False
        target = self._scenario.events[hit.event].kind.target
        if target != "process":
            return self._deliveries.correct(hit) and (
                target != "malware"
                or self._homes[hit.node].may_have_run(hit.round, hit.until or self._rounds)
            )
        if happened := self._signals.correct(hit):
            self._ordered[hit.node].append((hit.round, hit.until))
        else:
            self._deliveries.miss(hit)
        return happened

    def add_to(self, found: Measured) -> None:
        """Once all of its hits are corrected."""
        for host in self._hosts:
            names = [name for name, home in self._homes.items() if home is host]
            nodes = [name for name in names if name != self._island.name]
            found.faults.extend(host.faults(nodes, self._ordered))
            found.full_sockets.extend(one for one in host.seen[FullSocket] if one.node in names)
            found.hangs.extend(one for one in host.hangs() if one.node in names)
        found.faults.extend([*self._silences(), *self._black_holes(), *self._deliveries.faults()])
        found.faults.extend([*self._schedule.faults(), *self._local_losses()])
        self._add_missing_plant(self._island, found)
        found.faults.extend(self._signals.faults())
        found.slow_starts.extend(self._slow_starts())

    def _silences(self) -> Iterator[Fault]:
        island = self._island
        for a, b in ((f"{island.name}/{a}", f"{island.name}/{b}") for a, b in island.links):
            for node, peer in ((a, b), (b, a)):
                if self._homes[node] is not self._homes[peer]:
                    spans = self._silence(self._homes[node], self._homes[peer]).spans
                    yield from as_faults(spans, self._rounds, node, "silence", peer=peer)

    def _black_holes(self) -> Iterator[Fault]:
        """Heartbeats are small and have their own port, so they may pass where others do not."""
        for node, peer, hole in self._gaps.black_holes:
            known = self._silence(self._homes[node], self._homes[peer]).spans
            losses = Spans([(hole.first_loss, hole.last_loss + 1)])
            if losses - known.widened(TIMELY_ROUNDS, TIMELY_ROUNDS):
                spans = Spans([(hole.start, hole.until)]) - known
                yield from as_faults(spans, self._rounds, node, "silence", DATAGRAMS, peer)

    def _local_losses(self) -> Iterator[Fault]:
        """The end of a host's rounds leaves the last datagrams unjudged, and so ends no silence."""
        told: dict[tuple[str, str], list[Span]] = defaultdict(list)
        for host in self._hosts:
            for one in host.seen[Undelivered]:
                if self._homes.get(one.node) is host:
                    told[one.node, one.sender].append(one.span)
        for (node, peer), own in sorted(told.items()):
            if (until := max(until for _, until in own)) >= self._rounds - TIMELY_ROUNDS:
                own.append((until, self._rounds))
            yield from as_faults(Spans(own), self._rounds, node, "silence", DATAGRAMS, peer)

    def _add_missing_plant(self, island: Island, found: Measured) -> None:
        plant, late = self._homes[island.name], list[tuple[int, str]]()
        absent = (self._always - plant.logged) | self._without_rig(plant)
        unlogged = Spans(self._gaps.plant[island.name])
        unlogged &= absent.widened(TIMELY_ROUNDS, TIMELY_ROUNDS)
        starts = (one.round for one in plant.seen[Afresh] if one.node == island.name)
        reset = Spans((round - 1, round) for round in starts)
        for node in island.nodes:
            found.faults.extend(as_faults(reset, self._rounds, node, "no_plant", AFRESH))
            if not unlogged and self._homes[node] is plant and not self._gaps.samples.get(node):
                continue
            apart, unexplained = self._without_plant(node, plant)
            late += [(start, node) for start, _ in unexplained]
            # A controller runs on without its plant, so this excuses no gap of its own.
            gaps = Spans(self._homes[node].unexplained[node])
            for spans, detail in (unlogged, "rows"), (apart - unlogged, ""):
                found.faults.extend(as_faults(spans - gaps, self._rounds, node, "no_plant", detail))
        found.late_samples.update((node, round) for round, node in sorted(late)[:1])

    def _without_rig(self, plant: Witness) -> Spans:
        """When a rig could not be read. Unlike a simulated plant, it does not catch up."""
        if not self._scenario.rig:
            return Spans()
        return Spans(seen.span for seen in plant.seen[NoRig]) | plant.stalled

    def _without_plant(self, node: str, plant: Witness) -> tuple[Spans, Spans]:
        """When its samples were old or its setpoints were lost: with a cause, and without."""
        host = self._homes[node]
        unheard = Spans() if host is plant else self._silence(plant, host).long
        old = Spans(span for span in self._gaps.samples.get(node, []) if not _is_start(host, span))
        if not old:
            return unheard, old
        causes = self._without_rig(plant)
        for one in (host, plant):
            causes |= one.stalled | (self._always - one.logged).widened(UNJUDGED_ROUNDS, 0)
        if host is not plant:
            causes |= self._silence(host, plant).suspect
        witnessed = Spans(map(_with_catching_up, causes & self._always))
        return (old & witnessed).widened(TIMELY_ROUNDS, 0) | unheard, old - witnessed

    def _slow_starts(self) -> list[Restarting]:
        """But for those that a pause, a stop or a freeze accounts for."""
        starts = sorted(set(self._signals.slow_starts), key=lambda one: (one.round, one.node))
        return [
            one for one in starts if one.round in Spans(self._homes[one.node].unexplained[one.node])
        ]


def _is_start(host: Witness, span: Span) -> bool:
    """A controller's first rounds come before its first sample can."""
    start, until = span
    is_short = until - start <= TIMELY_ROUNDS
    return is_short and any(0 <= start - first <= TIMELY_ROUNDS for first in host.firsts)


def _with_catching_up(span: Span) -> Span:
    start, until = span
    return start, until + TIMELY_ROUNDS + int((until - start) * _CATCHING_UP)


def _silence(rounds: int, near: Witness, far: Witness) -> Silence:
    always, judged = Spans([(0, rounds)]), Spans([(0, rounds - HEARTBEAT_ROUNDS)])
    judged -= (always - near.listening).widened(HEARTBEAT_ROUNDS, 0)
    judged -= (always - far.beating).widened(1, 0)
    return Silence(near.missed(far), judged, rounds)
