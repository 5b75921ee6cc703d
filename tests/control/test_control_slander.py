"""Floods of false records hide no true one, and cost few checks of signatures."""

import random
from itertools import combinations, pairwise, permutations

import pytest
from control_rig import NAMES, Disk, Rig, false_share
from test_control_records import TAILED, carrying, excluding, old_keyring

from gridsieve.control.params import CHECKS_PER_ROUND, LONGEST_STRIDE
from gridsieve.control.trust.offers import Offers
from gridsieve.control.trust.records import Record, sign_isolation, sign_order
from gridsieve.control.wire.seal import _shared


def test_no_choice_of_slander_hides_an_isolation_from_the_node_that_lost_it():
    """With a digest that is linear in the records, some of any 32 cancel it."""
    gang = "cdefghi"
    links = "ab ac bd bj jk kl lm mn no op " + " ".join(map("".join, combinations(gang, 2)))
    rig = Rig(16, links).settle()
    rig.lie("ca", false_share)
    rig.run(2).lie("ca", carrying(b""))
    keeper = rig.run(20)["b"].controller
    held = dict(keeper.isolation.records)

    def digest(records):
        offers = Offers(1, 1)
        for record in [*held.values(), *records]:
            offers.add(record)
        return offers.digest(0, keeper.keyring.links[0])

    basis = {}

    def reduced(value, chosen):
        while value.bit_length() in basis:
            other, theirs = basis[value.bit_length()]
            value, chosen = value ^ other, chosen ^ theirs
        return value, chosen

    for accuser, subject in permutations(gang, 2):
        signed = sign_isolation(rig[accuser].controller.keyring, NAMES.index(subject), 9, "", [b""])
        record = Record(Record(signed).bare)
        value, chosen = reduced(digest([record]) ^ digest([]), {record})
        if value:
            basis[value.bit_length()] = value, chosen
    for record in reduced(digest([]), set())[1]:
        keeper.isolation.hear(record.signed)
    rig.run(60).start("a", Disk())
    rig.changes.clear()
    assert not any(rig.uses("a", "c") for _ in rig.each(100))
    assert rig.story("a", "c").endswith("hijacked")


def slandering(reason="x" * 200):
    """a has three neighbors. At the end of their tail, twelve accomplices can accuse each other."""
    gang = NAMES[8:20]
    rig = Rig(20, TAILED + " hi " + " ".join(map("".join, combinations(gang, 2)))).settle()
    slander = [
        sign_isolation(rig[one].controller.keyring, NAMES.index(other), 9, reason, [b""])
        for one, other in permutations(gang, 2)
    ]
    for name in gang:
        rig[name].running = False
    return rig, [Record(signed).bare for signed in slander]


def test_a_flood_of_slander_does_not_hold_up_a_true_record():
    rig, slander = slandering()
    for signed in slander:
        rig["d"].controller.isolation.hear(signed)
    rig.lie("ab ac", false_share)
    assert excluding(rig.run(20), "a") == "abcdefgh"


@pytest.mark.parametrize("wait", [20, 21, 41])
def test_a_node_gets_its_own_records_back_ahead_of_any_slander(wait):
    rig, slander = slandering()
    for signed in slander:
        rig["c"].controller.isolation.hear(signed)
    rig.run(wait).lie("ab", false_share)  # while the slander is still spreading
    rig.run(2).mend()
    rig.run(100).start("b", Disk())
    rig.cut("ab")
    assert rig.run(8)["b"].controller.isolation.isolated[0]


@pytest.mark.parametrize("wait", [13, 22])
def test_so_does_one_that_has_isolated_more_than_f(wait):
    rig, slander = slandering()
    for signed in slander:
        rig["d"].controller.isolation.hear(signed)
    rig.run(wait).lie("ac bc", false_share)
    rig.run(2).mend()
    rig.run(100).start("c", Disk())
    rig.cut("ac bc")
    assert all(rig.run(10)["c"].controller.isolation.isolated[:2])


