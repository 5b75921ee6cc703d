"""A rig's run is judged on readings alone. Here a simulated plant stands for the rig."""

import tomllib
from pathlib import Path

import numpy as np
import pytest
from judge_rigs import broken, event, record
from msgspec.structs import replace

from gridsieve import scenario
from gridsieve.control.screened import Screened
from gridsieve.scenario.conditions import conditions
from gridsieve.scenario.model import Expect, Register

EXAMPLE = Path(__file__).parents[2] / "examples" / "firmware" / "rig.toml"
STEP, CHANGEOVER = {"a": 1.5}, {"b": 2, "d": 0.5}  # the second leaves the sum as it is
DROPS = 0.4, 0.2, 0, -0.2, -0.4  # by bus, in units of what one line drops at the whole current
BENCH = [f"bench/{bus}" for bus in "abcde"]
NOISY = {"current_noise": 0.005}


def ammeter_readings(run, plant, metered):
    plan = scenario.read_resolved(run.path / "scenario.toml")
    stated = conditions(replace(plan, events=[]), plan.islands[0], 0, 1).resistance_kw[0]
    true = conditions(plan, plan.islands[0], 0, plan.rounds).resistance_kw
    bus = plant.node.astype(str).map(BENCH.index)
    kw = (true[plant["round"], bus] * plant.voltage / 0.38).round() * 0.38
    beyond = (kw - stated[bus] * plant.sensed_voltage) * bus.isin(map("abcde".index, metered))
    rows = plant[["round", "node"]].rename(columns={"node": "bus"})
    return rows.assign(power_kw=0.0, current_kw=beyond, resistance_kw=0.0)


def as_rig(out, *loads, flags=(), metered="abcde", **tables):
    """Its records hold no truth, and its scenario does not tell how its loads were switched.

    The loads of the ``metered`` buses have ammeters, which read in steps of 1 A.
    """
    plain = tomllib.loads(EXAMPLE.read_text()) | {"event": [*loads]} | tables
    run = record(out / "run", {key: plain[key] for key in plain.keys() - {"rig", "expect"}})
    plant = run.read("plant")
    run.write("plant", plant.assign(voltage=plant.sensed_voltage, share=plant.sensed_share))
    run.write("events", run.read("events")[:0])
    if metered:
        ammeter_readings(run, plant, metered).to_parquet(run.path / "own_loads.parquet")

    def change(plan):
        plan.events, plan.rig = [], scenario.load(EXAMPLE).rig
        plan.islands[0].own_loads = bool(metered)
        for address, bus in enumerate(metered, 15):
            plan.rig.registers.append(Register(bus=bus, signal="load", address=address))
        for address, flag in enumerate(flags, 20):
            plan.rig.registers.append(Register(bus="b", signal=flag, address=address))

    run.plan(change)
    return run


@pytest.mark.parametrize(
    ("sensors", "scales"),
    [
        ({}, STEP),
        (NOISY, STEP),
        ({"resolution_a": 1, "resolution_v": 0.06}, STEP),
        ({"voltage_noise": 0.00005}, CHANGEOVER),
        ({}, CHANGEOVER),
        ({"voltage_noise": 0.002}, CHANGEOVER),
    ],
)
def test_a_load_that_is_switched_at_the_bench_is_a_stir(tmp_path, sensors, scales):
    steps = [event(400, "load", f"bench/{bus}", scale=scale) for bus, scale in scales.items()]
    verdict = as_rig(tmp_path, *steps, sensors=sensors).judge()
    assert (verdict.status, verdict.promises["agreement"]) == ("held", "held")
    assert 0.3 < verdict.judged["agreement"] <= 0.5


@pytest.mark.parametrize("metered", ["", "bcde"])
def test_without_its_ammeter_it_leaves_the_verdict_open(tmp_path, metered):
    verdict = as_rig(tmp_path, event(400, "load", "bench/a", scale=1.5), metered=metered).judge()
    assert (verdict.status, verdict.promises["agreement"]) == ("inconclusive", "inconclusive")
    assert "a rig's `load`" in verdict.inconclusive[0]


def test_a_rig_may_start_dark_but_not_go_dark(tmp_path):
    run = as_rig(tmp_path)
    run.set("plant", "round < 5", voltage=0.0)
    assert run.judge().promises["safe"] == "held"
    run.set("plant", "round == 100", voltage=0.0)
    assert run.judge().promises["safe"] == "broken"


