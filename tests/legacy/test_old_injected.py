"""The injected events of a run are the union of what its hosts logged or saved."""

import pyarrow.parquet as pq
import pytest
from gather_rigs import flip
from log_rigs import pair, rows
from old_log_rigs import gathered, injected, life, save, save_event

from gridsieve import scenario as scenarios
from gridsieve.gathering.gather import gather
from gridsieve.legacy.hostlogs.run import EVENTS
from gridsieve.legacy.hostlogs.segment import EventName, Numbered
from gridsieve.records import log, raw
from gridsieve.records.mark import Mark
from gridsieve.records.observations import OrderPosted, OrdersRead
from gridsieve.scenario.model import Event

SCENARIO, RUN = pair(), log.run_id("a run").hex()


def hijack(at, *nodes):
    return Event(at=at, do="hijack", attack="random", nodes=list(nodes))


def listed(folder):
    return scenarios.read_resolved(folder / "scenario.toml").events


def obey(segment, number, event, round):
    segment.injected.append(event)
    segment.numbered.append(Numbered(number, EventName(event.id, event.event.at)))
    segment.observations.append(OrderPosted(round, number))


def lie(segment, round, liar, number):
    notes = raw.Notes(lambda line: segment.notes.append((0, line)))
    notes.lie(round, liar, 1 - liar, "sent", number)
    notes.claim(round, liar, 1 - liar, number, bytes(200))
    ends = liar, 1 - liar
    notes.traces(round, [raw.trace(round, *ends, n, b"%d" % round) for n in (number, raw.RECEIVED)])


def test_hosts_that_had_two_events_in_either_order_give_one_record(tmp_path):
    first, second = (life(SCENARIO, host, range(100), hosts=2) for host in (0, 1))
    early, late = injected(hijack(30, "isle/b")), injected(hijack(40, "isle/b"), host=1)
    obey(first[1], 0, early, 30)
    obey(first[1], 1, late, 40)
    obey(second[1], 0, late, 40)
    lie(second[1], 40, 1, 0)
    obey(second[2], 1, early, 62)
    second[2].observations += [OrdersRead(39, "isle/b", 0), OrdersRead(61, "isle/b", 1)]
    lie(second[2], 61, 1, 1)
    assert not gathered(tmp_path, first + second).failures
    assert listed(tmp_path) == [early.event, late.event]
    assert [(row[0], row[1], row[6]) for row in rows(tmp_path, "events")] == [
        (0, 61, 61),
        (1, 40, 40),
    ]
    claims = [(row[0], row[3]) for row in rows(tmp_path, "claims") if row[1] == "isle/b"]
    assert claims == [(40, 1), (61, 0)]
    assert pq.read_table(tmp_path / "arrivals.parquet")["event"].to_pylist() == [1, 0]


@pytest.mark.parametrize("damage", ["none", "torn", "flipped", "another run"])
def test_an_event_that_only_a_disk_has_is_listed_and_kept(tmp_path, damage):
    own, part = tmp_path / "own", save(tmp_path / "part", life(SCENARIO, 1, range(25), hosts=2))
    events = [Event(at=at, do="reinstate", nodes=["isle/a"]) for at in (60, 70)]
    save_event(part, "other" if damage == "another run" else RUN, injected(events[0]))
    path = part / raw.FOLDER / EVENTS
    if damage == "torn":
        path.write_bytes(path.read_bytes()[:-7])
    if damage == "flipped":
        flip(path, -3)
    save_event(part, RUN, injected(events[1], 2))
    gathered(own, life(SCENARIO, 0, range(100), hosts=2, end=None), part)
    assert listed(own) == events[damage != "none" :]
    gather(own, sync=False)
    assert listed(own) == events[damage != "none" :]


@pytest.mark.parametrize(("at", "fails"), [(40, True), (41, False)])
def test_events_of_two_hosts_that_no_file_could_hold_are_a_failure(tmp_path, at, fails):
    segments = life(SCENARIO, 0, range(100))
    order = Event(at=at, do="reinstate", nodes=["isle/a"])
    segments[1].injected = [injected(hijack(40, "isle/a")), injected(order, host=1)]
    info = gathered(tmp_path, segments)
    assert len(listed(tmp_path)) == 2
    assert (info.failed_round, len(info.failures)) == ((40, 1) if fails else (None, 0))


