"""Follows the hosts' logs for an operator, and passes on only what can no longer be lost.

A segment is read once it is confirmed. What it says of a round waits until that round counts, and
is dropped if the round turns out to be void.
"""

import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from concurrent.futures import wait as wait_for
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Final

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live.glances import WINDOW_ROUNDS, Excursion, Glance, Glancer
from gridsieve.errors import SimulatorError
from gridsieve.ledger.entries import Progress
from gridsieve.ledger.state import Island, Ledger, Span, Writer
from gridsieve.ledger.store import Damaged
from gridsieve.records import log
from gridsieve.records.observations import Isolated, Marked
from gridsieve.records.payload import Payload
from gridsieve.records.raw import plant_size
from gridsieve.records.saved import IslandState
from gridsieve.records.segment import PLANT, Rows
from gridsieve.scenario.model import Scenario

TOPIC: Final = "glances"
UNREADABLE: Final = (OSError, SimulatorError, Damaged)
_AT_ONCE: Final = 64  # segments
_RECALLED: Final = 40  # likewise: see ``Follower``
_READERS: Final = 16
_IDLE_S: Final = 0.15  # between two readings of another host's log
_READING_S: Final = 0.01  # and at least so long for each, however many hosts there are
_PATIENCE_S: Final = 0.05  # a log that takes longer to read is left for the next poll

_Shown = Isolated | Marked | Excursion


class Look(Struct):
    first: int  # segment
    with_rows: bool
    is_recall: bool = False  # then only the log's end is worth a download


def host_names(ledger: Ledger) -> list[str]:
    """By index, as each host's last start gave it."""
    names = {writer.index: writer.name for writer in ledger.writers.values()}
    return [names.get(index, "") for index in range(1 + max(names, default=0))]


class Logs:
    """Any writer's confirmed segments, for any thread."""

    def __init__(self, scenario: Scenario, seat: Seat) -> None:
        self._scenario, self._seat, self._glancer = scenario, seat, Glancer(scenario)

    def answer(self, request: bytes) -> bytes:
        """To another host, about this one's log."""
        seat = self._seat
        writer, look = msgpack.decode(request, type=tuple[str, Look])
        return msgpack.encode(
            self._read(seat.ledger.writers[writer], replace(look, is_recall=False))
        )

    def glances(self, writer: Writer, look: Look) -> list[Glance]:
        """Raises one of ``UNREADABLE`` if neither its host nor the store has them."""
        if writer.live and not self.is_own(writer):
            with suppress(OSError):
                answer = self._seat.call(writer.id, TOPIC, msgpack.encode((writer.id, look)))
                return msgpack.decode(answer, type=list[Glance])
        return self._read(writer, look)

    def is_own(self, writer: Writer) -> bool:
        return writer.id == self._seat.writer

    def spans(self, number: int) -> list[Span]:
        """The island's, with as much of its open epoch as is confirmed."""
        seat = self._seat
        ledger = seat.ledger
        island = ledger.islands[number]
        spans, owner, epoch = list(island.spans), island.owner, island.epoch
        if owner is not None and (end := self._length(ledger.writers[owner])):
            for progress in seat.logs.segment(owner, end - 1).progress:
                if (progress.island, progress.epoch) == (number, epoch):
                    spans.append(Span(owner, end, progress))
        return spans

    def plant_rows(self, island: int, since: int) -> list[Rows]:
        """Those that count, from this round on, and no more than the page draws."""
        size, found = plant_size(self._scenario.islands[island]), list[Rows]()
        for span in reversed(self.spans(island)):
            since = max(since, span.rounds.stop - WINDOW_ROUNDS)
            if span.rounds.stop <= since:
                break
            for rows in self._newest_rows(island, span, since):
                found.append(replace(rows, data=rows.data[: _room(rows, span) * size]))
        return found[::-1]

    def stores(self, island: int) -> dict[int, bytes]:
        """Its controllers' stores after the last round that counts, by place."""
        state = IslandState(island)
        for span in self.spans(island)[-1:]:
            numbers = range(span.reached.checkpoint, span.end)
            for payload in self._seat.logs.payloads(span.writer, numbers):
                for frame in Payload.decode(payload).frames:
                    for saved in log.parcels(frame, {island}, rows=False)[0].saved:
                        if saved.island == island:
                            state.add(saved)
        return state.images()

    def _newest_rows(self, island: int, span: Span, since: int) -> Iterator[Rows]:
        size = plant_size(self._scenario.islands[island])
        for number in reversed(span.segments):
            frames = Payload.decode(self._seat.logs.segment(span.writer, number).payload).frames
            logged = [one for frame in frames for one in log.decode(frame, {island}).rows]
            for rows in reversed([one for one in logged if one.node == PLANT]):
                if rows.first_round + len(rows.data) // size > since:
                    yield rows
                if rows.first_round <= since:
                    return

    def _read(self, writer: Writer, look: Look) -> list[Glance]:
        """A writer that gives its log up ends it where it has heard of the last confirmation.

        Only the next segment, or the ledger, shows that it has heard of the newest one's.
        """
        length = self._length(writer, look.first)
        if writer.end is None and not self.is_own(writer):
            length = max(length - 1, _named(self._seat.ledger, writer))
        first = max(look.first, length - _RECALLED) if look.is_recall else look.first
        found = []
        for number in range(first, min(length, first + _AT_ONCE)):
            segment = self._seat.logs.segment(writer.id, number)
            found.append(self._glancer.at(segment, writer.index, look.with_rows))
            found[-1].number = number
        return found

    def _length(self, writer: Writer, known: int = 0) -> int:
        if writer.end is not None:
            return writer.end
        if self.is_own(writer):
            return self._seat.confirmed
        return self._seat.logs.length(writer.id, known)


