"""The wire format: the round's message, and what is meant for one neighbor alone.

A body is a row of little-endian doubles: a fixed head, three for each quote, a plug-in's fields,
any ``beat_estimates``, the signed readings, and last any records, with zeros before them up to a
whole word. Only this module and ``reading`` know the offsets.
"""

from math import isnan, nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import (
    AGE,
    JOINING,
    MOST_FIELDS,
    MOST_NEIGHBORS,
    NODE,
    QUOTE_NUMBERS,
    SENSOR_FAULT,
    SHARE,
    VOLTAGE,
    Message,
)
from gridsieve.control.params import CHECKS_PER_ROUND, LARGEST, MOST_AHEAD_ROUNDS, STALE_ROUNDS
from gridsieve.control.readings.reading import (
    MOST_ROUNDS,
    READING_WORDS,
    Reading,
    is_reading,
    reading_at,
)
from gridsieve.control.site import Grid
from gridsieve.control.wire.frame import LARGEST_BODY, WORD_BYTES, Frame, Malformed, is_whole, whole

LARGEST_WHOLE: Final = (1 << 53) - 1  # that a double holds
LARGEST_FIELD: Final = 1e15

# Places in a frame, whose first word is the length.
_SENDER: Final = 1
_COUNTS: Final = 23  # the first word after the values per unit
_HEAD: Final = 43
_QUOTE_WORDS: Final = 3
_UNFRAGMENTED_WORDS: Final = 175  # a frame of 1,400 bytes, without its tag
_FEWEST_READINGS: Final = 2  # a pair for one turn travels together
_FEWEST_RECORD_BYTES: Final = 600

# The bits of the message's state, after its two flags.
_AT_FLOOR: Final = 4
_AT_CEILING: Final = 8
_STEERING: Final = 16
_OVERDRAWS: Final = 32
_EDITED: Final = 64
_HAS_BEAT: Final = 128
_HAS_NEWS: Final = 1 << 52  # the last bit of that word, after the counts and the lease

_OUT_OF_RANGE: Final = "a count, round or index is out of range"
_OUT_OF_BOUNDS: Final = "a value is not a number, or out of all bounds"


@final
class Packet:
    def __init__(self, message: Message) -> None:
        self.message = message
        # The receiver's newest gate, if the estimates pass it. A stamp of 0 withholds them.
        self.echo_gate: i64 = 0
        self.echo_stamp: i64 = 0
        # The receipt: the sender has all of this incarnation's log of readings, up to there.
        self.echo: i64 = 0
        self.received: i64 = 0
        # Over 0, the link may rest: see ``rest``.
        self.lease: i64 = 0
        self.has_news = False  # so the sender wants a datagram in the next round
        # The part of the sender's own log that these readings cover.
        self.after: i64 = 0
        self.upto: i64 = 0
        # A controller leaves them in the frame. Anybody else gets them listed instead.
        self.rows: i64 = 0
        self.rows_at: i64 = 0
        self.readings: list[Reading] = []
        self.records_digest: i64 = 0
        self.records = b""

    def empty(self) -> None:
        """Before readings and records are put after its message."""
        self.rows, self.rows_at, self.records = 0, _words_of(self.message), b""

    def row_at(self, number: i64) -> i64:
        """The place in its frame of the reading that follows so many others."""
        return self.rows_at + READING_WORDS * number

    def spare_bytes(self) -> i64:
        """What can be added before the datagram is oversized."""
        return LARGEST_BODY - WORD_BYTES * (self._words() - 1)

    def room_for_records(self) -> i64:
        """In bytes. They fragment a datagram only if it would otherwise take too few."""
        words = _UNFRAGMENTED_WORDS - _FEWEST_READINGS * READING_WORDS - self._words()
        return max(WORD_BYTES * words, _FEWEST_RECORD_BYTES)

    def has_room_for_records(self) -> bool:
        """Whether the readings have left the least room that records need."""
        left = WORD_BYTES * (_UNFRAGMENTED_WORDS - self._words())
        return self._count() == 0 or left >= _FEWEST_RECORD_BYTES

    def has_room_for(self, readings: i64) -> bool:
        """Readings fragment a datagram only if it would otherwise take too few. Without records
        that is fewer than its receiver can check, or a hub's quotes would hold the board up."""
        if self._words() + readings * READING_WORDS <= _UNFRAGMENTED_WORDS:
            return True
        fewest: i64 = _FEWEST_READINGS if len(self.records) > 0 else CHECKS_PER_ROUND
        few = self._count() + readings <= fewest
        return few and self.spare_bytes() >= WORD_BYTES * readings * READING_WORDS

    def _count(self) -> i64:
        return self.rows + len(self.readings)

    def _words(self) -> i64:
        return (
            _words_of(self.message) + READING_WORDS * self._count() + _in_words(len(self.records))
        )


