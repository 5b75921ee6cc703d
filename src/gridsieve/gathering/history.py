"""From the ledger and the segments' outlines to each island's track.

An epoch counts if the ledger has a span of it, or while its owner is still part of the run. Its
rounds count until the island's next epoch begins.
"""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import groupby, pairwise
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve.gathering import summary
from gridsieve.gathering.outlines import Outlines
from gridsieve.gathering.summary import IslandRun
from gridsieve.ledger.state import Island, Ledger
from gridsieve.records import paces
from gridsieve.records.agenda import Agenda
from gridsieve.records.history import History, Life, Track, with_its_end
from gridsieve.records.info import Cell, Epoch, Gone, Pace
from gridsieve.records.mark import united
from gridsieve.records.observations import (
    Behind,
    ByKind,
    Finished,
    Observation,
    OrderPosted,
    OrdersRead,
    Unfinished,
)
from gridsieve.records.segment import Ending, Host, KeySpan, Segment, SegmentKey, Start, StreamId
from gridsieve.scenario.model import Scenario
from gridsieve.system.rounds import NEVER
from gridsieve.system.spans import Span

_UNKNOWN = -1  # the stream of an epoch of which no start is here


@dataclass
class _Stream:
    """All that its outlines say, whatever counts of that."""

    seat: int
    rounds: int = 0
    end: Ending | None = None
    cpu_seconds: float = 0.0
    start: Start | None = None
    holes: list[Span] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    paces: list[Pace] = field(default_factory=list)
    failures: list[tuple[int, str]] = field(default_factory=list)  # each with its first round
    segments: list[KeySpan] = field(default_factory=list)

    def add(self, segment: Segment, follows_a_hole: bool) -> None:
        failed = self.rounds if segment.failed_round is None else segment.failed_round
        self.failures += [(failed, text) for text in segment.failures]
        if follows_a_hole:
            self.holes.append((self.rounds, max(self.rounds, segment.rounds)))
        self.end, self.cpu_seconds = (
            segment.end or self.end,
            max(self.cpu_seconds, segment.cpu_seconds),
        )
        self.rounds, self.start = max(self.rounds, segment.rounds), segment.start or self.start
        self.observations += segment.observations
        self.paces += segment.paces


class _Stint(NamedTuple):
    """One epoch of an island."""

    cell: StreamId
    first_round: int
    until: int | None  # by the ledger, once that has closed it
    owner: str


@dataclass(eq=False, kw_only=True)
class Logged(History):
    runs: list[IslandRun]  # by island


def read(outlines: Outlines, ledger: Ledger, planned: Scenario, engine: str = "live") -> Logged:
    """``engine`` is for logs that have lost their starts."""
    first = outlines.start or Start(engine=engine)
    streams = _streams(outlines)
    agenda, scenario = summary.agenda(planned, ledger)
    reader = _Reader(streams, scenario, agenda)
    ways = reader.live(ledger) if first.engine == "live" else reader.virtual()
    runs = [_of_island(run, track, planned, at) for at, (track, run) in enumerate(ways)]
    mark = united({one.key.id: one.start.mark for one in outlines.telling if one.start}.values())
    for run in runs:
        run.engine, run.run, run.mark = first.engine, outlines.run, mark
    scenario = with_its_end(scenario, max((run.cell.rounds_run for run in runs), default=0))
    return Logged(
        planned=planned,
        scenario=scenario,
        info=summary.merged(planned, ledger, runs),
        tracks=[track for track, _ in ways],
        orders=agenda.orders,
        cuts=agenda.cuts,
        keys=outlines.keys(),
        is_taped=first.is_taped,
        runs=runs,
    )


def _streams(outlines: Outlines) -> dict[StreamId, _Stream]:
    streams: dict[StreamId, _Stream] = {}
    firsts = outlines.firsts
    for segment in outlines.telling:
        key = segment.key
        if key.id not in streams:
            streams[key.id] = _Stream(key.seat)
        streams[key.id].add(segment, key.number > 0 and key in firsts)
    for span in outlines.spans:
        streams[span[:2]].segments.append(span)
    return streams


def _of_island(run: IslandRun, track: Track, planned: Scenario, at: int) -> IslandRun:
    """From that of its whole track."""
    name = planned.islands[at].name

    def is_own(node: str) -> bool:
        return node.partition("/")[0] == name

    epochs = [
        replace(one, seats={node: seat for node, seat in one.seats.items() if is_own(node)})
        for one in run.cell.epochs
    ]
    gone = (replace(one, nodes=tuple(filter(is_own, one.nodes))) for one in run.gone)
    return replace(
        run,
        cell=replace(run.cell, islands=[name], epochs=epochs),
        slow_code=[one for one in run.slow_code if is_own(one.node)],
        overruns={node: count for node, count in run.overruns.items() if is_own(node)},
        gone=[one for one in gone if one.nodes],
        thinned=track.thinned.get(at, []),
    )