@pytest.mark.parametrize(
    ("disks", "other", "known"),
    [
        (2, [range(100)], True),
        (1, [range(100)], False),
        (2, [range(75)], False),
        (2, [range(25), range(50, 100)], False),
        (2, [], False),
    ],
)
def test_every_event_is_known_if_fewer_logs_are_lost_than_had_each(tmp_path, disks, other, known):
    segments = life(SCENARIO, 0, range(100), hosts=2, end=None)
    segments[0].start.event_disks = disks
    segments += [one for rounds in other for one in life(SCENARIO, 1, rounds, hosts=2)]
    assert gathered(tmp_path, segments).every_event == known


@pytest.mark.parametrize(
    ("until", "segment", "failed"),
    [(None, 0, None), (None, 1, 50), (None, None, 50), (45, 1, None)],
)
def test_a_host_that_rejoins_without_an_event_in_force_is_a_failure(
    tmp_path, until, segment, failed
):
    before, after = (life(SCENARIO, 0, rounds) for rounds in (range(50), range(50, 100)))
    trip = injected(Event(at=30, until=until, do="trip", nodes=["isle/a"]))
    obey(before[0], 0, trip, 30)
    if segment is not None:
        obey(after[segment], 0, trip, 53 + 25 * segment)
    assert gathered(tmp_path, before + after).failed_round == failed


@pytest.mark.parametrize("do", ["reinstate", "cut", "trip"])
@pytest.mark.parametrize(("at", "segment", "failed"), [(40, 0, None), (40, 1, 50), (60, 1, None)])
def test_so_is_one_that_lacks_an_event_that_began_while_it_was_away(
    tmp_path, do, at, segment, failed
):
    before, after = (life(SCENARIO, 0, rounds) for rounds in (range(25), range(50, 100)))
    obey(after[segment], 0, injected(Event(at=at, do=do, nodes=["isle/a"])), 50 + 28 * segment)
    info = gathered(tmp_path, before + after)
    assert (info.failed_round, info.unlisted_round) == (failed, failed)


@pytest.mark.parametrize(("posted", "read"), [(40, 34), (40, 35), (30, 25)])
def test_an_event_that_was_over_when_each_of_two_hosts_had_it_is_not_listed(tmp_path, posted, read):
    first, second = (life(SCENARIO, host, range(100)) for host in range(2))
    trip = injected(Event(at=30, until=35, do="trip", nodes=["isle/a"]))
    obey(first[1], 0, trip, posted)
    obey(second[1], 0, trip, 40)
    first[1].observations.append(OrdersRead(read, "isle", 0))
    first[2].withdrawn = [trip.id]
    save_event(tmp_path, RUN, trip)
    gathered(tmp_path, first + second)
    assert listed(tmp_path) == ([trip.event] if read == 34 else [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may have been confirmed")
def test_nor_is_one_of_which_inject_had_said_that_it_may_still_happen(tmp_path):
    first, second = (life(SCENARIO, host, range(100), hosts=2) for host in range(2))
    trip = injected(Event(at=30, until=35, do="trip", nodes=["isle/a"]))
    for own in first, second:
        obey(own[1], 0, trip, 40)
    gathered(tmp_path, first + second)
    assert listed(tmp_path) == []


@pytest.mark.parametrize(("hole", "known"), [(1, False), (2, True), (3, False)])
def test_a_hole_in_which_no_event_was_obeyed_hides_no_hijack(tmp_path, hole, known):
    segments = life(SCENARIO, 0, range(100))
    segments[0].start.mark = Mark(run=RUN)
    obey(segments[1], 0, injected(hijack(30, "isle/a")), 30)
    segments[-1].injected, segments[-1].numbered = segments[1].injected, segments[1].numbered
    del segments[hole]
    assert gathered(tmp_path, segments).every_event == known
