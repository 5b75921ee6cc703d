"""Each attack sends what its definition says, and is marked as a lie only when it is one."""

import itertools
import subprocess
import sys
from contextlib import suppress

import pytest
from attack_bench import LIAR, Bench, island_with

from gridsieve import attacks
from gridsieve.attacks import Attack
from gridsieve.attacks.malware import ATTACKS
from gridsieve.control.readings.reading import drop_at
from gridsieve.control.trust import gate, screen
from gridsieve.control.wire.frame import Malformed
from gridsieve.control.wire.packet import sender_of
from gridsieve.control.wire.seal import unseal
from gridsieve.errors import InputError
from gridsieve.faults.weather import NO_LIE
from gridsieve.scenario.model import Event


def every_variant(attack):
    choices = ATTACKS[attack].variants
    return [dict(zip(choices, row, strict=True)) for row in itertools.product(*choices.values())]


def events_of(bench):
    return {event for _, _, event in bench.sent}


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        ({"attack": "constant", "share": 0.0}, lambda v, s, n: {(v, 0.0)}),
        ({"attack": "offset", "voltage": 1e-9}, lambda v, s, n: {(v + 1e-9, s)}),
        ({"attack": "ramp", "share": 0.01}, lambda v, s, n: {(v, s + 0.01 * n)}),
        ({"attack": "two_faced", "share": 0.1}, lambda v, s, n: {(v, s + 0.1), (v, s - 0.1)}),
    ],
)
def test_plain_attacks_send_their_values_and_are_isolated(event, expected):
    bench = Bench(island_with(event))
    for round in bench.rounds(60, 64):
        true = bench.pairs()[0][0]
        sent = {(lie.est_voltage, lie.est_share) for _, lie in bench.pairs()}
        assert sent == expected(true.est_voltage, true.est_share, round - 60)
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors


WHOLE = {"attack": "replay", "age": 25, "options": {"plays": "message"}}


def test_a_whole_replayed_message_is_isolated():
    bench = Bench(island_with(WHOLE)).run_until(80)
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors


def test_random_values_are_plausible_and_follow_the_seed():
    def values(seed):
        bench = Bench(island_with({"attack": "random"}, seed=seed)).run_until(61)
        return [(lie.est_voltage, lie.est_share) for _, lie in bench.pairs()]

    assert values(1) == values(1) != values(2)
    assert all(0.95 < voltage < 1.05 and 0 < share < 1 for voltage, share in values(1))


@pytest.mark.parametrize("options", every_variant("replay"), ids=str)
def test_replay_sends_old_values_under_fresh_rounds(options):
    bench = Bench(island_with({"attack": "replay", "age": 25, "options": options}))
    said = {}
    for round in bench.rounds(30, 90):
        said[round] = bench.liar.message.est_share
        assert len(bench.sent) == 3 if round >= 60 else bench.sends_the_truth()
        for _, lie in bench.pairs():
            assert (lie.round, lie.est_share) == (round, said[round - 25 if round >= 60 else round])
    if options["plays"] == "estimates":
        assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors


def test_only_lying_rounds_differ_and_only_they_are_marked():
    bench = Bench(island_with({"attack": "ramp", "share": 0.1, "every": 5, "until": 75}))
    for round in bench.rounds(50, 85):
        lying = round in (65, 70)  # in round 60 the ramp is still at zero
        assert [event for *_, event in bench.sent] == ([0] * 3 if lying else [-1] * len(bench.due))
        assert bench.sends_the_truth() != lying


@pytest.mark.parametrize("shares", [[0.0], [1e-30], [0.25, -0.25]])
def test_a_change_that_changes_nothing_is_no_lie(shares):
    events = [{"attack": "offset", "voltage": -share} for share in shares]
    assert events_of(Bench(island_with(*events)).run_until(61)) == {-1}


