"""Old messages and wild round numbers are proof, and nothing that an honest node does is."""

from pathlib import Path

import pytest
from test_attack_protocol import hijack, island, miss, reinstate

from gridsieve import api
from gridsieve.tools.explain import explain
from gridsieve.tools.fuzz.trial import attempt

PLUG_INS = Path(__file__).with_name("dated_plug_ins.py")
SECOND = f"{Path(__file__).with_name('second_controller.py')}:Second"
LOSSY = {"network": {"loss": 0.2, "spike_rate": 0.02, "duplicate": 0.1}}
EXACT = {"voltage_noise": 0, "current_noise": 0, "resolution_v": 0.2, "resolution_a": 0.2}
LEAF = "La Lb bc cd"  # a hears nobody but L


def isolations(folder, events, rounds, links="La Lb ab bc cd da", **top):
    case = island("Labcd", links, events, rounds, **top)
    run = api.run(case, folder, engine="virtual", workers=1, report=False)
    rows = [row for row in run.table("verdicts").to_pylist() if row["verdict"] == "hijacked"]
    return run.verdict, {(row["observer"][2:], row["subject"][2:], row["reason"]) for row in rows}


@pytest.mark.parametrize("age", [1, 30, 300])
def test_a_replay_is_isolated_by_a_neighbor_that_did_not_see_it_begin(age, tmp_path):
    replay = hijack("L", 350, "replay", plays="message") | {"age": age}
    deaf = {"at": 345, "until": 355, "do": "cut", "nodes": "L", "one_way": True}
    verdict, found = isolations(tmp_path, [replay, deaf], 420, **LOSSY)
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}
    assert verdict.promises["caught"] == "held"
    assert explain(tmp_path, "i/L").exit_code == 0


def test_a_replay_of_one_round_is_isolated_just_after_skipped_rounds(tmp_path):
    skip = {"at": 228, "until": 230, "do": "pause", "nodes": "La"}
    replay = hijack("L", 230, "replay", until=231, plays="message") | {"age": 20}
    found = isolations(tmp_path, [skip, replay], 260)[1]
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}


@pytest.mark.parametrize("at", [300, 301, 302])
@pytest.mark.parametrize("age", [1, 30])
def test_a_replay_of_one_round_is_isolated_on_links_at_rest(at, age, tmp_path):
    replay = hijack("L", at, "replay", until=at + 1, plays="message") | {"age": age}
    found = isolations(tmp_path, [replay], 310)[1]
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}


@pytest.mark.parametrize("at", [300, 301, 302])
@pytest.mark.parametrize("age", [29, 30, 31])
def test_it_is_so_although_the_replayers_last_beat_was_lost(at, age, tmp_path):
    replay = hijack("L", at, "replay", until=at + 1, plays="message") | {"age": age}
    lost = {"at": at - 3, "until": at, "do": "cut", "nodes": "L", "one_way": True}
    found = isolations(tmp_path, [replay, lost], 310)[1]
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}


@pytest.mark.parametrize("to_round", [0, 106, 1100, 1 << 31])
def test_a_wild_round_number_is_proof_by_itself(to_round, tmp_path):
    wild = hijack("L", 100, "", until=101, round=to_round) | {"attack": f"{PLUG_INS}:WildRound"}
    assert isolations(tmp_path, [wild], 120)[1] == {(each, "L", "wrong round") for each in "ab"}
    assert [each.evidence.outcome for each in explain(tmp_path, "i/L").isolations] == ["proven"] * 2


def test_a_hijacked_controller_isolates_nobody_for_quoting_what_its_malware_sent(tmp_path):
    stealth = hijack("L", 100, "stealth", until=200) | {"direction": 1}
    assert isolations(tmp_path, [stealth, reinstate("L", 200)], 260, **LOSSY)[1] == set()


def test_a_policy_that_quotes_older_estimates_isolates_nobody(tmp_path):
    control = {"policy": f"{PLUG_INS}:Lagging"}
    assert isolations(tmp_path, [], 60, control=control)[1] == set()


def test_a_policy_that_prepares_its_messages_still_isolates_a_replay(tmp_path):
    replay = hijack("L", 250, "replay", plays="message") | {"age": 50}
    found = isolations(tmp_path, [replay], 280, control={"policy": f"{PLUG_INS}:Picky"})[1]
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}


