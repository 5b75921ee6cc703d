"""What `check` foresees is what the run and its judge then show."""

from pathlib import Path
from random import Random

import numpy as np
import pytest

import gridsieve
from gridsieve import check
from gridsieve.errors import InputError
from gridsieve.runner.precheck import precheck
from gridsieve.scenario import split
from gridsieve.scenario.conditions import conditions
from gridsieve.tools.check import rehearsal

ROUNDS = 60
JUDGED = {"load", "neighbors", "minority", "healthy_majority"}


def site(*buses, ohm=0.02, **tables):
    """Buses on a ring of lines, with every converter linked to every other."""
    named = [{"name": str(at), **bus} for at, bus in enumerate(buses)]
    nodes = [bus["name"] for bus in named if "rating_kw" in bus]
    island = {
        "name": "s",
        "buses": named,
        "lines": [
            {"from": str(at), "to": str((at + 1) % len(buses)), "ohm": ohm}
            for at in range(len(buses))
        ],
        "links": [[a, b] for a in nodes for b in nodes if a < b],
    }
    return {"rounds": ROUNDS, **tables, "island": [island | tables.get("island", {})]}


def series(drives, bus, values, every=10):
    rounds = list(range(0, every * len(values), every))
    return {"drives": drives, "nodes": [f"s/{bus}"], "rounds": rounds, "values": values}


