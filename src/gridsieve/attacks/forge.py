"""The attack that sends a chosen value, with every other field rewritten to bear it out."""

from typing import ClassVar, Final

from gridsieve.attacks.attack import Pair, Variants, uniform
from gridsieve.attacks.disguise import Disguised
from gridsieve.attacks.readings import Signer
from gridsieve.control.message import JOINING, Message
from gridsieve.control.wire.packet import Packet

_OPEN_GATE: Final = 0x7FFF << 15 | 0x7FFF << 45  # no bound on any side


class Forge(Disguised):
    """It offers its value to each neighbor in every lying round, whatever that neighbor's gate.

    Option ``readings``: ``matching`` and ``unchecked`` move its own readings to the forged value,
    and ``true`` leaves them alone, so that physics finds nothing. With ``echo`` at ``false`` it
    makes up a gate that lets anything through. ``noise`` is the most that it adds to the value or
    takes from it, afresh in each round; by default none. With ``lull`` it poses as a
    node at rest.
    """

    variants: ClassVar[Variants] = {
        "readings": ("matching", "unchecked", "true"),
        "echo": ("true", "false"),
        "noise": (0.0, 1e-6, 1e-3),
        "lull": (False, True),
    }
    UNSAVED: ClassVar[tuple[str, ...]] = ("signer",)  # of its controller's life

    def start(self) -> None:
        self.signer = None if self.variant("readings") == "true" else Signer(self)
        self.noise = float(self.options.get("noise", 0.0))

    def forged(self, voltage: float, share: float) -> Pair:
        return (
            voltage if self.event.voltage is None else self.event.voltage,
            share if self.event.share is None else self.event.share,
        )

    def plan(self, truth: Message) -> None:
        self.shown = truth.voltage, truth.share
        true = self.shown if truth.flags & JOINING else (truth.est_voltage, truth.est_share)
        voltage, share = self.forged(*true)
        noise = self.noise * uniform(self.random, -1.0, 1.0)
        self.estimates = voltage + noise, share + noise
        if self.signer:
            self.shown = self.forged(*self.shown)
            self.signer.offer(self.shown)

    def tamper(self, slot: int, packet: Packet) -> list[bytes] | None:
        if self.options.get("lull") and self.lulls(packet):
            return []
        if self.signer:
            self.signer.swap(packet)
        self.tell(slot, packet, self.estimates, self.shown)
        theirs = self.controller.own.neighbors[slot].message
        packet.echo_gate, packet.echo_stamp = theirs.gate, theirs.gate_stamp or 1
        if self.options.get("echo") == "false":
            packet.echo_gate = _OPEN_GATE
        return None
