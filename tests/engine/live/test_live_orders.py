"""Injecting events into a run, following it and stopping it."""

import json
import os
import socket
import subprocess
import sys
from multiprocessing.connection import Connection

import pytest
from live_rigs import ENDLESS, scenario, wait_for

import gridsieve
from gridsieve.engine.live import operator
from gridsieve.errors import InputError

pytestmark = pytest.mark.serial


def command(*words):
    words = [sys.executable, "-m", "gridsieve", *map(str, words), "--json"]
    done = subprocess.run(words, capture_output=True)
    return done.returncode, json.loads(done.stdout)


def isolations(run):
    rows = run.table("verdicts").to_pylist()
    return {(row["observer"], row["subject"]) for row in rows if row["verdict"] == "hijacked"}


@pytest.mark.parametrize("count", [1, 3])
def test_an_operator_breaks_mends_and_stops_an_open_ended_run(part, write, tmp_path, count):
    write(scenario(100, controllers=6).replace("rounds = 100\n", ""))
    commands = [
        part(index, count, "--spread", "--open-ended", "--slowdown", 1) for index in range(count)
    ]
    run, feed = commands[0], operator.Feed(commands[0].out)
    assert feed.poll() is None
    run.says("started")
    lie = '{do = "hijack", nodes = ["isle-0/1"], attack = "constant", share = 0.0}'
    status, hijack = command("inject", run.out, lie)
    assert (status, hijack["event"]) == (0, 0)
    for bad, cause in [
        ({"do": "trip", "nodes": ["isle-0/9"]}, "isle-0/9"),
        ({"do": "trip", "nodes": ["isle-0/1"], "at": 5}, "at: leave it out"),
        ({"do": "hijack", "nodes": ["isle-0/1"], "attack": "mine.py:Mine"}, "attack"),
        ("do = trip", "event"),
    ]:
        with pytest.raises(InputError, match=cause):
            operator.inject(run.out, bad)
    run.says("isolated")
    operator.inject(run.out, {"do": "load", "nodes": ["isle-0/3"], "scale": 0.5})
    back = run.round() + 130
    operator.inject(run.out, {"do": "crash", "nodes": ["isle-0/2"], "until": back})
    run.reach(back)
    mended = operator.inject(run.out, {"do": "reinstate", "nodes": ["isle-0/1"]}).event.at
    run.reach(mended + 40)

    glances, round = [], run.round()

    def is_fresh():
        glances.extend(seen.glances if (seen := feed.poll()) else [])
        return any(one.rounds >= round for glance in glances for one in glance.progress)

    wait_for(is_fresh)
    ran = {node for glance in glances for one in glance.ran if one.first < 30 for node in one.nodes}
    assert ran == {*range(6)}
    assert min(rows.first_round for rows in wait_for(lambda: feed.poll({0: 0})).rows) == 0
    status, stopped = command("stop", commands[-1].out)
    for each in commands:
        each.ends(0)

    assert "but it is honest" not in run.text
    assert run.summary["rounds_run"] == stopped["rounds"]
    hits = {row["do"]: row for row in run.rows("events")}
    assert hits["hijack"]["first_lie"] == hijack["at"] and hits["hijack"]["until"] == mended
    assert hits["crash"]["until"] >= back
    assert not run.rounds_of("isle-0/2") & set(range(hits["crash"]["round"] + 1, back))
    last = {row["observer"]: row["verdict"] for row in run.rows("verdicts", subject="isle-0/1")}
    assert set(last.values()) == {"trusted"}
    again = gridsieve.run(
        run.out / "scenario.toml", tmp_path / "again", engine="virtual", report=False
    )
    stalls = {(row["round"], row["until"]) for row in run.rows("faults", kind="slow_sync")}
    stalls = {(at, until) for at, until in stalls if until is None or until - at > 10}
    assert again.scenario.rounds == stopped["rounds"]
    assert [event.do for event in again.scenario.events[4:]] == ["disk"] * len(stalls)
    assert len(again.scenario.events) == 4 + len(stalls)
    assert isolations(again) == run.isolations() != set()
    assert again.verdict.exit_code == 0
    assert command("stop", run.out)[0] == 2


@pytest.mark.machine
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_only_the_user_who_started_a_run_can_reach_it(start, write):
    write(scenario(ENDLESS))
    run = start("out")
    run.says("started")
    address = operator._address(run.out)
    with socket.socket(socket.AF_UNIX) as end:
        os.seteuid(65534)
        try:
            end.connect(address)
        finally:
            os.seteuid(0)
        with Connection(end.detach()) as connection, pytest.raises((EOFError, ConnectionError)):
            connection.send_bytes(operator.msgspec.msgpack.encode(operator._Stop()))
            connection.recv_bytes()
    assert operator.stop(run.out) > 0
    run.ends(0)
