"""What hosts accept of each other, and how logs are copied."""

import asyncio
import math
import os
import select
import socket
import time
import tracemalloc
from contextlib import ExitStack, closing, contextmanager

import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st
from live_rigs import NAMES, scenario, wait_for
from machine_share import free_port

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster.backup import Backup, fetch, send
from gridsieve.engine.cluster.channel import Channel
from gridsieve.engine.cluster.client import Caller, Client, Refusal
from gridsieve.engine.cluster.collector import Collector
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import Loop
from gridsieve.engine.cluster.messages import Abandon, List, Listing, Obey, Put, Stored, Welcome
from gridsieve.engine.cluster.relay import Relay
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.live.dispatcher import Dispatcher
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.orderbook import OrderBook
from gridsieve.records import log
from gridsieve.records.mark import Mark
from gridsieve.records.segment import Segment, SegmentKey
from gridsieve.scenario.model import Event
from gridsieve.system.channel import WrongSecret
from gridsieve.system.interrupts import Interrupts

MARK = Mark(run=log.run_id("run").hex())


@pytest.fixture
def loop():
    with closing(Loop()) as started:
        yield started


def welcoming(**fields):
    async def answer(hello, request):
        return Welcome(**fields)

    return answer


@contextmanager
def running(loop, part):
    with closing(loop.start(part.run())):
        yield part


@pytest.fixture
def connect(loop):
    """Shakes hands over a real connection. Returns each end's socket and its channel or error."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        ends = [socket.create_connection(server.getsockname(), 10), server.accept()[0]]
        channels = [Channel(end, 60) for end in ends]

        async def shake(secrets):
            shakes = [channels[n].shake_hands(secrets[n], n == 0) for n in (0, 1)]
            errors = await asyncio.gather(*shakes, return_exceptions=True)
            return [error or channel for error, channel in zip(errors, channels, strict=True)]

        yield lambda *secrets: (ends, loop.run(shake(secrets)))
        for end in ends:
            end.close()


def test_both_ends_refuse_another_secret(connect):
    _, outcomes = connect(b"one secret", b"another")
    assert [type(outcome) for outcome in outcomes] == [WrongSecret, WrongSecret]


@pytest.mark.parametrize("mishap", ["none", "altered", "repeated", "reflected", "endless"])
def test_a_message_counts_once_and_only_as_it_was_sent(loop, connect, mishap):
    (near, far), (client, host) = connect(b"secret", b"secret")
    loop.run(client.send(Abandon("a reason")))
    select.select([far], [], [])
    wire = far.recv(4096)
    assert b"reason" not in wire
    if mishap in ("none", "repeated"):
        near.sendall(wire)
        assert loop.run(host.receive()) == Abandon("a reason")
    if mishap != "none":
        spoiled = {"altered": wire[:-1] + bytes([wire[-1] ^ 1]), "endless": b"\xff" * 4}
        (far if mishap == "reflected" else near).sendall(spoiled.get(mishap, wire))
        with pytest.raises(ConnectionError):
            loop.run((client if mishap == "reflected" else host).receive())


@pytest.fixture
def hosts(loop, tmp_path, monkeypatch):
    """Each of three hosts' caller and log. All serve their logs, and none is taken for slow."""
    monkeypatch.setattr("gridsieve.engine.cluster.backup._PATIENCE_S", 60.0)
    port, made = free_port(), []
    with ExitStack() as exits:
        for index in range(3):
            caller = Caller(Hosts(NAMES, index=index, port=port), NAMES, b"secret", "digest", MARK)
            held = exits.enter_context(closing(HostLog(tmp_path / str(index), index)))
            exits.enter_context(closing(Server(loop, caller, held, welcoming())))
            made.append((caller, held))
        yield made


def frames(numbers, run="run"):
    return [log.encode(run, Segment(SegmentKey(0, 0, number))) for number in numbers]


def test_a_new_backup_gets_the_newest_segments_first_and_then_all(loop, hosts, tmp_path):
    (caller, own), (_, first), (_, second) = hosts
    target = [(1, 0)]
    with running(loop, Backup(caller, own, [1, 2], lambda: target[0])) as backup:
        own.add(frames(range(200)))
        wait_for(backup.idle)
        target[0] = 2, 0
        own.add(frames([200]))
        wait_for(backup.idle)
    second.sync()
    assert len(first.keys) in (200, 201)
    assert len(log.index([tmp_path / "2"])) == 201
    order = [key.number for key in second.keys]
    assert sum(order[:100]) > sum(order[-100:])


