"""Which copy of a controller's store goes into the run folder.

It is that of the log, as of the last round that counts. If the log is damaged, or of an older
release, the later copy stands, unless it is damaged or was written in rounds that were run again.
"""

import math
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from gridsieve.errors import InputError
from gridsieve.records import store
from gridsieve.records.mark import Mark
from gridsieve.system import folders


class Copy(NamedTuple):
    date: tuple[float, float]  # the round as of which it is known to stand, and its place in that
    data: bytes

    @classmethod
    def of_disk(cls, data: bytes) -> "Copy":
        """It may have been taken at any time, so only its last write dates it."""
        return cls(store.last_write(data), data)

    @classmethod
    def logged(cls, round: int, data: bytes) -> "Copy":
        """This was the store when its host had run so many rounds, whatever it holds."""
        return cls((round, math.inf), data)


class Lost(NamedTuple):
    """A sealed store is gone or altered, and nothing can give it back."""

    name: str
    digest: str


@dataclass
class Disk:
    """A folder that may hold stores."""

    folder: Path
    mark: Mark
    digests: dict[str, str]  # of the files that it was sealed with, if it was
    rounds: int  # that the run had got to by then
    ran_on: set[str]  # the nodes whose hosts have logged more since
    replaced: dict[str, int]  # by node, the round in which another start took over from this disk's
    wiped: set[str]  # the nodes whose stores a crash event may have set back since
    stores: dict[str, bytes] | None = None  # by node, on a host that cannot read the folder

    def store(self, node: str) -> bytes | None:
        if self.stores is not None:
            return self.stores.get(node)
        return next(_read(self.folder / _name(node)), None)

    def has_lost(self, node: str, data: bytes | None) -> bool:
        """Whether a sealed store is gone, or has changed though its controller has not written it.

        One that was written since is a later copy, also if it is damaged.
        """
        if self.digests.get(_name(node)) in (None, _digest(data)):
            return False
        if data is None or node not in self.ran_on or _is_foreign(data, self.mark, node):
            return True
        return node not in self.wiped and store.last_write(data)[0] < self.rounds


def require_own(folder: Path, mark: Mark, sealed: Container[str] = ()) -> None:
    """Refuse another run's store, unless it replaces a ``sealed`` one: the manifest names that."""
    for path in sorted(folder.glob(_name("*/*"))):
        node = _node(path)
        if _name(node) not in sealed and any(_is_foreign(one, mark, node) for one in _read(path)):
            raise InputError(f"{path}: this store is of another run, or another node. Move it away")


def _is_foreign(data: bytes, mark: Mark, node: str) -> bool:
    """A mark without hosts is of a virtual run or an older release, which label no store."""
    own = {store.label(mark.run, node)} | (set() if mark.hosts else {0})
    return not store.labels(data) <= own


def outlived(data: bytes, replaced: int | None) -> bool:
    """Whether a store was written on after the round in which another start took over."""
    return replaced is not None and store.last_write(data)[0] >= replaced


def choose(node: str, logged: list[Copy], disks: Sequence[Disk]) -> bytes | Lost | None:
    """The store of a node whose host logged no final one. The first disk is the run folder's."""
    name = _name(node)
    found = {disk.folder: data for disk in disks if (data := disk.store(node)) is not None}
    lost = {
        disk.folder: disk.digests[name]
        for disk in disks
        if disk.has_lost(node, found.get(disk.folder))
    }
    sound = {folder: data for folder, data in found.items() if folder not in lost}
    own = sound.get(disks[0].folder) if disks else None
    for disk in disks:  # the folder's own sealed store was chosen by these rules already
        is_chosen = disk is disks[0] and name in disk.digests
        if not is_chosen and outlived(sound.get(disk.folder, b""), disk.replaced.get(node)):
            del sound[disk.folder]
    altered = {found.get(folder) for folder in lost}  # logging such a store does not mend it
    copies = [copy for copy in logged if copy.data not in altered or copy.date[1] == math.inf]
    copies += map(Copy.of_disk, sound.values())
    copies = [copy for copy in copies if not _spoils(copy, own, copies)]
    # A part's loss is the folder's only if the folder has not been sealed without that store.
    inherits = lost and (disks[0].folder in lost or not disks[0].digests)
    if inherits and own is None:
        digest = next(iter(lost.values()))
        if all(_digest(copy.data) != digest for copy in copies):
            return Lost(name, digest)
    if not copies or (own is not None and store.trim(own) == store.trim(max(copies).data)):
        return own  # a log leaves out the blank pages at a store's end
    return max(copies).data


