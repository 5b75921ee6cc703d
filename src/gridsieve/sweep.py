"""The public name of the ``sweep`` command's functions."""

from gridsieve.tools.sweep import Sweep, run

__all__ = ["Sweep", "run"]
