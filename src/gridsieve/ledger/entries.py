"""The ledger's entries, a log's segments, and their bytes in a store.

A value is ``GSLG``, the CRC-32 of the rest, and the MessagePack of its version, name and content.
A ``payload`` is the caller's, and is never looked into.
"""

from typing import Annotated, Final, TypeVar
from zlib import crc32

from msgspec import DecodeError, Meta, Raw, Struct, msgpack

from gridsieve.errors import InputError
from gridsieve.ledger.store import LEDGER, Count, Damaged, Name, Voter, WriterId

VERSION: Final = 2  # the first has no digests, and is read too
MAGIC = b"GSLG"
_LEAD = len(MAGIC) + 4

Positive = Annotated[int, Meta(ge=1, lt=1 << 32)]
Voters = Annotated[list[Voter], Meta(max_length=5)]
Content = TypeVar("Content")


class Progress(Struct, frozen=True, array_like=True):
    """How far an island has got in one epoch. Each segment of its owner repeats this."""

    island: Count
    epoch: Count
    first_segment: Count
    checkpoint: Count  # the newest segment from which the island's whole state can be rebuilt
    first_round: Count
    rounds: Count  # the first that has not been run
    orders: Count  # how many of the island's orders have been obeyed, in all epochs


class Head(Struct, frozen=True, array_like=True):
    """A ledger's first so many entries."""

    entries: Count = 0
    digest: bytes = b""


class Segment(Struct, frozen=True, tag=True, omit_defaults=True):
    progress: list[Progress]
    payload: bytes
    follows: Head = Head()  # all that its writer knew
    shrunk_after: Name | None = None  # a later segment, up to which a copy needs all that counts


class Tombstone(Struct, frozen=True, tag=True):
    """It takes the place of a log's next segment, so the log can never grow again."""

    follows: Head = Head()


class Placement(Struct, frozen=True, array_like=True):
    island: Count
    owner: WriterId
    helpers: list[WriterId] = []  # they run some of its controllers, and the owner logs for them


class _Chained(Struct, frozen=True, tag=True, kw_only=True):
    follows: Head = Head()  # all entries before it


class _Entry(_Chained, frozen=True):
    author: WriterId


class Start(_Entry, frozen=True):
    """Entry 0. Its author's id is the run's."""

    terms: dict[str, str]  # what all hosts must agree on, such as digests of the user's files
    sizes: Annotated[list[Positive], Meta(max_length=100_000)]  # each island's controllers
    spread: Positive = 1  # the hosts that are to share an island
    voters: Voters = []


class Join(_Entry, frozen=True):
    voter: Voter
    capacity: Positive  # the controllers that it can run at full pace
    keepers: Voters = []  # the voters on its first segment
    index: Count = 0  # among the hosts of its command line
    name: str = ""  # of its machine, as it stands there


class Order(_Entry, frozen=True):
    id: str
    islands: list[Count]
    payload: bytes


class Takeover(_Entry, frozen=True):
    """An island that still has an owner moves once that has released it, or is fenced."""

    placements: list[Placement]


class Break(_Entry, frozen=True):
    """An island's first break of a promise. It is entered before anybody is shown it."""

    island: Count
    promise: str
    round: Count
    payload: bytes = b""
    end: Count = 0  # so many of its author's segments were confirmed


class Release(_Entry, frozen=True):
    """The author has stopped these islands. ``reached`` is from its segment ``end - 1``."""

    end: Count
    reached: list[Progress]


class End(_Entry, frozen=True):
    """As ``Release``, for islands that have run their last round and logged their outcome."""

    end: Count
    reached: list[Progress]


class Decline(_Entry, frozen=True):
    """The author has no room to own or help with these islands, beside any that it runs."""

    islands: list[Count]


class Abandon(_Entry, frozen=True):
    """The store has lost what these islands go on from. The verdict need not wait for them."""

    islands: list[Count]


class Fence(_Entry, frozen=True):
    """The writer's log has its tombstone at ``end``. One that leaves enters this itself.

    So does one whose log has lost its keepers. It needs no tombstone, as it publishes no more.
    """

    writer: WriterId
    end: Count
    reached: list[Progress]


class Strand(_Entry, frozen=True):
    """The writer is silent, and its log cannot be fenced. The verdict need not wait for it."""

    writer: WriterId


class Note(_Entry, frozen=True):
    """A small fact that all hosts must know. The protocol does not look into it."""

    topic: str
    payload: bytes


class ChangeVoters(_Entry, frozen=True):
    voters: Voters  # on all later entries


class Verdict(_Entry, frozen=True):
    """The last entry. It rests on the segments that the entries before it name."""

    payload: bytes


Entry = (
    Start
    | Join
    | Order
    | Takeover
    | Break
    | Release
    | End
    | Decline
    | Abandon
    | Fence
    | Strand
    | Note
    | ChangeVoters
    | Verdict
)

_ENVELOPE = msgpack.Decoder(tuple[int, Name, Raw])
_ENTRY: msgpack.Decoder[Entry] = msgpack.Decoder(Entry)
_SEGMENT: msgpack.Decoder[Segment | Tombstone] = msgpack.Decoder(Segment | Tombstone)


def encode(name: Name, content: Entry | Segment | Tombstone) -> bytes:
    body = msgpack.encode((VERSION, name, content))
    name.check_size(_LEAD + len(body))
    return _lead(body) + body


def decode_entry(number: int, value: bytes) -> Entry:
    return _decode(Name(LEDGER, number), value, _ENTRY)


def decode_segment(name: Name, value: bytes) -> Segment | Tombstone:
    return _decode(name, value, _SEGMENT)


def is_intact(value: bytes) -> bool:
    return value[:_LEAD] == _lead(memoryview(value)[_LEAD:])


def _decode(name: Name, value: bytes, decoder: "msgpack.Decoder[Content]") -> Content:
    name.check_size(len(value))
    if not is_intact(value):
        raise Damaged(f"{name} in the store is damaged, or was not written by gridsieve")
    try:
        version, written_as, content = _ENVELOPE.decode(memoryview(value)[_LEAD:])
        if not 1 <= version <= VERSION:
            raise InputError(f"the store has version {version}, and this gridsieve reads {VERSION}")
        if written_as != name:
            raise Damaged(f"{name} in the store is a copy of {written_as}")
        return decoder.decode(content)
    except (DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Damaged(f"{name} in the store cannot be read: {str(error)[:200]}") from None


def _lead(body: bytes | memoryview) -> bytes:
    return MAGIC + crc32(body).to_bytes(4)
