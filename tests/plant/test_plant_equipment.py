"""Batteries, MPPT and relays, and the energy that the verdict gives for them."""

import numpy as np
import pytest

import gridsieve
from gridsieve.errors import InputError
from gridsieve.judge import chunks
from gridsieve.plant import Plant
from gridsieve.plant.draws import true_ohms
from gridsieve.scenario.conditions import conditions
from gridsieve.scenario.model import Bus, Line

ROUND_HOURS = 0.01  # at this compression
SHED = {"shed_below": 0.9, "shed_after_ms": 30, "reconnect_after_ms": 500}


def site(a=(), b=(), c=(), x=(), events=(), sun=(0.0,), **tables):
    """Three converters of 50 kW around a load. `sun` is c's ceiling, an hour for each value."""
    own = {"a": a, "b": b, "c": c}
    buses = [{"name": name, "rating_kw": 50, **dict(keys)} for name, keys in own.items()]
    island = {
        "name": "i",
        "buses": [*buses, {"name": "x", "load_kw": 20, **dict(x)}],
        "lines": [{"from": one, "to": two, "ohm": 0.03} for one, two in ("ab", "bc", "ca", "ax")],
        "links": [list(pair) for pair in ("ab", "bc", "ca")],
    }
    rounds = [100 * hour for hour in range(len(sun))]
    series = {"drives": "max_kw", "nodes": ["i/c"], "rounds": rounds, "values": list(sun)}
    tables = {"rounds": 600, "series": [series | {"compress": 3600}], **tables}
    return gridsieve.build({"island": [island], "event": list(events), **tables})


def run(scenario, tmp_path):
    return gridsieve.run(scenario, out=tmp_path / "run", engine="virtual", workers=1)


def by_round(done, table, column):
    frame = done.frame(table)
    return frame.pivot(index="round", columns=frame.columns[1], values=column)


@pytest.mark.parametrize("dynamics", [False, True])
def test_a_battery_gives_what_it_holds_and_then_the_other_converter_takes_over(tmp_path, dynamics):
    battery = {"capacity_kwh": 40, "initial_soc": 0.75, "round_trip_efficiency": 0.81}
    done = run(site(battery, converters={"dynamics": dynamics}), tmp_path)
    found = done.verdict.islands[0].energy.converters["i/a"]
    assert found.given_kwh == pytest.approx(30 * 0.9, rel=1e-3) and found.soc == 0
    assert by_round(done, "plant", "share").iloc[-1].tolist() == pytest.approx(
        [0, 0.4, 0], abs=0.01
    )
    assert done.verdict.promises["agreement"] == done.verdict.status == "held"
    assert not done.verdict.false_alarms and not found.off_share_hours


@pytest.mark.parametrize("dynamics", [False, True])
def test_pv_gives_all_until_the_batteries_are_full_and_is_then_curtailed(tmp_path, dynamics):
    battery = {"capacity_kwh": 80, "initial_soc": 0.5}
    tables = {"rounds": 900, "converters": {"dynamics": dynamics}}
    done = run(site(battery, battery, {"mppt": True}, sun=[45], **tables), tmp_path)
    share, soc = by_round(done, "plant", "share"), by_round(done, "equipment", "soc")
    assert share.loc[200].tolist() == pytest.approx([-0.25, -0.25, 0.9], abs=0.01)
    assert share.loc[899].tolist() == pytest.approx([0, 0, 0.4], abs=0.01)
    assert 0.98 < soc.loc[899, "i/a"] < 1
    assert done.verdict.status == "held" and done.verdict.harm.voltage_max < 1.01


def test_pv_that_nobody_can_store_leaves_the_others_a_little_to_give(tmp_path):
    done = run(site({"min_kw": 0}, {"min_kw": 0}, {"mppt": True}, sun=[45], rounds=300), tmp_path)
    power = by_round(done, "plant", "share") * by_round(done, "plant", "voltage")
    assert power.loc[299, "i/c"] == pytest.approx(0.34, abs=1e-4)
    assert done.verdict.promises["agreement"] == done.verdict.status == "held"


def test_a_swell_that_pv_is_forced_to_make_is_laid_to_the_overload(tmp_path):
    forced = {"mppt": True, "min_kw": 30}
    done = run(site({"min_kw": 0}, {"min_kw": 0}, forced, sun=[45], rounds=300), tmp_path)
    assert {each.cause for each in done.verdict.incidents if each.breaks} == {"overload"}


def test_a_slow_current_loop_that_trails_a_moving_limit_says_that_it_is_at_one():
    ramp = {"drives": "max_kw", "nodes": ["i/c"], "values": np.arange(50) / 5}
    loops = {"dynamics": True, "voltage_loop_hz": 30, "current_loop_hz": 100}
    built = site(c={"mppt": True}, converters=loops, series=[ramp | {"rounds": list(range(50))}])
    plant = Plant(built, built.islands[0])
    assert all(plant.step(round) and plant.at_ceiling(2) for round in range(50))


