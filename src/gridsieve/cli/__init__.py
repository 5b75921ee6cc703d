"""The ``gridsieve`` command."""

import atexit
import gc
import os
import signal
import sys

import click

from gridsieve import __version__
from gridsieve.cli import (
    junit,
    operator,
    records,
    replays,
    runs,
    scenarios,
    searches,
    sweeps,
    terminal,
)
from gridsieve.system import processes


class _Commands(click.Group):
    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        junit.clear_named(args)
        return super().parse_args(ctx, args)


@click.group(
    cls=_Commands,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
@click.version_option(__version__, prog_name="gridsieve")
def gridsieve() -> None:
    """Simulate DC microgrids whose controllers find hijacked neighbors and cut them out.

    \b
    Try:  gridsieve run tarnvale --out runs/first

    Exit status: 0 no promise broke, 1 one did, 2 bad input, 3 inconclusive, 4 an unmet [expect].
    """


for command in (
    scenarios.init,
    scenarios.expand,
    scenarios.check,
    runs.run,
    runs.verify,
    runs.gate,
    operator.inject,
    operator.stop,
    runs.gather,
    replays.replay,
    records.explain,
    records.report,
    records.export,
    records.compare,
    scenarios.screen,
    sweeps.sweep,
    searches.fuzz,
    searches.attack,
    searches.study,
):
    gridsieve.add_command(command)


def _hang_up(*_: object) -> None:
    """A closed terminal stops a run as Ctrl-C does, however often it says so."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.raise_signal(signal.SIGTERM)


def _keep_status() -> None:
    """Python is about to drop its handlers, and a signal would then replace the exit status."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)


def main() -> None:
    # The matrices are small, and idle BLAS or OpenMP threads spin on cores that controllers need.
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    terminal.open_closed_streams()
    sys.stdout.reconfigure(errors="backslashreplace")  # type: ignore[union-attr]
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # if it is ignored, no child has an exit status
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as under nohup
        signal.signal(signal.SIGHUP, _hang_up)
    atexit.register(_keep_status)  # now, so that it comes after all that could hang at the exit
    atexit.register(gc.freeze)  # or Python takes 0.1 s to free its modules, object by object
    terminal.forgive_errors()
    processes.claim_interpreter()
    try:
        gridsieve(prog_name="gridsieve")
    finally:
        exec("")  # or Python dies of SIGINT if the last string that it ran was interrupted
