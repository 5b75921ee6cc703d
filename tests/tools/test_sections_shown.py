"""What the report, the live page and `check` say of a ship whose tie opens and closes."""

import numpy as np
import pytest
from page_rigs import of_segment
from playwright.sync_api import expect

import gridsieve
from gridsieve import check
from gridsieve.plant.draws import true_ohms
from gridsieve.records import log
from gridsieve.tools.archive import Archive
from gridsieve.tools.report.section import Drawing
from gridsieve.tools.watch.fleet import FleetView

TIE, FEEDER = [["s/port", "s/stbd"]], [["s/stbd", "s/pump"]]
SPLIT = {"at": 250, "until": 500, "do": "line", "lines": TIE}
DARK = {"at": 300, "until": 400, "do": "line", "lines": FEEDER}


def watched(scenario, frames):
    fleet = FleetView(scenario)
    for frame in frames[:]:
        fleet.take(of_segment(scenario, log.decode(frame)))
    return fleet


def ship(*events, aft_kw=150, tie=(), rounds=560, **tables):
    """The converters `a`, `b` and `c` feed one switchboard, and `d` and `e` the other."""
    buses = [{"name": "port", "load_kw": 30}, {"name": "stbd", "load_kw": aft_kw}]
    buses += [{"name": "pump", "load_kw": 20, "shed_below": 0.5}]
    buses += [{"name": name, "rating_kw": 100} for name in "abcde"]
    lines = [{"from": "port", "to": "stbd", "ohm": 0.02, **dict(tie)}]
    lines += [{"from": "stbd", "to": "pump", "ohm": 0.05}]
    lines += [{"from": one, "to": "port" if one < "d" else "stbd", "ohm": 0.02} for one in "abcde"]
    links = [[a, b] for a in "abcde" for b in "abcde" if a < b]
    island = {"name": "s", "volts": 1000, "buses": buses, "lines": lines, "links": links}
    return gridsieve.build({"rounds": rounds, "island": [island], "event": list(events), **tables})


@pytest.fixture(scope="module", params=[False, True], ids=["static", "dynamics"])
def sailed(request):
    """The run, and the segments of its log."""
    frames, encode = [], log.encode
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
        scenario = ship(SPLIT, DARK, converters={"dynamics": request.param})
        return gridsieve.run(scenario, engine="virtual", workers=1), frames


def drawing(run):
    archive = Archive(run.folder)
    return Drawing([(archive.cases([])[0], archive.island("s"))])


def test_a_reclosing_has_the_voltage_across_it_and_the_current_of_ohms_law(sailed):
    run, _ = sailed
    volts = 1000 * run.frame("buses").pivot(index="round", columns="bus", values="voltage")
    across = volts["s/port"] - volts["s/stbd"]
    amperes = across[500:510] / true_ohms(run.scenario, run.scenario.islands[0])[0]
    feeder, tie = drawing(run).reclosings
    assert (feeder.round, feeder.volts) == (
        400,
        pytest.approx(volts["s/stbd"][399] - volts["s/pump"][399]),
    )
    assert (tie.round, tie.start, tie.end) == (500, "port", "stbd")
    assert tie.volts == pytest.approx(across[499])
    assert tie.amperes == pytest.approx(amperes[amperes.abs().idxmax()], rel=0.03)
    assert tie.amperes > 10 and tie.words.endswith("toward stbd")


def test_the_report_draws_the_sections_of_each_round(sailed, visit):
    run, _ = sailed
    page = visit(run.report())
    dotted, grey = (
        page.locator(f".ring .role-mark path[{look}]")
        for look in ("stroke-dasharray='2,5'", "stroke='#f3d9a0'")
    )
    for round, opened, tinted in ((249, 0, 0), (250, 1, 3), (350, 2, 3), (500, 0, 0)):
        page.locator("[name=now]").fill(str(round))
        expect(dotted).to_have_count(opened)
        expect(grey).to_have_count(tinted)
    expect(page.locator(".words")).to_contain_text("Dead: s/pump, in rounds 300 to 399")
    expect(page.locator(".words")).to_contain_text(drawing(run).reclosings[1].words)


