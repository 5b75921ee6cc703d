import json
import re
import shutil
from html import escape

import numpy as np
import pytest
from PIL import Image
from report_rigs import HIJACK, LIAR, copy, edit_table, island, run, store_of

from gridsieve import api
from gridsieve.errors import InputError
from gridsieve.runfolder import manifest
from gridsieve.tools.charts import figure
from gridsieve.tools.explain import explain
from gridsieve.tools.report import page as pages


def line(result, name: str, quantity: str, node: str) -> dict[int, float]:
    """The points that a figure draws for a node."""
    rows = [row for row in result.figure(name).spec["datasets"][quantity] if row["node"] == node]
    points = (point for row in rows for point in zip(row["round"], row["value"], strict=True))
    return {round: value for round, value in points if not np.isnan(value)}


def test_the_page_opens_with_the_verdict_and_the_troubled_island(attacked):
    page = attacked.report().read_text()
    headline = "<h1>No promise broke: 6 held, 1 not put to the test"
    assert page.index(headline) < page.index("<b>isle</b>") < page.index("<b>calm</b>")
    assert attacked.verdict.promises["hold"] == "not_exercised"  # no node loses all neighbors
    assert page.count("data-packed=") == 2
    assert "Copyright (c) 2015-2023, University of" in page
    for isolation in explain(attacked.folder, LIAR).isolations:
        assert isolation.words[0] in page
    judged = re.findall(r"Judged in <b>(\d+)%", page)
    tested = [name for name, found in attacked.verdict.promises.items() if found != "not_exercised"]
    assert judged == [str(int(100 * attacked.verdict.judged[name] + 1e-9)) for name in tested]


def test_incidents_and_liars_are_given_in_real_units(tmp_path):
    surge = {"at": 220, "do": "load", "island": "isle", "count": 6, "scale": 2.6}
    result = run(tmp_path / "run", HIJACK, surge, rounds=400)
    page = result.report().read_text()
    worst = max(result.verdict.incidents, key=lambda incident: incident.amperes or 0)
    assert f"<td>{worst.amperes:.1f} A</td>" in page and f"<td>{worst.seconds:.2f} s</td>" in page
    assert "<b>overload</b>" in page and "<td>0.60 s <small>round 60</small></td>" in page


def test_the_page_is_the_same_on_any_number_of_cores(attacked, monkeypatch):
    alone = attacked.report(workers=1).read_bytes()
    monkeypatch.setattr(pages, "_ROWS_PER_WORKER", 1)
    assert attacked.report(workers=2).read_bytes() == alone


def test_a_spike_of_one_round_is_drawn_and_flagged(tmp_path):
    folder = run(tmp_path / "run", rounds=1700, control={"policy": "average"}).folder

    def spike(column, value):
        hit = (1203, "isle/c")
        return lambda rows: [
            row | {column: value} if (row["round"], row["node"]) == hit else row for row in rows
        ]

    edit_table(folder / "plant.parquet" / "00000_000001024.parquet", spike("voltage", 1.09))
    edit_table(folder / "rounds.parquet" / "00000_000001024.parquet", spike("est_share", 0.95))
    manifest.write(folder)
    result = api.open_run(folder)
    assert re.search(r"<h1>\d promises broken: range, .*safe", result.report().read_text())
    for name, quantity, value in (("grid", "voltage", 1.09), ("estimates", "est_share", 0.95)):
        points = line(result, name, quantity, "isle/c")
        assert points[1203] == value and max(points[1202], points[1204]) < value - 0.05
        assert len(points) < 400
        marks = result.figure(name).spec["datasets"][f"{quantity}_outside"]
        assert {"round": 1203, "until": 1204} in marks


def test_a_liar_is_drawn_as_it_spoke(attacked):
    liar, honest = (line(attacked, "estimates", "est_share", node) for node in (LIAR, "isle/b"))
    assert liar[299] < honest[299] - 0.01  # its 0.125 is off the scale


