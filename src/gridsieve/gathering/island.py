"""One island's way from segments to rows, and on to its tables or its judge.

Segments may come in any order. One that changes what has been passed on makes the pass ``stale``,
and the island then needs a new one.
"""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import pyarrow as pa
from msgspec import Struct, field
from msgspec.structs import replace

from gridsieve.gathering import copies, taping
from gridsieve.gathering.checkpoints import Reading
from gridsieve.gathering.copies import Copy, Disk
from gridsieve.gathering.course import Course, long_spikes
from gridsieve.gathering.measured import Measured
from gridsieve.judge.island import IslandOutcome
from gridsieve.records import log
from gridsieve.records.history import Track
from gridsieve.records.info import PublicKeys, RunInfo
from gridsieve.records.parcel import Parcel
from gridsieve.records.saved import IslandState
from gridsieve.records.segment import (
    KeySpan,
    Saved,
    Segment,
    SegmentKey,
    StreamId,
    joined,
)
from gridsieve.runfolder import series, tables
from gridsieve.runfolder.assembly import IslandRows, Tabled
from gridsieve.runfolder.series import Batches
from gridsieve.system import workers as pools
from gridsieve.system.rounds import NEVER

_MOST_ISLANDS = 16  # in one task: each holds about 10 MB and five files open
_BYTES_PER_WORKER = 1 << 19  # of log; below this, a worker costs more than it saves


class IslandResult(Struct):
    """What the run's verdict and ``run.json`` need of an island."""

    number: int
    measured: Measured
    unlisted: list[tuple[int, str]]  # reinstatements that no log has: round and node
    lost_stores: dict[str, str]  # each one's digest, by its file
    outcome: IslandOutcome | None = None  # if it was judged, and ran a round


class IslandRecords(Struct):
    """What a run folder has of an island beside its long tables."""

    verdicts: list[pa.RecordBatch] = []
    left_out: list[pa.RecordBatch] = []
    lies: tables.Lies = {}
    stores: dict[str, bytes] = {}  # by node, until they are written
    keys: PublicKeys = field(default_factory=PublicKeys)