def test_a_host_at_anothers_old_address_is_not_taken_for_it(loop, hosts):
    (caller, _), (_, wrong), (_, right) = hosts
    caller.addresses = [NAMES[0], NAMES[1], NAMES[1]]
    with Client(caller, 2) as client:
        with pytest.raises(ConnectionError, match="host 1 answers") as caught:
            loop.run(client.ask(Put(frames([0])), Stored))
        assert not isinstance(caught.value, Refusal)  # host 2 may run on elsewhere
        caller.addresses[2] = NAMES[2]
        loop.run(client.ask(Put(frames([0])), Stored))
    assert (wrong.count, right.count) == (0, 1)


def test_a_host_that_has_hung_up_is_not_taken_for_out_of_reach(loop, tmp_path):
    port, model = free_port(), scenarios.loads(scenario(100))
    near, far = (
        Caller(Hosts(NAMES[:2], index=index, port=port), NAMES, b"secret", "digest", MARK)
        for index in range(2)
    )

    async def answer(hello, request):
        if not isinstance(request, Obey):
            return Welcome()
        book.take(hello.host, request.offer)
        return Obey(book.offer(hello.host))

    dispatcher = Dispatcher(model, 0, 2)
    with closing(HostLog(tmp_path, 1)) as held, running(loop, Relay(near, dispatcher)) as relay:
        for count in 1, 2:
            book = OrderBook(1, 2, count)
            with closing(
                Server(loop, far, held, answer)
            ):  # the second finds the first's connection
                with dispatcher.changing() as own:
                    own.add_event(Event(at=50, do="load"), 0)
                question = relay.ask_all()
                wait_for(lambda: relay.has_heard([1], question))  # noqa: B023
                assert own.has_answered(1, question) and len(book.known) == count


def test_a_link_for_orders_to_a_host_that_is_no_peer_ends_once_all_is_settled(
    loop, tmp_path, monkeypatch
):
    monkeypatch.setattr("gridsieve.engine.cluster.relay.LEASE_S", 0.01)
    port, model, relays = free_port(), scenarios.loads(scenario(100)), []
    near, far = dispatchers = [Dispatcher(model, index, 2) for index in range(2)]

    async def answer(hello, request):
        is_order = isinstance(request, Obey)
        return relays[1 - hello.host].answer(hello.host, request) if is_order else Welcome()

    def connections():
        ends = psutil.Process().net_connections("tcp")
        return [end for end in ends if end.raddr and end.raddr.port == port]

    with ExitStack() as exits:
        for index, dispatcher in enumerate(dispatchers):
            caller = Caller(Hosts(NAMES[:2], index, port=port), NAMES, b"secret", "digest", MARK)
            held = exits.enter_context(closing(HostLog(tmp_path / str(index), index)))
            relays.append(exits.enter_context(running(loop, Relay(caller, dispatcher))))
            exits.enter_context(closing(Server(loop, caller, held, answer)))
        with near.changing() as book:
            book.add_event(Event(at=50, do="load"), 0)
        relays[0].ask_all()
        wait_for(lambda: far.book.known and connections())
        for index, dispatcher in enumerate(dispatchers):  # their disks take longer than the lease
            time.sleep(0.05)
            exits.enter_context(dispatcher.saving(tmp_path / str(index), "run"))
        wait_for(lambda: near.book.ready and far.book.ready and not connections())


@pytest.mark.parametrize("alone", [False, True])
def test_a_host_long_silent_is_not_awaited_at_the_end_unless_all_are(loop, tmp_path, alone):
    port, interrupts = free_port(), Interrupts()
    near, far = (
        Caller(Hosts(NAMES, index, port=port, wait_s=3000), NAMES, b"secret", "digest", MARK)
        for index in range(2)
    )
    last_heard = dict.fromkeys([1, 2], time.monotonic() - 1001)
    with ExitStack() as exits:
        held = exits.enter_context(closing(HostLog(tmp_path, 0)))
        collector = Collector(loop, near, held, lambda: None, True, last_heard)
        exits.callback(collector.close)

        def come_back():
            if not alone or collector.trouble[1] == "connection refused":
                interrupts.checks.clear()
                exits.enter_context(closing(Server(loop, far, held, welcoming(position=math.inf))))

        interrupts.checks.append(come_back)
        come_back()
        assert collector.await_ends(interrupts) == [1]


def test_a_start_learns_from_its_backup_that_a_later_one_has_taken_over(loop, hosts):
    (caller, own), (_, far), _ = hosts
    with running(loop, Backup(caller, own, [1, 2], lambda: (1, 0))) as backup:
        own.add(frames([0]))
        wait_for(backup.idle)
        assert backup.latest_start == 0
        far.add([log.encode("run", Segment(SegmentKey(0, 900, 0)))])
        own.add(frames([1]))
        wait_for(lambda: backup.latest_start == 900, 10)


