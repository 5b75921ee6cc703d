"""Copy a guest's logs to host 0 while they grow, and its stores at the end.

So a host that is lost for good has still left its records up to then. Taking a piece twice does
no harm, and a row that host 0 holds is never replaced: after a power loss a guest has holes
where host 0 has rows.
"""

import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gridsieve.engine.live import news
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.protocol import Piece
from gridsieve.engine.node import store
from gridsieve.runfolder import logs

PIECE_BYTES = 1 << 18

Key = tuple[str, int, int]  # a piece's kind, island and place


class Files:
    """The files that one host writes, and where they lie on this machine."""

    def __init__(self, part: Part, host: int) -> None:
        self.rows: dict[Key, tuple[Path, int]] = {}  # with the size of a row
        self.lines = {("news", 0, 0): news.journal(part.folder, host)}
        self.stores: dict[Key, Path] = {}
        state = part.folder / "state"
        for island, place, *_ in part.layout.seats_on(host):
            folder = logs.island_folder(part.folder, island)
            self.rows["rounds", island, place] = folder / f"{place}.rounds", logs.ROW_SIZE
            self.lines["notes", island, place] = folder / f"{place}.notes"
            self.stores["store", island, place] = (
                state / part.nodes[island][place] / store.FILE_NAME
            )
        for island in part.layout.plants_on(host):
            size = logs.plant_size(part.scenario.islands[island])
            self.rows["plant", island, 0] = logs.island_folder(part.folder, island) / "plant", size

    def take(self, piece: Piece, rounds: int) -> None:
        """Write a piece that this host has sent, if it is the host's to send."""
        key = piece.kind, piece.island, piece.place
        if key in self.lines:
            news.append(self.lines[key], piece.data)
        elif key in self.stores:
            self.stores[key].parent.mkdir(parents=True, exist_ok=True)
            self.stores[key].write_bytes(piece.data)
        elif key in self.rows:
            path, size = self.rows[key]
            if len(piece.data) % size or piece.first + len(piece.data) // size > rounds:
                raise ConnectionError("it sent rows that the run does not have")
            _fill(path, piece.first * size, _grid(piece.data, size))
        else:
            raise ConnectionError("it sent a file that is not its own")

    def drop_repeats(self) -> None:
        for path in self.lines.values():
            if path.exists():
                path.write_bytes(b"\n".join(dict.fromkeys(path.read_bytes().split(b"\n"))))


class Outbox:
    """A guest's files, and how much of each host 0 has taken."""

    def __init__(self, files: Files) -> None:
        self._files = files
        self._taken: dict[Key, int] = {}  # rounds or bytes

    def forget(self) -> None:
        self._taken.clear()

    def taken(self, piece: Piece) -> None:
        key = piece.kind, piece.island, piece.place
        size = self._files.rows[key][1] if key in self._files.rows else 1
        self._taken[key] = piece.first + len(piece.data) // size

    def lines(self) -> Iterator[Piece]:
        for key, path in self._files.lines.items():
            first = self._taken.get(key, 0)
            while data := _read(path, first, PIECE_BYTES):
                yield _piece(key, first, data)
                first += len(data)

    def rows(self, end: int) -> Iterator[Piece]:
        """The new rows before this round. A log's rows are written in order, and only once."""
        for key, (path, size) in self._files.rows.items():
            step = max(1, PIECE_BYTES // size)
            for first in range(self._taken.get(key, 0), end, step):
                data = _read(path, first * size, min(step, end - first) * size)
                (written,) = np.nonzero(_written(_grid(data, size)))
                if len(written):
                    yield _piece(key, first, data[: (written[-1] + 1) * size])

    def stores(self) -> Iterator[Piece]:
        for key, path in self._files.stores.items():
            if path.exists() and key not in self._taken:
                yield _piece(key, 0, path.read_bytes())


def _piece(key: Key, first: int, data: bytes) -> Piece:
    return Piece(*key, first, data)  # type: ignore[arg-type]


def _read(path: Path, offset: int, size: int) -> bytes:
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        return b""
    try:
        return os.pread(descriptor, size, offset)
    finally:
        os.close(descriptor)


def _grid(data: bytes, size: int) -> NDArray[np.uint8]:
    return np.frombuffer(data, np.uint8, len(data) // size * size).reshape(-1, size)


def _written(rows: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """In both kinds of log, a whole row has a mark in its first eight bytes."""
    written: NDArray[np.bool_] = np.asarray(rows[:, :8].any(axis=1))
    return written


def _fill(path: Path, offset: int, rows: NDArray[np.uint8]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    try:
        if held := os.pread(descriptor, rows.size, offset):
            old = _grid(held.ljust(rows.size, b"\0"), rows.shape[1])
            rows = np.where(_written(old)[:, None], old, rows)
        os.pwrite(descriptor, rows.tobytes(), offset)
    finally:
        os.close(descriptor)
