"""A search judges its trials from their logs, and gets the verdict of the whole folder."""

import pytest
from msgspec.structs import replace

from gridsieve.tools.fuzz.cases import generate
from gridsieve.tools.scratch import logged_rows, scratch_run, scratch_verdict


@pytest.mark.parametrize("seed", range(4))
def test_the_logs_give_the_verdict_and_the_rows_of_the_tables(seed, tmp_path):
    case = generate(seed, "screened")
    run, folder = scratch_run(case, str(tmp_path / "whole")), str(tmp_path / "logs")
    cpu_us = run.verdict.cpu_us_per_controller_round
    assert replace(scratch_verdict(case, folder), cpu_us_per_controller_round=cpu_us) == run.verdict
    rows = logged_rows(case, folder)
    for table in ("plant", "buses"):
        assert rows[table]["voltage"].to_pylist() == run.table(table)["voltage"].to_pylist()
