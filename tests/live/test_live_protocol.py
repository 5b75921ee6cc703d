"""What hosts accept of each other, how they keep time, and how logs are mirrored."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest
from live_rigs import free_port, scenario

from gridsieve import scenario as scenarios
from gridsieve.engine.live import Hosts, clock
from gridsieve.engine.live.board import Board
from gridsieve.engine.live.clock import RunClock
from gridsieve.engine.live.courier import Courier
from gridsieve.engine.live.mirror import Files, Outbox
from gridsieve.engine.live.part import Part, Saved, Terms
from gridsieve.engine.live.patience import Patience
from gridsieve.engine.live.protocol import Channel, Piece, Ping, WrongSecret
from gridsieve.runfolder.logs import ROW_SIZE

ROUNDS = 20


@pytest.fixture
def parts(tmp_path):
    """Host 0 runs isle-0, and host 1 runs isle-1."""
    model, port = scenarios.loads(scenario(ROUNDS, islands=2)), free_port()
    hosts = [Hosts(["127.0.0.1", "127.0.0.2"], index=index, port=port) for index in (0, 1)]
    return [Part(model, tmp_path / f"out{h.index}", h, None, b"s" * 32) for h in hosts]


@pytest.fixture
def connect():
    """Shakes hands over a real connection. Returns each end's socket and its channel or error."""
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        ends = [socket.create_connection(server.getsockname(), 10), server.accept()[0]]

        def connect(*secrets):
            shakes = [pool.submit(Channel, ends[n], secrets[n], n == 0) for n in (0, 1)]
            return ends, [shake.exception() or shake.result() for shake in shakes]

        yield connect
        for end in ends:
            end.close()


def test_both_ends_refuse_another_secret(connect):
    _, outcomes = connect(b"one secret", b"another")
    assert [type(outcome) for outcome in outcomes] == [WrongSecret, WrongSecret]


@pytest.mark.parametrize("mishap", ["none", "altered", "repeated", "reflected", "endless"])
def test_a_message_counts_once_and_only_as_it_was_sent(connect, mishap):
    (near, far), (guest, host) = connect(b"secret", b"secret")
    guest.send(Ping(1.5))
    wire = far.recv(4096)
    assert b"Ping" not in wire
    if mishap in ("none", "repeated"):
        near.sendall(wire)
        assert host.receive() == Ping(1.5)
    if mishap != "none":
        spoiled = {"altered": wire[:-1] + bytes([wire[-1] ^ 1]), "endless": b"\xff" * 4}
        (far if mishap == "reflected" else near).sendall(spoiled.get(mishap, wire))
        with pytest.raises(ConnectionError):
            (guest if mishap == "reflected" else host).receive()


def test_a_guest_measures_host_0s_clock_whoever_else_knocks(parts):
    with closing(Board(parts[0], Patience())) as board:
        board.clock.offset = 12345.0
        nonce, _ = board.join(None)
        with (
            socket.create_connection(("127.0.0.1", parts[0].hosts.port)) as noisy,
            socket.create_connection(("127.0.0.1", parts[0].hosts.port)),
            closing(Courier(parts[1], Patience())) as courier,
        ):
            noisy.sendall(b"GET / HTTP/1.1\r\n\r\n" * 10)
            assert courier.join(None) == (nonce, None)
            assert courier.clock.offset == pytest.approx(12345.0, abs=0.05)


def test_a_guest_that_is_back_for_the_next_run_waits_for_it(parts):
    with ThreadPoolExecutor() as pool, closing(Courier(parts[1], Patience())) as again:
        with closing(Board(parts[0], Patience())) as board:
            nonce, _ = board.join(None)
            with closing(Courier(parts[1], Patience())) as courier:
                courier.join(None)
                courier.begin(Terms(nonce, [], 1.0, 0.0))
                courier.finish(False, None)
            joined = pool.submit(again.join, None)
            assert not wait([joined], timeout=0.3).done
        parts[0].life = "the next run"
        with closing(Board(parts[0], Patience())) as board:
            board.join(None)
            assert joined.result(30) == ("the next run", None)


def test_a_clock_follows_later_times_only_and_no_wall_clock(monkeypatch):
    run = RunClock(sure=True)
    monkeypatch.setattr(time, "time", lambda: 0.0)
    for earlier in (run.now() - 1, float("nan"), float("inf"), None):
        run.hear(earlier)
    assert run.offset == 0
    run.hear(run.now() + 100)
    assert run.offset == pytest.approx(100, abs=1)


def test_after_a_reboot_the_wall_clock_is_only_a_guess():
    terms = Terms("run", [], 1.0, epoch=500.0)
    same, rebooted = RunClock(sure=False), RunClock(sure=True)
    same.recall(Saved("", terms, clock.boot_id(), 7.0, 0.0))
    assert (same.offset, same.sure) == (7.0, True)
    rebooted.recall(Saved("", terms, "an earlier boot", 7.0, time.time() - 60))
    assert rebooted.now() == pytest.approx(560, abs=5)
    assert rebooted.told() is None
    rebooted.hear(530.0)
    assert rebooted.told() == pytest.approx(530, abs=5)


@pytest.mark.parametrize(
    "piece",
    [
        Piece("store", 0, 0, 0, b"host 0's own"),
        Piece("notes", 1, 99, 0, b"no such node"),
        Piece("plant", 0, 0, 0, b""),
        Piece("rounds", 1, 0, 1 << 40, bytes(ROW_SIZE)),
        Piece("rounds", 1, 0, 0, b"half a row"),
    ],
)
def test_host_0_takes_only_a_guests_own_files(parts, piece):
    with pytest.raises(ConnectionError):
        Files(parts[0], 1).take(piece, ROUNDS)
    assert not parts[0].out.exists()


def test_a_mirror_keeps_what_a_power_loss_takes_from_the_guest(parts):
    near, far = Files(parts[0], 1), Files(parts[1], 1)
    (rows, _), notes = far.rows["rounds", 1, 2], far.lines["notes", 1, 2]
    rows.parent.mkdir(parents=True)

    def live(marks: list[int], lines: bytes) -> None:
        rows.write_bytes(b"".join(bytes([mark]) * ROW_SIZE for mark in marks))
        notes.write_bytes(lines)
        outbox = Outbox(far)
        for piece in [*outbox.lines(), *outbox.rows(ROUNDS)]:
            near.take(piece, ROUNDS)
            outbox.taken(piece)
        assert not [*outbox.lines(), *outbox.rows(ROUNDS)]

    live([1, 2, 3, 0], b"\n[1]\n[2]")
    live([1, 0, 9, 0, 5], b"\n[1]\n[5]")
    near.drop_repeats()
    assert list(near.rows["rounds", 1, 2][0].read_bytes()[::ROW_SIZE]) == [1, 2, 3, 0, 5]
    assert near.lines["notes", 1, 2].read_bytes() == b"\n[1]\n[2]\n[5]"
