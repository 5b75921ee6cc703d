"""What a scenario's islands can and cannot withstand, worked out before it is run."""

from gridsieve.tools.check.result import Analysis
from gridsieve.tools.check.survey import analyse
from gridsieve.tools.check.words import describe

__all__ = ["Analysis", "analyse", "describe"]
