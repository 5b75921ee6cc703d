"""The proofs and the gate: each lie that they must catch, and the honest states beside them."""

import math
import random

import pytest
from control_rig import Disk, Rig

from gridsieve.control.baselines import Average
from gridsieve.control.message import JOINING, Message
from gridsieve.control.params import GATE_LIFE_ROUNDS
from gridsieve.control.screened import Screened
from gridsieve.control.trust import gate, screen
from gridsieve.control.trust.records import Record
from gridsieve.tools.explain.proofs import Proofs


def one_bit(field):
    def edit(packet):
        value = getattr(packet.message, field)
        setattr(packet.message, field, math.nextafter(value, math.inf))

    return edit


def setting(**fields):
    def edit(packet):
        for name, value in fields.items():
            setattr(packet.message, name, value)

    return edit


def forging(rig, voltage=0.0, share=0.0, then=lambda packet: None):
    """Estimates that are off by this much, with all else rewritten to fit."""
    policy = rig["a"].controller.policy

    def edit(packet):
        message = packet.message
        message.last_voltage = message.input_voltage = message.est_voltage + voltage
        message.last_share = message.input_share = message.aim_share = message.est_share + share
        message.keep_quotes(0)
        message.steering = False
        message.est_voltage, message.est_share = policy.rule(message)
        then(packet)

    return edit


def opened(packet):
    packet.echo_gate = 0x7FFF << 15 | 0x7FFF << 45


def told(rig):
    """What `explain` makes of b's isolation of a."""
    keys = rig["b"].keys
    reader = Proofs(rig.scenario, rig.island, keys.public, keys.operator)
    (accusation,) = reader.stored(1, rig["b"].disk.records).accusations.values()
    return reader, accusation, reader.examine(accusation)


def forged_reading(rig):
    def edit(packet):
        true = rig.reading("c", rig.round, 0.875, 0.5, ahead=3)
        packet.readings = [rig.resign(true, "a")]

    return edit


LIES = {
    "last bit of the voltage": (lambda rig: one_bit("est_voltage"), screen.WRONG_RESULT, "voltage"),
    "last bit of the share": (lambda rig: one_bit("est_share"), screen.WRONG_RESULT, "share"),
    "estimates while joining": (lambda rig: setting(flags=JOINING), screen.WRONG_RESULT, "zeros"),
    "setpoint": (lambda rig: one_bit("setpoint_after"), screen.WRONG_SETPOINT, "its setpoint"),
    "hidden fault": (lambda rig: setting(share=1.4), screen.BROKEN_RULES, "by its droop"),
    "forged voltage": (lambda rig: forging(rig, voltage=0.015), screen.OUTSIDE_GATE, "had asked"),
    "forged share": (lambda rig: forging(rig, share=-0.1), screen.OUTSIDE_GATE, "had asked"),
    "forged gate": (lambda rig: forging(rig, 0.02, 0, opened), screen.FORGED_GATE, "the stamp"),
    "not a number": (lambda rig: setting(est_share=math.nan), screen.MALFORMED, "not a number"),
    "forged reading": (forged_reading, screen.FORGED_READING, "isle/c had read voltage 0.875"),
}


@pytest.mark.parametrize("name", LIES)
def test_one_lie_isolates_in_the_round_that_it_arrives_and_is_told(name):
    lie, reason, words = LIES[name]
    rig = Rig().settle()
    rig.lie("ab", lie(rig))
    rig.run(1).mend()
    assert rig.run(1).isolations() == {("b", "a", reason)}
    found = told(rig)[2]
    assert found.outcome == ("observers_word" if reason == screen.FORGED_GATE else "proven")
    assert words in found.words


@pytest.mark.parametrize(
    "reason", sorted({reason for _, reason, _ in LIES.values()} - {screen.FORGED_GATE})
)
def test_an_honest_datagram_proves_nothing(reason):
    rig = Rig().settle()
    honest = screen.evidence_of(rig.packet("ab"))
    if reason == screen.FORGED_READING:
        honest = [rig.reading("c", 50, 1.0, 0.5).signed]
    rig["b"].controller.isolation.accuse(rig.round, 0, reason, honest)
    assert told(rig.run(1))[2].outcome == "refuted"


def test_a_proof_against_one_node_is_none_against_another():
    rig = Rig().settle()
    rig.lie("ab", one_bit("est_share"))
    reader, accusation, _ = told(rig.run(2))
    assert reader.examine(accusation._replace(subject=2)).outcome == "refuted"
    assert Record(rig["b"].disk.records[0]).whole


