"""An attack that makes its node do just what it did in another run."""

import pickle
from pathlib import Path

from gridsieve.attacks import Attack
from gridsieve.control.wire.packet import sender_of


class Mimic(Attack):
    """The option ``of`` names a file of what each node sensed and heard there, by round."""

    def start(self):
        self.other = pickle.loads(Path(self.options["of"]).read_bytes())

    def hear(self, inbox):
        heard = self.other[self.site.index].get(self.round + 1)
        return heard.datagrams if heard else []

    def tamper(self, slot, packet):
        heard = self.other.get(self.site.neighbors[slot], {}).get(self.round + 1)
        datagrams = heard.datagrams if heard else []
        sent = [one for one in datagrams if sender_of(one) == self.site.index]
        return None if sent == [self.seal(slot, packet)] else sent

    def command(self):
        rounds = self.other[self.site.index].items()
        return next((one.sensed[2] for round, one in rounds if round > self.round), None)