def random_site(seed):
    random = Random(seed)
    count = random.randint(3, 6)
    buses = [{"rating_kw": random.choice((20, 40)), "load_kw": 5} for _ in range(count)]
    buses += [{"load_kw": 20, "generation_kw": 4}, {"load_ohm": 20}]

    def drawn(drives, bus, low, high):
        every = random.choice((4, 6, 15))
        return series(drives, bus, [random.uniform(low, high) for _ in range(60 // every)], every)

    def event(do, nodes=1, **keys):
        at = random.randrange(ROUNDS - 10)
        hit = [f"s/{node}" for node in random.sample(range(count), nodes)]
        return {"at": at, "until": at + random.randint(1, 30), "do": do, "nodes": hit, **keys}

    profiles = [
        drawn("load_kw", count, 0, 12 * count),
        drawn("generation_kw", count, 0, 15),
        drawn("scale", count + 1, 0, 4),
        drawn("max_kw", 0, 0, 30),
    ]
    events = [
        event("trip"),
        event("limit", min_kw=0, max_kw=random.uniform(0, 20)),
        event("hijack", random.randint(1, 2), attack="offset", share=0.2),
        event("sensor", sensor="voltage", fault="dead"),
        event("link", 2, delay_ms=random.choice((30, 80, 150))),
        event("cut", 2),
        event("crash"),
    ]
    weather = {"loss": random.choice((0, 0.05, 0.3))}
    events = random.sample(events, 4)
    return site(*buses, series=profiles, event=events, network=weather, control={"policy": "trim"})


@pytest.mark.parametrize("batch", range(4))
def test_the_peak_load_and_the_assumptions_are_the_judge_s(batch, tmp_path):
    left = set()
    for seed in range(8 * batch, 8 * batch + 8):
        built = gridsieve.build(random_site(seed))
        (found,), (island,) = check.analyse(built).islands, built.islands
        run = gridsieve.run(built, tmp_path / str(seed), engine="virtual", report=False)
        judged = {(d.assumption, d.start, d.until) for d in run.verdict.islands[0].assumptions_left}
        foreseen = {(d.assumption, d.start, d.until) for d in found.departures}
        assert {one for one in foreseen if one[0] in JUDGED} == judged, seed
        net_kw = conditions(built, island, 0, ROUNDS).load_kw.sum(axis=1)
        peak = max(stage.load for stage in found.stages)
        assert peak == pytest.approx(net_kw.max() / sum(island.base_kw)), seed
        left |= {one[0] for one in judged}
    assert left == {"load", "neighbors", "minority"}


def analysed(tables):
    result = check.analyse(gridsieve.build(tables))
    return result.islands[0], check.describe(result)


THREE = [{"rating_kw": 40}] * 3


def joint_peak(kw):
    both = [series("load_kw", 3, [kw + 1, 9, kw, 5]), series("load_kw", 4, [9, kw + 1, kw, 5])]
    return site(*THREE, {"load_kw": 9}, {"load_kw": 9}, series=both)


def test_a_peak_that_no_single_load_has_is_found():
    found, text = analysed(joint_peak(69))
    assert max(stage.load for stage in found.stages) == pytest.approx(1.15)
    assert {(one.start, one.until) for one in found.departures} == {(20, 30)}
    assert "stays inside" not in text
    with pytest.raises(InputError, match="cannot carry its load from round 20"):
        precheck(gridsieve.build(joint_peak(120)), "site", plug_ins=False)


@pytest.mark.parametrize("kw, words", [(39, "beyond 0.9"), (45, "limits leave too little")])
def test_the_load_is_set_against_the_converters_limits(kw, words):
    capped = {"rating_kw": 20, "max_kw": 20}
    found, text = analysed(site(capped, capped, {"rating_kw": 40, "max_kw": 0}, {"load_kw": kw}))
    assert found.departures[0].assumption == "load"
    assert words in text and "too weak" not in text


def test_each_island_is_told_of_by_its_own_policy():
    _, text = analysed(site(*THREE, {"rating_kw": 9}, island={"policy": "trim"}))
    assert "policy trim," in text and "which `trim` needs to be sure" in text


def test_links_are_offered_but_no_f_for_hijacks_that_are_half_of_the_island():
    path = [["0", "1"], ["1", "2"], ["2", "3"]]
    found, text = analysed(site(*THREE, {"rating_kw": 9}, island={"links": path}))
    assert [mend.target for mend in found.mends] == [2, 3] and "f = 2" not in text
    assert [mend.needs_f for mend in found.mends] == [None, None]


@pytest.mark.parametrize(
    "droop, kw, lag_ms", [(0.05, 35, 1.5), (0.2, 35, 1.5), (0.12, 42, 20), (0.4, 25, 100)]
)
def test_the_loop_is_called_stable_only_if_the_run_comes_to_rest(droop, kw, lag_ms, tmp_path):
    buses = [{"rating_kw": 50, "load_kw": kw}] * 4
    tables = site(*buses, rounds=1500, island={"droop": droop}, converters={"lag_ms": lag_ms})
    found, text = analysed(tables)
    run = gridsieve.run(tables, tmp_path / "run", engine="virtual", report=False)
    swing = np.ptp(run.table("plant")["voltage"].to_numpy().reshape(-1, 4)[-300:], axis=0).max()
    assert (found.stability.radius < 1) == (swing < 0.01)
    assert ("The loop is stable" in text) == ("stays inside" in text) == (not run.verdict.exit_code)


def test_the_loop_is_tried_at_the_hardest_loads_too():
    buses = [{"rating_kw": 50, "load_kw": 5}] * 4
    rise = {"at": 30, "do": "load", "island": "s", "scale": 8}
    slow = {"island": {"droop": 0.9}, "converters": {"lag_ms": 0}}
    found, text = analysed(site(*buses, event=[rise], **slow))
    assert found.stability.round == 30 and "The loop is stable" not in text


def test_a_promise_that_breaks_without_attacks_or_faults_is_named(tmp_path):
    """Each level is fine by itself, but the steps between them are too many."""
    steps = series("load_kw", 3, [0, 105] * 30)
    crash = {"at": 50, "do": "crash", "nodes": ["s/0"]}
    tables = site(*THREE, {"load_kw": 1}, rounds=600, series=[steps], island={"droop": 0.1})
    found, text = analysed(tables | {"event": [crash]})
    run = gridsieve.run(tables, tmp_path / "run", engine="virtual", report=False)
    assert run.verdict.promises["safe"] == "broken" and found.rehearsal.broken == ["safe"]
    assert not found.departures and "600 rounds break safe" in text and "stays inside" not in text


def test_without_a_temporary_folder_only_the_trial_run_is_left_out(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "gone"))
    found, text = analysed(site(*THREE))
    assert found.rehearsal.rounds == 0 and "(TMPDIR) is left out for s" in text
    assert "it settles within" in text and "No promise breaks" not in text
    assert "stays inside" not in text


def test_an_event_that_lasts_to_the_end_begins_no_stage_after_it():
    trip = {"at": 10, "until": ROUNDS, "do": "trip", "nodes": ["s/0"]}
    found, _ = analysed(site(*THREE, event=[trip]))
    assert [stage.round for stage in found.stages] == [0, 10]


@pytest.mark.parametrize("spike_ms, left", [(20, set()), (400, {"minority"})])
def test_long_spikes_that_leave_a_node_with_a_hijacked_one_are_foreseen(spike_ms, left, tmp_path):
    hijack = {"at": 10, "do": "hijack", "attack": "offset", "share": 0.2, "nodes": ["s/0"]}
    network = {"spike_rate": 0.05, "spike_rounds": 15, "spike_ms": spike_ms}
    tables = site(*THREE, {"load_kw": 30}, rounds=200, event=[hijack], network=network)
    run = gridsieve.run(tables, tmp_path / "run", engine="virtual", report=False)
    foreseen = {one.assumption for one in analysed(tables)[0].departures}
    judged = {one.assumption for one in run.verdict.islands[0].assumptions_left}
    assert foreseen & JUDGED == judged == left


def late_steps():
    steps = series("load_kw", 3, [0] * 45 + [0, 105] * 10)
    return site(*THREE, {"load_kw": 1}, rounds=650, series=[steps], island={"droop": 0.1})


def test_a_promise_that_breaks_late_in_a_large_fleet_is_named(tmp_path):
    from gridsieve.tools.check import rehearsal

    tables = late_steps()
    run = gridsieve.run(tables, tmp_path / "run", engine="virtual", report=False)
    assert run.verdict.promises["safe"] == "broken"
    tables["island"].append({"name": "other", "count": 40, "controllers": 16})
    fleet = gridsieve.build(tables)
    part = next(iter(split(fleet)))
    assert rehearsal.rehearse(part, rehearsal.affordable_rounds(fleet))[0].broken == ["safe"]


def test_a_scenario_that_is_too_long_to_try_gets_no_all_clear(monkeypatch):
    assert "In trouble" in analysed(late_steps())[1]
    monkeypatch.setattr("gridsieve.tools.check.rehearsal._BUDGET", 0)
    text = analysed(late_steps())[1]
    assert "Only the first 400 of 650 rounds were tried" in text
    assert "stable" not in text and "inside" not in text


@pytest.mark.parametrize(("limits", "broken"), [([0.99, 1.01], ["agreement"]), ([0.95, 1.05], [])])
def test_a_rig_is_tried_within_its_setpoint_limits(limits, broken):
    example = Path(__file__).parents[3] / "examples" / "firmware" / "rig.toml"
    found = check.analyse(gridsieve.load(example, overrides={"rig.setpoint_limits": limits}))
    (island,) = found.islands
    assert (island.rehearsal.rounds, island.rehearsal.broken) == (800, broken)
    assert ("setpoint limits of 0.99 to 1.01" in str(island.stability.amiss)) == bool(broken)


def test_the_trial_that_a_rehearsal_saves_would_have_found_the_same():
    from gridsieve.tools.check.survey import analyse_island

    part = gridsieve.build({"rounds": 400, "island": [{"controllers": 5, "passive": 2}]})
    alone, shared = (analyse_island(part, rounds).stability for rounds in (0, 400))
    assert alone.settling_rounds == shared.settling_rounds > 0
    assert shared.radius == pytest.approx(alone.radius, rel=1e-3)


def test_a_stage_without_a_steady_state_does_not_spare_the_trial_run():
    buses = [{"rating_kw": 40, "load_kw": 10}] * 4
    surge = {"at": 450, "do": "limit", "island": "s", "count": 4, "max_kw": 5}
    scenario = gridsieve.build(site(*buses, rounds=700, event=[surge]))
    analysis = check.analyse(scenario)
    (found,), verdict = analysis.islands, gridsieve.run(scenario, engine="virtual").verdict
    assert "steady_state" in {one.assumption for one in found.departures}
    assert found.rehearsal.broken == ["safe"] == [promise for _, promise, _ in verdict.breaks()]
    assert "its first 700 rounds break safe" in check.describe(analysis)


def test_an_island_that_is_too_large_to_try_is_named():
    analysis = check.analyse(gridsieve.build({"island": [{"name": "big", "controllers": 70}]}))
    assert "Too large for the controllers to be tried here: big." in check.describe(analysis)


@pytest.mark.parametrize(
    ("attack", "policy"), [("constant", "screened"), ("stealth", "screened"), ("constant", "trim")]
)
def test_it_foresees_the_cut_out_of_a_plain_liar(tmp_path, monkeypatch, attack, policy):
    monkeypatch.setattr(rehearsal, "MOST_CONTROLLERS", 0)  # which has no attack, and is slow
    lie = {"at": 20, "until": 60, "do": "hijack", "nodes": ["s/0"], "attack": attack}
    lie |= {"share": 0.0} if attack == "constant" else {}
    events = [lie, {"at": 80, "do": "reinstate", "nodes": ["s/0"]}]
    buses = [{"rating_kw": 40, "load_kw": 28}] * 4
    tables = site(*buses, island={"trip_isolated_after_ms": 100}, event=events, rounds=120)
    built = gridsieve.build(tables | {"control": {"policy": policy}})
    (foreseen,) = check.analyse(built).islands
    (judged,) = gridsieve.run(built, tmp_path, engine="virtual").verdict.islands
    spans = [
        [end for one in left if one.assumption == "load" for end in (one.start, one.until)]
        for left in (foreseen.departures, judged.assumptions_left)
    ]
    assert spans[0] == pytest.approx(spans[1], abs=5)
    assert bool(spans[0]) == ((attack, policy) == ("constant", "screened"))


def with_spurs(*spurs, events=(), **line):
    tables = site(*[{"rating_kw": 40, "load_kw": 10}] * 3, event=[*events])
    for name, load in zip("ab", spurs, strict=False):
        tables["island"][0]["buses"].append({"name": name, **load})
        tables["island"][0]["lines"].append({"from": "0", "to": name, "ohm": 0.005, **line})
    return gridsieve.build(tables)


def test_a_short_circuit_behind_a_relay_is_for_the_run_to_show():
    precheck(with_spurs({"load_ohm": 0.01}, max_a=200), "site", plug_ins=False)
    precheck(with_spurs({"load_ohm": 0.01, "rating_kw": 30}, max_a=200), "site", plug_ins=False)
    with pytest.raises(InputError, match="cannot carry its load at the start"):
        precheck(with_spurs({"load_ohm": 0.01}), "site", plug_ins=False)


def test_loads_that_are_connected_in_turn_are_not_added_up():
    def in_turn(until):
        a = {"at": 30, "do": "line", "lines": [["s/0", "s/a"]]}
        b = {"at": 0, "until": until, "do": "line", "lines": [["s/0", "s/b"]]}
        return with_spurs({"load_kw": 90}, {"load_kw": 90}, events=[a, b])

    precheck(in_turn(30), "site", plug_ins=False)
    with pytest.raises(InputError, match="cannot carry its load from round 20"):
        precheck(in_turn(20), "site", plug_ins=False)
