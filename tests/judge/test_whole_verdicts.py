"""Whole runs whose harm a verdict could hide, and what the terminal says of them."""

import io
import shlex
import subprocess
import sys

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from judge_rigs import broken, calm, event, island, record

from gridsieve.cli import terminal
from gridsieve.cli.verdict import describe


def shown(run) -> str:
    out = io.StringIO()
    terminal.console(out).print(describe(run.judge(), run.path))
    return out.getvalue()


def wobble(folder, at=250, size=0.001, every_s=1.5):
    """A profile that moves bus 0's load by a hair, again and again."""
    path = folder / "wobble.csv"
    path.write_text(f"time,0\n0,{1 + size}\n{every_s},{1 + 2 * size}\n{2 * every_s},{1 + size}\n")
    return [{"file": str(path), "at": at}]


def test_a_crash_hides_no_overload(tmp_path):
    events = event(210, "crash", "i/5"), event(220, "hijack", "i/0", attack="constant", share=1.5)
    run = calm(tmp_path / "run", *events, control={"policy": "average"})
    verdict = run.judge()
    assert verdict.promises["safe"] == "broken"
    assert any(one.breaks and one.cause is None for one in verdict.incidents)
    words = shown(run)
    assert "i/0, constant from round 220: never noticed" in words
    assert words.count(f"next: gridsieve explain {run.path} i/0") == words.count("next:") >= 3


@pytest.mark.parametrize("paused", [False, True])
def test_a_write_that_has_been_out_for_long_is_no_lost_setpoint(tmp_path, paused):
    """It began in round 300. The setpoint has since moved back toward the committed one."""
    events = [
        event(0, "disk", "i/1", fault="slow", delay_ms=3000),
        event(310, "load", *(f"i/{at}" for at in range(8)), scale=0.3),
        *[event(420, "pause", "i/1", until=432)] * paused,
    ]
    verdict = calm(tmp_path / "run", *events, rounds=560).judge()
    assert verdict.promises["durable"] in ("held", "not_exercised")


def test_an_overloaded_island_is_unsafe_and_says_why(tmp_path):
    run = calm(tmp_path / "run", event(210, "load", *(f"i/{at}" for at in range(8)), scale=2.8))
    verdict = run.judge()
    assert {promise for promise, _ in broken(verdict)} == {"safe"}
    assert {one.cause for one in verdict.incidents if one.breaks} == {"overload"}
    words = shown(run)
    assert " A (1." in words and "Cause: overload" in words
    assert "i, agreement, rounds 210 to 459: its load is over 0.9" in words


@pytest.mark.parametrize(("policy", "agreement"), [("trim", "broken"), ("screened", "held")])
def test_a_load_that_wobbles_changes_no_verdict(tmp_path, policy, agreement):
    tables = {
        "seed": 95,
        "rounds": 700,
        "control": {"policy": policy},
        "island": [{"name": "shoal", "controllers": 16, "degree": 3}],
        "event": [
            {
                "at": 50,
                "do": "hijack",
                "island": "shoal",
                "count": 3,
                "attack": "stealth",
                "direction": 1,
                "options": {"voltage": "against"},
            }
        ],
    }
    steady = record(tmp_path / "steady", tables).judge()
    wobbling = record(tmp_path / "wobbling", tables | {"profile": wobble(tmp_path)}).judge()
    assert (wobbling.promises, wobbling.judged) == (steady.promises, steady.judged)
    assert (wobbling.promises["agreement"], wobbling.judged["agreement"]) == (agreement, 450 / 700)


def test_a_bus_without_a_converter_is_seen_to_sag(tmp_path):
    isle = {
        "name": "g",
        "buses": [{"name": name, "rating_kw": 60} for name in ("ash", "elm")],
        "lines": [
            {"from": "ash", "to": "elm", "ohm": 0.03},
            {"from": "elm", "to": "far", "ohm": 0.45},
        ],
        "links": [["ash", "elm"]],
    }
    isle["buses"].append({"name": "far", "load_kw": 40})
    verdict = calm(tmp_path / "run", rounds=260, isle=isle).judge()
    (far,) = [one for one in verdict.incidents if one.node == "g/far"]
    assert (verdict.promises["safe"], far.cause, far.breaks) == ("broken", "weak_lines", True)
    assert far.worst == verdict.harm.voltage_min < 0.9


def test_hijacking_the_weakest_bus_does_not_hide_it(tmp_path):
    isle = {
        "name": "h",
        "volts": 750,
        "buses": [{"name": name, "rating_kw": 200} for name in "abc"],
        "lines": [{"from": a, "to": b, "ohm": 0.01} for a, b in ("ab", "bc")],
        "links": [["a", "b"], ["b", "c"], ["c", "far"], ["far", "a"], ["a", "c"]],
    }
    isle["buses"].append({"name": "far", "rating_kw": 50, "load_kw": 200})
    isle["lines"].append({"from": "c", "to": "far", "ohm": 0.12})
    liar = event(0, "hijack", "h/far", attack="constant", share=0.0)
    run = calm(tmp_path / "run", liar, rounds=260, isle=isle)
    harm, own = run.judge().harm, run.read("plant").query("node == 'h/far' and round >= 200")
    assert (harm.voltage_min_bus, harm.voltage_min) == ("h/far", own.voltage.min())
    assert harm.voltage_min < 0.98


