"""What a host's terminal and feeds tell as the run goes on: on host 0 of the whole fleet.

All of it comes from the ledger and from confirmed segments, so no failure can take it back.
"""

import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Final

from msgspec import msgpack

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live.bulletin import ObservedFaults, PlannedFaults
from gridsieve.engine.live.following import Follower, Logs, host_names
from gridsieve.engine.live.glances import Glance, Sighting
from gridsieve.engine.live.lag import Laggards
from gridsieve.engine.live.orderbook import OrderBook
from gridsieve.engine.progress import Detached
from gridsieve.ledger.entries import Break, Fence, Progress, Strand
from gridsieve.ledger.state import Ledger, Writer
from gridsieve.records import observations as seen
from gridsieve.records.observations import Broken, Contact, Isolated, Marked, Mishap, Observation
from gridsieve.records.segment import SegmentKey, StreamId
from gridsieve.scenario.model import Scenario

SILENT_S: Final = 3.0  # a host that lives adds to its log four times a second
_NO_MARKS: Final = ("left_out", "counted")
_MOST_NAMED: Final = 3


def broken(entry: Break) -> Broken:
    return msgpack.decode(entry.payload, type=Broken)


def listed(names: list[str]) -> str:
    more = len(names) - _MOST_NAMED
    return ", ".join(names[:_MOST_NAMED]) + (f" and {more:,} more" if more > 0 else "")


