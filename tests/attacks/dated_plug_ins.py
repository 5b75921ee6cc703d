"""An attack and a policy that do odd things with dates."""

from gridsieve.attacks.attack import Attack
from gridsieve.control.message import Message
from gridsieve.control.screened import Screened
from gridsieve.control.wire.packet import Packet


class WildRound(Attack):
    """Sends a message that follows from itself, dated in the ``round`` of its options."""

    def tamper(self, slot, packet):
        return [self.seal(slot, Packet(Message(self.site.index, 1, 0, self.options["round"])))]


class Picky(Screened):
    """Has a ``prepare`` of its own, which misquotes nobody."""

    def prepare(self, own, message):
        super().prepare(own, message)
        message.keep_quotes(2)


class Lagging(Screened):
    """Averages each neighbor's message before the last."""

    def prepare(self, own, message):
        super().prepare(own, message)
        before = {each.index: each.previous for each in own.neighbors}
        for at, node in enumerate(message.quoted):
            old = before[node]
            message.set_quote(at, node, message.quoted_ages[at], old.est_voltage, old.est_share)
