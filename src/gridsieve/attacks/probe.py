"""The stealthy attack that knows nothing of any screen, so that policies can be compared on it."""

from typing import ClassVar, Final

from gridsieve.attacks.attack import Pair
from gridsieve.attacks.disguise import Disguised
from gridsieve.attacks.readings import Signer
from gridsieve.control.message import JOINING, SENSOR_FAULT, Message
from gridsieve.control.params import NEVER
from gridsieve.control.wire.packet import Packet

_VOLTAGE, _SHARE = 0.1, 1.0  # the lie at level 1, which is as far as it goes
_STEP: Final = 0.002  # of the level, each round
_RETREAT: Final = 0.5
_REST: Final = 100  # rounds after a retreat
_CAUTION: Final = 0.25  # each retreat shortens the step by this factor


class Probe(Disguised):
    """Adds a growing bias to its readings and estimates, the same for all neighbors.

    A neighbor's messages list whose values it used. When one that used this node stops, the
    probe halves the bias, rests, and climbs again more slowly.
    """

    UNSAVED: ClassVar[tuple[str, ...]] = ("truth", "signer")  # of its controller's life

    def start(self) -> None:
        self.sign = float(self.event.direction or 1)
        self.signer = Signer(self)
        self.level = 0.0
        self.step = _STEP
        self.rests_until = 0
        self.users: set[int] = set()

    def watch(self, truth: Message) -> None:
        for neighbor in self.controller.own.neighbors:
            if neighbor.index in self.accomplices or neighbor.dated == NEVER:
                continue
            if self.site.index in neighbor.message.quoted:
                self.users.add(neighbor.index)
            elif neighbor.index in self.users:
                self.users.remove(neighbor.index)
                unwell = neighbor.message.flags & (JOINING | SENSOR_FAULT)
                if self.level and self.round >= self.rests_until and not unwell:
                    self.level *= _RETREAT
                    self.step *= _CAUTION
                    self.rests_until = self.round + _REST

    def plan(self, truth: Message) -> None:
        self.truth = truth
        if self.round >= self.rests_until:
            self.level = min(self.level + self.step, 1.0)
        self.signer.offer(self.biased(truth.voltage, truth.share))

    def biased(self, voltage: float, share: float) -> Pair:
        return voltage + self.sign * self.level * _VOLTAGE, share + self.sign * self.level * _SHARE

    def tamper(self, slot: int, packet: Packet) -> None:
        self.signer.swap(packet)
        truth = self.truth
        if truth.flags & JOINING or self.site.neighbors[slot] in self.accomplices:
            return
        estimates = self.biased(truth.est_voltage, truth.est_share)
        self.tell(slot, packet, estimates, self.biased(truth.voltage, truth.share))
