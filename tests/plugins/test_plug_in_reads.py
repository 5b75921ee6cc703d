"""Noting what plug-ins read costs each controller little, however many there are."""

import copy
import math

from gridsieve.plugins import data


def test_a_module_is_noted_once_for_all_processes(tmp_path):
    (module := tmp_path / "gains.py").write_text("X = 1")
    reads = data.Reads(tmp_path / "notes", math.inf)
    for _ in range(5):
        copy.deepcopy(reads).imported("gains", module)
    assert (tmp_path / "notes").read_text().count("the module gains") == 1


def test_no_controller_reads_a_table_for_its_digest(tmp_path, monkeypatch):
    (table := tmp_path / "table").write_text("1")
    reads = data.Reads(tmp_path / "notes", math.inf)
    with monkeypatch.context() as patch:
        patch.delattr(data, "file_digests")
        reads.in_folders({str(tmp_path): "model"})(str(table), False)
    assert reads.digests() == {"model/table": data.digest(str(table), math.inf)}


def test_a_missing_namesake_hides_no_file(tmp_path):
    (tmp_path / "a").mkdir()
    (table := tmp_path / "a" / "table").write_text("1")
    reads = data.Reads(tmp_path / "notes", math.inf)
    see = reads.in_folders({str(tmp_path / one): "model" for one in "ab"})
    for one in "ab":
        see(str(tmp_path / one / "table"), False)
    assert reads.digests() == {"model/table": data.digest(str(table), math.inf)}
