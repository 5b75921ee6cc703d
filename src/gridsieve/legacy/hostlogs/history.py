"""What the hosts' segments say of a run as a whole, read without their rows."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from gridsieve.errors import InputError
from gridsieve.legacy.hostlogs import renumbering, stops
from gridsieve.legacy.hostlogs.agenda import Agenda
from gridsieve.legacy.hostlogs.segment import (
    AFTER_THE_END,
    EventName,
    Injected,
    Outlines,
    Segment,
    Start,
    touched,
)
from gridsieve.records import paces
from gridsieve.records.history import Life
from gridsieve.records.info import LAST_MOMENTS_S, Cell, HostRecord, Pace, PublicKeys, RunInfo
from gridsieve.records.observations import (
    Behind,
    Broken,
    ByKind,
    Heard,
    MonitorGap,
    Observation,
    Offered,
    OrderPosted,
    Overrun,
)
from gridsieve.records.segment import Ending, Host
from gridsieve.scenario.events import check_reinstatements
from gridsieve.scenario.model import Event, Scenario
from gridsieve.scenario.place import Place
from gridsieve.system.rounds import NEVER
from gridsieve.system.spans import Span


@dataclass
class Incarnation:
    """One start of a host. Nothing that it logged counts from its ``cut`` on."""

    host: int
    first_round: int
    successor: int | None = None  # the first round of the host's next start
    cut: int | None = None  # that; or the round in which the run was stopped
    rounds: int = 0  # how far its log goes
    backed_up: int = 0  # how far a backup had confirmed it, whatever the ``cut``
    follows: int | None = None  # see ``Segment``
    end: Ending | None = None
    written: bytes = b""  # the dates of its stores, as last logged
    holes: list[Span] = field(default_factory=list)  # the rounds of segments that are missing
    observations: list[Observation] = field(default_factory=list)
    voided: list[Broken] = field(default_factory=list)  # from its ``cut`` on
    heard: list[Heard] = field(default_factory=list)  # how far hosts of other cells got
    paces: list[Pace] = field(default_factory=list)
    names: dict[int, EventName] = field(default_factory=dict)  # by the numbers that it gave
    briefed: int = 0  # how many of those it had before its first round
    liars: renumbering.Liars = field(default_factory=dict)
    cpu_seconds: float = 0.0

    def as_life(self, host: Host) -> Life:
        return Life(
            id=(self.host, self.first_round),
            seat=self.host,
            host=host,
            first_round=self.first_round,
            rounds=self.rounds,
            successor=self.successor,
            end=self.end,
            holes=self.holes,
            observations=self.observations,
        )

    @property
    def whole(self) -> bool:
        return self.end is not None and not self.holes

    def announced_in_vain(self) -> list[Broken]:
        """A host tells of a break only once a backup has its round."""
        return [one for one in self.voided if one.round < self.backed_up]

    @property
    def is_a_start(self) -> bool:
        """Else it only carries the stores that ``gather --hosts`` found on a dead host's disk."""
        return not any(isinstance(seen, Offered) for seen in self.observations)


