"""The manifest: a digest of each file that a run wrote, as ``sha256sum --check`` reads it.

It is written last, so a folder that has one is finished. Its last line is the digest of the
lines before it, so that damage to the manifest is not blamed on another file.
"""

import hashlib
import os
import re
import shlex
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import accumulate
from operator import eq
from pathlib import Path
from typing import TypeVar

from gridsieve.errors import InputError
from gridsieve.legacy.folders import is_format_1
from gridsieve.records.info import saved_info
from gridsieve.runfolder import names
from gridsieve.runfolder.damage import Damage
from gridsieve.system import folders

FILE_NAME = names.MANIFEST
TABLES = names.TABLES

_GAP = "  "
_DIGEST = re.compile("[0-9a-f]{64}")
_LARGE_BYTES = 1 << 20
_THREADS = 8

T = TypeVar("T")


def table_files(table: Path) -> list[Path]:
    """A table's files. Like PyArrow, it leaves out whatever starts with a dot or a bar.

    It also leaves out what is no Parquet file, such as a file manager's ``Thumbs.db``.
    """
    if not table.is_dir():
        return [table]
    shown = sorted(path for path in table.iterdir() if not path.name.startswith((".", "_")))
    return [file for path in shown for file in table_files(path) if file.suffix == ".parquet"]


def scenario_files(folder: Path) -> list[Path]:
    return [
        folder / "scenario.toml",
        *sorted(folder.glob("profile-*.parquet")),
        *folder.glob(names.CODE),
    ]


def write(folder: Path, lost: Mapping[str, str] = {}, *, sync: bool = True) -> None:
    """Vouch for the records as they are now. With ``sync``, they reach the disk before it does.

    ``lost`` has the digests of files that lie elsewhere or are gone, which commands then name.
    """
    files = list(_records(folder))
    if sync:
        folders.sync_all(folder, with_folders(files))
    digests = _each(lambda name: digest_of(folder / name), folder, files)
    lines = sorted((dict(zip(files, digests, strict=True)) | dict(lost)).items())
    body = "".join(f"{digest}{_GAP}{name}\n" for name, digest in lines)
    folders.replace(folder / FILE_NAME, _sealed(os.fsencode(body)), sync=sync)


def with_folders(files: Iterable[str]) -> set[str]:
    """These names, and those of the folders that they lie in."""
    found = {"."}
    for name in files:
        found.update(accumulate(name.split("/"), "{}/{}".format))
    return found


def problems(folder: Path) -> list[str]:
    """The folder's ``damage`` in sentences."""
    return [one.words for one in damage(folder)]


def damage(folder: Path, entries: tuple[str, ...] = names.RECORDS) -> list[Damage]:
    """Each file in these entries that is not as the run wrote it. Format 1 has nothing to check.

    Every reader of a run folder begins here, so a folder that is not safe to read is refused.
    """
    folders.require_utf8(folder)
    names.require_plain(folder)
    try:
        text = (folder / FILE_NAME).read_bytes()
    except FileNotFoundError:
        return [] if is_format_1(folder) else [Damage(FILE_NAME, _unfinished(folder))]
    except OSError as error:
        return [Damage.of(FILE_NAME, f"cannot be read: {error.strerror}")]
    if _is_damaged(text):
        return [Damage.of(FILE_NAME, "is damaged")]
    digests = {name: own for name, own in _parse(text).items() if names.matches(name, entries)}
    found = [*differences(folder, digests).values()] + [
        Damage.of(name, "was not written by the run")
        for name in _records(folder)
        if name not in digests and names.matches(name, entries)
    ]
    others = [one for one in found if not one.lies_in("state")]
    if len(others) < len(found) and is_outdated(folder):
        return [Damage(FILE_NAME, _unfinished(folder, "outdated")), *others]
    return found


def require_rows(folder: Path, island: str | None = None) -> None:
    """Refuse a folder that lacks the long tables of this island, or of any."""
    info = saved_info(folder)
    for name in (name for name in (info.absent if info else []) if island in (None, name)):
        raise InputError(
            f"{folder}: it lacks the long tables of {name}. `gridsieve gather` adds them"
        )


def is_outdated(folder: Path) -> bool:
    """Whether the folder's host has rejoined since it was gathered, and so has written stores."""
    from gridsieve.legacy.hostlogs.segment import with_rounds  # these load Arrow
    from gridsieve.records import log

    info = saved_info(folder)
    known = {span[:2] for span in info.segments} if info else set()
    return bool(known) and any(
        span[:2] not in known for span in with_rounds(log.index([folder]).spans())
    )


