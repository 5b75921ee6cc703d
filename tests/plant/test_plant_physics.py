"""The laws that every plant obeys, on sites that draw PV, batteries, relays, limits and events."""

import random

import numpy as np
import pytest

import gridsieve
from gridsieve.plant import Plant
from gridsieve.plant.draws import true_ohms
from gridsieve.plant.static import StaticModel
from gridsieve.scenario.conditions import conditions

SEEDS = range(24)
ROUNDS = 360  # by when capacitors and batteries are at rest
CALM_FROM = 40
HOURS = 0.01  # of a round


def drawn_site(seed, dynamics):
    """A gust, a cloud, a load step, a limit, a trip and an open line, all over by `CALM_FROM`."""
    rng = random.Random(seed)

    def load():
        other = rng.choice([{}, {}, {"load_ohm": rng.uniform(40, 99)}, {"load_a": -20}])
        return {"load_kw": rng.uniform(20, 30), **other}

    def span():
        at = rng.randrange(5, CALM_FROM - 10)
        return {"at": at, "until": rng.randrange(at + 5, CALM_FROM)}

    def series(drives, node, usual, other):
        steps = {"rounds": [0, *span().values()], "values": [usual, other, usual]}
        return {"drives": drives, "nodes": [node], "compress": 3600, **steps}

    battery = {"capacity_kwh": rng.uniform(2, 6), "initial_soc": rng.choice([0, 0.5, 1, 1])}
    relay = {"shed_below": 0.97, "shed_after_ms": 0, "reconnect_after_ms": 50}
    buses = [
        {"name": "genset", "rating_kw": 200, "min_kw": 0, **load()},
        {"name": "battery", "rating_kw": 100, **battery, **load()},
        {"name": "pv", "rating_kw": 60, "mppt": True},
        {"name": "fixed", "rating_kw": 20, "min_kw": rng.choice([0, 4]), "max_kw": 4},
        {"name": "pump", "load_kw": rng.uniform(5, 15), **rng.choice([{}, relay])},
        {"name": "wind", "generation_kw": 3},
    ]
    names = [bus["name"] for bus in buses]
    ring = zip(names, names[1:] + names[:1], strict=True)
    lines = [{"from": a, "to": b, "ohm": rng.uniform(0.03, 0.3)} for a, b in ring]
    links = [[names[at], names[(at + 1) % 4]] for at in range(4)]
    island = {"name": "i", "volts": 750, "buses": buses, "lines": lines, "links": links}
    events = [
        {"at": span()["at"], "do": "load", "island": "i", "scale": rng.uniform(0.9, 1.3)},
        {**span(), "do": "limit", "nodes": ["i/genset"], "max_kw": 150},
        {**span(), "do": "trip", "nodes": [rng.choice(["i/pv", "i/battery", "i/fixed"])]},
        {**span(), "do": "line", "lines": [["i/wind", "i/genset"]]},
    ]
    weather = [
        series("generation_kw", "i/wind", 3, rng.uniform(40, 140)),
        series("max_kw", "i/pv", rng.uniform(30, 58), rng.uniform(0, 70)),
    ]
    tables = {"island": [island | {"dynamics": dynamics}], "event": events, "series": weather}
    return gridsieve.build({"seed": seed, "rounds": ROUNDS, **tables})


class Trace:
    """By round, under setpoints that stay. The buses are in the order of `drawn_site`."""

    def __init__(self, built, model=None):
        (self.island,) = built.islands
        self.stated = conditions(built, self.island, 0, ROUNDS)
        self.ohms = np.array(true_ohms(built, self.island))
        plant, rows = Plant(built, self.island, model), []
        for round in range(ROUNDS):
            plant.step(round)
            rows.append([*plant.voltage, *plant.bus_voltage, *plant.share, *plant.equipment])
        self.voltage, self.share, equipment = np.split(np.array(rows), [6, 10], axis=1)
        self.kw = self.voltage[:, :4] * self.share * self.island.base_kw
        self.soc, self.shed = equipment[:, 0], equipment[:, -1] > 0