@pytest.mark.parametrize("dynamics", [False, True])
def test_a_relay_ends_a_collapse_and_closes_again_later(tmp_path, dynamics):
    trip = {"at": 250, "until": 280, "do": "trip", "nodes": ["i/b"]}
    tables = {"events": [trip], "converters": {"dynamics": dynamics}}
    done = run(
        site({"load_kw": 30}, x=SHED | {"load_kw": 55, "reconnect_after_ms": 500 * 3600}, **tables),
        tmp_path,
    )
    shed = np.flatnonzero(by_round(done, "equipment", "shed")["i/x"])
    voltage = by_round(done, "buses", "voltage")["i/x"]
    assert 253 <= shed[0] <= 256 and 50 <= len(shed) == shed[-1] - shed[0] + 1 < 55
    assert voltage[shed[0] - 1] < 0.9 and voltage[275] == pytest.approx(1, abs=0.03)
    lacking = done.verdict.islands[0].energy.unserved_kwh["i/x"] / (55 * ROUND_HOURS)
    assert lacking == pytest.approx(shed[-1] + 1 - trip["at"], abs=1.01 if dynamics else 0.01)


def test_a_load_that_a_relay_sheds_may_be_too_large_for_the_island(tmp_path):
    done = run(site(x=SHED | {"load_kw": 500}, rounds=20), tmp_path)
    assert by_round(done, "equipment", "shed")["i/x"].tolist() == [0] * 3 + [1] * 17


def test_a_plant_carries_on_from_the_charge_and_the_relays_that_were_saved():
    built = site({"capacity_kwh": 40, "load_kw": 10}, x=SHED | {"load_kw": 500})
    (island,) = built.islands
    first, second = Plant(built, island), Plant(built, island)
    for round in range(20):
        first.step(round)
    second.restore(19, first.save())
    assert first.step(20) and second.step(90)
    assert list(second.equipment) == pytest.approx(list(first.equipment), nan_ok=True)
    assert second.equipment[0] < 0.49 and second.equipment[7] == 1


@pytest.fixture(scope="module")
def harbour(tmp_path_factory):
    return run(gridsieve.load("harbour"), tmp_path_factory.mktemp("harbour"))


def test_the_energy_of_the_harbours_day_balances(harbour):
    """Sources and batteries against the loads, the lines' losses and the batteries' own."""
    built, found = harbour.scenario, harbour.verdict.islands[0].energy
    (island,) = built.islands
    volts = island.volts * by_round(harbour, "plant", "voltage")
    volts = volts.join(island.volts * by_round(harbour, "buses", "voltage"))
    used_kw = conditions(built, island, 0, built.rounds).power_kw.sum()
    for line, ohm in zip(island.lines, true_ohms(built, island), strict=True):
        drop = volts[f"harbour/{line.start}"] - volts[f"harbour/{line.end}"]
        if line.end == "west_board" and line.start == "east_board":
            drop[1600:1800] = 0
        used_kw += (drop**2).sum() / ohm / 1000
    supplied = 0.0
    for bus, own in zip(island.converters, found.converters.values(), strict=True):
        lost = own.given_kwh * (0.9**-0.5 - 1) + own.taken_kwh * (1 - 0.9**0.5)
        stored = bus.capacity_kwh and bus.capacity_kwh * (own.soc - bus.initial_soc)
        supplied += -stored - lost if bus.capacity_kwh else own.net_kwh
    print(f"{supplied:.3f} kWh supplied, and {used_kw * ROUND_HOURS:.3f} used")
    assert found.hours == 24 and supplied == pytest.approx(used_kw * ROUND_HOURS, rel=1e-4)


def test_the_harbours_batteries_end_their_day_about_where_they_began(harbour):
    (island,), found = harbour.scenario.islands, harbour.verdict.islands[0].energy
    for bus in island.converters[:2]:
        own = found.converters[f"harbour/{bus.name}"]
        assert own.soc == pytest.approx(bus.initial_soc, abs=0.1) and 0.05 < own.least_soc < 0.3
    assert harbour.verdict.status == "held" and not found.unserved_kwh


