"""An isolation that was announced must outlast its host."""

import json
import shutil
import signal
from operator import itemgetter
from subprocess import TimeoutExpired

import pytest
from live_rigs import CUT_OFF, ENDLESS, hijack, scenario, stop_alone, wait_for

from gridsieve.engine.live import operator
from gridsieve.engine.live.embargo import Embargo
from gridsieve.records import log
from gridsieve.records.observations import Broken, Isolated, Note
from gridsieve.records.segment import SegmentKey

HEARS_A_STOP_LATE = """
from gridsieve.engine.live.dispatcher import Dispatcher
Dispatcher.end = lambda self, round, end=Dispatcher.end: max(end(self, round), 500)
"""

SWAPS_NO_ORDERS = """
from gridsieve.engine.live.orderbook import OrderBook
OrderBook.take = lambda *_: None
OrderBook.owes = lambda *_: False
OrderBook.has_a_stop = lambda *_: True
"""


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


def test_news_waits_until_the_segment_with_its_round_is_backed_up():
    embargo, note = Embargo(), Note(30, "other news")
    isolated, broken = Isolated(30, "i/0", "i/1", "wrong result"), Broken(60, "", "i", "safe", "")
    assert embargo.hold([isolated, note, broken]) == [note]
    assert embargo.release(lambda key: True) == []
    for number, rounds in enumerate([30, 31, 61]):
        embargo.logged(SegmentKey(0, 0, number), rounds)
    assert embargo.release(lambda key: key.number <= 0) == []
    assert embargo.release(lambda key: key.number <= 1) == [isolated]
    assert embargo.release(lambda key: True) == [broken] and not embargo


def test_an_earlier_starts_news_comes_first_and_is_never_called_unconfirmed():
    old, new = (Isolated(round, "i/0", f"i/{round}", "wrong result") for round in (1, 3))
    released, given_up = Embargo(), Embargo()
    for embargo in released, given_up:
        embargo.recall(SegmentKey(0, 0, 5), [old])
        embargo.hold([new])
        embargo.logged(SegmentKey(0, 2, 0), 4)
    assert released.release(lambda key: key.incarnation == 2) == []
    assert released.release(lambda key: True) == [old, new]
    assert [note.round for note in given_up.give_up()] == [3]


@pytest.mark.serial
def test_a_host_without_a_backup_announces_no_isolation_until_it_has_one(part, write):
    write(scenario(ENDLESS, hijack(200, "isle-0/0"), islands=2))
    first, second = (part(index, 2) for index in range(2))
    first.reach(1)
    second.signal_all(signal.SIGSTOP)
    wait_for(lambda: any(one.outline().rounds > 400 for one in log.index([first.out]).values()))
    assert "isolated by" not in first.text
    second.signal_all(signal.SIGCONT)
    first.says("isolated by")


@pytest.mark.serial
def test_an_announced_isolation_is_in_the_verdict_though_its_host_is_destroyed(part, write):
    write(scenario(ENDLESS, hijack(30, "isle-1/0"), islands=3))
    first, second, _ = (part(index, 3, "--wait", 9) for index in range(3))
    first.says("isolated by")
    second.kill(first)
    shutil.rmtree(second.out)
    operator.stop(first.out)
    first.ends_soundly()
    assert {subject for _, subject in first.isolations()} == {"isle-1/0"}


@pytest.mark.serial
def test_an_announced_isolation_outlasts_a_stop_that_host_0_hears_far_behind(part, write):
    write(scenario(ENDLESS, hijack(300, "isle-1/1"), islands=2))
    first, second, _ = (part(index, 3, "--spread") for index in range(3))
    first.reach(10)
    first.signal_all(signal.SIGSTOP)
    second.says("isolated by")
    end = operator.stop(second.out)
    wait_for(lambda: not second.controllers())
    first.signal_all(signal.SIGCONT)
    first.ends(0, 3)
    assert first.manifest["rounds_run"] >= end
    assert {subject for _, subject in first.isolations()} == {"isle-1/1"}


@pytest.mark.serial
def test_a_host_whose_records_nobody_takes_tells_its_news_as_it_says_so(part, write):
    write(scenario(250, hijack(200, "isle-1/0"), islands=2))
    first, second = (part(index, 2, "--wait", 9) for index in range(2))
    second.says("started")
    first.reach(1)
    first.kill()
    second.ends(3)
    assert second.text.index("isolated by") < second.text.index("has not taken the records")


@pytest.mark.serial
def test_news_that_no_verdict_has_is_not_given_as_confirmed(part, write, tmp_path):
    write(scenario(250, hijack(200, "isle-1/0"), islands=2))
    first, second = part(0, 2, "--wait", 9), part(1, 2, "--wait", 9, "--feed", "feed.jsonl")
    second.says("started")
    first.reach(1)
    first.kill()
    second.ends(3)
    told = [line for line in second.text.splitlines() if "isolated by" in line]
    assert told and all(line.startswith("not confirmed") for line in told)
    assert '"isolation"' not in (tmp_path / "feed.jsonl").read_text()


