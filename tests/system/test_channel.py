"""What hosts accept of each other."""

import asyncio
import select
import socket
from contextlib import closing

import pytest

from gridsieve.engine.cluster.loop import Loop
from gridsieve.system.channel import ByteChannel, WrongSecret


@pytest.fixture
def loop():
    with closing(Loop()) as started:
        yield started


@pytest.fixture
def connect(loop):
    """Shakes hands over a real connection. Returns each end's socket and its channel or error."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        ends = [socket.create_connection(server.getsockname(), 10), server.accept()[0]]
        channels = [ByteChannel(end, 60) for end in ends]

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
    loop.run(client.send_bytes(b"a reason"))
    select.select([far], [], [])
    wire = far.recv(4096)
    assert b"reason" not in wire
    if mishap in ("none", "repeated"):
        near.sendall(wire)
        assert loop.run(host.receive_bytes()) == b"a reason"
    if mishap != "none":
        spoiled = {"altered": wire[:-1] + bytes([wire[-1] ^ 1]), "endless": b"\xff" * 4}
        (far if mishap == "reflected" else near).sendall(spoiled.get(mishap, wire))
        with pytest.raises(ConnectionError):
            loop.run((client if mishap == "reflected" else host).receive_bytes())