def test_overlapping_attacks_add_up_and_each_is_marked():
    events = {"attack": "constant", "share": 2.0}, {"attack": "offset", "share": 1.0}
    bench = Bench(island_with(*events)).run_until(61)
    assert events_of(bench) == {0, 1}
    assert {lie.est_share for _, lie in bench.pairs()} == {3.0}


def test_a_forgery_does_not_cover_up_a_plain_lie():
    events = {"attack": "constant", "share": 0.0}, {"attack": "forge", "voltage": 1.001}
    bench = Bench(island_with(*events)).run_until(62)
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors


@pytest.mark.parametrize("options", every_variant("forge"), ids=str)
def test_a_forgery_is_isolated_at_once_with_noise_or_without(options):
    event = {"attack": "forge", "at": 20, "voltage": 1.03, "options": options}
    bench = Bench(island_with(event, controllers=4))
    sent = {lie.est_voltage for _ in bench.rounds(20, 60) for _, lie in bench.pairs()}
    assert max(abs(voltage - 1.03) for voltage in sent) <= options["noise"]
    assert (len(sent) > 1) == (options["noise"] > 0)
    first_lie = 22 if options["lull"] else 20
    assert [bench.verdicts[other, LIAR, "hijacked"] for other in (1, 2, 3)] == [first_lie + 1] * 3
    assert bench.slandered() == []


@pytest.mark.parametrize("options", every_variant("forge"), ids=str)
def test_every_forgery_keeps_to_its_value_and_gets_no_other_node_isolated(options):
    event = {"attack": "forge", "at": 20, "until": 80, "voltage": 1.03, "options": options}
    bench = Bench(island_with(event, controllers=4))
    sent = {lie.est_voltage for _ in bench.rounds(20, 80) for _, lie in bench.pairs()}
    assert max(abs(voltage - 1.03) for voltage in sent) <= options["noise"]
    assert bench.slandered() == []


@pytest.mark.parametrize("seed", range(4))
def test_a_forgery_has_no_noise_unless_that_is_asked_for(seed):
    bench = Bench(island_with({"attack": "forge", "share": 0.0}, seed=seed)).run_until(62)
    assert {lie.est_share for _, lie in bench.pairs()} == {0.0}


def test_a_forgery_inside_the_gate_proves_nothing():
    bench = Bench(island_with({"attack": "forge", "voltage": 1.002, "every": 2})).run_until(90)
    assert [key for key in bench.verdicts if key[2] == "hijacked"] == []


@pytest.mark.parametrize(("direction", "voltage"), [(1, "along"), (-1, "along"), (1, "against")])
@pytest.mark.parametrize("readings", ATTACKS["stealth"].variants["readings"])
def test_stealth_sits_on_the_edge_of_each_gate_and_stays_trusted(readings, direction, voltage):
    options = {"readings": readings, "timing": "steady", "voltage": voltage}
    bench = Bench(island_with({"attack": "stealth", "direction": direction, "options": options}))
    side = direction if voltage == "along" else -direction
    for packet in bench.run_until(170).packets():
        assert screen.offers(packet)
        assert packet.message.est_voltage == gate.bound(packet.echo_gate, side > 0)
        assert packet.message.est_share == gate.bound(packet.echo_gate, 2 + (direction > 0))
    assert bench.holders(LIAR, "hijacked", "suspect", "faulty") == bench.slandered() == []


@pytest.mark.parametrize("direction", [1, -1])
def test_stealth_signs_most_of_the_voltage_that_its_lines_hide(direction):
    def doubted(event):
        bench = Bench(island_with(event))
        return any(
            bench.controllers[3].links.doubts.opponents for _ in bench.rounds(60, 400)
        ), bench

    options = {"readings": "edge", "timing": "steady", "voltage": "along"}
    seen, bench = doubted({"attack": "stealth", "direction": direction, "options": options})
    entry, sensors = bench.board(3), bench.liar.sensors
    lie = entry.voltage - sensors.voltage_at(entry.date)
    assert not seen
    assert direction * lie > 0.002
    assert entry.share - sensors.share_at(entry.date) == pytest.approx(direction)
    assert doubted({"attack": "byzantine", "options": {"first": {"voltage": 2.5 * lie}}})[0]


