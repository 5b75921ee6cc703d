"""Joins what a host's cells have recorded into one segment, so that more cells cost no requests."""

from collections.abc import Iterable, Mapping
from threading import Lock
from typing import NamedTuple

from gridsieve.engine.cluster.seat import Seat
from gridsieve.ledger.log import Report
from gridsieve.records.payload import Payload


class Piece(NamedTuple):
    """One cell's part of a segment."""

    frames: list[bytes]
    reports: list[Report]
    outcomes: Mapping[int, bytes] = {}  # by island


class Outbox:
    """Safe for any thread. A piece waits for other cells' only until its own has the next."""

    def __init__(self, seat: Seat) -> None:
        self._seat, self._lock = seat, Lock()
        self._running: set[object] = set()  # the cells whose next piece is soon to come
        self._waiting: dict[object, Piece] = {}

    def put(self, cell: object, piece: Piece) -> None:
        """For a cell that runs rounds."""
        with self._lock:
            self._add(cell, piece)
            self._running.add(cell)
            if self._running <= self._waiting.keys():
                self._cut()

    def send(self, cell: object, piece: Piece) -> int:
        """At once. Returns the number of its segment."""
        with self._lock:
            self._add(cell, piece)
            self._running.discard(cell)
            return self._cut()

    def _add(self, cell: object, piece: Piece) -> None:
        if cell in self._waiting:
            self._cut()
        self._waiting[cell] = piece

    def _cut(self) -> int:
        pieces, self._waiting = self._waiting.values(), {}
        return self._seat.cut(_payload(pieces), [one for own in pieces for one in own.reports])


def _payload(pieces: Iterable[Piece]) -> bytes:
    payload = Payload([], {})
    for piece in pieces:
        payload.frames.extend(piece.frames)
        payload.outcomes.update(piece.outcomes)
    return payload.encode()
