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
    PASSED_OVER,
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

    A policy that does not screen is not shown every message. Its traces wait until that is known.
    """

    def __init__(self, kit: Kit) -> None:
        self.senders: i64 = 0  # of this round, as a bit for each slot
        self.shows_all = True
        self._waiting: list[tuple[int, int]] = []  # sender and fingerprint
        self._last_waits = False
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
        sender, self._last_waits = sender_in(frame), False
        if 0 <= sender < len(self._bits):
            bit = self._bits[sender]
            self.senders |= bit
            if bit & self._traced:
                if self.shows_all:
                    self._trace(RECEIVED, sender, frame.fingerprint())
                else:
                    self._waiting.append((int(sender), int(frame.fingerprint())))
                    self._last_waits = True

    def pass_over_last(self) -> None:
        if self._last_waits:
            sender, hashed = self._waiting.pop()
            self._trace(PASSED_OVER, sender, hashed)

    def keep_newest(self, senders: list[int]) -> None:
        """Pass over all but the last of each of these."""
        waiting, self._waiting = self._waiting, []
        newest = dict(waiting)
        for sender, hashed in waiting:
            is_shown = sender in senders and newest[sender] == hashed
            self._trace(RECEIVED if is_shown else PASSED_OVER, sender, hashed)

    def _trace(self, kind: i64, sender: i64, hashed: i64) -> None:
        write_trace(self._traces, self._round, sender, self._place, kind, hashed)

    def note(self, notes: Notes) -> None:
        if self.senders & self._traced:
            while self._waiting:
                sender, hashed = self._waiting.pop(0)
                self._trace(RECEIVED, sender, hashed)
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
