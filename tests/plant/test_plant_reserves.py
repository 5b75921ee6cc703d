"""Sources that hold back: `standby`, `min_soc` and `share_by_charge`."""

import numpy as np
import pytest

import gridsieve
from gridsieve import check
from gridsieve.errors import InputError
from gridsieve.plant import Plant
from tests.plant.plant_wrapped import Wrapped
from tests.plant.test_plant_equipment import SHED, by_round, run, site

BACKUP = {"standby": True, "capacity_kwh": 400, "initial_soc": 1.0}
OUTAGE = {"at": 250, "until": 550, "do": "trip", "nodes": ["i/a", "i/c"]}
COMPRESS = 3600  # of `site`
PLAIN = {"policy": "average"}
BOTH_PLANTS = pytest.mark.parametrize("dynamics", [False, True])


def grid(**keys):
    """As `site`, with `c` an ordinary converter."""
    return site(**{"sun": [75]} | keys)


def load(at, scale):
    return {"at": at, "do": "load", "nodes": ["i/x"], "scale": scale}


def switches(share):
    """How often it goes from giving nothing to giving something, or back."""
    states = share[(share < 0.005) | (share > 0.02)] > 0.01
    return int((states != states.shift()).sum()) - 1


@pytest.mark.parametrize("plant", [{}, {"converters.dynamics": True}, {"island.plant": Wrapped}])
def test_a_backup_takes_over_in_the_round_of_an_outage_and_recharges_after_it(tmp_path, plant):
    built = gridsieve.api.resolve(grid(b=BACKUP, events=[OUTAGE], rounds=1100), overrides=plant)
    done = run(built, tmp_path)
    share, soc = by_round(done, "plant", "share")["i/b"], by_round(done, "equipment", "soc")["i/b"]
    assert share.loc[:249].max() < 1e-5 and share.loc[551:].max() < 1e-5
    assert share.loc[250:549].to_numpy() == pytest.approx(0.4, abs=0.06)
    assert soc[549] < 0.85 and soc[1099] > 0.99
    assert done.verdict.status == done.verdict.promises["agreement"] == "held"
    assert not done.verdict.incidents and not done.verdict.false_alarms


@BOTH_PLANTS
def test_a_link_gives_only_what_the_others_cannot(tmp_path, dynamics):
    steps = load(100, 3), load(200, 4.3), load(450, 5), load(750, 4)
    built = grid(b={"standby": True}, events=steps, rounds=1000, converters={"dynamics": dynamics})
    done = run(built, tmp_path)
    share = by_round(done, "plant", "share")
    assert share.loc[440].tolist() == pytest.approx([0.87, 0, 0.87], abs=0.01)
    assert share.loc[740].tolist() == pytest.approx([0.91, 0.22, 0.91], abs=0.015)
    assert switches(share["i/b"]) == 2 and done.verdict.promises["agreement"] == "held"


def test_a_link_goes_before_a_backup_and_that_before_a_reserve(tmp_path):
    reserve = {"capacity_kwh": 4000, "initial_soc": 0.3, "min_soc": 0.3}
    away = {"at": 200, "do": "trip", "nodes": ["i/a"]}, {"at": 400, "do": "trip", "nodes": ["i/b"]}
    done = run(grid(a={"standby": True}, b=BACKUP, c=reserve, events=away), tmp_path)
    share = by_round(done, "plant", "share").loc[[199, 399, 599]]
    assert share.to_numpy() == pytest.approx(0.4 * np.eye(3), abs=0.01)
    assert done.verdict.status == "held" and not done.verdict.incidents


@BOTH_PLANTS
def test_a_battery_keeps_min_soc_for_an_outage_and_then_gets_it_back(tmp_path, dynamics):
    battery = {"capacity_kwh": 120, "initial_soc": 0.65, "min_soc": 0.6}
    tables = {"rounds": 1000, "converters": {"dynamics": dynamics}}
    done = run(grid(b=battery, x=SHED, events=[OUTAGE], **tables), tmp_path)
    soc = by_round(done, "equipment", "soc")["i/b"]
    assert soc.loc[150:249].to_numpy() == pytest.approx(0.6, abs=1e-4)
    assert soc[549] < 0.1 and soc[999] == pytest.approx(0.6, abs=0.002)
    assert done.verdict.status == "held" and not done.verdict.islands[0].energy.unserved_kwh


@pytest.mark.parametrize(
    "lie",
    [
        {"nodes": ["i/b"], "attack": "drive", "options": {"setpoint": 1.1}},
        {"nodes": ["i/a"], "attack": "offset", "share": 0.01},
    ],
)
@pytest.mark.parametrize("held", [BACKUP, {"capacity_kwh": 400, "initial_soc": 1, "min_soc": 1}])
def test_no_message_and_no_setpoint_drains_a_reserve(tmp_path, lie, held):
    done = run(grid(b=held, events=[{"at": 50, "do": "hijack"} | lie], control=PLAIN), tmp_path)
    assert done.verdict.harm.voltage_min > 0.955
    assert done.verdict.islands[0].energy.converters["i/b"].least_soc == 1


