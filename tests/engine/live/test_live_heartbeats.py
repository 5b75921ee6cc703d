"""What heartbeats tell, and how datagrams follow a host that has moved."""

import math
import pickle
import socket
from contextlib import ExitStack

import msgspec
import pytest
from live_rigs import NAMES

from gridsieve._native.udp import Port
from gridsieve.engine.live.orders import Move, OrderReader
from gridsieve.engine.live.processes.heartbeats import SILENT_ROUNDS, Heartbeats
from gridsieve.engine.live.processes.mates import WINDOW_ROUNDS, Mates
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.errors import Superseded
from gridsieve.records.observations import Heard, Observation

PACE = 0.01, 10_000  # a round's seconds, and the end


def monitor(host, first=0, key=b"k", told=None, cell=(0, 1, 2)):
    slots = {other: other for other in range(3) if other != host}
    observer = Observer([].append if told is None else told.append, "")
    beats = Heartbeats(host, NAMES[host], first, slots, key, observer, lambda *_: None)
    beats.share_time(list(cell))
    return beats


def test_heartbeats_that_are_lost_or_late_are_logged():
    told = []
    near, far = monitor(0, told=told), monitor(1)
    for round in range(60):
        for sent, delay in [(round, 0), (round - 5, 5), (round - 6, 6)]:
            wanted = {10: 5, 11: 6, 20: None, 21: None}.get(sent, 0)
            if delay == wanted and sent >= 0:
                assert near.hear(far.beat(sent, sent + 0.5, *PACE)[0][1]) == sent + 0.5
        near.review(round, False)
    seen = msgspec.json.Decoder(Observation).decode_lines(b"".join(told))
    assert [(one.round, one.until) for one in seen if one.peer == 1] == [(11, 12), (20, 22)]
    assert [one.until for one in seen if one.peer == 2] == [10, 20, 30, 40, 50]


def test_only_a_hosts_latest_incarnation_is_heard_and_an_earlier_one_learns_so():
    near, old, new = monitor(0), monitor(1), monitor(1, first=40)
    assert near.hear(monitor(1, key=b"x").beat(50, 50.0, *PACE)[0][1]) == -math.inf
    assert near.hear(new.beat(50, 50.0, *PACE)[1][1]) == -math.inf  # meant for host 2
    assert near.hear(new.beat(50, 50.0, *PACE)[0][1]) == 50
    assert near.hear(old.beat(51, 99.0, *PACE)[0][1]) == -math.inf
    answer = near.beat(51, 51.0, *PACE)[0][1]
    assert new.hear(answer) == 51
    with pytest.raises(Superseded):
        old.hear(answer)


@pytest.mark.parametrize("deaf", [0, 1])
def test_a_host_that_is_silent_either_way_is_passed_over_as_the_backup(deaf):
    monitors, chosen = [monitor(host) for host in range(3)], []
    for round in range(2 * SILENT_ROUNDS):
        for sender, own in enumerate(monitors):
            for receiver, datagram in own.beat(round, float(round), *PACE):
                if (receiver, sender) != (deaf, 1 - deaf):
                    monitors[receiver].hear(datagram)
        chosen.append(monitors[0].backup(round, [1, 2])[0])
    assert chosen == [1] * (SILENT_ROUNDS + 1) + [2] * (SILENT_ROUNDS - 1)


def test_a_heartbeat_from_another_cell_moves_no_clock_and_tells_how_far_that_got():
    told = []
    near, far = monitor(0, told=told, cell=[0]), monitor(1, first=40, cell=[1])
    for beat in range(31):
        assert near.hear(far.beat(beat, 5000.5 + beat, *PACE)[0][1]) == -math.inf
        near.review(beat, False)
    seen = msgspec.json.Decoder(Observation).decode_lines(b"".join(told))
    assert seen == [Heard(round, 1, 40) for round in (5001, 5011, 5021, 5031)]


@pytest.mark.parametrize(("every", "end"), [(100, 10_000), (1, 20)], ids=["slower", "ended"])
def test_a_backup_in_another_cell_is_not_passed_over_for_its_pace(every, end):
    near, far, other = (monitor(host, cell=[host]) for host in range(3))
    for beat in range(400):
        for receiver, datagram in near.beat(beat, float(beat), *PACE):
            (far, other)[receiver - 1].hear(datagram)
        near.hear(other.beat(beat, float(beat), *PACE)[0][1])
        if beat % every == 0 and beat < end:
            near.hear(far.beat(beat // every, beat / every, 0.01 * every, end)[0][1])
        assert near.backup(beat, [1, 2]) == (1, 0)


def test_only_the_host_that_moves_is_followed_though_another_has_its_old_address(tmp_path):
    with ExitStack() as exits:
        ends = [exits.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in NAMES[1:]]
        for end, name in zip(ends, NAMES[1:], strict=True):
            end.bind((name, 0))
            end.settimeout(10)
        first = [(NAMES[at], end.getsockname()[1]) for at, end in enumerate(ends)]
        port = Port(socket.socket(type=socket.SOCK_DGRAM).detach(), first)
        moves = pickle.dumps(Move(1, NAMES[1])) + pickle.dumps(Move(2, NAMES[2]))
        (tmp_path / "orders").write_bytes(moves)
        orders = exits.enter_context((tmp_path / "orders").open("rb"))
        assert OrderReader(orders.fileno(), port, [1, 2]).read(len(moves)) == []
        port.send([(0, b"one"), (1, b"two")])
        assert [end.recv(9) for end in ends] == [b"one", b"two"]


@pytest.mark.parametrize(("first", "is_behind"), [(500, False), (400, True)])
def test_what_a_hosts_last_start_had_done_says_nothing_of_its_next(first, is_behind):
    near, mates = monitor(0), Mates({1: 1}, PACE[0])
    near.share_time([0, 1], mates)
    mates.move_to(500.0)
    for start, position, done in (0, 900.0, math.inf), (first, float(first), float(first)):
        far, theirs = monitor(1, start), Mates({0: 0}, PACE[0])
        far.share_time([0, 1], theirs)
        theirs.own.answered = theirs.own.stepped = done
        near.hear(far.beat(start, position, *PACE)[0][1])
    mate = mates.by_host[1]
    assert (mate.answered(), mate.stepped(), mate.is_shunned()) == (first, first, is_behind)
    assert mates.horizon() == first + WINDOW_ROUNDS
