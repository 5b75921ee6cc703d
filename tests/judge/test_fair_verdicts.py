"""The verdict charges a controller with what it did, and its figures say what happened."""

import math
from itertools import product
from pathlib import Path

import pytest
from judge_flaws import Credulous
from judge_rigs import broken, calm, event, island
from judge_spoiling import pair
from judge_streaming import streamed

import gridsieve
from gridsieve import scenario
from gridsieve.control.screened import Screened
from gridsieve.judge import chunks
from gridsieve.judge.island import judge_island
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER, TRUSTED
from gridsieve.judge.watch import Wait
from gridsieve.tools.archive import Archive
from gridsieve.tools.compare.twins import Twins

BLAMED = ("stale", "lateness is not blamed")
TAP = event(220, "intercept", links=[["i/4", "i/5"]], share=0.4)


def sensor(at, name, **keys):
    return event(at, "sensor", "i/0", sensor=name, fault="bias", size=0.3, **keys)


def test_a_forgery_is_due_although_it_drags_its_own_nodes_estimate_along(tmp_path):
    forgery = event(250, "hijack", "i/0", attack="forge", share=0.59)
    verdict = calm(tmp_path / "run", forgery, control={"policy": Credulous}).judge()
    assert verdict.liars[0].must_catch
    assert verdict.findings["caught"].violations[0].round == 300


def test_a_restart_is_not_yet_trust_in_a_mended_node(tmp_path):
    run = calm(
        tmp_path / "run", sensor(20, "current", until=100), event(90, "crash", "i/1", until=150)
    )
    run.drop("verdicts", f"{pair('i/1', 'i/0')} and round >= 150")
    run.mark(152, "i/1", "i/0", "faulty")
    assert ("caught", "rounds until trusted again") in broken(run.judge())


def test_the_rounds_to_an_isolation_add_up_over_brief_cuts(tmp_path):
    cuts = event(60, "cut", "i/0", period=20, duty=0.1)
    run = calm(tmp_path / "run", event(50, "hijack", "i/0", attack="constant", share=3.0), cuts)
    isolation = f"{pair('i/1', 'i/0')} and verdict == 'hijacked'"
    run.set("verdicts", isolation, round=250, synced_round=250)
    assert run.judge().isolation_rounds.max == 200 - 10 * 2
    run.info(engine="live")
    run.set("rounds", "round >= 0", late_ms=1.0)
    assert run.judge().isolation_ms.max == pytest.approx(1800)


def test_they_leave_out_a_neighbors_pause_that_ends_while_the_liar_is_down(tmp_path):
    lie = event(50, "hijack", "i/0", attack="constant", share=3.0)
    away = event(40, "pause", "i/1", until=120), event(55, "crash", "i/0", until=250)
    assert calm(tmp_path / "run", lie, *away).judge().isolation_rounds.max <= 2


def test_a_man_in_the_middle_is_an_attack(tmp_path):
    run = calm(tmp_path / "run", TAP, control={"policy": Credulous})
    safe = run.judge().findings["safe"]
    assert safe.violation_count > safe.unattacked_count == 0
    twins = Twins.of(scenario.read_resolved(run.path / "scenario.toml"), None)
    assert twins.unattacked.events == []


@pytest.mark.parametrize("policy", ["average", "screened"])
@pytest.mark.parametrize("taps", [[], [TAP], [TAP | {"until": 221}], [TAP | {"share": 0.002}]])
def test_he_can_explain_a_doubt_on_another_link_if_links_are_open(tmp_path, taps, policy):
    run = calm(tmp_path / "run", *taps, network={"loss": 0.05}, control={"policy": policy})
    run.mark(300, "i/1", "i/0", "suspect")
    run.mark(310, "i/1", "i/0", "trusted")
    assert (BLAMED in broken(run.judge())) == (not taps or policy == "screened")


