"""A source at each end of a row of buses: a, P, Q and b."""

import pytest

from gridsieve import scenario
from gridsieve.plant import Plant
from gridsieve.plant.steady import SteadyState
from gridsieve.scenario.schedule import Schedule


def row(*events, q_kw=10):
    buses = [{"name": name, "rating_kw": 40} for name in "ab"]
    buses += [{"name": "P", "load_kw": 20}, {"name": "Q", "load_kw": q_kw}]
    lines = [{"from": a, "to": b, "ohm": 0.01} for a, b in ("aP", "PQ", "Qb")]
    island = {"name": "i", "buses": buses, "lines": lines, "links": [["a", "b"]]}
    return scenario.from_dict({"island": [island], "event": events})


def opening(at, until, *pairs):
    lines = [[f"i/{a}", f"i/{b}"] for a, b in pairs]
    return {"at": at, "until": until, "do": "line", "lines": lines}


def steps(built, rounds):
    plant = Plant(built, built.islands[0])
    for round in range(rounds):
        plant.step(round)
        yield plant


@pytest.mark.parametrize("q_kw", [0, 10])
def test_a_bus_without_a_source_is_at_zero_with_or_without_a_load(q_kw):
    built = row(opening(1, 3, "PQ", "Qb"), q_kw=q_kw)
    before, dead, still, after = [plant.bus_voltage[1] for plant in steps(built, 4)]
    assert dead == still == 0 and after == pytest.approx(before) and before > 0.95


@pytest.mark.parametrize(
    ("fault", "reads"), [("stuck", [0, 0, 0, 0, 2, 0]), ("dead", [0, 7, 7, 7, 2, 0])]
)
def test_a_broken_contact_hits_one_node_until_it_is_mended(fault, reads):
    broken = {"at": 1, "until": 4, "do": "sensor", "sensor": "contact", "nodes": ["i/a"]}
    built = row(opening(2, 5, "PQ"), broken | {"fault": fault})
    found = [(plant.sample(0).opened, plant.sample(1).opened) for plant in steps(built, 6)]
    assert found == list(zip(reads, [0, 0, 2, 2, 2, 0], strict=True))


def test_the_steady_state_is_that_of_each_section():
    built = row(opening(0, 9, "PQ"))
    (island,) = built.islands
    schedule = Schedule(built, island)
    schedule.advance(0)
    state = SteadyState(island, [0.01] * 3, schedule)
    assert state.find() == pytest.approx(0.5, abs=0.002)
    assert list(state.circuit.share) == pytest.approx([0.5, 0.25], abs=0.002)
    assert list(state.circuit.voltage)[:2] == pytest.approx([1, 1])
