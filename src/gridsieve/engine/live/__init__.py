"""One OS process for each controller, on the wall clock, on one machine or many.

A machine runs a ``launcher``, which starts a ``nursery``, which forks the ``members``: the
controllers and the plants. The members keep time by themselves and talk only to each other.
"""

from typing import TYPE_CHECKING

from gridsieve.engine.live.hosts import Hosts

if TYPE_CHECKING:
    from gridsieve.engine.live.launcher import run

__all__ = ["Hosts", "run"]


def __getattr__(name: str) -> object:
    # Every member imports this package, and must not pay for the launcher's NumPy and PyArrow.
    if name != "run":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from gridsieve.engine.live.launcher import run

    return run