class News:
    """For one thread. Breaks are added to ``announced``."""

    def __init__(
        self,
        scenario: Scenario,
        seat: Seat,
        logs: Logs,
        progress: Detached,
        announced: set[tuple[str, str]],
        period_s: float,
    ) -> None:
        self._scenario, self._seat, self._progress = scenario, seat, progress
        self._announced, self._book = announced, OrderBook(scenario.events)
        self._joined = len(seat.ledger)
        self._told_before = _fenced_under_a_host_0(seat.ledger)
        self._follower = Follower(scenario, logs, self._wants, joined=self._joined)
        self._planned = PlannedFaults(scenario)
        self._crews: dict[StreamId, list[int]] = {}  # by cell, its hosts by seat
        self._observed: dict[SegmentKey, ObservedFaults] = {}  # by stream
        self._names: list[str] = []  # by host
        self._laggards = Laggards(self._names, period_s)
        self._entries = 0  # of the ledger, that have been read
        self._epochs: dict[int, int] = {}  # by island
        self._since: dict[int, int] = {}  # likewise: the round from which it is followed here
        self._injected: set[int] = set()
        self._notes: set[str] = set()
        self._silent: set[int] = set()  # hosts
        self._lag_words = ""
        self._slowest = 0

    def close(self) -> None:
        self._follower.close()

    def tell(self) -> None:
        """Whatever has come since the last call."""
        ledger = self._seat.ledger
        self._tell_logged(self._follower.poll(ledger), ledger)
        self._tell_entered(ledger)
        if self._seat.index == 0 and not self._seat.alone and not ledger.is_over():
            self._tell_contacts(ledger)
        self._tell_pace(ledger)

    def tell_the_rest(self) -> None:
        """All that the ledger names. The verdict waits for no log that has ceased to give more."""
        follower = self._follower
        while follower.is_behind(ledger := self._seat.ledger):
            # The first poll may only end a reading that began before the ledger's last entry.
            if not (glances := follower.poll(ledger, None) or follower.poll(ledger, None)):
                break
            self._tell_logged(glances, ledger)
        self.tell()

    def _wants(self, writer: Writer) -> bool:
        """A run on one machine has told of its earlier starts itself."""
        seat = self._seat
        if seat.index == 0 and not seat.alone:
            return writer.id not in self._told_before
        helped = {owner for _, owner in seat.helping().values()}
        return writer.id == seat.writer or writer.id in helped

    def _tell_logged(self, glances: list[Glance], ledger: Ledger) -> None:
        self._names[:] = host_names(ledger)
        self._book.read(ledger)
        for glance in glances:
            news: list[Observation] = [*self._starts(glance, ledger)]
            for crew in glance.crews:
                self._crews[crew.cell] = crew.hosts(glance.host, self._names)
            for sighting in glance.sightings:
                news += self._sighted(sighting, glance.host, ledger)
            for progress in glance.progress:
                rounds = range(self._since[progress.island], progress.rounds)
                news += self._planned.due(progress.island, rounds, glance.host)
            for one in glance.marks:
                if isinstance(one, Isolated):
                    self._progress.isolated(one.round, one.node, one.subject, one.reason)
                if not (isinstance(one, Marked) and one.mark in _NO_MARKS):
                    news.append(one)
            self._progress.news(news)

    def _starts(self, glance: Glance, ledger: Ledger) -> Iterator[Mishap]:
        taken: dict[int, list[str]] = defaultdict(list)  # by round
        for progress in glance.progress:
            if self._epochs.get(progress.island) != progress.epoch:
                self._epochs[progress.island] = progress.epoch
                self._begin(progress, ledger)
                yield from self._planned.restart(progress.island, progress.first_round, glance.host)
                if glance.number > progress.first_segment:
                    self._recall(progress)
                elif progress.first_round:
                    name = self._scenario.islands[progress.island].name
                    taken[progress.first_round].append(name)
        for round, names in taken.items():
            if not self._seat.alone:
                self._note(f"round {round}: {self._host(glance.host)} takes over {listed(names)}")
            yield Mishap(round, glance.host, "restart")

    def _begin(self, progress: Progress, ledger: Ledger) -> None:
        """What happened in epochs that are not followed here is no news."""
        spans = ledger.islands[progress.island].spans
        for span in (one for one in spans if one.reached.epoch < progress.epoch):
            if not self._follower.follows(span.writer):
                self._since[progress.island] = span.rounds.stop
        self._since.setdefault(progress.island, 0)

    def _recall(self, progress: Progress) -> None:
        """The epoch is followed from its middle. What is told of it rests on the events before."""
        self._since[progress.island] = progress.rounds
        own = [one for one in self._book.entered if progress.island in one.islands]
        for entered in own[: progress.orders]:
            if entered.changes:
                self._planned.post(
                    seen.OrderPosted(entered.event.at, entered.number, progress.island),
                    entered.event,
                )
                self._tell_injected(entered.number)

    def _tell_injected(self, number: int) -> None:
        if number not in self._injected:
            self._injected.add(number)
            self._progress.injected(self._book.agenda.events[number])

    def _sighted(self, sighting: Sighting, owner: int, ledger: Ledger) -> Iterator[Observation]:
        stream = sighting.stream
        # Of a cell that is followed from its middle, only the owner is known.
        crew = self._crews.get(stream.cell) or [owner] * len(ledger.writers)
        faults = self._observed.setdefault(stream, ObservedFaults(crew[stream.seat], crew))
        yield from faults.among(sighting.seen)
        for one in sighting.seen:
            match one:
                case seen.Scheduled():
                    self._planned.move(one)
                case seen.OrderPosted() if one.round < self._scenario.rounds:
                    self._planned.post(one, self._book.agenda.events[one.order])
                    self._tell_injected(one.order)
                case seen.Behind() if _is_running(stream.cell, ledger):
                    self._laggards.add(one, crew, time.monotonic())
                case seen.SlowCode(awaited=False):
                    self._note(f"round {one.round}: {one.words()}")
                case seen.Killed():
                    self._planned.kill(one)
                    self._note(f"round {one.round}: {one.node} was killed, and stays down")
                case seen.Note():
                    self._note(one.text)

    def _tell_entered(self, ledger: Ledger) -> None:
        for number in range(self._entries, len(ledger)):
            entry = ledger.entries[number]
            if isinstance(entry, Break):
                found = broken(entry)
                self._announced.add((found.island, found.promise))
                self._progress.news([found])
                self._progress.broken(
                    found.round, found.island, found.node, found.promise, found.words
                )
            elif isinstance(entry, Fence | Strand) and number >= self._joined:
                writer = ledger.writers[entry.writer]
                if writer.index != self._seat.index and ledger.heir(writer) is None:
                    has_left = entry.author == entry.writer
                    fate = "has left" if has_left else "is silent, and has been given up"
                    self._progress.note(f"{self._host(writer.index)} {fate}")
        self._entries = len(ledger)

    def _tell_contacts(self, ledger: Ledger) -> None:
        heard = {one.index for one in ledger.live() if self._follower.silence_s(one.id) < SILENT_S}
        silent = {one.index for one in ledger.writers.values()} - heard - {self._seat.index}
        changed, self._silent = sorted(silent ^ self._silent), silent
        self._progress.news([Contact(0, host, answers=host not in silent) for host in changed])

    def _tell_pace(self, ledger: Ledger) -> None:
        now, laggards = time.monotonic(), self._laggards
        if text := laggards.note(now):
            self._progress.note(text)
        if (words := laggards.words(now)) != self._lag_words:
            self._lag_words = words
            self._progress.lagging(words)
        known = [(one, ledger.islands[one.island]) for one in self._follower.progress.values()]
        going = [
            (island.owner == self._seat.writer and self._seat.index > 0, progress.rounds)
            for progress, island in known
            if island.owner is not None and self._follower.follows(island.owner)
        ]
        # A guest goes by its own islands, if it has any.
        rounds = [at for is_own, at in going if is_own] or [at for _, at in going]
        ended = (progress.rounds for progress, island in known if island.ended)
        self._slowest = max(self._slowest, min(rounds or ended, default=0))
        if known:
            self._progress.advanced(self._slowest)

    def _note(self, text: str) -> None:
        if text not in self._notes:
            self._notes.add(text)
            self._progress.note(text)

    def _host(self, index: int) -> str:
        return f"host {index} ({self._names[index]})"


def _is_running(cell: StreamId, ledger: Ledger) -> bool:
    number, epoch = cell
    return ledger.islands[number].epoch == epoch and ledger.islands[number].owner is not None


def _fenced_under_a_host_0(ledger: Ledger) -> set[str]:
    """The writers whose whole logs an earlier start of host 0 has told of, as it outlived them."""
    told, fenced = set[str](), set[str]()
    for entry in ledger.entries[1:]:
        if isinstance(entry, Fence):
            fenced.add(entry.writer)
        author = ledger.writers[entry.author]
        if author.index == 0 and not author.live:
            told |= fenced
    return told