class Pass(ABC):
    def __init__(self, number: int, course: Course) -> None:
        self.number = number
        self.fed: list[KeySpan] = []
        self.stale = False
        self.needs_rows = True
        self.saved_round = 0  # of the newest segment that has the island's whole state
        self._course = course
        self._island = course.scenario.islands[number]
        self._block = series.block_rounds(self._island)
        self._rows = IslandRows(self._island, course.live, course.published.islands.get(number))
        self.stores: dict[str, bytes] = {}  # by node, once it is closed
        self._reach: dict[StreamId, int] = {}  # the round after its last row or note
        # By controller and stream: the newest segment's number and rounds, and the store.
        self._images: dict[tuple[int, StreamId], tuple[int, int, bytes]] = {}
        self._saved: list[tuple[int, SegmentKey, Saved]] = []  # with their streams' places

    @property
    def taken(self) -> int:
        """The rounds that have been passed on."""
        return self._rows.taken

    @property
    def reach(self) -> int:
        """The round after the last of any row or note so far."""
        return max(self._reach.values(), default=0)

    def learn(self, course: Course) -> None:
        """Rows and notes were read by what was known then, and that may have been overtaken."""
        before, self._course = self._reading(), course
        self.stale |= self._reading() != before or course.rounds(self.number) < self.taken

    def add(self, key: SegmentKey, parcel: Parcel) -> None:
        counted = self._admit(key, parcel.first, self._rows.until(parcel))
        if not self.stale:
            self._course.history.renumber(key.id, self.number, parcel)
            self._rows.add(key, parcel, counted)

    def add_lacks(self, segment: Segment, path: Path) -> None:
        """Note what a segment has given up."""
        self._course.require_rows(segment, path)
        self._rows.thinned.update(span[1:] for span in segment.thinned if span[0] == self.number)

    def add_store(self, segment: Segment, index: int, image: bytes) -> None:
        found, place = (segment.key.number, segment.rounds, image), (index, segment.key.id)
        self._images[place] = max(found, self._images.get(place, found))

    def add_saved(self, segment: Segment, saved: Saved) -> None:
        """Only what follows the last checkpoint is kept."""
        key = segment.key
        self._saved.append((list(self._track.streams).index(key.id), key, saved))
        if saved.is_whole:
            self.saved_round = max(self.saved_round, segment.rounds)
            last = max(one[:2] for one in self._saved if one[2].is_whole)
            self._saved = [one for one in self._saved if one[:2] >= last]

    def make_room(self, round: int) -> None:
        """Pass on the whole blocks before this round, so that memory stays flat."""
        self._take_blocks(min(round, self._course.rounds(self.number) - 1))

    def close(self, disks: Sequence[Disk]) -> IslandResult:
        """Once it has all segments of the final course."""
        course, number = self._course, self.number
        rounds = course.rounds(number)
        self._take_blocks(rounds - 1)
        self._take(rounds, last=True)
        lost = self._choose_stores(disks)
        measured = course.measure(number, self._rows.gaps(rounds))
        measured.faults[:0] = long_spikes(course.parts[number], rounds)
        unlisted = course.history.unlisted(number, self.stores.values())
        return IslandResult(number, measured, unlisted, lost)

    @property
    def _track(self) -> Track:
        return self._course.tracks[self.number]

    @abstractmethod
    def _pass_on(self, batches: Batches) -> None:
        """The rows up to ``taken``."""

    def _take_blocks(self, round: int) -> None:
        while self.taken + self._block <= round:
            self._take(self.taken + self._block)

    def _take(self, stop: int, *, last: bool = False) -> None:
        self._pass_on(self._rows.take(stop, last=last))

    def _admit(self, key: SegmentKey, first: int, until: int) -> range:
        """Note rounds that a stream has logged. Returns those that count."""
        counted = self._course.counted(self.number, key.id)
        self._reach[key.id] = max(until, self._reach.get(key.id, 0))
        self.stale |= first < counted.stop and self._is_late(key, first)
        return counted

    def _is_late(self, key: SegmentKey, first: int) -> bool:
        return first < self.taken

    def _reading(self) -> Reading:
        """Where the rounds so far were cut, and what their hijacks were called."""
        course, reach = self._course, self.reach
        events = zip(
            course.event_numbers[self.number], course.parts[self.number].events, strict=True
        )
        hijacks = [number for number, event in events if event.do == "hijack" and event.at < reach]
        cuts = [min(course.counted(self.number, id).stop, end) for id, end in self._reach.items()]
        return hijacks, cuts

    def _logged_stores(self) -> Iterator[tuple[int, StreamId, int, bytes]]:
        """Each with its controller, its stream, and the last round that it is known to cover.

        What a disk has beyond a whole log was written in rounds that do not count.
        """
        for (index, stream), (_, rounds, image) in self._images.items():
            yield index, stream, rounds, image
        if any(saved.is_whole for _, _, saved in self._saved):
            state = IslandState(self.number)
            for _, key, saved in sorted(self._saved, key=lambda one: one[:2]):  # noqa: B007
                state.add(saved)
            images, is_whole = state.images(), not any(life.gone for life in self._track.lives)
            for index in range(self._island.size):
                covered = NEVER if is_whole else self._track.rounds - 1
                yield index, key.id, covered, images.get(index, b"")

    def _choose_stores(self, disks: Sequence[Disk]) -> dict[str, str]:
        """Returns the digests of those that were sealed, and are lost."""
        track, nodes = self._track, self._island.nodes
        logged: list[list[Copy]] = [[] for _ in nodes]
        final: dict[int, bytes] = {}
        for index, stream, rounds, image in self._logged_stores():
            if copies.outlived(image, track.replaced.get(stream)):
                continue
            counted = track.streams[stream]
            logged[index].append(
                Copy.logged(min(rounds, counted.stop), image) if counted else Copy.of_disk(image)
            )
            if stream in track.final:
                final[index] = image
        lost = {}
        for index, node in enumerate(nodes):
            match final[index] if index in final else copies.choose(node, logged[index], disks):
                case copies.Lost(name, digest):
                    lost[name] = digest
                case bytes(image):
                    self.stores[node] = image
        return lost


