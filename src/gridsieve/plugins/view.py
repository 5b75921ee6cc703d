"""How a process that runs the user's code sees the user's files.

Python's ``open``, which ``import`` uses too, reads them from the copy. It writes them where they
are. So a plug-in keeps its ``__file__``, its working folder and its logs.
"""

import _io
import builtins
import io
import os
import sys
from collections.abc import Callable
from functools import wraps
from importlib import import_module
from pathlib import Path
from typing import Any, NamedTuple

from gridsieve.plugins import mirror, named
from gridsieve.plugins.copy import Copy
from gridsieve.scenario.place import absolute

_plain_open = io.open
_BEFORE_OPENER = 5  # the arguments of `open` between that and the mode
_NEW_FILE_MODE = 0o666


class View(NamedTuple):
    copy: Copy
    seed: int  # for what a file's top level draws
    out: str  # the run's own folder, with a slash at its end
    logs: set[str]
    is_trial: bool


current: View | None = None  # of this process and its later forks


def enter(copy: Copy | None, seed: int, out: Path | None = None, is_trial: bool = False) -> None:
    """For good, so call it only in a process that ends with the user's code."""
    global current
    if copy is None:
        return
    if current is None:
        # Like the functions that they replace, these do not become methods in a class.
        builtins.open = io.open = _io.open = staticmethod(_open)
        os.rename, os.replace = _noting(os.rename), _noting(os.replace)
        sys.dont_write_bytecode = True  # it would be taken for that of an edited original
    folder = os.path.join(os.path.abspath(out or copy.root), "")
    current = View(copy, seed, folder, set(copy.traits.logs), is_trial)
    if copy.traits.has_numpys_generators:
        import_module("numpy.random")  # so that its seeds can be chosen before a file draws
    if copy.is_whole:
        os.chdir(copy.place(copy.homes[0]))
        sys.path[:] = map(copy.place, sys.path)


def command(words: list[str]) -> list[str]:
    """A program's, as it is to be run."""
    return current.copy.command(words) if current else words


def has(file: str) -> bool:
    entry = current.copy.entry(os.path.abspath(file)) if current else None
    return entry is not None and entry.is_copied


def place(file: str) -> Path:
    """A plug-in's ``__file__``."""
    if current and (entry := current.copy.entry(os.path.abspath(file))):
        return Path(current.copy.place(entry.target))
    return Path(file).resolve()


def read(file: str) -> bytes:
    """A plug-in's text, which may be gone from its place by now."""
    entry = current.copy.find(os.path.abspath(file)) if current else None
    source = current.copy.content(entry) if current and entry and entry.is_copied else Path(file)
    return source.read_bytes()


@wraps(_plain_open)
def _open(file: Any, mode: str = "r", *more: Any, **given: Any) -> Any:
    has_opener = given.get("opener") or len(more) > _BEFORE_OPENER
    if current and not has_opener and (path := _users_path(current, file)):
        if {*"wax+"}.isdisjoint(mode):
            given["opener"] = _reader(current.copy, path)
        else:
            current.copy.note_output(path)
            if "w" in mode and os.path.realpath(path) in current.logs:
                given["opener"] = _appender(current)
    return _plain_open(file, mode, *more, **given)


def _users_path(view: View, file: object) -> str | None:
    if not isinstance(file, str | bytes | os.PathLike):
        return None
    path = os.fsdecode(file)
    path = absolute(Path(path)) if ".." in path else os.path.abspath(path)
    path = mirror.original(view.copy.mirror, path)
    is_ours = path.startswith((view.out, str(view.copy.root)))
    return path if not is_ours and named.is_users(path) else None


def _reader(copy: Copy, path: str) -> Callable[[str, int], int] | None:
    if path.endswith(".pyc") and "__pycache__" in path:
        raise FileNotFoundError(path)  # so that the source is read
    if (entry := copy.find(path)) and entry.is_copied:
        return lambda _, flags: os.open(copy.content(entry), flags)
    return None


def _appender(view: View) -> Callable[[str, int], int]:
    """Many loads open the same log. Only the first empties it, and trials write nothing."""

    def append(log: str, flags: int) -> int:
        if view.is_trial:
            return os.open(os.devnull, flags)
        view.copy.empty_once(os.path.realpath(log))
        return os.open(log, flags & ~os.O_TRUNC | os.O_APPEND, _NEW_FILE_MODE)

    return append


def _noting(move: Callable[..., None]) -> Callable[..., None]:
    @wraps(move)
    def noted(src: Any, dst: Any, **folders: Any) -> None:
        if current and not folders and (path := _users_path(current, dst)):
            current.copy.note_output(path)
        move(src, dst, **folders)

    return staticmethod(noted)
