"""Each proof isolates its liar, rechecks from the stored evidence, and fails on true bytes."""

import math
import struct

import pytest
from control_rig import Rig

from gridsieve.control import proof
from gridsieve.control.message import JOINING
from gridsieve.control.notice import sign_notice
from gridsieve.control.seal import TAG_BYTES, seal


def redone(edit):
    """The edit, and then a result that truly follows from the message's inputs."""

    def lie(rig, packet):
        message = packet.message
        edit(message)
        message.est_voltage, message.est_share = rig["a"].controller.policy.rule(message)

    return lie


def one_bit_off(rig, packet):
    packet.message.est_share = math.nextafter(packet.message.est_share, 2.0)


def estimates_while_joining(rig, packet):
    packet.message.flags = JOINING


@redone
def old_readings(message):
    message.sensed_at = message.round - 61


@redone
def bounds_that_force_the_result(message):
    message.low_share = message.high_share = 0.9


@redone
def readings_that_no_converter_gives(message):
    message.voltage = message.high_voltage = message.voltage + 0.05


@redone
def a_neighbor_counted_twice(message):
    message.quote(2, 1, 1.0, 0.9)


@redone
def another_past(message):
    message.last_share += 1e-9


@redone
def another_input(message):
    message.input_share, message.high_share = 0.9, 1.0


@redone
def the_receiver_misquoted(message):
    message.quoted_shares[0] += 1e-9


@redone
def an_invented_input(message):
    message.input_share = message.high_share = 1.4


def estimates_while_withholding(rig, packet):
    packet.message = packet.message.withheld()
    packet.message.est_share = 0.5


def not_a_number(rig, packet):
    packet.message.est_voltage = math.nan


def cut_short(rig, packet):
    return packet.message.encode()[:40]


def oversized(rig, packet):
    return packet.encode(packet.message.encode()) + bytes(60_000)


def a_reading_in_another_name(rig, packet):
    for i, reading in enumerate(packet.readings):
        if reading.origin == 2:
            packet.readings[i] = rig.resign(reading, "a", voltage=0.9)


def two_readings_of_its_own(rig, packet):
    for i, reading in enumerate(packet.readings):
        if reading.origin == 0:
            packet.readings.insert(i, rig.resign(reading, "a", voltage=reading.voltage + 1e-4))
            return


IN_MESSAGES = {
    one_bit_off: proof.WRONG_RESULT,
    estimates_while_joining: proof.WRONG_RESULT,
    estimates_while_withholding: proof.WRONG_RESULT,
    old_readings: proof.BROKEN_RULES,
    bounds_that_force_the_result: proof.BROKEN_RULES,
    readings_that_no_converter_gives: proof.BROKEN_RULES,
    a_neighbor_counted_twice: proof.BROKEN_RULES,
    another_past: proof.BROKEN_CHAIN,
    the_receiver_misquoted: proof.MISQUOTE,
    an_invented_input: proof.OUTSIDE_GATE,
    not_a_number: proof.MALFORMED,
    cut_short: proof.MALFORMED,
    oversized: proof.MALFORMED,
}
IN_THE_CENSUS = {
    a_reading_in_another_name: proof.FORGED_READING,
    two_readings_of_its_own: proof.TWO_READINGS,
}
LINKS = "ab ac bd cd"  # b gets c's reading first through a


def told(lie, rounds):
    rig = Rig(4, LINKS).settle()
    rig.lie("ab", lambda packet: lie(rig, packet))
    rig.run(rounds).mend()
    return rig.run(1)


def rechecked(rig, reason, evidence, subject=0):
    b = rig["b"]
    notice = sign_notice(b.keys, 1, subject, True, rig.round, b"", reason, evidence)
    return proof.recheck(notice, b.controller.policy, b.keys.public)


