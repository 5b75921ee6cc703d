"""The ``check`` command, from Python."""

from gridsieve import api
from gridsieve.runner.deputy import beside_threads
from gridsieve.tools import check
from gridsieve.tools.check import Analysis, describe

__all__ = ["Analysis", "analyse", "describe"]


@beside_threads
def analyse(scenario: api.Source) -> Analysis:
    """What each island can withstand."""
    return check.analyse(api.resolve(scenario))
