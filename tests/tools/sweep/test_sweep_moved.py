"""A sweep is resumed after its project was moved or copied, or has lost a file."""

import shutil
from functools import partial

import pytest

import gridsieve
from gridsieve import sweep

SCENARIO = """
rounds = 120
control.policy = "mine.py:Mine"
[[island]]
controllers = 4
"""
DETECTOR = """
import importlib, os, sys
from pathlib import Path
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE))
sys.dont_write_bytecode = True

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.limit = {}

    def judge(self, own, neighbor):
        if abs(neighbor.message.est_share - own.est_share) > self.limit:
            return Finding(SUSPECT, "too far")
"""
READS = {
    "beside": "int(file.read_text()[2:]) if (file := HERE / 'limit.py').exists() else -1",
    "working": "int(open('limit.py').read()[2:]) if os.path.exists('limit.py') else -1",
    "module": "importlib.import_module('limit').X if (HERE / 'limit.py').exists() else -1",
}
each_way = pytest.mark.parametrize("read", READS.values(), ids=READS)


@pytest.fixture
def study(tmp_path, monkeypatch):
    (folder := tmp_path / "study").mkdir()
    (folder / "s.toml").write_text(SCENARIO)
    (folder / "limit.py").write_text("X=9")
    monkeypatch.chdir(folder)
    return folder


def begin(study, read):
    (study / "mine.py").write_text(DETECTOR.format(read))
    assert swept(1).reused == 0


def swept(seeds):
    return sweep.run("s.toml", "out", seeds=seeds, workers=1, figures=False)


@each_way
@pytest.mark.parametrize("move", [shutil.move, shutil.copytree])
def test_a_moved_project_is_resumed_only_with_the_same_files(study, monkeypatch, read, move):
    begin(study, read)
    monkeypatch.chdir(moved := move(study, study.with_name("moved")))
    (moved / "limit.py").write_text("X=-1")
    with pytest.raises(gridsieve.InputError, match=r"moved/limit\.py has changed"):
        swept(2)
    (moved / "limit.py").write_text("X=9")
    assert swept(2).reused == 1


@each_way
def test_a_sweep_is_not_resumed_without_a_file_that_mattered(study, read):
    begin(study, read)
    (study / "limit.py").rename("aside")
    with pytest.raises(gridsieve.InputError, match=r"without .*limit\.py, a plug-in now gives"):
        swept(2)
    assert swept(1).reused == 1  # a finished sweep mixes nothing
    (study / "aside").rename("limit.py")
    assert swept(2).reused == 1


def test_but_without_a_cache_that_its_runs_make_again(study):
    making = "os.path.exists('limit.py') or Path('limit.py').write_text('X=9')"
    begin(study, f"({making}) and ({READS['working']})")
    (study / "limit.py").unlink()
    assert swept(2).reused == 0


def test_no_run_is_repeated_for_lost_output(study):
    begin(study, "Path('log').write_text('123456789')")
    (study / "log").unlink()
    assert swept(2).reused == 1


def test_a_cache_that_the_repeats_made_again_bars_no_later_resume(study):
    (study / "s.toml").write_text(SCENARIO.replace("= 4", "= 8\ndegree = 3"))
    cache = "Path(repr(site.grid.links) + '.cache')"  # one for each seed's graph
    making = f"{cache}.exists() or {cache}.write_text(os.urandom(9).hex())"
    (study / "mine.py").write_text(DETECTOR.format(f"({making}) and len({cache}.read_text())"))
    sweep.run("s.toml", "pilot", seeds=1, workers=1, figures=False)
    swept(1)
    for file in study.glob("*.cache"):
        file.unlink()
    assert swept(2).reused == 0
    assert swept(3).reused == 2


def test_nothing_is_repeated_for_another_working_folder(study, monkeypatch):
    (study / "code").mkdir()
    (study / "code/mine.py").write_text(DETECTOR.format("len((HERE / '../limit.py').read_text())"))
    (study / "s.toml").write_text(SCENARIO.replace("mine.py", "code/mine.py"))
    run = partial(sweep.run, study / "s.toml", study / "out", workers=1, figures=False)
    run(seeds=1)
    monkeypatch.chdir(study.parent)
    assert run(seeds=2).reused == 1


def test_nor_is_it_resumed_with_a_default_that_the_top_level_puts_in_a_lost_files_place(study):
    default = "os.path.exists('limit.py') or Path('limit.py').write_text('X=-1')\n"
    (study / "mine.py").write_text(DETECTOR.format(READS["working"]) + default)
    swept(1)
    (study / "limit.py").unlink()
    with pytest.raises(gridsieve.InputError):
        swept(2)
