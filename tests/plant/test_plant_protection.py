"""Overcurrent relays, their cascades, and whom the verdict blames for them."""

import msgspec
import numpy as np
import pytest
from plant_wrapped import Wrapped

import gridsieve
from gridsieve.errors import InputError
from gridsieve.judge import chunks
from gridsieve.plant import Plant
from gridsieve.scenario import to_dict
from gridsieve.tools import check, summary

AMPERES = 1000 / 380  # for each kW
GUARDED = {"trip_above": 1.2}
LIE = {"at": 250, "do": "hijack", "nodes": ["i/a"], "attack": "constant", "share": -3}
PLAIN = {"policy": "average"}


def site(*events, each=(), a=(), feeder=(), tie=(), load_kw=120, **tables):
    """Four converters of 50 kW in a ring. `x` has the load, and `y` a little more behind it."""
    buses = [{"name": name, "rating_kw": 50, **dict(each)} for name in "abcd"]
    buses[0] |= dict(a)
    lines = [{"from": one, "to": two, "ohm": 0.01} for one, two in ("ab", "bc", "cd", "da")]
    lines[0] |= dict(tie)
    lines += [{"from": "a", "to": "x", "ohm": 0.005}]
    lines += [{"from": "x", "to": "y", "ohm": 0.01, **dict(feeder)}]
    island = {
        "name": "i",
        "buses": [*buses, {"name": "x", "load_kw": load_kw}, {"name": "y", "load_kw": 10}],
        "lines": lines,
        "links": [list(pair) for pair in ("ab", "bc", "cd", "da", "ac", "bd")],
    }
    return gridsieve.build({"island": [island], "event": list(events), "rounds": 600, **tables})


def load(at, bus, scale):
    return {"at": at, "do": "load", "nodes": [f"i/{bus}"], "scale": scale}


def run(scenario, folder):
    return gridsieve.run(scenario, out=folder / "run", engine="virtual", workers=1)


def chain(verdict):
    return [(trip.part, trip.round, trip.after, trip.cause) for trip in verdict.trips]


@pytest.mark.parametrize("dynamics", [False, True])
def test_a_feeder_trips_on_time_and_its_blackout_breaks_safe_until_it_is_restored(
    tmp_path, dynamics
):
    restore = {"at": 400, "do": "restore", "lines": [["i/y", "i/x"]]}
    events = load(250, "y", 3), load(300, "y", 1), restore
    feeder = {"max_a": 60, "trip_after_ms": 50}
    done = run(site(*events, feeder=feeder, converters={"dynamics": dynamics}), tmp_path)
    verdict, (trip,) = done.verdict, done.verdict.trips
    assert (trip.part, trip.round, trip.until, trip.cause) == ("i/x to i/y", 255, 400, "overload")
    assert trip.amperes == pytest.approx(30 * AMPERES, rel=0.05)
    dark = done.frame("buses").query("bus == 'i/y' and voltage < 0.5")["round"]
    assert (dark.min(), dark.max()) == (pytest.approx(255, abs=dynamics), 399)
    assert verdict.unsafe_incidents == {"tripped": 1} and verdict.promises["safe"] == "broken"
    ((_, section),) = verdict.dead_sections()
    lost_kwh = (30 * 45 + 10 * 100) / 360_000
    assert section.tripped and section.unserved_kwh == pytest.approx(lost_kwh, rel=0.02)
    assert "1 trip on overcurrent. Dead: i/y" in summary.headline(verdict)


def test_the_users_own_plant_obeys_them(tmp_path):
    events = load(50, "y", 3), load(70, "x", 1.5)
    keys = {"feeder": {"max_a": 60}, "a": {"trip_above": 0.8}, "rounds": 100}
    built = gridsieve.build(to_dict(site(*events, **keys)), overrides={"island.plant": Wrapped})
    done = run(built, tmp_path)
    assert [(one.part, one.round) for one in done.verdict.trips] == [
        ("i/x to i/y", 60),
        ("i/a", 80),
    ]
    last = done.frame("protection").query("round == 99")
    assert last["current_a"].tolist() == pytest.approx([0, 0], abs=1e-3)


def test_a_current_that_falls_in_time_trips_nothing(tmp_path):
    surges = [load(at + more, "y", scale) for at in (250, 260) for more, scale in ((0, 3), (9, 1))]
    verdict = run(site(*surges, feeder={"max_a": 60}), tmp_path).verdict
    assert not verdict.trips and verdict.status == "held"


def test_an_overload_cascades_through_all_converters(tmp_path):
    away = {"at": 250, "do": "trip", "nodes": ["i/c"]}
    built = site(away, each=GUARDED | {"trip_after_ms": 150}, a={"trip_after_ms": 50}, load_kw=175)
    verdict = run(built, tmp_path).verdict
    first, *rest = chain(verdict)
    assert first == ("i/a", 255, None, "overload")
    assert [(part, after) for part, _, after, _ in rest] == [("i/b", "i/a"), ("i/d", "i/a")]
    assert all(trip.cause for trip in verdict.trips) and "none" not in verdict.unsafe_incidents
    assert verdict.promises["safe"] == "broken" and verdict.harm.voltage_min < 0.001


