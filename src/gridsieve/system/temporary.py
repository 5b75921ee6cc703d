"""Folders that nobody has to name."""

import atexit
import os
import shutil
import tempfile
from pathlib import Path

_root: str | None = None


def folder(given: str | Path | None) -> Path:
    """The folder that was asked for, or else a new one that lasts until Python exits."""
    if given is not None:
        return Path(given).expanduser()
    return Path(tempfile.mkdtemp(prefix="run-", dir=root()))


def root() -> str:
    global _root
    if _root is None:
        _root = tempfile.mkdtemp(prefix="gridsieve-")
        atexit.register(_remove, _root, os.getpid())
    return _root


def take_root(path: str) -> None:
    """Make such folders last as long as the process that this one works for."""
    global _root
    _root = path


def _remove(path: str, maker: int) -> None:
    if os.getpid() == maker:  # and no fork of it
        shutil.rmtree(path, ignore_errors=True)
