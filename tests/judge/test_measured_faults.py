"""A fault that the engine measured counts as the like event, and demands nothing."""

import shutil
from pathlib import Path

import pytest
from judge_rigs import Folder, broken, calm, event
from judge_spoiling import ISOLATION, fails, holds, inconclusive, pair, rows

from gridsieve import judge
from gridsieve.engine.live import restoring
from gridsieve.records.observations import ByKind, StoreFound
from gridsieve.records.saved import IslandState, pages_of
from gridsieve.records.segment import Saved
from gridsieve.scenario import read_resolved
from gridsieve.scenario.model import Event
from gridsieve.tools.explain import explain

ISLE = [f"isle/{at}" for at in range(8)]
APART = ("agreement", "true shares apart")


@pytest.fixture
def run(run):
    run.info(engine="live")
    return run


def test_a_gap_of_10_rounds_counts_as_missed_and_excuses_nothing(run):
    run.drop("rounds", rows("isle/5", 1050, 1059))
    holds(run)
    assert run.judge().missed_round_fraction > 0
    run.measure("skipped", 1050, 1060, "isle/5")
    run.set("plant", rows("isle/5", 1100), share=0.9)
    assert broken(run.judge()) == {APART}


def test_a_longer_one_needs_a_witness_and_then_ends_the_quiet(run):
    run.drop("rounds", rows("isle/5", 1050, 1060))
    run.set("plant", rows("isle/5", 1100), share=0.9)
    verdict = inconclusive(run, "controller isle/5 are missing from round 1050")
    assert "agreement failed at isle/5 in round 1100" in verdict.inconclusive[1]
    assert [island.status for island in verdict.islands] == ["inconclusive", "held"]
    run.measure("skipped", 1050, 1061, "isle/5")
    holds(run)
    verdict = run.judge()
    assert verdict.islands[0].judged["agreement"] == (10 + 40 + 70) / 1200
    assert verdict.measured_faults == [
        "isle/5: stopped from outside (skipped) from round 1050 until 1061"
    ]


def test_a_witness_covers_only_its_own_nodes_and_rounds(run):
    run.drop("rounds", rows("isle/5", 1000, 1060))
    run.measure("skipped", 1000, 1061, "isle/6")
    run.measure("skipped", 1000, 1050, "isle/5")
    inconclusive(run, "controller isle/5 are missing from round 1050")
    run.set("plant", rows("holm/5", 1100), share=0.9)
    assert broken(run.judge()) == {APART}


def test_what_broke_before_a_gap_stands_and_so_does_an_unsafe_grid(run):
    run.drop("rounds", rows("isle/5", 1050, 1060))
    run.set("rounds", rows("isle/5", 1049), status="sensor_fault")
    run.set("plant", rows("isle/5", 1100), voltage=0.94)
    assert {promise for promise, _ in broken(run.judge())} == {"agreement", "safe"}


@pytest.mark.parametrize(("first", "status"), [(10, 0), (11, 3)])
def test_a_real_process_has_no_more_time_to_start(run, first, status):
    run.drop("rounds", rows("isle/5", 0, first - 1))
    verdict = run.judge()
    assert verdict.exit_code == status
    assert verdict.missed_round_fraction > first / (16 * 1200)


def test_a_virtual_run_has_no_allowance(run):
    run.info(engine="virtual")
    run.drop("rounds", rows("isle/5", 1050))
    inconclusive(run, "controller isle/5 are missing from round 1050")


@pytest.mark.parametrize("kind", ["silence", "long_spike"])
def test_a_link_that_failed_does_not_connect_and_nobody_need_notice(run, kind):
    run.set("verdicts", ISOLATION, round=490, synced_round=490)
    run.set("left_out", "observer == 'isle/6'", round=460)
    fails(run, "caught", "rounds until a liar is isolated")
    run.measure(kind, 440, 480, "isle/6", peer="isle/0")
    holds(run)
    run.measure(kind, 1000, 1100, "isle/5", peer="isle/6")
    holds(run)


@pytest.mark.parametrize("kind", ["silence", "skipped", "no_plant", "slow_sync", "lost"])
def test_no_fault_excuses_a_false_isolation_or_blame_for_lateness(run, kind):
    run.measure(kind, 1000, 1100, "isle/5", peer="isle/6")
    run.measure(kind, 1000, 1100, "isle/6", peer="isle/5")
    run.mark(1050, "isle/5", "isle/6", "faulty")
    run.mark(1060, "isle/6", "isle/5", "hijacked")
    blamed = {("stale", "lateness is not blamed"), ("stale", "no honest node is isolated")}
    assert blamed <= broken(run.judge())