def test_noise_is_no_stir_in_a_split_rig_either(tmp_path):
    (island,) = tomllib.loads(EXAMPLE.read_text())["island"]
    spur = {"at": 0, "do": "line", "lines": [["bench/e", "bench/x"]]}
    island["buses"].append({"name": "x"})
    island["lines"].append({"from": "e", "to": "x", "ohm": 0.05})
    run = as_rig(tmp_path, spur, island=[island])
    run.add_event(**spur)
    assert run.judge().promises["agreement"] == "held"
    run.set("plant", "round > 500 and node == 'bench/b'", share=lambda old: old + 0.08)
    assert ("agreement", "true shares apart") in broken(run.judge())


def test_a_rig_that_rings_is_never_held(tmp_path):
    """From round 450 on, a filter at one bus draws what a pulsing load would."""
    pulses = [event(at, "load", "bench/a", scale=1 + at % 2) for at in range(451, 800)]
    (tmp_path / "bare").mkdir()
    assert as_rig(tmp_path / "bare", *pulses, metered="").judge().status == "inconclusive"
    run = as_rig(tmp_path, *pulses)
    assert run.judge().status == "held"
    run.set("own_loads", "round > 450", current_kw=0.0)
    verdict = run.judge()
    assert verdict.promises["agreement"] == "broken"
    assert any("moved as if a load had" in note for note in verdict.notes)


def test_a_load_that_may_have_moved_lifts_no_limit_of_safe_or_stale(tmp_path):
    step = event(400, "load", "bench/a", scale=1.5)
    run = as_rig(tmp_path, step, metered="", network={"loss": 0.05})
    run.mark(500, "bench/a", "bench/b", "suspect")
    run.mark(501, "bench/a", "bench/b", "trusted")
    run.set("plant", "round == 500 and node == 'bench/b'", voltage=0.94)
    promises = run.judge().promises
    assert (promises["safe"], promises["stale"]) == ("inconclusive", "inconclusive")


@pytest.mark.parametrize("scales", [{}, CHANGEOVER], ids=["at rest", "changeover"])
@pytest.mark.parametrize("error", [0.005, 0.05])
def test_a_converter_at_its_limit_need_not_read_exactly_that(tmp_path, scales, error):
    (island,) = tomllib.loads(EXAMPLE.read_text())["island"]
    for bus in island["buses"][3:]:
        bus["max_kw"] = 0.3 * bus["rating_kw"]
    steps = [event(400, "load", f"bench/{bus}", scale=scale) for bus, scale in scales.items()]
    run = as_rig(tmp_path, *steps, island=[island], sensors={"current_error": error})
    assert run.read("rounds").asked_share.count() > 1000
    verdict = run.judge()
    assert (broken(verdict), verdict.promises["agreement"]) == (set(), "held")
    assert verdict.judged["agreement"] > (0.3 if scales else 0.7)


@pytest.mark.parametrize(
    ("limit", "flags"),
    [
        ({"do": "trip"}, ["at_ceiling"]),
        ({"do": "trip", "until": 450}, ["at_floor", "at_ceiling"]),
        ({"do": "limit", "max_kw": 9}, ["at_floor", "at_ceiling"]),
        ({"do": "limit", "min_kw": 20}, ["at_floor"]),
    ],
)
def test_a_limit_that_only_the_rig_flags_counts(tmp_path, limit, flags):
    verdict = as_rig(tmp_path, {"at": 300, "nodes": ["bench/b"]} | limit, flags=flags).judge()
    assert (broken(verdict), verdict.promises["agreement"]) == (set(), "held")
    assert 0.25 < verdict.judged["agreement"] <= 0.5


def test_a_limit_that_the_rig_cannot_have_flagged_does_not(tmp_path):
    verdict = as_rig(tmp_path, event(300, "limit", "bench/b", max_kw=9)).judge()
    assert ("range", "the asked share fits the plant") in broken(verdict)


def test_stated_noise_breaks_nothing_and_is_no_stir(tmp_path):
    run = as_rig(tmp_path, sensors=NOISY | {"voltage_noise": 0.002}, limits={"share": 0.52})
    assert run.read("plant").query("round > 200").share.max() > 0.52
    verdict = run.judge()
    assert (verdict.status, verdict.promises["agreement"]) == ("held", "held")
    assert verdict.judged["agreement"] > 0.65


