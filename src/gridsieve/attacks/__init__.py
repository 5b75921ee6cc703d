"""Malware for hijacked controllers. Subclass ``Attack`` to write another."""

from gridsieve.attacks.attack import Attack
from gridsieve.attacks.malware import Malware, check

__all__ = ["Attack", "Malware", "check"]
