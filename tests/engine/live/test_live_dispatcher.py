"""In which round of its cell an order takes effect. A round lasts an hour, so time stands still."""

import os
import re
import time
from functools import partial
from unittest.mock import Mock

import pytest
from live_rigs import scenario
from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.engine.live.dispatcher import Dispatcher, Running
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.peers import Peers
from gridsieve.engine.live.processes import clock
from gridsieve.engine.live.timetable import Timetable
from gridsieve.errors import InputError
from gridsieve.records import orders
from gridsieve.records.orders import Stop
from gridsieve.scenario.model import Event
from gridsieve.system.processes import memory_file

MODEL = replace(scenarios.loads(scenario(9000, islands=2, controllers=8)), round_ms=3.6e6)
ALONE = Peers().rounds, Peers().posted


def dispatcher(folder, host, hosts=2, model=MODEL, **options):
    """The wall clock is in the middle of round 5000."""
    names = [f"127.0.0.{at + 1}" for at in range(hosts)]
    part = Part(model, folder, host=host, names=names, addresses=names, **options)
    own, epoch = Dispatcher(model, host, len(names)), time.monotonic() - 5000.5 * 3600
    own.timetable = Timetable(part, 3600.0, epoch)
    return own


def attach_workers(own, first=0):
    """Returns their clock."""
    shared = clock.SharedClock(descriptor := memory_file("clock", clock.SIZE), True)
    os.close(descriptor)
    shared.set(own.timetable.epoch, 3600.0)
    shared.set_first(first)
    shared.set_end(MODEL.rounds)
    own.attach(Running(Mock(), Mock(clock=shared), Mock()))
    return shared


@pytest.mark.parametrize(("round", "end"), [(5000.5, 5051), (5020, 5051), (1000, 1050)])
def test_a_cell_stops_with_the_others_or_as_soon_as_they_do(tmp_path, round, end):
    own = dispatcher(tmp_path, 1)
    own.stop("asked")
    assert own.end(round) == end


@pytest.mark.parametrize(("slowdown", "end"), [(1, 5051), (None, 1250)])
def test_all_hosts_of_a_cell_stop_in_one_round_wherever_they_hear_of_it(tmp_path, slowdown, end):
    ends = [MODEL.rounds]
    for host, round in (15, 1200), (1, 1202), (3, 1235):
        own = dispatcher(tmp_path, host, 16, spread=True, slowdown=slowdown)
        own.book.add_stop(Stop(5051, "asked"))
        own.end_with_mates(min(ends))
        ends.append(own.end(round))
    assert ends[1:] == [end] * 3


def test_a_host_that_leaves_meanwhile_ends_no_other(tmp_path):
    own = dispatcher(tmp_path, 1, spread=True)
    own.book.add_stop(Stop(5051, "asked"))
    own.end_with_mates(1201)
    assert own.end(1200) == 1250


@pytest.mark.parametrize(("spread", "at"), [(True, 1050), (False, 5051)])
def test_a_silent_host_is_taken_to_be_with_its_cell_or_else_on_time(tmp_path, spread, at):
    own = dispatcher(tmp_path, 0, 3, spread=spread)
    event = '{do = "load", island = "isle-1", scale = 1.1}'
    assert own._issue(event, lambda hosts: dict.fromkeys(hosts - {1}, 1000.0)).event.at == at


@pytest.mark.parametrize(("other", "at"), [("isle-1/1", 1050), ("isle-0/0", 4050)])
def test_a_reinstatement_goes_by_every_cell_of_a_hijack_that_it_ends(tmp_path, other, at):
    lie = Event(at=50, do="hijack", nodes=["isle-1/0", other], attack="constant", share=0.0)
    own = dispatcher(tmp_path, 2, 3, replace(MODEL, events=[lie]))
    order = own._issue('{do = "reinstate", nodes = ["isle-1/0"]}', lambda _: {0: 4000, 1: 1000})
    assert order.event.at == at


@pytest.mark.parametrize(("island", "end"), [("isle-1", 5061), ("isle-0", 1050)])
def test_a_stop_that_crosses_an_event_lets_that_begin_in_its_own_cell(tmp_path, island, end):
    own = dispatcher(tmp_path, 1)
    own.book.add_stop(Stop(5051, "asked"))
    own.book.add_event(Event(at=5060, do="load", nodes=[f"{island}/0"]), 0)
    assert own.end(1000) == end


@pytest.mark.parametrize("host", [0, 1])
def test_cells_in_strict_time_at_one_pace_all_wait_for_that_event(tmp_path, host):
    own = dispatcher(tmp_path, host, slowdown=1)
    own.book.add_stop(Stop(5051, "asked"))
    own.book.add_event(Event(at=5051, do="load", nodes=["isle-1/0"]), 0)
    assert own.end(5000) == 5052


