"""Killed runs of 0.5.0, two of them after a takeover. make_ledger_sample.py made each, once."""

import json
import tarfile
from pathlib import Path

import pytest
from make_ledger_sample import KINDS, digest

from gridsieve.tools.explain import explain

SAMPLES = Path(__file__).with_name("ledger-5")


@pytest.mark.parametrize("kind", KINDS)
def test_they_give_the_tables_that_their_release_gathered(shell, kind):
    with tarfile.open(SAMPLES / f"{kind}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # from Python 3.11.4 on
        archive.extractall(shell.folder)
    then = json.loads((shell.folder / "gathered.json").read_text())
    shell("gather", *then["words"], "--no-report", expect=3)
    folder = shell.folder / then["words"][0]
    for name, table in then["tables"].items():
        assert digest(folder / name, table["columns"]) == table["digest"], name
    verdict = json.loads((folder / "summary.json").read_text())
    assert (verdict["promises"], verdict["damage"]) == (then["promises"], [])
    assert all(explain(folder, liar).intact for liar in ("a/mill", "b/2"))