def test_no_second_hijack_covers_up_the_plain_lie_of_a_spoof(tmp_path):
    events = [hijack("L", 100, "spoof", spare=1) | {"share": 0.2}, hijack("L", 100, "stealth")]
    assert isolations(tmp_path, events, 130)[1] == {("b", "L", "wrong result")}


def test_a_replayers_own_controller_isolates_no_neighbor_that_quotes_it(tmp_path):
    """The messages that it plays quote nobody and were never heard, so they are quoted."""
    replay = hijack("L", 200, "replay", plays="message") | {"age": 60}
    deaf = {"at": 100, "until": 170, "do": "cut", "nodes": "L"}
    verdict, found = isolations(tmp_path, [deaf, replay], 280)
    assert {subject for _, subject, _ in found} == {"L"}
    assert verdict.isolation_rounds.median > 10


@pytest.mark.parametrize("sensors", [{}, EXACT], ids=["noisy", "exact"])
def test_a_replay_of_the_first_message_after_a_restart_is_isolated(sensors, tmp_path):
    """That message quotes nobody."""
    crash = {"at": 150, "until": 200, "do": "crash", "nodes": "L"}
    replay = hijack("L", 300, "replay", plays="message") | {"age": 250}
    verdict, found = isolations(tmp_path, [crash, replay], 340, sensors=sensors, **LOSSY)
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}
    assert verdict.promises["caught"] == "held"
    assert explain(tmp_path, "i/L").exit_code == 0


def test_a_replayers_own_controller_isolates_no_neighbor_that_is_at_rest(tmp_path):
    replay = hijack("L", 2500, "replay", plays="message") | {"age": 2}
    step = {"at": 2520, "do": "load", "nodes": "L", "scale": 1.1}
    found = isolations(tmp_path, [replay, step], 2700, sensors=EXACT, seed=19)[1]
    assert {subject for _, subject, _ in found} <= {"L"}


def test_the_end_of_a_spoof_at_rest_is_no_replay(tmp_path):
    spoof = {"do": "hijack", "attack": SECOND, "share": 0.05}
    events = [
        spoof | {"at": 1900 + 17 * k, "until": 1901 + 17 * k, "nodes": [f"a-{k}/1"]}
        for k in range(8)
    ]
    islands = [{"name": "a", "count": 8, "controllers": 4, "degree": [3, 3]}]
    sensors = {"voltage_noise": 0, "current_noise": 0}
    case = {"seed": 69, "rounds": 2100, "sensors": sensors, "island": islands, "event": events}
    run = api.run(api.build(case), tmp_path, engine="virtual", workers=1, report=False)
    assert "hijacked" not in run.table("verdicts")["verdict"].to_pylist()


@pytest.mark.parametrize("every", [2, 7])
def test_nor_is_a_spoof_that_comes_and_goes_while_its_node_hears_nobody(every, tmp_path):
    deaf = {"at": 100, "do": "cut", "nodes": "abcd", "one_way": True}
    spoof = hijack("L", 500, SECOND, until=900) | {"share": 0.1, "every": every}
    assert isolations(tmp_path, [deaf, spoof], 920, sensors=EXACT)[1] == set()


def test_nor_is_one_whose_node_trusts_nobody(tmp_path):
    dead = {"at": 100, "do": "sensor", "nodes": "a", "sensor": "voltage", "fault": "dead"}
    spoof = hijack("L", 800, SECOND, until=900) | {"share": 0.1, "every": 2}
    sensors = EXACT | {"resolution_v": 0.5, "resolution_a": 0.5}
    assert isolations(tmp_path, [dead, spoof], 920, "La ab bc cd da", sensors=sensors)[1] == set()


def test_nor_is_one_whose_node_hears_for_a_round_between_two_holds():
    cut = {"do": "cut", "nodes": [f"a/{node}" for node in range(1, 6)], "one_way": True}
    spoof = {"at": 491, "do": "hijack", "nodes": ["a/0"], "attack": SECOND, "every": 2}
    cuts = [cut | {"at": at, "until": until} for at, until in ((91, 116), (146, 596), (597, 650))]
    tables = {
        "seed": 26000090,
        "rounds": 650,
        "sensors": EXACT | {"resolution_v": 2, "resolution_a": 1},
        "island": [{"name": "a", "controllers": 6, "degree": 4, "shape": "band"}],
        "event": [spoof | {"share": 0.0001}, *cuts],
    }
    assert attempt(api.build(tables)).promises["caught"] != "broken"


