"""A live controller's and a live plant's side of the tape. records/opcodes.py has the codes.

A datagram may lie about its sender and its round. So the engine ends each with a stamp that names
it, and takes that off again before malware or a controller sees it.
"""

from __future__ import annotations

from typing import Any, Final, final

from librt.strings import BytesWriter, read_f64_le, write_f64_le
from librt.vecs import vec
from mypy_extensions import i64, u8

from gridsieve._native import memory
from gridsieve.control.message import MOST_NEIGHBORS
from gridsieve.control.wire.frame import WORD_BYTES, Frame
from gridsieve.control.wire.packet import sender_in
from gridsieve.engine.node.receipts import Receipts
from gridsieve.records import opcodes as op
from gridsieve.records import tape
from gridsieve.records.raw import CLOCK_SKEW_ROUNDS

# A stamp is a double: 2^52, plus the round, the place and the receiver's slot in these bits.
STAMP_BYTES: Final = 8
_STAMP: Final = 2.0**52
_SLOT_BITS: Final = 6
_PLACE_BITS: Final = 15
_SLOT_MASK: Final = (1 << _SLOT_BITS) - 1
_PLACE_MASK: Final = (1 << _PLACE_BITS) - 1
_WAITING_BYTES: Final = 48
_UNHEARD: Final = -(1 << 40)
_append: Final = memory.append


def _nowhere() -> tuple[Any, Any]:
    return memoryview(bytearray(1024)), memoryview(bytearray(8))