def test_a_liar_that_drains_its_battery_shows_in_the_verdict_and_the_comparison(tmp_path):
    drive = {"at": 200, "do": "hijack", "nodes": ["i/a"], "attack": "drive"}
    drive["options"] = {"setpoint": 1.014}
    done = run(site({"capacity_kwh": 400}, sun=[50], events=[drive]), tmp_path)
    found = done.verdict.islands[0].energy.converters
    assert [node for node in found if found[node].off_share_hours] == ["i/a"]
    kwh = by_round(done, "plant", "share") * 50 * ROUND_HOURS
    beyond = (kwh["i/a"] - kwh["i/b"])[300:].sum()
    assert found["i/a"].off_share_kwh == pytest.approx(beyond, rel=0.02)
    assert done.verdict.liars[0].fate != "isolated"
    (more,) = (island.kwh for island in gridsieve.compare(done, workers=1).islands)
    assert list(more.values()) == pytest.approx(list(kwh.sum() - kwh.sum().mean()), rel=0.02)


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"a": {"capacity_kwh": 100_000}}, "capacity_kwh: 100000 would last 2000 hours"),
        ({"a": {"capacity_kwh": 100, "initial_soc": 80}}, "initial_soc"),
        ({"a": {"capacity_kwh": 100, "round_trip_efficiency": 90}}, "round_trip_efficiency"),
        ({"a": {"initial_soc": 0.8}}, "capacity_kwh: missing; initial_soc"),
        ({"a": {"capacity_kwh": 100, "mppt": True}}, "mppt: a bus has one converter"),
        ({"x": {"capacity_kwh": 100}}, "only a converter has a capacity_kwh"),
        ({"x": {"shed_below": 340}}, "shed_below"),
        ({"x": {"shed_after_ms": 10}}, "shed_below: missing"),
    ],
)
def test_a_bad_value_is_refused_by_its_key(keys, words):
    with pytest.raises(InputError, match=words):
        site(**keys)


def test_profiles_that_disagree_on_the_time_leave_a_battery_without_one():
    load = {"drives": "scale", "rounds": [0, 9], "values": [1, 2]}
    series = [load | {"nodes": ["i/x"]}, load | {"nodes": ["i/a"], "compress": 60}]
    site(series=series)
    with pytest.raises(InputError, match=r"compress: .* they have 1 and 60"):
        site({"capacity_kwh": 10}, series=series)


def outage(compress, hours, *events, pump=None, rounds=None):
    """The load needs all three converters, and `a` is away for so many hours from round 250."""
    away = {"at": 250, "until": 250 + round(hours * 360_000 / compress), "do": "trip"}
    steady = {"drives": "scale", "nodes": ["i/x"], "rounds": [0], "values": [1.0]}
    return site(
        *[{"max_kw": kw} for kw in (50, 8, 8)],
        {"load_kw": 40, "shed_below": 0.9} | (pump or {}),
        events=events or [away | {"nodes": ["i/a"]}],
        series=[steady | {"compress": compress}],
        rounds=rounds or away["until"] + 100,
    )


@pytest.mark.parametrize("compress", [60, 900, 3600])
def test_an_outage_costs_the_same_energy_at_any_compression(tmp_path, compress):
    verdict = run(outage(compress, 0.5), tmp_path).verdict
    assert verdict.islands[0].energy.unserved_kwh["i/x"] == pytest.approx(20, rel=0.1)
    assert verdict.promises["safe"] == "held"


def weak_line(rounds, compress=3600, **pump):
    """Only a weak line is left for so many rounds."""
    opening = {"at": 250, "until": 250 + rounds, "do": "line", "lines": [["i/a", "i/x"]]}
    built = outage(compress, rounds * compress / 360_000, opening, pump=pump)
    built.islands[0].lines.append(Line(start="b", end="x", ohm=0.4))
    return built


@pytest.mark.parametrize(("rounds", "after_ms"), [(25, 100), (6, 100), (400, 3000)])
def test_so_does_a_mild_sag_however_long_its_relay_takes_to_open(
    tmp_path, monkeypatch, rounds, after_ms
):
    monkeypatch.setattr(chunks, "CELLS", 1)  # so that sags span chunks
    found = run(weak_line(rounds, shed_after_ms=after_ms), tmp_path).verdict.islands[0].energy
    assert found.unserved_kwh["i/x"] == pytest.approx(40 * rounds * ROUND_HOURS, rel=0.02)
    demand = found.balance.served + found.unserved_kwh["i/x"]
    assert demand == pytest.approx(40 * found.hours, rel=1e-4)


def test_a_sag_that_is_too_brief_for_its_relay_in_any_time_costs_nothing(tmp_path):
    assert not run(weak_line(4, compress=2), tmp_path).verdict.islands[0].energy.unserved_kwh


def test_a_load_that_another_relay_saves_is_served(tmp_path):
    built = weak_line(25)
    (island,) = built.islands
    island.buses.append(Bus(name="y", load_kw=1, shed_below=0.9, shed_after_ms=150))
    island.lines.append(Line(start="x", end="y", ohm=0.01))
    assert run(built, tmp_path).verdict.islands[0].energy.unserved_kwh.keys() == {"i/x"}