def test_a_dead_bus_is_named_and_neither_flattens_a_chart_nor_raises_an_alarm(monkeypatch):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    scenario = ship(DARK)
    scenario.islands[0].buses[2].shed_below = None
    run = gridsieve.run(scenario, engine="virtual", workers=1)
    assert run.frame("buses").voltage.min() < 0.1 and not run.verdict.incidents
    fleet = watched(run.scenario, frames)
    news, drawn = fleet.news("s", ""), run.figure("grid").spec["datasets"]
    assert {item.kind for item in news["items"]} == {"event"} and not drawn["voltage_outside"]
    for rows in (drawn, news["island"]["rows"]):
        assert min(np.nanmin(line["value"]) for line in rows["voltage"]) > 0.9
    page = run.report().read_text()
    assert "leave out the voltages of dead sections" in page and "a dead section" in page


def test_the_live_page_tells_the_same(sailed):
    run, frames = sailed
    fleet = watched(run.scenario, frames)
    told = [(one.round, one.words) for one in fleet.news("s", "")["items"] if "closed" in one.words]
    assert [round for round, _ in told] == [500, 400]
    assert told[0][1] == drawing(run).reclosings[1].words
    island = fleet.island_of("s/a")
    for round, words, states in ((260, "2 sections", 3), (350, "3 sections, 1 dead", 3)):
        island.advance(round, [])
        assert island.tile().words.endswith(words)
        assert len({wire["state"] for wire in island.view("")["rows"]["wiring"]}) == states
    island.advance(520, [])
    assert island.view("")["rows"]["wiring"] == []


def test_the_live_page_shows_a_line_that_its_relay_has_opened(monkeypatch):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    surge = {"at": 300, "do": "load", "nodes": ["s/stbd"], "scale": 1.6}
    ease, restore = surge | {"at": 380, "scale": 1}, {"at": 450, "do": "restore", "lines": TIE}
    scenario = ship(surge, ease, restore, aft_kw=100, tie={"max_a": 80})
    run = gridsieve.run(scenario, engine="virtual", workers=1)
    (trip,) = run.verdict.islands[0].trips
    fleet = watched(run.scenario, frames)
    island = fleet.island_of("s/a")
    for round, is_open in ((trip.round, False), (trip.round + 1, True), (450, True), (451, False)):
        island.advance(round, [])
        drawn = {wire["half"]: wire["state"] for wire in island.view("")["rows"]["wiring"]}
        assert (drawn.get(0) == "open") == island.tile().words.endswith("2 sections") == is_open
    told = [one.words for one in fleet.news("s", "")["items"] if "closed" in one.words]
    assert told == [one.words for one in drawing(run).reclosings] != []


def test_check_says_which_sections_can_carry_their_load():
    surge = {"at": 450, "do": "load", "nodes": ["s/stbd"], "scale": 1.4}
    analysis = check.analyse(ship(SPLIT, DARK, surge))
    (found,), words = analysis.islands, check.describe(analysis)
    two, three = found.openings
    assert [(one.carries, one.round) for one in two.sections] == [(True, 250), (False, 450)]
    assert two.sections[1].share == pytest.approx(1.15, abs=0.01)
    assert [(one.carries, one.dead) for one in three.sections] == [
        *[(True, False)] * 2,
        (False, True),
    ]
    assert "CANNOT safely carry its 230.0 kW in round 450" in words
    assert "The section of s/pump is DEAD" in words and "watcher" not in words


def test_check_tells_of_openings_in_the_order_of_time():
    words = check.describe(check.analyse(ship(SPLIT, DARK)))
    assert words.index("From round 250, opening") < words.index("From round 300, opening")


def test_a_dead_section_does_not_make_the_loop_unstable():
    (found,) = check.analyse(ship(DARK | {"at": 0})).islands
    assert found.stability.radius < 1 and not found.stability.amiss
    assert np.all([one.carries != one.dead for one in found.openings[0].sections])


def test_check_names_a_breaker_that_too_few_nodes_see():
    analysis = check.analyse(ship(SPLIT, tie={"watchers": ["a", "d"]}))
    assert analysis.islands[0].openings[0].poorly_seen == [("s/port", "s/stbd", 2)]
    assert "s/port to s/stbd has 2 watchers. It takes 3" in check.describe(analysis)
