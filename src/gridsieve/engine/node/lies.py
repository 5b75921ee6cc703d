"""The record of what a hijacked node has sent. The controller knows nothing of this."""

from __future__ import annotations

from math import nan
from typing import TYPE_CHECKING, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import Message
from gridsieve.control.readings.reading import opened_in, origin_in
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import Packet, read_packet
from gridsieve.control.wire.seal import TAG_BYTES
from gridsieve.faults.weather import NO_LIE
from gridsieve.records.raw import Notes, trace

if TYPE_CHECKING:
    from gridsieve.engine.node.kit import Kit


@final
class _Hijack:
    """The neighbors that have had one event's lies, as a bit for each slot."""

    def __init__(self, event: i64) -> None:
        self.event = event
        self.sent: i64 = 0
        self.delivered: i64 = 0
        self.sent_now: i64 = 0  # in this round


@final
class Lies:
    def __init__(self, kit: Kit, notes: Notes) -> None:
        self._place: i64 = kit.place
        self._neighbors = vec[i64](kit.neighbors)
        self._notes = notes
        self._hijacks: list[_Hijack] = []
        self._site = kit.site
        self._reader: tuple[Frame, Packet] | None = None  # most nodes never need it

    def note_sent(
        self, round: i64, sent: list[tuple[int, bytes, int]], honest: list[bytes]
    ) -> None:
        """Each has its slot and event. One that is true only marks a driven converter."""
        place, neighbors = self._place, self._neighbors
        traces = [
            trace(round, place, neighbors[slot], event, datagram)
            for slot, datagram, event in sent
            if event != NO_LIE and datagram != honest[slot]
        ]
        if traces:
            self._notes.traces(round, traces)
        for _, _datagram, event in sent:
            self._hijack(event).sent_now = 0
        for slot, datagram, event in sent:
            bit = i64(1) << i64(slot)
            if event == NO_LIE or (hijack := self._hijack(event)).sent_now & bit:
                continue
            if not hijack.sent & bit:
                self._notes.lie(round, place, neighbors[slot], "sent", event)
            if datagram != honest[slot]:
                to, contacts = neighbors[slot], self._contacts_in(datagram)
                self._notes.claim(round, place, to, event, datagram, honest[slot], contacts)
            hijack.sent |= bit
            hijack.sent_now |= bit

    def note_withheld(
        self, round: i64, withheld: list[tuple[int, int]], honest: list[bytes]
    ) -> None:
        """Each is a slot and an event. Silence is a claim without values, and no first lie."""
        for slot, event in withheld:
            self._notes.claim(round, self._place, self._neighbors[slot], event, b"", honest[slot])

    def note_delivered(self, round: i64, event: i64, slot: i64) -> None:
        hijack = self._hijack(event)
        if not hijack.delivered >> slot & 1:
            hijack.delivered |= 1 << slot
            self._notes.lie(round, self._place, self._neighbors[slot], "delivered", event)

    def _contacts_in(self, datagram: bytes) -> float:
        """The bits of those that its own reading there has open. NaN without such a reading."""
        if self._reader is None:
            self._reader = Frame(), Packet(Message(0))
        frame, packet = self._reader
        frame.load(datagram[:-TAG_BYTES])
        if read_packet(frame, self._site.grid, packet) is None:
            for row in range(packet.rows):
                if origin_in(frame.words, packet.row_at(row)) == self._site.index:
                    return float(opened_in(frame.words, packet.row_at(row)))
        return nan

    def _hijack(self, event: i64) -> _Hijack:
        for hijack in self._hijacks:
            if hijack.event == event:
                return hijack
        self._hijacks.insert(0, _Hijack(event))
        return self._hijacks[0]
