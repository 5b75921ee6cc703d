"""A man in the middle, who changes the estimates on one direction of a link. He has no key.

A policy that screens authenticates its links, so the old tag stays on the datagram and no longer
fits it. Any other policy has open links, as in the literature: its tag is a mere checksum.
"""

from math import isfinite, remainder

from gridsieve.control.controller import Controller
from gridsieve.control.message import JOINING
from gridsieve.control.params import LARGEST
from gridsieve.control.wire.frame import Malformed
from gridsieve.control.wire.packet import decode_packet, encode_packet
from gridsieve.control.wire.seal import TAG_BYTES, seal, unseal
from gridsieve.records.raw import VALUE_STEP
from gridsieve.scenario.model import Event
from gridsieve.scenario.waveform import Waveform
from gridsieve.system.rounds import NEVER


def added(wave: Waveform, round: int, size: float | None, true: float) -> float:
    """In whole steps of the records, or a changed value's digits would give it away in a table."""
    error = wave.error(round, size, _stepped(true))
    return _stepped(error) or error


def _stepped(value: float) -> float:
    return value - remainder(value, VALUE_STEP) if isfinite(value) else value


class Interception:
    """On the links that leave one node. He works where the weather does, at the sender's end."""

    def __init__(self, controller: Controller, receivers: list[str], round_ms: float) -> None:
        self._controller = controller
        self._receivers = receivers
        self._round_ms = round_ms
        self._waiting: list[tuple[Event, int, int]] = []  # with slot and number; the next is last
        self._is_sorted = True
        self._active: list[tuple[Event, int, int]] = []

    def apply(self, number: int, event: Event) -> None:
        for sender, receiver in event.links:
            if sender == self._controller.site.name:
                self._waiting.append((event, self._receivers.index(receiver), number))
                self._is_sorted = False

    def wakes_at(self) -> int:
        """It has no work before this round."""
        if not self._is_sorted:
            self._waiting.sort(key=lambda tap: (-tap[0].at, tap[2]))
            self._is_sorted = True
        if self._active:
            return 0
        return self._waiting[-1][0].at if self._waiting else NEVER

    def alter(self, round: int, datagrams: list[tuple[int, bytes, int]]) -> None:
        """Change a round's datagrams in place, once it has woken."""
        while self._waiting and self._waiting[-1][0].at <= round:
            self._active.append(self._waiting.pop())
        if self._active:
            self._active = [tap for tap in self._active if tap[0].active(round)]
        for event, tapped, _ in self._active:
            for place, (slot, datagram, lie) in enumerate(datagrams):
                if slot == tapped:
                    datagrams[place] = slot, self._altered(round, event, slot, datagram), lie

    def _altered(self, round: int, event: Event, slot: int, datagram: bytes) -> bytes:
        controller = self._controller
        try:
            packet = decode_packet(datagram[:-TAG_BYTES], controller.site.grid)
        except Malformed:
            return datagram
        message, wave = packet.message, Waveform(event, self._round_ms)
        if message.flags & JOINING:
            return datagram
        message.est_voltage += added(wave, round, event.voltage, message.est_voltage)
        message.est_share += added(wave, round, event.share, message.est_share)
        body, key = encode_packet(packet), controller.keyring.links[slot]
        # A value that no message may have is just lost. It must not pass for the sender's.
        is_lost = not (abs(message.est_voltage) <= LARGEST and abs(message.est_share) <= LARGEST)
        if is_lost or controller.policy.screens() or unseal(key, datagram) is None:
            return body + datagram[-TAG_BYTES:]
        return seal(key, body)
