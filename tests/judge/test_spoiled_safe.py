"""For each clause of `safe`, a record that breaks it, and one that only just does not."""

import pytest
from judge_spoiling import fails, holds, rows


@pytest.mark.parametrize(
    ("column", "inside", "outside", "clause"),
    [
        ("voltage", 1.0499, 1.0501, "voltage off nominal"),
        ("voltage", 0.9501, 0.9499, "voltage off nominal"),
        ("share", 0.999, 1.001, "share of the rating"),
        ("share", -0.999, -1.001, "share of the rating"),
    ],
)
def test_the_limits_bind_during_an_attack(run, column, inside, outside, clause):
    run.set("plant", rows("isle/1", 460), **{column: inside})
    run.set("plant", rows("isle/0", 460), **{column: outside})
    holds(run)
    run.set("plant", rows("isle/1", 460), **{column: outside})
    assert fails(run, "safe", clause).node == "isle/1"


@pytest.mark.parametrize(("aside", "bound"), [(199, 200), (409, 410), (550, 549), (979, 980)])
def test_start_up_load_steps_outages_and_returns_are_aside(run, aside, bound):
    run.set("plant", rows("isle/5", aside), voltage=0.94)
    holds(run)
    run.set("plant", rows("isle/5", bound), voltage=0.94)
    assert fails(run, "safe", "voltage off nominal").round == bound
    assert run.judge().harm.voltage_min == 0.94
