"""A search for the attack that does a scenario the most harm inside the promises' assumptions."""

from gridsieve.tools.attack.campaign import Attack, Outcome, describe, run, search

__all__ = ["Attack", "Outcome", "describe", "run", "search"]
