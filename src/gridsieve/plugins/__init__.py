"""Users' policies, attacks and plants: finding them by name, and the processes that run them."""

from gridsieve.plugins.hosts import (
    digests,
    hosted,
    hosting,
    needs_fork,
    needs_fresh,
    needs_one_load,
    reached,
    share,
    try_out,
)
from gridsieve.plugins.identity import named_files
from gridsieve.plugins.loading import POLICIES, START_S, failure, files, load, policy, specs
from gridsieve.plugins.probes import be_silent

__all__ = [
    "POLICIES",
    "START_S",
    "be_silent",
    "digests",
    "failure",
    "files",
    "hosted",
    "hosting",
    "load",
    "named_files",
    "needs_fork",
    "needs_fresh",
    "needs_one_load",
    "policy",
    "reached",
    "share",
    "specs",
    "try_out",
]