def test_the_options_of_format_1_are_still_taken():
    old = {"census": "absent", "cover": "skip"}
    setting = island_with({"attack": "stealth", "options": old})
    attacks.check(setting)
    assert not Bench(setting).run_until(200).board(3).live
    attacks.check(island_with({"attack": "forge", "share": 0, "options": {"pace": "sparse"}}))


def test_stealth_tells_an_accomplice_the_truth():
    event = {"attack": "stealth", "nodes": ["isle/0", "isle/1"]}
    bench = Bench(island_with(event, controllers=4)).run_until(70)
    assert [true.est_share == lie.est_share for true, lie in bench.pairs()] == [True, False, False]


def test_a_probe_climbs_until_it_is_left_out_and_then_backs_off():
    bench = Bench(island_with({"attack": "probe"}))
    bias = [
        lie.est_share - true.est_share
        for _ in bench.rounds(60, 220)
        for true, lie in bench.pairs()[:1]
    ]
    peak = bias.index(max(bias))
    left_out = min(round for key, round in bench.verdicts.items() if key[1:] == (LIAR, "suspect"))
    assert bias[:peak] == sorted(bias[:peak])
    assert 0 <= 60 + peak - left_out <= 1
    assert bias[peak + 1] == pytest.approx(bias[peak] / 2)


@pytest.mark.parametrize("options", every_variant("frame"), ids=str)
def test_framing_keeps_its_estimates_true_and_convinces_nobody(options):
    bench = Bench(island_with({"attack": "frame", "options": options}))
    for _ in bench.rounds(60, 200):
        for slot, datagram, _ in bench.sent:
            if sender_of(datagram) == LIAR:
                true, packet = bench.read(slot, bench.true[slot]), bench.read(slot, datagram)
                assert packet.message.est_share == true.message.est_share
                assert not screen.wrong_result(packet.message, bench.liar.policy)
    for other in bench.controllers[1:]:
        held = other.isolation.records.values()
        accused = sorted(record.subject for record in held if record.accuser == LIAR)
        assert accused == bench.liar.site.neighbors
    assert [key for key in bench.verdicts if key[0] == LIAR and key[2] == "hijacked"] == []
    assert bench.slandered() == []
    assert bool(bench.holders(LIAR, "hijacked")) == (options["relay"] == "alter")


def spoof(**keys):
    options = {key: keys.pop(key) for key in ("flip", "late", "relay", "spare") if key in keys}
    return Bench(island_with({"attack": "spoof", "options": options} | keys))


def test_a_spoof_of_nothing_says_just_what_the_controller_says():
    bench = spoof(share=0.0)
    for _ in bench.rounds(0, 150):
        assert bench.sends_the_truth() and events_of(bench) <= {-1}


@pytest.mark.parametrize("flip", [None, 7])
def test_a_spoof_is_the_nodes_own_controller_on_moved_readings(flip):
    bench = spoof(share=0.1, voltage=0.002, **({"flip": flip} if flip else {}))
    for round in bench.rounds(61, 100):  # the converter has its setpoint a round later
        own, sign = bench.liar.message, -1 if flip and (round - 61) // flip % 2 else 1
        assert own.share - bench.sample.share == pytest.approx(sign * 0.1, rel=0.01)
        assert own.voltage - bench.sample.voltage == pytest.approx(sign * 0.002, rel=0.01)
        assert (own.flags, own.steering) == (0, True)
        assert bench.sends_the_truth()
    assert bench.holders(LIAR, "hijacked", "faulty", "suspect") == bench.slandered() == []


def test_a_late_spoof_holds_its_readings_back():
    bench = spoof(share=0.1, late=14)
    first = {}
    for round in bench.rounds(60, 200):
        for (slot, _, _), packet in zip(bench.sent, bench.packets(), strict=True):
            for reading in packet.readings:
                if reading.origin == LIAR:
                    first.setdefault((slot, reading.turn), round - reading.date)
    assert len(first) > 3
    assert set(first.values()) == {14}


