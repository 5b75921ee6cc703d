"""An operator is told all that counts, once, and nothing that can be lost."""

import threading
import time

import pytest
from live_rigs import scenario
from test_live_dispatcher import enter, fleet  # noqa: F401

from gridsieve import scenario as scenarios
from gridsieve.engine.live import news
from gridsieve.ledger.entries import End, Fence, Release
from gridsieve.records.observations import Behind, Contact, Isolated, Killed, Mishap, OrderPosted
from gridsieve.records.orders import Injected
from gridsieve.scenario.model import Event
from gridsieve.tools.watch.fleet import FleetView

CUT = {"at": 120, "until": 140, "do": "cut", "nodes": ["isle-1/3"]}
MODEL = scenarios.loads(scenario(9000, CUT, islands=2))
TRIP = Event(at=150, until=200, do="trip", nodes=["isle-1/1"])


def isolation(round):
    return Isolated(round, "isle-1/0", "isle-1/1", "wrong result")


@pytest.fixture
def hosts(fleet):  # noqa: F811
    return fleet(3, MODEL)


def take_over(heir, dead, first):
    heir.fence(dead)
    heir.take(1)
    heir.log(1, first, first=first)


@pytest.mark.parametrize("answers", [True, False], ids=["from its host", "from the store"])
def test_an_isolation_waits_until_its_round_counts(hosts, answers):
    first, second, third = hosts
    second.answers = answers
    second.log(1, 100, isolation(100))
    second.log(1, 100)
    assert first.told(Isolated) == second.told(Isolated) == []
    second.log(1, 101)
    second.log(1, 101)
    assert first.told(Isolated) == second.told(Isolated) == [isolation(100)]
    assert third.told(Isolated) == []


@pytest.mark.parametrize(("end", "told"), [(1, []), (2, [90])])
def test_a_segment_that_its_writer_may_take_for_unconfirmed_waits_for_the_ledger(hosts, end, told):
    first, second, _ = hosts
    second.answers = False
    second.log(1, 50)
    second.log(1, 100, isolation(90))
    assert first.told(Isolated) == []
    reached = second.fleet.logs[second.writer][end - 1].progress
    first.ledger.apply(Fence(second.writer, second.writer, end, reached))
    assert [one.round for one in first.told(Isolated)] == told


def test_the_last_segment_of_a_host_that_died_after_its_end_is_told(hosts):
    """Nobody fences it once the run is over."""
    first, second, _ = hosts
    second.log(1, 50)
    second.log(1, 100, isolation(90))
    first.ledger.apply(End(second.writer, 2, list(second.reached.values())))
    second.answers = False
    assert first.told(Isolated) == [isolation(90)]


def test_a_log_that_gives_no_more_does_not_hold_up_the_verdict(hosts, monkeypatch):
    first, second, _ = hosts
    assert first.told(Isolated) == []
    second.log(1, 100)
    first.ledger.apply(End(second.writer, 1, list(second.reached.values())))
    nothing = iter([[]] * 100)  # and then it fails, so that this test ends
    monkeypatch.setattr(first.desk._logs, "glances", lambda *_: next(nothing))
    first.news.tell_the_rest()
    assert first.news._follower.is_behind(first.ledger)


@pytest.mark.parametrize(("first_round", "told"), [(100, [90]), (110, [90, 105])])
def test_one_of_a_void_round_is_never_told(hosts, first_round, told):
    first, second, third = hosts
    second.log(1, 100, isolation(90), isolation(105))
    take_over(third, second, first_round)
    third.log(1, 300)
    assert [one.round for one in first.told(Isolated)] == told


def test_nor_if_a_failed_read_lets_the_next_epoch_be_told_first(hosts, monkeypatch):
    def segment(writer, number, real=hosts[0].segment):
        if writer == second.writer:
            raise ConnectionError("Please reduce your request rate.")
        return real(writer, number)

    first, second, third = hosts
    second.log(1, 100, isolation(90), isolation(105))
    take_over(third, second, 100)
    third.log(1, 300)
    with monkeypatch.context() as patch:
        patch.setattr(first, "segment", segment)
        assert first.told(Isolated) == [] != first.told(Mishap)
    assert first.told(Isolated) == [isolation(90)]


