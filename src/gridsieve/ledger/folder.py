"""A store in a folder, which may be on a shared file system, and a spool on a host's own disk.

Nothing here relies on a lock, since on NFS a folder's lock holds on one client alone.
"""

import asyncio
import errno
import os
import stat
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from gridsieve.ledger.detached import detached
from gridsieve.ledger.store import LEDGER, Damaged, Name, Store, length_of, logs_among
from gridsieve.system import folders

_PER_FOLDER = 10_000  # names, so that a month's log does not slow a file system down


class FolderStore(Store):
    """A value is synced as a draft, and then linked to its name. No symbolic link is followed."""

    def __init__(self, root: Path) -> None:
        self._root = root.absolute()
        self._anchored: set[Path] = set()  # folders whose own entries this process has synced

    async def create(self, name: Name, value: bytes) -> bytes:
        name.check_size(len(value))
        return await detached(self._create, name, value)

    async def get(self, name: Name) -> bytes | None:
        return await detached(self._get, name)

    async def has(self, name: Name) -> bool:
        return await detached(self._has, name)

    async def shrink(self, name: Name, value: bytes) -> None:
        await detached(self._shrink, name, value)

    async def listed(self, series: str, known: int) -> int:
        return await detached(self._listed, series)

    async def logs(self) -> set[str]:
        return logs_among(await detached(_names_in, self._root))

    def where(self, name: Name) -> str:
        return str(self._root.joinpath(*_parts(name), str(name.number)))

    def _listed(self, series: str) -> int:
        parts = sorted(_names_in(self._root / series), key=lambda part: -length_of([part]))
        lengths = (length_of(_names_in(self._root / series / part)) for part in parts)
        return next(filter(None, lengths), 0)

    def _shrink(self, name: Name, value: bytes) -> None:
        with self._folder(name, make=False) as folder, _draft(folder, value) as draft:
            os.rename(draft, str(name.number), src_dir_fd=folder, dst_dir_fd=folder)

    def _has(self, name: Name) -> bool:
        with suppress(FileNotFoundError), self._folder(name, make=False) as folder:
            os.lstat(str(name.number), dir_fd=folder)
            return True
        return False

    def _create(self, name: Name, value: bytes) -> bytes:
        with self._folder(name, make=True) as folder:
            standing = (
                value if _link_draft(folder, str(name.number), value) else _read(folder, name)
            )
        self._anchor(name)
        return standing

    def _get(self, name: Name) -> bytes | None:
        try:
            with self._folder(name, make=False) as folder:
                value = _read(folder, name)
        except FileNotFoundError:
            return None
        self._anchor(name)
        return value

    def _anchor(self, name: Name) -> None:
        """Readers too: a name that its creator has not synced yet could vanish with the power."""
        folder = self._root.joinpath(*_parts(name))
        folders.sync_path(folder)
        if folder not in self._anchored:
            for parent in folder.parents[:3]:
                with suppress(PermissionError):  # so nobody of this run has made an entry in it
                    folders.sync_path(parent)
            self._anchored.add(folder)

    @contextmanager
    def _folder(self, name: Name, *, make: bool) -> Iterator[int]:
        """Only its first name makes a folder, so a store that was unmounted is not begun again."""
        if make and name == Name(LEDGER, 0):
            folders.make(self._root)
        if not self._anchored:  # else NFS remembers for a minute that the root was absent
            with suppress(OSError):
                os.close(os.open(self._root.parent, os.O_RDONLY | os.O_DIRECTORY))
        is_first = name.number == 0, name.number % _PER_FOLDER == 0
        path = self.where(name)
        with ExitStack() as exits:
            try:
                folder = os.open(self._root, os.O_RDONLY | os.O_DIRECTORY)
                exits.callback(os.close, folder)
                for part, is_new in zip(_parts(name), is_first, strict=True):
                    if make and is_new:
                        with suppress(FileExistsError):
                            os.mkdir(part, dir_fd=folder)
                    folder = os.open(
                        part, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=folder
                    )
                    exits.callback(os.close, folder)
                yield folder
            except OSError as error:
                if error.errno in (errno.ELOOP, errno.ENOTDIR):
                    raise Damaged(f"{path}: a link or a file is in the way of this") from None
                raise OSError(error.errno, error.strerror, path) from None


def _parts(name: Name) -> tuple[str, str]:
    return name.series, str(name.number // _PER_FOLDER)


def _names_in(folder: Path) -> list[str]:
    with suppress(FileNotFoundError, NotADirectoryError):
        return os.listdir(folder)
    return []


@contextmanager
def _draft(folder: int, value: bytes) -> Iterator[str]:
    """The name of a synced file with this value, for the length of the block."""
    draft = folders.DRAFT + os.urandom(12).hex()
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666, dir_fd=folder)
    try:
        with open(descriptor, "wb") as file:
            file.write(value)
            file.flush()
            os.fsync(descriptor)
        yield draft
    finally:
        with suppress(FileNotFoundError):
            os.unlink(draft, dir_fd=folder)


def _link_draft(folder: int, file_name: str, value: bytes) -> bool:
    """False if the name was taken."""
    with _draft(folder, value) as draft:
        try:
            os.link(draft, file_name, src_dir_fd=folder, dst_dir_fd=folder)
        except OSError as error:
            if os.stat(draft, dir_fd=folder).st_nlink == 2:  # NFS has lost the answer to the link
                return True
            if isinstance(error, FileExistsError):
                return False
            raise
    return True


def _read(folder: int, name: Name) -> bytes:
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
    descriptor = os.open(str(name.number), flags, dir_fd=folder)
    try:
        status = os.fstat(descriptor)
        if not stat.S_ISREG(status.st_mode):
            raise Damaged(f"{name} in the store is not a plain file")
        name.check_size(status.st_size)
        with open(descriptor, "rb", closefd=False) as file:
            return file.read(status.st_size)
    finally:
        os.close(descriptor)


class FolderSpool:
    """A file for each segment that the store may still lack."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    async def save(self, name: Name, value: bytes) -> None:
        await asyncio.to_thread(self._save, name, value)

    async def get(self, name: Name) -> bytes | None:
        with suppress(FileNotFoundError):
            return await asyncio.to_thread(self._path(name).read_bytes)
        return None

    async def drop(self, name: Name) -> None:
        await asyncio.to_thread(self._path(name).unlink, missing_ok=True)

    async def load(self) -> dict[Name, bytes]:
        return await asyncio.to_thread(self._load)

    def _save(self, name: Name, value: bytes) -> None:
        if name.number == 0:
            folders.make(self._folder)
        folders.replace(self._path(name), value)

    def _load(self) -> dict[Name, bytes]:
        found = {}
        for path in self._folder.glob("*.segment"):
            series, _, number = path.stem.partition("-")
            with suppress(ValueError, Damaged):
                name = Name(series, int(number))
                name.check_size(path.stat().st_size)
                if path.is_file():
                    found[name] = path.read_bytes()
        return found

    def _path(self, name: Name) -> Path:
        return self._folder / f"{name.series}-{name.number}.segment"
