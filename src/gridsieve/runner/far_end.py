"""A part that host 0 has started through ssh. It does what its standard input says."""

import os
import pickle
import signal
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from threading import Thread

from gridsieve import judge, plugins
from gridsieve.engine.cluster import collecting
from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.cluster.ssh import BUSY, RemoteConfig, tail
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.runner import live
from gridsieve.system import folders


def main() -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    with open(0, "rb", closefd=False) as told:
        config: RemoteConfig = pickle.load(told)  # from whoever may run any command here
        config.hosts = replace(config.hosts, index=pickle.load(told))
    os.environ.update(config.environment)
    seats: list[Seat] = []

    def end_with_input() -> None:
        while os.read(0, 4096):
            pass
        if not any(seat.has_joined for seat in seats):
            os.kill(os.getpid(), signal.SIGTERM)

    Thread(target=end_with_input, daemon=True).start()
    try:
        if config.scenario is not None and os.access(config.folder, os.X_OK):
            os.chdir(config.folder)
        with _output_kept(), plugins.received(config.code, "this host"):
            _obey(config, seats)
    except (InputError, SimulatorError, OSError) as error:
        with suppress(OSError):
            print(error, file=sys.stderr, flush=True)
        if not isinstance(error, InputError):
            sys.exit(3)
        part = config.hosts.folder(config.out)
        sys.exit(BUSY if part.is_dir() and folders.is_running(part) else 2)
    except KeyboardInterrupt:
        sys.exit(3)


def _obey(config: RemoteConfig, seats: list[Seat]) -> None:
    if config.scenario is None:
        return collecting.offer(config.out, config.hosts, config.secret, config.run)
    if copy := plugins.current():
        copy.add(config.scenario)
    verdicts = Verdicts()
    try:
        live.run(
            config.scenario,
            config.out,
            config.hosts,
            slowdown=config.slowdown,
            resume=config.resume,
            verdicts=verdicts,
            secret=config.secret,
            seated=seats.append,
        )
    finally:
        if verdicts.stood_in:
            judge.save(verdicts.on(config.out) or judge.judge(config.out), config.out)


@contextmanager
def _output_kept() -> Iterator[None]:
    """Pass on only the end of what is printed, so that no print depends on the connection."""
    with tempfile.TemporaryFile() as kept, open(os.dup(2), "wb", buffering=0) as far:
        for descriptor in (1, 2):
            os.dup2(kept.fileno(), descriptor)
        try:
            yield
        finally:
            os.dup2(far.fileno(), 2)
            with suppress(OSError):
                far.write(tail(kept))
