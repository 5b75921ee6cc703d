"""A host's log is a sequence of segments, and a run folder is a function of all hosts' segments."""

from typing import Literal

from msgspec import Struct

FaultKind = Literal["restart", "lost", "skipped", "silence", "no_plant", "slow_sync", "long_spike"]


class SegmentKey(Struct, frozen=True, order=True, array_like=True):
    host: int
    incarnation: int  # the first round of this start of the host
    number: int


class Rows(Struct, array_like=True):
    """Consecutive rows of one controller, or of one island's plant, in their raw form."""

    island: int
    node: int  # the controller's index, or -1 for the plant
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


class Segment(Struct):
    key: SegmentKey
    rows: list[Rows] = []
    notes: list[tuple[int, bytes]] = []  # by island: verdicts, lies, claims and scores
    observations: list[Observation] = []
    stores: dict[str, bytes] = {}  # by node
    last: bool = False  # the host ended its part in good order


class Fault(Struct, frozen=True):
    """A row of ``faults.parquet``."""

    round: int
    until: int | None
    node: str
    peer: str | None  # for a link
    kind: FaultKind
    detail: str = ""
