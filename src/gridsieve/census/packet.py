"""The body of a datagram: the round's message, then what is meant for one neighbor alone."""

from typing import Final, final

from librt.strings import BytesWriter, read_i64_le, write_i64_le
from mypy_extensions import i64, mypyc_attr

from gridsieve.census.fields import Malformed
from gridsieve.census.message import Message, decode_message
from gridsieve.census.reading import Reading, decode_reading
from gridsieve.census.seal import TAG_BYTES
from gridsieve.census.site import Grid

LARGEST_BODY: Final = 1400 - TAG_BYTES
LINK_BYTES: Final = 26
REGARDLESS: Final = -1  # the echo to an isolated node, which is sent the census whatever it sends


@final
@mypyc_attr(acyclic=True)
class Receipt:
    """Which readings of one census the sender holds: a bit for each origin."""

    def __init__(self, epoch: i64, origins: bytes) -> None:
        self.epoch = epoch
        self.origins = origins


def bitmap_bytes(grid: Grid) -> i64:
    return (grid.size + 7) >> 3


@final
@mypyc_attr(acyclic=True)
class Packet:
    def __init__(self, message: Message) -> None:
        self.message = message
        self.echo: i64 = 0  # the receiver's incarnation if the sender hears it in time, else 0
        self.own_digest: i64 = 0  # of the sender's notices
        self.held_digest: i64 = 0  # of the receiver's notices that the sender keeps
        self.receipts: list[Receipt] = []
        self.readings: list[Reading] = []
        self.notice = b""  # a piece of a notice

    def clear(self) -> None:
        """Make ready for the next link."""
        self.echo = 0
        self.receipts.clear()
        self.readings.clear()
        self.notice = b""

    def echoes(self) -> bool:
        """Whether it names an incarnation of the receiver, as it must to carry estimates."""
        return self.echo != 0 and self.echo != REGARDLESS

    def encode(self, encoded_message: bytes) -> bytes:
        """The body. The message is the same on each link, so the caller encodes it once."""
        out = BytesWriter()
        out.write(encoded_message)
        write_i64_le(out, self.echo)
        write_i64_le(out, self.own_digest)
        write_i64_le(out, self.held_digest)
        out.append(len(self.receipts))
        out.append(len(self.readings))
        for receipt in self.receipts:
            write_i64_le(out, receipt.epoch)
            out.write(receipt.origins)
        for reading in self.readings:
            out.write(reading.signed)
        out.write(self.notice)
        return out.getvalue()


def decode_packet(body: bytes, grid: Grid) -> Packet:
    """Raises Malformed, and nothing else, whatever the bytes are."""
    if len(body) > LARGEST_BODY:
        raise Malformed("the datagram is oversized")
    packet = Packet(decode_message(body))
    at = packet.message.size()
    if len(body) < at + LINK_BYTES:
        raise Malformed("the datagram is cut short")
    packet.echo = read_i64_le(body, at)
    packet.own_digest = read_i64_le(body, at + 8)
    packet.held_digest = read_i64_le(body, at + 16)
    receipts: i64 = body[at + 24]
    readings: i64 = body[at + 25]
    at += LINK_BYTES
    for _ in range(receipts):
        end = at + 8 + bitmap_bytes(grid)
        if len(body) < end:
            raise Malformed("a receipt is cut short")
        packet.receipts.append(Receipt(read_i64_le(body, at), body[at + 8 : end]))
        at = end
    for _ in range(readings):
        reading = decode_reading(body, at, grid)
        packet.readings.append(reading)
        at += len(reading.signed)
    if at < len(body):
        packet.notice = body[at:]
    return packet
