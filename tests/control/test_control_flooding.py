"""Connected nodes come to hold the same board, and a liar controls its own entry alone."""

from collections import Counter
from itertools import pairwise, permutations
from random import Random
from statistics import median

import pytest
from control_rig import NAMES, Rig
from hypothesis import given
from hypothesis import strategies as st

from gridsieve.control.message import Message
from gridsieve.control.params import (
    CHECKS_PER_ROUND,
    FLOOD_ROUNDS,
    HEARTBEAT_ROUNDS,
    LONGEST_STRIDE,
    NEWS_SHARE,
    NEWS_VOLTAGE,
    READING_LIFE_ROUNDS,
    TURNS_AHEAD,
)
from gridsieve.control.readings.ranks import Ranks
from gridsieve.control.readings.reading import is_news, is_on_beat
from gridsieve.control.trust.screen import FORGED_READING
from gridsieve.control.wire import seal
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import (
    Packet,
    decode_packet,
    encode_packet,
    read_packet,
    write_packet,
)


def chain(size):
    return " ".join(a + b for a, b in pairwise(NAMES[:size]))


def hand_in(rig, link, *readings):
    """For one round, these take the place of whatever the link carries."""
    rig.lie(link, lambda packet: setattr(packet, "readings", list(readings)))
    rig.run(1).mend()


def mute(rig, origin):
    """The node's own readings stop, so that a test can sign in its place."""
    rig[origin].controller.links.flooding.forfeit_turns(10**6)


@given(st.lists(st.sampled_from([-1.0, -0.0, 0.0, 0.5, 2.0]), min_size=1), st.randoms())
def test_ranks_stay_sorted_as_values_come_and_go(values, random):
    ranks = Ranks(len(values))
    for value in values:
        ranks.add(value)
    random.shuffle(values)
    while values:
        assert list(ranks.values)[: ranks.count] == sorted(values)
        assert ranks.median() == median(values)
        ranks.remove(values.pop())


@pytest.mark.parametrize("seed", range(3))
def test_every_reading_crosses_a_chain_that_loses_repeats_and_reorders(seed):
    random = Random(seed)
    rig = Rig(6, chain(6))
    for a, b in permutations(NAMES[:6], 2):
        rig.delays[a + b] = lambda: random.choices([0, 0, 1, 3], k=random.choice([0, 1, 1, 1, 2]))
    for _ in rig.run(100).each(300):
        assert all(len(rig.board(name)) == 6 for name in rig.nodes)


def test_a_reading_crosses_eight_slow_links_within_its_allowance():
    rig = Rig(9, chain(9))
    rig.delay(" ".join(a + b for a, b in permutations(NAMES[:9], 2)), 5)
    for _ in rig.run(150).each(200):
        assert rig.round - rig.board("i")["a"][0] <= HEARTBEAT_ROUNDS + FLOOD_ROUNDS


@pytest.mark.parametrize("delay", range(2, 6))
def test_lean_rounds_make_no_reading_later_than_the_slowest_links_do(delay):
    def oldest(delay, stride):
        rig = Rig(9, chain(9))
        rig.delay(" ".join(a + b for a, b in permutations(NAMES[:9], 2)), delay)
        for node in rig.nodes.values():
            node.controller.stride = stride
        rounds = rig.run(150).each(HEARTBEAT_ROUNDS)
        return max(rig.round - rig.board(a)[b][0] for _ in rounds for a, b in ("ai", "ia"))

    assert oldest(delay, LONGEST_STRIDE) <= oldest(5, 1)


def test_at_rest_a_link_carries_each_reading_once():
    rig = Rig(5, chain(5)).run(200)
    left = (rig.packet("cd") for _ in rig.each(160) if rig.is_sent("cd"))
    carried = [one.signed for packet in left for one in packet.readings]
    assert len(carried) == len(set(carried)) == 6  # two heartbeats each of a, b and c


def test_a_restarted_node_is_handed_the_whole_board_and_signs_no_turn_twice():
    rig = Rig(12, chain(12)).run(200)
    spent = rig["f"].controller.links.flooding.standing(5).turn
    rig.start("f")
    assert len(rig.run(6).board("f")) == 12
    for _ in rig.each(150):
        assert len(rig.board("a")) == 12
    assert rig["a"].controller.links.flooding.standing(5).turn > spent + TURNS_AHEAD


