"""Plug-in attacks on the protocol around the law. journal/controller-review.md has their story."""

from struct import pack

from gridsieve.attacks.attack import Attack, fit
from gridsieve.attacks.readings import Signer
from gridsieve.attacks.slander import Slander
from gridsieve.control.message import JOINING
from gridsieve.control.readings.reading import FROZEN, sign_reading
from gridsieve.control.wire.packet import sender_of

_LEAK = b"my key: "


class Leak(Attack):
    """Sends its signing key to its neighbors. The honest ones ignore that."""

    def tamper(self, slot, packet):
        key = _LEAK + bytes([self.site.index]) + self.keys.signing
        return [self.seal(slot, packet), key]


class Heir(Attack):
    """Signs false values with its own key and each leaked one, and passes on no order."""

    def start(self):
        self.stolen = {self.site.index: self.keys.signing}

    def plan(self, truth):
        for datagram in self.inbox:
            if datagram.startswith(_LEAK):
                self.stolen[datagram[len(_LEAK)]] = datagram[len(_LEAK) + 1 :]
        grid, date = self.site.grid, self.round - self.round % 40
        lie = self.options.get("voltage", 1.0), -1.0
        self.false = [
            sign_reading(key, grid, node, 0, grid.turn(node, date) + 3, date, *lie, ())
            for node, key in self.stolen.items()
        ]

    def tamper(self, slot, packet):
        packet.readings, packet.records, packet.records_digest = list(self.false), b"", 0


class Flicker(Attack):
    """Is of use to its neighbors in one round of ``period``. Otherwise it is silent, or ``joins``.

    Its messages are ``age`` rounds old when they leave.
    """

    def tamper(self, slot, packet):
        message = packet.message
        message.round -= self.options.get("age", 0)
        message.serial, message.sensed_at, packet.echo_stamp = 0, message.round, 0
        if self.round % self.options["period"] == self.options.get("phase", 0):
            return None
        message.flags, message.est_voltage, message.est_share = JOINING, 0.0, 0.0
        return None if self.options.get("joins") else []


class Stub(Attack):
    """Sends a body so short that the tag completes the sender's index."""

    def tamper(self, slot, packet):
        tries = (self.seal(slot, self.random.randbytes(6)) for _ in range(1_000_000))
        return [next(each for each in tries if sender_of(each) == self.site.index)]


class Libel(Attack):
    """Signs isolations of its neighbors, for a ``reason`` of its own wording."""

    def start(self):
        self.slander = Slander(self)

    def watch(self, truth):
        self.slander.watch()

    def plan(self, truth):
        isolation = self.slander._shadow.controller.isolation
        for victim in self.site.neighbors:
            isolation.accuse(self.round, victim, self.options["reason"], [b""])

    def tamper(self, slot, packet):
        self.slander.spread(slot, packet)
        fit(packet)


class Hoarder(Attack):
    """Keeps every reading, record and datagram that it sees, and plays old ones to everybody."""

    def start(self):
        self.readings, self.records, self.datagrams = [], {}, []

    def watch(self, truth):
        self.readings += [each for packet in self.received() for each in packet.readings]
        self.datagrams += self.inbox[:1]
        for record in self.controller.isolation.records.values():
            self.records |= {record.signed: None, record.bare: None}

    def tamper(self, slot, packet):
        draw = self.random
        doubting = [each for each in self.readings[-150:] if each.doubts]
        pools = [pool for pool in (doubting, self.readings[-150:], self.readings) if pool]
        packet.readings = [draw.choice(pool) for pool in pools for _ in range(2)]
        if self.records:
            signed = draw.choice(list(self.records))
            pieces = [signed[at : at + 384] for at in range(0, len(signed), 384)]
            heads = [pack("<8sBBH", signed, k, len(pieces), len(p)) for k, p in enumerate(pieces)]
            packet.records = pack("<HHB", 1, 0, 0) + b"".join(map(bytes.__add__, heads, pieces[:2]))
        fit(packet)
        return [self.seal(slot, packet), *draw.sample(self.datagrams, min(2, len(self.datagrams)))]


class Malingerer(Attack):
    """Signs a voltage that is ``by`` too high, and a full disk that a low mean would suit."""

    def start(self):
        self.signer, self.turns = Signer(self), set()

    def plan(self, truth):
        site, board, date = self.site, self.controller.own.board, truth.sensed_at
        if (turn := site.grid.turn(site.index, date) + 3) in self.turns:
            return
        self.turns.add(turn)
        voltages = [entry.voltage for entry in board.entries]
        voltages[site.index] = voltage = truth.voltage + self.options["by"]
        excess = sum(voltages) / len(voltages) - 0.9905
        share = board.median_share - excess / site.make.gains.spans[site.index]
        drops = self.controller.links.flooding.drops() | FROZEN
        head = self.keys.signing, site.grid, site.index, 0, turn, date
        self.signer.hand_in([sign_reading(*head, voltage, share, (), drops)])

    def tamper(self, slot, packet):
        self.signer.swap(packet)
