"""A node that signs two readings for one census is left out of it by all, and no other is."""

import pytest
from control_rig import NAMES, Rig

from gridsieve.control.message import Message
from gridsieve.control.packet import REGARDLESS, Packet
from gridsieve.control.proof import MISQUOTE, OUTSIDE_GATE, quote_of
from gridsieve.control.seal import seal

CHAIN = "ab bc cd de"


def next_census(rig):
    """Run up to the epoch of a heartbeat."""
    while not rig["a"].controller.census.windows.is_heartbeat(rig.round):
        rig.run(1)
    return rig.round


def counted(rig, name):
    readings = rig[name].controller.own.tally.readings
    return "".join(NAMES[reading.origin] for reading in readings if reading)


def slip(rig, link, readings):
    """Add these readings to the link's next datagram."""
    rig.lie(link, lambda packet: packet.readings.extend(readings))
    rig.run(1).mend()


def twins(rig, epoch):
    """As if a had restarted between the two, so they prove nothing."""
    return [rig.reading("a", epoch, 1.0, 0.5, incarnation) for incarnation in (8, 9)]


@pytest.mark.parametrize("late", [0, 9])
def test_twins_shown_to_one_node_are_struck_everywhere_even_after_the_count(late):
    rig = Rig(5, CHAIN).run(200)
    epoch = next_census(rig)
    slip(rig.run(late), "ab", twins(rig, epoch))
    rig.run(20)
    assert [counted(rig, name) for name in "bcde"] == ["bcde"] * 4
    assert rig.isolations() == set()


def test_a_struck_node_is_counted_again_once_it_shows_one_face():
    rig = Rig(5, CHAIN).settle()
    slip(rig, "ab", twins(rig, next_census(rig)))
    rig.run(220)
    assert [counted(rig, name) for name in "abcde"] == ["abcde"] * 5
    assert not rig["a"].controller.own.cut_out


def test_a_struck_node_acts_as_cut_out_while_its_census_lacks_it():
    """Else it would solve for a balance that has no place for it, and might divide by zero."""
    rig = Rig(5, CHAIN).run(200)
    slip(rig, "ba", twins(rig, next_census(rig)))
    own = rig["a"].controller.own
    absent = [own.cut_out for _ in rig.each(220) if "a" not in counted(rig, "a")]
    assert absent and all(absent)


def test_twins_are_passed_on_for_a_short_time_however_often_they_come():
    rig = Rig(5, CHAIN).run(200)
    pair = twins(rig, next_census(rig))
    rig.lie("ab", lambda packet: packet.readings.extend(pair))
    signed = {reading.signed for reading in pair}
    relayed = [signed & {one.signed for one in rig.packet("bc").readings} for _ in rig.each(60)]
    assert any(relayed[:20]) and not any(relayed[40:])
    assert sum(len(ballot.twins) for ballot in rig["b"].controller.census.ballots) <= 1


def test_a_node_is_not_cut_out_by_a_second_reading_that_only_it_knows_of():
    """A neighbor hands a what it signed before a restart."""
    rig = Rig(3).run(200)
    epoch = next_census(rig)
    census = rig.run(1)["a"].controller.census
    census.begin()
    assert census.accept(0, rig.reading("a", epoch, 1.0, 0.5), rig.round)
    assert counted(rig.run(20), "a") == "abc"
    assert not rig["a"].controller.own.cut_out


def test_no_replay_of_honest_readings_strikes_or_cuts_out_their_origins():
    rig = Rig(5).settle()
    heard = {}

    def edit(packet):
        heard.update((reading.signed, reading) for reading in packet.readings)
        packet.readings[:] = list(heard.values())[rig.round % 3 :: 3][-12:]
        packet.receipts.clear()

    rig.lie("ab ac ad ae", edit)
    for _ in rig.each(250):
        for name in "bcde":
            assert set("bcde") <= set(counted(rig, name))
            assert not rig[name].controller.own.cut_out


@pytest.mark.parametrize("early", [1, 4])
@pytest.mark.parametrize(
    ("link", "shares"), [("ed", [0.1, 0.2]), ("ea", [0.1, 0.2]), ("ed", [0.1])]
)
def test_readings_that_old_malware_signed_ahead_do_not_isolate_a_cleaned_node(link, shares, early):
    """Its accomplice e has kept them. The other twin may be a's true reading."""
    rig = Rig(5).settle()
    rig.hand(rig.order("a"), "abcde")
    epoch = rig["a"].controller.census.windows.latest_epoch(rig.round + 50)
    rig.run(epoch - early - rig.round)
    incarnation = rig["a"].controller.incarnation
    slip(rig, link, [rig.reading("a", epoch, 1.0, share, incarnation) for share in shares])
    assert rig.run(30).isolations() == set()


def test_forgeries_dated_before_a_reinstatement_do_not_use_up_the_signature_checks():
    rig = Rig().settle()
    rig.hand(rig.order("a"), "bcd")
    windows = rig["a"].controller.census.windows
    packet = Packet(Message(0, 1, 0, 0))
    for _ in rig.each(200):
        false = rig.reading("c", windows.latest_epoch(rig.round), 1.0, rig.round / 1000)
        packet.readings[:] = [rig.resign(false, "a")]
        datagram = seal(rig["a"].keys.links[0], packet.encode(packet.message.encode()))
        rig.mail["b", rig.round][:0] = [datagram] * 20
    assert set("bcd") <= set(counted(rig, "b"))


@pytest.mark.parametrize(("echo", "reason"), [(5, MISQUOTE), (REGARDLESS, OUTSIDE_GATE)])
def test_no_echo_lets_a_neighbor_misquote_and_stay_in_use(echo, reason):
    rig = Rig().settle()
    said = [rig.packet("ab").message.est_share]

    def edit(packet):
        message, packet.echo = packet.message, echo
        message.quoted_shares[quote_of(message, 1)] += 0.01
        message.last_share = said[-1]
        message.est_voltage, message.est_share = rig["a"].controller.policy.rule(message)
        said.append(message.est_share)

    rig.lie("ab", edit)
    assert not rig.run(20).uses("b", "a")
    assert rig.isolations() <= {("b", "a", reason)}