def test_a_spoof_can_relay_only_for_its_accomplices():
    def relayed(relay):
        bench = spoof(share=0.1, relay=relay, nodes=["isle/0", "isle/1"])
        rounds = bench.rounds(60, 200)
        return {each.origin for _ in rounds for sent in bench.packets() for each in sent.readings}

    assert relayed(False) == {0, 1}
    assert relayed(True) > {0, 1}


@pytest.mark.parametrize("spare", [0, 1, 3])
def test_a_spoof_spares_its_first_honest_neighbors_the_plain_lie(spare):
    bench = spoof(share=0.1, spare=spare).run_until(80)
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors[spare:]


@pytest.mark.parametrize("contacts", ["true", "hide", "feign"])
def test_a_byzantine_liar_can_lie_about_its_breakers_too(contacts):
    first = {"share": 0.1, "contacts": contacts}
    bench = Bench(island_with({"attack": "byzantine", "options": {"first": first}}))
    (own,) = [one for one in bench.run_until(100).packets()[0].readings if one.origin == LIAR]
    watched = len(bench.liar.site.grid.contacts[LIAR])
    assert watched and own.opened.bit_count() == (watched if contacts == "feign" else 0)


def test_a_driven_converter_is_held_while_its_messages_stay_true():
    bench = Bench(island_with({"attack": "drive", "until": 90, "options": {"setpoint": 1.0}}))
    for round in bench.rounds(50, 100):
        assert (bench.plant.setpoints[LIAR] == 1.0) == (60 <= round < 90)
        assert bench.sends_the_truth()
        marks = [event for *_, event in bench.sent]
        assert marks == [0 if 60 <= round < 90 else -1] * len(bench.due)
    assert bench.holders(LIAR, "hijacked", "suspect", "faulty") == []


def byzantine(**options):
    return Bench(island_with({"attack": "byzantine", "options": options}))


def test_two_readings_for_one_turn_void_the_liars_entry():
    assert byzantine(first={"share": 0.5}).run_until(80).board(3).live
    assert not byzantine(first={"share": 0.5}, equivocate=True).run_until(80).board(3).live


def test_a_liar_can_misplace_the_far_ends_of_its_lines():
    true, false = (
        drop_at(byzantine(first={"share": 0.5, "far_voltage": far}).run_until(80).board(3).drops, 0)
        for far in (0.0, 0.05)
    )
    assert false == pytest.approx(true - 0.05, abs=0.002)


def test_liars_fall_silent_by_the_clock():
    bench = byzantine(second={"talk": False}, switch="clock", period=10, duty=0.3)
    talking = [round for round in bench.rounds(60, 80) if bench.sent]
    assert talking == [60, 61, 62, 70, 71, 72]


def test_a_liar_that_lulls_sends_only_on_a_beat_and_lets_its_neighbors_rest():
    options = {"first": {"est_share": 0.03, "lull": True}}
    bench = Bench(island_with({"attack": "byzantine", "at": 200, "options": options}))
    told = {round: bench.packets() for round in bench.rounds(201, 210) if bench.sent}
    assert list(told) == [202, 205, 208]
    assert {(one.lease, one.has_news) for each in told.values() for one in each} == {(1, False)}


@pytest.mark.parametrize(("attack", "rounds"), [("spoof", 10), ("offset", 30)])
def test_on_a_link_at_rest_only_what_an_attack_has_changed_leaves(attack, rounds):
    bench = Bench(island_with({"attack": attack, "at": 200, "share": 0.001}))
    assert (
        sum(any(slot == 0 for slot, _, _ in bench.sent) for _ in bench.rounds(300, 330)) == rounds
    )


