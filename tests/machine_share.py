"""Each pytest worker has cores and ports of its own, so that live runs can go on side by side.

``TEST_PART=K/N`` makes this pytest the K-th of N on one machine, counted from 0. They deal out the
ports, and the tests on the wall clock. Give each its cores with ``taskset``.
"""

import os
import random
import socket
import zlib
from contextlib import ExitStack, contextmanager, suppress

LEAST_CORES = 2  # for one test on the wall clock
PORTS = range(10_000, 30_000)  # below those that the system gives to outgoing connections
FOLLOWING_PORTS = 100  # a run takes its UDP ports in a row after the one that it is given
LOOPBACKS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]

WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKERS = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
PART, PARTS = map(int, os.environ.get("TEST_PART", "0/1").split("/"))


def room(cores: float) -> int:
    """How many tests on the wall clock fit on so many cores."""
    return max(1, int(cores // LEAST_CORES))


def is_own_part(name: str) -> bool:
    """Whether this pytest runs the test on the wall clock, or the group of them, of this name."""
    return zlib.crc32(name.encode()) % PARTS == PART


@contextmanager
def own_cores():
    """Keeps this thread, and each process that it starts, on this worker's cores.

    They are not in a row, so that a run which counts its cores from 0 is seen to stray.
    """
    cores = sorted(os.sched_getaffinity(0))
    shares = min(WORKERS, room(len(cores)))
    os.sched_setaffinity(0, cores[WORKER % shares :: shares])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def free_port() -> int:
    """A value for ``--port``. It is drawn at random, since another pytest may be running."""
    size = len(PORTS) // (PARTS * WORKERS)
    own = PORTS[(PART * WORKERS + WORKER) * size :][: size - FOLLOWING_PORTS]
    while True:
        port = random.SystemRandom().choice(own)
        with suppress(OSError), ExitStack() as probes:
            for address in LOOPBACKS:
                probes.enter_context(socket.create_server((address, port)))
            return port
