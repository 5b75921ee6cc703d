"""A link at rest carries a datagram only on its sender's beat, and nothing that matters waits."""

from itertools import pairwise

import pytest
from control_rig import NAMES, Rig, false_share

from gridsieve.control.params import BEAT_ROUNDS, HEARTBEAT_ROUNDS, TIMELY_ROUNDS
from gridsieve.control.screened import Screened

AT_REST = 300


def ring(size):
    return " ".join(a + b for a, b in pairwise(NAMES[:size] + "a"))


def sent(rig, link, rounds=30):
    return [rig.is_sent(link) for _ in rig.each(rounds)]


def after_a_beat(rig, link):
    next(True for _ in rig.each(BEAT_ROUNDS) if rig.is_sent(link))
    return rig


def test_a_link_at_rest_carries_one_datagram_in_three_and_is_averaged_in_each_round():
    rig = Rig().run(AT_REST)
    rig.changes.clear()
    rounds = [(rig.is_sent("ab"), rig.uses("b", "a")) for _ in rig.each(3 * HEARTBEAT_ROUNDS)]
    carried, used = zip(*rounds, strict=True)
    assert sum(carried) == HEARTBEAT_ROUNDS and all(used) and not rig.changes


def test_a_users_policy_gets_every_message_whatever_lease_it_is_given():
    class Mine(Screened):
        pass

    rig = Rig(policy=Mine).run(AT_REST)
    assert all(sent(rig, "ab"))
    rig.lie("ba", lambda packet: setattr(packet, "lease", 1))
    assert all(sent(rig, "ab"))


def test_a_program_gets_every_message_while_the_other_links_rest():
    rig = Rig().run(AT_REST)
    rig["b"].controller.program = lambda own, message: Screened(rig["b"].site, {}).steer(
        own, message
    )
    rig.run(BEAT_ROUNDS)
    assert all(sent(rig, "ab")) and not all(sent(rig, "ac"))


def test_a_node_with_one_neighbor_gets_every_message():
    rig = Rig(4, "ab bc ca cd").run(AT_REST)
    assert all(sent(rig, "cd")) and not all(sent(rig, "ca"))


@pytest.mark.parametrize("late", range(BEAT_ROUNDS))
@pytest.mark.parametrize(
    "event",
    [
        {"do": "load", "scale": 1.5},
        {"do": "sensor", "sensor": "current", "fault": "bias", "size": 0.4},
    ],
    ids=["load", "sensor"],
)
def test_news_leaves_at_once_and_again_until_it_is_heard(event, late):
    rig = Rig(events=[{"at": AT_REST + late, "nodes": ["a"], **event}]).run(AT_REST + late)
    rig.cut("ab")
    assert all(sent(rig, "ab", 5))


def test_after_two_lost_beats_each_round_sends_and_the_neighbor_stays_timely():
    rig = after_a_beat(Rig().run(AT_REST), "ab")
    rig.cut("ab")
    assert sum(sent(rig, "ab", 2 * BEAT_ROUNDS)) == 2
    rig.run(BEAT_ROUNDS - 1)
    assert all(sent(rig, "ab"))

    rig = after_a_beat(Rig().run(AT_REST), "ab")
    rig.cut("ab")
    rig.run(2 * BEAT_ROUNDS).mend()
    assert all(rig["b"].output.heard == 3 for _ in rig.each(2 * TIMELY_ROUNDS))


def test_a_restarted_neighbor_gets_every_message_until_it_has_joined():
    rig = Rig().run(AT_REST)
    rig.start("b")
    rig.run(1)
    joining = [rig.is_sent("ab") for _ in rig.each(TIMELY_ROUNDS) if rig["b"].status == "joining"]
    assert joining and all(joining)


def test_a_false_lease_withholds_nothing_from_anybody_else():
    rig = Rig().run(AT_REST)
    rig.lie("ba", lambda packet: setattr(packet, "lease", 1))
    rig.cut("ab ac")
    rig.run(TIMELY_ROUNDS)
    assert all(sent(rig, "ac"))


def rounds_to_cross(rig, far):
    """For a's next reading."""
    last = rig.board("a")["a"]
    next(True for _ in rig.each(HEARTBEAT_ROUNDS) if rig.board("a")["a"] != last)
    new = rig.board("a")["a"]
    return next(n for n, _ in enumerate(rig.each(40), 1) if rig.board(far)["a"][0] >= new[0])


def test_a_heartbeat_waits_for_the_beats_and_a_reading_with_news_does_not():
    step = {"at": 2 * AT_REST, "do": "load", "nodes": ["a"], "scale": 1.3}
    rig = Rig(12, ring(12), events=[step]).run(AT_REST)
    assert 6 < rounds_to_cross(rig, "g") <= 6 * BEAT_ROUNDS
    assert rounds_to_cross(rig.run(2 * AT_REST - rig.round), "g") == 6


def test_in_a_wide_island_a_heartbeat_has_no_time_to_wait():
    size = len(NAMES)
    rig = Rig(size, ring(size)).run(2 * AT_REST)
    assert rounds_to_cross(rig, NAMES[size // 2]) <= size // 2 + BEAT_ROUNDS


def test_a_node_that_is_short_of_time_sends_only_in_its_full_rounds_but_a_proof_at_once():
    swing = [
        {"at": AT_REST + at, "do": "load", "nodes": ["a"], "scale": 1 + at % 2 / 5}
        for at in range(40)
    ]
    rig = Rig(events=swing).run(AT_REST)
    assert all(sent(rig, "ab", 12))
    rig["a"].controller.stride = 4
    assert sum(sent(rig.run(4), "ab", 12)) == 3
    after_a_full_round = next(rig for _ in rig.each(4) if rig.is_sent("ab"))
    after_a_full_round.lie("da", false_share)
    rig.run(3)
    assert rig.story("a", "d").endswith("hijacked") and rig.is_sent("ab")
