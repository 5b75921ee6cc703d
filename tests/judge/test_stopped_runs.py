"""Runs in which some islands got less far than others, or never began."""

import pyarrow.parquet as pq
from judge_rigs import event, island, record

from gridsieve import api
from gridsieve.tools import export


def test_each_island_is_exported_and_drawn_with_its_own_events(tmp_path):
    lie = event(20, "hijack", "b/3", attack="offset", share=0.1)
    islands = [island("a", 5), island("b")]
    run = record(tmp_path / "run", {"rounds": 40, "island": islands, "event": [lie]})
    run.info(interrupted=True, island_rounds={"a": 0})
    run.judge()
    result = api.open_run(run.path, workers=1)
    assert "hijack (offset, share 0.1)" in result.report(workers=1).read_text()
    export.export(run.path, run.path / "export")
    wanted = [("node", "=", "b/3"), ("round", "=", 25)]
    (row,) = pq.read_table(run.path / "export/labelled.parquet", filters=wanted).to_pylist()
    assert (row["label"], row["lying"]) == ("hijack", True)