def test_a_restarted_node_counts_itself_while_it_has_no_turn_to_sign():
    rig = Rig(4, chain(4)).run(200)
    rig.start("a")
    assert "a" in rig.run(1).board("a")
    assert rig["a"].controller.links.flooding.standing(0) is None


def test_a_silent_nodes_reading_runs_out_everywhere_in_the_same_round():
    rig = Rig(4, chain(4)).run(100)
    rig["a"].running = False
    date = rig.run(10).board("d")["a"][0]
    for _ in rig.each(150):
        lives = rig.round - 1 - date <= READING_LIFE_ROUNDS
        assert ["a" in rig.board(name) for name in "bcd"] == [lives] * 3


@pytest.mark.parametrize("age", [0, READING_LIFE_ROUNDS - 25], ids=["fresh", "nearly run out"])
def test_two_readings_for_one_turn_void_the_entry_everywhere_until_the_next(age):
    rig = Rig(6, chain(6) + " fa")
    mute(rig, "a")
    now = rig.run(300).round
    first = rig.reading("a", now - 30, 1.0, 0.1, ahead=0)
    date = now - 30 - min(age, TURNS_AHEAD * rig.grid.turn_rounds)
    second = rig.resign(first, "a", share=0.9, date=date)
    hand_in(rig, "ab", first)
    assert "a" in rig.run(20).board("f")
    hand_in(rig, "af", second)
    assert not any("a" in rig.board(name) for name in "bcdef" if rig.run(10))
    hand_in(rig, "ab", rig.resign(first, "a", share=0.5))
    assert not any("a" in rig.board(name) for name in "bcdef" if rig.run(2))
    hand_in(rig, "ab", rig.reading("a", rig.round, 1.0, 0.3))
    assert [rig.run(2).board(name)["a"][2] for name in "bcdef"] == [0.3] * 5
    assert rig.isolations() == set()


def test_a_reading_that_is_dated_ahead_comes_again_and_is_held_against_nobody():
    rig = Rig(3, chain(3))
    rig["a"].lead = 4
    for _ in rig.run(100).each(200):
        assert "a" in rig.board("c")
    assert rig.isolations() == set()


@pytest.mark.parametrize("forgery", ["signature", "turn"])
def test_a_forgery_isolates_its_relay_and_pushes_no_true_reading_out(forgery):
    rig = Rig(4, "ab bc cd").run(100)
    mute(rig, "d")
    true = rig.reading("d", rig.round, 1.0, 0.4, ahead=3)
    false = rig.resign(true, "a", share=0.9)
    if forgery == "turn":
        false = rig.resign(true, "d", turn=true.turn + 1)
    rig.lie("ab", lambda packet: setattr(packet, "readings", [false]))
    hand_in(rig, "cb", true)
    assert rig.run(2).isolations() == {("b", "a", FORGED_READING)}
    assert rig.board("b")["d"] == (true.date, 1.0, 0.4)


def test_no_reading_under_an_old_key_counts_or_is_held_against_its_relay():
    rig = Rig(3).run(100)
    old = rig.reading("a", rig.round, 0.9, 0.9, ahead=3)
    rig.hand(rig.order("a"), "abc")
    hand_in(rig.run(1), "cb", old)
    for _ in rig.each(30):
        assert rig.board("b").get("a") != (old.date, 0.9, 0.9)
    assert "a" in rig.board("b")
    assert rig.isolations() == set()


def test_a_round_checks_only_a_few_signatures():
    spokes = " ".join("a" + name for name in NAMES[1:20])
    rig = Rig(20, spokes).settle()
    rig.start("a")  # and is handed every reading at once
    sizes = [len(rig.board("a")) for _ in rig.each(6)]
    assert max(later - earlier for earlier, later in pairwise(sizes)) == CHECKS_PER_ROUND
    assert sizes[-1] == 20


