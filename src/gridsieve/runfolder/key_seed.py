"""The seed of a live run's signing keys, which its replay needs.

Whoever has it can sign as any controller, and folders are passed on. So it is in no folder, log or
store, but with the user who made the run. See journal/where-the-keys-seed-is-kept.md.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

from gridsieve.system import folders

PURPOSE = "keys"  # for which it is derived from the secret


def keep(run: str, seed: bytes) -> None:
    """``run`` is as in run.json. A run does not depend on a home folder that can be written."""
    if seed and not kept(run):
        with suppress(OSError, RuntimeError):
            _path(run).parent.mkdir(0o700, parents=True, exist_ok=True)
            folders.replace(_path(run), seed, mode=0o600)


def kept(run: str) -> bytes:
    """Empty if this user has not made that run here."""
    with suppress(OSError, RuntimeError):
        return _path(run).read_bytes()
    return b""


def _path(run: str) -> Path:
    state = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state"
    return Path(state, "gridsieve/keys", hashlib.sha256(run.encode()).hexdigest()[:32])
