"""A trial load of a plug-in's file, in a process that then ends, to see what it leaves behind."""

import gc
import os
import re
import stat
import sys
import threading
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from gridsieve.plugins import claims, named, view
from gridsieve.plugins.claims import Claim
from gridsieve.plugins.copy import Copy
from gridsieve.plugins.loading import load
from gridsieve.system import kernel

_ALLOCATOR_THREAD = b"jemalloc_bg_thd\n"  # importing PyArrow, or pandas, starts one
_ARROWS_READERS = {"pyarrow.parquet", "pyarrow.csv", "pyarrow.feather"}


class Load(NamedTuple):
    survives_a_fork: bool  # it has left no thread, and nothing open whose place forks would share
    has_pythons_threads: bool
    locks: set[Claim]  # for which a second load may wait without end
    claims: set[Claim]  # the locks and addresses that it has taken through Python
    logs: list[str]  # which it has emptied, and keeps open
    modules: dict[str, str]  # the file of each that it has imported, by name
    environment: dict[str, str]  # what it has set
    has_numpys_generators: bool


def begin(copy: Copy | None, seed: int) -> None:
    """The real run will print all that again."""
    for name, descriptor in (("stdout", 1), ("stderr", 2)):
        os.dup2(null := os.open(os.devnull, os.O_WRONLY), descriptor)
        setattr(sys, name, os.fdopen(null, "w"))
    view.enter(copy, seed, is_trial=True)


def observe(spec: str) -> Load:
    files, threads = kernel.open_descriptors(), set(os.listdir("/proc/self/task"))
    modules, environment = set(sys.modules), dict(os.environ)
    pythons, claimed = threading.active_count(), claims.watch()
    load(spec, object)
    gc.collect()
    opened = kernel.open_descriptors() - files
    modes = {one: mode for one, mode in kernel.open_files().items() if one in opened}
    emptied = (one for one in modes if modes[one] & (os.O_WRONLY | os.O_APPEND) == os.O_WRONLY)
    new = {name: one for name, one in list(sys.modules.items()) if name not in modules}
    origins = {name: getattr(one, "__dict__", {}).get("__file__") for name, one in new.items()}
    started = set(os.listdir("/proc/self/task")) - threads
    locks: set[Claim] = {claims.of_file(one) for one in modes if _is_locked(one)}
    return Load(
        not any(map(_is_shared, opened)) and all(map(_restarts_itself, started)),
        threading.active_count() > pythons,
        locks,
        {one for one in claimed if one in locks or isinstance(one, claims.Address)},
        [str(_proc(f"fd/{one}").readlink()) for one in emptied],
        {name: file for name, file in origins.items() if isinstance(file, str)},
        dict(os.environ.items() - environment.items()),
        "numpy.random" in sys.modules,
    )


def libraries(found: Load) -> dict[str, str]:
    """Those that later loads may share. If it has left a thread, any of them may own that."""
    modules = found.modules.items() if found.survives_a_fork else ()
    root = str(Path(__file__).parents[1])
    return {
        name: file
        for name, file in modules
        if not (named.is_users(file) or name.startswith("gridsieve_") or file.startswith(root))
    }


def _is_locked(descriptor: int) -> bool:
    return bool(re.search(r"lock:.* WRITE ", _proc(f"fdinfo/{descriptor}").read_text()))


def _is_shared(descriptor: int) -> bool:
    """Forks can all write to one log, and each opens anew the files that are only read."""
    is_readable = _proc(f"fd/{descriptor}").lstat().st_mode & stat.S_IRUSR
    return bool(is_readable) and descriptor not in kernel.read_files()


def _restarts_itself(thread: str) -> bool:
    """PyArrow's readers do, whose threads cannot be told from other native ones without a name."""
    harmless = {_ALLOCATOR_THREAD}
    if not _ARROWS_READERS.isdisjoint(sys.modules):
        harmless.add(_proc("comm").read_bytes())
    with suppress(OSError):  # it has just ended
        is_pythons = int(thread) in {one.native_id for one in threading.enumerate()}
        return not is_pythons and _proc(f"task/{thread}/comm").read_bytes() in harmless
    return True


def _proc(name: str) -> Path:
    return Path("/proc/self", name)
