"""Seeded random scenarios inside the promises' assumptions, in search of a broken promise."""

from gridsieve.tools.fuzz.campaign import FailedCase, FuzzOutcome, describe, run
from gridsieve.tools.fuzz.cases import generate
from gridsieve.tools.fuzz.live import Shrunk, shrink_run

__all__ = ["FailedCase", "FuzzOutcome", "Shrunk", "describe", "generate", "run", "shrink_run"]
