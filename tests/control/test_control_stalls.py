"""A short stall makes no node stale, and puts off no hold."""

import pytest
from test_control_law import simulate
from test_control_rest import chain, event, written

import gridsieve
from gridsieve.tools.fuzz.trial import attempt


@pytest.mark.parametrize(("skipped", "delay_ms"), [(10, 0), (9, 20), (7, 50), (10, 50)])
def test_a_short_stall_of_all_nodes_makes_none_stale(skipped, delay_ms, tmp_path):
    slow = event(0, "link", "abcd", delay_ms=delay_ms)
    stall = event(100, "pause", "abcd", until=100 + skipped)
    tables = written(dict.fromkeys("abcd", 20), chain("abcd", 0.03), slow, stall, rounds=140)
    run = simulate(tmp_path, tables)
    assert run.frame("verdicts").query("round >= 100").empty
    assert set(run.frame("rounds").query("round >= 100").status) == {"ok"}


def stalled(tmp_path, *events):
    tables = written(dict.fromkeys("abcd", 20), chain("abcd", 0.03), *events, rounds=160)
    return simulate(tmp_path, tables)


@pytest.mark.parametrize("nodes", ["a", "b", "bc"])
@pytest.mark.parametrize(("skipped", "delay_ms"), [(10, 0), (10, 40), (9, 50)])
def test_nor_does_a_short_stall_of_some(nodes, skipped, delay_ms, tmp_path):
    slow = event(0, "link", "abcd", delay_ms=delay_ms)
    run = stalled(tmp_path, slow, event(100, "pause", nodes, until=100 + skipped))
    assert run.frame("verdicts").query("round >= 100").empty
    assert set(run.frame("rounds").query("round >= 100").status) == {"ok"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="what is under way stalls with its sender"
)
def test_nor_does_the_longest_stall_behind_the_slowest_link(tmp_path):
    slow = event(0, "link", "abcd", delay_ms=50)
    run = stalled(tmp_path, slow, event(100, "pause", "b", until=110))
    assert run.frame("verdicts").query("round >= 100").empty


@pytest.mark.parametrize("between", [1, 2, 6])
@pytest.mark.parametrize("delay_ms", [0, 20, 50])
def test_nor_do_two_stalls_in_a_row(between, delay_ms, tmp_path):
    stalls = [event(at, "pause", "abcd", until=at + 10) for at in (100, 110 + between)]
    run = stalled(tmp_path, event(0, "link", "abcd", delay_ms=delay_ms), *stalls)
    assert run.frame("verdicts").query("round >= 100").empty
    assert set(run.frame("rounds").query("round >= 100").status) == {"ok"}


@pytest.mark.parametrize("at", [101, 104, 108, 110, 116])
@pytest.mark.parametrize("delay_ms", [110, 160, 1000])
def test_the_rounds_of_a_stall_count_toward_a_hold(at, delay_ms, tmp_path):
    slow = event(100, "link", "a", delay_ms=delay_ms)
    rows = stalled(tmp_path, slow, event(at, "pause", "a", until=at + 10)).frame("rounds")
    assert set(rows.query("node == 'i/a' and round >= 118").status) == {"degraded"}


@pytest.mark.parametrize(("delay_ms", "rounds_run"), [(110, 17), (1000, 7)])
def test_a_node_that_stalls_again_and_again_still_holds(delay_ms, rounds_run, tmp_path):
    stalls = [event(at, "pause", "a", until=at + 2) for at in range(101, 156, 3)]
    rows = stalled(tmp_path, event(100, "link", "a", delay_ms=delay_ms), *stalls).frame("rounds")
    assert set(rows.query("node == 'i/a' and round > 100").status[rounds_run:]) == {"degraded"}


@pytest.mark.parametrize("skipped", [3, 10, 12, 16])
def test_a_stall_puts_off_no_hold(skipped):
    events = event(100, "cut", "a"), event(101, "pause", "a", until=101 + skipped)
    tables = written(dict.fromkeys("abcd", 20), chain("abcd", 0.03), *events, rounds=160)
    trial = attempt(gridsieve.build(tables))
    assert (trial.failures, trial.promises["hold"]) == ([], "held")


def test_nor_does_a_skipped_round_on_links_that_have_become_slow(tmp_path):
    events = event(100, "link", "a", delay_ms=130), event(110, "pause", "a", until=111)
    tables = written(dict.fromkeys("abcd", 20), chain("abcd", 0.03), *events, rounds=140)
    rows = simulate(tmp_path, tables).frame("rounds").query("node == 'i/a' and round >= 120")
    assert set(rows.status) == {"degraded"}
