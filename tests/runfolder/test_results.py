"""No command replaces a verdict, a report or a saved fault by one that rests on less."""

import json
import re

import pytest
from follow_rigs import as_live, frames_of
from log_rigs import save

import gridsieve
from gridsieve import api
from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.gathering import absent
from gridsieve.records.observations import Thinned

PLAN = scenarios.from_dict(
    {
        "rounds": 1000,
        "island": [{"name": name, "controllers": 4, "degree": 3} for name in "abc"],
        "event": [
            {"at": at, "do": "load", "island": "a", "scale": scale}
            for at, scale in ((400, 1.6), (500, 1.0))
        ],
        "expect": {"at_least": {"harm.share_max": 0.75}},
    }
)


@pytest.fixture(scope="module")
def frames(tmp_path_factory):
    return frames_of(PLAN, tmp_path_factory.mktemp("virtual"))


def without_tables(frames, shell, *thinned):
    """The folder as `run --no-tables` leaves it, by a judge that saw every round."""
    segments = as_live(frames, PLAN)
    next(one for one in segments if one.end and one.key.stream == 0).observations += thinned
    out = save(shell.folder / "run", segments)
    api.Run(out, absent.seal_cut_short(out, 1).verdict).save()
    return out


def fault(shell, node):
    path = shell.folder / f"{node[0]}.toml"
    path.write_text(f'[[fault]]\ndo = "clock"\nnodes = ["{node}"]\nat = 250\nuntil = 260\n')
    return path


def summary(out):
    return json.loads((out / "summary.json").read_text())


def test_the_verdict_and_the_report_that_cover_thinned_rounds_stay(frames, shell):
    out = without_tables(frames, shell, Thinned(300, 700, 0))
    whole = (out / "summary.json").read_bytes()
    for _ in range(2):
        shell("gather", "run")
        assert (out / "summary.json").read_bytes() == whole
    page = (out / "report.html").read_bytes()
    api.open_run(out).report()
    assert (out / "report.html").read_bytes() == page and not any(out.glob("*-before-*"))

    said = shell("verify", "run", "--outside", fault(shell, "b/1"), expect=3).stdout
    for name, old in ("summary-before-thinning.json", whole), ("report-before-thinning.html", page):
        assert (out / name).read_bytes() == old and name in said


def test_each_damage_keeps_the_verdict_and_the_report_from_before_it(frames, shell):
    out = without_tables(frames, shell)
    shell("gather", "run")
    opened, verdict, pages = api.open_run(out), (out / "summary.json").read_bytes(), []
    for number, write in enumerate([opened.report, lambda: shell("gather", "run", expect=3)]):
        pages.append((out / "report.html").read_bytes())
        (out / f"plant.parquet/0000{number}.parquet").unlink()
        write()
    shell("gather", "run", expect=3)
    assert {path.name: path.read_bytes() for path in out.glob("*-before-*")} == {
        "summary-before-damage.json": verdict,
        "report-before-damage.html": pages[0],
        "report-before-damage-2.html": pages[1],
    }


def test_outside_faults_add_up_and_outlast_every_gathering(frames, shell):
    out = without_tables(frames, shell)
    given = (out / "summary.json").read_bytes()
    shell("gather", "run", "--island", "a")
    for node in "a/1", "b/1", "a/1":
        shell("verify", "run", "--outside", fault(shell, node), expect=3)
    assert (out / "summary-with-all-islands.json").read_bytes() == given
    told = (out / "outside.toml").read_text() + "# seen on the switch\n"
    (out / "outside.toml").write_text(told)
    shell("gather", "run", "--island", "b", expect=3)
    shell("gather", "run", "--no-report")
    assert (out / "outside.toml").read_text() == told
    assert [one["nodes"] for one in summary(out)["outside"]] == [["a/1"], ["b/1"]]
    assert len(summary(out)["outside_faults"]) == 2


def test_a_run_that_was_opened_before_a_fault_was_saved_cannot_drop_it(shell):
    early = api.run(shell.folder / "small.toml", shell.folder / "r", engine="virtual", report=False)
    api.open_run(early.folder, outside=fault(shell, "isle/1")).save()
    files = shell.files()
    with pytest.raises(InputError, match="Open it again"):
        early.save()
    assert shell.files() == files


def test_an_empty_summary_matches_no_verdict(shell):
    shell("run", "small.toml", "--engine", "virtual", "--no-report", "--out", "run")
    (shell.folder / "run/summary.json").write_text("{}")
    assert "no readable summary.json" in shell("verify", "run").stdout


def test_a_saved_gate_does_not_stand_against_one_that_the_kept_rounds_decide(frames, shell):
    out = without_tables(frames, shell, Thinned(300, 700, 0))
    shell("gather", "run", "--no-report")
    opened = api.open_run(out)
    opened.verdict.gate.status = "failed"  # as by a later release's stricter judge
    assert "<h1>The gate failed" in opened.report().read_text()


def test_a_page_is_renewed_when_one_island_has_been_gathered(frames, shell):
    out = without_tables(frames, shell)
    (out / "report.html").write_text("<h1>Inconclusive</h1>")
    assert "cannot be replaced" not in shell("gather", "run", "--island", "b").stdout
    page = (out / "report.html").read_text()
    assert "<h1>Inconclusive" not in page and re.findall(r'data-number="(\d)"', page) == ["1"]


def test_a_new_folder_gets_the_outside_faults_of_its_parts(frames, shell):
    without_tables(frames, shell)
    shell("gather", "run", "--island", "a")
    shell("verify", "run", "--outside", fault(shell, "a/1"), expect=3)
    shell("gather", "new", "run", "--no-report")
    assert [one["nodes"] for one in summary(shell.folder / "new")["outside"]] == [["a/1"]]
    (shell.folder / "new/outside.toml").write_text("")
    shell("gather", "new", "run", "--no-report")
    assert not (shell.folder / "new/outside.toml").read_text()


def test_compare_has_the_figures_of_a_live_runs_thinned_rounds(frames, shell):
    out = without_tables(frames, shell, Thinned(300, 700, 0))
    shell("gather", "run", "--no-report")
    peak = summary(out)["harm"]["share_max"]
    assert api.open_run(out).verdict.harm.share_max < peak
    assert gridsieve.compare(out, out, workers=1).runs[0].harm.share_max == peak
