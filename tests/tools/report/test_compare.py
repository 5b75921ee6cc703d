import json
import shutil
from pathlib import Path

import pandas as pd
import pytest
from msgspec import structs
from report_rigs import HIJACK, LIAR, copy, edit_table, island, run

import gridsieve
from gridsieve import api
from gridsieve import scenario as scenarios
from gridsieve.engine.progress import Silent
from gridsieve.runfolder import manifest
from gridsieve.tools.charts import pages

LIE = HIJACK | {"at": 210, "attack": "offset", "share": 0.3}
NOISE = {"at": 20, "until": 60, "do": "sensor", "sensor": "current", "fault": "noise", "size": 0.1}
FLEET = {
    "rounds": 400,
    "control": {"policy": "average"},
    "network": {"loss": 0.05},
    "island": [island("calm"), island()],
    "event": [LIE, NOISE | {"nodes": ["calm/b"]}],
}


@pytest.fixture(scope="module")
def compared(tmp_path_factory):
    return gridsieve.compare(FLEET, out=tmp_path_factory.mktemp("compare"), workers=1)


def test_the_harm_is_the_difference_between_the_two_plants(compared):
    attacked, twin = (gridsieve.open_run(side.folder) for side in compared.runs)
    assert [event.do for event in twin.scenario.events] == ["sensor"]
    one, other = (each.frame("plant").set_index(["round", "node"]) for each in (attacked, twin))
    difference = one - other
    assert not difference.query("round < 210 or node.str.startswith('calm')").any(axis=None)
    where = difference.share.drop("isle/a", level="node").abs().idxmax()
    assert (compared.current.round, compared.current.node) == where
    assert compared.current.real == pytest.approx(difference.share[where] * 50e3 / 380)
    assert abs(compared.voltage.real) == pytest.approx(380 * difference.voltage.abs().max())
    assert abs(compared.voltage.real) > 0.5 and "caught" in compared.broken
    assert [(each.name, each.size > 0) for each in compared.islands] == [
        ("isle", True),
        ("calm", False),
    ]


def test_the_page_zooms_both_runs_together(compared, visit):
    page = visit(compared.page)
    page.locator("[name=node]").select_option("isle/b")
    readings = page.locator(".side output").all_inner_texts()
    assert len(set(readings)) == 2 and all("isle/b" in reading for reading in readings)
    page.evaluate("location.hash = '0//210'")
    spans = "[...document.querySelectorAll('.charts')].map(chart => chart.view.signal('span'))"
    page.wait_for_function(f"() => String({spans}) === '170,370,170,370'")


def test_the_command_takes_a_scenario_a_run_or_two_runs(shell):
    assert "Side by side: c/compare.html" in shell("compare", "small.toml", "--out", "c").stdout
    saved = json.loads((shell.folder / "c/compare.json").read_text())
    for words in (["c/attacked"], ["c/attacked", "c/unattacked", "--out", "d"]):
        again = json.loads(shell("compare", *words, "--json").stdout)
        assert again["islands"] == saved["islands"]
    assert "no attack" in shell("compare", "c/unattacked", expect=2).stderr
    assert "not a run folder" in shell("compare", "c/attacked", "small.toml", expect=2).stderr
    assert "never overwritten" in shell("compare", "small.toml", "--out", "c", expect=2).stderr


def test_a_broken_promise_is_the_result_and_no_failure(shell):
    said = shell("compare", "small.toml", "--policy", "average", "--out", "c", "--json").stdout
    assert sorted(run["status"] for run in json.loads(said)["runs"]) == ["broken", "held"]
    shell("verify", "c/attacked", expect=1)


def test_other_grids_and_damaged_runs_are_refused(attacked, tmp_path):
    with pytest.raises(gridsieve.InputError, match="same islands"):
        gridsieve.compare(attacked, run(tmp_path / "run", rounds=5))
    folder = copy(attacked, tmp_path)
    (folder / "plant.parquet" / "00001.parquet").unlink()
    with pytest.raises(gridsieve.SimulatorError, match=r"plant\.parquet"):
        gridsieve.compare(folder)


