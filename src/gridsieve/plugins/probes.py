"""Trial loads of a plug-in's file, in processes that then end, to see what it leaves behind."""

import gc
import os
import random
import re
import stat
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from typing import Any

from gridsieve.errors import InputError
from gridsieve.plugins import imports
from gridsieve.plugins.loading import START_S, load
from gridsieve.system import kernel
from gridsieve.system.children import Ended, Helper

_ALLOCATOR_THREAD = b"jemalloc_bg_thd\n"  # importing PyArrow, or pandas, starts one
_GENERATORS = "Random", "RandomState", "Generator"
_ARROWS_READERS = {"pyarrow.parquet", "pyarrow.csv", "pyarrow.feather"}


def is_generated(file: str | Path, began: float) -> bool:
    """Whether it has been written since a trial load began."""
    return os.path.isfile(file) and began < os.path.getmtime(file) < time.time()


def being_read() -> list[str]:
    read = (os.readlink(f"/proc/self/fd/{one}") for one in kernel.read_files())
    return [file for file in read if not file.startswith(("/proc/", "/sys/"))]


def locked() -> set[int]:
    """The descriptors with an exclusive lock, for which a second load may wait without end."""
    infos = {one: Path(f"/proc/self/fdinfo/{one}").read_text() for one in kernel.open_files()}
    return {one for one, info in infos.items() if re.search(r"lock:.* WRITE ", info)}


def emptied() -> set[int]:
    """The descriptors of files in mode "w", in which two loads would overwrite each other."""
    modes = kernel.open_files().items()
    return {one for one, mode in modes if mode & (os.O_WRONLY | os.O_APPEND) == os.O_WRONLY}


def loads_again(spec: str) -> bool:
    with Helper(be_silent) as helper, suppress(InputError, Ended):
        helper.call(survives_a_fork, spec)
        return True
    return False


def be_silent() -> None:
    """The real run will print all that again."""
    for name, descriptor in (("stdout", 1), ("stderr", 2)):
        os.dup2(null := os.open(os.devnull, os.O_WRONLY), descriptor)
        setattr(sys, name, os.fdopen(null, "w"))


def survives_a_fork(spec: str, is_live: bool = False) -> bool:
    """Load it. Forks would share their place in the files that it reads, and lack its threads."""
    before = _held(is_live)
    load(spec, object)
    gc.collect()
    return _held(is_live) <= before


def are_seeded(spec: str, draws: list[object]) -> bool:
    """Forks would all repeat the draws of a generator that is not."""
    if not draws:
        return True
    with Helper(be_silent) as helper:
        return helper.call(first_draws, spec, timeout_s=START_S) == draws


def first_draws(spec: str) -> list[object] | None:
    """Load it, in a process that then ends, and draw from each generator among its globals.

    None if each run must load it in any case. A fork would lose a seed that it gives ``random``.
    """
    seed, calls = random.seed, []

    def noted(*given: Any, **named: Any) -> None:
        calls.append(given)
        seed(*given, **named)

    random.seed = noted
    inherited = kernel.open_descriptors()
    if not survives_a_fork(spec) or locked() - inherited:
        return None
    if emptied() - inherited:
        return []  # each load would empty that log, which matters more than its draws
    makers: list[Any] = [one for one in _globals(spec) if type(one).__name__ in _GENERATORS]
    return None if calls else [one.random() for one in makers if "random" in type(one).__module__]


def modules_in(spec: str, stated: dict[str, Path]) -> dict[str, Path]:
    """The local modules that a loaded file has got besides those."""
    modules = [vars(one) for one in _globals(spec) if type(one) is ModuleType]
    found = {one["__name__"]: one.get("__file__") for one in modules}
    local = (name for name in found if name not in stated and imports.is_local(name, found[name]))
    return {name: Path(str(found[name])).absolute() for name in local}


def _globals(spec: str) -> list[object]:
    return list(getattr(sys.modules.get(load(spec, object).__module__), "__dict__", {}).values())


def _held(is_live: bool) -> set[Path]:
    """Forks can all write to one log, and an allocator looks after its own threads.

    A live worker also opens anew the files that are only read. PyArrow's readers start their
    threads again, which cannot be told from other native ones that have no name.
    """
    held, harmless = {Path.cwd()}, {_ALLOCATOR_THREAD}
    if is_live and not _ARROWS_READERS.isdisjoint(sys.modules):
        harmless.add(Path("/proc/self/comm").read_bytes())
    reopened = kernel.read_files() if is_live else []
    pythons = {thread.native_id for thread in threading.enumerate()}
    for entry in [*Path("/proc/self/fd").iterdir(), *Path("/proc/self/task").iterdir()]:
        with suppress(OSError):  # it has just been closed, or has ended
            if entry.is_symlink():
                matters = entry.lstat().st_mode & stat.S_IRUSR and int(entry.name) not in reopened
            else:
                name = (entry / "comm").read_bytes()
                matters = int(entry.name) in pythons or name not in harmless
            if matters:
                held.add(entry)
    return held