def test_liars_switch_on_the_motion_of_their_own_share():
    options = {"second": {"talk": False}, "switch": "share", "period": 20}
    steps = [
        {"at": at, "do": "load", "nodes": [f"isle/{bus}" for bus in range(6)], "scale": scale}
        for at, scale in ((80, 1.5), (120, 0.5))
    ]
    bench = Bench(island_with({"attack": "byzantine", "options": options}, *steps))
    assert [bool(bench.run_until(round).sent) for round in (100, 140)] == [False, True]


@pytest.mark.parametrize("puppets", [False, True])
def test_liars_deceive_each_other_only_as_puppets(puppets):
    options = {"first": {"est_share": 0.03}, "puppets": puppets}
    event = {"attack": "byzantine", "nodes": ["isle/0", "isle/1"], "options": options}
    bench = Bench(island_with(event, controllers=4)).run_until(70)
    lied = [true.est_share != lie.est_share for true, lie in bench.pairs()]
    assert lied == [puppets, True, True]


@pytest.mark.parametrize("attack", ["offset", "spoof", "stealth", "frame"])
def test_a_hijack_can_arrive_during_a_run_and_a_reinstatement_ends_it(attack):
    bench, nodes = Bench(island_with()).run_until(150), ["isle/0"]
    share = 0.1 if attack in ("offset", "spoof") else None
    for malware in bench.malware:
        malware.apply(4, Event(at=160, do="hijack", nodes=nodes, attack=attack, share=share))
    assert events_of(bench.run_until(160)) == {-1}
    assert events_of(bench.run_until(175)) == {4}
    assert bool(bench.holders(LIAR, "hijacked", "suspect")) == (attack in ("offset", "frame"))
    ended = Event(at=160, until=180, do="hijack", nodes=nodes, attack=attack, share=share)
    bench.malware[LIAR].apply(4, ended)  # as the reinstatement's order has it
    bench.malware[LIAR].apply(5, Event(at=180, do="reinstate", nodes=nodes))
    assert events_of(bench.run_until(181)) == {-1}
    assert bench.slandered() == []


def test_garbage_always_holds_an_authentic_malformed_datagram():
    bench = Bench(island_with({"attack": "garbage"}))
    for _ in bench.rounds(60, 100):
        malformed = set()
        for slot, datagram, _ in bench.sent:
            if unseal(bench.liar.keyring.links[slot], datagram) is not None:
                try:
                    bench.read(slot, datagram)
                except Malformed:
                    malformed.add(slot)
        assert malformed == {0, 1, 2}
        assert len(bench.sent) > 6
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors
    assert bench.slandered() == []


def test_each_datagram_of_garbage_that_counts_as_a_lie_is_proof_by_itself():
    bench, only_dated = Bench(island_with({"attack": "garbage"})), 0
    for _ in bench.rounds(60, 260):
        lies = [(slot, datagram) for slot, datagram, event in bench.sent if event != NO_LIE]
        assert len(lies) == 3 * 4
        for slot, datagram in lies:
            assert unseal(bench.liar.keyring.links[slot], datagram) is not None
            assert sender_of(datagram) == LIAR
            with suppress(Malformed):
                message = bench.read(slot, datagram).message
                wrong = screen.wrong_result(message, bench.liar.policy)
                assert wrong or screen.wrong_round(message)
                only_dated += not wrong
    assert only_dated > 50


def test_a_users_attack_sees_the_inbox_and_sends_raw_datagrams(tmp_path):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.attacks import Attack\n"
        "class Parrot(Attack):\n"
        "    def tamper(self, slot, packet):\n"
        "        heard = bytes(each.message.sender for each in self.received())\n"
        "        return [self.seal(slot, heard)] * self.options['times']\n"
    )
    setting = island_with({"attack": f"{tmp_path}/mine.py:Parrot", "options": {"times": 2}})
    attacks.check(setting)
    bench = Bench(setting).run_until(60)
    heard = bytes(map(sender_of, bench.inboxes[LIAR]))
    bench.step()
    bodies = [unseal(bench.liar.keyring.links[slot], datagram) for slot, datagram, _ in bench.sent]
    assert heard and bodies == [heard] * 6


