"""For each clause of `agreement`, a record that breaks it, and one that only just does not."""

import pytest
from judge_rigs import broken, calm, event, island
from judge_spoiling import excuses, fails, holds, rows
from msgspec.structs import replace

from gridsieve import scenario


@pytest.mark.parametrize("what", ["voltage", "share"])
def test_estimates_are_within_half_a_percent(run, what):
    others = run.read("rounds").query("round == 1100 and 'isle/1' <= node <= 'isle/6'")
    lowest, column = others[f"est_{what}"].min(), f"est_{what}"
    run.set("plant", rows("isle/7", 1100), **{f"sensed_{what}": lowest + 0.01})
    run.set("rounds", rows("isle/7", 1100), **{column: lowest + 0.00499})
    holds(run)
    run.set("rounds", rows("isle/7", 1100), **{column: lowest + 0.00501})
    assert fails(run, "agreement", f"{what} estimates apart").node == "isle/7"


@pytest.mark.parametrize(("loud", "quiet"), [(199, 200), (450, 449), (979, 980)])
def test_quiet_runs_from_200_rounds_after_an_event_to_the_next(run, loud, quiet):
    run.set("plant", rows("isle/5", loud), share=0.9)
    holds(run)
    run.set("plant", rows("isle/5", quiet), share=0.9)
    assert fails(run, "agreement", "true shares apart").round == quiet


def test_a_load_step_widens_each_tolerance_by_twice_the_stir(run):
    limit = 0.02 + 2 * 0.21  # isle/1's load grows by 10.5 kW, beside ratings of 50
    run.set("plant", "node > 'isle' and 409 <= round <= 410", share=0.4)
    run.set("plant", rows("isle/5", 409), share=0.4 + limit - 0.0001)
    holds(run)
    run.set("plant", rows("isle/5", 410), share=0.4201)
    assert fails(run, "agreement", "true shares apart").round == 410
    run.set("plant", rows("isle/5", 409), share=0.4 + limit + 0.0001)
    assert fails(run, "agreement", "true shares apart").round == 409


def test_but_status_and_verdicts_bind_through_it(run):
    run.set("rounds", rows("isle/5", 211), status="sensor_fault")
    run.mark(212, "isle/5", "isle/6", "suspect")
    run.mark(213, "isle/5", "isle/6", "trusted")
    clauses = "a connected node is ok", "a healthy neighbor is not left out"
    assert broken(run.judge()) == {("agreement", clause) for clause in clauses}


@pytest.mark.parametrize(
    ("change", "judged"),
    [
        ({"do": "load", "scale": 1.025}, 600),  # a stir of 0.01
        ({"do": "load", "scale": 1.026}, 400),
        ({"do": "limit", "max_kw": 49.5}, 600),
        ({"do": "limit", "max_kw": 49.4}, 400),
        ({"do": "limit", "max_kw": 55.0}, 600),  # above the rating
        ({"do": "line", "lines": [("i/0", "i/1")], "until": 350}, 350),
    ],
)
def test_a_round_counts_as_judged_if_it_is_quiet_with_little_stir(still, change, judged):
    keys = dict(change)
    still.add_event(300, keys.pop("do"), *["i/0"] * ("lines" not in keys), **keys)
    assert still.judge().judged["agreement"] == judged / 800


def test_long_spikes_that_were_not_drawn_excuse_no_round_degraded(run):
    path = run.path / "scenario.toml"
    plan = scenario.read_resolved(path)
    plan.network = replace(plan.network, spike_rate=0.01, spike_ms=200.0)
    path.write_text(scenario.dumps(plan))
    for neighbor in (3, 4, 6, 7):
        run.mark(1100, "isle/5", f"isle/{neighbor}", "stale")
    run.set("rounds", rows("isle/5", 1100), status="degraded")
    run.set("rounds", rows("isle/5", 1090, 1100), heard=0)
    assert ("agreement", "a connected node is ok") in broken(run.judge())


def test_a_connected_node_is_ok(run):
    run.set("rounds", rows("isle/5", 1100), status="sensor_fault")
    fails(run, "agreement", "a connected node is ok")


@pytest.mark.parametrize("verdict", ["suspect", "faulty"])
def test_no_healthy_neighbor_is_left_out(run, verdict):
    run.mark(900, "isle/5", "isle/6", verdict)
    also = ["stale"] * (verdict == "faulty")
    assert fails(run, "agreement", "a healthy neighbor is not left out", also=also).round == 980


def test_the_mean_voltage_is_nominal(run):
    run.set("plant", "round == 1100", voltage=1.0099)
    holds(run)
    run.set("plant", rows("isle/0", 1100), voltage=1.011)  # a liar's bus counts too
    fails(run, "agreement", "mean voltage off")


def test_true_shares_are_within_twice_the_sensor_error_and_a_percent(run):
    run.set("plant", "round == 1100", share=0.5)
    run.set("plant", rows("isle/0", 1100), share=0.0)  # a liar's share does not count
    run.set("plant", rows("isle/5", 1100), share=0.5199)
    holds(run)
    run.set("plant", rows("isle/5", 1100), share=0.5201)
    fails(run, "agreement", "true shares apart")


