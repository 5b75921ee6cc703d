"""The report says only what the tables and the verdict say."""

import re
import shutil
from html import unescape
from pathlib import Path
from xml.etree import ElementTree

import pytest
from msgspec import structs
from playwright.sync_api import expect
from report_rigs import HIJACK, LIAR, copy, island, run

from gridsieve import api
from gridsieve.scenario import extended, read_event

SURGE = {"at": 220, "do": "load", "island": "isle", "count": 6, "scale": 2.6}


def words_of(result) -> str:
    page = re.sub(r"(?s)<(script|style).*?</\1>|<[^>]*>", " ", result.report().read_text())
    return " ".join(unescape(page).split())


@pytest.fixture(scope="module")
def long(tmp_path_factory):
    """Its charts merge three rounds."""
    spike = {"do": "load", "nodes": ["isle/c"]}
    events = spike | {"at": 7003, "scale": 8}, spike | {"at": 7005, "scale": 1}
    return run(
        tmp_path_factory.mktemp("long") / "run", *events, HIJACK | {"at": 8005}, rounds=12288
    )


def test_a_long_run_draws_an_isolation_in_its_own_round(long):
    first = long.frame("verdicts").query("verdict == 'hijacked'")["round"].min()
    for figure, data in (("timeline", "worst"), ("links", "held")):
        spans = long.figure(figure).spec["datasets"][data]
        assert min(one["round"] for one in spans if one["verdict"] == "hijacked") == first


def test_a_reading_in_merged_rounds_is_of_the_round_that_it_names(long, visit):
    page = visit(long.report())
    page.locator("[name=node]").select_option("isle/c")
    shares = long.frame("plant").query("node == 'isle/c'").set_index("round").share
    for now in range(7000, 7010):
        page.locator("[name=now]").fill(str(now))
        text = page.locator(".side output").inner_text().replace(",", "")
        percent, named = re.search(r"(\d+)% of rating(?: in round (\d+))?", text).groups()
        assert int(percent) == pytest.approx(100 * shares[int(named or now)], abs=2)


def test_the_gravest_incident_comes_before_the_fleet(tmp_path):
    lie = HIJACK | {"at": 210, "share": 1.5, "voltage": 0.8}
    result = run(tmp_path / "run", lie, rounds=500, control={"policy": "average"})
    breaking = [one for one in result.verdict.incidents if one.breaks]
    gravest = min(breaking, key=lambda one: (bool(one.cause), -one.seconds))
    top = words_of(result).partition(" Fleet ")[0]
    assert f"The gravest incident {gravest.node}" in top


def test_a_failed_gate_is_the_headline(tmp_path):
    result = run(tmp_path / "run", expect={"at_least": {"false_isolations": 1}})
    assert result.verdict.exit_code == 4
    assert '<header class="is-broken">' in result.report().read_text()
    assert "The gate failed, though no promise broke" in words_of(result)
    (unmet,) = (one for one in result.verdict.gate.expectations if not one.met)
    assert f"Not met: expected {unmet.wanted}" in words_of(result)


@pytest.mark.parametrize("lost", ["verdicts.parquet", "plant.parquet/00001.parquet"])
def test_a_damaged_run_gets_no_figures(attacked, tmp_path, lost):
    folder = copy(attacked, tmp_path)
    (folder / lost).unlink()
    words = words_of(api.open_run(folder))
    assert "gives no figures" in words
    assert not re.search("incidents|not noticed|liars isolated|not isolated", words)


def test_extremes_say_when_they_were_taken_and_that_a_current_has_no_sign(attacked):
    assert re.search(r"greatest share after start-up, \S+ \S+ A in or out", words_of(attacked))


def test_every_broken_island_lists_its_broken_promises(tmp_path):
    names = [f"isle-{number}" for number in range(4)]
    lies = [
        HIJACK | {"at": 210 + 100 * number, "nodes": [f"{name}/a"], "share": 1.5}
        for number, name in enumerate(names)
    ]
    fleet = [island(name) for name in names]
    result = run(tmp_path / "run", *lies, rounds=600, islands=fleet, control={"policy": "average"})
    assert all(one.island != names[-1] for one in result.verdict.findings["range"].violations)
    words = words_of(result)
    for one in result.verdict.islands:
        for promise in (name for name, status in one.promises.items() if status == "broken"):
            assert f"{promise} , {one.name}" in words
    assert "summary.json has them all" not in words.partition("Broken promises")[2][:3000]


def test_a_span_outside_the_assumptions_ends_with_its_last_round(tmp_path):
    result = run(tmp_path / "run", SURGE)
    left = result.verdict.islands[0].assumptions_left[0]
    assert f"Rounds {left.start} to {left.until - 1}:" in words_of(result)


def test_long_names_are_shortened_between_characters_and_stay_apart(tmp_path):
    buses = [
        "battery_north",
        "battery_south",
        *(f"{'a' * n}\U0001f50b\U0001f50b east" for n in (1, 3, 6, 8)),
    ]
    crash = {"at": 5, "until": 9, "do": "pause", "island": "isle", "count": 6}
    run(tmp_path / "run", crash, rounds=20, islands=[island(buses=buses)]).report(tmp_path)
    for figure in ("links", "timeline"):
        texts = ElementTree.parse(tmp_path / f"isle-{figure}.svg").getroot().itertext()
        assert len({text for text in texts if text.startswith("b") and "\u2026" in text}) == 2


def test_a_narrow_page_keeps_its_keys_and_a_link_works_twice(attacked, visit):
    page = visit(attacked.report())
    page.set_viewport_size({"width": 390, "height": 800})
    page.wait_for_function(
        """() => {
          const canvas = document.querySelector(".charts canvas");
          return canvas && canvas.clientWidth <= document.querySelector(".plots").clientWidth + 12;
        }""",
        timeout=20_000,
    )
    for _ in range(2):
        page.locator("#liars a").click()
        expect(page.locator(".side output")).to_contain_text(f"round 60 {LIAR}")
        page.locator("[name=now]").fill("100")


def test_reinstating_one_of_two_liars_counts_the_other_once(tmp_path):
    both = HIJACK | {"nodes": [LIAR, "isle/c"]}
    scenario = api.build({"rounds": 300, "island": [island(buses="abcdefghij")], "event": [both]})
    clean = read_event(f'{{do = "reinstate", nodes = ["{LIAR}"]}}', scenario, 150)
    result = api.run(extended(scenario, clean), tmp_path / "run", engine="virtual", workers=1)
    assert [(liar.node, liar.first_lie) for liar in result.verdict.liars] == [
        (LIAR, 60),
        ("isle/c", 60),
    ]
    assert "liars isolated 2 of 2" in words_of(result)


def test_a_stopped_run_of_format_1_is_not_called_damaged(tmp_path):
    folder = shutil.copytree(Path(__file__).parents[1] / "formats/run-1", tmp_path / "old")
    stopped = ["the run stopped after 200 of 300 rounds"]
    verdict = structs.replace(api.open_run(folder).verdict, inconclusive=stopped)
    assert verdict.damage == []
    (folder / "verdicts.parquet").unlink()
    assert api.open_run(folder).verdict.damage == ["verdicts.parquet is missing"]


def test_a_false_isolation_is_no_altered_evidence(tmp_path):
    plan = api.load("cascade", overrides={"control.policy": "threshold", "rounds": 500})
    result = api.run(plan, tmp_path / "run", engine="virtual", report=False)
    assert result.verdict.false_isolations
    assert "Evidence was altered" not in words_of(result)
