"""Seeded random scenarios inside the promises' assumptions, in search of a broken promise."""

from gridsieve.tools.fuzz.campaign import FailedCase, FuzzOutcome, describe, run
from gridsieve.tools.fuzz.cases import generate

__all__ = ["FailedCase", "FuzzOutcome", "describe", "generate", "run"]
