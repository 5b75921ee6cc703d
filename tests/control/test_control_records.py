"""Isolation records over a whole island, and the keys that a reinstatement replaces."""

import random
import struct

import pytest
from control_rig import NAMES, SECRET, SETTLED, Disk, Rig, false_share, with_liar

from gridsieve.commission import keying
from gridsieve.control.trust.isolation import Isolation
from gridsieve.control.trust.records import Record, sign_isolation
from gridsieve.control.wire.frame import Malformed
from gridsieve.control.wire.keys import Keyring
from gridsieve.control.wire.packet import encode_packet
from gridsieve.control.wire.seal import seal

TAILED = "ab ac ad bc cd de ef fg gh"  # a has three neighbors, and h is five hops from it


def excluding(rig, subject):
    index = NAMES.index(subject)
    return "".join(n for n, node in rig.nodes.items() if node.controller.isolation.excluded[index])


def carrying(signed):
    """Malware that hands this record over, in one piece."""

    def edit(packet):
        packet.records = struct.pack("<HHB8sBBH", 1, 0, 0, signed, 0, 1, len(signed)) + signed

    return edit


def old_keyring(rig, name):
    return Keyring(rig[name].keys, rig[name].site.neighbors)


def test_a_liar_that_spares_a_neighbor_is_left_out_by_the_whole_island():
    rig = Rig(8, TAILED).settle()
    rig.lie("ab ac", false_share)
    rig.run(10)
    assert set(excluding(rig, "a")) >= set("bcdefgh")
    assert rig.story("d", "a") == "suspect"
    assert all("a" not in rig.board(name) for name in "bcdefgh")


@pytest.mark.parametrize(("f", "links"), [(1, "ab"), (2, "ab ac")])
def test_f_records_leave_nobody_out(f, links):
    rig = Rig(8, TAILED, control={"f": f}).settle()
    rig.lie(links, false_share)
    assert excluding(rig.run(30), "a") == ""
    assert rig.story("d", "a") == ""


def test_a_record_runs_ahead_of_its_evidence_which_only_the_accusers_neighbors_store():
    rig, seen = Rig(8, TAILED).settle(), []
    rig.lie("ad", lambda packet: bytes(packet_start(packet)) + bytes(2000))
    for _ in rig.each(50):
        seen += [record.whole for record in rig["h"].controller.isolation.records.values()]
    assert seen == sorted(seen) and set(seen) == {False, True}
    for name in "cdefgh":
        assert [record.whole for record in rig[name].stored()] == [True] * (name in "cde")
    assert not any(rig.packet(link).records for link in rig.sent if "a" not in link)


@pytest.mark.parametrize("seed", range(4))
def test_nobody_hears_of_an_isolation_before_its_evidence_has_left_the_accuser(seed):
    rig, draw = Rig(3, "ab bc").settle(), random.Random(seed)
    rig.delays["bc"] = lambda: [] if draw.random() < 0.3 else [0]
    rig.lie("ab", lambda packet: bytes(packet_start(packet)) + bytes(2100))
    heard = rig["c"].controller.isolation
    assert {record.whole for _ in rig.each(30) for record in heard.records.values()} == {True}


def test_orders_that_were_superseded_while_the_disk_was_away_are_not_written():
    rig = Rig(3)
    site, keys = rig["b"].site, rig["b"].keys
    isolation = Isolation(site, Keyring(keys, site.neighbors), None, [])
    for round in range(60):
        isolation.order(keying.reinstatement(SECRET, rig.island, round % 3, round, 1))
        isolation.take_rekeyed()
        isolation.accuse(round, 0, "wrong result", [b"..."])
        if isolation.commits.take(round, 1.0):
            isolation.confirm(round, False, False)
    written = isolation.commits.take(100, 1.0).records
    orders = [record.round for record in map(Record, written) if record.is_order]
    assert orders == [57, 58, 59] and len(written) == 4
    assert Isolation(site, Keyring(keys, site.neighbors), None, written).isolated[0]


def test_the_evidence_comes_back_when_all_who_stored_it_lose_their_disks_at_once():
    rig = with_liar(5, "ab bc cd de")
    stored = rig["b"].disk.records
    for name in "abc":
        rig.start(name, Disk())
    assert rig.run(30).transcript("b", "a")[-1].verdict == "hijacked"
    assert rig["b"].disk.records == stored


def test_no_isolation_takes_effect_without_its_evidence():
    rig = Rig(3).settle()
    bare = Record(sign_isolation(old_keyring(rig, "b"), 0, 7, "wrong result", [b"..."])).bare
    assert rig["c"].controller.isolation.hear(bare)
    assert not rig.run(20).isolations() and not rig["b"].stored()
    rig.lie("ab", false_share)
    assert rig.run(2).isolations() == {("b", "a", "wrong result")}
    assert [record.whole for record in rig.run(10)["c"].stored()] == [True]


