"""The traces by which gathering tells that the real network lost a controller's datagram."""

from __future__ import annotations

from collections.abc import Callable
from typing import final

from librt.strings import BytesWriter
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import sender_in
from gridsieve.engine.node.kit import Kit
from gridsieve.engine.node.node import Node
from gridsieve.records.raw import LISTENING, SENT, SENT_PER_DELAY, Notes, write_trace
from gridsieve.system.rounds import CONNECTS_ROUNDS, NEVER, TIMELY_ROUNDS


@final
class Departures:
    """Traces a round's first datagram to each neighbor on another host, after weather and malware.

    It also traces since when this node has been handed all that reached its host. ``dropped``
    counts the datagrams that its socket has had no room for, and is under 0 if that is not known.
    """

    def __init__(self, kit: Kit, notes: Notes, dropped: Callable[[], int]) -> None:
        self._place: i64 = kit.place
        self._neighbors = vec[i64](kit.neighbors)
        self._far: i64 = kit.far_slots
        self._untraced: i64 = 0  # of those slots, in this round
        self._notes = notes
        self._dropped = dropped
        self._drops: i64 = 0
        self._round: i64 = -NEVER
        self._listening_since: i64 = 0
        self._frame = Frame()
        self._traces = BytesWriter()

    def note(self, round: i64, node: Node) -> None:
        """Once the round's datagrams are sent."""
        drops: i64 = self._dropped()
        is_back = round - self._round - 1 > TIMELY_ROUNDS
        if is_back or drops < 0 or drops != self._drops or node.censored_round == round:
            self._listening_since = round + 1
        self._round, self._drops, self._untraced = round, drops, self._far
        write_trace(self._traces, round, self._place, self._place, LISTENING, self._listening_since)
        for slot, datagram in node.datagrams:
            if self._untraced >> slot & 1:
                self._frame.load(datagram)
                self._trace(slot, self._frame, node)
        for slot, frame in enumerate(node.frames):
            if self._untraced >> slot & 1:
                self._trace(slot, frame, node)
        self._notes.traces(round, [self._traces.getvalue()])
        self._traces.truncate(0)

    def _trace(self, slot: i64, frame: Frame, node: Node) -> None:
        """A receiver traces a datagram under the sender that it names."""
        if sender_in(frame) == self._place:
            self._untraced &= ~(i64(1) << slot)
            delay: i64 = min(node.stated_delay(slot), i64(CONNECTS_ROUNDS))
            to, kind = self._neighbors[slot], SENT - frame.size() - delay * SENT_PER_DELAY
            write_trace(self._traces, self._round, self._place, to, kind, frame.fingerprint())