def test_an_overload_costs_its_energy_from_before_the_controllers_let_the_voltage_sag(tmp_path):
    away = {"at": 250, "until": 290, "do": "trip", "nodes": ["i/b"]}
    tables = {"events": [away], "limits": {"voltage": [0.9, 1.1]}}
    built = site(x={"load_kw": 55, "shed_below": 0.9, "shed_after_ms": 30}, **tables)
    done = run(built, tmp_path)
    assert np.flatnonzero(by_round(done, "equipment", "shed")["i/x"])[0] > 255
    assert done.verdict.islands[0].energy.unserved_kwh["i/x"] == pytest.approx(22, rel=0.03)


def test_a_stated_wait_is_in_the_profiles_time_too(tmp_path):
    done = run(outage(3600, 0.1, pump={"reconnect_after_ms": 3_600_000}, rounds=500), tmp_path)
    assert by_round(done, "equipment", "shed")["i/x"].sum() == pytest.approx(100, abs=3)


def test_a_relay_does_not_chatter_under_an_attack_that_no_forecast_knows_of(tmp_path):
    drive = {"attack": "drive", "options": {"setpoint": 0.8}}
    hijack = {"at": 250, "do": "hijack", "nodes": ["i/a"]} | drive
    scenario = outage(3600, 0, hijack, rounds=700)
    scenario.islands[0].buses[0].min_kw = 0  # so the others hold the voltage without the load
    shed = by_round(run(scenario, tmp_path), "equipment", "shed")["i/x"]
    assert shed.astype(int).diff().clip(0).sum() == 2


def test_pv_gives_only_what_its_own_section_can_take(tmp_path):
    apart = {"at": 0, "do": "line", "lines": [["i/a", "i/b"], ["i/a", "i/c"]]}
    scenario = site(b={"min_kw": -10}, c={"mppt": True}, sun=[45], events=[apart], rounds=300)
    plant = run(scenario, tmp_path).frame("plant").query("round == 299").set_index("node")
    assert (50 * plant.share * plant.voltage)["i/c"] == pytest.approx(0.85 * 10, rel=0.01)
    assert plant.voltage.max() < 1.02


@pytest.mark.parametrize("dynamics", [False, True])
def test_the_balance_agrees_with_the_lines_the_charge_and_the_sun(tmp_path, dynamics):
    battery = {"capacity_kwh": 40, "round_trip_efficiency": 0.81}
    pump = SHED | {"load_kw": 12, "load_ohm": 30, "load_a": 10}
    away = {"at": 400, "until": 500, "do": "trip", "nodes": ["i/a", "i/b"]}
    sun, grid = [0, 50, 50, 20, 0, 10], {"min_kw": -2, "generation_kw": 1}
    built = site(
        battery, grid, {"mppt": True}, pump, [away], sun, converters={"dynamics": dynamics}
    )
    done = run(built, tmp_path)
    energy, (island,) = done.verdict.islands[0].energy, built.islands
    found, volts = energy.balance, 380 * by_round(done, "plant", "voltage")
    volts["i/x"] = 380 * by_round(done, "buses", "voltage")["i/x"]
    watts = sum(
        ((volts[f"i/{line.start}"] - volts[f"i/{line.end}"]) ** 2 / ohm).sum()
        for line, ohm in zip(island.lines, true_ohms(built, island), strict=True)
    )
    came = found.pv_available + found.generated + found.imported + found.discharged
    room = {"rel": built.sensors.line_error} if dynamics else {"abs": 1e-5 * came}
    assert found.line_losses == pytest.approx(watts / 1000 * ROUND_HOURS, **room)
    assert abs(found.unaccounted) <= (0.005 if dynamics else 2e-5) * came  # as the relay is late
    assert found.pv_available == pytest.approx(sum(sun)) and found.pv_curtailed > 5
    assert found.charged - found.discharged == pytest.approx(
        40 * (energy.converters["i/a"].soc - 0.5), abs=0.01
    )
    lost = found.pv_curtailed + found.battery_losses + found.line_losses + found.unaccounted
    stored = found.charged + found.capacitors
    assert came == pytest.approx(found.served + found.exported + stored + lost)
    assert min(found.exported, found.battery_losses, found.generated, *energy.unserved_kwh.values())
    assert "PV curtailed" in done.report().read_text()


def test_what_capacitors_give_to_a_blackout_is_in_the_balance(tmp_path):
    away = {"at": 60, "do": "trip", "nodes": ["i/a", "i/b"]}
    built = site({"capacity_kwh": 40}, events=[away], rounds=150, converters={"dynamics": True})
    found = run(built, tmp_path).verdict.islands[0].energy.balance
    assert -found.capacitors > 0.05 * found.served and abs(found.unaccounted) < 0.001 * found.served