def currents(result):
    amperes = {
        node: 1000 * kw / one.volts
        for one in result.scenario.islands
        for node, kw in zip(one.nodes, one.base_kw, strict=True)
    }
    plant = result.frame("plant")
    plant["amperes"] = plant.share * plant.node.astype(str).map(amperes)
    return plant.set_index(["round", "node"]).amperes


def test_the_amperes_are_the_most_that_any_honest_converter_moved(tmp_path):
    site = island()
    for bus, kw in zip(site["buses"], (50, 5, 200, 200, 200, 200), strict=True):
        bus |= {"rating_kw": kw, "load_kw": kw / 3}
    drive = {"at": 210, "do": "hijack", "nodes": [LIAR], "attack": "drive"}
    scenario = {"rounds": 260, "island": [site], "event": [drive | {"options": {"setpoint": 1.1}}]}
    found = gridsieve.compare(scenario, out=tmp_path / "out", workers=1)
    one, other = (currents(gridsieve.open_run(side.folder)) for side in found.runs)
    most = (one - other).drop(LIAR, level="node").abs().max()
    assert abs(found.current.real) == pytest.approx(most)


def test_each_run_is_read_in_its_own_units(tmp_path):
    high, low = (
        run(tmp_path / str(volts), rounds=30, islands=[island() | {"volts": volts}])
        for volts in (750, 380)
    )
    found = gridsieve.compare(high, low, workers=1)
    assert found.voltage.real == pytest.approx(370, abs=10)
    assert abs(found.current.real) == pytest.approx((currents(high) - currents(low)).abs().max())
    assert found.words[0] == "The two scenarios differ in: island."


def test_runs_of_two_lengths_are_compared_in_the_rounds_that_both_ran(tmp_path):
    surge = {"at": 220, "do": "load", "island": "isle", "count": 6, "scale": 2.6}
    keys = {"control": {"policy": "average"}}
    long, short = (run(tmp_path / str(n), LIE, surge, rounds=n, **keys) for n in (450, 225))
    found = gridsieve.compare(long, short, workers=1)
    assert long.verdict.harm.unsafe_rounds > short.verdict.harm.unsafe_rounds
    assert long.verdict.promises != short.verdict.promises
    assert (found.added_unsafe_s, found.broken) == (0, [])
    assert any("450 and 225 rounds" in line for line in found.words)
    calm = run(tmp_path / "calm", rounds=450, **keys)
    whole = gridsieve.compare(long, calm, workers=1).added_unsafe_s
    assert whole == pytest.approx(long.verdict.harm.unsafe_rounds / 100)


def test_a_change_of_the_controllers_is_not_blamed_on_the_attack(tmp_path):
    plug_in = tmp_path / "mine.py"
    plug_in.write_text(
        "from gridsieve.control.screened import Screened\n"
        "class Mine(Screened):\n"
        "    def steer(self, own, message):\n"
        "        return super().steer(own, message) + 0.0\n"
    )
    stored = run(tmp_path / "run", LIE, rounds=240, control={"policy": f"{plug_in}:Mine"})
    before = gridsieve.compare(stored, out=tmp_path / "before", workers=1)
    assert before.runs[0].folder == str(stored.folder)
    plug_in.write_text(plug_in.read_text().replace("0.0", "0.001"))
    after = gridsieve.compare(stored, out=tmp_path / "after", workers=1)
    assert after.voltage.round >= LIE["at"] and "both sides were run again" in after.words[0]


def test_a_run_that_this_build_alone_made_is_not_repeated(attacked, tmp_path, monkeypatch):
    made, simulate = [], api.run

    def counted(scenario, out, **options):
        made.append(out.name)
        return simulate(scenario, out, **options)

    monkeypatch.setattr(api, "run", counted)
    found = gridsieve.compare(attacked, out=tmp_path / "stored")
    assert made == ["unattacked"] and not found.notes
    anew = gridsieve.compare(attacked.scenario, out=tmp_path / "anew")
    assert found.islands == anew.islands


