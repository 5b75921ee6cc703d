"""The attack on the parser."""

import struct
from collections.abc import Callable, Sequence
from math import inf, nan, nextafter
from typing import ClassVar, Final, TypeVar

from gridsieve.attacks.attack import Attack, below
from gridsieve.attacks.disguise import bounded
from gridsieve.control.message import Message
from gridsieve.control.wire.frame import LARGEST_BODY, WORD_BYTES
from gridsieve.control.wire.packet import Packet, decode_packet, encode_packet

_NUMBERS: Final = (nan, inf, -inf, 1e308, -1e308, 1e30)
_ROUNDS: Final = (-1, 0, 1 << 31, 1 << 47, (1 << 62) - 1, -(1 << 62))
_SIZES: Final = (LARGEST_BODY + 1, 2500, 2500, 9000, 9000, 65000)
_EXTRAS: Final = 4  # datagrams for each neighbor and round, beside the one with the estimates

_T = TypeVar("_T")


class Garbage(Attack):
    """One authentic datagram whose estimates are no numbers, hidden among other rubbish.

    A body starts with its sender, which is left alone so that the receiver tries the link's key.
    What is made of the true message has estimates that are wrong in their last bit: a flipped bit
    or noise for records may leave every word of it true.
    """

    UNSAVED: ClassVar[tuple[str, ...]] = ("makers",)

    def start(self) -> None:
        self.makers: list[Callable[[bytes], bytes]] = [
            self.wild_round,
            self.cut_short,
            self.oversized,
            self.flipped,
            self.bad_number,
            self.bad_tail,
            self.noise,
        ]

    def tamper(self, slot: int, packet: Packet) -> list[bytes]:
        draw, message = self.random, packet.message
        # Another attack on this node may have left estimates that no packet can hold.
        message.est_voltage = bounded(2 * message.est_voltage) / 2
        message.est_share = bounded(2 * message.est_share) / 2
        body = self.body_of(packet)
        wrong = self.falsified(packet)
        datagrams = [self.seal(slot, make(wrong)) for make in self.some_makers()]
        datagrams.append(self.one_of((b"", body[:1], body, self.noise(body))))  # without a MAC
        worst = Message(message.sender, message.incarnation, message.serial, message.round)
        worst.est_voltage = _NUMBERS[int(draw.random() * len(_NUMBERS))]
        worst.est_share = _NUMBERS[int(draw.random() * len(_NUMBERS))]
        datagrams.insert(below(draw, _EXTRAS + 1), self.seal(slot, self.body_of(Packet(worst))))
        return datagrams

    def falsified(self, packet: Packet) -> bytes:
        message = packet.message
        true = voltage, share = message.est_voltage, message.est_share
        message.est_voltage, message.est_share = nextafter(voltage, inf), nextafter(share, inf)
        wrong = self.body_of(packet)
        message.est_voltage, message.est_share = true
        return wrong

    def some_makers(self) -> list[Callable[[bytes], bytes]]:
        """Different ones, for all extras but one."""
        left, chosen = self.makers.copy(), []
        for _ in range(_EXTRAS - 1):
            at = below(self.random, len(left))
            chosen.append(left[at])
            left[at] = left[-1]
            left.pop()
        return chosen

    def wild_round(self, body: bytes) -> bytes:
        round = self.one_of((*_ROUNDS, self.round + 6, self.round + 1000))
        return self.body_of(Packet(Message(self.site.index, 1, 0, round)))

    def cut_short(self, body: bytes) -> bytes:
        return body[: self.place_in(body)]

    def oversized(self, body: bytes) -> bytes:
        return body.ljust(self.one_of(_SIZES), b"\xff")

    def flipped(self, body: bytes) -> bytes:
        changed = bytearray(body)
        for _ in range(3):
            changed[self.place_in(body)] ^= 1 << below(self.random, 8)
        return bytes(changed)

    def bad_number(self, body: bytes) -> bytes:
        at = WORD_BYTES * (1 + below(self.random, len(body) // WORD_BYTES - 1))
        word = struct.pack("<d", self.one_of(_NUMBERS))
        return body[:at] + word + body[at + WORD_BYTES :]

    def bad_tail(self, body: bytes) -> bytes:
        """A well-formed message, with records that are noise."""
        packet = decode_packet(body, self.site.grid, self._spare)
        packet.records = self.random_bytes(1 + below(self.random, 299))
        return self.body_of(packet)

    def noise(self, body: bytes) -> bytes:
        return body[:WORD_BYTES] + self.random_bytes(below(self.random, 600))

    def body_of(self, packet: Packet) -> bytes:
        return encode_packet(packet, self._spare)

    def one_of(self, choices: Sequence[_T]) -> _T:
        return choices[below(self.random, len(choices))]

    def place_in(self, body: bytes) -> int:
        """After the sender."""
        return WORD_BYTES + below(self.random, len(body) - WORD_BYTES)

    def random_bytes(self, count: int) -> bytes:
        return self.random.getrandbits(8 * count).to_bytes(count, "little")