@final
class NodeTape:
    """Each round: ``begin``, ``hear`` for each datagram, ``flush``, ``stamp`` and ``unstamp``.

    All that a round was given is in the ring before anything leaves it. So the tape has whatever
    any row rests on, wherever a kill falls.

    ``far_ends`` has, by slot, the slot that this node has at that neighbor. Without a ``ring`` and
    its count, it serves a warm-up, whose stamps mean nothing to a real tape.
    """

    def __init__(self, far_ends: list[int], ring: tuple[Any, Any] | None = None) -> None:
        self._ring, self._count = ring or _nowhere()
        self.receipts: Receipts | None = None  # if it has neighbors on its own host
        self._sign = -1.0 if ring is None else 1.0
        self._far_ends = vec[i64](far_ends)
        self._places = vec[i64]([0] * len(far_ends))  # of the next to be sent in this round
        self._last = vec[i64]([_UNHEARD] * len(far_ends))  # the round and place last heard
        self._waiting = vec[u8]([0] * _WAITING_BYTES)
        self._view = memoryview(self._waiting)
        self._size: i64 = 0
        self._following: i64 = -1
        self._sample: i64 = -1
        self._stride: i64 = 1
        self._polls: i64 = -1  # the first code for the present moment; -1 between two rounds
        self._stamped: list[tuple[int, bytes]] = []
        self._longer = BytesWriter()

    @classmethod
    def unused(cls) -> NodeTape:
        return NodeTape(list(range(MOST_NEIGHBORS)))

    def add(self, operation: bytes) -> None:
        self.flush()
        _append(self._ring, self._count, operation)

    def flush(self) -> None:
        if self._size:
            _append(self._ring, self._count, self._view, int(self._size))
            self._size = 0

    def begin(self, round: i64, sample: i64, stride: i64) -> None:
        """``sample`` is the round of the newest, or -1."""
        if round != self._following:
            self._put(op.SKIP, 1)
            self._put(round, 4)
        stride = min(stride, i64(op.MOST_STRIDE))
        if stride != self._stride:
            self._put(op.STRIDE + stride - 1, 1)
        is_new, age = sample >= 0 and sample != self._sample, round - sample
        none: i64 = op.NO_NEW_SAMPLE
        self._put(op.ROUND + (min(age, none) if is_new else none), 1)
        if is_new and age >= op.NO_NEW_SAMPLE:
            self.add(tape.operation(op.OLD_SAMPLE, sample))
        self._following, self._sample, self._stride, self._polls = (
            round + 1,
            sample,
            stride,
            op.POLL,
        )

    def hear(self, frame: Frame) -> bool:
        """Take the stamp off a datagram, and say whether to hand that over.

        One from the future is dropped. This host has been suspended, and no heartbeat has set its
        clock yet, so a verdict would be dated before its lie.
        """
        size = frame.size()
        if size < STAMP_BYTES:
            stamp = 0.0
        elif size % WORD_BYTES == 0:
            stamp = frame.words[size // WORD_BYTES]
        else:
            stamp = read_f64_le(frame.dump(), size - STAMP_BYTES)
        stamp = stamp * self._sign - _STAMP
        name = i64(stamp) if 0.0 <= stamp < _STAMP else i64(_SLOT_MASK)
        slot = name & _SLOT_MASK
        if slot >= len(self._last):
            self.add(tape.operation(op.STRAY, sender_in(frame)))
            return True
        sent = name >> _SLOT_BITS >> _PLACE_BITS
        if sent >= self._following + CLOCK_SKEW_ROUNDS:
            return False
        if self.receipts is not None:
            self.receipts.hear(slot, sent)
        frame.words[0] = float(size - STAMP_BYTES)
        self._name(slot, name >> _SLOT_BITS)
        return True

    def _name(self, slot: i64, sent: i64) -> None:
        """``sent`` is the round and the place."""
        last, self._last[slot] = self._last[slot], sent
        rounds = (sent >> _PLACE_BITS) - (last >> _PLACE_BITS)
        follows = sent == last + 1 if rounds == 0 else sent & _PLACE_MASK == 0
        self._make_room()
        if follows and 0 <= rounds < op.LINK_CODES and slot < op.SHORT_SLOTS:
            self._put(slot * op.LINK_CODES + rounds, 1)
        else:
            self._put(op.DATAGRAM | slot << 8 | sent >> _PLACE_BITS << 16, 6)
            self._put(sent & _PLACE_MASK, 2)

    def stamp(
        self, datagrams: list[tuple[int, bytes]], frames: list[Frame], tampered: bool
    ) -> list[tuple[int, bytes]]:
        """Of all that is to leave. Frames are stamped in place, and the others are returned."""
        places, stamped, longer = self._places, self._stamped, self._longer
        if stamped:
            stamped.clear()
        for slot, datagram in datagrams:
            longer.truncate(0)
            longer.write(datagram)
            write_f64_le(longer, self._next_stamp(slot))
            stamped.append((slot, longer.getvalue()))
        sent_to: i64 = 0
        for at, frame in enumerate(frames):
            size = frame.size()
            if size:
                frame.words[1 + size // WORD_BYTES] = self._next_stamp(at)
                frame.words[0] = float(size + STAMP_BYTES)
            if tampered:
                self._make_room()
                self._put(op.SENT | i64(at) << 8 | places[at] << 16, 4)
            if places[at]:
                sent_to |= i64(1) << at
            places[at] = 0
        if not tampered:
            self._note_idle(~sent_to & (i64(1) << len(frames)) - 1)
        if self.receipts is not None:
            self.receipts.note(self._following - 1, sent_to)
        self.flush()
        self._polls = op.POLL + op.AT_THE_END
        return stamped

    def _note_idle(self, slots: i64) -> None:
        """Changed code may send there, and then no receiver's tape has a name for it."""
        code: i64 = op.IDLE
        while slots:
            if slots & 255:
                self._make_room()
                self._put(code | (slots & 255) << 8, 2)
            code, slots = code + 1, slots >> 8

    def _next_stamp(self, slot: i64) -> float:
        place = self._places[slot]
        self._places[slot] = min(place + 1, i64(_PLACE_MASK))
        name = ((self._following - 1) << _PLACE_BITS | place) << _SLOT_BITS | self._far_ends[slot]
        return self._sign * (_STAMP + float(name))

    def unstamp(self, frames: list[Frame]) -> None:
        for frame in frames:
            if frame.size():
                frame.words[0] -= STAMP_BYTES

    def end(self) -> None:
        self._polls = -1

    def poll(self, round: i64, synced: bool | None) -> None:
        """What the writer has answered, before the controller hears it."""
        if self._polls >= 0:
            self._put(
                self._polls + (op.BUSY if synced is None else op.SYNCED if synced else op.FAILED), 1
            )
        elif synced is not None:
            self._put(op.CONFIRMED, 1)
            self._put(round, 4)
        self.flush()

    def _make_room(self) -> None:
        """For the longest operation, as the ring only ever gets whole ones."""
        if self._size > _WAITING_BYTES - 8:
            self.flush()

    def _put(self, value: i64, size: i64) -> None:
        for at in range(size):
            self._waiting[self._size + at] = u8(value >> 8 * at & 255)
        self._size += size


@final
class PlantTape:
    """Which command each converter of an island takes up before each step."""

    def __init__(self, nodes: int, ring: tuple[Any, Any] | None = None) -> None:
        self._ring, self._count = ring or _nowhere()
        self._ages = vec[u8]([u8(op.NO_COMMAND)] * (1 + nodes))
        self._ages[0] = u8(op.FOLLOWED)
        self._view = memoryview(self._ages)

    def add(self, operation: bytes) -> None:
        _append(self._ring, self._count, operation)

    def follow(self, index: i64, age: i64, is_empty: bool) -> None:
        """A command without a setpoint is noted too, as changed code may have given one."""
        if not is_empty or i64(self._ages[1 + index]) == op.NO_COMMAND:
            self._ages[1 + index] = u8(age)

    def step(self) -> None:
        _append(self._ring, self._count, self._view)
        for at in range(1, i64(len(self._ages))):
            self._ages[at] = u8(op.NO_COMMAND)
