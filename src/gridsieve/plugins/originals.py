"""The user's own files, as they are now. Nothing here counts as a read of one."""

import hashlib
import io
import os
from contextlib import suppress
from functools import lru_cache

MISSING = "missing"  # in place of a digest

Stamp = tuple[int, ...]


def opened(path: str) -> io.BufferedReader:
    with suppress(PermissionError):  # only its owner may leave its time of access alone
        return io.BufferedReader(io.FileIO(os.open(path, os.O_RDONLY | os.O_NOATIME)))
    return io.BufferedReader(io.FileIO(path))


def digest_of(path: str) -> str:
    return _digest_at(path, stamp(path)) if is_readable(path) else MISSING


@lru_cache(4096)
def _digest_at(path: str, stamp: Stamp) -> str:
    with opened(path) as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def is_readable(path: str) -> bool:
    """A program need only be executable."""
    return os.path.isfile(path) and os.access(path, os.R_OK)


def stamp(path: str) -> Stamp:
    with suppress(OSError):
        found = os.stat(path)
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return ()


def may_have_been_read(path: str) -> bool:
    """By anybody, since it was last written."""
    with suppress(OSError):
        found = os.stat(path)
        return found.st_atime_ns > found.st_mtime_ns or os.statvfs(path).f_flag & os.ST_NOATIME > 0
    return False
