"""Sweeps on this machine's cores: the table, the figures, and going on after an interruption."""

import csv
import errno
import json
import shlex
import signal
import xml.etree.ElementTree as ElementTree
from contextlib import ExitStack

import numpy as np
import psutil
import pyarrow.parquet as pq
import pytest

import gridsieve
from gridsieve.system.children import Helper
from gridsieve.tools import sweep
from gridsieve.tools.charts import figure
from gridsieve.tools.sweep import figures, intervals, pools

COMPARE = shlex.split(
    "sweep small.toml --seeds 3 --seed 5 --workers 2 "
    "--vary network.loss=0,0.1 --vary control.policy=screened,average"
)

PICKY = """
from pathlib import Path
from gridsieve.control.screened import Screened

class Picky(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        if options["label"] != "fine" and not Path("mended").exists():
            raise ValueError("not today")
"""


@pytest.fixture(scope="module")
def whole(module_shell):
    done = module_shell(*COMPARE, "--out", "whole", expect=1)
    return done, pq.read_table(module_shell.folder / "whole/sweep.parquet")


def test_the_table_has_each_combination_with_each_seed(module_shell, whole):
    done, table = whole
    rows = table.to_pylist()
    assert [(row["network.loss"], row["control.policy"], row["seed"]) for row in rows] == [
        (loss, policy, seed)
        for loss in (0, 0.1)
        for policy in ("screened", "average")
        for seed in (5, 6, 7)
    ]
    assert [row["status"] for row in rows] == 2 * (3 * ["held"] + 3 * ["broken"])
    assert "6 of 12 runs broke a promise" in done.stdout
    with (module_shell.folder / "whole/sweep.csv").open(encoding="utf-8-sig") as file:
        saved = [float(row["voltage_deviation"]) for row in csv.DictReader(file)]
    assert saved == table["voltage_deviation"].to_pylist()


def test_a_row_can_be_replayed(module_shell, whole):
    row = whole[1].to_pylist()[-1]
    summary = json.loads(module_shell(*shlex.split(row["replay"])[1:], "--json", expect=1).stdout)
    assert summary["harm"]["share_max"] == row["share_max"]
    assert summary["promises"] == {promise: row[promise] for promise in summary["promises"]}


def test_a_file_whose_name_is_like_an_option_can_be_replayed(shell):
    (shell.folder / "small.toml").rename(shell.folder / "-small.toml")
    words = "sweep --seeds 1 --rounds 20 --no-figures --json --out o -- -small.toml"
    (row,) = json.loads(shell(*words.split()).stdout)["runs"]
    shell(*shlex.split(row["replay"])[1:], "--no-report")


def test_without_the_extra_the_figures_are_a_page(shell, monkeypatch, visit):
    monkeypatch.setattr(figure, "find_spec", lambda name: None)
    options = {"vary": {"control.policy": ["screened", "trim"]}, "overrides": {"rounds": 240}}
    result = sweep.run(shell.folder / "small.toml", shell.folder / "o", seeds=2, **options)
    assert [path.name for path in result.figures] == ["index.html"]
    assert "none isolated" in visit(result.figures[0]).locator("#overview").text_content()
    with pytest.raises(gridsieve.InputError, match=r"gridsieve\[figures\]"):
        result.figure("roc").save(shell.folder / "roc.pdf")