def test_lost_plant_rows_leave_judged_and_nothing_else(run):
    whole = run.judge().judged
    run.drop("plant", "node > 'isle' and 850 <= round < 900")
    inconclusive(run, "plant of isle are missing from round 850")
    run.measure("no_plant", 850, 900, *ISLE, detail="rows")
    run.set("rounds", rows("isle/5", 1099), est_share=0.9)
    holds(run)
    verdict = run.judge()
    assert whole["safe"] - verdict.judged["safe"] == pytest.approx(50 / 2400)
    assert whole["range"] - verdict.judged["range"] == pytest.approx(250 / 2400)
    (left,) = verdict.islands[0].assumptions_left
    assert (left.assumption, left.start, left.until) == ("plant_rows", 850, 900)
    run.set("rounds", rows("isle/5", 1100), est_share=0.9)
    fails(run, "range", "share estimate outside the range", also=["agreement"])


@pytest.mark.parametrize("last_back", [900, 930])
@pytest.mark.parametrize(
    ("restarted", "age", "is_judged"), [(ISLE, 0, True), (ISLE[1:], 0, False), (ISLE, 1, False)]
)
def test_they_excuse_no_estimate_once_all_have_restarted_and_sensed_anew(
    run, restarted, age, is_judged, last_back
):
    run.drop("plant", "node > 'isle' and 850 <= round < 900")
    run.measure("no_plant", 850, 900, *ISLE, detail="rows")
    run.measure("restart", 850, 900, *restarted[:-1], detail="disk=keep")
    run.measure("restart", 850, last_back, restarted[-1], detail="disk=keep")
    run.set("rounds", rows("isle/2", 900), sample_age=age)
    run.set("rounds", rows("isle/5", 1000), est_share=0.9)
    assert (("range", "share estimate outside the range") in broken(run.judge())) == is_judged


def test_a_slow_sync_delays_an_isolation_by_as_much(run):
    run.set("verdicts", ISOLATION, round=490, synced_round=490)
    run.mark(452, "isle/6", "isle/0", "suspect")
    fails(run, "caught", "rounds until a liar is isolated")
    run.measure("slow_sync", 452, 490, "isle/6")
    holds(run)
    run.set("verdicts", ISOLATION, round=549, synced_round=549)
    fails(run, "caught", "rounds until a liar is isolated")


def test_so_do_syncs_of_under_10_rounds_but_they_do_not_end_the_quiet(run):
    run.set("verdicts", ISOLATION, round=472, synced_round=472)
    run.mark(452, "isle/6", "isle/0", "suspect")
    fails(run, "caught", "rounds until a liar is isolated")
    for start in (453, 462, 1050):
        run.measure("slow_sync", start, start + 9, "isle/6")
    holds(run)
    run.set("plant", rows("isle/5", 1100), share=0.9)
    assert broken(run.judge()) == {APART}


@pytest.mark.parametrize(("sync", "latest"), [(6, 470), (7, 470), (9, 473)])
def test_real_syncs_extend_the_deadline_only_if_two_do_not_fit_into_it(run, sync, latest):
    run.info(engine="live")
    run.measure("slow_sync", 452, 452 + sync, "isle/6")
    run.mark(452, "isle/6", "isle/0", "suspect")
    run.set("verdicts", ISOLATION, round=latest, synced_round=latest)
    holds(run)
    run.set("verdicts", ISOLATION, round=latest + 1, synced_round=latest + 1)
    fails(run, "caught", "rounds until a liar is isolated")


def test_but_a_commit_only_as_a_slow_disk_would(run):
    run.set("rounds", rows("isle/5", 230, 440), setpoint=lambda old: 1 + old.index * 1e-9)
    own = run.read("rounds").query("node == 'isle/5'").set_index("round").setpoint
    for commit in (230, 345, 400):
        run.set("rounds", rows("isle/5", commit, 480), committed=own[commit])
    run.measure("slow_sync", 295, 345, "isle/5")
    fails(run, "durable", "rounds between commits")
    run.set("faults", "round == 295", round=294)  # now it cannot commit, so it must not move
    fails(run, "durable", "rounds between commits")
    run.set("rounds", rows("isle/5", 325, 344), setpoint=own[325])
    holds(run)


