"""A liar in messages alone: a second controller, which gets false readings and drives nothing.

Its setpoint starts afresh in each round, and its messages break off as the lie starts and ends.
"""

from typing import ClassVar, Final

import msgspec

from gridsieve.attacks.attack import Attack
from gridsieve.attacks.disguise import bounded
from gridsieve.attacks.options import Habits
from gridsieve.attacks.readings import Relay, Signer
from gridsieve.attacks.shadow import Shadow
from gridsieve.control.message import Message
from gridsieve.control.readings.reading import Reading
from gridsieve.control.sample import Sample
from gridsieve.control.wire.packet import Packet

_PLAIN_SHARE: Final = 0.1  # what the plain lie adds
_PARTS = (
    *("message", "readings", "records", "records_digest"),
    *("echo_gate", "echo_stamp", "echo", "received", "after", "upto"),
)


class Second(Attack):
    """Its setpoint and line currents are moved to fit the false readings, afresh in each round."""

    Options: ClassVar[type | None] = Habits
    stage: ClassVar[int] = 0

    def start(self) -> None:
        self.habits = msgspec.convert(self.options, Habits)
        self.shadow, self.relay = Shadow(self), Relay(self)
        self.signer = Signer(self, self.habits.late)
        self.signed: Reading | None = None
        feeders = self.site.grid.feeders[self.site.index]
        self.lines = [(line, not set(line.ends).isdisjoint(self.accomplices)) for line in feeders]
        honest = [node for node in self.site.neighbors if node not in self.accomplices]
        self.deceived = [] if self.habits.spare is None else honest[self.habits.spare :]

    def watch(self, truth: Message) -> None:
        sample, lying = self.sample, self.event.active(self.round)
        self.shadow.step(self.falsified(sample) if sample and lying else sample)
        standing = self.shadow.controller.links.flooding.mine
        if lying and self.habits.late and standing is not None and standing is not self.signed:
            self.signer.hand_in([standing])
        self.signed = standing

    def falsified(self, true: Sample) -> Sample:
        event, flip = self.event, self.habits.flip
        sign = -1 if flip and (self.round - event.at) // flip % 2 else 1
        voltage = sign * bounded(self.waveform.error(self.round, event.voltage, true.voltage))
        share = sign * bounded(self.waveform.error(self.round, event.share, true.share))
        lines = [  # an accomplice's end of a line moves as far as this one
            current + (0.0 if moves else voltage / line.resistance)
            for current, (line, moves) in zip(true.lines, self.lines, strict=True)
        ]
        moved = voltage + self.site.make.droop * share
        return Sample(
            true.round,
            true.voltage + voltage,
            true.share + share,
            bounded(true.reference + moved),
            bounded(true.setpoint + moved),
            lines,
            true.at_floor,
            true.at_ceiling,
            true.voltage_ripple,
            true.share_ripple,
            true.line_ripple,
            true.opened,
        )

    def tamper(self, slot: int, packet: Packet) -> None:
        other = self.shadow.packet(slot)
        for name in _PARTS:
            setattr(packet, name, getattr(other, name))
        if not self.habits.relay:
            self.relay.sift(slot, packet, lambda _: False)
        if self.habits.late:
            self.signer.swap(packet)

    def plain_lie(self, slot: int) -> float:
        return _PLAIN_SHARE if self.site.neighbors[slot] in self.deceived else 0.0
