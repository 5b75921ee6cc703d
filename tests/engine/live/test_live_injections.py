"""Injected events do what the same events in a file would, however late they come."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

import pytest
from live_rigs import ENDLESS, hijack, part_of, scenario

import gridsieve
from gridsieve import scenario as scenarios
from gridsieve.commission import keying
from gridsieve.engine.live import operator
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.orders import Amendment
from gridsieve.errors import InputError

pytestmark = pytest.mark.serial

A, B = "isle-0/1", "isle-0/4"
LIE = {"do": "hijack", "attack": "offset", "share": 0.1}
TABLES = [
    LIE,
    LIE | {"attack": "two_faced"},
    {"do": "reinstate"},
    {"do": "reinstate"},
    {"do": "crash", "until": 30},
    {"do": "crash", "until": 15, "disk": "empty"},
    {"do": "pause", "until": 30},
    {"do": "cut", "until": 40},
    {"do": "load", "scale": 0.9},
    {"do": "load", "scale": 500},
]

# An order takes this long to reach the workers, once its round is fixed.
LATE = """
import time
from gridsieve.engine.live.group import ProcessGroup
post = ProcessGroup.post
ProcessGroup.post = lambda group, order: (time.sleep(2.6), post(group, order))
"""


def repeat(run, tmp_path):
    model = gridsieve.load(run.out / "scenario.toml", rounds=run.summary["rounds_run"])
    return gridsieve.run(model, tmp_path / "again", engine="virtual", report=False)


def finish(run, round):
    run.reach(round)
    operator.stop(run.out)
    run.ends(0)


@pytest.fixture
def late(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(LATE)
    return {"PYTHONPATH": str(tmp_path)}


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_any_accepted_sequence_repeats_on_the_virtual_engine(start, write, tmp_path, seed):
    """The first three events put every promise that the rest can touch to the test."""
    cut = {"at": 60, "until": 100, "do": "cut", "nodes": ["isle-0/2"]}
    mended = {"at": 180, "do": "reinstate", "nodes": [A]}
    write(scenario(ENDLESS, hijack(20, A) | {"until": 180}, cut, mended, controllers=6))
    run, random, confirmed = start("out", "--slowdown", 1), Random(seed), []
    run.reach(60)
    for _ in range(24):
        table = random.choice(TABLES) | {"nodes": random.choice([[A], [A], [B], [A, B]])}
        last = max([run.round() + 55, *(one.event.at for one in confirmed)])
        table |= {"until": last + table["until"]} if "until" in table else {}
        with suppress(InputError):
            confirmed.append(operator.inject(run.out, table))
        run.wait(random.choice([0, 0, 12]))
    last = operator.inject(run.out, {"do": "reinstate", "nodes": [A, B]}).event.at
    finish(run, last + 270)
    again = repeat(run, tmp_path)
    assert len(confirmed) > 12
    for one in confirmed:
        kept = again.scenario.events[one.number]
        assert (kept.at, kept.do, kept.nodes) == (one.event.at, one.event.do, one.event.nodes)
    assert again.verdict.promises == run.summary["promises"]


def test_a_restart_reads_all_orders_as_they_stand(start, write):
    """The reinstated node comes back clean, and its accomplice lies as before."""
    write(scenario(ENDLESS, LIE | {"at": 10, "nodes": [A, B]}, controllers=6))
    run = start("out", "--slowdown", 1)
    run.says("started")
    operator.inject(run.out, LIE | {"nodes": [A]})
    run.wait(2)
    mended = operator.inject(run.out, {"do": "reinstate", "nodes": [A]})
    run.wait(20)
    back = run.round() + 90
    operator.inject(run.out, {"do": "crash", "nodes": [A, B], "until": back})
    finish(run, back)
    claims = [row for row in run.rows("claims") if row["round"] >= back]
    assert {(row["node"], row["event"]) for row in claims} == {(B, mended.number + 1)}


def test_a_load_that_a_file_may_not_have_is_refused(start, write):
    write(scenario(ENDLESS))
    run = start("out")
    run.says("started")
    with pytest.raises(InputError, match="cannot carry its load"):
        operator.inject(run.out, {"do": "load", "island": "isle-0", "scale": 50})
    finish(run, 0)


def test_an_option_that_no_log_can_hold_is_refused(start, write):
    write(scenario(ENDLESS))
    run = start("out")
    run.says("started")
    spoof = {"do": "hijack", "nodes": [A], "attack": "spoof", "share": 0.2}
    with pytest.raises(InputError, match="64 bits"):
        operator.inject(run.out, spoof | {"options": {"flip": 1 << 64}})
    finish(run, 0)


def inject_late(run, table):
    """Returns the round in which it was due."""
    late = operator.inject(run.out, table)
    assert late.begins > late.event.at and f"begins by round {late.begins}" in late.caveat()
    return late.event.at


def test_late_orders_are_recorded_when_they_were_obeyed(start, write, late):
    write(scenario(ENDLESS, hijack(10, A), controllers=6))
    run = start("out", "--slowdown", 1, env=late)
    run.says("started")
    tables = {"do": "reinstate", "nodes": [A]}, LIE | {"nodes": [B]}, {"do": "cut", "nodes": [A]}
    due = [inject_late(run, table) for table in tables]
    finish(run, run.round())
    rows = {row["event"]: row for row in run.rows("events")}
    assert all(rows[number]["round"] > at + 60 for number, at in enumerate(due, 1))
    assert 0 < rows[0]["until"] - max(row["round"] for row in run.rows("claims", node=A)) <= 11
    assert rows[2]["round"] <= rows[2]["first_lie"]


def test_a_late_pause_does_not_undo_a_crash_that_came_meanwhile(start, write, late):
    write(scenario(ENDLESS, {"at": 130, "until": 240, "do": "crash", "nodes": [A]}))
    run = start("out", "--slowdown", 1, env=late)
    run.reach(10)
    assert inject_late(run, {"do": "pause", "nodes": [A], "until": 280}) < 130
    finish(run, 280)
    crash, pause = run.rows("events")
    assert crash["round"] <= pause["round"] and pause["until"] >= 280
    assert not run.rounds_of(A) & set(range(crash["round"] + 1, 280))


def test_a_stop_comes_after_every_confirmed_event(start, write):
    write(scenario(ENDLESS))
    run = start("out", "--slowdown", 2)
    run.says("started")
    at = operator.inject(run.out, {"do": "load", "nodes": [A], "scale": 0.9}).event.at
    assert operator.stop(run.out) > at
    run.ends(0)
    assert [row["round"] for row in run.rows("events")] == [at]


def test_an_order_signs_only_its_own_reinstatement(tmp_path, monkeypatch):
    earlier = [{"at": at, "do": "reinstate", "nodes": [B]} for at in range(100, 200, 10)]
    model = scenarios.loads(scenario(500, *earlier, controllers=6))
    configs, signed = Configs(part_of(model, tmp_path), [], None), []
    monkeypatch.setattr(keying, "sign_order", lambda *words: signed.append(words) or b"order")
    event = scenarios.read_event(f'{{do = "reinstate", nodes = ["{A}"]}}', model, 50)
    order = configs.order(len(earlier), [Amendment(len(earlier), 0, event)])
    assert len(order.reinstatements) == 6 and len(signed) == 2


def test_an_injected_opening_splits_the_island_and_each_section_settles(start, write):
    write(scenario(ENDLESS, controllers=6))
    run, lines = start("out", "--slowdown", 1), [["isle-0/0", "isle-0/5"], ["isle-0/2", "isle-0/3"]]
    run.reach(10)
    opening = operator.inject(run.out, {"do": "line", "lines": lines}).event
    finish(run, opening.at + 260)
    found = gridsieve.open_run(run.out)
    assert found.verdict.promises["agreement"] == "held"
    last = found.frame("plant").query(f"round == {opening.at + 250}")
    shares = last.share.to_numpy().reshape(2, 3)
    assert abs(shares - shares[:, :1]).max() < 0.02 < abs(shares[0, 0] - shares[1, 0])
    assert last.voltage.to_numpy().reshape(2, 3).mean(1) == pytest.approx([1, 1], abs=0.005)


# An event is entered only once its island has been judged, and before that has ended.
LAST_MINUTE = """
from threading import Event
from gridsieve.engine.live.injector import Injector
from gridsieve.engine.live.judging import LocalJudge
judged, entered = Event(), Event()
def order(*given, order=Injector._order):
    judged.wait()
    try:
        order(*given)
    finally:
        entered.set()