@pytest.mark.parametrize("seed", range(3))
def test_many_records_cross_an_island_under_loss_within_the_promise(seed):
    size, draw = 24, random.Random(seed)
    links = [NAMES[i] + NAMES[(i + step) % size] for i in range(size) for step in (1, 2)]
    rig = Rig(size, " ".join(links), control={"f": 2}).settle()
    liars = NAMES[:size:4]
    for link in rig.sent:
        rig.delays[link] = lambda: [] if draw.random() < 0.2 else [0]
        if link[0] in liars:
            rig.lie(link, lambda packet: bytes(packet_start(packet)) + bytes(2000))
    rig.run(40)
    for liar in liars:
        assert set(excluding(rig, liar)) >= set(rig.nodes) - set(liars)


def packet_start(packet):
    return encode_packet(packet)[:8]


def test_a_key_that_malware_kept_signs_nothing_after_the_reinstatement():
    rig = Rig().settle()
    kept = old_keyring(rig, "a")
    rig.hand(rig.order("a"), "abcd")
    rig.run(20)
    for generation in (0, rig["a"].controller.keyring.generations[0]):
        kept.generations[0] = generation
        rig.lie("ba bc", carrying(sign_isolation(kept, 3, rig.round, "wrong result", [b"..."])))
        rig.run(5)
    rig.start("a", Disk())
    rig.hand(rig.order("a", 60), "a")
    rig.run(30)
    assert not rig.isolations()
    assert all(record.is_order for node in rig.nodes.values() for record in node.stored())


def test_a_link_key_that_malware_kept_frames_nobody_after_the_reinstatement():
    rig = Rig().settle()
    lie, kept = rig.packet("ab"), old_keyring(rig, "a").links[0]
    false_share(lie)
    rig.hand(rig.order("a"), "abcd")
    for _ in rig.each(10):
        lie.message.round = rig.round
        rig.mail["b", rig.round].append(seal(kept, encode_packet(lie)))
    assert not rig.isolations() and rig.uses("b", "a")


def test_an_order_floods_the_island_and_lifts_all_that_was_held():
    rig = with_liar(8, TAILED)
    assert "h" in excluding(rig, "a")
    rig.hand(rig.order("a"), "ab")
    rig.run(40)
    assert excluding(rig, "a") == ""
    assert [rig.transcript(name, "a")[-1].verdict for name in "bcd"] == ["trusted"] * 3
    assert "a" in rig.board("h")


def test_a_neighbor_that_hears_only_the_cleaned_node_learns_of_its_new_key():
    rig = Rig(3, "ab ac").settle()
    rig.hand(rig.order("a"), "ab")
    rig.run(30)
    assert rig.uses("c", "a") and rig.uses("a", "c")


@pytest.mark.parametrize("full", [False, True])
def test_an_old_disk_does_not_bring_back_the_isolation_of_a_cleaned_node(full):
    rig = with_liar()
    old, order = rig["b"].disk.copy(), rig.order("a")
    rig.hand(order, "abcd")
    rig.run(30).changes.clear()
    old.full = full
    rig.start("b", old)
    rig.hand(order, "b")
    assert not rig.run(30).isolations() and rig.uses("b", "a")


def test_a_reinstated_accuser_withdraws_its_word():
    rig = with_liar(3)
    assert "b" in excluding(rig, "a")
    rig.hand(rig.order("b"), "abc")
    assert excluding(rig.run(30), "a") == ""
    assert rig.transcript("b", "a")[-1].verdict == "trusted"


def test_however_often_nodes_are_cleaned_only_a_few_records_must_stay():
    rig = Rig(3)
    site, keys = rig["b"].site, rig["b"].keys
    isolation = Isolation(site, Keyring(keys, site.neighbors), None, [])
    stored, retired = [], set()
    for round in range(800):
        isolation.accuse(round, 0, "wrong result", [b"..."])
        isolation.order(keying.reinstatement(SECRET, rig.island, round % 3, round, 1))
        isolation.take_rekeyed()
        commit = isolation.commits.take(round, 1.0)
        stored += commit.records
        retired.update(commit.retired)
        isolation.confirm(round, True, False)
    assert len(stored) > 1200 and len(set(stored) - retired) <= 6
    again = Isolation(site, Keyring(keys, site.neighbors), None, stored)
    assert again.records.keys() == isolation.records.keys() and again.isolated == isolation.isolated
    live = {record.signed for record in again.records.values()}
    assert set(again.commits.take(0, 1.0).retired) == set(stored) - live
    assert not live & retired


def test_no_changed_byte_of_a_record_is_taken():
    rig = Rig(3)
    signed = sign_isolation(old_keyring(rig, "a"), 2, 7, "wrong result", [b"evidence"])
    isolation = rig["b"].controller.isolation
    for at in range(len(signed)):
        assert not isolation.hear(signed[:at] + bytes([signed[at] ^ 1]) + signed[at + 1 :])
    with pytest.raises(Malformed):
        Record(signed + b"\0\0")
    assert isolation.hear(signed) and not isolation.hear(signed)