def test_figures_export_as_files(attacked, tmp_path):
    attacked.report(tmp_path, "png", island="is*")
    assert {path.name for path in tmp_path.iterdir()} == {
        f"isle-{name}.png" for name in ("links", "timeline", "grid", "estimates")
    }
    pixels = np.asarray(Image.open(tmp_path / "isle-links.png").convert("RGB")).reshape(-1, 3)
    assert (pixels == (0xD9, 0x2D, 0x3E)).all(axis=1).sum() > 5000
    assert (pixels == 255).all(axis=1).mean() > 0.5
    assert attacked.figure().save(tmp_path / "a.pdf").read_bytes().startswith(b"%PDF")
    drawn = attacked.figure().save(tmp_path / "a.svg").read_text()
    assert ">380<" in drawn and ">seconds<" in drawn
    with pytest.raises(InputError, match="cannot use this as a folder"):
        attacked.report(tmp_path / "isle-links.png")
    with pytest.raises(InputError, match="did you mean 'isle'"):
        attacked.report(island="isel")


def test_without_the_extra_there_is_a_page_and_files_name_the_extra(
    attacked, tmp_path, monkeypatch
):
    monkeypatch.setattr(figure, "find_spec", lambda name: None)
    assert attacked.report().exists()
    assert list(attacked.figure()._repr_mimebundle_()) == ["application/vnd.vegalite.v5+json"]
    with pytest.raises(InputError, match=r"gridsieve\[figures\]"):
        attacked.report(tmp_path / "figures")
    assert not any(tmp_path.iterdir())


def test_a_fleet_beyond_the_budget_draws_its_most_troubled_islands(tmp_path, monkeypatch):
    monkeypatch.setattr(pages, "_MOST_WEIGHT", 15)
    fleet = [*(island(f"calm-{number}") for number in range(4)), island()]
    result = run(tmp_path / "run", HIJACK, rounds=80, islands=fleet)
    page = result.report(tmp_path / "figures").read_text()
    assert re.findall(r"<h2>([^<]*)</h2><span>", page) == ["isle", "calm-0"]
    assert page.count('class="tile ') == 5 and "figures of 2 of the 5 islands" in page
    assert len(list((tmp_path / "figures").iterdir())) == 20


def _interrupt(folder):
    info = json.loads((folder / "run.json").read_text())
    (folder / "run.json").write_text(json.dumps(info | {"interrupted": True, "rounds_run": 90}))
    manifest.write(folder)


@pytest.mark.parametrize(
    "spoil",
    [
        _interrupt,
        lambda folder: shutil.rmtree(folder / "plant.parquet"),
        lambda folder: (folder / "rounds.parquet" / "00001.parquet").write_bytes(b"PAR1"),
        *(
            lambda folder, name=name: (folder / name).unlink()
            for name in ("verdicts.parquet", "events.parquet", "run.json", "scenario.toml")
        ),
    ],
)
def test_an_inconclusive_run_gets_a_page_that_says_why(attacked, tmp_path, spoil):
    folder = copy(attacked, tmp_path)
    spoil(folder)
    result = api.open_run(folder)
    page = result.report().read_text()
    assert "<h1>Inconclusive" in page
    assert escape(result.verdict.inconclusive[0], quote=False) in page


def test_report_and_export_name_a_damaged_and_a_missing_file(attacked, shell):
    folder = copy(attacked, shell.folder)
    table = folder / "rounds.parquet" / "00001.parquet"
    data = bytearray(table.read_bytes())
    data[len(data) // 2] ^= 1
    table.write_bytes(data)
    (folder / "plant.parquet" / "00000.parquet").unlink()
    printed = shell("report", folder, expect=3).stdout, shell("export", folder, expect=3).stderr
    for text in (*printed, (folder / "report.html").read_text()):
        assert "rounds.parquet/00001.parquet is damaged" in text
        assert "plant.parquet/00000.parquet is missing" in text
    assert not (folder / "export").exists()


def test_altered_evidence_shows_at_the_top(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    store_of(folder, "isle/b").write_bytes(b"")
    page = api.open_run(folder).report().read_text()
    assert page.index("Evidence was altered or is missing") < page.index("<h2>Fleet")


@pytest.mark.parametrize("rounds", [1, 3, 40])
def test_the_smallest_runs(tmp_path, rounds):
    alone = {"name": "rock", "buses": [{"name": "a", "rating_kw": 10, "load_kw": 3}]}
    run(tmp_path / "run", rounds=rounds, islands=[alone]).report(tmp_path)
    figures = [path.read_text() for path in tmp_path.glob("*.svg")]
    assert len(figures) == 4
    assert not any(re.search(r"\b(NaN|Infinity|undefined)\b", figure) for figure in figures)