def _words_of(message: Message) -> i64:
    beat = i64(not isnan(message.beat_estimates))
    return _HEAD + _QUOTE_WORDS * message.quote_count + len(message.fields) + beat


def write_packet(packet: Packet, frame: Frame) -> None:
    message, words = packet.message, frame.words
    words[_SENDER] = float(message.sender)
    _write_values(message, words)
    state = message.flags & (JOINING | SENSOR_FAULT)
    state |= _AT_FLOOR * i64(message.at_floor) | _AT_CEILING * i64(message.at_ceiling)
    state |= _STEERING * i64(message.steering) | _OVERDRAWS * i64(message.overdraws)
    has_beat = not isnan(message.beat_estimates)
    state |= _EDITED * i64(message.edited) | _HAS_BEAT * i64(has_beat)
    quotes: i64 = message.quote_count
    fields: i64 = len(message.fields)
    readings = packet.rows + len(packet.readings)
    records: i64 = len(packet.records)
    counts = quotes << 8 | fields << 16 | readings << 24 | records << 32
    words[_COUNTS] = float(state | counts | packet.lease << 48 | _HAS_NEWS * i64(packet.has_news))
    words[24] = float(message.incarnation)
    words[25] = float(message.serial)
    words[26] = float(message.round)
    words[27] = float(message.round - message.sensed_at)
    words[28], words[29] = _halves(message.gate)
    words[30], words[31] = _halves(message.gate_stamp)
    words[32], words[33] = _halves(packet.echo_gate)
    words[34], words[35] = _halves(packet.echo_stamp)
    words[36], words[37] = _halves(packet.records_digest)
    words[38] = float(packet.echo)
    words[39] = float(packet.received)
    words[40] = float(packet.after)
    words[41] = float(packet.upto)
    _write_quotes(message, words)
    at = _HEAD + _QUOTE_WORDS * quotes
    for word in message.fields:
        words[at] = word
        at += 1
    if has_beat:
        words[at] = message.beat_estimates
        at += 1
    at += READING_WORDS * packet.rows
    for reading in packet.readings:
        for word in reading.words:
            words[at] = word
            at += 1
    words[0] = float(WORD_BYTES * (at - 1))
    if records:
        frame.extend(packet.records)