@pytest.mark.parametrize(("every", "status"), [(40, "held"), (4, "broken")])
def test_a_forger_may_be_trusted_between_its_forgeries_but_not_with_them(tmp_path, every, status):
    forgery = event(50, "hijack", "i/0", attack="forge", share=0.9, every=every)
    run = calm(tmp_path / "run", forgery, control={"policy": "trim"})
    for round, observer in product(range(51, 450, 40), ("i/1", "i/2", "i/6", "i/7")):
        run.mark(round, observer, "i/0", "suspect")
        run.mark(round + 5, observer, "i/0", "trusted")
    assert run.judge().promises["caught"] == status


@pytest.mark.parametrize(("marked", "blamed"), [(402, False), (602, True)])
def test_a_node_that_was_mended_out_of_reach_has_yet_to_show_it(tmp_path, marked, blamed):
    events = sensor(20, "current", until=120), event(100, "cut", "i/0", until=400)
    run = calm(tmp_path / "run", *events, rounds=620, network={"loss": 0.01})
    run.mark(marked, "i/1", "i/0", "faulty")
    run.mark(marked + 3, "i/1", "i/0", "trusted")
    verdict = run.judge()
    assert (BLAMED in broken(verdict), verdict.false_alarms) == (blamed, blamed)


def test_a_node_with_an_attacked_actuator_may_be_isolated(tmp_path):
    attack = event(50, "false_data", "i/0", channel="actuator", share=0.1)
    run = calm(tmp_path / "run", attack, rounds=100)
    run.mark(99, "i/1", "i/0", "hijacked")
    assert run.judge().findings["caught"].violations == []


def test_a_round_that_breaks_agreement_in_a_stir_counts_as_judged(tmp_path):
    run = calm(tmp_path / "run", event(150, "load", "i/0", scale=1.1), rounds=300)
    assert run.judge().judged["agreement"] == 0
    run.set("rounds", "node == 'i/1' and round >= 270", est_share=0.9)
    verdict = run.judge()
    assert (verdict.promises["agreement"], verdict.judged["agreement"]) == ("broken", 0.1)


def test_the_column_heard_counts_timely_messages_whatever_the_policy_uses(tmp_path):
    control = {"policy": "average", "options": {"oldest_message_rounds": 40}}
    run = calm(tmp_path / "run", event(0, "link", "i/0", delay_ms=150), control=control)
    assert run.read("rounds").query("node == 'i/0'").heard.max() == 0


@pytest.mark.parametrize("latched", [False, True])
def test_a_later_fault_gives_the_running_judge_no_duty_in_the_past(tmp_path, latched):
    faults = sensor(50, "line", until=100), sensor(1100, "current")
    run = calm(tmp_path / "run", *faults, rounds=1500)
    if latched:
        run.write("verdicts", run.read("verdicts").query("not 50 <= round < 1100"))
        run.mark(60, "i/1", "i/0", "faulty")
        run.mark(400, "i/1", "i/0", "trusted")
    (case,) = Archive(run.path).cases([])
    whole = judge_island(case)
    assert whole.findings["caught"].status == ("broken" if latched else "held")
    assert streamed(case, 1) == whole


def test_a_wait_refuses_rounds_that_its_chunk_lacks(uneventful, monkeypatch):
    monkeypatch.setattr(chunks, "CELLS", 1)
    (case,) = Archive(uneventful.path).cases([])
    *_, last = chunks.read(Setting(case), [])
    with pytest.raises(AssertionError, match="the chunk begins at"):
        Wait(0, last.first - 5, NEVER, TRUSTED).see(last)


@pytest.mark.parametrize(("until", "node", "duty"), [(250, "i/0", 0.8), (1400, "i/1", 0.9)])
def test_lives_that_are_too_short_to_join_do_not_add_up(tmp_path, until, node, duty):
    events = sensor(100, "current", until=until), event(240, "crash", node, period=10, duty=duty)
    run = calm(tmp_path / "run", *events, rounds=1400, isle=island("i", 4))
    assert run.judge().promises["caught"] == "held"