class _Reader:
    def __init__(
        self, streams: dict[StreamId, _Stream], scenario: Scenario, agenda: Agenda
    ) -> None:
        self._streams, self._scenario, self._agenda = streams, scenario, agenda

    def virtual(self) -> list[tuple[Track, IslandRun]]:
        ways = []
        for number, island in enumerate(self._scenario.islands):
            id, host = (number, 0), Host("", [], [island.name])
            lives = [self._life(id, host, range(NEVER))] if id in self._streams else []
            track = Track(lives[0].rounds if lives else 0, lives, {id: range(NEVER)}, final={id})
            ways.append((track, self._run(track, lives, Cell([]))))
        return ways

    def live(self, ledger: Ledger) -> list[tuple[Track, IslandRun]]:
        cells: dict[int, dict[int, StreamId]] = defaultdict(dict)  # by island and epoch
        for id, stream in self._streams.items():
            if stream.start and not stream.seat:
                for number, epoch in stream.start.epochs.items():
                    cells[number][epoch] = id
        ways, known = [], dict[object, tuple[Track, IslandRun]]()
        for number, planned in enumerate(self._scenario.islands):
            island = ledger.islands[number] if ledger.entries else Island(planned.size)
            stints = tuple(self._stints(ledger, island, cells[number]))
            is_known = all(one.cell in self._streams for one in stints)
            if (key := (stints, island.ended, is_known or number)) not in known:
                known[key] = self._way(stints, number, island)
            ways.append(known[key])
        return ways

    def _stints(self, ledger: Ledger, island: Island, cells: dict[int, StreamId]) -> list[_Stint]:
        stints = [
            _Stint(
                cells.get(span.reached.epoch, (_UNKNOWN, span.reached.epoch)),
                span.rounds.start,
                span.rounds.stop,
                ledger.writers[span.writer].name,
            )
            for span in island.spans
        ]
        is_open = island.owner is not None and ledger.is_live(island.owner)
        for epoch, id in sorted(cells.items()):  # a folder's copy of the ledger may be behind
            if epoch > island.epoch or (epoch == island.epoch and is_open):
                start = self._start(id)
                stints.append(_Stint(id, start.first_round, None, start.hosts[0].name))
        return stints

    def _start(self, cell: StreamId) -> Start:
        start = self._streams[cell].start
        assert start is not None
        return start

    def _way(
        self, stints: tuple[_Stint, ...], number: int, island: Island
    ) -> tuple[Track, IslandRun]:
        track, cell, everyone = Track(), Cell([]), list[Life]()
        for stint, later in pairwise([*stints, None]):
            assert stint is not None
            counted = range(stint.first_round, later.first_round if later else NEVER)
            start = self._streams[stint.cell].start if stint.cell in self._streams else None
            start = start or self._presumed(stint, number)
            lives = self._crew(stint, start, counted)
            owner = lives[0]
            track.rounds = owner.rounds if owner.end or stint.until is None else stint.until
            if owner.rounds < (stint.until or 0) or (island.ended and not (later or owner.end)):
                owner.holes.append((min(owner.rounds, track.rounds), track.rounds))
                owner.rounds = track.rounds
            for life in lives:
                life.rounds = min(life.rounds, track.rounds) if later is None else life.rounds
                life.gone = _gone(life, min(track.rounds, counted.stop))
                track.streams[life.id] = counted
            _add_epoch(cell, start, lives, track.rounds, self._scenario.round_ms)
            everyone += lives
        track.lives = [
            one
            for one in everyone
            if one.first_round < min(track.streams[one.id].stop, track.rounds)
        ]
        self._tell_each_order(track.lives)
        run = self._run(track, everyone, cell)
        if stints and island.epoch < 0:  # without the ledger, nobody knows what was ordered
            run.end = None
        if run.end:
            track.final = {stints[-1].cell}
        return track, run

    def _presumed(self, stint: _Stint, number: int) -> Start:
        island = self._scenario.islands[number]
        return Start(engine="live", hosts=[Host(stint.owner, island.nodes, [island.name])])

    def _crew(self, stint: _Stint, start: Start, counted: range) -> list[Life]:
        """By seat."""
        lowest, epoch = stint.cell
        lives = []
        for seat, host in enumerate(start.hosts):
            life = self._life(SegmentKey.first({lowest: epoch}, seat).id, host, counted)
            life.cell, life.seat = stint.cell, seat
            lives.append(life)
        return lives

    def _life(self, id: StreamId, host: Host, counted: range) -> Life:
        first, cut = counted.start, counted.stop
        life = Life(id=id, host=host, first_round=first, rounds=first)
        life.successor = None if cut == NEVER else cut
        if stream := self._streams.get(id):
            life.rounds, life.end = max(first, min(stream.rounds, cut)), stream.end
            life.holes = [
                (max(first, min(a, cut)), max(first, min(b, cut))) for a, b in stream.holes
            ]
            life.observations = [  # a round that hangs never counts, and may not hang again
                seen
                for seen in stream.observations
                if seen.round < cut or isinstance(seen, Unfinished | Finished)
            ]
            life.paces = [pace for pace in stream.paces if pace.round < cut]
            life.cpu_seconds = stream.cpu_seconds
        return life

    def _tell_each_order(self, lives: list[Life]) -> None:
        """A worker logs only the last order that it has read. It gets one for each late order."""
        events, due = self._scenario.events, set(self._agenda.orders)
        for _, crew in groupby(lives if due else [], lambda life: life.cell):
            posted = set[int]()
            for life in crew:
                seen = ByKind(life.observations)
                new = {one.order: one.round for one in seen[OrderPosted] if one.order in due}
                late = sorted(order for order, round in new.items() if round > events[order].at)
                told: dict[str, int] = defaultdict(int)  # by worker: how many of those
                for read in seen[OrdersRead]:
                    first, told[read.node] = told[read.node], bisect_right(late, read.order)
                    had = late[first : told[read.node]]
                    life.observations += [replace(read, order=order) for order in had]
                posted |= new.keys()
            due -= posted

    def _run(self, track: Track, lives: list[Life], cell: Cell) -> IslandRun:
        """``lives`` has those too that ran no round."""
        streams = [self._streams[one.id] for one in lives if one.id in self._streams]
        track.segments = sorted(span for stream in streams for span in stream.segments)
        told = ((life, one) for life in lives for one in life.observations)
        seen = ByKind(one for life, one in told if not (life.seat and isinstance(one, Behind)))
        owners = [one for one in lives if not one.seat]
        end = owners[-1].end if owners else None
        run = IslandRun(
            cell=paces.as_run(cell, cell.paces, seen, track.rounds, self._scenario.round_ms),
            end=None if end == "released" else end,
            is_whole=end is not None and not any(one.gone for one in lives),
            segments=track.segments,
            cpu_seconds=[(one.id, one.cpu_seconds) for one in lives],
            failures=[failure for stream in streams for failure in stream.failures],
            slow_code=paces.slow_code(seen),
            overruns=paces.overruns(seen),
            gone=[span for life in lives for span in life.gone],
        )
        if behind := run.cell.behind:
            own = [one for one in owners if one.first_round <= behind.round][-1:] or owners
            crew = [one.host.name for one in lives if one.cell == own[0].cell]
            run.held_up_by = crew[min(behind.host, len(crew) - 1)]
        unknown = (one for one in seen[OrderPosted] if one.order >= len(self._scenario.events))
        run.unlisted_round = min((one.round for one in unknown), default=None)
        run.cell.interrupted = end != "finished" and not run.failures
        return run


