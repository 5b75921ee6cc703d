"""What the network does to a node's datagrams."""

from collections import Counter

import pytest

from gridsieve.faults.weather import NO_LIE, Weather, rounds_of
from gridsieve.scenario.model import Event, Network, Scenario

A, B, C = "isle/a", "isle/b", "isle/c"


def weather(events=(), sender=A, receivers=(B, C), seed=1, **network):
    scenario = Scenario(
        seed=seed, rounds=10**6, network=Network(**network), islands=[], events=list(events)
    )
    return Weather(scenario, sender, list(receivers))


def passed(sky, rounds, slots=2):
    """The slot, the round sent and the round released of all that gets through."""
    found = []
    for round in rounds:
        sky.begin(round)
        for slot in range(slots):
            sky.send(slot, b"%d" % round, NO_LIE)
        found += [(slot, int(datagram), round) for slot, datagram in sky.out]
    return found


def sent_rounds(found, slot):
    return [sent for to, sent, _ in found if to == slot]


def test_fair_weather_passes_everything_at_once():
    assert passed(weather(), range(3)) == [(slot, r, r) for r in range(3) for slot in (0, 1)]


def test_loss_has_its_rate_and_each_direction_its_own_draws():
    out = passed(weather(loss=0.3), range(10_000))
    back = passed(weather(loss=0.3, sender=B, receivers=[A]), range(10_000), slots=1)
    to_b, to_c, from_b = (set(sent_rounds(*pair)) for pair in [(out, 0), (out, 1), (back, 0)])
    assert len(to_b) == pytest.approx(7000, abs=200)
    assert len(to_b & to_c) == pytest.approx(4900, abs=200)
    assert len(to_b & from_b) == pytest.approx(4900, abs=200)
    assert len(to_b & {round + 256 for round in to_b}) == pytest.approx(4775, abs=200)
    assert passed(weather(loss=0.3, seed=2), range(100)) != passed(weather(loss=0.3), range(100))


def test_duplicates_have_their_rate():
    counts = Counter(Counter(passed(weather(duplicate=0.2), range(5000))).values())
    assert set(counts) == {1, 2}
    assert counts[2] == pytest.approx(2000, abs=160)


def test_spikes_last_their_rounds_and_reorder():
    found = passed(weather(spike_rate=0.01, spike_ms=35, spike_rounds=5), range(20_000), slots=1)
    assert {released - sent for _, sent, released in found} == {0, 4}
    late = {sent for _, sent, released in found if released > sent}
    starts = [round for round in late if round - 1 not in late and round < 19_980]
    assert all(set(range(start, start + 5)) <= late for start in starts)
    assert len(late) == pytest.approx(20_000 * (1 - 0.99**5), rel=0.25)
    assert sent_rounds(found, 0) != sorted(sent_rounds(found, 0))


@pytest.mark.parametrize(
    ("delay_ms", "round_ms", "rounds"),
    [(0, 10, 0), (0.1, 10, 1), (40, 10, 4), (41, 10, 5), (2.1, 0.3, 7)],
)
def test_a_delay_adds_whole_rounds(delay_ms, round_ms, rounds):
    assert rounds_of(delay_ms, round_ms) == rounds


@pytest.mark.parametrize("start", [1, 255, 256, 258, 700])
def test_a_restart_or_a_pause_does_not_shift_the_weather(start):
    for seed in range(10):
        network = {"loss": 0.3, "spike_rate": 0.1, "duplicate": 0.1, "seed": seed}
        whole = passed(weather(**network), range(800))
        expected = [row for row in whole if row[1] >= start]
        assert passed(weather(**network), range(start, 800)) == expected
        paused = passed(weather(**network), [0, *range(start, 800)])
        assert [row for row in paused if row[1] >= start] == expected


