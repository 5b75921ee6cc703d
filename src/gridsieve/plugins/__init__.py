"""Users' policies, attacks and plants: the copy of their files, and the processes that run them."""

from gridsieve.plugins.copy import Copy
from gridsieve.plugins.fixing import attachments, current, digests, fixed, received, using
from gridsieve.plugins.hosts import (
    hosted,
    hosting,
    import_libraries,
    needs_fork,
    needs_fresh,
    rehearser,
    share,
    try_out,
)
from gridsieve.plugins.loading import POLICIES, START_S, load, policy
from gridsieve.plugins.named import files, has_users_code, specs
from gridsieve.plugins.view import enter

__all__ = [
    "POLICIES",
    "START_S",
    "Copy",
    "attachments",
    "current",
    "digests",
    "enter",
    "files",
    "fixed",
    "has_users_code",
    "hosted",
    "hosting",
    "import_libraries",
    "load",
    "needs_fork",
    "needs_fresh",
    "policy",
    "received",
    "rehearser",
    "share",
    "specs",
    "try_out",
    "using",
]
