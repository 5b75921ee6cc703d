"""What a host has announced or confirmed must outlast any host."""

import json
import shutil
import signal
from operator import itemgetter

import pytest
from live_rigs import ENDLESS, hijack, scenario, wait_for

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

HEARS_A_STOP_LATE = """
from gridsieve.engine.live.dispatcher import Dispatcher
Dispatcher._end = lambda *given, end=Dispatcher._end: max(end(*given), 500)
"""
DIES_AT_ITS_START = """
import os
from gridsieve.engine.live.supervision import Supervision
Supervision.tick = lambda *_: os.killpg(0, 9)
"""


def patched(folder, code):
    (folder / "sitecustomize.py").write_text(code)
    return {"PYTHONPATH": str(folder)}


def told_isolations(feed):
    lines = map(json.loads, feed.read_text().splitlines())
    return sorted((one["observer"], one["subject"]) for one in lines if one["type"] == "isolation")


def brief_cut(at):
    return {"at": at, "until": at + 20, "do": "cut", "nodes": ["isle-1/3"]}


def assert_told(run, feed, fault):
    """The feed has the fault and each mark of the tables once, and each link's marks in order."""
    lines = [json.loads(line) for line in feed.read_text().splitlines()]
    link = itemgetter("observer", "subject")
    marks = sorted((one for one in lines if one["type"] == "mark"), key=link)
    rows = sorted(run.rows("verdicts"), key=link)
    last = {(*link(one), one["round"]): one["mark"] for one in marks}  # as the table has them
    assert [*last.items()] == [((*link(row), row["round"]), row["verdict"]) for row in rows]
    assert len({(*link(one), one["round"], one["mark"], one["reason"]) for one in marks}) == len(
        marks
    )
    assert [one["round"] for one in lines if one.get("kind") == fault["do"]] == [fault["at"]]


def test_a_host_that_reaches_no_other_announces_no_isolation_until_it_does(part, write):
    write(scenario(ENDLESS, hijack(200, "isle-0/0"), islands=2))
    first, second = (part(index, 2) for index in range(2))
    first.reach(1)
    second.signal_all(signal.SIGSTOP)
    first.reach(400)
    assert "isolated by" not in first.text
    second.signal_all(signal.SIGCONT)
    first.says("isolated by")


def test_an_announced_isolation_is_in_the_verdict_though_its_host_is_destroyed(part, write):
    write(scenario(ENDLESS, hijack(30, "isle-1/0"), islands=3))
    first, second, _ = (part(index, 3, "--wait", 9) for index in range(3))
    first.says("isolated by")
    second.kill(first)
    shutil.rmtree(second.out)
    operator.stop(first.out)
    first.ends(0)
    assert {subject for _, subject in first.isolations()} == {"isle-1/0"}


def test_an_announced_isolation_outlasts_a_stop_that_host_0_hears_far_behind(part, write):
    write(scenario(ENDLESS, hijack(300, "isle-1/1"), islands=2))
    first, second, _ = (part(index, 3) for index in range(3))
    first.reach(10)
    first.signal_all(signal.SIGSTOP)
    second.says("isolated by")
    end = operator.stop(second.out)
    wait_for(lambda: not second.controllers())
    first.signal_all(signal.SIGCONT)
    first.ends(0, 3)
    assert first.manifest["rounds_run"] >= end
    assert {subject for _, subject in first.isolations()} == {"isle-1/1"}


def test_news_that_no_verdict_may_have_is_not_given(part, write, tmp_path):
    write(scenario(250, hijack(200, "isle-1/0"), islands=2))
    first, second = part(0, 2, "--wait", 9), part(1, 2, "--wait", 9, "--feed", "feed.jsonl")
    second.says("started")
    first.reach(1)
    first.kill()
    second.ends(3)
    assert "isolated by" not in second.text and not told_isolations(tmp_path / "feed.jsonl")


def test_fail_fast_ends_the_run_though_a_host_is_gone(part, write):
    write(scenario(ENDLESS, hijack(400, "isle-0/0"), islands=2).replace("_ms = 20", "_ms = 5"))
    options = "--policy", "average", "--fail-fast", "--wait", 9
    first, second, _ = (part(at, 3, *options) for at in range(3))
    first.reach(1)
    second.kill(first)
    first.says("--fail-fast ends the run")
    first.ends(1)
    assert "is broken at isle-0" in first.text


def test_what_a_host_tells_after_a_stop_that_it_heard_late_is_in_the_verdict(part, write, tmp_path):
    lies = hijack(20, "isle-1/0"), hijack(400, "isle-1/1")
    write(scenario(ENDLESS, *lies, islands=2, controllers=8))
    first = part(0, 2, "--slowdown", 1, "--feed", "all")
    late = part(1, 2, "--slowdown", 1, "--feed", "own", env=patched(tmp_path, HEARS_A_STOP_LATE))
    first.says("isle-1/0 isolated by")
    operator.stop(first.out)
    for host in first, late:
        host.ends(0)
    assert first.manifest["island_rounds"]["isle-0"] < 400
    assert {subject for _, subject in first.isolations()} == {"isle-1/0", "isle-1/1"}
    for feed in "all", "own":
        assert told_isolations(tmp_path / feed) == sorted(first.isolations())


@pytest.mark.parametrize("fate", ["restarts", "is destroyed"])
def test_a_confirmed_event_runs_and_all_is_told_once_though_its_host_dies(
    part, write, tmp_path, fate
):
    write(scenario(ENDLESS, hijack(10, "isle-1/0"), brief_cut(310), islands=2, controllers=8))
    first = part(0, 3, "--feed", "feed.jsonl", "--wait", 6)
    second, third = (part(at, 3, "--wait", 6) for at in (1, 2))
    first.says("isle-1/0 isolated by")
    lie = {"do": "hijack", "nodes": ["isle-1/1"], "attack": "constant", "share": 0.0}
    before = operator.inject(third.out, lie)
    second.kill(first)
    after = operator.inject(third.out, {"do": "trip", "nodes": ["isle-1/5"], "for": 5})
    assert (before.silent, after.silent) == ([], [1])
    if fate == "restarts":
        part(1, 3, "--wait", 6)
    else:
        shutil.rmtree(second.out)
    first.says("takes over isle-1")
    wait_for(lambda: '"kind":"cut"' in (tmp_path / "feed.jsonl").read_text())
    first.says("isle-1/1 isolated by")
    operator.stop(first.out)
    first.ends(0)
    hits = {row["event"]: row["round"] for row in first.rows("events")}
    assert (hits[before.number], hits[after.number]) == (before.event.at, after.event.at)
    assert told_isolations(tmp_path / "feed.jsonl") == sorted(first.isolations())
    assert_told(first, tmp_path / "feed.jsonl", brief_cut(310))


def test_a_planned_fault_is_told_although_the_host_of_its_plant_is_gone(part, write, tmp_path):
    crash = {"at": 30, "do": "crash", "nodes": ["isle-1/0"]}
    write(scenario(100, crash, islands=2))
    first = part(0, 3, "--spread", "--feed", "feed.jsonl", "--wait", 9)
    part(1, 3, "--spread", "--wait", 9, env=patched(tmp_path, DIES_AT_ITS_START))
    part(2, 3, "--spread", "--wait", 9)
    first.ends(0, 3)
    assert [row["node"] for row in first.rows("events")] == crash["nodes"]
    assert '"kind":"crash"' in (tmp_path / "feed.jsonl").read_text()
