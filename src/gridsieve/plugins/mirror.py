"""A tree with the copies at their originals' paths, among links to whatever lies around those.

Programs run from it, and so do plug-ins on a machine that lacks the originals.
"""

import os
import shutil
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from gridsieve.system import folders

_BLOCK_BYTES = 1 << 20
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


class Given(NamedTuple):
    """The beginning of a file in the mirror, which the user's own file has too."""

    size: int = 0
    crc: int = 0

    def extended(self, block: bytes) -> "Given":
        return Given(self.size + len(block), zlib.crc32(block, self.crc))


def hand_back(mirror: Path, path: str, given: Given, is_last: bool) -> Given:
    """Put such a file where it was meant to be. Until the last time, only if it has just grown.

    What was only added is added there too, since another run or host may have done the same.
    """
    with open(inside(mirror, path), "rb") as made:
        found = Given()
        while block := made.read(min(_BLOCK_BYTES, given.size - found.size)):
            found = found.extended(block)
        has_grown = found == given and (os.path.exists(path) or not given.size)
        if not has_grown:
            if not is_last:
                return given
            found = Given(made.seek(0))
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "ab" if has_grown else "wb") as users:
            while block := made.read(_BLOCK_BYTES):
                users.write(block)
                found = found.extended(block)
    if found != given:
        folders.sync_path(Path(path))
    return found


def take_back(mirror: Path, path: str, given: Given) -> None:
    """Remove a file that was handed back early, if the code that made it has removed it since."""
    with suppress(OSError):
        if not os.path.lexists(inside(mirror, path)) and os.path.getsize(path) == given.size:
            os.unlink(path)
