"""Where a run ends if not every host had the order to stop."""

import pytest
from gather_rigs import SCENARIO, holdings
from log_rigs import image, pair, rows
from old_log_rigs import gathered, host, injected, life, save

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.gathering.gather import gather
from gridsieve.legacy.hostlogs.segment import Segment
from gridsieve.records import log
from gridsieve.records.info import Cell, Pace
from gridsieve.records.observations import Broken, DiskFound
from gridsieve.records.segment import SegmentKey


@pytest.mark.parametrize("again", [range(30, 100), range(70, 100)], ids=["before", "after"])
def test_a_stopped_run_ends_there_whatever_a_host_that_missed_the_order_does(tmp_path, again):
    away = host(1, range(25), end=None) + host(1, again)
    info = gathered(tmp_path, host(0, range(50), end="asked") + away)
    assert info.rounds_run == 50
    assert max(row[0] for table in ("rounds", "verdicts") for row in rows(tmp_path, table)) == 49


@pytest.mark.parametrize("backed_up", [70, 71])
def test_a_stop_takes_back_no_break_that_a_host_may_have_announced(tmp_path, backed_up):
    """The stop may have caused it, by ending the other controllers. So it proves nothing."""
    away = host(1)
    away[-1].backed_up = backed_up
    away[-1].observations = [Broken(70, "isle/b", "isle", "range", "it left the range")]
    gathered(tmp_path, host(0, range(50), end="asked") + away)
    reasons = judge.judge(tmp_path, workers=1).inconclusive
    assert any("range was announced as broken" in one for one in reasons) == (backed_up > 70)


@pytest.mark.parametrize(("end", "detail"), [("asked", "ended"), (None, "host")])
def test_a_host_that_ended_before_the_others_is_not_said_to_be_killed(tmp_path, end, detail):
    gathered(tmp_path, host(0) + host(1, range(50), end=end))
    assert {row[-1] for row in rows(tmp_path, "faults") if "lost" in row} == {detail}


def test_rows_after_a_stop_stay_in_the_logs(tmp_path):
    info = gathered(tmp_path, host(0, range(50), end="asked") + host(1))
    assert (info.rounds_run, info.complete) == (50, False)
    assert len(log.index([tmp_path])) == 2 + 4
    assert [one.ran_until for one in info.hosts] == [None, 100]


@pytest.mark.parametrize("judged", [False, True])
@pytest.mark.parametrize("end", ["finished", "asked", None])
def test_a_stop_that_reached_no_other_host_ends_only_its_own(tmp_path, judged, end):
    own = save(tmp_path / "own", host(0, range(75), end=end))
    if judged:
        gather(own)
    info = gather(own, [save(tmp_path / "cut off", host(1, range(25), end="asked"))])
    assert (info.rounds_run, info.asked_to_stop) == (75, end == "asked")
    assert len(rows(own, "rounds")) == 2 * (75 + 25)
    assert log.files(own)


def test_no_stop_takes_back_rounds_that_were_gathered(tmp_path):
    own = tmp_path / "own"
    gathered(own, host(1))
    held = holdings(own)
    gather(own, [save(tmp_path / "stopped", host(0, range(50), end="asked"))])
    assert not held - holdings(own)
    assert len(rows(own, "rounds")) == 2 * (100 + 50)


@pytest.mark.parametrize(("disk", "faults"), [("empty", ["disk=empty"]), ("keep", [])])
def test_a_replacement_after_a_stop_does_not_pass_for_the_disk_that_was_lost(
    tmp_path, disk, faults
):
    spare = host(1, range(70, 100))
    spare[0].observations = [DiskFound(70, disk)]
    spare[-1].stores = [(0, 1, image(90))]
    gathered(tmp_path, host(0, range(50), end="asked") + host(1, range(25), end=None) + spare)
    restarts = [row for row in rows(tmp_path, "faults") if row[2:5] == ("isle/b", None, "restart")]
    assert [(row[1], row[5]) for row in restarts] == [(None, one) for one in faults]


@pytest.mark.parametrize(("at", "rounds"), [(20, 50), (49, 50), (50, 100), (60, 100), (None, 50)])
def test_a_stop_of_most_hosts_cuts_off_no_event_that_host_0_confirmed(tmp_path, at, rounds):
    chair = life(SCENARIO, 0, range(100), hosts=3)
    if at is not None:
        event = scenarios.read_event('{do = "load", nodes = ["isle/a"], scale = 0.5}', SCENARIO, at)
        chair[0].injected = [injected(event)]
    guests = [Segment(SegmentKey(number, 0, 0), 50, end="asked", stopped=True) for number in (1, 2)]
    assert gathered(tmp_path, chair + guests).rounds_run == rounds
    recorded = scenarios.read_resolved(tmp_path / "scenario.toml").events
    assert [event.at for event in recorded] == [at] * (at is not None)


def test_a_host_0_that_had_been_replaced_stops_nobody(tmp_path):
    logs = host(0, range(50), end="asked") + host(0, range(30, 100)) + host(1)
    assert gathered(tmp_path, logs).rounds_run == 100


@pytest.mark.parametrize("end", ["asked", "finished", None])
@pytest.mark.parametrize(("ordered", "rounds"), [(25, 25), (75, 75), (100, 100), (5000, 100)])
def test_a_host_0_that_is_behind_takes_back_no_round_from_before_the_order(
    tmp_path, end, ordered, rounds
):
    behind = host(0, range(25), end="asked")
    behind[-1].stop_round = ordered
    assert gathered(tmp_path, behind + host(1, end=end)).rounds_run == rounds
    assert max(row[0] for row in rows(tmp_path, "rounds")) == rounds - 1