def outcomes(*given, outcomes=LocalJudge.outcomes):
    found = outcomes(*given)
    judged.set()
    entered.wait()
    return found
Injector._order, LocalJudge.outcomes = order, outcomes
"""


def test_an_event_whose_sync_outlasts_the_run_is_not_told_and_in_no_verdict(start, write, patched):
    write(scenario(200))
    run = start("out", "--feed", "out/feed.jsonl", env=patched(LAST_MINUTE))
    run.says("started")
    try:
        said = operator.inject(run.out, {"do": "trip", "nodes": [A], "for": 2})
    except InputError as error:
        said = error
    assert "too late for the last round" in str(said)
    run.ends(0)
    assert "(injected)" not in run.text and "trip" not in (run.out / "feed.jsonl").read_text()
    assert not run.rows("events")
    again = gridsieve.open_run(run.out)
    assert again.verdict.status == "held" and not again.scenario.events


# No cell takes an order while this file exists.
DEAF = """
import os
from gridsieve.engine.live.dispatcher import Dispatcher
obey = Dispatcher.obey
Dispatcher.obey = lambda self: os.path.exists({!r}) or obey(self)
"""
# An order is dated and posted within one round, since time waits for a controller meanwhile.
IN_ONE_ROUND = """
import time
post = Dispatcher._post
def held(*arguments):
    os.mkdir("hold")
    while not os.path.exists("held"):
        time.sleep(0.001)
    post(*arguments)
    os.rmdir("hold")
