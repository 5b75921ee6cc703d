import json
import re
import shutil
from xml.etree import ElementTree

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from matplotlib.image import imread
from report_rigs import HIJACK, LIAR, copy, edit_table, island, run, store_of

from gridsieve import api
from gridsieve.errors import InputError
from gridsieve.tools.explain import explain
from gridsieve.tools.report import page as pages
from gridsieve.tools.report import svg
from gridsieve.tools.report.thinning import Band, Columns

SVG = "{http://www.w3.org/2000/svg}"


def points(path: str) -> np.ndarray:
    """The corners of path data that ``svg.polyline`` wrote."""
    pieces = (re.findall(r"-?\d+", piece) for piece in path.split("M")[1:])
    return np.concatenate([np.array(piece, int).reshape(-1, 2).cumsum(axis=0) for piece in pieces])


def trace(figure, quantity: str, node: str) -> np.ndarray:
    group = ElementTree.parse(figure).find(f"{SVG}g[@data-of='{quantity}']")
    return points("".join(path.get("d") for path in group if path[0].text == node))


def test_the_page_opens_with_the_verdict_and_the_troubled_island(attacked):
    page = attacked.report().read_text()
    assert page.index("No promise broke") < page.index("<b>isle</b>") < page.index("<b>calm</b>")
    assert page.count('class="figure"') == 8
    assert not re.search(r"(src|href)=\"[^#]|url\(|@import", page)
    for isolation in explain(attacked.folder, LIAR).isolations:
        assert isolation.words[0] in page


def test_the_page_is_the_same_on_any_number_of_cores(attacked, tmp_path):
    alone = attacked.report(workers=1).read_bytes()
    assert attacked.report(tmp_path, workers=2).read_bytes() == alone


@given(st.data())
def test_thinning_keeps_each_columns_extremes(data):
    numbers = st.floats(-10, 10) | st.just(np.nan)
    values = np.array(data.draw(st.lists(numbers, min_size=1, max_size=60)))[:, None]
    columns = Columns(len(values), data.draw(st.integers(1, 20)))
    band, length = Band(columns, 1), data.draw(st.integers(1, 25))
    for start in range(0, len(values), length):
        band.add(start, values[start : start + length], values[start : start + length])
    for column in range(columns.count):
        own = [v for at, (v,) in enumerate(values) if columns.of(at) == column and not np.isnan(v)]
        expected = (min(own), max(own)) if own else (np.nan, np.nan)
        np.testing.assert_array_equal((band.low[column, 0], band.high[column, 0]), expected)


@given(st.lists(st.integers(-3, 3), min_size=1, max_size=30))
def test_a_line_keeps_its_shape_when_level_points_go(heights):
    x = np.arange(len(heights))
    corners = points(svg.polyline(x, np.array(heights)))
    assert np.interp(x, *corners.T).tolist() == heights


def test_a_spike_of_one_round_is_drawn_and_flagged(tmp_path):
    folder = run(tmp_path / "run", rounds=1700, control={"policy": "average"}).folder

    def spike(column, value):
        hit = (1203, "isle/c")
        return lambda rows: [
            row | {column: value} if (row["round"], row["node"]) == hit else row for row in rows
        ]

    edit_table(folder / "plant.parquet" / "00000.parquet", spike("voltage", 1.09))
    edit_table(folder / "rounds.parquet" / "00000.parquet", spike("est_share", 0.95))
    page = api.open_run(folder).report(tmp_path).read_text()
    assert re.search(r"<h1>\d promises broken: range, .*safe", page)
    for name, quantity in (("grid", "voltage"), ("estimates", "est_share")):
        figure = tmp_path / f"isle-{name}.svg"
        spiked, level = trace(figure, quantity, "isle/c"), trace(figure, quantity, "isle/d")
        x, y = spiked[spiked[:, 1].argmin()] / 2
        assert y < level[:, 1].min() / 2 - 40
        assert x == pytest.approx(72 + 828 * 1203 / 1700, abs=2)
        assert 'class="f outside"></path>' in figure.read_text()


def test_a_liar_is_drawn_as_it_spoke(attacked, tmp_path):
    attacked.report(tmp_path, island="isle")
    liar, honest = (
        trace(tmp_path / "isle-estimates.svg", "est_share", n) for n in (LIAR, "isle/b")
    )
    assert liar[:, 1].max() > honest[:, 1].max() + 5
    assert {path.name.partition("-")[0] for path in tmp_path.iterdir()} == {"isle"}
    with pytest.raises(InputError, match="did you mean 'isle'"):
        attacked.report(island="isel")


def test_figures_export_as_png(attacked, tmp_path):
    attacked.report(tmp_path, "png", island="is*")
    assert len(list(tmp_path.glob("isle-*.png"))) == 4
    pixels = imread(tmp_path / "isle-links.png")[..., :3].reshape(-1, 3)
    red = np.abs(pixels - np.array([0xD9, 0x2D, 0x3E]) / 255).max(axis=1) < 0.01
    assert red.sum() > 5000 and (pixels == 1).all(axis=1).mean() > 0.5
    with pytest.raises(InputError, match="cannot use this as a folder"):
        attacked.report(tmp_path / "isle-links.png")


def test_a_fleet_beyond_the_budget_draws_its_most_troubled_islands(tmp_path, monkeypatch):
    monkeypatch.setattr(pages, "_MOST_WEIGHT", 15)
    fleet = [*(island(f"calm-{number}") for number in range(4)), island()]
    result = run(tmp_path / "run", HIJACK, rounds=80, islands=fleet)
    page = result.report(tmp_path / "figures").read_text()
    assert re.findall(r"<summary><i></i><b>(.*?)</b>", page) == ["isle", "calm-0"]
    assert page.count('class="tile ') == 5 and "figures of 2 of the 5 islands" in page
    assert len(list((tmp_path / "figures").iterdir())) == 20


def _interrupt(folder):
    manifest = json.loads((folder / "run.json").read_text())
    (folder / "run.json").write_text(json.dumps(manifest | {"interrupted": True, "rounds_run": 90}))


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
    assert svg.escape(result.verdict.inconclusive[0]) in page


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
    assert not any(re.search(r"\b(nan|inf)\b", figure) for figure in figures)
