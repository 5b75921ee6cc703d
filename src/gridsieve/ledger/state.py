"""What a ledger's entries add up to, and which entry may come next. There is no I/O here."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from hashlib import blake2b
from itertools import chain
from typing import NamedTuple

from gridsieve.errors import InputError
from gridsieve.ledger.entries import (
    Abandon,
    Break,
    ChangeVoters,
    Decline,
    End,
    Entry,
    Fence,
    Head,
    Join,
    Note,
    Order,
    Placement,
    Progress,
    Release,
    Start,
    Strand,
    Takeover,
    Verdict,
    decode_entry,
    encode,
)
from gridsieve.ledger.store import LEDGER, Damaged, Name, Voter

VOTERS = 5  # on an entry
KEEPERS = 3  # the voters on a segment
_DIGEST_BYTES = 12


class Refused(InputError):
    """This entry cannot follow those that the ledger has."""


class Span(NamedTuple):
    """The segments and rounds of one epoch that count. What its owner did later is void."""

    writer: str
    end: int  # the first segment that does not count
    reached: Progress

    @property
    def segments(self) -> range:
        return range(self.reached.first_segment, self.end)

    @property
    def rounds(self) -> range:
        return range(self.reached.first_round, self.reached.rounds)


@dataclass
class Island:
    size: int
    epoch: int = -1
    owner: str | None = None
    helpers: list[str] = field(default_factory=list)
    successor: Placement | None = None
    spans: list[Span] = field(default_factory=list)  # of the closed epochs that logged anything
    orders: list[Order] = field(default_factory=list)
    breaks: dict[str, Break] = field(default_factory=dict)  # by promise
    ended: bool = False  # at the verdict, one that has not is lost with its owner's log
    abandoned: bool = False

    @property
    def is_over(self) -> bool:
        return self.ended or self.abandoned


@dataclass
class Writer:
    join: Join
    joined: int  # the number of that entry
    live: bool = True  # neither fenced nor stranded
    end: int | None = None  # the number of its tombstone, once it is fenced
    named: int = 0  # so many of its segments are confirmed, by the entries
    owns: set[int] = field(default_factory=set)
    helps: set[int] = field(default_factory=set)
    full_with: set[int] = field(default_factory=set)  # the islands that it ran when it declined any
    has_no_room: bool = False  # it declined, and ran none. It is asked again once a host has gone.

    @property
    def runs(self) -> set[int]:
        return self.owns | self.helps

    @property
    def is_full(self) -> bool:
        """Until it has given up one of those."""
        return bool(self.full_with) or self.has_no_room

    def give_up(self, island: int) -> None:
        self.owns.discard(island)
        self.helps.discard(island)
        if island in self.full_with:
            self.full_with = set()

    @property
    def id(self) -> str:
        return self.join.author

    @property
    def host(self) -> str:
        return self.join.voter.host

    @property
    def index(self) -> int:
        return self.join.index

    @property
    def name(self) -> str:
        return self.join.name


class Ledger:
    """The entries that one host has read so far. They may be behind the store, but never wrong."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.values: list[bytes] = []  # the same, as the store has them
        self._heads = [Head()]  # by the number of entries
        self.islands: list[Island] = []
        self.writers: dict[str, Writer] = {}
        self.orders: dict[str, Order] = {}
        self.notes: dict[str, list[Note]] = {}  # by topic
        self.vacant: set[int] = set()  # the islands that wait for an owner
        self.verdict: Verdict | None = None
        self.regrouped = 0  # so many entries, up to the last that changed the writers or voters
        self.voters: list[list[Voter]] = [[]]  # by entry, up to the next one
        self._ring: list[tuple[str, str]] = []  # the host and id of each writer that is not fenced

    def __len__(self) -> int:
        return len(self.entries)

    @property
    def start(self) -> Start:
        first = self.entries[0]
        assert isinstance(first, Start)
        return first

    @property
    def head(self) -> Head:
        return self._heads[-1]

    def has_passed(self, head: Head) -> bool:
        """Whether this ledger begins with those entries."""
        return self._heads[head.entries : head.entries + 1] == [head]

    def is_live(self, writer: str) -> bool:
        return writer in self.writers and self.writers[writer].live

    def live(self, host: str = "") -> Iterator[Writer]:
        """Around the ring of hosts, from this one on."""
        first, count = bisect_left(self._ring, (host, "")), len(self._ring)
        ring = (self.writers[self._ring[at % count][1]] for at in range(first, first + count))
        return (writer for writer in ring if writer.live)

    def before(self, writer: Writer) -> Iterator[Writer]:
        """The others that are not fenced, backward around the ring."""
        own = bisect_left(self._ring, (writer.host, writer.id))
        return (self.writers[self._ring[own - back][1]] for back in range(1, len(self._ring)))

    def on_host(self, host: str) -> list[Writer]:
        """Those that are not fenced."""
        first, end = (bisect_left(self._ring, (name, "")) for name in (host, host + "\0"))
        return [self.writers[id] for _, id in self._ring[first:end]]

    def heir(self, writer: Writer) -> Writer | None:
        """A later start on the same host."""
        starts = (one for one in self.on_host(writer.host) if one.live)
        latest = max([writer, *starts], key=lambda one: one.joined)
        return None if latest is writer else latest

    def wanted_voters(self) -> list[Voter]:
        """Live ones if there are enough. They never become fewer, so no lone disk decides."""
        return _on_distinct_hosts(VOTERS, self._newest(""), self.voters[-1])

    def keepers(self, host: str, own: Iterable[Voter] = ()) -> list[Voter]:
        """Who is to hold the logs that were written on this host."""
        return _on_distinct_hosts(KEEPERS, own, self._newest(host), self.voters[-1])

    def may_idle(self, writer: Writer) -> bool:
        """Whether it may decline all its islands, and stay for its vote and its copies.

        Not if it has just come for them, as no host has gone since, or if no other has any room.
        """
        later = (one for one in self.entries[writer.joined :] if isinstance(one, Fence | Strand))
        has_stood_by = any(self.writers[one.writer].host != writer.host for one in later)
        others = (one for one in self.live() if one.host != writer.host)
        return has_stood_by and not all(one.has_no_room for one in others)

    def is_over(self) -> bool:
        """Whether the verdict has nothing left to wait for."""
        return bool(self.entries) and not self.vacant and not any(w.owns for w in self.live())

    def check(self, entry: Entry) -> None:
        if (objection := self._objection(entry)) is not None:
            raise Refused(objection)

    def apply(self, entry: Entry, value: bytes = b"") -> None:
        self.check(entry)
        voters = self.voters[-1]
        if isinstance(entry, Break | Release | End):
            author = self.writers[entry.author]
            author.named = max(author.named, entry.end)
        match entry:
            case Start():
                self.islands = [Island(size) for size in entry.sizes]
                self.vacant, voters = set(range(len(entry.sizes))), entry.voters
            case Join():
                self.writers[entry.author] = Writer(entry, len(self))
                insort(self._ring, (entry.voter.host, entry.author))
            case Order():
                self.orders[entry.id] = entry
                for island in entry.islands:
                    self.islands[island].orders.append(entry)
            case Takeover():
                for placement in entry.placements:
                    self._place(placement)
            case Break():
                self.islands[entry.island].breaks[entry.promise] = entry
            case Release() | End():
                for progress in entry.reached:
                    self.islands[progress.island].ended = isinstance(entry, End)
                    self._close(progress.island, Span(entry.author, entry.end, progress))
            case Decline():
                self._decline(self.writers[entry.author], entry.islands)
            case Abandon():
                for number in entry.islands:
                    self.islands[number].abandoned = True
                    self._close(number, None)
            case Fence():
                self._fence(self.writers[entry.writer], entry)
            case Strand():
                self._retire(self.writers[entry.writer])
            case Note():
                self.notes.setdefault(entry.topic, []).append(entry)
            case ChangeVoters():
                voters = entry.voters
            case Verdict():
                self.verdict = entry
        self.values.append(value or encode(Name(LEDGER, len(self)), entry))
        digest = blake2b(self.head.digest + self.values[-1], digest_size=_DIGEST_BYTES).digest()
        self._heads.append(Head(len(self.values), digest))
        self.entries.append(entry)
        self.voters.append(voters)
        if isinstance(entry, Join | Fence | Strand | ChangeVoters):
            self.regrouped = len(self)

    def learn(self, number: int, value: bytes) -> None:
        """Apply what a store holds, unless that has been done meanwhile."""
        if number == len(self):
            try:
                self.apply(decode_entry(number, value), value)
            except Refused as error:
                raise Damaged(f"entry {number} of the ledger is impossible: {error}") from None

    def is_current(self, writer: str, progress: Progress) -> bool:
        """Whether it tells of an epoch that this writer still owns."""
        owns = progress.island in self.writers[writer].owns
        return owns and self.islands[progress.island].epoch == progress.epoch

    def has_obeyed(self, progress: Progress) -> bool:
        return progress.orders >= len(self.islands[progress.island].orders)

    def _objection(self, entry: Entry) -> str | None:
        if self.verdict is not None:
            return "the run has its verdict"
        if entry.follows.entries and entry.follows != self.head:
            return "it follows other entries, as in a copy of the run that went on by itself"
        if isinstance(entry, Start):
            return "the run has begun" if self.entries else None
        if not self.entries:
            return "the run has not begun"
        if isinstance(entry, Join):
            return "this writer has joined before" if entry.author in self.writers else None
        if not self.is_live(entry.author):
            return "its author is not, or no longer, part of the run"
        match entry:
            case Order() if entry.id in self.orders:
                return "this order has been entered"
            case Order():
                return self._unless_running(entry.islands)
            case Takeover():
                crews = (one for new in entry.placements for one in (new.owner, *new.helpers))
                if not all(map(self.is_live, crews)):
                    return "it gives an island to a writer that is not part of the run"
                return self._unless_running([new.island for new in entry.placements])
            case Break() if entry.island not in self.writers[entry.author].owns:
                return "its author does not own that island"
            case Break() if entry.promise in self.islands[entry.island].breaks:
                return "that promise has been broken before"
            case Release() | End():
                return self._unless_closing(entry)
            case Decline() if not self.writers[entry.author].runs >= {*entry.islands}:
                return "its author does not run those islands"
            case Abandon() if not self.writers[entry.author].owns >= {*entry.islands}:
                return "its author does not own those islands"
            case Decline() | Abandon():
                return self._unless_running(entry.islands)
            case Fence() | Strand() if entry.writer not in self.writers:
                return "there is no such writer"
            case Fence() if self.writers[entry.writer].end is not None:
                return "that writer has been fenced"
            case Fence():
                current = [one for one in entry.reached if self.is_current(entry.writer, one)]
                return self._unless_continuing(current, entry.end)
            case Strand() if not self.is_live(entry.writer):
                return "that writer has been given up"
            case ChangeVoters() if len(entry.voters) < len(self.voters[-1]):
                return "the voters would become fewer"
            case Verdict() if not self.is_over():
                return "an island has not ended"
        return None

    def _unless_running(self, islands: list[int]) -> str | None:
        if not islands or len(set(islands)) < len(islands) or max(islands) >= len(self.islands):
            return "it must name one or more of the run's islands, each once"
        if ended := [island for island in islands if self.islands[island].is_over]:
            return f"island {ended[0]} has ended"
        return None

    def _unless_closing(self, entry: Release | End) -> str | None:
        for progress in entry.reached:
            if not self.is_current(entry.author, progress):
                return "its author does not own that epoch"
            if isinstance(entry, End) and not self.has_obeyed(progress):
                return "an order has not been obeyed"
        islands = [progress.island for progress in entry.reached]
        return self._unless_running(islands) or self._unless_continuing(entry.reached, entry.end)

    def _unless_continuing(self, reached: list[Progress], end: int) -> str | None:
        for progress in reached:
            island = self.islands[progress.island]
            before = island.spans[-1].rounds.stop if island.spans else 0
            if not before <= progress.first_round <= progress.rounds:
                return "a round would count twice"
            if not progress.first_segment <= progress.checkpoint < end:
                return "it names segments that do not count"
        return None

    def _place(self, placement: Placement) -> None:
        island = self.islands[placement.island]
        if island.owner is not None:
            island.successor = placement
            return
        island.epoch += 1
        island.owner = placement.owner
        island.helpers = [helper for helper in placement.helpers if self.is_live(helper)]
        self.vacant.discard(placement.island)
        self.writers[placement.owner].owns.add(placement.island)
        for helper in island.helpers:
            self.writers[helper].helps.add(placement.island)

    def _close(self, number: int, span: Span | None) -> None:
        island = self.islands[number]
        assert island.owner is not None
        for id in island.owner, *island.helpers:
            self.writers[id].give_up(number)
        successor = island.successor
        island.owner, island.helpers, island.successor = None, [], None
        if span is not None:
            island.spans.append(span)
        if island.is_over:
            return
        if successor is not None and self.is_live(successor.owner):
            self._place(successor)
        else:
            self.vacant.add(number)

    def _decline(self, writer: Writer, islands: list[int]) -> None:
        """The owner of an island that loses a helper releases it, for another crew."""
        for number in islands:
            if number in writer.owns:
                self._close(number, None)
            else:
                self.islands[number].helpers.remove(writer.id)
                writer.give_up(number)
        writer.full_with, writer.has_no_room = writer.runs, not writer.runs

    def _fence(self, writer: Writer, entry: Fence) -> None:
        """Its heir gets its islands, since their stores may be on that host's disk."""
        self._retire(writer)
        self._ring.remove((writer.host, writer.id))
        writer.end, heir = entry.end, self.heir(writer)
        current = (one for one in entry.reached if self.is_current(writer.id, one))
        spans = {one.island: Span(writer.id, entry.end, one) for one in current}
        for number in sorted(writer.owns):
            island = self.islands[number]
            if heir is not None:
                helpers = [helper for helper in island.helpers if helper != heir.id]
                island.successor = Placement(number, heir.id, helpers)
            self._close(number, spans.get(number))

    def _retire(self, writer: Writer) -> None:
        """The controllers that it helped with restart on its heir, or on the rest of their crew."""
        writer.live, heir = False, self.heir(writer)
        for number in writer.helps:
            island = self.islands[number]
            island.helpers = [helper for helper in island.helpers if helper != writer.id]
            if heir is not None and heir.id not in (island.owner, *island.helpers):
                island.helpers.append(heir.id)
                heir.helps.add(number)
        writer.helps = set()
        for other in self.live() if heir is None else ():
            other.has_no_room = False

    def _newest(self, host: str) -> Iterator[Voter]:
        """Each host's latest live start, around the ring."""
        return (writer.join.voter for writer in self.live(host) if self.heir(writer) is None)


def _on_distinct_hosts(count: int, *candidates: Iterable[Voter]) -> list[Voter]:
    chosen: dict[str, Voter] = {}
    for voter in chain(*candidates):
        chosen.setdefault(voter.host, voter)
        if len(chosen) == count:
            break
    return sorted(chosen.values(), key=lambda voter: voter.host)