def test_a_link_event_replaces_the_background_loss_and_changes_nothing_else():
    event = Event(at=100, until=200, do="link", links=[(B, A)], loss=0.0)
    plain = set(passed(weather(loss=0.5), range(300)))
    mended = set(passed(weather([event], loss=0.5), range(300)))
    assert mended == plain | {(0, round, round) for round in range(100, 200)}


@pytest.mark.parametrize("told", [3, 250, 299])
def test_an_injected_event_has_the_weather_of_one_that_was_planned(told):
    event = Event(at=300, until=330, do="link", nodes=[B], loss=0.6, delay_ms=20)
    network = {"loss": 0.1, "duplicate": 0.1, "spike_rate": 0.05}
    sky = weather(**network)
    found = passed(sky, range(told))
    sky.apply(0, event)
    assert found + passed(sky, range(told, 600)) == passed(weather([event], **network), range(600))


def test_a_link_event_without_loss_keeps_the_background_loss():
    event = Event(at=0, do="link", nodes=[B], delay_ms=30)
    plain = passed(weather(loss=0.5), range(100))
    slow = passed(weather([event], loss=0.5), range(103))
    assert [row for row in slow if row[0] == 0] == [(0, r, r + 3) for r in sent_rounds(plain, 0)]


def test_overlapping_link_events_take_the_worst_loss_and_add_their_delays():
    events = [
        Event(at=0, until=30, do="link", nodes=[A], delay_ms=15, loss=0.0),
        Event(at=10, until=40, do="link", nodes=[B], delay_ms=15),
        Event(at=20, until=25, do="link", nodes=[B], loss=1.0),
    ]
    delays = {sent: at - sent for _, sent, at in passed(weather(events), range(50), slots=1)}
    assert [delays.get(round) for round in (5, 15, 22, 27, 35, 45)] == [2, 3, None, 3, 2, 0]


@pytest.mark.parametrize(
    ("nodes", "one_way", "open_slots"),
    [
        ([A], False, set()),
        ([B], False, {1}),
        ([A, B], False, {0}),
        ([A], True, set()),
        ([B], True, {0, 1}),
        ([A, B], True, {0}),
    ],
)
def test_a_cut_stops_only_what_crosses_it(nodes, one_way, open_slots):
    cut = Event(at=5, until=10, do="cut", nodes=nodes, one_way=one_way)
    found = passed(weather([cut]), range(15))
    assert {slot for slot, sent, _ in found if 5 <= sent < 10} == open_slots
    assert len(found) == 20 + 5 * len(open_slots)


def test_a_cut_beats_a_lossless_link_and_stops_what_is_under_way():
    events = [
        Event(at=0, do="link", nodes=[A], delay_ms=30, loss=0.0),
        Event(at=5, until=10, do="cut", nodes=[A]),
    ]
    assert sent_rounds(passed(weather(events), range(15)), 0) == [0, 1, 10, 11]


def test_a_lie_counts_as_delivered_when_it_is_released():
    sky = weather([Event(at=0, do="link", nodes=[B], delay_ms=20)])
    sky.begin(0)
    sky.send(0, b"lie", 3)
    sky.send(1, b"lie", 3)
    assert sky.lies == [(3, 1)]
    sky.begin(1)
    assert sky.lies == []
    sky.begin(9)
    assert (sky.out, sky.lies) == ([(0, b"lie")], [(3, 0)])


def test_a_flood_is_lost_datagram_by_datagram():
    sky = weather(loss=0.5)
    sky.begin(0)
    for _ in range(1000):
        sky.send(0, b"x", NO_LIE)
    assert len(sky.out) == pytest.approx(500, abs=70)


@pytest.mark.parametrize(("first", "then"), [("cut", "restore"), ("restore", "cut")])
def test_a_cut_and_a_restore_go_by_their_rounds_though_the_first_comes_last(first, then):
    sky = weather([Event(at=20, do=then, nodes=[A])])
    passed(sky, range(30))
    sky.apply(1, Event(at=10, do=first, nodes=[A]))
    assert bool(passed(sky, [30])) == (then == "restore")