def test_holding_by_being_excused_shows_in_judged(tmp_path):
    liars = event(50, "hijack", "i/0", "i/1", attack="constant", share=0.0)
    excused, bound = (calm(tmp_path / str(f), liars, control={"f": f}).judge() for f in (1, 2))
    assert excused.exit_code == bound.exit_code == 0
    assert (excused.promises["caught"], bound.promises["caught"]) == ("not_exercised", "held")
    assert (excused.judged["range"], bound.judged["range"]) == (50 / 460, 1)
    assert (excused.judged["agreement"], bound.judged["agreement"]) == (0, 210 / 460)


def test_the_terminal_says_what_broke_before_any_attack(run):
    run.set("rounds", "node == 'isle/5' and round in [100, 101, 500]", est_share=5.0)
    words = shown(run)
    assert "range broke at isle/5 in round 100, before any attack" in words
    assert "It broke 2 times before any attack. After one, first at isle/5 in round 500" in words
    assert f"next: gridsieve explain {run.path} isle/0" in words
    assert "isle/0, constant from round 450: isolated by all 4" in words


@settings(max_examples=25, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))
@given(
    harm=st.sampled_from(["liar", "load", "drive"]),
    size=st.floats(0, 1),
    policy=st.sampled_from(["screened", "average"]),
    additions=st.sets(st.sampled_from(["crash", "pause", "wobble"]), min_size=1),
    at=st.integers(0, 280),
    lasts=st.none() | st.integers(1, 150),
    node=st.integers(0, 4),
)
def test_no_crash_pause_or_wobble_hides_a_limit_passed(
    tmp_path_factory, harm, size, policy, additions, at, lasts, node
):
    folder = tmp_path_factory.mktemp("harm")
    events = [
        {
            "liar": event(200, "hijack", "i/0", attack="constant", share=0.5 + 2 * size),
            "load": event(200, "load", "i/1", "i/2", scale=3 + 3 * size),
            "drive": event(
                200, "hijack", "i/0", attack="drive", options={"setpoint": 1 - size / 2}
            ),
        }[harm]
    ]
    until = {} if lasts is None else {"until": at + lasts}
    for shift, do in enumerate(sorted(additions - {"wobble"})):
        events.append(event(at, do, f"i/{(node + shift) % 5}", **until))
    profile = wobble(folder, at, every_s=0.05) if "wobble" in additions else []
    tables = {"control": {"policy": policy}, "profile": profile}
    run = calm(folder / "run", *events, rounds=300, isle=island("i", 5), **tables)

    plant = run.read("plant").query("round >= 200")
    liar = (plant.node == "i/0") & (harm != "load")
    outside = [(plant.share.abs() > 1) & ~liar, ~plant.voltage.between(0.95, 1.05)]
    passed = max(mask.groupby(plant.node).sum().max() for mask in outside)
    verdict = run.judge()
    assert verdict.promises["safe"] == "broken" or passed <= 20
    assert sum(one.until - one.round for one in verdict.incidents) == sum(map(sum, outside))


def test_a_promise_that_was_judged_in_no_round_is_not_held(tmp_path):
    steps = [event(at, "load", "i/0", scale=1 + at % 200 / 1000) for at in (100, 200, 300)]
    verdict = calm(tmp_path / "run", *steps, rounds=400).judge()
    assert (verdict.promises["agreement"], verdict.judged["agreement"]) == ("not_exercised", 0)


def test_the_only_healthy_converter_must_hold_if_it_is_alone(tmp_path):
    events = [
        event(20, "cut", "i/1"),
        event(40, "sensor", "i/1", sensor="voltage", fault="dead"),
        event(60, "load", "i/0", "i/1", scale=1.8),
    ]
    pair = island("i", 2, reach=1) | {"lines": [{"from": "0", "to": "1", "ohm": 0.05}]}
    verdict = calm(tmp_path / "run", *events, rounds=300, isle=pair).judge()
    assert broken(verdict) == set()
    assert {one.excuse for one in verdict.findings["agreement"].excused} == {"must_hold"}


@pytest.mark.parametrize("by", ["limit", "profile"])
def test_a_load_step_is_watched_only_until_the_grid_is_next_changed(tmp_path, by):
    (tmp_path / "step.csv").write_text("time,4\n0,1\n3,2\n")
    events, profile = [event(100, "load", "i/0", "i/1", scale=1.2)], []
    if by == "limit":
        events.append(event(300, "limit", "i/4", max_kw=2.0))
    else:
        profile.append({"file": str(tmp_path / "step.csv")})
    (step,) = calm(tmp_path / "run", *events, rounds=400, profile=profile).judge().settling.steps
    assert step.watched == 200
    assert max(step.estimates_agree, step.grid_right) < 100