@pytest.mark.serial
def test_fail_fast_ends_the_run_of_a_host_without_a_backup(part, write):
    write(scenario(ENDLESS, hijack(400, "isle-0/0"), islands=2).replace("_ms = 20", "_ms = 5"))
    first, second = (
        part(at, 2, "--policy", "average", "--fail-fast", "--wait", 9) for at in (0, 1)
    )
    first.reach(1)
    second.kill(first)
    first.says("--fail-fast ends the run")
    first.ends(1)
    assert "is broken at isle-0" in first.text


@pytest.mark.serial
def test_host_0_tells_nothing_from_after_a_stop_that_another_host_missed(part, write, tmp_path):
    write(
        scenario(ENDLESS, hijack(20, "isle-1/0"), hijack(400, "isle-1/1"), islands=2, controllers=8)
    )
    (tmp_path / "sitecustomize.py").write_text(HEARS_A_STOP_LATE)
    first = part(0, 2, "--slowdown", 1)
    part(1, 2, "--slowdown", 1, env={"PYTHONPATH": str(tmp_path)})
    first.says("isle-1/0 isolated by")
    assert operator.stop(first.out) < 400
    first.ends(0, 3)
    assert "isle-1/1 isolated by" not in first.text
    assert any("Host 1 missed the stop" in note for note in first.summary["notes"])


@pytest.mark.serial
def test_nor_does_the_feed_of_the_host_that_missed_it(part, write, tmp_path):
    write(scenario(ENDLESS, hijack(400, "isle-1/1"), islands=2))
    (tmp_path / "sitecustomize.py").write_text(HEARS_A_STOP_LATE)
    late = part(1, 2, "--slowdown", 1, "--feed", "feed.jsonl", env={"PYTHONPATH": str(tmp_path)})
    first = part(0, 2, "--slowdown", 1)
    first.reach(1)
    operator.stop(first.out)
    late.process.wait(120)
    assert '"isolation"' not in (tmp_path / "feed.jsonl").read_text()


def outlive(part, folder, end):
    """Host 1 is cut off until host 0 has come to its ``end``."""
    (folder / "sitecustomize.py").write_text(CUT_OFF)
    first, second = (part(at, 2, "--wait", 9, env={"PYTHONPATH": str(folder)}) for at in (0, 1))
    second.says("started")
    first.reach(1)
    (cut := folder / "cut").touch()
    second.signal_all(signal.SIGSTOP)  # which silences its heartbeats too
    end(first)
    first.process.wait(120)
    cut.unlink()
    second.signal_all(signal.SIGCONT)
    return first, second


@pytest.mark.serial
def test_a_host_runs_on_if_the_others_were_killed_while_it_was_cut_off(part, write, tmp_path):
    write(scenario(ENDLESS, islands=2))
    first, second = outlive(part, tmp_path, lambda first: first.kill())
    later, own = first.round() + 150, [second.out / "host-1"]
    wait_for(lambda: any(one.outline().rounds > later for one in log.index(own).values()))


@pytest.mark.serial
@pytest.mark.xfail(strict=True, raises=TimeoutExpired, reason="no host is left to tell it")
def test_a_stop_ends_a_host_that_was_cut_off_until_the_others_had_ended(part, write, tmp_path):
    write(scenario(ENDLESS, islands=2))
    first, second = outlive(part, tmp_path, lambda first: stop_alone(first.out))
    first.ends(0, 3)
    assert second.process.wait(12) in (0, 3)


@pytest.mark.serial
def test_a_backup_that_takes_a_segment_tells_of_the_stop(part, write, tmp_path):
    """Else its answer may free news from after the stop before the order itself has come."""
    write(scenario(ENDLESS, islands=2))
    (tmp_path / "sitecustomize.py").write_text(SWAPS_NO_ORDERS)
    first, second = (part(at, 2, env={"PYTHONPATH": str(tmp_path)}) for at in (0, 1))
    second.says("started")
    first.reach(1)
    operator.stop(first.out)
    assert second.process.wait(30) == 0


@pytest.mark.serial
def test_host_0_tells_what_counts_of_the_rounds_after_a_stop_that_failed(part, write, tmp_path):
    write(scenario(ENDLESS, hijack(300, "isle-0/1"), islands=2))
    (tmp_path / "sitecustomize.py").write_text(CUT_OFF)
    options = {"env": {"PYTHONPATH": str(tmp_path)}}
    first, second = (part(at, 2, "--slowdown", 1, **options) for at in (0, 1))
    second.says("started")
    first.reach(1)
    (cut := tmp_path / "cut").touch()
    stop_alone(second.out)
    first.reach(350)
    cut.unlink()
    first.ends(0, 3)
    assert first.isolations() and "isle-0/1 isolated by" in first.text


