"""A host's log is a sequence of segments, and a run folder is a function of all hosts' segments.

In a virtual run, each island is a host.
"""

from typing import Final, Literal

from msgspec import Struct, field

from gridsieve.runfolder.info import Pace, PublicKeys
from gridsieve.runfolder.mark import Mark
from gridsieve.scenario.model import Event

FaultKind = Literal["restart", "lost", "skipped", "silence", "no_plant", "slow_sync", "long_spike"]
End = Literal["finished", "interrupted", "asked"]

PLANT: Final = -1


class SegmentKey(Struct, frozen=True, order=True, array_like=True):
    host: int
    incarnation: int  # the first round of this start of the host
    number: int  # from 0


class Rows(Struct, array_like=True):
    """Consecutive rows of one controller, or of one island's plant, in their raw form."""

    island: int
    node: int  # the controller's index, or PLANT
    first_round: int
    data: bytes


class Observation(Struct, omit_defaults=True):
    """Something that a host saw. Faults are derived from these, never logged."""

    what: str
    round: int
    until: int | None = None
    node: str | None = None  # full name
    peer: int | None = None  # a host's index
    detail: str = ""


class Host(Struct):
    name: str
    nodes: list[str]
    islands: list[str]  # those whose plant it runs


class Start(Struct, kw_only=True):
    """What a host knew before its first round. Of all hosts', any one will do, but for keys."""

    engine: str
    mark: Mark | None = None
    files: dict[str, bytes] = {}  # scenario.toml as it was before round 0, and its attachments
    keys: PublicKeys = field(default_factory=PublicKeys)
    hosts: list[Host] = []  # of a live run
    slowdown: float = 1.0
    started_unix: float | None = None


class Injected(Struct):
    """An event that was added during the run."""

    number: int  # its index in the scenario
    event: Event


class Segment(Struct, omit_defaults=True):
    key: SegmentKey
    rounds: int = 0  # how far the run had got on this host: no row below this is still to come
    rows: list[Rows] = []
    notes: list[tuple[int, bytes]] = []  # island, and whole lines of one writer's ``Notes``
    stores: list[tuple[int, int, bytes]] = []  # island, controller's index and image
    observations: list[Observation] = []
    start: Start | None = None
    injected: list[Injected] = []
    paces: list[Pace] = []
    failures: list[str] = []
    failed_round: int | None = None  # the first that they may have affected, if that is known
    cpu_seconds: float = 0.0  # of this incarnation so far
    end: End | None = None  # in the last one, if the host ended its part in good order


class Fault(Struct, frozen=True):
    """A row of ``faults.parquet``."""

    round: int
    until: int | None
    node: str
    peer: str | None  # for a link
    kind: FaultKind
    detail: str = ""
