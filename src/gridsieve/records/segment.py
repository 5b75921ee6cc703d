"""A host's log is a sequence of segments, and a run folder is a function of all hosts' segments.

In a virtual run, each island is a host.
"""

from collections.abc import Iterable, Iterator, Sequence, Set
from typing import Final

from msgspec import Struct, field

from gridsieve.records.info import Cell, Pace, PublicKeys, RunInfo
from gridsieve.records.mark import Mark
from gridsieve.records.observations import Heard, Observation
from gridsieve.records.orders import End, EventId, Injected, Numbered

PLANT: Final = -1
BACKUP_CANDIDATES: Final = 3
DATES: Final = "<u8"
# An incarnation from this on is no start of its host. It holds only copies of the host's stores.
# The remainder is the start that last wrote them, and the quotient tells one disk from another.
AFTER_THE_END: Final = 1 << 31


class SegmentKey(Struct, frozen=True, order=True, array_like=True):
    host: int
    incarnation: int  # the first round of this start of the host
    number: int  # from 0


KeySpan = tuple[int, int, int, int]  # host, incarnation, first number and count


def to_spans(keys: Iterable[SegmentKey]) -> list[KeySpan]:
    spans: list[KeySpan] = []
    for key in sorted(keys):
        host, incarnation, first, count = spans[-1] if spans else (-1, 0, 0, 0)
        if key == SegmentKey(host, incarnation, first + count):
            spans[-1] = host, incarnation, first, count + 1
        else:
            spans.append((key.host, key.incarnation, key.number, 1))
    return spans


def from_spans(spans: Iterable[KeySpan]) -> Iterator[SegmentKey]:
    for host, incarnation, first, count in spans:
        yield from (SegmentKey(host, incarnation, number) for number in range(first, first + count))


class Rows(Struct, array_like=True):
    """Consecutive rows of one controller, or of one island's plant, in their raw form."""

    island: int
    node: int  # the controller's index, or PLANT
    first_round: int
    data: bytes


class Host(Struct):
    name: str
    nodes: list[str]
    islands: list[str]  # those whose plant it runs

    def touched(self) -> set[str]:
        """The islands of which it runs the plant or a controller."""
        return {*self.islands, *(node.split("/")[0] for node in self.nodes)}


def backups_of(host: int, count: int) -> list[int]:
    """The hosts that may keep a copy of this one's log, in order of preference."""
    return [(host + step) % count for step in range(1, min(count, BACKUP_CANDIDATES + 1))]


def peers_of(host: int, islands: Sequence[Set[object]]) -> set[int]:
    """Those with which it shares an island or may share a log. Only they hear its heartbeats.

    ``islands`` has, by host, those of which that runs the plant or a controller.
    """
    count = len(islands)
    near = {other for other in range(count) if host in backups_of(other, count)}
    near |= {other for other, theirs in enumerate(islands) if theirs & islands[host]}
    return near.union(backups_of(host, count)) - {host}


def cells_of(islands: Sequence[Set[object]]) -> list[list[int]]:
    """The groups of hosts that share islands, which are given as for ``peers_of``."""
    cells: list[tuple[list[int], set[object]]] = []
    for host, own in enumerate(islands):
        hosts, shared = [host], set(own)
        for cell in [cell for cell in cells if cell[1] & own]:
            cells.remove(cell)
            hosts += cell[0]
            shared |= cell[1]
        cells.append((hosts, shared))
    return sorted(sorted(hosts) for hosts, _ in cells)


class Start(Struct, kw_only=True):
    """What a host knew before its first round. Of all hosts', any one will do, but for keys."""

    engine: str
    mark: Mark | None = None
    files: dict[str, bytes] = {}  # scenario.toml as it was before round 0, and its attachments
    keys: PublicKeys = field(default_factory=PublicKeys)
    hosts: list[Host] = []  # of a live run
    round_ms: float = 10.0  # older releases log none
    slowdown: float = 1.0  # of the slowest cell
    cells: list[Cell] = []  # older releases have none
    started_unix: float | None = None
    is_taped: bool = False  # a live run's is, but not in older releases
    event_disks: int = 1  # so many hosts have synced an injected event before any obeys it

    def peers(self, host: int) -> set[int]:
        return peers_of(host, [one.touched() for one in self.hosts])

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


class Segment(Struct, omit_defaults=True):
    key: SegmentKey
    rounds: int = 0  # how far the run had got on this host: no row below this is still to come
    rows: list[Rows] = []
    notes: list[tuple[int, bytes]] = []  # island, and whole lines of one writer's ``Notes``
    tapes: list[tuple[int, int, bytes]] = []  # island, controller's index or PLANT, and operations
    stores: list[tuple[int, int, bytes]] = []  # island, controller's index and image
    snapshots: list[tuple[int, bytes]] = []  # island, and the newest of the user's own plant
    snapshot_rounds: dict[int, int] = {}  # by island, unless its plant has stopped giving them
    checkpoints: list[tuple[int, int, bytes]] = []  # island, rounds, and (not in an outline) data
    thinned: list[tuple[int, int, int]] = []  # island, and the rounds that this has given up
    tabled: int = 0  # if it has given up its rows to tables, how far those reached
    written: bytes = b""  # the date of each store's last synced write, as ``DATES``
    observations: list[Observation] = []
    heard: list[Heard] = []  # the newest so far, of each start of a peer
    start: Start | None = None
    injected: list[Injected] = []
    numbered: list[Numbered] = []
    withdrawn: list[EventId] = []  # events that were over when each host that was to act had them
    paces: list[Pace] = []
    failures: list[str] = []
    failed_round: int | None = None  # the first that they may have affected, if that is known
    cpu_seconds: float = 0.0  # of this incarnation so far
    end: End | None = None  # in the last one, if the host ended its part in good order
    key_seed: bytes = b""  # only with that, when it can forge nothing: a replay needs the same keys
    stopped: bool = False  # and if that was because the whole run was ordered to end there
    stop_round: int = 0  # in which that order was given, by the wall clock
    stop_end: int = 0  # of this host's cell, as far as it knows that to have been confirmed
    backed_up: int = 0  # rounds that a backup had confirmed, so that their news could be told
    follows: int | None = None  # at a restart, how many rounds of its log the host had found
