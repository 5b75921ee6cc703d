"""The raw form of rows and notes, as a controller or a plant writes them in every round.

Rows have a fixed size, and a round that was not run is all zeros. A controller process imports
this module, so it loads neither NumPy nor PyArrow.
"""

from __future__ import annotations

import json
import math
from collections.abc import Callable
from pathlib import Path
from struct import Struct
from typing import TYPE_CHECKING, Any, Final, final

from librt.strings import (
    BytesWriter,
    write_f64_le,
    write_i32_le,
    write_i64_le,
    write_u16_le,
    write_u32_le,
)
from librt.vecs import vec
from mypy_extensions import i32, i64, u16, u32

from gridsieve._native import memory, siphash

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island

FOLDER: Final = "records"
LOG_NAMES: Final = "[0-9]*-[0-9]*-" + "[0-9a-f]" * 8 + ".log"
OUTPUTS: Final = "outputs"  # the files that the user's code has written on this host
OPENED: Final = "opened"  # those that it had read, in a folder of format 4
VALUE_STEP: Final = 2.0**-18  # per unit

# In bytes: 4 round + 1; 1 each heard, version, the sample's age and status; 8 delivered; and 8 each
# est_voltage, est_share, asked_share, setpoint, committed, sent_voltage, sent_share, late_ms,
# sent_sensed_voltage and sent_sensed_share. A new value goes last, as a log may lack the last ones.
ROW_SIZE: Final = 96
ROW_VERSION: Final = 1  # 0 lacks what was delivered and sent
_HEAD_WORDS: Final = 2
OLDEST_SAMPLE_ROUNDS: Final = 255  # also stands for an older sample, or none
PLANT_COLUMNS: Final = ("voltage", "share", "sensed_voltage", "sensed_share", "setpoint")
PEAK_COLUMNS: Final = ("voltage_min", "voltage_max", "share_min", "share_max")
OWN_LOAD_COLUMNS: Final = ("power_kw", "current_kw", "resistance_kw")
PROTECTION_COLUMNS: Final = ("current_a", "over_rounds", "tripped_round")
EQUIPMENT_COLUMNS: Final = ("soc", "min_share", "max_share", "shed")
# Where a datagram has sensed_voltage, sensed_share, est_voltage and est_share.
CLAIM_START: Final = 8
CLAIM: Final = Struct("16s16s")
# Round, liar, to, event, whether it has values, those, the honest datagram's two estimates, the
# setpoint, and the contacts that the liar signed as open.
CLAIM_ROW: Final = Struct("<qHHi?32s16s8s8s")
# A datagram on its way: round, the event whose lie it carries, fingerprint, sender and receiver.
TRACE: Final = Struct("<IiIHH")
RECEIVED: Final = -1  # in place of an event, in the receiver's trace
LISTENING: Final = -2  # likewise; its fingerprint is the round since which it has missed nothing
PASSED_OVER: Final = -3  # likewise, in place of `RECEIVED`, if the policy was never shown it
SENT: Final = -4  # likewise, less the size, in the sender's trace of a datagram to another host
SENT_PER_DELAY: Final = 1 << 16  # and less this for each round of its link's stated delay
OLDEST_LIE_ROUNDS: Final = 200  # one that takes this long is not recorded as having arrived
CLOCK_SKEW_ROUNDS: Final = 5  # by which a receiver's round may be behind its sender's
_ESTIMATES_START: Final = CLAIM_START + 16
_CLAIM_END: Final = _ESTIMATES_START + 16
_SETPOINT_START: Final = 144  # where a datagram has setpoint_after
_SETPOINT_END: Final = _SETPOINT_START + 8
_UNKNOWN: Final = b"\xff" * _CLAIM_END  # not numbers
_NO_VALUES: Final = bytes(CLAIM.size)
_DIGITS: Final = b"0123456789abcdef"
_fingerprint: Final = siphash.fingerprint
_pack_mark: Final = Struct("<d").pack
_append: Final = memory.append


def island_folder(out: Path, number: int) -> Path:
    return out / FOLDER / f"{number:05d}"


