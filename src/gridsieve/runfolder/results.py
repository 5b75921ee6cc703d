"""The verdict and the report of a run folder. Nothing else replaces or removes them.

Either can be made again only while the folder has every row that it was made of. Otherwise the old
one is the only copy, and is kept under another name.
"""

from itertools import count
from pathlib import Path
from typing import Literal

from gridsieve.records.info import RunInfo, saved_info
from gridsieve.runfolder import manifest
from gridsieve.system import folders

_Label = Literal["before-damage", "before-thinning", "with-all-islands"]


def read(path: Path) -> bytes | None:
    """None if there is none. A link is no result of this folder's."""
    return path.read_bytes() if path.is_file() and not path.is_symlink() else None


def publish(
    path: Path,
    content: bytes | None,
    *,
    damaged: bool = False,
    covers_old: bool = False,
    info: RunInfo | None = None,
    sync: bool = True,
) -> list[Path]:
    """Give a result this content, or remove it. Returns where the old one is, if it was kept.

    The caller may know that the records are ``damaged``, that the new verdict ``covers_old``, or
    the ``info`` that the folder is about to get.
    """
    if (old := read(path)) == content:
        return []
    kept = []
    if old and (label := _shortfall(path.parent, damaged, covers_old, info)):
        kept.append(_keep(path, old, label, sync))
    if content is None:
        path.unlink(missing_ok=True)
    else:
        folders.replace(path, content, sync=sync)
    return kept


def _shortfall(
    folder: Path, damaged: bool, covers_old: bool, info: RunInfo | None
) -> _Label | None:
    info = info or saved_info(folder)
    if damaged or not info or (manifest.problems(folder) and not manifest.is_outdated(folder)):
        return "before-damage"
    if covers_old:
        return None
    if info.thinned:
        return "before-thinning"
    return "with-all-islands" if info.absent else None


def _keep(path: Path, old: bytes, label: _Label, sync: bool) -> Path:
    """Under the first name that is free, or has this content already."""
    numbers, kept = count(2), path.with_stem(f"{path.stem}-{label}")
    while read(kept) != old and not folders.publish(kept, old, sync=sync):
        kept = path.with_stem(f"{path.stem}-{label}-{next(numbers)}")
    return kept
