"""A tree with the copies at their originals' paths, among links to whatever lies around those.

Programs run from it, and so do plug-ins on a machine that lacks the originals.
"""

import os
import shutil
from collections.abc import Iterable, Iterator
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
                os.utime(shutil.copy(content, there), (_UNTOUCHED_S, _UNTOUCHED_S))
            else:
                there.symlink_to(inside(mirror, target))


def make_folder(mirror: Path, folder: str) -> None:
    for one in reversed([Path(folder), *Path(folder).parents]):
        there = Path(inside(mirror, str(one)))
        if there.is_symlink():
            there.unlink()
        if not there.exists():
            there.mkdir()
            with suppress(OSError):  # this machine lacks it, or may not list it
                for name in set(os.listdir(one)) - {"__pycache__"}:
                    (there / name).symlink_to(one / name)


def has_changed(mirror: Path, target: str) -> bool:
    """Whether code has written to this file in the mirror, and not through a link."""
    there = Path(inside(mirror, target))
    if not os.path.isfile(there) or not there.resolve().is_relative_to(mirror.resolve()):
        return False
    return there.stat().st_mtime != _UNTOUCHED_S


def written(mirror: Path) -> Iterator[str]:
    """The paths for which the files stand that code has made or changed in the mirror."""
    for folder, below, names in os.walk(mirror):
        below[:] = (name for name in below if name != "__pycache__")
        for there in (Path(folder, name) for name in names):
            if not there.is_symlink() and has_changed(mirror, path := original(mirror, str(there))):
                yield path


def hand_back(mirror: Path, path: str, first: bytes | None) -> None:
    """Put such a file where it was meant to be. ``first`` is what the copy had, if it had it.

    What was only added is added there too, since another run or host may have done the same.
    """
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(inside(mirror, path), "rb") as made:
        has_grown = first is not None and made.read(len(first)) == first and os.path.exists(path)
        if not has_grown:
            made.seek(0)
        with open(path, "ab" if has_grown else "wb") as users:
            shutil.copyfileobj(made, users)