def test_a_run_of_the_first_release_is_not_set_against_todays_law(tmp_path):
    folder = shutil.copytree(Path(__file__).parents[2] / "formats" / "run-1", tmp_path / "run")
    hijacks = [event.at for event in gridsieve.open_run(folder).scenario.events if event.attack]
    found = gridsieve.compare(folder, out=tmp_path / "out", workers=1)
    assert min(found.voltage.round, found.current.round) >= min(hijacks)
    assert "another version" in found.words[0]


def test_a_stopped_run_is_compared_in_the_islands_that_ran(tmp_path, shell):
    class Interrupt(Silent):
        def advanced(self, round):
            if round > 150:
                raise KeyboardInterrupt

    names = ["isle", "next", "last"]
    lies = [HIJACK | {"at": 5, "nodes": [f"{name}/a"]} for name in names]
    scenario = {"rounds": 400, "island": list(map(island, names)), "event": lies}
    with pytest.raises(KeyboardInterrupt):
        gridsieve.run(scenario, tmp_path / "run", engine="virtual", workers=1, progress=Interrupt())
    shell("gather", "run", expect=3)
    ran = {one.name for one in gridsieve.open_run(tmp_path / "run").verdict.islands}
    found = json.loads(shell("compare", "run", "--json", expect=3).stdout)
    assert {one["name"] for one in found["islands"]} == ran != set(names)
    assert any("that only one of them ran" in note for note in found["notes"])


def test_rounds_that_one_run_lost_are_left_out(tmp_path):
    heavy = {"at": 300, "do": "load", "island": "isle", "scale": 2.6}
    tables = {"rounds": 400, "island": [island()], "event": [heavy]}
    whole = gridsieve.run(tables, tmp_path / "whole", engine="virtual", report=False)
    assert whole.verdict.harm.unsafe_rounds > 50 and whole.verdict.promises["safe"] == "broken"
    lost = copy(whole, tmp_path)
    for table in ("plant", "rounds"):
        (file,) = manifest.table_files(lost / f"{table}.parquet")
        edit_table(file, lambda rows: [r for r in rows if r["round"] < 250])
    gone = [{"round": 250, "node": one, "kind": "lost"} for one in whole.scenario.islands[0].nodes]
    edit_table(lost / "faults.parquet", lambda rows: gone)
    manifest.write(lost)
    found = gridsieve.compare(whole, lost, out=tmp_path / "out")
    assert (found.added_unsafe_s, found.broken) == (0, [])
    assert found.notes == [
        f"The figures of {lost} leave out the rounds that a plant did not run or record.",
        "Left out: 150 rounds of isle that a run lacks.",
    ]


def test_a_promise_that_broke_while_the_other_run_was_away_still_counts(tmp_path):
    heavy = {"at": 300, "do": "load", "island": "isle", "scale": 2.6}
    tables = {"rounds": 700, "island": [island()], "event": [heavy]}
    whole = gridsieve.run(tables, tmp_path / "whole", engine="virtual", report=False)
    away = copy(whole, tmp_path)
    for table in ("plant", "rounds"):
        (file,) = manifest.table_files(away / f"{table}.parquet")
        edit_table(file, lambda rows: [r for r in rows if not 250 <= r["round"] < 550])
    span = {"round": 250, "until": 550, "kind": "lost"}
    gone = [span | {"node": one} for one in whole.scenario.islands[0].nodes]
    edit_table(away / "faults.parquet", lambda rows: gone)
    manifest.write(away)
    found = gridsieve.compare(away, whole, out=tmp_path / "out")
    assert [run.promises["safe"] for run in found.runs] == ["broken"] * 2
    assert found.broken == []


def test_time_outside_the_limits_says_that_it_is_a_sum(compared):
    assert any(line.endswith("s, summed over the islands.") for line in compared.words)


@pytest.mark.parametrize("failure", [KeyboardInterrupt, gridsieve.SimulatorError])
def test_a_comparison_that_is_cut_short_leaves_nothing(attacked, tmp_path, monkeypatch, failure):
    def fail(*_, **__):
        raise failure

    monkeypatch.setattr(pages, "render", fail)
    with pytest.raises(failure):
        gridsieve.compare(attacked, out=tmp_path / "new" / "out", workers=1)
    assert not (tmp_path / "new").exists()


