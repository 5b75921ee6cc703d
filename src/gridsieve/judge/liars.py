"""The liars of an island, what each neighbor was told, and how soon it shut them out."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridsieve.judge import hosts, windows
from gridsieve.judge.case import CaseHit
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.progress import Progressing
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import Rows
from gridsieve.judge.terms import (
    DEGRADED,
    HIJACKED,
    LEFT_OUT,
    NEVER,
    NOTICE,
    OK,
    PHYSICS,
    Array,
)
from gridsieve.judge.verdict import Fate, Liar
from gridsieve.judge.watch import Wait, Watch
from gridsieve.scenario.model import Event
from gridsieve.system.caching import cached_property

_PER_GAP = 5  # rounds that a deadline grows by for each round between two lies
_CHANCES = 3  # a hijack that had this many chances to lie, and never did, did not happen
_UNFITTED = (
    "the `stealth` of {} was noticed in round {}, but fitted to the detector only until round {}, "
    "so a smaller lie may pass. A virtual run with an end fits it to all rounds"
)


class Told(NamedTuple):
    """A neighbor of a liar."""

    edge: int
    isolated: Wait
    left_out: Wait


class Reaction(NamedTuple):
    """How long a liar's slowest neighbor took to isolate it."""

    rounds: int
    wall_ms: float | None  # in a live run


@dataclass
class Hijack:
    node: int
    hit: CaseHit
    cleaned: int  # the round of the node's next reinstatement
    limit: int  # the rounds that its kind of lie may go unnoticed
    told: list[Told]
    plainly_told: set[int]  # the neighbors to which it tells a lie that is proof by itself
    must_catch: bool

    @property
    def attack(self) -> Hashable:
        """The same for all of its bursts, each of which is an event."""
        return self.node, self.cleaned, repr(_lie_of(self.hit.event))


