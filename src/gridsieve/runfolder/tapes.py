"""An island's tape in a run folder: ``tape/NUMBER.tape``. records/tape.py has what is on it.

The file is a series of pieces. Each has, in bytes and little-endian:

    4, 4   the controller's index, -1 for the plant or -2 for the ``Head``; and which of its
           ``starts`` wrote it
    4      the length of what follows: whole operations, or MessagePack, in bzip2

The head comes last. A controller's pieces are in their order.
"""

import bz2
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from struct import Struct as Layout
from typing import NamedTuple

import msgspec
from msgspec import Struct

from gridsieve.records import tape
from gridsieve.runfolder import names
from gridsieve.scenario.model import Event
from gridsieve.system import folders
from gridsieve.system.unpacking import Allowance

_HEAD = -2
_LEAD = Layout("<iII")
_PIECE_BYTES = 1 << 16  # from this size on, a piece is written
_MOST_BYTES = 1 << 28  # of one piece: no ring holds more between two segments
_FREE_BYTES, _MOST_ROUND_BYTES = 1 << 20, 512  # a controller's round takes about 6, unless flooded


class Start(Struct):
    """One host's part of one of the island's epochs."""

    first_round: int
    logged: int  # its log has every row before this round, and perhaps some later ones
    ended: bool  # else its host failed, and what it ran after that is lost
    cut: int  # the first round of the next epoch


class Head(Struct):
    """With the scenario as it was planned, which the folder's has outgrown if events were added."""

    rounds: int
    open_ended: bool
    events: dict[int, Event]  # the island's, by their indexes
    starts: list[Start]
    until: int  # the tape has nothing to go by from this round on


def path(folder: Path, number: int) -> Path:
    return folder / names.TAPE / f"{number:05d}.tape"


class TapeWriter:
    def __init__(self, file: Path) -> None:
        self._file = file
        self._waiting: dict[tuple[int, int], bytearray] = defaultdict(bytearray)

    def add(self, node: int, start: int, operations: bytes) -> None:
        self._waiting[node, start] += operations
        if len(self._waiting[node, start]) >= _PIECE_BYTES:
            self._write({(node, start): self._waiting.pop((node, start))})

    def close(self, head: Head) -> None:
        self._write(self._waiting | {(_HEAD, 0): bytearray(msgspec.msgpack.encode(head))})

    def _write(self, pieces: dict[tuple[int, int], bytearray]) -> None:
        with folders.naming(self._file):
            self._file.parent.mkdir(exist_ok=True)
            with self._file.open("ab") as file:
                for key, data in pieces.items():
                    packed = bz2.compress(data, 1)
                    file.write(_LEAD.pack(*key, len(packed)) + packed)


class _Piece(NamedTuple):
    start: int
    offset: int
    size: int


class Tape:
    """Anything that is wrong with the file raises ``ValueError``, as soon as it is read."""

    def __init__(self, file: Path, nodes: int) -> None:
        self._file, self._nodes = file, nodes
        self._pieces: dict[int, list[_Piece]] = defaultdict(list)
        with file.open("rb") as stream:
            while lead := stream.read(_LEAD.size):
                if len(lead) < _LEAD.size:
                    raise ValueError("it is cut short")
                node, start, size = _LEAD.unpack(lead)
                if not size:
                    raise ValueError("a piece is empty")
                self._pieces[node].append(_Piece(start, stream.tell(), size))
                stream.seek(size, 1)
        head = b"".join(map(self._read, self._pieces.pop(_HEAD, [])[:1]))
        self.head = msgspec.msgpack.decode(head, type=Head)
        for node, pieces in self._pieces.items():
            if not -1 <= node < nodes or max(pieces).start >= len(self.head.starts):
                raise ValueError("a piece belongs to nobody")

    def require_room(self, rounds: int) -> None:
        """Raises ``ValueError`` or ``InputError`` if it unpacks to too much, for so many rounds."""
        left = _FREE_BYTES + _MOST_ROUND_BYTES * self._nodes * rounds
        allowance = Allowance(self._file)
        for piece in (piece for own in self._pieces.values() for piece in own):
            size = len(self._read(piece, min(left, _MOST_BYTES)))
            allowance.spend(piece.size, [size])
            left -= size

    def items(self, node: int) -> Iterator[tuple[Start, tape.Item]]:
        """Of a controller or the plant, each with the start of its host."""
        starts = self.head.starts
        pieces = sorted(self._pieces[node], key=lambda one: (starts[one.start].first_round, one))
        for at, own in groupby(pieces, lambda piece: piece.start):
            for item in tape.decode(map(self._read, own), self._nodes):
                if getattr(item, "round", 0) >= starts[at].cut:
                    break
                yield starts[at], item

    def _read(self, piece: _Piece, most_bytes: int = _MOST_BYTES) -> bytes:
        with self._file.open("rb") as stream:
            stream.seek(piece.offset)
            packed = stream.read(min(piece.size, _MOST_BYTES))
        try:
            data = (unpacker := bz2.BZ2Decompressor()).decompress(packed, most_bytes + 1)
        except OSError:
            raise ValueError("a piece cannot be unpacked") from None
        if len(data) > most_bytes:
            raise ValueError("unpacked, it is larger than the limit for a run of its length")
        if not unpacker.eof:
            raise ValueError("a piece is cut short")
        return data