class RoundLog:
    """One controller's rows for a window of rounds, in memory."""

    def __init__(self, rounds: i64) -> None:
        self.rows: Any = bytearray(rounds * ROW_SIZE)
        self._ring = memoryview(self.rows)
        self._offset, self._head = vec[i64]([0]), vec[i64]([0] * _HEAD_WORDS)
        self._values = vec[float]([0.0] * (ROW_SIZE // 8 - _HEAD_WORDS))
        self._count = memoryview(self._offset)
        self._head_view, self._values_view = memoryview(self._head), memoryview(self._values)
        self._first: i64 = 0
        self._end: i64 = rounds

    def write(
        self,
        round: i64,
        status: i64,
        est_voltage: float,
        est_share: float,
        asked_share: float,
        setpoint: float,
        committed: float,
        heard: i64,
        sample_age: i64,
        late_ms: float,
        delivered: i64 = 0,
        sent_voltage: float = math.nan,
        sent_share: float = math.nan,
        sent_sensed_voltage: float = math.nan,
        sent_sensed_share: float = math.nan,
    ) -> None:
        """An estimate that was sent as it is reported is not written twice."""
        if not 0 <= sample_age < OLDEST_SAMPLE_ROUNDS:
            sample_age = OLDEST_SAMPLE_ROUNDS
        self._head[0] = (
            round + 1 | heard << 32 | ROW_VERSION << 40 | sample_age << 48 | status << 56
        )
        self._head[1] = delivered
        values = self._values
        values[0], values[1], values[2] = est_voltage, est_share, asked_share
        values[3], values[4], values[7] = setpoint, committed, late_ms
        values[5] = math.nan if sent_voltage == est_voltage else sent_voltage
        values[6] = math.nan if sent_share == est_share else sent_share
        values[8], values[9] = sent_sensed_voltage, sent_sensed_share
        self._seek(round)
        _append(self._ring, self._count, self._head_view, self._values_view)

    def clear(self, first: i64, rounds: i64) -> None:
        """Start a blank window."""
        self.rows = bytearray(rounds * ROW_SIZE)
        self._ring = memoryview(self.rows)
        self._first = first
        self._end = first + rounds

    def _seek(self, round: i64) -> None:
        if not self._first <= round < self._end:
            self.clear(round, self._end - self._first)
        self._offset[0] = (round - self._first) * ROW_SIZE


def plant_size(island: Island) -> int:
    """The bytes in a ``plant_row``."""
    peaks = len(PEAK_COLUMNS) * len(island.buses) * island.dynamics
    own_loads = len(OWN_LOAD_COLUMNS) * len(island.buses) if island.records_own_loads else 0
    open_lines = len(island.lines) if island.own_breakers else 0
    rest = peaks + own_loads + open_lines + _equipment_size(island)
    return 8 * (1 + len(PLANT_COLUMNS) * island.size + len(island.plain_buses) + rest)


def _equipment_size(island: Island) -> int:
    protection = len(PROTECTION_COLUMNS) * island.relay_count
    return protection + len(EQUIPMENT_COLUMNS) * len(island.equipped_buses)


def plant_row(round: int, plant: Any) -> bytes:
    """A round of one plant, as float64: round + 1, each column by index, the other buses,
    with dynamics each of ``PEAK_COLUMNS`` in ``Island.bus_order``, of a user's plant each of
    ``OWN_LOAD_COLUMNS`` likewise, which of a rig's lines are open, ``PROTECTION_COLUMNS`` and
    ``EQUIPMENT_COLUMNS``."""
    return b"".join([_pack_mark(round + 1), *plant_buffers(plant)])


def plant_buffers(plant: Any) -> list[Any]:
    truth = [plant.voltage, plant.share, plant.sensed_voltage, plant.sensed_share, plant.followed]
    rest = [plant.bus_voltage, plant.peaks, plant.own_loads, plant.open_lines]
    return [*truth, *rest, plant.protection, plant.equipment]


def trace(round: i64, sender: i64, receiver: i64, event: i64, datagram: bytes) -> bytes:
    """A row of ``TRACE``."""
    row, hashed = BytesWriter(), _fingerprint(datagram)
    write_trace(row, round, sender, receiver, event, i64(hashed))
    return row.getvalue()


def write_trace(
    rows: BytesWriter, round: i64, sender: i64, receiver: i64, event: i64, hashed: i64
) -> None:
    write_u32_le(rows, u32(round))
    write_i32_le(rows, i32(event))
    write_u32_le(rows, u32(hashed))
    write_u16_le(rows, u16(sender))
    write_u16_le(rows, u16(receiver))


def _claim(
    round: i64, liar: i64, to: i64, event: i64, datagram: bytes, honest: bytes, contacts: float
) -> bytes:
    """A ``CLAIM_ROW``: the values in a datagram that carries a lie. They need not be numbers."""
    row, whole = BytesWriter(), len(datagram) >= _CLAIM_END
    write_i64_le(row, round)
    write_u16_le(row, u16(liar))
    write_u16_le(row, u16(to))
    write_i32_le(row, i32(event))
    row.append(whole)
    row.write(datagram[CLAIM_START:_CLAIM_END] if whole else _NO_VALUES)
    row.write((honest[:_CLAIM_END] + _UNKNOWN)[_ESTIMATES_START:_CLAIM_END])
    has_setpoint = len(datagram) >= _SETPOINT_END
    row.write(datagram[_SETPOINT_START:_SETPOINT_END] if has_setpoint else _UNKNOWN[:8])
    write_f64_le(row, contacts)
    return row.getvalue()


def _write_decimal(line: BytesWriter, number: i64) -> None:
    if number < 0:
        line.append(ord("-"))
        number = -number
    if number >= 10:
        _write_decimal(line, number // 10)
    line.append(_DIGITS[number % 10])


def _write_string(line: BytesWriter, text: str) -> None:
    """As JSON has it."""
    start = len(line)
    line.append(ord('"'))
    for at in range(i64(len(text))):
        byte: i64 = ord(text[at])
        if not ord(" ") <= byte <= ord("~") or byte in (ord('"'), ord("\\")):
            line.truncate(start)
            line.write(json.dumps(text).encode())
            return
        line.append(byte)
    line.append(ord('"'))


def first_round(notes: bytes) -> int:
    """The round of the first of these notes. One writer's notes rise by round."""
    return int(notes[2 : notes.index(b",")])


@final
class Notes:
    """All other records, a line for each, which starts with its newline. Nodes go by index.

    A line is a JSON array, but for claims, traces and scores. Those are many, so they are rows in
    hex, as layouts.py has them. A score's name follows its row.
    """

    def __init__(self, write: Callable[[bytes], object]) -> None:
        self._write = write
        self._line = BytesWriter()

    def verdict(
        self, round: int, observer: int, subject: int, verdict: str, reason: str, synced_round: int
    ) -> None:
        self._add(round, observer, subject, ["verdict", verdict, reason], synced_round)

    def lie(self, round: int, liar: int, to: int, stage: str, event: int) -> None:
        """The first of an event's lies to a neighbor was ``sent``, or was ``delivered``."""
        self._add(round, liar, to, [stage], event)

    def claim(
        self,
        round: int,
        liar: int,
        to: int,
        event: int,
        datagram: bytes,
        honest: bytes = b"",
        contacts: float = math.nan,
    ) -> None:
        self._add_rows(b"\n#", round, [_claim(round, liar, to, event, datagram, honest, contacts)])

    def traces(self, round: int, traces: list[bytes]) -> None:
        self._add_rows(b"\n~", round, traces)

    def score(self, round: int, observer: int, subject: int, name: str, value: float) -> None:
        """What a plug-in makes of a neighbor. The value may be NaN or infinite."""
        row = BytesWriter()
        write_u32_le(row, u32(round))
        write_u32_le(row, 0)
        write_u16_le(row, u16(observer))
        write_u16_le(row, u16(subject))
        write_f64_le(row, value)
        self._add_rows(b"\n$", round, [row.getvalue(), name.encode()])

    def _add_rows(self, start: bytes, round: i64, rows: list[bytes]) -> None:
        """A liar's neighbors do this in each round, so it formats without the interpreter."""
        line = self._line
        line.truncate(0)
        line.write(start)
        _write_decimal(line, round)
        line.write(b",")
        for row in rows:
            for at in range(i64(len(row))):
                line.append(_DIGITS[row[at] >> 4])
                line.append(_DIGITS[row[at] & 15])
        self._write(line.getvalue())

    def _add(self, round: i64, node: i64, other: i64, texts: list[str], last: i64) -> None:
        """A start and a storm have several for each node, so this too needs no interpreter."""
        line = self._line
        line.truncate(0)
        line.write(b"\n[")
        for number in (round, node, other):
            _write_decimal(line, number)
            line.write(b", ")
        for text in texts:
            _write_string(line, text)
            line.write(b", ")
        _write_decimal(line, last)
        line.write(b"]")
        self._write(line.getvalue())
