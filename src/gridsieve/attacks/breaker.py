"""The attack that lies about breakers, and about nothing else."""

from typing import ClassVar, Final

from gridsieve.attacks.attack import Attack, Variants
from gridsieve.attacks.readings import Signer
from gridsieve.control.message import Message
from gridsieve.control.wire.packet import Packet

_FLAP_ROUNDS: Final = 30  # about as often as a node may sign


class BreakerLie(Attack):
    """Option ``claim``: it can ``hide`` every opening that it sees, ``feign`` that all of its
    breakers are open, or ``flap`` between the two."""

    variants: ClassVar[Variants] = {"claim": ("hide", "feign", "flap")}

    def start(self) -> None:
        self.claim, self.signer = self.variant("claim"), Signer(self)
        self.all_open = (1 << len(self.site.grid.contacts[self.site.index])) - 1

    def plan(self, truth: Message) -> None:
        flapped = (self.round - self.event.at) // _FLAP_ROUNDS % 2 == 1
        feigns = self.claim == "feign" or (self.claim == "flap" and not flapped)
        values = truth.voltage, self.controller.sensors.steady_share
        self.signer.offer(values, opened=self.all_open if feigns else 0)

    def tamper(self, slot: int, packet: Packet) -> None:
        self.signer.swap(packet)
