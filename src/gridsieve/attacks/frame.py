"""The attack whose estimates are true, and whose every other word is aimed at honest nodes."""

from typing import ClassVar

from gridsieve.attacks.attack import encode, room
from gridsieve.attacks.ballots import Ballots, Entry
from gridsieve.attacks.disguise import Disguised
from gridsieve.control import proof
from gridsieve.control.courier import pieces_of
from gridsieve.control.message import Message
from gridsieve.control.notice import Notice, sign_notice
from gridsieve.control.packet import Packet, Receipt, bitmap_bytes
from gridsieve.control.reading import Reading
from gridsieve.control.seal import SIGNATURE_BYTES

_SLANDER = 0.05  # per unit of voltage; ten times this in share
_VOLTAGE_AT = SIGNATURE_BYTES + 21  # in a signed reading: a high byte of its voltage
_OBSERVER_AT = SIGNATURE_BYTES + 1  # in a signed notice


class Frame(Disguised):
    """Uses all of these at once, against every node that is no accomplice.

    It signs notices that they are hijacked, with made-up evidence, and hands each receiver
    such a notice as the receiver's own. It sends lies under their names, and misquotes them to
    third parties. Its line currents contradict their voltages. Its digests never match, so a
    neighbor that restarts cannot tell when it has caught up.

    Option ``relay``: it can ``withhold`` their readings, ``alter`` them, or ``flood`` the island
    with a census for every epoch.
    """

    variants: ClassVar = {"relay": ("withhold", "alter", "flood")}

    def start(self) -> None:
        super().start()
        self.relay = self.variant("relay")
        self.ballots = Ballots(self, self.edit)
        self.side = self.shared("side").choice((-1.0, 1.0))
        self.charges: dict[int, Notice] = {}  # by victim
        self.flood: Reading | None = None
        self.turn = 0

    def victims(self, of: int) -> list[int]:
        return [node for node in self.site.grid.links[of] if node not in self.accomplices]

    def edit(self, entry: Entry, face: int) -> None:
        for line, feeder in enumerate(entry.feeders):
            if feeder.far not in self.accomplices:
                entry.place(line, entry.seen(line) + self.side * _SLANDER)

    def watch(self, truth: Message) -> None:
        """Enter its own charges in the controller's ledger, as old news that takes no effect.

        Neighbors hand a node its notices back, and the controller would otherwise act on them.
        """
        if self.round >= self.event.at and not self.charges:
            for victim in self.victims(self.site.index):
                notice = self.notice(victim, truth)
                self.controller.ledger.intended.put(notice)
                self.controller.ledger.own.put(notice)

    def plan(self, truth: Message) -> None:
        self.turn += 1
        census = self.controller.census
        if self.relay == "flood" and census.signed and census.signed.reading:
            epoch = census.windows.latest_epoch(self.round + 4)
            if self.flood is None or self.flood.epoch != epoch:
                entry = Entry(self, census.signed.reading)
                entry.epoch = epoch
                self.edit(entry, 0)
                self.flood = self.ballots.sign(entry, 1)

    def tamper(self, slot: int, packet: Packet) -> list[bytes]:
        receiver = self.site.neighbors[slot]
        self.misquote(slot, packet.message)
        self.ballots.swap(packet)
        if receiver in self.accomplices:
            return [self.seal(slot, packet)]
        self.spoil_relays(packet)
        packet.held_digest = self.random.getrandbits(62)
        pairs = [
            (node, victim) for node in (self.site.index, receiver) for victim in self.victims(node)
        ]
        if pairs:
            piece = self.charge(*pairs[self.turn % len(pairs)], packet.message)
            if len(piece) <= room(packet):
                packet.notice = piece
        datagrams = [self.seal(slot, packet)]
        if others := self.victims(receiver):
            lie = self.false_message(others[self.turn % len(others)], packet.message)
            datagrams.append(self.seal(slot, encode(Packet(lie))))
        return datagrams

    def misquote(self, slot: int, message: Message) -> None:
        if message.flags:
            return
        estimates = message.est_voltage, message.est_share
        last = message.last_voltage, message.last_share
        slander = estimates[0] + self.side * _SLANDER, estimates[1] + self.side * 10 * _SLANDER
        self.vouch(slot, message, estimates, (message.voltage, message.share), last, slander)

    def spoil_relays(self, packet: Packet) -> None:
        ours = [each for each in packet.readings if each.origin in self.accomplices]
        theirs = [each for each in packet.readings if each.origin not in self.accomplices]
        if self.relay == "withhold":
            packet.readings = ours
        elif self.relay == "alter":
            packet.readings = ours + [_altered(each) for each in theirs]
        elif self.flood is not None and len(self.flood.signed) <= room(packet):
            packet.readings.insert(0, self.flood)
        nothing = bytes(bitmap_bytes(self.site.grid))  # so that they send it all again
        packet.receipts = [Receipt(receipt.epoch, nothing) for receipt in packet.receipts]

    def notice(self, victim: int, model: Message) -> Notice:
        if victim not in self.charges:
            me, evidence = self.site.index, [self.false_message(victim, model).encode()]
            self.charges[victim] = sign_notice(
                self.keys, me, victim, True, self.round, b"", proof.WRONG_RESULT, evidence
            )
        return self.charges[victim]

    def charge(self, observer: int, victim: int, model: Message) -> bytes:
        """A notice that the observer has isolated the victim, signed with this node's key."""
        signed = self.notice(victim, model).signed
        (piece,) = pieces_of(signed[:_OBSERVER_AT] + bytes([observer]) + signed[_OBSERVER_AT + 1 :])
        return piece

    def false_message(self, victim: int, model: Message) -> Message:
        """What would be proof against the victim, had the victim sent it."""
        message = Message(victim, model.incarnation, model.serial, model.round)
        message.est_voltage = 1.0 + _SLANDER
        return message


def _altered(reading: Reading) -> Reading:
    signed = bytearray(reading.signed)
    signed[_VOLTAGE_AT] ^= 4
    return Reading(bytes(signed))