@pytest.mark.parametrize("slowdown", [1, None])
@pytest.mark.parametrize(("rounds_later", "end"), [(0, 5058), (49, 5058), (50, 5051)])
def test_an_event_that_is_heard_after_the_stop_puts_the_end_off_while_no_worker_has_left(
    tmp_path, slowdown, rounds_later, end
):
    shared = attach_workers(own := dispatcher(tmp_path, 0, slowdown=slowdown))
    assert own.stop("asked") == 5051
    shared.set(shared.epoch - 3600 * rounds_later, 3600.0)
    with own.changing() as book:
        book.add_event(Event(at=5057, do="load", nodes=["isle-0/0"]), 0)
    assert shared.end == end


@pytest.mark.parametrize(
    ("sync_rounds", "words"),
    [(40, "^5051$"), (70, "begins by round 5071"), (80, "will not happen")],
)
def test_an_event_is_confirmed_only_if_it_is_saved_before_its_round(
    tmp_path, monkeypatch, sync_rounds, words
):
    shared = attach_workers(own := dispatcher(tmp_path, 0, 1))
    later = shared.epoch - 3600 * sync_rounds
    monkeypatch.setattr(orders, "append", lambda *_: shared.set(later, 3600.0))
    with own.saving(tmp_path, "run"):
        try:
            said = own.inject('{do = "trip", nodes = ["isle-0/1"], for = 30}', *ALONE).event.at
        except InputError as error:
            said = error
    assert re.search(words, str(said))


def test_the_host_that_is_to_obey_an_event_is_asked_whether_it_has_it_in_time(tmp_path):
    attach_workers(own := dispatcher(tmp_path, 0))
    own.book.needed = 1
    inject = partial(own.inject, '{do = "load", island = "isle-1", scale = 1.1}', Peers().rounds)
    with own.saving(tmp_path, "run"):
        assert inject(Mock(side_effect=[{1: None}, {}, {1: 5051}])).silent == []
        assert inject(Mock(return_value={})).silent == [1]
        with pytest.raises(InputError, match="begins by round 5200 on the slowest host"):
            inject(Mock(side_effect=[{1: None}, {1: 5200}]))


@pytest.mark.parametrize(
    ("table", "hosts"),
    [
        ('do = "cut", nodes = ["i/0"], for = 9', [1, 4]),
        ('do = "link", nodes = ["i/1"], loss = 0.1', [1, 2]),
        ('do = "link", links = [["i/2", "i/3"]], loss = 0.1', [2, 3]),
        ('do = "reinstate", nodes = ["i/0"]', [1, 2, 3, 4]),
        ('do = "pause", nodes = ["i/2"], for = 9', [2]),
    ],
)
def test_each_host_that_has_a_hand_in_an_event_is_asked(tmp_path, table, hosts):
    model = scenarios.loads('rounds = 9000\n[[island]]\nname = "i"\ncontrollers = 5')
    model.islands[0].links = [(str(at), str((at + 1) % 5)) for at in range(5)]
    attach_workers(own := dispatcher(tmp_path, 0, 5, model, spread=True, slowdown=1))
    own.book.needed = 1
    with own.saving(tmp_path, "run"):
        assert own.inject(f"{{{table}}}", *ALONE).silent == hosts


def test_one_machine_withdraws_an_event_whose_sync_outlasts_its_rounds(tmp_path, monkeypatch):
    attach_workers(own := dispatcher(tmp_path, 0, 1))
    recorder, append = own._running.recorder, orders.append
    monkeypatch.setattr(orders, "append", lambda *given: (own.detach(), append(*given)))
    with own.saving(tmp_path, "run"), pytest.raises(InputError, match="will not happen"):
        own.inject('{do = "trip", nodes = ["isle-0/1"], for = 30}', *ALONE)
    assert not list(orders.read(tmp_path, "run"))
    logged = [item for call in recorder.add.call_args_list for item in call.args]
    assert logged == [own.book.known[0].id]


def test_news_from_after_the_stop_of_a_cell_that_is_behind_is_void(tmp_path):
    shared = attach_workers(own := dispatcher(tmp_path, 0, spread=True))
    own.stop("asked")
    shared.set_end(250)
    own.detach()
    assert own.is_after_the_stop(970, "isle-1")


@pytest.mark.parametrize(("origin", "confirmed"), [(0, 1250), (-1, 0)])
def test_a_host_that_hears_late_logs_when_the_stop_was_given_and_what_it_said(
    tmp_path, origin, confirmed
):
    attach_workers(own := dispatcher(tmp_path, 1, spread=True))
    own.hear(Stop(4051, "asked", host=origin, confirmed=1250))
    own.log_stop(recorder := Mock())
    recorder.add_stop.assert_called_once_with(4002, confirmed)


