"""Runs in which some islands got less far than others, or never began."""

import pyarrow.parquet as pq
import pytest
from judge_rigs import broken, calm, event, island, record
from judge_spoiling import inconclusive, rows

from gridsieve import api
from gridsieve.scenario.model import Expect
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


def test_an_island_that_never_ran_is_named_even_if_the_run_was_stopped_on_purpose(run):
    run.info(interrupted=True, asked_to_stop=True, island_rounds={"holm": 0})
    verdict = inconclusive(run, "no round was run on holm")
    assert verdict.islands_not_run == ["holm"]
    run.info(rounds_run=0)
    inconclusive(run, "no round was run on isle, holm")


def test_an_error_on_one_virtual_island_explains_nothing_on_another(run):
    run.info(failures=["holm/1 raised"], failed_round=250, island_rounds={"holm": 250})
    run.set("plant", rows("isle/5", 1100), voltage=0.94)
    run.set("rounds", rows("isle/5", 500), est_share=0.9)
    assert {promise for promise, _ in broken(run.judge())} == {"safe", "range"}


def test_nor_do_rounds_that_another_island_skipped(run):
    run.info(engine="live")
    run.drop("rounds", "node < 'isle' and round % 5 == 0")
    run.set("rounds", rows("isle/5", 500), est_share=0.9)
    assert run.judge().promises["range"] == "broken"


def test_no_gate_passes_if_an_event_was_due_on_a_lost_host(still):
    still.plan(lambda plan: setattr(plan, "expect", Expect(held=["range"])))
    still.add_event(500, "pause", "i/1", until=510)
    still.drop("events", "do == 'pause'")
    still.measure("lost", 400, None, "i/1", detail="host")
    assert still.judge().exit_code == 3


def test_or_if_its_liar_had_hardly_a_chance(tmp_path):
    events = (
        event(5, "crash", "i/0", until=39, disk="empty"),
        event(10, "hijack", "i/0", attack="random"),
    )
    run = calm(tmp_path / "run", *events, rounds=40, expect={"at_most": {"uncaught": 0}})
    assert run.judge().exit_code == 4


@pytest.mark.parametrize(("nodes", "real_time"), [(8, False), (1, True)])
def test_rounds_in_which_controllers_were_frozen_are_not_judged(still, nodes, real_time):
    frozen = [f"i/{at}" for at in range(nodes)]
    still.info(engine="live")
    still.drop("rounds", f"node in {frozen} and round >= 200")
    still.measure("skipped", 200, None, *frozen)
    verdict = still.judge()
    assert (verdict.judged["range"], verdict.real_time) == (1 - 0.75 * nodes / 8, real_time)
