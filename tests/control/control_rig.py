"""A few controllers and their plant in memory, with links and disks that a test can spoil.

Nodes are named a, b, c and so on. What one sends in a round arrives in the next.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import combinations, count

from gridsieve import commission, scenario
from gridsieve.control.controller import STATUSES, Controller
from gridsieve.control.notice import Notice
from gridsieve.control.packet import decode_packet
from gridsieve.control.reading import WHOLE, sign_reading
from gridsieve.control.screened import Screened
from gridsieve.control.seal import TAG_BYTES, seal, share_verifications
from gridsieve.plant import Plant

NAMES = "abcdefghijklmnopqrstuvwxyzABCDEFG"
SECRET = b"rig"
SETTLED = 60  # rounds after which a new island has joined, and has held a census


def setting(size=4, links=None, lines=None, events=(), **tables):
    """One island. Pairs are written "ab bc"; by default all are linked, and the lines a chain."""
    names = NAMES[:size]
    buses = [
        {"name": name, "rating_kw": 40 + 10 * (i % 3), "load_kw": 15 + 7 * (i % 4)}
        for i, name in enumerate(names)
    ]
    wires = lines.split() if lines else [names[i : i + 2] for i in range(size - 1)]
    pairs = combinations(names, 2) if links is None else links.split()
    island = {
        "name": "isle",
        "buses": buses,
        "lines": [{"from": a, "to": b, "ohm": 0.04} for a, b in wires],
        "links": [list(pair) for pair in pairs],
    }
    named = [event | {"nodes": [f"isle/{name}" for name in event["nodes"]]} for event in events]
    return scenario.from_dict({"rounds": 10_000, "island": [island], "event": named, **tables})


@dataclass
class Disk:
    setpoint: float | None = None
    notices: list[bytes] = field(default_factory=list)
    delay: int = 0  # rounds that a sync takes
    full: bool = False

    def copy(self):
        return Disk(self.setpoint, list(self.notices))


class Node:
    def __init__(self, site, keys):
        self.site, self.keys = site, keys
        self.disk = Disk()
        self.controller = None
        self.running = True
        self.blind = False  # no sample reaches it
        self.lead = 0  # rounds by which its clock is ahead
        self.write = None  # the one that is out

    @property
    def status(self):
        return STATUSES[self.controller.status]

    def stored(self):
        return [
            Notice(signed, self.keys.public, self.keys.operator) for signed in self.disk.notices
        ]

    def sync(self, round):
        while write := self.write or self.controller.take_write():
            self.write = write
            if round < write.round + self.disk.delay:
                return
            self.write = None
            if not self.disk.full:
                self.disk.setpoint = write.setpoint
                self.disk.notices += write.notices
            self.controller.confirm(round, not self.disk.full)
            if self.disk.full:
                return


class Rig:
    def __init__(self, *shape, policy=Screened, **tables):
        share_verifications()
        built = setting(*shape, **tables)
        (self.island,) = built.islands
        self.plant = Plant(built, self.island)
        sites, keys = commission.sites(built, self.island), commission.keys(SECRET, self.island)
        self.grid = sites[0].grid
        self.nodes = {NAMES[site.index]: Node(site, keys[site.index]) for site in sites}
        self.policy = policy
        self.round = 0  # the next to run
        self.delays = {}  # for a link such as "ab": gives the extra delay of each copy sent
        self.malware = {}  # for a link: edits a packet, or returns a body to send in its place
        self.mail = defaultdict(list)  # by receiver and round of arrival
        self.sent = {}  # the latest datagram of each link
        self.changes = []  # each with its observer
        self._incarnations = count(1)
        for name in self.nodes:
            self.start(name)

    def __getitem__(self, name):
        return self.nodes[name]

    def start(self, name, disk=None):
        """Start a node afresh, on another disk if one is given. A write that was out is lost."""
        node = self[name]
        node.disk = disk or node.disk
        policy = self.policy(node.site, {})
        found = node.disk.setpoint, list(node.disk.notices)
        node.controller = Controller(node.site, node.keys, policy, next(self._incarnations), *found)
        node.running, node.write = True, None

    def cut(self, links):
        self.delays |= {link: lambda: [] for link in links.split()}

    def delay(self, links, rounds):
        self.delays |= {link: lambda: [rounds] for link in links.split()}

    def mend(self):
        self.delays.clear()
        self.malware.clear()

    def lie(self, links, edit):
        self.malware |= dict.fromkeys(links.split(), edit)

    def order(self, subject, round=None):
        round = self.round if round is None else round
        return commission.reinstatement(SECRET, self.island, NAMES.index(subject), round)

    def hand(self, order, names):
        for name in names:
            self[name].controller.order(self.round + self[name].lead, order)

    def reading(self, name, epoch, voltage, share, incarnation=0):
        """A made-up census reading under the node's own key, with no current in its lines."""
        node = self[name]
        head = node.site.index, WHOLE, epoch, incarnation
        lines = [0.0] * len(self.grid.feeders[node.site.index])
        return sign_reading(node.keys.signing, *head, voltage, share, lines)

    def resign(self, reading, signer, **changed):
        """A census reading with some of its fields changed, under the key of ``signer``."""
        names = "origin", "flags", "epoch", "incarnation", "voltage", "share", "lines"
        *head, lines = (changed.get(name, getattr(reading, name)) for name in names)
        return sign_reading(self[signer].keys.signing, *head, list(lines))

    def run(self, rounds):
        for _ in range(rounds):
            self.plant.step(self.round)
            for name, node in self.nodes.items():
                inbox = self.mail.pop((name, self.round), [])
                if node.running:
                    self._step(name, node, inbox)
            self.round += 1
        return self

    def each(self, rounds):
        """Runs that many rounds, and yields after each."""
        for _ in range(rounds):
            yield self.run(1)

    def settle(self):
        """Run until all is quiet, and start the transcript afresh."""
        self.run(SETTLED).changes.clear()
        return self

    def _step(self, name, node, inbox):
        round, controller, index = self.round + node.lead, node.controller, node.site.index
        sample = None if node.blind else self.plant.sample(index)
        for slot, datagram in enumerate(controller.step(round, sample, inbox)):
            link = name + NAMES[node.site.neighbors[slot]]
            if link in self.malware:
                packet = decode_packet(datagram[:-TAG_BYTES], self.grid)
                body = self.malware[link](packet) or packet.encode(packet.message.encode())
                datagram = seal(node.keys.links[slot], body)
                controller.own.forget(round)  # or it would take a quote of its lie for a lie
            self.sent[link] = datagram
            for delay in self.delays.get(link, lambda: [0])():
                self.mail[link[1], self.round + 1 + delay].append(datagram)
        if controller.setpoint == controller.setpoint:
            self.plant.setpoints[index] = controller.setpoint
        node.sync(round)
        self.changes += [(name, change) for change in controller.take_changes()]

    def packet(self, link):
        return decode_packet(self.sent[link][:-TAG_BYTES], self.grid)

    def transcript(self, observer, subject):
        return [
            change
            for name, change in self.changes
            if name == observer and NAMES[change.subject] == subject
        ]

    def story(self, observer, subject):
        """The verdicts that ``observer`` has held of ``subject``, such as "stale trusted"."""
        return " ".join(change.verdict for change in self.transcript(observer, subject))

    def uses(self, observer, subject):
        """Whether the observer's latest estimates have the subject's in them."""
        return NAMES.index(subject) in list(self[observer].controller.links.sent.quoted)

    def isolations(self, but=""):
        """Each (observer, subject, reason) so far, less those with a node of ``but`` in them."""
        return {
            (name, NAMES[change.subject], change.reason)
            for name, change in self.changes
            if change.verdict == "hijacked" and not {name, NAMES[change.subject]} & set(but)
        }


def false_share(packet):
    packet.message.est_share += 0.1


def with_liar(*shape, **tables):
    """A settled island in which all its neighbors have isolated a, which lies no more."""
    rig = Rig(*shape, **tables).settle()
    rig.lie(" ".join("a" + NAMES[index] for index in rig["a"].site.neighbors), false_share)
    rig.run(2).mend()
    rig.run(20).changes.clear()
    return rig
