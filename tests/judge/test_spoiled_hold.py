"""For each clause of `hold`, a record that breaks it, and one that only just does not."""

import pytest
from judge_rigs import calm, event, island
from judge_spoiling import fails, holds, rows

from gridsieve.control.controller import Controller
from gridsieve.records import store


def test_a_cut_off_node_is_degraded_within_20_rounds(run):
    run.set("rounds", rows("isle/4", 700, 719), status="ok", heard=4)
    holds(run)
    run.set("rounds", rows("isle/4", 720), status="ok", heard=4)
    assert fails(run, "hold", "rounds until degraded").round == 720


def test_so_is_one_that_hears_nobody_for_no_known_reason(run):
    run.set("rounds", rows("isle/5", 300, 330), heard=0)
    fails(run, "hold", "rounds until degraded", also=["stale"])


@pytest.mark.parametrize("verdict", ["stale", "suspect", "faulty"])
def test_it_may_use_a_suspect_or_faulty_neighbor_but_no_stale_one(run, verdict):
    for neighbor in "3467":
        run.mark(820, "isle/5", f"isle/{neighbor}", verdict)
        run.mark(850, "isle/5", f"isle/{neighbor}", "trusted")
    assert run.judge().promises["hold"] == ("broken" if verdict == "stale" else "held")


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


def test_but_not_once_a_write_has_landed_in_the_hold_and_a_full_disk_keeps_it(tmp_path):
    """tests/control/test_control_commits.py has the two worlds."""
    slow = event(100, "disk", "i/0", fault="slow", delay_ms=450)
    rounds = calm(tmp_path / "calm", slow, rounds=250).read("rounds").query("node == 'i/0'")
    began = int(rounds[rounds.committed.diff().abs() > 0]["round"].max())
    cut, full = event(began + 5, "cut", "i/0"), event(began + 30, "disk", "i/0", fault="full")
    run = calm(tmp_path / "run", slow, cut, full, rounds=700)
    last = run.read("rounds").query(rows("i/0", 699)).iloc[0]
    assert last.setpoint != last.committed == store.read(run.store("i/0").parent)[0]
    holds(run)
    run.set("rounds", "node == 'i/0' and status == 'degraded'", committed=last.committed)
    fails(run, "hold", "the setpoint is committed")


class Resigned(Controller):
    """Once its disk has refused a write, it offers no other."""

    refused = False

    def confirm(self, round, ok):
        self.refused |= not ok
        return self._resigned(super().confirm(round, ok))

    def finish(self):
        return self._resigned(super().finish())

    def _resigned(self, output):
        if self.refused:
            output.commit = None
        return output


@pytest.mark.parametrize("build", [Controller, Resigned])
@pytest.mark.parametrize("landed", [False, True], ids=["never written", "overtaken"])
def test_a_disk_that_is_only_slow_by_then_is_no_excuse(tmp_path, landed, build):
    slow, cut, full = event(0, "disk", "i/0", fault="slow", delay_ms=450), 40, 0
    if landed:
        rounds = calm(tmp_path / "calm", slow, rounds=250).read("rounds").query("node == 'i/0'")
        cut = int(rounds[rounds.committed.diff().abs() > 0]["round"].max()) + 10
        full = cut + 35
    faults = event(cut, "cut", "i/0"), event(full, "disk", "i/0", until=400, fault="full")
    run = calm(tmp_path / "run", slow, *faults, rounds=600, options={"build": build})
    held = run.read("rounds").query(rows("i/0", 399)).iloc[0]
    assert held.status == "degraded" and held.setpoint != held.committed
    if build is Controller:
        holds(run)
    else:
        fails(run, "hold", "the setpoint is committed")


def test_a_first_commit_may_take_three_syncs_after_a_full_disk(tmp_path):
    """One is refused, the next is out as the node freezes, and the third overwrites that."""
    slow = event(0, "disk", "i/0", fault="slow", delay_ms=430)
    full, cut = event(0, "disk", "i/0", until=7, fault="full"), event(50, "cut", "i/0")
    run = calm(tmp_path / "run", full, slow, cut, rounds=200, isle=island("i", 4))
    assert run.read("rounds").query(rows("i/0", 128)).committed.isna().all()
    holds(run)


FIRST_WRITES = {
    "lands": (
        event(0, "disk", "i/0", until=93, fault="slow", delay_ms=1500),
        event(93, "disk", "i/0", fault="full"),
    ),
    "is overwritten": (
        event(0, "disk", "i/0", until=61, fault="full"),
        event(61, "disk", "i/0", fault="slow", delay_ms=500),
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it holds no setpoint that it wrote")
@pytest.mark.parametrize("disk", FIRST_WRITES)
def test_a_node_may_be_cut_off_while_its_first_write_is_out(tmp_path, disk):
    holds(calm(tmp_path / "run", event(80, "cut", "i/0"), *FIRST_WRITES[disk], rounds=260))
