"""A segment's outline. Its key is its host, the first round of that start, and its number."""

from collections.abc import Iterator
from typing import Final

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gridsieve.records import segment
from gridsieve.records.info import Cell, RunInfo
from gridsieve.records.log import Index
from gridsieve.records.observations import Heard
from gridsieve.records.segment import Host, KeySpan, SegmentKey, from_spans
from gridsieve.scenario.model import Event

DATES: Final = "<u8"
# A first round from this on is no start of its host. It holds only copies of the host's stores.
# The remainder is the start that last wrote them, and the quotient tells one disk from another.
AFTER_THE_END: Final = 1 << 31
_BACKUPS = 3  # a host's log was copied to one of so many that followed it


class EventId(Struct, frozen=True, order=True, array_like=True):
    counter: int  # one more than that of any event which its origin knew
    host: int  # its origin
    incarnation: int


class Injected(Struct, frozen=True):
    id: EventId
    event: Event

    @property
    def rank(self) -> int:
        """Sorts events alike on every host, after the file's own and after all that came before."""
        id = self.id
        return (((self.event.at + 1) << 32 | id.counter) << 16 | id.host) << 32 | id.incarnation


class EventName(Struct, frozen=True, array_like=True):
    """A hijack that goes on for some of its nodes keeps its source, and has a new ``at``."""

    source: int | EventId  # its index in the file, or its identity
    at: int


class Numbered(Struct, frozen=True, array_like=True):
    """What one start of a host calls an event, in its notes and observations."""

    number: int
    name: EventName


def with_rounds(spans: list[KeySpan]) -> list[KeySpan]:
    """Without those that hold only stores."""
    return [span for span in spans if span[1] < AFTER_THE_END]


def touched(host: Host) -> set[str]:
    """The islands of which it runs the plant or a controller."""
    return {*host.islands, *(node.split("/")[0] for node in host.nodes)}


class Start(segment.Start, Struct, kw_only=True):
    """It has all hosts of the run."""

    cells: list[Cell] = []
    event_disks: int = 1  # so many hosts have synced an injected event before any obeys it

    def peers(self, host: int) -> set[int]:
        """Those that hear its heartbeats. They share an island with it, or may share a log."""
        count, own = len(self.hosts), touched(self.hosts[host])
        near = {(host + step) % count for step in range(-_BACKUPS, _BACKUPS + 1)}
        return near.union(at for at, one in enumerate(self.hosts) if touched(one) & own) - {host}

    def cell_of(self, host: int) -> Cell:
        own = next((cell for cell in self.cells if host in cell.hosts), None)
        return own or Cell(list(range(len(self.hosts))), self.slowdown)

    @classmethod
    def as_announced(cls, info: RunInfo) -> "Start":
        """What ``run.json`` knows of it, for a log that has lost its own."""
        hosts = [Host(host.name, host.nodes, host.islands) for host in info.hosts]
        start = cls(engine=info.engine, mark=info.mark, hosts=hosts)
        start.slowdown, start.started_unix = info.slowdown, info.started_unix
        start.cells = [Cell(c.hosts, 1.0 if c.waited else c.slowdown, c.waited) for c in info.cells]
        return start


class Segment(segment.Segment, Struct, omit_defaults=True):
    start: Start | None = None
    written: bytes = b""  # the date of each store's last synced write, as ``DATES``
    heard: list[Heard] = []  # the newest so far, of each start of a peer
    injected: list[Injected] = []
    numbered: list[Numbered] = []
    withdrawn: list[EventId] = []  # events that were over when each host that was to act had them
    stopped: bool = False  # it ended because the whole run was ordered to end there
    stop_round: int = 0  # in which that order was given, by the wall clock
    stop_end: int = 0  # of this host's cell, as far as it knows that to have been confirmed
    backed_up: int = 0  # rounds that a backup had confirmed, so that their news could be told
    follows: int | None = None  # at a restart, how many rounds of its log the host had found


class Outlines(Struct, frozen=True):
    run: str = ""
    spans: list[KeySpan] = []  # of all segments
    telling: list[Segment] = []  # by key; each span's first and last among them

    @classmethod
    def of(cls, index: Index) -> "Outlines":
        spans = index.spans()
        return cls(index.run.hex(), spans, [one for own in spans for one in _telling(index, own)])

    @property
    def firsts(self) -> set[SegmentKey]:
        """Those whose segment before is not here."""
        return {SegmentKey(*span[:3]) for span in self.spans}


def _telling(index: Index, span: KeySpan) -> Iterator[Segment]:
    """Most say only what the next one says too. A failure may be dated by the one before it."""
    held: Segment | None = None
    for key in from_spans([span]):
        one = msgpack.decode(index[key].packed_outline(), type=Segment)
        one.checkpoints = []
        if held is not None:
            one.written, one.heard = one.written or held.written, one.heard or held.heard
            held.written = b""
            rest = replace(held, rounds=0, heard=[], cpu_seconds=0.0, backed_up=0)
            if one.failures or held.key.number == span[2] or rest != Segment(held.key):
                yield held
        held = one
    yield from filter(None, [held])
