"""A tree with the copies at their originals' paths, among links to whatever lies around those.

Code runs from it only where the originals will not do: once a program has been edited, and on a
machine that has other files.
"""

import io
import os
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

_UNTOUCHED_S = 1_000_000_000  # the date of each copy, by which a write shows


def inside(mirror: Path, path: str) -> str:
    return f"{mirror}{path}"


def original(mirror: Path, path: str) -> str:
    return path.removeprefix(str(mirror))


def fill(mirror: Path, files: Iterable[tuple[str, str, Path]]) -> None:
    """Each file has its path, the target that links lead to from there, and its content."""
    for path, target, content in files:
        for one in dict.fromkeys([target, path]):
            make_folder(mirror, os.path.dirname(one))
            there = Path(inside(mirror, one))
            if there.is_symlink() and not there.readlink().is_relative_to(mirror):
                there.unlink()
            if os.path.lexists(there):
                continue
            if one == target:
                with io.BufferedWriter(io.FileIO(there, "x")) as file:  # unseen by the view
                    file.write(content.read_bytes())
                shutil.copymode(content, there)
                os.utime(there, (_UNTOUCHED_S, _UNTOUCHED_S))
            else:
                there.symlink_to(inside(mirror, target))


def make_folder(mirror: Path, folder: str) -> None:
    for one in reversed([Path(folder), *Path(folder).parents]):
        there = Path(inside(mirror, str(one)))
        if there.is_symlink():
            there.unlink()
        there.mkdir(exist_ok=True)
        with suppress(OSError):  # this machine lacks it, or may not list it
            for name in set(os.listdir(one)) - {"__pycache__", *os.listdir(there)}:
                (there / name).symlink_to(one / name)


def written(mirror: Path) -> list[Path]:
    """The files that code has made or changed there, and not through a link."""
    walk = (one for one in os.walk(mirror) if "__pycache__" not in one[0])
    files = (Path(folder, name) for folder, _, names in walk for name in names)
    return [one for one in files if not one.is_symlink() and one.stat().st_mtime != _UNTOUCHED_S]
