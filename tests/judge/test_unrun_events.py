"""No gate passes with an event or a row of a profile that was not run."""

import pytest
from judge_rigs import calm, event

from gridsieve.records.history import with_its_end
from gridsieve.scenario import dumps, from_dict, read_resolved


@pytest.mark.parametrize(("outage", "missed"), [((250, 320), True), ((350, 380), False)])
@pytest.mark.parametrize(
    "keys", [{"do": "crash", "disk": "empty"}, {"do": "disk", "fault": "full"}]
)
def test_an_event_that_ends_while_its_host_is_away_is_not_run(tmp_path, keys, outage, missed):
    run = calm(
        tmp_path / "run", event(220, "", "i/1", until=300) | keys, expect={"held": ["range"]}
    )
    run.drop("rounds", f"node == 'i/1' and {outage[0]} <= round < {outage[1]}")
    run.measure("restart", *outage, "i/1", detail="disk=keep")
    unmet = [one.wanted for one in run.judge().gate.expectations if not one.met]
    assert ("every event is run" in unmet) == missed


@pytest.mark.parametrize(("gate", "rows"), [({}, 1), ({"expect": {"held": ["range"]}}, 2)])
def test_a_stopped_run_keeps_the_rows_of_a_profile_that_its_verdict_needs(tmp_path, gate, rows):
    """The first row brings `compress`, which scales all energy. A gate asks for the last."""
    series = {"drives": "factor", "nodes": ["i/0"], "rounds": [2000, 2500], "values": [1.1, 3.0]}
    tables = {"open_ended": True, "island": [{"name": "i", "controllers": 8}]}
    plan = from_dict(tables | gate | {"series": [series | {"compress": 3600}]})
    (tmp_path / "scenario.toml").write_text(dumps(with_its_end(plan, 0)))
    (kept,) = read_resolved(tmp_path / "scenario.toml").series
    assert memoryview(kept.rounds).cast("i").tolist() == series["rounds"][:rows]
    assert kept.compress == 3600