class RecordPass(Pass):
    """Keeps the island's records. Its long tables and its stores go into ``out``, if given."""

    def __init__(self, number: int, course: Course, out: Path | None) -> None:
        super().__init__(number, course)
        if out is None:  # it then lays out no rows, and gives only marks and first lies
            self._block = NEVER
            self._rows = IslandRows(self._island, course.live, Tabled(course.rounds(number)))
        self.records = IslandRecords(lies=self._rows.lies, stores={} if out else self.stores)
        self.records.keys = course.history.keys.of(self._island.name, self._island.nodes)
        self.needs_rows = out is not None
        self._out = out
        self._written = 0  # rounds
        self._rows.thinned.update(course.thinned(number))
        files = series.span_rounds(course.info.rounds_run), course.published.tables(number)
        self._tables = series.IslandTables(out, number, self._island, *files) if out else None

    def close(self, disks: Sequence[Disk]) -> IslandResult:
        result = super().close(disks)
        if self._out and self._tables:
            self._tables.finish(self._rows.traced)
            copies.write(self._out, self.stores)
        return result

    def _pass_on(self, batches: Batches) -> None:
        tables.extend(self.records.verdicts, batches["verdicts"])
        tables.extend(self.records.left_out, batches["left_out"])
        if self._tables:
            self._tables.write(self._written, batches)
        self._written = self.taken


def record(
    course: Course,
    numbers: Sequence[int],
    entries: log.Index,
    disks: Sequence[Disk],
    workers: int | None,
    out: Path | None = None,
) -> tuple[list[IslandResult], dict[int, IslandRecords]]:
    """Take these islands through a ``RecordPass`` each."""

    def work(share: list[int]) -> list[tuple[IslandResult, IslandRecords]]:
        passes = [RecordPass(number, course, out) for number in share]
        for _ in feed(passes, entries.by_round(course.tracks[share[0]].segments), NEVER):
            pass
        if out is not None:
            taping.write(out, course, share, entries)
        return [(one.close(disks), one.records) for one in passes]

    count = worth(entries, workers)
    done = [one for own in pools.each(work, shares(course, numbers, count), count) for one in own]
    done.sort(key=lambda one: one[0].number)
    return [result for result, _ in done], {result.number: records for result, records in done}


def worth(entries: Mapping[SegmentKey, log.LogEntry], workers: int | None) -> int:
    """How many workers these segments are worth."""
    size = sum(entry.size for entry in entries.values())
    return min(workers or pools.cores(), 1 + size // _BYTES_PER_WORKER)


def noted(info: RunInfo, measured: Sequence[Measured]) -> RunInfo:
    """With what was measured on these islands."""
    starts = (seen for one in measured for seen in one.slow_starts)
    late = sorted((round, node) for one in measured for node, round in one.late_samples.items())
    return replace(
        info,
        full_sockets=[seen for one in measured for seen in one.full_sockets],
        slow_starts=sorted(starts, key=lambda seen: (seen.round, seen.node)),
        hangs=[seen for one in measured for seen in one.hangs],
        late_samples={node: round for round, node in late},
    )


def summed_up(info: RunInfo, results: Sequence[IslandResult]) -> RunInfo:
    """All of ``run.json``, from every island's result in the islands' order."""
    info = noted(replace(info, failures=[*info.failures]), [one.measured for one in results])
    for round, node in (order for one in results for order in one.unlisted):
        info.fail(round, f"no log has the reinstatement of {node} in round {round}")
        info.unlisted_round = min(round, info.unlisted_round or round)
    return info


def shares(course: Course, numbers: Sequence[int], workers: int) -> list[list[int]]:
    """These islands as tasks for so many workers. Those of one task have the same track."""
    by_track = defaultdict(list)
    for number in numbers:
        by_track[course.tracks[number]].append(number)
    size = min(_MOST_ISLANDS, -(-len(numbers) // workers))
    return [own[at : at + size] for own in by_track.values() for at in range(0, len(own), size)]


def feed(passes: Sequence[Pass], entries: Iterable[log.LogEntry], settled: int) -> Iterator[None]:
    """Give these segments to passes that have been fed alike. It may be left at any yield.

    They come by their first rounds. No other is expected to have a round before ``settled``.
    """
    wanted, fed = {one.number: one for one in passes}, passes[0].fed
    for entry in entries:
        key = entry.head.key
        if all(one.stale for one in passes):
            return
        if any(number in entry.head.islands for number in wanted):
            for one in passes:
                one.make_room(min(entry.head.first_round, settled))
                yield
            segment, parcels = log.parcels(entry.frame(), wanted, rows=passes[0].needs_rows)
            for one in passes if segment.thinned or segment.tabled else ():
                one.add_lacks(segment, entry.path)
            for number, parcel in parcels.items():
                wanted[number].add(key, parcel)
            for number, index, image in segment.stores:
                wanted[number].add_store(segment, index, image)
            for saved in segment.saved:
                wanted[saved.island].add_saved(segment, saved)
        fed = joined([*fed, (*key.id, key.number, 1)])
        for one in passes:
            one.fed = fed
