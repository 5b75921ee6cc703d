"""What a scenario's islands can and cannot withstand, worked out without running anything."""

from gridsieve.check.result import Analysis
from gridsieve.check.survey import analyse
from gridsieve.check.words import describe

__all__ = ["Analysis", "analyse", "describe"]