def dates_signed(rig, rounds):
    """Of the readings that each node signs in the next rounds."""
    dates = {name: set() for name in rig.nodes}
    start = rig.round
    for _ in rig.each(rounds):
        for name, node in rig.nodes.items():
            reading = node.controller.links.flooding.standing(node.site.index)
            if reading is not None and reading.date >= start:
                dates[name].add(reading.date)
    return [date for each in dates.values() for date in each]


def age_at_renewal(last, grid, voltage, share):
    dates = range(last.date, last.date + HEARTBEAT_ROUNDS)
    due = (
        d
        for d in dates
        if is_news(last, grid, d, voltage, share) or is_on_beat(grid, last.origin, last.date, d)
    )
    return next(due, dates.stop) - last.date


def ring_with_chords(size):
    return " ".join(NAMES[k] + NAMES[(k + step) % size] for k in range(size) for step in (1, 6))


def test_a_large_island_starts_with_a_few_readings_and_commits_a_round():
    rig = Rig(32, ring_with_chords(32))
    assert max(Counter(dates_signed(rig, 2 * rig.grid.turn_rounds)).values()) <= 3
    assert all(len(rig.board(name)) == 32 for name in rig.nodes)
    rig = Rig(32, ring_with_chords(32))
    synced = [sum(n.disk.setpoint is not None for n in rig.nodes.values()) for _ in rig.each(20)]
    assert max(later - earlier for earlier, later in pairwise([0, *synced])) <= 4
    assert {node.status for node in rig.nodes.values()} == {"ok"}


@pytest.mark.parametrize("stride", [1, 2])
def test_a_small_island_borrows_turns_at_its_start_only_with_time_to_spare(stride):
    rig = Rig(16, chain(16))
    for node in rig.nodes.values():
        node.controller.stride = stride
    assert (len(dates_signed(rig, rig.grid.turn_rounds)) > 2 * 16) == (stride == 1)


def test_while_news_comes_more_often_than_heartbeats_none_comes_early():
    swings = [
        {"at": at, "do": "load", "nodes": NAMES, "scale": 0.8 + at % 120 / 300}
        for at in range(120, 720, 60)
    ]
    rig = Rig(33, ring_with_chords(33), events=swings, lines=ring_with_chords(33)).run(240)
    assert len(dates_signed(rig, 480)) == 8 * 33


def test_a_node_that_restarts_as_its_island_starts_signs_within_a_turn():
    rig = Rig(32, ring_with_chords(32))
    rig.run(3)
    rig.start("a")
    rig.run(rig.grid.turn_rounds + 1)
    assert rig.nodes["a"].controller.links.flooding.standing(0) is not None


@pytest.mark.parametrize(
    ("size", "moves", "age"),
    [(16, 1.1, 0), (32, 1.1, 30), (32, 11, 3), (32, 0.9, HEARTBEAT_ROUNDS)],
)
def test_news_waits_the_longer_the_smaller_it_is_and_the_larger_the_island(size, moves, age):
    rig = Rig(size, chain(size))
    last = rig.reading("a", HEARTBEAT_ROUNDS, 1.0, 0.5)  # on its beat
    for sample in [(1.0 + moves * NEWS_VOLTAGE, 0.5), (1.0, 0.5 - moves * NEWS_SHARE)]:
        assert age_at_renewal(last, rig.grid, *sample) == age


def test_heartbeats_part_again_after_all_have_signed_in_one_round():
    rig = Rig(33, chain(33))
    ages = [age_at_renewal(rig.reading(name, 300, 1.0, 0.5), rig.grid, 1.0, 0.5) for name in NAMES]
    early = [age for age in ages if age != HEARTBEAT_ROUNDS]
    assert len(set(early)) == len(early) > 33 / 3 and max(early) < HEARTBEAT_ROUNDS


def test_however_a_load_swings_a_node_keeps_to_its_turns():
    swings = [
        {"at": at, "do": "load", "nodes": "abcd", "scale": 1 + at % 4 / 4}
        for at in range(0, 400, 2)
    ]
    rig = Rig(events=swings)
    dates = {rig.board("b").get("a") for _ in rig.each(400)} - {None}
    turns = 400 // rig.grid.turn_rounds
    assert turns <= len(dates) <= turns + 2 + TURNS_AHEAD
    assert rig.isolations() == set()