def read_packet(frame: Frame, grid: Grid, packet: Packet) -> str | None:
    """Fill ``packet`` from a body, or say how that is malformed.

    An exception would cost a round's work, and a liar can send any number of such bodies.
    """
    message, words, size = packet.message, frame.words, frame.size()
    if not WORD_BYTES * (_HEAD - 1) <= size <= LARGEST_BODY or len(words) < _HEAD:
        return "the datagram is cut short, or oversized"
    counts = whole(words[_COUNTS], LARGEST_WHOLE)
    if counts < 0:
        return _OUT_OF_RANGE
    state, quotes, fields = counts & 255, counts >> 8 & 255, counts >> 16 & 255
    readings, records = counts >> 24 & 255, counts >> 32 & 0xFFFF
    packet.lease, packet.has_news = counts >> 48 & 15, counts & _HAS_NEWS != 0
    rows_at = _HEAD + _QUOTE_WORDS * quotes + fields + i64(state & _HAS_BEAT != 0)
    end = rows_at + READING_WORDS * readings + _in_words(records)
    if size != WORD_BYTES * (end - 1) or quotes > MOST_NEIGHBORS or fields > MOST_FIELDS:
        return "the datagram's length does not fit its counts"
    if not _read_values(message, words):
        return _OUT_OF_BOUNDS
    message.flags = state & (JOINING | SENSOR_FAULT)
    message.at_floor, message.at_ceiling = state & _AT_FLOOR != 0, state & _AT_CEILING != 0
    message.steering, message.overdraws = state & _STEERING != 0, state & _OVERDRAWS != 0
    message.edited = state & _EDITED != 0
    if not _read_wholes(packet, words, grid):
        return _OUT_OF_RANGE
    if (flaw := _read_quotes(message, words, quotes, grid)) is not None:
        return flaw
    at = _HEAD + _QUOTE_WORDS * quotes
    if not _read_fields(message, words, at, fields):
        return "a field is not a number, or out of all bounds"
    message.beat_estimates = words[rows_at - 1] if state & _HAS_BEAT else nan
    if state & _HAS_BEAT and not abs(message.beat_estimates) <= 2.0 * LARGEST:
        return _OUT_OF_BOUNDS
    packet.rows, packet.rows_at = readings, rows_at
    for row in range(readings):
        if not is_reading(words, packet.row_at(row), grid):
            return "a word of a reading is out of range"
    packet.records = frame.tail(records) if records else b""
    return None


def _read_wholes(packet: Packet, words: vec[float], grid: Grid) -> bool:
    message = packet.message
    message.sender = whole(words[_SENDER], grid.size - 1)
    message.incarnation = whole(words[24], LARGEST_WHOLE)
    message.round = whole(words[26], MOST_ROUNDS)
    message.serial = whole(words[25], message.round)
    age = whole(words[27], MOST_ROUNDS)
    message.sensed_at = message.round - age
    for at in range(i64(28), i64(38)):
        if not is_whole(words[at], 0xFFFFFFFF):
            return False
    message.gate, message.gate_stamp = _wide(words[28], words[29]), _wide(words[30], words[31])
    packet.echo_gate, packet.echo_stamp = _wide(words[32], words[33]), _wide(words[34], words[35])
    packet.records_digest = _wide(words[36], words[37])
    packet.echo = whole(words[38], LARGEST_WHOLE)
    packet.received = whole(words[39], LARGEST_WHOLE)
    packet.after = whole(words[40], LARGEST_WHOLE)
    packet.upto = whole(words[41], LARGEST_WHOLE)
    signs = message.sender | message.incarnation | message.round | message.serial | age
    return signs | packet.echo | packet.received | packet.after | packet.upto >= 0


def _write_values(message: Message, words: vec[float]) -> None:
    words[42] = message.lift
    words[2] = message.voltage
    words[3] = message.share
    words[4] = message.est_voltage
    words[5] = message.est_share
    words[6] = message.reference
    words[7] = message.lowest_voltage
    words[8] = message.highest_voltage
    words[9] = message.last_voltage
    words[10] = message.last_share
    words[11] = message.input_voltage
    words[12] = message.input_share
    words[13] = message.aim_share
    words[14] = message.low_voltage
    words[15] = message.high_voltage
    words[16] = message.low_share
    words[17] = message.high_share
    words[18] = message.setpoint_before
    words[19] = message.setpoint_after
    words[20] = message.discount
    words[21] = message.room_down
    words[22] = message.room_up


def _read_values(message: Message, words: vec[float]) -> bool:
    message.lift = words[42]
    message.voltage = words[2]
    message.share = words[3]
    message.est_voltage = words[4]
    message.est_share = words[5]
    message.reference = words[6]
    message.lowest_voltage = words[7]
    message.highest_voltage = words[8]
    message.last_voltage = words[9]
    message.last_share = words[10]
    message.input_voltage = words[11]
    message.input_share = words[12]
    message.aim_share = words[13]
    message.low_voltage = words[14]
    message.high_voltage = words[15]
    message.low_share = words[16]
    message.high_share = words[17]
    message.setpoint_before = words[18]
    message.setpoint_after = words[19]
    message.discount = words[20]
    message.room_down = words[21]
    message.room_up = words[22]
    for at in range(i64(_SENDER + 1), i64(_COUNTS)):
        if not abs(words[at]) <= LARGEST:
            return False
    return abs(message.lift) <= LARGEST


