"""Seeing which files Python code opens or runs. Native libraries open theirs unseen."""

import os
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from types import CodeType

Watcher = Callable[[str, bool], object]

_add_hook = cache(sys.addaudithook)  # which cannot be undone
_watchers: list[Watcher] = []


def watch(*watchers: Watcher) -> None:
    """Only these hear, in later forks too, of each absolute path and whether it is for output."""
    _watchers[:] = watchers
    if watchers:
        _add_hook(_hear)


def watch_code(see: Callable[[str], object]) -> None:
    """For good, tell the path of each file whose code is run, with or without an import."""

    def hear(event: str, given: tuple[object, ...]) -> None:
        if event == "exec" and isinstance(code := given[0], CodeType):
            with suppress(OSError, ValueError):
                see(os.path.abspath(code.co_filename))

    _add_hook(hear)


def _hear(event: str, given: tuple[object, ...]) -> None:
    for watcher in _watchers if event == "open" else ():
        path, _, flags = given
        if isinstance(path, str | bytes | os.PathLike) and isinstance(flags, int):
            is_output = bool(flags & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL))
            with suppress(OSError, ValueError):  # the caller's own affair
                watcher(os.path.abspath(os.fsdecode(path)), is_output)
