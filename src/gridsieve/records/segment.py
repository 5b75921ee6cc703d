"""What a log holds. Each seat of a cell writes one stream of segments, numbered from 0.

A cell is the islands that share a clock for one epoch. Its seat 0 is their owner, and has their
plants. In a virtual run, each island is a cell.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import Final, Literal, Self

from msgspec import Struct, field

from gridsieve.records.info import Pace, PublicKeys
from gridsieve.records.mark import Mark
from gridsieve.records.observations import Observation, Scheduled
from gridsieve.records.orders import End

PLANT: Final = -1
_PER_SEAT: Final = 1 << 20  # streams

Pages = dict[int, bytes]  # of a store, by number, each without the zeros at its end
StreamId = tuple[int, int]  # the first two fields of a key
KeySpan = tuple[int, int, int, int]  # the same, and then a first number and a count
Ending = End | Literal["released"]  # then its islands go on in another epoch


class SegmentKey(Struct, frozen=True, order=True, array_like=True):
    """A cell is named by its lowest island, and by that island's epoch."""

    stream: int  # that island, and the seat
    epoch: int
    number: int

    @classmethod
    def first(cls, epochs: Mapping[int, int], seat: int = 0) -> Self:
        """``epochs`` is by the cell's islands."""
        return cls(seat * _PER_SEAT + min(epochs), epochs[min(epochs)], 0)

    def next(self) -> "SegmentKey":
        return SegmentKey(self.stream, self.epoch, self.number + 1)

    @property
    def id(self) -> StreamId:
        return self.stream, self.epoch

    @property
    def seat(self) -> int:
        return self.stream // _PER_SEAT

    @property
    def cell(self) -> StreamId:
        """The stream of its seat 0."""
        return self.stream % _PER_SEAT, self.epoch


def to_spans(keys: Iterable[SegmentKey]) -> list[KeySpan]:
    return joined((*key.id, key.number, 1) for key in keys)


def from_spans(spans: Iterable[KeySpan]) -> Iterator[SegmentKey]:
    for stream, epoch, first, count in spans:
        yield from (SegmentKey(stream, epoch, number) for number in range(first, first + count))


def joined(spans: Iterable[KeySpan]) -> list[KeySpan]:
    found: list[KeySpan] = []
    for stream, epoch, first, count in sorted(spans):
        end = first + count
        if found and found[-1][:2] == (stream, epoch) and first <= sum(found[-1][2:]):
            _, _, first, before = found.pop()
            end = max(end, first + before)
        found.append((stream, epoch, first, end - first))
    return found


def lacking(wanted: Iterable[KeySpan], held: Iterable[KeySpan]) -> list[KeySpan]:
    """What is wanted, and not held."""
    found: list[KeySpan] = []
    held = sorted(held)
    for stream, epoch, first, count in wanted:
        end = first + count
        for _, _, start, length in (one for one in held if one[:2] == (stream, epoch)):
            found.append((stream, epoch, first, min(start, end) - first))
            first = max(first, start + length)
        found.append((stream, epoch, first, end - first))
    return [span for span in found if span[3] > 0]


class Rows(Struct, array_like=True):
    """Consecutive rows of one controller, or of one island's plant, in their raw form."""

    island: int
    node: int  # the controller's index, or PLANT
    first_round: int
    data: bytes


class Saved(Struct, omit_defaults=True):
    """One island's part of a segment. Its controllers are given by their places."""

    island: int
    is_whole: bool = False
    pages: dict[int, Pages] = {}  # an empty page has become blank
    early: dict[int, Pages] = {}  # each store after its first commit, for a crash with an old disk
    memories: dict[int, dict[str, bytes]] = {}  # as in ``Stored``
    snapshot: bytes | None = None  # the plant's newest checkpoint
    inputs: list[bytes] = []  # of its rounds after that one, or after those of the last segment
    scheduled: list[Scheduled] = []  # the events that have got other rounds


class Host(Struct):
    """What runs on one seat."""

    name: str
    nodes: list[str]
    islands: list[str]  # those whose plant it runs


class Start(Struct, kw_only=True):
    """What a cell knew before its first round. Of a helper's, only the keys are read."""

    engine: str
    mark: Mark | None = None
    files: dict[str, bytes] = {}  # scenario.toml as it was before round 0, and its attachments
    keys: PublicKeys = field(default_factory=PublicKeys)
    first_round: int = 0
    epochs: dict[int, int] = {}  # by island, in a live run
    hosts: list[Host] = []  # by seat, likewise
    round_ms: float = 10.0
    slowdown: float = 1.0
    waited: bool = False  # whether time waits for the controllers
    started_unix: float | None = None  # when round 0 would have been due
    is_taped: bool = False


class Segment(Struct, omit_defaults=True):
    key: SegmentKey
    rounds: int = 0  # no row of this seat below this is still to come
    rows: list[Rows] = []
    notes: list[tuple[int, bytes]] = []  # island, and whole lines of one writer's ``Notes``
    tapes: list[tuple[int, int, bytes]] = []  # island, controller's index or PLANT, and operations
    saved: list[Saved] = []  # by seat 0 of a live run
    stores: list[tuple[int, int, bytes]] = []  # of a virtual run: island, controller and image
    checkpoints: list[tuple[int, int, bytes]] = []  # island, rounds, and (not in an outline) data
    thinned: list[tuple[int, int, int]] = []  # island, and the rounds that this has given up
    tabled: int = 0  # if it has given up its rows to tables, how far those reached
    observations: list[Observation] = []
    start: Start | None = None  # in the first, and in the last in case that one is lost
    paces: list[Pace] = []
    failures: list[str] = []  # of the run, and not just of a machine
    failed_round: int | None = None  # the first that they may have affected, if that is known
    cpu_seconds: float = 0.0  # of this stream so far
    end: Ending | None = None  # in the last one, if it was ended in good order
