import json

import pytest
from report_rigs import HIJACK, copy, island, run

import gridsieve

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


def test_other_grids_and_damaged_runs_are_refused(attacked, tmp_path):
    with pytest.raises(gridsieve.InputError, match="same islands"):
        gridsieve.compare(attacked, run(tmp_path / "run", rounds=5))
    folder = copy(attacked, tmp_path)
    (folder / "plant.parquet" / "00001.parquet").unlink()
    with pytest.raises(gridsieve.SimulatorError, match=r"plant\.parquet"):
        gridsieve.compare(folder)
