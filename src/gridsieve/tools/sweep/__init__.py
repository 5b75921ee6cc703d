"""Many virtual runs of one scenario, over seeds and varied keys, gathered into one table."""

from gridsieve.tools.sweep.driver import Sweep, run

__all__ = ["Sweep", "run"]
