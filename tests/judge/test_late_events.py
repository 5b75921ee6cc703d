"""Injected events that reached their nodes late, in part, or when they were over."""

import pytest
from judge_rigs import broken, calm, event
from judge_spoiling import holds, inconclusive, pair

from gridsieve.judge import chunks


def planned_for(run, number, at):
    run.plan(lambda plan: setattr(plan.events[number], "at", at))


@pytest.mark.parametrize("cells", [chunks.CELLS, 1])
@pytest.mark.parametrize("keys", [{"do": "load", "scale": 2.5}, {"do": "limit", "max_kw": 2.0}])
def test_the_grid_moves_when_its_plant_is_told(tmp_path, monkeypatch, keys, cells):
    run = calm(tmp_path / "run", {"at": 500, "nodes": ["i/0"], **keys}, rounds=600)
    timely = run.judge()
    planned_for(run, 0, 210)
    monkeypatch.setattr(chunks, "CELLS", cells)
    holds(run)
    assert run.judge().judged == timely.judged


def test_the_plain_lies_of_a_spoof_that_ran_late_must_be_caught(tmp_path):
    spoof = event(300, "hijack", "i/0", until=340, attack="spoof", options={"spare": 0})
    run = calm(tmp_path / "run", spoof | {"share": 0.01})
    run.drop("verdicts", "subject == 'i/0' and verdict == 'hijacked'")
    due = ("caught", "rounds until a liar is isolated")
    assert due in broken(run.judge())
    planned_for(run, 0, 210)
    run.plan(lambda plan: setattr(plan.events[0], "until", 250))
    assert due in broken(run.judge())


def test_a_late_load_gives_way_to_one_that_was_planned_for_later(tmp_path):
    run = calm(tmp_path / "run", event(300, "load", "i/0", scale=1.5), rounds=800)
    timely = run.judge()
    run.add_event(550, "load", "i/0", scale=3.0)
    planned_for(run, 1, 250)
    assert run.judge().judged == timely.judged


LIMIT, LIE = event(100, "limit", "i/0", max_kw=99.0), {"attack": "constant", "share": 0.0}
FIRST_LIE = event(50, "hijack", "i/0", until=60, **LIE)
PASSED = {
    "load": [event(300, "load", "i/0", scale=1.5), event(400, "load", "i/0", scale=3.0)],
    "cut": [LIMIT, event(300, "restore", "i/0"), event(400, "cut", "i/0")],
    "restore": [LIMIT, event(300, "cut", "i/0"), event(400, "restore", "i/0")],
    "reinstate": [
        FIRST_LIE,
        event(300, "hijack", "i/0", until=320, **LIE),
        event(400, "reinstate", "i/0"),
    ],
}


@pytest.mark.parametrize("do", PASSED)
def test_but_an_order_that_was_dated_anew_comes_after_the_events_that_passed_it(tmp_path, do):
    run = calm(tmp_path / "run", *PASSED[do], rounds=700)
    timely = run.judge()
    planned_for(run, -1, 250)
    run.measure("silence", 250, 400, "i/0", detail="order")
    holds(run)
    assert (run.judge().promises, run.judge().judged) == (timely.promises, timely.judged)


def test_a_hijack_that_runs_on_through_a_late_reinstatement_is_not_undone(tmp_path):
    lies = FIRST_LIE, event(300, "hijack", "i/0", until=400, **LIE)
    again = event(401, "hijack", "i/0", **LIE)
    run = calm(tmp_path / "run", *lies, again, event(400, "reinstate", "i/0"), rounds=600)
    planned_for(run, 2, 350)
    planned_for(run, 3, 250)
    run.measure("silence", 250, 400, "i/0", detail="order")
    holds(run)


def test_nor_is_a_new_mark_due_if_no_lie_followed_that(tmp_path):
    lies = FIRST_LIE, event(300, "hijack", "i/0", until=400, **LIE)
    run = calm(tmp_path / "run", *lies, event(400, "reinstate", "i/0"), rounds=600)
    run.set("events", "event == 1", until=401)
    planned_for(run, 2, 250)
    run.measure("silence", 250, 400, "i/0", detail="order")
    holds(run)


def test_an_event_that_came_when_it_was_over_tests_and_excuses_nothing(still):
    judged = still.judge().judged
    still.add_event(300, "trip", "i/0", until=400)
    still.drop("events", "event == 0")
    inconclusive(still, "never hit i/0")
    still.measure("silence", 300, 450, "i/0", detail="order")
    inconclusive(still, "event 0 (trip at round 300) was not simulated")
    verdict = still.judge()
    assert verdict.judged == judged
    assert "not told of an injected event" in verdict.measured_faults[0]


def test_a_liar_need_not_be_left_out_while_its_reinstatement_spreads(tmp_path):
    lie = event(50, "hijack", "i/0", until=60, attack="offset", share=0.001)
    run = calm(tmp_path / "run", lie, event(300, "reinstate", "i/0"), rounds=400)
    run.set("left_out", f"{pair('i/4', 'i/0')} and round >= 300", round=200)
    assert broken(run.judge()) == {("caught", "rounds until the island leaves it out")}
    planned_for(run, 1, 200)
    holds(run)


@pytest.mark.parametrize(("delay_ms", "quiet_from"), [(500, 610), (3000, 910)])
def test_a_write_that_keeps_a_node_from_moving_ends_the_quiet_as_it_lands(
    tmp_path, delay_ms, quiet_from
):
    slow = event(400, "disk", "i/1", until=410, fault="slow", delay_ms=delay_ms)
    verdict = calm(tmp_path / "run", slow, rounds=1000).judge()
    between = 100 * (delay_ms == 3000)  # from 610, until the write can have landed
    assert verdict.judged["agreement"] == (200 + between + 1000 - quiet_from) / 1000


def test_a_crash_of_the_last_round_whose_signal_came_after_it_leaves_nothing_open(still):
    still.add_event(799, "crash", "i/0")
    still.set("events", "event == 0", round=800)
    holds(still)
