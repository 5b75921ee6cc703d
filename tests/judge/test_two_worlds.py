"""Why `range`, `stale` and `caught` have the exceptions that they have, and no wider ones.

Most tests run two worlds in which one node senses and hears the same, and the promises without the
exception would ask different things of it.
"""

import pickle
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import pytest
from judge_rigs import broken, calm, event, island, record
from judge_spoiling import excuses, fails, holds, pair, rows

from gridsieve.control.controller import Controller
from gridsieve.control.wire.packet import sender_of
from gridsieve.records import store

MIMIC = f"{Path(__file__).with_name('judge_mimic.py')}:Mimic"


def world(path, *events, isle=None, **tables):
    """A run, with each node's inputs by round."""
    inputs = defaultdict(dict)

    class Watched(Controller):
        def begin(self, round, sample):
            sensed = sample.voltage, sample.share, sample.setpoint, sample.lines
            self.now = inputs[self.site.index][round] = SimpleNamespace(sensed=sensed, datagrams=[])
            super().begin(round, sample)

        def receive(self, frame):
            self.now.datagrams.append(frame.dump())
            super().receive(frame)

    tables = {"rounds": 200, "island": [isle or island("i")], "event": [*events]} | tables
    run = record(path, tables, build=Watched)
    run.inputs = inputs
    return run


def mimics(other, at, *nodes, **keys):
    path = other.path.with_suffix(".inputs")
    path.write_bytes(pickle.dumps(dict(other.inputs)))
    return event(at, "hijack", *nodes, attack=MIMIC, options={"of": str(path)}, **keys)


def alike_until(one, other, node):
    """The first round in which this node can tell the two worlds apart."""
    own, theirs = one.inputs[node], other.inputs[node]
    return next((round for round in own if own[round] != theirs[round]), len(own))


def last_mark(run, observer, subject):
    return run.read("verdicts").query(pair(observer, subject)).verdict.iloc[-1]


def with_a_leaf():
    isle = island("i")
    isle["links"] = [link for link in isle["links"] if "0" not in link or "1" in link]
    return isle


def lie(at, **keys):
    return event(at, "hijack", "i/0", attack="offset", share=0.001, **keys)


def test_a_silent_node_that_over_f_slander_looks_like_a_liar_that_over_f_caught(tmp_path):
    unheard = {"at": 100, "do": "link", "links": [["i/0", "i/6"], ["i/0", "i/7"]], "loss": 1.0}
    silent = unheard, event(101, "pause", "i/0")
    caught = world(tmp_path / "caught", lie(100), *silent)
    slandered = world(tmp_path / "slandered", mimics(caught, 100, "i/1", "i/2"), *silent)
    assert alike_until(caught, slandered, 6) == 200
    assert last_mark(slandered, "i/6", "i/0") == "suspect"
    assert slandered.judge().promises["stale"] == "held"

    caught.set("verdicts", f"{pair('i/6', 'i/0')} and round > 100", verdict="stale")
    fails(caught, "caught", "rounds until the island leaves it out")
    slandered.set("events", "do == 'hijack'", kind="stealth")  # which accuses nobody
    assert ("stale", "rounds until stale") in broken(slandered.judge())


def test_a_liar_looks_honest_until_a_lie_arrives(tmp_path):
    same = {"isle": with_a_leaf(), "network": {"loss": 0.2}}
    honest = world(tmp_path / "honest", **same)
    senders = {at: set(map(sender_of, now.datagrams)) for at, now in honest.inputs[1].items()}
    lost = next(at for at in range(50, 150) if 0 not in senders[at + 1])
    lying = world(tmp_path / "lying", lie(lost, every=10), **same)
    (delivered,) = lying.read("lies").delivered
    assert alike_until(honest, lying, 1) == delivered + 1 > lost + 10


def test_a_lie_from_before_an_observers_reinstatement_may_be_its_own_malwares(tmp_path):
    order = event(110, "reinstate", "i/1")
    told = world(tmp_path / "told", lie(100, until=101), order, isle=with_a_leaf())
    malware = mimics(told, 100, "i/1", until=110)
    planted = world(tmp_path / "planted", malware, order, isle=with_a_leaf())
    assert alike_until(told, planted, 1) == 200
    holds(told)
    planted.mark(120, "i/1", "i/0", "hijacked")
    assert planted.judge().false_isolations == 1