def test_an_old_gate_stops_holding():
    rig = Rig().settle()
    old = rig.packet("ab")

    def echo_the_old(packet):
        packet.echo_gate, packet.echo_stamp = old.echo_gate, old.echo_stamp

    rig.lie("ab", echo_the_old)
    last = gate.issued_in(old.echo_stamp) + GATE_LIFE_ROUNDS
    assert not rig.run(last + 2 - rig.round).isolations()
    assert rig.run(1).isolations() == {("b", "a", screen.OUTSIDE_GATE)}
    assert "did not hold then" in told(rig)[2].words


def test_a_node_that_has_just_joined_has_left_no_gate_open():
    rig = Rig().settle()
    rig.start("b")
    joining = rig.run(1).packet("ba").message

    def echo(packet):
        packet.echo_gate, packet.echo_stamp = joining.gate, joining.gate_stamp or 1

    rig.run(6).lie("ab", forging(rig, share=-0.2, then=echo))
    assert rig.run(2).isolations() == {("b", "a", screen.OUTSIDE_GATE)}


def test_a_forgery_that_is_not_offered_is_not_used():
    rig = Rig().settle()
    rig.lie("ab", forging(rig, 0.1, 0.5, lambda packet: setattr(packet, "echo_stamp", 0)))
    assert not rig.run(30).isolations() and not rig.uses("b", "a")


class Jumpy(Screened):
    """Honest estimates that leap about, so that they miss gates all the time."""

    def prepare(self, own, message):
        super().prepare(own, message)
        draw = random.Random(own.round // 7 * 31 + self.site.index)
        message.input_voltage += draw.uniform(-0.02, 0.02)
        message.aim_share = message.input_share = draw.choice([0.4, 0.45, 0.5, 9.0, -900.0])


@pytest.mark.parametrize("seed", range(4))
def test_no_estimates_delays_or_restarts_take_an_honest_node_outside_a_gate(seed):
    rig, draw = Rig(policy=Jumpy).settle(), random.Random(seed)
    for link in rig.sent:
        rig.delays[link] = lambda: draw.choices([0, 0, 1, 9, 16, 40], k=draw.randrange(3))
    rig["c"].lead = 4
    offered = set()
    for _ in rig.each(400):
        if draw.random() < 0.03:
            rig.start(draw.choice("abcd"), Disk())
        offered.add(screen.offers(rig.packet("ab")))
    assert offered == {True, False} and not rig.isolations()


def test_a_gate_contains_what_it_was_made_around():
    draw, keyring = random.Random(1), Rig()["a"].controller.keyring
    own = gate.Gate(keyring, 0.008, 0.06)
    for round in range(2000):
        message = Message(0, round=round)
        values = [draw.choice([-1, 1]) * 10 ** draw.uniform(-4, 3) for _ in range(4)]
        message.est_voltage, message.est_share = values[:2]
        message.input_voltage, message.aim_share = values[2:]
        own.follow(message)
        assert gate.admits(own.bounds, own.stamp, message) and gate.contains(
            own.bounds, *values[2:]
        )
        assert own.issued(own.bounds, own.stamp) and not own.issued(own.bounds ^ 1, own.stamp)


def test_a_lie_is_proof_however_late_it_comes():
    rig = Rig().settle()
    rig.delay("ab", 300)
    rig.lie("ab", one_bit("est_share"))
    rig.run(1).mend()
    assert rig.run(300).isolations() == set()
    assert rig.run(1).isolations() == {("b", "a", screen.WRONG_RESULT)}


def test_an_isolation_outlasts_good_behaviour_and_is_nobody_elses():
    rig = Rig().settle()
    rig.lie("ab", one_bit("est_share"))
    rig.run(1).mend()
    assert rig.run(300).story("b", "a") == "suspect hijacked"
    assert not rig.uses("b", "a")
    assert rig.uses("c", "a")


@pytest.mark.parametrize("field", ["setpoint_before", "setpoint_after", "est_share", "gate_stamp"])
def test_a_rule_sees_the_same_message_at_both_ends(field):
    class Reads(Screened):
        def rule(self, message):
            voltage, share = super().rule(message)
            return voltage, share + 1e-6 * (getattr(message, field) % 7)

    assert Rig(policy=Reads).run(30).isolations() == set()


def test_a_baseline_whose_rule_has_state_may_not_screen():
    class Screening(Average):
        def screens(self):
            return True

    with pytest.raises(ValueError, match="depends on the node's state"):
        Rig(policy=Screening)
