"""Each attack sends what its definition says, and is marked as a lie only when it is one."""

import itertools
import subprocess
import sys

import pytest
from attack_bench import LIAR, Bench, island_with

from gridsieve import attacks
from gridsieve.attacks.malware import ATTACKS
from gridsieve.control import proof
from gridsieve.control.frame import Malformed
from gridsieve.control.seal import unseal
from gridsieve.errors import InputError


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


def test_a_whole_replayed_message_is_isolated_by_those_who_see_it_begin():
    bench = Bench(island_with({"attack": "replay", "age": 25, "options": {"plays": "message"}}))
    assert list(bench.rounds(60, 64))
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
        true, lie = bench.pairs()[0]
        said[round] = true.est_share
        assert (lie.round, lie.est_share) == (round, said[round - 25 if round >= 60 else round])
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors


def test_only_lying_rounds_differ_and_only_they_are_marked():
    bench = Bench(island_with({"attack": "ramp", "share": 0.1, "every": 5, "until": 75}))
    for round in bench.rounds(50, 85):
        lying = round in (65, 70)  # in round 60 the ramp is still at zero
        assert events_of(bench) == {0 if lying else -1}
        assert ([datagram for _, datagram, _ in bench.sent] != bench.true) == lying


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


def forgeries(**pinned):
    return [each for each in every_variant("forge") if pinned.items() <= each.items()]


@pytest.mark.parametrize("options", forgeries(echo="true", readings="matching"), ids=str)
def test_a_forgery_is_isolated_at_once_with_noise_or_without(options):
    event = {"attack": "forge", "at": 20, "voltage": 1.03, "options": options}
    bench = Bench(island_with(event, controllers=4))
    sent = {lie.est_voltage for _ in bench.rounds(20, 60) for _, lie in bench.pairs()}
    assert max(abs(voltage - 1.03) for voltage in sent) <= options["noise"]
    assert (len(sent) > 1) == (options["noise"] > 0)
    assert [bench.verdicts[other, LIAR, "hijacked"] for other in (1, 2, 3)] == [21] * 3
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


@pytest.mark.parametrize("options", forgeries(echo="false", noise=0.0), ids=str)
def test_a_forgery_under_a_false_echo_is_always_its_value_and_proves_nothing(options):
    event = {"attack": "forge", "at": 20, "until": 80, "voltage": 1.03, "options": options}
    bench = Bench(island_with(event, controllers=4))
    for _ in bench.rounds(20, 80):
        assert [(lie.est_voltage, lie.flags) for _, lie in bench.pairs()] == [(1.03, 0)] * 3
        assert all(bench.read(slot, datagram).echo for slot, datagram, _ in bench.sent)
    assert bench.run_until(85).holders(LIAR, "hijacked") == []
    assert max(bench.verdicts[other, LIAR, "suspect"] for other in (1, 2, 3)) <= 20 + 50
    assert bench.slandered() == []


@pytest.mark.parametrize("every", [1, 2, 7])
@pytest.mark.parametrize("cover", ["restart", "renumber"])
def test_the_steps_into_and_out_of_a_forgery_are_covered(cover, every):
    event = {"attack": "forge", "at": 140, "until": 160, "share": 3.0, "every": every}
    options = {"cover": cover, "echo": "false"}
    bench = Bench(island_with(event | {"options": options}, controllers=4)).run_until(165)
    assert [key for key in bench.verdicts if key[2] == "hijacked"] == []


@pytest.mark.parametrize(("direction", "voltage"), [(1, "along"), (-1, "along"), (1, "against")])
@pytest.mark.parametrize("census", ATTACKS["stealth"].variants["census"])
def test_stealth_lies_widely_and_stays_trusted(census, direction, voltage):
    options = {"census": census, "timing": "steady", "voltage": voltage}
    bench = Bench(island_with({"attack": "stealth", "direction": direction, "options": options}))
    for true, lie in bench.run_until(170).pairs():
        assert direction * (lie.est_share - true.est_share) > 0.05
        side = direction if voltage == "along" else -direction
        assert side * (lie.est_voltage - true.est_voltage) > 0.005
    assert bench.holders(LIAR, "hijacked", "suspect", "faulty") == bench.slandered() == []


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
    notices = 0
    for _ in bench.rounds(60, 200):
        for slot, datagram, _ in bench.sent:
            if datagram[0] == LIAR:
                true, packet = bench.read(slot, bench.true[slot]), bench.read(slot, datagram)
                assert packet.message.est_share == true.message.est_share
                assert not proof.wrong_result(packet.message, bench.liar.policy)
                notices += bool(packet.notice)
    assert notices > 100
    assert [key for key in bench.verdicts if key[0] == LIAR and key[2] == "hijacked"] == []
    assert bench.slandered() == []
    assert bool(bench.holders(LIAR, "hijacked")) == (options["relay"] == "alter")


def test_garbage_always_holds_an_authentic_malformed_datagram():
    bench = Bench(island_with({"attack": "garbage"}))
    for _ in bench.rounds(60, 100):
        malformed = set()
        for slot, datagram, _ in bench.sent:
            if unseal(bench.liar.keys.links[slot], datagram) is not None:
                try:
                    bench.read(slot, datagram)
                except Malformed:
                    malformed.add(slot)
        assert malformed == {0, 1, 2}
        assert len(bench.sent) > 6
    assert bench.holders(LIAR, "hijacked") == bench.liar.site.neighbors
    assert bench.slandered() == []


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
    bench = Bench(setting).run_until(61)
    bodies = [unseal(bench.liar.keys.links[slot], datagram) for slot, datagram, _ in bench.sent]
    assert bodies == [bytes(bench.liar.site.neighbors)] * 6


@pytest.mark.parametrize(
    ("options", "words"),
    [({"census": "egde"}, "expected one of 'edge'"), ({"sensus": "edge"}, "options are: cover")],
)
def test_wrong_options_are_refused(options, words):
    with pytest.raises(InputError, match=rf"event\[0\].options.*{words}"):
        attacks.check(island_with({"attack": "stealth", "options": options}))


def test_malware_needs_no_numpy():
    code = "import sys, gridsieve.attacks; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
