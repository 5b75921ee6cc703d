"""Authentic but hostile datagrams, made by a list of edits, for Hypothesis and for atheris."""

import math
import struct

from attack_bench import LIAR, Bench, island_with

from gridsieve.control.params import BEAT_ROUNDS
from gridsieve.control.readings.reading import sign_reading
from gridsieve.control.wire.frame import WORD_BYTES, Malformed
from gridsieve.control.wire.packet import decode_packet, encode_packet, sender_of
from gridsieve.control.wire.seal import seal, share_verifications, sign

SETTING = island_with(controllers=4)
VICTIM = 1  # in the liar's first slot
WARM_UP = 12
NUMBERS = (0.0, 1.0, 0.5, -1.0, 1.5, 5e-324, 999.0, -1000.0, 1e30, math.inf, math.nan)
FLOATS = [
    *(
        f"{part}{quantity}"
        for part in ("", "est_", "last_", "input_", "low_", "high_")
        for quantity in ("voltage", "share")
    ),
    *("aim_share", "discount", "reference", "setpoint_before", "setpoint_after"),
    *("lowest_voltage", "highest_voltage", "room_down", "room_up"),
]


def number(byte):
    return NUMBERS[byte % len(NUMBERS)]


def set_field(bench, packet, n, data):
    """Changes an input and redoes the sum, so that the message gets past the first proof."""
    message = packet.message
    setattr(message, FLOATS[n % len(FLOATS)], number(sum(data)))
    if n & 256:
        message.est_voltage, message.est_share = bench.liar.policy.rule(message)
        message.steering, packet.echo_stamp = False, 0


def set_header(bench, packet, n, data):
    name = ("round", "serial", "incarnation", "sensed_at", "gate", "gate_stamp")[n % 6]
    shift = int.from_bytes(data[:7], "little", signed=True)
    setattr(packet.message, name, getattr(packet.message, name) + shift)
    packet.message.flags = n >> 8 & 3
    packet.message.at_floor, packet.message.at_ceiling = bool(n & 1024), bool(n & 2048)


def add_quote(bench, packet, n, data):
    packet.message.quote(n % 5, n % 23 - 5, number(n), number(sum(data)))


def set_receipt(bench, packet, n, data):
    name = ("echo", "received", "after", "upto", "records_digest")[n % 5]
    setattr(packet, name, int.from_bytes(data[:6], "little"))


def add_reading(bench, packet, n, data):
    """Signed with the liar's key: good if it names the liar and is in turn, or else a forgery."""
    grid, origin = bench.liar.site.grid, n % 4 if n & 512 else LIAR
    voltage, share, doubted, early = data.ljust(4)[:4]
    date = max(0, bench.round + n % 256 - 240)
    head = origin, n >> 13 == 7, grid.turn(origin, date) + early % (6 if n & 1024 else 4), date
    doubts = tuple(node for node in range(4) if doubted >> node & 1)
    values = NUMBERS[voltage % 8], NUMBERS[share % 8]
    packet.readings.append(sign_reading(bench.liar.keyring.signing, grid, *head, *values, doubts))


def add_record(bench, packet, n, data):
    """Signed, with a sound head and any tail."""
    kind, accuser = (b"G" if n & 1024 else b"I"), n % 5 if n & 512 else LIAR
    head = struct.pack("<cBBII", kind, accuser, n // 5 % 5, n >> 14 & 1, n >> 15)
    tail = struct.pack("<IH", n, len(data)) * (n >> 8 & 1) + data
    signed = sign(bench.liar.keyring.signing, head + tail)
    packet.records = bytes(5) + struct.pack("<8sBBH", signed, 0, 1, len(signed)) + signed


def add_piece(bench, packet, n, data):
    page = struct.pack("<HHB", n % 7, n, n >> 14) + bytes(10 * (n >> 14))
    packet.records = page + struct.pack("<QBBH", n, n % 3, n % 9, len(data)) + data


def overwrite(body, n, data):
    at = WORD_BYTES + n % len(body)
    return body[:at] + data + body[at + len(data) :]


def cut(body, n, data):
    return body[: WORD_BYTES + n % len(body)] + data


def inflate(body, n, data):
    return body + (data or b"\0") * (n % 2000)


FIELD_EDITS = (set_field, set_header, add_quote, set_receipt, add_reading, add_record, add_piece)
BYTE_EDITS = (overwrite, cut, inflate)
KINDS = len(FIELD_EDITS) + len(BYTE_EDITS)


def edited(bench, edits):
    """The body of the liar's latest datagram to the victim, after these (kind, number, bytes)."""
    packet = bench.read(0, bench.true[0])
    for kind, n, data in edits:
        if kind < len(FIELD_EDITS):
            FIELD_EDITS[kind](bench, packet, n, data)
    body = encode_packet(packet)
    for kind, n, data in edits:
        if kind >= len(FIELD_EDITS):
            body = BYTE_EDITS[kind - len(FIELD_EDITS)](body, n, data)
    return body


def inject(bench, bodies):
    """Hands the victim these in place of the liar's datagram, ahead of the honest ones."""
    honest = [datagram for datagram in bench.inboxes[VICTIM] if sender_of(datagram) != LIAR]
    bench.inboxes[VICTIM] = [seal(bench.liar.keyring.links[0], body) for body in bodies] + honest
    bench.step()


def check_unharmed(bench):
    victim = bench.controllers[VICTIM]
    for neighbor in victim.own.neighbors:
        if neighbor.index != LIAR:
            newest = max(at for at in bench.sent_at[VICTIM, neighbor.index] if at < bench.round - 1)
            assert neighbor.usable
            assert neighbor.message.round == newest >= bench.round - 1 - BEAT_ROUNDS
    for controller in bench.controllers[1:]:
        assert 0.9 < controller.output.est_voltage < 1.1
        assert 0.0 < controller.output.est_share < 1.0
        assert math.isfinite(controller.output.setpoint)
    assert bench.slandered() == []


def assault(rounds):
    """Plays a list of edits in each round, then some quiet ones."""
    share_verifications()
    bench = Bench(SETTING).run_until(WARM_UP)
    for edits in rounds:
        inject(bench, [edited(bench, edits)])
        check_unharmed(bench)
    check_unharmed(bench.run_until(bench.round + 12))


def parse(body, grid):
    """The parser either refuses the bytes, or has understood every one of them.

    Two spellings are let be: a zero's sign in a count, and what pads the records to a word.
    """
    try:
        packet = decode_packet(body, grid)
    except Malformed:
        return
    again, records = encode_packet(packet), len(packet.records)
    words = (len(body) - records) // WORD_BYTES
    assert (len(again), again[len(body) - records :]) == (len(body), packet.records)
    for at in range(0, words * WORD_BYTES, WORD_BYTES):
        pair = again[at : at + WORD_BYTES], body[at : at + WORD_BYTES]
        assert pair[0] == pair[1] or pair == (bytes(WORD_BYTES), struct.pack("<d", -0.0))
    assert all(math.isfinite(getattr(packet.message, name)) for name in FLOATS)