@pytest.mark.parametrize(
    ("limit", "share", "allowed"),
    [
        ({"max_kw": 10.0}, 0.1901, True),
        ({"max_kw": 10.0}, 0.1899, False),
        ({"min_kw": 10.0}, 0.2, False),  # at its lower limit it may be higher, but not lower
        ({"min_kw": 40.0}, 0.8099, True),
        ({"min_kw": 40.0}, 0.8101, False),
    ],
)
def test_a_share_at_a_limit_may_stay_behind(still, limit, share, allowed):
    still.add_event(0, "limit", "i/3", **limit)
    still.set("plant", rows("i/3", 500), share=share)
    holds(still) if allowed else fails(still, "agreement", "true shares apart")


def test_the_grid_need_not_be_right_under_overload(still):
    still.set("plant", "round == 500", share=0.96, voltage=0.98)
    fails(still, "agreement", "mean voltage off")  # the loads ask for 0.42, whatever flows
    still.add_event(0, "load", *(f"i/{at}" for at in range(8)), scale=1.9)
    still.plan(lambda plan: setattr(plan.limits, "share", 0.83))
    still.set("plant", "round == 500", share=0.82)
    assert excuses(still, "agreement") == {"overload"}


def test_nor_on_weak_lines(still):
    still.set("plant", rows("i/3", 500), share=0.6)
    fails(still, "agreement", "true shares apart")
    still.plan(lambda plan: [setattr(line, "ohm", 6.0) for line in plan.islands[0].lines])
    assert excuses(still, "agreement") == {"weak_lines"}


@pytest.mark.parametrize(("hidden", "limit"), [(False, 0.01), (True, 0.01 + 0.1 / 8)])
def test_a_liar_that_shares_no_line_with_a_healthy_node_may_move_the_mean(tmp_path, hidden, limit):
    isle = island("i")
    if hidden:
        isle["buses"].append({"name": "hub"})
        for line in isle["lines"]:
            line.update({end: "hub" for end in ("from", "to") if line[end] == "0"})
        isle["lines"].append({"from": "0", "to": "hub", "ohm": 0.03})
    liar = event(0, "hijack", "i/0", attack="constant", share=0.0)
    run = calm(tmp_path / "run", liar, rounds=230, isle=isle)
    run.set("plant", "round == 220", voltage=1 + limit - 0.0001)
    holds(run)
    run.set("plant", "round == 220", voltage=1 + limit + 0.0001)
    fails(run, "agreement", "mean voltage off")


def part(run, node, round, what="share"):
    """Let one node's estimate stray, within the honest range."""
    run.set("plant", rows(node, round), **{f"sensed_{what}": lambda old: old + 0.1})
    run.set("rounds", rows(node, round), **{f"est_{what}": lambda old: old + 0.02})


@pytest.mark.parametrize(("liars", "outvoted"), [(["i/2"], False), (["i/2", "i/8"], True)])
def test_an_outvoted_piece_need_not_agree_on_the_share(tmp_path, liars, outvoted):
    isle = island("i", 9, 1)
    if not outvoted:
        isle["links"].remove(["0", "8"])
    hijack = event(0, "hijack", *liars, attack="constant", share=0.0)
    run = calm(tmp_path / "run", hijack, rounds=260, isle=isle)
    part(run, "i/0", 250)
    if outvoted:
        assert excuses(run, "agreement") == {"outvoted"}
        part(run, "i/0", 250, "voltage")
    fails(run, "agreement", f"{'voltage' if outvoted else 'share'} estimates apart")


@pytest.mark.parametrize(
    ("near", "round", "values", "stuck"),
    [
        (["i/0", "i/3"], 150, {"voltage": 0.9599}, True),  # with those within a line, six nodes
        (["i/0", "i/3"], 150, {"voltage": 0.9601}, False),
        (["i/0", "i/3"], 149, {"voltage": 0.9599}, False),  # too long ago
        (["i/0"], 150, {"voltage": 0.9599}, False),  # over half are not stuck
        (["i/1", "i/2", "i/3", "i/4"], 199, {"share": 0.98}, False),  # not in a quiet round
        ([f"i/{at}" for at in range(8)], 200, {"share": 0.98}, True),
        ([f"i/{at}" for at in range(8)], 200, {"share": 0.969}, False),
    ],
)
def test_nor_need_nodes_that_are_stuck_near_a_limit(still, near, round, values, stuck):
    still.set("plant", f"node in {near} and round == {round}", **values)
    part(still, "i/1", 350)
    if stuck:
        assert excuses(still, "agreement") == {"stuck"}
    else:
        fails(still, "agreement", "share estimates apart")


@pytest.mark.parametrize(("round", "alarm"), [(359, False), (360, True)])
def test_a_mended_node_counts_as_compromised_for_260_rounds_more(still, round, alarm):
    for node in ("i/0", "i/2"):  # one after the other, and both beside i/1
        at = 80 if node == "i/0" else 100
        still.add_event(at, "sensor", node, until=at + 20, sensor="line", fault="dead")
    still.mark(round, "i/5", "i/6", "suspect")
    still.mark(round + 1, "i/5", "i/6", "trusted")
    verdict = still.judge()
    assert verdict.false_alarms == alarm
    assert broken(verdict) == (
        {("agreement", "a healthy neighbor is not left out")} if alarm else set()
    )


def test_a_tap_whose_messages_are_dropped_is_no_ground_to_leave_its_sender_out(tmp_path):
    tap = {"at": 10, "do": "false_data", "channel": "link", "links": [["i/0", "i/1"]], "share": 0.2}
    run = calm(tmp_path / "run", tap, rounds=260)
    assert run.judge().promises["agreement"] == "held"
    run.mark(100, "i/1", "i/0", "suspect")
    assert ("agreement", "a healthy neighbor is not left out") in broken(run.judge())