@pytest.mark.parametrize(
    ("lag_s", "has_hole", "rounds"), [(19.4, False, 60), (19.9, False, 25), (19.9, True, 100)]
)
def test_a_host_that_missed_a_stop_counts_only_as_far_as_it_was_by_then(
    tmp_path, lag_s, has_hole, rounds
):
    stopped, cut_off = host(0, range(25), end="asked"), host(1)
    stopped[-1].stop_round = 2000
    cut_off[0].paces = [Pace(0, 0.0, 1 + 10 * lag_s), Pace(10, 0.1 + lag_s + 1e-6, 1.0)]
    if has_hole:
        del cut_off[1]
    assert gathered(tmp_path, stopped + cut_off).rounds_run == rounds


@pytest.mark.parametrize(("ordered", "is_meant"), [(25, True), (100, False)])
def test_a_plant_that_was_behind_at_a_stop_leaves_its_events_untested(tmp_path, ordered, is_meant):
    plan = pair({"at": 50, "do": "load", "island": "isle", "scale": 2.4})
    first = life(plan, 0, range(25), hosts=2, end="asked")
    first[-1].stop_round = ordered
    gathered(tmp_path, life(plan, 1, range(100), hosts=2, end="asked"))
    assert gathered(tmp_path, first).rounds_run == 100
    reasons = judge.judge(tmp_path, workers=1).inconclusive
    assert any("event 0 (load at round 50) was not simulated" in one for one in reasons) != is_meant


@pytest.mark.parametrize(("given", "is_meant"), [(225, True), (226, False)])
def test_a_signal_to_all_hosts_ends_each_island_of_an_open_ended_run(tmp_path, given, is_meant):
    endless = pair(open_ended=True)
    logs = life(endless, 0, range(275), hosts=2, end="asked")
    logs[-1].stop_round = given
    logs += life(endless, 1, range(25), hosts=2, end="interrupted")
    assert gathered(tmp_path, logs).hosts[1].asked_to_stop == is_meant


@pytest.mark.parametrize("rejoins", [False, True])
@pytest.mark.parametrize("end", [None, "asked"])
def test_a_host_that_once_left_an_open_ended_run_did_not_stop_it(tmp_path, end, rejoins):
    endless = pair(open_ended=True)
    logs = life(endless, 0, range(75), hosts=2, end=end)
    logs += life(endless, 1, range(25), hosts=2, end="asked")
    if rejoins:
        logs += life(endless, 1, range(50, 75), hosts=2, end=end)
    assert gathered(tmp_path, logs).asked_to_stop == (end == "asked")


@pytest.mark.parametrize("end", [None, "interrupted"])
def test_nor_did_one_that_was_ahead_of_a_cell_that_ran_on(tmp_path, end):
    endless = pair(open_ended=True)
    behind = life(endless, 0, range(50), hosts=2, end=end)
    ahead = life(endless, 1, range(75), hosts=2, end="interrupted")
    behind[0].paces = [Pace(10, 14.0, 1.0)]
    for first in behind[0], ahead[0]:
        first.start.cells = [Cell([0], waited=True), Cell([1], waited=True)]
    assert gathered(tmp_path, behind + ahead).asked_to_stop == (end is not None)


@pytest.mark.parametrize("end", ["asked", None])
def test_a_host_that_was_held_up_after_it_obeyed_keeps_the_rounds_that_it_confirmed(tmp_path, end):
    behind, confirming = host(0, range(25), end="asked"), host(1, range(100), end=end)
    for last in [behind[-1], confirming[-1]] if end else [behind[-1]]:
        last.stop_round, last.stop_end = 2000, 100  # short rounds make for a long lead
    confirming[0].paces = [Pace(0, 0.0, 199.0), Pace(10, 19.900001, 1.0)]  # so in round 20 by then
    assert gathered(tmp_path, behind + confirming).rounds_run == 100


@pytest.mark.parametrize(
    ("begins_s", "ends", "rounds"),  # the ends that each host logs as confirmed
    [
        (20.5, (50, 50), 50),
        (20.5, (50, 100), 50),
        (20.5, (100, 100), 100),
        (19.9, (50, 50), 80),
        (19.9, (50, 100), 100),
    ],
)
def test_a_host_that_began_only_after_the_order_had_got_nowhere_by_then(
    tmp_path, begins_s, ends, rounds
):
    stopped, back = host(0, range(50), end="asked"), host(1, range(70, 100), end="asked")
    for last, end in zip((stopped[-1], back[-1]), ends, strict=True):
        last.stop_round, last.stop_end = 2000, end
    back[0].paces = [Pace(70, begins_s + 1e-6, 1.0)]
    assert gathered(tmp_path, stopped + host(1, range(25), end=None) + back).rounds_run == rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts as having gone on")
def test_nor_had_host_0(tmp_path):
    stopped, back = host(1, range(50), end="asked"), host(0, range(70, 100), end="asked")
    for last in stopped[-1], back[-1]:
        last.stop_round, last.stop_end = 2000, 50
    back[0].paces = [Pace(70, 20.5 + 1e-6, 1.0)]
    assert gathered(tmp_path, stopped + host(0, range(25), end=None) + back).rounds_run == 50
