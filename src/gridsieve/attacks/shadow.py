"""A second controller, which the malware runs on inputs of its own making."""

from math import isnan

from gridsieve.attacks.attack import Attack
from gridsieve.control.controller import Controller
from gridsieve.control.params import NEVER, TURNS_AHEAD
from gridsieve.control.sample import Sample
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import Packet, decode_packet
from gridsieve.control.wire.seal import TAG_BYTES


class Shadow:
    """On true inputs it says just what the real controller says, so a lie can start unseen.

    One that is made while the node runs cannot do that, and looks like a restart.
    """

    def __init__(self, attack: Attack) -> None:
        real = attack.controller
        committed, self._late = real.isolation.commits.committed, real.own.round != NEVER
        self.controller = Controller(
            real.site,
            real.keys,
            attack.new_policy(),
            real.incarnation + self._late,
            None if isnan(committed) else committed,
            [record.signed for record in real.isolation.records.values()],
            real.links.restless,
        )
        self.controller.sensors.recall(real.sensors.memory())
        self._attack = attack
        self._spare = Frame()
        self._datagrams: list[bytes] = []

    def step(self, sample: Sample | None) -> None:
        """Run this round on the node's inbox. It steers from the sample's setpoint."""
        shadow, round = self.controller, self._attack.round
        self._take_keys(round)
        if sample is not None and shadow.own.joined:
            shadow.own.setpoint = sample.setpoint
        output = shadow.step(round, sample, self._attack.inbox)
        self._datagrams = output.datagrams
        while output.commit is not None:
            output = shadow.confirm(round, True)
        if self._late:  # it need not wait out the turns that an honest restart forfeits
            self._late = False
            shadow.links.flooding.forfeit_turns(round - TURNS_AHEAD * shadow.site.grid.turn_rounds)

    def packet(self, slot: int) -> Packet:
        """What it has for a neighbor in this round."""
        datagram = self._datagrams[slot] or self.controller.links.draft(slot, self._spare)
        return decode_packet(datagram[:-TAG_BYTES], self.controller.site.grid, self._spare)

    def _take_keys(self, round: int) -> None:
        real, shadow = self._attack.controller, self.controller
        if real.keyring.links != shadow.keyring.links:
            for record in list(real.isolation.records.values()):
                if record.is_order:
                    mine = record.subject == real.site.index
                    shadow.order(round, record.signed + real.keyring.signing * mine)
