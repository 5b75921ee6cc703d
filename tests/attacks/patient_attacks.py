"""Plug-in attacks of the second review. journal/controller-second-review.md has their story."""

from gridsieve.attacks.attack import Attack, fit
from gridsieve.attacks.readings import Signer
from gridsieve.attacks.slander import Slander


class Dawdle(Attack):
    """Claims to hold records that it never hands over."""

    def tamper(self, slot, packet):
        packet.records, packet.records_digest = b"", 1


class Murmur(Attack):
    """Signs isolations of just ``f`` accomplices, with reason and evidence of a chosen length."""

    def start(self):
        self.slander = Slander(self)

    def watch(self, truth):
        self.slander.watch()

    def hear(self, inbox):
        return self.slander.hear(inbox)

    def plan(self, truth):
        reason, evidence = "x" * self.options["reason"], [bytes(self.options.get("evidence", 0))]
        victims = [each for each in self.site.neighbors if each in self.accomplices]
        for victim in victims[: self.site.grid.f]:
            self.slander._shadow.controller.isolation.accuse(self.round, victim, reason, evidence)

    def tamper(self, slot, packet):
        self.slander.spread(slot, packet)
        fit(packet)


class Chatter(Attack):
    """Signs a voltage that is too high in every turn, once for each of its ``faces``."""

    def start(self):
        self.signer = Signer(self)

    def plan(self, truth):
        shares = [truth.share + 1e-6 * face for face in range(self.options["faces"])]
        self.signer.offer(*[(truth.voltage + 0.04, share) for share in shares], eager=True)

    def tamper(self, slot, packet):
        self.signer.swap(packet, self.round)


class Bloat(Attack):
    """Sends an oversized datagram, which makes the longest evidence."""

    def tamper(self, slot, packet):
        return [self.seal(slot, self.seal(slot, packet).ljust(2100, b"\xff"))]