@BOTH_PLANTS
def test_behind_a_weak_line_it_gives_what_keeps_its_bus_in_the_band(tmp_path, dynamics):
    built = grid(b=BACKUP | {"load_kw": 25}, converters={"dynamics": dynamics}, rounds=500)
    for line in built.islands[0].lines[:2]:
        line.ohm = 2.0
    done = run(built, tmp_path)
    share, voltage = (by_round(done, "plant", what)["i/b"] for what in ("share", "voltage"))
    assert voltage.loc[200:].min() > 0.95 and 0.05 < share[499] < 0.4
    assert switches(share.loc[20:]) == 0 and np.ptp(share.loc[400:]) < 0.02


def test_it_also_holds_up_a_bus_at_the_end_of_its_own_line(tmp_path):
    built = grid(b=BACKUP, x={"load_kw": 30}, rounds=500)
    lines = built.islands[0].lines
    lines[0].ohm = lines[1].ohm = 0.4
    lines[3].start, lines[3].ohm = "b", 0.2
    done = run(built, tmp_path)
    assert done.verdict.status == "held" and not done.verdict.incidents


def test_it_relieves_converters_that_one_which_does_not_follow_has_filled(tmp_path):
    idle = {"at": 250, "do": "hijack", "nodes": ["i/0"], "attack": "drive"}
    island = {"name": "i", "controllers": 6, "load": 0.7, "rating_spread": 1, "degree": 4}
    island["makes"] = [{}] * 5 + [{"standby": True}]
    tables = {"rounds": 700, "island": [island], "event": [idle | {"options": {"setpoint": 1.0}}]}
    done = run(gridsieve.build(tables), tmp_path)
    share = by_round(done, "plant", "share")
    assert share.loc[699, "i/1":"i/4"].tolist() == pytest.approx([0.97] * 4, abs=0.01)
    assert switches(share["i/5"].loc[200:]) == 1 and done.verdict.promises["safe"] == "held"
    assert by_round(done, "plant", "voltage").loc[699].mean() == pytest.approx(1, abs=0.005)


@BOTH_PLANTS
def test_a_backup_bridges_a_step_until_the_gensets_have_ramped_up(tmp_path, dynamics):
    genset = {"ramp_kw_per_s": 10 / COMPRESS}
    tables = {"rounds": 900, "converters": {"dynamics": dynamics}}
    done = run(grid(a=genset, b=BACKUP, c=genset, events=[load(250, 2)], **tables), tmp_path)
    share = by_round(done, "plant", "share")["i/b"]
    assert share[255] > 0.2 and share.loc[:249].max() < 1e-5 and share.loc[650:].max() < 1e-5
    assert switches(share) == 2 and not done.verdict.incidents


@BOTH_PLANTS
def test_a_backup_that_a_genset_charges_gives_nothing(tmp_path, dynamics):
    low, tables = BACKUP | {"initial_soc": 0.5}, {"converters": {"dynamics": dynamics}}
    done = run(
        site(a={"ramp_kw_per_s": 5 / COMPRESS}, b=low, events=[load(300, 0.5)], **tables), tmp_path
    )
    share = by_round(done, "plant", "share")["i/b"]
    assert share.max() < 0.005 and share[599] < share[549] - 0.02 and not done.verdict.incidents


def test_a_backup_catches_a_genset_that_a_liar_pulls_past_its_ramp(tmp_path):
    lie = {"at": 250, "do": "hijack", "nodes": ["i/a"], "attack": "drive"}
    events = [lie | {"options": {"setpoint": 0.99}}]
    done = run(site(a={"ramp_kw_per_s": 5 / COMPRESS}, b=BACKUP, events=events), tmp_path)
    assert done.verdict.harm.voltage_min > 0.95 and not done.verdict.incidents


def test_a_backup_keeps_a_section_without_a_load_alive(tmp_path):
    apart = {"at": 250, "until": 500, "do": "line", "lines": [["i/a", "i/b"], ["i/b", "i/c"]]}
    verdict = run(grid(b=BACKUP, events=[apart]), tmp_path).verdict
    assert verdict.status == "held" and verdict.harm.voltage_min > 0.98


@pytest.mark.parametrize("sun", [0, 50])
def test_batteries_that_share_by_charge_empty_and_fill_together(tmp_path, sun):
    a, b = {"capacity_kwh": 90, "initial_soc": 0.8}, {"capacity_kwh": 50, "initial_soc": 0.2}
    built = site(a, b, {"mppt": True}, sun=[sun], rounds=380)
    built.islands[0].share_by_charge = True
    done = run(built, tmp_path)
    soc = by_round(done, "equipment", "soc")[["i/a", "i/b"]]
    first = soc[((soc < 0.03) | (soc > 0.97)).any(axis=1)].iloc[0]
    assert first["i/a"] == pytest.approx(first["i/b"], abs=0.03)
    assert done.verdict.status == "held" and not done.verdict.incidents