@pytest.mark.parametrize(
    ("starts", "is_void"),
    [({2: 5200, 3: 5300}, True), ({2: 5200, 3: 5051}, False), ({2: 5200}, False)],
)
def test_an_event_is_withdrawn_if_it_was_over_on_each_host_that_was_to_act(
    tmp_path, starts, is_void
):
    model = scenarios.loads('rounds = 9000\n[[island]]\nname = "i"\ncontrollers = 5')
    model.islands[0].links = [(str(at), str((at + 1) % 5)) for at in range(5)]
    attach_workers(own := dispatcher(tmp_path, 0, 5, model, spread=True, slowdown=1))
    own.book.needed = 1
    with own.saving(tmp_path, "run"), pytest.raises(InputError, match="will not happen") as error:
        table = '{do = "link", links = [["i/2", "i/3"]], loss = 0.1, for = 9}'
        own.inject(table, Peers().rounds, lambda *_: starts)
    logged = [item for call in own._running.recorder.add.call_args_list for item in call.args]
    assert (own.book.known[0].id in logged) == is_void == ("on others" not in str(error.value))
    attach_workers(other := dispatcher(tmp_path, 1, 5, model, spread=True, slowdown=1))
    other.book.needed = 1
    other.book.take(0, own.book.offer(1))
    with other.saving(tmp_path / "other", "run"):
        assert other.inject('{do = "trip", nodes = ["i/0"]}', *ALONE).number == 1 - is_void


@pytest.mark.parametrize(("round", "end"), [(1170, 1250), (1230, 1250), (900, 950)])
def test_a_mate_runs_to_the_confirmed_end_unless_it_is_far_behind(tmp_path, round, end):
    own = dispatcher(tmp_path, 1, spread=True)
    own.hear(Stop(5051, "asked", host=0, confirmed=1250))
    assert own.end(round) == end


@pytest.mark.parametrize("before", [True, False], ids=["before its start", "after"])
@pytest.mark.parametrize(
    ("first", "confirmed", "end"),
    [(5020, 4900, 5020), (5020, 5025, 5025), (5020, 5040, 5040), (4990, 4900, 5051)],
)
def test_a_host_that_has_not_begun_runs_no_round_after_the_confirmed_end(
    tmp_path, before, first, confirmed, end
):
    own, stop = (
        dispatcher(tmp_path, 0, spread=True),
        Stop(5051, "asked", host=1, confirmed=confirmed),
    )
    if before:
        own.hear(stop)
    shared = attach_workers(own, first)
    own.hear(stop)
    assert shared.end == end


@pytest.mark.parametrize("slowdown", [1, None])
@pytest.mark.parametrize(("heard", "due"), [(5000, 5051), (7000, 7050)])
def test_a_stop_is_due_after_every_round_that_was_heard_of(tmp_path, slowdown, heard, due):
    attach_workers(own := dispatcher(tmp_path, 0, slowdown=slowdown))
    own.heard_round = heard
    assert (own.stop("asked"), own.book.stop.round) == (5051, due)


@pytest.mark.parametrize("slowdown", [None, 1])
def test_nor_before_the_rounds_that_a_suspend_has_hidden(tmp_path, monkeypatch, slowdown):
    attach_workers(own := dispatcher(tmp_path, 0, slowdown=slowdown))
    slept_s, read = 2000 * own.timetable.period, time.clock_gettime
    monkeypatch.setattr(
        time, "clock_gettime", lambda at: read(at) + slept_s * (at == time.CLOCK_BOOTTIME)
    )
    assert own.stop("asked") == 5051 and own.book.stop.round >= 7050


def test_an_open_ended_run_names_no_last_round(tmp_path):
    attach_workers(own := dispatcher(tmp_path, 0, 1, replace(MODEL, open_ended=True)))
    own.detach()
    with pytest.raises(InputError, match="the run has ended"):
        own.inject('{do = "load", island = "isle-1", scale = 1.1}', *ALONE)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="two disks are no majority")
def test_of_two_events_that_conflict_across_a_partition_one_is_refused(tmp_path):
    tables = '{do = "hijack", attack = "random", ', '{do = "reinstate", '
    with pytest.raises(InputError):
        for host, table in zip((0, 2), tables, strict=True):
            attach_workers(own := dispatcher(tmp_path, host, 4, slowdown=1))
            own.book.needed = 1  # in place of the other host on its side
            with own.saving(tmp_path / str(host), "run"):
                assert own.inject(table + 'nodes = ["isle-0/1"]}', *ALONE).event.at == 5051
