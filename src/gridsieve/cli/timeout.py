"""``--timeout``: stop a run after so many seconds, as Ctrl-C does."""

import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import click

from gridsieve.errors import InputError
from gridsieve.system.interrupts import interrupt

_LONGEST_S = 1e8

timeout_option = click.option(
    "--timeout",
    type=float,
    metavar="S",
    help="Stop the run after S seconds, as Ctrl-C does, and judge it as far as it went.",
)


@contextmanager
def deadline(seconds: float | None, is_heeded: Callable[[], bool] = lambda: True) -> Iterator[None]:
    """``is_heeded`` is asked as the time runs out."""
    if seconds is None:
        yield
        return
    if not 0 < seconds < _LONGEST_S:
        raise InputError(f"--timeout must be a positive number of seconds, not {seconds:g}")
    expired = False

    def expire(*_: object) -> None:
        nonlocal expired
        if expired := is_heeded():
            interrupt()

    signal.signal(signal.SIGALRM, expire)
    signal.setitimer(signal.ITIMER_REAL, seconds)
    try:
        yield
    except KeyboardInterrupt as error:
        if expired:
            error.add_note(f"The --timeout of {seconds:g} s ran out.")
        raise
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