def stops_moving_and_commits_late(run, commit):
    run.set("rounds", rows("isle/5", 230, 440), setpoint=lambda old: 1 + old.index * 1e-9)
    own = run.read("rounds").query("node == 'isle/5'").set_index("round").setpoint
    run.set("rounds", rows("isle/5", 325, commit - 1), setpoint=own[325])
    for round in (230, commit, 400):
        run.set("rounds", rows("isle/5", round, 480), committed=own[round])


@pytest.mark.parametrize("until", [285, 290])
def test_a_real_sync_adds_to_the_delay_that_an_event_gave_the_same_write(run, until):
    stops_moving_and_commits_late(run, 345)
    run.measure("slow_sync", 315, 345, "isle/5")
    run.add_event(200, "disk", "isle/5", until=210, fault="slow", delay_ms=300.0)
    fails(run, "durable", "rounds between commits")
    run.add_event(280, "disk", "isle/5", until=until, fault="slow", delay_ms=300.0)
    holds(run)


@pytest.mark.parametrize(("told", "late"), [(325, False), (324, True)])
def test_a_sync_may_have_gone_on_untold_until_its_process_ended(run, told, late):
    stops_moving_and_commits_late(run, 345)
    run.measure("slow_sync", told - 46, told, "isle/5")
    run.measure("lost", 335, 345, "isle/5", detail="records")
    found = broken(run.judge())
    assert (("durable", "rounds between commits") in found) == late


@pytest.mark.parametrize("until", [1045, 1046])
def test_a_fault_in_the_middle_of_a_gap_excuses_only_its_own_rounds(run, until):
    run.info(engine="live")
    run.drop("rounds", rows("isle/5", 1005, until - 1))
    run.measure("skipped", 1010, 1040, "isle/5")
    inconclusive(run, "isle/5 are missing from round 1005") if until > 1045 else holds(run)


@pytest.fixture
def powerless(run):
    """The crash of isle/1 was a power loss, which took its last 300 rows with it."""
    run.forget(2)
    run.drop("rounds", rows("isle/1", 205, 549))
    run.measure("restart", 205, 590, "isle/1", detail="disk=keep")
    return run


def test_after_a_power_loss_the_store_may_be_newer_than_the_rows(powerless):
    lower = {name: lambda old: old - 0.01 for name in ("setpoint", "committed")}
    powerless.set("rounds", rows("isle/1", 0, 204), **lower)
    holds(powerless)


@pytest.mark.parametrize("older", [True, False])
def test_but_never_older_or_empty(powerless, older):
    own = powerless.read("rounds").query(rows("isle/1", 0, 204)).committed.dropna().unique()
    powerless.set("rounds", rows("isle/1", 590), committed=own[-2] if older else float("nan"))
    fails(powerless, "durable", "a restart reloads the setpoint")


def test_and_it_must_hold_every_logged_isolation(powerless):
    powerless.drop("verdicts", f"{pair('isle/1', 'isle/0')} and round >= 590")
    fails(powerless, "durable", "a restart reloads isolations", also=["caught"])


@pytest.fixture
def resumed(tmp_path):
    """The rows are those of a crash in rounds 400 and 401, which passes for a resume in 400."""
    nodes = [f"i/{at}" for at in range(8)]
    run = calm(tmp_path / "run", event(400, "crash", *nodes, until=402), rounds=450)
    run.plan(lambda plan: plan.events.clear())
    run.drop("events", "event == 0")
    epochs = [{"first_round": a, "until": b, "hosts": ["h"]} for a, b in ((0, 400), (400, 450))]
    run.info(engine="live", cells=[{"hosts": [0], "islands": ["i"], "epochs": epochs}])
    run.measure("restart", 399, 402, *nodes, detail="disk=keep")
    holds(run)
    return run


def test_the_last_round_before_a_resume_is_judged(resumed):
    resumed.set("rounds", rows("i/1", 399), est_voltage=1.2)
    assert ("range", "voltage estimate outside the range") in broken(resumed.judge())


def test_a_resume_must_find_a_setpoint_that_the_rows_account_for(resumed):
    resumed.set("rounds", rows("i/1", 402), committed=0.9)
    assert ("durable", "a restart reloads the setpoint") in broken(resumed.judge())


@pytest.mark.parametrize(("ends", "excused"), [(403, True), (640, False), (700, False)])
def test_a_crash_may_have_wiped_the_disk_in_a_hosts_last_moments(run, ends, excused):
    run.forget(3)
    run.measure("restart", 400, 660, "isle/2", detail="disk=keep")
    wipe = Event(at=401, until=ends, do="crash", nodes=["isle/2"], disk="empty")
    run.plan(lambda plan: plan.events.append(wipe))
    assert (("durable", "a restart reloads isolations") in broken(run.judge())) != excused


