"""What --spread costs on cores that are taken away, as a hypervisor takes them. It needs root."""

import os
import random
import secrets
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing import Process

from bench import fleets, processes, trial
from bench.trial import Bench

HOSTS, HOST_CORES, CONTROLLERS, ROUNDS = 4, 2, 200, 560
TAKEN, SPELL_S = 0.2, 0.05  # of each core's time; and at a stretch


def spread(bench: Bench) -> None:
    """Four hosts on loopback, with and without --spread, while a fifth of each core is taken."""
    os.environ["GRIDSIEVE_SECRET"] = secrets.token_hex()
    case = f"{CONTROLLERS} on {HOSTS} hosts that stall"
    with _stalling(sorted(os.sched_getaffinity(0))[: HOSTS * HOST_CORES]):
        whole, dealt = _slowdown(bench, case), _slowdown(bench, case, "--spread")
    bench.sheet.add(case, "wall over grid time", whole)
    bench.sheet.add(case, "the same with --spread", dealt)
    bench.sheet.add(case, "ratio", dealt / whole, 1.3)


def _slowdown(bench: Bench, case: str, *options: str) -> float:
    scenario = fleets.working(CONTROLLERS, ROUNDS, bench.seed, uneven=True)
    names = ",".join(f"127.0.0.{host + 1}" for host in range(HOSTS))
    options = (*options, "--hosts", names, "--host-index")

    def help_as(host: int) -> None:
        words = "run", bench.write(scenario), "--out", bench.folder(), *options, host
        processes.run(bench.command, *words, cores=HOST_CORES, first_core=host * HOST_CORES)

    with ThreadPoolExecutor(HOSTS) as pool:
        others = pool.map(help_as, range(1, HOSTS))
        done = trial.run(bench, case, scenario, *options, 0, cores=HOST_CORES)
        list(others)
    return float(done.summary["slowdown"])


@contextmanager
def _stalling(cores: list[int]) -> Iterator[None]:
    takers = [Process(target=_take, args=[core], daemon=True) for core in cores]
    try:
        for core, taker in zip(cores, takers, strict=True):
            taker.start()
            assert taker.pid is not None
            os.sched_setaffinity(taker.pid, {core})
            os.sched_setscheduler(taker.pid, os.SCHED_FIFO, os.sched_param(1))
        yield
    finally:
        for taker in filter(Process.is_alive, takers):
            taker.kill()


def _take(seed: int) -> None:
    draw, parent = random.Random(seed), os.getppid()
    while os.getppid() == parent:
        time.sleep(draw.expovariate(TAKEN / (1 - TAKEN) / SPELL_S))
        end = time.monotonic() + SPELL_S
        while time.monotonic() < end:
            pass
