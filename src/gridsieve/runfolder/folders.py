"""Take a folder or a file for output, without ever writing over somebody's results."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gridsieve.errors import InputError

DRAFT = ".draft-"


def publish(path: Path, content: bytes) -> bool:
    """Make the file appear whole or not at all. False if another one is there already."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=DRAFT) as draft:
        draft.write(content)
        draft.flush()
        os.fchmod(draft.fileno(), path.parent.stat().st_mode & 0o666)
        try:
            os.link(draft.name, path)
        except FileExistsError:
            return False
    return True


def write_new(path: Path, text: str) -> None:
    """Write a file that must not exist yet."""
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("x", encoding="utf-8") as file:
            file.write(text)
    except OSError as error:
        raise InputError(f"{path}: cannot write a new file here: {error.strerror}") from error


@contextmanager
def claim(mark: Path, text: str, *, shared: bool = False) -> Iterator[None]:
    """Make the folder of ``mark`` ours by putting that file into it.

    The folder must be new or empty. A ``shared`` one may hold anything but a different mark.
    If the block turns the input down before it has written anything, no trace is left.
    """
    folder = mark.parent
    try:
        created = [path for path in (folder, *folder.parents) if not path.exists()]
        folder.mkdir(parents=True, exist_ok=True)
        first = (shared or not _contents(folder)) and publish(mark, text.encode())
        joined = shared and mark.read_bytes() == text.encode()
    except OSError as error:
        raise InputError(f"{folder}: cannot use this as a folder: {error.strerror}") from error
    if not (first or joined):
        raise taken(folder)
    try:
        yield
    except InputError:
        if first and _contents(folder) == [mark.name]:
            mark.unlink()
            with suppress(OSError):  # somebody else has begun to use a parent
                for path in created:
                    path.rmdir()
        raise


def taken(folder: Path) -> InputError:
    return InputError(
        f"{folder}: this folder is not empty, and results are never overwritten. "
        "Name a new one, or remove it."
    )


def _contents(folder: Path) -> list[str]:
    return [name for name in os.listdir(folder) if not name.startswith(DRAFT)]
