"""--feed and --metrics."""

import json
import re
import socket
from collections import Counter
from contextlib import closing
from functools import partial
from types import SimpleNamespace
from urllib.request import ProxyHandler, build_opener

import psutil
import pytest
from live_rigs import ENDLESS, hijack, scenario, wait_for
from prometheus_client.parser import text_string_to_metric_families

import gridsieve
from gridsieve import scenario as scenarios
from gridsieve.cli import terminal
from gridsieve.cli.feeds import Feeds
from gridsieve.engine.live.bulletin import ObservedFaults, PlannedFaults
from gridsieve.records.observations import Broken, Continued, MissedBeats, SlowSync, Stopped
from gridsieve.tools.feeds.metrics import Metrics


def lines(path, kind=None, /, **equal):
    whole = path.read_text().split("\n")[:-1] if path.exists() else []
    wanted = equal | ({"type": kind} if kind else {})
    return [line for line in map(json.loads, whole) if wanted.items() <= line.items()]


def metric(run, name, **labels):
    run.says("/metrics")
    with build_opener(ProxyHandler({})).open(re.search(r"http://\S+", run.text)[0]) as page:
        families = list(text_string_to_metric_families(page.read().decode()))
    samples = (sample for family in families for sample in family.samples)
    return {one.name: one.value for one in samples if one.labels == labels}.get(f"gridsieve_{name}")


@pytest.mark.serial
def test_host_0_feeds_every_isolation_and_mark_of_the_fleet(part, write, tmp_path):
    cut = {"at": 50, "do": "cut", "nodes": ["isle-0/3"]}
    write(scenario(90, hijack(30, "isle-1/0"), cut, islands=2))
    first = part(0, 2, "--feed", "host0/feed.jsonl")
    second = part(1, 2, "--feed", "own")
    first.ends(0, 3)
    second.ends(0)
    feed, rows = first.out / "feed.jsonl", first.rows("verdicts")

    def counted(found, *more):
        return Counter(tuple(one[key] for key in ("round", "observer", *more)) for one in found)

    isolations = counted(first.rows("verdicts", verdict="hijacked"), "subject", "reason")
    assert isolations and counted(lines(feed, "isolation"), "subject", "reason") == isolations
    assert counted(lines(tmp_path / "own", "isolation"), "subject", "reason") == isolations
    assert counted(lines(feed, "mark"), "subject", "mark") >= counted(rows, "subject", "verdict")
    assert {line["island"] for line in lines(tmp_path / "own", "mark")} == {"isle-1"}
    faults = {(one["round"], one["kind"], one["node"]) for one in lines(feed, planned=True)}
    assert faults == {(30, "hijack", "isle-1/0"), (50, "cut", "isle-0/3")}
    opening, *_, closing = lines(feed)
    assert (opening["controllers"], closing["promises"]) == (8, first.summary["promises"])


@pytest.mark.serial
def test_faults_and_a_lost_host_show_while_the_run_goes_on(part, write, tmp_path):
    text = scenario(ENDLESS, hijack(20, "isle-1/0"), islands=2)
    write("open_ended = true\n" + text.replace("round_ms = 20", "round_ms = 5"))
    options, feed = ("--policy", "average", "--wait", 30), tmp_path / "feed"
    first, second = part(0, 2, *options, "--feed", feed, "--metrics", 0), part(1, 2, *options)
    first.says("started")
    wait_for(lambda: lines(feed, "fault", kind="hijack"))
    assert metric(first, "isolations_total", island="isle-0") == 0
    assert metric(first, "controllers") == 8
    ends = psutil.Process(first.process.pid).net_connections("tcp")
    assert {end.laddr.ip for end in ends if end.status == psutil.CONN_LISTEN} == {"127.0.0.1"}
    second.controllers()["isle-1/2"].kill()
    wait_for(lambda: lines(feed, "fault", host=1, node="isle-1/2", planned=False))
    wait_for(lambda: metric(first, "faults_total", kind="killed", planned="false") == 1)
    wait_for(lambda: metric(first, "marks", island="isle-1", mark="stale") == 3)
    second.kill(first)
    wait_for(lambda: lines(feed, "host", host=1, answers=False))
    wait_for(lambda: metric(first, "host_up", host="1") == 0)
    part(1, 2, *options)
    wait_for(lambda: metric(first, "host_up", host="1") == 1)
    (back,) = wait_for(lambda: lines(feed, "fault", host=1, kind="restart"))
    wait_for(
        lambda: any(one["round"] >= back["round"] for one in lines(feed, "mark", island="isle-1"))
    )
    assert len(lines(feed, "fault", kind="hijack")) == 1


@pytest.mark.serial
def test_a_feed_that_cannot_be_written_does_not_end_the_run(start, write):
    write(scenario(30))
    run = start("out", "--feed", "/dev/full")
    run.ends(0)
    assert run.text.count("No space left on device. The run goes on without it") == 1


