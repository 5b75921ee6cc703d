"""The report says only what the tables and the verdict say."""

import io
import json
import re
import shutil
from html import unescape
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pytest
from msgspec import structs
from playwright.sync_api import expect
from report_rigs import HIJACK, LIAR, copy, edit_table, island, run

from gridsieve import api
from gridsieve.judge import measured
from gridsieve.runfolder import manifest
from gridsieve.scenario import extended, read_event
from gridsieve.tools import watch
from gridsieve.tools.compare import twins

SURGE = {"at": 220, "do": "load", "island": "isle", "count": 6, "scale": 2.6}


def words_of(result) -> str:
    page = re.sub(r"(?s)<(script|style).*?</\1>|<[^>]*>", " ", result.report().read_text())
    return " ".join(unescape(page).split())


def links_in(result, round):
    """By observer and subject, each half of a link that is not drawn as trusted."""
    spans = result.figure("links", island="isle").spec["datasets"]["held"]
    lasting = (one for one in spans if one["round"] <= round < one["until"])
    return {tuple(one["half"].split()): one["verdict"] for one in lasting}


def test_a_link_is_not_drawn_as_trusted_by_a_node_that_is_down(attacked):
    held = links_in(attacked, 255)
    assert {verdict for (observer, _), verdict in held.items() if observer == "isle/e"} == {
        "unknown"
    }
    assert held["isle/d", "isle/e"] == "stale"


def test_an_isolation_is_drawn_while_its_observer_is_down(tmp_path):
    result = run(tmp_path / "run", HIJACK, {"at": 100, "do": "pause", "nodes": ["isle/b"]})
    assert links_in(result, 200)["isle/b", LIAR] == "hijacked"


@pytest.mark.parametrize("spoil", [Path.unlink, lambda path: edit_table(path, lambda all: all[:1])])
def test_no_link_is_drawn_as_trusted_if_the_verdicts_are_damaged(attacked, tmp_path, spoil):
    folder = copy(attacked, tmp_path)
    spoil(folder / "verdicts.parquet")
    held = links_in(api.open_run(folder), 299)
    assert len(held) == 2 * len(island()["links"]) and set(held.values()) == {"unknown"}