@pytest.mark.parametrize("node", ["i/0", "i/1"])
@pytest.mark.parametrize(
    ("estimate", "until", "late"), [(math.nan, 180, False), (math.nan, 300, True), (1.0, 180, True)]
)
def test_the_status_joining_stops_a_deadline_only_while_a_node_can_be_catching_up(
    tmp_path, node, estimate, until, late
):
    run = calm(tmp_path / "run", sensor(100, "current"))
    run.set("verdicts", "observer == 'i/1' and subject == 'i/0' and round >= 100", round=until)
    joins = f"node == '{node}' and 100 <= round < {until}"
    run.set("rounds", joins, status="joining", est_voltage=estimate)
    assert (("caught", "rounds until a sensor is faulty") in broken(run.judge())) == late


@pytest.mark.parametrize("policy", ["trim", "screened"])
@pytest.mark.parametrize("cuts", [[], [event(210, "cut", "i/4", until=240)]])
def test_a_tap_that_nothing_passes_is_no_ground_for_a_mark(tmp_path, cuts, policy):
    tables = {"network": {"loss": 0.05}, "control": {"policy": policy}}
    run = calm(tmp_path / "run", TAP | {"until": 230}, *cuts, rounds=420, **tables)
    run.mark(260, "i/5", "i/4", "suspect")
    assert (BLAMED in broken(run.judge())) == (bool(cuts) or policy == "screened")


@pytest.mark.parametrize("away", [event(40, "cut", "i/0"), event(40, "crash", "i/1")])
def test_a_burst_that_never_arrived_is_not_timed(tmp_path, away):
    lie = event(50, "hijack", "i/0", attack="constant", share=3.0)
    run = calm(tmp_path / "run", lie | {"until": 60}, away | {"until": 80}, lie | {"at": 400})
    assert run.judge().isolation_rounds.max == 1


def with_a_pump(**relay):
    isle = island("i", 4, load_kw=8)
    isle["buses"].append({"name": "pump", "load_kw": 120} | relay)
    isle["lines"] += [{"from": "pump", "to": end, "ohm": 0.02} for end in "02"]
    return isle


@pytest.mark.parametrize("dynamics", [False, True])
def test_a_relay_that_its_own_load_opens_again_is_not_the_controllers_doing(tmp_path, dynamics):
    isle = with_a_pump(shed_below=0.97, shed_after_ms=10, reconnect_after_ms=1500)
    run = calm(tmp_path / "run", rounds=800, isle=isle | {"dynamics": dynamics})
    assert run.read("equipment").query("bus == 'i/pump'").shed.diff().abs().sum() > 8
    assert run.judge().promises["agreement"] != "broken"


class Hesitant(Screened):
    """Steers only once a sag has lasted for over 50 rounds."""

    patience, sagged = 52, 0

    def steer(self, own, message):
        if self.sagged > self.patience:
            return super().steer(own, message)
        self.sagged = (self.sagged + 1) * (message.voltage < 0.985)
        return own.setpoint


class Idle(Hesitant):
    patience = NEVER


def test_such_a_relay_hides_whether_a_controller_would_ever_end_the_sag(tmp_path):
    def world(policy, **relay):
        path, control = tmp_path / f"{policy.__name__}{len(relay)}", {"policy": policy}
        return calm(path, rounds=300, isle=with_a_pump(load_kw=40, **relay), control=control)

    sound, faulty = (world(one).judge().promises["agreement"] for one in (Hesitant, Idle))
    assert (sound, faulty) == ("held", "broken")
    relay = {"shed_below": 0.98, "shed_after_ms": 500, "reconnect_after_ms": 500}
    sound, faulty = (world(one, **relay) for one in (Hesitant, Idle))
    assert sound.read("plant").equals(faulty.read("plant"))
    assert sound.judge().promises["agreement"] == "not_exercised"


