"""Proofs of a hijack: things that no controller running this code ever sends.

Each is a pure function of a few authenticated bytes, which are stored as the evidence. None
depends on when a message came, on a sensor of the observer, or on a third node's word. The
same functions serve the screen and ``gridsieve explain``.
"""

import struct
from typing import Final

from mypy_extensions import i64

from gridsieve.census.fields import Malformed
from gridsieve.census.gate import Gate
from gridsieve.census.message import (
    JOINING,
    NO_ESTIMATES,
    OLDEST_SAMPLE,
    SENSOR_FAULT,
    Message,
    decode_message,
)
from gridsieve.census.notice import Notice
from gridsieve.census.packet import decode_packet
from gridsieve.census.physics import obeys_converter
from gridsieve.census.policy import Policy
from gridsieve.census.reading import Reading, decode_reading
from gridsieve.census.seal import SIGNATURE_BYTES, verify_signature

# Reasons, each with the evidence that goes with it.
WRONG_RESULT: Final = "wrong result"  # the message
BROKEN_RULES: Final = "impossible inputs"  # the message
BROKEN_CHAIN: Final = "break with its own past"  # the earlier message, the later one
MISQUOTE: Final = "misquoted this node"  # the message, SAID
OUTSIDE_GATE: Final = "estimates outside this node's gate"  # the message, the widest gate
MALFORMED: Final = "malformed datagram"  # the body, up to one byte over the limit
FORGED_READING: Final = "relayed a forged reading"  # the reading
TWO_READINGS: Final = "signed two readings for one census"  # both

SAID: Final = struct.Struct("<qdd")  # a round, and the estimates that the observer sent in it

_GATE: Final = struct.Struct("<dddd")


def wrong_result(message: Message, policy: Policy) -> bool:
    if message.flags & NO_ESTIMATES:
        return message.est_voltage != 0.0 or message.est_share != 0.0
    voltage, share = policy.rule(message)
    return voltage != message.est_voltage or share != message.est_share


def broken_rules(message: Message, policy: Policy) -> bool:
    """Old readings, bounds that leave them out, a hidden sensor fault, or quotes of strangers."""
    if message.flags & JOINING:
        return False
    grid = policy.site.grid
    if not (
        message.round - OLDEST_SAMPLE <= message.sensed_at <= message.round
        and message.low_voltage <= message.voltage <= message.high_voltage
        and message.low_share <= message.share <= message.high_share
    ):
        return True
    if not message.flags & SENSOR_FAULT and not obeys_converter(
        grid, message.voltage, message.share, message.reference
    ):
        return True
    matched: i64 = 0  # quotes come in the order of the sender's links, each at most once
    for node in grid.links[message.sender]:
        if matched < len(message.quoted) and message.quoted[matched] == node:
            matched += 1
    return matched < len(message.quoted)


def broken_chain(earlier: Message, later: Message) -> bool:
    if earlier.incarnation != later.incarnation:
        return False
    if earlier.serial == later.serial:
        return earlier.est_voltage != later.est_voltage or earlier.est_share != later.est_share
    if earlier.serial + 1 != later.serial or (earlier.flags | later.flags) & NO_ESTIMATES:
        return False
    return earlier.est_voltage != later.last_voltage or earlier.est_share != later.last_share


def quote_of(message: Message, node: i64) -> i64:
    """Where the message quotes ``node``, or -1."""
    for i in range(len(message.quoted)):
        if message.quoted[i] == node:
            return i
    return -1


def misquote(message: Message, quote: i64, voltage: float, share: float) -> bool:
    return message.quoted_voltages[quote] != voltage or message.quoted_shares[quote] != share


def outside_gate(message: Message, gate: Gate) -> bool:
    """A message with any flag offers no estimates for use."""
    return not message.flags and not gate.admits(message)


def pack_gate(gate: Gate) -> bytes:
    return _GATE.pack(gate.low_voltage, gate.high_voltage, gate.low_share, gate.high_share)


def unpack_gate(evidence: bytes) -> Gate:
    return Gate(*_GATE.unpack(evidence))


def two_readings(first: Reading, second: Reading) -> bool:
    """For two readings whose signatures are good."""
    return (
        first.origin == second.origin
        and first.epoch == second.epoch
        and first.incarnation == second.incarnation
        and first.signed[SIGNATURE_BYTES:] != second.signed[SIGNATURE_BYTES:]
    )


def recheck(notice: Notice, policy: Policy, public: list[bytes]) -> bool | None:
    """Whether an isolation's evidence proves what it says. None if its reason is no proof."""
    grid = policy.site.grid
    reason, evidence = notice.reason, notice.evidence
    try:
        if reason == MALFORMED:
            try:
                decode_packet(evidence[0], grid)
            except Malformed:
                return evidence[0][0] == notice.subject
            return False
        if reason in (FORGED_READING, TWO_READINGS):
            readings = [decode_reading(part, 0, grid) for part in evidence]
            signed = [verify_signature(public[each.origin], each.signed) for each in readings]
            if reason == FORGED_READING:
                return not signed[0]
            ours = readings[0].origin == notice.subject
            return ours and all(signed) and two_readings(readings[0], readings[1])
        if reason not in (WRONG_RESULT, BROKEN_RULES, BROKEN_CHAIN, MISQUOTE, OUTSIDE_GATE):
            return None
        message = decode_message(evidence[0])
        if message.sender != notice.subject:
            return False
        if reason == WRONG_RESULT:
            return wrong_result(message, policy)
        if reason == BROKEN_RULES:
            return broken_rules(message, policy)
        if reason == BROKEN_CHAIN:
            return broken_chain(message, decode_message(evidence[1]))
        if reason == OUTSIDE_GATE:
            return outside_gate(message, unpack_gate(evidence[1]))
        round, voltage, share = SAID.unpack(evidence[1])
        quote = quote_of(message, notice.observer)
        if quote < 0 or message.round - message.quoted_ages[quote] != round:
            return False
        return misquote(message, quote, voltage, share)
    except (Malformed, IndexError, struct.error):
        return False