def write(out: Path, stores: Mapping[str, bytes]) -> None:
    for node, data in stores.items():
        path = out / _name(node)
        path.parent.mkdir(parents=True, exist_ok=True)
        with folders.naming(path):
            path.write_bytes(data)


def restore(own: Disk, parts: list[Path], logged: Iterable[bytes], *, sync: bool) -> None:
    """Put back each sealed store that is lost, and of which a part or a log has a true copy."""
    lost = {
        name: digest
        for name, digest in own.digests.items()
        if name.startswith("state/")
        and own.has_lost(_node(Path(name)), next(_read(own.folder / name), None))
    }
    wanted = set(lost.values())
    in_logs = {digest: one for one in logged if (digest := _digest(one)) in wanted} if lost else {}
    for name, digest in lost.items():
        true = (one for part in parts for one in _read(part / name) if _digest(one) == digest)
        if (data := next(true, in_logs.get(digest))) is not None:
            folders.make((own.folder / name).parent, sync=sync)
            folders.replace(own.folder / name, data, sync=sync)


def drop_overtaken(draft: Path, replaced: dict[str, int]) -> None:
    """Take each store out of the draft of which its folder has a later copy that counts."""
    for path in draft.glob(_name("*/*")):
        drafted = store.last_write(path.read_bytes())
        for own in _read(draft.parent / path.relative_to(draft)):
            if store.last_write(own) > drafted and not outlived(own, replaced.get(_node(path))):
                path.unlink()


def digests(folder: Path) -> dict[str, str]:
    """By node."""
    paths = folder.glob(_name("*/*"))
    return {_node(path): _digest(data) for path in paths for data in _read(path)}


def spare_open(draft: Path, before: dict[str, str]) -> None:
    """Take each store out of the draft that its folder has as it is, or has changed since then.

    Where no lock holds, a controller may have it open, and would go on in a file without a name.
    """
    drafted = digests(draft)
    for node, own in digests(draft.parent).items():
        if node in drafted and (own == drafted[node] or own != before.get(node)):
            (draft / _name(node)).unlink()


def _node(path: Path) -> str:
    return f"{path.parent.parent.name}/{path.parent.name}"


def _name(node: str) -> str:
    return f"state/{node}/{store.FILE_NAME}"


def _read(path: Path) -> Iterator[bytes]:
    if path.is_file():
        yield path.read_bytes()


def _digest(data: bytes | None) -> str:
    return "" if data is None else sha256(data).hexdigest()


def _spoils(copy: Copy, own: bytes | None, copies: list[Copy]) -> bool:
    """Whether this copy is damaged, and taking it would lose something.

    That is a record of the folder's own store; or a record, or the soundness, of another copy
    that has all that this one has.
    """
    others = {one.data for one in copies} - {copy.data}
    if (not others and own in (None, copy.data)) or not (ours := store.parse(copy.data)).damaged:
        return False
    held = set(ours.notices)
    if own is not None and not set(store.parse(own).notices) <= held:
        return True
    for data in others:
        other = store.parse(data)
        as_late = not other.damaged and store.last_write(data) >= store.last_write(copy.data)
        if held < set(other.notices) or (held == set(other.notices) and as_late):
            return True
    return False