def test_a_trip_that_the_loads_force_and_the_grid_survives_breaks_nothing(tmp_path):
    built = site(load(250, "x", 2), tie={"max_a": 100}, load_kw=60, rounds=700)
    verdict = run(built, tmp_path).verdict
    assert chain(verdict) == [("i/a to i/b", 260, None, "overload")]
    assert verdict.promises["agreement"] == verdict.status == "held"


@pytest.mark.parametrize(("after_ms", "causes"), [(10, ["step"]), (1500, [])])
def test_a_step_trips_a_relay_only_if_that_is_faster_than_the_controllers(
    tmp_path, after_ms, causes
):
    near = {"trip_above": 0.595, "trip_after_ms": after_ms}
    verdict = run(site(load(250, "x", 5), a=near, load_kw=20), tmp_path).verdict
    assert [trip.cause for trip in verdict.trips] == causes and verdict.status == "held"


@pytest.fixture(scope="module")
def dragged(tmp_path_factory):
    built = site(LIE, each=GUARDED, load_kw=165, control=PLAIN)
    return run(built, tmp_path_factory.mktemp("dragged"))


def test_the_trips_that_a_lie_causes_excuse_nothing(dragged):
    verdict, (island,) = dragged.verdict, dragged.verdict.islands
    assert [trip.after for trip in verdict.trips] == [None, "i/a", "i/a", "i/a"]
    assert all(trip.preventable for trip in verdict.trips)
    found = verdict.findings["safe"].violations
    assert any(one.clause == "the controllers trip no relay" for one in found)
    assert not any(one.cause for one in verdict.incidents if one.round >= verdict.trips[0].round)
    assert "load" not in {left.assumption for left in island.assumptions_left}
    assert verdict.promises["agreement"] == "broken"


def test_a_converter_that_malware_drives_into_its_relay_is_not_their_doing(tmp_path):
    drive = {"at": 250, "do": "hijack", "nodes": ["i/a"], "attack": "drive"}
    verdict = run(site(drive | {"options": {"setpoint": 1.2}}, each=GUARDED), tmp_path).verdict
    assert [(trip.part, trip.cause) for trip in verdict.trips] == [("i/a", "held")]
    assert verdict.promises["safe"] == "held"


def test_screening_prevents_them(tmp_path):
    verdict = run(site(LIE, each=GUARDED, load_kw=165), tmp_path).verdict
    assert not verdict.trips and verdict.status == "held"


def test_a_trip_of_their_making_breaks_safe_though_no_limit_is_passed(tmp_path):
    lie = LIE | {"attack": "offset", "share": -0.05, "nodes": ["i/c"]}
    verdict = run(site(lie, control=PLAIN, load_kw=60, tie={"max_a": 75}), tmp_path).verdict
    first = verdict.findings["safe"].violations[0]
    assert first.clause == "the controllers trip no relay" and first.culprit == "i/c"


def test_the_report_and_the_comparison_show_the_chain_and_the_load_that_was_lost(dragged, tmp_path):
    compared = gridsieve.compare(dragged, out=tmp_path / "both", workers=1)
    (island,), trips = compared.islands, dragged.verdict.trips
    assert island.unserved_kwh == pytest.approx(175 * (600 - trips[-1].round) / 360_000, rel=0.1)
    assert trips[0].part in compared.runs[0].shown["trips"]
    page = dragged.report().read_text()
    assert all(f"{trip.part} tripped in round {trip.round}" in page for trip in trips)


def test_the_verdict_does_not_depend_on_the_chunks(dragged, monkeypatch):
    monkeypatch.setattr(chunks, "CELLS", 1)
    again = gridsieve.open_run(dragged.folder, workers=1).verdict
    assert msgspec.to_builtins(again.islands) == msgspec.to_builtins(dragged.verdict.islands)


@pytest.mark.parametrize("last", [12, 25, 45, 55])
def test_a_plant_carries_on_from_the_relays_of_its_last_row(last):
    """While its time runs, and before and after a `restore` that it must obey just once."""
    restore = {"at": 40, "do": "restore", "lines": [["i/x", "i/y"]]}
    built = site(load(10, "y", 3), restore, feeder={"max_a": 60}, a={"ramp_kw_per_s": 10})
    (island,) = built.islands
    first, second = Plant(built, island), Plant(built, island)
    for round in range(last + 1):
        first.step(round)
    second.restore(last, first.save())
    for round in range(last + 1, 70):
        assert first.step(round) and second.step(round)
        for part in ("protection", "equipment", "bus_voltage"):
            np.testing.assert_allclose(*(list(getattr(one, part)) for one in (first, second)), 1e-6)
    assert first.protection[2] == 50