class Logs:
    """``start`` is None if no segment that was found has one."""

    def __init__(
        self,
        found: Outlines,
        gathered: Sequence[RunInfo] = (),
        saved: Iterable[Injected] = (),
    ) -> None:
        """``gathered`` tells of the tables that have been made of this run before.

        ``saved`` are the events on the hosts' disks, which may have failed before they logged them.
        """
        self.start: Start | None = None
        self.run = found.run
        self.keys = PublicKeys()
        self.incarnations: dict[tuple[int, int], Incarnation] = {}  # by host and first round
        self.late: dict[tuple[int, int], Incarnation] = {}  # starts after a stop, which add no row
        self.agenda = Agenda([])  # until ``with_events``
        self.stops: dict[int, int] = {}  # by host, where an order ended its cell
        self._logged: dict[int, int] = defaultdict(int)  # by host, how far its logs go
        self._failures: list[str] = []
        self._failed_rounds: list[int] = []
        self._unlisted_rounds: list[int] = []  # from which hosts ran other events than are listed
        self.segments, self._firsts, outlines = found.spans, found.firsts, found.telling
        lasts = {(one.key.stream, one.key.epoch): one for one in outlines}
        ends = list(lasts.values())
        withdrawn = renumbering.withdrawn(outlines)
        logged = [own for one in outlines for own in one.injected if own.id not in withdrawn]
        saved = (one for one in saved if one.id not in withdrawn)
        self._overruns: dict[int, int] = {}  # by host that missed the stop, how far it ran
        start = next((one.start for one in outlines if one.start), Start(engine="live"))
        self._homes = {name: at for at, host in enumerate(start.hosts) for name in host.islands}
        self._shares = {  # each host, with each island that it runs a controller of
            (at, node.partition("/")[0])
            for at, host in enumerate(start.hosts)
            for node in host.nodes
        }
        self._behind: set[tuple[int, int]] = set()  # starts that a stop found behind their cells
        self._stops_given = [
            one.stop_round for one in ends if one.end == "asked" and one.stop_round
        ]
        self._find_stops(found, start, ends, logged, gathered)
        known = {one.id: one for one in logged}
        events = (known | {one.id: one for one in saved if one.id not in known}).values()
        self._ordered = [one.event for one in events]
        self.injected = [one for one in events if self._has_begun(one.event)]
        before: Incarnation | None = None
        for host, first in lasts:
            if first <= self.stops.get(host, AFTER_THE_END - 1):
                if before is not None and before.host == host:
                    before.successor = before.cut = first
                before = self.incarnations[host, first] = Incarnation(host, first, rounds=first)
                before.cut = self.stops.get(host)
        for segment in outlines:
            life = segment.key.stream, segment.key.epoch
            if life in self.incarnations:
                self._add(segment)
            elif segment.key.epoch < AFTER_THE_END and segment.key.number == 0:
                self.late[life] = Incarnation(*life, observations=segment.observations)
        self._final = {own.host for own in self._latest() if own.end}
        backs = {(at, n % AFTER_THE_END): (at, n) for at, n in lasts if n >= AFTER_THE_END}
        for own in self._latest():  # a host that died may have come back, too late to run
            if own.end is None and (back := backs.get((own.host, own.first_round))):
                self.incarnations[back] = Incarnation(*back, cut=back[1], rounds=back[1])
                self._add(lasts[back])

    def _find_stops(
        self,
        found: Outlines,
        start: Start,
        ends: list[Segment],
        logged: list[Injected],
        gathered: Sequence[RunInfo],
    ) -> None:
        everybody = sorted({0, *range(len(start.hosts)), *(one.key.stream for one in ends)})
        for hosts in stops.together(start.cells) or [everybody]:
            own = [one for one in ends if one.key.stream in hosts]
            if not any(one.end for one in own):
                continue
            reach = partial(stops.reached, found, own, start.round_ms)
            behind = (
                one.key for one in own if one.stop_round and one.rounds < reach(one.stop_round)
            )
            self._behind.update((key.stream, key.epoch) for key in behind)
            for cell in {tuple(start.cell_of(at).hosts if start.cells else hosts) for at in hosts}:
                starts = (one.event.at for one in logged if self._hosts_of(one.event) & {*cell})
                tabled = (one.cell_on(at).rounds_run for one in gathered for at in cell)
                if (stop := stops.stop_of(own, max(tabled, default=0), starts, reach)) is not None:
                    self.stops |= dict.fromkeys(cell, stop)
                    self._overruns |= stops.ran_past(stop, [s for s in own if s.key.stream in cell])

    def _has_begun(self, event: Event) -> bool:
        """Or would have, in a cell that was not stopped."""
        return any(event.at < self.stops.get(host, math.inf) for host in self._hosts_of(event))

    def _unbegun(self) -> list[tuple[int, str, str]]:
        """Each injected event, with each of its islands whose rounds ended before it."""
        due = {(one.at, str(one.do), island) for one in self._ordered for island in one.by_island()}
        return sorted(one for one in due if one[0] >= self._logged_of(one[2]))

    def _logged_of(self, island: str) -> int:
        """The most rounds that a host of its plant, or of any of its controllers, has logged."""
        hosts = [self._homes.get(island, 0), *(at for at, own in self._shares if own == island)]
        return max(self._logged[host] for host in hosts)

    def _hosts_of(self, event: Event) -> set[int]:
        return {self._homes.get(island, 0) for island in event.by_island()}

    def _latest(self) -> list[Incarnation]:
        return list({own.host: own for own in self.incarnations.values()}.values())

    def _add(self, segment: Segment) -> None:
        own = self.incarnations[segment.key.stream, segment.key.epoch]
        cut = math.inf if own.cut is None else own.cut
        failed = own.rounds if segment.failed_round is None else segment.failed_round
        if segment.failures and failed <= (own.successor or NEVER):
            self._failed_rounds.append(failed)
            self._failures += segment.failures
        reached = int(min(max(own.rounds, segment.rounds), cut))
        if segment.key.number and segment.key in self._firsts:
            own.holes.append((own.rounds, reached))
        own.rounds, own.backed_up = reached, max(own.backed_up, segment.backed_up)
        own.follows = own.follows if segment.key.number else segment.follows
        self._logged[own.host] = max(self._logged[own.host], min(segment.rounds, reached))
        own.end, own.written = segment.end or own.end, segment.written or own.written
        own.observations += [seen for seen in segment.observations if seen.round < cut]
        own.voided += [o for o in segment.observations if isinstance(o, Broken) and o.round >= cut]
        own.cpu_seconds = max(own.cpu_seconds, segment.cpu_seconds)
        if segment.start is not None:
            self.start = self.start or segment.start
            self.keys.nodes |= segment.start.keys.nodes
            self.keys.operators |= segment.start.keys.operators
        own.names |= {one.number: one.name for one in segment.numbered}
        own.briefed = own.briefed if segment.key.number else len(own.names)
        own.heard = segment.heard or own.heard
        own.paces += [pace for pace in segment.paces if pace.round < cut]

    @property
    def rounds(self) -> int:
        """How far the run got: as far as any host's log."""
        return max(self._logged.values(), default=0)

    def end(self, host: int) -> int:
        """Of its cell. One that was not stopped counts as lost from where its logs end."""
        return min(self.stops.get(host, NEVER), self.rounds)

    def replaced(self, host: int, incarnation: int) -> int | None:
        """The round in which another start took over from the one that wrote these stores."""
        if incarnation >= AFTER_THE_END and not (self.start and self.start.mark):
            return None  # releases without a mark did not note which start that was
        life = self.incarnations.get((host, incarnation % AFTER_THE_END))
        return life.successor if life else None

    @property
    def is_whole_but_for_restarts(self) -> bool:
        """Format 2 folders without ``segments`` may call such a run complete."""
        lives, hosts = self.incarnations.values(), self.start.hosts if self.start else []
        ended = len(self._final) == len(hosts) and not any(own.holes for own in lives)
        return ended and any(own.first_round for own in lives)

    def with_events(self, scenario: Scenario) -> Scenario:
        """The scenario of round 0, with the events that were injected.

        From here on, the observations name each event by its index in that. So call it only once.
        """
        self.agenda = agenda = Agenda(scenario.events, self.injected)
        if self.injected:
            scenario = msgspec.structs.replace(scenario, events=agenda.events)
            self._check_concurrent(scenario)
        for life in self.incarnations.values():
            life.liars = renumbering.liars(life.names, agenda)
            life.observations = [*renumbering.observations(life.observations, life.names, agenda)]
        for host in range(len(self.start.hosts) if self.start and self.injected else 0):
            self._check_rejoins(host)
        return scenario

    def _check_concurrent(self, scenario: Scenario) -> None:
        """Two events have one counter if each was checked without knowledge of the other."""
        counts = Counter(one.id.counter for one in self.injected)
        if rounds := [one.event.at for one in self.injected if counts[one.id.counter] > 1]:
            try:
                check_reinstatements(scenario.events, Place("", "event"))
            except InputError as error:
                self._failures.append(f"events that were injected on two hosts conflict: {error}")
                self._unlisted_rounds.append(min(rounds))

    def _check_rejoins(self, host: int) -> None:
        """A hit has one start, so the tables cannot say that its host ran without it later on.

        Nor does any log say whether the host obeyed an event that began before it came back.
        """
        assert self.start is not None
        agenda, islands, had = self.agenda, touched(self.start.hosts[host]), set[int]()
        for life in (life for life in self.incarnations.values() if life.host == host):
            posted = {one.order: one.round for one in ByKind(life.observations)[OrderPosted]}
            briefed = {agenda.indexes.get(name) for name in [*life.names.values()][: life.briefed]}
            begun = {at for at in agenda.orders if agenda.events[at].at < life.first_round}
            for order in sorted((had | begun) - briefed) if not life.holes else ():
                event = agenda.events[order]
                since = max(life.first_round, event.at)
                lacked = since < min(posted.get(order, life.rounds), event.until or life.rounds)
                if lacked and not islands.isdisjoint(event.by_island()):
                    text = f"host {host} rejoined without event {order}, which was in force by then"
                    self._failures.append(text)
                    self._unlisted_rounds.append(since)
            had |= posted.keys()

    def info(self, scenario: Scenario) -> RunInfo:
        start = self.start or Start(engine="live")
        lives = list(self.incarnations.values())
        latest = {own.host: own for own in self._latest()}
        ended = {host for host, own in latest.items() if own.end and own.is_a_start}
        # One that left earlier may have rejoined, in a log that is not here.
        final = {host for host in self._final if latest[host].rounds >= self.end(host)}
        hosts = range(len(start.hosts))
        reached = {name: self.end(at) for at in hosts for name in start.hosts[at].islands}
        rounds = max(reached.values(), default=self.rounds)
        short = min(reached.values(), default=rounds) < scenario.rounds
        ends = {own.end for own in lives}
        asked = "asked" in ends and bool(self.stops)
        cells = [self._as_run(cell, scenario) for cell in start.cells or [start.cell_of(0)]]
        if scenario.open_ended:  # a host that left while others ran on has ended only its own part
            closing = self._last_to_end(cells, scenario.round_ms)
            asked |= any(own.end in ("asked", "interrupted") for own in closing)
        slowest = max(cells, key=lambda cell: cell.slowdown)
        seen = ByKind(one for life in lives for one in life.observations)
        # While a host has no log of some rounds, it may have run them in a start that is not known.
        lasted = [own for own in lives if own.rounds == self.end(own.host)]
        restarted = {own.host for own in lives if own.first_round}
        whole = {own.host for own in lasted if own.whole} - restarted
        informed = {own.host for own in lasted if own.whole or self._has_orders(own)} - restarted
        complete = bool(hosts) and whole == set(hosts)
        is_resumed = len(start.hosts) == 1 and bool(restarted)  # so no one date fits its rounds
        complete &= not self._overruns  # the logs hold rows that the tables do not
        return RunInfo(
            engine=start.engine,
            run=self.run,
            mark=start.mark,
            slowdown=slowest.slowdown,
            paces=slowest.paces,
            waited=slowest.waited,
            cells=cells,
            slow_code=paces.slow_code(seen),
            overruns=paces.overruns(seen),
            started_unix=None if is_resumed else start.started_unix,
            rounds_run=rounds,
            island_rounds={name: own for name, own in reached.items() if own < rounds},
            cpu_seconds=math.fsum(own.cpu_seconds for own in lives),
            interrupted=not self._failures and (short or ends == {None}),
            asked_to_stop=asked,
            open_ended=scenario.open_ended,
            complete=complete,
            segments=[] if complete else self.segments,
            failures=list(dict.fromkeys(self._failures)),
            failed_round=min(self._failed_rounds + self._unlisted_rounds, default=None),
            unbegun=self._unbegun(),
            unlisted_round=min(self._unlisted_rounds, default=None),
            voided=[one for own in latest.values() for one in own.announced_in_vain()],
            every_event=len(set(hosts) - informed) < start.event_disks,
            hosts=[
                HostRecord(
                    **msgspec.structs.asdict(host),
                    lost=at not in ended,
                    final=at in final,
                    left=latest[at].rounds if at in self._final - final else None,
                    asked_to_stop=at in self._final - final
                    and self._was_to_end(latest[at], cells, scenario),
                    ran_until=self._overruns.get(at),
                )
                for at, host in enumerate(start.hosts)
            ],
        )

    def _was_to_end(self, life: Incarnation, cells: list[Cell], scenario: Scenario) -> bool:
        """Of a host that ended before the others: it obeyed a stop, or left just as one was given.

        A scheduler ends an open-ended run by a signal to all hosts, of which only one stops it.
        """
        if life.end == "asked":
            return (life.host, life.first_round) not in self._behind
        if not (scenario.open_ended and self._stops_given):
            return False
        cell = next((cell for cell in cells if life.host in cell.hosts), cells[0])
        round_s = scenario.round_ms * (1.0 if cell.waited else cell.slowdown) / 1000
        left_s = cell.seconds_at(life.rounds, scenario.round_ms)
        return min(self._stops_given) * round_s - left_s <= LAST_MOMENTS_S

    def _has_orders(self, life: Incarnation) -> bool:
        """Whether its holes hide no injected event, nor when that was obeyed.

        The last segment repeats the events, in the releases that have a mark.
        """
        posted = {one.order for one in ByKind(life.observations)[OrderPosted]}
        return bool(life.end and self.start and self.start.mark) and posted >= {*self.agenda.orders}

    def _last_to_end(self, cells: list[Cell], round_ms: float) -> list[Incarnation]:
        """By the wall clock, since each cell has rounds of its own."""
        homes = {host: cell for cell in cells for host in cell.hosts}

        def when(host: int, round: int) -> float:
            return homes.get(host, cells[0]).seconds_at(round, round_ms)

        last = max((when(*logged) for logged in self._logged.items()), default=0.0)
        return [own for own in self._latest() if when(own.host, own.rounds) >= last]

    def _as_run(self, cell: Cell, scenario: Scenario) -> Cell:
        lives = [own for own in self.incarnations.values() if own.host in cell.hosts]
        timed = _steadiest(lives) if cell.waited else lives
        marks = [pace for own in timed for pace in own.paces]
        lags = (one for own in timed for one in own.observations if isinstance(one, Behind))
        slow = (one for own in lives for one in own.observations if isinstance(one, Overrun))
        seen = ByKind([*lags, *slow])
        rounds = max((self._logged[host] for host in cell.hosts), default=0)
        return paces.as_run(cell, marks, seen, rounds, scenario.round_ms)


def _steadiest(lives: list[Incarnation]) -> list[Incarnation]:
    """Those of the host that ran the most rounds. Its clock speaks for a cell whose time waited."""
    rounds = Counter[int]()
    for own in lives:
        gaps = (one.until - one.round for one in own.observations if isinstance(one, MonitorGap))
        rounds[own.host] += own.rounds - own.first_round - sum(gaps)
    host = max(rounds, key=rounds.__getitem__, default=None)
    return [own for own in lives if own.host == host]
