"""What a controller tells all its neighbors in one round.

A message is self-contained: it holds the estimates and everything that they were computed
from, so whoever receives it can redo the computation, however late it comes and whatever was
lost before it.
"""

from typing import Final, final

from librt.strings import (
    BytesWriter,
    read_i64_le,
    write_f64_le,
    write_i64_le,
)
from librt.vecs import append, vec
from mypy_extensions import i64, mypyc_attr, u8

from gridsieve.census.fields import Malformed, double

JOINING: Final = 1  # the sender has not caught up, and all its values are zero
SENSOR_FAULT: Final = 2  # the sender's own readings contradict each other
WITHHELD: Final = 4  # its estimates would miss the receiver's gate, so they are zero; no other flag
NO_ESTIMATES: Final = JOINING | WITHHELD

MOST_NEIGHBORS: Final = 32
MOST_AHEAD: Final = 5  # rounds by which a neighbor's clock may lead
OLDEST_QUOTE: Final = 17
OLDEST_SAMPLE: Final = 60

FIXED_BYTES: Final = 139
QUOTE_BYTES: Final = 18


@final
@mypyc_attr(acyclic=True)
class Message:
    def __init__(
        self, sender: i64, incarnation: i64, serial: i64, round: i64, quotes: i64 = 0
    ) -> None:
        """``quotes`` is how many to make room for."""
        self.sender = sender
        self.incarnation = incarnation  # new at each start
        self.serial = serial  # counts this incarnation's messages
        self.round = round
        self.flags: i64 = 0
        # The newest readings, and their round.
        self.sensed_at = round
        self.voltage = 0.0
        self.share = 0.0
        self.reference = 0.0
        # The result of the update ...
        self.est_voltage = 0.0
        self.est_share = 0.0
        # ... and what went into it: the last result, the node's own input, the interval that
        # the result must stay in, and the neighbors' estimates.
        self.last_voltage = 0.0
        self.last_share = 0.0
        self.input_voltage = 0.0
        self.input_share = 0.0
        self.low_voltage = 0.0
        self.high_voltage = 0.0
        self.low_share = 0.0
        self.high_share = 0.0
        self.quoted = vec[i64](capacity=quotes)
        self.quoted_ages = vec[i64](capacity=quotes)
        self.quoted_voltages = vec[float](capacity=quotes)
        self.quoted_shares = vec[float](capacity=quotes)

    def quote(self, node: i64, age: i64, voltage: float, share: float) -> None:
        """Add the estimates that ``node`` sent ``age`` rounds before this message."""
        self.quoted = append(self.quoted, node)
        self.quoted_ages = append(self.quoted_ages, age)
        self.quoted_voltages = append(self.quoted_voltages, voltage)
        self.quoted_shares = append(self.quoted_shares, share)

    def withheld(self) -> "Message":
        """The same without the estimates, and without what would give them away."""
        bare = Message(self.sender, self.incarnation, self.serial, self.round)
        bare.flags = WITHHELD
        bare.sensed_at, bare.reference = self.sensed_at, self.reference
        bare.voltage, bare.share = self.voltage, self.share
        bare.input_voltage, bare.input_share = self.input_voltage, self.input_share
        bare.low_voltage, bare.high_voltage = self.low_voltage, self.high_voltage
        bare.low_share, bare.high_share = self.low_share, self.high_share
        return bare

    def size(self) -> i64:
        return FIXED_BYTES + QUOTE_BYTES * len(self.quoted)

    def encode(self) -> bytes:
        out = BytesWriter()
        out.append(u8(self.sender))
        out.append(u8(self.flags))
        out.append(u8(len(self.quoted)))
        write_i64_le(out, self.incarnation)
        write_i64_le(out, self.serial)
        write_i64_le(out, self.round)
        write_f64_le(out, self.voltage)
        write_f64_le(out, self.share)
        write_f64_le(out, self.reference)
        write_f64_le(out, self.est_voltage)
        write_f64_le(out, self.est_share)
        write_f64_le(out, self.last_voltage)
        write_f64_le(out, self.last_share)
        write_f64_le(out, self.input_voltage)
        write_f64_le(out, self.input_share)
        write_f64_le(out, self.low_voltage)
        write_f64_le(out, self.high_voltage)
        write_f64_le(out, self.low_share)
        write_f64_le(out, self.high_share)
        write_i64_le(out, self.sensed_at)
        for i in range(len(self.quoted)):
            out.append(u8(self.quoted[i]))
            out.append(u8(self.quoted_ages[i] + MOST_AHEAD))
            write_f64_le(out, self.quoted_voltages[i])
            write_f64_le(out, self.quoted_shares[i])
        return out.getvalue()


def claimed_round(data: bytes) -> i64:
    """The round that a message says it is from, even a malformed one; -1 if it is too short."""
    return read_i64_le(data, 19) if len(data) >= 27 else -1


def decode_message(data: bytes) -> Message:
    """The message that ``data`` starts with."""
    if len(data) < FIXED_BYTES:
        raise Malformed("the message is cut short")
    quotes: i64 = data[2]
    if quotes > MOST_NEIGHBORS or len(data) < FIXED_BYTES + QUOTE_BYTES * quotes:
        raise Malformed("the message's quotes are too many, or cut short")
    message = Message(
        data[0], read_i64_le(data, 3), read_i64_le(data, 11), claimed_round(data), quotes
    )
    message.flags = data[1]
    if message.flags > WITHHELD:
        raise Malformed("the message has unknown flags")
    if not (0 <= message.round < 1 << 48 and 0 <= message.serial <= message.round):
        raise Malformed("the message's round or serial number is impossible")
    message.voltage = double(data, 27)
    message.share = double(data, 35)
    message.reference = double(data, 43)
    message.est_voltage = double(data, 51)
    message.est_share = double(data, 59)
    message.last_voltage = double(data, 67)
    message.last_share = double(data, 75)
    message.input_voltage = double(data, 83)
    message.input_share = double(data, 91)
    message.low_voltage = double(data, 99)
    message.high_voltage = double(data, 107)
    message.low_share = double(data, 115)
    message.high_share = double(data, 123)
    message.sensed_at = read_i64_le(data, 131)
    if message.flags == WITHHELD and (quotes or message.last_voltage or message.last_share):
        raise Malformed("the message withholds its estimates, but not what they came from")
    at: i64 = FIXED_BYTES
    for _ in range(quotes):
        age: i64 = data[at + 1] - MOST_AHEAD
        if age > OLDEST_QUOTE:
            raise Malformed("the message quotes an estimate that is too old to use")
        message.quote(data[at], age, double(data, at + 2), double(data, at + 10))
        at += QUOTE_BYTES
    return message
