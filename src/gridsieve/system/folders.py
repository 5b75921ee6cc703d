"""Take a folder or a file for output, never write over somebody's results, and sync what is kept.

An ``OSError`` from here names its path.
"""

import errno
import fcntl
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import count
from pathlib import Path
from random import SystemRandom
from struct import Struct
from threading import Event, Thread

from gridsieve.errors import InputError

DRAFT = ".draft-"
RESUME = "resume.json"  # in the folder of a run that can go on
_SYNCS = 32
_ANYBODY = 0o666  # a new file's mode, before the umask
_GLANCE_S = 0.05  # longer than ``is_running`` holds the lock
_TRIES = 2
_LOCKED = "scenario.toml"
_FLOCK = Struct("hhqqi4x")  # struct flock: its kind, whence, start, length and pid


@contextmanager
def naming(path: Path) -> Iterator[None]:
    """A call on a descriptor fails without a file name. This adds it."""
    try:
        yield
    except OSError as error:
        if error.filename is not None:
            raise
        words = os.strerror(error.errno) if error.errno else str(error)
        raise OSError(error.errno or errno.EIO, words, str(path)) from error


def sync_path(path: Path) -> None:
    """Sync a file's data, or a folder's entries. Some shared file systems cannot sync those."""
    with naming(path), _opened(path) as descriptor:
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno != errno.EINVAL or not path.is_dir():
                raise


def touch(folder: Path) -> None:
    """It returns only if the folder's disk takes writes."""
    os.utime(folder)
    sync_path(folder)


def answers(folder: Path, wait_s: float) -> bool:
    """Whether its disk has taken a write within this time."""
    has_answered = Event()

    def ask() -> None:
        with suppress(OSError):
            touch(folder)
            has_answered.set()

    Thread(target=ask, daemon=True).start()
    return has_answered.wait(wait_s)


def sync_all(folder: Path, names: Iterable[str]) -> None:
    paths = [folder / name for name in names]
    shares = [paths[first::_SYNCS] for first in range(min(_SYNCS, len(paths)))]
    with ThreadPoolExecutor(_SYNCS) as pool:  # syncs that wait together share a commit
        list(pool.map(lambda share: list(map(sync_path, share)), shares))


def require_utf8(path: Path) -> None:
    """PyArrow opens no other path, and JSON holds none."""
    shown = os.fsencode(path).decode(errors="backslashreplace")
    if shown != str(path):
        raise InputError(f"{shown}: this name is not UTF-8, which tables need. Rename the folder")


def make(folder: Path, *, sync: bool = True) -> list[Path]:
    """Make the folder if need be. Returns those that were new, the innermost first."""
    created = [path for path in (folder, *folder.parents) if not path.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    for path in created if sync else []:
        sync_path(path.parent)
    return created


def replace(path: Path, content: bytes, *, sync: bool = True, mode: int = _ANYBODY) -> None:
    """Give the file this content, whole or not at all."""
    with _draft(path, content, sync, mode) as draft:
        draft.replace(path)
    if sync:
        sync_path(path.parent)


def publish(path: Path, content: bytes, *, sync: bool = True) -> bool:
    """Make the file appear whole or not at all. False if another one is there already."""
    with _draft(path, content, sync) as draft:
        try:
            os.link(draft, path)
        except OSError:
            # NFS may have made the link and lost its reply: see link(2).
            if draft.stat().st_nlink == 1 and not _moves_in(draft, path):
                return False
    if sync:
        sync_path(path.parent)
    return True


def _moves_in(draft: Path, path: Path) -> bool:
    """For FAT and the many shared folders that have no hard links."""
    try:
        path.touch(exist_ok=False)
    except FileExistsError:
        return False
    draft.replace(path)
    return True


def write_new(path: Path, text: str) -> None:
    """Write a file that must not exist yet."""
    try:
        make(path.parent)
        if not publish(path, text.encode()):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST))
    except OSError as error:
        raise InputError(f"{path}: cannot write a new file here: {error.strerror}") from error


