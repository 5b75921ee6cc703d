"""A sweep resumes only with the plug-in that it began with."""

import shutil
import zipfile
from importlib.util import find_spec

import pyarrow.parquet as pq
import pytest
from plug_in_scripts import DETECTOR, SWEEP

SOURCES = pytest.mark.parametrize(
    "source", [DETECTOR, "from detector import *"], ids=["cell", "module"]
)
DOUBTING = """
from gridsieve.control.neighbor import SUSPECT, Finding

class Doubting(Mine):
    def judge(self, own, neighbor):
        return Finding(SUSPECT, "late") if own.round > globals()["limit".upper()] else None
"""


@SOURCES
def test_a_sweep_of_a_class_says_why_another_process_cannot_resume_it(script, source):
    assert script(source, SWEEP, "print(swept(Mine, 1))") == "0"
    assert "save the class in a file" in script(source, SWEEP, "print(swept(Mine, 2))")


@SOURCES
def test_a_sweep_of_a_class_goes_on_only_if_its_runs_come_out_as_before(script, tmp_path, source):
    body = """
        def more(seeds):
            vary = {"control.policy": ["average", Doubting]}
            try:
                done = sweep.run(TABLES, "out", seeds=seeds, vary=vary, figures=False)
                print(done.reused, done.table.num_rows)
            except gridsieve.InputError as error:
                print(error)

        LIMIT = 99
        more(1), more(2)
        ledger, LIMIT = Path("out/finished.jsonl").read_text(), 20
        more(3)
        print(Path("out/finished.jsonl").read_text() == ledger)
        LIMIT = 99
        more(3)
    """
    first, second, refused, kept, last = script(source, DOUBTING, SWEEP, body).splitlines()
    assert (first, second, kept, last) == ("0 2", "1 4", "True", "2 6")
    assert "holds another sweep; a class now gives other results" in refused


def test_a_class_is_refused_for_a_cluster_before_anything_starts(script, tmp_path):
    body = """
        try:
            sweep.run(TABLES, "out", seeds=1, overrides={"control.policy": Mine}, scheduler="none")
        except gridsieve.InputError as error:
            print(error)
    """
    assert script(DETECTOR, SWEEP, body).endswith("name it as FILE.py:Mine")
    assert not (tmp_path / "out").exists()


def test_a_sweep_does_not_resume_after_a_change_in_what_its_plug_in_imports(script, tmp_path):
    (tmp_path / "tuning").mkdir()
    (tmp_path / "tuning/__init__.py").write_text("from .values import LIMIT")
    (tmp_path / "tuning/values.py").write_text("LIMIT = 2.0")
    late = DETECTOR.replace("        own.record", "        from tuning import LIMIT; own.record")
    (tmp_path / "detector.py").write_text(late)
    assert script(SWEEP, "print(swept('detector.py:Mine', 1))") == "0"
    assert script(SWEEP, "print(swept('detector.py:Mine', 1))") == "1"
    (tmp_path / "tuning/values.py").write_text("LIMIT = 3.0")
    assert "holds another sweep" in script(SWEEP, "print(swept('detector.py:Mine', 2))")


def test_a_sweep_of_a_file_is_of_the_modules_on_disk(script, tmp_path):
    (tmp_path / "tuning.py").write_text("LIMIT = 99")
    (tmp_path / "detector.py").write_text(f"{DETECTOR}{DOUBTING}from tuning import LIMIT")
    body = "import tuning; tuning.LIMIT = {}; print(swept('detector.py:Doubting', {}))"
    assert [script(SWEEP, body.format(20, 1)), script(SWEEP, body.format(10, 2))] == ["0", "1"]
    assert pq.read_table(tmp_path / "out/sweep.parquet")["false_alarms"].to_pylist() == [0, 0]


