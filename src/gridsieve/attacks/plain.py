"""The attacks that do nothing to hide."""

from typing import ClassVar

from gridsieve.attacks.attack import Attack, Variants, fit, uniform
from gridsieve.control.message import JOINING, Message
from gridsieve.control.wire.packet import Packet, decode_packet, encode_packet


class FalseEstimates(Attack):
    """It changes only the estimates and keeps nothing, so it can work in the datagram itself."""


class Constant(FalseEstimates):
    def start(self) -> None:
        self.voltage, self.share = self.event.voltage, self.event.share

    def tamper(self, slot: int, packet: Packet) -> None:
        if self.voltage is not None:
            packet.message.est_voltage = self.voltage
        if self.share is not None:
            packet.message.est_share = self.share


class Offset(FalseEstimates):
    def start(self) -> None:
        self.voltage, self.share = self.event.voltage, self.event.share

    def factor(self, slot: int) -> int:
        return 1

    def tamper(self, slot: int, packet: Packet) -> None:
        message, factor, wave = packet.message, self.factor(slot), self.waveform
        message.est_voltage += factor * wave.error(self.round, self.voltage, message.est_voltage)
        message.est_share += factor * wave.error(self.round, self.share, message.est_share)


class Ramp(Offset):
    def factor(self, slot: int) -> int:
        return self.round - self.event.at


class TwoFaced(Offset):
    def start(self) -> None:
        super().start()
        self.first = self.random.randrange(2)

    def factor(self, slot: int) -> int:
        return 1 if slot % 2 == self.first else -1


class Plausible(FalseEstimates):
    """Random values that a working grid could have, fresh for each neighbor and round."""

    def tamper(self, slot: int, packet: Packet) -> None:
        packet.message.est_voltage = uniform(self.random, 0.97, 1.03)
        packet.message.est_share = uniform(self.random, 0.1, 0.9)


class Replay(Attack):
    """Old estimates; with ``plays = "message"``, the whole message that bore them out.

    Until it has a message of ``age`` rounds ago, it plays the oldest that it has.
    """

    variants: ClassVar[Variants] = {"plays": ("estimates", "message")}

    def start(self) -> None:
        self.whole = self.options.get("plays") == "message"
        self.age = self.event.age or 1
        self.tape: list[tuple[int, bytes]] = []  # a ring of rounds and messages
        self.first = self.taped = 0  # how many it has dropped, and taken

    def watch(self, truth: Message) -> None:
        if self.round >= self.event.at - self.age and not truth.flags & JOINING:
            at = self.taped % (self.age + 2)
            self.tape[at : at + 1] = [(truth.round, encode_packet(Packet(truth), self._spare))]
            self.taped += 1
        while self.first + 1 < self.taped and self.taken(1)[0] <= self.round - self.age:
            self.first += 1

    def taken(self, place: int) -> tuple[int, bytes]:
        return self.tape[(self.first + place) % (self.age + 2)]

    def tamper(self, slot: int, packet: Packet) -> None:
        if not self.tape:
            return
        now, old = packet.message, decode_packet(self.taken(0)[1], self.site.grid).message
        if self.whole and (old.est_voltage, old.est_share) != (now.est_voltage, now.est_share):
            packet.message = played = old
            played.serial, played.round, played.sensed_at = now.serial, now.round, now.sensed_at
            played.gate, played.gate_stamp = now.gate, now.gate_stamp
            fit(packet)
        else:
            now.est_voltage, now.est_share = old.est_voltage, old.est_share
