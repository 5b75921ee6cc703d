"""Scenario files: reading, checking, generating and writing them."""

from gridsieve.scenario.files import (
    bundled,
    dumps,
    from_dict,
    load,
    loads,
    locate,
    read_resolved,
    starter,
)
from gridsieve.scenario.model import Scenario

__all__ = [
    "Scenario",
    "bundled",
    "dumps",
    "from_dict",
    "load",
    "loads",
    "locate",
    "read_resolved",
    "starter",
]
