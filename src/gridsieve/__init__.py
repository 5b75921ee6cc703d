"""Simulate DC microgrids whose controllers find hijacked neighbors and cut them out.

>>> import gridsieve
>>> run = gridsieve.run(gridsieve.load("tarnvale", seed=2), "runs/two", engine="virtual")
>>> run.verdict.promises["range"]
'held'
"""

from typing import TYPE_CHECKING, Any

from gridsieve.errors import InputError, SimulatorError
from gridsieve.system.version import __version__ as __version__

if TYPE_CHECKING:
    from gridsieve.api import Run, build, load, open_run, replay, run, save, start
    from gridsieve.tools.compare import compare

__all__ = [
    "InputError",
    "Run",
    "SimulatorError",
    "build",
    "compare",
    "load",
    "open_run",
    "replay",
    "run",
    "save",
    "start",
]


def __getattr__(name: str) -> Any:
    # Every controller's process imports this package, and must not pay for the API's libraries.
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    if name == "compare":
        from gridsieve.tools.compare import compare

        return compare
    from gridsieve import api

    return getattr(api, name)


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})