@pytest.mark.parametrize("sync", [6, 9, 10, 15])
def test_an_isolation_that_meets_a_write_waits_for_two_syncs_and_no_longer(tmp_path, sync):
    """`durable` forbids reporting it sooner. Syncs of up to 9 rounds still fit the 20."""
    slow = event(0, "disk", "i/1", fault="slow", delay_ms=10 * sync)
    commits = calm(tmp_path / "calm", slow, rounds=120).read("rounds").query("node == 'i/1'")
    began = commits[commits.committed.diff().abs() > 0]["round"].max() - sync
    run = calm(tmp_path / "run", slow, lie(int(began)), rounds=200)
    isolation = f"{pair('i/1', 'i/0')} and verdict == 'hijacked'"
    assert list(run.read("verdicts").query(isolation)["round"]) == [began + 2 * sync]
    holds(run)
    late = began + max(20, 2 * sync + 2) + 1
    run.set("verdicts", isolation, round=late, synced_round=late)
    fails(run, "caught", "rounds until a liar is isolated")


def test_in_a_live_run_syncs_too_brief_to_measure_delay_only_the_isolation(tmp_path):
    """The lie comes after the 20 rounds, and finds a write under way that no record shows."""
    slow = event(0, "disk", "i/1", fault="slow", delay_ms=60)
    same = {"isle": with_a_leaf(), "rounds": 200}
    commits = calm(tmp_path / "calm", slow, **same).read("rounds")
    commits = commits.query("node == 'i/1' and round < 120")
    came = int(commits[commits.committed.diff().abs() > 0]["round"].max()) - 6
    lost = {"at": came - 25, "until": came, "do": "link", "links": [["i/0", "i/1"]], "loss": 1.0}
    run = calm(tmp_path / "run", lie(came - 25), slow, lost, **same)
    run.forget(2)
    run.forget(1)
    run.info(engine="live")
    marks = f"{pair('i/1', 'i/0')} and round >= {came}"
    found = run.read("verdicts").query(marks)
    assert list(zip(found.verdict, found["round"] - came, strict=True)) == [
        ("suspect", 1),
        ("hijacked", 12),
    ]
    assert run.judge().promises["caught"] == "held"
    run.set("verdicts", f"{marks} and verdict == 'suspect'", round=came + 4)
    assert ("caught", "rounds until a liar is left out") in broken(run.judge())
    run.set("verdicts", f"{marks} and verdict == 'hijacked'", round=came + 16)
    assert ("caught", "rounds until a liar is isolated") in broken(run.judge())


def test_a_neighbor_that_loses_power_before_its_sync_has_not_heard(tmp_path):
    """It then holds no more than in a world without the lie, and nor does the wiped accuser."""
    slow = event(0, "disk", "i/2", fault="slow", delay_ms=100)
    isle = island("i", 3) | {"links": [["0", "1"], ["1", "2"]]}

    def run(name, down, *lies):
        crashes = [
            event(down, "crash", node, until=140, disk=disk)
            for node, disk in (("i/1", "empty"), ("i/2", "unsynced"))
        ]
        gone = event(down, "crash", "i/0")
        return world(tmp_path / name, slow, gone, *crashes, *lies, isle=isle, rounds=260)

    def records(run):
        return store.read(run.store("i/2").parent)[1]

    honest, early = run("honest", 106), run("early", 106, lie(100, until=101))
    assert records(early) == records(honest) == []
    assert last_mark(early, "i/1", "i/0") != "hijacked"
    holds(early)
    in_time = run("in time", 125, lie(100, until=101))
    assert records(in_time) and last_mark(in_time, "i/1", "i/0") == "hijacked"
    in_time.drop("verdicts", f"{pair('i/1', 'i/0')} and round >= 140")
    assert ("durable", "isolations come back") in broken(in_time.judge())


def test_a_write_that_is_out_at_a_crash_may_or_may_not_be_on_the_disk(tmp_path):
    """So a restart may reload any setpoint from since the last commit that was confirmed."""
    slow = event(0, "disk", "i/1", fault="slow", delay_ms=450)
    landed, lost = (
        world(tmp_path / disk, slow, event(120, "crash", "i/1", until=130, disk=disk))
        for disk in ("keep", "unsynced")
    )
    assert alike_until(landed, lost, 1) >= 130
    committed = [
        list(run.read("rounds").query("node == 'i/1' and round in (119, 130)").committed)
        for run in (landed, lost)
    ]
    assert committed[0][1] != committed[0][0] == committed[1][0] == committed[1][1]
    holds(landed)
    holds(lost)


