"""Carries notices over one link, in pieces, for as long as the two ends' digests differ."""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.fields import Malformed
from gridsieve.census.ledger import Shelf
from gridsieve.census.notice import LARGEST_NOTICE
from gridsieve.census.packet import Packet

_PIECE: Final = 600  # bytes; fits beside the largest message
_LABEL: Final = 8  # the start of the notice's signature, which tells notices apart
_HEAD: Final = _LABEL + 2  # the label, the piece's number, and how many there are
_MOST_PIECES: Final = LARGEST_NOTICE // _PIECE + 1
_MOST_OPEN: Final = 64


@final
class Courier:
    def __init__(self, own: Shelf, held: Shelf) -> None:
        self.own = own
        self.held = held
        self.their_copy: i64 = 0  # the digest of what the neighbor keeps for this node
        self.their_own: i64 = 0
        self.turn: i64 = 0
        self.open: dict[bytes, list[bytes]] = {}

    def agreed(self) -> bool:
        return self.their_copy == self.own.digest

    def fill(self, packet: Packet, deliver: bool) -> None:
        packet.own_digest = self.own.digest
        packet.held_digest = self.held.digest
        if not deliver or (self.agreed() and self.their_own == self.held.digest):
            return
        notices = [] if self.agreed() else list(self.own.notices.values())
        if self.their_own != self.held.digest:
            notices += self.held.notices.values()
        pieces = [piece for notice in notices for piece in pieces_of(notice.signed)]
        if pieces:
            self.turn += 1
            packet.notice = pieces[self.turn % len(pieces)]

    def assemble(self, piece: bytes) -> bytes | None:
        """A whole notice, once this piece completes one. Its signature is yet to be checked."""
        if len(piece) <= _HEAD or not piece[_LABEL] < piece[_LABEL + 1] <= _MOST_PIECES:
            raise Malformed("a piece of a notice is out of place")
        if len(self.open) >= _MOST_OPEN:
            self.open.clear()
        count = piece[_LABEL + 1]
        label = piece[:_LABEL] + piece[_LABEL + 1 : _HEAD]
        parts = self.open.setdefault(label, [b""] * count)
        parts[piece[_LABEL]] = piece[_HEAD : _HEAD + _PIECE]
        return b"".join(self.open.pop(label)) if all(parts) else None


def pieces_of(signed: bytes) -> list[bytes]:
    count = (len(signed) + _PIECE - 1) // _PIECE
    label = signed[:_LABEL]
    return [label + bytes([i, count]) + signed[i * _PIECE : (i + 1) * _PIECE] for i in range(count)]
