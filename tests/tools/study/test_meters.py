"""Nodes without a converter: what they witness, and what they must not count toward."""

import tomllib

import numpy as np
import pytest
from site_rigs import CONVERTERS, hijack, metered, tables

from gridsieve import api
from gridsieve.errors import InputError
from gridsieve.tools import check


def run(data, tmp_path, **options):
    return api.run(data, tmp_path / "run", engine="virtual", workers=1, report=False, **options)


def by_node(done, column):
    rows = done.table("plant")
    return rows[column].to_numpy().reshape(-1, done.verdict.controllers)


def false_voltage(node, size):
    return hijack(node, "byzantine", options={"first": {"voltage": size}})


@pytest.mark.parametrize("size", [0.01, -0.01])
@pytest.mark.parametrize("node", CONVERTERS)
def test_what_check_suggests_names_a_false_signed_voltage(tmp_path, node, size):
    verdict = run(metered(false_voltage(node, size)), tmp_path).verdict
    assert [liar.fate for liar in verdict.liars] == ["left_out"]
    assert (verdict.status, verdict.false_alarms) == ("held", 0)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="line_error and the voltmeters' errors can explain it",
)
def test_the_same_lie_is_named_behind_a_long_line(tmp_path):
    data = metered(false_voltage("battery", 0.01), seed=2)
    data["island"][0]["lines"][0]["ohm"] = 0.1
    assert [liar.fate for liar in run(data, tmp_path).verdict.liars] == ["left_out"]


def test_without_meters_the_same_lie_goes_unnoticed(tmp_path):
    verdict = run(tables(false_voltage("battery", 0.01)), tmp_path).verdict
    assert [liar.fate for liar in verdict.liars] == ["unnoticed"]


@pytest.mark.parametrize("f", [1, 2])
def test_check_is_content_with_its_own_suggestion(f):
    analysis = check.analyse(api.build(metered(control={"f": f})))
    (island,) = analysis.islands
    assert (island.meters, island.witnesses) == (2 * (f + 1), None)
    assert island.largest_f >= f
    assert island.stability.radius < 1
    assert "at 4 of 4" in check.describe(analysis)


def test_the_suggestion_can_be_pasted():
    words = check.describe(check.analyse(api.build(tables())))
    (meters,) = (line.partition("meters: ")[2] for line in words.splitlines() if "meters: " in line)
    assert tomllib.loads(f"m = [{meters}]")["m"] == metered()["island"][0]["meters"]


@pytest.mark.parametrize("policy", ["screened", "average"])
def test_meters_count_toward_neither_the_mean_nor_the_shares(tmp_path, policy):
    """Six meters, which outnumber the converters, sit at a bus that sags by 0.03."""
    data = tables(control={"policy": policy})
    (island,) = data["island"]
    island["buses"].append({"name": "far", "load_kw": 40})
    island["lines"].append({"from": "south", "to": "far", "ohm": 0.35})
    island["meters"] = [{"name": f"m{n}", "bus": "far"} for n in range(6)]
    island["links"] += [[f"m{n}", CONVERTERS[(n + k) % 4]] for n in range(6) for k in (0, 1)]
    done = run(data, tmp_path)
    voltage, share = (by_node(done, name)[-50:].mean(axis=0) for name in ("voltage", "share"))
    assert voltage[4:].max() < 0.975
    assert abs(voltage[:4].mean() - 1) < 0.003
    assert np.ptp(share[:3]) < 0.02 and not share[4:].any()
    assert set(done.table("buses")["bus"].to_pylist()) == {"q/north", "q/south", "q/far"}
    if policy == "screened":
        assert done.verdict.promises["agreement"] == done.verdict.promises["range"] == "held"
        assert done.verdict.harm.voltage_min_bus == "q/far"


def test_meters_count_toward_the_majority(tmp_path):
    """Half of the converters lie. Without meters, that would leave the assumptions."""
    lie = {"first": {"share": 1.5, "est_share": 0.3}}
    both = hijack("diesel", "byzantine", options=lie) | {"nodes": ["q/diesel", "q/roof"]}
    verdict = run(metered(both, control={"f": 2}, rounds=600), tmp_path).verdict
    assert verdict.islands[0].assumptions_left == []
    assert verdict.promises["agreement"] == verdict.promises["range"] == "held"


def test_a_hijacked_meter_is_isolated_explained_and_drawn(shell):
    api.save(api.build(metered(hijack("north_meter1", "constant", share=0.0))), shell.folder / "s")
    shell("run", "s", "--engine", "virtual", "--out", "run")
    assert "isolated it in round 231" in shell("explain", "run", "q/north_meter1").stdout
    assert (shell.folder / "run" / "report.html").exists()
    shell("compare", "run")


def test_a_meter_with_a_dead_voltmeter_is_faulty(shell):
    dead = {"at": 230, "do": "sensor", "sensor": "voltage", "fault": "dead"}
    api.save(api.build(metered(dead | {"nodes": ["q/south_meter1"]})), shell.folder / "s")
    shell("run", "s", "--engine", "virtual", "--out", "run", "--no-report")
    words = " ".join(shell("explain", "run", "q/south_meter1").stdout.split())
    assert "faulty" in words and "A meter doubts a voltage" in words and "droop" not in words


@pytest.mark.serial
def test_meters_run_live(tmp_path):
    lie = hijack("battery", "constant", share=0.0) | {"at": 60}
    done = api.run(metered(lie, rounds=150), tmp_path / "run", report=False)
    rows = done.table("verdicts").to_pylist()
    accusers = {row["observer"] for row in rows if row["verdict"] == "hijacked"}
    assert {"q/north_meter1", "q/north_meter2"} <= accusers
    assert done.verdict.false_isolations == done.verdict.false_alarms == 0


def test_a_trip_is_drawn_among_the_converters():
    drawn = {"at": 1, "island": "q", "count": 4}
    (event,) = api.build(metered(drawn | {"do": "trip"})).events
    assert sorted(event.nodes) == sorted(f"q/{name}" for name in CONVERTERS)


@pytest.mark.parametrize(
    "meter, event, cause",
    [
        ({"name": "m", "bus": "roof"}, None, "has a converter"),
        ({"name": "m", "bus": "nort"}, None, "north"),
        ({"name": "north", "bus": "north"}, None, "already the name"),
        ({"name": "a/b", "bus": "north"}, None, "cannot name a folder"),
        (None, {"do": "trip"}, "is a meter"),
        (None, {"do": "load", "scale": 2}, "is a meter"),
        (None, {"do": "sensor", "sensor": "current", "fault": "dead"}, "no current sensor"),
    ],
)
def test_a_wrong_meter_is_refused(meter, event, cause):
    data = tables(*[event | {"at": 1, "nodes": ["q/m"]}] if event else [])
    data["island"][0]["meters"] = [meter or {"name": "m", "bus": "north"}]
    with pytest.raises(InputError, match=cause):
        api.build(data)