Dispatcher._post = held
"""
HOLDS = """
import os, time
from gridsieve.control.screened import Screened
class Holds(Screened):
    def steer(self, own, message):
        while os.path.exists("hold"):
            open("held", "w").close()
            time.sleep(0.001)
        return super().steer(own, message)
"""
ROUNDS_PASS = """
import time
from gridsieve.engine.live.group import ProcessGroup
post = ProcessGroup.post
def slowly(self, order):
    dated = self.clock.front()
    while self.clock.front() < dated + 3:
        time.sleep(0.001)
    post(self, order)
ProcessGroup.post = slowly
"""
TRIP = {"do": "trip", "for": 15}


@pytest.mark.parametrize(
    ("table", "timing"),
    [
        pytest.param(TRIP, IN_ONE_ROUND, id="trip"),
        pytest.param({"do": "limit", "max_kw": 0.1, "for": 15}, IN_ONE_ROUND, id="limit"),
        pytest.param(TRIP, ROUNDS_PASS, id="posted slowly"),
    ],
)
def test_one_that_comes_when_it_is_over_is_judged_in_the_rounds_in_which_it_ran(
    start, write, patched, tmp_path, table, timing
):
    write(scenario(ENDLESS, controllers=6))
    (tmp_path / "mine.py").write_text(HOLDS)
    deaf = tmp_path / "deaf"
    run = start("out", "--policy", "mine.py:Holds", env=patched(DEAF.format(str(deaf)) + timing))
    run.logs(100)
    deaf.touch()
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(operator.inject, run.out, table | {"nodes": [A]})
        run.wait(150)
        deaf.unlink()
        planned = asked.result().event
    finish(run, run.round() + 100)
    judged = gridsieve.open_run(run.out)
    ((began, ended),) = judged.frame("events")[["round", "until"]].to_numpy()
    assert planned.until <= began == ended - 15
    assert judged.verdict.status == "held"
