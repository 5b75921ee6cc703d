"""The raw form of the records: cheap to write, and readable wherever their writer was killed.

The row of round ``r`` lies at ``r`` times the row size, so a restart needs no recovery and the
reader no sorting. A round that was not run is all zeros. A row counts only if its first field
and its last are both set.

While a run lasts, the logs of island 3 lie in ``records/00003/``: ``5.rounds`` and ``5.notes``
for controller 5, and ``plant``.
"""

import json
from collections.abc import Callable
from pathlib import Path
from struct import Struct
from typing import Any, Final, final

from librt.strings import BytesWriter, write_f64_le, write_u16_le, write_u32_le
from mypy_extensions import i64, u16, u32

FOLDER: Final = "records"

# round + 1, heard, est_voltage, est_share, setpoint, committed, late_ms, 0, status + 1
ROW_SIZE: Final = 48
# Where a datagram has sensed_voltage, sensed_share, est_voltage and est_share.
CLAIM_ROUNDS: Final = 3000  # by event and neighbor; more would hold up the end of a long run
CLAIM_START: Final = 27
CLAIM: Final = Struct("<2d8x2d")
_pack_mark: Final = Struct("<d").pack


def island_folder(out: Path, number: int) -> Path:
    return out / FOLDER / f"{number:05d}"


class RoundLog:
    """One controller's rows for a window of rounds, in memory."""

    def __init__(self, rounds: i64) -> None:
        self.rows: Any = bytearray(rounds * ROW_SIZE)
        self._first: i64 = 0
        self._end: i64 = rounds

    def write(
        self,
        round: i64,
        status: int,
        est_voltage: float,
        est_share: float,
        setpoint: float,
        committed: float,
        heard: int,
        late_ms: float,
    ) -> None:
        if not self._first <= round < self._end:
            self.clear(round, self._end - self._first)
        offset = (round - self._first) * ROW_SIZE
        row = BytesWriter()
        write_u32_le(row, u32(round + 1))
        write_u16_le(row, u16(heard))
        write_f64_le(row, est_voltage)
        write_f64_le(row, est_share)
        write_f64_le(row, setpoint)
        write_f64_le(row, committed)
        write_f64_le(row, late_ms)
        row.append(0)
        row.append(status + 1)
        self._put(offset, row.getvalue())

    def clear(self, first: i64, rounds: i64) -> None:
        """Start a blank window."""
        self.rows = bytearray(rounds * ROW_SIZE)
        self._first = first
        self._end = first + rounds

    def _put(self, offset: i64, row: bytes) -> None:
        self.rows[offset : offset + ROW_SIZE] = row


def plant_size(controllers: int) -> int:
    """The bytes in a ``plant_row``."""
    return 8 * (5 * controllers + 2)


def plant_row(round: int, plant: Any) -> bytes:
    """A round of one plant, as float64: a mark, five columns by index, and the mark again."""
    mark = _pack_mark(round + 1)
    truth = [plant.voltage, plant.share, plant.sensed_voltage, plant.sensed_share, plant.followed]
    return b"".join([mark, *truth, mark])


@final
class Notes:
    """The rare records, as one JSON array a line. Nodes are given by index.

    A line starts with its newline, so that a torn one cannot spoil the next.
    """

    def __init__(self, write: Callable[[bytes], object]) -> None:
        self._write = write

    def verdict(
        self, round: int, observer: int, subject: int, verdict: str, reason: str, synced_round: int
    ) -> None:
        self._add([round, observer, subject, "verdict", verdict, reason, synced_round])

    def lie(self, round: int, liar: int, to: int, stage: str, event: int) -> None:
        """The first of an event's lies to a neighbor was ``sent``, or was ``delivered``."""
        self._add([round, liar, to, stage, event])

    def claim(self, round: int, liar: int, to: int, event: int, datagram: bytes) -> None:
        """The values in a datagram that carries a lie. They need not be numbers."""
        values = datagram[CLAIM_START : CLAIM_START + CLAIM.size].hex()
        self._write(f'\n[{round}, {liar}, {to}, "claim", {event}, "{values}"]'.encode())

    def _add(self, fields: list[object]) -> None:
        self._write(b"\n" + json.dumps(fields).encode())