def test_nor_is_one_whose_node_repeats_its_last_sound_sample(tmp_path):
    deaf = {"at": 100, "do": "cut", "nodes": "abcd", "one_way": True}
    dead = {"at": 150, "do": "sensor", "nodes": "L", "sensor": "voltage", "fault": "dead"}
    spoof = hijack("L", 120, SECOND, until=900) | {"share": 0.1, "every": 2}
    assert isolations(tmp_path, [deaf, dead, spoof], 920)[1] == set()


@pytest.mark.parametrize("disk", ["empty", "keep"])
@pytest.mark.parametrize("seed", range(3))
def test_a_node_that_has_restarted_isolates_a_replay_of_what_it_has_forgotten(disk, seed, tmp_path):
    crash = {"at": 340, "until": 360, "do": "crash", "nodes": "a"} | {"disk": disk}
    replay = hijack("L", 350, "replay", plays="message") | {"age": 120}
    verdict, found = isolations(tmp_path, [crash, replay], 400, seed=seed)
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}
    assert verdict.promises["caught"] == "held"
    assert explain(tmp_path, "i/L").exit_code == 0


@miss("what the liar said while it was down does not quote it")
def test_such_a_node_is_in_time_although_the_replay_is_of_the_rounds_that_it_missed(tmp_path):
    crash = {"at": 300, "until": 360, "do": "crash", "nodes": "a"}
    replay = hijack("L", 350, "replay", plays="message") | {"age": 40}
    assert isolations(tmp_path, [crash, replay], 420)[0].promises["caught"] == "held"


@pytest.mark.parametrize("deaf_until", [200, 340])
def test_but_a_replay_of_what_a_node_said_while_it_heard_nobody_is_one(deaf_until, tmp_path):
    deaf = {"at": 100, "until": deaf_until, "do": "cut", "nodes": "abcd", "one_way": True}
    step = {"at": 220, "do": "load", "nodes": "L", "scale": 1.2}
    replay = hijack("L", 300, "replay", until=330, plays="message") | {"age": 150}
    found = isolations(tmp_path, [deaf, step, replay], 340, sensors=EXACT)[1]
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}


def seen_by_a_leaf(folder, age, unheard, **top):
    events = [
        {"at": 349, "do": "load", "nodes": "L", "scale": 1.1},
        hijack("L", 350, "replay", plays="message") | {"age": age},
        *[{"at": 345, "until": 355, "do": "cut", "nodes": "L", "one_way": True}] * unheard,
    ]
    return isolations(folder, events, 420, LEAF, **top)[1]


@pytest.mark.parametrize(
    ("age", "unheard", "sensors"),
    [(30, True, {}), (1, True, {}), (30, False, EXACT)],
    ids=["it repeats a sample", "it misses its gate", "it breaks with its last message"],
)
def test_a_replay_is_isolated_by_a_node_with_no_other_neighbor(age, unheard, sensors, tmp_path):
    found = seen_by_a_leaf(tmp_path, age, unheard, sensors=sensors)
    assert found == {(observer, "L", "replayed an old message") for observer in "ab"}


@pytest.mark.parametrize("seed", range(4))
def test_such_a_node_knows_a_message_that_it_has_heard_although_no_sensor_has_noise(seed, tmp_path):
    replay = hijack("L", 350, "replay", plays="message") | {"age": 100}
    deaf = {"at": 345, "until": 355, "do": "cut", "nodes": "L", "one_way": True}
    sensors = {"voltage_noise": 0, "current_noise": 0}
    verdict = isolations(tmp_path, [replay, deaf], 420, LEAF, sensors=sensors, seed=seed)[0]
    assert verdict.promises["caught"] == "held"


@miss("its messages fit each other and their gates, as an honest neighbor of a replayer's do")
def test_a_node_with_no_other_neighbor_isolates_a_replay_that_began_unheard_at_rest(tmp_path):
    replay = hijack("L", 350, "replay", plays="message") | {"age": 1}
    deaf = {"at": 345, "until": 355, "do": "cut", "nodes": "L", "one_way": True}
    faint = {"voltage_noise": 1e-6, "current_noise": 1e-6}
    verdict = isolations(tmp_path, [replay, deaf], 420, LEAF, sensors=faint)[0]
    assert verdict.promises["caught"] == "held"