@pytest.mark.parametrize(("age", "excused"), [(5, True), (60, False)])
def test_a_restart_may_begin_from_the_last_sample_of_a_plant_that_has_died(tmp_path, age, excused):
    run = calm(tmp_path / "run", event(60, "crash", "i/1", until=62), rounds=70)
    run.info(engine="live")
    run.drop("plant", "round >= 57")
    run.measure("no_plant", 57, None, *(f"i/{at}" for at in range(8)), detail="rows")
    (earlier,) = run.read("rounds").query(rows("i/1", 62 - age)).setpoint
    run.set("rounds", rows("i/1", 62), setpoint=earlier + 1e-3 * (not excused))
    found = ("durable", "a restart begins from the last setpoint") in broken(run.judge())
    assert found != excused


@pytest.mark.parametrize("disk", ["empty", "damaged"])
def test_a_host_may_come_back_on_a_disk_that_is_not_whole(run, disk):
    run.forget(3)
    run.measure("restart", 620, 660, "isle/2", detail=f"disk={disk}")
    holds(run)
    run.set("faults", "round == 620", detail="disk=keep")
    assert ("durable", "a restart reloads isolations") in broken(run.judge())


def test_a_new_epoch_says_which_stores_are_damaged(run):
    data = bytearray(run.store("isle/6").read_bytes())
    data[8230] ^= 1
    scenario = read_resolved(run.path / "scenario.toml")
    state = IslandState(0)
    sound = run.store("isle/7").read_bytes()
    state.add(Saved(0, pages={6: pages_of(bytes(data)), 7: pages_of(sound)}))
    seen = restoring.found(scenario, [state], 100)
    assert [one.node for one in ByKind(seen)[StoreFound] if one.damaged] == ["isle/6"]


def test_agreement_is_not_judged_while_a_measured_fault_stops_every_node(still):
    still.measure("no_plant", 0, None, *(f"i/{at}" for at in range(8)))
    verdict = still.judge()
    assert (verdict.promises["agreement"], verdict.judged["agreement"]) == ("inconclusive", 0)
    assert verdict.findings["agreement"].violations == [] and len(verdict.inconclusive) == 1


def test_a_hijack_due_on_a_lost_node_tests_nothing_and_makes_no_isolation_false(run):
    run.drop("rounds", rows("isle/0", 445, 1199))
    run.drop("events", "event == 1")
    for table in ("lies", "claims"):
        run.drop(table, "event == 1")
    run.remove("state/isle/0")
    assert run.judge().false_isolations == 4
    run.measure("lost", 445, None, "isle/0", detail="host")
    verdict = run.judge()  # it may have lied after its last row
    assert (broken(verdict), verdict.false_isolations, verdict.exit_code) == (set(), 0, 3)
    assert ([liar.node for liar in verdict.liars], verdict.uncaught) == (["holm/3"], 0)
    assert [line.partition(" never")[0] for line in verdict.inconclusive] == [
        "event 1 (hijack of isle/0)",
        "isle/0: event 1 (hijack at round 450) was not simulated, because of a measured fault",
    ]


@pytest.mark.parametrize(("count", "assuming"), [(1, 1 / 8), (6, 1)])
def test_controllers_whose_records_are_gone_leave_judged(run, count, assuming):
    """Six of eight also leave the assumptions of caught."""
    before = run.judge().islands[0].judged
    for node in ISLE[-count:]:
        run.drop("rounds", rows(node, 900, 1199))
        run.measure("lost", 900, None, node, detail="host")
    isle, holm = (island.judged for island in run.judge().islands)
    for promise in ("range", "hold", "stale", "durable"):
        assert isle[promise] == pytest.approx(before[promise] - count / 8 * 300 / 1200)
    assert isle["caught"] == pytest.approx(before["caught"] - assuming * 300 / 1200)
    assert (isle["safe"], holm["hold"]) == (before["safe"], 1)


def test_a_hosts_error_is_shown_and_may_explain_what_is_not_grave(run):
    error = "state/isle/6/store: Input/output error"
    run.info(engine="live", failures=[f"{error}\nwith a traceback"], failed_round=451)
    run.set("rounds", rows("isle/5", 451), est_share=0.9)
    assert inconclusive(run, error).errors == [error]
    run.set("rounds", rows("isle/5", 450), est_share=0.9)
    run.mark(800, "isle/5", "isle/6", "hijacked")
    run.set("verdicts", ISOLATION, synced_round=999)
    run.set("plant", rows("isle/5", 1100), voltage=0.94)
    assert {promise for promise, _ in broken(run.judge())} == {"range", "stale", "durable", "safe"}