def test_far_ends_that_outvote_a_node_have_it_marked_faulty_on_perfect_links_too(tmp_path):
    """So on a lossy link that mark does not show that lateness was blamed."""
    run = calm(tmp_path / "run", event(220, "hijack", "i/0", "i/2", attack="spoof", voltage=0.03))
    assert last_mark(run, "i/3", "i/1") == "faulty"


def test_a_dead_ammeter_reads_as_a_healthy_one_within_half_a_step_of_idle(tmp_path):
    sensors = {"resolution_a": 10.0, "current_noise": 0, "voltage_noise": 0, "voltage_error": 0}
    dead = event(100, "sensor", "i/2", sensor="current", fault="dead")

    def worlds(load_kw):
        isle = island("i", 4)
        isle["buses"] = [bus | {"load_kw": load_kw} for bus in isle["buses"]]
        same = {"isle": isle, "sensors": sensors}
        return [world(tmp_path / f"{load_kw} {n}", *[dead] * n, **same) for n in (0, 1)]

    healthy, unnoticed = worlds(1.8)  # half a step is 1.9 kW
    assert alike_until(healthy, unnoticed, 2) == 200
    holds(unnoticed)
    healthy, noticeable = worlds(2.0)
    assert alike_until(healthy, noticeable, 2) == 100
    noticeable.write("verdicts", noticeable.read("verdicts").query("round < 100"))
    fails(noticeable, "caught", "rounds until a sensor is faulty")


def test_healthy_coarse_sensors_can_be_as_far_off_the_droop_line_as_a_broken_ammeter(tmp_path):
    """A fault of that size may thus be the end of an opposite one, which must be trusted."""
    run = calm(tmp_path / "run", rounds=100, sensors={"voltage_error": 0.02})
    last = run.read("plant").query("round == 99")
    missed = (last.setpoint - last.sensed_voltage) / 0.05 - last.sensed_share
    assert missed.abs().max() > 0.15
    assert run.judge().false_alarms == 0


AMPERES, DROOP = 50_000 / 380, 0.05
SEED = 6  # its voltmeter at i/2 leaves room for a fault either way


def one_loaded(path, amperes, *events, volts=0.05):
    """The lines carry nothing, so no move of the setpoint would change the share."""
    sensors = {"resolution_a": 1.0, "resolution_v": volts, "current_noise": 0, "voltage_noise": 0}
    sensors |= {"voltage_error": 0.02, "current_error": 0}
    isle = island("i", 4, load_kw=0)
    isle["buses"] = [{"name": str(at), "rating_kw": 50} for at in range(4)]
    isle["buses"][2]["load_a"] = amperes
    isle["lines"] = [line | {"ohm": 1e9} for line in isle["lines"]]
    return world(path, *events, isle=isle, sensors=sensors, rounds=400, seed=SEED)


def biased(at, sensor, size, **keys):
    return event(at, "sensor", "i/2", sensor=sensor, fault="bias", size=size, **keys)


@pytest.fixture(scope="module")
def gain(tmp_path_factory):
    plant = one_loaded(tmp_path_factory.mktemp("gain") / "run", 0, volts=0.0).read("plant")
    first = plant.query("node == 'i/2'").iloc[0]
    return first.sensed_voltage / first.voltage


@pytest.mark.parametrize("sign", [-1, 1])
def test_a_fault_that_stated_errors_can_hide_begins_as_an_opposite_one_ends(tmp_path, gain, sign):
    """The other world's voltmeter is all but as far off as may be, and its node must be trusted."""
    hidden = int(0.9 * (sign * 0.02 - (gain - 1)) / DROOP * AMPERES)
    size = hidden / AMPERES
    assert abs(size) > 0.15
    voltmeter = biased(0, "voltage", gain * DROOP * size)
    mended = one_loaded(
        tmp_path / "mended", hidden, voltmeter, biased(0, "current", -size, until=100)
    )
    plant = mended.read("plant")
    assert (plant.sensed_voltage / plant.voltage - 1).abs().max() < 0.02
    unnoticed = one_loaded(tmp_path / "unnoticed", 0, biased(100, "current", size))
    assert alike_until(mended, unnoticed, 2) == 400
    assert last_mark(unnoticed, "i/1", "i/2") == "trusted"
    assert unnoticed.judge().promises["caught"] == "held"

    noticeable = one_loaded(tmp_path / "noticeable", 0, biased(100, "current", size + sign * 0.09))
    assert noticeable.judge().promises["caught"] == "held"
    noticeable.mark(300, "i/1", "i/2", "trusted")
    assert ("caught", "rounds until a sensor is faulty") in broken(noticeable.judge())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no controller can tell the two worlds apart"
)
def test_such_a_fault_is_named_if_it_was_there_from_the_start(tmp_path, gain):
    size = int(0.9 * (0.02 - (gain - 1)) / DROOP * AMPERES) / AMPERES
    assert (
        one_loaded(tmp_path / "run", 0, biased(0, "current", size)).judge().promises["caught"]
        != "broken"
    )


