"""What a run folder's files are called, and that each of them is a plain file of that folder."""

import errno
import os
from collections.abc import Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

from gridsieve.records.raw import FOLDER, LOG_NAMES, OPENED, OUTPUTS
from gridsieve.system import folders

MANIFEST = "manifest.sha256"
DRAFT = ".gathering"
TABLES = (
    # Folders of files, by island:
    *("rounds", "plant", "buses", "peaks", "own_loads", "breakers", "protection", "equipment"),
    *("claims", "arrivals", "scores"),
    # Single files:
    *("verdicts", "events", "lies", "links", "faults", "left_out"),
)
CODE = "code.zip"  # the copy of the user's files
SCENARIO = ("scenario.toml", "profile-*.parquet", CODE)
TAPE = "tape"
RECORDS = (
    *(*SCENARIO, "run.json", "keys.json", "state", TAPE),
    *(f"{name}.parquet" for name in TABLES),
)
LOGS = LOG_NAMES
TABLED = "tabled"
PART = "part.json"  # of an older release
RESUME = folders.RESUME
SECRET = "secret"  # of a run that may be resumed, until it ends
KEY_SEED = "keys.seed"  # of an older release
INJECTED = "injected.hex"  # of an older release
SPOOL, REGISTERS, LABEL = "spool", "registers.db", "label.json"  # see engine.cluster
OWN_TABLES = "tables"  # that a host makes for the run folder, until that has them
READ = "read.json"  # the disks that ``gather`` has read of a run without a verdict
GIVEN = "verdict"  # as the hosts gave it, while islands are absent
_STORE_COPIES = "[0-9]*/[0-9]*.synced", "[0-9]*/[0-9]*.early", "[0-9]*/[0-9]*.crashed"
# What a run keeps in records:
_KEPT = (
    *_STORE_COPIES,  # first, as each node has some
    LOGS,
    PART,
    SECRET,
    KEY_SEED,
    OPENED,
    OUTPUTS,
    TABLED,
    GIVEN,
    READ,
    f"{OWN_TABLES}/*/*",
    f"{OWN_TABLES}/state/*/*/store",
    "ledger",
    f"{SPOOL}/*.segment",
    f"{REGISTERS}*",
    LABEL,
    INJECTED,
    f"{folders.DRAFT}*",
)
REPORT = "report.html"
SUMMARY = "summary.json"
VERDICT = (SUMMARY, REPORT)
_READ = (*RECORDS, MANIFEST, DRAFT, FOLDER, RESUME, "summary.json", "outside.toml")
_READ_WHOLE = "store", ".json", "ledger", MANIFEST, TABLED, GIVEN  # by the ends of their names
_MOST_WHOLE_BYTES = 1 << 30


def matches(name: str, patterns: tuple[str, ...]) -> bool:
    """Whether this relative path is, or lies under, one of these entries of a run folder."""
    parts = name.split("/")
    inside = not {"", ".", ".."}.intersection(parts) and "\0" not in name
    return inside and any(fnmatchcase(parts[0], pattern) for pattern in patterns)


def has_logs(folder: Path) -> bool:
    return any(folder.glob(f"{FOLDER}/{LOGS}"))


def has_results(folder: Path) -> bool:
    """Whether it has any store, table or tape, which a new run would replace."""
    kinds = "state/*/*/store", TAPE, SUMMARY, *(f"{name}.parquet" for name in TABLES)
    return any(any(folder.glob(pattern)) for pattern in kinds)


def has_foreign_records(folder: Path) -> bool:
    """Whether ``records`` holds what no run has put there. Users have folders of that name too."""
    files = (path for path in folder.glob(f"{FOLDER}/**/*") if not path.is_dir())
    return (folder / FOLDER).is_file() or any(not any(map(one.match, _KEPT)) for one in files)


def require_plain(folder: Path, entries: tuple[str, ...] = _READ) -> None:
    """A link may lead to any file of the user's, and a device or a pipe may never end."""
    for entry in _files(folder, entries):
        if not entry.is_file(follow_symlinks=False):
            raise not_plain(Path(entry))
        with suppress(FileNotFoundError):  # its run may be going on
            if entry.name.endswith(_READ_WHOLE) and entry.stat().st_size > _MOST_WHOLE_BYTES:
                words = f"it is larger than the limit of {_MOST_WHOLE_BYTES >> 30} GiB"
                raise OSError(errno.EFBIG, words, entry.path)


def not_plain(path: Path) -> OSError:
    what = "a link" if path.is_symlink() else "no plain file"
    words = f"this is {what}, and only a run folder's own files are used. Put a copy in its place"
    return OSError(errno.EPERM, words, str(path))


def _files(folder: Path, patterns: tuple[str, ...]) -> Iterator[os.DirEntry[str]]:
    entries = []
    with suppress(OSError), os.scandir(folder) as listing:  # whoever reads it names the error
        entries = [entry for entry in listing if matches(entry.name, patterns)]
    for entry in entries:
        if entry.is_dir(follow_symlinks=False):
            yield from _files(Path(entry), ("*",))
        else:
            yield entry
