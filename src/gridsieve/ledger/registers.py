"""Write-once registers: Paxos for a single value. There is no I/O here.

A proposer has a quorum promise its ballot, and then has one accept either the value of the highest
ballot that they told of, or else its own. A value that a quorum has accepted is chosen for ever.
"""

import math
from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from gridsieve.ledger.entries import Voters
from gridsieve.ledger.store import Count, Name, Voter

Ballot = tuple[Count, str]  # a number, and the proposer's id
NO_BALLOT: Ballot = (0, "")


class Value(Struct, frozen=True, array_like=True):
    data: bytes
    voters: Voters  # on this name, so that whoever finds it half accepted can finish the vote
    next_voters: Voters  # on a log's next segment. The ledger has entries for that.


class Register(Struct, frozen=True, array_like=True):
    promised: Ballot = NO_BALLOT
    accepted: Ballot = NO_BALLOT
    value: Value | None = None
    chosen: bool = False  # whether it is known here that the value is


class _Request(Struct, frozen=True, tag=True, array_like=True):
    run: str  # empty for entry 0, which names the run
    name: Name


class Read(_Request, frozen=True):
    more: Count = 0  # of the chosen values that follow it, as far as one reply holds them


class Prepare(_Request, frozen=True):
    ballot: Ballot


class Accept(_Request, frozen=True):
    ballot: Ballot
    value: Value


class Commit(_Request, frozen=True):
    """The value of this ballot is chosen."""

    ballot: Ballot


class Copy(_Request, frozen=True):
    chosen: Value


class Shrink(_Request, frozen=True):
    """The chosen value, without rows that have been given up."""

    chosen: Value


Request = Read | Prepare | Accept | Commit | Copy | Shrink


class Reply(Struct, frozen=True, array_like=True):
    voter: Voter  # who answers at that host now
    register: Register
    ledger_age_s: float = math.inf  # how long ago the voters had no entry that this host lacks
    following: list[Value] = []


def vote(register: Register, request: Request) -> Register:
    """The acceptor. If the register changes, it must be synced before anybody hears of it."""
    if register.chosen and not isinstance(request, Shrink):
        return register
    match request:
        case Prepare() if request.ballot > register.promised:
            return replace(register, promised=request.ballot)
        case Accept() if request.ballot >= register.promised:
            return Register(request.ballot, request.ballot, request.value)
        case Commit() if register.value is not None and register.accepted >= request.ballot:
            return replace(register, chosen=True)
        case Copy() | Shrink():
            return replace(register, value=request.chosen, chosen=True)
    return register


def is_quorum(
    voters: list[Voter], answering: Mapping[str, Voter], *, is_last_resort: bool = False
) -> bool:
    """``answering`` has, by host, who has agreed there.

    A host that has rebooted may have an old image of its disk, and cannot know. So it takes a
    majority that remember all their votes, or else every host. Then a host with a new disk is the
    operator's word that its old one is gone, and half of the disks must remain. A backup does not
    count among those, unless the whole run is put back from backups.

    The last resort is for a log that would else be lost whole. Backups then count. And if all
    that answer have rebooted, as after a power loss, the silent are taken for lost.
    """
    present = [(voter, answering[voter.host]) for voter in voters if voter.host in answering]
    unbroken = sum(now.remembers(then) for then, now in present)
    if 2 * unbroken > len(voters):
        return True
    disks = [(then, now) for then, now in present if then.disk in ("", now.disk)]
    originals = sum(then.copy in ("", now.copy) for then, now in disks)
    if len(present) < len(voters):
        return is_last_resort and not unbroken and 2 * originals > len(voters)
    remaining = len(disks) if is_last_resort or not originals else originals
    return 2 * remaining >= len(voters)