@pytest.fixture
def old(tmp_path):
    return Folder(
        shutil.copytree(Path(__file__).parents[1] / "formats" / "run-1", tmp_path / "old")
    )


def test_a_folder_of_format_1_is_judged_on_what_it_has(old):
    verdict = judge.judge(old.path)
    assert (verdict.exit_code, verdict.inconclusive) == (0, [])
    assert "format 1" in verdict.notes[0]


def test_a_gap_in_an_old_live_run_only_casts_doubt_on_what_fails_later(old):
    node = min(old.read("rounds").node)
    old.info(engine="live")
    old.drop("rounds", rows(node, 21, 35))
    assert judge.judge(old.path).exit_code == 0
    old.set("rounds", rows(node, 40), est_share=5.0)
    assert judge.judge(old.path).promises["range"] == "inconclusive"


def test_its_lapses_are_read_as_silence(old):
    first, *rest = sorted(set(old.read("rounds").node))
    lapses = [{"node": first, "round": 20, "until": 90}]
    plant = {"name": "a", "nodes": rest, "islands": [first.partition("/")[0]]}
    old.info(hosts=[plant, {"name": "b", "nodes": [first], "lapses": lapses}])
    verdict = judge.judge(old.path)
    assert verdict.lapses == [f"{first}: without its plant (no_plant) from round 20 until 90"]
    assert "(silence) from round 20 until 90" in verdict.measured_faults[-1]
    assert verdict.exit_code == 0


def test_a_wait_for_a_core_is_a_fault_and_still_counts_as_missed(run):
    run.drop("rounds", "node >= 'isle' and 1030 <= round < 1170")
    missed = run.judge().missed_round_fraction
    run.measure("skipped", 1030, 1170, *ISLE, detail="no core")
    holds(run)
    verdict = run.judge()
    assert verdict.missed_round_fraction == missed > 0.05
    assert verdict.measured_faults[0].startswith("isle/0 and 7 more: kept from its core")


@pytest.mark.parametrize(
    ("node", "back"), [("isle/1", 590), ("isle/2", 660)], ids=["kept", "empty"]
)
def test_a_restart_whose_first_rows_are_lost_proves_nothing(run, node, back):
    run.drop("rounds", rows(node, back, back + 25))
    run.drop("verdicts", f"observer == '{node}' and {back} <= round <= {back + 25}")
    run.measure("lost", back - 5, None, node, detail="records")
    assert broken(run.judge()) == set()


@pytest.mark.parametrize(("since", "status"), [(450, "inconclusive"), (500, "broken")])
def test_nothing_is_proven_once_an_event_has_run_that_the_scenario_lacks(run, since, status):
    run.forget(1)  # the hijack of round 450
    run.info(failures=["two events"], failed_round=since, unlisted_round=since)
    assert run.judge().status == status
    assert explain(run.path, "isle/0").exit_code == 3


@pytest.mark.parametrize(
    ("island", "since", "last_moments", "status"),
    [
        ("isle", 300, False, "inconclusive"),
        ("isle", 300, True, "broken"),
        ("isle", 1110, False, "broken"),
        ("holm", 300, False, "broken"),
    ],
)
def test_a_lost_log_may_explain_a_later_failure(run, island, since, last_moments, status):
    run.set("plant", rows("isle/5", 1100), share=0.9)
    gone = {"host": 0, "round": since, "until": since + 50, "last_moments": last_moments}
    run.info(hosts=[{"name": "a", "islands": [island]}], gone=[gone])
    assert run.judge().status == status


@pytest.mark.parametrize(("age", "excused"), [(1, True), (255, False)])
def test_a_restart_may_begin_from_a_sample_of_a_plant_whose_log_is_lost(tmp_path, age, excused):
    run = calm(tmp_path / "run", event(40, "crash", "i/1", until=90), rounds=100)
    machines = [{"name": "a", "islands": ["i"]}, {"name": "b", "nodes": ["i/1"]}]
    run.info(engine="live", hosts=machines)
    run.drop("plant", "round >= 30")
    run.measure("no_plant", 30, None, *(f"i/{at}" for at in range(8)), detail="rows")
    run.set("rounds", rows("i/1", 90), setpoint=lambda old: old + 0.01, sample_age=age)
    found = ("durable", "a restart begins from the last setpoint") in broken(run.judge())
    assert found != excused