def test_a_break_is_fed_at_once_and_only_once(tmp_path, monkeypatch):
    """A run's judge has a low priority, so no live test can say when it will find one."""
    run = SimpleNamespace(says=str)
    monkeypatch.setattr(terminal, "note", partial(setattr, run, "text"))
    source = tmp_path / "scenario.toml"
    source.write_text(scenario(100, hijack(20, "isle-0/0"), hijack(20, "isle-1/0"), islands=2))
    model = gridsieve.load(source, policy="average")
    verdict = gridsieve.run(model, tmp_path / "out", engine="virtual").verdict
    with closing(Feeds(model, tmp_path / "out", 1, False)) as feeds:
        feeds.write_to(feed := tmp_path / "feed")
        feeds.serve_at("0")
        feeds.tell([Broken(41, "isle-1/2", "isle-1", "caught", "as it ran")])
        assert metric(run, "promise_broken", island="isle-1", promise="caught") == 1
        assert metric(run, "promise_broken", island="isle-0", promise="caught") is None
        assert [line["words"] for line in lines(feed)] == ["as it ran"]
        feeds.end(verdict)
    assert [one["island"] for one in lines(feed, promise="caught")] == ["isle-1", "isle-0"]


def test_the_feeds_end_with_the_verdicts_breaks_and_no_others(tmp_path, monkeypatch):
    run = SimpleNamespace(says=str)
    monkeypatch.setattr(terminal, "note", partial(setattr, run, "text"))
    (source := tmp_path / "scenario.toml").write_text(scenario(100, hijack(20, "isle-0/0")))
    model = gridsieve.load(source, policy="average")
    verdict = gridsieve.run(model, tmp_path / "out", engine="virtual").verdict
    with closing(Feeds(model, tmp_path / "out", 1, False)) as feeds:
        feeds.write_to(feed := tmp_path / "feed")
        feeds.serve_at("0")
        feeds.tell([Broken(41, "", "isle-0", promise, "so far") for promise in ("caught", "hold")])
        feeds.end(verdict)
        assert metric(run, "promise_broken", island="isle-0", promise="caught") == 1
        assert metric(run, "promise_broken", island="isle-0", promise="hold") is None
    final = {one["promise"]: one["words"] for one in lines(feed)[-1]["breaks"]}
    assert final == {promise: first.words for _, promise, first in verdict.breaks()}


def test_bad_options_are_refused_before_anything_is_written(shell):
    before = shell.files()
    with socket.create_server(("127.0.0.1", 0)) as taken:
        for options, words in [
            (("--feed", "small.toml"), "is no feed"),
            (("--feed", "out/run.json"), "must end in .jsonl"),
            (("--feed", "f", "--engine", "virtual"), "are for live runs"),
            (("--metrics", "70000"), "is not PORT or ADDRESS:PORT"),
            (("--metrics", taken.getsockname()[1]), "Address already in use"),
        ]:
            assert words in shell("run", "small.toml", "--out", "out", *options, expect=2).stderr
    assert shell.files() == before


def test_a_fault_that_is_observed_piece_by_piece_is_told_once():
    bulletin = ObservedFaults(0, [0, 1])
    beats = [MissedBeats(*span, 1) for span in [(3, 5), (14, 20), (20, 30), (30, 40), (60, 75)]]
    syncs = [SlowSync(*span, "isle-0/1") for span in [(10, 16), (10, 26), (40, 46)]]
    told = [(one.kind, one.round) for one in bulletin.among([*beats, *syncs])]
    assert told == [("silence", 14), ("silence", 60), ("slow_sync", 10), ("slow_sync", 40)]


@pytest.mark.parametrize(("until", "is_slow"), [(161, False), (170, True)])
def test_a_sync_that_a_stop_held_up_is_no_slow_one(until, is_slow):
    bulletin, node = ObservedFaults(0, [0]), "isle-0/1"
    told = [*bulletin.among([Stopped(100, node)])]
    told += bulletin.among([SlowSync(99, until, node), Continued(160, node)])
    assert [one.kind for one in told] == ["stopped", "slow_sync"][: 1 + is_slow]


def test_two_faults_that_look_alike_are_both_fed_and_neither_is_repeated(tmp_path):
    fault = {"at": 5, "do": "sensor", "nodes": ["isle-0/1"], "fault": "bias", "size": 0.1}
    both = scenarios.loads(
        scenario(20, fault | {"sensor": "voltage"}, fault | {"sensor": "current"})
    )
    with closing(Feeds(both, tmp_path / "out", 1, False)) as feeds:
        feeds.write_to(tmp_path / "feed")
        planned = PlannedFaults(both)
        for _ in range(2):
            feeds.tell(list(planned.due(0, range(20), 0)))
    assert len(lines(tmp_path / "feed", "fault")) == 2


def test_a_mark_that_is_told_late_does_not_replace_a_newer_one_in_the_metrics():
    link = {"type": "mark", "island": "isle", "observer": "isle/0", "subject": "isle/1"}
    with closing(Metrics("127.0.0.1", 0)) as metrics:
        run = SimpleNamespace(says=str, text=f"http://127.0.0.1:{metrics.port}/metrics")
        metrics.expect(["isle"], 1)
        for round, mark in (90, "suspect"), (90, "hijacked"), (40, "stale"):
            metrics.add(link | {"round": round, "mark": mark})
        marks = "suspect", "hijacked", "stale"
        assert [metric(run, "marks", island="isle", mark=one) for one in marks] == [0, 1, 0]


def test_each_counter_is_served_as_0_before_its_first_increase():
    with closing(Metrics("127.0.0.1", 0)) as metrics:
        metrics.expect(["isle"], 1)
        run = SimpleNamespace(says=str, text=f"http://127.0.0.1:{metrics.port}/metrics")
        assert metric(run, "mark_changes_total", island="isle", mark="faulty") == 0
        assert metric(run, "faults_total", kind="crash", planned="true") == 0
        assert metric(run, "faults_total", kind="restart", planned="false") == 0