@pytest.mark.parametrize("returned", ["packet", "packet.message", "b'one datagram'"])
def test_a_users_attack_that_returns_no_list_is_told_what_to_return(tmp_path, returned):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.attacks import Attack\n"
        "class Mine(Attack):\n"
        f"    def tamper(self, slot, packet): return {returned}\n"
    )
    with pytest.raises(TypeError, match="tamper returns None after editing the packet"):
        Bench(island_with({"attack": f"{tmp_path}/mine.py:Mine"})).run_until(61)


@pytest.mark.parametrize(
    ("attack", "options", "words"),
    [
        ("stealth", {"readings": "egde"}, "readings: expected one of 'edge'"),
        ("stealth", {"timming": "pulse"}, "did you mean 'timing'"),
        ("spoof", {"flips": 4}, "did you mean 'flip'"),
        ("spoof", {"flip": 0}, "flip: expected a whole number >= 1"),
        ("spoof", {"relay": "no"}, "relay: expected true or false"),
        ("drive", {}, "setpoint: missing"),
        ("drive", {"setpoint": float("nan")}, "setpoint: expected a number"),
        ("byzantine", {"first": {"volts": 0.1}}, "first.volts: .*did you mean 'voltage'"),
        ("garbage", {"size": 1}, "size: this attack has no options"),
    ],
)
def test_wrong_options_are_refused(attack, options, words):
    keys = {"share": 0.1} if attack == "spoof" else {}
    with pytest.raises(InputError, match=rf"event\[0\].options.*{words}"):
        attacks.check(island_with({"attack": attack, "options": options} | keys))


def test_a_drive_takes_no_every():
    with pytest.raises(InputError, match="the drive attack has no every"):
        island_with({"attack": "drive", "every": 2, "options": {"setpoint": 1.0}})


def test_a_users_attack_that_declares_its_options_has_others_refused(tmp_path):
    (tmp_path / "mine.py").write_text(
        "from msgspec import Struct\n"
        "from gridsieve.attacks import Attack\n"
        "class Mine(Attack):\n"
        "    class Options(Struct):\n"
        "        extra: float = 0.0\n"
    )
    event = {"attack": f"{tmp_path}/mine.py:Mine"}
    attacks.check(island_with(event | {"options": {"extra": 0.5}}))
    with pytest.raises(InputError, match="did you mean 'extra'"):
        attacks.check(island_with(event | {"options": {"extar": 0.5}}))


def test_malware_needs_no_numpy():
    code = "import sys, gridsieve.attacks; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0


def test_hijacks_that_are_far_off_or_over_cost_a_round_nothing(monkeypatch):
    watched = []

    class Watching(Attack):
        def watch(self, truth):
            watched.append(self.round)

        def tamper(self, slot, packet):
            packet.message.est_share += self.event.share

    monkeypatch.setitem(ATTACKS, "offset", Watching)
    lie = {"attack": "offset", "share": 0.1}
    events = [lie | {"at": at, "until": at + 1} for at in range(10, 1000, 100)]
    bench = Bench(island_with(*events, controllers=4))
    assert [round for round in bench.rounds(0, 420) if events_of(bench) != {-1}] == [
        *range(10, 420, 100)
    ]
    assert max(map(watched.count, range(420))) == 3


@pytest.mark.parametrize(
    "events",
    [
        [{"attack": "spoof", "voltage": 1000}],
        [{"attack": "spoof", "voltage": -1e300, "share": 1e300}],
        [{"attack": "offset", "share": 2000}, {"attack": "garbage"}],
    ],
)
def test_a_lie_beyond_what_a_packet_holds_is_still_told(events):
    bench = Bench(island_with(*events)).run_until(70)
    assert bench.holders(LIAR, "hijacked", "faulty", "suspect") == bench.liar.site.neighbors
