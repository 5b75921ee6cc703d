"""How a process that runs the user's code sees the user's files.

Python's ``open``, which ``import`` uses too, reads them from the copy. It writes them where they
are. So a plug-in keeps its ``__file__``, its working folder and its logs. An audit hook
hears of what goes past ``open``. See journal/one-fixed-copy.md.
"""

import gc
import io
import os
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import wraps
from importlib import import_module
from itertools import dropwhile, islice, takewhile
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from gridsieve.plugins import mirror, named, originals
from gridsieve.plugins.copy import Copy
from gridsieve.scenario.place import absolute

_plain_open = io.open
_BEFORE_OPENER = 5  # the arguments of `open` between that and the mode
_NEW_FILE_MODE = 0o666
_SPAWNS = {"subprocess.Popen", "os.system", "os.posix_spawn"}
_NATIVE = {"sqlite3.connect", "ctypes.dlsym"}
_POOLS = {"multiprocessing.popen_spawn_posix", "multiprocessing.popen_forkserver"}
_OURS = __package__  # whose own look at an original is no read
_HAS_SPAWNED = "<has started a process>"  # a mark among the locals of a call, which ends with it


class View(NamedTuple):
    copy: Copy
    seed: int  # for what a file's top level draws
    out: str  # the run's own folder, with a slash at its end
    logs: set[str]
    is_trial: bool


current: View | None = None  # of this process and its later forks
_edits: dict[str, originals.Stamp] = {}  # by path: the edited original at this process's last read
_spawners = WeakValueDictionary[int, Any]()  # by id: the objects that have started a process
os.register_at_fork(after_in_child=_edits.clear)


def enter(copy: Copy | None, seed: int, out: Path | None = None, is_trial: bool = False) -> None:
    """For good, so call it only in a process that ends with the user's code."""
    global current
    if copy is None:
        return
    if current is None:
        _replace_open()
        sys.addaudithook(_hear)
        sys.dont_write_bytecode = True  # it would be taken for that of an edited original
    folder = os.path.join(os.path.abspath(out or copy.root), "")
    current = View(copy, seed, folder, set(copy.traits.logs), is_trial)
    if copy.traits.has_numpys_generators:
        import_module("numpy.random")  # so that its seeds can be chosen before a file draws
    if copy.is_whole:
        os.chdir(copy.place(copy.homes[0]))
        sys.path[:] = map(copy.place, sys.path)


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


def _replace_open() -> None:
    """In `builtins` and `io`, and in each library that has kept it, as NumPy has."""
    ours = staticmethod(_open)  # like the built-in, it does not become a method in a class
    gc.unfreeze()  # or the search would pass over what a worker has inherited
    for holder in gc.get_referrers(_plain_open):
        if type(holder) is dict and holder is not globals() and holder is not vars(_open):
            holder.update({key: ours for key, one in holder.items() if one is _plain_open})
    gc.freeze()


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
        if copy.differs(entry) and entry.stamp and not path.endswith(".py"):
            _require_an_edit(copy, path)
        return lambda _, flags: os.open(copy.content(entry), flags)
    return None


def _require_an_edit(copy: Copy, path: str) -> None:
    """The copy must not stand in for an answer that a solver has just written for its caller."""
    now = originals.stamp(path)
    scopes = (call.f_locals for call in _calls())
    has_spawned = any(_HAS_SPAWNED in one or id(one.get("self")) in _spawners for one in scopes)
    if _edits.setdefault(path, now) != now or has_spawned:
        copy.fail(path, "it may be another process's answer")


def _calls() -> Iterator[FrameType]:
    """Those of the user's code that are under way."""

    def is_ours(frame: FrameType) -> bool:
        return str(frame.f_globals.get("__name__")).startswith("gridsieve.")

    frames = dropwhile(is_ours, (frame for frame, _ in traceback.walk_stack(sys._getframe())))
    return takewhile(lambda frame: not is_ours(frame), frames)


def _is_for_a_plug_in() -> bool:
    """gridsieve calls native functions too, and a library does as it is imported."""
    homes = [str(call.f_globals.get("__name__")) for call in _calls()]
    if "importlib._bootstrap" not in homes:
        return any(home != "ctypes" for home in homes)
    importing = islice(_calls(), homes.index("importlib._bootstrap"))
    files = (call.f_globals.get("__file__") for call in importing)
    return any(isinstance(file, str) and named.is_users(file) for file in files)


def _is_for_a_pool() -> bool:
    """multiprocessing starts an interpreter unheard, but then opens the pipe to it."""
    return any(call.f_globals.get("__name__") in _POOLS for call in islice(_calls(), 1))


def _appender(view: View) -> Callable[[str, int], int]:
    """Many loads open the same log. Only the first empties it, and trials write nothing."""

    def append(log: str, flags: int) -> int:
        if view.is_trial:
            return os.open(os.devnull, flags)
        view.copy.empty_once(os.path.realpath(log))
        return os.open(log, flags & ~os.O_TRUNC | os.O_APPEND, _NEW_FILE_MODE)

    return append


def _hear(event: str, given: tuple[Any, ...]) -> None:
    is_pipe = event == "open" and isinstance(given[0], int)
    is_spawn = event in _SPAWNS or (is_pipe and _is_for_a_pool())
    if current and (is_spawn or (event in _NATIVE and _is_for_a_plug_in())):
        current.copy.note_native_reader()
        for call in _calls() if is_spawn else ():
            call.f_locals[_HAS_SPAWNED] = True
            with suppress(TypeError):  # it is no method
                _spawners[id(call.f_locals.get("self"))] = call.f_locals.get("self")
    elif current and event == "os.rename" and (path := _users_path(current, given[1])):
        current.copy.note_output(path)
    elif current and event == "open" and sys._getframe(1).f_globals.get("__package__") != _OURS:
        if (path := _users_path(current, given[0])) and given[2] & (os.O_WRONLY | os.O_RDWR):
            current.copy.note_output(path)
        elif path and (entry := current.copy.find(path)) and current.copy.differs(entry):
            current.copy.fail(path, "a plug-in has opened the original")