def test_a_limit_that_moves_at_a_distance_widens_no_tolerance(tmp_path):
    """The battery that leads has none, so two limits leap when the other takes the lead."""
    a, b = {"capacity_kwh": 300, "initial_soc": 0.9}, {"capacity_kwh": 800, "initial_soc": 0.5}
    built = grid(a=a, b=b, rounds=700)
    built.islands[0].share_by_charge = True
    found = run(built, tmp_path).verdict.findings["agreement"]
    limits = [one.limit for one in found.margins if "estimates" in one.clause]
    assert found.status == "held" and limits == pytest.approx([0.005] * 2, abs=0.001)


def test_a_new_plant_goes_on_with_a_limit_that_had_given_way():
    genset = {"ramp_kw_per_s": 10 / COMPRESS}
    built = grid(a=genset, b=BACKUP, c=genset, events=[load(5, 2)])
    (island,) = built.islands
    old, new = Plant(built, island), Plant(built, island)
    for round in range(30):
        old.step(round)
    new.restore(29, old.save())
    for round in range(30, 40):
        assert old.step(round) and new.step(round)
        assert list(new.share) == pytest.approx(list(old.share), abs=1e-6) and new.share[1] > 0.1


def test_check_says_what_standby_sources_give():
    words = check.describe(check.analyse(grid(b=BACKUP, events=[OUTAGE])))
    assert words.count("standby sources give 0.0 kW") == 2 and "sources give 20.1 kW" in words


def test_the_keys_are_columns_too(tmp_path):
    text = "name,rating_kw,capacity_kwh,Min SoC (%),Standby\na,50,,0,no\nb,50,80,20,TRUE\nx,,,,\n"
    (tmp_path / "buses.csv").write_text(text)
    lines = [{"from": one, "to": "x", "ohm": 0.03} for one in "ab"]
    island = {"buses": "buses.csv", "lines": lines, "share_by_charge": True}
    built = gridsieve.build({"island": [island]}, tmp_path)
    gridsieve.api.save(built, tmp_path / "saved.toml")
    (read,) = gridsieve.load(tmp_path / "saved.toml").islands
    assert [(bus.min_soc, bus.standby) for bus in read.converters] == [(None, None), (0.2, True)]
    assert read.share_by_charge
    (tmp_path / "buses.csv").write_text(text.replace("TRUE", "0.4"))
    with pytest.raises(InputError, match=r"Standby.*expected 1 or 0, true or false, got '0.4'"):
        gridsieve.build({"island": [island]}, tmp_path)


@pytest.mark.parametrize(
    "keys, words",
    [
        ({"a": {"min_soc": 0.2}}, "capacity_kwh: missing; min_soc"),
        ({"a": {"capacity_kwh": 100, "min_soc": 20}}, "min_soc"),
        ({"a": {"mppt": True, "standby": True}}, "cannot stand by"),
        ({"x": {"standby": True}}, "only a converter has a standby"),
        ({"a": {"standby": "yes"}}, "standby"),
    ],
)
def test_a_bad_value_is_refused(keys, words):
    with pytest.raises(InputError, match=words):
        site(**keys)


def test_sharing_by_charge_needs_a_battery():
    with pytest.raises(InputError, match="share_by_charge: it has no battery"):
        gridsieve.build({"island": [{"controllers": 3, "share_by_charge": True}]})


def test_a_ramp_beside_profiles_of_two_paces_is_refused(tmp_path):
    rows = {"drives": "max_kw", "rounds": [0, 100], "values": [50, 40]}
    series = [
        rows | {"nodes": [f"i/{bus}"], "compress": pace} for bus, pace in (("b", 9), ("c", 8))
    ]
    with pytest.raises(InputError, match="ramps of island 'i' count in its profiles' time"):
        run(site(a={"ramp_kw_per_s": 1}, series=series), tmp_path)


def test_a_gensets_ramp_costs_the_batteries_the_same_at_any_compress(tmp_path):
    """By hand, it takes up 10 kW in 2,000 s, and the backup gives 2.8 kWh meanwhile."""
    given = []
    for compress in (900, 3600):
        outage = {"at": 250, "do": "trip", "nodes": ["i/c"]}
        genset = {"ramp_kw_per_s": 0.005, "min_kw": 0}
        built = grid(a=genset, b=BACKUP, events=[outage])
        built.series[0].compress = compress
        energy = run(built, tmp_path / str(compress)).verdict.islands[0].energy
        given.append(energy.converters["i/b"].given_kwh)
    assert given[0] == pytest.approx(given[1], rel=0.1) and given[0] > 2.5
