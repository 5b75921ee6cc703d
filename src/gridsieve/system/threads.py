"""The threads of numerical libraries. A worker computes little at a time, and needs only one."""

import ctypes
import os
import re
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

ONE = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}  # for libraries that are yet to load

_OMP_PAUSE_SOFT = 1
_OPENMP = re.compile(r"/lib[gi]?omp5?(-\w+)?\.so[.\d]*$")
_OPENBLAS = re.compile(r"/lib\w*openblas[^/]*\.so[.\d]*$")


def pause_openmp() -> None:
    """Before a fork, whose child would wait forever for its parent's OpenMP threads."""
    for library in _loaded("omp", _OPENMP):
        if hasattr(library, "omp_pause_resource_all"):
            library.omp_pause_resource_all(_OMP_PAUSE_SOFT)


def limit_openmp() -> None:
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    for library in _loaded("omp", _OPENMP):
        library.omp_set_num_threads(1)


def limit_openblas() -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    for set_count, _ in _threaded_openblas():
        set_count(1)


@contextmanager
def one_openblas_thread() -> Iterator[None]:
    """For forks to inherit. A fork that sets the count itself first starts all of the threads."""
    with ExitStack() as exits:
        for set_count, count in _threaded_openblas():
            exits.callback(set_count, count)
            set_count(1)
        yield


def _threaded_openblas() -> Iterator[tuple[Callable[[int], object], int]]:
    """NumPy and SciPy each bring a copy of it, with a prefix and a suffix to its names."""
    names = [f"{a}openblas_%s_num_threads{z}" for a in ("", "scipy_") for z in ("", "64_")]
    for library in _loaded("openblas", _OPENBLAS):
        for name in (name for name in names if hasattr(library, name % "set")):
            if (count := library[name % "get"]()) > 1:
                yield library[name % "set"], count


def _loaded(word: str, file: re.Pattern[str]) -> list[ctypes.CDLL]:
    maps = os.fsdecode(Path("/proc/self/maps").read_bytes())
    lines = (line for line in maps.splitlines() if word in line and file.search(line))
    return [ctypes.CDLL(path) for path in {line[line.index("/") :] for line in lines}]