@pytest.mark.parametrize("wait", range(3))
def test_so_does_one_that_took_the_slander_before_it_met_its_keeper_again(wait):
    """Its list then has seven pages, and the keeper must not wait for the right one."""
    rig, slander = slandering()
    rig.lie("ef", false_share)
    rig.run(2).mend()
    rig.run(10).start("f", Disk())
    for signed in slander:
        rig["f"].controller.isolation.hear(signed)
    rig.cut("ef fg")
    rig.run(3 + wait).delays.pop("fg")
    assert rig.run(3)["f"].controller.isolation.isolated[4]


def test_datagrams_without_the_links_key_cost_one_signature_check_a_round():
    rig = Rig(3).settle()
    for round in range(100):
        forged = sign_order(rig["a"].controller.keyring.signing, 0, round, bytes(32))
        rig.mail["b", rig.round].append(rig.sent["ab"][:8] + forged + bytes(8))
    _shared.cache_clear()
    rig.run(1)
    assert 0 < _shared.cache_info().misses < 10


def test_a_neighbors_bad_signatures_cost_one_check_until_it_has_a_new_key():
    rig = Rig(4, "ab bc cd").settle()

    def forge(packet):
        carrying(random.Random(rig.round).randbytes(64) + true[64:])(packet)

    true = sign_isolation(old_keyring(rig, "d"), 2, 1, "so", [])
    rig.lie("ab", forge)
    checked = rig.run(50)["b"].controller.isolation
    assert checked.forgeries == 1
    rig.mend()
    rig.hand(rig.order("a"), "abcd")
    rig.run(10).lie("ab", carrying(true))
    rig.run(3)
    assert [each.reason for each in checked.records.values() if not each.is_order] == ["so"]


def test_pieces_of_two_records_that_an_honest_neighbor_mixes_are_no_forgery():
    """A liar can give two records the same start, by which their pieces are told apart."""
    rig = Rig(4, "ab bc cd").settle()
    one, other = (
        sign_isolation(old_keyring(rig, "c"), k, 1, "so", [bytes([k]) * 500]) for k in (1, 3)
    )
    isolation = rig["a"].controller.isolation
    assert not isolation.hear(one[:384] + other[384:])
    assert isolation.forgeries == 0


def short_of_time(rig):
    for node in rig.nodes.values():
        node.controller.stride = 100
    return rig


def test_a_round_checks_only_a_few_of_the_records_that_liars_pass_on():
    rig, slander = slandering("so")
    for number, signed in enumerate(slander):
        rig["abd"[number % 3]].controller.isolation.hear(signed)
    heard = rig["c"].controller.isolation
    counts = [0, *(heard.parsed for _ in rig.each(80))]
    assert max(after - before for before, after in pairwise(counts)) == CHECKS_PER_ROUND
    assert len(heard.records) == len(slander)


@pytest.mark.parametrize("wait", range(LONGEST_STRIDE))
def test_a_node_that_is_short_of_time_isolates_and_hands_over_its_proof_as_soon(wait):
    def story(rig):
        rig.run(wait).lie("ab", false_share)
        keeper = rig["c"].controller.isolation
        return [(rig.isolations(), list(keeper.records)) for _ in rig.each(4)]

    pressed = short_of_time(Rig(3, "ab bc").settle())
    assert story(pressed) == story(Rig(3, "ab bc").settle())
    assert [record.whole for record in pressed.run(LONGEST_STRIDE)["c"].stored()] == [True]


def test_it_checks_signatures_in_only_one_round_of_its_stride():
    rig, slander = slandering()
    for signed in slander:
        rig["a"].controller.isolation.hear(signed)
    heard = short_of_time(rig)["c"].controller.isolation
    assert 5 < len({heard.parsed for _ in rig.each(10 * LONGEST_STRIDE)}) <= 11


@pytest.mark.parametrize("seed", range(3))
def test_news_crosses_eight_lossy_hops_in_time_although_all_are_short_of_it(seed):
    rig, draw = Rig(11, "ab ac bc cd de ef fg gh hi ij jk").settle(), random.Random(seed)
    for link in short_of_time(rig).sent:
        rig.delays[link] = lambda: [] if draw.random() < 0.2 else [0]
    rig.lie("ab ac", false_share)
    assert excluding(rig.run(50), "a") == "abcdefghijk"
    assert all(set(rig.board(end)) == set("bcdefghijk") for _ in rig.each(300) for end in "bk")
