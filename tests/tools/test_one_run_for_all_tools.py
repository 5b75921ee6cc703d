"""Every tool agrees with the verdict of one run that has many features together."""

import re
from html import unescape

import pandas as pd
import pytest
from msgspec.structs import replace

import gridsieve
from gridsieve.tools.export import export
from gridsieve.tools.study import harm

ROUNDS = 6000


def island(name, **keys):
    buses = [{"name": bus, "rating_kw": 50, "load_kw": 20} for bus in "abcde"]
    buses[0] |= {"capacity_kwh": 5}
    pairs = [[one, other] for one in "abcde" for other in "abcde" if one < other]
    lines = [
        {"from": one, "to": other, "ohm": 0.04} for one, other in zip("abcde", "bcdef", strict=True)
    ]
    return keys | {
        "name": name,
        "buses": [*buses, {"name": "f", "load_kw": 5}],
        "lines": lines,
        "meters": [{"name": "eye", "bus": "f"}],
        "links": [*pairs, *(["eye", other] for other in "ade")],
    }


@pytest.fixture(scope="module")
def done(tmp_path_factory):
    events = [
        {"at": at, "do": "load", "nodes": ["x/b"], "scale": 4.0 if at % 8 else 0.25}
        for at in range(300, 900, 4)
    ]
    events += [
        {"at": 1000, "until": 1300, "do": "limit", "nodes": ["x/d"], "max_kw": 10},
        {"at": 1100, "until": 1400, "period": 50, "duty": 0.5}
        | {"do": "hijack", "nodes": ["x/c", "y/c"], "attack": "constant", "share": 0.0},
    ]
    data = {
        "rounds": ROUNDS,
        "disk_budget_gb": 1e-4,
        "limits": {"voltage": [0.99, 1.01]},
        "island": [island("x", dynamics=True), island("y", policy="average")],
        "event": events,
    }
    folder = tmp_path_factory.mktemp("all") / "run"
    done = gridsieve.run(gridsieve.build(data), folder, engine="virtual", workers=1)
    assert done.verdict.incident_count > 300 and done.verdict.unlisted_incidents
    assert done.verdict.verifiable < 1
    return done


@pytest.fixture(scope="module")
def isolations(done):
    rows = done.frame("verdicts").query("verdict == 'hijacked'")
    return rows.groupby("observer", observed=True)["round"].min()


def test_the_api(done, isolations):
    verdict, again = done.verdict, gridsieve.open_run(done.folder).verdict
    for key in ("status", "promises", "liars", "incidents", "incident_count"):
        assert getattr(again, key) == getattr(verdict, key)
    peaks, judged = done.frame("peaks").query("round >= 200"), verdict.islands[0].harm
    volts = peaks.filter(like="voltage").to_numpy()
    assert (volts.min(), volts.max()) == pytest.approx((judged.voltage_min, judged.voltage_max))
    assert (isolations - 1100).median() == verdict.isolation_rounds.median


def test_compare(done):
    events = [event for event in done.scenario.events if event.do != "hijack"]
    calm = replace(done.scenario, events=events, disk_budget_gb=None)
    twin = gridsieve.run(calm, engine="virtual", workers=1, report=False).verdict
    compared, verdict = gridsieve.compare(done, workers=1), done.verdict
    added = (verdict.harm.unsafe_rounds - twin.harm.unsafe_rounds) / 100
    assert added and compared.added_unsafe_s == pytest.approx(added)
    words = verdict.promises.items()
    assert compared.broken == [
        name for name, word in words if word == "broken" != twin.promises[name]
    ]


def test_study(done):
    def alone(*kinds):
        events = [
            replace(event, nodes=nodes)
            for event in done.scenario.events
            if event.do in kinds and (nodes := [node for node in event.nodes if node[0] == "x"])
        ]
        return replace(done.scenario, islands=done.scenario.islands[:1], events=events)

    hit, judged = alone("load", "limit", "hijack"), done.verdict.islands[0].harm
    traced = harm.trace(hit)
    volts = traced.extremes[0]
    assert (volts.min(), volts.max()) == pytest.approx((judged.voltage_min, judged.voltage_max))
    assert traced.verdict.harm.unsafe_rounds == judged.unsafe_rounds
    assert harm.between(hit, harm.trace(alone("load", "limit")), traced).named


def test_explain(done, isolations, shell):
    said = " ".join(shell("explain", done.folder, "x/c").stdout.split())
    assert len(isolations) == 4
    for observer, round in isolations.items():
        assert f"{observer} isolated it in round {round}:" in said


def test_export(done, isolations, tmp_path):
    export(done.folder, tmp_path)
    rows = pd.read_parquet(tmp_path / "labelled.parquet")
    judged, plain = done.verdict.islands[1].harm, rows[rows.node.str.startswith("y/")]
    volts = plain.query("round >= 200").true_voltage
    assert (volts.min(), volts.max()) == pytest.approx((judged.voltage_min, judged.voltage_max))


def test_the_report(done):
    page = re.sub(r"(?s)<(script|style).*?</\1>|<[^>]*>", " ", done.report().read_text())
    words, verdict = " ".join(unescape(page).replace(",", "").split()), done.verdict
    assert f"incidents after start-up {verdict.incident_count} " in words
    assert f"summed over the islands {verdict.harm.unsafe_rounds / 100:.2f} s" in words
    for extreme in (verdict.harm.voltage_min, verdict.harm.voltage_max):
        assert f"voltage after start-up {extreme:.1%} {380 * extreme:.1f} V" in words
    assert "liars isolated 1 of 2" in words
    unsafe = sum(verdict.unsafe_incidents.values())
    assert sum(one.breaks for one in verdict.incidents) < unsafe <= verdict.incident_count
    assert f"of the {unsafe:,} incidents that break safe" in words
    assert f"{verdict.unlisted_incidents} more incidents are not listed" in words


def test_compare_says_whose_figures_lack_the_thinned_rounds(done):
    assert (
        "leave out the rounds that were thinned"
        in gridsieve.compare(done, done, workers=1).words[0]
    )
