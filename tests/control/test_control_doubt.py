"""Lies that leave no proof, and honest neighbors that look like them."""

import pytest
from control_rig import SETTLED, Rig

from gridsieve.attacks.disguise import _pinch
from gridsieve.control.leaps import Leaps
from gridsieve.control.message import JOINING, Message, decode_message
from gridsieve.control.trail import Trail

EXACT = dict.fromkeys(("voltage_noise", "current_noise", "voltage_error", "current_error"), 0.0)


def forge(rig, link, share):
    """Send ``share(round)``, or the truth if that is None, in one unbroken run of messages."""
    told = [rig.packet(link).message.est_share]

    def lie(packet):
        message, value = packet.message, share(packet.message.round)
        message.last_share = told[-1]
        message.est_share = message.est_share if value is None else value
        pinched = _pinch(message.est_share, message.share, 10.0)
        message.input_share, message.low_share, message.high_share = pinched
        told.append(message.est_share)

    rig.lie(link, lie)


def doubts(rig):
    assert rig.isolations() == set()
    return [change.reason for _, change in rig.changes if change.verdict == "suspect"]


def test_a_fixed_value_is_doubted_by_a_node_that_has_just_started_and_has_no_census():
    rig = Rig().settle()
    forge(rig, "ab", lambda round: 1.4)
    rig.cut("cb db")
    rig.start("b")
    assert doubts(rig.run(10)) == ["its estimate stands still, apart from this node's"]


def test_a_value_that_trembles_is_doubted_in_time_if_it_broke_away():
    rig = Rig().settle()
    forge(rig, "ab", lambda round: 0.8 + 1e-6 * round)
    assert doubts(rig.run(40)) == ["its estimates stay far from this node's"]
    forge(rig, "ab", lambda round: None)
    assert rig.run(90).story("b", "a") == "suspect trusted"


@pytest.mark.parametrize("rounds", [1, 2, 12])
def test_a_short_forgery_is_doubted(rounds):
    rig = Rig().settle()
    forge(rig, "ab", lambda round: 0.8 if 70 <= round < 70 + rounds else None)
    assert rig.run(40).story("b", "a") == "suspect"
    assert rig.isolations() == set()


def test_doubt_is_not_raised_while_a_neighbor_is_silent():
    for lasting in range(20, 40):
        rig = Rig(3).settle()
        forge(rig, "ab", lambda round: 0.8 + 1e-6 * round)
        before = rig.run(lasting).run(1).story("b", "a")
        rig.cut("ab")
        late = rig.run(20).transcript("b", "a")[len(before.split()) :]
        assert all(one.round <= SETTLED + lasting + 1 for one in late if one.verdict == "suspect")


@pytest.mark.parametrize("cut", ["", "ab ba ac ca ad da"])
def test_honest_estimates_never_repeat_even_with_exact_sensors(cut):
    rig = Rig(sensors=EXACT).run(300)
    rig.cut(cut)
    said = [rig.packet("ab").message for _ in rig.each(300)]
    assert len({one.est_voltage for one in said}) == len({one.est_share for one in said}) == 300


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


def leaps_in(shares, order=None, edit=lambda message: None):
    """Whether these shares, one a round, show a leap. None is a message that was lost."""
    trail, leaps, found, newest = Trail(), Leaps(0.012, 0.1), False, 0
    for now, index in enumerate(order or range(len(shares))):
        if shares[index] is not None:
            message = Message(0, 1, 100 + index, 100 + index)
            message.est_voltage, message.est_share = 1.0 + 1e-9 * index, shares[index]
            edit(message)
            trail.add(message, 101 + max(now, index), True)
            newest = max(newest, message.round)
            found |= leaps.found(trail, newest)
    return found


CALM = [0.501, 0.502, 0.7, 0.503, 0.504]
SWING = [0.30, 0.45, 0.7, 0.50, 0.35]


@pytest.mark.parametrize("order", [None, (0, 1, 3, 4, 2), (2, 3, 4, 0, 1), (0, 1, 2, 4, 3)])
def test_a_leap_in_a_calm_counts_in_any_order_of_arrival(order):
    assert leaps_in(CALM, order)
    assert not leaps_in(SWING, order)


def test_a_leap_in_a_swing_counts_if_it_is_made_again_or_out_of_sequence():
    def renumber(message):
        message.serial -= 50 * (message.round == 102)

    assert leaps_in([*SWING, 0.31, 0.46, 0.7, 0.51])
    assert not leaps_in([*SWING, 0.31, 0.46, 0.71, 0.51])
    assert leaps_in(SWING, edit=renumber)


def test_a_step_and_a_restart_are_no_leaps():
    def restart(message):
        if message.round >= 102:
            message.incarnation, message.serial = 2, message.round - 102
            message.flags = JOINING * (message.round == 102)

    assert not leaps_in([0.501, 0.502, None, 0.801, 0.802, 0.803])
    assert not leaps_in([0.501, 0.502, 0.0, 0.503, 0.504], edit=restart)
