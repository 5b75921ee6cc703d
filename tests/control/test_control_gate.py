"""Lies that follow from their inputs, and honest neighbors that are as far away."""

import math
from random import Random

import pytest
from control_rig import SETTLED, Rig

from gridsieve.attacks.disguise import _pinch
from gridsieve.control import proof
from gridsieve.control.fields import Malformed
from gridsieve.control.gate import OPEN, SHUT, Gate, Gates, gate_of
from gridsieve.control.leaps import leaps
from gridsieve.control.message import WITHHELD, Message, decode_message
from gridsieve.control.packet import REGARDLESS

ISOLATED = {("b", "a", proof.OUTSIDE_GATE)}
ANOTHER_LIFE = 999


def forge(rig, share, echo=None):
    """Have a tell b ``share(round)``, or the truth if that is None, in one unbroken run."""
    told = [rig["a"].controller.est_share]

    def lie(packet):
        message = packet.message = decode_message(rig["a"].controller.links.sent.encode())
        value = share(message.round)
        message.last_share = told[-1]
        message.est_share = message.est_share if value is None else value
        pinched = _pinch(message.est_share, message.share, 10.0)
        message.input_share, message.low_share, message.high_share = pinched
        told.append(message.est_share)
        if echo is not None and value is not None:
            packet.echo = echo
        rig["a"].controller.links.gates.note(message.round, OPEN)

    rig.lie("ab", lie)


@pytest.mark.parametrize("noise", [0.0, 1e-9, 1e-3])
@pytest.mark.parametrize("rounds", [1, 2, 12])
def test_a_forgery_is_proved_by_its_first_message(rounds, noise):
    rig, random = Rig().settle(), Random(1)
    forge(rig, lambda round: 0.8 + noise * random.random() if 70 <= round < 70 + rounds else None)
    assert rig.run(40).isolations() == ISOLATED
    assert rig.transcript("b", "a")[-1].round == 71
    (notice,) = rig["b"].stored()
    assert proof.recheck(notice, rig["b"].controller.policy, rig["b"].keys.public) is True


def test_a_forgery_is_proved_by_a_node_that_has_just_started_and_has_no_census():
    rig = Rig().settle()
    rig.cut("cb db")
    rig.start("b")
    forge(rig, lambda round: 1.4 + 1e-6 * round)
    assert rig.run(3).isolations() == ISOLATED


def test_a_forgery_is_proved_in_a_piece_without_a_majority():
    rig = Rig(7, "ab bc ac cd de ef fg").settle()
    rig.cut("cd dc")
    forge(rig.run(300), lambda round: 0.8 + 1e-6 * round)
    assert not rig["b"].controller.own.tally.majority
    assert rig.run(2).isolations() == ISOLATED


def test_a_forgery_that_is_overtaken_is_proved_when_it_comes():
    rig = Rig().settle()
    forge(rig, lambda round: 0.8 if round == SETTLED else None)
    rig.delay("ab", 30)
    rig.run(1).delays.clear()
    assert rig.run(30).isolations() == set()
    assert rig.run(1).isolations() == ISOLATED


@pytest.mark.parametrize("beyond", [False, True])
def test_the_edge_of_the_gate_is_the_last_share_that_passes(beyond):
    rig = Rig().run(300)

    def edge(round):
        highest = rig["b"].controller.links.gates.widest(round).high_share
        return highest + 1e-3 * beyond

    forge(rig, edge)
    assert rig.run(100).isolations() == (ISOLATED if beyond else set())
    assert rig.uses("b", "a") != beyond
    assert 0.05 < edge(rig.round) - rig["b"].controller.est_share < 0.07


@pytest.mark.parametrize("echo", [0, REGARDLESS])
def test_estimates_from_a_neighbor_that_names_no_incarnation_are_proof(echo):
    rig = Rig().settle()
    rig.lie("ab", lambda packet: setattr(packet, "echo", echo))
    assert rig.run(2).isolations() == ISOLATED


@pytest.mark.parametrize("rounds", [1, 100])
def test_a_forgery_under_another_echo_is_left_out_while_it_lasts(rounds):
    rig = Rig().settle()
    forge(rig, lambda round: 0.8 if round < SETTLED + rounds else None, ANOTHER_LIFE)
    assert not any(rig.uses("b", "a") for _ in rig.run(1).each(rounds + 40))
    assert rig.run(10).story("b", "a") == "suspect trusted"
    assert rig["b"].stored() == []


def test_a_forgery_under_another_echo_is_never_used_by_a_node_that_has_just_started():
    rig = Rig().settle()
    rig.start("b")
    forge(rig, lambda round: 0.8, ANOTHER_LIFE)
    assert not any(rig.uses("b", "c") and rig.uses("b", "a") for _ in rig.each(30))
    assert rig.story("b", "a") == "stale suspect"
    assert rig.uses("b", "c")


@pytest.mark.parametrize("delay", [0, 5, 16, 40])
def test_estimates_that_went_by_the_gate_of_an_earlier_life_are_not_blamed(delay):
    rig = Rig().settle()
    rig.delay("ab", delay)
    rig.run(60).start("b")
    assert {change.verdict for _, change in rig.run(80).changes} <= {"trusted", "stale"}


