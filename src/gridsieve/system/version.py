"""Which program this is, for those who must run the same one."""

import hashlib
from functools import cache
from pathlib import Path

__version__ = "0.5.0"


@cache
def build() -> str:
    """The version and a digest of the sources, because two commits may share a version."""
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parents[1].rglob("*")):
        if path.suffix in (".py", ".c"):
            digest.update(path.read_bytes())
    return f"{__version__}+{digest.hexdigest()[:12]}"
