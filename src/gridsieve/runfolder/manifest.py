"""The manifest: a digest of each file that a run wrote, as ``sha256sum --check`` reads it.

It is written last, so a folder that has one is finished. Its last line is the digest of the
lines before it, so that damage to the manifest is not blamed on another file.
"""

import hashlib
import os
import shlex
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from gridsieve.runfolder import folders

FILE_NAME = "manifest.sha256"
TABLES = (
    *("rounds", "plant", "buses", "claims", "scores"),  # folders of files, by island
    *("verdicts", "events", "lies", "links", "faults", "left_out"),
)

_GAP = "  "
_LARGE_BYTES = 1 << 20
_THREADS = 8

T = TypeVar("T")


def table_files(table: Path) -> list[Path]:
    """A table's files. Like PyArrow, it leaves out whatever starts with a dot or a bar."""
    if not table.is_dir():
        return [table]
    shown = sorted(path for path in table.iterdir() if not path.name.startswith((".", "_")))
    return [file for path in shown for file in table_files(path)]


def scenario_files(folder: Path) -> list[Path]:
    return [folder / "scenario.toml", *sorted(folder.glob("profile-*.parquet"))]


def write(folder: Path, *, sync: bool = True) -> None:
    """Vouch for the records as they are now. With ``sync``, they reach the disk before it does."""
    names = list(_records(folder))
    if sync:
        holders = dict.fromkeys(str(up) for name in names for up in Path(name).parents)
        with ThreadPoolExecutor(_THREADS) as pool:  # syncs that wait together share a commit
            list(pool.map(folders.sync_path, (folder / name for name in (*names, *holders))))
    digests = _each(lambda name: _digest(folder / name), folder, names)
    body = "".join(f"{digest}{_GAP}{name}\n" for digest, name in zip(digests, names, strict=True))
    folders.replace(folder / FILE_NAME, _sealed(os.fsencode(body)), sync=sync)


def problems(folder: Path) -> list[str]:
    """A sentence for each file that is not as the run wrote it. Format 1 has nothing to check."""
    try:
        text = (folder / FILE_NAME).read_bytes()
    except FileNotFoundError:
        return [] if is_format_1(folder) else [_unfinished(folder)]
    except OSError as error:
        return [f"{FILE_NAME} cannot be read: {error.strerror}"]
    body = text[: -len(_sealed(b""))]
    if _sealed(body) != text:
        return [f"{FILE_NAME} is damaged"]
    lines = (line.partition(_GAP) for line in os.fsdecode(body).split("\n")[:-1])
    listed = {name: digest for digest, _, name in lines}
    found = _each(lambda name: _problem(folder, name, listed[name]), folder, list(listed))
    foreign = [name for name in _records(folder) if name not in listed]
    return [*filter(None, found), *(f"{name} was not written by the run" for name in foreign)]


def is_format_1(folder: Path) -> bool:
    with suppress(OSError, ValueError):
        return msgspec.json.decode((folder / "run.json").read_bytes(), type=dict).get("format") == 1
    return False


def _unfinished(folder: Path) -> str:
    if folders.is_running(folder):
        return "the run is still going on, and has no tables until it ends"
    if any(folder.glob("records/*.log")):
        command = shlex.join(["gridsieve", "gather", os.path.abspath(folder)])
        return f"{FILE_NAME} is missing: the run was cut short. To finish its folder: {command}"
    return f"{FILE_NAME} is missing"


def _problem(folder: Path, name: str, digest: str) -> str | None:
    try:
        same = _digest(folder / name) == digest
    except FileNotFoundError:
        return f"{name} is missing"
    except OSError as error:
        return f"{name} cannot be read: {error.strerror}"
    return None if same else f"{name} is damaged: it is not as the run wrote it"


def _records(folder: Path) -> Iterator[str]:
    """The files that a verdict rests on. Those that are made from it are left out."""
    tables = (file for name in TABLES for file in table_files(folder / f"{name}.parquet"))
    documents = (*scenario_files(folder), folder / "run.json", folder / "keys.json")
    for path in (*documents, *tables, *sorted(folder.glob("state/*/*/store"))):
        if path.exists():
            yield str(path.relative_to(folder))


def _digest(path: Path) -> str:
    with folders.naming(path), path.open("rb", buffering=0) as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _sealed(body: bytes) -> bytes:
    return body + f"# {hashlib.sha256(body).hexdigest()}\n".encode()


def _each(function: Callable[[str], T], folder: Path, names: list[str]) -> list[T]:
    """Large files go to threads. On small ones, threads only wait for each other."""
    with ThreadPoolExecutor(_THREADS) as pool:
        large = {name: pool.submit(function, name) for name in names if _is_large(folder / name)}
        return [large[name].result() if name in large else function(name) for name in names]


def _is_large(path: Path) -> bool:
    return os.path.isfile(path) and os.path.getsize(path) > _LARGE_BYTES