def test_a_datagram_carries_as_many_pairs_as_fit():
    """With one each, a few equivocating nodes would hold up all the readings behind theirs."""
    rig = Rig(6, "ab ac ad ae af").run(100)
    for name in "bcd":
        pair = [rig.reading(name, rig.round, 1.0, share, ahead=TURNS_AHEAD) for share in (0.1, 0.9)]
        rig.lie(name + "a", lambda packet, pair=pair: setattr(packet, "readings", pair))
    origins = [reading.origin for reading in rig.run(2).packet("af").readings]
    assert [origins.count(NAMES.index(name)) for name in "bcd"] == [2, 2, 2]


def two_at_a_time(flooding, round, sender):
    """The origins in the next datagram of the last link, which records all but fill."""
    packet = Packet(sender.message)
    packet.empty()
    packet.records = bytes(1200)
    frame = Frame()
    flooding.fill(round, len(sender.site.neighbors) - 1, packet, frame)
    write_packet(packet, frame)
    sent = decode_packet(frame.dump(), sender.site.grid)
    return "".join(NAMES[reading.origin] for reading in sent.readings)


def take(rig, flooding, names, ahead):
    packet = rig.packet("ba")
    for name in names:
        packet.readings = [rig.reading(name, rig.round, 1.0, 0.5, ahead=ahead)]
        frame, read = Frame(), Packet(Message(0))
        write_packet(packet, frame)
        read_packet(frame, rig["a"].site.grid, read)
        flooding.take_readings(rig.round, 0, read, frame)
        flooding.check_some(rig.round)


@pytest.fixture
def hub():
    rig = Rig(9, " ".join("a" + name for name in "bcdefghi")).run(230)
    assert not rig.packet("ai").readings
    return rig, rig["a"].controller.links.flooding


def test_on_a_full_link_a_newer_reading_takes_the_place_of_the_one_that_waits(hub):
    rig, flooding = hub
    take(rig, flooding, "cdefgh", TURNS_AHEAD - 1)
    take(rig, flooding, "c", TURNS_AHEAD)
    sent = [two_at_a_time(flooding, rig.round + k, rig["a"].controller) for k in range(3)]
    assert sent == ["cd", "ef", "gh"]


def test_on_a_full_link_news_goes_ahead_of_what_is_sent_again(hub):
    rig, flooding = hub
    take(rig, flooding, "defgh", TURNS_AHEAD)
    sent = [two_at_a_time(flooding, rig.round + k, rig["a"].controller) for k in range(4)]
    take(rig, flooding, "c", TURNS_AHEAD)
    sent.append(two_at_a_time(flooding, rig.round + 4, rig["a"].controller))
    assert sent == ["de", "fg", "h", "de", "cf"]


def test_a_flood_of_forgeries_costs_the_checks_of_one_datagram():
    rig = Rig(3).settle()
    packet, key = rig.packet("ab"), rig["a"].controller.keyring.links[0]
    for k in range(100):
        true = rig.reading("c", rig.round, 1.0, k / 100, ahead=TURNS_AHEAD)
        packet.readings = [rig.resign(true, "a")]
        rig.mail["b", rig.round].append(seal.seal(key, encode_packet(packet)))
    seal._shared.cache_clear()
    assert rig.run(1).isolations() == {("b", "a", FORGED_READING)}
    assert 0 < seal._shared.cache_info().misses < 10


def test_the_doubts_of_an_equivocator_count_in_neither_order():
    rig = Rig(3).run(100)
    plain, doubting = (rig.reading("a", rig.round, 1.0, 0.5, d, TURNS_AHEAD) for d in ("", "b"))
    hand_in(rig, "ab", plain, doubting)
    assert [rig.run(3)[name].controller.links.doubts.opponents for name in "bc"] == [{}, {}]


@pytest.mark.parametrize("restart", range(100, 130, 6))
def test_a_node_signs_within_a_turn_of_its_restart_and_then_with_every_heartbeat(restart):
    rig = Rig(4).run(restart)
    rig.start("a")
    flooding = rig.run(rig.grid.turn_rounds + 1)["a"].controller.links.flooding
    assert flooding.mine.date >= restart
    assert all(rig.round - flooding.mine.date <= HEARTBEAT_ROUNDS for _ in rig.each(250))
