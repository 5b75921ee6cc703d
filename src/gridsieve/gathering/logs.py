"""The segments in a folder's growing logs, and the checkpoints among them."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

from gridsieve.errors import SimulatorError
from gridsieve.gathering import checkpoints
from gridsieve.gathering.checkpoints import Checkpoint
from gridsieve.gathering.folded import Folded
from gridsieve.gathering.outlines import Outlines
from gridsieve.records import log
from gridsieve.records.info import LEDGER_FORMAT
from gridsieve.records.segment import (
    KeySpan,
    Segment,
    SegmentKey,
    StreamId,
    from_spans,
    joined,
    lacking,
    to_spans,
)

_MOST_CHECKPOINTS = 64  # of an island. Beyond that, it forgets every other of the older half.


class Logs:
    """Only the newest segments are located without a search of their file."""

    def __init__(self, folder: Path, only: int | None = None) -> None:
        self.unseen: list[log.LogEntry] = []  # before the last update
        self.reached: dict[StreamId, int] = {}  # rounds
        self.wall_ms = 1.0  # that a round of a live run takes, at least
        self._outlines = [Outlines()]  # to be united
        self.is_old = False  # whether any segment is from before the ledger
        self._folded = Folded()
        self._spans: list[KeySpan] = []
        self._folder, self._only = folder, only
        self._closed: set[str] = set()  # and read
        self._read: dict[Path, int] = defaultdict(int)  # bytes, up to the last intact frame's end
        self._held: dict[Path, list[KeySpan]] = defaultdict(list)
        self._recent: dict[SegmentKey, log.LogEntry] = {}
        self._saved: dict[int, list[tuple[int, SegmentKey]]] = defaultdict(list)  # by island

    @property
    def outlines(self) -> Outlines:
        """But for what is folded."""
        if len(self._outlines) > 1:
            self._outlines = [Outlines.union(*self._outlines)]
        return self._outlines[0]

    def fold(self, horizons: Mapping[str, int]) -> None:
        self._outlines = [self._folded.take_from(self.outlines, horizons)]

    def unfolded(self) -> Outlines:
        if self._folded:
            self._outlines = [self._folded.give_back(self.outlines)]
        return self.outlines

    def update(self) -> None:
        self.unseen = []
        for path in log.files(self._folder, self._only, but=self._closed):
            known = set()
            if log.is_closed(path):
                self._closed.add(path.name)
                self._read[path] = 0  # it may have been thinned since, which moves its frames
                known = set(from_spans(self._held[path]))
            intact = log.entries(path, self._read[path])
            if entries := [entry for entry in intact if entry.head.key not in known]:
                self.unseen += entries
                self.is_old |= any(entry.head.format < LEDGER_FORMAT for entry in entries)
                self._read[path] = entries[-1].offset + entries[-1].size
                spans = to_spans(entry.head.key for entry in entries)
                self._held[path] = joined([*self._held[path], *spans])
        found = {entry.head.key: entry for entry in reversed(self.unseen)}
        new = {key: found[key] for key in from_spans(lacking(to_spans(found), self._spans))}
        if new:
            self._outlines.append(Outlines.of(new.values(), self._note))
            self._spans = joined([*self._spans, *self._outlines[-1].spans])
            self._recent |= new

    def locate(self, spans: list[KeySpan]) -> list[log.LogEntry]:
        """By their first rounds."""
        keys = list(from_spans(spans))
        if absent := to_spans(key for key in keys if key not in self._recent):
            paths = (path for path, own in self._held.items() if lacking(absent, own) != absent)
            self._recent.update(log.index_of(paths))
        try:
            found = [self._recent[key] for key in keys]
        except KeyError:
            raise SimulatorError(f"{self._folder}: its log has lost a segment") from None
        return sorted(found, key=lambda one: (one.head.first_round, one.head.key))

    def forget(self) -> None:
        self._recent = {}

    def checkpoints(self, number: int) -> Iterator[Checkpoint]:
        """An island's, the furthest first."""
        for taken, key in sorted(self._saved[number], reverse=True):
            (entry,) = self.locate(to_spans([key]))
            for island, round, data in log.decode(entry.frame(), ()).checkpoints:
                if (island, round) == (number, taken):
                    yield from checkpoints.decoded(data)

    def discard(self, number: int, checkpoint: Checkpoint) -> None:
        self._saved[number] = [one for one in self._saved[number] if one[0] != checkpoint.taken]

    def _note(self, outline: Segment) -> None:
        id = outline.key.id
        self.reached[id] = max(outline.rounds, self.reached.get(id, 0))
        if start := outline.start:
            start.files = {}  # they can be megabytes long
            if start.engine == "live":
                self.wall_ms = max(self.wall_ms, start.round_ms * start.slowdown)
        for number, taken, _ in outline.checkpoints:
            (own := self._saved[number]).append((taken, outline.key))
            if len(own) > _MOST_CHECKPOINTS:
                own.sort()
                del own[: _MOST_CHECKPOINTS // 2 : 2]
