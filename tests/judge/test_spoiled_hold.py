"""For each clause of `hold`, a record that breaks it, and one that only just does not."""

from judge_spoiling import fails, holds, rows


def test_a_cut_off_node_is_degraded_within_20_rounds(run):
    run.set("rounds", rows("isle/4", 700, 719), status="ok", heard=4)
    holds(run)
    run.set("rounds", rows("isle/4", 720), status="ok", heard=4)
    assert fails(run, "hold", "rounds until degraded").round == 720


def test_so_is_one_that_hears_nobody_for_no_known_reason(run):
    run.set("rounds", rows("isle/5", 300, 330), heard=0)
    fails(run, "hold", "rounds until degraded", also=["stale"])


def test_so_is_one_that_leaves_every_neighbor_out(run):
    for neighbor in "3467":
        run.mark(300, "isle/5", f"isle/{neighbor}", "suspect")
        run.mark(330, "isle/5", f"isle/{neighbor}", "trusted")
    fails(run, "hold", "rounds until degraded")


def test_its_setpoint_stays(run):
    moved = {name: lambda old: old + 1e-9 for name in ("setpoint", "committed")}
    run.set("rounds", rows("isle/4", 750), **moved)
    assert fails(run, "hold", "the setpoint stays").round == 750


def test_its_converter_stays(run):
    run.set("plant", rows("isle/4", 750), setpoint=1.0)
    fails(run, "hold", "the converter stays")


def test_its_setpoint_is_the_committed_one(run):
    run.set("rounds", "node == 'isle/4' and status == 'degraded' and round < 760", setpoint=1.01)
    fails(run, "hold", "the setpoint is committed")
