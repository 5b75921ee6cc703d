"""From what the hosts of a live run observed to what happened: a pure function of their logs.

Rows can only show that something is missing. A fault also needs a witness other than the
controller: the log itself, the parent process, the monitor or the thread that syncs.
docs/verify.md lists the kinds. Each cell is measured by itself, in its own rounds.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache, partial
from typing import NamedTuple

from gridsieve.gathering import losses
from gridsieve.gathering.history import History
from gridsieve.gathering.hits import Deliveries, Signals
from gridsieve.gathering.silences import HEARTBEAT_ROUNDS, Silence
from gridsieve.gathering.spans import Span, Spans
from gridsieve.gathering.witness import Witness, as_faults
from gridsieve.records.faults import AFRESH, DATAGRAMS, Fault
from gridsieve.records.observations import (
    Afresh,
    FullSocket,
    NoRig,
    Restarting,
    Undelivered,
    Unfinished,
)
from gridsieve.records.segment import Start
from gridsieve.runfolder.series import Gaps
from gridsieve.runfolder.tables import Hit
from gridsieve.scenario.model import Island, Scenario
from gridsieve.system.rounds import TIMELY_ROUNDS

_UNTOLD_ROUNDS = HEARTBEAT_ROUNDS + TIMELY_ROUNDS  # a log's last ones may lack their observations
_CATCHING_UP = 0.2  # of a stall: how long a plant may take to step through the rounds that it owes


class Measured(NamedTuple):
    hits: list[Hit]
    faults: list[Fault]
    late_samples: dict[str, int]  # the first node of each island whose plant lagged, and when
    full_sockets: list[FullSocket]  # which excuse nothing
    slow_starts: list[Restarting]  # of the user's code, which left a gap
    hangs: list[Unfinished]


def measure(
    scenario: Scenario,
    history: History,
    gaps: Gaps,
    scheduled: list[Hit],
    numbers: Sequence[int] | None = None,
    witnesses: dict[int, Witness] | None = None,
) -> Measured:
    """Of the islands that have ``gaps``. ``scheduled`` are their hits, as the scenario has them.

    ``numbers`` are those of their events, which saves a search of the whole fleet's.
    ``witnesses`` keeps those of this history for the next call.
    """
    numbers = range(len(scenario.events)) if numbers is None else numbers
    known = {} if witnesses is None else witnesses
    found = Measured([], [], {}, [], [], [])
    start = history.start or Start(engine="live")
    islands = {island.name: island for island in scenario.islands if island.name in gaps.plant}
    cells: dict[str, _Cell] = {}  # by island
    for cell in start.cells or [start.cell_of(0)]:
        names = {name for host in cell.hosts for name in start.hosts[host].islands}
        if own := [island for name, island in islands.items() if name in names]:
            for host in set(cell.hosts) - known.keys():
                known[host] = Witness(host, history, scenario.round_ms)
            hosts = [known[host] for host in cell.hosts]
            cells |= dict.fromkeys(names, _Cell(scenario, history, gaps, hosts, own, numbers))
    found.hits.extend(hit for hit in scheduled if cells[hit.node.rpartition("/")[0]].correct(hit))
    for measured in dict.fromkeys(cells.values()):
        measured.add_to(found)
    return found


class _Cell:
    """Some islands of one cell."""

    def __init__(
        self,
        scenario: Scenario,
        history: History,
        gaps: Gaps,
        hosts: list[Witness],
        islands: list[Island],
        numbers: Sequence[int],
    ) -> None:
        assert history.start is not None
        self._scenario, self._history, self._start = scenario, history, history.start
        self._gaps, self._islands = gaps, islands
        self._rounds = rounds = history.end(hosts[0].index)
        self._always = Spans([(0, rounds)])
        self._hosts = [host.of(gaps) for host in hosts]
        wanted = {name for island in islands for name in (island.name, *island.nodes)}
        self._homes = {  # of each node, and of each island's plant
            name: host
            for host in self._hosts
            for name in (*host.nodes, *self._start.hosts[host.index].islands)
            if name in wanted
        }
        self._signals = Signals(scenario, numbers, self._hosts, self._homes, rounds)
        self._deliveries = Deliveries(scenario, self._hosts, self._homes, history.agenda, rounds)
        self._ordered: dict[str, list[tuple[int, int | None]]] = defaultdict(list)  # down, by node
        self._silence = cache(partial(_silence, rounds))  # a method would make a cycle

    def correct(self, hit: Hit) -> bool:
        """Whether it happened. It gets the round in which its signal or its order really came."""
        target = self._scenario.events[hit.event].kind.target
        if target != "process":
            return self._deliveries.correct(hit) and (
                target != "malware" or self._may_have_run(hit)
            )
        if happened := self._signals.correct(hit):
            self._ordered[hit.node].append((hit.round, hit.until))
        else:
            self._deliveries.miss(hit)
        return happened

    def add_to(self, found: Measured) -> None:
        """Once all of its hits are corrected."""
        homes = self._homes
        for host in self._hosts:
            found.faults.extend(host.faults([n for n in host.nodes if n in homes], self._ordered))
            found.full_sockets.extend(one for one in host.seen[FullSocket] if one.node in homes)
            found.hangs.extend(one for one in host.hangs() if one.node in homes)
        found.faults.extend([*self._silences(), *self._black_holes(), *self._deliveries.faults()])
        found.faults.extend(self._local_losses())
        for island in self._islands:
            self._add_missing_plant(island, found)
        found.faults.extend(self._signals.faults())
        found.slow_starts.extend(self._slow_starts())

    def _silences(self) -> Iterator[Fault]:
        for island in self._islands if len(self._hosts) > 1 else []:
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
        for one in (one for host in self._hosts for one in host.seen[Undelivered]):
            if one.node in self._homes:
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
            causes |= one.stalled | (self._always - one.logged).widened(_UNTOLD_ROUNDS, 0)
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

    def _may_have_run(self, hit: Hit) -> bool:
        """Whether its host logged any of its rounds, or another may have heard that host then."""
        host, span = self._homes[hit.node], (hit.round, hit.until or self._rounds)
        if host.logged.within(*span) or not (peers := self._start.peers(host.index)):
            return True
        heard = losses.heard_elsewhere(host.index, self._history)
        for peer in (one for one in self._hosts if one.index in peers):
            heard |= peer.logged.widened(0, -_UNTOLD_ROUNDS) - peer.missed(host.index)
        return bool((heard.widened(0, TIMELY_ROUNDS) & self._always).within(*span))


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
    return Silence(near.missed(far.index), judged, rounds)