def test_for_it_then_gives_the_samples_of_healthy_sensors(tmp_path, gain):
    hidden = int(0.9 * (0.02 - (gain - 1)) / DROOP * AMPERES)
    size = hidden / AMPERES
    healthy = one_loaded(tmp_path / "healthy", hidden, biased(0, "voltage", gain * DROOP * size))
    unnoticed = one_loaded(tmp_path / "unnoticed", 0, biased(0, "current", size))
    assert alike_until(healthy, unnoticed, 2) == 400
    assert ("caught", "rounds until a sensor is faulty") in broken(unnoticed.judge())


@pytest.mark.parametrize("noise", [0, 0.0005])
@pytest.mark.usefixtures("exact_records")
def test_a_voltmeters_error_can_hide_a_dead_ammeter_up_to_the_judges_bound(tmp_path, noise):
    """The lines carry nothing, so no move of the setpoint would change the share."""
    sensors = {"resolution_a": 1.0, "resolution_v": 1e-4, "current_noise": 0, "voltage_noise": 0}
    amperes, droop, error = 50_000 / 380, 0.05, 0.001

    def loaded(name, share, *events):
        isle = island("i", 4, load_kw=0)
        isle["buses"] = [{"name": str(at), "rating_kw": 50} for at in range(4)]
        isle["buses"][2]["load_a"] = share * amperes
        isle["lines"] = [line | {"ohm": 1e6} for line in isle["lines"]]
        return world(tmp_path / name, *events, isle=isle, sensors=sensors, rounds=400)

    first = loaded("idle", 0).read("plant").query("node == 'i/2'").iloc[0]
    gain, half_a_step = first.sensed_voltage / first.voltage, 0.49 / amperes
    hidden = 0.98 * (gain - 1 + error) / droop  # the other voltmeter is all but as low as may be
    sensors["voltage_noise"] = noise
    low = event(0, "sensor", "i/2", sensor="voltage", fault="bias", size=-gain * droop * hidden)
    healthy = loaded("healthy", half_a_step, low)
    plant = healthy.read("plant")
    assert (plant.sensed_voltage / plant.voltage - 1).abs().max() < error + 4 * noise

    dead = event(0, "sensor", "i/2", sensor="current", fault="dead")
    unnoticed = loaded("unnoticed", half_a_step + hidden, dead)
    assert alike_until(healthy, unnoticed, 2) == 400
    holds(unnoticed)
    noticeable = loaded("noticeable", half_a_step + hidden + 0.002 + 1.4 * noise / droop, dead)
    noticeable.write("verdicts", noticeable.read("verdicts").query("verdict != 'faulty'"))
    fails(noticeable, "caught", "rounds until a sensor is faulty")


def two_converters(path, load_kw, **sensors):
    isle = island("i", 2) | {"lines": [{"from": "0", "to": "1", "ohm": 3.0}]}
    isle["links"] = [["0", "1"]]
    isle["buses"][0]["load_kw"], isle["buses"][1]["load_kw"] = load_kw, -load_kw
    quiet = {"voltage_noise": 0, "current_noise": 0, "voltage_error": 0}
    return world(path, isle=isle, rounds=220, sensors=quiet | sensors)


def test_shares_can_be_a_step_apart_either_way_if_both_sensors_read_in_steps(tmp_path):
    """A move that closes the gap in one world widens it in the other, and so does any probing."""
    steps = {"resolution_a": 10.0, "resolution_v": 2.0}  # 0.076 and 0.105 of a share
    one, other = (two_converters(tmp_path / str(kw), kw, **steps) for kw in (2.05, -2.05))
    assert alike_until(one, other, 0) == alike_until(one, other, 1) == 220
    for run, sign in ((one, 1), (other, -1)):
        first, second = run.read("plant").query("round == 219").share
        assert 0.073 < sign * (first - second) < 0.076
        holds(run)
    one.set("plant", "node == 'i/0'", share=lambda share: share + 0.013)
    fails(one, "agreement", "true shares apart")


