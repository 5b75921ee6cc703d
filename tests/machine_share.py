"""Each pytest worker has cores and ports of its own, so that live runs can go on side by side."""

import os
import random
import socket
from contextlib import ExitStack, contextmanager, suppress

LEAST_CORES = 4  # for one test on the wall clock, unless the machine has fewer
PORTS = range(10_000, 30_000)  # below those that the system gives to outgoing connections
FOLLOWING_PORTS = 100  # a run takes its UDP ports in a row after the one that it is given
LOOPBACKS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]

WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKERS = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))


def room(cores: float) -> int:
    """How many tests on the wall clock fit on so many cores."""
    return max(1, int(cores // LEAST_CORES))


def _share(whole, shares: int):
    size = len(whole) // shares
    return whole[WORKER % shares * size :][:size]


@contextmanager
def own_cores():
    """Keeps this thread, and each process that it starts, on this worker's cores."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, _share(cores, min(WORKERS, room(len(cores)))))
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def free_port() -> int:
    """A value for ``--port``. It is drawn at random, since another pytest may be running."""
    while True:
        port = random.SystemRandom().choice(_share(PORTS, WORKERS)[:-FOLLOWING_PORTS])
        with suppress(OSError), ExitStack() as probes:
            for address in LOOPBACKS:
                probes.enter_context(socket.create_server((address, port)))
            return port