def test_a_node_that_was_stopped_from_outside_is_shown_as_down(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    killed = {"round": 100, "until": None, "node": "calm/b", "kind": "lost", "detail": ""}
    edit_table(folder / "faults.parquet", lambda rows: [*rows, killed])
    manifest.write(folder)
    (tmp_path / "told.toml").write_text(
        '[[fault]]\ndo = "pause"\nnodes = ["calm/e"]\nat = 200\nuntil = 230\n'
    )
    result = api.open_run(folder, outside=tmp_path / "told.toml")
    tile = re.search(r"<b>calm</b>(.*?)</a>", result.report().read_text())[1]
    assert tile.endswith("crash, pause") and tile.count('class="down"') == 2
    assert "crash (measured: lost) from round 100 at b" in words_of(result)
    events = result.figure("links", island="calm").spec["datasets"]["events"]
    assert {(one["node"], one["cause"]) for one in events} == {
        ("calm/b", "down"),
        ("calm/e", "down"),
    }


def test_figures_that_differ_say_which_rounds_they_cover(tmp_path, shell):
    said = shell("run", "ladder", "--engine", "virtual", "--out", "r").stdout
    result = api.open_run(shell.folder / "r")
    words, findings = words_of(result), result.verdict.findings
    assert result.verdict.harm.share_max > findings["safe"].margin.worst + 0.1
    assert "share of the rating in quiet rounds with steady loads" in words
    assert "extremes of all rounds after start-up, transients included" in words
    assert "safe is taken in quiet rounds with steady loads" in said
    assert result.verdict.islands[0].share_spread > findings["agreement"].margin.worst + 0.1
    assert "true shares apart in the quiet round nearest its limit" in words
    assert re.search("even just after a load step, [^:]*: estimates apart", words)


def test_the_terminal_and_the_pages_count_liars_alike(shell):
    again = [HIJACK | {"at": at, "until": at + 30} for at in (60, 160, 260)]
    clean = [{"at": at, "do": "reinstate", "nodes": [LIAR]} for at in (100, 200)]
    hidden = HIJACK | {"nodes": ["calm/a"]}, {"at": 0, "do": "cut", "nodes": ["calm/a"]}
    result = run(shell.folder / "r", *again, *clean, *hidden, islands=[island(), island("calm")])
    line = "Liars: 2, of which 0 not isolated and 1 out of reach. They lied in 4 hijacks."
    assert line in shell("verify", "r").stdout
    assert "liars isolated 1 of 2 (in 4 hijacks)" in words_of(result)
    assert "calm 1 liar out of reach" in words_of(result)
    pipe = io.BytesIO()
    watch.Page("", pipe).end(result.verdict)
    assert line in pipe.getvalue().decode()


def test_verify_leaves_no_report_with_another_verdict(attacked, shell):
    folder = copy(attacked, shell.folder)
    page, table = api.open_run(folder).report(), folder / "verdicts.parquet"
    green, whole = page.read_bytes(), table.read_bytes()
    assert "Report:" not in shell("verify", folder).stdout
    table.unlink()
    assert "Report:" in shell("verify", folder, expect=3).stdout
    assert "<h1>Inconclusive" in page.read_text()
    assert (folder / "report-before-damage.html").read_bytes() == green
    table.write_bytes(whole)
    shell("verify", folder)
    assert page.read_bytes() == green


@pytest.mark.parametrize("way", ["gate", "open_run", "save"])
def test_nor_do_the_gate_and_the_api(shell, way):
    result = run(shell.folder / "r", expect={"at_most": {"false_isolations": 0}})
    page, outside = result.report(), shell.folder / "outside.toml"
    green = page.read_bytes()
    (result.folder / "verdicts.parquet").unlink()
    if way == "gate":
        assert "Report:" in shell("gate", "r", expect=3).stdout
    elif way == "open_run":
        api.open_run(result.folder)
    else:
        outside.write_text(f'[[fault]]\ndo = "pause"\nnodes = ["{LIAR}"]\nat = 10\nuntil = 40\n')
        supposed = api.open_run(result.folder, outside=outside)
        assert page.read_bytes() == green
        supposed.save()
    assert "<h1>Inconclusive" in page.read_text()
    assert page.with_name("report-before-damage.html").read_bytes() == green


def test_events_of_one_round_share_one_label(tmp_path):
    both = {"at": 60, "do": "pause", "until": 90, "nodes": [LIAR]}, HIJACK
    events = run(tmp_path / "run", *both).figure("timeline").spec["datasets"]["events"]
    assert [one["label"] for one in events] == ["", "pause, hijack (constant, share 0.125)"]


def test_the_gravest_incident_comes_before_the_fleet(tmp_path):
    lie = HIJACK | {"at": 210, "share": 1.5, "voltage": 0.8}
    result = run(tmp_path / "run", lie, rounds=500, control={"policy": "average"})
    breaking = [one for one in result.verdict.incidents if one.breaks]
    gravest = min(breaking, key=lambda one: (bool(one.cause), -one.excess * one.seconds))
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
    assert re.search(
        r"greatest honest share after start-up, \S+ \S+ A in or out", words_of(attacked)
    )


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
    folder = shutil.copytree(Path(__file__).parents[2] / "formats/run-1", tmp_path / "old")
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


def test_the_first_screen_has_the_worst_place_and_all_the_unsafe_time(tmp_path):
    islands = [{"name": name, "controllers": 4, "degree": 3} for name in ("mild", "collapse")]
    load = {"do": "load", "island": "mild"}
    trip = {"at": 900, "until": 1300, "do": "trip", "nodes": [f"collapse/{n}" for n in range(3)]}
    events = load | {"at": 300, "scale": 2.06}, load | {"at": 800, "scale": 1}, trip
    result = run(tmp_path / "run", *events, rounds=1500, islands=islands)
    assert "The gravest incident collapse/" in (words := words_of(result))
    assert f"over the islands {result.verdict.harm.unsafe_rounds / 100:.2f} s" in words


def test_a_promise_that_was_not_put_to_the_test_has_no_margin(tmp_path):
    result = run(tmp_path / "run", rounds=400)
    finding = result.verdict.findings["agreement"]
    assert f"{finding.margin.clause} in the quiet round" in words_of(result)
    finding.status = "not_exercised"
    assert f"{finding.margin.clause} in the quiet round" not in words_of(result)


@pytest.mark.parametrize("width", [390, 1000, 1280, 1920])
def test_no_key_runs_off_its_chart(tmp_path, visit, width):
    names = [f"battery_{side}" for side in ("east", "west", "north", "south", "upper", "lower")]
    page = visit(run(tmp_path / "run", islands=[island(buses=names)], rounds=50).report())
    page.set_viewport_size({"width": width, "height": 800})
    page.wait_for_function(
        """() => document.querySelector(".charts canvas")?.clientWidth
                 <= document.querySelector(".plots").clientWidth + 12""",
        timeout=20_000,
    )


def test_a_phone_shows_an_incidents_cause(tmp_path, visit):
    page = visit(run(tmp_path / "run", SURGE).report())
    page.set_viewport_size({"width": 390, "height": 800})
    cause = page.locator("#incidents td:has(b)").first.bounding_box()
    assert cause["x"] + cause["width"] < 390


def test_no_name_turns_its_sentence_around(tmp_path):
    names = ["a\u202e", *"bcdef"]
    lie = HIJACK | {"nodes": [f"isle/{names[0]}"]}
    words = words_of(run(tmp_path / "run", lie, islands=[island(buses=names)]))
    assert "isle/a" in words and "\u202e" not in words


def test_a_thinned_runs_page_has_the_extremes_of_the_whole_run(tmp_path):
    step = {"at": 3000, "do": "load", "nodes": ["isle/c"], "scale": 1.5}
    whole, thinned = (
        run(tmp_path / name, step, rounds=8000, **keys)
        for name, keys in (("whole", {}), ("thinned", {"disk_budget_gb": 1e-4}))
    )
    figures = [
        re.findall(r"after start-up, [\d.]+% [\d.]+", words_of(one)) for one in (whole, thinned)
    ]
    assert thinned.verdict.verifiable < 1 and len(figures[0]) == 3
    assert figures[0] == figures[1]


def test_a_battery_that_ran_empty_is_named(tmp_path):
    site = island()
    for bus, kwh in zip(site["buses"], (0.005, 100), strict=False):
        bus |= {"capacity_kwh": kwh, "initial_soc": 0.8}
    words = words_of(run(tmp_path / "run", islands=[site]))
    assert re.findall(r"Its battery was empty. Charge (\d+)%", words) == ["0"]


def test_a_hijack_that_only_drives_is_not_said_to_have_lied(tmp_path):
    drive = {"at": 250, "do": "hijack", "nodes": [LIAR], "attack": "drive"}
    result = run(tmp_path / "run", drive | {"options": {"setpoint": 1.0}})
    assert "Hijacks that lied or drove a converter" in words_of(result)


def test_a_page_of_a_chosen_island_does_not_call_it_the_most_troubled(attacked, shell):
    folder = copy(attacked, shell.folder)
    shell("report", folder, "--island", "calm")
    page = " ".join((folder / "report.html").read_text().split())
    assert "the figures of 1 of the 2 islands. The tiles have the most troubled first" in page


def test_a_swing_within_one_round_is_drawn_to_the_verdicts_extremes(tmp_path, visit):
    stiff = {"dynamics": True, "voltage_loop_hz": 40, "integral_hz": 35}
    isle = {"name": "a", "controllers": 16, "load": 0.8}
    drop = {"at": 250, "do": "load", "island": "a", "scale": 0.1}
    result = run(tmp_path / "r", drop, islands=[isle], converters=stiff)
    harm, data = result.verdict.harm, result.figure("grid").spec["datasets"]
    assert harm.voltage_max > result.frame("plant").voltage.max() + 0.01
    for quantity, most in (("voltage", harm.voltage_max), ("share", harm.share_max)):
        tops = [
            top
            for row in data[quantity] + data[f"{quantity}_bands"]
            for round, top in zip(row["round"], row.get("high") or row["value"], strict=True)
            if round >= 200
        ]
        assert np.nanmax(tops) == pytest.approx(most, abs=0.005)
    page = visit(result.report())
    page.locator("#incidents a").first.click()
    volts = f"to {harm.voltage_max * 380:.1f} V"
    expect(page.locator(".side output")).to_contain_text(volts)


def test_the_greatest_share_of_a_hijacked_converter_is_in_each_headline(shell):
    drive = {"at": 250, "do": "hijack", "nodes": [LIAR], "attack": "drive"}
    result = run(shell.folder / "r", drive | {"options": {"setpoint": 1.1}}, rounds=400)
    shares = result.frame("plant").query("round >= 200").groupby("node").share.max()
    assert shares[LIAR] > shares.drop(LIAR).max() + 0.5
    assert f"greatest hijacked share after start-up, {shares[LIAR]:.1%}" in words_of(result)
    assert f"hijacked converters: up to {shares[LIAR]:.3f}" in shell("verify", "r").stdout
    for runs in (["r"], [f"c/{twins.FOLDERS[1]}", "r"]):
        said = shell("compare", *runs, "--out", "c" * len(runs)).stdout
        assert re.search(rf"greatest hijacked share .*\({shares[LIAR]:.1%}\)", said)
        assert "greatest honest share" in said


def test_a_thinned_run_says_so_and_is_no_worry(tmp_path):
    isle = [island(buses="abcd")]
    result = run(tmp_path / "r", rounds=16_000, islands=isle, disk_budget_gb=1e-4)
    words, (gap, *_) = words_of(result), result.verdict.islands[0].assumptions_left
    assert "These figures leave out the rounds that were thinned" in words
    assert "This run was thinned" in words and "extremes of all rounds" not in words
    assert "isle undisturbed" in words
    drawn = result.figure("grid")
    assert drawn.spec["datasets"]["blank"][0] == {
        "round": gap.start,
        "until": gap.until,
        "label": "thinned",
    }
    assert ">thinned<" in drawn.save(tmp_path / "grid.svg").read_text()


def test_each_batterys_charge_is_drawn(tmp_path, attacked):
    isle = island()
    for bus, soc in zip(isle["buses"], (0.9, 0.4), strict=False):
        bus |= {"capacity_kwh": 0.1, "initial_soc": soc}
    result = run(tmp_path / "r", islands=[isle])
    drawn, charge = result.figure("grid"), result.frame("equipment").set_index(["bus", "round"]).soc
    lines = drawn.spec["datasets"]["charge"]
    assert [line["node"] for line in lines] == ["isle/a", "isle/b"]
    for line in lines:
        shown = np.interp(np.arange(300), line["round"], line["value"])
        np.testing.assert_allclose(shown, charge[line["node"]], atol=0.01)
        assert shown[-1] < shown[0] - 0.1
    assert "Charge of the batteries" in drawn.save(tmp_path / "grid.svg").read_text()
    assert "Charge" not in str(attacked.figure("grid").spec)


def test_hosts_that_were_lost_at_different_times_get_a_line_each():
    lost = [
        measured.FaultSpan("lost", start + node, measured.NEVER, f"{name}/{node}")
        for name, start in (("a", 500), ("b", 2000))
        for node in range(3)
    ]
    first, second = measured.words(lost)
    assert first.startswith("a/0 and 2 more") and first.endswith("from round 500 to the end")
    assert second.startswith("b/0 and 2 more") and second.endswith("from round 2000 to the end")


def test_figures_with_rounds_missing_do_not_claim_all_rounds(attacked, shell):
    folder = copy(attacked, shell.folder)
    lost = {"round": 250, "until": None, "kind": "lost", "detail": ""}
    nodes = [lost | {"node": f"calm/{bus}"} for bus in "abcdef"]
    edit_table(folder / "faults.parquet", lambda rows: [*rows, *nodes])
    for table in ("plant", "rounds"):
        for file in manifest.table_files(folder / f"{table}.parquet"):
            edit_table(
                file, lambda rows: [r for r in rows if r["round"] < 250 or "isle" in r["node"]]
            )
    manifest.write(folder)
    result, gap = api.open_run(folder), "These figures leave out the rounds that a plant did not"
    assert gap in words_of(result) and "extremes of all rounds" not in words_of(result)
    assert gap in shell("verify", folder, expect=result.verdict.exit_code).stdout
    blank = result.figure("grid", island="calm").spec["datasets"]["blank"]
    assert blank == [{"round": 250, "until": 300, "label": "no records"}]


def test_a_phone_shows_the_break_at_once_and_the_whole_key(tmp_path, visit):
    isle = island(buses=[f"the_battery_at_the_far_pier_{number}" for number in range(6)])
    page = visit(run(tmp_path / "r", SURGE, islands=[isle]).report())
    page.set_viewport_size({"width": 390, "height": 700})
    page.reload()
    page.wait_for_selector("#viewer[data-island]")
    box = page.locator("#first-break").bounding_box()
    assert box["y"] + box["height"] < 700
    drawn, room = (page.locator(part).bounding_box()["width"] for part in ("canvas", ".plots"))
    assert drawn <= room + 1


def test_a_figure_that_the_saved_verdict_lacks_is_no_difference(attacked, shell):
    path = copy(attacked, shell.folder) / "summary.json"
    saved = json.loads(path.read_text())
    for verdict in (saved, *saved["islands"]):
        del verdict["harm"]["hijacked_share_max"]
    path.write_text(json.dumps(saved))
    assert "This matches the saved" in shell("verify", path.parent).stdout
    saved["islands"][0]["harm"]["share_max"] = 9
    path.write_text(json.dumps(saved))
    assert "summary.json in: islands." in shell("verify", path.parent).stdout
