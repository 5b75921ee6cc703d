"""A few controllers and their plant in memory, with links and disks that a test can spoil.

Nodes are named a, b, c and so on. What one sends in a round arrives in the next.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import combinations, count
from math import isnan

from gridsieve import commission, scenario
from gridsieve.commission import keying
from gridsieve.control.controller import Controller
from gridsieve.control.output import STATUSES
from gridsieve.control.readings.reading import sign_reading
from gridsieve.control.screened import Screened
from gridsieve.control.trust.records import Record
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import decode_packet, encode_packet
from gridsieve.control.wire.seal import TAG_BYTES, seal, share_verifications
from gridsieve.plant import Plant

NAMES = "abcdefghijklmnopqrstuvwxyzABCDEFG"
SECRET = b"rig"
SETTLED = 60  # rounds after which a new island has joined, and its boards are full


def setting(size=4, links=None, lines=None, events=(), isle=(), **tables):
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
        **dict(isle),
    }
    named = [
        event | {"nodes": [f"isle/{name}" for name in event["nodes"]]}
        if "nodes" in event
        else event
        for event in events
    ]
    return scenario.from_dict({"rounds": 10_000, "island": [island], "event": named, **tables})


@dataclass
class Disk:
    setpoint: float | None = None
    records: list[bytes] = field(default_factory=list)
    delay: int = 0  # rounds that a sync takes
    full: bool = False

    def copy(self):
        return Disk(self.setpoint, list(self.records))


class Node:
    def __init__(self, site, keys):
        self.site, self.keys = site, keys
        self.disk = Disk()
        self.controller = None
        self.running = True
        self.blind = False  # no sample reaches it
        self.lead = 0  # rounds by which its clock is ahead
        self.write = None  # the one that is out
        self.write_round = None

    @property
    def output(self):
        return self.controller.output

    @property
    def status(self):
        return STATUSES[self.output.status]

    def stored(self):
        return [Record(signed) for signed in self.disk.records]

    def sync(self, round):
        """Carry out the output's commit, and any that follow. Returns all the verdicts."""
        changes = list(self.output.changes)
        while write := self.write or self.output.commit:
            if self.write is None:
                self.write, self.write_round = write, round
            if round < self.write_round + self.disk.delay:
                break
            self.write = None
            if not self.disk.full:
                if not isnan(write.setpoint):
                    self.disk.setpoint = write.setpoint
                self.disk.records += write.records
            changes += self.controller.confirm(round, not self.disk.full).changes
        return changes


class Rig:
    def __init__(self, *shape, policy=Screened, **tables):
        share_verifications()
        built = setting(*shape, **tables)
        self.scenario = built
        (self.island,) = built.islands
        self.plant = Plant(built, self.island)
        sites, keys = commission.sites(built, self.island), keying.keys(SECRET, self.island)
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
        """Start a node afresh, on another disk if one is given. A write that was out is lost,
        and so is what waited in its socket."""
        node = self[name]
        self.mail.pop((name, self.round), None)
        node.disk = disk or node.disk
        policy = self.policy(node.site, {})
        found = node.disk.setpoint, list(node.disk.records)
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
        """Gives the order for a recipient: the cleaned node's own holds its new key."""
        round, index = self.round if round is None else round, NAMES.index(subject)
        return lambda name: keying.reinstatement(
            SECRET, self.island, index, round, NAMES.index(name)
        )

    def hand(self, order, names):
        for name in names:
            self[name].controller.order(self.round + self[name].lead, order(name))

    def reading(self, name, date, voltage, share, doubts="", ahead=0):
        """A made-up reading under the node's own key, for a turn ``ahead`` of its date's."""
        keyring, index = self[name].controller.keyring, NAMES.index(name)
        head = index, keyring.generations[index], self.grid.turn(index, date) + ahead, date
        doubted = tuple(map(NAMES.index, doubts))
        return sign_reading(keyring.signing, self.grid, *head, voltage, share, doubted)

    def resign(self, reading, signer, **changed):
        """A reading with some of its fields changed, under the key of ``signer``."""
        names = "origin", "generation", "turn", "date", "voltage", "share", "doubts"
        fields = (changed.get(name, getattr(reading, name)) for name in names)
        return sign_reading(self[signer].controller.keyring.signing, self.grid, *fields)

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
        for slot, datagram in enumerate(controller.step(round, sample, inbox).datagrams):
            link = name + NAMES[node.site.neighbors[slot]]
            if link in self.malware:
                datagram = datagram or controller.links.draft(slot, Frame())
                packet = decode_packet(datagram[:-TAG_BYTES], self.grid)
                body = self.malware[link](packet) or encode_packet(packet)
                datagram = seal(controller.keyring.links[slot], body)
            if not datagram:
                continue
            self.sent[link] = datagram
            for delay in self.delays.get(link, lambda: [0])():
                self.mail[link[1], self.round + 1 + delay].append(datagram)
        if not isnan(node.output.setpoint):
            self.plant.setpoints[index] = node.output.setpoint
        for change in node.sync(round):
            if change.verdict not in ("left_out", "counted"):
                self.changes.append((name, change))

    def is_sent(self, link):
        """Whether its controller had a datagram for the link in the last round."""
        node = self[link[0]]
        return node.output.frames[node.site.neighbors.index(NAMES.index(link[1]))].size() > 0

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
        return NAMES.index(subject) in list(self[observer].controller.message.quoted)

    def board(self, name):
        """The date, voltage and share of each reading that the node counts."""
        entries = zip(NAMES, self[name].controller.own.board.entries, strict=False)
        return {origin: (e.date, e.voltage, e.share) for origin, e in entries if e.counted}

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