@pytest.mark.parametrize("period", [np.inf, 4, 40, 400])
def test_noise_hides_no_wrong_shares(tmp_path, period):
    """The setpoints drive a current from a to e, a fifth of it the long way round."""
    run = as_rig(tmp_path, sensors=NOISY)
    plant = run.read("plant")
    size = 0.018 if period == np.inf else 0.05
    swing, bus = size * np.cos(2 * np.pi * plant["round"] / period), plant.node.astype(str).str[-1]
    share = swing * bus.map({"a": 1, "e": -1}).fillna(0)
    voltage = swing * 40_000 * 0.05 / 380**2 * bus.map(dict(zip("abcde", DROPS, strict=True)))
    plant["share"] += share
    plant["voltage"] += voltage
    plant["setpoint"] += voltage + 0.05 * share
    run.write("plant", plant)
    assert broken(run.judge()) == {("agreement", "true shares apart")}


class Unsteady(Screened):
    """One node's setpoint swings by 1% from round 450 on."""

    def steer(self, own, message):
        swings = self.site.index == 0 and own.round >= 450
        return super().steer(own, message) + (0.003 * np.cos(0.3 * own.round) if swings else 0)


@pytest.mark.parametrize("late", [0, 5, 30])
def test_a_swing_is_no_stir_though_the_rig_shows_its_setpoints_late(tmp_path, late):
    run = as_rig(tmp_path, control={"policy": Unsteady})
    plant = run.read("plant")
    shown = plant.groupby("node", observed=True).setpoint.shift(late)
    run.write("plant", plant.assign(setpoint=shown.fillna(plant.setpoint)))
    verdict = run.judge()
    assert ("agreement", "true shares apart") in broken(verdict)
    assert verdict.judged["agreement"] > 0.7


class Heaving(Screened):
    """All setpoints swing slowly from round 450 on."""

    def steer(self, own, message):
        swing = 0.002 * np.cos(0.04 * own.round) if own.round >= 450 else 0
        return super().steer(own, message) + swing


@pytest.mark.parametrize("stated", ["load_ohm", "load_kw"])
def test_what_resistors_draw_in_a_swing_is_no_stir(tmp_path, stated):
    run, plain = as_rig(tmp_path, control={"policy": Heaving}), tomllib.loads(EXAMPLE.read_text())
    for bus in plain["island"][0]["buses"] if stated == "load_kw" else ():
        bus["load_kw"] = 380**2 / 1000 / bus.pop("load_ohm")
    run.plan(lambda plan: setattr(plan, "islands", scenario.from_dict(plain).islands))
    verdict = run.judge()
    assert ("agreement", "mean voltage off") in broken(verdict)
    assert verdict.judged["agreement"] > 0.7


def test_loads_beyond_the_ratings_are_the_cause_though_none_was_stated(tmp_path):
    heavy = event(300, "load", *BENCH, scale=2.3)
    incidents = as_rig(tmp_path, heavy).judge().incidents
    assert {one.cause for one in incidents if one.breaks} == {"overload"}


@pytest.mark.parametrize(
    ("outages", "words"),
    [
        ([(2, None)], "from round 2 to the end"),
        ([(37, None)], "from round 37 to the end"),
        ([(760, None)], "from round 760 to the end"),
        ([(37, 780)], "in 743 of 800 rounds"),
        ([(at, at + 12) for at in range(0, 780, 20)], "in 468 of 800 rounds"),
    ],
)
def test_a_run_that_lost_its_rig_is_no_all_clear(tmp_path, outages, words):
    run = as_rig(tmp_path)
    for outage in outages:
        run.measure("no_plant", *outage, *BENCH)
    assert run.judge().inconclusive == [f"bench was without its rig {words}"]


@pytest.mark.parametrize(
    ("outage", "status"),
    [((400, 450), "passed"), ((480, 520), "failed"), ((530, 570), "failed")],
)
def test_a_gate_needs_the_plant_when_an_event_begins_and_ends(tmp_path, outage, status):
    plain = tomllib.loads(EXAMPLE.read_text())
    crash = event(500, "crash", "bench/a", until=550)
    run = record(tmp_path / "run", {"rounds": 800, "island": plain["island"], "event": [crash]})
    run.plan(lambda plan: setattr(plan, "expect", Expect(held=["range"])))
    run.measure("no_plant", *outage, *BENCH)
    verdict = run.judge()
    assert (verdict.status, verdict.gate.status) == ("held", status)