def test_a_takeover_is_told_and_each_planned_fault_once_by_the_host_that_ran_it(hosts):
    first, second, third = hosts
    second.log(1, 120)
    assert first.told(Mishap) == []
    take_over(third, second, 120)
    third.log(1, 121)
    told = [Mishap(120, 2, "restart"), Mishap(120, 2, "cut", "isle-1/3", planned=True)]
    assert first.told(Mishap) == third.told(Mishap) == told
    first.progress.note.assert_any_call("round 120: host 2 (h2) takes over isle-1")


@pytest.mark.parametrize(("first_round", "told"), [(None, []), (130, [130]), (150, [])])
def test_a_node_that_was_killed_has_no_crash_until_its_island_restarts(fleet, first_round, told):  # noqa: F811
    first, second, third = fleet(
        3, scenarios.loads(scenario(9000, CUT | {"do": "crash"}, islands=2))
    )
    second.log(1, 100, Killed(90, "isle-1/3"))
    second.log(1, first_round or 200)
    second.log(1, first_round or 200)
    if first_round:
        take_over(third, second, first_round)
        third.log(1, 300)
    assert [one.round for one in first.told(Mishap) if one.kind == "crash"] == told


def test_an_epoch_is_told_only_after_the_one_before_whichever_log_is_read_first(hosts):
    first, second, _ = hosts
    second.log(1, 130, isolation(90))
    take_over(first, second, 130)
    cut = Mishap(120, 1, "cut", "isle-1/3", planned=True)
    assert first.told(Mishap | Isolated) == [cut, isolation(90), Mishap(130, 0, "restart")]


def test_a_guest_tells_no_fault_from_before_it_took_the_island(hosts):
    first, second, third = hosts
    second.log(1, 130)
    take_over(third, second, 130)
    third.log(1, 300)
    assert [one.kind for one in third.told(Mishap)] == ["restart"]
    assert [one.kind for one in first.told(Mishap)] == ["cut", "restart"]


def test_an_injected_event_is_told_once_and_in_the_round_in_which_it_ran(hosts):
    first, second, third = hosts
    enter(first, [1], Injected(TRIP))
    second.log(1, 160)
    assert not first.progress.injected.called and len(first.told(Mishap)) == 1
    second.log(1, 160, OrderPosted(170, 1, 1), orders=1)
    take_over(third, second, 160)
    third.log(1, 300, OrderPosted(160, 1, 1))
    assert [(one.round, one.host) for one in first.told(Mishap) if one.kind == "trip"] == [(160, 2)]
    first.progress.injected.assert_called_once_with(TRIP)


def test_a_segment_that_obeys_an_order_waits_until_the_ledger_here_has_that(hosts):
    first, second, _ = hosts
    second.log(1, 160, OrderPosted(150, 1, 1), orders=1)
    assert first.told(Mishap) == []
    enter(second, [1], Injected(TRIP))
    assert [one.kind for one in first.told(Mishap)] == ["cut", "trip"]


@pytest.mark.parametrize(("answers", "told"), [(True, [10, 990]), (False, [990])])
def test_a_host_0_that_restarts_downloads_only_the_end_of_a_silent_hosts_log(hosts, answers, told):
    first, second, _ = hosts
    enter(first, [1], Injected(TRIP))
    second.log(1, 20, isolation(10), OrderPosted(150, 1, 1), orders=1)
    for rounds in range(30, 1000, 10):
        second.log(1, rounds, orders=1)
    second.log(1, 1000, isolation(990), orders=1)
    second.log(1, 1000, orders=1)
    second.answers, again = answers, first.fleet.join(0)
    assert [one.round for one in again.told(Isolated)] == told
    assert [one.kind for one in again.told(Mishap)] == (["cut", "trip"] if answers else [])
    again.progress.injected.assert_called_once_with(TRIP)