def _write_quotes(message: Message, words: vec[float]) -> None:
    """The first word of each has the age in its low byte, and the node above that."""
    quotes = message.quotes
    for place in range(message.quote_count):
        at, quote = _HEAD + _QUOTE_WORDS * place, QUOTE_NUMBERS * place
        words[at] = 256.0 * quotes[quote + NODE] + quotes[quote + AGE] + MOST_AHEAD_ROUNDS
        words[at + 1], words[at + 2] = quotes[quote + VOLTAGE], quotes[quote + SHARE]


def _read_quotes(message: Message, words: vec[float], count: i64, grid: Grid) -> str | None:
    message.hold_quotes(count)
    quotes = message.quotes
    for place in range(count):
        at, quote = _HEAD + _QUOTE_WORDS * place, QUOTE_NUMBERS * place
        who, voltage, share = words[at], words[at + 1], words[at + 2]
        node = float(whole(who, (grid.size << 8) - 1) >> 8)
        age = who - 256.0 * node - MOST_AHEAD_ROUNDS
        if node < 0.0:
            return _OUT_OF_RANGE
        if age > STALE_ROUNDS:
            return "the message quotes an estimate that is too old to use"
        if not (abs(voltage) <= LARGEST and abs(share) <= LARGEST):
            return _OUT_OF_BOUNDS
        quotes[quote + NODE], quotes[quote + AGE] = node, age
        quotes[quote + VOLTAGE], quotes[quote + SHARE] = voltage, share
    return None


def _read_fields(message: Message, words: vec[float], start: i64, count: i64) -> bool:
    """Fields that the receiver's policy has named and the sender left out are zero."""
    if count == 0 and len(message.fields) == 0:
        return True
    length: i64 = max(count, len(message.field_places))
    if len(message.fields) != length:
        message.fields = vec[float]([0.0] * length)
    for i in range(length):
        message.fields[i] = words[start + i] if i < count else 0.0
        if not abs(message.fields[i]) <= LARGEST_FIELD:
            return False
    return True


def _halves(value: i64) -> tuple[float, float]:
    """A double cannot hold 64 bits, so they take two."""
    return float((value >> 32) + (1 << 31)), float(value & 0xFFFFFFFF)


def _wide(high: float, low: float) -> i64:
    return (i64(high) - (1 << 31)) << 32 | i64(low)


def _in_words(size: i64) -> i64:
    return (size + WORD_BYTES - 1) // WORD_BYTES


def sender_in(frame: Frame) -> i64:
    """The node that a datagram says it is from, or -1."""
    word = frame.words[_SENDER] if frame.words[0] >= WORD_BYTES else -1.0
    return i64(word) if 0.0 <= word < 65536.0 else i64(-1)


# The same as bytes, for evidence, attacks and tests.


def sender_of(datagram: bytes) -> i64:
    frame = Frame(WORD_BYTES)
    frame.load(datagram[:WORD_BYTES])
    return sender_in(frame)


def encode_packet(packet: Packet, spare: Frame | None = None) -> bytes:
    """The body, even if it is oversized. It works in the ``spare`` frame, if there is one."""
    oversized = packet.spare_bytes() < 0
    frame = Frame(LARGEST_BODY - packet.spare_bytes()) if spare is None or oversized else spare
    write_packet(packet, frame)
    return frame.dump()


def decode_packet(body: bytes, grid: Grid, spare: Frame | None = None) -> Packet:
    """Raises Malformed, and nothing else, whatever the bytes are."""
    packet, frame = Packet(Message(0)), Frame(len(body)) if spare is None else spare
    frame.load(body)
    if (flaw := read_packet(frame, grid, packet)) is not None:
        raise Malformed(flaw)
    list_readings(packet, frame, grid)
    return packet


def list_readings(packet: Packet, frame: Frame, grid: Grid) -> None:
    """Take them out of the frame from which the packet was read."""
    for row in range(packet.rows):
        packet.readings.append(reading_at(frame.words, packet.row_at(row), grid))
    packet.rows = 0