@pytest.mark.parametrize("cover", ["serial", "incarnation"])
@pytest.mark.parametrize(("old", "story"), [(True, "suspect"), (False, "")])
def test_a_single_message_that_passes_a_wide_gate_is_doubted_if_it_leaps(cover, old, story):
    """Just after a load step, the share from before it is still inside the gate."""
    rig = Rig(events=[{"at": 200, "do": "load", "nodes": "abcd", "scale": 0.3}]).run(200)
    before = rig["a"].controller.est_share
    rig.run(12).changes.clear()
    assert before - rig["a"].controller.est_share > 0.2
    forge(rig, lambda round: before if old else rig["a"].controller.est_share + 0.05)
    lie = rig.malware["ab"]

    def covered(packet):
        lie(packet)
        setattr(packet.message, cover, 77)

    rig.lie("ab", covered)
    rig.run(1).mend()
    assert rig.run(20).story("b", "a") == story


def test_a_step_and_a_restart_are_no_leaps():
    def message(incarnation, serial, round, share):
        made = Message(0, incarnation, serial, round)
        made.est_share = made.input_share = made.low_share = made.high_share = share
        return made

    before, slack = message(1, 100, 100, 0.5), (0.008, 0.06)
    for incarnation, serial, leapt in (1, 102, False), (2, 1, False), (1, 50, True), (2, 50, True):
        after = message(incarnation, serial, 102, 0.8)
        assert leaps(before, after, slack) == leaps(after, before, slack) == leapt


def test_doubt_is_not_raised_while_a_neighbor_is_silent():
    for lasting in range(1, 60, 3):
        rig = Rig(3).settle()
        forge(rig, lambda round: 0.8, ANOTHER_LIFE)
        rig.run(lasting).cut("ab")
        assert rig.run(80).story("b", "a") == "suspect stale"


def test_honest_nodes_that_are_far_apart_withhold_their_estimates_and_stay_trusted():
    step = {"at": 100, "do": "load", "nodes": "a", "scale": 5.0}
    rig = Rig(6, "ab bc cd de ef", events=[step]).settle()
    rig.cut("bc cb")
    rig.run(300).mend()
    assert abs(rig["b"].controller.est_share - rig["c"].controller.est_share) > 0.15
    rig.changes.clear()
    sent = [rig.packet("bc").message for _ in rig.each(200)]
    bare = [message for message in sent if message.flags == WITHHELD]
    assert len(bare) > 10
    assert {(one.est_share, one.last_share, len(one.quoted)) for one in bare} == {(0.0, 0.0, 0)}
    assert {change.verdict for _, change in rig.changes} <= {"trusted", "stale"}
    assert rig.uses("b", "c")
    assert rig.uses("c", "b")
    assert rig["b"].controller.est_share == pytest.approx(rig["c"].controller.est_share, abs=0.005)


def test_a_withheld_message_has_a_part_of_the_whole_ones_gate():
    step = {"at": SETTLED, "do": "load", "nodes": "a", "scale": 4.0}
    rig = Rig(events=[step]).settle()
    for _ in rig.each(40):
        links = rig["a"].controller.links
        whole, part = links.gates.latest, gate_of(links.sent.withheld(), links.slack)
        assert proof.pack_gate(whole.spanning(part)) == proof.pack_gate(whole)


def test_an_old_message_with_one_flag_bit_flipped_is_still_malformed():
    """Stores hold such bytes as evidence, from before that bit had a meaning."""
    message = Rig().settle().packet("ab").message
    message.flags = WITHHELD
    with pytest.raises(Malformed):
        decode_message(message.encode())


def test_gates_span_just_the_rounds_that_a_sender_can_have_gone_by():
    gates = Gates()
    assert gates.widest(100).shut()
    for round in range(200):
        gates.note(round, SHUT if round == 150 else Gate(round, round, -round, -round))
    widest = gates.widest(180)
    assert (widest.low_voltage, widest.high_voltage) == (163, 185)
    assert (widest.low_share, widest.high_share) == (-185, -163)
    assert gates.widest(153).low_voltage == 136
    assert gates.widest(152).high_voltage == math.inf  # round 135 is forgotten
    assert gates.widest(217).shut()


def test_a_false_quote_under_another_echo_is_not_used_and_proves_nothing():
    rig = Rig().settle()

    def lie(packet):
        packet.echo = 5
        message = packet.message
        message.quoted_voltages[0] += 1e-6 * (message.round >= 70)
        message.last_voltage, message.last_share = told[-1]
        message.est_voltage, message.est_share = rig["a"].controller.policy.rule(message)
        told.append((message.est_voltage, message.est_share))

    told = [(rig["a"].controller.est_voltage, rig["a"].controller.est_share)]
    rig.lie("ab", lie)
    assert rig.run(8).story("b", "a") == ""
    assert rig.run(8).story("b", "a") == "stale"


def test_a_whole_replay_from_while_a_node_was_away_is_proved_once_it_reaches_its_return():
    rig, tape, age = Rig().settle(), {}, 60
    rig.cut("ab ba")

    def replay(packet):
        now = packet.message
        tape[now.round] = now.encode()
        old = packet.message = decode_message(tape.get(now.round - age, tape[now.round]))
        old.serial, old.round, old.sensed_at = now.serial, now.round, now.sensed_at

    rig.run(20).lie("ab", replay)
    rig.run(80).delays.clear()
    assert rig.run(age).story("b", "a") == "stale trusted"
    assert rig.run(10).isolations() == {("b", "a", "misquoted this node")}
