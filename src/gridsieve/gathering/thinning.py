"""Keep a run's records within its budget of disk, by giving up rounds in which nothing happened.

An island's judge orders that with a ``Thinned``, which goes into the log behind the rows that it
names. Once that is confirmed, it rewrites the files in its own folder. The store follows those.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path

from gridsieve.gathering.judged import JudgePass
from gridsieve.records import bulk, log
from gridsieve.records.layouts import is_bulky
from gridsieve.records.observations import Note, Thinned
from gridsieve.records.raw import ROW_SIZE, first_round, plant_size
from gridsieve.records.segment import PLANT, Rows, Segment, StreamId
from gridsieve.runfolder import sizes
from gridsieve.runfolder.series import Span
from gridsieve.scenario.model import Scenario

NEAR_ROUNDS = 512  # what is kept around a finding, so that 256 rounds before it can be judged
_LEAST_ROUNDS, _MOST_ROUNDS = 256, 4096  # that are given up at once
# Of what the stores leave of the budget. The rest is for the tables, which are larger than the log.
_HIGH_SHARE, _LOW_SHARE = 0.55, 0.45
_PASSED = (
    "round {}: the records have passed their budget of disk, "
    "as too few rounds are judged and uneventful"
)


def far_from(eventful: Iterable[Span], first: int, until: int) -> Iterator[Span]:
    """The stretches of these rounds that are near none of the spans."""
    for start, stop in (*sorted(eventful), (until, until)):
        if (end := min(start, until) - NEAR_ROUNDS) - first >= _LEAST_ROUNDS:
            yield first, end
        first = max(first, stop + NEAR_ROUNDS)


class Thinner:
    """Of the log files in one folder. It must ``see`` each frame once."""

    def __init__(self, scenario: Scenario) -> None:
        self._ordered: dict[int, int] = defaultdict(int)  # by island, up to which round
        self._scenario = scenario
        self._bytes = Counter[StreamId]()
        self._rounds: dict[Path, dict[StreamId, Span]] = defaultdict(dict)  # of its frames
        self._warned = False
        self._known: dict[Thinned, StreamId] = {}  # each with the stream that has logged it
        self._awaited: set[Thinned] = set()  # ordered, and not yet in the log
        self._due: dict[Path, list[Thinned]] = defaultdict(list)

    def see(self, entry: log.LogEntry) -> None:
        stream, first = entry.head.key.id, entry.head.first_round
        self._bytes[stream] += entry.size
        low, high = self._rounds[entry.path].get(stream, (first, first))
        self._rounds[entry.path][stream] = min(low, first), max(high, entry.outline().rounds)

    def order(
        self, streams: Iterable[StreamId], passes: Mapping[int, JudgePass], is_live: bool
    ) -> list[Thinned]:
        """If these islands' streams are too large, what they can spare first."""
        islands = self._scenario.islands
        controllers = sum(islands[at].size for at in passes)
        budget = sizes.budget_bytes(self._scenario, controllers) - controllers * sizes.STORE_BYTES
        if (held := self._held(streams)) < _HIGH_SHARE * budget:
            return []
        if awaited := [one for one in self._awaited if one.island in passes]:
            return sorted(awaited, key=lambda one: (one.island, one.round))  # a cell may have ended
        excess_bytes = held - _LOW_SHARE * budget
        pieces = sorted(
            (start, number, min(start + _MOST_ROUNDS, until))
            for number, one in passes.items()
            for first, until in far_from(
                one.eventful(), self._ordered[number], _sparable(one, is_live)
            )
            for start in range(first, until, _MOST_ROUNDS)
        )
        firsts: dict[tuple[int, int], int] = {}  # by island and end
        for start, number, until in pieces:
            if excess_bytes <= 0:
                break
            firsts[number, until], self._ordered[number] = firsts.pop((number, start), start), until
            excess_bytes -= (until - start) * islands[number].size * sizes.LOG_BYTES
        orders = [
            Thinned(first, until, number, passes[number].saved_round)
            for (number, until), first in firsts.items()
        ]
        self._awaited.update(orders)
        return orders

    def warning(self, streams: Iterable[StreamId], passes: Mapping[int, JudgePass]) -> list[Note]:
        """Once, if thinning has not kept those streams within their budget."""
        controllers = sum(self._scenario.islands[at].size for at in passes)
        if self._warned or self._held(streams) <= sizes.budget_bytes(self._scenario, controllers):
            return []
        self._warned, round = True, max(one.reach for one in passes.values())
        return [Note(round, _PASSED.format(round))]

    def obey(self, outlines: Iterable[Segment]) -> Iterator[None]:
        """Carry out the orders in these. It may be left at any yield."""
        for segment in outlines:
            for order in segment.observations:
                if isinstance(order, Thinned) and order not in self._known:
                    self._learn(order, segment.key.id)
        for path in sorted(filter(log.is_closed, self._due)):
            frames, saved = [], Counter[StreamId]()
            for entry in log.entries(path, receipts=True):
                frames.append(self._thinned(entry, self._due[path]))
                saved[entry.head.key.id] += entry.size - len(frames[-1])
                yield
            if any(saved.values()):
                log.replace(path, frames)
            self._bytes.subtract(saved)
            del self._due[path]

    def _held(self, streams: Iterable[StreamId]) -> int:
        return sum(self._bytes[id] for id in streams)

    def _learn(self, order: Thinned, stream: StreamId) -> None:
        self._known[order] = stream
        self._awaited.discard(order)
        self._ordered[order.island] = max(self._ordered[order.island], order.until)
        for path, own in self._rounds.items():
            if any(low < order.until and order.round < high for low, high in own.values()):
                self._due[path].append(order)

    def _thinned(self, entry: log.LogEntry, orders: list[Thinned]) -> bytes:
        if entry.head.is_receipt:
            return entry.frame()
        head, end = entry.head, entry.outline().rounds
        due = [
            one
            for one in orders
            if one.island in head.islands and head.first_round < one.until and one.round < end
        ]
        frame = entry.frame()
        done = {*log.thinned(frame)}  # by an earlier start, or by another host
        due = [one for one in due if (one.island, one.round, one.until) not in done]
        own = (one for one in due if self._known[one] == head.key.id)  # each span keeps its last
        outdated = {one.island for one in own if end < one.saved_round}
        change = partial(bulk.changed, partial(self._thin, due, outdated))
        return log.with_bulk(frame, change) if due else frame

    def _thin(self, orders: list[Thinned], outdated: set[int], segment: Segment) -> None:
        """Marks and first lies stay, and so do the stores unless a checkpoint has followed."""
        spans = [(one.island, one.round, one.until) for one in orders]
        segment.saved = [one for one in segment.saved if one.island not in outdated]
        segment.thinned = sorted({*segment.thinned, *spans})
        rows, notes = defaultdict(list), defaultdict(list)
        for piece in segment.rows:
            rows[piece.island].append(piece)
        for number, text in segment.notes:
            notes[number].append(text)
        for number, first, until in spans:
            plant = plant_size(self._scenario.islands[number])
            rows[number] = [
                part
                for one in rows[number]
                for part in _outside(one, plant if one.node == PLANT else ROW_SIZE, first, until)
            ]
            notes[number] = [_notes_outside(text, range(first, until)) for text in notes[number]]
            segment.checkpoints = [
                one for one in segment.checkpoints if one[0] != number or one[1] >= until
            ]
        segment.rows = [piece for own in rows.values() for piece in own]
        segment.notes = [(number, text) for number, own in notes.items() for text in own if text]


def _sparable(one: JudgePass, is_live: bool) -> int:
    """An end for ``far_from``. A live island keeps what its next owner's judge has to read."""
    return min(one.judge.judged, one.first_reread + NEAR_ROUNDS) if is_live else one.judge.judged


def _outside(rows: Rows, size: int, first: int, until: int) -> Iterator[Rows]:
    start, stop = (max(round - rows.first_round, 0) for round in (first, until))
    for at, data in (0, rows.data[: start * size]), (stop, rows.data[stop * size :]):
        if data:
            yield Rows(rows.island, rows.node, rows.first_round + at, data)


def _notes_outside(text: bytes, rounds: range) -> bytes:
    lines = (b"\n" + line for line in text.split(b"\n")[1:])
    return b"".join(line for line in lines if not (is_bulky(line) and first_round(line) in rounds))