@pytest.mark.parametrize("changed", ["weights.txt", "lib/model.py"])
def test_a_sweep_watches_what_lies_beside_its_plug_in(script, tmp_path, changed):
    (tmp_path / "mine/lib").mkdir(parents=True)
    late = """
    def __init__(self, site, options):
        super().__init__(site, options)
        import os, sys
        sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
        import model
"""
    (tmp_path / "mine/detector.py").write_text(DETECTOR + late)
    for name in ("weights.txt", "lib/model.py"):
        (tmp_path / "mine" / name).write_text("1")
    options = "TABLES['control'] = {'options': {'weights': 'weights.txt'}}"
    parts = SWEEP, options, "print(swept('mine/detector.py:Mine', 1))"
    assert [script(*parts), script(*parts)] == ["0", "1"]
    (tmp_path / "mine" / changed).write_text("22")
    assert "holds another sweep" in script(*parts)


FAR = """
    def __init__(self, site, options):
        super().__init__(site, options)
        import importlib, os, sys
        sys.path.insert(0, os.environ["MODELS"])
        IMPORT
"""


@pytest.fixture
def far(tmp_path, monkeypatch):
    """A module in a folder that no source names."""
    (folder := tmp_path / "a/b/c").mkdir(parents=True)
    monkeypatch.setenv("MODELS", str(folder))
    (folder / "model.py").write_text("1")
    return folder / "model.py"


@pytest.mark.parametrize("how", ["import model", "importlib.import_module('model')"])
def test_a_sweep_does_not_resume_after_a_change_in_a_far_module(script, tmp_path, far, how):
    (tmp_path / "detector.py").write_text(DETECTOR + FAR.replace("IMPORT", how))
    parts = SWEEP, "print(swept('detector.py:Mine', 1))"
    assert [script(*parts), script(*parts)] == ["0", "1"]
    far.write_text("2")
    assert f"holds another sweep; {far} has changed" in script(*parts)


def test_nor_after_a_link_to_its_folder_was_moved(script, tmp_path, far, monkeypatch):
    (link := tmp_path / "a/b/current").symlink_to(far.parent)
    monkeypatch.setenv("MODELS", str(link))
    (tmp_path / "detector.py").write_text(DETECTOR + FAR.replace("IMPORT", "import model"))
    parts = SWEEP, "print(swept('detector.py:Mine', 1))"
    assert script(*parts) == "0"
    (tmp_path / "a/model.py").write_text("2")
    link.unlink()
    link.symlink_to(tmp_path / "a")
    assert "holds another sweep" in script(*parts)


def test_a_sweep_takes_imports_that_it_cannot_follow(script, tmp_path):
    with zipfile.ZipFile(tmp_path / "lib.zip", "w") as archive:
        archive.writestr("zipped.py", "")
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/__init__.py").write_text("try: from ..up import X\nexcept ImportError: pass")
    (tmp_path / "detector.py").write_text(f"import lab, zipped\n{DETECTOR}")
    body = "sys.path.append('lib.zip'); print(swept('detector.py:Mine', 1))"
    assert script(SWEEP, body) == "0"


def test_a_sweep_does_not_resume_with_another_build_of_a_native_module(script, tmp_path):
    shutil.copytree(find_spec("markupsafe").submodule_search_locations[0], tmp_path / "library")
    (tmp_path / "detector.py").write_text(f"import library._speedups\n{DETECTOR}")
    assert script(SWEEP, "print(swept('detector.py:Mine', 1))") == "0"
    with next((tmp_path / "library").glob("*.so")).open("ab") as native:
        native.write(b"another build")
    assert "holds another sweep" in script(SWEEP, "print(swept('detector.py:Mine', 2))")


@pytest.mark.parametrize("put", ["insert(0, ", "append("])
def test_each_plug_in_of_a_sweep_gets_its_own_module_of_one_name(script, tmp_path, put):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "limits.py").write_text(f"NAME = {name!r}")
        head = f"import sys; sys.path.{put}__file__.rpartition('/')[0]); import limits\n"
        (tmp_path / name / "detector.py").write_text(
            f"{head}assert limits.NAME == {name!r}{DETECTOR}"
        )
    body = """
        vary = {"control.policy": ["old/detector.py:Mine", "new/detector.py:Mine"]}
        done = sweep.run(TABLES, "out", seeds=2, vary=vary, figures=False, workers=1)
        print(Path("out/sweep.csv").read_text().count("inconclusive"))
    """
    assert script(SWEEP, body) == "0"
