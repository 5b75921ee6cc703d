"""Anti-entropy: records spread over each link for as long as its two ends' digests differ.

Each end then lists the topics and versions that it holds, and sends what the other's list lacks,
in pieces. That needs no memory of the link, so it is the same after any restart: a node that lost
its disk gets its own signed words back, and need take nobody else's.
"""

import struct
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.isolation import Isolation
from gridsieve.control.records import LARGEST_RECORD_BYTES, ORDER_BYTES, Record, topic_of
from gridsieve.control.seal import TAG_BYTES
from gridsieve.control.site import Site

_PAGE: Final = struct.Struct("<HHB")  # the first and last topic that it covers, and its entries
_ENTRY: Final = struct.Struct("<HQ")  # a topic and its version
_PIECE: Final = struct.Struct("<8sBBH")  # the start of the record, piece, of how many, its length
_LAST_TOPIC: Final = 0xFFFF
_PAGE_ENTRIES: Final = 19
_PIECE_BYTES: Final = 384
_MOST_PIECES: Final = LARGEST_RECORD_BYTES // _PIECE_BYTES + 1
_PIECES_PER_DATAGRAM: Final = 2  # which bounds the signature checks that a liar can ask for
_MOST_UNFINISHED: Final = 64
LEAST_ROOM_BYTES: Final = _PAGE.size + _PAGE_ENTRIES * _ENTRY.size + _PIECE.size + _PIECE_BYTES

_RESEND_ROUNDS: Final = 3
_SILENT_ROUNDS: Final = 17
# A joining node waits for a silent neighbor, for the next record, and in all. No finite wait is
# sure, since a dead neighbor and a delayed one look the same (journal/coming-back.md).
_AWAIT_SILENT_ROUNDS: Final = 30
_AWAIT_RECORD_ROUNDS: Final = 2 * _AWAIT_SILENT_ROUNDS
_AWAIT_ALL_ROUNDS: Final = 2 * _AWAIT_RECORD_ROUNDS
_NEVER: Final = -1_000_000


