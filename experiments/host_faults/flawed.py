"""Policies that go wrong only just after a restart, which here means a takeover or a resume.

Each records the score `flaw` in a round in which it does, so the check knows what is due.
"""

from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened


class AfterRestart(Screened):
    """Node 1 is wrong for some `rounds`, from so many `after` it has joined again."""

    def __init__(self, site, options):
        super().__init__(site, options)
        self.joined, self.is_wrong = None, False

    def prepare(self, own, message):
        super().prepare(own, message)
        self.joined = own.round if self.joined is None else self.joined
        since = own.round - self.joined - self.options["after"]
        is_restarted = self.site.index == 1 and self.joined > 200
        self.is_wrong = is_restarted and 0 <= since < self.options["rounds"]
        self.own = own


class Blip(AfterRestart):
    def report(self, message):
        voltage, share = super().report(message)
        if self.is_wrong:
            self.own.record("flaw", 1.0)
        return voltage + 0.2 * self.is_wrong, share


class Whim(AfterRestart):
    def judge(self, own, neighbor):
        if self.is_wrong and neighbor.index == 3:
            own.record("flaw", 1.0)
            return Finding(HIJACKED, "on a whim")
        return super().judge(own, neighbor)


class Shove(AfterRestart):
    def steer(self, own, message):
        if self.is_wrong:
            own.record("flaw", 1.0)
            return 1.2
        return super().steer(own, message)