def _named(ledger: Ledger, writer: Writer) -> int:
    """How many of its segments the ledger vouches for."""
    spans = (span for island in ledger.islands for span in island.spans)
    return max((span.end for span in spans if span.writer == writer.id), default=0)


def _room(rows: Rows, span: Span) -> int:
    return max(0, span.rounds.stop - rows.first_round)


@dataclass
class _Log:
    taken: int = 0  # segments
    waiting: deque[Glance] = field(default_factory=deque)
    reading: Future[list[Glance]] | None = None
    has_failed: bool = False  # the last reading
    idle_until: float = 0.0  # on the monotonic clock
    read_at: float = 0.0
    grew_at: float = field(default_factory=time.monotonic)


class Follower:
    """For one thread. It follows the writers that it ``wants``, each from its first segment.

    But a run may be long. So of a writer that ``joined`` before that entry and does not answer,
    only the last segments are read.
    """

    def __init__(
        self,
        scenario: Scenario,
        logs: Logs,
        wants: Callable[[Writer], bool],
        *,
        with_rows: bool = False,
        joined: int = 0,
    ) -> None:
        self._joined, self._idle_s = joined, _IDLE_S
        self.progress: dict[int, Progress] = {}  # by island, as far as it has been passed on
        self._logs, self._wants, self._with_rows = logs, wants, with_rows
        self._numbers = {island.name: number for number, island in enumerate(scenario.islands)}
        self._followed: dict[str, _Log] = {}
        self._held: dict[tuple[int, int], list[_Shown]] = defaultdict(list)  # by island and epoch
        self._readers = ThreadPoolExecutor(_READERS, "glances")

    def close(self) -> None:
        self._readers.shutdown(wait=False, cancel_futures=True)

    def poll(self, ledger: Ledger, wait_s: float | None = _PATIENCE_S) -> list[Glance]:
        """Each island's epochs come in order. A glance's ``progress`` has only what is new.

        Another host is asked only as often as it has a segment, unless the ``wait_s`` is None.
        """
        self._idle_s = max(_IDLE_S, _READING_S * sum(1 for _ in ledger.live()))
        for writer in list(ledger.writers.values()):  # to ask the seat brings it up to date
            if writer.id in self._followed or self._wants(writer):
                own = self._followed.setdefault(writer.id, _Log())
                if (
                    wait_s is None
                    or time.monotonic() >= own.idle_until
                    or self._logs.is_own(writer)
                ):
                    self._ask(writer, own)
        wait_for([one.reading for one in self._followed.values() if one.reading], wait_s)
        found: list[Glance] = []
        for own in self._followed.values():
            self._receive(own)
            while own.waiting and self._is_due(own.waiting[0], ledger):
                found.append(self._counted(own.waiting.popleft()))
                own.taken = found[-1].number + 1
        return found

    def is_behind(self, ledger: Ledger) -> bool:
        """Whether a segment that the ledger names is still to come, and can be had."""
        spans = (span for island in ledger.islands for span in island.spans)
        return any(map(self._lacks, spans))

    def follows(self, writer: str) -> bool:
        return writer in self._followed

    def silence_s(self, writer: str) -> float:
        """As of its last reading, since one that is slow says nothing of the writer."""
        own = self._followed.get(writer)
        return own.read_at - own.grew_at - self._idle_s if own else 0.0

    def _ask(self, writer: Writer, own: _Log) -> None:
        if own.reading is None and not own.waiting and own.taken != writer.end:
            look = Look(own.taken, self._with_rows, not own.taken and writer.joined < self._joined)
            own.reading = self._readers.submit(self._logs.glances, writer, look)

    def _receive(self, own: _Log) -> None:
        if own.reading is not None and own.reading.done():
            reading, own.reading, own.has_failed = own.reading, None, False
            try:
                own.waiting += reading.result()
            except UNREADABLE:
                own.has_failed = True
            own.read_at = time.monotonic()
            if len(own.waiting) < _AT_ONCE:
                own.idle_until = own.read_at + self._idle_s
            if own.waiting:
                own.grew_at = own.read_at
                own.taken = own.waiting[0].number  # those that a recall passes over never come

    def _lacks(self, span: Span) -> bool:
        own = self._followed.get(span.writer)
        return own is not None and own.taken < span.end and not own.has_failed

    def _is_due(self, glance: Glance, ledger: Ledger) -> bool:
        """The ledger here must know of its epochs and orders, which may take a moment."""

        def is_next(progress: Progress, island: Island) -> bool:
            earlier = (span for span in island.spans if span.reached.epoch < progress.epoch)
            return island.epoch >= progress.epoch and not any(map(self._lacks, earlier))

        if any(one.orders > len(ledger.islands[one.island].orders) for one in glance.progress):
            return False
        return all(is_next(one, ledger.islands[one.island]) for one in self._new(glance))

    def _new(self, glance: Glance) -> Iterator[Progress]:
        for progress in glance.progress:
            known = self.progress.get(progress.island)
            if known is None or (progress.epoch, progress.rounds) > (known.epoch, known.rounds):
                yield progress

    def _counted(self, glance: Glance) -> Glance:
        """Each epoch's rounds count by its own progress, as its log may be read after the next."""
        new, counted = list(self._new(glance)), list[_Shown]()
        for progress in new:
            known = self.progress.get(progress.island)
            if known is not None and known.epoch != progress.epoch:
                held = self._held.pop((known.island, known.epoch), [])
                counted += (one for one in held if one.round < progress.first_round)
            self.progress[progress.island] = progress
        told: dict[int, list[_Shown]] = defaultdict(list)  # by island
        for excursion in glance.excursions:
            told[excursion.island].append(excursion)
        for mark in glance.marks:
            told[self._numbers[mark.node.partition("/")[0]]].append(mark)
        for progress in glance.progress:
            held = self._held[progress.island, progress.epoch]
            held += told[progress.island]
            counted += (one for one in held if one.round < progress.rounds)
            held[:] = [one for one in held if one.round >= progress.rounds]
        marks = [one for one in counted if not isinstance(one, Excursion)]
        excursions = [one for one in counted if isinstance(one, Excursion)]
        return replace(glance, progress=new, marks=marks, excursions=excursions)
