"""In which round an order takes effect, under whichever owner."""

import pytest
from desk_rigs import Fleet
from live_rigs import scenario
from msgspec import msgpack
from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.records import orders
from gridsieve.records.observations import OrderPosted, Scheduled
from gridsieve.records.orders import Injected, Stop
from gridsieve.scenario.model import Event

MODEL = scenarios.loads(scenario(9000, islands=2, controllers=8))
LOAD = '{do = "load", island = "isle-1", scale = 1.1}'
TRIP = '{do = "trip", nodes = ["isle-1/1"], for = 30}'


@pytest.fixture
def fleet():
    def make(hosts=2, model=MODEL):
        made.append(Fleet(model, hosts))
        return made[-1].hosts

    made = []
    yield make
    for one in made:
        one.exits.close()


def rounds_of(cell):
    return {number: (event.at, event.until) for number, event in cell.events.items()}


def enter(seat, islands, order):
    seat.order(str(len(seat.ledger)), lambda _: (islands, msgpack.encode(order)))
    for each in seat.fleet.seats.values():
        each.desk._obey()


@pytest.mark.parametrize(("round", "end"), [(5000, 5051), (4980, 5051), (1000, 1051), (7000, 7051)])
def test_a_cell_stops_with_the_others_or_as_soon_as_it_can(fleet, round, end):
    first, second = fleet()
    first.run(0, 5000)
    other = second.run(1, round)
    assert first.desk.order_stop() == max(5051, end)
    assert (other.clock.end, other.dispatcher.end) == (end, "asked")


@pytest.mark.parametrize(("logged", "at"), [(None, 1051), (980, 1180)])
def test_an_event_goes_by_its_islands_owner_or_else_well_ahead_of_its_log(fleet, logged, at):
    first, second = fleet()
    first.run(0, 5000)
    second.run(1, 1000)
    if logged:
        second.log(1, logged)
        second.answers = False
    confirmed = first.desk.inject(LOAD)
    assert (confirmed.event.at, confirmed.silent) == (at, [1] if logged else [])


@pytest.mark.parametrize(("other", "at"), [("isle-1/1", 1051), ("isle-0/0", 4051)])
def test_a_reinstatement_goes_by_every_island_of_a_hijack_that_it_ends(fleet, other, at):
    lie = Event(at=50, do="hijack", nodes=["isle-1/0", other], attack="constant", share=0.0)
    first, second, third = fleet(3, replace(MODEL, events=[lie]))
    cells = {"isle-0": first.run(0, 4000), "isle-1": second.run(1, 1000)}
    assert third.desk.inject('{do = "reinstate", nodes = ["isle-1/0"]}').event.at == at
    first.desk._obey()
    events = cells[other[:6]].events
    assert (events[0].until, events[2].at, events[2].nodes) == (at, at, [other])


@pytest.mark.parametrize(("island", "end"), [(1, 5061), (0, 1051)])
def test_a_stop_lets_each_event_begin_on_its_own_island(fleet, island, end):
    first, second = fleet()
    cell = second.run(1, 1000)
    enter(first, [island], Injected(Event(at=5060, do="load", nodes=[f"isle-{island}/0"])))
    enter(first, [0, 1], Stop(5051, "asked"))
    assert cell.clock.end == end


@pytest.mark.parametrize(("rounds_later", "end"), [(0, 5058), (49, 5058), (50, 5051)])
def test_an_event_that_crosses_a_stop_puts_the_end_off_while_no_worker_has_left(
    fleet, rounds_later, end
):
    first, second = fleet()
    cell = first.run(0, 5000)
    first.desk.stop("asked")
    assert cell.clock.end == 5051
    cell.go_to(5000 + rounds_later)
    enter(second, [0], Injected(Event(at=5057, do="load", nodes=["isle-0/0"])))
    assert cell.clock.end == end


@pytest.mark.parametrize(
    ("sync_rounds", "begins", "until"), [(40, 5051, 5081), (70, 5096, 5126), (80, 5106, 5136)]
)
def test_an_event_that_is_saved_late_is_moved_whole_and_says_so(fleet, sync_rounds, begins, until):
    (host,) = fleet(1)
    cell = host.run(1, 5000)
    host.before_order = lambda: cell.go_to(5000 + sync_rounds)
    confirmed = host.desk.inject(TRIP)
    assert (confirmed.event.at, confirmed.begins) == (5051, begins)
    assert (f"begins by round {begins}" in confirmed.caveat()) == (begins > 5051)
    assert rounds_of(cell) == {0: (begins, until)} and OrderPosted(begins, 0, 1) in cell.logged
    assert (Scheduled(begins, 0, 1, until) in cell.logged) == (until > 5081)


NODE = {"nodes": ["isle-1/0"]}
LIE = {"do": "hijack", "attack": "random", **NODE}
LATE = [
    *(Event(at=320, do=do, **NODE) for do in ("load", "cut", "restore", "reinstate")),
    Event(at=320, until=900, do="limit", max_kw=5.0, **NODE),
    Event(at=320, until=340, do="crash", **NODE),
    Event(at=320, until=1120, **LIE),
]


