"""The attack that lies about breakers, and about nothing else."""

from typing import ClassVar, Final

from gridsieve.attacks.attack import Attack, Variants
from gridsieve.attacks.readings import Signer
from gridsieve.control.message import Message
from gridsieve.control.site import Site
from gridsieve.control.wire.packet import Packet

_FLAP_ROUNDS: Final = 30  # about as often as a node may sign


def claimed_open(site: Site, claim: str) -> int | None:
    """The bits of the contacts that a liar signs as open. None leaves them true."""
    if claim == "feign":
        return (1 << len(site.grid.contacts[site.index])) - 1
    return 0 if claim == "hide" else None


class BreakerLie(Attack):
    """Option ``claim``: it can ``hide`` every opening that it sees, ``feign`` that all of its
    breakers are open, or ``flap`` between the two."""

    variants: ClassVar[Variants] = {"claim": ("hide", "feign", "flap")}
    UNSAVED: ClassVar[tuple[str, ...]] = ("signer",)  # of its controller's life

    def start(self) -> None:
        self.claim, self.signer = self.variant("claim"), Signer(self)

    def plan(self, truth: Message) -> None:
        claim = str(self.claim)
        if claim == "flap":
            claim = "hide" if (self.round - self.event.at) // _FLAP_ROUNDS % 2 else "feign"
        values = truth.voltage, self.controller.sensors.steady_share
        self.signer.offer(values, opened=claimed_open(self.site, claim))

    def tamper(self, slot: int, packet: Packet) -> None:
        self.signer.swap(packet)
