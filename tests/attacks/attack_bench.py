"""One island in memory, with perfect links and disks, and every datagram in view."""

from collections import defaultdict, deque

from gridsieve import commission, plugins, scenario
from gridsieve.attacks import Malware
from gridsieve.commission import keying
from gridsieve.control.controller import Controller
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import decode_packet
from gridsieve.control.wire.seal import unseal
from gridsieve.faults.weather import NO_LIE
from gridsieve.plant import Plant

LIAR = 0


def island_with(*events, controllers=6, degree=3, policy="screened", seed=1, f=1):
    """A scenario whose events, unless they say otherwise, hijack node 0 in round 60."""
    hijack = {"at": 60, "do": "hijack", "nodes": [f"isle/{LIAR}"]}
    return scenario.from_dict(
        {
            "seed": seed,
            "control": {"policy": policy, "f": f},
            "island": [{"name": "isle", "controllers": controllers, "degree": degree}],
            "event": [hijack | event for event in events],
        }
    )


class Bench:
    def __init__(self, setting):
        (island,) = setting.islands
        self.plant = Plant(setting, island)
        policy = plugins.policy(setting)
        self.controllers = [
            Controller(site, keys, policy(site, {}), 100 + site.index, None, [])
            for site, keys in zip(
                commission.sites(setting, island), keying.keys(b"bench", island), strict=True
            )
        ]
        self.malware = [Malware(setting, island, each) for each in self.controllers]
        self.liar = self.controllers[LIAR]
        self.inboxes = [[] for _ in self.controllers]
        self.round = 0
        self.true = []  # the liar's controller's latest datagrams by slot, or their drafts
        self.due = []  # the slots to which it sent those, as their links did not rest
        self.sent = []  # what left instead: slot, datagram, event
        self.sent_at = defaultdict(lambda: deque(maxlen=2))  # by receiver and sender: last rounds
        self.verdicts = {}  # each (observer, subject, verdict) so far, and its first round

    def step(self):
        round, inboxes = self.round, self.inboxes
        self.inboxes = [[] for _ in inboxes]
        self.plant.step(round)
        for index, controller in enumerate(self.controllers):
            sample, malware = self.plant.sample(index), self.malware[index]
            heard = malware.hear(round, inboxes[index])
            output = controller.step(round, malware.sense(round, sample), heard)
            sent, setpoint = malware.intercept(round, sample, inboxes[index], output)
            if sent is None:
                sent = [(slot, each, NO_LIE) for slot, each in enumerate(output.datagrams) if each]
            for slot, datagram, _ in sent:
                receiver = controller.site.neighbors[slot]
                self.inboxes[receiver].append(datagram)
                self.sent_at[receiver, index].append(round)
            if index == LIAR:
                self.sent, self.sample = sent, sample
                self.due = [slot for slot, each in enumerate(output.datagrams) if each]
                self.true = [
                    each or controller.links.draft(slot, Frame())
                    for slot, each in enumerate(output.datagrams)
                ]
            self.plant.setpoints[index] = setpoint
            changes = list(output.changes)
            while output.commit is not None:
                changes += controller.confirm(round, True).changes
            for change in changes:
                self.verdicts.setdefault((index, change.subject, change.verdict), round)
        self.round += 1

    def run_until(self, round):
        while self.round < round:
            self.step()
        return self

    def rounds(self, start, end):
        """Runs up to ``end``, and yields after each round from ``start`` on."""
        self.run_until(start)
        while self.round < end:
            self.step()
            yield self.round - 1

    def read(self, slot, datagram):
        """A datagram of the liar's, decoded."""
        return decode_packet(unseal(self.liar.keyring.links[slot], datagram), self.liar.site.grid)

    def pairs(self):
        """The true message and the sent one, for each datagram of the latest round."""
        return [
            (self.read(slot, self.true[slot]).message, self.read(slot, datagram).message)
            for slot, datagram, _ in self.sent
        ]

    def sends_the_truth(self):
        """Whether the latest round's datagrams were just those that its controller sent."""
        return [each[:2] for each in self.sent] == [(slot, self.true[slot]) for slot in self.due]

    def packets(self):
        """What the liar sent in the latest round, decoded."""
        return [self.read(slot, datagram) for slot, datagram, _ in self.sent]

    def board(self, observer, origin=LIAR):
        """What one node's board has for another."""
        return self.controllers[observer].own.board.entries[origin]

    def holders(self, subject, *verdicts):
        """The nodes, but for the liar, that ever held one of these verdicts on ``subject``."""
        found = {key[0] for key in self.verdicts if key[1] == subject and key[2] in verdicts}
        return sorted(found - {LIAR})

    def slandered(self):
        """The nodes but the liar that any other of them ever doubted or isolated."""
        others = range(1, len(self.controllers))
        return [node for node in others if self.holders(node, "hijacked", "suspect", "faulty")]