@final
class Debt:
    """A record that a neighbor lacks."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.due_at: i64 = 0
        self.piece: i64 = 0  # the next to send


@final
class Peer:
    def __init__(self, index: i64) -> None:
        self.index = index
        self.heard_at: i64 = _NEVER
        self.digest: i64 = 0
        self.offers_nothing = False  # under that digest, it has listed all and nothing was news
        self.debts: dict[int, Debt] = {}  # by topic
        self.unfinished: dict[bytes, list[bytes]] = {}


@final
class Exchange:
    def __init__(self, site: Site, isolation: Isolation) -> None:
        self._me = site.index
        self._isolation = isolation
        self._peers = [Peer(index) for index in site.neighbors]
        self._digest = isolation.digest
        self._shown = dict(isolation.records)
        self._pages = _pages(self._shown)
        self._unsealed_at: i64 = _NEVER
        self._woke_at: i64 = 0
        self._linked_at: i64 = _NEVER  # the first round since then in which a neighbor was heard
        self._busy_at: i64 = _NEVER  # the last in which something was left to sync

    def receive(self, round: i64, slot: i64, digest: i64, data: bytes) -> None:
        """Take the digest and the records of a neighbor's newest datagram."""
        peer = self._peers[slot]
        first_in_round = peer.heard_at != round
        peer.heard_at = round
        if digest != peer.digest:
            peer.digest, peer.offers_nothing = digest, False
        if data and first_in_round:
            try:
                self._read(peer, data)
            except struct.error:
                return

    def unsealed(self, round: i64, datagram: bytes) -> None:
        """A datagram whose MAC fails may end in the order that changed the link's key."""
        if self._unsealed_at != round:
            self._unsealed_at = round
            self._isolation.hear(datagram[-ORDER_BYTES - TAG_BYTES : -TAG_BYTES])

    def fill(self, round: i64, slot: i64, room: i64) -> bytes:
        """What to send a neighbor in this round, at the very end of the datagram's body."""
        peer = self._peers[slot]
        if self._digest != self._isolation.digest:
            self._refresh()
        if round - peer.heard_at > _SILENT_ROUNDS:
            order = self._shown.get(topic_of(self._me, self._me))
            return b"" if order is None else _PAGE.pack(1, 0, 0) + _piece(order.signed, 0)
        if peer.digest == self._digest:
            if peer.debts:
                peer.debts.clear()
            return b""
        data = self._pages[round % len(self._pages)]
        for _ in range(_PIECES_PER_DATAGRAM):
            debt = self._next_debt(round, peer)
            piece = b"" if debt is None else _piece(debt.record.signed, debt.piece)
            if debt is None or len(data) + len(piece) > room:
                break
            data += piece
            debt.piece = (debt.piece + 1) % _count(debt.record.signed)
            if debt.piece == 0:
                debt.due_at = round + _RESEND_ROUNDS
        return data

    def wake(self, round: i64) -> None:
        """After a start or a pause, nothing that the neighbors have said is current."""
        self._woke_at, self._linked_at = round, _NEVER
        for peer in self._peers:
            peer.heard_at = _NEVER

    def caught_up(self, round: i64) -> bool:
        """Call in each round of joining: whether the neighbors have handed over all they hold."""
        isolation = self._isolation
        heard = awaited = silent = False
        for peer in self._peers:
            if isolation.isolated[peer.index] or isolation.pending[peer.index]:
                continue
            if round - peer.heard_at > _SILENT_ROUNDS:
                silent = True
                continue
            heard = True
            awaited |= not (peer.offers_nothing or peer.digest in (0, isolation.digest))
        if silent and not heard:
            self._linked_at = _NEVER
            return False
        if self._linked_at == _NEVER:
            self._linked_at = self._busy_at = round
        if not isolation.commits.settled() and not isolation.commits.failing:
            self._busy_at = round
        elif not awaited and not (silent and round - self._woke_at < _AWAIT_SILENT_ROUNDS):
            return True
        return (
            round - self._busy_at >= _AWAIT_RECORD_ROUNDS
            or round - self._linked_at >= _AWAIT_ALL_ROUNDS
        )

    def _refresh(self) -> None:
        """Owe each neighbor what is new here, without waiting for its list."""
        records = self._isolation.records
        for peer in self._peers:
            peer.debts = {
                topic: debt
                for topic, debt in peer.debts.items()
                if records.get(topic) is debt.record
            }
            for topic, record in records.items():
                if self._shown.get(topic) is not record:
                    peer.debts[topic] = Debt(record)
        self._digest = self._isolation.digest
        self._shown = dict(records)
        self._pages = _pages(records)

    def _read(self, peer: Peer, data: bytes) -> None:
        first, last, count = _PAGE.unpack_from(data)
        at: int = _PAGE.size + count * _ENTRY.size
        listed: dict[int, int] = dict(_ENTRY.iter_unpack(data[_PAGE.size : at]))
        for _ in range(_PIECES_PER_DATAGRAM):
            if at >= len(data):
                break
            label, number, pieces, length = _PIECE.unpack_from(data, at)
            at += _PIECE.size + length
            if number < pieces <= _MOST_PIECES and length <= _PIECE_BYTES:
                self._assemble(peer, label + bytes([pieces]), number, data[at - length : at])
        if self._digest != self._isolation.digest:
            self._refresh()
        for topic, record in self._shown.items():
            if not first <= topic <= last:
                continue
            if listed.get(topic, -1) >= record.version:
                peer.debts.pop(topic, None)
            elif topic not in peer.debts:
                peer.debts[topic] = Debt(record)
        if (first, last) == (0, _LAST_TOPIC):
            lacks = self._isolation.lacks
            peer.offers_nothing = not any(lacks(topic, listed[topic]) for topic in listed)

    def _assemble(self, peer: Peer, label: bytes, number: int, piece: bytes) -> None:
        if len(peer.unfinished) >= _MOST_UNFINISHED:
            peer.unfinished.clear()
        pieces = peer.unfinished.setdefault(label, [b""] * label[-1])
        pieces[number] = piece
        if all(pieces):
            self._isolation.hear(b"".join(peer.unfinished.pop(label)))

    def _next_debt(self, round: i64, peer: Peer) -> Debt | None:
        """The longest due. Orders go first, as all else depends on them, then the peer's own."""
        due = [debt for debt in peer.debts.values() if debt.due_at <= round]
        if not due:
            return None
        return min(
            due,
            key=lambda debt: (
                not debt.record.is_order,
                debt.due_at,
                debt.record.accuser != peer.index,
                debt.record.mark % (257 + self._me),  # so that its neighbors send different ones
            ),
        )


def _count(signed: bytes) -> i64:
    return (len(signed) + _PIECE_BYTES - 1) // _PIECE_BYTES


def _piece(signed: bytes, number: i64) -> bytes:
    piece = signed[number * _PIECE_BYTES : (number + 1) * _PIECE_BYTES]
    return _PIECE.pack(signed, number, _count(signed), len(piece)) + piece


def _pages(records: dict[int, Record]) -> list[bytes]:
    """The list of these records, in pages that cover all topics between them."""
    topics = sorted(records)
    pages = []
    for start in range(0, max(len(topics), 1), _PAGE_ENTRIES):
        end = start + _PAGE_ENTRIES
        first = topics[start] if start else 0
        last = topics[end] - 1 if end < len(topics) else _LAST_TOPIC
        entries = [_ENTRY.pack(topic, records[topic].version) for topic in topics[start:end]]
        pages.append(_PAGE.pack(first, last, len(entries)) + b"".join(entries))
    return pages
