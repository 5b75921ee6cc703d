"""Authentic but hostile datagrams, made by a list of edits, for Hypothesis and for atheris."""

import math
import struct

from attack_bench import LIAR, Bench, island_with
from gridsieve.control.courier import pieces_of

from gridsieve.attacks.attack import encode
from gridsieve.control.frame import Malformed
from gridsieve.control.packet import Receipt, bitmap_bytes, decode_packet
from gridsieve.control.reading import sign_reading
from gridsieve.control.seal import seal, share_verifications, sign

SETTING = island_with(controllers=4)
VICTIM = 1  # in the liar's first slot
WARM_UP = 12
NUMBERS = (0.0, 1.0, 0.5, -1.0, 1.5, 5e-324, 999.0, -1000.0, 1e30, math.inf, math.nan)
FLOATS = [
    f"{part}{quantity}"
    for part in ("", "est_", "last_", "input_", "low_", "high_")
    for quantity in ("voltage", "share")
]


def number(byte):
    return NUMBERS[byte % len(NUMBERS)]


def set_field(bench, packet, n, data):
    """Changes an input and redoes the sum, so that the message gets past the first proof."""
    message = packet.message
    setattr(message, FLOATS[n % len(FLOATS)], number(sum(data)))
    if n & 256:
        message.est_voltage, message.est_share = bench.liar.policy.rule(message)


def set_header(bench, packet, n, data):
    name = ("round", "serial", "incarnation")[n % 3]
    shift = int.from_bytes(data[:7], "little", signed=True)
    setattr(packet.message, name, getattr(packet.message, name) + shift)
    packet.message.flags = n >> 8 & 3


def add_quote(bench, packet, n, data):
    packet.message.quote(n % 5, n % 23 - 5, number(n), number(sum(data)))


def add_receipt(bench, packet, n, data):
    size = bitmap_bytes(bench.liar.site.grid)
    packet.receipts.append(Receipt(epoch(bench, n), data.ljust(size)[:size]))
    packet.held_digest = packet.own_digest = n


def add_reading(bench, packet, n, data):
    """Signed with the liar's key: good if it names the liar, and a forgery if not."""
    origin = n % 4 if n & 512 else LIAR
    count = 2 + len(bench.liar.site.grid.feeders[origin])
    voltage, share, *lines = (NUMBERS[byte % 8] for byte in data.ljust(count)[:count])
    key = bench.liar.keys.signing
    packet.readings.append(
        sign_reading(key, origin, n & 255, epoch(bench, n), len(data), voltage, share, lines)
    )


def add_notice(bench, packet, n, data):
    """Signed, with a sound head and any tail."""
    head = struct.pack("<cBB?q", b"N", n % 5 if n & 512 else LIAR, n // 5 % 5, n & 1, n)
    tail = bytes(4) * (n >> 8 & 1) + data
    packet.notice = pieces_of(sign(bench.liar.keys.signing, head + tail))[0]


def add_piece(bench, packet, n, data):
    packet.notice = struct.pack("<QBB", n, n % 3, n % 9) + data


def epoch(bench, n):
    return bench.liar.census.windows.latest_epoch(bench.round + n % 64 - 48)


def overwrite(body, n, data):
    at = 1 + n % len(body)
    return body[:at] + data + body[at + len(data) :]


def cut(body, n, data):
    return body[: 1 + n % len(body)] + data


def inflate(body, n, data):
    return body + (data or b"\0") * (n % 2000)


FIELD_EDITS = (set_field, set_header, add_quote, add_receipt, add_reading, add_notice, add_piece)
BYTE_EDITS = (overwrite, cut, inflate)
KINDS = len(FIELD_EDITS) + len(BYTE_EDITS)


def edited(bench, edits):
    """The body of the liar's latest datagram to the victim, after these (kind, number, bytes)."""
    packet = bench.read(0, bench.true[0])
    for kind, n, data in edits:
        if kind < len(FIELD_EDITS):
            FIELD_EDITS[kind](bench, packet, n, data)
    body = encode(packet)
    for kind, n, data in edits:
        if kind >= len(FIELD_EDITS):
            body = BYTE_EDITS[kind - len(FIELD_EDITS)](body, n, data)
    return body


def inject(bench, bodies):
    """Hands the victim these in place of the liar's datagram, ahead of the honest ones."""
    honest = [datagram for datagram in bench.inboxes[VICTIM] if datagram[0] != LIAR]
    bench.inboxes[VICTIM] = [seal(bench.liar.keys.links[0], body) for body in bodies] + honest
    bench.step()


def check_unharmed(bench):
    victim = bench.controllers[VICTIM]
    for neighbor in victim.own.neighbors:
        if neighbor.index != LIAR:
            assert neighbor.usable
            assert neighbor.message.round == bench.round - 2
    for controller in bench.controllers[1:]:
        assert 0.9 < controller.est_voltage < 1.1
        assert 0.0 < controller.est_share < 1.0
        assert math.isfinite(controller.setpoint)
    assert bench.slandered() == []


def assault(rounds):
    """Plays a list of edits in each round, then one epoch's worth of quiet ones."""
    share_verifications()
    bench = Bench(SETTING).run_until(WARM_UP)
    for edits in rounds:
        inject(bench, [edited(bench, edits)])
        check_unharmed(bench)
    check_unharmed(bench.run_until(bench.round + 12))


def parse(body, grid):
    """The parser either refuses the bytes, or has understood every one of them."""
    try:
        packet = decode_packet(body, grid)
    except Malformed:
        return
    assert encode(packet) == body
    assert all(math.isfinite(getattr(packet.message, name)) for name in FLOATS)