@pytest.mark.serial
def test_isolations_that_were_held_back_are_told_once_after_a_restart(part, write, tmp_path):
    lies = hijack(10, "isle-1/0"), hijack(300, "isle-1/1")
    write(scenario(ENDLESS, *lies, brief_cut(310), islands=2, controllers=8))
    (tmp_path / "sitecustomize.py").write_text(CUT_OFF)
    options = {"env": {"PYTHONPATH": str(tmp_path)}}
    first, second = part(0, 2, "--feed", "feed.jsonl", **options), part(1, 2, **options)
    first.says("isle-1/0 isolated by")
    (cut := tmp_path / "cut").touch()
    own = [second.out / "host-1"]
    wait_for(lambda: any(one.outline().rounds > 350 for one in log.index(own).values()))
    second.kill(first)
    cut.unlink()
    part(1, 2, **options)
    first.says("isle-1/1 isolated by")
    operator.stop(first.out)
    first.ends(0, 3)
    lines = map(json.loads, (tmp_path / "feed.jsonl").read_text().splitlines())
    told = [(one["observer"], one["subject"]) for one in lines if one["type"] == "isolation"]
    assert sorted(told) == sorted(first.isolations())
    assert_told(first, tmp_path / "feed.jsonl", brief_cut(310))


@pytest.mark.serial
def test_host_0_tells_the_isolations_of_a_host_that_ended_without_a_backup(part, write, tmp_path):
    write(scenario(100, hijack(30, "isle-1/0"), brief_cut(60), islands=2))
    code = (
        "from gridsieve.engine.cluster.peer import Cluster\nCluster.backup_has = lambda *_: False"
    )
    (tmp_path / "sitecustomize.py").write_text(code)
    first = part(0, 2, "--feed", "feed.jsonl")
    part(1, 2, env={"PYTHONPATH": str(tmp_path)})
    first.ends(0)
    assert (tmp_path / "feed.jsonl").read_text().count('"isolation"') == len(first.isolations()) > 0
    assert_told(first, tmp_path / "feed.jsonl", brief_cut(60))


# Its clock lacks 5 s, as after a suspend.
OVERSLEPT = """
from gridsieve.engine.live.startup import Startup
def warm_up(*given, warm_up=Startup._warm_up):
    slowdown, epoch = warm_up(*given)
    return slowdown, epoch + 5
Startup._warm_up = warm_up
"""


@pytest.mark.serial
def test_a_stop_on_a_host_0_whose_clock_is_behind_takes_back_no_round(part, write, tmp_path):
    write(scenario(ENDLESS, islands=2))
    (tmp_path / "sitecustomize.py").write_text(OVERSLEPT)
    first = part(0, 2, "--slowdown", 1, env={"PYTHONPATH": str(tmp_path)})
    part(1, 2, "--slowdown", 1)
    first.says("started")

    def has_heard():
        outlines = (one.outline() for one in log.index([first.out]).values())
        return any(heard.peer and heard.round > 300 for one in outlines for heard in one.heard)

    wait_for(has_heard)
    operator.stop(first.out)
    first.ends(0, 3)
    assert first.manifest["rounds_run"] >= 300


# The hosts are cut off from their first round, until host 0 has given its first verdict.
COMES_LATE = """
import time
from gridsieve.engine.cluster.peer import Cluster
from gridsieve.engine.live.supervision import Supervision
from gridsieve.records import log
def watch(*given, watch=Supervision._watch):
    open("cut", "w").close()
    watch(*given)
def collect(self, logs, collect=Cluster.collect):
    if self._part.host == 0:
        os.unlink("cut")
        for _ in range(300):
            found = log.index([self._part.folder])
            if any(key.host and found[key].outline().end for key in found):
                break
            time.sleep(0.1)
    collect(self, logs)
Supervision._watch, Cluster.collect = watch, collect
"""
DIES_AT_ITS_START = """
import os
from gridsieve.engine.live.supervision import Supervision
Supervision._watch = lambda *_: os.killpg(0, 9)
"""


@pytest.mark.serial
def test_host_0_tells_the_isolations_of_a_log_that_came_after_its_first_verdict(
    part, write, tmp_path
):
    write(scenario(100, hijack(30, "isle-1/0"), islands=2))
    (tmp_path / "sitecustomize.py").write_text(CUT_OFF + COMES_LATE)
    env = {"PYTHONPATH": str(tmp_path)}
    first = part(0, 2, "--feed", "feed.jsonl", "--wait", 9, env=env)
    part(1, 2, env=env)
    first.ends(0, 3)
    assert "as other logs have come" in first.text and first.isolations()
    assert (tmp_path / "feed.jsonl").read_text().count('"isolation"') == len(first.isolations())


@pytest.mark.serial
def test_a_planned_fault_is_told_although_the_host_of_its_plant_is_gone(part, write, tmp_path):
    crash = {"at": 30, "do": "crash", "nodes": ["isle-1/0"]}
    write(scenario(100, crash, islands=2))
    (tmp_path / "sitecustomize.py").write_text(DIES_AT_ITS_START)
    first = part(0, 2, "--spread", "--feed", "feed.jsonl", "--wait", 9)
    part(1, 2, "--spread", env={"PYTHONPATH": str(tmp_path)})
    first.ends(0, 3)
    assert [row["node"] for row in first.rows("events")] == crash["nodes"]
    assert '"kind":"crash"' in (tmp_path / "feed.jsonl").read_text()