def test_but_not_if_the_voltmeters_tell_the_two_apart(tmp_path):
    one, other = (two_converters(tmp_path / str(kw), kw, resolution_a=10.0) for kw in (2.05, -2.05))
    assert alike_until(one, other, 0) == 0
    one.write("plant", one.read("plant").assign(share=[0.02, -0.02] * 220))
    fails(one, "agreement", "true shares apart")


CHAIN = 4  # healthy nodes in a row, of which the last is linked to the others


def misleading(path, *events):
    """In one world the others' messages are 10 rounds late from round 500, which is no fault.

    In the other their sensors count as broken until then, when they are cut off and their loads
    fall. The wires barely join them to the chain, and the sensors' steps hide the rest.
    """
    isle = island("i", 11)
    chain, others = ([f"i/{at}" for at in range(*ends)] for ends in ((CHAIN,), (CHAIN, 11)))
    isle["links"] = [pair for pair in isle["links"] if min(map(int, pair)) >= CHAIN]
    isle["links"] += [[str(at), str(at + 1)] for at in range(CHAIN)]
    for at in (CHAIN - 1, -1):
        isle["lines"][at]["ohm"] = 1e9
    sensors = {"resolution_v": 0.02, "resolution_a": 0.1, "voltage_noise": 0, "current_noise": 0}
    frozen = event(0, "disk", *chain, fault="full"), event(150, "load", *others, scale=1.3), *events
    link = {"at": 500, "do": "link", "links": [[chain[-1], others[0]]]}
    same = {"isle": isle, "rounds": 560, "sensors": sensors}
    honest = world(path / "honest", *frozen, link | {"delay_ms": 100}, **same)
    mended = event(0, "sensor", *others, until=500, sensor="current", fault="bias", size=1e-12)
    fall = event(500, "load", *others, scale=0.5)
    run = world(path / "misled", *frozen, mended, fall, link | {"loss": 1.0}, **same)
    run.honest = honest
    return run


@pytest.fixture(scope="module")
def misled(tmp_path_factory):
    return misleading(tmp_path_factory.mktemp("misled"))


@pytest.mark.parametrize("hops", range(CHAIN))
def test_a_node_that_had_to_follow_broken_sensors_learns_that_they_are_gone_a_hop_a_round(
    misled, tmp_path, hops
):
    node, known = CHAIN - 1 - hops, 511 + hops
    assert alike_until(misled.honest, misled, node) >= known
    assert misled.honest.judge().islands[0].estimate_spread <= 0.005
    run = misled.copy(tmp_path / "run")
    sensed = run.read("plant").query("node == 'i/0' and round == 499").iloc[0]
    run.set(
        "rounds", "round >= 500", est_share=sensed.sensed_share, est_voltage=sensed.sensed_voltage
    )
    run.set("rounds", rows(f"i/{node}", known - 1), est_share=0.9)
    assert "just_inside" in excuses(run, "range")
    run.set("rounds", rows(f"i/{node}", known), est_share=0.9)
    fails(run, "range", "share estimate outside the range")


def test_and_10_rounds_later_if_a_live_node_on_the_way_skips_them(tmp_path):
    """Such a gap is no fault, so no record tells of it."""
    run = misleading(tmp_path, event(512, "pause", f"i/{CHAIN - 2}", until=522))
    assert alike_until(run.honest, run, 0) >= 511 + CHAIN - 1 + 10


def test_after_that_it_may_follow_them_until_the_news_can_have_crossed_its_piece(misled, tmp_path):
    """test_mended_worlds.py shows that it cannot leave them sooner."""
    run, crossed = misled.copy(tmp_path / "run"), 521 + 2 * (CHAIN - 1)
    followed = run.read("rounds").query(rows("i/1", 499)).est_share.item()
    own = run.read("plant").query(rows("i/0", 499)).iloc[0]
    run.set(
        "rounds", f"round >= {crossed}", est_share=own.sensed_share, est_voltage=own.sensed_voltage
    )
    run.set("rounds", rows("i/1", crossed - 1), est_share=followed)
    assert "mended_readings" in excuses(run, "range")
    run.set("rounds", rows("i/1", crossed), est_share=followed)
    fails(run, "range", "share estimate outside the range")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no rule can, as test_cut_worlds.py shows"
)
def test_the_controller_has_left_them_by_then(misled):
    assert misled.judge().promises["range"] == "held"