@pytest.mark.parametrize("event", LATE, ids=lambda event: event.do)
@pytest.mark.parametrize("first", [2000, 800, 690])
def test_a_late_order_keeps_its_new_rounds_in_all_epochs(fleet, event, first):
    (host,) = fleet(1)
    cell = host.run(1, 700)
    enter(host, [1], Injected(event))
    assert cell.events == {0: replace(event, at=726, until=event.until and event.until + 406)}
    (late,) = (one for one in cell.logged if isinstance(one, Scheduled))
    host.log(1, first, orders=1)
    heir = host.fleet.join(0)
    heir.fence(host)
    heir.take(1)
    cell.state.scheduled[0] = late
    again = heir.run(1, first - 1, first, states=[cell.state])
    assert len(again.posted) == 1 and again.events == cell.events
    assert [one for one in again.logged if isinstance(one, Scheduled)] == [late]


@pytest.mark.parametrize(
    ("cleaned", "rounds"), [(520, (726, 926)), (740, (750, 1170)), (900, (726, 900))]
)
def test_a_late_hijack_runs_whenever_the_reinstatement_which_was_to_end_it_comes(
    fleet, cleaned, rounds
):
    (host,) = fleet(1, replace(MODEL, events=[Event(at=cleaned, do="reinstate", **NODE)]))
    cell = host.run(1, 700)
    enter(host, [1], Injected(Event(at=320, until=cleaned, **LIE)))
    assert rounds_of(cell) == {1: rounds}


@pytest.mark.parametrize(("cleaned", "until"), [(50, 135), (90, 145), (200, 145)])
def test_a_reinstatement_is_moved_with_the_hijack_before_it(fleet, cleaned, until):
    (host,) = fleet(1)
    enter(host, [1], Injected(Event(at=40, until=60, **LIE)))
    enter(host, [1], Injected(Event(at=cleaned, do="reinstate", **NODE)))
    enter(host, [1], Injected(Event(at=200, do="load", nodes=["isle-1/1"])))
    moved = {0: (125, until), 1: (cleaned + 85, None), 2: (200, None)}
    assert rounds_of(host.run(1, 100, first=100)) == moved


def test_a_later_reinstatement_ends_a_hijack_that_runs_late(fleet):
    (host,) = fleet(1)
    cell = host.run(1, 700)
    enter(host, [1], Injected(Event(at=320, until=520, **LIE)))
    cell.go_to(750)
    enter(host, [1], Injected(Event(at=800, do="reinstate", **NODE)))
    assert rounds_of(cell) == {0: (726, 800), 1: (800, None)}
    assert Scheduled(726, 0, 1, 800) in cell.logged


def test_a_hijack_goes_on_for_all_its_nodes_until_a_late_reinstatement(fleet):
    lie = Event(at=50, **LIE | {"nodes": ["isle-1/0", "isle-1/1"]})
    (host,) = fleet(1, replace(MODEL, events=[lie]))
    cell = host.run(1, 700)
    enter(host, [1], Injected(Event(at=320, do="reinstate", **NODE)))
    assert rounds_of(cell) == {0: (50, 726), 1: (726, None), 2: (726, None)}


def test_an_event_whose_sync_outlasts_the_run_is_not_confirmed(fleet):
    (host,) = fleet(1)
    cell = host.run(1, 5000)
    host.before_order = lambda: cell.dispatcher.detach(MODEL.rounds)
    with pytest.raises(InputError, match="too late for the last round of isle-1"):
        host.desk.inject(TRIP)
    assert cell.logged == cell.posted == []
    assert (cell.dispatcher.obeyed(1), cell.dispatcher.obeyed(1, has_ended=True)) == (0, 1)


def test_an_event_that_the_store_may_have_is_not_confirmed_nor_denied(fleet):
    def fail():
        raise TimeoutError("the store does not answer")

    (host,) = fleet(1)
    host.run(1, 5000)
    host.before_order = fail
    with pytest.raises(InputError, match=r"not confirmed.*may still happen, from round 5051"):
        host.desk.inject(TRIP)


@pytest.mark.parametrize(("first", "begins", "until"), [(980, 1180, 1210), (1300, 1325, 1355)])
def test_the_next_owner_runs_an_event_that_a_dead_one_never_had(fleet, first, begins, until):
    survivor, dead = fleet()
    dead.log(1, 980)
    dead.answers = False
    assert survivor.desk.inject(TRIP).event.at == 1180
    enter(survivor, [0, 1], Stop(0, "asked"))
    survivor.fence(dead)
    survivor.take(1)
    cell = survivor.run(1, first, first)
    assert cell.events[0].until == until and OrderPosted(begins, 0, 1) in cell.logged
    assert (cell.clock.end, cell.dispatcher.obeyed(1)) == (begins + 1, 2)