@pytest.mark.parametrize(("lie", "reason"), (IN_MESSAGES | IN_THE_CENSUS).items())
def test_a_proof_isolates_its_sender_and_rechecks(lie, reason):
    rig = told(lie, 1 if lie in IN_MESSAGES else 120)
    assert rig.story("b", "a") == "suspect hijacked"
    # Twins are passed on, and are proof to any neighbor of the node that signed them.
    observers = "bc" if reason == proof.TWO_READINGS else "b"
    assert rig.isolations() == {(observer, "a", reason) for observer in observers}
    (notice,) = rig["b"].stored()
    assert (notice.observer, notice.subject, notice.isolated, notice.reason) == (1, 0, True, reason)
    assert rechecked(rig, reason, notice.evidence) is True
    assert rechecked(rig, reason, []) is False
    if reason != proof.FORGED_READING:  # which names no relay
        assert rechecked(rig, reason, notice.evidence, subject=3) is False


def test_readings_may_be_sixty_rounds_old():
    """Stored evidence is checked against this limit, so it can never move."""
    rig = Rig(4, LINKS).settle()
    message = rig.packet("ab").message
    proves = []
    for age in (-1, 0, 60, 61):
        message.sensed_at = message.round - age
        proves.append(rechecked(rig, proof.BROKEN_RULES, [message.encode()]))
    assert proves == [True, False, False, True]


def test_true_bytes_prove_nothing():
    rig = Rig(4, LINKS).settle()
    said = rig.packet("ba").message
    earlier = rig.packet("ab").message.encode()
    later = rig.run(1).packet("ab").message.encode()
    body = rig.sent["ab"][:-TAG_BYTES]
    reading = rig["a"].controller.own.tally.readings[0].signed
    evidence = {
        proof.WRONG_RESULT: [later],
        proof.BROKEN_RULES: [later],
        proof.BROKEN_CHAIN: [earlier, later],
        proof.MISQUOTE: [later, proof.SAID.pack(said.round, said.est_voltage, said.est_share)],
        proof.OUTSIDE_GATE: [later, proof.pack_gate(rig["b"].controller.links.gates.latest)],
        proof.MALFORMED: [body],
        proof.FORGED_READING: [reading],
        proof.TWO_READINGS: [reading, reading],
    }
    for reason, parts in evidence.items():
        assert rechecked(rig, reason, parts) is False, reason
    assert rechecked(rig, "a hunch", [later]) is None


def test_two_results_under_one_serial_number_are_proof():
    rig = Rig().settle()
    again = rig.packet("ab")
    another_input(rig, again)
    body = again.encode(again.message.encode())
    rig.mail["b", rig.round].append(seal(rig["a"].keys.links[0], body))
    assert rig.run(1).isolations() == {("b", "a", proof.BROKEN_CHAIN)}


def test_a_lie_is_proof_however_late_it_comes():
    rig = Rig().settle()
    rig.delay("ab", 300)
    rig.lie("ab", lambda packet: one_bit_off(rig, packet))
    rig.run(1).mend()
    assert rig.run(300).isolations() == set()
    assert rig.run(1).isolations() == {("b", "a", proof.WRONG_RESULT)}


def test_an_isolation_outlasts_good_behaviour_and_is_nobody_elses():
    rig = told(one_bit_off, 1).run(300)
    assert rig.story("b", "a") == "suspect hijacked"
    assert not rig.uses("b", "a")
    assert rig.uses("c", "a")


def test_a_voltage_that_the_lines_contradict_is_doubted_by_those_who_sense_them():
    rig = Rig(5).settle()  # the lines run a-b-c-d-e

    def lie(packet):
        packet.readings[:] = [
            rig.resign(one, "c", voltage=one.voltage + 0.02) if one.origin == 2 else one
            for one in packet.readings
        ]

    rig.lie("ca cb cd ce", lie)
    rig.run(130)
    assert [rig.story(observer, "c") for observer in "abde"] == ["", "suspect", "suspect", ""]
    assert rig.isolations() == set()


def test_a_datagram_without_the_links_key_is_evidence_of_nothing():
    rig = Rig().settle()
    packet = rig.packet("ab")
    one_bit_off(rig, packet)
    lie = packet.encode(packet.message.encode())
    true = rig.sent["ab"]
    rig.mail["b", rig.round] += [
        seal(rig["c"].keys.links[1], lie),  # c shares that key with b, and speaks for a
        true[:60] + struct.pack("<d", 0.9) + true[68:],
        true[:-1],
        rig.sent["ba"],  # b's own, sent back
        b"",
        b"\xff" * 200,
    ]
    assert rig.run(5).changes == []
