"""The first of a host's forked processes. It loads what all share, and forks the fork servers.

It loads neither NumPy nor PyArrow, and reads no secret key: each worker reads its own config.
For a policy or an attack that is a class, it is a fork of the launcher, with all that this holds.
"""

import gc
import os
import pickle
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from gridsieve import plugins
from gridsieve.engine.live.processes import forks
from gridsieve.engine.live.processes.forkserver import ForkServer
from gridsieve.engine.live.processes.plan import Plan
from gridsieve.engine.live.processes.worker import wait_for
from gridsieve.engine.node import footprint
from gridsieve.errors import SimulatorError
from gridsieve.system import kernel, processes, threads
from gridsieve.system.children import die_with, ignore_terminal_signals


def main() -> None:
    """The arguments are the launcher's process id, a file for the plan, and a gate for that."""
    processes.claim_interpreter()
    _start(*map(int, sys.argv[1:]))


def main_in_fork(launcher: int, planned: int, gate: int) -> None:
    """Begin as a fresh interpreter would: with plain streams, and no library's many threads."""
    signal.set_wakeup_fd(-1)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr = open(2, "w", 1, errors="backslashreplace", closefd=False)  # noqa: SIM115
    threads.limit_openmp()
    threads.limit_openblas()
    _start(launcher, planned, gate)


def _start(launcher: int, planned: int, gate: int) -> None:
    """A fork takes milliseconds, so several servers share the workers, each island's too."""
    die_with(launcher)
    gc.disable()
    ignore_terminal_signals()
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # the launcher decides how a run ends
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # a caller may have it ignored
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])  # it wakes, and stays to be seen
    wait_for(gate)
    os.close(gate)
    with open(planned, "rb") as file:
        plan: Plan = pickle.load(file)
    sys.path[:] = plan.import_path
    plugins.enter(plan.copy, plan.seed, Path(plan.shared.folder))
    for scenario in plan.scenarios:
        with suppress(Exception):  # each worker reports its own failure
            if not plugins.share(scenario.control.policy):
                plan = plan._replace(reloads=not plan.waits)
    kept = sorted(kernel.open_descriptors() - {*plan.descriptors()})
    plan.key_tables.lend()
    footprint.gather_code()
    gc.freeze()
    gc.collect()  # empties the free lists, or each fork would copy their pages to do so
    parent = os.getpid()
    kernel.adopt_orphans()
    servers = set()
    for server in range(plan.servers):
        if not (pid := os.fork()):
            die_with(parent)
            _serve(plan, server, kept)
        servers.add(pid)
    for child in plan.children:
        os.close(child.socket)
    while servers:
        pid, status = os.wait()
        if pid in servers and status != 0:
            os._exit(1)
        servers.discard(pid)
    try:
        if plan.copy:
            plan.copy.require_intact()
    except SimulatorError as error:
        plan.shared.observer(len(plan.children)).tell(forks.failure("a fork server", error))
    os._exit(0)


def _serve(plan: Plan, number: int, kept: list[int]) -> NoReturn:
    try:
        for worker, child in enumerate(plan.children):
            if worker % plan.servers != number:
                os.close(child.socket)
        server = ForkServer(plan, number, kept)
        server.serve()
        server.clear()
        os._exit(0)
    except BaseException as error:
        plan.shared.observer(len(plan.children) + number).tell(
            forks.failure("a fork server", error)
        )
    finally:
        os._exit(1)