def test_a_host_that_has_lost_its_disk_gets_its_log_back(loop, hosts, tmp_path):
    (caller, own), (_, far), _ = hosts
    far.add(frames(range(200)))
    own.add([log.encode("run", Segment(SegmentKey(0, 900, 0)))])
    with running(loop, Backup(caller, own, [1, 2], lambda: (1, 0))) as backup:
        wait_for(backup.idle)
    assert len(log.index([tmp_path / "0"])) == len(far.keys) == 201


@pytest.mark.parametrize("way", ["sent", "fetched"])
def test_a_segment_that_rots_on_the_disk_holds_up_no_other(loop, hosts, tmp_path, way):
    (near, own), (far, copy), _ = hosts
    keys = own.add(frames(range(9)))
    own.sync()
    rotten = log.index([tmp_path / "0"])[keys[4]]
    with rotten.path.open("r+b") as file:
        file.seek(rotten.offset + rotten.size - 4)
        file.write(b"rot!")
    with Client(near, 1) if way == "sent" else Client(far, 0) as client:
        loop.run(send(client, own, keys, True) if way == "sent" else fetch(client, copy, keys))
    assert copy.keys == keys[:4] + keys[5:]


def test_a_collector_fetches_again_what_has_rotted_on_its_own_disk(loop, tmp_path):
    port = free_port()
    near, far = (
        Caller(Hosts(NAMES[:2], index=index, port=port), NAMES, b"secret", "digest", MARK)
        for index in range(2)
    )
    with ExitStack() as exits:
        own, copy = (exits.enter_context(closing(HostLog(tmp_path / f"{n}", n))) for n in (0, 1))
        exits.enter_context(closing(Server(loop, far, copy, welcoming(position=math.inf))))
        keys = own.add(frames(range(9)))
        copy.add(frames(range(9)))
        own.sync()
        rotten = log.index([tmp_path / "0"])[keys[4]]
        with rotten.path.open("r+b") as file:
            file.seek(rotten.offset + rotten.size - 4)
            file.write(b"rot!")
        with closing(Collector(loop, near, own, lambda: None, ended=True)) as collector:
            collector.collect(Interrupts())
        assert (own.keys, own.frames(keys)) == (keys, frames(range(9)))
    assert sorted(log.index([tmp_path / "0"])) == keys


def test_an_hours_segments_take_about_a_megabyte_of_memory(tmp_path):
    hour = frames(range(4 * 3600))
    for _ in ("as they are written", "after a restart"):
        tracemalloc.start()
        with closing(HostLog(tmp_path, 0)) as held:
            for first in range(0, len(hour), 240):
                held.sync(held.add(hour[first : first + 240]))
            _, most = tracemalloc.get_traced_memory()
            tracemalloc.stop()
            assert held.count == len(hour) and held.frames(held.keys[-1:]) == hour[-1:]
        assert most < 1.25e6


def test_nothing_is_acknowledged_that_is_not_synced(loop, hosts, monkeypatch):
    def fail(descriptor):
        raise OSError(5, os.strerror(5))

    (caller, _), (_, far), _ = hosts
    monkeypatch.setattr(os, "fdatasync", fail)
    with Client(caller, 1) as client, pytest.raises(ConnectionError):
        loop.run(client.ask(Put(frames([0])), Stored))
    with pytest.raises(OSError, match=r"Input/output error.*\.log"):
        far.sync()
    assert far.frames(far.keys) == frames([0])  # it can still be collected


def test_a_host_takes_nothing_damaged_or_from_another_run_whoever_else_knocks(loop, hosts):
    (caller, _), (_, far), _ = hosts
    with (
        socket.create_connection((NAMES[1], caller.hosts.port)) as noisy,
        Client(caller, 1) as client,
    ):
        noisy.sendall(b"GET / HTTP/1.1\r\n\r\n" * 10)
        loop.run(client.ask(Put(frames([0])), Stored))
        for bad in (frames([1], "another run"), [frames([1])[0][:-1]]):
            with pytest.raises(ConnectionError):
                loop.run(client.ask(Put(bad), Stored))
        caller.mark = Mark(run="another")
        with pytest.raises(Refusal, match="another run"):
            loop.run(client.ask(List(), Listing))
    assert far.keys == [SegmentKey(0, 0, 0)]


@given(st.sets(st.builds(SegmentKey, st.integers(0, 2), st.integers(0, 2), st.integers(0, 9))))
def test_a_list_of_keys_survives_its_packing(keys):
    assert Listing.of(list(keys)).keys() == sorted(keys)
