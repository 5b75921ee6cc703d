"""The floor: the least that a Python process for each controller can cost.

Each process wakes every 10 ms, drains its UDP socket and sends five datagrams: four for its
neighbors and one for the plant. Each island of 16 has its own phase and stays on one core, which
is the cheapest arrangement that we know. It needs only the standard library.

    python -m bench.floor CONTROLLERS ROUNDS
"""

import gc
import json
import os
import socket
import struct
import sys
import time

ISLAND = 16
PERIOD_S = 0.01
OFFSETS = (1, 2, -1, -2, 8)
MESSAGE = struct.Struct("<HI6d" + "HI2d" * 4)
RESULT = struct.Struct("<dq")  # CPU seconds, datagrams received
LEAST_DELIVERED = 0.98  # the last round's datagrams are never read

Address = tuple[str, int]


def play(number: int, own: socket.socket, peers: list[Address], start: float, rounds: int) -> bytes:
    """One controller's rounds."""
    value, received = float(number), 0
    time.sleep(max(0.0, start - time.monotonic()))
    before = time.process_time()
    for round in range(rounds):
        time.sleep(max(0.0, start + round * PERIOD_S - time.monotonic()))
        try:
            while True:
                own.recv(1500)
                received += 1
        except BlockingIOError:
            pass
        message = MESSAGE.pack(number, round, *[value] * 6, *[number, round, value, value] * 4)
        for peer in peers:
            own.sendto(message, peer)
    return RESULT.pack(time.process_time() - before, received)


def measure(controllers: int, rounds: int) -> float:
    """Microseconds of CPU for each controller and round."""
    cores = sorted(os.sched_getaffinity(0))
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(controllers)]
    for own in sockets:
        own.bind(("127.0.0.1", 0))
        own.setblocking(False)
    addresses = [own.getsockname() for own in sockets]
    reader, writer = os.pipe()
    gc.freeze()
    start = time.monotonic() + 1 + controllers * 0.002
    for number, own in enumerate(sockets):
        if os.fork() == 0:
            try:
                island = number // ISLAND
                os.sched_setaffinity(0, {cores[island % len(cores)]})
                others = [island * ISLAND + (number + offset) % ISLAND for offset in OFFSETS]
                peers = [addresses[min(other, controllers - 1)] for other in others]
                phase = island * ISLAND / controllers * PERIOD_S
                os.write(writer, play(number, own, peers, start + phase, rounds))
            finally:
                os._exit(0)
    os.close(writer)
    with open(reader, "rb") as pipe:
        results = list(RESULT.iter_unpack(pipe.read()))
    for _ in sockets:
        os.wait()

    delivered = sum(count for _, count in results) / (controllers * rounds * len(OFFSETS))
    if len(results) < controllers or delivered < LEAST_DELIVERED:
        sys.exit(f"the floor is void: {len(results)} processes read {delivered:.1%} of datagrams")
    return sum(float(seconds) for seconds, _ in results) / controllers / rounds * 1e6


if __name__ == "__main__":
    print(json.dumps(measure(int(sys.argv[1]), int(sys.argv[2]))))
