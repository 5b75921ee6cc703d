"""A search for the attack that does a scenario the most harm inside the promises' assumptions."""

from gridsieve.tools.attack.campaign import FoundAttack, SearchOutcome, describe, run, search

__all__ = ["FoundAttack", "SearchOutcome", "describe", "run", "search"]