@pytest.mark.parametrize(
    ("policies", "named"), [(["trim"], "trim"), (["trim", None], "trim, screened")]
)
def test_the_verdict_names_the_policies_that_ran(tmp_path, policies, named):
    islands = [
        island(name, 4) | ({"policy": policy} if policy else {})
        for name, policy in zip("ab", policies, strict=False)
    ]
    run = record(tmp_path / "run", {"rounds": 10, "island": islands})
    assert f"policy {named}, seed" in shown(run)
    assert run.judge().islands[0].policy == "trim"


def test_liars_and_those_not_isolated_are_counted_alike(tmp_path):
    events = [
        event(20, "hijack", "i/2", until=40, attack="stealth"),
        event(50, "reinstate", "i/2"),
        event(80, "hijack", "i/2", attack="stealth"),
    ]
    assert "Liars: 1, of which 1 not isolated." in shown(
        calm(tmp_path / "run", *events, rounds=150)
    )


@pytest.mark.parametrize("closed", [">&-", "2>&-", "<&- >&- 2>&-"])
def test_a_closed_standard_stream_changes_no_exit_status(uneventful, closed):
    command = shlex.join([sys.executable, "-m", "gridsieve", "verify", str(uneventful.path)])
    assert subprocess.run(f"{command} {closed}", shell=True, check=False).returncode == 0


@pytest.mark.parametrize(("delay_ms", "long"), [(30, False), (50, True), (60, False)])
def test_a_spike_is_long_if_a_connecting_links_own_delay_makes_it_so(tmp_path, delay_ms, long):
    slow = event(0, "link", "i/0", delay_ms=delay_ms)
    run = calm(tmp_path / "run", slow, rounds=100, network={"spike_rate": 0.05, "spike_ms": 60})
    faults = run.read("faults").query("kind == 'long_spike'")
    assert (len(faults) > 0) == long
    assert ((faults.node == "i/0") | (faults.peer == "i/0")).all()


@pytest.mark.parametrize("leaf", [False, True])
def test_such_a_spike_ends_the_quiet_only_if_it_splits_a_piece(tmp_path, leaf):
    isle, link = island("i"), ["i/0", "i/1"]
    if leaf:
        isle["links"] = [one for one in isle["links"] if "0" not in one or "1" in one]
    slow = {"at": 0, "do": "link", "links": [link], "delay_ms": 50}
    network = {"spike_rate": 0.05, "spike_ms": 60}
    run = calm(tmp_path / "run", slow, isle=isle, network=network)
    assert len(run.read("faults").query("kind == 'long_spike'"))
    assert run.judge().promises["agreement"] == ("not_exercised" if leaf else "held")


def test_an_estimate_is_back_in_range_soon_after_a_false_majority_is_reinstated(tmp_path):
    lie = {"attack": "byzantine", "options": {"first": {"voltage": -0.02, "share": -1.0}}}
    events = (
        event(250, "hijack", "i/0", "i/1", until=300, **lie),
        event(300, "reinstate", "i/0", "i/1"),
    )
    isle = {"name": "i", "controllers": 3, "degree": [2, 2]}
    verdict = calm(tmp_path / "run", *events, rounds=360, isle=isle, seed=167).judge()
    assert verdict.promises["range"] == "held"


@pytest.mark.parametrize(("ohm", "cause"), [(0.2, None), (2, "weak_lines")])
def test_weak_lines_are_seen_beside_a_converter_that_is_not_free(tmp_path, ohm, cause):
    """Equal shares leave the far end too low. Unequal ones need not, if its line is strong."""
    isle = island("i", 6) | {"droop": 0.02}
    isle["lines"] = [line | {"ohm": 0.2} for line in isle["lines"][:-1]]
    isle["lines"][-1]["ohm"] = ohm
    for bus, load_kw in zip(isle["buses"], (20, 44, 44, 44, 44, 40), strict=True):
        bus["load_kw"] = load_kw
    drive = event(100, "hijack", "i/0", attack="drive", options={"setpoint": 1.06})
    step = event(150, "load", "i/5", scale=1.6)
    verdict = calm(tmp_path / "run", drive, step, rounds=500, isle=isle).judge()
    assert {one.cause for one in verdict.incidents if one.breaks} == {cause}


@pytest.mark.parametrize(
    "fault",
    [
        {"do": "sensor", "sensor": "line", "fault": "dead"},
        {"do": "hijack", "attack": "constant", "share": 0.0},
    ],
)
def test_an_overload_is_seen_beside_a_large_compromised_converter(tmp_path, fault):
    isle = island("i", 3, reach=1)
    for bus, kw in zip(isle["buses"], (20, 20, 60), strict=True):
        bus |= {"rating_kw": kw, "load_kw": kw / 2}
    events = (
        {"at": 200, "nodes": ["i/2"], **fault},
        event(250, "load", "i/0", "i/1", "i/2", scale=2.3),
    )
    verdict = calm(tmp_path / "run", *events, isle=isle).judge()
    assert {one.cause for one in verdict.incidents if one.breaks} == {"overload"}