def test_every_figure_is_written(module_shell, whole):
    folder = module_shell.folder / "whole/figures"
    for name in (
        "overview",
        "roc",
        "confusion",
        "delay",
        *(panel.file for panel in figures.PANELS),
    ):
        assert (folder / f"{name}.png").read_bytes().startswith(b"\x89PNG")
        assert ElementTree.parse(folder / f"{name}.svg").getroot().tag.endswith("svg")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_sweep_goes_on_to_the_same_table(shell, whole, number):
    with shell.start(*COMPARE, "--out", "o") as process:
        next(line for line in process.stderr if line.startswith("run "))
        workers = [one for one in psutil.Process(process.pid).children() if one.name() != "sh"]
        process.send_signal(signal.SIGSTOP)
        assert "still running" in shell(*COMPARE, "--out", "o", expect=2).stderr
        process.send_signal(number)
        process.send_signal(signal.SIGCONT)
        process.communicate()  # returns once the workers, too, have let go of the pipes
    assert len(workers) == 2
    assert process.returncode == (3 if number == signal.SIGINT else -number)
    with (shell.folder / "o/finished.jsonl").open("a") as ledger:
        ledger.write('\n{"cell":[3,7],"outcome":{"sta')
    answer = json.loads(shell(*COMPARE, "--out", "o", "--no-figures", "--json", expect=1).stdout)
    assert 0 < answer["reused"] < 12
    assert pq.read_table(shell.folder / "o/sweep.parquet") == whole[1]
    assert not (shell.folder / "o" / pools.SCRATCH).exists()


def test_results_of_other_inputs_are_never_taken_over(module_shell, whole):
    before = module_shell.files()
    done = module_shell(*COMPARE, "--set", "event.share=0.1", "--out", "whole", expect=2)
    assert "another sweep" in done.stderr
    assert module_shell.files() == before


def test_failed_runs_are_rows_and_get_another_try(shell, monkeypatch):
    monkeypatch.chdir(shell.folder)
    plug_in = shell.folder / "picky.py"
    plug_in.write_text(PICKY)
    options = {
        "vary": {"control.options.label": ["fine", r"=1+$\x$"]},
        "overrides": {"control.policy": "picky.py:Picky", "rounds": np.int64(30)},
    }
    first = sweep.run("small.toml", "o", seeds=1, **options)
    assert first.exit_code == 3
    assert "not today" in first.table["error"][1].as_py()
    assert "'=1+" in (shell.folder / "o/sweep.csv").read_text()

    (shell.folder / "mended").touch()
    second = sweep.run("small.toml", "o", seeds=2, figures=False, **options)
    assert (second.exit_code, second.reused, len(second.table)) == (0, 1, 4)

    def edit(done, total):
        plug_in.write_text(PICKY.replace('"mended"', '"never"'))

    assert sweep.run("small.toml", "o", seeds=3, progress=edit, **options).exit_code == 0
    with pytest.raises(gridsieve.InputError, match="another sweep"):
        sweep.run("small.toml", "o", seeds=3, **options)


def test_the_interval_covers_the_true_mean_about_as_often_as_it_says():
    samples = np.random.default_rng(1).exponential(size=(300, 50))
    _, low, high = intervals.ratio(np.stack([samples.T, np.ones_like(samples.T)], axis=1))
    assert 0.89 < np.mean((low <= 1) & (high >= 1)) < 0.98
    np.testing.assert_array_equal(
        intervals.ratio(np.array([[[4], [1]]])), [[4], [np.nan], [np.nan]]
    )
    assert np.isnan(intervals.ratio(np.zeros((3, 2, 1)))).all()


def test_none_in_twenty_is_not_certain():
    value, low, high = intervals.proportion(np.tile([[0], [1]], (20, 1, 1)))
    assert (value, low, high) == (0, 0, pytest.approx(0.168, abs=0.001))


def test_a_sweep_runs_on_a_file_system_without_locks(shell, monkeypatch):
    def flock(*_):
        raise OSError(errno.ENOSYS, "Function not implemented")

    monkeypatch.setattr("fcntl.flock", flock)
    done = sweep.run(shell.folder / "small.toml", shell.folder / "o", seeds=1, figures=False)
    assert done.exit_code == 0


def test_a_fork_that_outlasts_a_sweep_does_not_keep_its_lock(shell):
    source, out = shell.folder / "small.toml", shell.folder / "o"
    with ExitStack() as forks:
        sweep.run(
            source,
            out,
            seeds=1,
            figures=False,
            progress=lambda *_: forks.enter_context(Helper(int)),
        )
        assert sweep.run(source, out, seeds=1, figures=False).reused == 1
