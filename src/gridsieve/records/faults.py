"""The rows of ``faults.parquet``: what went wrong in a run, though no event ordered it."""

from typing import Final, Literal, NamedTuple

from msgspec import Struct

FaultKind = Literal[
    "restart", "lost", "skipped", "silence", "no_plant", "slow_sync", "long_spike", "thinned"
]
THINNED: Final = "thinned"  # nothing went wrong, but the rows were given up for a budget of disk


class Meaning(NamedTuple):
    counts_as: str  # the event
    words: str


KINDS: Final[dict[str, Meaning]] = {
    "restart": Meaning("crash", "restarted with its host"),
    "lost": Meaning("crash", "killed, or its records are gone"),
    "skipped": Meaning("pause", "stopped from outside"),
    "no_plant": Meaning("pause", "without its plant"),
    "silence": Meaning("cut", "cut off from a neighbor"),
    "long_spike": Meaning("cut", "behind a long delay spike"),
    "slow_sync": Meaning("disk", "waiting for a slow disk"),
}

# The details of a ``skipped`` fault. One without any is a stop by a signal.
FROZEN: Final = "frozen"
LATE_START: Final = "late start"
AFRESH: Final = "afresh"  # of a ``no_plant``: it ends in the first round of a new start-up
HAD_ORDER: Final = "had order"  # of a ``silence`` with no peer
ENDED: Final = "ended"  # of a ``lost``
CAUSES: Final = {
    ENDED: "its host ended in good order, before the others",
    FROZEN: "stood still with its host",
    LATE_START: "started late with its host",
    HAD_ORDER: "had its reinstatement before the rest of its island",
    AFRESH: "its plant lost its state and started afresh, so 200 more rounds are start-up",
}

DATAGRAMS: Final = "datagrams"  # the detail of a ``silence`` that the heartbeats do not show

LOSSY_DISKS: Final = ("old", "empty", "damaged")


class Fault(Struct, frozen=True):
    round: int
    until: int | None
    node: str
    peer: str | None  # for a link
    kind: FaultKind
    detail: str = ""


def lost_disk(detail: str) -> str | None:
    """Of a ``restart``, whose detail is a list of KEY=VALUE: how its disk was not whole."""
    return next((disk for disk in LOSSY_DISKS if f"disk={disk}" in detail.split()), None)
