"""The relay that disconnects an isolated converter, and the story that `blackout` tells."""

import pandas as pd
import pytest
from test_plant_protection import run

import gridsieve
from gridsieve.engine.node import outfit
from gridsieve.engine.node.cut_out import CutOut
from gridsieve.errors import InputError
from gridsieve.plant import Plant
from gridsieve.plant.protection import DISCONNECT
from gridsieve.tools import summary
from gridsieve.tools.explain import explain
from gridsieve.tools.export import export

LIAR, NEIGHBORS = "i/0", ["i/1", "i/2", "i/3"]


def site(*events, after_ms=50, **tables):
    """Five converters. 0 is linked to 1, 2 and 3, and the others all to each other."""
    names = "01234"
    island = {
        "name": "i",
        "buses": [{"name": name, "rating_kw": 50, "load_kw": 20} for name in names],
        "lines": [{"from": a, "to": b, "ohm": 0.02} for a, b in zip(names, "12340", strict=True)],
        "links": [[a, b] for a in names for b in names if a < b and a + b != "04"],
    }
    if after_ms is not None:
        island["trip_isolated_after_ms"] = after_ms
    return gridsieve.build({"island": [island], "event": list(events), "rounds": 560, **tables})


def hijack(attack="constant", nodes=(LIAR,), **keys):
    keys |= {"share": 1.5} if attack == "constant" else {}
    return {"at": 250, "do": "hijack", "nodes": list(nodes), "attack": attack, **keys}


def cut_out(verdict):
    return [(trip.bus, trip.round, trip.until) for trip in verdict.trips]


@pytest.mark.parametrize("attack", ["constant", "garbage"])
def test_it_opens_on_time_whatever_the_liar_sends(tmp_path, attack):
    done = run(site(hijack(attack)), tmp_path)
    verdict, marks = done.verdict, done.frame("verdicts").query("verdict == 'hijacked'")
    second = sorted(marks.query("subject == @LIAR and observer in @NEIGHBORS")["round"])[1]
    ((bus, round, _),) = cut_out(verdict)
    assert bus == LIAR and 7 <= round - second <= 9  # a hop, its five rounds, and the wire
    assert verdict.liars[0].rounds_to_disconnection == round - verdict.liars[0].first_lie
    share = done.frame("plant").query("node == @LIAR").set_index("round")["share"]
    assert share[round - 1] > 0.1 and not share[round:].any()
    assert verdict.promises["agreement"] == verdict.status == "held"
    assert f"has been cut out since round {round}" in explain(done.folder, LIAR).text


def test_without_it_the_converter_stays_and_explain_says_what_it_gives(tmp_path):
    done = run(site(hijack(), after_ms=None), tmp_path)
    share = done.frame("plant").query("node == @LIAR")["share"].iloc[-1]
    assert not done.verdict.trips and done.verdict.liars[0].rounds_to_disconnection is None
    assert f"its converter gave {share * 50_000 / 380:.0f} A" in explain(done.folder, LIAR).text


def test_it_acts_only_on_records_that_reach_it(tmp_path):
    deaf = {"at": 240, "until": 400, "do": "cut", "nodes": [*NEIGHBORS, "i/4"], "one_way": True}
    verdict = run(site(hijack(), deaf), tmp_path).verdict
    assert verdict.liars[0].rounds_to_isolation < 5 and 405 <= verdict.trips[0].round <= 410


def test_a_reinstatement_reconnects_it_until_it_lies_again(tmp_path):
    order = {"at": 320, "do": "reinstate", "nodes": [LIAR]}
    done = run(site(hijack(until=300), order, hijack(at=540)), tmp_path)
    first, second = cut_out(done.verdict)
    assert first[2] == 320 and 545 < second[1] < 555 and second[2] is None
    share = done.frame("plant").query("round == 530").set_index("node")["share"]
    assert share[LIAR] == pytest.approx(share["i/4"], abs=0.02) and done.verdict.status == "held"
    assert all(5 < liar.rounds_to_disconnection < 15 for liar in done.verdict.liars)


def test_only_over_f_slanderers_can_cut_an_honest_converter_out(tmp_path):
    alone = run(site(hijack("frame", ["i/1"])), tmp_path / "one").verdict
    assert {trip.bus for trip in alone.trips} <= {"i/1"} and alone.promises["safe"] == "held"
    both = run(site(hijack("frame", ["i/1", "i/2"])), tmp_path / "two").verdict
    assert any(trip.bus not in ("i/1", "i/2") and trip.preventable for trip in both.trips)
    assert both.promises["safe"] == "broken"


def test_no_setpoint_of_malware_passes_for_its_command():
    relay = CutOut(outfit.kits(site(), bytes(32))[0], 0.0)
    assert [relay.command(5, setpoint) for setpoint in (1.02, 2 * DISCONNECT)] == [1.02, 0]


def test_a_command_from_before_a_reinstatement_does_nothing_and_a_trip_outlasts_its_plant():
    built = site(hijack(at=1, until=5), {"at": 10, "do": "reinstate", "nodes": [LIAR]})
    (island,) = built.islands
    plant = Plant(built, island)
    for round, generation, is_off in ((8, 0, True), (10, 0, False), (12, 0, False), (13, 11, True)):
        plant.setpoints[0] = DISCONNECT - generation
        assert plant.step(round) and (plant.share[0] == 0) == is_off and plant.followed[0] == 1
    again = Plant(built, island)
    again.restore(13, plant.save())
    assert again.step(50) and again.share[0] == 0 and again.share[1] > 0.4


def test_a_reinstated_converter_does_not_return_on_the_malwares_setpoint():
    built = site(hijack(at=1, until=5), {"at": 10, "do": "reinstate", "nodes": [LIAR]})
    plant = Plant(built, built.islands[0])
    for round, command in enumerate([1.5] * 3 + [DISCONNECT] * 8):
        plant.setpoints[0] = command
        plant.step(round)
    assert plant.followed[0] == 1 and 0 < plant.share[0] < 0.5


def test_the_exported_readings_have_the_lines_currents_after_it(tmp_path):
    done = run(site(hijack(), rounds=300), tmp_path)
    export(done.folder, tmp_path / "set")
    rows = pd.read_parquet(tmp_path / "set" / "readings.parquet")
    assert done.verdict.trips and rows["current_pu"].notna().all()


def test_a_bad_delay_is_refused():
    with pytest.raises(InputError, match="trip_isolated_after_ms"):
        site(after_ms=-1)


def test_under_averaging_the_bundled_lie_blacks_the_town_out(tmp_path):
    verdict = run(gridsieve.load("blackout", policy="average"), tmp_path).verdict
    parts = ["port/school", "port/clinic", "port/plant to port/school"]
    assert [trip.part for trip in verdict.trips if trip.preventable] == parts
    assert "Dead: port/school, port/clinic, port/homes" in summary.headline(verdict)


def test_under_screening_only_its_liar_goes(tmp_path):
    verdict = run(gridsieve.load("blackout"), tmp_path).verdict
    assert [trip.part for trip in verdict.trips] == ["port/crane (cut-out)"]
    assert verdict.status == "held" and not summary.unserved_kwh(verdict)