@pytest.mark.parametrize("period", [10, 40])
def test_the_rounds_to_an_isolation_count_from_the_first_burst(tmp_path, period):
    lie = event(50, "hijack", "i/0", attack="constant", share=3.0, period=period)
    run = calm(tmp_path / "run", lie)
    run.set("verdicts", "verdict == 'hijacked'", round=335, synced_round=335)
    took = run.judge().isolation_rounds
    assert (took.median, took.max) == (285, 285)
    run.info(engine="live")
    run.set("rounds", "round >= 0", late_ms=1.0)
    assert run.judge().isolation_ms.max == pytest.approx(2850)


def test_a_step_that_never_settled_is_not_hidden_by_one_that_did(tmp_path):
    steps = (event(at, "load", "i/0", scale=scale) for at, scale in ((210, 1.5), (400, 1.0)))
    run = calm(tmp_path / "run", *steps, rounds=500)
    assert run.judge().settling.grid_right.max < 50
    run.set("plant", "node == 'i/5' and 210 <= round < 400", share=0.0)
    settling = run.judge().settling
    assert (settling.grid_right.max, settling.steps[0].grid_right) == (190, None)
    assert settling.estimates_agree.max < 50


def test_a_detector_may_keep_his_link_left_out(tmp_path):
    tap = event(220, "false_data", "i/2", channel="link", voltage=0.05, until=320)
    run = calm(tmp_path / "run", tap, control={"policy": "trust"})
    assert len(run.read("verdicts").query("subject == 'i/2' and verdict == 'suspect'"))
    assert run.judge().promises["stale"] == "held"


class Rash(Credulous):
    mark, rounds = "hijacked", range(220, 221)


@pytest.mark.parametrize("disk", ["keep", "empty"])
def test_a_false_isolation_that_is_reloaded_is_no_new_alarm(tmp_path, disk):
    restarts = event(240, "crash", "i/1", period=40, duty=0.25, disk=disk)
    run = calm(tmp_path / "run", restarts, control={"policy": Rash})
    verdict = run.judge()
    assert (verdict.false_isolations, verdict.false_alarms) == (4, 4)
    (case,) = Archive(run.path).cases([])
    assert streamed(case, 1) == judge_island(case)


def test_a_chunks_history_knows_what_a_restarted_node_has_said(tmp_path, monkeypatch):
    lie = {"attack": "constant", "share": 3.0}
    events = event(50, "hijack", "i/0", until=60, **lie), event(100, "crash", "i/1", until=110)
    run = calm(tmp_path / "run", *events, event(chunks.HISTORY, "hijack", "i/0", **lie), rounds=300)
    (case,) = Archive(run.path).cases([])
    whole = judge_island(case)
    monkeypatch.setattr(chunks, "CELLS", 1)
    assert judge_island(case) == whole


@pytest.mark.parametrize(("estimate", "status"), [(0.7, "held"), (0.9, "broken"), (0.2, "broken")])
def test_a_mended_node_may_follow_only_what_its_sensor_read(tmp_path, estimate, status):
    run = calm(tmp_path / "run", sensor(250, "current", until=300))
    run.set("rounds", "node == 'i/0' and round == 280", status="ok")  # it has not noticed
    run.set("rounds", "node == 'i/0' and round == 330", est_share=estimate)
    assert run.judge().promises["range"] == status


@pytest.mark.parametrize(
    ("down", "round", "status"),
    [(3, 300, "broken"), (3, 299, "held"), (1, 300, "broken"), (1, 299, "held")],
)
def test_liars_that_are_long_down_make_no_majority(tmp_path, down, round, status):
    gang = "i/0", "i/1", "i/2"
    events = (
        event(50, "hijack", *gang, attack="spoof", share=0.1),
        event(100, "crash", *gang[:down]),
    )
    run = calm(tmp_path / "run", *events, rounds=320, isle=island("i", 6, reach=1))
    assert run.judge().promises["range"] == "held"
    run.set("rounds", f"node == 'i/4' and round == {round}", est_share=1.4)
    assert run.judge().promises["range"] == status


def test_a_down_liar_among_liars_does_not_bring_a_run_inside():
    run = gridsieve.run(Path(__file__).with_name("a-down-liar-among-liars.toml"), engine="virtual")
    assert run.verdict.promises["range"] == "held"
