"""Which datagrams the engine hands to a controller. The controller knows nothing of this record."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final, final

from librt.strings import BytesWriter
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import sender_in
from gridsieve.records.raw import (
    CLOCK_SKEW_ROUNDS,
    OLDEST_LIE_ROUNDS,
    RECEIVED,
    Notes,
    write_trace,
)

if TYPE_CHECKING:
    from gridsieve.engine.node.kit import Kit
    from gridsieve.scenario.model import Event

_NEVER: Final = 1 << 61


@final
class Deliveries:
    """Each round: ``begin``, ``see`` for each datagram, and ``note``.

    A row only says whose datagrams came. While a neighbor may be lying, each of its datagrams also
    leaves a trace, and gathering matches those with the traces of the lies. A neighbor on another
    host may be lying at any time, since that host can have an injected hijack which this one lacks.
    """

    def __init__(self, kit: Kit) -> None:
        self.senders: i64 = 0  # of this round, as a bit for each slot
        self._round: i64 = 0
        self._place = kit.place
        self._bits = vec[i64]([0] * kit.site.grid.size)  # by index
        for slot, index in enumerate(kit.neighbors):
            self._bits[index] = 1 << slot
        self._slots = {name: slot for slot, name in enumerate(kit.neighbor_names)}
        self._hijacks: list[tuple[int, int, int]] = []  # slot, first round, and first after it
        self._orders: list[tuple[int, int]] = []  # slot and round of each reinstatement
        self._far: i64 = kit.far_slots
        self._traced: i64 = 0  # likewise bits
        self._review_at: i64 = 0
        self._traces = BytesWriter()
        for event in kit.scenario.events:
            self.apply(event)

    def apply(self, event: Event) -> None:
        for slot in [self._slots[name] for name in event.nodes if name in self._slots]:
            if event.do == "hijack":
                self._hijacks.append((slot, event.at, event.until or _NEVER))
            elif event.do == "reinstate":
                self._orders.append((slot, event.at))
            self._review_at = 0

    def begin(self, round: i64) -> None:
        self._round, self.senders = round, 0
        if round >= self._review_at:
            self._review(round)

    def see(self, frame: Frame) -> None:
        sender = sender_in(frame)
        if 0 <= sender < len(self._bits):
            bit = self._bits[sender]
            self.senders |= bit
            if bit & self._traced:
                hashed = frame.fingerprint()
                write_trace(self._traces, self._round, sender, self._place, RECEIVED, hashed)

    def note(self, notes: Notes) -> None:
        if self.senders & self._traced:
            notes.traces(self._round, [self._traces.getvalue()])
            self._traces.truncate(0)

    def _review(self, round: int) -> None:
        self._traced, self._review_at = self._far, _NEVER
        for hijack in list(self._hijacks):
            slot, start, until = hijack
            ends = [at for cleaned, at in self._orders if cleaned == slot and at > start]
            first, stop = start - CLOCK_SKEW_ROUNDS, min([until, *ends]) + OLDEST_LIE_ROUNDS
            if stop <= round:
                self._hijacks.remove(hijack)
                continue
            if first <= round:
                self._traced |= 1 << slot
            self._review_at = min(self._review_at, stop if first <= round else first)
