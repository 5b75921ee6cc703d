"""One host's knowledge of the operator's orders: a state machine without I/O, clock or threads.

Events merge as a set, and of two stops the earlier stands. An event is *safe* once two hosts have
synced it, or on one machine that one. A host obeys it once its own disk says that it is safe, so
it obeys it again after any restart on that disk.

Its caller does two things, in any order and as often as it likes: it syncs what is ``unsaved``,
and it swaps offers with each host that it ``owes`` one. Offers may be lost, late or repeated.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import Struct

from gridsieve.records.orders import Copy, EventId, Injected, Stop
from gridsieve.scenario.model import Event

SAFE_DISKS = 2
_CHANGES_AT_ONCE = 1024


class Offer(Struct, frozen=True):
    """Some of a book's changes, and how far that book has read the receiver's."""

    book: int = 0  # names the sender's, which is new at each of its starts
    span: tuple[int, int] = (0, 0)  # of its changes
    total: int = 0
    copies: list[Copy] = []
    stop: Stop | None = None
    read_book: int = 0
    read: int = 0
    missed: frozenset[EventId] = frozenset()


@dataclass
class _Peer:
    """What its last offer said, and how many of its changes are here."""

    book: int = 0
    total: int = 0
    read_here: int = 0
    read_there: int = 0
    stop: Stop | None = None


class OrderBook:
    """``name`` is a number above 0 that no other start of this host has had."""

    def __init__(self, host: int, hosts: int, name: int) -> None:
        self.known: list[Injected] = []  # in the order of their arrival
        self.ready: list[Injected] = []  # to be obeyed, in the order in which they became so
        self.withdrawn: dict[EventId, Injected] = {}  # never to be ready; only on one machine
        self.missed: set[EventId] = set()  # they were over on each host that was to act
        self.stop: Stop | None = None
        self.needed = min(hosts, SAFE_DISKS)
        self._host = host
        self._name = name
        self._counter = 0
        self._copies: dict[EventId, Copy] = {}
        self._saved: dict[EventId, bool] = {}  # whether this disk says that it is safe
        self._unsaved: dict[EventId, None] = {}
        self._changes: list[EventId | None] = []  # None only asks for an answer
        self._peers: dict[int, _Peer] = defaultdict(_Peer)

    def add_stop(self, stop: Stop | None) -> None:
        self.stop = min(filter(None, (self.stop, stop)), default=None)

    def add_event(self, event: Event, incarnation: int) -> Injected:
        injected = Injected(EventId(self._counter + 1, self._host, incarnation), event)
        self._learn(Copy(injected))
        return injected

    def is_safe(self, id: EventId) -> bool:
        return self._has_enough(self._copies[id])

    @property
    def is_settled(self) -> bool:
        """Whether this disk says of each known event that it is safe."""
        return len(self.ready) == len(self.known)

    def unsaved(self) -> list[Copy]:
        """What to sync next. Each copy counts this disk."""
        copies = (self._copies[id] for id in self._unsaved)
        return [Copy(copy.injected, copy.disks | {self._host}) for copy in copies]

    def saved(self, copies: Iterable[Copy]) -> None:
        """These are on this host's disk: they have just been synced, or were found at a start."""
        for copy in sorted(copies, key=lambda copy: copy.injected.rank):
            id = copy.injected.id
            if not self._saved.get(id):
                self._saved[id] = self._has_enough(copy)
                if self._saved[id] and id not in self.withdrawn:
                    self.ready.append(copy.injected)
            self._learn(copy)

    def ask(self) -> int:
        """Owe every host an offer. Returns the question, for ``has_answered``."""
        self._changes.append(None)
        return len(self._changes)

    def has_answered(self, host: int, question: int) -> bool:
        """Whether all is here that the host knew after the question was asked."""
        peer = self._peers[host]
        return peer.read_there >= question and peer.read_here >= peer.total

    def has_a_stop(self, host: int) -> bool:
        return self._peers[host].stop is not None

    def owes(self, host: int) -> bool:
        peer = self._peers[host]
        return not self.has_answered(host, len(self._changes)) or peer.stop != self.stop

    def offer(self, host: int) -> Offer:
        peer = self._peers[host]
        changes = self._changes[peer.read_there : peer.read_there + _CHANGES_AT_ONCE]
        return Offer(
            book=self._name,
            span=(peer.read_there, peer.read_there + len(changes)),
            total=len(self._changes),
            copies=[self._copies[id] for id in dict.fromkeys(changes) if id is not None],
            stop=self.stop,
            read_book=peer.book,
            read=peer.read_here,
            missed=frozenset(self.missed),
        )

    def take(self, host: int, offer: Offer) -> None:
        if offer.book != self._peers[host].book:
            self._peers[host] = _Peer(offer.book)
        peer, (first, until) = self._peers[host], offer.span
        if first <= peer.read_here:
            peer.read_here = max(peer.read_here, until)
        peer.total, peer.stop = max(peer.total, offer.total), offer.stop
        peer.read_there = offer.read if offer.read_book == self._name else 0
        self.add_stop(offer.stop)
        self.missed |= offer.missed
        for copy in offer.copies:
            self._learn(copy)

    def _has_enough(self, copy: Copy) -> bool:
        return len(copy.disks) >= self.needed

    def _learn(self, copy: Copy) -> None:
        """Further disks of a safe event are no news, so each event changes at most three times."""
        id, injected = copy.injected.id, copy.injected
        if (old := self._copies.get(id)) is None:
            self.known.append(injected)
            self._counter = max(self._counter, id.counter)
        if old is None or not (self._has_enough(old) or copy.disks <= old.disks):
            self._copies[id] = Copy(injected, copy.disks | (old.disks if old else frozenset()))
            self._changes.append(id)
        if id in self._saved and self._saved[id] == self.is_safe(id):
            self._unsaved.pop(id, None)
        else:
            self._unsaved[id] = None
