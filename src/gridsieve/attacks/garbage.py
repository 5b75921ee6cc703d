"""The attack on the parser."""

import struct
from math import inf, nan

from gridsieve.attacks.attack import Attack, encode
from gridsieve.control.message import FIXED_BYTES, Message
from gridsieve.control.packet import LARGEST_BODY, Packet, Receipt, bitmap_bytes

_NUMBERS = (nan, inf, -inf, 1e308, -1e308, 1e30)
_ROUNDS = (-1, 0, 1 << 31, 1 << 47, (1 << 63) - 1, -(1 << 63))
_SIZES = (LARGEST_BODY + 1, 2000, 2000, 9000, 9000, 65000)
_VALUES_AT = 27  # in a message, right after its round
_EXTRAS = 4  # datagrams for each neighbor and round, beside the one with the estimates


class Garbage(Attack):
    """One authentic datagram whose estimates are no numbers, hidden among other rubbish."""

    def tamper(self, slot: int, packet: Packet) -> list[bytes]:
        draw, message = self.random, packet.message
        body = encode(packet)
        makers = (
            self.wild_round,
            self.cut_short,
            self.oversized,
            self.flipped,
            self.bad_number,
            self.bad_tail,
            self.noise,
        )
        datagrams = [self.seal(slot, make(body)) for make in draw.sample(makers, _EXTRAS - 1)]
        datagrams.append(draw.choice((b"", body[:1], body, self.noise(body))))  # without a MAC
        worst = Packet(Message(message.sender, message.incarnation, message.serial, message.round))
        worst.message.est_voltage, worst.message.est_share = draw.choices(_NUMBERS, k=2)
        worst.echo = packet.echo
        worst.receipts = [Receipt(draw.choice(_ROUNDS), b"\xff" * bitmap_bytes(self.site.grid))]
        datagrams.insert(draw.randint(0, _EXTRAS), self.seal(slot, worst))
        return datagrams

    def wild_round(self, body: bytes) -> bytes:
        round = self.random.choice((*_ROUNDS, self.round + 6, self.round + 1000))
        return body[: _VALUES_AT - 8] + struct.pack("<q", round) + body[_VALUES_AT:]

    def cut_short(self, body: bytes) -> bytes:
        return body[: self.random.randrange(1, len(body))]

    def oversized(self, body: bytes) -> bytes:
        return body.ljust(self.random.choice(_SIZES), b"\xff")

    def flipped(self, body: bytes) -> bytes:
        changed = bytearray(body)
        for _ in range(3):
            changed[self.random.randrange(1, len(body))] ^= 1 << self.random.randrange(8)
        return bytes(changed)

    def bad_number(self, body: bytes) -> bytes:
        at = self.random.randrange(_VALUES_AT, FIXED_BYTES, 8)
        return body[:at] + struct.pack("<d", self.random.choice(_NUMBERS)) + body[at + 8 :]

    def bad_tail(self, body: bytes) -> bytes:
        """What follows a good message is read as a piece of a notice."""
        return body + self.random.randbytes(8) + b"\0\1" + self.random.randbytes(100)

    def noise(self, body: bytes) -> bytes:
        return body[:1] + self.random.randbytes(self.random.randrange(300))