@pytest.mark.parametrize("seed", range(3))
def test_any_bytes_in_place_of_records_harm_nobody(seed):
    rig, draw = with_liar(), random.Random(seed)
    rig.start("b", Disk())
    real = rig.run(3).packet("cb").records

    def scramble(packet):
        spoiled = bytes(draw.randrange(256) if draw.random() < 0.02 else byte for byte in real)
        packet.records = draw.choice([spoiled[: draw.randrange(700)], draw.randbytes(40)])
        packet.records_digest = draw.getrandbits(62)

    rig.lie("cb cd", scramble)
    rig.start("b", Disk())
    rig.run(70)
    assert real and not rig.isolations(but="a")
    assert (rig["b"].status, rig.transcript("b", "a")[-1].verdict) == ("ok", "hijacked")


@pytest.mark.parametrize("seed", range(6))
def test_hijacks_orders_and_lost_disks_in_any_order_frame_nobody_and_end_in_agreement(seed):
    rig, draw = Rig(6, "ab bc cd de ef fa ad be cf").settle(), random.Random(seed)
    near = {n: n + "".join(NAMES[i] for i in node.site.neighbors) for n, node in rig.nodes.items()}
    for link in rig.sent:
        rig.delays[link] = lambda: draw.choices([0, 0, 0, 2, 12], k=draw.choice([0, 1, 1, 1, 2]))
    dirty, orders, disks, slanders = set(), [], [], [b""]

    def malware(packet):
        if draw.random() < 0.1:
            false_share(packet)
        carrying(draw.choice(slanders))(packet)

    for _ in rig.each(500):
        for observer, change in rig.changes:
            assert change.verdict != "hijacked" or {observer, NAMES[change.subject]} & dirty
        rig.changes.clear()
        name, dice = draw.choice(sorted(rig.nodes)), draw.random()
        links, node = [name + other for other in near[name][1:]], rig[name]
        if dice < 0.02:
            dirty.add(name)
            rig.lie(" ".join(links), malware)
            victim, keyring = draw.choice(node.site.neighbors), node.controller.keyring
            slanders.append(sign_isolation(keyring, victim, rig.round, "wrong result", [b"..."]))
        elif dice < 0.2 and name in dirty:
            dirty.remove(name)
            rig.malware = {link: edit for link, edit in rig.malware.items() if link not in links}
            orders.append((name, rig.order(name)))
            rig.hand(orders[-1][1], near[name])
        elif dice > 0.97:
            disks.append((name, node.disk.copy()))
            old = draw.choice([disk for owner, disk in disks if owner == name])
            kept = [signed for signed in old.records if draw.random() < 0.7]
            rig.start(name, Disk(old.setpoint, kept, delay=draw.choice([0, 0, 3])))
            for subject, order in orders:
                if subject in near[name]:
                    rig.hand(order, name)
    rig.mend()
    rig.run(80)
    held = [
        {topic: record.version for topic, record in node.controller.isolation.records.items()}
        for node in rig.nodes.values()
    ]
    assert len(orders) > 2 and all(each == held[0] for each in held)
    assert not any(rig.packet(link).records for link in rig.sent)


def test_a_record_under_a_generation_to_come_is_not_taken():
    """No order would void it."""
    rig = Rig(3)
    for node in (0, 2):
        keyring = old_keyring(rig, "a")
        keyring.generations[node] = 10**6
        signed = sign_isolation(keyring, 2, 7, "wrong result", [b"..."])
        assert not rig["b"].controller.isolation.hear(signed)


def test_a_datagram_that_brings_its_senders_order_is_not_held_against_the_new_key():
    rig = Rig(3).settle()
    isolation = rig["b"].controller.isolation
    assert isolation.hear(rig.order("a")("b"))
    isolation.accuse(rig.round, 0, "a plug-in's hunch", [b"..."])
    assert not rig.run(5).isolations()


@pytest.mark.parametrize("late", [2, 3, 4])
def test_a_node_that_hears_its_order_before_it_gets_its_key_frames_nobody(late):
    step = {"at": SETTLED + late + 3, "do": "load", "nodes": "a", "scale": 8}
    rig = Rig(4, "ab bc cd da", events=[step]).settle()
    rig.delay("ba", 3)
    order = rig.order("a")
    rig.hand(order, "bcd")
    assert rig.run(late)["a"].controller.keyring.generations[0]
    rig.hand(order, "a")
    assert rig.run(60).isolations() == set()
    assert rig.uses("a", "b")


def test_liars_cannot_work_out_the_digest_of_a_link_between_others():
    """They could then add records that make a keeper's digest that of an empty disk."""
    rig = with_liar(5, "ab bc cd de")
    digests = {rig.packet(link).records_digest for link in ("cd", "dc", "de", "ed")}
    assert len(digests) == 2  # one for each link, although the four hold the same