@pytest.mark.parametrize("dynamics", [False, True])
def test_a_genset_rises_at_its_ramp_and_falls_at_once(tmp_path, dynamics):
    steps = load(250, "x", 5), load(950, "x", 1)
    tables = {"rounds": 1200, "converters": {"dynamics": dynamics}}
    done = run(site(*steps, a={"ramp_kw_per_s": 5}, load_kw=20, **tables), tmp_path)
    rows = done.frame("plant").query("node == 'i/a'").set_index("round")
    share, power = rows["share"], rows["share"] * rows["voltage"]
    assert power.diff().max() == pytest.approx(0.001, abs=1e-5)
    assert power[550] - power[249] == pytest.approx(0.3, abs=0.005)
    assert share[940] == pytest.approx(0.555, abs=0.01) and share[960] < 0.2
    (island,) = done.verdict.islands
    assert done.verdict.promises["agreement"] == done.verdict.status == "held"
    assert not island.assumptions_left and not island.false_alarms


@pytest.mark.parametrize("kw_per_s", [1, 5])
def test_gensets_that_a_drop_of_load_unloads_can_still_carry_the_rest(tmp_path, kw_per_s):
    """Their current dips under the load while the capacitors give back what the drop put in."""
    tables = {"rounds": 500, "converters": {"dynamics": True}}
    built = site(load(250, "x", 0.5), each={"ramp_kw_per_s": kw_per_s}, load_kw=90, **tables)
    verdict = run(built, tmp_path).verdict
    assert verdict.harm.voltage_min > 0.97 and verdict.status == "held"


def test_gensets_with_dynamics_are_at_the_limit_that_they_flag(tmp_path):
    tables = {"converters": {"dynamics": True}, "rounds": 300}
    built = site(load(250, "x", 1.06), each={"ramp_kw_per_s": 25}, load_kw=90, **tables)
    assert run(built, tmp_path).verdict.promises["range"] == "held"


def test_gensets_carry_a_steady_power_while_the_voltage_falls():
    built = site(each={"ramp_kw_per_s": 1}, load_kw=90)
    plant = Plant(built, built.islands[0])
    for round in range(10):
        for at in range(4):
            plant.setpoints[at] = 1.04 - 0.003 * round
        plant.step(round)
        assert plant.voltage[0] == pytest.approx(1.04 - 0.003 * round - 0.025, abs=0.01)


def test_a_ramp_that_controllers_keep_pressing_on_excuses_no_disagreement(tmp_path):
    lie = LIE | {"attack": "offset", "share": -0.05, "nodes": ["i/c"]}
    built = site(lie, each={"ramp_kw_per_s": 2}, load_kw=60, control=PLAIN)
    assert run(built, tmp_path).verdict.promises["agreement"] == "broken"


def test_a_step_that_no_genset_can_follow_is_no_fault_of_the_controllers(tmp_path):
    built = site(load(250, "x", 2), each={"ramp_kw_per_s": 10}, load_kw=60, rounds=900)
    verdict = run(built, tmp_path).verdict
    assert verdict.unsafe_incidents.keys() == {"overload"}


def test_check_names_the_relays_that_the_loads_alone_would_trip():
    steps = load(2500, "y", 3), load(2700, "x", 1.2)
    built = site(*steps, feeder={"max_a": 60}, a={"trip_above": 0.8}, rounds=3000)
    analysis = check.analyse(built)
    found = [(one.part, one.round) for one in analysis.islands[0].overcurrents]
    assert found == [("i/x to i/y", 2500), ("i/a", 2700)]
    assert "i/x to i/y, which TRIPS above 60.0 A" in check.describe(analysis)


def test_the_keys_are_columns_too(tmp_path):
    (tmp_path / "b.csv").write_text(
        "name,rating_kw,load_kw,Trip above (%),trip_after_s,Ramp (kW/min)\n"
        "a,50,9,120,0.2,420\nb,50,9,0,0.2,0\nx,,5,,,\n"
    )
    (tmp_path / "l.csv").write_text(
        "from,to,ohm,parallel,max_ka,trip_after_ms\na,b,0.1,2,0.1,0\nb,x,0.1,1,0,30\n"
    )
    island = {"name": "i", "buses": "b.csv", "lines": "l.csv", "links": [["a", "b"]]}
    (read,) = gridsieve.build({"island": [island]}, tmp_path).islands
    stated = [(bus.trip_above, bus.trip_after_ms, bus.ramp_kw_per_s) for bus in read.converters]
    assert stated == [(1.2, 200, 7), (None, None, None)]
    assert [(line.max_a, line.trip_after_ms) for line in read.lines] == [(200, 0), (None, None)]


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"a": {"trip_above": 120}}, r"trip_above.*1\.5"),
        ({"a": {"trip_above": 1.5}}, r"trip_above.*1\.5"),
        ({"a": {"trip_after_ms": 10}}, "trip_above: missing; trip_after_ms"),
        ({"a": {"ramp_kw_per_s": 0}}, "ramp_kw_per_s"),
        ({"tie": {"max_a": -5}}, "max_a"),
        ({"tie": {"trip_after_ms": 10}}, "max_a: missing; trip_after_ms"),
        ({"event": [{"at": 5, "do": "restore", "nodes": ["i/a"]}]}, "no trip_above"),
    ],
)
def test_a_bad_value_is_refused_by_its_key(keys, words):
    with pytest.raises(InputError, match=words):
        site(**keys)
