"""Seeing which files Python code opens. Native libraries open theirs unseen."""

import os
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from types import FrameType

from gridsieve.plugins.loading import MODULE

Watcher = Callable[[str, bool], object]  # gets the absolute path, and whether that is for output

_watchers: list[Watcher] = []


def watch(watcher: Watcher | None) -> None:
    """In this process and its later forks, in place of any other."""
    _watchers[:] = [watcher] if watcher else []
    if watcher:
        _listen()


def is_by_a_plug_in() -> bool:
    """Whether a plug-in's file is among the callers, and no import lies between."""
    frame: FrameType | None = sys._getframe()
    while frame and "importlib._bootstrap" not in frame.f_code.co_filename:
        if str(frame.f_globals.get("__name__")).startswith(MODULE):
            return True
        frame = frame.f_back
    return False


@cache
def _listen() -> None:
    sys.addaudithook(_hear)  # which cannot be undone


def _hear(event: str, given: tuple[object, ...]) -> None:
    if event == "open" and _watchers:
        path, _, flags = given
        if isinstance(path, str | bytes | os.PathLike) and isinstance(flags, int):
            is_output = bool(flags & (os.O_WRONLY | os.O_APPEND | os.O_TRUNC | os.O_EXCL))
            with suppress(OSError, ValueError):  # the caller's own affair
                _watchers[0](os.path.abspath(os.fsdecode(path)), is_output)