@contextmanager
def claim(
    mark: Path,
    text: str,
    beside: Mapping[str, bytes] = {},
    *,
    shared: bool = False,
    sync: bool = True,
) -> Iterator[None]:
    """Make the folder of ``mark`` ours by putting that file into it, and then those ``beside`` it.

    The folder must be new or empty. A ``shared`` one may hold anything but a different mark.
    If the block fails or is cut short, and leaves nothing of its own, no trace is left.
    """
    folder = mark.parent
    require_utf8(folder.absolute())
    try:
        created = make(folder, sync=sync)
        first = (shared or not _contents(folder)) and publish(mark, text.encode(), sync=sync)
        joined = shared and mark.read_bytes() == text.encode()
    except OSError as error:
        raise InputError(f"{folder}: cannot use this as a folder: {error.strerror}") from error
    if not (first or joined):
        raise taken(folder)
    try:
        for name, content in beside.items():
            publish(folder / name, content, sync=sync)
        yield
    except BaseException:
        left = (folder / name for name in _contents(folder) if name not in (mark.name, *beside))
        if first and all(path.is_dir() and not os.listdir(path) for path in left):
            for name in (*beside, mark.name):
                (folder / name).unlink(missing_ok=True)
            with suppress(OSError):  # somebody else has begun to use a parent
                for path in created:
                    path.rmdir()
        raise


def taken(folder: Path) -> InputError:
    advice = "Name a new one, or remove it."
    if (folder / "run.json").exists() and not (folder / "summary.json").exists():
        advice = "Its run has no verdict yet: `gridsieve gather` gives one. Or name a new folder."
        if (folder / RESUME).exists():
            advice = "To go on with its run, give --resume. `gridsieve gather` ends it for good."
    return InputError(
        f"{folder}: this folder is not empty, and results are never overwritten. {advice}"
    )


@contextmanager
def running(folder: Path, waiting: Callable[[], object] | None = None) -> Iterator[None]:
    """Keep other writers out of the folder. The lock ends with the process, however that ends.

    Another writer is an error, unless there is a ``waiting`` to call before waiting for it.
    """
    for tries in count():
        with _holding(folder, fcntl.LOCK_EX) as is_ours:
            if is_ours:
                yield
                return
        if tries == _TRIES:
            if waiting is None:
                raise InputError(f"{folder}: a run is still going on in this folder")
            waiting()
        time.sleep(_GLANCE_S * SystemRandom().uniform(1, 2))  # two nodes may have met each other


def is_running(folder: Path) -> bool:
    with _holding(folder, fcntl.LOCK_SH) as is_free:
        return not is_free


@contextmanager
def _holding(folder: Path, kind: int) -> Iterator[bool]:
    """On NFS, Lustre and GPFS, a folder's own lock holds on one node alone.

    A record lock on a file holds on all. So each writer also takes one on the folder's scenario,
    which needs no right to write, and then asks whether anybody else has one.
    """
    with ExitStack() as exits:
        descriptor = exits.enter_context(_opened(folder))
        # A fork, such as another thread's run, may outlast the descriptors.
        exits.callback(lock, descriptor, fcntl.LOCK_UN)
        is_free = lock(descriptor, kind)
        with suppress(OSError):  # it has no scenario, or its file system has no such locks
            file = exits.enter_context(_opened(folder / _LOCKED, os.O_NONBLOCK))
            if is_free and kind == fcntl.LOCK_EX:
                _record_lock(file, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
                exits.callback(_record_lock, file, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
            is_free &= _record_lock(file, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_UNLCK
        yield is_free


def _record_lock(descriptor: int, command: int, kind: int) -> int:
    """On the whole file. Returns the kind in the kernel's answer."""
    answer = fcntl.fcntl(descriptor, command, _FLOCK.pack(kind, os.SEEK_SET, 0, 0, 0))
    return int(_FLOCK.unpack(answer)[0])


def lock(descriptor: int, kind: int) -> bool:
    """False if somebody else holds it. A file system that has no locks keeps nobody out."""
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


@contextmanager
def _opened(path: Path, flags: int = 0) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def _draft(path: Path, content: bytes, sync: bool, mode: int = _ANYBODY) -> Iterator[Path]:
    draft = path.with_name(DRAFT + os.urandom(6).hex())
    with ExitStack() as exits:
        exits.callback(draft.unlink, missing_ok=True)
        with naming(path), open(draft, "xb", opener=partial(os.open, mode=mode)) as file:
            file.write(content)
            file.flush()
            if sync:
                os.fsync(file.fileno())
        yield draft


def _contents(folder: Path) -> list[str]:
    return [name for name in os.listdir(folder) if not name.startswith(DRAFT)]