def _gone(life: Life, counted: int) -> list[Gone]:
    """The rounds that count, and of which some of its rows are not here."""
    spans = [(first, max(until, first + 1)) for first, until in life.holes]
    if life.seat and not life.end and life.rounds < counted:
        spans.append((life.rounds, counted))
    own = (*life.host.islands, *life.host.nodes)
    return [Gone(0, *span, False, name=life.host.name, nodes=own) for span in spans]


def _add_epoch(cell: Cell, start: Start, crew: list[Life], until: int, round_ms: float) -> None:
    """Each epoch begins on time by a clock of its own, so the lag of the earlier ones is added."""
    first, owner = crew[0].first_round, crew[0]
    if start.started_unix is not None or not cell.epochs:
        cell.slowdown, cell.waited = start.slowdown, start.waited
    due_s = first * round_ms * cell.slowdown / 1000
    lag_s = cell.seconds_at(first, round_ms) - due_s if cell.paces else 0.0
    if cell.paces:
        cell.paces.append(Pace(first, due_s + lag_s, cell.slowdown))
    cell.paces += [replace(pace, seconds=pace.seconds + lag_s) for pace in owner.paces]
    cell.epochs.append(
        Epoch(
            first_round=first,
            until=until,
            hosts=[life.host.name for life in crew],
            seats={node: life.seat for life in crew[1:] for node in life.host.nodes},
            lost=[life.seat for life in crew if life.end is None],
            started_unix=start.started_unix and start.started_unix - lag_s,
        )
    )