def test_it_may_recall_a_cell_that_had_more_hosts_than_its_command_names(hosts):
    first, second, _ = hosts
    for rounds in range(30, 1000, 10):
        second.log(1, rounds, names_its_crew=rounds == 30)
    second.log(1, 1000, Behind(985, 2, 5.0), isolation(990), names_its_crew=False)
    second.log(1, 1000, names_its_crew=False)
    second.answers = False
    assert [one.round for one in first.fleet.join(0).told(Isolated)] == [990]


def test_a_host_may_join_while_a_guest_looks_whom_to_follow(hosts):
    first, second, _ = hosts
    joining = [3]

    def helping():
        while joining:
            first.fleet.join(joining.pop())
        return {}

    second.helping = helping
    second.log(1, 100, isolation(90))
    assert second.told(Isolated) == [isolation(90)] and not joining


def test_host_0_tells_which_hosts_are_gone_and_which_are_back(hosts, monkeypatch):
    monkeypatch.setattr(news, "SILENT_S", 3600.0)
    first, second, _ = hosts
    first.fence(second)
    assert first.told(Contact) == [Contact(0, 1, answers=False)]
    first.fleet.join(1)
    assert first.told(Contact)[1:] == [Contact(0, 1, answers=True)]


def test_any_hosts_page_shows_an_island_that_stands_still_and_then_its_new_host(hosts):
    first, second, third = hosts
    page, lookout = FleetView(MODEL), third.desk.lookout()
    third.fleet.exits.callback(lookout.close)

    def shown():
        while (outlook := lookout.look({})).glances or lookout._follower.is_behind(third.ledger):
            page.take(outlook)
        page.take(outlook)
        news = page.news("isle-1", "")
        cells = [(one.hosts, one.round, one.words, one.islands) for one in news["cells"]]
        return cells, news["tiles"][1].words, [(one.round, one.words) for one in news["items"]]

    lookout._follower.poll = lambda ledger, poll=lookout._follower.poll: poll(ledger, None)
    first.log(0, 90)
    second.log(1, 80)
    enter(first, [1], Injected(Event(at=70, do="trip", nodes=["isle-1/1"])))
    first.fence(second)
    cells = [("no host", 80, "waits for a host", [1]), ("h0", 90, "", [0])]
    assert shown() == (cells, "stands still", [])
    third.take(1)
    third.log(1, 80, OrderPosted(80, 1, 1), first=80)
    third.log(1, 85)
    cells, words, items = shown()
    assert (cells[1], words) == (("h2", 85, "", [1]), "all trusted")
    assert sorted(items) == [(80, "taken over by h2"), (80, "trip")]


def test_a_host_that_comes_back_catches_up_though_a_writer_had_an_island_twice(hosts):
    first, second, third = hosts
    second.log(1, 50)
    first.ledger.apply(Release(second.writer, 1, [second.reached.pop(1)]))
    second.take(1)
    for rounds in range(50, 100):
        second.log(1, rounds, first=50)
    second.log(1, 101, isolation(100))
    third.fence(second)
    back = first.fleet.join(0)
    back.told()
    assert not back.news._follower.is_behind(back.ledger)


@pytest.mark.parametrize(("has_outlived_it", "told"), [(True, []), (False, [90])])
def test_a_host_0_that_restarts_repeats_nothing_of_a_host_that_it_saw_go(
    hosts, has_outlived_it, told
):
    first, second, third = hosts
    second.log(1, 100, isolation(90), Behind(95, 0, 50.0))
    (first if has_outlived_it else third).fence(second)
    third.fence(first)
    again = first.fleet.join(0)
    assert [one.round for one in again.told(Isolated)] == told
    assert "behind" not in str(again.progress.mock_calls)


def test_a_host_is_not_silent_while_its_log_is_slow_to_read(hosts, monkeypatch):
    first, second, _ = hosts
    monkeypatch.setattr(news, "SILENT_S", -0.1)  # beyond the pause between two readings
    answer = threading.Event()
    second.handlers["glances"] = lambda _: answer.wait() and b"\x90"
    time.sleep(0.1)
    first.news.tell()
    answer.set()
    assert "host=1" not in str(first.progress.news.mock_calls)
    assert Contact(0, 1, answers=False) in first.told(Contact)