def test_a_rigs_run_is_refused_with_advice_that_works(attacked, monkeypatch):
    rigged = structs.replace(attacked.scenario, rig=object())
    monkeypatch.setattr(gridsieve.Run, "scenario", property(lambda _: rigged))
    with pytest.raises(gridsieve.InputError, match=r"scenario\.toml --set rig=unset"):
        gridsieve.compare(attacked)


def test_json_holds_no_character_that_a_terminal_obeys(shell):
    name = "a\x9b2J\u202e"
    printed = shell("compare", name, "--json", expect=2).stdout
    assert name in json.loads(printed)["error"] and printed.isascii()


def test_a_twin_has_no_gate_to_fail(tmp_path):
    gated = FLEET | {"rounds": 230, "expect": {"at_least": {"liars": 1}}}
    twin = gridsieve.compare(gated, out=tmp_path / "out", workers=1).runs[1]
    assert not gridsieve.open_run(twin.folder).verdict.gate


def test_an_edit_to_what_a_plug_in_imports_shows_in_the_mark(tmp_path, monkeypatch):
    from gridsieve import plugins

    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "mine.py").write_text("import mine_tuning")
    marks = []
    for limit in (1, 2):
        (tmp_path / "mine_tuning.py").write_text(f"LIMIT = {limit}")
        scenario = gridsieve.build(FLEET, policy=f"{tmp_path}/mine.py:Mine")
        with plugins.fixed(scenario):
            marks.append(plugins.digests(scenario))
    assert marks[0] != marks[1]


@pytest.mark.parametrize("source", ["the folder", "its file"])
def test_an_old_baseline_run_may_hold_a_plug_ins_options(tmp_path, source):
    tables = FLEET | {"control": {"policy": "threshold", "options": {"pull": 0.25}}}
    folder = gridsieve.run(tables, tmp_path / "o", engine="virtual", workers=1, report=False).folder
    file = folder / "scenario.toml"
    file.write_text(file.read_text().replace("pull = 0.25", "slack = 0.25"))
    manifest.write(folder, sync=False)
    assert "slack" in file.read_text()
    compared = gridsieve.compare(folder if source == "the folder" else file, workers=1)
    assert compared.current.real


def test_two_runs_of_the_same_buses_may_have_different_meters(tmp_path):
    plain = scenarios.to_dict(gridsieve.load("harbour", rounds=200))
    (site,) = plain["island"]
    links = [*site["links"], *(["m", name] for name in ("battery_east", "shore_feed", "generator"))]
    metered = site | {"meters": [{"name": "m", "bus": "east_board"}], "links": links}
    runs = [
        gridsieve.run(plain | {"island": [one]}, engine="virtual", workers=1)
        for one in (site, metered)
    ]
    there, back = (gridsieve.compare(*pair, workers=1) for pair in (runs, runs[::-1]))
    voltages = [
        pd.concat([each.frame("plant"), each.frame("buses").rename(columns={"bus": "node"})])
        .set_index(["round", "node"])
        .voltage
        for each in runs
    ]
    most = (voltages[0] - voltages[1]).abs().max()
    assert abs(there.voltage.per_unit) == pytest.approx(most)
    assert (there.voltage.real, there.current.real) == (-back.voltage.real, -back.current.real)


def test_two_runs_with_other_data_are_said_to_differ(tmp_path):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.attacks import Attack\nclass Mine(Attack): pass"
    )
    attack = {"attack": f"{tmp_path}/mine.py:Mine", "options": {"data": f"{tmp_path}/data.txt"}}
    tables = FLEET | {"event": [{"at": 9, "do": "hijack", "island": "*", "count": 1} | attack]}
    runs = []
    for text in "ab":
        (tmp_path / "data.txt").write_text(text)
        runs.append(gridsieve.run(tables, engine="virtual", workers=1))
    assert any("data.txt" in note for note in gridsieve.compare(*runs, workers=1).notes)
