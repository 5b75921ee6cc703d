"""Seeded random scenarios inside the promises' assumptions, in search of a broken promise."""

from gridsieve.tools.fuzz.campaign import Case, Outcome, describe, run
from gridsieve.tools.fuzz.cases import generate

__all__ = ["Case", "Outcome", "describe", "generate", "run"]
