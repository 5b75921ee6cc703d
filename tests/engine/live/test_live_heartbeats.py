"""What heartbeats tell."""

import math

import msgspec

from gridsieve.engine.live.processes.heartbeats import Heartbeats
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.records.observations import Observation


def monitor(host, key=b"k", told=None):
    slots = {other: other for other in range(3) if other != host}
    return Heartbeats(host, 0, slots, key, Observer([].append if told is None else told.append, ""))


def test_heartbeats_that_are_lost_or_late_are_logged():
    told = []
    near, far = monitor(0, told=told), monitor(1)
    for round in range(60):
        for sent, delay in [(round, 0), (round - 5, 5), (round - 6, 6)]:
            wanted = {10: 5, 11: 6, 20: None, 21: None}.get(sent, 0)
            if delay == wanted and sent >= 0:
                assert near.hear(far.beat(sent, sent + 0.5)[0][1]) == sent + 0.5
        near.review(round, False)
    seen = msgspec.json.Decoder(Observation).decode_lines(b"".join(told))
    assert [(one.round, one.until) for one in seen if one.peer == 1] == [(11, 12), (20, 22)]
    assert [one.until for one in seen if one.peer == 2] == [10, 20, 30, 40, 50]


def test_only_a_heartbeat_of_its_own_cell_that_is_meant_for_it_is_heard():
    near, far = monitor(0), monitor(1)
    assert near.hear(monitor(1, key=b"x").beat(50, 50.0)[0][1]) == -math.inf
    assert near.hear(far.beat(50, 50.0)[1][1]) == -math.inf  # meant for host 2
    assert near.hear(far.beat(50, 50.0)[0][1]) == 50