@pytest.fixture(scope="module", params=SEEDS)
def traces(request):
    return [Trace(drawn_site(request.param, dynamics)) for dynamics in (False, True)]


def test_the_converters_give_what_the_loads_and_the_lines_take(traces):
    """Capacitors and inductors hold some of it for a while, so dynamics balance only at rest."""
    for trace, rounds in zip(traces, (slice(None), slice(-1, None)), strict=True):
        voltage, (power, current, resistance) = trace.voltage, trace.stated[:3]
        left = ((1.5 - voltage) / 0.2).clip(0, 1)  # of generation
        used = power * np.where(power < 0, left * np.maximum(voltage / 1.3, 1), 1)
        used += current * voltage * np.where(current < 0, left, 1) + resistance * voltage**2
        used[trace.shed, 4] = 0
        drops = 750 * (voltage - np.roll(voltage, -1, axis=1)) * trace.stated.line_closed
        used += drops**2 / trace.ohms / 1000
        assert trace.kw.sum(axis=1)[rounds] == pytest.approx(used.sum(axis=1)[rounds], abs=0.01)


def test_pv_gives_no_more_than_the_sun_has(traces):
    for trace in traces:
        assert (trace.kw[:, 2] <= 60 * trace.stated.max_share[:, 2] + 1e-9).all()
        assert 0 <= trace.share[:, 2].min() <= trace.share[:, 2].max() <= 1


def test_a_battery_gives_what_its_charge_falls_by(traces):
    """Its limit is a current, which goes by the voltage of the round before."""
    for trace in traces:
        bus, kw, one_way = trace.island.buses[1], trace.kw[:, 1], 0.9**0.5
        drawn_kwh = np.where(kw > 0, kw / one_way, kw * one_way) * HOURS
        fall_kwh = -np.diff(trace.soc, prepend=bus.initial_soc) * bus.capacity_kwh
        rise = np.diff(np.log(trace.voltage[:, 1]), prepend=0).clip(0)
        assert (abs(drawn_kwh - fall_kwh) <= abs(drawn_kwh) * rise + 1e-6).all()


def test_both_plants_come_to_rest_at_one_point_near_nominal(traces):
    settled, dynamic = traces
    assert settled.voltage[-1] == pytest.approx(1, abs=0.05)
    assert dynamic.voltage[-1] == pytest.approx(settled.voltage[-1], abs=1e-3)


@pytest.mark.parametrize("seed", SEEDS[:6])
def test_a_model_that_knows_only_currents_comes_to_rest_there_too(seed):
    built = drawn_site(seed, False)
    model = StaticModel(built, built.islands[0])
    model.tracks_power, model.circuit.tracking[2] = False, 0.0
    assert Trace(built, model).kw[-1] == pytest.approx(Trace(built).kw[-1], abs=0.1)


@pytest.mark.parametrize("dynamics", [False, True])
@pytest.mark.parametrize("forced", [{"rating_kw": 50, "min_kw": 38, "max_kw": 38}, {"load_a": -45}])
def test_a_swell_ends_although_a_forced_current_gives_more_in_it(forced, dynamics):
    buses = [
        {"name": "a", "rating_kw": 100, "min_kw": 0, "load_kw": 50},
        {"name": "b", "rating_kw": 60, "mppt": True},
        {"name": "c", **forced},
    ]
    lines = [{"from": "a", "to": far, "ohm": 0.05} for far in "bc"]
    island = {"volts": 750, "buses": buses, "lines": lines, "links": [["a", "b"]]}
    built = gridsieve.build({"island": [island | {"dynamics": dynamics}]})
    plant = Plant(built, built.islands[0])
    for round in range(200):
        plant.setpoints[0] = 1.32 if 5 <= round < 20 else 1.0
        plant.step(round)
    assert plant.voltage[0] == pytest.approx(1, abs=0.01)