def test_the_next_owner_runs_no_event_again_that_is_over(fleet):
    survivor, dead = fleet()
    dead.run(1, 1000)
    event = survivor.desk.inject(TRIP).event
    dead.log(1, 2000, orders=1)
    enter(survivor, [0, 1], Stop(0, "asked"))
    survivor.fence(dead)
    survivor.take(1)
    cell = survivor.run(1, 2000, 2000)
    assert not cell.dispatcher.has_rounds() and event.until < 2000
    assert not [one for one in cell.logged if isinstance(one, Scheduled)]


def test_an_event_that_comes_while_a_cell_starts_reaches_its_workers_and_helpers(fleet):
    first, second = fleet()
    forwarded = []

    def warm_up(dispatcher):
        dispatcher.forward = lambda number, _: forwarded.append(number)
        for at in 350, 360:
            enter(first, [1], Injected(Event(at=at, do="load", nodes=["isle-1/0"])))
            assert at > 350 or dispatcher.has_rounds()

    cell = second.run(1, 299, 300, warm_up)
    assert [order.number for order in cell.posted] == forwarded == [0, 1]
    assert cell.logged == [OrderPosted(350, 0, 1), OrderPosted(360, 1, 1)]


def test_a_cell_that_was_released_leaves_an_event_to_the_next_owner(fleet, monkeypatch):
    monkeypatch.setattr("gridsieve.engine.live.injector._POSTING_S", 0.0)
    first, second = fleet()
    cell = second.run(1, 1000)
    first.before_order = lambda: cell.dispatcher.detach(1002)
    assert first.desk.inject(TRIP).silent == [1]
    assert cell.dispatcher.obeyed(1) == 0


def test_a_stop_names_the_round_in_which_the_next_owner_ends_a_released_cell(fleet):
    first, second = fleet()
    second.run(1, 113).dispatcher.detach(114)
    end = second.desk.order_stop()
    assert first.run(1, 113, 114).clock.end == end == 164


@pytest.mark.parametrize("is_fenced", [False, True])
def test_so_does_one_that_is_given_while_no_host_runs_an_island(fleet, is_fenced):
    first, second = fleet()
    second.log(1, 730)
    second.answers = False
    if is_fenced:
        first.fence(second)
    end = first.desk.order_stop()
    assert first.run(1, 729, 730).clock.end == end == 780


def test_a_stop_names_the_last_round_of_the_run_on_a_host_that_is_behind_too(fleet):
    first, second = fleet()
    ahead = first.run(0, 900)
    second.run(1, 200)
    assert second.desk.order_stop() == ahead.clock.end > 900


def test_but_not_that_of_an_owner_which_has_not_heard_it(fleet, monkeypatch):
    first, second = fleet()
    first.run(0, 900)
    second.run(1, 200)
    monkeypatch.setattr(second.desk._book, "read", lambda _: None)
    assert first.desk.order_stop() == 951


@pytest.mark.parametrize("asked", [0, 1])
def test_a_cell_that_goes_back_after_a_stop_runs_as_far_as_that_said(fleet, asked):
    hosts = fleet()
    hosts[0].run(0, 100)
    hosts[1].run(1, 2100).dispatcher.detach(2100)
    end = hosts[asked].desk.order_stop()
    assert hosts[0].run(1, 279, 280).clock.end == end == 2150


def test_an_open_ended_run_names_no_last_round(fleet):
    (host,) = fleet(1, replace(MODEL, open_ended=True))
    host.run(1, 5000).dispatcher.detach(MODEL.rounds)
    with pytest.raises(InputError, match="the run has ended"):
        host.desk.inject(LOAD)


def test_events_that_are_given_on_two_hosts_at_once_are_checked_against_each_other(fleet):
    first, second = fleet()
    first.run(0, 5000)

    def overtake():
        first.before_order = lambda: None
        second.desk.inject('{do = "hijack", attack = "random", nodes = ["isle-0/1"]}')

    first.before_order = overtake
    confirmed = first.desk.inject('{do = "reinstate", nodes = ["isle-0/1"]}')
    hijack, order = orders.events_of(first.ledger.orders.values())
    assert (confirmed.number, confirmed.event) == (1, order) and order.at >= hijack.at + 12


def test_a_failure_ends_each_cell_at_once_and_is_entered_after_a_stop(fleet):
    first, second = fleet()
    first.run(0, 5000)
    other = second.run(1, 5000)
    first.desk.order_stop()
    first.desk.stop("interrupted", "its policy raised", 4990)
    first.desk._enter()
    assert other.clock.end == 5001 and second.desk.stopped.failure == "its policy raised"


@pytest.mark.parametrize(("first", "until"), [(1179, 1192), (1170, 1183), (1181, 1183)])
def test_a_lie_that_begins_while_the_controllers_join_lasts_as_long_after_that(fleet, first, until):
    lie = Event(at=1180, until=1183, do="hijack", nodes=["isle-1/1"], attack="garbage")
    (host,) = fleet(1, replace(MODEL, events=[lie]))
    assert host.run(1, first, first).events.get(0, lie).until == until