class Liars(Progressing):
    derived = ("_first_lies", "hijacks", "_past")

    def __init__(self, setting: Setting) -> None:
        self._setting = setting
        self._watch = Watch()
        # By event and node: rounds in which it was due to lie, and had estimates to lie about.
        self._chances: Counter[tuple[int, int]] = Counter()
        self._reached: set[tuple[int, int, int]] = set()  # by a lie: event, liar and neighbor
        self._withheld: set[tuple[int, int]] = set()  # by event and node: messages, before any lie
        self.hijacks: list[Hijack] = []
        self._lag_ms: dict[int, float] = {}  # the island's, by round in which a timing may start
        self._late_ms: dict[Wait, float] = {}  # a neighbor's, in the round of its isolation
        self._judged = 0  # rounds

    @cached_property
    def _past(self) -> dict[tuple[int, int], Hijack]:
        """By event and node, the hijacks that were undone in rounds that are judged."""
        return {}

    def learn(self) -> None:
        hits = self._setting.hits("hijack")
        self._first_lies: dict[int, list[int]] = defaultdict(list)  # by node
        for node, hit in hits:
            self._first_lies[node] += [] if hit.first_lie is None else [hit.first_lie]
        self.hijacks = []
        for node, hit in hits:
            past = self._past.get((hit.number, node))
            self.hijacks.append(
                one := past if past and past.hit == hit else self._hijack(node, hit)
            )
            if one.cleaned < self._judged:
                self._past[hit.number, node] = one

    def see(self, chunk: Chunk) -> None:
        self._watch.see(chunk)
        self._judged = chunk.stop
        columns = (chunk.arrivals[name].tolist() for name in ("event", "node", "to"))
        self._reached.update(zip(*columns, strict=True))
        if self.hijacks and self._setting.case.live:
            self._note_lateness(chunk)
        for hijack in self.hijacks:
            hit = hijack.hit
            if hit.first_lie is None:
                claims = chunk.claims
                if ((claims["node"] == hijack.node) & (claims["event"] == hit.number)).any():
                    self._withheld.add((hit.number, hijack.node))
                rounds, status = chunk.rounds[chunk.new], chunk.status[chunk.new, hijack.node]
                due = hit.is_due(rounds)
                # Another hijack of the node may have told the very same lie first.
                due &= ~np.isin(rounds, chunk.claims["round"][_others(chunk.claims, hijack)])
                due &= _could_differ(hijack, chunk)[chunk.new]
                due &= np.isin(status, (OK, DEGRADED))
                self._chances[hit.number, hijack.node] += int(due.sum())

    def _note_lateness(self, chunk: Chunk) -> None:
        graph, rounds = self._setting.graph, chunk.rounds[chunk.new]
        waits = [told.isolated for hijack in self.hijacks for told in hijack.told]
        starts = [*self._setting.timeline.starts, *(wait.start for wait in waits)]
        for round in rounds[np.isin(rounds, starts)].tolist():
            self._lag_ms[round] = float(np.fmin.reduce(chunk.late_ms[round - chunk.first]))
        for wait in waits:
            if wait.met is not None and chunk.start <= wait.met < chunk.stop:
                late_ms = chunk.late_ms[wait.met - chunk.first, graph.observer[wait.edge]]
                self._late_ms[wait] = float(late_ms)

    def problems(self) -> list[str]:
        """The hijacks that never lied, unless the scenario or the attack would have it so."""
        found, tested = [], {one.attack for one in self.hijacks if one.hit.first_lie is not None}
        for hijack in self._inactive():
            hit = hijack.hit
            words = f"event {hit.number} (hijack of {hit.node}) never sent a false value"
            if self._had_chances(hijack):
                if hit.event.traits.must_lie and self._setting.graph.degree[hijack.node]:
                    found.append(words)
            elif hijack.attack not in tested and self._was_away(hijack):
                found.append(f"{words} that is on record, as a measured fault kept the node away")
        return found + self._unfitted()

    def _unfitted(self) -> list[str]:
        """`stealth` is to tell a lie that passes, but has fitted it only to rehearsed rounds."""
        found = []
        for hijack in self.hijacks:
            until = hijack.hit.event.options.get("rehearsed_until", NEVER)
            marks = (one.left_out for one in hijack.told if not one.left_out.already)
            first = min((mark.met for mark in marks if mark.met is not None), default=-1)
            if hijack.hit.event.attack == "stealth" and first >= until:
                found.append(_UNFITTED.format(hijack.hit.node, first, until))
        return found[:1]

    def idle(self) -> list[CaseHit]:
        """The hijacks that hardly had a chance to lie, and so tested nothing."""
        return [hijack.hit for hijack in self._inactive() if not self._had_chances(hijack)]

    def _inactive(self) -> list[Hijack]:
        """The hijacks that neither lied nor withheld a message."""
        return [
            one
            for one in self.hijacks
            if one.hit.first_lie is None and (one.hit.number, one.node) not in self._withheld
        ]

    def _had_chances(self, hijack: Hijack) -> bool:
        return self._chances[hijack.hit.number, hijack.node] >= _CHANCES

    def figures(self) -> tuple[list[Liar], list[Reaction], set[str]]:
        """Each liar; the time to each new isolation; and the nodes that went uncaught."""
        liars: dict[tuple[int, str], Liar] = {}
        uncaught: dict[tuple[int, str], bool] = {}
        times: dict[Hashable, Reaction] = {}
        unanswered: dict[Hashable, int] = {}  # by attack and edge: the first burst that arrived
        observers = self._setting.graph.observer
        for hijack, hit in self._with_origins():
            if hit.first_lie is None:
                continue
            attack, since = hijack.attack, {}
            for edge, wait, _ in hijack.told:
                since[edge] = unanswered.get((attack, edge), wait.start)
                if wait.met is not None:
                    unanswered.pop((attack, edge), None)
                elif (hijack.hit.number, hijack.node, observers[edge]) in self._reached:
                    unanswered[attack, edge] = since[edge]
            earlier = liars.get((hit.number, hit.node))
            if earlier and earlier.fate == "isolated":
                continue
            counted = [one for one in hijack.told if self._in_reach(hijack, one)]
            isolated = [one.isolated.met for one in counted if one.isolated.met is not None]
            left_out = [one.left_out.met for one in counted if one.left_out.met is not None]
            took, until_left_out = (
                max(met) - hit.first_lie if met and len(met) == len(counted) else None
                for met in (isolated, left_out)
            )
            if took is not None and not all(told.isolated.already for told in counted):
                times.setdefault((attack, max(isolated)), self._reaction(counted, since))
            fates: dict[Fate, object] = {
                "isolated": took is not None,
                "left_out": until_left_out is not None,
                "noticed": left_out,
                "unnoticed": counted,
                "out_of_reach": True,
            }
            liar = Liar(
                island=self._setting.case.island.name,
                node=hit.node,
                event=hit.number,
                attack=hit.event.attack or "",
                first_lie=hit.first_lie,
                must_catch=hijack.must_catch,
                neighbors=len(counted),
                isolated_by=len(isolated),
                left_out_by=len(left_out),
                rounds_to_isolation=took,
                rounds_to_left_out=until_left_out,
                fate=next(fate for fate, applies in fates.items() if applies),
            )
            if not earlier or list(fates).index(liar.fate) < list(fates).index(earlier.fate):
                liars[hit.number, hit.node] = liar
                uncaught[hit.number, hit.node] = not all(
                    self._ever_isolated(hijack, one) for one in counted
                )
        free = {node for (_, node), is_so in uncaught.items() if is_so}
        return list(liars.values()), list(times.values()), free

    def _ever_isolated(self, hijack: Hijack, told: Told) -> bool:
        """For this hijack, or for a later one before the node is reinstated."""
        return any(
            one.edge == told.edge
            and one.isolated.start >= told.isolated.start
            and one.isolated.met is not None
            for later in self.hijacks
            if (later.node, later.cleaned) == (hijack.node, hijack.cleaned)
            for one in later.told
        )

    def _with_origins(self) -> Iterator[tuple[Hijack, CaseHit]]:
        """Each hijack that lied, and the hit that it began as.

        When one node of a hijack is reinstated, it goes on for the others as a new event.
        """
        ended: dict[tuple[str, int], CaseHit] = {}
        for hijack in self.hijacks:
            hit = origin = hijack.hit
            before = ended.get((hit.node, hit.event.at))
            if before and _lie_of(before.event) == _lie_of(hit.event):
                origin = before
            if hit.first_lie is not None:
                ended[hit.node, hit.event.until or NEVER] = origin
                yield hijack, origin

    def _was_away(self, hijack: Hijack) -> bool:
        """Whether a measured fault took rounds in which the scenario had it lie."""
        timeline, node = self._setting.timeline, hijack.node
        taken = timeline.away[:, node] & ~timeline.stopped[:, node] & ~timeline.thinned
        last = min(hijack.hit.until, hijack.cleaned) - 1
        return bool(taken[timeline.during(hijack.hit.start, last)].any())

    def _hijack(self, node: int, hit: CaseHit) -> Hijack:
        graph = self._setting.graph
        plainly_told = self._plainly_told(node, hit.event)
        limit = NOTICE if plainly_told else PHYSICS
        if hit.event.every > 1 and not hit.event.traits.forges:
            limit += _PER_GAP * hit.event.every
        cleaned = self._setting.faults.cleaned(node, hit)
        hijack = Hijack(node, hit, cleaned, limit, [], plainly_told, bool(plainly_told))
        if hit.first_lie is None:
            return hijack
        # A mark that comes after this hijack's time, and after a new one's first lie, is for that.
        renewed = min((at for at in self._first_lies[node] if at > hit.first_lie), default=NEVER)
        for edge in graph.watching(node):
            until = min(cleaned, max(renewed, self._written(edge, hit.first_lie, limit)))
            forgotten = self._setting.faults.forgets(graph.observer[edge], hit.first_lie)
            lapses = min(forgotten, max(hit.until, hit.first_lie + 1))  # unlike an isolation
            waits = (
                Wait(edge, hit.first_lie, until, HIJACKED, forgotten=forgotten),
                Wait(edge, hit.first_lie, until, LEFT_OUT, forgotten=lapses),
            )
            hijack.told.append(Told(edge, *(self._watch.follow(hit.number, one) for one in waits)))
        return hijack

    def _written(self, edge: int, since: int, limit: int) -> int:
        """The round after a neighbor has had this long on a sound disk."""
        disk = self._setting.timeline.disk(self._setting.graph.observer[edge])
        start = disk.first_spell(disk.known == 0, since, limit)
        return NEVER if start is None else start + limit + 1

    def _plainly_told(self, node: int, event: Event) -> set[int]:
        graph = self._setting.graph
        neighbors = graph.observer[graph.watching(node)].tolist()
        if event.traits.spoofs and (spare := event.options.get("spare")) is not None:
            return set([one for one in neighbors if graph.names[one] not in event.nodes][spare:])
        return set(neighbors) if event.traits.plain else set()

    def _there(self, told: Told) -> Array:
        """By stretch: whether this neighbor is honest, running and in reach."""
        timeline, observer = self._setting.timeline, self._setting.graph.observer[told.edge]
        there = timeline.honest[:, observer] & timeline.in_reach[:, told.edge]
        result: Array = there[windows.latest(~timeline.thinned)]  # in those, nothing changed
        return result

    def _reaction(self, counted: list[Told], since: dict[int, int]) -> Reaction:
        timed = [(self._timed(told, since[told.edge]), told.isolated) for told in counted]
        rounds = max(sum(until - start for start, until in spans) for spans, _ in timed)
        if not self._setting.case.live:
            return Reaction(rounds, None)
        took_ms = (sum(self._wall_ms(*span, wait) for span in spans) for spans, wait in timed)
        return Reaction(rounds, float(max(took_ms)))

    def _timed(self, told: Told, since: int) -> list[tuple[int, int]]:
        """The spans from the first lie to the isolation in which the neighbor was in reach.

        If it never was, and isolated the liar all the same, they are those in which it ran.
        """
        timeline, observer = self._setting.timeline, self._setting.graph.observer[told.edge]
        met = told.isolated.met or 0
        first = met if told.isolated.already else since
        there = self._there(told)
        if not there[timeline.during(first, met)].any():
            there = timeline.running[:, observer]
        spans = (span for span in timeline.spells(there) if span[0] <= met and span[1] > first)
        return [(max(start, first), min(until, met)) for start, until in spans]

    def _wall_ms(self, start: int, end: int, wait: Wait) -> float:
        """Where time waits, a row's lateness includes the lag that the paces tell of."""
        case = self._setting.case
        late_ms = self._late_ms.get(wait, np.nan) if end == wait.met else np.nan
        fell_behind = late_ms - self._lag_ms.get(start, np.nan)
        if case.run.waited and np.isfinite(fell_behind):
            return (end - start) * case.settings.round_ms + fell_behind
        began, ended = (
            hosts.seconds_at(case.run, at, case.settings.round_ms) for at in (start, end)
        )
        return 1000 * (ended - began) + (fell_behind if np.isfinite(fell_behind) else 0.0)

    def _in_reach(self, hijack: Hijack, told: Told) -> bool:
        """Whether a neighbor counts for or against a liar.

        An honest one that isolated it does. One that never did counts if it was in reach at some
        time while the lies went on, unless it was hijacked or gone for good before its time was up.
        """
        timeline, wait = self._setting.timeline, told.isolated
        observer = self._setting.graph.observer[told.edge]
        if wait.met is not None and not wait.already:
            return timeline.is_honest(observer, wait.met)
        last = min(hijack.hit.until, wait.until) - 1
        reached = timeline.first_spell(self._there(told), wait.start, 0, last)
        if reached is None:
            return False
        due = int(timeline.at(reached + hijack.limit))
        return bool(timeline.honest[due, observer] and timeline.running[due:, observer].any())


def _could_differ(hijack: Hijack, chunk: Chunk) -> Array:
    """A `constant` can be the very truth, and so can a `replay` of estimates that stand still."""
    event = hijack.hit.event
    true = np.column_stack([chunk.est_voltage[:, hijack.node], chunk.est_share[:, hijack.node]])
    if event.traits.repeats == "values":
        told = np.array([event.voltage, event.share], float)
    elif event.traits.repeats == "estimates":
        told = windows.previous(true, np.nan)
    else:
        return np.ones(len(true), bool)
    return np.asarray((np.abs(true - told) > 0).any(axis=1))


def _others(claims: Rows, hijack: Hijack) -> Array:
    result: Array = (claims["node"] == hijack.node) & (claims["event"] != hijack.hit.number)
    return result


def _lie_of(hijack: Event) -> Event:
    return replace(hijack, at=0, until=None, nodes=[])