def listed(folder: Path) -> dict[str, str]:
    """The digests by file. A manifest that is missing or damaged vouches for none."""
    with suppress(FileNotFoundError):
        text = (folder / FILE_NAME).read_bytes()
        return {} if _is_damaged(text) else _parse(text)
    return {}


def as_sealed(folder: Path) -> dict[str, str]:
    """``listed``; or if the manifest is damaged, what it or ``run.json`` still show of the stores.

    No log may have those. A changed file has a wholly other digest, unlike a line that was hit.
    """
    digests, path = listed(folder), folder / FILE_NAME
    if digests or (not path.exists() and (folder / names.DRAFT / FILE_NAME).exists()):
        return digests
    lines = _parse(path.read_bytes() if path.exists() else b"")
    lines = {name: line for name, line in lines.items() if (folder / name).is_file()}
    lines |= info.stores if (info := saved_info(folder)) else {}
    for name, line in lines.items():
        if names.matches(name, ("state",)) and _DIGEST.fullmatch(line):
            own = digest_of(folder / name) if (folder / name).is_file() else ""
            digests[name] = own if 2 * sum(map(eq, own, line)) > len(own) else line
    return digests


def differences(folder: Path, digests: Mapping[str, str]) -> dict[str, Damage]:
    """By file, what is wrong with those that do not have these digests."""
    found = _each(lambda name: _problem(folder, name, digests[name]), folder, list(digests))
    return {name: problem for name, problem in zip(digests, found, strict=True) if problem}


def is_as_sealed(folder: Path, name: str) -> bool:
    """False only if the manifest shows that this file is not."""
    digest = listed(folder).get(name)
    return digest is None or _problem(folder, name, digest) is None


def _is_damaged(text: bytes) -> bool:
    body = text[: -len(_sealed(b""))]
    return _sealed(body) != text or len(_parse(text)) != body.count(b"\n")


def _parse(text: bytes) -> dict[str, str]:
    """A line that names anything but a record of this folder is left out."""
    lines = (line.partition(_GAP) for line in os.fsdecode(text).split("\n"))
    return {name: digest for digest, _, name in lines if names.matches(name, names.RECORDS)}


def can_be_gathered(folder: Path) -> bool:
    return any(folder.glob("records/*.log")) or (folder / names.DRAFT / FILE_NAME).exists()


def _unfinished(folder: Path, flaw: str = "missing") -> str:
    if folders.is_running(folder):
        return "the run is still going on, and has no tables until it ends"
    if can_be_gathered(folder):
        command = shlex.join(["gridsieve", "gather", os.path.abspath(folder)])
        advice = "To finish its folder"
        if (folder / names.RESUME).exists():
            advice = "To go on with it, repeat its command with --resume. To end it for good"
        return f"{FILE_NAME} is {flaw}: the run was cut short. {advice}: {command}"
    return f"{FILE_NAME} is missing"


def _problem(folder: Path, name: str, digest: str) -> Damage | None:
    try:
        same = digest_of(folder / name) == digest
    except FileNotFoundError:
        return Damage.of(name, "is missing")
    except OSError as error:
        return Damage.of(name, f"cannot be read: {error.strerror}")
    return None if same else Damage.of(name, "is damaged: it is not as the run wrote it")


def _records(folder: Path) -> Iterator[str]:
    """The files that a verdict rests on. Those that are made from it are left out."""
    tables = (file for name in TABLES for file in table_files(folder / f"{name}.parquet"))
    documents = (*scenario_files(folder), folder / "run.json", folder / "keys.json")
    others = sorted([*folder.glob("state/*/*/store"), *folder.glob(f"{names.TAPE}/[0-9]*.tape")])
    for path in (*documents, *tables, *others):
        if path.exists():
            yield str(path.relative_to(folder))


def digest_of(path: Path) -> str:
    with folders.naming(path), path.open("rb", buffering=0) as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _sealed(body: bytes) -> bytes:
    return body + f"# {hashlib.sha256(body).hexdigest()}\n".encode()


def _each(function: Callable[[str], T], folder: Path, files: list[str]) -> list[T]:
    """Large files go to threads. On small ones, threads only wait for each other."""
    with ThreadPoolExecutor(_THREADS) as pool:
        large = {name: pool.submit(function, name) for name in files if _is_large(folder / name)}
        return [large[name].result() if name in large else function(name) for name in files]


def _is_large(path: Path) -> bool:
    return os.path.isfile(path) and os.path.getsize(path) > _LARGE_BYTES
